//! The end of a term, and the start of the next.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns a node with `seat` that has finalized the root's parent, and has the root as its decided block.
fn decide_root(seat: usize, chain: &[TestBlock]) -> TestNode {
    let mut node = TestNode::new(seat);
    node.follow_chain(&chain[..=ROOT_HEIGHT]);
    node
}

#[test]
fn a_fence_that_ends_in_the_next_term_allows_its_acks_and_is_reported_until_that_term_is_open() {
    let (chain, mut disk) = (build_chain(ROOT_HEIGHT + 1), TestNode::build_disk(LagState::NEW_CHAIN));
    disk.signer_state = Some(SignerState { fence: Some(Fence::UntilTerm(Term(1))), ..SignerState::default() });
    let (mut node, child, round) = (TestNode::start(Some(0), disk, 0), &chain[ROOT_HEIGHT + 1], ROOT_HEIGHT as u64 + 1);
    node.follow_chain(&chain[..=ROOT_HEIGHT]);
    node.wait_until(round * SLOT_MS);
    node.send_proposal(child.to_proposal(round, None));
    assert!(node.find_ack_time_ms(child, round).is_some());
    assert_eq!(node.get_status().signing, SigningStatus::Fenced);
    node.send_quorum(child.to_attestation());
    assert_eq!(node.get_status().signing, SigningStatus::Active);
}

#[test]
fn an_undecided_root_is_repeated_and_its_decision_starts_the_next_term() {
    let (mut node, chain) = (TestNode::new(4), build_chain(ROOT_HEIGHT));
    node.follow_chain(&chain[..ROOT_HEIGHT]);
    node.serve_blocks(&chain);
    node.send_quorum(chain[ROOT_HEIGHT].to_certificate(10));
    node.wait_until(11 * SLOT_MS);
    assert_eq!(node.find_proposal(11).unwrap().1.content, chain[ROOT_HEIGHT].in_round(11));
    node.send_quorum(chain[ROOT_HEIGHT].to_decision(11));
    let status = node.get_status();
    assert_eq!((status.round, status.term), (RoundId { term: Term(1), round: Round(11) }, Term(0)));
}

#[test]
fn a_proposal_of_the_next_term_is_kept_until_the_root_is_decided_and_must_extend_that() {
    let chain = build_chain(ROOT_HEIGHT + 1);
    let (root, rival_root) = (&chain[ROOT_HEIGHT], chain[ROOT_HEIGHT].build_rival());
    for (decided_root, is_acked) in [(root, true), (&rival_root, false)] {
        let mut node = TestNode::new(0);
        node.follow_chain(&chain[..ROOT_HEIGHT]);
        node.serve_blocks(&[root.clone(), rival_root.clone()]);
        node.send_quorum(root.to_certificate(10));
        node.send_proposal(chain[11].to_proposal(11, None));
        node.send_quorum(decided_root.to_decision(11));
        node.wait_until(11 * SLOT_MS);
        assert_eq!(node.find_ack_time_ms(&chain[11], 11).is_some(), is_acked);
    }
}

#[test]
fn the_old_set_finalizes_the_root_and_the_new_set_votes_from_its_child() {
    let chain = build_chain(ROOT_HEIGHT + 2);
    let mut node = decide_root(0, &chain);
    node.decide_block(&chain[11]);
    assert!(node.has_signed(Statement::Vote(chain[11].to_vote())));
    assert!(!node.has_signed(Statement::Commit(chain[11].to_commit())), "the new set signed before the root was final");
    node.send_quorum(chain[11].to_attestation());
    node.decide_block(&chain[12]);
    assert!(
        node.has_signed(Statement::Commit(chain[11].to_commit()))
            && node.has_signed(Statement::Vote(chain[12].to_vote()))
    );
    assert!(!node.has_signed(Statement::Vote(Vote { term: Term(1), ..chain[11].to_vote() })));
    let is_checkpoint = |effect: &Effect| matches!(effect, Effect::SubmitOperation(Operation::CheckpointSignature(signed)) if signed.checkpoint.root == chain[10].get_id());
    assert!(node.has_effect(is_checkpoint));
}

#[test]
fn an_attestation_from_the_child_of_the_root_finalizes_only_the_root() {
    let chain = build_chain(ROOT_HEIGHT + 1);
    let (mut node, grandchild) = (decide_root(0, &chain), chain[11].build_child(5, &[]));
    [&chain[11], &grandchild].into_iter().for_each(|block| node.decide_block(block));
    node.send_quorum(sign_quorum(Claim::Commit(chain[10].to_commit())));
    let vote = Vote { term: Term(0), ..grandchild.to_vote() };
    assert!(node.has_signed(Statement::Vote(vote)));
    assert!(!node.has_signed(Statement::Commit(CommitVote { term: Term(0), block: chain[11].get_id() })));
    node.send_quorum(sign_attestation(vote));

    let proof = node.list_finality_proofs().pop().unwrap();
    assert_eq!((&proof.header, proof.get_proven_header()), (&chain[11].0.header, &chain[10].0.header));
    let leaves = chain[..11].iter().map(|block| merkle::hash_history_leaf(&block.get_id().hash)).collect();
    assert_eq!(proof.ancestor.unwrap().path, merkle::MerkleTree::new(leaves).build_path(10));
    assert_eq!(node.get_status().justified, chain[11].get_id());
}

