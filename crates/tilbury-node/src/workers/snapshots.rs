//! The threads that write snapshots, which allow pruning, and deltas, which bound the time of a restart.

use std::sync::Arc;

use flume::Receiver;
use futures_executor::block_on;
use tilbury_ledger::{Snapshot, StateDelta};
use tilbury_replica::JobResult;
use tilbury_storage::StorageError;
use tilbury_sync::HistoryRetention;
use tilbury_types::Height;

use super::ResultSender;
use super::throttle::Throttle;
use crate::events::EventSender;
use crate::snapshot_file::append_chunks;
use crate::{ChainStores, ChainWriter, NodeConfig, NodeError};

/// Number of snapshots on disk. The older one survives damage to the newer.
const RETAINED_SNAPSHOT_COUNT: usize = 2;

#[derive(Clone)]
pub(crate) struct SnapshotWorker {
    pub(crate) stores: ChainStores,
    pub(crate) events: EventSender,
    pub(crate) retention: HistoryRetention,
    pub(crate) throttle: Arc<Throttle>,
}

impl SnapshotWorker {
    pub(crate) fn new(config: &NodeConfig, writer: &ChainWriter, events: EventSender) -> Self {
        let retention = HistoryRetention::for_role(config.storage.archive, config.gateway.is_some());
        Self { stores: writer.stores.clone(), events, retention, throttle: Arc::default() }
    }

    pub(super) fn run_jobs(self, jobs: &Receiver<Snapshot>, results: &ResultSender) -> Result<(), NodeError> {
        crate::lower_thread_priority();
        for snapshot in jobs {
            let height = snapshot.get_header().height;
            if self.stores.snapshots.list_heights()?.contains(&height) {
                self.flush_derived_data()?;
            } else {
                self.write_snapshot(snapshot)?;
            }
            let size = self.stores.snapshots.open_reader(height)?.map_or(0, |reader| reader.get_size());
            let oldest_height = self.prune_snapshots(height)?;
            self.stores.prune_archives(self.retention, oldest_height)?;
            results.send_result(JobResult::Snapshot { oldest_height, size });
        }
        Ok(())
    }

    pub(super) fn run_delta_jobs(self, jobs: &Receiver<StateDelta>, results: &ResultSender) -> Result<(), NodeError> {
        crate::lower_thread_priority();
        jobs.iter().try_for_each(|delta| self.write_delta(delta).map(|()| results.send_result(JobResult::Delta)))
    }

    pub(crate) fn write_delta(&self, delta: StateDelta) -> Result<(), NodeError> {
        let mut writer = self.stores.snapshots.create_delta_writer(delta.get_header().height)?;
        append_chunks(&mut writer, self.throttle.start_job(), |write_chunk| delta.write_chunks(write_chunk))?;
        drop(delta);
        self.flush_derived_data()?;
        Ok(writer.publish()?)
    }

    pub(crate) fn write_snapshot(&self, snapshot: Snapshot) -> Result<(), NodeError> {
        let height = snapshot.get_header().height;
        let mut writer = self.stores.snapshots.create_writer(height)?;
        append_chunks(&mut writer, self.throttle.start_job(), |write_chunk| snapshot.write_chunks(write_chunk))?;
        drop(snapshot);
        self.flush_derived_data()?;
        writer.publish()?;
        tracing::info!(%height, "wrote a snapshot");
        Ok(())
    }

    /// A restart repeats only the blocks from a snapshot or a delta on, so what earlier blocks produced must be durable.
    fn flush_derived_data(&self) -> Result<(), NodeError> {
        self.stores.sync_archives()?;
        block_on(self.events.flush_gateway())
    }

    /// Removes snapshots below `flushed_height`, and returns the height of the oldest that remains. An archive keeps a few of every age,
    /// from which a new gateway can replay just the blocks whose receipts it retains.
    pub(crate) fn prune_snapshots(&self, flushed_height: Height) -> Result<Height, StorageError> {
        let store = &self.stores.snapshots;
        let finalized_height = self.stores.blocks.get_retained_range().map_or(Height(0), |range| *range.end());
        let max_height = finalized_height.min(flushed_height);
        if self.retention == HistoryRetention::All {
            store.thin(RETAINED_SNAPSHOT_COUNT, max_height)
        } else {
            store.prune(RETAINED_SNAPSHOT_COUNT, max_height)
        }?;
        Ok(store.list_heights()?.first().copied().unwrap_or_default())
    }
}
