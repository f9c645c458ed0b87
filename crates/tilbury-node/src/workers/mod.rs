//! The threads that run the replica's jobs. A job that fails stops the node, and is never answered.
//!
//! A thread sleeps as soon as its queue is empty. The `recv` of `crossbeam_channel` first calls `sched_yield` four times,
//! each of which costs the next job a time slice of every other thread on a saturated core.

mod archive;
mod ledger;
mod result_sender;
mod snapshots;
mod storage;
mod throttle;
mod verifiers;

use std::sync::Arc;
use std::thread::JoinHandle;

use flume::{Sender, bounded, unbounded};
use tilbury_ledger::{Snapshot, StateDelta};
use tilbury_replica::{Finalization, Job, JobResult, LedgerJob, StorageJob};
use tilbury_types::ChainId;
use tokio::sync::mpsc;

pub(crate) use self::ledger::LedgerWorker;
use self::result_sender::ResultSender;
pub(crate) use self::snapshots::SnapshotWorker;
pub(crate) use self::storage::StorageWorker;
use self::throttle::Throttle;
use self::verifiers::VerifierPool;
pub(crate) use self::verifiers::get_verifier_count;
use crate::NodeError;
use crate::supervisor::Supervisor;
use crate::sync::SyncRunner;

/// Number of jobs that the driver can queue for the storage or archive thread before it blocks.
const STORAGE_QUEUE_LENGTH: usize = 1024;

/// The queues of the threads. Each thread ends when its queue is dropped and empty.
pub(crate) struct Workers {
    supervisor: Supervisor,
    results: ResultSender,
    ledger: Sender<LedgerJob>,
    storage: Sender<StorageJob>,
    archive: Sender<Finalization>,
    writer_threads: [JoinHandle<()>; 2],
    snapshots: Sender<Snapshot>,
    deltas: Sender<StateDelta>,
    pub(crate) throttle: Arc<Throttle>,
    verifiers: VerifierPool,
    sync_runner: SyncRunner,
}

impl Workers {
    /// Starts the threads, and returns the queue of their results.
    pub(crate) fn start(
        supervisor: &Supervisor,
        chain_id: ChainId,
        (ledger_worker, storage_worker, snapshot_worker): (LedgerWorker, StorageWorker, SnapshotWorker),
        sync_runner: SyncRunner,
    ) -> Result<(Self, mpsc::UnboundedReceiver<JobResult>), NodeError> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let results = ResultSender(sender);
        let throttle = snapshot_worker.throttle.clone();
        // At most one ledger job, one delta and one snapshot are outstanding.
        let ((ledger, jobs), sender) = (unbounded(), results.clone());
        supervisor.spawn_thread("ledger", move || ledger_worker.run_jobs(&jobs, &sender))?;
        let ((deltas, jobs), sender, delta_worker) = (unbounded(), results.clone(), snapshot_worker.clone());
        supervisor.spawn_thread("delta", move || delta_worker.run_delta_jobs(&jobs, &sender))?;
        let ((snapshots, jobs), sender) = (unbounded(), results.clone());
        supervisor.spawn_thread("snapshot", move || snapshot_worker.run_jobs(&jobs, &sender))?;
        let ((archive, jobs), sender) = (bounded(STORAGE_QUEUE_LENGTH), results.clone());
        let stores = storage_worker.writer.stores.clone();
        let archive_thread =
            supervisor.spawn_thread("archive", move || archive::run_archive_jobs(&stores, &jobs, &sender))?;
        let ((storage, jobs), sender) = (bounded(STORAGE_QUEUE_LENGTH), results.clone());
        let storage_thread = supervisor.spawn_thread("storage", move || storage_worker.run_jobs(&jobs, &sender))?;
        let verifiers = VerifierPool::start(supervisor, chain_id, &results)?;
        let (supervisor, writer_threads) = (supervisor.clone(), [storage_thread, archive_thread]);
        Ok((
            Self {
                supervisor,
                results,
                ledger,
                storage,
                archive,
                writer_threads,
                snapshots,
                deltas,
                throttle,
                verifiers,
                sync_runner,
            },
            receiver,
        ))
    }

    pub(crate) fn start_job(&self, job: Job) -> Result<(), NodeError> {
        let is_queued = match job {
            Job::Ledger(job) => self.ledger.send(job).is_ok(),
            Job::Storage(job) => self.storage.send(job).is_ok(),
            Job::Archive(finalization) => self.archive.send(finalization).is_ok(),
            Job::Snapshot(snapshot) => self.snapshots.send(snapshot).is_ok(),
            Job::Delta(delta) => self.deltas.send(delta).is_ok(),
            Job::Verify(job) => {
                self.verifiers.queue_job(job);
                true
            }
            Job::Sync(id, job) => {
                let (supervisor, results) = (self.supervisor.clone(), self.results.clone());
                self.sync_runner.spawn_job(job, move |result| match result {
                    Ok(result) => results.send_result(JobResult::Sync(id, result)),
                    Err(error) => supervisor.record_failure(error.into()),
                });
                true
            }
        };
        is_queued.then_some(()).ok_or(NodeError::Stopped)
    }

    /// Waits until the queued writes are on disk.
    pub(crate) fn finish_writes(self) {
        drop((self.storage, self.archive));
        // A panic of a thread has been reported already.
        self.writer_threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
