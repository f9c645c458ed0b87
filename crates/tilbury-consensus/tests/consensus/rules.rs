//! The signer rule and the finality rules.

use proptest::prelude::*;
use tilbury_consensus::rules::{get_finalized_height, get_voting_term, is_committable, is_source_justified};
use tilbury_consensus::{Fence, SignerError, SignerState};
use tilbury_types::{BlockId, ChainParameters, CommitVote, Hash, Height, Slot, Statement, Term, Vote};

fn build_id(height: u64, fork_tag: u8) -> BlockId {
    BlockId { height: Height(height), hash: Hash([fork_tag; 32]) }
}

fn build_vote(term: u64, source_height: u64, target_height: u64, fork_tag: u8) -> Vote {
    Vote { term: Term(term), source: build_id(source_height, 0), target: build_id(target_height, fork_tag) }
}

fn build_commit(term: u64, height: u64) -> CommitVote {
    CommitVote { term: Term(term), block: build_id(height, 0) }
}

fn record_statement(signer: &mut SignerState, statement: &Statement) -> bool {
    match statement {
        Statement::Vote(vote) => signer.record_vote(vote).is_ok(),
        Statement::Commit(commit) => signer.record_commit(commit).is_ok(),
        _ => unreachable!("the strategy yields votes and commit votes"),
    }
}

fn generate_statements() -> impl Strategy<Value = Vec<Statement>> {
    let statement =
        (0..2_u64, 0..6_u64, 0..4_u64, 0..2_u8).prop_map(|(term, height, distance, fork_tag)| match distance {
            0 => Statement::Commit(build_commit(term, height)),
            _ => Statement::Vote(build_vote(term, height, height + distance, fork_tag)),
        });
    prop::collection::vec(statement, 0..12)
}

fn sign_statements(signer: &mut SignerState, mut statements: Vec<Statement>) -> Vec<Statement> {
    statements.retain(|statement| record_statement(signer, statement));
    statements
}

fn have_conflict(first: &[Statement], second: &[Statement]) -> bool {
    first.iter().any(|first| second.iter().any(|second| first.conflicts_with(second)))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn signer_never_signs_conflicting_statements(statements in generate_statements()) {
        let mut signer = SignerState::default();
        let signed = sign_statements(&mut signer, statements);
        prop_assert!(!have_conflict(&signed, &signed));
        prop_assert!(signed.iter().all(|statement| signer.covers(statement)));
    }

    #[test]
    fn import_and_recover_cover_both_histories(
        first in generate_statements(), second in generate_statements(), later in generate_statements(),
    ) {
        let (mut imported, mut exported) = (SignerState::default(), SignerState::default());
        let (first, second) = (sign_statements(&mut imported, first), sign_statements(&mut exported, second));
        let mut recovered = imported;
        imported.import(&exported);
        recovered.recover(&second, Slot(0));
        let history = [first, second].concat();
        for mut signer in [imported, recovered] {
            prop_assert!(history.iter().all(|statement| signer.covers(statement)));
            let signed = sign_statements(&mut signer, later.clone());
            prop_assert!(!have_conflict(&history, &signed));
        }
    }
}

/// Peers show the key's own vote for a recovery block, and the attestation of that block's rival.
#[test]
fn recovered_signer_refuses_statements_that_conflict_with_a_shown_vote() {
    let (own_vote, attested_vote) = (build_vote(0, 6, 8, 1), build_vote(0, 7, 8, 2));
    for shown_votes in [[own_vote, attested_vote], [attested_vote, own_vote]] {
        let mut signer = SignerState::default();
        signer.recover(&shown_votes.map(Statement::Vote), Slot(0));
        let refusal = Err(SignerError::BelowVoteWatermark(signer.vote_watermark.unwrap()));
        assert_eq!([signer.record_vote(&attested_vote), signer.record_commit(&build_commit(0, 7))], [refusal; 2]);
        assert_eq!(signer.record_vote(&build_vote(0, 8, 9, 0)), Ok(()));
    }
}

#[test]
fn watermark_does_not_cover_a_rival_of_its_vote() {
    let mut signer = SignerState::default();
    signer.record_vote(&build_vote(0, 7, 8, 1)).unwrap();
    let votes = [build_vote(0, 7, 8, 1), build_vote(0, 6, 7, 0), build_vote(0, 7, 8, 2), build_vote(0, 6, 8, 1)];
    assert_eq!(votes.map(|vote| signer.covers(&Statement::Vote(vote))), [true, true, false, false]);
}

#[test]
fn signer_repeats_only_the_identical_vote() {
    let mut signer = SignerState::default();
    assert_eq!(signer.record_vote(&build_vote(1, 4, 5, 0)), Ok(()));
    let (before, refusal) = (signer, Err(SignerError::BelowVoteWatermark(signer.vote_watermark.unwrap())));
    for vote in [build_vote(1, 4, 5, 1), build_vote(1, 3, 6, 0), build_vote(0, 8, 9, 0)] {
        assert_eq!((signer.record_vote(&vote), signer), (refusal, before));
    }
    for vote in [build_vote(1, 4, 5, 0), build_vote(1, 4, 6, 1), build_vote(2, 1, 2, 0)] {
        assert_eq!(signer.record_vote(&vote), Ok(()));
    }
}

#[test]
fn commit_vote_is_allowed_after_a_vote_for_the_direct_child_only() {
    for (vote, is_allowed) in
        [(build_vote(0, 5, 6, 0), true), (build_vote(0, 4, 6, 0), false), (build_vote(0, 5, 7, 0), false)]
    {
        let mut signer = SignerState::default();
        signer.record_vote(&vote).unwrap();
        let before = signer;
        assert_eq!((signer.record_commit(&build_commit(0, 5)).is_ok(), signer), (is_allowed, before));
    }
}

#[test]
fn slot_is_reserved_once_and_a_fence_survives_an_import() {
    let mut signer = SignerState::default();
    assert_eq!(signer.reserve_proposal_slot(Slot(3)), Ok(()));
    assert_eq!(signer.reserve_proposal_slot(Slot(3)), Err(SignerError::BelowProposalSlot(Slot(3))));
    signer.fence = Some(Fence::AwaitingNonce);
    signer.import(&SignerState::default());
    assert_eq!((signer.reserve_proposal_slot(Slot(4)), signer.proposal_slot), (Err(SignerError::Fenced), Slot(3)));
    assert_eq!(signer.record_vote(&build_vote(0, 0, 1, 0)), Err(SignerError::Fenced));
}

#[test]
fn term_opens_with_its_final_root_and_finalizes_nothing_above_its_last_height() {
    let parameters = ChainParameters::new(0, 45);
    assert_eq!(get_voting_term(&parameters, Height(221), Height(224), Height(225)), Term(0));
    assert_eq!(get_voting_term(&parameters, Height(222), Height(222), Height(223)), Term(1));
    let finalized_heights = [(221, 222), (222, 223), (224, 225), (220, 222)]
        .map(|(source, target)| get_finalized_height(&parameters, &build_vote(0, source, target, 0)));
    assert_eq!(finalized_heights, [Some(Height(221)), Some(Height(222)), Some(Height(222)), None]);
    assert!(is_source_justified(&parameters, Term(1), build_id(222, 0), |_| false));
    assert!(!is_source_justified(&parameters, Term(1), build_id(223, 0), |term| term == Term(0)));
    assert_eq!([222, 223].map(|target| is_committable(&parameters, &build_vote(0, 221, target, 0))), [true, false]);
}
