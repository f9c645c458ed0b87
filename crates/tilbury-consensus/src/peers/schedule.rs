//! When a node sends its status: once per interval, and at once when its rank changes or another seat is late.

use crate::timing::Timeouts;

#[derive(Debug)]
pub(crate) struct StatusSchedule {
    interval_us: u64,
    next_interval_us: u64,
    /// Whether the last status said that the node signs, and that it yields.
    sent_flags: (bool, bool),
    late_seat_count: usize,
}

impl StatusSchedule {
    pub(crate) fn new(timeouts: Timeouts) -> Self {
        Self {
            interval_us: timeouts.status_interval_us,
            next_interval_us: 0,
            sent_flags: (false, false),
            late_seat_count: 0,
        }
    }

    pub(crate) fn get_next_deadline_us(&self) -> u64 {
        self.next_interval_us
    }

    /// Starts the next interval if the current one is over. Returns whether it was.
    pub(crate) fn start_interval(&mut self, now_us: u64) -> bool {
        let is_over = now_us >= self.next_interval_us;
        if is_over {
            self.next_interval_us = now_us + self.interval_us;
        }
        is_over
    }

    /// Records the flags of the next status. Returns whether they differ from those of the last one.
    pub(crate) fn record_flags(&mut self, is_signing: bool, is_yielding: bool) -> bool {
        std::mem::replace(&mut self.sent_flags, (is_signing, is_yielding)) != self.sent_flags
    }

    /// Records the length of the late list. Returns whether it has grown.
    pub(crate) fn record_late_seat_count(&mut self, count: usize) -> bool {
        std::mem::replace(&mut self.late_seat_count, count) < count
    }
}
