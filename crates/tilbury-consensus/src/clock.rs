//! The slot clock: the monotonic clock plus the median of its recent offsets from the wall clock.
//!
//! The clock follows a step only once 61 consecutive samples show it, so a step of less than 60 s has no effect. In the
//! first minute the median alone moves it backward, because the clock may have been ahead at the start.

use std::collections::VecDeque;

use tilbury_types::Time;

const SAMPLE_INTERVAL_US: u64 = 1_000_000;
const MAX_SAMPLE_COUNT: usize = 121;
/// Number of consecutive samples that must show a step.
const STEP_SAMPLE_COUNT: usize = 61;

/// Derives [`Time`] from the two clocks of the operating system.
#[derive(Clone, Debug, Default)]
pub struct SlotClock {
    /// The wall clock minus the monotonic clock, the oldest sample first.
    offsets_us: VecDeque<i64>,
    /// The upper limit of `offset_us`: the first sample, moved only as far as the latest samples all require.
    max_offset_us: Option<i64>,
    offset_us: i64,
    next_sample_us: u64,
}

impl SlotClock {
    /// Returns the time for readings of the monotonic clock and of the wall clock, and samples them once per second.
    ///
    /// The monotonic clock must include suspended time, as `CLOCK_BOOTTIME` does.
    pub fn read_time(&mut self, monotonic_us: u64, unix_time_us: u64) -> Time {
        if monotonic_us >= self.next_sample_us {
            self.next_sample_us = monotonic_us + SAMPLE_INTERVAL_US;
            self.record_sample(unix_time_us.wrapping_sub(monotonic_us).cast_signed());
        }
        Time { monotonic_us, slot_clock_ms: monotonic_us.saturating_add_signed(self.offset_us) / 1000 }
    }

    fn record_sample(&mut self, sample_us: i64) {
        if self.offsets_us.len() == MAX_SAMPLE_COUNT {
            self.offsets_us.pop_front();
        }
        self.offsets_us.push_back(sample_us);
        let latest_samples_us = self.offsets_us.iter().rev().take(STEP_SAMPLE_COUNT).copied();
        let lowest_us = latest_samples_us.clone().fold(sample_us, i64::min);
        let highest_us = latest_samples_us.fold(sample_us, i64::max);
        let max_offset_us = self.max_offset_us.unwrap_or(sample_us).clamp(lowest_us, highest_us);
        let mut offsets_us = Vec::from(self.offsets_us.clone());
        // Of two middle samples the lower one counts, because a clock that is ahead can certify a future slot.
        let median_index = (offsets_us.len() - 1) / 2;
        let median_us = *offsets_us.select_nth_unstable(median_index).1;
        let min_offset_us = if self.offsets_us.len() > STEP_SAMPLE_COUNT { self.offset_us } else { i64::MIN };
        self.offset_us = median_us.max(min_offset_us).min(max_offset_us);
        self.max_offset_us = Some(max_offset_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_TIME_S: u64 = 1_800_000_000;
    const STEP_S: u64 = 4 * 3600;

    /// Returns the error of the slot clock after each second, if the wall clock is `STEP_S` ahead in `step_range_s`.
    fn list_errors_s(step_range_s: std::ops::Range<u64>) -> Vec<u64> {
        let mut clock = SlotClock::default();
        let read_error_s = |second| {
            let unix_time_s = START_TIME_S + second + if step_range_s.contains(&second) { STEP_S } else { 0 };
            clock.read_time(second * 1_000_000, unix_time_s * 1_000_000).slot_clock_ms / 1000 - START_TIME_S - second
        };
        (0..400).map(read_error_s).collect()
    }

    #[test]
    fn ignores_a_step_of_60_s() {
        assert_eq!(list_errors_s(121..181), [0; 400]);
    }

    #[test]
    fn ignores_a_step_of_60_s_at_any_uptime() {
        for start_s in 1..130 {
            assert_eq!(list_errors_s(start_s..start_s + 60), [0; 400], "step at {start_s} s");
        }
    }

    #[test]
    fn ignores_repeated_short_steps() {
        let mut clock = SlotClock::default();
        for second in 0..400 {
            let unix_time_s = START_TIME_S + second + if second % 32 == 0 { 0 } else { STEP_S };
            let time = clock.read_time(second * 1_000_000, unix_time_s * 1_000_000);
            assert_eq!(time.slot_clock_ms / 1000, START_TIME_S + second);
        }
    }

    #[test]
    fn ignores_repeated_backward_steps_and_applies_a_lasting_one() {
        let mut clock = SlotClock::default();
        for second in 0..600 {
            let is_behind = second > 62 && (second % 62 < 55 || second >= 372);
            let unix_time_s = START_TIME_S + second - if is_behind { STEP_S } else { 0 };
            let time = clock.read_time(second * 1_000_000, unix_time_s * 1_000_000);
            assert_eq!(time.slot_clock_ms / 1000, START_TIME_S + second - if second >= 432 { STEP_S } else { 0 });
        }
    }

    #[test]
    fn applies_a_lasting_correction_after_60_s() {
        let errors_s = list_errors_s(121..400);
        assert_eq!((errors_s[180], errors_s[181], errors_s[399]), (0, STEP_S, STEP_S));
    }

    #[test]
    fn reads_the_wall_clock_at_start() {
        assert_eq!(list_errors_s(0..3)[..7], [STEP_S, STEP_S, STEP_S, STEP_S, STEP_S, 0, 0]);
    }
}
