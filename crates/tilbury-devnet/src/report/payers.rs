//! What only the payers observed: the transfers to recipients without a terminal, and the status queries.

use std::collections::BTreeMap;

use serde::Serialize;
use tilbury_types::Height;

use super::measurements::Measurements;
use super::stages::index_final_times;
use crate::histogram::{DurationHistogram, Quantiles};
use crate::label::TransferClass;
use crate::plan::{Plan, ProcessName};
use crate::results::SentWindow;

/// The transfers whose recipient has no terminal. `submitted_count` is the sum of the next three counts.
#[derive(Clone, Debug, Serialize)]
pub struct WithoutTerminalFigures {
    /// Number of distinct transfers.
    pub submitted_count: u64,
    /// Number of transfers that a gateway reported as final and successful.
    pub paid_count: u64,
    /// Number of transfers with a failure receipt or a refusal.
    pub rejected_count: u64,
    /// Number of the other transfers.
    pub unresolved_count: u64,
    /// `paid_count` divided by the length of the measurement.
    pub paid_per_second: f64,
    /// From the intended send time until half of the gateways had finalized the transfer's block. A transfer that was
    /// refused or stayed unresolved counts as [`crate::INFINITE_MS`].
    pub finality_ms: Quantiles,
}

/// The payers' requests for the proof of a final payment.
#[derive(Clone, Debug, Serialize)]
pub struct StatusQueryFigures {
    /// Number of queries with a valid and expected proof.
    pub verified_count: u64,
    /// Number of queries that no gateway answered.
    pub failed_count: u64,
    /// The time that a query took, without injected delays. A failed one counts as [`crate::INFINITE_MS`].
    pub latency_ms: Quantiles,
}

/// Returns the lower median of the sorted `times_us`, so that one gateway of two cannot add its downtime.
fn get_median_us(times_us: &[u64]) -> u64 {
    times_us[(times_us.len() - 1) / 2]
}

pub(super) fn describe_transfers_without_terminal(
    plan: &Plan,
    measurements: &Measurements,
) -> Option<WithoutTerminalFigures> {
    let mut sent = SentWindow::default();
    let windows = measurements.loads.iter().flat_map(|load| &load.windows);
    windows.filter(|(key, _)| key.class == TransferClass::WithoutTerminal).for_each(|(_, it)| sent.merge_from(it));
    let mut final_times_us: BTreeMap<Height, Vec<u64>> = BTreeMap::new();
    let gateways = measurements.nodes.iter().filter(|(name, _)| matches!(name, ProcessName::Gateway(_)));
    for (height, time_us) in gateways.flat_map(|(_, summary)| index_final_times(summary, plan.workload.finality)) {
        final_times_us.entry(height).or_default().push(time_us);
    }
    final_times_us.values_mut().for_each(|times_us| times_us.sort_unstable());
    let mut finality_time = DurationHistogram::default();
    for ((height, at_us), count) in measurements.loads.iter().flat_map(|load| &load.inclusion_counts) {
        if let Some(times_us) = final_times_us.get(height) {
            finality_time.record_intervals(measurements.period.start + at_us, get_median_us(times_us), *count);
        }
    }
    (sent.submitted_count > 0).then(|| WithoutTerminalFigures {
        submitted_count: sent.submitted_count,
        paid_count: sent.succeeded_count,
        rejected_count: sent.failed_count + sent.refused_count,
        unresolved_count: sent.count_open(),
        paid_per_second: sent.succeeded_count as f64 * 1000.0 / plan.duration_ms as f64,
        finality_ms: finality_time
            .compute_quantiles(sent.submitted_count - sent.failed_count - finality_time.get_count()),
    })
}

pub(super) fn describe_status_queries(measurements: &Measurements) -> Option<StatusQueryFigures> {
    let mut query_time = DurationHistogram::default();
    measurements.loads.iter().for_each(|load| query_time.merge_from(&load.status_query_time));
    let failed_count = measurements.loads.iter().map(|load| load.failed_status_query_count).sum();
    let (verified_count, latency_ms) = (query_time.get_count(), query_time.compute_quantiles(failed_count));
    (verified_count + failed_count > 0).then_some(StatusQueryFigures { verified_count, failed_count, latency_ms })
}

#[cfg(test)]
mod tests {
    #[test]
    fn gateway_that_was_down_does_not_set_the_median() {
        assert_eq!([&[5, 20_000][..], &[5, 6, 20_000]].map(super::get_median_us), [5, 6]);
    }
}
