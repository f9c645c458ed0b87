//! `tilbury simulate`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::Serialize;
use tilbury_simulator::{EventLog, NamedScenario, Report, Scenario, run_scenario, run_seeds};
use tilbury_types::PROTOCOL_VERSION_2;

use crate::output::Output;

/// Run nodes and light clients in virtual time under random faults, and check the promises.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tilbury simulate --seeds 0..1000\n  tilbury simulate --seeds 17 --log\n  \
    tilbury simulate --scenario colluders-consecutive --seeds 0..20")]
pub(crate) struct Arguments {
    /// The seeds to run: A..B without B, or one seed.
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Run a fixed scenario with 45 seats on the reference network, instead of a random one per seed.
    #[arg(long, value_name = "NAME", value_parser = build_scenario_parser())]
    scenario: Option<NamedScenario>,
    /// Replace the scenario's load with this many transfers per second.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: Option<u64>,
    /// Add transactions that compete for idempotency keys and invoices to every scenario.
    #[arg(long)]
    compound_transactions: bool,
    /// Run the seeds as the regression tests do, on chains of at most this protocol version.
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["scenario", "compound_transactions"], value_parser = build_regression_parser())]
    regression_version: Option<u16>,
    /// Report the longest stall instead of failing if it exceeds the time limits of P4.
    #[arg(long)]
    measure_only: bool,
    /// Print the scenario and the events of one seed.
    #[arg(long, conflicts_with = "json")]
    log: bool,
    /// Also print every input of the node with this index.
    #[arg(long, value_name = "NODE", requires = "log")]
    trace_node: Option<usize>,
    /// Number of seeds that run at once [default: the number of cores].
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    report: Report,
    slot_fill_ratio: f64,
    elapsed_s: f64,
    failed_seeds: Vec<u64>,
    violations: Vec<String>,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let parse_seed =
        |text: &str| text.trim().parse::<u64>().with_context(|| format!("seed {text:?} is not an integer"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range is empty: its end is excluded");
    Ok(seeds)
}

fn build_scenario_parser() -> impl TypedValueParser<Value = NamedScenario> {
    PossibleValuesParser::new(NamedScenario::iterate_all().map(|scenario| scenario.name))
        .map(|name| NamedScenario::find(&name).expect("the parser accepts known names only"))
}

fn build_regression_parser() -> impl TypedValueParser<Value = u16> {
    PossibleValuesParser::new(["2", "4", "5"]).try_map(|text| text.parse())
}

impl Arguments {
    fn build_scenario(&self, seed: u64) -> Scenario {
        let mut scenario = match (self.scenario, self.regression_version) {
            (Some(named), _) => named.build(seed),
            (None, Some(PROTOCOL_VERSION_2)) => Scenario::generate_for_version_2(seed),
            (None, Some(version)) => Scenario::generate_for_version(seed, version),
            (None, None) => Scenario::generate(seed),
        };
        self.rate.into_iter().for_each(|rate| scenario.set_rate(rate));
        if self.compound_transactions {
            scenario.enable_compound_transactions();
        }
        scenario.checks_liveness_bounds &= !self.measure_only;
        scenario
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    if arguments.log {
        return replay_seed(&arguments, output);
    }
    let start = Instant::now();
    let thread_count = arguments.threads.map_or(0, usize::from);
    let (report, failures) = run_seeds(
        arguments.seeds.clone(),
        thread_count,
        |seed| arguments.build_scenario(seed),
        |failure| {
            if !output.is_json {
                eprintln!("{failure}");
            }
        },
    )?;
    let summary = Summary {
        slot_fill_ratio: report.compute_slot_fill_ratio(),
        report,
        elapsed_s: start.elapsed().as_secs_f64(),
        failed_seeds: failures.iter().map(|failure| failure.seed).collect(),
        violations: failures.iter().map(ToString::to_string).collect(),
    };
    output.print_result(&summary, format_args!("{}\n{:28}{:.1}", summary.report, "elapsed_s", summary.elapsed_s))?;
    if let Some(seed) = summary.failed_seeds.first() {
        bail!("{} seeds failed; replay the first with the same options and --seeds {seed} --log", failures.len());
    }
    Ok(())
}

fn replay_seed(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    ensure!(arguments.seeds.end - arguments.seeds.start == 1, "--log requires --seeds with one seed");
    let scenario = arguments.build_scenario(arguments.seeds.start);
    let mut write_result = writeln!(std::io::stdout(), "{scenario:?}");
    let write_line = &mut |line: &str| {
        if write_result.is_ok() {
            write_result = writeln!(std::io::stdout(), "{line}");
        }
    };
    let report = run_scenario(&scenario, Some(EventLog { traced_node: arguments.trace_node, write_line }))?;
    write_result?;
    output.print_result(&report, &report)
}
