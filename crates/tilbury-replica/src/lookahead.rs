//! The work on a block that precedes its proposal: writing its batches, and executing its announced content.
//!
//! None of it changes a result. The proposal's own jobs find it done, or do it themselves. See `journal/slot-critical-path.md`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tilbury_consensus::{Announcement, DigestPrefix};
use tilbury_mempool::{Mempool, MempoolInput};
use tilbury_types::{Batch, Hash, Height};

use crate::router::{Router, Step};
use crate::{LedgerJob, StorageJob};

/// Size from which arrived batches are written. Blocks below it cause no write before their announcement.
const WRITE_SIZE: usize = 2 << 20;
/// The bytes that may be written on arrival between two blocks, in percent of the earlier block. It bounds the disk space
/// that batches which no block names can take.
const WRITE_BUDGET_PERCENT: usize = 125;

fn sum_sizes(batches: &[Arc<Batch>]) -> usize {
    batches.iter().map(|batch| batch.as_bytes().len()).sum()
}

#[derive(Default)]
pub(crate) struct Lookahead {
    /// The batches that have arrived since the last write.
    unwritten_batches: Vec<Arc<Batch>>,
    unwritten_size: usize,
    /// The bytes of further arrivals that may be written before the next block.
    write_budget: usize,
    /// The announcement that lacks a batch.
    incomplete_announcement: Option<Box<Announcement>>,
    /// Its batches, each `None` until it is held.
    announced_batches: HashMap<DigestPrefix, Option<Arc<Batch>>>,
}

impl Lookahead {
    pub(crate) fn receive_announcement(
        &mut self,
        announcement: Box<Announcement>,
        mempool: &Mempool,
        router: &mut Router,
    ) {
        self.announced_batches = announcement.batch_prefixes.iter().map(|prefix| (*prefix, None)).collect();
        self.incomplete_announcement = Some(announcement);
        self.complete_announcement(mempool.iterate_batches(), router);
        router.push_step(Step::Mempool(MempoolInput::BlockAnnounced));
    }

    /// Starts the jobs that the mempool's new `batches` allow.
    pub(crate) fn receive_batches(&mut self, batches: Vec<Arc<Batch>>, router: &mut Router) {
        if batches.is_empty() {
            return;
        }
        self.complete_announcement(batches.iter(), router);
        for batch in batches {
            if let Some(budget) = self.write_budget.checked_sub(batch.as_bytes().len()) {
                (self.write_budget, self.unwritten_size) = (budget, self.unwritten_size + batch.as_bytes().len());
                self.unwritten_batches.push(batch);
            }
        }
        if self.unwritten_size >= WRITE_SIZE {
            self.unwritten_size = 0;
            router.run_storage_job(StorageJob::AppendBatches(std::mem::take(&mut self.unwritten_batches)));
        }
    }

    /// Adds those of `batches` that the announcement names, and starts its jobs once it lacks none.
    fn complete_announcement<'a>(&mut self, batches: impl Iterator<Item = &'a Arc<Batch>>, router: &mut Router) {
        for batch in batches {
            self.announced_batches.entry(batch.get_digest().to_prefix()).and_modify(|it| *it = Some(batch.clone()));
        }
        let is_complete = |_: &mut _| self.announced_batches.values().all(Option::is_some);
        let Some(announcement) = self.incomplete_announcement.take_if(is_complete) else { return };
        let batches = std::mem::take(&mut self.announced_batches);
        let batches = Vec::from_iter(announcement.batch_prefixes.iter().filter_map(|prefix| batches[prefix].clone()));
        router.run_ledger_job(LedgerJob::ExecuteAhead(announcement, batches.clone()));
        self.write_block_batches(batches, router);
    }

    /// Writes the `batches` of a block that is being executed. The log skips those that it has.
    pub(crate) fn write_block_batches(&mut self, batches: Vec<Arc<Batch>>, router: &mut Router) {
        if !batches.is_empty() {
            self.forget_batches(&batches);
            router.run_storage_job(StorageJob::AppendBatches(batches));
        }
    }

    /// Records that the engine executes and stores a block at `height` with `batches`.
    pub(crate) fn record_block(&mut self, height: Height, batches: &[Arc<Batch>]) {
        if self.incomplete_announcement.take_if(|announcement| announcement.parent.height < height).is_some() {
            self.announced_batches.clear();
        }
        self.forget_batches(batches);
        self.write_budget = sum_sizes(batches) * WRITE_BUDGET_PERCENT / 100;
        if self.write_budget < WRITE_SIZE {
            (self.unwritten_batches, self.unwritten_size, self.write_budget) = Default::default();
        }
    }

    fn forget_batches(&mut self, batches: &[Arc<Batch>]) {
        if !self.unwritten_batches.is_empty() {
            let digests: HashSet<Hash> = batches.iter().map(|batch| batch.get_digest()).collect();
            self.unwritten_batches.retain(|batch| !digests.contains(&batch.get_digest()));
            self.unwritten_size = sum_sizes(&self.unwritten_batches);
        }
    }
}
