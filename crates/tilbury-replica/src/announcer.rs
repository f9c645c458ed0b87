//! The proposer's side of an announcement: which batches it commits to before its slot, and when.
//!
//! The ledger drops the settled candidates of each part. This node then executes the part as every other node does, in
//! [`crate::announced_block`]. See `journal/execution-in-parts.md`.

use std::sync::Arc;

use tilbury_consensus::{Announcement, AnnouncementPart, RoundId};
use tilbury_mempool::{Mempool, append_batches};
use tilbury_types::{Batch, BlockTemplate, Height, Operation};

use crate::ledger_time::LedgerTime;
use crate::{BlockContent, LedgerJob};

/// The interval between two parts is the time until the slot, divided by this number. A ledger that executes 1.5 times as
/// fast as the transactions arrive then finishes each part before the next, and the parts shrink towards the slot.
const INTERVAL_DIVISOR: u64 = 3;
/// Maximum time between two parts, as a fraction of the time from the first part to the slot. With longer ones the ledgers
/// would idle early in the slot, and lack that time at its end.
const MAX_INTERVAL_DIVISOR: u64 = 6;
/// Minimum time between two parts. A shorter one would save less than the fixed cost of a part on every node.
const MIN_INTERVAL_US: u64 = 12_000;
/// The expected execution time from which batches are announced. Below it, the message costs more than it saves.
const MIN_ANNOUNCED_EXECUTION_US: u64 = 5_000;
/// The weight from which batches are announced in any case, because the load may just have risen.
const MIN_ANNOUNCED_WEIGHT: usize = 4096;

fn is_worth_announcing(batches: &[Arc<Batch>], execution_us: u64) -> bool {
    execution_us >= MIN_ANNOUNCED_EXECUTION_US || sum_weights(batches) >= MIN_ANNOUNCED_WEIGHT
}

fn sum_weights(batches: &[Arc<Batch>]) -> usize {
    batches.iter().map(|batch| batch.get_weight()).sum()
}

/// The block that this node will propose in `round`.
struct Draft {
    round: RoundId,
    /// The candidates of the parts so far. The operations precede every batch, so the first part fixes them.
    content: BlockContent,
    /// Number of batches that the sent parts name.
    sent_count: usize,
    /// The monotonic time at which the round starts.
    start_us: u64,
    /// The time of the next part before that, if there is one.
    due_us: Option<u64>,
    max_interval_us: u64,
}

impl Draft {
    fn new(round: RoundId, template: BlockTemplate, start_us: u64, due_us: Option<u64>) -> Self {
        let content = BlockContent { template, batches: Vec::new(), operations: Vec::new() };
        let max_interval_us = due_us.map_or(0, |due_us| start_us.saturating_sub(due_us) / MAX_INTERVAL_DIVISOR);
        Self { round, content, sent_count: 0, start_us, due_us, max_interval_us }
    }

    fn has_template(&self, template: &BlockTemplate) -> bool {
        self.content.template.parent == template.parent && self.content.template.slot == template.slot
    }

    fn append_candidates(&mut self, batches: Vec<Arc<Batch>>, operations: Vec<Operation>, max_weight: usize) {
        if self.content.batches.is_empty() {
            self.content.operations = operations;
        }
        append_batches(&mut self.content.batches, batches, max_weight);
    }
}

#[derive(Default)]
pub(crate) struct Announcer {
    draft: Option<Draft>,
}

impl Announcer {
    /// Begins or resumes the block of `template`, which this node will propose in `round` at `start_us`. A part is due at once.
    pub(crate) fn start_draft(&mut self, now_us: u64, round: RoundId, template: BlockTemplate, start_us: u64) {
        match &mut self.draft {
            Some(draft) if draft.round == round && draft.has_template(&template) => draft.due_us = Some(now_us),
            draft => *draft = Some(Draft::new(round, template, start_us, Some(now_us))),
        }
    }

