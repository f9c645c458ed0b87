//! Restores missing headers and terms from the block log and from a snapshot, so that a node needs no peer's snapshot
//! in place of its own. Peers supply whatever neither holds.

use tilbury_ledger::FinalizedState;
use tilbury_storage::{StorageError, TermElection, TermRecord};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{Genesis, Height};
use tokio_util::sync::CancellationToken;

use crate::{ChainStores, NodeError};

/// Stores the header of `state`, and the set and the root of its open term, so that later blocks can be archived.
pub(crate) fn restore_archive_base(stores: &ChainStores, state: &FinalizedState) -> Result<(), StorageError> {
    stores.history.insert_headers(state.get_history(), std::slice::from_ref(state.get_header()))?;
    let term = stores.parameters.get_open_term(state.get_header().height);
    if stores.terms.read_root(term)?.is_some() {
        return Ok(());
    }
    let election = TermElection { seats: state.get_child_validator_set().get_seats().to_vec(), handoff: None };
    let record = TermRecord { election, root: Some(state.get_root_header().clone()), signatures: Vec::new() };
    stores.terms.insert_records(term, &[record])
}

/// Fills from the block log each gap of the history up to `last_height` whose first block is retained.
pub(crate) fn restore_logged_headers(
    stores: &ChainStores,
    genesis: &Genesis,
    mut last_height: Height,
    stop_token: &CancellationToken,
) -> Result<(), NodeError> {
    let Some(retained_range) = stores.blocks.get_retained_range() else { return Ok(()) };
    if *retained_range.start() == Height(1) {
        stores.history.insert_headers(&MerkleFrontier::default(), &[genesis.build_header()])?;
    }
    while let Some(gap) = stores.history.find_gap(last_height)?.filter(|gap| retained_range.contains(gap.start())) {
        tracing::info!(first_height = %gap.start(), last_height = %gap.end(), "restoring headers from the block log");
        for height in (gap.start().0..=gap.end().0).map(Height) {
            if stop_token.is_cancelled() {
                return Err(NodeError::Stopped);
            }
            let block = stores.blocks.read_block(height)?;
            let block = block.ok_or_else(|| NodeError::InconsistentData(format!("block {height} is missing")))?;
            stores.history.append(&block.header)?;
        }
        last_height = *gap.start();
    }
    Ok(())
}
