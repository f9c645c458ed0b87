//! Rebuilds the ledger from the newest usable snapshot, or from genesis, and the block log.

use std::fs::File;
use std::sync::Arc;

use tilbury_consensus::FinalizedTip;
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_network::Message;
use tilbury_storage::StoredBlock;
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{BlockId, Height};
use tokio::sync::mpsc;

use crate::clock::read_time;
use crate::context::Context;
use crate::sync::{DownloadedSnapshot, SyncRunner, download_snapshot};
use crate::{ChainEvent, ChainWriter, NodeError};

/// A ledger at the log's finalized block.
pub(crate) struct RestoredLedger {
    pub(crate) ledger: Ledger,
    /// The height of the snapshot that it was loaded from, or zero.
    pub(crate) snapshot_height: Height,
}

/// What the download of a first state needs.
pub(crate) struct Join<'a> {
    pub(crate) config: SyncConfig,
    pub(crate) runner: &'a SyncRunner,
    pub(crate) messages: &'a mut mpsc::UnboundedReceiver<Message>,
}

/// Waits for a peer's snapshot if the node has neither a usable one nor the genesis allocations with all blocks.
pub(crate) fn restore_or_download_ledger(
    context: &Arc<Context>,
    writer: &mut ChainWriter,
    join: Join,
) -> Result<RestoredLedger, NodeError> {
    let mut restored = match load_base_state(context)? {
        Some(restored) => restored,
        None => download_base_state(context, writer, join)?,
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

fn download_base_state(context: &Context, writer: &mut ChainWriter, join: Join) -> Result<RestoredLedger, NodeError> {
    tracing::info!(
        "there is no usable snapshot and no allocations_file with all blocks; waiting for a peer's snapshot"
    );
    let (first_height, last_height) =
        writer.stores.blocks.get_retained_range().unwrap_or(Height(1)..=Height(0)).into_inner();
    let finalized =
        writer.stores.blocks.read_block(last_height)?.map_or(context.genesis.build_header(), |it| it.header);
    let sync = ChainSync::without_ledger(join.config, &finalized, first_height, read_time());
    let report_trust = |needs_trusted_block| context.publish_trust(needs_trusted_block);
    let download = download_snapshot(sync, join.runner, &context.network, join.messages, report_trust);
    let result = context.runtime.block_on(context.stop_token.run_until_cancelled(download));
    let DownloadedSnapshot { ledger, block: StoredBlock { block, batches }, proof } =
        result.ok_or(NodeError::Stopped)??;
    if last_height < block.header.height {
        writer.log.reset(&block, &batches, &proof)?;
    }
    Ok(RestoredLedger { ledger, snapshot_height: block.header.height })
}

fn load_base_state(context: &Context) -> Result<Option<RestoredLedger>, NodeError> {
    let stores = &context.stores;
    let retained_range = stores.blocks.get_retained_range();
    // The replay from a snapshot continues the headers and the terms, so they must reach it. They can be older in a copy.
    let is_reached = |height: &Height| {
        height.0 <= stores.history.get_header_count()
            && context.genesis.parameters.get_term(*height).0 < stores.terms.get_root_count()
    };
    for height in stores.snapshots.list_heights()?.into_iter().rev().filter(is_reached) {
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
