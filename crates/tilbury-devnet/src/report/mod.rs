//! The report of a run. `docs/contributing/benchmarking.md` explains each key.

mod chain;
mod faults;
mod liveness;
#[cfg(test)]
mod liveness_tests;
mod measurements;
mod payers;
mod phases;
mod plot;
mod safety;
mod stages;
mod text;
mod time_table;
mod transfers;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Serialize;

pub use self::chain::{HandoffFigures, QuorumLossFigures, RestartFigures};
pub use self::faults::FaultFigures;
use self::measurements::Measurements;
pub use self::measurements::MissingShards;
pub use self::payers::{StatusQueryFigures, WithoutTerminalFigures};
pub use self::phases::PhaseFigures;
pub use self::stages::Stages;
use self::stages::merge_quantiles;
pub use self::time_table::*;
use self::transfers::TransferWindows;
pub use self::transfers::{RecipientFigures, TransferFigures, WindowFigures};
use crate::files::{FORMAT_VERSION, write_json};
use crate::histogram::{DurationHistogram, Quantiles};
use crate::label::TransferClass;
use crate::plan::{ClusterOptions, FaultAction, Plan, WorkloadOptions};
use crate::results::{Promise, Violation, Violations};

/// A p99 of the harness's own delays above this is reported as a bottleneck.
const MAX_HARNESS_DELAY_MS: f64 = 50.0;

/// The figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The version of this format.
    pub format_version: u16,
    /// The observations that contradict a promise.
    pub violations: Vec<Violation>,
    /// The promises that the run could not judge completely, with the causes. All promises held if both lists are empty.
    pub unjudged: Vec<Violation>,
    /// Conditions that weaken the measurement, such as a saturated load generator or fleet.
    pub warnings: Vec<String>,
    /// The transfers to terminals and the bridge, except those of `--burst-transfers`.
    #[serde(flatten)]
    pub transfers: TransferFigures,
    /// The same transfers by their recipient.
    pub recipients: RecipientFigures,
    /// `verified_count` divided by the length of the measurement.
    pub verified_per_second: f64,
    /// The latency of the verified transfers only.
    pub verified_latency_ms: Quantiles,
    /// The number of failure receipts and refusals by their code.
    pub rejection_counts: BTreeMap<String, u64>,
    /// The highest distance from the finalized block to the head on any node while P4 applied to it.
    pub max_finality_lag: u64,
    /// The same on any caught-up node at any time.
    pub max_unconditional_lag: u64,
    /// The longest time without a new finalized block on any node while P4 applied to it.
    pub max_finality_gap_ms: u64,
    /// The share of the measurement in which P4 applied, as the mean over all nodes.
    pub liveness_checked_ratio: f64,
    /// The share of slots that have a finalized block.
    pub slot_fill_ratio: f64,
    /// The share of finalized blocks that do not record their parent's attestation.
    pub late_attestation_ratio: f64,
    /// The length of `handoffs`.
    pub handoff_count: usize,
    /// The sum of their `lost_slot_count`.
    pub handoff_lost_slot_count: u64,
    /// The changes of term.
    pub handoffs: Vec<HandoffFigures>,
    /// The median over the validators of the CPU time per second.
    pub validator_cpu_cores: f64,
    /// The median over the validators of the peak resident memory.
    pub validator_rss_bytes: u64,
    /// As `validator_cpu_cores`, for gateways.
    pub gateway_cpu_cores: f64,
    /// As `validator_rss_bytes`, for gateways.
    pub gateway_rss_bytes: u64,
    /// As `gateway_cpu_cores`, for an edge. It is 0 without edges.
    pub edge_cpu_cores: f64,
    /// As `gateway_rss_bytes`, for an edge.
    pub edge_rss_bytes: u64,
    /// Number of distinct signed statements that were checked for conflicts.
    pub signed_statement_count: u64,
    /// The stages of the critical path.
    pub stages_ms: Stages,
    /// Where the time went, for each rate.
    pub time_table: TimeTable,
    /// The cost and the delays of the load generator and the fleet.
    pub harness: HarnessFigures,
    /// The transfers of `--burst-transfers`.
    pub burst: Option<TransferFigures>,
    /// The transfers whose recipient has no terminal.
    pub without_terminal: Option<WithoutTerminalFigures>,
    /// The payers' requests for proofs.
    pub status_queries: Option<StatusQueryFigures>,
    /// From `--reconnect-at-ms` until each terminal of `--reconnect-terminals` was current.
    pub reconnect_ms: Option<Quantiles>,
    /// From the latest fault until a disconnected terminal had verified an audit or a payment again.
    pub failover_ms: Option<Quantiles>,
    /// The same for the failovers whose latest fault has killed a process. A slow link can close a connection long after its fault.
    pub failover_after_kill_ms: Option<Quantiles>,
    /// The phases of `--rate-schedule`.
    pub phases: Vec<PhaseFigures>,
    /// The executed faults.
    pub faults: Vec<FaultFigures>,
    /// The restarts of nodes.
    pub restarts: Vec<RestartFigures>,
    /// The periods without a quorum.
    pub quorum_losses: Vec<QuorumLossFigures>,
    /// The seed of the transfers and of the random faults.
    pub seed: u64,
    /// The length of the measurement.
    pub duration_ms: u64,
    /// The options of the cluster.
    pub cluster: ClusterOptions,
    /// The options of the workload.
    pub workload: WorkloadOptions,
    /// The transfers of each second.
    pub windows: Vec<WindowFigures>,
}

