//! Reads the response to a peer's request. Every function returns `None` if the store lacks a part of it.

use tilbury_types::merkle::{compute_root_from_path, hash_history_leaf};
use tilbury_types::{FinalityProof, HandoffProof, Header, Height, MAX_BATCH_SIZE, Slot, Term, encode};

use crate::protocol::{
    BatchPage, BlockRange, Catalog, HeaderPage, Inventory, Link, MAX_HANDOFF_COUNT, MAX_HEADER_COUNT, MAX_OFFER_COUNT,
    MAX_RANGE_LENGTH, MAX_SIGNATURE_COUNT, MAX_TERM_COUNT, MIN_BATCH_PAGE_SIZE, Request, SnapshotOffer, TermPage,
};
use crate::store::{StoreResult, SyncStore};

/// Unwraps an option, or returns `Ok(None)`.
macro_rules! require {
    ($option:expr) => {
        match $option {
            Some(value) => value,
            None => return Ok(None),
        }
    };
}

pub(super) fn read_response(store: &dyn SyncStore, request: Request) -> StoreResult<Option<Vec<u8>>> {
    Ok(Some(match request {
        Request::Inventory => {
            let (first_height, finalized_height) = require!(store.get_retained_range()).into_inner();
            encode(&Inventory { first_height, finalized_height, snapshot_heights: Vec::new() })
        }
        Request::Catalog => {
            let (first_height, finalized_height) = require!(store.get_retained_range()).into_inner();
            let heights =
                store.list_snapshots()?.into_iter().rev().filter(|it| (first_height..=finalized_height).contains(it));
            let offers = heights.filter_map(|height| read_offer(store, height).transpose()).take(MAX_OFFER_COUNT);
            encode(&Catalog { first_height, finalized_height, offers: offers.collect::<StoreResult<_>>()? })
        }
        Request::Range { first_height, last_height, anchor_height } => {
            encode(&require!(read_range(store, first_height, last_height, anchor_height)?))
        }
        Request::Batches { height, first_index, batch_count } => {
            let block = if first_index == 0 { Some(require!(store.read_block(height)?)) } else { None };
            let max_size = MIN_BATCH_PAGE_SIZE + MAX_BATCH_SIZE;
            let mut batches = require!(store.read_batch_bytes(height, first_index as usize, max_size)?);
            let mut size = 0;
            let is_needed = |bytes: &&Vec<u8>| {
                size += bytes.len();
                size - bytes.len() < MIN_BATCH_PAGE_SIZE
            };
            batches.truncate(batches.iter().take(batch_count as usize).take_while(is_needed).count());
            encode(&BatchPage { block, batches })
        }
        Request::LegacyOffer { .. } | Request::LegacyChunk { .. } => return Ok(None),
        Request::Handoffs { first_term, last_term } => {
            encode(&require!(read_handoffs(store, first_term, last_term, MAX_HANDOFF_COUNT)?))
        }
        Request::Headers { first_height, last_height, anchor_height } => {
            require!(last_height.0.checked_sub(first_height.0).filter(|distance| *distance < MAX_HEADER_COUNT));
            let anchor_link = require!(read_link(store, last_height, Some(anchor_height))?);
            let (frontier, headers) = require!(store.read_headers(first_height..=last_height)?);
            encode(&HeaderPage { frontier, headers, anchor_link })
        }
        Request::Terms { first_term, last_term, min_signed_slot } => {
            encode(&require!(read_terms(store, first_term, last_term, min_signed_slot)?))
        }
        Request::Chunk { height, id, .. } => require!(store.read_snapshot_chunk(height, &id)?),
        Request::Receipts { first_height, first_index } => {
            require!(store.read_receipt_page(first_height, first_index)?)
        }
    }))
}

/// A block that became final together with a descendant is proven as an ancestor of that one.
fn read_offer(store: &dyn SyncStore, height: Height) -> StoreResult<Option<SnapshotOffer>> {
    let (mut proof, size) = (require!(store.read_proof(height)?), require!(store.get_snapshot_size(height)?));
    if proof.get_proven_header().height != height {
        let ancestor = require!(store.build_ancestry_proof(height, proof.header.height)?);
        // A certified header above its term's last block is not final, so it can have another history.
        let leaf = hash_history_leaf(&ancestor.header.compute_hash());
        let root = compute_root_from_path(leaf, height.0, proof.header.height.0, &ancestor.path);
        require!((root == Ok(proof.header.history_root)).then_some(()));
        proof = FinalityProof { ancestor: Some(Box::new(ancestor)), ..proof };
    }
    Ok(Some(SnapshotOffer { proof, size }))
}

fn read_range(
    store: &dyn SyncStore,
    first_height: Height,
    last_height: Height,
    anchor_height: Option<Height>,
) -> StoreResult<Option<BlockRange>> {
    let retained = require!(store.get_retained_range().filter(|range| range.contains(&first_height)));
    let proof = require!(store.read_proof(last_height.clamp(first_height, *retained.end()))?);
    let proven_height = proof.get_proven_header().height;
    require!((proven_height.0 - first_height.0 < MAX_RANGE_LENGTH).then_some(()));
    let headers = require!(read_headers(store, first_height, proven_height)?);
    Ok(Some(BlockRange { headers, proof, anchor_link: require!(read_link(store, proven_height, anchor_height)?) }))
}

fn read_handoffs(
    store: &dyn SyncStore,
    first_term: Term,
    last_term: Term,
    max_count: u64,
) -> StoreResult<Option<Vec<HandoffProof>>> {
    require!(last_term.0.checked_sub(first_term.0).filter(|count| *count <= max_count));
    let read_handoff = |term| Ok(store.read_election(Term(term).next())?.and_then(|election| election.handoff));
    (first_term.0..last_term.0).map(read_handoff).collect()
}

fn read_terms(
    store: &dyn SyncStore,
    first_term: Term,
    last_term: Term,
    min_signed_slot: Slot,
) -> StoreResult<Option<TermPage>> {
    let handoffs = require!(read_handoffs(store, first_term, last_term, MAX_TERM_COUNT)?);
    let (seats, mut signatures) = (require!(store.read_election(first_term)?).seats, Vec::new());
    for term in (first_term.0..).take(handoffs.len().max(1)) {
        let mut record = require!(store.read_term(Term(term))?);
        record.signatures.truncate(if require!(record.root).slot >= min_signed_slot { MAX_SIGNATURE_COUNT } else { 0 });
        signatures.push(record.signatures);
    }
    Ok(Some(TermPage { seats, handoffs, signatures }))
}

/// The block log shows a block a moment before the history does.
fn read_headers(store: &dyn SyncStore, first_height: Height, last_height: Height) -> StoreResult<Option<Vec<Header>>> {
    let read_header = |height| match store.read_header(height)? {
        Some(header) => Ok(Some(header)),
        None => Ok(store.read_block(height)?.map(|block| block.header)),
    };
    (first_height.0..=last_height.0).map(Height).map(read_header).collect()
}

/// Returns `Some(None)` if `descendant_height` is absent or not above `height`, so that no link is needed.
fn read_link(
    store: &dyn SyncStore,
    height: Height,
    descendant_height: Option<Height>,
) -> StoreResult<Option<Option<Link>>> {
    let Some(descendant_height) = descendant_height.filter(|it| *it > height) else { return Ok(Some(None)) };
    let descendant = require!(store.read_header(descendant_height)?);
    let path = require!(store.build_ancestry_proof(height, descendant_height)?).path;
    Ok(Some(Some(Link { descendant, path })))
}
