//! Converts the snapshot of release 0.3.0 or earlier from which a node has started.
//!
//! Peers cannot download such a file. If the quorum needs an empty node, no block becomes final, and so no newer snapshot follows.

use tilbury_ledger::Snapshot;
use tilbury_replica::RestoredLedger;
use tilbury_storage::{SnapshotStore, StorageError};

use crate::write_snapshot_file;

/// Returns the state of `base`, which has executed no block yet, if its file has format 1.
pub(crate) fn find_stream_snapshot(
    store: &SnapshotStore,
    base: &RestoredLedger,
) -> Result<Option<Snapshot>, StorageError> {
    let reader = store.open_reader(base.stored.snapshot_height)?;
    Ok(reader.and_then(|reader| reader.open_stream()).and_then(|_| base.ledger.take_snapshot()))
}

/// Atomically replaces the file of `snapshot` with one of chunks.
pub(crate) fn convert_snapshot(store: &SnapshotStore, snapshot: &Snapshot) -> Result<(), StorageError> {
    let height = snapshot.get_header().height;
    let mut writer = store.create_writer(height)?;
    write_snapshot_file(snapshot, &mut writer)?;
    writer.publish()?;
    tracing::info!(%height, "converted a snapshot of an earlier release");
    Ok(())
}
