//! The number of transactions per block that the links between the nodes can carry.
//!
//! No node can measure that in advance. Full links show as blocks that arrive long before their batches, so the limit
//! falls while that happens and otherwise rises, as a congestion window does.
//!
//! TCP also needs several round trips to follow a sudden load. Blocks therefore grow gradually, and so name only the
//! older batches, which the voters have. The rest waits, and is not refused.

/// Number of consecutive late blocks from which the limit falls. One late block may be its proposer's fault.
const MIN_LATE_BLOCK_COUNT: u32 = 2;
/// Percentage of the recent blocks' size to which a late block lowers the limit.
const DECREASE_PERCENT: usize = 90;
/// Percentage by which a timely block raises the limit.
const INCREASE_PERCENT: usize = 10;
/// Size of a block that idle connections deliver in time.
const INITIAL_WINDOW_COUNT: usize = 32_768;
/// Maximum factor by which a block exceeds the recent ones.
const WINDOW_GROWTH_FACTOR: usize = 4;
/// Percentage of a large block's size that still counts one block later.
const PEAK_RETENTION_PERCENT: usize = 80;
/// Number of round trips per slot from which TCP's growth takes no time worth waiting for.
const MIN_FAST_ROUND_TRIP_COUNT: u64 = 16;

#[derive(Debug)]
pub(super) struct LinkCapacity {
    slot_us: u64,
    /// The size of the largest recent block, which decays.
    peak_count: usize,
    /// The smoothed transaction count of the recent blocks.
    mean_count: usize,
    late_block_count: u32,
    pub(super) limit: usize,
}

impl LinkCapacity {
    pub(super) fn new(slot_us: u64) -> Self {
        Self { slot_us, peak_count: 0, mean_count: 0, late_block_count: 0, limit: usize::MAX }
    }

    /// Returns the largest block that the connections are ready for, if the most distant seat is `round_trip_us` away.
    pub(super) fn get_window(&self, round_trip_us: u64) -> usize {
        match MIN_FAST_ROUND_TRIP_COUNT * round_trip_us <= self.slot_us {
            true => usize::MAX,
            false => INITIAL_WINDOW_COUNT.max(WINDOW_GROWTH_FACTOR * self.peak_count),
        }
    }

    /// Returns whether the batches of the last blocks have arrived late.
    pub(super) fn is_late(&self) -> bool {
        self.late_block_count >= MIN_LATE_BLOCK_COUNT
    }

    /// Records a block of `transaction_count` transactions, whose last batch arrived `wait_us` after it.
    pub(super) fn record_block(&mut self, transaction_count: usize, wait_us: u64) {
        self.peak_count = transaction_count.max(self.peak_count * PEAK_RETENTION_PERCENT / 100);
        self.mean_count = (self.mean_count + transaction_count) / 2;
        self.late_block_count = if wait_us > self.slot_us / 3 { self.late_block_count + 1 } else { 0 };
        if self.late_block_count == 0 {
            self.limit = self.limit.saturating_add(self.limit / 100 * INCREASE_PERCENT);
        } else if self.is_late() && self.mean_count > super::MIN_BLOCK_LIMIT {
            self.limit = (self.limit.min(self.mean_count) / 100 * DECREASE_PERCENT).max(super::MIN_BLOCK_LIMIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_recent_blocks_unless_all_seats_are_near() {
        let mut links = LinkCapacity::new(750_000);
        let mut record_block = |transaction_count: usize| {
            links.record_block(transaction_count, 0);
            links.get_window(300_000)
        };
        assert_eq!([2250, 30_000, 0].map(&mut record_block), [32_768, 120_000, 96_000]);
        assert_eq!(links.get_window(2000), usize::MAX);
    }

    #[test]
    fn limit_falls_from_the_second_large_late_block_and_rises_with_each_timely_one() {
        let mut links = LinkCapacity::new(750_000);
        let mut record_block = |(transaction_count, wait_ms): (usize, u64)| {
            links.record_block(transaction_count, 1000 * wait_ms);
            links.limit
        };
        assert_eq!([(3000, 900), (3000, 900), (197_750, 250), (100_000, 900)].map(&mut record_block), [usize::MAX; 4]);
        assert_eq!([(100_000, 900), (100_000, 900), (100_000, 0)].map(&mut record_block), [90_000, 81_000, 89_100]);
    }
}
