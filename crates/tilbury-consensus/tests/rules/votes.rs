//! Sources, early votes, commit votes and the attestations that a proposer records.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

type Script<'a> = &'a dyn Fn(&mut TestNode);

/// Returns a node with seat 0 in round 2, whose source is the decided block 1.
fn start_second_round(chain: &[TestBlock]) -> TestNode {
    let mut node = TestNode::new(0);
    node.decide_block(&chain[1]);
    node.wait_until(2 * SLOT_MS);
    node
}

fn propose_second_block(node: &mut TestNode, chain: &[TestBlock], block: &TestBlock) {
    node.send_proposal(block.to_proposal(2, Some(chain[1].to_certificate(1))));
}

#[test]
fn a_timely_ack_is_followed_by_an_early_vote_whose_quorum_finalizes_the_source() {
    let chain = build_chain(2);
    let mut node = start_second_round(&chain);
    assert!(node.has_signed(Statement::Commit(chain[1].to_commit())));
    assert!(!node.has_signed(Statement::Vote(chain[1].to_vote())), "the node voted from the root");
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    propose_second_block(&mut node, &chain, &chain[2]);
    let vote = Statement::Vote(chain[2].to_vote());
    assert!(node.find_ack_time_ms(&chain[2], 2).is_some() && !node.has_signed(vote));
    node.release_held_inputs();
    assert!(node.has_signed(vote));
    node.send_signatures(&SIGNERS[..4], vote);
    assert_eq!(node.get_status().finalized, chain[1].get_id());
}

