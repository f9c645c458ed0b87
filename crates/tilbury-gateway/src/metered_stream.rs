//! A client's connection, whose WebSocket read buffer counts against a [`BufferPool`].
//!
//! The WebSocket library owns that buffer, which keeps the size of the largest message. So an eviction fails the next
//! read, which ends the connection.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::buffer_pool::{BufferPool, EvictableBuffer};
use crate::failure::{Failure, Result};
use crate::tls::ClientStream;

pub(crate) struct ReadMeter {
    pool: Arc<BufferPool>,
    /// Size of the read buffer that the connection has anyway.
    free_size: usize,
    /// Size by which it has grown.
    excess_size: usize,
    /// Number of bytes that were read since the last complete message.
    read_size: usize,
    buffer: Option<EvictableBuffer>,
}

impl ReadMeter {
    pub(crate) fn new(pool: Arc<BufferPool>, free_size: usize) -> Self {
        Self { pool, free_size, excess_size: 0, read_size: 0, buffer: None }
    }

    fn count_bytes(&mut self, size: usize) -> Result<()> {
        // The start of a message makes this the newest entry, so idle connections are evicted first.
        let buffer = self.buffer.take().filter(|_| self.read_size > 0);
        let counted_size = if buffer.is_some() { self.excess_size } else { 0 };
        self.read_size += size;
        self.excess_size = self.excess_size.max(self.read_size.saturating_sub(self.free_size));
        if self.excess_size > 0 {
            let buffer = buffer.map_or_else(|| self.pool.insert_buffer(Vec::new()), Ok)?;
            self.buffer.insert(buffer).count_external_bytes(self.excess_size - counted_size)?;
        }
        Ok(())
    }

    pub(crate) fn end_message(&mut self) {
        self.read_size = 0;
    }
}

/// A read fails when `meter` loses its memory.
pub(crate) struct MeteredStream {
    pub(crate) connection: ClientStream,
    pub(crate) meter: Option<Box<ReadMeter>>,
}

impl MeteredStream {
    fn report_eviction(&mut self, failure: Failure) -> io::Error {
        self.meter = None;
        io::Error::new(io::ErrorKind::OutOfMemory, failure.record_refusal().message)
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let buffer = self.meter.as_mut().and_then(|meter| meter.buffer.as_mut());
        if let Some(Poll::Ready(failure)) = buffer.map(|buffer| pin!(buffer.wait_for_eviction()).poll(context)) {
            return Poll::Ready(Err(self.report_eviction(failure)));
        }
        let start_size = output.filled().len();
        ready!(Pin::new(&mut self.connection).poll_read(context, output))?;
        let result = self.meter.as_mut().map_or(Ok(()), |meter| meter.count_bytes(output.filled().len() - start_size));
        Poll::Ready(result.map_err(|failure| self.report_eviction(failure)))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
