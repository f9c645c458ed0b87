//! When a gateway sends a batch.
//!
//! A transaction needs only to reach the next proposer before the slot starts. Batches are therefore rare, and cheap to
//! verify, for most of a slot, and each interval is a quarter of the time that remains. If jitter or clock skew brings
//! the real deadline forward by `t`, batching adds at most `t / 3` to that, so the schedule needs no estimate of either.
//!
//! A block names a limited number of batches. If that schedule exceeds a gateway's share of them, the gateway has only
//! that many flush times per slot, whose distances from the deadline form a geometric series.

use tilbury_types::MAX_BLOCK_BATCH_COUNT;

/// Number of flushes per slot of all gateways. The rest of a block is for flushes of several batches, and for a backlog.
const TOTAL_FLUSH_COUNT: usize = MAX_BLOCK_BATCH_COUNT / 8 * 5;
/// Number of flushes that the intervals below [`MAX_INTERVAL_MS`] add to a slot.
const SHORT_INTERVAL_COUNT: u64 = 14;
/// The distance from the deadline to which the geometric series converges.
const MIN_LEAD_MS: f64 = 10.0;
/// Longest time between batches.
const MAX_INTERVAL_MS: u64 = 64;
/// Shortest time between batches.
const MIN_INTERVAL_MS: u64 = 3;

/// A gateway's share of the batches of a block.
#[derive(Clone, Copy, Debug)]
pub(super) struct BatchShare {
    slot_ms: u64,
    flush_count: u64,
}

impl BatchShare {
    pub(super) fn new(slot_ms: u64, gateway_count: usize) -> Self {
        Self { slot_ms, flush_count: (TOTAL_FLUSH_COUNT / gateway_count).max(1) as u64 }
    }

    /// Returns the time to the next flush, `remaining_ms` before a deadline, or `None` if the share is no limit.
    fn find_interval_ms(self, remaining_ms: u64) -> Option<u64> {
        if self.flush_count >= self.slot_ms / MAX_INTERVAL_MS + SHORT_INTERVAL_COUNT {
            return None;
        }
        let compute_lead_ms = |index: u64| {
            let exponent = (index as f64 + 0.5) / self.flush_count as f64;
            (MIN_LEAD_MS * (self.slot_ms as f64 / MIN_LEAD_MS).powf(exponent)) as u64
        };
        let next_lead_ms = (0..self.flush_count).rev().map(compute_lead_ms).find(|lead_ms| *lead_ms < remaining_ms);
        Some(match next_lead_ms {
            Some(lead_ms) => remaining_ms - lead_ms,
            None => remaining_ms + self.slot_ms - compute_lead_ms(self.flush_count - 1),
        })
    }
}

/// The deadlines around the current time.
#[derive(Debug, Default)]
pub(super) struct FlushSchedule {
    passed_deadline_ms: u64,
    next_deadline_ms: Option<u64>,
}

impl FlushSchedule {
    /// Returns the time from the batch at `now_ms` to the next one. `deadline_ms` is the last time at which a batch can
    /// leave for the next block, or `None` if no proposer is connected.
    pub(super) fn compute_interval_ms(&mut self, now_ms: u64, deadline_ms: Option<u64>, share: BatchShare) -> u64 {
        let previous_deadline_ms = std::mem::replace(&mut self.next_deadline_ms, deadline_ms);
        self.passed_deadline_ms =
            previous_deadline_ms.filter(|time_ms| *time_ms <= now_ms).unwrap_or(self.passed_deadline_ms);
        let remaining_ms = deadline_ms.map_or(MAX_INTERVAL_MS, |deadline_ms| deadline_ms.saturating_sub(now_ms));
        // The real deadline can also be later than the estimate, so the interval grows gradually after it.
        let interval_ms = (remaining_ms / 4).min(now_ms.saturating_sub(self.passed_deadline_ms)).min(MAX_INTERVAL_MS);
        let slot_remaining_ms = deadline_ms.map_or(share.slot_ms - now_ms % share.slot_ms, |_| remaining_ms);
        share.find_interval_ms(slot_remaining_ms).unwrap_or(interval_ms).max(MIN_INTERVAL_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_is_shortest_around_the_deadline() {
        let mut schedule = FlushSchedule::default();
        let get_next_time = |time_ms: &u64| {
            Some(
                time_ms
                    + schedule.compute_interval_ms(
                        *time_ms,
                        Some(if *time_ms < 1320 { 1320 } else { 2070 }),
                        BatchShare::new(750, 20),
                    ),
            )
        };
        let times = std::iter::successors(Some(1000), get_next_time).take_while(|time_ms| *time_ms < 1500);
        let expected = [
            0, 64, 128, 176, 212, 239, 259, 274, 285, 293, 299, 304, 308, 311, 314, 317, 320, 323, 326, 332, 344, 368,
            416, 480,
        ];
        assert_eq!(times.map(|time_ms| time_ms - 1000).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn flushes_of_all_gateways_fit_a_block_and_one_is_near_the_deadline() {
        for (slot_ms, gateway_count) in [(750, 50), (750, 90), (750, 200), (750, 1000), (8000, 24), (250, 200)] {
            let (mut schedule, share) = (FlushSchedule::default(), BatchShare::new(slot_ms, gateway_count));
            let get_next_time = |time_ms: &u64| {
                Some(time_ms + schedule.compute_interval_ms(*time_ms, Some((time_ms / slot_ms + 1) * slot_ms), share))
            };
            let times_ms = std::iter::successors(Some(0), get_next_time).take_while(|time_ms| *time_ms < 2 * slot_ms);
            let times_ms = Vec::from_iter(times_ms.filter(|time_ms| *time_ms >= slot_ms));
            assert!(times_ms.len() * gateway_count <= MAX_BLOCK_BATCH_COUNT * 3 / 4, "{gateway_count}: {times_ms:?}");
            assert!(times_ms.last() >= Some(&(2 * slot_ms - 90)), "{gateway_count}: {times_ms:?}");
        }
    }
}
