//! Colluders that forge messages, and upgrades from protocol version 1.

use tilbury_consensus::rank_seats;
use tilbury_simulator::{DiskDamage, Fault, FaultKind, NamedScenario, Scenario, Strategy};
use tilbury_types::Round;

use crate::{build_fault, build_height_trigger, run_passing_scenario, run_variants};

const STRATEGIES: [Strategy; 4] = [Strategy::Equivocate, Strategy::Forge, Strategy::Prolong, Strategy::SplitVotes];

/// Makes two of seven seats collude.
fn add_colluders(scenario: &mut Scenario) {
    let strategy = STRATEGIES[scenario.seed as usize % STRATEGIES.len()];
    scenario.permanent_validators = vec![2, 3];
    scenario.byzantine_validators = vec![(2, strategy), (3, strategy)];
}

/// Adds colluders that split votes, a period in which signatures are lost, and then a power loss of all nodes.
fn lose_signatures_and_power(scenario: &mut Scenario) {
    add_colluders(scenario);
    for height in [2, 8, 14].map(|height| height + scenario.seed / 4 % 6) {
        let (trigger, duration_ms) = (build_height_trigger(height), 1000 + scenario.seed * 379 % 3000);
        scenario.faults.push(build_fault(trigger, duration_ms, scenario.list_nodes(), FaultKind::SelectiveLoss(35)));
        let power_loss = build_fault(trigger, 500, scenario.list_nodes(), FaultKind::Crash(DiskDamage::None));
        scenario.faults.push(Fault { delay_ms: duration_ms, ..power_loss });
    }
}

#[test]
fn colluders_spoil_rounds_but_break_no_promise() {
    let report = run_variants(16, add_colluders);
    assert!(report.fallback_round_count > 0 && report.jailed_count > 0 && report.max_finality_lag == 3, "{report}");
}

#[test]
fn lost_signatures_are_repeated_after_a_power_loss() {
    assert_eq!(run_variants(16, lose_signatures_and_power).fault_count, 16 * 6);
}

/// The run itself checks the limit of 8 s.
#[test]
fn fourteen_prolonging_neighbours_delay_finality_within_the_limit() {
    let scenario = Scenario { handoff_count: 1, ..NamedScenario::find("prolonging-neighbours").unwrap().build(15) };
    let report = run_passing_scenario(&scenario);
    // The attack has had its effect: without it, no slot is lost and the p99 is below 2 s.
    let is_delayed = report.block_count < report.slot_count && report.latency_ms.compute_percentile(99) > 3000;
    assert!(report.fallback_round_count > 0 && is_delayed, "{report}");
}

#[test]
fn certificates_of_eight_invalid_blocks_do_not_halt_the_chain() {
    const SEAT_COUNT: usize = 17;
    let report = run_variants(4, |scenario| {
        *scenario = Scenario { certificate_sample_interval: 16, ..Scenario::new(scenario.seed, SEAT_COUNT) };
        let seats = rank_seats(Round(0), SEAT_COUNT).take(1).chain(rank_seats(Round(1), SEAT_COUNT).take(4));
        scenario.permanent_validators = seats.map(|seat| usize::from(seat.0)).collect();
        scenario.byzantine_validators =
            scenario.permanent_validators.iter().map(|validator| (*validator, Strategy::CertifyInvalid)).collect();
        (scenario.parameters.epoch_length, scenario.handoff_count) = (40, 1);
        (scenario.timing.round_trips_ms, scenario.timing.execution_ms) = (vec![vec![400]], 1..=2);
    });
    // Seats are jailed for their two proposals, and only the attack's second round has those of more than one seat.
    assert!(report.max_stall_ms <= 8000 && report.jailed_count > 2 * report.run_count, "{report}");
}

#[test]
fn upgrade_loses_nothing_final_and_ends_its_window() {
    let report = run_variants(32, |scenario| {
        (scenario.version_1_slot_count, scenario.handoff_count) = (Some(scenario.seed), 4);
        if scenario.seed % 3 == 0 {
            add_colluders(scenario);
        }
    });
    assert!(report.max_upgrade_lag > 3 && report.indirect_root_count > 0, "{report}");
    assert!(report.liveness_checked_ms > report.virtual_ms / 4, "{report}");
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::Violation;
    use tilbury_types::mutation::Mutation;

    use super::*;

    fn assert_detected(mutation: Mutation, is_expected: fn(&Violation) -> bool) {
        crate::assert_detected(mutation, lose_signatures_and_power, is_expected);
    }

    fn is_halt(violation: &Violation) -> bool {
        matches!(violation, Violation::FinalityStalled { .. } | Violation::NoRecovery(_))
    }

    #[test]
    fn detects_missing_lag_rule() {
        assert_detected(Mutation::NoLagRule, |violation| matches!(violation, Violation::LagExceeded { .. }));
    }

    #[test]
    fn detects_early_vote_without_a_final_parent() {
        assert_detected(Mutation::EarlyVoteWithoutFinalParent, is_halt);
    }

    #[test]
    fn detects_missing_source_limit() {
        assert_detected(Mutation::NoSourceLimit, is_halt);
    }

    #[test]
    fn detects_new_set_that_votes_from_the_root() {
        assert_detected(Mutation::NewSetVotesFromRoot, |it| matches!(it, Violation::ConflictingStatements { .. }));
    }

    #[test]
    fn detects_statement_that_is_sent_before_its_sync() {
        assert_detected(Mutation::SendVoteBeforeSync, |it| matches!(it, Violation::SentBeforeSync { .. }));
    }

    #[test]
    fn detects_unsigned_checkpoint() {
        let is_expected = |violation: &Violation| matches!(violation, Violation::CheckpointUnsigned(..));
        crate::assert_detected(Mutation::SkipLaterCheckpoints, |scenario| scenario.handoff_count = 3, is_expected);
    }

    #[test]
    fn detects_vote_before_the_root_proof_is_stored() {
        assert_detected(Mutation::SkipRootProofPersistence, |violation| {
            matches!(violation, Violation::SentBeforeSync { missing_data: "the finality proof of the term's root", .. })
        });
    }

    #[test]
    fn detects_lock_after_an_ack_of_another_block() {
        assert_detected(Mutation::LockAfterOtherAck, |it| matches!(it, Violation::ConflictingStatements { .. }));
    }
}
