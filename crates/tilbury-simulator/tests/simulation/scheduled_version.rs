//! A protocol version that the authority schedules, and that operators install by a rolling restart under load.

use tilbury_simulator::{DiskDamage, FaultKind, Scenario, Violation, run_scenario};
use tilbury_types::Term;

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

/// Schedules version 3 for term 1, and restarts `nodes` one after the other from height 3 on, three blocks apart.
fn restart_in_turn(scenario: &mut Scenario, nodes: impl IntoIterator<Item = usize>) {
    (scenario.version_3_term, scenario.handoff_count) = (Some(Term(1)), 4);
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
    assert_eq!(report.block_count - report.version_3_block_count, 8 * 48, "{report}");
    assert!(report.max_stall_ms <= 3000 && report.compute_slot_fill_ratio() >= 0.97, "{report}");
}

#[test]
fn version_waits_while_four_of_seven_seats_have_it() {
    let report = run_variants(4, |scenario| {
        scenario.swap_count = 0;
        restart_in_turn(scenario, 0..4);
    });
    assert_eq!((report.fault_count, report.version_3_block_count), (4 * 4, 0), "{report}");
}

#[test]
fn node_without_the_version_stops_and_names_it() {
    let mut scenario = Scenario { swap_count: 0, ..Scenario::new(0, SEAT_COUNT) };
    let nodes = scenario.list_nodes();
    restart_in_turn(&mut scenario, nodes.into_iter().rev().filter(|node| *node != 2));
    let violation = run_scenario(&scenario, None).unwrap_err().violation;
    assert!(
        matches!(&violation, Violation::NodeFailed { node: 2, reason } if reason.contains("version 3")),
        "{violation}"
    );
}