#[test]
fn quorums_of_the_next_term_wait_until_it_is_reached_and_open() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT + 1));
    node.follow_chain(&chain[..ROOT_HEIGHT]);
    node.serve_blocks(&chain);
    node.send_quorum(chain[11].to_certificate(11));
    node.send_quorum(chain[11].build_child(5, &[]).to_attestation());
    assert_eq!((node.get_status().round.term, node.get_status().finalized.height), (Term(0), Height(9)));
    node.send_quorum(chain[10].to_decision(10));
    assert_eq!((node.get_status().round.round, node.get_status().finalized.height), (Round(12), Height(9)));
    node.send_quorum(chain[11].to_attestation());
    assert_eq!(node.get_status().finalized.height, Height(11));
}

#[test]
fn the_decision_of_a_root_stays_in_the_record_until_it_is_final() {
    let chain = build_chain(ROOT_HEIGHT + 1);
    let mut node = decide_root(0, &chain);
    node.decide_block(&chain[11]);
    let has_decision =
        |node: &TestNode| node.engine.iterate_record().any(|quorum| *quorum == chain[10].to_decision(10));
    assert!(has_decision(&node));
    node.send_quorum(chain[11].to_attestation());
    assert!(!has_decision(&node));
}

#[test]
fn after_a_sync_the_attestation_of_the_root_is_requested_and_recorded_first() {
    let mut chain = build_chain(ROOT_HEIGHT + 1);
    chain.push(chain[11].build_child(5, &[]));
    let mut node = TestNode::new(0);
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 11, build_proof(&chain, 11), LagState::NEW_CHAIN))));
    node.serve_blocks(&chain);
    node.send_quorum(chain[12].to_certificate(13));
    node.send_quorum(chain[12].to_decision(13));
    node.wait_until(13 * SLOT_MS);
    assert!(node.get_last_status().progress.needs_root_attestation && node.find_proposal(14).is_none());
    node.send_quorum(chain[11].to_attestation());
    let attestations = &node.find_proposal(14).unwrap().1.block.as_ref().unwrap().attestations;
    assert!(attestations.iter().map(|attestation| attestation.vote).eq([11, 12].map(|height| chain[height].to_vote())));
}

#[test]
fn the_old_set_acks_no_child_of_the_root() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT + 1));
    node.follow_chain(&chain[..ROOT_HEIGHT]);
    node.serve_blocks(&chain);
    node.send_quorum(chain[10].to_certificate(10));
    let content = RoundBlock { term: Term(0), ..chain[11].in_round(11) };
    let signature = sign_statement(4, Statement::RoundProposal(content)).signature;
    node.send_proposal(Proposal {
        content,
        signature,
        ..chain[11].to_proposal(11, Some(chain[10].to_certificate(10)))
    });
    node.wait_until(12 * SLOT_MS);
    assert!(!node.has_signed(Statement::RoundAck(content)));
}

#[test]
fn the_attestation_of_the_root_stays_in_the_record_for_the_whole_term() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT + 6));
    node.follow_chain(&chain);
    assert!(node.engine.iterate_record().any(|quorum| quorum.claim == Claim::Attestation(chain[11].to_vote())));
}

#[test]
fn a_proposer_that_lacks_the_attestation_of_the_root_records_none_of_the_new_term() {
    let (mut node, chain) = (TestNode::new(4), build_chain(ROOT_HEIGHT + 2));
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 11, build_proof(&chain, 11), LagState::NEW_CHAIN))));
    node.send_quorum(chain[11].to_certificate(17));
    node.wait_until(12 * SLOT_MS);
    assert_eq!(node.find_proposal(18).unwrap().1.block.as_ref().unwrap().attestations, []);
}

#[test]
fn a_proposer_records_no_attestation_whose_source_is_above_its_parent() {
    let chain = build_chain(ROOT_HEIGHT + 2);
    let mut node = decide_root(4, &chain);
    node.serve_blocks(&chain);
    node.send_quorum(sign_attestation(Vote { term: Term(0), ..chain[12].to_vote() }));
    node.wait_until(11 * SLOT_MS);
    let attestations = &node.find_proposal(11).unwrap().1.block.as_ref().unwrap().attestations;
    assert!(attestations.iter().map(|attestation| attestation.vote).eq([chain[10].to_vote()]));
}
