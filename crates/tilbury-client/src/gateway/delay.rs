//! A simulated one-way delay of the link to a gateway, for benchmarks.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// Maximum number of reads that wait for their delay.
const MAX_CHUNK_COUNT: usize = 256;
const CHUNK_SIZE: usize = 4096;

/// Delivers what it reads from `stream` after `delay`.
pub(super) struct DelayedStream<S> {
    stream: S,
    delay: Duration,
    /// Each read with the time at which its delay ends. An empty one is the end of the stream.
    chunks: VecDeque<(Instant, Bytes)>,
    timer: Pin<Box<Sleep>>,
}

impl<S> DelayedStream<S> {
    pub(super) fn new(stream: S, delay: Duration) -> Self {
        Self { stream, delay, chunks: VecDeque::new(), timer: Box::pin(sleep(delay)) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for DelayedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, delay, chunks, timer } = &mut *self;
        while chunks.len() < MAX_CHUNK_COUNT && chunks.back().is_none_or(|(_, bytes)| !bytes.is_empty()) {
            let mut storage = [std::mem::MaybeUninit::uninit(); CHUNK_SIZE];
            let mut buffer = ReadBuf::uninit(&mut storage);
            // A failed read leaves the buffer empty, and so ends the stream.
            if Pin::new(&mut *stream).poll_read(context, &mut buffer).is_pending() {
                break;
            }
            chunks.push_back((Instant::now() + *delay, Bytes::copy_from_slice(buffer.filled())));
        }
        let Some((due_time, bytes)) = chunks.front_mut() else { return Poll::Pending };
        if *due_time > Instant::now() {
            timer.as_mut().reset(*due_time);
            ready!(timer.as_mut().poll(context));
        }
        output.put_slice(&bytes.split_to(bytes.len().min(output.remaining())));
        if bytes.is_empty() {
            chunks.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DelayedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