#[test]
fn a_late_or_contested_ack_gets_its_vote_only_with_the_certificate() {
    let chain = build_chain(2);
    let backup_block = chain[1].build_child(5, &[]);
    let scripts: [(&TestBlock, Script<'_>); 3] = [
        (&chain[2], &|node| {
            node.wait_until(2 * SLOT_MS + T_MS);
            propose_second_block(node, &chain, &chain[2]);
        }),
        (&chain[2], &|node| {
            node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
            [&chain[2], &chain[2].build_rival()]
                .into_iter()
                .for_each(|block| propose_second_block(node, &chain, block));
            node.release_held_inputs();
        }),
        (&backup_block, &|node| {
            propose_second_block(node, &chain, &backup_block);
            node.wait_until(2 * SLOT_MS + T_MS);
        }),
    ];
    for (index, (block, script)) in scripts.into_iter().enumerate() {
        let (mut node, vote) = (start_second_round(&chain), Statement::Vote(block.to_vote()));
        script(&mut node);
        assert!(node.find_ack_time_ms(block, 2).is_some() && !node.has_signed(vote), "script {index}");
        node.send_quorum(block.to_certificate(2));
        assert!(node.has_signed(vote), "script {index}");
    }
}

#[test]
fn after_split_votes_the_commit_certificate_justifies_the_decided_child() {
    let chain = build_chain(3);
    let mut node = start_second_round(&chain);
    propose_second_block(&mut node, &chain, &chain[2].build_rival());
    assert!(node.has_signed(Statement::Vote(chain[2].build_rival().to_vote())));
    node.decide_block(&chain[2]);
    assert!(!node.has_signed(Statement::Vote(chain[2].to_vote())), "the node voted twice from one height");
    assert_eq!(node.get_status().justified, chain[1].get_id());
    node.send_signatures(&SIGNERS, Statement::Commit(chain[1].to_commit()));
    assert_eq!(node.get_status().justified, chain[2].get_id());

    // The previous link has failed, so the next vote waits for the decision.
    let block = chain[2].build_child(3, &[]);
    node.serve_blocks(std::slice::from_ref(&block));
    node.send_quorum(block.to_certificate(3));
    assert!(!node.has_signed(Statement::Vote(block.to_vote())));
    node.send_quorum(block.to_decision(3));
    node.send_signatures(&SIGNERS[..4], Statement::Vote(block.to_vote()));
    assert_eq!(node.get_status().finalized, chain[2].get_id());
}

#[test]
fn the_source_is_at_most_two_above_the_final_block() {
    let (mut node, mut chain) = (TestNode::new(0), build_chain(2));
    chain.push(chain[2].build_child(3, &[]));
    chain[1..].iter().for_each(|block| node.decide_block(block));
    node.send_quorum(sign_quorum(Claim::Commit(chain[2].to_commit())));
    assert_eq!(node.get_status().justified, chain[2].get_id());
    assert!(
        node.has_signed(Statement::Vote(chain[3].to_vote()))
            && !node.has_signed(Statement::Commit(chain[3].to_commit()))
    );
}

#[test]
fn a_validator_aggregates_commit_votes_only_when_they_raise_its_source() {
    let chain = build_chain(2);
    let mut node = start_second_round(&chain);
    let has_certificate =
        |node: &TestNode| node.engine.iterate_record().any(|quorum| matches!(quorum.claim, Claim::Commit(_)));
    node.send_signatures(&SIGNERS, Statement::Commit(chain[1].to_commit()));
    assert!(!has_certificate(&node));
    node.decide_block(&chain[2]);
    assert!(has_certificate(&node));
}

#[test]
fn a_gateway_reports_a_commit_certificate_at_once() {
    let (mut node, chain) = (TestNode::start(None, TestNode::build_disk(LagState::NEW_CHAIN), 0), build_chain(1));
    node.serve_blocks(&chain);
    node.send_signatures(&SIGNERS, Statement::Commit(chain[1].to_commit()));
    assert!(node.has_effect(|effect| matches!(effect, Effect::Committed(proof) if proof.header == chain[1].0.header)));
}

#[test]
fn a_proposer_records_each_new_attestation_with_its_late_votes() {
    let (mut node, mut chain) = (TestNode::new(4), build_chain(2));
    chain.push(chain[2].build_child(3, &[]));
    node.follow_chain(&chain);
    node.send_signatures(&[0], Statement::Vote(chain[3].to_vote()));
    node.wait_until(4 * SLOT_MS);
    let attestations = &node.find_proposal(4).unwrap().1.block.as_ref().unwrap().attestations;
    assert_eq!(
        attestations.iter().map(|attestation| attestation.vote).collect::<Vec<_>>(),
        [2, 3].map(|height| chain[height].to_vote())
    );
    assert_eq!(attestations[1].signature.signers.iter().count(), SEAT_COUNT);
    SET.verify_quorum(&CHAIN_ID, &Statement::Vote(attestations[1].vote), &attestations[1].signature).unwrap();
}

#[test]
fn a_final_attestation_without_the_own_vote_counts_as_missed() {
    let mut node = TestNode::new(0);
    node.follow_chain(&build_chain(5));
    assert_eq!(node.get_status().counters.missed_vote_count, 2);
}

#[test]
fn an_invalid_signature_excludes_its_sender_and_the_quorum_forms_without_it() {
    let chain = build_chain(2);
    let (mut node, vote) = (start_second_round(&chain), Statement::Vote(chain[2].to_vote()));
    node.send_message(4, Message::Signature(StatementSignature { statement: vote, ..sign_statement(3, vote) }));
    node.send_signatures(&SIGNERS[..4], vote);
    node.send_signatures(&[4], vote);
    assert_eq!((node.get_status().finalized.height, node.get_status().counters.invalid_message_count), (Height(0), 1));
    node.send_signatures(&SIGNERS[4..], vote);
    assert_eq!(node.get_status().finalized, chain[1].get_id());
}

#[test]
fn an_excluded_seat_is_heard_again_once_finality_has_stalled() {
    let chain = build_chain(2);
    let (mut node, vote) = (start_second_round(&chain), Statement::Vote(chain[2].to_vote()));
    node.send_message(4, Message::Signature(StatementSignature { statement: vote, ..sign_statement(3, vote) }));
    node.send_signatures(&SIGNERS[..4], vote);
    for (delay_ms, expected_height) in [(1000, 0), (750, 1)] {
        node.wait_until(node.get_now_ms() + delay_ms);
        node.send_signatures(&[4], vote);
        assert_eq!(node.get_status().finalized.height, Height(expected_height));
    }
}

#[test]
fn a_validator_that_missed_its_early_vote_votes_for_the_source_from_its_parent() {
    let chain = build_chain(2);
    let mut node = TestNode::new(0);
    node.decide_block(&chain[1]);
    node.send_quorum(sign_quorum(Claim::Commit(chain[1].to_commit())));
    node.serve_blocks(&chain);
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.send_quorum(sign_quorum(Claim::Commit(chain[2].to_commit())));
    node.release_held_inputs();
    assert!(
        node.has_signed(Statement::Vote(chain[2].to_vote()))
            && node.has_signed(Statement::Commit(chain[2].to_commit()))
    );
}

#[test]
fn a_final_source_gets_no_commit_vote() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.serve_blocks(&chain);
    node.send_quorum(chain[2].to_attestation());
    assert_eq!(node.get_status().finalized, chain[1].get_id());
    assert!(!node.has_signed(Statement::Commit(chain[1].to_commit())));
}

#[test]
fn no_early_vote_is_for_a_block_beside_the_decided_chain() {
    let chain = build_chain(1);
    let (rival, mut node) = (chain[1].build_rival(), TestNode::new(0));
    let rival_child = rival.build_child(2, &[]);
    node.serve_blocks(&[chain[1].clone(), rival, rival_child.clone()]);
    // The node's parent is from a round before the decision's, whose certificate it lacks.
    node.send_quorum(rival_child.to_certificate(2));
    node.send_quorum(chain[1].to_decision(5));
    assert_eq!(node.get_status().justified, chain[1].get_id());
    assert!(!node.has_signed(Statement::Vote(rival_child.to_vote())));
}

#[test]
fn higher_statements_of_a_seat_hide_none_of_its_conflicts() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    for height in 100..120 {
        let [source, target] = [height, height + 1].map(|height| BlockId { height: Height(height), hash: Hash::ZERO });
        node.send_signatures(&[1], Statement::Vote(Vote { term: Term(0), source, target }));
    }
    for block in [chain[2].clone(), chain[2].build_rival()] {
        assert_eq!(node.get_status().counters.evidence_count, 0);
        node.send_signatures(&[1], Statement::Vote(block.to_vote()));
    }
    assert_eq!(node.get_status().counters.evidence_count, 1);
}
