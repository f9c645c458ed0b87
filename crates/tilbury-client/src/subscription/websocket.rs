//! The WebSocket of one subscription, with detection of a silent gateway.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tilbury_api::{ClientMessage, MAX_HEARTBEAT_MS, MAX_SERVER_MESSAGE_SIZE, MIN_HEARTBEAT_MS, RetentionScope};
use tilbury_types::{ChainId, encode};
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use crate::GatewayError;
use crate::gateway::{Gateway, SocketLimits, WebSocket};
use crate::timeouts::REDIAL_INTERVAL;

/// The buffer holds a typical payment proof, and is small because a process can have thousands of subscriptions.
pub(super) const SOCKET_LIMITS: SocketLimits =
    SocketLimits { buffer_size: 4096, max_message_size: MAX_SERVER_MESSAGE_SIZE };

/// Returns the `heartbeat_ms` of a connection that counts as dead after `silence_timeout`.
pub(super) fn to_heartbeat_ms(silence_timeout: Duration) -> u64 {
    (silence_timeout.as_millis() as u64 * 2 / 3).clamp(MIN_HEARTBEAT_MS, MAX_HEARTBEAT_MS)
}

/// Opens a WebSocket. After an outage, the timeout is long because the link may be slow. But if the gateway's machine
/// was off, the kernel repeats the first attempt's SYN ever more rarely, so `is_redialed` races it with new attempts.
pub(super) async fn open_websocket(
    gateway: &Gateway,
    path: &str,
    chain_id: ChainId,
    scope: RetentionScope,
    is_redialed: bool,
) -> Result<Option<WebSocket>, GatewayError> {
    let connect = || gateway.open_websocket(path, chain_id, SOCKET_LIMITS, scope);
    let redial = async {
        sleep(REDIAL_INTERVAL).await;
        loop {
            if let Ok(result) = timeout(REDIAL_INTERVAL, connect()).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = connect() => result,
        result = redial, if is_redialed => result,
    }
}

pub(super) struct WebSocketConnection {
    websocket: WebSocket,
    /// It is moved later only when it expires, so that a message costs no timer update.
    timer: Pin<Box<Sleep>>,
    silence_timeout: Duration,
    silence_deadline: Instant,
    queued_messages: VecDeque<Vec<u8>>,
    is_flush_pending: bool,
    close_code: CloseCode,
}

impl WebSocketConnection {
    /// The first message must arrive within `response_timeout`, and each later one within `silence_timeout`.
    pub(super) fn new(websocket: WebSocket, response_timeout: Duration, silence_timeout: Duration) -> Self {
        let silence_deadline = Instant::now() + response_timeout.max(silence_timeout);
        Self {
            websocket,
            timer: Box::pin(sleep_until(silence_deadline)),
            silence_timeout,
            silence_deadline,
            queued_messages: VecDeque::new(),
            is_flush_pending: false,
            close_code: CloseCode::Normal,
        }
    }

    /// Changes the timeout, also for the time since the last message.
    pub(super) fn set_silence_timeout(&mut self, silence_timeout: Duration) {
        (self.silence_timeout, self.silence_deadline) = (silence_timeout, Instant::now() + silence_timeout);
    }

    /// Makes [`Self::poll_message`] send an audit request.
    pub(super) fn request_audit(&mut self) {
        self.queue_message(encode(&ClientMessage::Audit));
    }

    /// Makes [`Self::poll_message`] send the binary `message`.
    pub(super) fn queue_message(&mut self, message: Vec<u8>) {
        self.queued_messages.push_back(message);
    }

    /// Polls for the next binary message.
    pub(super) fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, GatewayError>> {
        // The write buffer holds one message.
        while !self.is_flush_pending || self.websocket.poll_flush_unpin(context)?.is_ready() {
            self.is_flush_pending = !self.queued_messages.is_empty();
            if !self.is_flush_pending || self.websocket.poll_ready_unpin(context)?.is_pending() {
                break;
            }
            self.websocket
                .start_send_unpin(Message::binary(self.queued_messages.pop_front().expect("the queue is not empty")))?;
        }
        // Reading comes first: after a stall of this process, a waiting message shows that the gateway is alive.
        match self.websocket.poll_next_unpin(context)? {
            Poll::Pending => {}
            Poll::Ready(Some(Message::Binary(bytes))) => {
                self.silence_deadline = Instant::now() + self.silence_timeout;
                return Poll::Ready(Ok(bytes));
            }
            // An endless stream of control frames must not keep the timers of this task from running.
            Poll::Ready(Some(Message::Ping(_) | Message::Pong(_))) => context.waker().wake_by_ref(),
            Poll::Ready(Some(Message::Close(_)) | None) => {
                return Poll::Ready(Err(GatewayError::Transport("connection closed".into())));
            }
            Poll::Ready(Some(_)) => {
                self.close_code = CloseCode::Unsupported;
                return Poll::Ready(Err(GatewayError::Malformed("WebSocket message is not binary".into())));
            }
        }
        loop {
            if self.silence_deadline < self.timer.deadline() {
                self.timer.as_mut().reset(self.silence_deadline);
            }
            ready!(self.timer.poll_unpin(context));
            if self.silence_deadline <= Instant::now() {
                return Poll::Ready(Err(GatewayError::Timeout(self.silence_timeout)));
            }
            self.timer.as_mut().reset(self.silence_deadline);
        }
    }
}

impl Drop for WebSocketConnection {
    /// Sends the Close frame of RFC 6455, or answers the gateway's, if the socket takes it without waiting.
    fn drop(&mut self) {
        let frame = CloseFrame { code: self.close_code, reason: "".into() };
        let _ = self.websocket.close(Some(frame)).now_or_never();
        let _ = self.websocket.flush().now_or_never();
    }
}