    /// Sends no further part before the slot. The draft is kept, because the sent parts cannot be withdrawn.
    pub(crate) fn stop_draft(&mut self) {
        self.draft.iter_mut().for_each(|draft| draft.due_us = None);
    }

    pub(crate) fn get_next_deadline_us(&self) -> Option<u64> {
        self.draft.as_ref()?.due_us
    }

    /// Returns the job for the next part, if one is due and enough batches have become ready.
    pub(crate) fn poll_part(&mut self, now_us: u64, mempool: &Mempool, ledger_time: &LedgerTime) -> Option<LedgerJob> {
        let draft = self.draft.as_mut().filter(|draft| draft.due_us.is_some_and(|due_us| due_us <= now_us))?;
        let remaining_us = draft.start_us.saturating_sub(now_us);
        let interval_us = (remaining_us / INTERVAL_DIVISOR).min(draft.max_interval_us).max(MIN_INTERVAL_US);
        draft.due_us = Some(now_us + interval_us).filter(|due_us| due_us + MIN_INTERVAL_US <= draft.start_us);
        let batches =
            mempool.select_batches_ahead(&draft.content.template.parent.hash, &draft.content.batches, remaining_us);
        if !is_worth_announcing(&batches, ledger_time.estimate_execution_us(sum_weights(&batches))) {
            return None;
        }
        draft.append_candidates(batches, mempool.list_operations(), usize::MAX);
        Some(LedgerJob::Announce { content: Box::new(draft.content.clone()), is_last: false })
    }

    /// Records that the engine has asked for the block of `template` in `round`. It continues the draft if it can.
    pub(crate) fn close_draft(&mut self, now_us: u64, round: RoundId, template: &BlockTemplate, is_empty: bool) {
        match &mut self.draft {
            Some(draft) if draft.round == round && draft.has_template(template) && !is_empty => draft.due_us = None,
            draft => *draft = Some(Draft::new(round, template.clone(), now_us, None)),
        }
    }

    /// Returns the jobs that announce and build the proposal, for which the mempool has selected `content`.
    ///
    /// The block has the batches of the earlier parts and then those of `content`, up to `max_weight`.
    pub(crate) fn list_proposal_jobs(
        &mut self,
        mut content: BlockContent,
        max_weight: usize,
        ledger_time: &LedgerTime,
    ) -> Vec<LedgerJob> {
        let mut jobs = Vec::new();
        if let Some(draft) = self.draft.as_mut().filter(|draft| draft.has_template(&content.template)) {
            draft.append_candidates(content.batches, content.operations, max_weight);
            content = BlockContent { template: content.template, ..draft.content.clone() };
            if is_worth_announcing(&content.batches, ledger_time.get_last_execution_us()) {
                jobs.push(LedgerJob::Announce { content: Box::new(content.clone()), is_last: true });
            }
        }
        jobs.push(LedgerJob::Build(content.template, content.batches, content.operations));
        jobs
    }

    /// Returns the part that adds to the sent ones the rest of `content`, which is the result of [`LedgerJob::Announce`].
    /// Also returns the time at which the round starts.
    pub(crate) fn build_part(&mut self, content: &BlockContent, is_last: bool) -> Option<(AnnouncementPart, u64)> {
        let draft = self.draft.as_mut().filter(|draft| draft.has_template(&content.template))?;
        let first_index = draft.sent_count;
        let new_batches = content.batches.get(first_index..).filter(|batches| is_last || !batches.is_empty())?;
        let operations = if first_index == 0 { content.operations.as_slice() } else { &[] };
        let part = AnnouncementPart {
            round: draft.round,
            first_index: u16::try_from(first_index).expect("a block has at most MAX_BLOCK_BATCH_COUNT batches"),
            is_last,
            content: Announcement::new(&content.template, new_batches, operations),
        };
        draft.sent_count = content.batches.len();
        Some((part, draft.start_us))
    }

    /// Records that the engine executes a block at `height`. A further part of its sibling would be of no use.
    pub(crate) fn record_block(&mut self, height: Height) {
        self.draft.take_if(|draft| draft.content.template.parent.height < height);
    }
}
