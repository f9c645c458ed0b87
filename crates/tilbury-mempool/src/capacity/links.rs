//! The number of transactions per block that the links between the nodes can carry.
//!
//! No node can measure that in advance. Full links show as blocks that arrive long before their batches, so the limit
//! falls while that happens and otherwise rises, as a congestion window does.

/// Number of consecutive late blocks from which the limit falls. One late block may be its proposer's fault.
const MIN_LATE_BLOCK_COUNT: u32 = 2;
/// Percentage of the recent blocks' size to which a late block lowers the limit.
const DECREASE_PERCENT: usize = 90;
/// Percentage by which a timely block raises the limit.
const INCREASE_PERCENT: usize = 4;

#[derive(Debug)]
pub(super) struct LinkCapacity {
    /// The wait for its batches from which a block is late.
    max_wait_us: u64,
    /// The smoothed transaction count of the recent blocks.
    mean_count: usize,
    late_block_count: u32,
    pub(super) limit: usize,
}

impl LinkCapacity {
    pub(super) fn new(slot_us: u64) -> Self {
        Self { max_wait_us: slot_us / 3, mean_count: 0, late_block_count: 0, limit: usize::MAX }
    }

    /// Records a block of `transaction_count` transactions, whose last batch arrived `wait_us` after it.
    pub(super) fn record_block(&mut self, transaction_count: usize, wait_us: u64) {
        self.mean_count = (self.mean_count + transaction_count) / 2;
        self.late_block_count = if wait_us > self.max_wait_us { self.late_block_count + 1 } else { 0 };
        if self.late_block_count == 0 {
            self.limit = self.limit.saturating_add(self.limit / 100 * INCREASE_PERCENT);
        } else if self.late_block_count >= MIN_LATE_BLOCK_COUNT && self.mean_count > super::MIN_BLOCK_LIMIT {
            self.limit = (self.limit.min(self.mean_count) / 100 * DECREASE_PERCENT).max(super::MIN_BLOCK_LIMIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_from_the_second_large_late_block_and_rises_with_each_timely_one() {
        let mut links = LinkCapacity::new(750_000);
        let mut record_block = |(transaction_count, wait_ms): (usize, u64)| {
            links.record_block(transaction_count, 1000 * wait_ms);
            links.limit
        };
        assert_eq!([(3000, 900), (3000, 900), (197_750, 250), (100_000, 900)].map(&mut record_block), [usize::MAX; 4]);
        assert_eq!([(100_000, 900), (100_000, 900), (100_000, 0)].map(&mut record_block), [90_000, 81_000, 84_240]);
    }
}
