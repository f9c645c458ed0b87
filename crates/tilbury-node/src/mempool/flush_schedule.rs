//! When the batcher sends a batch.
//!
//! A transaction needs only to reach the next proposer before the slot starts. Batches are therefore rare, and cheap to
//! verify, for most of a slot, and each interval is a quarter of the time that remains. If jitter or clock skew brings
//! the real deadline forward by `t`, batching adds at most `t / 3` to that, so the schedule needs no estimate of either.

/// Longest time between batches.
const MAX_INTERVAL_MS: u64 = 64;
/// Shortest time between batches.
const MIN_INTERVAL_MS: u64 = 3;

/// Returns the time from the batch at `now_ms` to the next one. `deadline_ms` is the last time at which a batch can
/// leave for the next block, or `None` if the proposer is not connected.
pub(super) fn compute_interval_ms(now_ms: u64, deadline_ms: Option<u64>) -> u64 {
    match deadline_ms {
        Some(deadline_ms) => (deadline_ms.saturating_sub(now_ms) / 4).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS),
        None => MAX_INTERVAL_MS / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_shrinks_towards_the_deadline() {
        let get_next_time = |time_ms: &u64| Some(time_ms + compute_interval_ms(*time_ms, Some(320)));
        let times: Vec<u64> = std::iter::successors(Some(0), get_next_time).take_while(|time| *time < 320).collect();
        assert_eq!(times, [0, 64, 128, 176, 212, 239, 259, 274, 285, 293, 299, 304, 308, 311, 314, 317]);
    }
}
