//! Rebuilds the ledger from the newest usable snapshot, or from genesis, and the block log.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use futures_executor::block_on;
use tilbury_ledger::Ledger;
use tilbury_network::Message;
use tilbury_replica::LedgerJobError;
use tilbury_storage::StoredBlock;
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::Height;
use tokio::sync::mpsc;

use crate::clock::read_time;
use crate::events::EventSender;
use crate::sync::{DownloadedSnapshot, SyncRunner, download_snapshot};
use crate::{ChainEvent, ChainWriter, NodeError, NodeHandle};

/// Number of blocks that another thread reads and decodes ahead of their replay.
const READ_AHEAD_BLOCK_COUNT: usize = 2;

pub(crate) struct RestoredLedger {
    pub(crate) ledger: Ledger,
    /// The height of the snapshot that it was loaded from, or zero.
    pub(crate) snapshot_height: Height,
}

/// Returns `false` if the trusted block shows that peers have a snapshot below every block that the node must execute.
/// Loading the genesis state, which that snapshot would replace, takes as long as the download.
pub(crate) fn may_replay_from_genesis(config: &SyncConfig, snapshot_interval_blocks: u64) -> bool {
    let replay_block_count = config.replay_window_ms / config.parameters.slot_duration_ms;
    let max_height = replay_block_count.saturating_add(snapshot_interval_blocks.saturating_mul(2));
    config.is_archive || config.trusted_block.is_none_or(|block| block.height.0 <= max_height)
}

pub(crate) struct Restorer<'a> {
    pub(crate) node: &'a NodeHandle,
    pub(crate) writer: &'a mut ChainWriter,
    pub(crate) events: &'a EventSender,
}

impl Restorer<'_> {
    /// Returns `None` if the node has neither a usable snapshot nor `allocations_file` with all blocks.
    pub(crate) fn load_base_state(&self, allocations_file: Option<&Path>) -> Result<Option<RestoredLedger>, NodeError> {
        let (stores, genesis) = (&self.writer.stores, self.node.get_genesis());
        let retained_range = stores.blocks.get_retained_range();
        for height in stores.snapshots.list_heights()?.into_iter().rev() {
            if !stores.can_archive_from(height)? {
                continue;
            }
            let load_snapshot = || -> Result<Ledger, Box<dyn std::error::Error>> {
                let block = stores.blocks.read_block(height)?.ok_or("its block is not in the log")?;
                let reader = stores.snapshots.open_reader(height)?.ok_or("the file is missing")?;
                Ok(Ledger::from_snapshot(genesis, reader, &block.header)?)
            };
            match load_snapshot() {
                Ok(ledger) => return Ok(Some(RestoredLedger { ledger, snapshot_height: height })),
                Err(error) => {
                    tracing::warn!(%height, %error, "removing an unusable snapshot");
                    stores.snapshots.remove(height)?;
                }
            }
        }
        let has_all_blocks =
            retained_range.is_none_or(|range| *range.start() == Height(1)) && stores.can_archive_from(Height(1))?;
        let Some(path) = allocations_file.filter(|_| has_all_blocks) else { return Ok(None) };
        let file = File::open(path).map_err(|error| NodeError::from_file(path, error))?;
        let ledger = Ledger::from_genesis_file(genesis, file).map_err(|error| NodeError::from_file(path, error))?;
        Ok(Some(RestoredLedger { ledger, snapshot_height: Height(0) }))
    }

    /// Waits for a peer's snapshot.
    pub(crate) fn download_base_state(
        &mut self,
        config: SyncConfig,
        runner: &SyncRunner,
        messages: &mut mpsc::UnboundedReceiver<Message>,
    ) -> Result<RestoredLedger, NodeError> {
        tracing::info!(
            "there is no usable snapshot and no allocations_file with all blocks; waiting for a peer's snapshot"
        );
        let NodeHandle { supervisor, view, stores, network, .. } = self.node;
        let (first_height, last_height) =
            stores.blocks.get_retained_range().unwrap_or(Height(1)..=Height(0)).into_inner();
        let finalized = stores.blocks.read_block(last_height)?.map_or(view.genesis.build_header(), |it| it.header);
        let sync = ChainSync::without_ledger(config, &finalized, first_height, read_time());
        let download = download_snapshot(sync, runner, network, messages, |is_needed| view.publish_trust(is_needed));
        let result = supervisor.runtime.block_on(supervisor.stop_token.run_until_cancelled(download));
        let DownloadedSnapshot { ledger, block: StoredBlock { block, batches }, proof } =
            result.ok_or(NodeError::Stopped)??;
        if last_height < block.header.height {
            self.writer.log.reset(&block, &batches, &proof)?;
        }
        Ok(RestoredLedger { ledger, snapshot_height: block.header.height })
    }

    /// Executes the log's final blocks on `base`. Their signatures are not verified again.
    pub(crate) fn replay_blocks(&self, mut base: RestoredLedger) -> Result<RestoredLedger, NodeError> {
        let stores = self.writer.stores.clone();
        let last_height = stores.blocks.get_retained_range().map_or(0, |range| range.end().0);
        let heights = (base.snapshot_height.0.max(1)..=last_height).map(Height);
        let read_block = move |height| {
            let stored = stores.blocks.read_stored_block(height)?;
            let stored = stored.ok_or_else(|| NodeError::InconsistentData(format!("block {height} is missing")))?;
            Ok::<_, NodeError>((stored, stores.read_exact_proof(height)?))
        };
        let (sender, blocks) = crossbeam_channel::bounded(READ_AHEAD_BLOCK_COUNT);
        self.node.supervisor.spawn_thread("replay-read", move || {
            heights.map(read_block).try_for_each(|result| sender.send(result).map_err(|_| NodeError::Stopped))
        })?;
        for result in blocks {
            if self.node.supervisor.stop_token.is_cancelled() {
                return Err(NodeError::Stopped);
            }
            let (StoredBlock { block, batches }, proof) = result?;
            let add_height = |cause| LedgerJobError { height: block.header.height, cause };
            let executed = base.ledger.execute_block(&block, &batches).map_err(add_height)?;
            base.ledger.finalize(&executed.id.hash).map_err(add_height)?;
            self.writer.stores.archive_block(&executed, proof.as_ref())?;
            block_on(
                self.events.send_event(ChainEvent::Finalized { blocks: vec![executed], proof: proof.map(Arc::new) }),
            )?;
        }
        Ok(base)
    }
}
