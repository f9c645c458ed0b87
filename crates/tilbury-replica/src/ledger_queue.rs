//! The ledger's jobs that have not started. The driver gets one at a time, so that obsolete ones can be dropped.
//!
//! Jobs start in the order of their arrival, because each can depend on the earlier ones. Consensus bounds the number of
//! blocks for which jobs exist.

use std::collections::VecDeque;

use tilbury_types::Hash;

use crate::LedgerJob;

#[derive(Default)]
pub(crate) struct LedgerQueue {
    waiting_jobs: VecDeque<LedgerJob>,
    is_job_running: bool,
}

impl LedgerQueue {
    pub(crate) fn push_job(&mut self, job: LedgerJob) {
        self.waiting_jobs.push_back(job);
    }

    /// Removes the next job, unless the result of the previous one is outstanding.
    pub(crate) fn start_job(&mut self) -> Option<LedgerJob> {
        let job = self.waiting_jobs.pop_front_if(|_| !self.is_job_running)?;
        self.is_job_running = true;
        Some(job)
    }

    pub(crate) fn finish_job(&mut self) {
        self.is_job_running = false;
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.is_job_running || !self.waiting_jobs.is_empty()
    }

    /// Drops the jobs that execute the block `block_hash` or hash its state.
    pub(crate) fn cancel_execution(&mut self, block_hash: &Hash) {
        self.waiting_jobs.retain(
            |job| !matches!(job, LedgerJob::Execute(hash, ..) | LedgerJob::PrepareStateRoot(hash) if hash == block_hash),
        );
    }

    /// Drops the jobs that build this node's own blocks.
    pub(crate) fn cancel_builds(&mut self) {
        self.waiting_jobs.retain(|job| !matches!(job, LedgerJob::Build(..) | LedgerJob::Announce { is_last: true, .. }));
    }
}
