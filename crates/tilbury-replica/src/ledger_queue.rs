//! The ledger's jobs that have not started. The driver gets one at a time, so that obsolete ones can be dropped.
//!
//! Jobs start in the order of their arrival, because each can depend on the earlier ones. Consensus bounds the number of
//! blocks for which jobs exist.

use std::collections::VecDeque;

use tilbury_mempool::LedgerLoad;
use tilbury_types::Hash;

use crate::LedgerJob;

#[derive(Default)]
pub(crate) struct LedgerQueue {
    waiting_jobs: VecDeque<LedgerJob>,
    /// The load of the job whose result is outstanding.
    running_load: LedgerLoad,
}

impl LedgerQueue {
    pub(crate) fn push_job(&mut self, job: LedgerJob) {
        self.waiting_jobs.push_back(job);
    }

    /// Removes the next job, unless the result of the previous one is outstanding.
    pub(crate) fn start_job(&mut self) -> Option<LedgerJob> {
        let job = self.waiting_jobs.pop_front_if(|_| self.running_load == LedgerLoad::Idle)?;
        self.running_load = get_job_load(&job);
        Some(job)
    }

    pub(crate) fn finish_job(&mut self) {
        self.running_load = LedgerLoad::Idle;
    }

    /// Returns the highest load of any job. So a job's priority rises when an awaited one is queued behind it.
    pub(crate) fn get_load(&self) -> LedgerLoad {
        self.waiting_jobs.iter().map(get_job_load).fold(self.running_load, LedgerLoad::max)
    }

    /// Drops the jobs that execute the block `block_hash` or hash its state.
    pub(crate) fn cancel_execution(&mut self, block_hash: &Hash) {
        self.waiting_jobs.retain(
            |job| !matches!(job, LedgerJob::Execute(hash, ..) | LedgerJob::PrepareStateRoot(hash) if hash == block_hash),
        );
    }

    /// Drops the jobs that build this node's own blocks.
    pub(crate) fn cancel_builds(&mut self) {
        self.waiting_jobs
            .retain(|job| !matches!(job, LedgerJob::Build(..) | LedgerJob::Announce { is_last: true, .. }));
    }
}

fn get_job_load(job: &LedgerJob) -> LedgerLoad {
    match job {
        LedgerJob::Execute(..) | LedgerJob::Build(..) | LedgerJob::Announce { is_last: true, .. } => {
            LedgerLoad::Awaited
        }
        _ => LedgerLoad::Preparing,
    }
}
