//! The cost of catching up, measured with the client SDK against a real gateway process.

mod generated_gateway;
mod measurement;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use tilbury_history::Churn;
use tilbury_light::LightClient;

use self::generated_gateway::GeneratedGateway;
pub use self::measurement::{CatchUpCost, HeapMeter, ReconnectReport};
use self::measurement::{measure_catch_up, measure_reconnects};
use crate::files::write_json;

/// The options of `bench-catch-up`.
#[derive(Clone, Debug, clap::Args)]
pub struct CatchUpOptions {
    /// Number of elections to generate. The default is three days.
    #[arg(long, default_value_t = 1728, value_parser = clap::value_parser!(u32).range(1..))]
    pub epochs: u32,
    /// Who replaces the 15 members that each election unseats.
    #[arg(long, value_enum, default_value_t = Churn::Pool)]
    pub churn: Churn,
    /// Slot duration. The default is 750, or 250 if the history would exceed the trusting period.
    #[arg(long)]
    pub slot_ms: Option<u64>,
    /// Blocks per epoch. It changes the time and disk space of generation, not the client's cost.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(6..))]
    pub epoch_length: u32,
    /// Seed of the choice of leavers and newcomers.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the generated history in this directory, or reuse the history that it holds.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Measure against this running gateway, from its genesis, and generate nothing.
    #[arg(long, value_name = "URL", requires = "genesis")]
    #[arg(conflicts_with_all = ["epochs", "churn", "slot_ms", "epoch_length", "seed", "dir"])]
    pub gateway: Option<String>,
    /// The genesis document of --gateway.
    #[arg(long, value_name = "FILE", requires = "gateway")]
    pub genesis: Option<PathBuf>,
    /// Number of measured catch-ups.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    pub runs: u16,
    /// Afterwards, reconnect this many terminals within 2 s, each with its own connection and verifier.
    #[arg(long, default_value_t = 0)]
    pub terminals: u32,
    /// Write the report to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

/// The result of `bench-catch-up`.
#[derive(Clone, Debug, Serialize)]
pub struct CatchUpReport {
    /// The run with the median CPU time, with the highest heap use of all runs.
    #[serde(flatten)]
    pub cost: CatchUpCost,
    /// Every run in order. The gateway has no cached plan in the first.
    pub runs: Vec<CatchUpCost>,
    /// The result of `--terminals`.
    pub reconnects: Option<ReconnectReport>,
}

/// Runs the benchmark. `executable` is the `tilbury` binary, and `report_progress` receives one line per phase.
///
/// # Errors
/// Fails if the history cannot be written, the gateway does not start, or a client does not reach the head.
pub fn run_catch_up_bench(
    options: &CatchUpOptions,
    executable: &Path,
    allocator: HeapMeter,
    report_progress: impl Fn(&str),
) -> Result<CatchUpReport> {
    let generated_gateway;
    let (url, genesis, final_height) = match (&options.gateway, &options.genesis) {
        (Some(url), Some(genesis_file)) => (url, tilbury_node::read_genesis_file(genesis_file)?, None),
        _ => {
            generated_gateway = GeneratedGateway::start(options, executable, &report_progress)?;
            (&generated_gateway.url, generated_gateway.genesis.clone(), Some(generated_gateway.final_height))
        }
    };
    let target = measurement::Target { url, client: LightClient::from_genesis(&genesis)?, final_height };
    let runs: Vec<_> = (0..options.runs).map(|_| measure_catch_up(&target, allocator)).collect::<Result<_>>()?;
    let mut sorted_runs = runs.clone();
    sorted_runs.sort_by(|first, second| first.cpu_ms.total_cmp(&second.cpu_ms));
    let peak_heap_bytes = runs.iter().map(|run| run.peak_heap_bytes).max().context("no run was measured")?;
    let cost = CatchUpCost { peak_heap_bytes, ..sorted_runs[runs.len() / 2] };

    let reconnects = (options.terminals > 0).then(|| {
        report_progress(&format!("reconnecting {} terminals", options.terminals));
        measure_reconnects(&target, options.terminals, cost.set_change_count)
    });
    let report = CatchUpReport { cost, runs, reconnects: reconnects.transpose()? };
    options.report.iter().try_for_each(|path| write_json(path, &report))?;
    Ok(report)
}
