//! The table as Markdown, with aligned columns for a terminal.

use std::fmt;

use super::{
    BlockPhaseFigures, CompletionTimes, LastNodeFigures, LatenessCause, ResourceFigures, Spread, TimeColumn, TimeTable,
};
use crate::histogram::{INFINITE_MS, Quantiles};

const LEGEND: &str = "Times are in ms. A phase has the time from the median block's slot until half, 90% and all of the nodes had \
                      finished it.\nA resource has the figure of the median node, and the highest in parentheses.";

/// Returns `values` with `precision` decimals, separated by semicolons.
fn format_values(values: &[f64], precision: usize) -> String {
    let format_value =
        |value: &f64| if *value == INFINITE_MS { "never".into() } else { format!("{value:.precision$}") };
    Vec::from_iter(values.iter().map(format_value)).join("; ")
}

fn format_latency(latency_ms: Quantiles) -> String {
    format_values(&[latency_ms.p50, latency_ms.p99], 0)
}

fn format_completion(times: CompletionTimes) -> String {
    format_values(&[times.half, times.p90, times.last], 0)
}

fn format_spreads(spreads: &[Spread], precision: usize) -> String {
    let format_spread = |Spread { median, max }: &Spread| format!("{median:.precision$} ({max:.precision$})");
    Vec::from_iter(spreads.iter().map(format_spread)).join("; ")
}

impl fmt::Display for LastNodeFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, region, block_percent, delay_ms, .. } = self;
        let describe_cause = |cause: &LatenessCause| match cause {
            LatenessCause::Fault => "a fault".into(),
            LatenessCause::WithheldCpu => format!("its host withheld {:.1} cores", self.withheld_cores.unwrap_or(0.0)),
            LatenessCause::MoreCpuTime => "more work or slower cores".into(),
            LatenessCause::RunQueue => "a longer run queue".into(),
            LatenessCause::SlowExecution => "slower executions".into(),
            LatenessCause::Distance => "its region's distance".into(),
        };
        let causes = Vec::from_iter(self.causes.iter().map(describe_cause)).join(", ");
        let causes = if causes.is_empty() { "not traced" } else { &causes };
        write!(formatter, "{name} ({region}) was last in {block_percent}% of the blocks, by {delay_ms:.0} ms: {causes}")
    }
}

/// The rows of a table. Each has its label, its limit, and a cell for each column.
struct Rows<'a> {
    columns: &'a [TimeColumn],
    rows: Vec<Vec<String>>,
}

