//! The work that a driver runs outside the replica, and the code that runs it.

mod ledger;
mod storage;

pub use ledger::*;
pub use storage::*;
use tilbury_ledger::{Snapshot, StateDelta};
use tilbury_mempool::{VerificationJob, VerificationResult};
use tilbury_sync::{SyncJob, SyncJobId, SyncJobResult};
use tilbury_types::Height;

use crate::Finalization;

/// Work for the driver, which answers with [`crate::ReplicaInput::Done`]. If a job fails, the node stops.
#[derive(Debug)]
pub enum Job {
    /// Call [`run_ledger_job`]. At most one is outstanding.
    Ledger(LedgerJob),
    /// Call [`run_storage_jobs`], in order with the other storage jobs, and with all that are queued at once.
    Storage(StorageJob),
    /// Add the blocks to the header history and the term archive, in order with the other such jobs. It needs no fsync,
    /// and must not wait for one: a restart repeats it. The archives can thus be ahead of the log, or behind it.
    Archive(Finalization),
    /// Call [`VerificationJob::run`], in any order.
    Verify(VerificationJob),
    /// Call [`SyncJob::run`], in any order.
    Sync(SyncJobId, SyncJob),
    /// Write the snapshot of a stored block unless it exists, and delete old snapshots. At most one is outstanding.
    ///
    /// A restart repeats only later blocks, so everything that is derived from earlier ones must be durable first.
    Snapshot(Snapshot),
    /// Write the delta, under the same condition. At most one is outstanding, and it must not wait for a snapshot.
    Delta(StateDelta),
}

/// The result of a [`Job`] of the same name.
#[derive(Debug)]
pub enum JobResult {
    /// The result of one ledger job.
    Ledger {
        /// The result.
        result: LedgerResult,
        /// The time that the job took.
        duration_us: u64,
    },
    /// The result of a group of storage jobs.
    Storage(StorageResult),
    /// The blocks are readable in the archives.
    Archive(Finalization),
    /// The result of a verification.
    Verify {
        /// The result.
        result: VerificationResult,
        /// The wall time for which the job ran.
        duration_us: u64,
    },
    /// The result of a job of sync.
    Sync(SyncJobId, SyncJobResult),
    /// The delta is durable.
    Delta,
    /// The snapshot is durable.
    Snapshot {
        /// The height of the oldest snapshot that the node retains.
        oldest_height: Height,
        /// The size of the new snapshot in bytes.
        size: u64,
    },
}
