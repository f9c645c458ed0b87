//! The ledger's jobs that have not started. The driver gets one at a time, so that obsolete ones can be dropped.
//!
//! Jobs start in the order of their arrival, because each can depend on the earlier ones. None depends on a
//! state root that is hashed ahead. Consensus bounds the number of
//! blocks for which jobs exist.

use std::collections::VecDeque;

use tilbury_mempool::LedgerLoad;
use tilbury_types::Hash;
use tilbury_types::mutation::{self, Mutation};

use crate::LedgerJob;

#[derive(Default)]
pub(crate) struct LedgerQueue {
    waiting_jobs: VecDeque<LedgerJob>,
    /// The load of the job whose result is outstanding.
    running_load: LedgerLoad,
}

impl LedgerQueue {
    pub(crate) fn push_job(&mut self, job: LedgerJob) {
        // The choice of a part takes under a millisecond and needs no state root, and all other nodes wait for it.
        let is_overtaken = |waiting_job: &&LedgerJob| {
            matches!(job, LedgerJob::Announce { .. }) && matches!(waiting_job, LedgerJob::PrepareStateRoot(_))
        };
        let overtaken_count = self.waiting_jobs.iter().rev().take_while(is_overtaken).count();
        self.waiting_jobs.insert(self.waiting_jobs.len() - overtaken_count, job);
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
        if mutation::is_enabled(Mutation::RestoreRivalProposals) {
            return LedgerLoad::Idle;
        }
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
        LedgerJob::Import(..) | LedgerJob::Replace { .. } => LedgerLoad::CatchingUp,
        _ => LedgerLoad::Preparing,
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{BlockId, BlockTemplate, Height, PROTOCOL_VERSION_2, SeatIndex, Slot};

    use super::*;
    use crate::BlockContent;

    #[test]
    fn choice_of_a_part_overtakes_only_the_hashing_of_a_state() {
        let parent = BlockId { height: Height(0), hash: Hash::ZERO };
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_2,
            parent,
            slot: Slot(1),
            source: parent,
            proposer: SeatIndex(0),
            attestations: Vec::new(),
        };
        let content = Box::new(BlockContent { template, batches: Vec::new(), operations: Vec::new() });
        let mut queue = LedgerQueue::default();
        queue.push_job(LedgerJob::RestoreBranch(Hash::ZERO));
        queue.push_job(LedgerJob::PrepareStateRoot(Hash::ZERO));
        queue.push_job(LedgerJob::Announce { content, is_last: false });
        assert!(matches!(
            queue.waiting_jobs.make_contiguous(),
            [LedgerJob::RestoreBranch(_), LedgerJob::Announce { .. }, LedgerJob::PrepareStateRoot(_)]
        ));
    }
}
