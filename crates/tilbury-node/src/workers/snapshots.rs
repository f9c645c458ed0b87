//! The thread that writes snapshots, which bound the time of a restart and allow pruning.

use std::path::PathBuf;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use futures_executor::block_on;
use parking_lot::Mutex;
use tilbury_ledger::Snapshot;
use tilbury_replica::JobResult;
use tilbury_storage::{SnapshotStore, StorageError};
use tilbury_types::Height;

use super::ResultSender;
use crate::chain_store::Archives;
use crate::events::EventSender;
use crate::{ChainWriter, NodeConfig, NodeError};

/// Number of snapshots on disk. The older one survives damage to the newer.
const RETAINED_SNAPSHOT_COUNT: usize = 2;

pub(crate) struct SnapshotWorker {
    store: SnapshotStore,
    archives: Arc<Mutex<Archives>>,
    events: EventSender,
    data_directory: PathBuf,
    is_archive: bool,
}

impl SnapshotWorker {
    pub(crate) fn new(config: &NodeConfig, writer: &ChainWriter, events: EventSender) -> Self {
        let (store, archives) = (writer.stores.snapshots.clone(), writer.archives.clone());
        Self {
            store,
            archives,
            events,
            data_directory: config.data_directory.clone(),
            is_archive: config.storage.archive,
        }
    }

    pub(super) fn run_jobs(self, jobs: &Receiver<Snapshot>, results: &ResultSender) -> Result<(), NodeError> {
        crate::lower_thread_priority();
        for snapshot in jobs {
            if !self.store.list_heights()?.contains(&snapshot.get_header().height) {
                self.write_snapshot(snapshot)?;
            }
            results.send_result(JobResult::Snapshot { oldest_height: self.prune_snapshots()? });
        }
        Ok(())
    }

    fn write_snapshot(&self, snapshot: Snapshot) -> Result<(), NodeError> {
        let height = snapshot.get_header().height;
        let mut writer = self.store.create_writer(height)?;
        let wrap_cause =
            |cause| StorageError::Io { operation: "write a snapshot in", path: self.data_directory.clone(), cause };
        snapshot.write_to(&mut writer).map_err(|error| error.downcast().unwrap_or_else(wrap_cause))?;
        drop(snapshot);
        // A restart repeats only the blocks from the newest snapshot on, so what earlier blocks produced must be durable.
        self.archives.lock().sync_files()?;
        block_on(self.events.flush_gateway())?;
        writer.publish()?;
        tracing::info!(%height, "wrote a snapshot");
        Ok(())
    }

    /// Removes old snapshots, and returns the height of the oldest that remains. An archive keeps a few of every age,
    /// from which a new gateway can replay just the blocks whose receipts it retains.
    fn prune_snapshots(&self) -> Result<Height, StorageError> {
        let store = &self.store;
        if self.is_archive { store.thin(RETAINED_SNAPSHOT_COUNT) } else { store.prune(RETAINED_SNAPSHOT_COUNT) }?;
        Ok(store.list_heights()?.first().copied().unwrap_or_default())
    }
}