impl Rows<'_> {
    /// Adds a row, unless no column has a cell for it.
    fn add_row(&mut self, label: &str, limit: Option<String>, format_cell: impl Fn(&TimeColumn) -> Option<String>) {
        let cells = Vec::from_iter(self.columns.iter().map(format_cell));
        if cells.iter().any(Option::is_some) {
            let row = [Some(label.into()), limit].into_iter().chain(cells);
            self.rows.push(row.map(Option::unwrap_or_default).collect());
        }
    }

    fn add_latency_rows(&mut self, table: &TimeTable) {
        self.add_row("executed per second", None, |it| Some(format!("{:.0}", it.executed_per_second)));
        self.add_row("paid terminals per block", None, |it| Some(it.paid_terminal_count.to_string()));
        let limit = table.limits.latency_ms.map(format_latency);
        self.add_row("submit to verified: p50; p99", limit, |it| Some(format_latency(it.transfers.latency_ms)));
        let groups = self.columns.first().map(|column| column.recipients.list_groups());
        for (index, (name, _)) in groups.into_iter().flatten().enumerate() {
            self.add_row(&format!("- {name}"), None, |column| {
                let (_, figures) = column.recipients.list_groups()[index];
                (figures.submitted_count > 0).then(|| format_latency(figures.latency_ms))
            });
        }
    }

    fn add_block_rows(&mut self, table: &TimeTable) {
        let limits = &table.limits;
        self.add_row("proposed", Some("0".into()), |it| Some(format_values(&[it.block_phases.proposed?], 0)));
        let mut add_phase = |label, limit: Option<_>, get_times: fn(&BlockPhaseFigures) -> Option<CompletionTimes>| {
            self.add_row(label, limit.map(format_completion), |it| get_times(&it.block_phases).map(format_completion));
        };
        add_phase("acked", limits.received, |phases| phases.acked);
        add_phase("executed", limits.received, |phases| phases.executed);
        add_phase("justified", limits.justified, |phases| phases.justified);
        add_phase("final at the gateways", limits.finalized, |phases| phases.finalized);
        // The votes for the next block make a block final, so the parts add up to its time at 90% of the gateways.
        self.add_row("- waiting for: slot; proposer; network; voters", None, |column| {
            let (slot_ms, proposed_ms) = (limits.slot_ms as f64, column.block_phases.proposed?);
            let network_ms = limits.finalized?.p90 - slot_ms;
            let voter_ms = column.block_phases.finalized?.p90 - slot_ms - proposed_ms - network_ms;
            Some(format_values(&[slot_ms, proposed_ms, network_ms, voter_ms.max(0.0)], 0))
        });
        self.add_row("one execution", None, |it| Some(format_values(&[it.block_phases.execution?], 0)));
        self.add_row("CPU µs per transfer; its limit", None, |it| {
            Some(format_values(&[it.cpu_us_per_transfer?, it.cpu_limit_us], 1))
        });
    }

    /// Adds the rows of one role. A role without `has_threads` has only the rows of its machines.
    fn add_resource_rows(
        &mut self,
        role: &str,
        has_threads: bool,
        get_figures: fn(&TimeColumn) -> &Option<ResourceFigures>,
    ) {
        let mut add_row = |label: &str, format_cell: fn(&ResourceFigures) -> String| {
            self.add_row(label, None, |column| get_figures(column).as_ref().map(format_cell));
        };
        add_row(&format!("**{role}**: cores; busy with any process"), |it| {
            format!("{}; {}", it.core_count.median, format_spreads(&[it.busy_cores], 2))
        });
        if has_threads {
            add_row("- computing, in cores", |it| format_spreads(&[it.cpu_cores], 2));
            add_row("- signatures; ledger; network and driver", |it| {
                format_values(&[it.signature_cores, it.ledger_cores, it.network_cores].map(|it| it.median), 2)
            });
            add_row("- storage; clients", |it| format_values(&[it.storage_cores.median, it.client_cores.median], 2));
            add_row("- threads that wait for a core; the ledger's", |it| {
                format_spreads(&[it.waiting_cores, it.ledger_waiting_cores], 2)
            });
            add_row("- memory in MiB", |it| format_spreads(&[it.rss_mib], 0));
        }
        add_row("- cores that the host withheld", |it| format_spreads(&[it.withheld_cores], 2));
        add_row("- the machine's Mbit/s in; out", |it| {
            format_spreads(&[it.received_mbit_per_second, it.sent_mbit_per_second], 0)
        });
        add_row("- the machine's disk: % busy; MB/s", |it| {
            format_spreads(&[it.disk_busy_percent, it.written_mb_per_second], 0)
        });
    }

    /// Writes the rows, the first of which is the header.
    fn write_rows(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((header, body)) = self.rows.split_first() else { return Ok(()) };
        let get_width = |index: usize| self.rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
        let widths = Vec::from_iter((0..header.len()).map(get_width));
        let separator = Vec::from_iter(widths.iter().map(|width| "-".repeat(*width)));
        for row in [header, &separator].into_iter().chain(body) {
            row.iter().zip(&widths).try_for_each(|(cell, width)| write!(formatter, "| {cell:<width$} "))?;
            writeln!(formatter, "|")?;
        }
        Ok(())
    }
}

fn format_heading(column: &TimeColumn) -> String {
    format!("{}/s from {} s", column.rate, column.seconds.start)
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = Rows { columns: &self.columns, rows: Vec::new() };
        rows.add_row("where the time goes", Some("limit".into()), |column| Some(format_heading(column)));
        rows.add_latency_rows(self);
        rows.add_block_rows(self);
        rows.add_resource_rows("validator", true, |column| &column.validators);
        rows.add_resource_rows("gateway", true, |column| &column.gateways);
        rows.add_resource_rows("client machine", false, |column| &column.client_machines);
        rows.write_rows(formatter)?;
        writeln!(formatter, "\n{LEGEND}")?;
        if self.has_shared_verification {
            writeln!(formatter, "The fleet's terminals shared their checks of certificates. The real ones did not.")?;
        }
        writeln!(formatter)?;
        for column in &self.columns {
            column
                .last_nodes
                .iter()
                .try_for_each(|node| writeln!(formatter, "- {}: {node}", format_heading(column)))?;
        }
        Ok(())
    }
}
