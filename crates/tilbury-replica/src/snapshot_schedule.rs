//! Decides which states become snapshots, and when they are written. A node writes one at a time.
//!
//! A peer that downloads a snapshot then executes every block since. So one is due at each multiple of the interval, and also at every 125th
//! block after it once the log has grown by the size of the last snapshot. The second rule writes no more bytes than the log does.
//!
//! Both rules depend only on the chain, so nodes hold the same snapshots, and a peer can download one from all of them. Each node
//! delays the write by its own number of blocks, so that they do not all write at once.

use std::collections::VecDeque;

use tilbury_types::Height;

use crate::delta_schedule::{DeltaBase, DeltaSchedule};

/// Least growth of the log that causes a snapshot. A peer executes its 750,000 transfers in about 2 s.
const MIN_LOG_GROWTH_BYTES: u64 = 128 << 20;
/// Distance of the heights at which the log's growth can cause a snapshot. It bounds their cost at full blocks.
const EARLY_INTERVAL_BLOCKS: u64 = 125;

/// `S` is the state at one height.
pub(crate) struct SnapshotSchedule<S> {
    interval_blocks: u64,
    write_delay_blocks: u64,
    last_height: Height,
    last_size: u64,
    log_growth_bytes: u64,
    /// The height and the size of each final block whose state the ledger has not reported yet.
    new_blocks: VecDeque<(Height, u64)>,
    finalized_height: Height,
    /// The state at `last_height`, until its write starts.
    waiting_state: Option<S>,
    is_writing: bool,
    /// Whether the next final block gets a snapshot, whatever its height and without a delay.
    is_overdue: bool,
    pub(crate) deltas: DeltaSchedule<S>,
}

impl<S: Clone> SnapshotSchedule<S> {
    pub(crate) fn new(interval_blocks: u64, random_value: u64, last_height: Height) -> Self {
        Self {
            interval_blocks,
            write_delay_blocks: random_value % (interval_blocks / 8).clamp(1, EARLY_INTERVAL_BLOCKS / 2),
            last_height,
            last_size: 0,
            log_growth_bytes: 0,
            new_blocks: VecDeque::new(),
            finalized_height: last_height,
            waiting_state: None,
            is_writing: false,
            is_overdue: false,
            deltas: DeltaSchedule::new(interval_blocks, None),
        }
    }

    /// Continues from a stored snapshot of `last_size` bytes, and from the state of its last delta.
    pub(crate) fn with_stored_state(self, last_size: u64, is_overdue: bool, delta_base: Option<DeltaBase<S>>) -> Self {
        Self { last_size, is_overdue, deltas: DeltaSchedule::new(self.interval_blocks, delta_base), ..self }
    }

    /// Records that the final block at `height` adds `size` bytes to the log.
    pub(crate) fn record_block(&mut self, height: Height, size: u64) {
        self.new_blocks.push_back((height, size));
    }

    /// Records that the ledger has finalized `finalized_height`. `take_state` returns the state at a height of that finalization.
    pub(crate) fn record_states(&mut self, finalized_height: Height, take_state: impl Fn(Height) -> Option<S>) {
        self.finalized_height = finalized_height;
        while let Some((height, size)) = self.new_blocks.pop_front_if(|(height, _)| *height <= finalized_height) {
            self.log_growth_bytes += size;
            if let Some(state) = self.is_due(height).then(|| take_state(height)).flatten() {
                (self.last_height, self.log_growth_bytes, self.waiting_state) = (height, 0, Some(state));
            }
            self.deltas.record_block(size, self.last_height == height, || take_state(height));
        }
    }

    /// A node that stopped before it wrote the snapshot of a multiple takes the next height instead.
    fn is_due(&self, height: Height) -> bool {
        let has_log_grown = self.log_growth_bytes >= MIN_LOG_GROWTH_BYTES.max(self.last_size);
        (self.is_overdue && self.waiting_state.is_none())
            || height.0 / self.interval_blocks > self.last_height.0 / self.interval_blocks
            || (has_log_grown && (height.0 % self.interval_blocks).is_multiple_of(EARLY_INTERVAL_BLOCKS))
    }

