//! Random scenarios.

use std::collections::BTreeSet;

use tilbury_simulator::{EventLog, Scenario, run_scenario, run_seeds};
use tilbury_types::LATEST_PROTOCOL_VERSION;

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
    assert!(report.latest_version_block_count > report.block_count / 4 * 3, "{report}");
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
fn at_least_80_percent_of_the_seeds_start_with_the_latest_version_or_switch_to_it() {
    let list_versions = || (0..2000).map(|seed| Scenario::generate(seed).get_last_protocol_version());
    let latest_count = list_versions().filter(|version| *version == LATEST_PROTOCOL_VERSION).count();
    assert!(latest_count >= 1600, "{latest_count} of 2000 scenarios run the latest version");
    assert_eq!(BTreeSet::from_iter(list_versions()), BTreeSet::from_iter(2..=LATEST_PROTOCOL_VERSION));
}

#[test]
fn keeps_every_promise_while_the_authority_and_an_issuer_act() {
    let build_scenario = |seed| {
        let mut scenario = Scenario::generate(seed);
        (scenario.clients.has_governance, scenario.handoff_count) = (true, scenario.handoff_count + 2);
        // Those payers also send as the authority, whose key the governor replaces.
        scenario.clients.has_compound_transactions = false;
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
