//! The WebSocket of one subscription, with detection of a silent gateway.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tilbury_api::{ClientMessage, SubscriptionQuery};
use tilbury_types::encode;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_tungstenite::tungstenite::Message;

use crate::GatewayError;
use crate::gateway::{Gateway, WebSocket, limit_response_time};

/// Maximum number of messages that wait for their injected delay.
const MAX_DELAYED_MESSAGE_COUNT: usize = 256;

pub(crate) struct Connection {
    websocket: WebSocket,
    injected_delay: Duration,
    /// Messages that have been read, each with the time at which its injected delay ends.
    delayed_messages: VecDeque<(Instant, Result<Bytes, GatewayError>)>,
    /// It is moved later only when it expires, so that a message costs no timer update.
    timer: Pin<Box<Sleep>>,
    silence_timeout: Duration,
    silence_deadline: Instant,
}

impl Connection {
    /// Connects to `gateway`. The connection, and then the first message, must each arrive within `response_timeout`.
    pub(crate) async fn open(
        gateway: &Gateway,
        query: &SubscriptionQuery,
        response_timeout: Duration,
        silence_timeout: Duration,
    ) -> Result<Self, GatewayError> {
        let websocket =
            limit_response_time(response_timeout, gateway.open_websocket(&query.to_path_and_query())).await?;
        let silence_deadline = Instant::now() + response_timeout.max(silence_timeout);
        Ok(Self {
            websocket,
            injected_delay: gateway.injected_delay,
            delayed_messages: VecDeque::new(),
            timer: Box::pin(sleep_until(silence_deadline)),
            silence_timeout,
            silence_deadline,
        })
    }

    pub(crate) async fn send_message(&mut self, message: ClientMessage) -> Result<(), GatewayError> {
        let send_frame = async { Ok(self.websocket.send(Message::binary(encode(&message))).await?) };
        limit_response_time(self.silence_timeout, send_frame).await
    }

    /// Returns the next binary message. Cancelling the call loses no message.
    pub(crate) async fn receive_message(&mut self) -> Result<Bytes, GatewayError> {
        loop {
            let deadline = self.delayed_messages.front().map_or(self.silence_deadline, |(due_time, _)| *due_time);
            if deadline < self.timer.deadline() || self.timer.is_elapsed() {
                self.timer.as_mut().reset(deadline);
            }
            let can_read = self.delayed_messages.len() < MAX_DELAYED_MESSAGE_COUNT
                && self.delayed_messages.back().is_none_or(|(_, message)| message.is_ok());
            // Reading comes first: after a stall of this process, a waiting message shows that the gateway is alive.
            tokio::select! {
                biased;
                message = read_message(&mut self.websocket), if can_read => {
                    let now = Instant::now();
                    self.silence_deadline = now + self.silence_timeout;
                    if self.injected_delay.is_zero() {
                        return message;
                    }
                    self.delayed_messages.push_back((now + self.injected_delay, message));
                }
                () = &mut self.timer => {
                    let now = Instant::now();
                    if let Some((_, message)) = self.delayed_messages.pop_front_if(|(due_time, _)| *due_time <= now) {
                        return message;
                    }
                    if self.delayed_messages.is_empty() && self.silence_deadline <= now {
                        return Err(GatewayError::Timeout(self.silence_timeout));
                    }
                }
            }
        }
    }
}

async fn read_message(websocket: &mut WebSocket) -> Result<Bytes, GatewayError> {
    loop {
        match websocket.next().await.transpose()? {
            Some(Message::Binary(bytes)) => return Ok(bytes),
            // An endless stream of control frames must not keep the timers of this task from running.
            Some(Message::Ping(_) | Message::Pong(_)) => tokio::task::yield_now().await,
            Some(Message::Close(_)) | None => return Err(GatewayError::Transport("connection closed".into())),
            Some(_) => return Err(GatewayError::Malformed("WebSocket message is not binary".into())),
        }
    }
}
