//! Executes an announced block in parts, as far as this node holds its batches.
//!
//! It changes no result: the ledger continues these parts only for a block that starts with them. One short job runs at a
//! time, so every other job waits for at most one part. Nothing is fetched, because missing batches are on their way.

use std::collections::HashMap;
use std::sync::Arc;

use tilbury_consensus::{AnnouncementPart, DigestPrefix, RoundId};
use tilbury_types::{Batch, Block, Hash};

use crate::BlockContent;
use crate::ledger_time::PartTime;

/// The weight after which a job takes no further batch. Four cores execute it in about 25 ms.
const MAX_PART_WEIGHT: usize = 24_576;
/// The weight from which a job starts although the next announced batch is missing. It bounds the number of jobs.
const MIN_INCOMPLETE_PART_WEIGHT: usize = 4096;

/// The request to execute a block that ends an announcement.
#[derive(Clone, Copy)]
struct Proposal {
    /// The block's hash, if it starts with the executed parts.
    continued_hash: Option<Hash>,
    request_us: u64,
}

pub(crate) struct AnnouncedBlock {
    round: RoundId,
    /// The batches are those of the started jobs.
    content: BlockContent,
    /// All announced batches, each `None` until it is held.
    batches: Vec<Option<Arc<Batch>>>,
    /// The index in `batches` of each batch that is not held.
    missing_indices: HashMap<DigestPrefix, usize>,
    /// The weight that further jobs may have.
    remaining_weight: usize,
    is_started: bool,
    has_last_part: bool,
    /// Whether no further job may start.
    is_stopped: bool,
    proposal: Option<Proposal>,
    time: PartTime,
}

impl AnnouncedBlock {
    /// Returns the block that `first_part` begins, without its batches. At most `max_weight` of it is executed.
    pub(crate) fn new(first_part: &AnnouncementPart, max_weight: usize) -> Self {
        let template = first_part.content.to_template();
        Self {
            round: first_part.round,
            content: BlockContent { template, batches: Vec::new(), operations: first_part.content.operations.clone() },
            batches: Vec::new(),
            missing_indices: HashMap::new(),
            remaining_weight: max_weight,
            is_started: false,
            has_last_part: false,
            is_stopped: false,
            proposal: None,
            time: PartTime::default(),
        }
    }

    /// Returns whether `part` follows the parts so far.
    pub(crate) fn is_continued_by(&self, part: &AnnouncementPart) -> bool {
        let template = &self.content.template;
        (part.round, part.content.parent, part.content.proposer) == (self.round, template.parent, template.proposer)
            && usize::from(part.first_index) == self.batches.len()
            && !self.is_stopped
    }

    /// Appends the batches that `part` names. [`Self::receive_batches`] supplies them.
    pub(crate) fn append_part(&mut self, part: &AnnouncementPart) {
        for prefix in &part.content.batch_prefixes {
            self.missing_indices.insert(*prefix, self.batches.len());
            self.batches.push(None);
        }
        self.has_last_part = part.is_last;
    }

    /// Takes those of `batches` that are announced and missing.
    pub(crate) fn receive_batches<'a>(&mut self, batches: impl IntoIterator<Item = &'a Arc<Batch>>) {
        for batch in batches {
            if let Some(index) = self.missing_indices.remove(&batch.get_digest().to_prefix()) {
                self.batches[index] = Some(Arc::clone(batch));
            }
        }
    }

    /// Returns the prefix that the next job executes, with the number of its batches that earlier jobs have executed.
    pub(crate) fn start_next_part(&mut self) -> Option<(BlockContent, usize)> {
        let first_index = self.content.batches.len();
        let mut end_index = first_index;
        let mut weight = 0;
        while let Some(Some(batch)) = self.batches.get(end_index)
            && weight < MAX_PART_WEIGHT
            && weight + batch.get_weight() <= self.remaining_weight
        {
            weight += batch.get_weight();
            end_index += 1;
        }
        // The first job has work even without a batch: the operations and the expiry of holds.
        let has_work = end_index > first_index || !self.is_started;
        let is_waiting = matches!(self.batches.get(end_index), Some(None)) && weight < MIN_INCOMPLETE_PART_WEIGHT;
        if self.is_stopped || !has_work || is_waiting {
            return None;
        }
        self.is_started = true;
        self.remaining_weight -= weight;
        self.content.batches.extend(self.batches[first_index..end_index].iter().flatten().cloned());
        Some((self.content.clone(), first_index))
    }

    /// Records that a job has ended at `now_us`. If the ledger has refused it, it would refuse every further one.
    pub(crate) fn finish_part(&mut self, now_us: u64, duration_us: u64, is_executed: bool) {
        self.is_stopped |= !is_executed;
        let overlap_us = self.proposal.map_or(0, |proposal| now_us - proposal.request_us);
        self.time.total_us += duration_us;
        self.time.before_request_us += duration_us.saturating_sub(overlap_us);
        // The last part leaves its proposer at the start of the slot.
        self.time.exposed_us += if self.has_last_part { duration_us } else { 0 };
    }

    /// Records that the engine asks at `now_us` to execute `block`, whose hash is `hash`. Unless it is the parent, its job
    /// executes the rest of the announced block or reverts it. A further part would revert that job in turn.
    pub(crate) fn record_block(&mut self, now_us: u64, hash: Hash, block: &Block) {
        let BlockContent { template, batches, operations } = &self.content;
        if hash == template.parent.hash || self.proposal.is_some() {
            return;
        }
        let digests = Vec::from_iter(batches.iter().map(|batch| batch.get_digest()));
        let is_continued = block.header.parent_hash == template.parent.hash
            && block.header.slot == template.slot
            && block.header.proposer == template.proposer
            && block.body.operations == *operations
            && block.body.batch_digests.starts_with(&digests);
        self.proposal = Some(Proposal { continued_hash: is_continued.then_some(hash), request_us: now_us });
        self.is_stopped = true;
        self.batches.clear();
        self.missing_indices.clear();
        self.content.batches.clear();
    }

    /// Returns the time of the parts if the block `hash` has continued them. So a false announcement lowers no capacity.
    pub(crate) fn take_part_time(&mut self, hash: &Hash) -> PartTime {
        let is_continued = self.proposal.is_some_and(|proposal| proposal.continued_hash == Some(*hash));
        if is_continued { std::mem::take(&mut self.time) } else { PartTime::default() }
    }
}
