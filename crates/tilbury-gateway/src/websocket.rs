//! The server's end of a WebSocket (RFC 6455), whose unsent bytes count against a shared limit.
//!
//! The library reads frames and answers control frames. Data frames bypass it, because its write buffer would keep the
//! size of the largest message for the life of the connection. What the socket does not take at once waits in a
//! [`BufferPool`], and a client whose bytes are evicted from there is disconnected.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tilbury_api::ErrorCode;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use crate::buffer_pool::BufferPool;
use crate::metered_stream::{MeteredStream, ReadMeter};
use crate::tls::{ClientStream, get_socket};

/// Maximum time for which a client may leave its socket's buffer full.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// Maximum time for which the gateway waits for a client to close its side.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_FRAME_HEADER_SIZE: usize = 10;
const MAX_CONTROL_BUFFER_SIZE: usize = 512;
const WRITE_CHUNK_SIZE: usize = 32 << 10;

/// Why a connection ends.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Closure {
    /// The connection has failed, or the client does not read. A frame may be incomplete, so nothing can follow.
    Aborted,
    /// The client has sent its close frame.
    ByClient,
    /// The gateway sends a close frame with this status.
    ByGateway(CloseCode),
}

impl From<ErrorCode> for Closure {
    fn from(code: ErrorCode) -> Self {
        Self::ByGateway(match code {
            ErrorCode::Internal => CloseCode::Error,
            _ if code.is_retryable() => CloseCode::Again,
            _ => CloseCode::Policy,
        })
    }
}

/// Binary messages with their frame headers.
#[derive(Default)]
pub(crate) struct Frames(Vec<u8>);

impl Frames {
    /// Returns the message that consists of `parts`.
    pub(crate) fn from_parts(parts: &[&[u8]]) -> Self {
        let mut frames = Self::default();
        frames.push_message(parts);
        frames
    }

    /// Appends the message that consists of `parts`.
    pub(crate) fn push_message(&mut self, parts: &[&[u8]]) {
        let size: usize = parts.iter().map(|part| part.len()).sum();
        self.0.reserve(MAX_FRAME_HEADER_SIZE + size);
        let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
        header.format(size as u64, &mut self.0).expect("a write to a vector cannot fail");
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
    }

    pub(crate) fn get_size(&self) -> usize {
        self.0.len()
    }
}

/// The sizes of a socket's read buffer and of a client's largest message.
#[derive(Clone, Copy)]
pub(crate) struct ReadLimits {
    pub(crate) buffer_size: usize,
    pub(crate) max_message_size: usize,
}

pub(crate) struct Socket {
    stream: WebSocketStream<MeteredStream>,
    write_buffers: Arc<BufferPool>,
}

impl Socket {
    /// Wraps `stream` after its handshake. `read_bytes` were received after the request.
    pub(crate) async fn new(
        stream: ClientStream,
        read_bytes: Vec<u8>,
        limits: ReadLimits,
        write_buffers: Arc<BufferPool>,
    ) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(limits.buffer_size)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_CONTROL_BUFFER_SIZE)
            .max_frame_size(Some(limits.max_message_size))
            .max_message_size(Some(limits.max_message_size));
        let stream = MeteredStream { connection: stream, meter: None };
        let stream = WebSocketStream::from_partially_read(stream, read_bytes, Role::Server, Some(config)).await;
        Self { stream, write_buffers }
    }

    /// Counts what the read buffer has beyond `free_size` bytes against `pool`.
    pub(crate) fn count_read_buffer(&mut self, pool: Arc<BufferPool>, free_size: usize) {
        self.stream.get_mut().meter = Some(Box::new(ReadMeter::new(pool, free_size)));
    }

    /// Returns the next data message, or `None` for a ping or a pong. It is safe to cancel.
    pub(crate) async fn receive_message(&mut self) -> Result<Option<Message>, Closure> {
        match self.stream.next().await {
            Some(Ok(Message::Ping(_) | Message::Pong(_))) => Ok(None),
            Some(Ok(Message::Close(_))) => Err(Closure::ByClient),
            Some(Ok(message)) => {
                self.stream.get_mut().meter.iter_mut().for_each(|meter| meter.end_message());
                Ok(Some(message))
            }
            Some(Err(Error::Capacity(_))) => Err(Closure::ByGateway(CloseCode::Size)),
            Some(Err(Error::Utf8(_))) => Err(Closure::ByGateway(CloseCode::Invalid)),
            Some(Err(Error::Protocol(_))) => Err(Closure::ByGateway(CloseCode::Protocol)),
            Some(Err(_)) | None => Err(Closure::Aborted),
        }
    }

    /// Sends `frames`. The timeout measures the time without progress.
    pub(crate) async fn send_frames(&mut self, Frames(mut bytes): Frames) -> Result<(), Closure> {
        // A pong may be partly written, and must end first.
        if futures_util::poll!(self.stream.flush()).is_ready() {
            let written_size = self.write_bytes(&bytes)?;
            if written_size == bytes.len()
                && matches!(self.stream.get_mut().connection.flush().now_or_never(), Some(Ok(())))
            {
                return Ok(());
            }
            bytes = bytes[written_size..].to_vec();
        }
        Box::pin(self.send_remainder(bytes)).await
    }

    /// Writes as much of `bytes` as the connection takes now, and returns that size.
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<usize, Closure> {
        let result = match &mut self.stream.get_mut().connection {
            ClientStream::Left(socket) => socket.try_write(bytes),
            ClientStream::Right(stream) => stream.write(bytes).now_or_never().unwrap_or(Ok(0)),
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            result => result.map_err(|_| Closure::Aborted),
        }
    }

    async fn send_remainder(&mut self, bytes: Vec<u8>) -> Result<(), Closure> {
        let (size, mut offset) = (bytes.len(), 0);
        let mut buffer = self.write_buffers.insert_buffer(bytes).map_err(|_| Closure::Aborted)?;
        loop {
            let wait_until_writable = async {
                self.stream.flush().await.is_ok()
                    && (offset == size || get_socket(&self.stream.get_ref().connection).writable().await.is_ok())
            };
            tokio::select! {
                result = timeout(WRITE_TIMEOUT, wait_until_writable) => if result != Ok(true) {
                    return Err(Closure::Aborted);
                },
                failure = buffer.wait_for_eviction() => {
                    failure.record_refusal();
                    return Err(Closure::Aborted);
                }
            }
            if offset == size {
                return Ok(());
            }
            let chunk: Bytes = buffer.copy_chunk(offset, WRITE_CHUNK_SIZE).map_err(|_| Closure::Aborted)?;
            offset += self.write_bytes(&chunk)?;
        }
    }

    /// Ends the connection, with the closing handshake unless it is aborted.
    pub(crate) async fn close_connection(&mut self, closure: Closure) {
        let frame = match closure {
            Closure::Aborted => {
                // The reset frees the kernel's unsent bytes too.
                let _ = get_socket(&self.stream.get_ref().connection).set_zero_linger();
                return;
            }
            Closure::ByClient => None,
            Closure::ByGateway(code) => Some(CloseFrame { code, reason: "".into() }),
        };
        // With a close frame from the client, this sends the answer that the library has queued.
        let send_close = async {
            match frame {
                Some(frame) => self.stream.close(Some(frame)).await,
                None => self.stream.flush().await,
            }
        };
        let _ = timeout(WRITE_TIMEOUT, send_close).await;
        // Closing with unread bytes would send a reset, which can discard the last messages at the client.
        let stream = &mut self.stream.get_mut().connection;
        let _ = stream.shutdown().await;
        let _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(stream, &mut tokio::io::sink())).await;
    }
}