/// What the benchmark itself cost.
#[derive(Clone, Debug, Serialize)]
pub struct HarnessFigures {
    /// From the intended send time to the submission to the SDK. It is part of the latency.
    pub send_lateness_ms: Quantiles,
    /// How long a runnable task of the fleet waited for a thread. It is part of the latency.
    pub verification_queueing_ms: Quantiles,
    /// The cores of all load shards.
    pub load_cpu_cores: f64,
    /// The cores of all fleet shards.
    pub fleet_cpu_cores: f64,
    /// From the genesis time until the last node had first loaded its state. If it is negative, `--genesis-delay-s` can be
    /// that much shorter.
    pub last_node_start_ms: Option<i64>,
    /// Number of scheduled repetitions of a transfer's bytes.
    pub retry_count: u64,
    /// Number of repetitions of transfers that no gateway knew long after the SDK had stopped sending them.
    pub timeout_resubmission_count: u64,
    /// Number of times that a terminal of the fleet lost its gateway or failed to reconnect.
    pub terminal_disconnection_count: u64,
}

/// Merges the result files of the run of `plan` that are in or below `directories`, and checks the promises.
///
/// # Errors
/// Fails if a result file is unreadable or of another plan, if that of the lead host is missing, or if `missing_shards`
/// refuses the absence of a shard's.
pub fn build_report(plan: &Plan, directories: &[PathBuf], missing_shards: MissingShards) -> Result<Report> {
    let measurements = &Measurements::read_directories(plan, directories, missing_shards)?;
    let windows = TransferWindows::new(measurements);
    let mut violations = safety::check_safety(measurements, plan.workload.finality);
    let liveness = liveness::check_liveness(&plan.cluster, measurements);
    liveness::describe_violations(&plan.cluster, measurements, &liveness, &mut violations);
    let mut unjudged = Violations::default();
    liveness::describe_exemption(&plan.cluster, measurements, &liveness, &mut unjudged);
    match &measurements.missing_shards {
        None => windows.check_payments(&mut violations, &mut unjudged),
        Some(cause) => {
            unjudged.add_violation(Promise::P5, format!("{cause}, so the counts and latencies are incomplete"))
        }
    }
    let (transfers, verified_latency_ms) = windows.compute_figures(|key| key.class == TransferClass::Regular);
    let (slot_fill_ratio, late_attestation_ratio) = chain::compute_block_ratios(measurements);
    let (validator_cpu_cores, validator_rss_bytes) = compute_median_usage(measurements, "validator");
    let (gateway_cpu_cores, gateway_rss_bytes) = compute_median_usage(measurements, "gateway");
    let (edge_cpu_cores, edge_rss_bytes) = compute_median_usage(measurements, "edge");
    let handoffs = chain::list_handoffs(measurements);
    let statuses = measurements.nodes.values().flat_map(|summary| &summary.statuses);
    let measured_statuses =
        statuses.filter(|status| status.is_caught_up && measurements.period.contains(&status.time_us));
    let mut rejection_counts = BTreeMap::new();
    for (cause, count) in measurements.loads.iter().flat_map(|load| &load.rejection_counts) {
        *rejection_counts.entry(cause.clone()).or_default() += count;
    }
    let mut report = Report {
        format_version: FORMAT_VERSION,
        violations: violations.0,
        unjudged: unjudged.0,
        warnings: measurements.warnings.clone(),
        verified_per_second: transfers.verified_count as f64 * 1000.0 / plan.duration_ms as f64,
        transfers,
        recipients: windows.compute_recipient_figures(&(0..u64::MAX)),
        verified_latency_ms,
        rejection_counts,
        max_finality_lag: liveness.max_lag,
        max_unconditional_lag: measured_statuses
            .map(|it| it.head_height.0.saturating_sub(it.finalized_height.0))
            .max()
            .unwrap_or(0),
        max_finality_gap_ms: liveness.max_stall_us / 1000,
        liveness_checked_ratio: liveness.checked_us as f64
            / (plan.duration_ms * 1000) as f64
            / plan.cluster.nodes.len() as f64,
        slot_fill_ratio,
        late_attestation_ratio,
        handoff_count: handoffs.len(),
        handoff_lost_slot_count: handoffs.iter().map(|handoff| handoff.lost_slot_count).sum(),
        handoffs,
        validator_cpu_cores,
        validator_rss_bytes,
        gateway_cpu_cores,
        gateway_rss_bytes,
        edge_cpu_cores,
        edge_rss_bytes,
        signed_statement_count: measurements.nodes.values().map(|summary| summary.signed_count).sum(),
        stages_ms: stages::compute_stages(&plan.cluster, measurements, plan.workload.finality),
        time_table: time_table::build_time_table(plan, measurements, &windows),
        harness: compute_harness_figures(measurements),
        burst: (plan.workload.burst_transfers > 0)
            .then(|| windows.compute_figures(|key| key.class == TransferClass::Burst).0),
        without_terminal: payers::describe_transfers_without_terminal(plan, measurements),
        status_queries: payers::describe_status_queries(measurements),
        reconnect_ms: compute_reconnect_time(plan, measurements),
        failover_ms: compute_failover_time(measurements, |_| true),
        failover_after_kill_ms: compute_failover_time(measurements, |action| action == FaultAction::Kill),
        phases: phases::list_phases(plan, &windows),
        faults: faults::list_faults(measurements, &windows),
        restarts: chain::list_restarts(measurements),
        quorum_losses: chain::list_quorum_losses(&liveness.quorum_losses, measurements),
        seed: plan.seed,
        duration_ms: plan.duration_ms,
        cluster: plan.cluster.options.clone(),
        workload: plan.workload.clone(),
        windows: windows.list_seconds(),
    };
    report.add_warnings(measurements);
    Ok(report)
}

