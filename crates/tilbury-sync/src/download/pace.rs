//! Measures whether the downloads of blocks gain on the chain, across all syncs of one catch-up.
//!
//! The only holder of some blocks can serve them just fast enough for no timeout to expire.

use crate::requests::SILENCE_TIMEOUT_US;

/// Deficit from which the blocks count as stalled. It exceeds the time that one range of 64 blocks may take.
pub(super) const MAX_DEFICIT_US: u64 = 40_000_000;
/// Time after which the blocks count as stalled if each of its ranges has arrived slower than the chain grows. It is P4's
/// limit for a catch-up, which such a download can never meet.
const MAX_SLOW_DURATION_US: u64 = 60_000_000;
/// Time that a byte may take. Blocks that arrive at 8 Mbit/s never stall, because later ones may be smaller.
const ALLOWED_US_PER_BYTE: u64 = 1;
/// Time that a block may take, as a percentage of a slot.
const ALLOWED_SLOT_PERCENTAGE: u64 = 75;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pace {
    /// The time spent waiting for peers, minus the time that the verified blocks were allowed to take.
    deficit_us: u64,
    /// The time spent waiting for peers since the latest import.
    range_wait_us: u64,
    /// The time spent waiting for the latest consecutive ranges that took over a slot per block.
    slow_duration_us: u64,
    last_update_us: Option<u64>,
}

impl Pace {
    /// `was_waiting` tells whether the node has waited for peers since the last call. A pause counts as one timeout.
    pub(super) fn record_time(&mut self, now_us: u64, was_waiting: bool) {
        let elapsed_us = now_us - self.last_update_us.replace(now_us).unwrap_or(now_us);
        let wait_us = if was_waiting { elapsed_us.min(SILENCE_TIMEOUT_US) } else { 0 };
        self.deficit_us += wait_us;
        self.range_wait_us += wait_us;
    }

    /// Records the import of `block_count` blocks with `size` bytes.
    pub(super) fn record_blocks(&mut self, block_count: u64, size: u64, slot_duration_ms: u64) {
        let (slots_us, transfer_us) = (block_count * slot_duration_ms * 1000, size * ALLOWED_US_PER_BYTE);
        self.deficit_us = self.deficit_us.saturating_sub(transfer_us.max(slots_us * ALLOWED_SLOT_PERCENTAGE / 100));
        let wait_us = std::mem::take(&mut self.range_wait_us);
        self.slow_duration_us = if wait_us > transfer_us.max(slots_us) { self.slow_duration_us + wait_us } else { 0 };
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.deficit_us >= MAX_DEFICIT_US || self.slow_duration_us >= MAX_SLOW_DURATION_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether ranges of 10 blocks of 1 s and `size` bytes stall, if they take `durations_s`.
    fn check_ranges(durations_s: &[u64], size: u64) -> bool {
        let (mut pace, mut times_us) = (Pace::default(), (0..).step_by(1_000_000));
        pace.record_time(times_us.next().unwrap(), true);
        for duration_s in durations_s {
            times_us.by_ref().take(*duration_s as usize).for_each(|now_us| pace.record_time(now_us, true));
            pace.record_blocks(10, size, 1000);
        }
        pace.is_stalled()
    }

    #[test]
    fn ranges_that_are_slower_than_the_chain_stall_after_60_s() {
        assert_eq!([4, 5].map(|range_count| check_ranges(&vec![12; range_count], 0)), [false, true]);
    }

    #[test]
    fn pause_and_large_blocks_do_not_stall_a_download() {
        assert!(!check_ranges(&[35, 7, 7, 7, 7, 7], 0));
        assert!(!check_ranges(&[12; 10], 12_000_000));
    }
}
