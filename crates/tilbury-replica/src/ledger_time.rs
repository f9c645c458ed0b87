//! How much of a slot the ledger's jobs take, from which the mempool derives the capacity.

use crate::LedgerResult;

/// The weight of the execution that follows the start of a slot, against the ledger's other work. It delays the round,
/// which must also deliver the proposal and the acks within the slot. The parts before the slot delay nothing, and count
/// once. So the capacity falls by itself if proposers stop announcing early, or if the parts no longer finish in time.
const EXPOSED_WEIGHT_PERCENT: u64 = 150;

/// The time of the jobs that executed the announced parts of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PartTime {
    pub(crate) total_us: u64,
    /// The share of `total_us` in jobs that ended after the start of the slot.
    pub(crate) exposed_us: u64,
    /// The share of `total_us` before the engine asked to execute the block.
    pub(crate) before_request_us: u64,
}

#[derive(Default)]
pub(crate) struct LedgerTime {
    /// Both are sums since the last [`Self::take_busy_us`], without the jobs for parts.
    execution_us: u64,
    other_us: u64,
    /// The whole execution time of the last block, its exposed share, and its number of receipts.
    last_execution_us: u64,
    last_exposed_us: u64,
    last_receipt_count: usize,
}

impl LedgerTime {
    pub(crate) fn record_job(&mut self, result: &LedgerResult, duration_us: u64) {
        match result {
            LedgerResult::Built(..) | LedgerResult::Executed(..) => self.execution_us += duration_us,
            // A part counts only once a block has continued it.
            LedgerResult::PartExecuted { .. } => {}
            _ => self.other_us += duration_us,
        }
    }

    /// Returns the weighted time of the jobs of the last block, which has `receipt_count` receipts and has continued the
    /// parts of `part_time`.
    pub(crate) fn take_busy_us(&mut self, receipt_count: usize, part_time: PartTime) -> u64 {
        let execution_us = std::mem::take(&mut self.execution_us);
        self.last_execution_us = execution_us + part_time.total_us;
        self.last_exposed_us = execution_us + part_time.exposed_us;
        self.last_receipt_count = receipt_count;
        let hidden_us = self.last_execution_us - self.last_exposed_us;
        std::mem::take(&mut self.other_us) + hidden_us + self.last_exposed_us * EXPOSED_WEIGHT_PERCENT / 100
    }

    pub(crate) fn get_last_execution_us(&self) -> u64 {
        self.last_execution_us
    }

    pub(crate) fn get_last_exposed_us(&self) -> u64 {
        self.last_exposed_us
    }

    /// Returns the time to execute batches of `weight`, in proportion to the last block. It is at most that block's time,
    /// because the time of a small block is mostly a fixed cost.
    pub(crate) fn estimate_execution_us(&self, weight: usize) -> u64 {
        let receipt_count = self.last_receipt_count.max(1);
        self.last_execution_us * weight.min(receipt_count) as u64 / receipt_count as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn execution_counts_once_before_the_slot_and_one_and_a_half_times_after_its_start() {
        let mut time = LedgerTime::default();
        let mut compute_busy_us = |exposed_us| {
            time.record_job(&LedgerResult::PartExecuted { is_executed: true }, 300);
            time.record_job(&LedgerResult::Completed, 50);
            time.take_busy_us(1000, PartTime { total_us: 300, exposed_us, before_request_us: 300 })
        };
        assert_eq!([0, 20, 300].map(&mut compute_busy_us), [350, 360, 500]);
        assert_eq!([0, 100, 5000].map(|weight| time.estimate_execution_us(weight)), [0, 30, 300]);
    }
}
