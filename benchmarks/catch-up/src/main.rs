//! Runs `tilbury bench-catch-up` and Tendermint's verifier alternately over the same sequence of validator sets.

mod tendermint_chain;
mod tendermint_signing;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tendermint_light_client_verifier::types::TrustThreshold;

use crate::tendermint_chain::TendermintChain;

/// Compares the cost of catching up across many validator-set changes.
#[derive(Parser)]
#[command(after_help = "Example:\n  cargo run --release -- --tilbury ../../target/release/tilbury --churn replace")]
struct Arguments {
    /// A release build of the `tilbury` command.
    #[arg(long)]
    tilbury: PathBuf,
    /// Number of elections.
    #[arg(long, default_value_t = 1728)]
    epochs: u32,
    /// pool, attrition or replace.
    #[arg(long)]
    churn: String,
    /// Number of runs of each client.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Keep or reuse the generated history in this directory.
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// The cost of one catch-up. The names are those of the `bench-catch-up` report.
#[derive(Default, Serialize, Deserialize)]
struct Cost {
    cpu_ms: f64,
    downloaded_bytes: usize,
    round_trip_count: usize,
}

/// The part of `history.json` that lists each term's members, by validator number.
#[derive(Deserialize)]
struct History {
    sets: Vec<Vec<u32>>,
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_slice(&std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?)?)
}

fn run_tilbury(arguments: &Arguments, history_directory: &Path, report_file: &Path) -> Result<Cost> {
    let mut command = Command::new(&arguments.tilbury);
    command.args([
        "bench-catch-up",
        "--runs",
        "1",
        "--churn",
        &arguments.churn,
        "--epochs",
        &arguments.epochs.to_string(),
    ]);
    command.arg("--dir").arg(history_directory).arg("--report").arg(report_file).stdout(Stdio::null());
    let status = command.status().with_context(|| format!("cannot start {}", arguments.tilbury.display()))?;
    ensure!(status.success(), "bench-catch-up ended with {status}");
    read_json(report_file)
}

fn print_cost(round: usize, client: &str, cost: Cost) {
    println!("{}", serde_json::json!({ "round": round, "client": client, "cost": cost }));
}

fn main() -> Result<()> {
    let (arguments, temporary_directory) = (Arguments::parse(), tempfile::tempdir()?);
    let history_directory = arguments.dir.clone().unwrap_or_else(|| temporary_directory.path().join("history"));
    let report_file = temporary_directory.path().join("report.json");
    // The first run generates the history.
    run_tilbury(&arguments, &history_directory, &report_file)?;
    let chain = TendermintChain::generate(&read_json::<History>(&history_directory.join("history.json"))?.sets)?;
    for round in 1..=arguments.rounds {
        print_cost(round, "tilbury", run_tilbury(&arguments, &history_directory, &report_file)?);
        print_cost(round, "tendermint_sequential", chain.verify_sequentially()?);
        print_cost(round, "tendermint_skipping_one_third", chain.verify_with_skipping(TrustThreshold::ONE_THIRD)?);
        print_cost(round, "tendermint_skipping_two_thirds", chain.verify_with_skipping(TrustThreshold::TWO_THIRDS)?);
    }
    Ok(())
}