/// Returns the median CPU cores and the median peak memory of the processes with `role`.
fn compute_median_usage(measurements: &Measurements, role: &str) -> (f64, u64) {
    let usages = measurements.usage.iter().filter(|(name, _)| name.get_role() == role).map(|(_, usage)| usage);
    let (mut cores, mut rss_bytes): (Vec<f64>, Vec<u64>) =
        usages.map(|usage| (usage.cpu_ms as f64 / usage.running_ms.max(1) as f64, usage.peak_rss_bytes)).unzip();
    cores.sort_by(f64::total_cmp);
    rss_bytes.sort_unstable();
    cores.into_iter().zip(&rss_bytes).nth(rss_bytes.len() / 2).map_or((0.0, 0), |(cores, bytes)| (cores, *bytes))
}

fn compute_harness_figures(Measurements { loads, fleets, nodes, parameters, .. }: &Measurements) -> HarnessFigures {
    let last_start_us = nodes.values().filter_map(|summary| summary.starts.first()).map(|start| start.time_us).max();
    HarnessFigures {
        send_lateness_ms: merge_quantiles(loads.iter().map(|load| &load.send_lateness)),
        verification_queueing_ms: merge_quantiles(fleets.iter().map(|fleet| &fleet.queueing_delay)),
        load_cpu_cores: loads.iter().map(|load| load.cpu_cores).sum(),
        fleet_cpu_cores: fleets.iter().map(|fleet| fleet.cpu_cores).sum(),
        last_node_start_ms: last_start_us.map(|time_us| (time_us / 1000) as i64 - parameters.genesis_time_ms as i64),
        retry_count: loads.iter().map(|load| load.retry_count).sum(),
        timeout_resubmission_count: loads.iter().map(|load| load.timeout_resubmission_count).sum(),
        terminal_disconnection_count: fleets.iter().map(|fleet| fleet.disconnection_count).sum(),
    }
}

