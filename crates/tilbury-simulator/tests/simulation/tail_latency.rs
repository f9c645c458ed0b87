//! The p99 under packet loss and with sick machines, in virtual time. It includes the onset of each condition.

use tilbury_simulator::Report;

use crate::{assert_p99_within, build_small_scenario, run_passing_scenario};

/// Runs the scenario `name` at its own load, and asserts that it fills every slot and refuses nothing.
#[track_caller]
fn run_at_full_load(name: &str, max_p99_ms: u64) -> Report {
    check_report(run_passing_scenario(&build_small_scenario(name)), max_p99_ms)
}

/// The same at 200 transfers/s, for a condition that does not depend on the load.
#[track_caller]
fn run_condition(name: &str, max_p99_ms: u64) -> Report {
    let mut scenario = build_small_scenario(name);
    scenario.set_rate(200);
    check_report(run_passing_scenario(&scenario), max_p99_ms)
}

#[track_caller]
fn check_report(report: Report, max_p99_ms: u64) -> Report {
    assert_p99_within(&report, max_p99_ms);
    assert_eq!((report.block_count, report.refused_count), (report.slot_count, 0), "{report}");
    report
}

#[test]
fn clean_network_needs_no_fetch() {
    assert_eq!(run_condition("clean", 1920).requested_batch_count, 0);
}

#[test]
fn packet_loss_costs_little() {
    run_condition("loss-1", 1950);
    assert!(run_condition("loss-3", 1970).requested_batch_count > 0);
}

#[test]
fn packet_loss_costs_little_when_every_signature_is_needed() {
    run_condition("loss-1-dead", 2100);
}

#[test]
fn cellular_clients_add_little_more_than_their_round_trip() {
    run_condition("cellular-clients", 2020);
}

#[test]
fn sick_validators_yield_their_turns() {
    // The two sick seats have the two turns that follow the onset, which are 4% of this short run.
    for (name, max_p99_ms) in [("slow-disks", 2150), ("slow-links", 2050), ("wrong-clocks", 2050), ("slow-cpus", 2300)]
    {
        assert!(run_condition(name, max_p99_ms).yield_count >= 2, "{name}");
    }
}

#[test]
fn validators_with_capped_links_delay_nobody() {
    assert!(run_at_full_load("capped-links", 2050).yield_count >= 2);
}

#[test]
fn clients_avoid_a_slow_gateway() {
    run_condition("slow-gateway-disk", 2100);
    run_condition("slow-gateway-link", 2100);
}

#[test]
fn gateway_avoids_a_relay_with_a_capped_upload() {
    run_at_full_load("capped-relay", 2100);
}

#[test]
fn proposers_forward_the_batches_that_reach_only_them() {
    assert!(run_condition("private-batches", 2050).requested_batch_count > 0);
}

#[test]
fn region_is_cut_off_and_returns() {
    assert!(run_condition("region-cut", 2200).sync_count > 0);
}

#[test]
fn loss_and_dead_and_sick_validators_and_a_slow_gateway_coincide() {
    run_condition("all-at-once", 2300);
}

#[test]
fn validators_without_udp_delay_nobody() {
    run_condition("blocked-udp", 2050);
}
