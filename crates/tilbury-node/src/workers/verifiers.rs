//! The threads that verify the signatures of transactions and operations.
//!
//! Most verification is ahead of its block. It runs on threads of a low priority, because it would otherwise take half of
//! the CPU time from the execution of the current block, for which the whole chain waits.

use std::time::Instant;

use crossbeam_channel::{Sender, select_biased, unbounded};
use tilbury_mempool::{CryptoVerifier, VerificationJob};
use tilbury_replica::JobResult;
use tilbury_types::ChainId;

use super::ResultSender;
use crate::NodeError;
use crate::supervisor::Supervisor;

/// Maximum number of verifier threads of each priority.
const MAX_VERIFIER_COUNT: usize = 8;

pub(crate) fn get_verifier_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_VERIFIER_COUNT)
}

/// The mempool bounds the queues.
pub(super) struct VerifierPool {
    urgent_jobs: Sender<VerificationJob>,
    other_jobs: Sender<VerificationJob>,
    background_jobs: Sender<VerificationJob>,
}

impl VerifierPool {
    pub(super) fn start(supervisor: &Supervisor, chain_id: ChainId, results: &ResultSender) -> Result<Self, NodeError> {
        let ((urgent_jobs, urgent), (other_jobs, other)) = (unbounded::<VerificationJob>(), unbounded());
        let ((background_jobs, background), results) = (unbounded(), results.clone());
        let run_job = move |job: VerificationJob| {
            let (start, result) = (Instant::now(), job.run(&CryptoVerifier(chain_id)));
            results.send_result(JobResult::Verify { result, duration_us: start.elapsed().as_micros() as u64 });
        };
        for _ in 0..get_verifier_count() {
            let (urgent, other, run_foreground_job) = (urgent.clone(), other.clone(), run_job.clone());
            supervisor.spawn_thread("verifier", move || {
                while let Ok(job) = select_biased! { recv(urgent) -> job => job, recv(other) -> job => job } {
                    run_foreground_job(job);
                }
                Ok(())
            })?;
            let (background, run_job) = (background.clone(), run_job.clone());
            supervisor.spawn_thread("verifier-ahead", move || {
                crate::lower_thread_priority();
                background.iter().for_each(run_job);
                Ok(())
            })?;
        }
        Ok(Self { urgent_jobs, other_jobs, background_jobs })
    }

    /// Returns `false` if the threads have ended.
    pub(super) fn queue_job(&self, job: VerificationJob) -> bool {
        let queue = match (job.is_background(), job.is_urgent()) {
            (true, _) => &self.background_jobs,
            (false, true) => &self.urgent_jobs,
            (false, false) => &self.other_jobs,
        };
        queue.send(job).is_ok()
    }
}