    /// Returns the state to write now. If there is one, [`Self::end_write`] must follow.
    pub(crate) fn start_write(&mut self) -> Option<S> {
        let is_ready = !self.is_writing
            && (self.is_overdue || self.finalized_height.0 >= self.last_height.0 + self.write_delay_blocks);
        self.waiting_state.take_if(|_| is_ready).inspect(|_| (self.is_writing, self.is_overdue) = (true, false))
    }

    pub(crate) fn end_write(&mut self, size: u64) {
        (self.last_size, self.is_writing) = (size, false);
    }

    /// Records that sync has stored a downloaded snapshot of `state` at `height`.
    pub(crate) fn record_download(&mut self, height: Height, state: Option<S>) {
        (self.last_height, self.log_growth_bytes) = (height, 0);
        self.new_blocks.clear();
        self.waiting_state = None;
        self.deltas.restart_from(state);
    }

    /// Drops the states that are not being written, so that the ledger can free its accounts.
    pub(crate) fn release_state(&mut self) {
        self.deltas.restart_from(None);
        self.waiting_state = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finalizes `step` blocks at a time up to height 1,100. Returns the height of each snapshot and that of its write.
    fn list_writes(
        mut schedule: SnapshotSchedule<Height>,
        step: u64,
        block_size: u64,
        snapshot_size: u64,
    ) -> Vec<(u64, u64)> {
        let finalize_blocks = |last_height: u64| {
            (last_height + 1 - step..=last_height).for_each(|height| schedule.record_block(Height(height), block_size));
            schedule.record_states(Height(last_height), Some);
            schedule.start_write().inspect(|_| schedule.end_write(snapshot_size)).map(|height| (height.0, last_height))
        };
        (step..=1100).step_by(step as usize).filter_map(finalize_blocks).take(3).collect()
    }

    #[test]
    fn nodes_write_the_same_heights_at_different_times() {
        let list_writes =
            |random_value, step| list_writes(SnapshotSchedule::new(400, random_value, Height(0)), step, 0, 0);
        assert_eq!(list_writes(0, 1), [(400, 400), (800, 800)]);
        assert_eq!(list_writes(13, 1), [(400, 413), (800, 813)]);
        assert_eq!(list_writes(0, 7), [(400, 406), (800, 805)]);
    }

    #[test]
    fn newest_due_state_waits_for_the_end_of_a_write() {
        let mut schedule = SnapshotSchedule::new(10, 0, Height(0));
        let finalize_block = |height| {
            schedule.record_block(Height(height), 0);
            schedule.record_states(Height(height), Some);
            schedule.start_write()
        };
        assert_eq!(Vec::from_iter((1..35).filter_map(finalize_block)), [Height(10)]);
        schedule.end_write(0);
        assert_eq!(schedule.start_write(), Some(Height(30)));
    }

    #[test]
    fn node_that_missed_a_multiple_takes_the_next_height() {
        let mut schedule = SnapshotSchedule::new(10, 0, Height(10));
        schedule.record_block(Height(23), 0);
        schedule.record_states(Height(23), Some);
        assert_eq!(schedule.start_write(), Some(Height(23)));
    }

    #[test]
    fn snapshot_of_an_earlier_format_is_replaced_once_at_the_next_block() {
        let schedule = SnapshotSchedule::new(1000, 9, Height(0)).with_stored_state(0, true, None);
        assert_eq!(list_writes(schedule, 1, 0, 0), [(1, 1), (1000, 1009)]);
    }

    #[test]
    fn growth_of_the_log_causes_a_snapshot_that_is_no_larger_than_that_growth() {
        let list_heights = |block_size: u64, snapshot_size: u64| {
            let writes = list_writes(SnapshotSchedule::new(1000, 9, Height(0)), 3, block_size, snapshot_size);
            Vec::from_iter(writes.into_iter().map(|(height, _)| height))
        };
        assert_eq!(list_heights(1 << 10, 0), [1000]);
        assert_eq!(list_heights(512 << 10, 0), [375, 750, 1000]);
        assert_eq!(list_heights(2 << 20, 1000 << 20), [125, 625, 1000]);
        assert_eq!(list_heights(1 << 30, 0), [125, 250, 375]);
    }
}
