//! A surge, a failing region, a stall and many gateways: no valid transfer is refused, and the latency stays normal.

use tilbury_simulator::{NamedScenario, Report, Scenario};

use crate::{assert_p99_within, build_small_scenario, run_passing_scenario};

#[track_caller]
fn run_without_refusals(scenario: &Scenario, p99_limit_ms: u64) -> Report {
    let report = run_passing_scenario(scenario);
    assert!(report.refused_count == 0 && report.latency_ms.compute_percentile(50) > 0, "{report}");
    assert_p99_within(&report, p99_limit_ms);
    report
}

#[test]
fn start_of_a_surge_is_carried() {
    let mut scenario = Scenario { handoff_count: 0, ..build_small_scenario("national-surge") };
    let burst = scenario.clients.burst.as_mut().unwrap();
    burst.duration_ms = 3000;
    scenario.clients.measured_range_ms = Some(burst.start_ms..burst.start_ms + burst.duration_ms);
    run_without_refusals(&scenario, 2200);
}

#[test]
fn failing_region_delays_no_transfer_beyond_5_s() {
    let report = run_without_refusals(&build_small_scenario("national-region-failure"), 2200);
    assert!(report.latency_ms.compute_percentile(100) <= 5000, "{report}");
}

/// In this seed, seats of the region have their turns just after it has lost its bandwidth.
/// If they propose, the p99 is 2,077 ms.
#[test]
fn starved_seats_of_a_failing_region_do_not_raise_the_p99() {
    run_without_refusals(&NamedScenario::find("national-region-failure").unwrap().build_with_seats(3, 15), 2000);
}

#[test]
fn batches_that_validators_fetch_after_a_stall_do_not_depend_on_its_length() {
    let mut scenario = build_small_scenario("stall");
    let long_count = run_without_refusals(&scenario, 2000).requested_batch_count;
    (scenario.faults[0].duration_ms, scenario.clients.measured_range_ms) = (Some(8000), None);
    let short_count = run_passing_scenario(&scenario).requested_batch_count;
    assert!(long_count <= short_count * 3 / 2, "{long_count} requests after 30 s, {short_count} after 8 s");
}

/// With slots of 8 s, 24 gateways send as many batches per slot as 140 do with the usual slots.
#[test]
fn batches_of_many_gateways_fit_a_block() {
    let mut scenario = Scenario { gateway_count: 24, handoff_count: 0, ..Scenario::new(0, 4) };
    (scenario.parameters.slot_duration_ms, scenario.clients.measured_range_ms) = (8000, Some(32_000..80_000));
    // The validators wait for 28 s at their start, and the time limits of P4 are those of the usual slots.
    scenario.checks_liveness_bounds = false;
    scenario.set_rate(600);
    run_without_refusals(&scenario, 2 * 8000 + 500);
}
