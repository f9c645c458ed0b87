//! The threads that verify the signatures of transactions and operations.

use std::time::Instant;

use crossbeam_channel::{Sender, select_biased, unbounded};
use tilbury_mempool::{CryptoVerifier, VerificationJob};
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

/// The mempool bounds both queues.
pub(super) struct VerifierPool {
    urgent_jobs: Sender<VerificationJob>,
    other_jobs: Sender<VerificationJob>,
}

impl VerifierPool {
    pub(super) fn start(supervisor: &Supervisor, chain_id: ChainId, results: &ResultSender) -> Result<Self, NodeError> {
        let ((urgent_jobs, urgent), (other_jobs, other)) = (unbounded::<VerificationJob>(), unbounded());
        for _ in 0..get_verifier_count() {
            let (urgent, other, results) = (urgent.clone(), other.clone(), results.clone());
            supervisor.spawn_thread("verifier", move || {
                while let Ok(job) = select_biased! { recv(urgent) -> job => job, recv(other) -> job => job } {
                    let (start, result) = (Instant::now(), job.run(&CryptoVerifier(chain_id)));
                    results.send_result(JobResult::Verify { result, duration_us: start.elapsed().as_micros() as u64 });
                }
                Ok(())
            })?;
        }
        Ok(Self { urgent_jobs, other_jobs })
    }

    /// Returns `false` if the threads have ended.
    pub(super) fn queue_job(&self, job: VerificationJob) -> bool {
        if job.is_urgent() { &self.urgent_jobs } else { &self.other_jobs }.send(job).is_ok()
    }
}
