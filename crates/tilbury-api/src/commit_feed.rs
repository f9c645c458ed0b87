//! The commit feed, on which a gateway states its chain to a client that receives its proofs elsewhere.
//!
//! A block has a commit certificate most of a slot before its child's votes prove it. So the header arrives before the
//! proof of a payment does, and the client can compare the two without a request.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Header;

/// The longest time between two messages of a commit feed.
pub const COMMIT_FEED_HEARTBEAT_MS: u64 = 1000;

/// A binary message on the commit feed. The client sends none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommitFeedMessage {
    /// The gateway has committed no further block.
    Heartbeat,
    /// The gateway holds a commit certificate or a finality proof of this block. Heights ascend, and can have gaps.
    Committed(Box<Header>),
}
