//! When a gateway sends a batch.
//!
//! A transaction needs only to reach the next proposer before the slot starts. Batches are therefore rare, and cheap to
//! verify, for most of a slot, and each interval is a quarter of the time that remains. If jitter or clock skew brings
//! the real deadline forward by `t`, batching adds at most `t / 3` to that, so the schedule needs no estimate of either.

/// Longest time between batches.
const MAX_INTERVAL_MS: u64 = 64;
/// Shortest time between batches.
const MIN_INTERVAL_MS: u64 = 3;

/// The deadlines around the current time.
#[derive(Debug, Default)]
pub(super) struct FlushSchedule {
    passed_deadline_ms: u64,
    next_deadline_ms: Option<u64>,
}

impl FlushSchedule {
    /// Returns the time from the batch at `now_ms` to the next one. `deadline_ms` is the last time at which a batch can
    /// leave for the next block, or `None` if no proposer is connected.
    pub(super) fn compute_interval_ms(&mut self, now_ms: u64, deadline_ms: Option<u64>) -> u64 {
        let previous_deadline_ms = std::mem::replace(&mut self.next_deadline_ms, deadline_ms);
        self.passed_deadline_ms =
            previous_deadline_ms.filter(|time_ms| *time_ms <= now_ms).unwrap_or(self.passed_deadline_ms);
        let remaining_ms = deadline_ms.map_or(MAX_INTERVAL_MS, |deadline_ms| deadline_ms.saturating_sub(now_ms));
        // The real deadline can also be later than the estimate, so the interval grows gradually after it.
        (remaining_ms / 4).min(now_ms.saturating_sub(self.passed_deadline_ms)).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_is_shortest_around_the_deadline() {
        let mut schedule = FlushSchedule::default();
        let get_next_time = |time_ms: &u64| {
            Some(time_ms + schedule.compute_interval_ms(*time_ms, Some(if *time_ms < 1320 { 1320 } else { 2070 })))
        };
        let times = std::iter::successors(Some(1000), get_next_time).take_while(|time_ms| *time_ms < 1500);
        let expected = [
            0, 64, 128, 176, 212, 239, 259, 274, 285, 293, 299, 304, 308, 311, 314, 317, 320, 323, 326, 332, 344, 368,
            416, 480,
        ];
        assert_eq!(times.map(|time_ms| time_ms - 1000).collect::<Vec<_>>(), expected);
    }
}
