//! Adds the transactions that final blocks have executed to their senders' usage. A peer's batch or a skipped transaction
//! would not do, because anyone can make those name any sender.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;

use super::gate::AdmissionGate;
use super::usage::UsageTable;

/// Number of receipts whose senders are counted per input, in about 0.1 ms. A whole block's would delay other inputs.
const STEP_RECEIPT_COUNT: usize = 4096;
/// Maximum number of final blocks that wait for that. Only a gateway that is catching up has more.
const MAX_UNCOUNTED_BLOCK_COUNT: usize = 2;
/// Number of final blocks after a refusal that belong to the overload, because they can hold its backlog.
const OVERLOAD_BLOCK_COUNT: u32 = 8;

#[derive(Debug)]
struct UncountedBlock {
    block: Arc<ExecutedBlock>,
    next_receipt_index: usize,
    /// Whether it shows its senders' usual weights.
    is_usual: bool,
}

#[derive(Debug, Default)]
pub(super) struct FinalUsage {
    blocks: VecDeque<UncountedBlock>,
    /// Number of further final blocks that belong to the last overload.
    overload_block_count: u32,
}

impl FinalUsage {
    /// Queues the final `block` of a chain whose blocks can take `capacity_weight`.
    pub(super) fn add_block(&mut self, gate: &AdmissionGate, block: Arc<ExecutedBlock>, capacity_weight: usize) {
        self.overload_block_count =
            if gate.take_refusal() { OVERLOAD_BLOCK_COUNT } else { self.overload_block_count.saturating_sub(1) };
        // A flood fills blocks before its first refusal, and may be refused only by other gateways. The bound also lets
        // all senders together have twice their usual weights.
        let is_usual = self.overload_block_count == 0 && 2 * block.receipts.len() <= capacity_weight;
        if self.blocks.len() == MAX_UNCOUNTED_BLOCK_COUNT {
            self.blocks.pop_front();
        }
        self.blocks.push_back(UncountedBlock { block, next_receipt_index: 0, is_usual });
    }

    /// Adds the next receipts of the oldest queued block to `usage`.
    pub(super) fn count_step(&mut self, usage: &UsageTable) {
        let Some(UncountedBlock { block, next_receipt_index, is_usual }) = self.blocks.front_mut() else { return };
        if *is_usual && *next_receipt_index == 0 {
            usage.start_usual_block();
        }
        let end_index = block.receipts.len().min(*next_receipt_index + STEP_RECEIPT_COUNT);
        let entries = block.receipts.iterate_entries(*next_receipt_index..end_index);
        let weights = Vec::from_iter(entries.map(|entry| (entry.get_sender(), entry.get_weight())));
        usage.warm_senders(weights.iter().map(|(sender, _)| *sender));
        weights.iter().for_each(|(sender, weight)| usage.record_execution(sender, *weight, *is_usual));
        *next_receipt_index = end_index;
        if end_index == block.receipts.len() {
            self.blocks.pop_front();
        }
    }
}
