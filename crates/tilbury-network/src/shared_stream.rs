//! A connection that its reader and its writer share, and whose socket its session can still inspect.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::socket::{Delivery, inspect_delivery};
use crate::tls::Stream;

/// A stream that is inspected only while it can have unacknowledged data. Most connections are idle most of the time.
#[derive(Debug)]
pub(crate) struct MonitoredStream {
    stream: Stream,
    pub(crate) delivery: Delivery,
}

impl MonitoredStream {
    pub(crate) fn new(stream: Stream) -> Self {
        Self { stream, delivery: Delivery::Pending }
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

    pub(crate) fn is_stalled(&mut self) -> bool {
        if self.delivery != Delivery::Complete {
            self.delivery = inspect_delivery(self.get_socket());
        }
        self.delivery == Delivery::Stalled
    }

    fn start_write(&mut self) -> Pin<&mut Stream> {
        self.delivery = Delivery::Pending;
        Pin::new(&mut self.stream)
    }
}

/// As the halves of [`tokio::io::split`], which give no access to their stream.
#[derive(Clone)]
pub(crate) struct SharedStream(pub(crate) Arc<Mutex<MonitoredStream>>);

impl AsyncRead for SharedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.lock().start_write().poll_write_vectored(context, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().start_write().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().start_write().poll_shutdown(context)
    }
}
