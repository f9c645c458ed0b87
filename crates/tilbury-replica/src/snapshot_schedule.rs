//! Decides when a snapshot is due. A node writes one at a time.
//!
//! A restart executes every block since the last snapshot. So one is due after a number of blocks, or earlier once the
//! log has grown by the size of the last snapshot. The second rule writes no more bytes than the log does.

use tilbury_types::Height;

/// Least growth of the log that causes a snapshot. A restart executes its 750,000 transfers in about 2 s.
const MIN_LOG_GROWTH_BYTES: u64 = 128 << 20;
/// Least number of blocks between snapshots that the log's growth causes. It bounds their cost at full blocks.
const MIN_EARLY_INTERVAL_BLOCKS: u64 = 128;

pub(crate) struct SnapshotSchedule {
    interval_blocks: u64,
    /// Shifts and shortens this node's intervals, so that the nodes of a network do not all write at once.
    random_value: u64,
    last_height: Height,
    last_size: u64,
    log_growth_bytes: u64,
    is_writing: bool,
}

impl SnapshotSchedule {
    pub(crate) fn new(interval_blocks: u64, random_value: u64, last_height: Height) -> Self {
        Self { interval_blocks, random_value, last_height, last_size: 0, log_growth_bytes: 0, is_writing: false }
    }

    pub(crate) fn record_log_growth(&mut self, size: u64) {
        self.log_growth_bytes += size;
    }

    /// Returns whether to take a snapshot now that `height` is final. If so, [`Self::end_write`] must follow.
    pub(crate) fn start_write_if_due(&mut self, height: Height) -> bool {
        let get_period = |height: Height| (height.0 + self.random_value % self.interval_blocks) / self.interval_blocks;
        let shorten_limit = |limit: u64| limit - limit * (self.random_value % 256) / 512;
        let has_log_grown = self.log_growth_bytes >= shorten_limit(MIN_LOG_GROWTH_BYTES).max(self.last_size)
            && height.0 >= self.last_height.0 + shorten_limit(MIN_EARLY_INTERVAL_BLOCKS);
        let is_due = !self.is_writing && (has_log_grown || get_period(height) > get_period(self.last_height));
        if is_due {
            (self.last_height, self.log_growth_bytes, self.is_writing) = (height, 0, true);
        }
        is_due
    }

    pub(crate) fn end_write(&mut self, size: u64) {
        (self.last_size, self.is_writing) = (size, false);
    }

    /// Records that sync has stored a downloaded snapshot at `height`.
    pub(crate) fn record_download(&mut self, height: Height) {
        (self.last_height, self.log_growth_bytes) = (height, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_is_due_once_per_interval_and_never_during_a_write() {
        let mut schedule = SnapshotSchedule::new(10, 13, Height(0));
        assert_eq!(Vec::from_iter((1..30).filter(|height| schedule.start_write_if_due(Height(*height)))), [7]);
        schedule.end_write(0);
        assert!(schedule.start_write_if_due(Height(30)));
        schedule.end_write(0);
        assert_eq!((31..50).find(|height| schedule.start_write_if_due(Height(*height))), Some(37));
    }

    #[test]
    fn growth_of_the_log_causes_a_snapshot_that_is_no_larger_than_that_growth() {
        let list_heights = |block_size: u64, snapshot_size: u64| {
            let mut schedule = SnapshotSchedule::new(1000, 0, Height(0));
            let is_due = |height: &u64| {
                schedule.record_log_growth(block_size);
                schedule.start_write_if_due(Height(*height)).then(|| schedule.end_write(snapshot_size)).is_some()
            };
            Vec::from_iter((1..=1000).filter(is_due).take(3))
        };
        assert_eq!(list_heights(1 << 10, 0), [1000]);
        assert_eq!(list_heights(512 << 10, 0), [256, 512, 768]);
        assert_eq!(list_heights(1 << 20, 600 << 20), [128, 728, 1000]);
        assert_eq!(list_heights(1 << 30, 0), [128, 256, 384]);
    }
}
