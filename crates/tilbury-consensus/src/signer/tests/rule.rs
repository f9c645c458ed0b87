use tilbury_types::Statement::{Lock, RoundAck, RoundProposal};
use tilbury_types::{ChainParameters, Hash, Height, Slot, Statement, Term, Vote, decode, encode};

use super::*;
use crate::signer::*;
use crate::{UpgradeError, Version1SignerState};

fn build_rule(statements: &[Statement]) -> SignerRule {
    let mut rule = SignerRule::new(SignerState::default());
    rule.enter_round(build_round(1, 10));
    statements.iter().for_each(|statement| rule.authorize(statement).unwrap());
    rule
}

/// Returns the verdict on `statement`, and checks that a refusal changes nothing.
fn judge_statement(rule: SignerRule, statement: Statement) -> Result<(), SignerError> {
    let mut next = rule;
    next.authorize(&statement).inspect_err(|_| assert_eq!(next, rule))
}

fn upgrade_state(source_height: u64, target_height: u64) -> Result<SignerState, UpgradeError> {
    let watermark = (Term(1), Height(source_height), Height(target_height), Hash([3; 32]));
    let bytes = encode(&(Some(watermark), Slot(900), Some(Fence::UntilTerm(Term(1)))));
    decode::<Version1SignerState>(&bytes).unwrap().upgrade(&ChainParameters::new(0, 4))
}

#[test]
fn allows_one_source_and_one_target_per_height() {
    let rule = build_rule(&[build_commit(1, 5, 1), build_vote(1, 5, 1, 2), build_commit(1, 5, 1)]);
    let refusal = Err(SignerError::BelowVoteWatermark(rule.get_state().vote_watermark.unwrap()));
    for statement in [
        build_vote(1, 5, 1, 3),
        build_vote(1, 5, 2, 2),
        build_commit(1, 5, 2),
        build_commit(1, 4, 1),
        build_commit(0, 9, 1),
    ] {
        assert_eq!(judge_statement(rule, statement), refusal, "{statement:?}");
    }
    for statement in [build_vote(1, 5, 1, 2), build_vote(1, 6, 3, 3), build_commit(1, 6, 3), build_vote(2, 4, 1, 1)] {
        assert_eq!(judge_statement(rule, statement), Ok(()), "{statement:?}");
    }
}

#[test]
fn refuses_statements_of_version_1() {
    let link = Vote { term: Term(1), source: build_block(5, 1), target: build_block(7, 1) };
    for statement in [Statement::Vote(link), Statement::Proposal { slot: Slot(1), block_hash: Hash::ZERO }] {
        assert_eq!(judge_statement(build_rule(&[]), statement), Err(SignerError::UnsupportedStatement));
    }
}

#[test]
fn proposes_once_and_acks_only_in_the_round_of_the_watermark() {
    let rule = build_rule(&[RoundProposal(build_subject(1, 10, 1)), RoundAck(build_subject(1, 10, 1))]);
    assert_eq!(judge_statement(rule, RoundProposal(build_subject(1, 10, 2))), Err(SignerError::OtherBlockSigned));
    assert_eq!(judge_statement(rule, RoundAck(build_subject(1, 10, 2))), Ok(()));
    for subject in [build_subject(1, 9, 1), build_subject(1, 11, 1), build_subject(0, 10, 1)] {
        for statement in [RoundProposal(subject), RoundAck(subject)] {
            assert_eq!(judge_statement(rule, statement), Err(SignerError::OutsideRound(Some(build_round(1, 10)))));
        }
    }
}

#[test]
fn locks_only_without_another_ack_and_then_closes_the_round() {
    let (first, second) = (build_subject(1, 10, 1), build_subject(1, 10, 2));
    for acks in [&[RoundAck(second)][..], &[RoundAck(first), RoundAck(second)], &[RoundAck(second), RoundAck(first)]] {
        assert_eq!(judge_statement(build_rule(acks), Lock(first)), Err(SignerError::OtherBlockSigned));
        assert_eq!(judge_statement(build_rule(acks), Lock(build_subject(1, 12, 1))), Ok(()));
    }
    let rule = build_rule(&[RoundAck(first), Lock(first)]);
    for statement in [RoundAck(second), Lock(second)] {
        assert_eq!(judge_statement(rule, statement), Err(SignerError::OutsideRound(Some(build_round(1, 11)))));
    }
    assert_eq!(judge_statement(rule, RoundProposal(build_subject(1, 11, 1))), Ok(()));
}

#[test]
fn only_acks_in_the_round_that_an_earlier_process_entered() {
    let mut rule = SignerRule::new(*build_rule(&[]).get_state());
    rule.enter_round(build_round(1, 10));
    let subject = build_subject(1, 10, 1);
    let verdicts = [RoundProposal(subject), Lock(subject), RoundAck(subject)].map(|it| judge_statement(rule, it));
    assert_eq!(verdicts, [Err(SignerError::RestoredRound), Err(SignerError::RestoredRound), Ok(())]);
}

#[test]
fn fence_forbids_lower_terms_only() {
    let fence = Fence::UntilTerm(Term(2));
    let rule = SignerRule::new(SignerState { fence: Some(fence), ..SignerState::default() });
    for (term, expected) in [(1, Err(SignerError::Fenced(fence))), (2, Ok(()))] {
        assert_eq!(judge_statement(rule, build_vote(term, 5, 1, 1)), expected);
        assert_eq!(judge_statement(rule, Lock(build_subject(term, 5, 1))), expected);
    }
    let verdict = judge_statement(SignerRule::new(SignerState::new_fenced()), build_commit(u64::MAX, 5, 1));
    assert_eq!(verdict, Err(SignerError::Fenced(Fence::AwaitingNonce)));
}

