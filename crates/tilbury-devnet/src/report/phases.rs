//! The phases of `--rate-schedule`, and the recovery from each decrease of the rate.

use std::ops::Range;

use serde::Serialize;

use super::transfers::{TransferFigures, TransferWindows};
use crate::histogram::{INFINITE_MS, Quantiles};
use crate::label::TransferClass;
use crate::plan::Plan;

/// Number of consecutive recovered seconds that end a recovery. Every such interval of the workload has a burst.
const RECOVERED_SECOND_COUNT: u64 = 5;

/// The transfers whose intended send time is in one phase of `--rate-schedule`.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseFigures {
    /// The phase's start, from the start of the measurement.
    pub at_ms: u64,
    /// The offered transfers per second.
    pub rate: u32,
    /// Its transfers.
    #[serde(flatten)]
    pub transfers: TransferFigures,
    /// `verified_count` divided by the length of the phase.
    pub verified_per_second: f64,
    /// The latency of the verified transfers only.
    pub verified_latency_ms: Quantiles,
    /// From `at_ms` to the first of five consecutive seconds whose p99 is at most `--recovered-p99-ms` and whose
    /// transfers are all resolved and not refused, or [`INFINITE_MS`]. `None` unless the phase lowers the rate.
    pub recovery_ms: Option<f64>,
}

/// Returns the phases of `plan`, or none if its rate is constant.
pub(super) fn list_phases(plan: &Plan, windows: &TransferWindows) -> Vec<PhaseFigures> {
    let workload = &plan.workload;
    if workload.rate_schedule.is_empty() {
        return Vec::new();
    }
    let is_recovered = |second| {
        let latency_ms = windows.compute_window(second..second + 1).transfers.latency_ms;
        latency_ms.p99 <= f64::from(workload.recovered_p99_ms) && latency_ms.max < INFINITE_MS
    };
    let describe_phase = |(seconds, rate): (Range<u64>, u32)| {
        let (transfers, verified_latency_ms) =
            windows.compute_figures(|key| key.class == TransferClass::Regular && seconds.contains(&key.second));
        let is_decrease = rate < workload.get_rate_at(seconds.start.saturating_sub(1));
        PhaseFigures {
            at_ms: seconds.start * 1000,
            rate,
            verified_per_second: transfers.verified_count as f64 / (seconds.end - seconds.start) as f64,
            transfers,
            verified_latency_ms,
            recovery_ms: is_decrease.then(|| compute_recovery_ms(seconds, is_recovered)),
        }
    };
    workload.list_rate_phases(plan.duration_ms / 1000).into_iter().map(describe_phase).collect()
}

fn compute_recovery_ms(seconds: Range<u64>, is_recovered: impl Fn(u64) -> bool) -> f64 {
    let mut candidates = seconds.start..(seconds.end + 1).saturating_sub(RECOVERED_SECOND_COUNT);
    let first_second = candidates.find(|second| (*second..second + RECOVERED_SECOND_COUNT).all(&is_recovered));
    first_second.map_or(INFINITE_MS, |second| (second - seconds.start) as f64 * 1000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_first_of_five_recovered_seconds_inside_the_phase() {
        let is_recovered = |second| ![40, 41, 44].contains(&second);
        assert_eq!(compute_recovery_ms(40..50, is_recovered), 5000.0);
        assert_eq!(compute_recovery_ms(40..49, is_recovered), INFINITE_MS);
        assert_eq!(compute_recovery_ms(45..50, is_recovered), 0.0);
    }
}
