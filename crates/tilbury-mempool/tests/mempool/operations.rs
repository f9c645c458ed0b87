//! The operation pool, and the operations of blocks.

use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::derive_vote_key;
use tilbury_mempool::{Gossip, GossipError, InvalidBlock, MempoolEffect, MempoolInput, SubmissionId, SubmitError};
use tilbury_types::{
    BlsPublicKey, Checkpoint, CheckpointSignature, Evidence, Hash, Operation, PeerVersion, SignedStatement, Slot,
    Statement, Term,
};

use crate::node::*;

fn sign_statement(key_index: usize, statement: Statement) -> SignedStatement {
    let key = derive_vote_key(key_index);
    SignedStatement::new(statement, key.get_public_key(), key.sign(&statement.to_message(&CHAIN_ID)))
}

/// Returns the fence nonce `nonce_byte` of key `key_index`, with that key's signature of the nonce `signed_byte`.
fn build_nonce(key_index: usize, nonce_byte: u8, signed_byte: u8) -> Operation {
    let signed = sign_statement(key_index, Statement::FenceNonce(Hash([signed_byte; 32])));
    Operation::FenceNonce { nonce: Hash([nonce_byte; 32]), vote_key: signed.signers[0], signature: signed.signature }
}

fn sign_double_proposal(key_index: usize, slot: u64) -> [SignedStatement; 2] {
    [1, 2].map(|byte| sign_statement(key_index, Statement::Proposal { slot: Slot(slot), block_hash: Hash([byte; 32]) }))
}

fn to_operation(pair: [SignedStatement; 2]) -> Operation {
    Operation::Evidence(Evidence::Conflict(Box::new(pair)))
}

/// Returns evidence that names `key_count` unregistered keys in each statement.
fn build_unregistered_evidence(key_count: u16) -> Operation {
    let build_key = |index: u16| BlsPublicKey(std::array::from_fn(|offset| index.to_be_bytes()[offset % 2]));
    let signers: Vec<_> = (0..key_count).map(build_key).collect();
    to_operation(sign_double_proposal(0, 1).map(|signed| SignedStatement { signers: signers.clone(), ..signed }))
}

fn receive_operation(node: &mut Node, peer_index: u8, operation: &Operation) {
    node.receive_message(peer_index, Gossip::Operation(Box::new(operation.clone())));
}

#[test]
fn unseated_peers_cannot_fill_the_pool_or_delay_a_seat() {
    let mut node = Node::start_validator();
    let build_peer = |index| PeerInfo {
        key: get_peer(index),
        stake: tilbury_types::Stake(u64::from(index == 200)),
        round_trip_us: None,
        version: PeerVersion::LATEST,
    };
    node.submit_input(MempoolInput::Peers((0..=200).map(build_peer).collect()));
    node.held_jobs = Some(Vec::new());
    let (forged, from_standby, from_seat) = (build_nonce(0, 1, 2), build_nonce(1, 1, 1), build_nonce(2, 1, 1));
    (0..199 * 32).for_each(|index| receive_operation(&mut node, (index / 32) as u8, &forged));
    receive_operation(&mut node, 199, &from_standby);
    receive_operation(&mut node, 200, &from_seat);
    for _ in 0..2 {
        let job = node.held_jobs.as_mut().and_then(Vec::pop).unwrap();
        node.run_job(job);
    }
    assert_eq!(node.select_content().1, std::slice::from_ref(&from_seat));
    node.release_jobs();
    assert_eq!((node.select_content().1, node.job_count), (vec![from_seat, from_standby], 201));
}

#[test]
fn one_key_cannot_fill_the_pool_through_many_peers() {
    let mut node = Node::start_validator();
    for byte in 0..20 {
        receive_operation(&mut node, byte % 6, &build_nonce(0, byte, byte));
        receive_operation(&mut node, byte % 6, &to_operation(sign_double_proposal(0, byte.into())));
    }
    assert_eq!((node.select_content().1.len(), node.job_count), (9, 9));
    let other = build_nonce(1, 1, 1);
    receive_operation(&mut node, 0, &other);
    assert_eq!(node.select_content().1.last(), Some(&other));
}

#[test]
fn evidence_with_unregistered_keys_costs_no_verification_from_a_peer_or_in_a_block() {
    let (mut node, evidence) = (Node::start_validator(), build_unregistered_evidence(512));
    receive_operation(&mut node, 0, &evidence);
    let (block, executed) = node.build_block(&[], &vec![evidence; 21]);
    node.pin_block(&block, &[]);
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    assert!(matches!((node.job_count, node.effects.last()), (0, Some(MempoolEffect::Valid(_)))));
    let payload = Gossip::Operation(Box::new(build_unregistered_evidence(513))).encode();
    assert_eq!(Gossip::decode(&CHAIN_ID, None, &payload), Err(GossipError::TooManyKeys(1026)));
}

