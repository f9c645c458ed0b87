//! How the shards' indexes grow, and their undo logs shrink.

use std::collections::VecDeque;

use super::path::SHARD_COUNT;

/// Returns the capacity that the index of a shard of `length` accounts adds when it is full: 6 to 19%.
///
/// Shards grow at the same rate, so equal margins would make one block rebuild all of them.
pub(super) fn compute_margin(shard_index: usize, length: usize) -> usize {
    length * (SHARD_COUNT / 2 + shard_index) / (8 * SHARD_COUNT)
}

/// Drops the first `count` entries of an undo log, and frees the memory that a long-lived version made it take.
pub(super) fn drop_oldest<T>(undo_log: &mut VecDeque<T>, count: u64) {
    undo_log.drain(..count as usize);
    if undo_log.capacity() > 8 * undo_log.len() + 1024 {
        undo_log.shrink_to(2 * undo_log.len());
    }
}
