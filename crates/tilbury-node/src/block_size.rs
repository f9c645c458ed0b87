//! Congestion control for the size of a proposal, from a stall until its backlog is gone.
//!
//! A stall builds a backlog. A block that holds more of it than the validators can process in a slot is justified late,
//! and the rival proposals of the next slots add to the load. Each validator therefore measures how long the blocks
//! keep its own executor busy, and sizes its proposal by that. `journal/backlog-recovery.md` has the measurements.

use std::time::Duration;

use tilbury_types::Slot;

/// Age of the finalized block, in slots, above which finality counts as stalled. It is 2 or 3 in normal operation.
const MAX_NORMAL_AGE_SLOTS: u64 = 4;
/// Number of final blocks after a stall from which the limit ends once the backlog is within it.
const MIN_RECOVERY_BLOCK_COUNT: u64 = 6;
/// Number of final blocks after a stall at which the limit ends in any case, so that it cannot lower the capacity.
const MAX_RECOVERY_BLOCK_COUNT: u64 = 64;
/// Number of transactions that a proposal can always hold. It is above the largest batch.
const MIN_TRANSACTION_LIMIT: usize = 4096;
/// Fraction of a slot for which a block should keep the executor busy.
const TARGET_UTILIZATION: f64 = 0.5;
/// Maximum ratio of the limit to the size of an executed block.
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// The same during a stall, when resuming finality matters more than the backlog.
const MAX_STALLED_GROWTH_FACTOR: f64 = 1.25;

/// Returns whether finality counts as stalled in `current_slot`.
pub(crate) fn is_stalled(finalized_slot: Slot, current_slot: Slot) -> bool {
    current_slot.0.saturating_sub(finalized_slot.0) > MAX_NORMAL_AGE_SLOTS
}

pub(crate) struct BlockSizeLimiter {
    target_duration: Duration,
    /// The limit that applies during a stall and the recovery from it.
    limit: usize,
    /// The limit that follows from the last executed block alone.
    last_block_limit: usize,
    /// Number of final blocks since the last stall, or `None` if the recovery from it has ended.
    recovery_block_count: Option<u64>,
}

impl BlockSizeLimiter {
    pub(crate) fn new(slot_duration_ms: u64) -> Self {
        Self {
            target_duration: Duration::from_millis(slot_duration_ms).mul_f64(TARGET_UTILIZATION),
            limit: MIN_TRANSACTION_LIMIT,
            last_block_limit: MIN_TRANSACTION_LIMIT,
            recovery_block_count: None,
        }
    }

    /// Starts a recovery if `is_stalled` shows a new stall. What the validators could process earlier no longer counts.
    fn detect_stall(&mut self, is_stalled: bool) {
        if is_stalled && self.recovery_block_count != Some(0) {
            (self.recovery_block_count, self.limit) = (Some(0), self.last_block_limit);
        }
    }

    /// Records that a block of `transaction_count` transactions kept the executor busy for `duration`.
    pub(crate) fn record_execution(&mut self, transaction_count: usize, duration: Duration, is_stalled: bool) {
        self.detect_stall(is_stalled);
        // The cost of a transaction rises with the load, so the limit moves only halfway on a logarithmic scale.
        let factor = self.target_duration.div_duration_f64(duration).sqrt();
        let max_factor = if is_stalled { MAX_STALLED_GROWTH_FACTOR } else { MAX_GROWTH_FACTOR };
        let limit = ((transaction_count as f64 * factor.min(max_factor)) as usize).max(MIN_TRANSACTION_LIMIT);
        self.last_block_limit = limit;
        // A small block that was quick shows no congestion, and any proposer can build one.
        self.limit = if duration <= self.target_duration { self.limit.max(limit) } else { limit };
    }

    /// Records that a block became final, while `backlog_count` transactions were in no block.
    pub(crate) fn record_finalization(&mut self, is_stalled: bool, backlog_count: usize) {
        self.detect_stall(is_stalled);
        let end_count = if backlog_count > self.limit { MAX_RECOVERY_BLOCK_COUNT } else { MIN_RECOVERY_BLOCK_COUNT };
        let block_count = self.recovery_block_count.map(|count| count + u64::from(!is_stalled));
        self.recovery_block_count = block_count.filter(|count| *count < end_count);
    }

    /// Returns the maximum transaction count of a proposal, or `None` if only the chain's limit applies.
    pub(crate) fn compute_limit(&mut self, is_stalled: bool) -> Option<usize> {
        self.detect_stall(is_stalled);
        self.recovery_block_count.map(|_| self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a limiter just after a stall. Its target duration is 400 ms.
    fn start_recovery() -> BlockSizeLimiter {
        let mut limiter = BlockSizeLimiter::new(800);
        limiter.record_finalization(true, 0);
        limiter
    }

    fn execute_block(
        limiter: &mut BlockSizeLimiter,
        count: usize,
        duration_ms: u64,
        is_stalled: bool,
    ) -> Option<usize> {
        limiter.record_execution(count, Duration::from_millis(duration_ms), is_stalled);
        limiter.compute_limit(is_stalled)
    }

    fn count_limited_blocks(backlog_counts: impl IntoIterator<Item = usize>) -> usize {
        let mut limiter = start_recovery();
        let is_limited = |backlog_count: &usize| {
            limiter.record_finalization(false, *backlog_count);
            limiter.compute_limit(false).is_some()
        };
        1 + backlog_counts.into_iter().take_while(is_limited).count()
    }

    #[test]
    fn stall_begins_when_the_finalized_block_is_five_slots_old() {
        assert_eq!([9, 14, 15].map(|slot| is_stalled(Slot(10), Slot(slot))), [false, false, true]);
    }

    #[test]
    fn burst_without_a_stall_is_not_limited() {
        let mut limiter = BlockSizeLimiter::new(800);
        limiter.record_finalization(false, 50_000);
        assert_eq!(execute_block(&mut limiter, 50_000, 1000, false), None);
    }

    #[test]
    fn stall_starts_from_the_last_block_and_not_from_an_earlier_burst_or_recovery() {
        for mut limiter in [BlockSizeLimiter::new(800), start_recovery()] {
            execute_block(&mut limiter, 50_000, 100, false);
            execute_block(&mut limiter, 3000, 1, false);
            limiter.record_finalization(false, 0);
            assert_eq!(limiter.compute_limit(true), Some(6000));
        }
    }

    #[test]
    fn limit_grows_with_the_idle_time_of_the_executor() {
        let compute_limit = |duration_ms| execute_block(&mut start_recovery(), 8000, duration_ms, false).unwrap();
        assert_eq!([0, 50, 256, 400].map(compute_limit), [16_000, 16_000, 10_000, 8000]);
        assert_eq!(execute_block(&mut start_recovery(), 8000, 50, true), Some(10_000));
    }

    #[test]
    fn only_a_slow_block_lowers_the_limit() {
        let mut limiter = start_recovery();
        assert_eq!(execute_block(&mut limiter, 10_000, 100, false), Some(20_000));
        assert_eq!(execute_block(&mut limiter, 0, 1, false), Some(20_000));
        assert_eq!(execute_block(&mut limiter, 20_000, 1600, false), Some(10_000));
        assert_eq!(execute_block(&mut limiter, 5000, 1600, false), Some(4096));
    }

    #[test]
    fn limit_lasts_as_long_as_the_backlog_for_6_to_64_blocks() {
        assert_eq!(count_limited_blocks([4096; 100]), 6);
        assert_eq!(count_limited_blocks([[4097; 20], [0; 20]].concat()), 21);
        assert_eq!(count_limited_blocks([4097; 100]), 64);
    }
}
