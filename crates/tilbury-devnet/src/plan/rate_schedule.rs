//! Changes of the offered rate during a run.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::WorkloadOptions;

/// Maximum of `--rate`, and of each rate in `--rate-schedule`.
pub(crate) const MAX_RATE: u32 = 10_000_000;

/// In every period of this length, one interval of `BURST_LENGTH_US` has `BURST_FACTOR` times the rate of the rest.
pub(crate) const BURST_PERIOD_US: u64 = 5_000_000;
pub(crate) const BURST_LENGTH_US: u64 = 250_000;
pub(crate) const BURST_FACTOR: f64 = 2.0;
/// The mean rate, divided by the rate between the bursts.
pub(crate) const MEAN_RATE_FACTOR: f64 = 1.0 + (BURST_FACTOR - 1.0) * (BURST_LENGTH_US as f64 / BURST_PERIOD_US as f64);

/// One entry of `--rate-schedule`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateStep {
    /// The second of the measurement from which `rate` applies.
    pub at_s: u64,
    /// Mean number of transfers per second.
    pub rate: u32,
}

impl FromStr for RateStep {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_fields = |(at_s, rate): (&str, &str)| {
            Some(Self { at_s: at_s.trim().parse().ok()?, rate: rate.trim().parse().ok()? })
        };
        let step = text.split_once(':').and_then(parse_fields).filter(|step| step.rate <= MAX_RATE);
        step.ok_or_else(|| {
            format!("expected AT_S:RATE with integers and a RATE of at most {MAX_RATE}, such as 10:280000")
        })
    }
}

impl WorkloadOptions {
    pub(super) fn check_rate_schedule(&self, duration_s: u64) -> Result<()> {
        ensure!(
            self.list_rate_phases(duration_s).iter().all(|(seconds, _)| !seconds.is_empty()),
            "the times of --rate-schedule must ascend, and be above 0 and below the duration of {duration_s} s"
        );
        Ok(())
    }

    /// Returns the consecutive ranges of seconds of a measurement of `duration_s`, each with its rate.
    pub(crate) fn list_rate_phases(&self, duration_s: u64) -> Vec<(Range<u64>, u32)> {
        let steps = [RateStep { at_s: 0, rate: self.rate }].into_iter().chain(self.rate_schedule.iter().copied());
        let end_times_s = self.rate_schedule.iter().map(|step| step.at_s).chain([duration_s]);
        steps.zip(end_times_s).map(|(step, end_s)| (step.at_s..end_s, step.rate)).collect()
    }

    /// Returns the mean rate in `second`.
    pub(crate) fn get_rate_at(&self, second: u64) -> u32 {
        self.rate_schedule.iter().rfind(|step| step.at_s <= second).map_or(self.rate, |step| step.rate)
    }

    pub(crate) fn get_peak_rate(&self) -> u32 {
        self.rate_schedule.iter().map(|step| step.rate).fold(self.rate, u32::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::build_test_plan;

    #[test]
    fn schedule_splits_the_measurement_and_sets_the_shard_count() {
        let plan = build_test_plan(&["--duration-s", "60", "--rate-schedule", "10:280000, 40:0"]);
        assert_eq!(plan.workload.list_rate_phases(60), [(0..10, 3000), (10..40, 280_000), (40..60, 0)]);
        assert_eq!(plan.load_shard_count, 7);
        assert!(plan.workload.check_rate_schedule(40).is_err());
    }

    #[test]
    fn rejects_malformed_steps() {
        for text in ["10", "10:", "1.5:100", "10:-1", "10:10000001"] {
            assert!(text.parse::<RateStep>().is_err(), "{text}");
        }
    }
}
