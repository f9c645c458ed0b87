//! Restores the ledger from the data directory or from peers, and repeats what the later blocks of the log produced.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use futures_executor::block_on;
use tilbury_network::Message;
use tilbury_replica::RestoredLedger;
use tilbury_storage::StorageError;
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{Genesis, Height};
use tokio::sync::mpsc;

use crate::clock::read_time;
use crate::events::EventSender;
use crate::migrations::snapshot::{convert_snapshot, find_stream_snapshot};
use crate::startup::archive_repair::{restore_archive_base, restore_logged_headers};
use crate::startup::state_files::DiskFiles;
use crate::supervisor::Supervisor;
use crate::sync::{DownloadedSnapshot, SyncRunner, download_snapshot};
use crate::{ChainEvent, ChainWriter, NodeError, NodeHandle};

/// Number of blocks that another thread reads and decodes ahead of their replay.
const READ_AHEAD_BLOCK_COUNT: usize = 2;

/// Returns the number of blocks from the newest snapshot below the replay window to the tip, at most.
pub(crate) fn count_replayable_blocks(config: &SyncConfig, snapshot_interval_blocks: u64) -> u64 {
    let replay_block_count = config.replay_window_ms / config.parameters.slot_duration_ms;
    replay_block_count.saturating_add(snapshot_interval_blocks.saturating_mul(2))
}

/// Returns `false` if the trusted block shows that peers have a snapshot below every block that the node must execute.
/// Loading the genesis state, which that snapshot would replace, takes as long as the download.
pub(crate) fn may_replay_from_genesis(config: &SyncConfig, snapshot_interval_blocks: u64) -> bool {
    let max_height = count_replayable_blocks(config, snapshot_interval_blocks);
    config.is_archive || config.trusted_block.is_none_or(|block| block.height.0 <= max_height)
}

pub(crate) struct Restorer<'a> {
    pub(crate) genesis: &'a Arc<Genesis>,
    pub(crate) supervisor: &'a Supervisor,
    pub(crate) writer: &'a mut ChainWriter,
    pub(crate) events: &'a EventSender,
}

impl Restorer<'_> {
    /// As [`RestoredLedger::load`], and restores the headers and the term that later blocks continue.
    ///
    /// Returns `None` if the node has neither a usable snapshot nor `allocations_file` with all blocks.
    pub(crate) fn load_base_state(
        &self,
        allocations_file: Option<&Path>,
        preferred_heights: &RangeInclusive<Height>,
    ) -> Result<Option<RestoredLedger>, NodeError> {
        let (stores, genesis) = (&self.writer.stores, self.genesis);
        let first_height = stores.blocks.get_retained_range().map(|range| *range.start());
        let allocations_file = allocations_file.filter(|_| first_height.is_none_or(|height| height == Height(1)));
        let files = DiskFiles { genesis, stores, allocations_file, supervisor: self.supervisor };
        let Some(base) = RestoredLedger::load(&files, preferred_heights)? else {
            // A peer's snapshot would replace the intact blocks that the lost file separates from the node's own.
            if stores.snapshots.list_heights()?.last() < first_height.as_ref() {
                self.writer.log.check_complete()?;
            }
            return Ok(None);
        };
        let state = base.ledger.get_finalized_state();
        match restore_logged_headers(stores, genesis, state.get_header().height, &self.supervisor.stop_token) {
            // The ledger does not depend on these old records.
            Err(NodeError::Storage(error @ StorageError::Corrupt { .. })) => {
                tracing::error!(%error, "cannot restore the old headers from the block log");
            }
            result => result?,
        }
        restore_archive_base(stores, &state)?;
        Ok(Some(base))
    }

    /// Waits for a peer's snapshot.
    pub(crate) fn download_base_state(
        &mut self,
        node: &NodeHandle,
        config: SyncConfig,
        runner: &SyncRunner,
        messages: &mut mpsc::UnboundedReceiver<Message>,
    ) -> Result<RestoredLedger, NodeError> {
        tracing::info!(
            "there is no usable snapshot and no allocations_file with all blocks; waiting for a peer's snapshot"
        );
        let NodeHandle { supervisor, view, stores, network, .. } = node;
        let (first_height, last_height) =
            stores.blocks.get_retained_range().unwrap_or(Height(1)..=Height(0)).into_inner();
        let finalized = stores.blocks.read_block(last_height)?.map_or(view.genesis.build_header(), |it| it.header);
        let sync = ChainSync::without_ledger(config, &finalized, first_height, read_time());
        let download = download_snapshot(sync, &view.genesis, runner, network, messages, |is_needed| {
            view.publish_trust(is_needed)
        });
        let result = supervisor.runtime.block_on(supervisor.stop_token.run_until_cancelled(download));
        let DownloadedSnapshot { ledger, block: stored, proof } = result.ok_or(NodeError::Stopped)??;
        let block = &stored.block;
        if last_height < block.header.height {
            self.writer.reset_log(&stored, &proof)?;
        }
        let size = stores.snapshots.read_served_size(block.header.height)?.unwrap_or(0);
        Ok(RestoredLedger::from_snapshot(ledger, block.header.height, size))
    }

    /// Executes the log's final blocks on `base`. Their signatures are not verified again.
    pub(crate) fn replay_blocks(&self, mut base: RestoredLedger) -> Result<RestoredLedger, NodeError> {
        let stores = self.writer.stores.clone();
        let last_height = stores.blocks.get_retained_range().map_or(0, |range| range.end().0);
        let stream_snapshot = find_stream_snapshot(&stores.snapshots, &base)?;
        let heights = (base.get_next_height().0..=last_height).map(Height);
        let read_block = move |height| {
            let stored = stores.blocks.read_stored_block(height)?;
            let stored = stored.ok_or_else(|| NodeError::InconsistentData(format!("block {height} is missing")))?;
            Ok::<_, NodeError>((stored, stores.read_exact_proof(height)?))
        };
        let (sender, blocks) = crossbeam_channel::bounded(READ_AHEAD_BLOCK_COUNT);
        self.supervisor.spawn_thread("replay-read", move || {
            heights.map(read_block).try_for_each(|result| sender.send(result).map_err(|_| NodeError::Stopped))
        })?;
        for result in blocks {
            if self.supervisor.stop_token.is_cancelled() {
                return Err(NodeError::Stopped);
            }
            let (stored, proof) = result?;
            let executed = base.replay_block(&stored)?;
            self.writer.stores.archive_block(&executed, proof.as_ref())?;
            block_on(
                self.events.send_event(ChainEvent::Finalized { blocks: vec![executed], proof: proof.map(Arc::new) }),
            )?;
        }
        stream_snapshot.iter().try_for_each(|snapshot| convert_snapshot(&self.writer.stores.snapshots, snapshot))?;
        Ok(base)
    }
}