#[test]
fn merged_state_refuses_whatever_either_refuses() {
    let statements = [build_commit(1, 5, 1), build_commit(1, 5, 2), build_vote(1, 5, 1, 1), build_vote(1, 5, 1, 2)];
    for (first, second) in statements.iter().flat_map(|first| statements.iter().map(move |second| (first, second))) {
        let rules = [build_rule(&[*first]), build_rule(&[*second])];
        let merged = rules[0].get_state().merge(*rules[1].get_state());
        assert!(merged.covers(first) && merged.covers(second));
        for statement in statements {
            let is_allowed = rules.iter().all(|rule| judge_statement(*rule, statement).is_ok());
            assert_eq!(judge_statement(SignerRule::new(merged), statement).is_ok(), is_allowed, "{merged:?}");
        }
    }
}

#[test]
fn recovery_rises_to_own_statements_and_skips_a_hidden_early_vote() {
    let own_statements = [Lock(build_subject(1, 10, 1)), build_vote(1, 5, 1, 1)];
    let (round, finalized_height) = (build_round(1, 9), Height(5));
    let mut state = SignerState::new_fenced();
    own_statements.iter().for_each(|statement| state.raise_to(statement));
    state.recover(&Recovery { round, finalized_height, transition_votes: None });
    assert_eq!((state.round_watermark, state.fence), (Some(build_round(1, 11)), None));
    let rule = SignerRule::new(state);
    for term in [1, 2] {
        assert_eq!(judge_statement(rule, build_vote(term, 6, 1, 1)), Err(SignerError::BelowRecoveredHeight(Height(6))));
    }
    assert_eq!(judge_statement(rule, build_commit(1, 6, 1)), Ok(()));
    assert_eq!(judge_statement(rule, build_vote(1, 7, 1, 1)), Ok(()));
}

#[test]
fn recovery_in_a_transition_term_raises_the_version_1_watermark() {
    let own_vote = Vote { term: Term(0), source: build_block(6, 1), target: build_block(9, 1) };
    let attested_vote = Vote { term: Term(0), source: build_block(7, 1), target: build_block(11, 2) };
    let mut state = SignerState::new_fenced();
    state.raise_to(&Statement::Vote(own_vote));
    state.raise_to(&build_vote(0, 9, 1, 1));
    state.recover(&Recovery {
        round: build_round(0, 1),
        finalized_height: Height(2),
        transition_votes: Some(&[attested_vote]),
    });
    let expected = Version1Watermark { term: Term(0), source_height: Height(9), target_height: Height(11) };
    assert_eq!(state.version_1_watermark, Some(expected));
}

#[test]
fn recovered_signer_refuses_what_conflicts_with_its_vote_for_a_rival_of_an_attested_block() {
    let own_vote = Statement::Vote(Vote { term: Term(0), source: build_block(6, 0), target: build_block(8, 1) });
    let attested_vote = Vote { term: Term(0), source: build_block(7, 0), target: build_block(8, 2) };
    let mut state = SignerState::new_fenced();
    state.raise_to(&own_vote);
    state.recover(&Recovery {
        round: build_round(0, 1),
        finalized_height: Height(2),
        transition_votes: Some(&[attested_vote]),
    });
    let refusal = Err(SignerError::BelowVersion1Watermark(state.version_1_watermark.unwrap()));
    for statement in [Statement::Vote(attested_vote), build_commit(0, 7, 0)] {
        assert!(own_vote.conflicts_with(&statement));
        assert_eq!(judge_statement(SignerRule::new(state), statement), refusal);
    }
}

#[test]
fn upgraded_signer_stays_above_its_version_1_watermark() {
    let state = upgrade_state(230, 233).unwrap();
    assert_eq!(state.fence, Some(Fence::UntilTerm(Term(1))));
    let rule = SignerRule::new(SignerState { fence: None, ..state });
    let refusal = Err(SignerError::BelowVersion1Watermark(state.version_1_watermark.unwrap()));
    for statement in [build_vote(1, 233, 1, 1), build_commit(1, 232, 1), Lock(build_subject(0, 500, 1))] {
        assert_eq!(judge_statement(rule, statement), refusal);
    }
    assert_eq!(judge_statement(rule, build_vote(1, 234, 1, 1)), Ok(()));
    assert_eq!(judge_statement(rule, build_vote(2, 231, 1, 1)), Ok(()));
    assert_eq!(rule.check_base(Term(1), Height(229)), refusal);
    assert_eq!(rule.check_base(Term(1), Height(230)), Ok(()));

    let link = Vote { term: Term(1), source: build_block(230, 1), target: build_block(233, 1) };
    assert!(state.covers(&Statement::Vote(link)) && state.covers(&build_vote(1, 229, 1, 1)));
    assert!(!state.covers(&Statement::Vote(Vote { target: build_block(234, 1), ..link })));
}

#[test]
fn refuses_an_upgrade_with_a_target_that_no_block_can_pass() {
    let max_target_height = Height(ChainParameters::new(0, 4).get_last_height(Term(2)).0 - 3);
    assert!(upgrade_state(230, max_target_height.0).is_ok());
    let target_height = max_target_height.next();
    assert_eq!(
        upgrade_state(230, target_height.0),
        Err(UpgradeError { term: Term(1), target_height, max_target_height })
    );
}
