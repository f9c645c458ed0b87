//! Rebuilds the ledger from the newest usable snapshot, or from genesis, and the block log.

use std::fs::File;
use std::sync::Arc;

use tilbury_consensus::FinalizedTip;
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_storage::StoredBlock;
use tilbury_types::{BlockId, Height};

use crate::context::Context;
use crate::sync::{DownloadedSnapshot, bootstrap_from_snapshot};
use crate::{ChainEvent, ChainWriter, NodeError};

/// A ledger at the log's finalized block.
pub(crate) struct RestoredLedger {
    pub(crate) ledger: Ledger,
    /// The height of the snapshot that it was loaded from, or zero.
    pub(crate) snapshot_height: Height,
}

/// Waits for a peer's snapshot if the node has neither a usable one nor the genesis allocations with all blocks.
pub(crate) fn restore_or_download_ledger(
    context: &Arc<Context>,
    writer: &mut ChainWriter,
) -> Result<RestoredLedger, NodeError> {
    let mut restored = match load_base_state(context)? {
        Some(restored) => restored,
        None => download_base_state(context, writer)?,
    };
    let last_height = context.stores.blocks.get_retained_range().map_or(0, |range| range.end().0);
    for height in (restored.snapshot_height.0.max(1)..=last_height).map(Height) {
        if context.stop_token.is_cancelled() {
            return Err(NodeError::Stopped);
        }
        let stored = context.stores.blocks.read_stored_block(height)?;
        let stored = stored.ok_or_else(|| NodeError::InconsistentData(format!("block {height} is missing")))?;
        let executed = execute_final_block(&mut restored.ledger, &stored)?;
        finalize_in_ledger(&mut restored.ledger, executed.id)?;
        let proof = context.stores.read_exact_proof(height)?;
        writer.archive_block(&executed, proof.as_ref())?;
        context.publish_event(ChainEvent::Finalized { blocks: vec![executed], proof: proof.map(Arc::new) })?;
    }
    Ok(restored)
}

fn download_base_state(context: &Arc<Context>, writer: &mut ChainWriter) -> Result<RestoredLedger, NodeError> {
    let retained_range = context.stores.blocks.get_retained_range();
    let min_height = retained_range.as_ref().and_then(|range| range.start().previous()).unwrap_or_default();
    let DownloadedSnapshot { ledger, finalization } = bootstrap_from_snapshot(context, &writer.archives, min_height)?;
    let StoredBlock { block, batches } = &finalization.blocks[0].stored;
    if retained_range.is_none_or(|range| *range.end() < block.header.height) {
        writer.log.reset(block, batches, &finalization.proof)?;
    }
    Ok(RestoredLedger { ledger, snapshot_height: block.header.height })
}

fn load_base_state(context: &Context) -> Result<Option<RestoredLedger>, NodeError> {
    let stores = &context.stores;
    let retained_range = stores.blocks.get_retained_range();
    for height in stores.snapshots.list_heights()?.into_iter().rev() {
        let load_snapshot = || -> Result<Ledger, Box<dyn std::error::Error>> {
            let block = stores.blocks.read_block(height)?.ok_or("its block is not in the log")?;
            let reader = stores.snapshots.open_reader(height)?.ok_or("the file is missing")?;
            Ok(Ledger::from_snapshot(&context.genesis, reader, &block.header)?)
        };
        match load_snapshot() {
            Ok(ledger) => return Ok(Some(RestoredLedger { ledger, snapshot_height: height })),
            Err(error) => {
                tracing::warn!(%height, %error, "removing an unusable snapshot");
                stores.snapshots.remove(height)?;
            }
        }
    }
    let has_all_blocks = retained_range.is_none_or(|range| *range.start() == Height(1));
    let Some(path) = context.config.allocations_file.as_ref().filter(|_| has_all_blocks) else { return Ok(None) };
    let file = File::open(path).map_err(|error| NodeError::from_file(path, error))?;
    let ledger =
        Ledger::from_genesis_file(&context.genesis, file).map_err(|error| NodeError::from_file(path, error))?;
    Ok(Some(RestoredLedger { ledger, snapshot_height: Height(0) }))
}

/// Executes a block that is known to be final. Its signatures are not verified again.
pub(crate) fn execute_final_block(ledger: &mut Ledger, stored: &StoredBlock) -> Result<Arc<ExecutedBlock>, NodeError> {
    let height = stored.block.header.height;
    ledger.execute_block(&stored.block, &stored.batches).map_err(|cause| NodeError::InvalidFinalBlock { height, cause })
}

pub(crate) fn finalize_in_ledger(ledger: &mut Ledger, id: BlockId) -> Result<(), NodeError> {
    ledger.finalize(&id.hash).map_err(|cause| NodeError::InvalidFinalBlock { height: id.height, cause })
}

/// Describes the finalized block of `ledger`, which must be stored and archived, to consensus.
pub(crate) fn build_tip(context: &Context, ledger: &Ledger) -> Result<FinalizedTip, NodeError> {
    let state = ledger.get_finalized_state();
    Ok(state.to_tip(context.stores.read_exact_proof(state.get_header().height)?))
}
