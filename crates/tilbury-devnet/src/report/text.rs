//! The summary of a report for people.

use std::fmt;

use super::{FaultFigures, HarnessFigures, PhaseFigures, Report, TransferFigures, WithoutTerminalFigures};
use crate::histogram::{INFINITE_MS, Quantiles};

/// Further warnings and faults are only in the JSON report.
const MAX_LISTED_COUNT: usize = 8;
const MIB: u64 = 1 << 20;

fn format_duration(duration_ms: f64) -> String {
    if duration_ms == INFINITE_MS { "never".into() } else { format!("{duration_ms:.0} ms") }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(format_duration);
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

impl fmt::Display for TransferFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submitted_count, verified_count, rejected_count, unresolved_count, .. } = self;
        write!(
            formatter,
            "{submitted_count} submitted, {verified_count} verified, {rejected_count} rejected, {unresolved_count} unresolved"
        )
    }
}

impl fmt::Display for WithoutTerminalFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submitted_count, paid_count, rejected_count, unresolved_count, paid_per_second, finality_ms } = self;
        write!(
            formatter,
            "{submitted_count} submitted, {paid_count} paid, {rejected_count} rejected, {unresolved_count} unresolved \
             ({paid_per_second:.0} paid/s); final at a gateway: {finality_ms}"
        )
    }
}

impl fmt::Display for PhaseFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_ms, rate, transfers, verified_per_second, .. } = self;
        let (at_s, p99) = (at_ms / 1000, format_duration(self.verified_latency_ms.p99));
        write!(
            formatter,
            "{rate}/s from {at_s} s: {transfers} ({verified_per_second:.0} verified/s, their p99 {p99})"
        )?;
        self.recovery_ms.map_or(Ok(()), |time_ms| write!(formatter, "; recovery: {}", format_duration(time_ms)))
    }
}

impl fmt::Display for FaultFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_ms, action, nodes, until_end, .. } = self;
        write!(formatter, "{action:?} of {} at {at_ms} ms; until its end: {}", nodes.len(), until_end.latency_ms)?;
        self.catch_up_ms.map_or(Ok(()), |time_ms| write!(formatter, "; caught up: {}", format_duration(time_ms)))
    }
}

impl Report {
    /// Describes the slowest restart and the slowest return of finality.
    fn list_recovery_rows(&self) -> impl Iterator<Item = (&'static str, String)> {
        let catch_up_times = self.restarts.iter().filter_map(|restart| Some((restart.catch_up_ms?, restart)));
        let restart_row =
            catch_up_times.max_by(|first, second| first.0.total_cmp(&second.0)).map(|(time_ms, restart)| {
                let (count, name, duration) = (self.restarts.len(), restart.name, format_duration(time_ms));
                (
                    "restarts",
                    format!(
                        "{count}; slowest catch-up: {duration} ({name}, {} blocks behind)",
                        restart.behind_block_count
                    ),
                )
            });
        let resume_ms = self.quorum_losses.iter().filter_map(|loss| loss.resume_ms).max_by(f64::total_cmp);
        let loss_row = (!self.quorum_losses.is_empty()).then(|| {
            let resume = resume_ms.map(|time_ms| format!("; slowest return of finality: {}", format_duration(time_ms)));
            ("quorum losses", format!("{}{}", self.quorum_losses.len(), resume.unwrap_or_default()))
        });
        restart_row.into_iter().chain(loss_row)
    }

