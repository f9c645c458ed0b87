//! Measures whether the downloads of blocks gain on the chain, across all syncs of one catch-up.
//!
//! The only holder of some blocks can serve them just fast enough for no timeout to expire.

use crate::requests::SILENCE_TIMEOUT_US;

/// Deficit from which the blocks count as stalled. It exceeds the time that one range of 64 blocks may take.
pub(super) const MAX_DEFICIT_US: u64 = 40_000_000;
/// Time that a byte may take. Blocks that arrive at 8 Mbit/s never stall, because later ones may be smaller.
const ALLOWED_US_PER_BYTE: u64 = 1;
/// Time that a block may take, as a percentage of a slot.
const ALLOWED_SLOT_PERCENTAGE: u64 = 75;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pace {
    /// The time spent waiting for peers, minus the time that the verified blocks were allowed to take.
    deficit_us: u64,
    last_update_us: Option<u64>,
}

impl Pace {
    /// `was_waiting` tells whether the node has waited for peers since the last call. A pause counts as one timeout.
    pub(super) fn record_time(&mut self, now_us: u64, was_waiting: bool) {
        let elapsed_us = now_us - self.last_update_us.replace(now_us).unwrap_or(now_us);
        self.deficit_us += if was_waiting { elapsed_us.min(SILENCE_TIMEOUT_US) } else { 0 };
    }

    /// Records the import of `block_count` blocks with `size` bytes.
    pub(super) fn record_blocks(&mut self, block_count: u64, size: u64, slot_duration_ms: u64) {
        let allowed_us = block_count * slot_duration_ms * 1000 * ALLOWED_SLOT_PERCENTAGE / 100;
        self.deficit_us = self.deficit_us.saturating_sub(allowed_us.max(size * ALLOWED_US_PER_BYTE));
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.deficit_us >= MAX_DEFICIT_US
    }
}
