//! Elections from protocol version 5.

use tilbury_simulator::{DiskDamage, Fault, FaultKind, Scenario, run_scenario};

use crate::{build_fault, build_height_trigger, build_variant, run_variants};

/// A term is longer than the window for heartbeats.
fn use_long_epochs(scenario: &mut Scenario) {
    scenario.enable_compound_transactions();
    scenario.parameters.epoch_length = 64;
}

/// Two of seven seats and both standbys crash for good, after their checkpoint signatures.
fn crash_before_the_window(scenario: &mut Scenario) {
    use_long_epochs(scenario);
    scenario.permanent_validators = vec![0, 1];
    let fault = build_fault(build_height_trigger(24), 0, [0, 1, 7, 8], FaultKind::Crash(DiskDamage::None));
    scenario.faults.push(Fault { duration_ms: None, ..fault });
}

#[test]
fn heartbeats_let_every_election_seat_its_standbys() {
    let report = run_variants(4, use_long_epochs);
    assert_eq!(report.swap_count, 2 * report.handoff_count, "{report}");
}

#[test]
fn crashed_standbys_halt_only_a_chain_of_version_4() {
    assert_eq!(run_variants(4, crash_before_the_window).swap_count, 0);
    let scenario = Scenario { protocol_version: 4, ..build_variant(0, crash_before_the_window) };
    assert!(run_scenario(&scenario, None).is_err());
}

#[test]
fn random_scenarios_keep_every_promise() {
    let report = run_variants(48, |scenario| {
        *scenario = Scenario::generate_for_version_2(scenario.seed);
        scenario.enable_compound_transactions();
        scenario.protocol_version = 5;
    });
    assert!(report.swap_count >= report.handoff_count, "{report}");
}
