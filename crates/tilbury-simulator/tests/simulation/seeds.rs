//! Random scenarios.

use tilbury_simulator::{EventLog, Scenario, run_scenario, run_seeds};

use crate::run_passing_scenario;

fn record_log(seed: u64) -> Vec<String> {
    let mut lines = Vec::new();
    let log = EventLog { traced_node: Some(0), write_line: &mut |line| lines.push(line.to_owned()) };
    run_scenario(&Scenario::generate(seed), Some(log)).unwrap();
    lines
}

#[test]
fn keeps_every_promise_in_the_first_seeds() {
    let (report, failures) = run_seeds(0..200, 0, Scenario::generate, |_| {}).unwrap();
    assert_eq!(failures, []);
    assert_eq!(report.run_count, 200);
    // The seeds must keep reaching these situations, or they would pass without testing them.
    assert!(report.swap_count >= report.handoff_count && report.handoff_count >= 400, "{report}");
    assert!(report.liveness_checked_ms > report.virtual_ms / 3, "{report}");
    for count in [
        report.fallback_round_count,
        report.yield_count,
        report.sync_count,
        report.snapshot_import_count,
        report.fence_count,
        report.jailed_count,
    ] {
        assert!(count > 0, "{report}");
    }
}

#[test]
fn keeps_every_promise_while_the_authority_and_an_issuer_act() {
    let build_scenario = |seed| {
        let mut scenario = Scenario::generate(seed);
        (scenario.clients.has_governance, scenario.handoff_count) = (true, scenario.handoff_count + 2);
        scenario
    };
    let (report, failures) = run_seeds(0..30, 0, build_scenario, |_| {}).unwrap();
    assert_eq!(failures, []);
    assert!(report.governance_count >= 15 * report.run_count, "{report}");
}

#[test]
fn replays_a_seed_exactly() {
    for seed in 0..8 {
        assert!(record_log(seed) == record_log(seed), "two runs of seed {seed} differ");
    }
}

#[test]
fn logging_does_not_change_a_run() {
    let log = EventLog { traced_node: Some(0), write_line: &mut |_| {} };
    let scenario = Scenario::generate(1);
    assert_eq!(run_scenario(&scenario, Some(log)), Ok(run_passing_scenario(&scenario)));
}
