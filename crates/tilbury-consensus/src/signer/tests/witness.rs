use std::sync::Arc;

use tilbury_types::Statement::{Lock, RoundAck, RoundProposal};
use tilbury_types::{BlsSignature, Evidence, Operation, QuorumSignature, SeatIndex, SignerBitmap};

use super::*;
use crate::BlsScheme;
use crate::signer::Witness;

fn build_witness(statements: &[Statement]) -> Witness {
    let mut witness = Witness::new(CHAIN_ID, Arc::new(BlsScheme));
    for statement in statements {
        assert_eq!(witness.observe_signature(get_vote_key(0), &sign_statement(0, *statement)), None);
    }
    witness
}

/// Returns the statements of `operation`, and checks that seat 0 has signed both.
fn verify_evidence(operation: &Operation) -> [Statement; 2] {
    let Operation::Evidence(Evidence::Conflict(pair)) = operation else { panic!("{operation:?} is no conflict") };
    pair.each_ref().map(|signed| {
        assert!(signed.verify(&CHAIN_ID).is_ok() && signed.signers.contains(&get_vote_key(0)));
        signed.statement
    })
}

#[test]
fn keeps_the_highest_statement_of_each_kind() {
    let build_statements = |position| {
        let subject = build_subject(1, position, 1);
        let (vote, commit) = (build_vote(1, position, 1, 1), build_commit(1, position, 1));
        [vote, commit, RoundProposal(subject), RoundAck(subject), Lock(subject)]
    };
    let mut witness = build_witness(&[3, 9, 4, 5, 6, 7].map(build_statements).concat());
    assert_eq!(witness.get_latest_signatures(&get_vote_key(0)), build_statements(9).map(|it| sign_statement(0, it)));
    witness.retain_keys(|_| false);
    assert_eq!(witness.get_latest_signatures(&get_vote_key(0)), []);
}

#[test]
fn reports_each_conflict_once() {
    for pair in [
        [build_vote(1, 5, 1, 1), build_vote(1, 5, 1, 2)],
        [build_commit(1, 5, 1), build_vote(1, 5, 2, 2)],
        [RoundProposal(build_subject(1, 5, 1)), RoundProposal(build_subject(1, 5, 2))],
    ] {
        let mut witness = build_witness(&[pair[0], build_vote(1, 6, 1, 1), RoundProposal(build_subject(1, 6, 1))]);
        let mut observe_second = || witness.observe_signature(get_vote_key(0), &sign_statement(0, pair[1]));
        assert_eq!(verify_evidence(&observe_second().unwrap()), pair);
        assert_eq!(observe_second(), None);
    }
}

#[test]
fn invalid_signature_yields_no_evidence() {
    let mut witness = build_witness(&[build_vote(1, 5, 1, 1)]);
    assert_eq!(witness.observe_signature(get_vote_key(0), &sign_statement(1, build_vote(1, 5, 1, 2))), None);
}

#[test]
fn invalid_signatures_name_their_sender_and_hide_no_later_offense() {
    let (mut witness, vote_key) = (build_witness(&[]), get_vote_key(0));
    let pair = [build_vote(1, 5, 1, 1), build_vote(1, 5, 1, 2)];
    assert_eq!(pair.map(|vote| witness.observe_signature(vote_key, &sign_statement(1, vote))), [None, None]);
    assert_eq!(witness.take_invalid_senders(), [vote_key]);
    let operations = pair.map(|vote| witness.observe_signature(vote_key, &sign_statement(0, vote)));
    assert_eq!(verify_evidence(operations[1].as_ref().unwrap()), pair);
}

#[test]
fn finds_a_conflict_inside_a_quorum() {
    let (sent_vote, attested_vote) = (build_vote(1, 5, 1, 1), build_vote(1, 5, 1, 2));
    let signatures = [0, 1, 2].map(|seat_index| sign_statement(seat_index, attested_vote).signature);
    let quorum = QuorumSignature {
        signers: SignerBitmap::from_signers(4, (0..3).map(SeatIndex)),
        aggregate: BlsSignature::aggregate(&signatures).unwrap(),
    };
    let operations = build_witness(&[sent_vote]).observe_quorum(&build_set(), &attested_vote, &quorum);
    assert_eq!(operations.iter().map(verify_evidence).collect::<Vec<_>>(), [[sent_vote, attested_vote]]);
}

#[test]
fn indirect_vote_hides_no_double_vote_from_its_source() {
    let indirect_vote = Statement::Vote(Vote { term: Term(1), source: build_block(5, 1), target: build_block(5, 1) });
    let pair = [build_vote(1, 5, 1, 1), build_vote(1, 5, 1, 2)];
    let mut witness = build_witness(&[indirect_vote, pair[0]]);
    assert_eq!(witness.get_latest_signatures(&get_vote_key(0)), [sign_statement(0, pair[0])]);
    let operation = witness.observe_signature(get_vote_key(0), &sign_statement(0, pair[1]));
    assert_eq!(verify_evidence(&operation.unwrap()), pair);
}
