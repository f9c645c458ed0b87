//! The work on a block that precedes its proposal: writing its batches, and executing its announced content.
//!
//! None of it changes a result. The proposal's own jobs find it done, or do it themselves. See `journal/execution-in-parts.md`.

use std::collections::HashSet;
use std::sync::Arc;

use tilbury_consensus::AnnouncementPart;
use tilbury_types::{Batch, Block, Hash};

use crate::announced_block::AnnouncedBlock;
use crate::ledger_time::PartTime;
use crate::router::Router;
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
    /// The block of the latest announcement, which can be this node's own.
    announced_block: Option<AnnouncedBlock>,
    running_part: Option<RunningPart>,
}

/// The [`LedgerJob::ExecutePart`] that has no result yet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RunningPart {
    OfAnnouncedBlock,
    OfReplacedBlock,
}

impl Lookahead {
    /// Executes and writes the batches of `part` as they become available. `batches` are those that the caller holds.
    pub(crate) fn receive_part<'a>(
        &mut self,
        part: &AnnouncementPart,
        batches: impl IntoIterator<Item = &'a Arc<Batch>>,
        max_weight: usize,
        router: &mut Router,
    ) {
        let block = if part.first_index == 0 {
            self.running_part = self.running_part.and(Some(RunningPart::OfReplacedBlock));
            self.announced_block.insert(AnnouncedBlock::new(part, max_weight))
        } else {
            let Some(block) = self.announced_block.as_mut().filter(|block| block.is_continued_by(part)) else { return };
            block
        };
        block.append_part(part);
        block.receive_batches(batches);
        self.start_next_part(router);
    }

    /// Handles the result of [`LedgerJob::ExecutePart`], which has run for `duration_us`.
    pub(crate) fn finish_part(&mut self, now_us: u64, duration_us: u64, is_executed: bool, router: &mut Router) {
        if self.running_part.take() == Some(RunningPart::OfAnnouncedBlock)
            && let Some(block) = &mut self.announced_block
        {
            block.finish_part(now_us, duration_us, is_executed);
        }
        self.start_next_part(router);
    }

    fn start_next_part(&mut self, router: &mut Router) {
        let idle_block = self.announced_block.as_mut().filter(|_| self.running_part.is_none());
        let Some((content, first_index)) = idle_block.and_then(AnnouncedBlock::start_next_part) else { return };
        let new_batches = content.batches[first_index..].to_vec();
        self.running_part = Some(RunningPart::OfAnnouncedBlock);
        router.run_ledger_job(LedgerJob::ExecutePart(Box::new(content)));
        self.write_block_batches(new_batches, router);
    }

    /// Returns the time of the parts that the executed block `hash` has continued.
    pub(crate) fn take_part_time(&mut self, hash: &Hash) -> PartTime {
        self.announced_block.as_mut().map(|block| block.take_part_time(hash)).unwrap_or_default()
    }

    /// Starts the jobs that the mempool's new `batches` allow.
    pub(crate) fn receive_batches(&mut self, batches: Vec<Arc<Batch>>, router: &mut Router) {
        if batches.is_empty() {
            return;
        }
        self.announced_block.iter_mut().for_each(|block| block.receive_batches(&batches));
        self.start_next_part(router);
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

    /// Writes the `batches` of a block that is being executed. The log skips those that it has.
    pub(crate) fn write_block_batches(&mut self, batches: Vec<Arc<Batch>>, router: &mut Router) {
        if !batches.is_empty() {
            self.forget_batches(&batches);
            router.run_storage_job(StorageJob::AppendBatches(batches));
        }
    }

    /// Records that the engine asks at `now_us` to execute and store `block`, which has `hash` and `batches`.
    pub(crate) fn record_block(&mut self, now_us: u64, hash: Hash, block: &Block, batches: &[Arc<Batch>]) {
        self.announced_block.iter_mut().for_each(|announced| announced.record_block(now_us, hash, block));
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
