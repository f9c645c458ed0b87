//! Shows that the simulator fails when a safety rule is disabled. `scripts/check-mutations` runs these tests.

use std::ops::Range;

use tilbury_simulator::{Violation, run_scenario};
use tilbury_types::mutation::{Mutation, set_mutation};

use crate::{build_split_scenario, run_passing_scenario};

const SEEDS: Range<u64> = 0..500;
const ROOT_PROOF: &str = "the finality proof of the term's root";

/// Asserts that `mutation` causes a violation that satisfies `is_expected`, in a seed that passes without it.
fn assert_detected(mutation: Mutation, is_expected: impl Fn(&Violation) -> bool) {
    set_mutation(Some(mutation));
    let mut failures = SEEDS.filter_map(|seed| run_scenario(&build_split_scenario(seed), None).err());
    let failure = failures.find(|failure| is_expected(&failure.violation)).expect("a seed detects the mutation");
    set_mutation(None);
    run_passing_scenario(&build_split_scenario(failure.seed));
    println!("{mutation:?} is detected by the simulator: {failure}");
}

fn is_sent_before(expected_data: &str) -> impl Fn(&Violation) -> bool {
    move |violation| matches!(violation, Violation::SentBeforeSync { missing_data, .. } if *missing_data == expected_data)
}

#[test]
fn detects_term_that_starts_from_a_justified_root() {
    assert_detected(Mutation::StartTermFromJustifiedRoot, is_sent_before(ROOT_PROOF));
}

#[test]
fn detects_finality_above_the_term() {
    assert_detected(Mutation::FinalizeAboveTerm, |violation| matches!(violation, Violation::LightClient(_)));
}

#[test]
fn detects_justification_that_carries_over() {
    assert_detected(Mutation::CarryOverJustification, is_sent_before(ROOT_PROOF));
}

#[test]
fn detects_commit_vote_without_watermark() {
    let is_expected = |violation: &Violation| matches!(violation, Violation::ConflictingStatements { .. });
    assert_detected(Mutation::CommitVoteWithoutWatermark, is_expected);
}

#[test]
fn detects_root_proof_that_is_not_stored() {
    assert_detected(Mutation::SkipRootProofPersistence, is_sent_before(ROOT_PROOF));
}

#[test]
fn detects_quorum_at_two_thirds() {
    assert_detected(Mutation::QuorumAtTwoThirds, |violation| matches!(violation, Violation::UnprovenFinality { .. }));
}

#[test]
fn detects_vote_that_is_sent_before_its_sync() {
    assert_detected(Mutation::SendVoteBeforeSync, is_sent_before("the watermark"));
}