    fn list_rows(&self) -> Vec<(&'static str, String)> {
        let Self { transfers, stages_ms: stages, max_finality_lag, handoff_count, handoff_lost_slot_count, .. } = self;
        let mut rows = vec![
            ("submit -> verified", transfers.latency_ms.to_string()),
            ("  submit -> slot", stages.submit_to_slot.to_string()),
            ("  -> proposed", stages.slot_to_proposed.to_string()),
            ("  -> justified", stages.proposed_to_justified.to_string()),
            ("  -> final", stages.justified_to_final.to_string()),
            ("  -> received", stages.final_to_received.to_string()),
            ("  -> verified", stages.received_to_verified.to_string()),
            ("transfers", format!("{transfers} ({:.0} verified/s)", self.verified_per_second)),
        ];
        let groups = self.recipients.list_groups().into_iter().filter(|(_, figures)| figures.submitted_count > 0);
        rows.extend(groups.map(|(name, it)| (name, format!("{}; {} transfers", it.latency_ms, it.submitted_count))));
        rows.extend(self.without_terminal.iter().map(|figures| ("without terminal", figures.to_string())));
        rows.extend(self.rejection_counts.iter().map(|(cause, count)| ("  rejected", format!("{count} {cause}"))));
        rows.extend(self.phases.iter().map(|phase| ("  phase", phase.to_string())));
        let (fill_percent, late_percent) = (self.slot_fill_ratio * 100.0, self.late_attestation_ratio * 100.0);
        let swap_count: usize = self.handoffs.iter().filter_map(|handoff| handoff.swap_count).sum();
        rows.extend([
            ("chain", format!("lag at most {max_finality_lag}, {fill_percent:.1}% of slots filled, {late_percent:.1}% late attestations")),
            ("handoffs", format!("{handoff_count}, with {swap_count} seats swapped and {handoff_lost_slot_count} slots lost")),
            ("per validator", format!("{:.3} cores, {} MiB", self.validator_cpu_cores, self.validator_rss_bytes / MIB)),
            ("per gateway", format!("{:.3} cores, {} MiB", self.gateway_cpu_cores, self.gateway_rss_bytes / MIB)),
        ]);
        let edge_usage = format!("{:.3} cores, {} MiB", self.edge_cpu_cores, self.edge_rss_bytes / MIB);
        rows.extend((self.cluster.edges > 0).then_some(("per edge", edge_usage)));
        let HarnessFigures { load_cpu_cores, fleet_cpu_cores, .. } = self.harness;
        let [lateness, queueing] =
            [self.harness.send_lateness_ms.p99, self.harness.verification_queueing_ms.p99].map(format_duration);
        rows.push(("load generator", format!("{load_cpu_cores:.2} cores, p99 of its lateness {lateness}")));
        let mode = if self.workload.shared_verification { ", with --shared-verification" } else { "" };
        rows.push(("fleet", format!("{fleet_cpu_cores:.2} cores, p99 of its queueing {queueing}{mode}")));
        rows.extend(self.burst.iter().map(|burst| ("burst", format!("{burst}; {}", burst.latency_ms))));
        rows.extend(self.status_queries.iter().map(|it| {
            ("status queries", format!("{} verified, {} failed; {}", it.verified_count, it.failed_count, it.latency_ms))
        }));
        rows.extend(self.reconnect_ms.map(|reconnect_ms| ("reconnection", reconnect_ms.to_string())));
        rows.extend(self.failover_ms.map(|failover_ms| ("terminal failover", failover_ms.to_string())));
        rows.extend(self.failover_after_kill_ms.map(|failover_ms| ("  after a kill", failover_ms.to_string())));
        rows.extend(self.faults.iter().take(MAX_LISTED_COUNT).map(|fault| ("fault", fault.to_string())));
        rows.extend(self.list_recovery_rows());
        rows.extend(self.warnings.iter().take(MAX_LISTED_COUNT).map(|warning| ("warning", warning.clone())));
        rows.extend(self.violations.iter().map(|it| ("VIOLATION", format!("{:?}: {}", it.promise, it.message))));
        rows.extend(self.unjudged.iter().map(|it| ("NOT JUDGED", format!("{:?}: {}", it.promise, it.message))));
        let verdict = match (self.violations.is_empty(), self.unjudged.is_empty()) {
            (true, true) => "all held",
            (true, false) => "INCONCLUSIVE",
            (false, _) => "VIOLATED",
        };
        rows.push(("promises", format!("{verdict} (seed {})", self.seed)));
        rows
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines: Vec<_> = self.list_rows().into_iter().map(|(label, value)| format!("{label:<20}{value}")).collect();
        formatter.write_str(&lines.join("\n"))
    }
}
