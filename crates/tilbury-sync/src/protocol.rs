//! The messages between syncing and serving nodes. Enum variants are kind tags: append new ones and never reorder them.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{
    Block, BlsPublicKey, BlsSignature, FinalityProof, HandoffProof, Hash, Header, Height, MAX_SEAT_COUNT, NetworkKey,
    Outbound, Priority, Seat, Slot, Term, encode,
};

/// Size of every fragment of a response except the last. Each fragment shows that its sender is not silent.
pub const FRAGMENT_SIZE: usize = 64 << 10;
/// Size that a [`BatchPage`] must reach unless it holds all requested batches.
pub(crate) const MIN_BATCH_PAGE_SIZE: usize = 1 << 20;
/// Maximum number of headers in a [`BlockRange`], which extends to the next stored proof.
pub(crate) const MAX_RANGE_LENGTH: u64 = 512;
/// Maximum number of headers in a [`HeaderPage`].
pub(crate) const MAX_HEADER_COUNT: u64 = 8192;
/// Maximum number of handoffs in a [`TermPage`].
pub(crate) const MAX_TERM_COUNT: u64 = 16;
/// Maximum number of handoffs in a response to [`Request::Handoffs`].
pub(crate) const MAX_HANDOFF_COUNT: u64 = 256;
/// Maximum number of checkpoint signatures of one term.
pub(crate) const MAX_SIGNATURE_COUNT: usize = 4 * MAX_SEAT_COUNT as usize;
/// Maximum number of offers in a [`Catalog`].
pub(crate) const MAX_OFFER_COUNT: usize = 24;
/// Maximum number of unanswered requests to one peer.
pub(crate) const MAX_OPEN_REQUEST_COUNT: usize = 8;
/// The same for chunks, of which three peers must fill 1 Gbit/s at a round trip of 250 ms.
pub(crate) const MAX_OPEN_CHUNK_COUNT: usize = 16;

/// A payload of [`Priority::Sync`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    /// Asks for data.
    Request {
        /// The requester's identifier, which the answer repeats.
        id: u64,
        /// The data.
        request: Request,
    },
    /// A part of a response.
    Fragment {
        /// The request's ID.
        id: u64,
        /// Position of this part.
        index: u16,
        /// Number of parts.
        count: u16,
        /// The part of the response's encoding.
        bytes: Vec<u8>,
    },
    /// The sender lacks the requested data.
    Unavailable {
        /// The request's ID.
        id: u64,
    },
}

impl SyncMessage {
    /// Returns the messages that answer request `id` with the encoded `response`.
    pub fn split_response(id: u64, response: Option<&[u8]>) -> Vec<Self> {
        let Some(response) = response else { return vec![Self::Unavailable { id }] };
        let count = response.len().div_ceil(FRAGMENT_SIZE) as u16;
        let parts = (0..).zip(response.chunks(FRAGMENT_SIZE));
        parts.map(|(index, bytes)| Self::Fragment { id, index, count, bytes: bytes.to_vec() }).collect()
    }

    /// Returns the ID of the encoded message `payload` if that is a response, without decoding the rest.
    pub fn read_response_id(mut payload: &[u8]) -> Option<u64> {
        <(u8, u64)>::deserialize(&mut payload).ok().filter(|(kind, _)| *kind != 0).map(|(_, id)| id)
    }

    /// Addresses the message to `peer`. A queued fragment stays useful however slow the link is, so the message never expires.
    pub fn to_outbound(&self, peer: NetworkKey) -> Outbound {
        Outbound { to: vec![peer], priority: Priority::Sync, expiry_us: u64::MAX, payload: encode(self).into() }
    }
}

