//! When a node sends its status: once per interval, and at once when its rank changes or another seat is late.

use crate::timing::Timeouts;

#[derive(Debug)]
pub(crate) struct StatusSchedule {
    timeouts: Timeouts,
    next_interval_us: u64,
    /// Whether the last status said that the node signs, and that it yields.
    sent_flags: (bool, bool),
    late_seat_count: usize,
    skipped_until_us: u64,
}

impl StatusSchedule {
    pub(crate) fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, next_interval_us: 0, sent_flags: (false, false), late_seat_count: 0, skipped_until_us: 0 }
    }

    pub(crate) fn get_next_deadline_us(&self) -> u64 {
        self.next_interval_us
    }

    /// Starts the next interval if the current one is over. Returns whether it was.
    pub(crate) fn start_interval(&mut self, now_us: u64) -> bool {
        let is_over = now_us >= self.next_interval_us;
        if is_over {
            self.next_interval_us = now_us + self.timeouts.status_interval_us;
        }
        is_over
    }

    /// Records the flags of the next status. Returns whether they differ from those of the last one.
    pub(crate) fn record_flags(&mut self, is_signing: bool, is_yielding: bool) -> bool {
        std::mem::replace(&mut self.sent_flags, (is_signing, is_yielding)) != self.sent_flags
    }

    /// Returns whether the last status said that the node signs.
    pub(crate) fn has_announced_signing(&self) -> bool {
        self.sent_flags.0
    }

    /// Records that no status before `now_us` says that the node signs, and whether another seat proposes instead.
    pub(crate) fn record_silence(&mut self, now_us: u64, has_backup: bool) {
        self.skipped_until_us = if has_backup { now_us + self.timeouts.rank_us } else { 0 };
    }

    /// Returns the time at which the status that ends the node's silence has reached its backup, or 0 without a backup.
    pub(crate) fn get_skipped_until_us(&self) -> u64 {
        self.skipped_until_us
    }

    /// Records the length of the late list. Returns whether it has grown.
    pub(crate) fn record_late_seat_count(&mut self, count: usize) -> bool {
        std::mem::replace(&mut self.late_seat_count, count) < count
    }
}
