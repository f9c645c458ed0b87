//! The named scenarios, in virtual time. Every run also checks P1 to P4.

use tilbury_simulator::{Fault, FaultKind, NamedScenario, Report, Scenario};

use crate::{assert_p99_within, build_fault, build_height_trigger, run_passing_scenario};

/// Runs the scenario `name` across one handoff.
fn run_named(name: &str) -> Report {
    run_passing_scenario(&Scenario { handoff_count: 1, ..NamedScenario::find(name).unwrap().build(0) })
}

#[test]
fn fills_every_slot_in_regular_rounds_and_swaps_15_seats_when_healthy() {
    let report = run_named("healthy");
    assert_eq!((report.block_count, report.swap_count, report.max_finality_lag), (report.slot_count, 15, 2));
    assert_eq!((report.fallback_round_count, report.yield_count), (0, 0));
    assert_p99_within(&report, 2000);
    assert!(report.commit_latency_ms.compute_percentile(99) <= 1350, "{report}");
}

#[test]
fn fills_every_slot_with_votes_200_ms_late() {
    let report = run_named("votes-200");
    assert_eq!(report.block_count, report.slot_count);
    assert_p99_within(&report, 2450);
}

#[test]
fn fills_every_slot_with_votes_400_ms_late() {
    let report = run_named("votes-400");
    assert_eq!(report.block_count, report.slot_count);
}

#[test]
fn keeps_finalizing_with_votes_900_ms_late() {
    assert_eq!(run_named("votes-900").handoff_count, 1);
}

#[test]
fn fills_97_percent_of_slots_with_14_dead_seats() {
    for name in ["dead-consecutive", "dead-interleaved"] {
        let report = run_named(name);
        assert!(report.compute_slot_fill_ratio() >= 0.97, "{name}: {report}");
    }
}

#[test]
fn jails_an_equivocating_proposer_within_the_lag_bound() {
    assert_eq!(run_named("equivocating-proposer").jailed_count, 1);
}

#[test]
fn keeps_the_lag_bound_with_14_colluders() {
    for name in ["colluders-consecutive", "colluders-interleaved", "forging-colluders"] {
        let report = run_named(name);
        assert!(report.max_finality_lag <= 3 && report.fallback_round_count > 0, "{name}: {report}");
    }
}

#[test]
fn backups_replace_14_withheld_proposals() {
    assert!(run_named("withheld-proposals").max_stall_ms < 3000);
}

#[test]
fn five_seats_with_slow_disks_yield_their_turns() {
    let mut scenario = Scenario { handoff_count: 1, ..NamedScenario::find("healthy").unwrap().build(0) };
    (scenario.timing.execution_ms, scenario.permanent_validators) = (10..=30, (5..10).collect());
    let fault = build_fault(build_height_trigger(4), 0, 5..10, FaultKind::DelayFsync(1000));
    scenario.faults.push(Fault { duration_ms: None, ..fault });
    let report = run_passing_scenario(&scenario);
    assert_eq!(report.yield_count, 5, "each seat yields without a break, also during the handoff: {report}");
    assert_p99_within(&report, 2000);
}

#[test]
fn recovers_from_a_partition_and_from_a_power_loss_at_the_handoff() {
    for name in ["partition-at-handoff", "power-loss-at-handoff"] {
        assert_eq!(run_named(name).fault_count, 1, "{name}");
    }
}
