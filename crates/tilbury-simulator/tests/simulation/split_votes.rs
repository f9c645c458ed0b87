//! Runs in which votes split often and attestations arrive late.

use tilbury_simulator::FaultKind::SelectiveLoss;
use tilbury_simulator::{Scenario, Strategy};
use tilbury_types::Term;

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

/// One of 4 to 6 seats colludes, votes are 400 ms late, and for a minute 30% of the proposals and signatures are lost.
fn split_votes(scenario: &mut Scenario) {
    *scenario = Scenario::new(scenario.seed, 4 + scenario.seed as usize % 3);
    (scenario.byzantine_validators, scenario.permanent_validators) = (vec![(0, Strategy::SplitVotes)], vec![0]);
    (scenario.timing.vote_delay_ms, scenario.certificate_sample_interval) = (400, 32);
    scenario.faults.push(build_fault(build_height_trigger(1), 60_000, scenario.list_nodes(), SelectiveLoss(30)));
}

/// Two of 7 seats collude, and messages are lost around the root of each term.
fn split_votes_at_roots(scenario: &mut Scenario) {
    scenario.permanent_validators = (0..2).map(|index| (scenario.seed as usize + index) % SEAT_COUNT).collect();
    let strategy = [Strategy::SplitVotes, Strategy::Twins, Strategy::Withhold][scenario.seed as usize % 3];
    scenario.byzantine_validators = scenario.permanent_validators.iter().map(|it| (*it, strategy)).collect();
    for term in [Term(1), Term(2)] {
        let trigger = build_height_trigger(scenario.parameters.get_root_height(term).0 - 1);
        scenario.faults.push(build_fault(trigger, 3000, scenario.list_nodes(), SelectiveLoss(30)));
    }
}

#[test]
fn stays_safe_while_votes_split_for_a_minute() {
    let report = run_variants(100, split_votes);
    assert!(report.fallback_round_count >= report.run_count && report.indirect_root_count > 0, "{report}");
}

#[test]
fn proves_every_handoff_when_roots_become_final_through_later_links() {
    let report = run_variants(40, split_votes_at_roots);
    assert!(report.indirect_root_count > 0, "{report}");
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::Violation;
    use tilbury_types::mutation::Mutation;

    use super::*;
    use crate::assert_detected;

    #[test]
    fn detects_finality_above_the_term() {
        assert_detected(Mutation::FinalizeAboveTerm, split_votes, |it| matches!(it, Violation::LightClient(_)));
    }

    #[test]
    fn detects_quorum_at_two_thirds() {
        let is_unproven = |violation: &Violation| matches!(violation, Violation::UnprovenFinality { .. });
        assert_detected(Mutation::QuorumAtTwoThirds, split_votes, is_unproven);
    }
}