#[test]
fn block_with_a_forged_operation_is_invalid() {
    let [first, second] = sign_double_proposal(0, 1);
    let forged_evidence = to_operation([SignedStatement { signature: second.signature, ..first }, second]);
    for operation in [build_nonce(0, 1, 2), forged_evidence] {
        let mut node = Node::start_validator();
        let (block, executed) = node.build_block(&[], &[operation]);
        node.pin_block(&block, &[]);
        node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
        assert!(matches!(node.effects[1..], [MempoolEffect::Invalid(_, InvalidBlock::Operation(_))]));
    }
}

#[test]
fn own_checkpoint_signature_is_broadcast_once_after_a_delay_and_dropped_when_it_is_final() {
    let mut node = Node::start_validator();
    let checkpoint = Checkpoint::from_root(Term(0), node.ledger.get_finalized_header());
    let SignedStatement { signers, signature, .. } = sign_statement(0, Statement::Checkpoint(checkpoint));
    let operation = Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key: signers[0], signature });
    (0..2).for_each(|_| node.submit_input(MempoolInput::SubmitOperation(operation.clone())));
    assert_eq!(node.sent.len(), 0);
    node.advance_time(12 * SLOT_MS);
    assert_eq!((node.sent.len(), node.select_content().1), (1, vec![operation.clone()]));
    node.head = node.build_block(&[], &[operation]).1.id;
    node.finalize_head();
    assert_eq!(node.select_content().1, []);
}

#[test]
fn gateway_broadcasts_only_valid_evidence() {
    let mut node = Node::start_gateway();
    let [first, second] = sign_double_proposal(0, 1);
    let forged = [SignedStatement { signature: second.signature, ..first.clone() }, second.clone()];
    let results = [forged, sign_double_proposal(9, 1), [first, second]].map(|pair| {
        node.submit_input(MempoolInput::SubmitEvidence(SubmissionId(0), Evidence::Conflict(Box::new(pair))));
        let Some(MempoolEffect::EvidenceReply(_, result)) = node.effects.pop() else { panic!("expected a reply") };
        result
    });
    assert!(matches!(results, [Err(SubmitError::InvalidEvidence(_)), Err(SubmitError::InvalidEvidence(_)), Ok(())]));
    assert_eq!(node.sent.len(), 1);
}

#[test]
fn evidence_of_clients_has_one_job_and_a_bounded_queue() {
    let (mut node, evidence) = (Node::start_gateway(), Evidence::Conflict(Box::new(sign_double_proposal(0, 1))));
    node.held_jobs = Some(Vec::new());
    (0..40).for_each(|id| node.submit_input(MempoolInput::SubmitEvidence(SubmissionId(id), evidence.clone())));
    assert_eq!(node.held_jobs.as_ref().unwrap().len(), 1);
    node.release_jobs();
    let get_result = |effect| match effect {
        MempoolEffect::EvidenceReply(_, result) => result,
        other => panic!("expected a reply, got {other:?}"),
    };
    let expected = [vec![Err(SubmitError::Overloaded); 7], vec![Ok(()); 33]].concat();
    assert_eq!(Vec::from_iter(node.effects.drain(..).map(get_result)), expected);
}

#[test]
fn checkpoint_signature_of_another_fork_is_not_proposed_as_evidence() {
    let mut node = Node::start_validator();
    let checkpoint = Checkpoint::from_root(Term(0), node.ledger.get_finalized_header());
    let checkpoint = Checkpoint { root_slot: Slot(1), ..checkpoint };
    let signed = sign_statement(0, Statement::Checkpoint(checkpoint));
    let (vote_key, signature) = (signed.signers[0], signed.signature);
    let evidence = Evidence::FalseCheckpoint(Box::new(signed));
    receive_operation(
        &mut node,
        0,
        &Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }),
    );
    receive_operation(&mut node, 1, &Operation::Evidence(evidence.clone()));
    node.submit_input(MempoolInput::SubmitEvidence(SubmissionId(0), evidence));
    assert_eq!((node.sent.len(), node.select_content().1), (0, vec![]));
}

#[test]
fn gateway_repeats_accepted_evidence_that_no_block_holds() {
    let (mut node, evidence) = (Node::start_gateway(), Evidence::Conflict(Box::new(sign_double_proposal(0, 1))));
    node.submit_input(MempoolInput::SubmitEvidence(SubmissionId(0), evidence));
    (0..16).for_each(|_| node.import_block(&[]));
    assert_eq!(node.sent.iter().filter(|(_, message)| matches!(message, Gossip::Operation(_))).count(), 3);
}
