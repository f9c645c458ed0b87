//! `tilbury demo`: a short run of the main job, sized to this machine.

use std::time::Duration;

use super::bench::{Detail, RunArguments};
use crate::output::Output;

/// Two slots, so that every line covers the same number of blocks.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_SEAT_COUNT: usize = 15;
const RATE_PER_CORE: usize = 100;
const MAX_RATE: usize = 3000;

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn get_seat_count() -> usize {
    get_core_count().clamp(4, MAX_SEAT_COUNT)
}

fn get_rate() -> usize {
    (get_core_count() * RATE_PER_CORE).min(MAX_RATE)
}

/// Replaces the defaults of `bench`. With 20-block epochs, the first handoff comes after 18 s.
fn set_demo_default(argument: clap::Arg) -> clap::Arg {
    let default_value = match argument.get_id().as_str() {
        "validators" => get_seat_count(),
        "standby" => get_seat_count() / 3,
        "gateways" => 2,
        "epoch_length" => 20,
        "switch_delay" => 4,
        "accounts" => 10_000,
        "rate" | "terminals" => get_rate(),
        "duration_s" => return argument.default_value("40").help("Length of the measurement"),
        _ => return argument,
    };
    argument.default_value(default_value.to_string())
}

#[derive(clap::Args)]
#[command(mut_args(set_demo_default), after_help = "Example:\n  tilbury demo")]
pub(crate) struct Arguments {
    #[command(flatten)]
    run: RunArguments,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    if !output.is_json {
        eprintln!(
            "Payers submit transfers to a cluster of real processes, whose validators rotate. Each terminal and the\n\
             bridge verify a proof of finality for every payment, and trust no node. Ctrl-C stops everything.\n"
        );
    }
    arguments.run.run_bench(PROGRESS_INTERVAL, Detail::Summary, output)
}
