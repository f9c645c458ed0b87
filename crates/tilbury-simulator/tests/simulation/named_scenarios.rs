//! The named scenarios. Every run also checks P1 to P4.

use tilbury_simulator::{AckPolicy, NamedScenario, Report, Scenario, Violation, run_scenario};

use crate::run_passing_scenario;

fn build_scenario(name: &str) -> Scenario {
    NamedScenario::find(name).unwrap().build(0)
}

/// Runs the scenario `name` across one handoff.
fn run_named(name: &str) -> Report {
    run_passing_scenario(&Scenario { handoff_count: 1, ..build_scenario(name) })
}

#[test]
fn fills_every_slot_and_swaps_15_seats_when_healthy() {
    let report = run_named("healthy");
    assert_eq!((report.block_count, report.swap_count, report.max_finality_lag), (report.slot_count, 15, 2));
    assert!(report.latency_ms.compute_percentile(99) <= 2000, "{report}");
    assert!(report.commit_latency_ms.compute_percentile(99) <= 1350, "{report}");
}

#[test]
fn fills_every_slot_with_votes_200_ms_late() {
    let report = run_named("votes-200");
    assert_eq!(report.block_count, report.slot_count);
    assert!(report.latency_ms.compute_percentile(99) <= 2450, "{report}");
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
    let report = run_named("equivocating-proposer");
    assert_eq!((report.jailed_count, report.recovery_block_count), (1, 0));
}

#[test]
fn keeps_the_lag_bound_with_14_colluders() {
    for name in ["colluders-consecutive", "colluders-interleaved", "forging-colluders"] {
        assert_eq!(run_named(name).recovery_block_count, 0, "{name}");
    }
}

#[test]
fn colluders_break_the_lag_bound_of_a_single_ack_round() {
    let is_lag_exceeded = |seed| {
        let scenario = Scenario { seed, ack_policy: AckPolicy::OneRound, ..build_scenario("colluders-consecutive") };
        run_scenario(&scenario, None).is_err_and(|failure| matches!(failure.violation, Violation::LagExceeded { .. }))
    };
    assert!((0..8).any(is_lag_exceeded));
}

#[test]
fn recovers_from_a_partition_and_from_a_power_loss_at_the_handoff() {
    for name in ["partition-at-handoff", "power-loss-at-handoff"] {
        assert_eq!(run_named(name).fault_count, 1, "{name}");
    }
}
