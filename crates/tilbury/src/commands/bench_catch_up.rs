//! `tilbury bench-catch-up`.

use tilbury_devnet::{CatchUpOptions, CatchUpReport, run_catch_up_bench};

use crate::heap_meter::measure_peak_heap;
use crate::output::Output;

/// Measure what a light client spends to catch up across many elections.
///
/// It generates the history with the ledger, starts a gateway process on it, and catches up from genesis over HTTP.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury bench-catch-up --epochs 1728 --churn pool --report catch-up.json")]
pub(crate) struct Arguments {
    #[command(flatten)]
    options: CatchUpOptions,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let report_progress = |line: &str| {
        if !output.is_json {
            eprintln!("{line}");
        }
    };
    let report = run_catch_up_bench(&arguments.options, &std::env::current_exe()?, measure_peak_heap, report_progress)?;
    output.print_result(&report, format_report(&report))
}

fn format_report(CatchUpReport { cost, runs, reconnects }: &CatchUpReport) -> String {
    let mut lines = vec![
        format!("set changes       {}", cost.set_change_count),
        format!("downloaded        {} bytes", cost.downloaded_bytes),
        format!("round trips       {}", cost.round_trip_count),
        format!("signature checks  {}", cost.signature_check_count),
        format!("CPU               {:.1} ms (median of {} runs)", cost.cpu_ms, runs.len()),
        format!("peak heap         {} bytes", cost.peak_heap_bytes),
        format!("trusted state     {} bytes", cost.state_bytes),
    ];
    lines.extend(reconnects.map(|it| {
        let (count, all_current_ms, p99_ms) = (it.terminal_count, it.all_current_ms, it.latency_ms.p99);
        format!("reconnects        {count} terminals current after {all_current_ms:.0} ms, p99 {p99_ms:.0} ms each")
    }));
    lines.join("\n")
}
