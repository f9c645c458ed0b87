//! Prints the p99 of a surge on busy validators, in virtual time. The costs are those of 250,000 transfers/s and 100 million
//! accounts on 4 cores.
//!
//! `surge SEED_COUNT [PREFIX...]` runs the cases whose names start with one of the prefixes, or all of them. It also prints the
//! events of the seed in the environment variable `LOGGED_SEED`.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tilbury_simulator::{Burst, EventLog, Fault, FaultKind, NamedScenario, Scenario, Trigger, run_scenario};
use tilbury_types::Height;

const SEAT_COUNT: usize = 10;
/// Number of real transfers whose costs one simulated transfer has.
const SCALE: u64 = 25;
const SURGE_START_MS: u64 = 3000;
const SURGE_DURATION_MS: u64 = 15_000;

/// A name, and the function that builds the scenario from a seed.
type Case = (&'static str, fn(u64) -> Scenario);

const CASES: &[Case] = &[
    ("noise", |seed| add_noise(build_surge(seed, 3400))),
    ("withheld", |seed| add_withheld_cores(add_noise(build_surge(seed, 3400)))),
    ("saturated", |seed| add_withheld_cores(add_noise(build_surge(seed, 4600)))),
];

/// A transfer's signature takes `signature_ns`. The measured time is 3,400 ns.
fn build_surge(seed: u64, signature_ns: u64) -> Scenario {
    let mut scenario = NamedScenario::find("national").expect("the scenario exists").build_with_seats(seed, SEAT_COUNT);
    scenario.set_rate(40_000 / SCALE);
    scenario.gateway_count = 3;
    scenario.handoff_count = 0;
    scenario.parameters.epoch_length = 200;
    scenario.stakes.truncate(SEAT_COUNT);
    scenario.swap_count = 0;
    scenario.checks_liveness_bounds = false;
    scenario.clients.burst =
        Some(Burst { start_ms: SURGE_START_MS, ramp_ms: 1000, duration_ms: SURGE_DURATION_MS, factor: 6.25 });
    scenario.clients.measured_range_ms = Some(SURGE_START_MS..SURGE_START_MS + SURGE_DURATION_MS);
    let timing = &mut scenario.timing;
    timing.link_mbit_per_second = 1000;
    timing.overhead_cpu_percent = 110;
    timing.transaction_execution_ns = 1700 * SCALE;
    timing.transaction_state_root_ns = 450 * SCALE;
    timing.state_root_thread_count = 4;
    timing.transaction_signature_us = signature_ns * SCALE / 1000;
    scenario
}

fn withhold_cores(scenario: &mut Scenario, node: usize, percent: u64, delay_ms: u64, duration_ms: u64) {
    let (trigger, kind) = (Trigger::Proposal(Height(1)), FaultKind::WithholdCores(percent));
    scenario.faults.push(Fault { trigger, delay_ms, duration_ms: Some(duration_ms), nodes: vec![node], kind });
}

/// Takes up to one core from each seat, and another amount every second.
fn add_noise(mut scenario: Scenario) -> Scenario {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(scenario.seed);
    for node in 0..SEAT_COUNT {
        for delay_ms in (0..SURGE_START_MS + SURGE_DURATION_MS).step_by(1000) {
            withhold_cores(&mut scenario, node, random.random_range(0..=25), delay_ms, 1000);
        }
    }
    scenario
}

/// Takes 1.7 cores from one seat throughout, so that backups propose. The next seat loses them for 1.4 s in every 2.5 s.
fn add_withheld_cores(mut scenario: Scenario) -> Scenario {
    let (seed, node) = (scenario.seed, scenario.seed as usize % SEAT_COUNT);
    withhold_cores(&mut scenario, node, 42, 0, SURGE_START_MS + SURGE_DURATION_MS);
    for index in 0..8 {
        let delay_ms = index * 2500 + (seed * 7919 + index * 104_729) % 1000;
        withhold_cores(&mut scenario, (node + 1) % SEAT_COUNT, 42, delay_ms, 1400);
    }
    scenario
}

/// Returns the p50, the p99, the number of refusals and the thousands of real transfers in the surge's smallest block, or
/// the violation.
fn measure_scenario(scenario: &Scenario) -> Result<[u64; 4], String> {
    let mut weights = Vec::new();
    let is_logged = std::env::var("LOGGED_SEED").is_ok_and(|text| text == scenario.seed.to_string());
    let mut write_line = |line: &str| {
        if is_logged {
            println!("{line}");
        }
        if let Some((_, weight)) = line.split_once(" builds ").and_then(|(_, text)| text.rsplit_once(' ')) {
            weights.push(weight.parse::<u64>().expect("the line ends with a weight") * SCALE / 1000);
        }
    };
    let log = EventLog { traced_node: None, write_line: &mut write_line };
    let report = run_scenario(scenario, Some(log)).map_err(|failure| failure.to_string())?;
    let is_full = |weight: &u64| *weight > 175;
    let surge = weights.iter().position(is_full).unwrap_or(0)..weights.iter().rposition(is_full).unwrap_or(0);
    let min_weight = weights[surge].iter().copied().min().unwrap_or(0);
    let [p50_ms, p99_ms] = [50, 99].map(|percentage| report.latency_ms.compute_percentile(percentage));
    Ok([p50_ms, p99_ms, report.refused_count, min_weight])
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seed_count: u64 = arguments.next().map_or(8, |text| text.parse().expect("SEED_COUNT is an integer"));
    let prefixes = Vec::from_iter(arguments);
    let is_selected = |(name, _): &&Case| prefixes.is_empty() || prefixes.iter().any(|it| name.starts_with(it));
    for (name, build_scenario) in CASES.iter().filter(is_selected) {
        let results: Vec<_> =
            (0..seed_count).into_par_iter().map(|seed| measure_scenario(&build_scenario(seed))).collect();
        let list_column = |index: usize| Vec::from_iter(results.iter().flatten().map(|values| values[index]));
        let p50_ms = list_column(0).iter().sum::<u64>() / seed_count;
        let refused_count: u64 = list_column(2).iter().sum();
        println!(
            "{name:10} mean p50 {p50_ms}, refused {refused_count}, p99 {:?}, smallest block {:?}",
            list_column(1),
            list_column(3)
        );
        results.iter().filter_map(|result| result.as_ref().err()).for_each(|failure| println!("  {failure}"));
    }
}
