//! The weight that this node's ledger executes in one slot, from the time that each block has taken.
//!
//! That time is a fixed cost plus a cost per unit of weight. A block that takes at least twice the assumed fixed cost is a
//! sample of the limit. A quicker one only shows that the limit is at least 19 times its weight. So a light load leaves room
//! for a step, and an empty block, which any proposer can build, changes nothing.

use super::{FIXED_COST_DIVISOR, MIN_BLOCK_LIMIT};

/// The weight per core and slot that is assumed until a block shows another. It is about that of a server's core.
const INITIAL_WEIGHT_PER_CORE: usize = 75_000;
/// Part of an execution is serial, so more cores than this are not assumed to help.
const MAX_INITIAL_CORE_COUNT: usize = 4;
/// The weight below which a slow block shows a pause or other work, such as expiring holds, and not its transactions.
const MIN_SAMPLE_WEIGHT: usize = 1024;

#[derive(Debug)]
pub(super) struct LedgerLimit {
    slot_us: u64,
    weight: usize,
    has_sample: bool,
}

impl LedgerLimit {
    pub(super) fn new(slot_us: u64, core_count: usize) -> Self {
        Self { slot_us, weight: INITIAL_WEIGHT_PER_CORE * core_count.min(MAX_INITIAL_CORE_COUNT), has_sample: false }
    }

    pub(super) fn get_weight(&self) -> usize {
        self.weight
    }

    /// Records that a block of `block_weight` kept the ledger busy for `busy_us`.
    pub(super) fn record_block(&mut self, block_weight: usize, busy_us: u64) {
        let fixed_us = self.slot_us / FIXED_COST_DIVISOR;
        let variable_us = busy_us.saturating_sub(fixed_us);
        let slot_weight = (block_weight as u64 * (self.slot_us - fixed_us) / variable_us.max(fixed_us)) as usize;
        if variable_us < fixed_us || block_weight < MIN_SAMPLE_WEIGHT {
            self.weight = self.weight.max(slot_weight);
            return;
        }
        // A larger block also ends later, which raises its time more than in proportion. The geometric mean of the limit
        // and the sample therefore converges, where the sample alone would alternate between too much and too little.
        let previous_weight = if self.has_sample { self.weight } else { slot_weight };
        self.weight = ((previous_weight as f64 * slot_weight as f64).sqrt() as usize).max(MIN_BLOCK_LIMIT);
        self.has_sample = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_US: u64 = 750_000;

    /// Executes `block_count` full blocks that take 10 ms and `unit_us` per unit, and returns the limit after them.
    fn fill_blocks(limit: &mut LedgerLimit, unit_us: u64, block_count: usize) -> usize {
        (0..block_count).for_each(|_| limit.record_block(limit.weight, 10_000 + unit_us * limit.weight as u64));
        limit.weight
    }

    #[test]
    fn limit_converges_to_a_full_slot_and_follows_a_change_of_the_cost_in_either_direction() {
        let mut limit = LedgerLimit::new(SLOT_US, 4);
        for unit_us in [20, 80, 4] {
            let expected_weight = 740_000 / unit_us as usize;
            let weight = fill_blocks(&mut limit, unit_us, 6);
            assert!(weight.abs_diff(expected_weight) < expected_weight / 15, "{weight} at {unit_us} us");
        }
    }

    #[test]
    fn first_sample_replaces_the_initial_weight() {
        let mut limit = LedgerLimit::new(SLOT_US, 16);
        assert_eq!(limit.get_weight(), 300_000);
        limit.record_block(2000, 180_000);
        assert_eq!(limit.get_weight(), 10_000);
    }

    #[test]
    fn quick_block_leaves_room_for_a_twelvefold_step_and_a_small_one_lowers_nothing() {
        let mut limit = LedgerLimit::new(SLOT_US, 1);
        fill_blocks(&mut limit, 100, 1);
        limit.record_block(15_000, 60_000);
        assert_eq!(limit.get_weight(), 285_000);
        [(0, 1), (0, 0), (1000, 5_000_000)].into_iter().for_each(|it| limit.record_block(it.0, it.1));
        assert_eq!(limit.get_weight(), 285_000);
    }
}
