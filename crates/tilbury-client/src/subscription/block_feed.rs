//! One connection to a gateway's block feed. Nothing that it returns is verified.

use tilbury_api::{BlockFeedMessage, paths};
use tilbury_types::{ChainId, decode};

use super::websocket::{SOCKET_LIMITS, WebSocketConnection};
use crate::{Gateway, GatewayError, SubscriptionConfig, limit_response_time};

/// An open block feed.
pub struct BlockFeed(WebSocketConnection);

impl BlockFeed {
    /// Connects to `gateway`, which must serve the chain `chain_id`.
    pub async fn open(gateway: &Gateway, chain_id: ChainId) -> Result<Self, GatewayError> {
        let timeout = SubscriptionConfig::default().response_timeout;
        let websocket =
            limit_response_time(timeout, gateway.require_websocket(paths::BLOCK_FEED, chain_id, SOCKET_LIMITS)).await?;
        Ok(Self(WebSocketConnection::new(websocket, timeout, timeout)))
    }

    /// Returns the next message, or fails if the gateway is silent for 5 s.
    pub async fn receive_message(&mut self) -> Result<BlockFeedMessage, GatewayError> {
        Ok(decode(&std::future::poll_fn(|context| self.0.poll_message(context)).await?)?)
    }
}
