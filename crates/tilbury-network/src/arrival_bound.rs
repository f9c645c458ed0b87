//! Dates what a process reads. After a pause, its socket buffers hold frames of a link that may have failed since.

use std::time::Duration;

use tokio::time::Instant;

/// The earliest time at which a peer's latest frame can have arrived.
///
/// The sockets are drained between two periodic checks. So a frame that is read after one check has arrived after the
/// check before it.
#[derive(Debug)]
pub(crate) struct ArrivalBound {
    /// The last two checks, the latest last.
    check_times: [Instant; 2],
    arrival_time: Instant,
}

impl ArrivalBound {
    pub(crate) fn new(start_time: Instant) -> Self {
        Self { check_times: [start_time; 2], arrival_time: start_time }
    }

    /// Records a check at `now`, when the latest frame was read at `read_time`. Returns the longest possible silence.
    pub(crate) fn record_check(&mut self, read_time: Instant, now: Instant) -> Duration {
        let [earlier_time, latest_time] = self.check_times;
        if read_time >= latest_time {
            self.arrival_time = earlier_time;
        }
        self.check_times = [latest_time, now];
        now - self.arrival_time
    }
}
