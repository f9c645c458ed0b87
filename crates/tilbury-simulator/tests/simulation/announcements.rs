//! Executions that precede their slot, because a proposer announces its block's content.

use tilbury_simulator::FaultKind::Crash;
use tilbury_simulator::{DiskDamage, Fault, Scenario, Strategy};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

fn set_execution_time(scenario: &mut Scenario, execution_ms: u64) {
    (scenario.timing.execution_ms, scenario.submission_interval_us) = (execution_ms..=execution_ms, 50_000);
    scenario.handoff_count = 1;
}

/// Sets a load of 1,000 transfers/s, of which each takes `transaction_us` to execute.
fn set_transaction_time(scenario: &mut Scenario, transaction_us: u64) {
    scenario.set_rate(1000);
    scenario.timing.execution_ms = 1..=1;
    scenario.timing.transaction_execution_ns = 1000 * transaction_us;
    scenario.handoff_count = 1;
}

#[test]
fn latency_does_not_include_the_fixed_cost_of_an_execution() {
    let [quick_ms, slow_ms] = [50, 200].map(|execution_ms| {
        run_variants(2, |scenario| set_execution_time(scenario, execution_ms)).latency_ms.compute_percentile(50)
    });
    assert!(slow_ms < quick_ms + 30, "medians of {quick_ms} and {slow_ms} ms");
}

/// The executions take 2 and 300 ms.
#[test]
fn latency_includes_less_than_a_fifth_of_the_execution_of_the_transactions() {
    let [quick_ms, slow_ms] = [2, 400].map(|transaction_us| {
        run_variants(2, |scenario| set_transaction_time(scenario, transaction_us)).latency_ms.compute_percentile(50)
    });
    assert!(slow_ms < quick_ms + 60, "medians of {quick_ms} and {slow_ms} ms");
}

#[test]
fn finality_keeps_its_bounds_while_two_of_seven_seats_announce_falsely_under_load() {
    run_variants(8, |scenario| {
        set_transaction_time(scenario, 200);
        scenario.permanent_validators = vec![0, 1 + scenario.seed as usize % (SEAT_COUNT - 1)];
        scenario.byzantine_validators =
            scenario.permanent_validators.iter().map(|validator| (*validator, Strategy::AnnounceFalsely)).collect();
    });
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
