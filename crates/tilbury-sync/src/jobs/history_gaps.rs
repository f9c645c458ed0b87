//! Finds the next page of headers, terms or blocks that a store lacks.

use tilbury_types::{BlockId, ChainParameters, Height, Slot, Term};

use super::Written;
use crate::protocol::{MAX_HEADER_COUNT, MAX_TERM_COUNT};
use crate::query::Query;
use crate::store::{StoreResult, SyncStore};

/// A part of the history that a node wants to hold. It is downloaded from its end, so each page links to a known block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HistoryRange {
    /// The last header, whose term is the last term.
    pub(crate) last_height: Height,
    /// A final block at or above `last_height`.
    pub(crate) anchor: BlockId,
    pub(crate) first_term: Term,
    /// The first header. It is at most the root of `first_term`.
    pub(crate) first_height: Height,
    /// Checkpoint signatures of earlier roots can help no client.
    pub(crate) min_signed_slot: Slot,
}

/// Returns the query for the highest missing page of `range`, and shortens `range` by what is stored above that page.
pub(super) fn find_missing_page(
    parameters: &ChainParameters,
    store: &dyn SyncStore,
    range: &mut HistoryRange,
) -> StoreResult<Option<Query>> {
    let (last_term, min_signed_slot) = (parameters.get_term(range.last_height), range.min_signed_slot);
    let terms = if store.read_term(last_term)?.is_some_and(|record| record.root.is_some()) {
        let gap = last_term.previous().map(|term| store.find_term_gap(term)).transpose()?.flatten();
        gap.filter(|gap| *gap.end() >= range.first_term).map(|gap| {
            let lowest_term = Term(gap.end().next().0.saturating_sub(MAX_TERM_COUNT));
            (lowest_term.max(*gap.start()).max(range.first_term), gap.end().next())
        })
    } else {
        Some((last_term, last_term))
    };
    // A page of terms is checked against its headers, so those come first.
    let first_height = terms.map_or(range.first_height, |(first_term, _)| parameters.get_root_height(first_term));
    let Some(gap) = store.find_header_gap(range.last_height)?.filter(|gap| *gap.end() >= first_height) else {
        return Ok(terms.map(|(first_term, last_term)| {
            range.last_height = range.last_height.min(parameters.get_root_height(last_term).next());
            Query::Terms { first_term, last_term, min_signed_slot }
        }));
    };
    let last_height = *gap.end();
    let child = if last_height < range.last_height { store.read_header(last_height.next())? } else { None };
    let anchor = child.map_or(range.anchor, |child| BlockId { height: last_height, hash: child.parent_hash });
    let first_height =
        first_height.max(*gap.start()).max(Height(last_height.next().0.saturating_sub(MAX_HEADER_COUNT)));
    Ok(Some(Query::Headers { first_height, last_height, anchor }))
}

/// Finds the query for the highest blocks that an archive lacks: up to `block_count`, of one term.
pub(super) fn find_missing_blocks(
    parameters: &ChainParameters,
    store: &dyn SyncStore,
    block_count: u64,
) -> StoreResult<Written> {
    let Some(range) = store.get_missing_range() else { return Ok(Written::MissingBlocks(None)) };
    let last_height = *range.end();
    let parent_height = Height(last_height.0.saturating_sub(block_count).max(range.start().0 - 1))
        .max(parameters.get_root_height(parameters.get_term(last_height)));
    let Some(parent) = store.read_header(parent_height)? else { return Ok(Written::UnreadableHistory) };
    Ok(Written::MissingBlocks(Some(Box::new(Query::Range {
        parent: Box::new(parent),
        last_height,
        anchor: None,
        set: None,
    }))))
}
