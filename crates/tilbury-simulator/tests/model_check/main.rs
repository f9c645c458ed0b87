//! Exhaustive checks of the vote, signer and handoff rules of `tilbury-consensus` on small configurations.

mod block_tree;
mod finality_model;
mod signer_model;
mod signer_table;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

use crate::block_tree::BlockTree;
use crate::finality_model::{Bounds, FinalityModel};
use crate::signer_model::SignerModel;

const SAFETY_PROPERTY: &str = "no conflict";

/// Explores every state of `model`, and returns the signatures that lead to a conflict if there is one.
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
    Bounds { seat_count: 4, term_length: 9, max_height: 4, fork_heights: &[0], has_commit_votes: true };
/// The root of term 1 is at height 2.
const ONE_HANDOFF: Bounds = Bounds { term_length: 2, ..ONE_TERM };
/// Each height is a term.
const TWO_HANDOFFS: Bounds = Bounds { term_length: 1, max_height: 3, ..ONE_TERM };
/// The second fork leaves at the root of term 1, so the old set can finalize that root on a branch that dies.
const THREE_BRANCHES: Bounds = Bounds { fork_heights: &[0, 1], ..TWO_HANDOFFS };
/// Exactly a third of the stake is Byzantine.
const THREE_SEATS: Bounds = Bounds { seat_count: 3, ..ONE_HANDOFF };

fn find_fork(bounds: &Bounds) -> Option<Vec<String>> {
    find_counterexample(FinalityModel::new(bounds))
}

fn find_slashable_pair() -> Option<Vec<String>> {
    find_counterexample(SignerModel::new(&BlockTree::new(6, &[0])))
}

#[test]
fn signer_never_signs_a_slashable_pair() {
    assert_eq!(find_slashable_pair(), None);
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
fn finalizes_one_chain_across_two_handoffs() {
    assert_eq!(find_fork(&TWO_HANDOFFS), None);
}

#[test]
fn finalizes_one_of_three_branches_across_two_handoffs() {
    assert_eq!(find_fork(&THREE_BRANCHES), None);
}

#[test]
fn finalizes_one_chain_with_exactly_a_third_byzantine() {
    assert_eq!(find_fork(&THREE_SEATS), None);
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_types::mutation::{Mutation, set_mutation};

    use super::*;

    fn assert_detected(mutation: Mutation, find_conflict: impl FnOnce() -> Option<Vec<String>>) {
        set_mutation(Some(mutation));
        let signatures = find_conflict().expect("the model check finds a conflict");
        println!("{mutation:?} is detected by the model check: {}", signatures.join(", "));
    }

    #[test]
    fn detects_term_that_starts_from_a_justified_root() {
        assert_detected(Mutation::StartTermFromJustifiedRoot, || find_fork(&TWO_HANDOFFS));
    }

    #[test]
    fn detects_finality_above_the_term() {
        assert_detected(Mutation::FinalizeAboveTerm, || find_fork(&Bounds { fork_heights: &[1], ..TWO_HANDOFFS }));
    }

    #[test]
    fn detects_justification_that_carries_over() {
        assert_detected(Mutation::CarryOverJustification, || find_fork(&ONE_HANDOFF));
    }

    #[test]
    fn detects_commit_vote_without_watermark() {
        assert_detected(Mutation::CommitVoteWithoutWatermark, || find_fork(&ONE_TERM));
        assert_detected(Mutation::CommitVoteWithoutWatermark, find_slashable_pair);
    }

    #[test]
    fn detects_quorum_at_two_thirds() {
        assert_detected(Mutation::QuorumAtTwoThirds, || find_fork(&THREE_SEATS));
    }
}
