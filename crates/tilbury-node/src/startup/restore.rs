//! Rebuilds the ledger from the newest usable snapshot, or from genesis, and the block log.

use std::fs::File;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use futures_executor::block_on;
use tilbury_ledger::{Ledger, SnapshotError};
use tilbury_network::Message;
use tilbury_replica::LedgerJobError;
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{Genesis, Height};
use tokio::sync::{mpsc, oneshot};

use crate::clock::read_time;
use crate::events::EventSender;
use crate::startup::archive_repair::{restore_archive_base, restore_logged_headers};
use crate::sync::{DownloadedSnapshot, SyncRunner, download_snapshot};
use crate::{ChainEvent, ChainWriter, NodeError, NodeHandle, load_snapshot_file};

/// Number of blocks that another thread reads and decodes ahead of their replay.
const READ_AHEAD_BLOCK_COUNT: usize = 2;

pub(crate) struct RestoredLedger {
    pub(crate) ledger: Ledger,
    /// The height of the snapshot that it was loaded from, or zero.
    pub(crate) snapshot_height: Height,
}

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
    pub(crate) node: &'a NodeHandle,
    pub(crate) writer: &'a mut ChainWriter,
    pub(crate) events: &'a EventSender,
}

impl Restorer<'_> {
    /// Runs `load`, which writes no file, on a thread for which a stopping node does not wait.
    fn load_until_stopped<T: Send + 'static>(
        &self,
        load: impl FnOnce(&Genesis) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let NodeHandle { supervisor, view, .. } = self.node;
        let ((sender, receiver), genesis) = (oneshot::channel(), view.genesis.clone());
        supervisor.spawn_thread("state-load", move || sender.send(load(&genesis)).map_err(|_| NodeError::Stopped))?;
        block_on(supervisor.stop_token.run_until_cancelled(receiver)).and_then(Result::ok).ok_or(NodeError::Stopped)
    }

    /// Loads the newest state in `preferred_heights`, or else the newest. A snapshot that this node has written follows
    /// a flush of the receipts, but one from a backup or a peer can be above their end.
    ///
    /// Returns `None` if the node has neither a usable snapshot nor `allocations_file` with all blocks.
    pub(crate) fn load_base_state(
        &self,
        allocations_file: Option<&Path>,
        preferred_heights: &RangeInclusive<Height>,
    ) -> Result<Option<RestoredLedger>, NodeError> {
        let (stores, genesis) = (&self.writer.stores, self.node.get_genesis());
        let first_height = stores.blocks.get_retained_range().map(|range| *range.start());
        let allocations_file = allocations_file.filter(|_| first_height.is_none_or(|height| height == Height(1)));
        let mut heights = Vec::from_iter(stores.snapshots.list_heights()?.into_iter().rev().chain([Height(0)]));
        // A node that has a snapshot does not need `allocations_file` to exist.
        let is_available = |height: &Height| *height > Height(0) || allocations_file.is_some_and(Path::exists);
        heights.sort_by_key(|height| !(preferred_heights.contains(height) && is_available(height)));
        let load_state = |height| match height {
            Height(0) => allocations_file.map(|path| self.load_genesis(path)),
            _ => self.load_snapshot(height).transpose(),
        };
        let Some(base) = heights.into_iter().find_map(load_state).transpose()? else {
            // A peer's snapshot would replace the intact blocks that the lost file separates from the node's own.
            if stores.snapshots.list_heights()?.last() < first_height.as_ref() {
                self.writer.log.check_complete()?;
            }
            return Ok(None);
        };
        let state = base.ledger.get_finalized_state();
        match restore_logged_headers(stores, genesis, state.get_header().height, &self.node.supervisor.stop_token) {
            // The ledger does not depend on these old records.
            Err(NodeError::Storage(error @ StorageError::Corrupt { .. })) => {
                tracing::error!(%error, "cannot restore the old headers from the block log");
            }
            result => result?,
        }
        restore_archive_base(stores, &state)?;
        Ok(Some(base))
    }

    fn load_genesis(&self, allocations_file: &Path) -> Result<RestoredLedger, NodeError> {
        let path = allocations_file.to_owned();
        let ledger = self.load_until_stopped(move |genesis| {
            let file = File::open(&path).map_err(|error| NodeError::from_file(&path, error))?;
            Ledger::from_genesis_file(genesis, file).map_err(|error| NodeError::from_file(&path, error))
        })??;
        Ok(RestoredLedger { ledger, snapshot_height: Height(0) })
    }

    /// Returns `None` if the log lacks the block of the snapshot at `height`, or if that snapshot is proven corrupt.
    /// A corrupt snapshot becomes a download, which peers complete if the node has no other state.
    fn load_snapshot(&self, height: Height) -> Result<Option<RestoredLedger>, NodeError> {
        let stores = &self.writer.stores;
        let Some(block) = stores.blocks.read_block(height)? else {
            tracing::warn!(%height, "skipping a snapshot whose block is not in the log");
            return Ok(None);
        };
        let snapshots = stores.snapshots.clone();
        let loaded = self.load_until_stopped(move |genesis| {
            let Some(reader) = snapshots.open_reader(height)? else { return Ok(None) };
            // It holds the lock of the directory.
            drop(snapshots);
            load_snapshot_file(genesis, &reader, &block.header).map(Some)
        })?;
        let error = match loaded {
            Ok(None) => return Ok(None),
            Ok(Some(Ok(ledger))) => return Ok(Some(RestoredLedger { ledger, snapshot_height: height })),
            Ok(Some(Err(error @ SnapshotError::FormatVersion(_)))) => {
                return Err(NodeError::from_file(&stores.snapshots.get_path(height), error));
            }
            Ok(Some(Err(error))) => error.to_string(),
            Err(error @ StorageError::Corrupt { .. }) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        tracing::warn!(%height, %error, "removing an unusable snapshot");
        stores.snapshots.convert_to_download(height)?;
        Ok(None)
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