/// The data that a node asks for. With an `anchor_height`, the response links its last header to the header there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Request {
    /// An [`Inventory`].
    Inventory,
    /// The headers from `first_height` to the first stored proof at or above `last_height`, or to the peer's tip.
    Range { first_height: Height, last_height: Height, anchor_height: Option<Height> },
    /// Up to `batch_count` batches of the block at `height`, and the block itself if `first_index` is 0.
    Batches { height: Height, first_index: u32, batch_count: u32 },
    /// Release 0.3.0's request for a snapshot's description. It is refused.
    LegacyOffer { height: Height },
    /// The handoffs of the terms after `first_term` up to `last_term`.
    Handoffs { first_term: Term, last_term: Term },
    /// The headers from `first_height` to `last_height`, and the history tree's peaks below them.
    Headers { first_height: Height, last_height: Height, anchor_height: Height },
    /// The set of `first_term`, the handoffs from it to `last_term`, and the checkpoint signatures of the terms that sign
    /// one, or else of `first_term`. Signatures of roots below `min_signed_slot` are left out.
    Terms { first_term: Term, last_term: Term, min_signed_slot: Slot },
    /// Release 0.3.0's request for a part of a snapshot's stream. It is refused.
    LegacyChunk { height: Height, index: u64 },
    /// The page that the peer's gateway serves at `/v1/receipts`, from receipt `first_index` of block `first_height`.
    Receipts { first_height: Height, first_index: u32 },
    /// A [`Catalog`]. Release 0.3.0 ignores this kind and the later ones.
    Catalog,
    /// The bytes of the chunk `id` of the snapshot at `height`, without a length prefix. The requester accepts at most `max_size`.
    Chunk { height: Height, id: Hash, max_size: u32 },
}

impl Request {
    pub(crate) fn for_chunk(height: Height, id: Hash, max_size: usize) -> Self {
        Self::Chunk { height, id, max_size: max_size as u32 }
    }

    /// Returns the request for the set of `term`, without handoffs and checkpoint signatures.
    pub(crate) fn for_set(term: Term) -> Self {
        Self::Terms { first_term: term, last_term: term, min_signed_slot: Slot(u64::MAX) }
    }

    /// Returns the number of fragments that the largest valid response needs.
    pub fn get_max_fragment_count(&self) -> u16 {
        let max_size = match self {
            Self::Inventory | Self::Catalog | Self::LegacyOffer { .. } | Self::LegacyChunk { .. } => FRAGMENT_SIZE,
            Self::Range { .. } => 3 * FRAGMENT_SIZE,
            Self::Chunk { max_size, .. } => *max_size as usize,
            Self::Batches { .. } | Self::Headers { .. } => 4 << 20,
            // A node that cannot catch up asks every peer for handoffs at once.
            Self::Handoffs { first_term, last_term } => (last_term.0 - first_term.0).max(1) as usize * (36 << 10),
            // A gateway asks every peer for this empty page at once.
            Self::Receipts { first_height: Height(u64::MAX), .. } => FRAGMENT_SIZE,
            Self::Terms { .. } | Self::Receipts { .. } => 9 << 20,
        };
        max_size.div_ceil(FRAGMENT_SIZE) as u16
    }
}

/// What a peer of release 0.3.0 claims to hold, and the answer to a loss probe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The lowest retained block.
    pub first_height: Height,
    /// The highest finalized block.
    pub finalized_height: Height,
    /// The heights of the snapshots that it serves as streams. This release neither serves nor downloads those.
    pub snapshot_heights: Vec<Height>,
}

/// What a peer claims to hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// The lowest retained block.
    pub first_height: Height,
    /// The highest finalized block.
    pub finalized_height: Height,
    /// Its snapshots within those blocks, in descending order of height.
    pub offers: Vec<SnapshotOffer>,
}

/// A peer's description of one snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    /// The proof of the header that commits to the snapshot.
    pub proof: FinalityProof,
    /// The snapshot's size in bytes.
    pub size: u64,
}

/// Shows that a header is an ancestor of `descendant`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    pub(crate) descendant: Header,
    pub(crate) path: Vec<Hash>,
}

/// Consecutive headers of one term, and the proof of the last.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRange {
    pub(crate) headers: Vec<Header>,
    pub(crate) proof: FinalityProof,
    pub(crate) anchor_link: Option<Link>,
}

/// The response to [`Request::Batches`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchPage {
    /// It is present if the request starts at the first batch.
    pub block: Option<Block>,
    /// The encodings of consecutive batches.
    pub batches: Vec<Vec<u8>>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeaderPage {
    pub(crate) frontier: MerkleFrontier,
    pub(crate) headers: Vec<Header>,
    pub(crate) anchor_link: Option<Link>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TermPage {
    pub(crate) seats: Vec<Seat>,
    pub(crate) handoffs: Vec<HandoffProof>,
    pub(crate) signatures: Vec<Vec<(BlsPublicKey, BlsSignature)>>,
}