fn compute_failover_time(
    Measurements { fleets, faults, .. }: &Measurements,
    is_cause: fn(FaultAction) -> bool,
) -> Option<Quantiles> {
    let mut total = DurationHistogram::default();
    for (time_ms, count) in fleets.iter().flat_map(|fleet| &fleet.failover_counts) {
        let latest_fault = faults.iter().rfind(|fault| fault.time_us <= time_ms * 1000);
        if let Some(fault) = latest_fault.filter(|fault| is_cause(fault.action)) {
            total.record_intervals(fault.time_us, time_ms * 1000, *count);
        }
    }
    let unfinished_count = fleets.iter().map(|fleet| fleet.unfinished_failover_count).sum();
    (total.get_count() > 0).then(|| total.compute_quantiles(unfinished_count))
}

fn compute_reconnect_time(plan: &Plan, measurements: &Measurements) -> Option<Quantiles> {
    let mut total = DurationHistogram::default();
    measurements.fleets.iter().for_each(|fleet| total.merge_from(&fleet.reconnect_time));
    let terminal_count = u64::from(plan.workload.reconnect_terminals);
    (terminal_count > 0).then(|| total.compute_quantiles(terminal_count.saturating_sub(total.get_count())))
}

impl Report {
    fn add_warnings(&mut self, measurements: &Measurements) {
        for (part, delay_name, delay) in [
            ("load generator", "send lateness", self.harness.send_lateness_ms),
            ("fleet", "verification queueing", self.harness.verification_queueing_ms),
        ] {
            if delay.p99 > MAX_HARNESS_DELAY_MS {
                self.warnings
                    .push(format!("the {part} is a bottleneck: the p99 of its {delay_name} is {} ms", delay.p99));
            }
        }
        let late_terminal_count: u64 = measurements.fleets.iter().map(|fleet| fleet.late_terminal_count).sum();
        if late_terminal_count > 0 {
            self.warnings
                .push(format!("{late_terminal_count} terminals were not subscribed when the measurement started"));
        }
        let expected_swap_count = usize::from(self.cluster.get_swap_count());
        for handoff in self.handoffs.iter().filter(|handoff| handoff.swap_count != Some(expected_swap_count)) {
            let swap_count = handoff.swap_count.map_or("an unknown number".into(), |count| count.to_string());
            self.warnings
                .push(format!("term {} swapped {swap_count} of the planned {expected_swap_count} seats", handoff.term));
        }
        self.warnings.dedup();
    }

    /// Replaces `path` with this report as JSON.
    ///
    /// # Errors
    /// Fails if the file cannot be written.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_json(path, self)
    }
}
