//! Prints how flow control behaves at each bottleneck, in virtual time.
//!
//! `flow_control SEED_COUNT [PREFIX...]` runs the cases whose names start with one of the prefixes, or all of them.

use rayon::prelude::*;
use tilbury_simulator::FaultKind::{Delay, DelayMessages, LimitDownload, LimitUpload, Pause, SlowCpu};
use tilbury_simulator::{Burst, EventLog, Fault, FaultKind, NamedScenario, Scenario, Trigger, run_scenario};
use tilbury_types::Height;

const STALL_MS: u64 = 30_000;

/// A name, and the function that builds the scenario from a seed.
type Case = (&'static str, fn(u64) -> Scenario);

const CASES: &[Case] = &[
    ("ledger-full", |seed| build_cpu_case(seed, 4, 8.0, (50_000, 5))),
    ("ledger-2x", |seed| build_cpu_case(seed, 4, 8.0, (100_000, 5))),
    ("ledger-10x", |seed| build_cpu_case(seed, 4, 40.0, (100_000, 5))),
    ("ledger-3x-15", |seed| build_cpu_case(seed, 15, 12.0, (100_000, 5))),
    ("verifiers-2x", |seed| build_cpu_case(seed, 4, 8.0, (2000, 400))),
    ("both-full-15", |seed| build_cpu_case(seed, 15, 8.0, (30_000, 170))),
    ("both-5x-15", |seed| build_cpu_case(seed, 15, 24.0, (50_000, 300))),
    ("mix-4x", |seed| {
        let mut scenario = build_cpu_case(seed, 15, 8.0, (30_000, 100));
        let nodes = scenario.list_nodes();
        add_fault(&mut scenario, nodes, SlowCpu(4), 7000, 6000);
        Scenario { checks_liveness_bounds: false, ..scenario }
    }),
    ("slow-14-of-45", |seed| {
        let mut scenario = build_cpu_case(seed, 45, 6.0, (30_000, 100));
        add_fault(&mut scenario, (2..45).step_by(3).take(14).collect(), SlowCpu(4), 750, 25_000);
        Scenario { swap_count: 0, ..scenario }
    }),
    ("slow-3-of-15", |seed| {
        let mut scenario = build_cpu_case(seed, 15, 6.0, (30_000, 100));
        add_fault(&mut scenario, vec![3, 8, 12], SlowCpu(3), 750, 25_000);
        Scenario { swap_count: 0, ..scenario }
    }),
    ("step-12x", |seed| {
        // A third of the size, with the costs that were measured on 4 cores without AVX-512.
        let mut scenario = Scenario { handoff_count: 0, ..build_named("national-surge", seed, 15) };
        (scenario.timing.transaction_execution_ns, scenario.timing.transaction_signature_us) = (6000, 20);
        let burst = scenario.clients.burst.as_mut().expect("the scenario has a burst");
        (burst.ramp_ms, burst.duration_ms) = (0, 4000);
        scenario.clients.measured_range_ms = Some(burst.start_ms..burst.start_ms + burst.duration_ms);
        scenario
    }),
    ("links-30", |seed| {
        let mut scenario = build_named("narrow-links", seed, 15);
        scenario.set_rate(16_000);
        (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (30, 0);
        scenario
    }),
    ("links-10-surge", |seed| {
        let mut scenario = build_slow_links(seed, 10, 1700);
        scenario.clients.burst = Some(Burst { start_ms: 8000, ramp_ms: 0, duration_ms: 15_000, factor: 12.0 });
        scenario
    }),
    ("links-delay", |seed| build_delay_case(seed, DelayMessages(200))),
    ("links-jitter", |seed| build_delay_case(seed, Delay(300))),
    ("stall-links-10", |seed| add_stall(build_slow_links(seed, 10, 1700))),
    ("stall-links-7", |seed| add_stall(build_slow_links(seed, 7, 3500))),
    ("stall-links-5", |seed| add_stall(build_slow_links(seed, 5, 2500))),
    ("stall-3000", |seed| build_named("stall", seed, 15)),
    ("region", |seed| build_named("national-region-failure", seed, 15)),
    ("starved", |seed| build_named("starved-seats", seed, 15)),
];

fn build_named(name: &str, seed: u64, seat_count: usize) -> Scenario {
    let scenario = NamedScenario::find(name).expect("the scenario exists").build_with_seats(seed, seat_count);
    Scenario { handoff_count: 1, ..scenario }
}

/// Multiplies a load of 1,875 transfers/s by `factor` for 15 s. A transfer takes `execution_ns` and `signature_us`.
fn build_cpu_case(seed: u64, seat_count: usize, factor: f64, (execution_ns, signature_us): (u64, u64)) -> Scenario {
    let named = build_named("overload", seed, 15);
    let mut scenario = Scenario { timing: named.timing, clients: named.clients, ..Scenario::new(seed, seat_count) };
    (scenario.gateway_count, scenario.certificate_sample_interval) = (if seat_count == 4 { 2 } else { 5 }, 16);
    (scenario.timing.transaction_execution_ns, scenario.timing.transaction_signature_us) = (execution_ns, signature_us);
    scenario.clients.burst = Some(Burst { start_ms: 3000, ramp_ms: 0, duration_ms: 15_000, factor });
    scenario.set_rate(1875);
    scenario
}

/// Returns 7 seats with links of `mbit_per_second`. A `rate` of 1,700 needs 2.2 Mbit/s.
fn build_slow_links(seed: u64, mbit_per_second: u64, rate: u64) -> Scenario {
    let named = build_named("narrow-links", seed, 15);
    let mut scenario = Scenario { timing: named.timing, clients: named.clients, ..Scenario::new(seed, 7) };
    (scenario.gateway_count, scenario.certificate_sample_interval, scenario.handoff_count) = (2, 16, 5);
    (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (100, 0);
    let validators = Vec::from_iter(0..scenario.stakes.len());
    for kind in [LimitUpload(mbit_per_second), LimitDownload(mbit_per_second)] {
        add_fault(&mut scenario, validators.clone(), kind, 0, 75_000);
    }
    scenario.set_rate(rate);
    Scenario { checks_liveness_bounds: false, ..scenario }
}

/// Delays every node's messages for 10 s, on links with ample bandwidth.
fn build_delay_case(seed: u64, kind: FaultKind) -> Scenario {
    let mut scenario = build_slow_links(seed, 1000, 12_000);
    (scenario.faults, scenario.handoff_count, scenario.timing.link_mbit_per_second) = (Vec::new(), 1, 1000);
    let nodes = scenario.list_nodes();
    add_fault(&mut scenario, nodes, kind, 4000, 10_000);
    scenario
}

fn add_stall(mut scenario: Scenario) -> Scenario {
    let (trigger, nodes) = (Trigger::Proposal(Height(8)), vec![0, 1, 2]);
    scenario.faults.push(Fault { trigger, delay_ms: 0, duration_ms: Some(STALL_MS), nodes, kind: Pause });
    scenario
}

fn add_fault(scenario: &mut Scenario, nodes: Vec<usize>, kind: FaultKind, delay_ms: u64, duration_ms: u64) {
    let (trigger, duration_ms) = (Trigger::Proposal(Height(1)), Some(duration_ms));
    scenario.faults.push(Fault { trigger, delay_ms, duration_ms, nodes, kind });
}

/// Returns the final height and the time in milliseconds of a status `line` of the event log.
fn parse_status(line: &str) -> Option<(u64, u64)> {
    let height = line.split_once(" is in ")?.1.split_once(" final ")?.1.split_once(':')?.0.parse().ok()?;
    let time_s: f64 = line.split_whitespace().next()?.parse().ok()?;
    Some((height, (1000.0 * time_s) as u64))
}

const COLUMN_NAMES: [&str; 6] = ["final per s", "refused", "p50 ms", "p99 ms", "pause ms", "empty slots"];

/// Returns the values of [`COLUMN_NAMES`], or the violation. A pause excludes the time of a planned stall.
fn measure_scenario(scenario: &Scenario) -> Result<[u64; 6], String> {
    let (mut last_height, mut last_time_ms, mut pause_ms) = (0, None, 0);
    let mut write_line = |line: &str| {
        if let Some((height, time_ms)) = parse_status(line).filter(|(height, _)| *height > last_height) {
            let interval_ms = time_ms - last_time_ms.replace(time_ms).unwrap_or(time_ms);
            pause_ms = pause_ms.max(interval_ms.checked_sub(STALL_MS).unwrap_or(interval_ms));
            last_height = height;
        }
    };
    let log = EventLog { traced_node: None, write_line: &mut write_line };
    let report = run_scenario(scenario, Some(log)).map_err(|failure| failure.to_string())?;
    let [p50_ms, p99_ms] = [50, 99].map(|percentage| report.latency_ms.compute_percentile(percentage));
    let rate = 1000 * report.transfer_count / report.virtual_ms;
    Ok([rate, report.refused_count, p50_ms, p99_ms, pause_ms, report.slot_count - report.block_count])
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seed_count: u64 = arguments.next().map_or(3, |text| text.parse().expect("SEED_COUNT is an integer"));
    let prefixes = Vec::from_iter(arguments);
    let is_selected = |(name, _): &&Case| prefixes.is_empty() || prefixes.iter().any(|it| name.starts_with(it));
    println!("{:16}{}", "", COLUMN_NAMES.map(|name| format!("{name:>16}")).concat());
    let format_row = |(name, build_scenario): &Case| {
        let results: Vec<_> =
            (0..seed_count).into_par_iter().map(|seed| measure_scenario(&build_scenario(seed))).collect();
        let mut row = format!("{name:16}");
        for column_index in 0..COLUMN_NAMES.len() {
            let values = results.iter().flatten().map(|values| values[column_index]);
            let [min, max] = [values.clone().min(), values.max()].map(Option::unwrap_or_default);
            row += &format!("{:>16}", if min == max { format!("{min}") } else { format!("{min}-{max}") });
        }
        results.iter().filter_map(|result| result.as_ref().err()).fold(row, |row, failure| row + "\n  " + failure)
    };
    CASES.par_iter().with_max_len(1).filter(is_selected).for_each(|case| println!("{}", format_row(case)));
}
