//! Validators that are behind. Every run also checks that each is up within the catch-up limit.

use tilbury_simulator::FaultKind::{Crash, LimitDownload};
use tilbury_simulator::{DiskDamage, Fault, Scenario};

use crate::{build_fault, build_height_trigger, record_events};

/// Returns the time from the end of the crash of node 1 until its first vote as a caught-up node.
fn measure_catch_up_s(scenario: &Scenario) -> f64 {
    let events = record_events(scenario);
    let mut later_events = events.iter().skip_while(|(_, text)| !text.ends_with("Crash(None) ends on [1]"));
    let (restart_s, _) = later_events.next().expect("the node restarts");
    later_events.find(|(_, text)| text.starts_with("n1 is in ") && !text.contains("behind")).expect("it catches up");
    later_events.find(|(_, text)| text.starts_with("n1 sends vote ")).expect("it votes").0 - restart_s
}

/// Returns four seats without swaps, of which seat 1 is down for `downtime_ms`.
fn build_restart(seed: u64, epoch_length: u64, downtime_ms: u64) -> Scenario {
    let mut scenario = Scenario { swap_count: 0, handoff_count: 1, ..Scenario::new(seed, 4) };
    scenario.stakes.truncate(4);
    scenario.parameters.epoch_length = epoch_length;
    scenario.faults.push(build_fault(build_height_trigger(5), downtime_ms, [1], Crash(DiskDamage::None)));
    scenario
}

#[test]
fn validator_that_is_300_blocks_behind_needs_3_s_beyond_their_execution() {
    let mut scenario = build_restart(0, 200, 301 * 750);
    (scenario.timing.round_trips_ms, scenario.timing.execution_ms) = (vec![vec![80]], 5..=5);
    let catch_up_s = measure_catch_up_s(&scenario);
    assert!(catch_up_s <= 3.0 + 300.0 * 0.005, "{catch_up_s} s");
}

/// The load takes about half of the link. Twice the downtime would suffice if no round trip were needed.
#[test]
fn validator_with_a_narrow_link_catches_up_under_load() {
    let mut scenario = build_restart(0, 60, 5000);
    scenario.set_rate(3000);
    scenario.faults.push(Fault { duration_ms: Some(40_000), kind: LimitDownload(9), ..scenario.faults[0].clone() });
    let catch_up_s = measure_catch_up_s(&scenario);
    assert!(catch_up_s <= 15.0, "{catch_up_s} s");
}
