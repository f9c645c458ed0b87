//! The table of where the time went: each figure of a run beside the least that its network and CPUs could need.

mod block_phases;
mod last_nodes;
mod limits;
mod percentiles;
mod resources;
mod text;

use std::ops::Range;

use serde::Serialize;

use self::block_phases::BlockTimes;
pub use self::block_phases::{BlockPhaseFigures, CompletionTimes};
pub use self::last_nodes::{LastNodeFigures, LatenessCause};
pub use self::limits::Limits;
use self::limits::NetworkModel;
use self::percentiles::{find_median, find_percentile};
pub use self::resources::{ResourceFigures, Spread};
use super::measurements::Measurements;
use super::transfers::{RecipientFigures, TransferFigures, TransferWindows};
use crate::plan::{Plan, SigningTime};
use crate::results::FinalizedRecord;
use crate::usage::Usage;

/// A shorter phase, such as a step of a ramp, has too few blocks for a median.
const MIN_PHASE_DURATION_S: u64 = 3;

/// Where the time of a run went. It is displayed as a Markdown table.
#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// The times of nodes that need no time, on the network of the run.
    pub limits: Limits,
    /// Whether the fleet ran with `--shared-verification`.
    pub has_shared_verification: bool,
    /// One for each phase of `--rate-schedule` that lasts at least 3 s, or one for the whole measurement.
    pub columns: Vec<TimeColumn>,
}

/// The blocks whose slots start, and the transfers that are sent, during one rate.
#[derive(Clone, Debug, Serialize)]
pub struct TimeColumn {
    /// The seconds of the measurement.
    pub seconds: Range<u64>,
    /// The offered transfers per second.
    pub rate: u32,
    /// The receipts of the final blocks per second.
    pub executed_per_second: f64,
    /// The distinct terminals of the fleet that the median block paid.
    pub paid_terminal_count: u64,
    /// The transfers to terminals and the bridge.
    pub transfers: TransferFigures,
    /// The same transfers by their recipient.
    pub recipients: RecipientFigures,
    /// When the nodes finished each phase of the median block.
    pub block_phases: BlockPhaseFigures,
    /// The CPU time of the median validator for each receipt.
    pub cpu_us_per_transfer: Option<f64>,
    /// The least CPU time for each transfer of this workload, without AVX-512.
    pub cpu_limit_us: f64,
    /// What the validators used. It is `None` without samples, which need Linux.
    pub validators: Option<ResourceFigures>,
    /// What the gateways used.
    pub gateways: Option<ResourceFigures>,
    /// What the machines without a node used. They have no figures of threads or memory.
    pub client_machines: Option<ResourceFigures>,
    /// The validator that most often was the last to hold a block as justified, and the gateway that was the last to
    /// hold it as final.
    pub last_nodes: Vec<LastNodeFigures>,
}

fn count_paid_terminals(plan: &Plan, measurements: &Measurements, block: &FinalizedRecord) -> u64 {
    let keys = (0..plan.cluster.get_server_count() as u32).map(|server_index| (server_index, block.block.height));
    let arrivals = keys.flat_map(|key| measurements.fleets.iter().filter_map(move |fleet| fleet.arrivals.get(&key)));
    arrivals.map(|arrivals| arrivals.terminal_count).sum()
}

pub(super) fn build_time_table(plan: &Plan, measurements: &Measurements, windows: &TransferWindows) -> TimeTable {
    let network = NetworkModel::new(&plan.cluster);
    let build_column = |(seconds, rate): (Range<u64>, u32)| {
        let to_time_us = |second| measurements.period.start + second * 1_000_000;
        let period = to_time_us(seconds.start)..to_time_us(seconds.end);
        let is_in_period = |block: &&FinalizedRecord| period.contains(&measurements.get_slot_start_us(block));
        let blocks = Vec::from_iter(measurements.chain.values().filter(is_in_period));
        let block_times = BlockTimes::collect_times(measurements, &blocks, plan.workload.finality);
        let receipt_count: u64 = blocks.iter().map(|block| block.receipt_count).sum();
        // A whole number of slots, because a phase of 4 s has five or six slots of 750 ms.
        let slot_ms = plan.cluster.options.slot_ms;
        let executed_per_second =
            receipt_count as f64 * 1000.0 / (measurements.count_slots(&period) * slot_ms).max(1) as f64;
        let paid_counts = blocks.iter().map(|block| count_paid_terminals(plan, measurements, block) as f64);
        let describe_role = |role| {
            let names = measurements.nodes.keys().filter(|name| name.get_role() == role);
            ResourceFigures::from_usages(names.filter_map(|name| measurements.get_usage(*name, &period)))
        };
        let validators = describe_role("validator");
        let client_usages = measurements.client_samples.iter().filter_map(|it| Usage::select_samples(it, &period));
        let count_signatures = |signing_time| {
            let shares = plan.workload.get_shares(signing_time);
            f64::from(plan.workload.select_rate(rate, signing_time)) * (1.0 - shares.custodial)
        };
        let signature_count = count_signatures(SigningTime::Live) + count_signatures(SigningTime::Presigned);
        TimeColumn {
            rate,
            executed_per_second,
            paid_terminal_count: find_median(paid_counts).unwrap_or(0.0) as u64,
            transfers: windows.compute_window(seconds.clone()).transfers,
            recipients: windows.compute_recipient_figures(&seconds),
            block_phases: block_times.compute_figures(),
            cpu_us_per_transfer: (validators.as_ref().filter(|_| receipt_count > 0))
                .map(|it| it.cpu_cores.median * 1e6 / executed_per_second),
            cpu_limit_us: limits::compute_cpu_limit_us(signature_count / f64::from(rate.max(1))),
            validators,
            gateways: describe_role("gateway"),
            client_machines: ResourceFigures::from_usages(client_usages),
            last_nodes: last_nodes::list_last_nodes(&network, measurements, &block_times, &period),
            seconds,
        }
    };
    let mut phases = plan.workload.list_rate_phases(plan.duration_ms / 1000);
    if phases.len() > 1 {
        phases.retain(|(seconds, _)| seconds.end - seconds.start >= MIN_PHASE_DURATION_S);
    }
    TimeTable {
        limits: network.compute_limits(plan.workload.finality),
        has_shared_verification: plan.workload.shared_verification,
        columns: phases.into_iter().map(build_column).collect(),
    }
}

#[cfg(test)]
mod tests;
