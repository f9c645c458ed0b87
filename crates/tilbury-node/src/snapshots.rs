//! Periodic snapshots, which bound the time of a restart and allow pruning.

use std::sync::Arc;
use std::thread::JoinHandle;

use crossbeam_channel::Sender;
use parking_lot::Mutex;
use tilbury_ledger::{Ledger, Snapshot};
use tilbury_storage::{SnapshotStore, StorageError};
use tilbury_types::Height;
use tokio::sync::oneshot;

use crate::chain_store::Archives;
use crate::context::Context;
use crate::storage_worker::StorageJob;
use crate::{ChainEvent, NodeError};

/// Number of snapshots on disk. The older one survives damage to the newer.
const RETAINED_SNAPSHOT_COUNT: usize = 2;

/// Writes one snapshot at a time, in the background.
pub(crate) struct SnapshotScheduler {
    archives: Arc<Mutex<Archives>>,
    storage: Sender<StorageJob>,
    /// Shifts this node's snapshot heights, so that the nodes of a network do not all write at once.
    height_offset: u64,
    last_height: Height,
    thread: Option<JoinHandle<()>>,
}

impl SnapshotScheduler {
    /// `last_height` is the height of the snapshot that the node started from.
    pub(crate) fn new(archives: Arc<Mutex<Archives>>, storage: Sender<StorageJob>, last_height: Height) -> Self {
        Self { archives, storage, height_offset: rand::random::<u32>().into(), last_height, thread: None }
    }

    pub(crate) fn take_snapshot_if_due(&mut self, context: &Arc<Context>, ledger: &Ledger) -> Result<(), NodeError> {
        let height = ledger.get_finalized_header().height;
        let get_period =
            |height: Height| (height.0 + self.height_offset) / context.config.storage.snapshot_interval_blocks;
        let is_busy = self.thread.as_ref().is_some_and(|thread| !thread.is_finished());
        if is_busy || get_period(height) == get_period(self.last_height) {
            return Ok(());
        }
        self.last_height = height;
        let is_present = context.stores.snapshots.list_heights()?.contains(&height);
        let Some(snapshot) = ledger.take_snapshot().filter(|_| !is_present) else { return Ok(()) };
        let (archives, storage) = (self.archives.clone(), self.storage.clone());
        let write_files = move |context: &Arc<Context>| {
            crate::lower_thread_priority();
            write_snapshot(context, snapshot, &archives)?;
            let oldest_height = prune_snapshots(&context.stores.snapshots, context.config.storage.archive)?;
            storage.send(StorageJob::Prune(oldest_height)).map_err(|_| NodeError::Stopped)
        };
        self.thread = Some(context.spawn_thread("snapshot", write_files)?);
        Ok(())
    }
}

/// Removes old snapshots, and returns the height of the oldest that remains. An archive keeps a few of every age, from
/// which a new gateway can replay just the blocks whose receipts it retains.
pub(crate) fn prune_snapshots(snapshots: &SnapshotStore, is_archive: bool) -> Result<Height, StorageError> {
    if is_archive { snapshots.thin(RETAINED_SNAPSHOT_COUNT) } else { snapshots.prune(RETAINED_SNAPSHOT_COUNT) }?;
    Ok(snapshots.list_heights()?.first().copied().unwrap_or_default())
}

/// Reports the failed write of a snapshot as a storage failure.
fn convert_write_error(context: &Context, error: std::io::Error) -> NodeError {
    let path = context.config.data_directory.clone();
    let wrap_cause = |cause| StorageError::Io { operation: "write a snapshot in", path, cause };
    error.downcast::<StorageError>().unwrap_or_else(wrap_cause).into()
}

fn write_snapshot(context: &Context, snapshot: Snapshot, archives: &Mutex<Archives>) -> Result<(), NodeError> {
    let height = snapshot.get_header().height;
    let mut writer = context.stores.snapshots.create_writer(height)?;
    snapshot.write_to(&mut writer).map_err(|error| convert_write_error(context, error))?;
    drop(snapshot);
    // A restart repeats only the blocks from the newest snapshot on, so what earlier blocks produced must be durable.
    archives.lock().sync_files()?;
    if context.events.is_some() {
        let (reply, flushed) = oneshot::channel();
        context.publish_event(ChainEvent::Flush(reply))?;
        flushed.blocking_recv().map_err(|_| NodeError::Stopped)?;
    }
    writer.publish()?;
    tracing::info!(%height, "wrote a snapshot");
    Ok(())
}
