//! Types that the sans-IO components of a node share.

use alloc::vec::Vec;

use bytes::Bytes;

use crate::{LATEST_PROTOCOL_VERSION, NetworkKey, PROTOCOL_VERSION_6};

/// The two clocks that a component reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// A clock that never steps and includes suspended time. Every timeout and deadline uses it.
    pub monotonic_us: u64,
    /// The node's estimate of Unix time. Slots and transaction validity use it.
    pub slot_clock_ms: u64,
}

/// The highest protocol version of a peer's release, which the peer reports at the start of a session.
///
/// It shows which messages the peer can decode, whichever version the chain runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerVersion(pub u16);

impl PeerVersion {
    /// The version that this release reports.
    pub const LATEST: Self = Self(LATEST_PROTOCOL_VERSION);

    /// Returns whether the peer decodes the messages that release 0.6.0 added.
    pub fn decodes_version_6_messages(self) -> bool {
        self.0 >= PROTOCOL_VERSION_6
    }
}

/// The class of an outbound message, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Proposals and signatures.
    Consensus,
    /// Consensus messages that a later one supersedes, such as statuses. They share the queue of [`Self::Consensus`],
    /// but have no redundancy on a path without packet loss.
    Periodic,
    /// Requests and responses for the blocks and batches that consensus waits for.
    Fetch,
    /// New batches and operations.
    Gossip,
    /// Final blocks and snapshots.
    Sync,
}

/// An encoded message for one or more peers. Delivery is not guaranteed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outbound {
    /// The recipients.
    pub to: Vec<NetworkKey>,
    /// The class of the message.
    pub priority: Priority,
    /// The [`Time::monotonic_us`] after which a queued message may be dropped.
    pub expiry_us: u64,
    /// The encoded message.
    pub payload: Bytes,
}
