//! The contract between the fetcher and the replica.

use std::sync::Arc;

use tilbury_types::{Hash, NetworkKey, PeerVersion, Stake};

/// A connected peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    /// The key of its connection.
    pub key: NetworkKey,
    /// The stake of the seat whose vote key it has proven, or zero.
    pub stake: Stake,
    /// The round trip to it, or `None` until that is measured.
    pub round_trip_us: Option<u64>,
    /// Shows which messages it can decode.
    pub version: PeerVersion,
}

impl PeerInfo {
    /// Returns whether the peer has proven the vote key of a seat.
    pub fn is_seated(&self) -> bool {
        self.stake.0 > 0
    }
}

/// Something that a peer can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    /// The block with this hash.
    Block(Hash),
    /// The batch with this digest.
    Batch(Hash),
}

/// An event for the fetcher.
#[derive(Clone, Debug)]
pub enum FetchInput {
    /// The deadline has passed. Early and repeated submissions are harmless.
    Timer,
    /// Replaces the list of connected peers.
    Peers(Arc<[PeerInfo]>),
    /// The node needs the block `hash`. A repetition adds `holders`, and causes no additional request.
    BlockNeeded {
        /// The block's hash.
        hash: Hash,
        /// Peers that name the block, in order of preference. Other peers are asked too.
        holders: Vec<NetworkKey>,
    },
    /// The node needs batches of the block `hash`. A repetition replaces `digests` and adds `holders`.
    BatchesNeeded {
        /// The block's hash.
        hash: Hash,
        /// The digests of the missing batches.
        digests: Vec<Hash>,
        /// How the requests trade bandwidth for time.
        mode: FetchMode,
        /// Peers that name the block, in order of preference. Other peers are asked too.
        holders: Vec<NetworkKey>,
    },
    /// The item has arrived, with or without a request.
    Received(Item),
    /// The peer has sent a batch of its response to [`FetchEffect::RequestBatches`].
    ResponseContinued(NetworkKey),
    /// The peer has sent the end marker of its response to [`FetchEffect::RequestBatches`].
    ResponseEnded(NetworkKey),
    /// The node no longer needs the block with this hash, or its batches.
    Cancelled(Hash),
}

/// A request for the replica to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchEffect {
    /// Ask the peer for the block with this hash.
    RequestBlock(NetworkKey, Hash),
    /// Ask the peer for the batches with these digests.
    RequestBatches(NetworkKey, Vec<Hash>),
}

/// How a fetch of batches trades bandwidth for time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FetchMode {
    /// Several peers are asked for the same batches at once.
    #[default]
    Urgent,
    /// The batches are probably on their way, so the first attempt waits until they stop arriving.
    Bulk,
    /// The links are full. In addition, only one peer at a time is asked for each batch, with a longer timeout.
    Congested,
}
