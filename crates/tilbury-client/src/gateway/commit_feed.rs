//! One gateway's commit feed: what that gateway says about its own chain, before a client has a reason to ask.
//!
//! The headers have no signature. A gateway that lies about its own chain gains nothing, because it could also stay silent.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use futures_util::StreamExt;
use tilbury_api::{CommitFeedMessage, ErrorCode, RetentionScope, paths};
use tilbury_types::{BlockId, ChainId, Hash, Header, Height, decode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::Message;
use tokio_util::task::AbortOnDropHandle;

use super::http::{SocketLimits, WebSocket};
use super::{Gateway, create_backoff, limit_response_time};
use crate::GatewayError;
use crate::timeouts::{
    MAX_FEED_RETRY_DELAY, MIN_FEED_RETRY_DELAY, MISSING_FEED_RETRY_DELAY, RESPONSE_TIMEOUT, SILENCE_TIMEOUT,
};

/// Number of blocks that a feed remembers. A payment in an older block is compared by a request.
const MAX_BLOCK_COUNT: usize = 16;
/// They fit a header.
const SOCKET_LIMITS: SocketLimits = SocketLimits { buffer_size: 512, max_message_size: 4096 };

/// A block that a gateway has announced. The client computes both fields from the header.
#[derive(Clone, Copy)]
pub(super) struct AnnouncedBlock {
    pub(super) id: BlockId,
    pub(super) parent_hash: Hash,
}

/// What a feed shows of its gateway.
#[derive(Clone, Default)]
pub(super) enum FeedState {
    /// The feed is connecting, or the gateway answers requests and serves no feed.
    #[default]
    Unknown,
    /// The feed has been open since `start_time`. It has at least one block, and their heights ascend.
    Open { start_time: Instant, blocks: VecDeque<AnnouncedBlock> },
    /// The feed has failed, and then the status request of `probe_time` failed, or showed that the gateway serves no proofs.
    Down { probe_time: Instant },
}

impl FeedState {
    pub(super) fn iterate_blocks(&self) -> impl DoubleEndedIterator<Item = &AnnouncedBlock> {
        let blocks = if let Self::Open { blocks, .. } = self { Some(blocks) } else { None };
        blocks.into_iter().flatten()
    }

    pub(super) fn get_newest_block(&self) -> Option<BlockId> {
        self.iterate_blocks().next_back().map(|block| block.id)
    }

    /// Returns the hash of the gateway's block at `height`, if it has announced that block.
    pub(super) fn find_hash(&self, height: Height) -> Option<Hash> {
        self.iterate_blocks().find(|block| block.id.height == height).map(|block| block.id.hash)
    }

    fn append_header(&mut self, start_time: Instant, header: &Header) {
        let block = AnnouncedBlock { id: header.compute_id(), parent_hash: header.parent_hash };
        match self {
            Self::Open { blocks, .. } => {
                blocks.retain(|earlier| earlier.id.height < block.id.height);
                if blocks.len() == MAX_BLOCK_COUNT {
                    blocks.pop_front();
                }
                blocks.push_back(block);
            }
            _ => *self = Self::Open { start_time, blocks: [block].into() },
        }
    }
}

/// A feed that stays open, and reconnects, until it is dropped. All clients of one [`Gateway`] share it.
pub(crate) struct CommitFeed {
    pub(super) state: watch::Receiver<FeedState>,
    task: AbortOnDropHandle<Infallible>,
}

impl Gateway {
    /// Returns the open feed, or else starts one. It must be called within a Tokio runtime.
    pub(crate) fn open_commit_feed(self: &Arc<Self>, chain_id: ChainId) -> Arc<CommitFeed> {
        let mut shared_feed = self.commit_feed.lock();
        if let Some(feed) = shared_feed.upgrade().filter(|feed| feed.is_running()) {
            return feed;
        }
        let (sender, state) = watch::channel(FeedState::Unknown);
        let task = AbortOnDropHandle::new(tokio::spawn(follow_gateway(self.clone(), chain_id, sender)));
        let feed = Arc::new(CommitFeed { state, task });
        *shared_feed = Arc::downgrade(&feed);
        feed
    }

    /// Returns the receiver of the feed's state, if a client keeps the feed open.
    pub(super) fn watch_commit_feed(&self) -> Option<watch::Receiver<FeedState>> {
        self.commit_feed.lock().upgrade().filter(|feed| feed.is_running()).map(|feed| feed.state.clone())
    }
}

impl CommitFeed {
    /// The task ends with the runtime of the client that started it.
    fn is_running(&self) -> bool {
        !self.task.is_finished()
    }
}

async fn follow_gateway(gateway: Arc<Gateway>, chain_id: ChainId, state: watch::Sender<FeedState>) -> Infallible {
    let mut delays = create_backoff(MIN_FEED_RETRY_DELAY, MAX_FEED_RETRY_DELAY);
    let mut handshake_timeout = SILENCE_TIMEOUT;
    loop {
        let handshake =
            gateway.open_websocket(paths::COMMIT_FEED, chain_id, SOCKET_LIMITS, RetentionScope::AllGateways);
        let is_missing = match limit_response_time(handshake_timeout, handshake).await {
            Ok(Some(websocket)) => {
                let Err(error) = read_feed(websocket, &state).await;
                tracing::debug!(%gateway, %error, "the commit feed has ended");
                // What has ended this connection can have ended the idle ones too.
                gateway.close_connections();
                false
            }
            // A proxy does not pass WebSockets, or the gateway is of release 0.5.0.
            Ok(None) => true,
            Err(GatewayError::Refused(error)) => matches!(error.code, ErrorCode::NotFound | ErrorCode::Forbidden),
            // The first attempt is short, so that a silent gateway is known before a payment. But the link can be slow.
            Err(GatewayError::Timeout(_)) => {
                handshake_timeout = RESPONSE_TIMEOUT;
                false
            }
            Err(_) => false,
        };
        if is_missing {
            state.send_replace(FeedState::Unknown);
            sleep(MISSING_FEED_RETRY_DELAY).await;
            continue;
        }
        // A gateway that refuses only the feed can still prove a fork, so clients must ask it.
        let probe_time = Instant::now();
        let status = limit_response_time(SILENCE_TIMEOUT, gateway.probe_status()).await;
        let serves_proofs = status.is_ok_and(|status| status.serves_chain_data());
        state.send_replace(if serves_proofs { FeedState::Unknown } else { FeedState::Down { probe_time } });
        sleep(delays.next().unwrap_or(MAX_FEED_RETRY_DELAY)).await;
    }
}

async fn read_feed(mut websocket: WebSocket, state: &watch::Sender<FeedState>) -> Result<Infallible, GatewayError> {
    let start_time = Instant::now();
    loop {
        let message = limit_response_time(SILENCE_TIMEOUT, receive_message(&mut websocket)).await?;
        if let CommitFeedMessage::Committed(header) = message {
            state.send_modify(|state| state.append_header(start_time, &header));
        }
        // Buffered messages use none of the task's budget, so a flood of them would occupy the thread.
        tokio::task::consume_budget().await;
    }
}

async fn receive_message(websocket: &mut WebSocket) -> Result<CommitFeedMessage, GatewayError> {
    loop {
        match websocket.next().await.transpose()? {
            Some(Message::Binary(bytes)) => return Ok(decode(&bytes)?),
            Some(Message::Ping(_) | Message::Pong(_)) => tokio::task::consume_budget().await,
            _ => return Err(GatewayError::Transport("connection closed".into())),
        }
    }
}
