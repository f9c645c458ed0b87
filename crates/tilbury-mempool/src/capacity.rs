//! Congestion control: how many transactions a block should hold.
//!
//! A block that holds more than the validators can process in a slot is justified late, and the next one is larger
//! still. Each node therefore measures how long blocks keep its own ledger busy. After a stall, blocks also start small
//! and grow, because the whole backlog arrives at once.

use tilbury_types::ChainParameters;

/// Number of transactions that a block can always hold, if the chain's limit allows. It is above the largest batch.
const MIN_BLOCK_LIMIT: usize = 4096;
/// Fraction of a slot for which a block should keep the ledger busy.
const TARGET_UTILIZATION: f64 = 0.6;
/// Maximum factor by which one block raises a limit.
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// The same during a stall, when resuming finality matters more than the backlog.
const MAX_STALLED_GROWTH_FACTOR: f64 = 1.25;
/// Number of finalizations after a stall from which the recovery ends once the backlog fits in a block.
const MIN_RECOVERY_FINALIZATION_COUNT: u64 = 6;

/// The period from the start of a stall until its backlog is gone.
#[derive(Clone, Copy, Debug)]
struct Recovery {
    window: usize,
    /// Number of finalizations since finality was last stalled.
    finalization_count: u64,
}

#[derive(Debug)]
pub(crate) struct Capacity {
    target_us: u64,
    chain_limit: usize,
    /// Number of transactions that this node can process in `target_us`.
    estimate: usize,
    /// The window that follows from the last executed block alone.
    initial_window: usize,
    recovery: Option<Recovery>,
    is_stalled: bool,
}

impl Capacity {
    pub(crate) fn new(parameters: &ChainParameters) -> Self {
        let chain_limit = parameters.max_block_transaction_count as usize;
        Self {
            target_us: (parameters.slot_duration_ms as f64 * 1000.0 * TARGET_UTILIZATION) as u64,
            chain_limit,
            estimate: chain_limit,
            initial_window: MIN_BLOCK_LIMIT,
            recovery: None,
            is_stalled: false,
        }
    }

    /// Starts a recovery at the start of a stall. The window of an earlier recovery no longer counts.
    pub(crate) fn set_stalled(&mut self, is_stalled: bool) {
        if is_stalled && !self.is_stalled {
            self.recovery = Some(Recovery { window: self.initial_window, finalization_count: 0 });
        }
        self.is_stalled = is_stalled;
    }

    /// Records that a block of `transaction_count` transactions kept the ledger busy for `busy_us`.
    pub(crate) fn record_execution(&mut self, transaction_count: usize, busy_us: u64) {
        let headroom = self.target_us as f64 / busy_us.max(1) as f64;
        let scale_count = |count: usize, factor: f64| ((count as f64 * factor) as usize).max(MIN_BLOCK_LIMIT);
        if headroom >= 1.0 {
            // A block's fixed cost makes this a lower bound. So an empty block, which anyone can build, changes nothing.
            let lower_bound = scale_count(transaction_count, headroom);
            self.estimate = self.estimate.max(lower_bound.min(scale_count(self.estimate, MAX_GROWTH_FACTOR)));
        } else if transaction_count >= MIN_BLOCK_LIMIT {
            // The cost of a transaction rises with the load, so the estimate moves halfway on a logarithmic scale.
            self.estimate = self.estimate.min(scale_count(transaction_count, headroom.sqrt()));
        }
        self.estimate = self.estimate.min(self.chain_limit);
        let max_factor = if self.is_stalled { MAX_STALLED_GROWTH_FACTOR } else { MAX_GROWTH_FACTOR };
        self.initial_window = scale_count(transaction_count, headroom.sqrt().min(max_factor));
        if let Some(recovery) = &mut self.recovery {
            recovery.window = recovery.window.max(self.initial_window);
        }
    }

    /// Records a finalization, after which `backlog_count` transactions are in no block.
    pub(crate) fn record_finalization(&mut self, backlog_count: usize) {
        let (estimate, is_stalled) = (self.estimate, self.is_stalled);
        self.recovery.take_if(|recovery| {
            recovery.finalization_count += u64::from(!is_stalled);
            recovery.finalization_count >= MIN_RECOVERY_FINALIZATION_COUNT
                && (backlog_count <= recovery.window || recovery.window >= estimate)
        });
    }

    pub(crate) fn get_estimate(&self) -> usize {
        self.estimate
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Returns the maximum transaction count of a proposal.
    pub(crate) fn get_block_limit(&self) -> usize {
        self.recovery.map_or(self.estimate, |recovery| recovery.window.min(self.estimate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a controller with a target of 600 ms and a chain limit of 150,000.
    fn create_capacity() -> Capacity {
        Capacity::new(&ChainParameters { slot_duration_ms: 1000, ..ChainParameters::new(0, 4) })
    }

    fn start_recovery(mut capacity: Capacity) -> Capacity {
        capacity.set_stalled(true);
        capacity.set_stalled(false);
        capacity
    }

    fn execute_block(capacity: &mut Capacity, transaction_count: usize, busy_ms: u64) -> usize {
        capacity.record_execution(transaction_count, busy_ms * 1000);
        capacity.get_block_limit()
    }

    #[test]
    fn limit_converges_to_the_measured_capacity_without_a_stall() {
        let mut capacity = create_capacity();
        for _ in 0..10 {
            let transaction_count = capacity.get_block_limit();
            capacity.record_execution(transaction_count, 20 * transaction_count as u64);
        }
        assert!((30_000..30_100).contains(&capacity.get_block_limit()), "{capacity:?}");
    }

    #[test]
    fn only_a_large_slow_block_lowers_the_limit_and_small_quick_ones_restore_it() {
        let mut capacity = create_capacity();
        assert_eq!(execute_block(&mut capacity, 0, 1), 150_000);
        assert_eq!(execute_block(&mut capacity, 2000, 5000), 150_000);
        assert_eq!(execute_block(&mut capacity, 20_000, 2400), 10_000);
        assert_eq!([(); 3].map(|()| execute_block(&mut capacity, 2000, 40)), [20_000, 30_000, 30_000]);
    }

    #[test]
    fn stall_starts_from_the_last_block_and_not_from_an_earlier_burst_or_recovery() {
        for mut capacity in [create_capacity(), start_recovery(create_capacity())] {
            execute_block(&mut capacity, 50_000, 100);
            execute_block(&mut capacity, 3000, 1);
            assert_eq!(start_recovery(capacity).get_block_limit(), 6000);
        }
    }

    #[test]
    fn window_grows_with_the_idle_time_of_the_ledger_and_less_during_the_stall() {
        let compute_limit = |busy_ms| execute_block(&mut start_recovery(create_capacity()), 8000, busy_ms);
        assert_eq!([0, 50, 384, 600].map(compute_limit), [16_000, 16_000, 10_000, 8000]);
        let mut capacity = create_capacity();
        capacity.set_stalled(true);
        assert_eq!(execute_block(&mut capacity, 8000, 50), 10_000);
    }

    #[test]
    fn recovery_lasts_as_long_as_the_backlog_and_for_at_least_six_finalizations() {
        let count_finalizations = |backlog_counts: Vec<usize>| {
            let mut capacity = start_recovery(create_capacity());
            let is_recovering = |backlog_count: &usize| {
                capacity.record_finalization(*backlog_count);
                capacity.is_recovering()
            };
            1 + backlog_counts.into_iter().take_while(is_recovering).count()
        };
        assert_eq!(count_finalizations(vec![4096; 100]), 6);
        assert_eq!(count_finalizations([[4097; 20], [0; 20]].concat()), 21);
    }
}
