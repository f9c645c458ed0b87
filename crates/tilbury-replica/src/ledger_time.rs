//! How much of a slot the ledger's jobs take, from which the mempool derives the capacity.

use crate::LedgerResult;

/// The weight of an execution against the ledger's other work. A proposer's execution overlaps those of its voters, but
/// its round must also deliver the proposal and the acks within the slot.
const EXECUTION_WEIGHT_PERCENT: u64 = 150;

#[derive(Default)]
pub(crate) struct LedgerTime {
    /// Both are sums since the last [`Self::take_busy_us`].
    execution_us: u64,
    other_us: u64,
    last_execution_us: u64,
}

impl LedgerTime {
    pub(crate) fn record_job(&mut self, result: &LedgerResult, duration_us: u64) {
        match result {
            LedgerResult::Built(..) | LedgerResult::ExecutedAhead(_) | LedgerResult::Executed(..) => {
                self.execution_us += duration_us
            }
            _ => self.other_us += duration_us,
        }
    }

    /// Returns the weighted time of the jobs of the last block.
    pub(crate) fn take_busy_us(&mut self) -> u64 {
        self.last_execution_us = std::mem::take(&mut self.execution_us);
        std::mem::take(&mut self.other_us) + self.last_execution_us * EXECUTION_WEIGHT_PERCENT / 100
    }

    pub(crate) fn get_last_execution_us(&self) -> u64 {
        self.last_execution_us
    }
}
