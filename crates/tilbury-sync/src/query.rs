//! A request together with what its response is checked against, and the checked response.

use std::sync::Arc;

use tilbury_storage::TermRecord;
use tilbury_types::{Batch, Block, BlockId, FinalityProof, Hash, Header, Height, Slot, Term};

use crate::protocol::{Inventory, Request, SnapshotOffer};

#[derive(Clone, Debug)]
pub(crate) enum Query {
    Inventory,
    /// The blocks above the final header `parent`.
    Range {
        parent: Box<Header>,
        last_height: Height,
        anchor: Option<BlockId>,
    },
    /// The block of a final header, with its first batches.
    Block(Box<Header>),
    /// Further batches of a final block.
    Batches {
        height: Height,
        first_index: usize,
        digests: Vec<Hash>,
    },
    Offer(Height),
    History(HistoryQuery),
    Chunk {
        height: Height,
        index: u64,
        size: usize,
    },
}

/// One page of the headers and terms that precede a snapshot.
#[derive(Clone, Debug)]
pub(crate) struct HistoryQuery {
    /// A term whose root is stored.
    pub(crate) first_term: Term,
    pub(crate) last_term: Term,
    pub(crate) min_signed_slot: Slot,
    /// A height whose parent is stored.
    pub(crate) first_height: Height,
    /// The unverified proof of the snapshot's block, if that is in `last_term`.
    pub(crate) last_proof: Option<Arc<FinalityProof>>,
    pub(crate) anchor: Option<BlockId>,
}

impl Query {
    pub(crate) fn to_request(&self) -> Request {
        match self {
            Self::Inventory => Request::Inventory,
            Self::Range { parent, last_height, anchor } => Request::Range {
                first_height: parent.height.next(),
                last_height: *last_height,
                anchor_height: anchor.map(|block| block.height),
            },
            Self::Block(header) => Request::Batches { height: header.height, first_index: 0, batch_count: u32::MAX },
            Self::Batches { height, first_index, digests } => Request::Batches {
                height: *height,
                first_index: *first_index as u32,
                batch_count: digests.len() as u32,
            },
            Self::Offer(height) => Request::Offer { height: *height },
            Self::History(query) => Request::History {
                first_term: query.first_term,
                last_term: query.last_term,
                min_signed_slot: query.min_signed_slot,
                first_height: query.first_height,
                last_height: query.last_proof.as_ref().map(|proof| proof.get_proven_header().height),
                anchor_height: query.anchor.map(|block| block.height),
            },
            Self::Chunk { height, index, .. } => Request::Chunk { height: *height, index: *index },
        }
    }
}

/// A response that has passed its checks. An inventory, an offer and a chunk are only well-formed, not verified.
#[derive(Debug)]
pub(crate) enum Response {
    Inventory(Inventory),
    Range {
        headers: Vec<Header>,
        proof: Arc<FinalityProof>,
    },
    /// `block` is present for [`Query::Block`].
    Batches {
        block: Option<Box<Block>>,
        batches: Vec<Arc<Batch>>,
    },
    Offer(Box<SnapshotOffer>),
    /// `is_last` says that the query's `last_proof` is verified, and that the page reaches it.
    History {
        headers: Vec<Header>,
        terms: Vec<(Term, TermRecord)>,
        is_last: bool,
    },
    /// The page is valid, and the query's `last_proof` is not.
    InvalidOffer,
    /// The page and the query's `last_proof` show different chains, and either may be false.
    DisputedOffer,
    Chunk(Vec<u8>),
}
