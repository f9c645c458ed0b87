//! A protocol version that the authority schedules, and that operators install by a rolling restart under load.

use tilbury_simulator::{DiskDamage, FaultKind, Scenario, Strategy};
use tilbury_types::{LATEST_PROTOCOL_VERSION, Term, VersionSchedule};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, record_events, run_variants};

/// Starts the chain with the previous version, and schedules the latest for term 1.
fn schedule_latest_version(scenario: &mut Scenario) {
    scenario.protocol_version = LATEST_PROTOCOL_VERSION - 1;
    scenario.version_schedule = Some(VersionSchedule { version: LATEST_PROTOCOL_VERSION, term: Term(1) });
}

/// Schedules the latest version, and restarts `nodes` one after the other from height 3 on, three blocks apart.
fn restart_in_turn(scenario: &mut Scenario, nodes: impl IntoIterator<Item = usize>) {
    schedule_latest_version(scenario);
    scenario.handoff_count = 4;
    for (node, height) in nodes.into_iter().zip((3..).step_by(3)) {
        scenario.faults.push(build_fault(
            build_height_trigger(height),
            300,
            [node],
            FaultKind::Crash(DiskDamage::None),
        ));
    }
}

#[test]
fn version_takes_effect_at_a_term_after_a_rolling_restart_without_a_stall() {
    let report = run_variants(8, |scenario| {
        // The restarts end at height 30, within term 0, and the last seats must propose afterwards.
        scenario.parameters.epoch_length = 45;
        restart_in_turn(scenario, scenario.list_nodes());
        scenario.handoff_count = 2;
    });
    // Term 0 has 48 blocks.
    assert_eq!(report.block_count - report.switched_block_count, 8 * 48, "{report}");
    assert!(report.max_stall_ms <= 3000 && report.compute_slot_fill_ratio() >= 0.97, "{report}");
}

#[test]
fn version_waits_while_four_of_seven_seats_have_it() {
    let report = run_variants(4, |scenario| {
        scenario.swap_count = 0;
        restart_in_turn(scenario, 0..4);
    });
    assert_eq!((report.fault_count, report.switched_block_count), (4 * 4, 0), "{report}");
}

#[test]
fn node_without_the_version_stops_and_names_it() {
    let mut scenario = Scenario { swap_count: 0, ..Scenario::new(0, SEAT_COUNT) };
    let nodes = scenario.list_nodes();
    restart_in_turn(&mut scenario, nodes.into_iter().rev().filter(|node| *node != 2));
    let events = record_events(&scenario);
    let version = format!("version {LATEST_PROTOCOL_VERSION}");
    let stops: Vec<_> = events.iter().map(|(_, text)| text).filter(|text| text.contains("after it stopped")).collect();
    assert!(matches!(stops[..], [text] if text.starts_with("n2 ") && text.contains(&version)), "{stops:?}");
}

/// The first election seats both standbys instead of upgraded seats. The first `outdated_count` of four validators lack
/// the version: the standbys, and then two seats.
fn mix_versions_at_an_election(scenario: &mut Scenario, outdated_count: usize) {
    let outdated_nodes = &[SEAT_COUNT, SEAT_COUNT + 1, 0, 1][..outdated_count];
    schedule_latest_version(scenario);
    scenario.permanent_validators = vec![0, 1];
    scenario.upgraded_nodes = scenario.list_nodes().into_iter().filter(|node| !outdated_nodes.contains(node)).collect();
}

#[test]
fn version_takes_effect_without_a_stall_while_an_election_seats_two_outdated_standbys() {
    let report = run_variants(8, |scenario| mix_versions_at_an_election(scenario, 2));
    // Term 0 has 15 blocks.
    assert_eq!(report.block_count - report.switched_block_count, 8 * 15, "{report}");
    assert!(report.max_stall_ms <= 3000, "{report}");
}

#[test]
fn version_waits_while_an_election_can_leave_it_without_a_quorum() {
    let report = run_variants(8, |scenario| mix_versions_at_an_election(scenario, 3 + scenario.seed as usize % 2));
    assert_eq!(report.switched_block_count, 0, "{report}");
}

/// An election seats the outdated forger beside an outdated honest seat, and its signal completes the quorum.
#[test]
fn forged_signal_of_an_outdated_seat_can_switch_the_version() {
    let forged_scenario = Scenario::generate(407);
    // Another scenario would need another seed.
    assert_eq!(forged_scenario.byzantine_validators, [(5, Strategy::Equivocate)]);
    assert!(!forged_scenario.upgraded_nodes.contains(&5));
    let report = run_variants(1, |scenario| *scenario = forged_scenario.clone());
    assert!(report.switched_block_count > 0, "{report}");
}

#[test]
fn random_scenarios_with_mixed_versions_keep_every_promise() {
    let scenarios = (0..).map(Scenario::generate).filter(|scenario| scenario.version_schedule.is_some());
    let scenarios: Vec<_> = scenarios.take(24).collect();
    let report = run_variants(scenarios.len() as u64, |scenario| *scenario = scenarios[scenario.seed as usize].clone());
    assert!(report.switched_block_count > 0, "{report}");
}
