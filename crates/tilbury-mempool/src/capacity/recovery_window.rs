//! The limit of a block's weight from the start of a stall until blocks have grown back to the capacity.
//!
//! A stall is to the chain what a timeout is to TCP: its cause may be the load, and its backlog arrives at once. So the
//! window restarts from the last block. Each block then scales it by the ratio of its target delay to its measured one.

use super::MIN_BLOCK_LIMIT;

/// The lowest weight from which a recovery starts: two full batches of a gateway.
const MIN_INITIAL_WEIGHT: usize = 1024;
/// The weight that any links carry in time.
const MIN_WEIGHT: usize = 64;
/// Maximum factor by which one block raises or lowers the window.
const MAX_FACTOR: f64 = 2.0;
/// A block is late if it waits for its batches for more than a slot divided by this.
const TARGET_WAIT_DIVISOR: u64 = 3;
/// Number of consecutive late blocks, or of proposals in a stall, that need no explanation. One late block may be its
/// proposer's fault, and a stall normally ends with its second proposal.
const MAX_USUAL_LATE_BLOCK_COUNT: u32 = 1;
const MAX_USUAL_STALLED_PROPOSAL_COUNT: u32 = 2;

#[derive(Debug)]
pub(super) struct RecoveryWindow {
    slot_us: u64,
    /// It is `None` outside a recovery.
    weight: Option<usize>,
    late_block_count: u32,
    is_stalled: bool,
    /// Number of slots with a proposal since the current stall began.
    stalled_proposal_count: u32,
    /// Whether a block has become final since the last one was executed.
    has_finalization: bool,
}

impl RecoveryWindow {
    pub(super) fn new(slot_us: u64) -> Self {
        Self {
            slot_us,
            weight: None,
            late_block_count: 0,
            is_stalled: false,
            stalled_proposal_count: 0,
            has_finalization: false,
        }
    }

    pub(super) fn get_weight(&self) -> Option<usize> {
        self.weight
    }

    /// Returns whether the last blocks were late, or have failed to end a stall.
    pub(super) fn are_blocks_late(&self) -> bool {
        self.late_block_count > MAX_USUAL_LATE_BLOCK_COUNT
            || self.stalled_proposal_count > MAX_USUAL_STALLED_PROPOSAL_COUNT
    }

    /// Restarts the window from `last_block_weight` at the start of a stall. A lower window of an earlier stall stays.
    pub(super) fn set_stalled(&mut self, is_stalled: bool, last_block_weight: usize) {
        if is_stalled && !self.is_stalled {
            self.weight = Some(last_block_weight.max(MIN_INITIAL_WEIGHT).min(self.weight.unwrap_or(usize::MAX)));
        }
        self.is_stalled = is_stalled;
    }

    /// Must be called for the first block of each slot. A block whose batches never arrive has no measured delay, so each
    /// proposal that fails to end the stall halves the window.
    pub(super) fn record_proposal(&mut self) {
        self.stalled_proposal_count += u32::from(self.is_stalled);
        if self.is_stalled && self.are_blocks_late() {
            self.weight = self.weight.map(|weight| (weight / 2).clamp(MIN_WEIGHT, MIN_BLOCK_LIMIT));
        }
    }

    pub(super) fn record_finalization(&mut self) {
        self.stalled_proposal_count = 0;
        self.has_finalization = true;
    }

    /// Records that a block of `block_weight` waited `wait_us` for its batches, and kept the ledger busy for `busy_us`. The recovery ends
    /// once the window reaches `capacity`.
    pub(super) fn record_block(&mut self, block_weight: usize, wait_us: u64, busy_us: u64, capacity: usize) {
        let target_wait_us = self.slot_us / TARGET_WAIT_DIVISOR;
        self.late_block_count = if wait_us > target_wait_us { self.late_block_count + 1 } else { 0 };
        let delay_ratio = (wait_us as f64 / target_wait_us as f64).max(busy_us as f64 / self.slot_us as f64);
        // A block that is timely here proves nothing about the other nodes' links, so growth needs a finalization too.
        let has_progress = std::mem::take(&mut self.has_finalization) || !self.is_stalled;
        let min_ratio = if has_progress { 1.0 / MAX_FACTOR } else { 1.0 };
        // A stall can be this node's alone. The others' blocks then show what the chain carries.
        let proven_weight = if has_progress { block_weight } else { 0 };
        let scale_weight =
            |weight: usize| (weight.max(proven_weight) as f64 / delay_ratio.clamp(min_ratio, MAX_FACTOR)) as usize;
        self.weight = self.weight.map(|weight| scale_weight(weight).max(MIN_WEIGHT));
        self.weight.take_if(|weight| *weight >= capacity && !self.is_stalled);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 50_000;

    fn start_stall(last_block_weight: usize) -> RecoveryWindow {
        let mut window = RecoveryWindow::new(750_000);
        window.set_stalled(true, last_block_weight);
        window
    }

    fn record_block(window: &mut RecoveryWindow, (wait_ms, busy_ms): (u64, u64)) -> Option<usize> {
        window.record_block(0, 1000 * wait_ms, 1000 * busy_ms, CAPACITY);
        window.get_weight()
    }

    #[test]
    fn window_follows_the_longer_of_both_delays_until_it_reaches_the_capacity() {
        let mut window = start_stall(8000);
        window.set_stalled(false, 8000);
        let delays_ms = [(0, 0), (500, 0), (125, 600), (0, 5000), (0, 0), (0, 0), (0, 0), (0, 0), (5000, 0)];
        let weights = delays_ms.map(|delays_ms| record_block(&mut window, delays_ms).unwrap_or(CAPACITY));
        assert_eq!(weights, [16_000, 8000, 10_000, 5000, 10_000, 20_000, 40_000, CAPACITY, CAPACITY]);
    }

    #[test]
    fn window_grows_during_a_stall_only_once_per_finalization() {
        let mut window = start_stall(4096);
        assert_eq!([(0, 0), (500, 0)].map(|delays_ms| record_block(&mut window, delays_ms)), [Some(4096), Some(2048)]);
        window.record_finalization();
        assert_eq!([(0, 0); 2].map(|delays_ms| record_block(&mut window, delays_ms)), [Some(4096); 2]);
    }

    #[test]
    fn node_that_has_stalled_alone_follows_the_blocks_of_the_others() {
        let mut window = start_stall(0);
        window.record_block(20_000, 0, 0, CAPACITY);
        assert_eq!(window.get_weight(), Some(MIN_INITIAL_WEIGHT));
        window.record_finalization();
        window.record_block(20_000, 0, 0, CAPACITY);
        assert_eq!(window.get_weight(), Some(40_000));
    }

    #[test]
    fn proposals_that_do_not_end_a_stall_are_halved_and_the_next_stall_starts_from_there() {
        let mut window = start_stall(100_000);
        let propose_block = |()| {
            window.record_proposal();
            window.get_weight().unwrap()
        };
        assert_eq!([(); 10].map(propose_block), [100_000, 100_000, 4096, 2048, 1024, 512, 256, 128, 64, 64]);
        assert!(window.are_blocks_late());
        window.record_finalization();
        [false, true].into_iter().for_each(|is_stalled| window.set_stalled(is_stalled, 64));
        assert_eq!((window.get_weight(), window.are_blocks_late()), (Some(64), false));
    }
}
