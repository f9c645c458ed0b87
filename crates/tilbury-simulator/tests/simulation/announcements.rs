//! Executions that overlap, because a proposer announces its block's content.

use tilbury_simulator::FaultKind::Crash;
use tilbury_simulator::{DiskDamage, Fault, Scenario};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

fn set_execution_time(scenario: &mut Scenario, execution_ms: u64) {
    (scenario.timing.execution_ms, scenario.submission_interval_us) = (execution_ms..=execution_ms, 50_000);
    scenario.handoff_count = 1;
}

#[test]
fn latency_includes_one_execution_and_not_two() {
    let [quick_ms, slow_ms] = [50, 200].map(|execution_ms| {
        run_variants(2, |scenario| set_execution_time(scenario, execution_ms)).latency_ms.compute_percentile(50)
    });
    assert!((100..200).contains(&(slow_ms - quick_ms)), "medians of {quick_ms} and {slow_ms} ms");
}

#[test]
fn chain_survives_power_losses_between_an_announcement_and_the_votes() {
    run_variants(24, |scenario| {
        set_execution_time(scenario, 200);
        let first_node = scenario.seed as usize % SEAT_COUNT;
        let node_count = scenario.stakes.len() + scenario.gateway_count;
        let nodes = if scenario.seed % 2 == 0 { 0..node_count } else { first_node..first_node + 2 };
        let fault = build_fault(build_height_trigger(4), 500, nodes, Crash(DiskDamage::None));
        // The next announcement follows that proposal by about 550 ms.
        scenario.faults.push(Fault { delay_ms: 540 + 20 * scenario.seed, ..fault });
    });
}
