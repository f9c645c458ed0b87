//! Runs of the simulator that every build must pass.

mod announcements;
mod block_log_files;
mod byzantine;
mod catch_up;
mod compound_transactions;
mod data_path;
mod election_limits;
mod failure_cases;
mod false_sources;
mod faulty_proposers;
mod late_votes;
mod lost_disks;
mod named_scenarios;
mod national_load;
mod outages;
mod overload;
mod regressions;
mod scheduled_version;
mod seeds;
mod slow_validators;
mod snapshot_catch_up;
mod split_votes;
mod starved_seats;
mod tail_latency;
mod version_4;
mod version_5;

use tilbury_simulator::{
    EventLog, Fault, FaultKind, NamedScenario, Report, Scenario, Trigger, run_scenario, run_seeds,
};
use tilbury_types::Height;

const SEAT_COUNT: usize = 7;

fn build_variant(seed: u64, configure_scenario: impl Fn(&mut Scenario)) -> Scenario {
    let mut scenario = Scenario { certificate_sample_interval: 16, ..Scenario::new(seed, SEAT_COUNT) };
    configure_scenario(&mut scenario);
    scenario
}

/// Asserts that `mutation` causes a violation that satisfies `is_expected`, in a seed that passes without it.
#[cfg(tilbury_mutations)]
fn assert_detected(
    mutation: tilbury_types::mutation::Mutation,
    configure_scenario: fn(&mut Scenario),
    is_expected: fn(&tilbury_simulator::Violation) -> bool,
) {
    tilbury_types::mutation::set_mutation(Some(mutation));
    let mut failures = (0..500).filter_map(|seed| run_scenario(&build_variant(seed, configure_scenario), None).err());
    let failure = failures.find(|failure| is_expected(&failure.violation)).expect("a seed detects the mutation");
    tilbury_types::mutation::set_mutation(None);
    run_passing_scenario(&build_variant(failure.seed, configure_scenario));
    println!("{mutation:?} is detected by the simulator: {failure}");
}

/// Runs `seed_count` seeds of a network of 7 seats that `configure_scenario` changes.
#[track_caller]
fn run_variants(seed_count: u64, configure_scenario: impl Fn(&mut Scenario) + Sync) -> Report {
    let build_scenario = |seed| build_variant(seed, &configure_scenario);
    let (report, failures) = run_seeds(0..seed_count, 0, build_scenario, |_| {}).unwrap();
    assert_eq!(failures, []);
    report
}

/// Returns the named scenario with 15 seats and one handoff. It costs a tenth of the run with 45.
fn build_small_scenario(name: &str) -> Scenario {
    Scenario { handoff_count: 1, ..NamedScenario::find(name).unwrap().build_with_seats(0, 15) }
}

#[track_caller]
fn assert_p99_within(report: &Report, limit_ms: u64) {
    assert!(report.latency_ms.compute_percentile(99) <= limit_ms, "{report}");
}

fn build_height_trigger(height: u64) -> Trigger {
    Trigger::Proposal(Height(height))
}

#[track_caller]
fn run_passing_scenario(scenario: &Scenario) -> Report {
    run_scenario(scenario, None).unwrap_or_else(|failure| panic!("{failure}"))
}

/// Runs `scenario`, and returns its events, each with its time in seconds.
#[track_caller]
fn record_events(scenario: &Scenario) -> Vec<(f64, String)> {
    let mut events = Vec::new();
    let parse_event = |line: &str| {
        let (time_s, text) = line.trim_start().split_once(' ')?;
        Some((time_s.parse().ok()?, text.to_owned()))
    };
    let log = EventLog { traced_node: None, write_line: &mut |line| events.extend(parse_event(line)) };
    run_scenario(scenario, Some(log)).unwrap_or_else(|failure| panic!("{failure}"));
    events
}

fn build_fault(trigger: Trigger, duration_ms: u64, nodes: impl IntoIterator<Item = usize>, kind: FaultKind) -> Fault {
    Fault { trigger, delay_ms: 0, duration_ms: Some(duration_ms), nodes: nodes.into_iter().collect(), kind }
}
