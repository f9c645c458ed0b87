//! Decides when a snapshot is due. A node writes one at a time.

use tilbury_types::Height;

pub(crate) struct SnapshotSchedule {
    interval_blocks: u64,
    /// Shifts this node's snapshot heights, so that the nodes of a network do not all write at once.
    height_offset: u64,
    last_height: Height,
    is_writing: bool,
}

impl SnapshotSchedule {
    pub(crate) fn new(interval_blocks: u64, random_value: u64, last_height: Height) -> Self {
        Self { interval_blocks, height_offset: random_value % interval_blocks, last_height, is_writing: false }
    }

    /// Returns whether to take a snapshot now that `height` is final. If so, [`Self::end_write`] must follow.
    pub(crate) fn start_write_if_due(&mut self, height: Height) -> bool {
        let get_period = |height: Height| (height.0 + self.height_offset) / self.interval_blocks;
        let is_due = !self.is_writing && get_period(height) > get_period(self.last_height);
        if is_due {
            (self.last_height, self.is_writing) = (height, true);
        }
        is_due
    }

    pub(crate) fn end_write(&mut self) {
        self.is_writing = false;
    }

    /// Records that sync has stored a downloaded snapshot at `height`.
    pub(crate) fn record_download(&mut self, height: Height) {
        self.last_height = height;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_is_due_once_per_interval_and_never_during_a_write() {
        let mut schedule = SnapshotSchedule::new(10, 13, Height(0));
        assert_eq!(Vec::from_iter((1..30).filter(|height| schedule.start_write_if_due(Height(*height)))), [7]);
        schedule.end_write();
        assert!(schedule.start_write_if_due(Height(30)));
        schedule.end_write();
        assert_eq!((31..50).find(|height| schedule.start_write_if_due(Height(*height))), Some(37));
    }
}
