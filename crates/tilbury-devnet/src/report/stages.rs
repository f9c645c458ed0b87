//! The stages of the critical path.

use std::collections::BTreeMap;

use serde::Serialize;
use tilbury_api::FinalityMode;
use tilbury_types::Height;

use super::measurements::Measurements;
use crate::histogram::{DurationHistogram, Quantiles};
use crate::plan::ClusterPlan;
use crate::results::NodeSummary;

/// The durations between consecutive events of a payment. The first six add up to its latency.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stages {
    /// From the intended send time to the start of the slot of the payment's block, per payment.
    pub submit_to_slot: Quantiles,
    /// From the start of the slot until the proposer has built the block, per block.
    pub slot_to_proposed: Quantiles,
    /// Until a gateway holds the block's attestation, per block and gateway.
    pub proposed_to_justified: Quantiles,
    /// Until that gateway can prove the block final under the run's `--finality`, per block and gateway.
    pub justified_to_final: Quantiles,
    /// Until a terminal reads the proof: the mean of each block and gateway, weighted by its number of payments. For an
    /// edge, it starts when the first of its gateways can prove the block.
    pub final_to_received: Quantiles,
    /// Until the terminal has verified the proof and compared its block with the other gateways, per payment.
    pub received_to_verified: Quantiles,
    /// As `final_to_received`, but for the last terminal of each block and gateway.
    pub final_to_last_received: Quantiles,
    /// The ledger's time for one block, per block and node. It is part of `proposed_to_justified`.
    pub execution: Quantiles,
}

/// Returns the quantiles of all `histograms` together.
pub(super) fn merge_quantiles<'a>(histograms: impl IntoIterator<Item = &'a DurationHistogram>) -> Quantiles {
    let mut total = DurationHistogram::default();
    histograms.into_iter().for_each(|histogram| total.merge_from(histogram));
    total.compute_quantiles(0)
}

/// Returns the first time at which a node reached each height that `records` of time and height mention.
fn index_first_times(records: impl Iterator<Item = (u64, Height)>) -> BTreeMap<Height, u64> {
    let mut times_us = BTreeMap::new();
    for (time_us, height) in records {
        times_us.entry(height).and_modify(|first_us: &mut u64| *first_us = time_us.min(*first_us)).or_insert(time_us);
    }
    times_us
}

pub(super) fn index_final_times(summary: &NodeSummary, finality: FinalityMode) -> BTreeMap<Height, u64> {
    let commits = summary.committed.iter().map(|(time_us, block)| (*time_us, block.height));
    let commits = commits.filter(|_| finality == FinalityMode::Commit);
    index_first_times(summary.finalized.iter().map(|record| (record.time_us, record.block.height)).chain(commits))
}

pub(super) fn compute_stages(cluster: &ClusterPlan, measurements: &Measurements, finality: FinalityMode) -> Stages {
    let [mut proposal, mut justification, mut finalization, mut arrival, mut last_arrival]: [DurationHistogram; 5] =
        Default::default();
    let built_records = measurements.nodes.values().flat_map(|summary| &summary.built);
    let built_times_us: BTreeMap<_, _> = built_records.map(|(time_us, block)| (*block, *time_us)).collect();
    let mut built_blocks = Vec::new();
    for record in measurements.list_measured_blocks() {
        if let Some(&built_us) = built_times_us.get(&record.block) {
            proposal.record_interval(measurements.get_slot_start_us(record), built_us);
            built_blocks.push((record.block.height, built_us));
        }
    }
    for summary in cluster.get_gateways().iter().filter_map(|gateway| measurements.nodes.get(&gateway.name)) {
        let justified_times_us = index_first_times(summary.statuses.iter().map(|it| (it.time_us, it.justified_height)));
        let final_times_us = index_final_times(summary, finality);
        for (height, built_us) in &built_blocks {
            let Some(&final_us) = final_times_us.get(height) else { continue };
            if let Some(&justified_us) = justified_times_us.get(height) {
                justification.record_interval(*built_us, justified_us);
                finalization.record_interval(justified_us, final_us);
            }
        }
    }
    for server_index in 0..cluster.get_server_count() {
        let summaries =
            cluster.list_source_gateways(server_index).filter_map(|gateway| measurements.nodes.get(&gateway.name));
        let final_times_us = summaries.flat_map(|summary| index_final_times(summary, finality));
        let final_times_us = index_first_times(final_times_us.map(|(height, time_us)| (time_us, height)));
        for (height, _) in &built_blocks {
            let Some(&final_us) = final_times_us.get(height) else { continue };
            for arrivals in
                measurements.fleets.iter().filter_map(|fleet| fleet.arrivals.get(&(server_index as u32, *height)))
            {
                let mean_us = measurements.period.start + arrivals.sum_us / arrivals.payment_count.max(1);
                arrival.record_intervals(final_us, mean_us, arrivals.payment_count);
                last_arrival.record_interval(final_us, measurements.period.start + arrivals.last_us);
            }
        }
    }
    let mut execution = DurationHistogram::default();
    for record in measurements.nodes.values().flat_map(|summary| &summary.executed) {
        execution.record_interval(0, record.duration_us);
    }
    Stages {
        submit_to_slot: merge_quantiles(measurements.fleets.iter().map(|fleet| &fleet.submit_to_slot)),
        slot_to_proposed: proposal.compute_quantiles(0),
        proposed_to_justified: justification.compute_quantiles(0),
        justified_to_final: finalization.compute_quantiles(0),
        final_to_received: arrival.compute_quantiles(0),
        received_to_verified: merge_quantiles(measurements.fleets.iter().map(|fleet| &fleet.received_to_verified)),
        final_to_last_received: last_arrival.compute_quantiles(0),
        execution: execution.compute_quantiles(0),
    }
}
