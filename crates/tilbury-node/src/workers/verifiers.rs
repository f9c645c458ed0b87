//! The threads that verify the signatures of transactions and operations.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tilbury_mempool::{CryptoVerifier, DeduplicatingVerifier, VerificationJob};
use tilbury_replica::JobResult;
use tilbury_types::ChainId;

use super::ResultSender;
use crate::NodeError;
use crate::supervisor::Supervisor;

/// Maximum number of verifier threads.
const MAX_VERIFIER_COUNT: usize = 8;

pub(crate) fn get_verifier_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_VERIFIER_COUNT)
}

#[derive(Default)]
struct QueueState {
    urgent_jobs: VecDeque<VerificationJob>,
    other_jobs: VecDeque<VerificationJob>,
    /// The waiting threads, with the most recently active one last.
    idle_indices: Vec<usize>,
    is_closed: bool,
}

/// Unlike a channel, it wakes the most recently active thread, whose heap pages and caches are warm.
#[derive(Default)]
struct JobQueue {
    state: Mutex<QueueState>,
    wakeups: [Condvar; MAX_VERIFIER_COUNT],
}

impl JobQueue {
    /// Returns the next job for the thread `thread_index`, or `None` once the pool is dropped.
    fn wait_for_job(&self, thread_index: usize) -> Option<VerificationJob> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(job) = state.urgent_jobs.pop_front().or_else(|| state.other_jobs.pop_front()) {
                return Some(job);
            }
            state.idle_indices.push(thread_index);
            // This `Condvar` has no spurious wakeup, so no index is listed twice.
            self.wakeups[thread_index].wait(&mut state);
        }
        None
    }
}

/// The mempool bounds its queues.
pub(super) struct VerifierPool(Arc<JobQueue>);

impl VerifierPool {
    pub(super) fn start(supervisor: &Supervisor, chain_id: ChainId, results: &ResultSender) -> Result<Self, NodeError> {
        let pool = Self(Arc::default());
        let verifier = Arc::new(DeduplicatingVerifier::new(CryptoVerifier(chain_id)));
        for thread_index in 0..get_verifier_count() {
            let (queue, results, verifier) = (pool.0.clone(), results.clone(), verifier.clone());
            supervisor.spawn_thread("verifier", move || {
                while let Some(job) = queue.wait_for_job(thread_index) {
                    let (start, result) = (Instant::now(), job.run(&*verifier));
                    results.send_result(JobResult::Verify { result, duration_us: start.elapsed().as_micros() as u64 });
                }
                Ok(())
            })?;
        }
        Ok(pool)
    }

    pub(super) fn queue_job(&self, job: VerificationJob) {
        let mut state = self.0.state.lock();
        if job.is_urgent() { &mut state.urgent_jobs } else { &mut state.other_jobs }.push_back(job);
        if let Some(thread_index) = state.idle_indices.pop() {
            self.0.wakeups[thread_index].notify_one();
        }
    }
}

impl Drop for VerifierPool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.wakeups.iter().for_each(|wakeup| _ = wakeup.notify_one());
    }
}
