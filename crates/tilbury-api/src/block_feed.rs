//! The block feed, from which an edge follows a gateway.
//!
//! Receipts are separate downloads. A block is executed just before its parent becomes final, so on the same connection
//! they would delay the parent's certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{BlockId, FinalityProof, Header, Receipt};

/// The longest time between two [`BlockFeedMessage::Status`] messages.
pub const BLOCK_FEED_HEARTBEAT_MS: u64 = 100;

/// A binary message on the block feed. The client sends none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockFeedMessage {
    /// The [`crate::Status`] in JSON. It follows each group of other messages, and fills pauses.
    Status(String),
    /// This block is executed and not final. [`crate::paths::RECENT_BLOCK`] serves it.
    Executed(BlockId),
    /// The proof of a new finalized block, or the commit certificate of its child. A slow client misses some.
    Certificate(Box<FinalityProof>),
}

/// A block with all its receipts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentBlock {
    /// The header.
    pub header: Header,
    /// The leaves of its `receipts_root`.
    pub receipts: Vec<Receipt>,
}
