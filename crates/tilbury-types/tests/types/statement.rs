use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::*;

use crate::{CHAIN_ID, build_block_id};

fn build_vote(term: u64, fork_tag: u8, source_height: u64, target_height: u64) -> Statement {
    let (source, target) = (build_block_id(0, source_height), build_block_id(fork_tag, target_height));
    Statement::Vote(Vote { term: Term(term), source, target })
}

fn build_commit(term: u64, fork_tag: u8, height: u64) -> Statement {
    Statement::Commit(CommitVote { term: Term(term), block: build_block_id(fork_tag, height) })
}

fn build_proposal(slot: u64, fork_tag: u8) -> Statement {
    Statement::Proposal { slot: Slot(slot), block_hash: Hash([fork_tag; 32]) }
}

fn build_round_block(term: u64, round: u64, fork_tag: u8) -> RoundBlock {
    RoundBlock { term: Term(term), round: Round(round), block: build_block_id(fork_tag, 5) }
}

fn build_round_proposal(term: u64, round: u64, fork_tag: u8) -> Statement {
    Statement::RoundProposal(build_round_block(term, round, fork_tag))
}

fn build_checkpoint(term: u64, fork_tag: u8) -> Statement {
    let root = build_block_id(fork_tag, 222);
    Statement::Checkpoint(Checkpoint { term: Term(term), root, root_slot: Slot(1), validator_set_hash: Hash::ZERO })
}

fn sign_statement(validator_index: usize, statement: Statement) -> SignedStatement {
    let key = derive_vote_key(validator_index);
    SignedStatement::new(statement, key.get_public_key(), key.sign(&statement.to_message(&CHAIN_ID)))
}

fn verify_conflict(first: SignedStatement, second: SignedStatement) -> Result<(), OperationError> {
    Operation::Evidence(Evidence::Conflict(Box::new([first, second]))).verify(&CHAIN_ID)
}

#[test]
fn detects_every_slashable_pair() {
    for (first, second) in [
        (build_vote(1, 1, 4, 5), build_vote(1, 2, 4, 5)),
        (build_vote(1, 1, 4, 5), build_vote(1, 1, 3, 5)),
        (build_vote(1, 1, 4, 5), build_vote(1, 2, 3, 6)),
        (build_commit(1, 1, 5), build_vote(1, 2, 4, 6)),
        (build_commit(1, 1, 5), build_commit(1, 2, 5)),
        (build_proposal(3, 1), build_proposal(3, 2)),
        (build_checkpoint(1, 1), build_checkpoint(1, 2)),
    ] {
        assert!(first.conflicts_with(&second) && second.conflicts_with(&first), "{first:?} and {second:?}");
        assert!(first.conflicts_in_version_2(&second), "{first:?} and {second:?}");
        assert!(!first.conflicts_in_version_2(&first), "{first:?}");
    }
}

#[test]
fn detects_added_conflicts_in_version_2_only() {
    for (first, second) in [
        (build_commit(1, 1, 5), build_vote(1, 1, 5, 6)),
        (build_round_proposal(1, 3, 1), build_round_proposal(1, 3, 2)),
    ] {
        assert!(first.conflicts_in_version_2(&second), "{first:?} and {second:?}");
        assert!(second.conflicts_in_version_2(&first), "{first:?} and {second:?}");
        assert!(!first.conflicts_with(&second) && !second.conflicts_with(&first), "{first:?} and {second:?}");
        assert!(!first.conflicts_in_version_2(&first), "{first:?}");
    }
}

#[test]
fn allows_every_pair_that_an_honest_signer_can_produce() {
    let build_ack = |fork_tag| {
        let block = tilbury_types::BlockId { height: tilbury_types::Height(1), hash: Hash([fork_tag; 32]) };
        Statement::Ack(tilbury_types::Ack { term: tilbury_types::Term(0), slot: Slot(1), block })
    };
    for (first, second) in [
        (build_vote(1, 1, 4, 5), build_vote(1, 1, 5, 6)),
        (build_vote(1, 1, 4, 5), build_vote(1, 2, 4, 6)),
        (build_vote(1, 1, 4, 5), build_vote(2, 2, 4, 5)),
        (build_vote(1, 1, 4, 5), build_vote(2, 2, 3, 6)),
        (build_commit(1, 1, 5), build_vote(1, 2, 4, 5)),
        (build_commit(1, 0, 5), build_vote(1, 1, 5, 7)),
        (build_commit(2, 1, 5), build_vote(1, 1, 5, 6)),
        (build_commit(2, 1, 5), build_vote(1, 2, 4, 6)),
        (build_commit(1, 1, 5), build_commit(1, 1, 6)),
        (build_proposal(3, 1), build_proposal(4, 2)),
        (build_checkpoint(1, 1), build_checkpoint(2, 2)),
        (build_ack(1), build_ack(2)),
        (build_round_proposal(1, 3, 1), build_round_proposal(1, 4, 2)),
        (build_round_proposal(1, 3, 1), build_round_proposal(2, 3, 2)),
        (build_round_proposal(1, 3, 1), build_proposal(3, 2)),
        (Statement::RoundAck(build_round_block(1, 3, 1)), Statement::RoundAck(build_round_block(1, 3, 2))),
        (Statement::Lock(build_round_block(1, 3, 1)), Statement::RoundAck(build_round_block(1, 3, 2))),
    ] {
        assert!(!first.conflicts_in_version_2(&second), "{first:?} and {second:?}");
        assert!(!second.conflicts_in_version_2(&first), "{first:?} and {second:?}");
        assert!(!first.conflicts_with(&second) && !second.conflicts_with(&first), "{first:?} and {second:?}");
    }
}

#[test]
fn builds_finality_certificate_from_direct_link_only() {
    let signature = QuorumSignature { signers: SignerBitmap(vec![1]), aggregate: BlsSignature::ZERO };
    let direct_link = Vote { term: Term(1), source: build_block_id(0, 4), target: build_block_id(0, 5) };
    let build_certificate =
        |vote| FinalityCertificate::from_attestation(&Attestation { vote, signature: signature.clone() });
    assert_eq!(build_certificate(Vote { target: build_block_id(0, 6), ..direct_link }), None);
    assert_eq!(
        build_certificate(direct_link).unwrap().to_statement(&ChainParameters::new(0, 1), direct_link.source),
        (Term(1), Statement::Vote(direct_link), &signature)
    );
}

#[test]
fn accepts_evidence_only_for_a_conflict_signed_by_one_key() {
    let (vote, rival_vote) = (build_vote(1, 1, 4, 5), build_vote(1, 2, 4, 5));
    assert_eq!(verify_conflict(sign_statement(0, vote), sign_statement(0, rival_vote)), Ok(()));
    assert_eq!(verify_conflict(sign_statement(0, vote), sign_statement(0, vote)), Err(OperationError::NoOffense));
    assert_eq!(verify_conflict(sign_statement(0, vote), sign_statement(1, rival_vote)), Err(OperationError::NoOffense));
    let forged = SignedStatement { statement: rival_vote, ..sign_statement(0, vote) };
    assert_eq!(verify_conflict(sign_statement(0, vote), forged), Err(BlsError::SignatureMismatch.into()));
}

#[test]
fn rejects_repeated_signer() {
    let signed = sign_statement(0, build_proposal(1, 1));
    let signature = BlsSignature::aggregate([&signed.signature; 2]).unwrap();
    let repeated = SignedStatement { signers: signed.signers.repeat(2), signature, ..signed };
    assert_eq!(repeated.verify(&CHAIN_ID), Err(OperationError::MalformedSigners));
}
