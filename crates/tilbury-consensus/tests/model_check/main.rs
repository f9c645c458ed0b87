//! Exhaustive checks of the signer rule, and of the vote, round and migration rules that rest on it.
//!
//! Every signature passes through the product's [`tilbury_consensus::SignerRule`]. The other rules are replaced by weaker
//! ones, which allow every schedule, timeout and restart.

mod block_tree;
mod lease;
mod migration;
mod quorum_model;
mod rounds;
mod signer_model;
mod transition_table;
mod votes;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

use crate::votes::{Bounds, OmittedRule};

const SAFETY_PROPERTY: &str = "no conflict";

/// Explores every state of `model`, and returns the steps that lead to a conflict if there is one.
fn find_counterexample<M>(model: M) -> Option<Vec<String>>
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} unique states", checker.unique_state_count());
    let Some(path) = checker.discovery(SAFETY_PROPERTY) else {
        checker.assert_properties();
        return None;
    };
    Some(path.into_actions().iter().map(|action| checker.model().format_action(action)).collect())
}

const ONE_TERM: Bounds =
    Bounds { seat_count: 4, term_length: 9, max_height: 4, fork_heights: &[0], omitted_rule: None };
/// The root of term 1 is at height 2.
const ONE_HANDOFF: Bounds = Bounds { term_length: 2, ..ONE_TERM };
/// Each height is a term. The second fork leaves at the root of term 1, so that root can be final on a branch that dies.
const TWO_HANDOFFS: Bounds = Bounds { term_length: 1, max_height: 3, fork_heights: &[0, 1], ..ONE_TERM };
/// Exactly a third of the stake is Byzantine.
const THREE_SEATS: Bounds = Bounds { seat_count: 3, ..ONE_HANDOFF };

fn find_fork(bounds: &Bounds) -> Option<Vec<String>> {
    find_counterexample(votes::build_model(bounds))
}

fn find_conflicting_decisions() -> Option<Vec<String>> {
    find_counterexample(rounds::build_model(2, 2)).or_else(|| find_counterexample(rounds::build_model(3, 1)))
}

fn find_lost_final_block(term_length: u64) -> Option<Vec<String>> {
    find_counterexample(migration::build_model(term_length))
}

fn find_forbidden_pair() -> Option<Vec<String>> {
    find_counterexample(signer_model::SignerModel::new())
}

#[test]
fn signer_signs_no_forbidden_pair_across_restarts_fences_recoveries_and_the_upgrade() {
    assert_eq!(find_forbidden_pair(), None);
}

#[test]
fn finalizes_one_chain_within_a_term() {
    assert_eq!(find_fork(&ONE_TERM), None);
}

#[test]
fn finalizes_one_chain_across_a_handoff() {
    assert_eq!(find_fork(&ONE_HANDOFF), None);
}

#[test]
fn finalizes_one_of_three_branches_across_two_handoffs() {
    assert_eq!(find_fork(&TWO_HANDOFFS), None);
}

#[test]
fn finalizes_one_chain_with_exactly_a_third_byzantine() {
    assert_eq!(find_fork(&THREE_SEATS), None);
}

#[test]
fn finality_needs_each_vote_rule() {
    for omitted_rule in [OmittedRule::CommittedParent, OmittedRule::FinalRoot, OmittedRule::FinalityWithinTerm] {
        let bounds = Bounds { omitted_rule: Some(omitted_rule), fork_heights: &[0, 2], ..ONE_HANDOFF };
        assert!(find_fork(&bounds).is_some(), "{omitted_rule:?}");
    }
}

#[test]
fn decides_one_chain_across_restarts() {
    assert_eq!(find_conflicting_decisions(), None);
}

#[test]
fn upgrade_loses_no_final_block_within_a_term() {
    assert_eq!(find_lost_final_block(9), None);
}

#[test]
fn upgrade_loses_no_final_block_at_a_handoff() {
    assert_eq!(find_lost_final_block(1), None);
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_types::mutation::{Mutation, set_mutation};

    use super::*;

    fn assert_detected(mutation: Mutation, find_conflict: impl FnOnce() -> Option<Vec<String>>) {
        set_mutation(Some(mutation));
        let steps = find_conflict().unwrap_or_else(|| panic!("the model check does not detect {mutation:?}"));
        println!("{mutation:?} is detected by the model check: {}", steps.join(", "));
    }

    #[test]
    fn detects_forks() {
        assert_detected(Mutation::AnySourceAtWatermark, || find_fork(&ONE_TERM));
        assert_detected(Mutation::QuorumAtTwoThirds, || find_fork(&THREE_SEATS));
    }

    #[test]
    fn detects_conflicting_decisions() {
        for mutation in [Mutation::LockAfterOtherAck, Mutation::AckOutsideRound, Mutation::SignInRestoredRound] {
            assert_detected(mutation, find_conflicting_decisions);
        }
    }

    #[test]
    fn detects_forbidden_pairs() {
        for mutation in
            [Mutation::SignWhileFenced, Mutation::VoteBelowRecoveredHeight, Mutation::VoteBelowVersion1Target]
        {
            assert_detected(mutation, find_forbidden_pair);
        }
    }

    #[test]
    fn detects_a_lost_final_block() {
        assert_detected(Mutation::BaseBelowVersion1Source, || find_lost_final_block(9));
    }
}
