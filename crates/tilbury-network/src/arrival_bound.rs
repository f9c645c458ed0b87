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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first check after a pause from 1,000 to 3,400 ms that finds a silence above 3 s.
    fn find_timeout_ms(last_read_ms: u64) -> Option<u64> {
        let start_time = Instant::now();
        let to_time = |time_ms| start_time + Duration::from_millis(time_ms);
        let mut bound = ArrivalBound::new(start_time);
        (0..=1000).step_by(100).chain((3400..10_000).step_by(100)).find(|time_ms| {
            bound.record_check(to_time(last_read_ms.min(*time_ms)), to_time(*time_ms)) > Duration::from_secs(3)
        })
    }

    #[test]
    fn frames_that_were_buffered_during_a_pause_do_not_prolong_a_session() {
        // The backlog is read before or after the first check.
        assert_eq!([3399, 3450].map(find_timeout_ms), [Some(4000), Some(4100)]);
        assert_eq!([3750, 10_000].map(find_timeout_ms), [Some(6700), None]);
    }
}
