//! Block validity, fetches, and the blocks that a node keeps.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns whether a node that has decided `chain` executes its child with `attestations`.
fn is_executed(chain: &[TestBlock], attestations: &[Attestation]) -> bool {
    let (mut node, block) = (TestNode::new(0), chain[chain.len() - 1].build_child(1, attestations));
    chain[1..].iter().for_each(|block| node.decide_block(block));
    node.decide_block(&block);
    node.has_effect(|effect| matches!(effect, Effect::ExecuteBlock { hash, .. } if *hash == block.get_id().hash))
}

#[test]
fn recorded_attestations_are_valid_ascending_direct_links_from_ancestors() {
    let mut chain = build_chain(2);
    chain.push(chain[2].build_child(3, &[]));
    let [first, second] = [2, 3].map(|height| chain[height].to_attestation());
    let with_unknown_target = chain[3].build_child(6, &[]).to_attestation();
    assert!(is_executed(&chain, &[first.clone(), second.clone(), with_unknown_target]));
    for attestations in [
        vec![],
        vec![second.clone(), first.clone()],
        vec![first.clone(), first.clone()],
        vec![Attestation { vote: first.vote, ..second.clone() }],
        vec![chain[2].build_rival().build_child(3, &[]).to_attestation()],
        vec![chain[3].build_child(1, &[]).build_child(2, &[]).to_attestation()],
        vec![
            first.clone(),
            sign_attestation(Vote { target: BlockId { height: Height(4), ..second.vote.target }, ..second.vote }),
        ],
        vec![sign_attestation(Vote { term: Term(1), ..first.vote })],
    ] {
        assert!(!is_executed(&chain, &attestations), "{attestations:?}");
    }
}

#[test]
fn the_lag_is_at_most_three_from_the_blocks_alone() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT));
    node.serve_blocks(&chain);
    node.send_quorum(chain[ROOT_HEIGHT].to_certificate(10));
    assert_eq!((node.get_status().head.height, node.get_status().finalized.height), (Height(10), Height(8)));
}

#[test]
fn an_ack_for_an_unknown_proposal_names_only_its_signer_as_a_holder() {
    let (mut node, chain) = (TestNode::new(0), build_chain(1));
    let block_hash = chain[1].get_id().hash;
    node.send_signatures(&[5], Statement::RoundAck(chain[1].in_round(1)));
    assert!(node.has_effect(
        |effect| matches!(effect, Effect::FetchBlock { hash, peers } if *hash == block_hash && *peers == [get_peer(5)])
    ));
    node.send_message(5, Message::Proposal(Box::new(chain[1].to_proposal(1, None))));
    assert!(node.has_effect(|effect| matches!(effect, Effect::CancelBlockFetch(hash) if *hash == block_hash)));
}

#[test]
fn one_seat_causes_at_most_two_fetches_at_a_time() {
    let mut node = TestNode::new(0);
    for slot in 0..100 {
        let block = build_chain(1)[1].edit_block(|block| block.header.slot = Slot(slot));
        node.send_signatures(&[5], Statement::RoundAck(block.in_round(1)));
    }
    let changes = node.select_effects(|effect| match effect {
        Effect::FetchBlock { .. } => Some(1),
        Effect::CancelBlockFetch(_) => Some(-1),
        _ => None,
    });
    assert_eq!(changes.iter().sum::<i32>(), 2);
}

#[test]
fn a_request_is_answered_with_the_proposal_and_the_unfinalized_ancestors() {
    let (mut node, chain) = (TestNode::new(0), build_chain(3));
    node.follow_chain(&chain[..3]);
    node.wait_until(3 * SLOT_MS);
    let proposal = chain[3].to_proposal(3, Some(chain[2].to_certificate(2)));
    node.send_proposal(proposal.clone());
    node.effects.clear();
    node.send_message(5, Message::BlockRequest(chain[3].get_id().hash));
    let expected =
        [Message::Proposal(Box::new(proposal)), Message::Block(chain[3].0.clone()), Message::Block(chain[2].0.clone())];
    assert_eq!(node.list_messages_to(5), expected);
    (0..100).for_each(|_| node.send_message(5, Message::BlockRequest(chain[3].get_id().hash)));
    assert_eq!(node.list_messages_to(5).len(), 32);
}

#[test]
fn a_block_that_nobody_names_or_that_differs_from_its_header_is_ignored() {
    let (mut node, chain) = (TestNode::new(0), build_chain(1));
    node.send_message(5, Message::Block(chain[1].0.clone()));
    node.send_quorum(chain[1].to_certificate(1));
    let body = Body { batch_digests: vec![Hash::ZERO], ..Body::default() };
    node.send_message(5, Message::Block(Block { body, ..Block::clone(&chain[1].0) }.into()));
    assert_eq!(node.get_status().head.height, Height(0));
    node.send_message(5, Message::Block(chain[1].0.clone()));
    assert_eq!(node.get_status().head.height, Height(1));
}

#[test]
fn the_end_of_a_round_discards_its_other_proposals() {
    let (mut node, chain) = (TestNode::new(0), build_chain(1));
    let backup_block = chain[0].build_child(4, &[]);
    [&chain[1], &backup_block].into_iter().for_each(|block| node.send_proposal(block.to_proposal(1, None)));
    node.send_quorum(chain[1].to_certificate(1));
    let discarded = node
        .select_effects(|effect| if let Effect::DiscardBlocks(hashes) = effect { Some(hashes.clone()) } else { None });
    assert_eq!(discarded, [[backup_block.get_id().hash]]);
}

#[test]
fn an_acked_block_is_retained_for_one_round_after_another_block_has_ended_its_round() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    let backup_block = chain[0].build_child(4, &[]);
    node.wait_until(SLOT_MS);
    [&chain[1], &backup_block].into_iter().for_each(|block| node.send_proposal(block.to_proposal(1, None)));
    node.send_quorum(backup_block.to_certificate(1));
    node.wait_until(2 * SLOT_MS);
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    assert_eq!(node.find_ack_time_ms(&chain[2], 2), Some(2 * SLOT_MS), "no peer serves the parent again");

    let is_discarded = |node: &TestNode| {
        node.has_effect(
            |effect| matches!(effect, Effect::DiscardBlocks(hashes) if hashes.contains(&chain[1].get_id().hash)),
        )
    };
    for (round, expected) in [(2, false), (3, true)] {
        node.send_quorum(backup_block.to_certificate(round));
        assert_eq!(is_discarded(&node), expected, "after round {round}");
    }
}

#[test]
fn ancestors_that_overtake_the_requested_block_need_no_second_request() {
    let (mut node, chain) = (TestNode::new(0), build_chain(3));
    node.send_quorum(chain[3].to_certificate(3));
    let body = Body { batch_digests: vec![Hash::ZERO], ..Body::default() };
    node.send_message(4, Message::Block(Block { body, ..Block::clone(&chain[1].0) }.into()));
    chain[1..].iter().for_each(|block| node.send_message(5, Message::Block(block.0.clone())));
    assert_eq!(node.get_status().head, chain[3].get_id());
}

#[test]
fn at_most_eight_unrequested_blocks_are_buffered() {
    for (rival_count, expected_height) in [(7, 2), (8, 0)] {
        let (mut node, chain) = (TestNode::new(0), build_chain(2));
        node.send_quorum(chain[2].to_certificate(2));
        let rivals = (0..rival_count).map(|index| chain[1].edit_block(|block| block.header.slot = Slot(100 + index)));
        for block in [chain[1].clone()].into_iter().chain(rivals).chain([chain[2].clone()]) {
            node.send_message(5, Message::Block(block.0));
        }
        assert_eq!(node.get_status().head.height, Height(expected_height));
    }
}

#[test]
fn a_parent_that_conflicts_with_the_final_block_is_neither_extended_nor_acked() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    let rival = chain[1].build_rival();
    let rival_child = rival.build_child(2, &[]);
    node.serve_blocks(&[chain[1].clone(), rival, rival_child.clone()]);
    node.send_quorum(rival_child.to_certificate(2));
    node.send_quorum(chain[2].to_attestation());
    node.wait_until(20 * SLOT_MS);
    assert_eq!((node.find_proposal_time_ms(3), node.find_ack_time_ms(&rival_child, 3)), (None, None));
    assert_eq!(node.get_status().head, chain[1].get_id());
}

#[test]
fn only_the_lowest_and_the_highest_quorums_wait_for_their_blocks() {
    let (mut node, chain) = (TestNode::new(0), build_chain(10));
    (1..=10).for_each(|height| node.send_quorum(chain[height].to_certificate(height as u64)));
    let cancelled_hashes =
        node.select_effects(|effect| if let Effect::CancelBlockFetch(hash) = effect { Some(*hash) } else { None });
    assert_eq!(cancelled_hashes, [5, 6].map(|height| chain[height].get_id().hash));
}

#[test]
fn the_batches_of_a_proposal_are_fetched_only_shortly_before_its_ack_can_be_due() {
    let build_block = |seat| {
        TestBlock::from_genesis().build_child(seat, &[]).edit_block(|block| block.body.batch_digests.push(Hash::ZERO))
    };
    let has_fetched = |node: &TestNode, block: &TestBlock| {
        node.has_effect(|effect| matches!(effect, Effect::FetchBatches { hash, .. } if *hash == block.get_id().hash))
    };
    // The seats of round 1 by rank are 1, 4, 0, 3, 6, 2 and 5.
    for (seat, delay) in [(1, 0), (4, 0), (0, 1), (3, 2), (2, 3)] {
        let (mut node, block) = (TestNode::new(5), build_block(seat));
        node.wait_until(SLOT_MS);
        node.send_proposal(block.to_proposal(1, None));
        node.wait_until(SLOT_MS + delay * T_MS - 1);
        assert_eq!(has_fetched(&node, &block), delay == 0, "seat {seat}");
        node.wait_until(SLOT_MS + delay * T_MS + 250);
        assert!(has_fetched(&node, &block), "seat {seat}");
    }

    let (mut node, block) = (TestNode::new(5), build_block(4));
    node.wait_until(SLOT_MS);
    node.send_proposal(TestBlock::from_genesis().build_child(1, &[]).to_proposal(1, None));
    node.send_proposal(block.to_proposal(1, None));
    node.wait_until(4 * SLOT_MS);
    assert!(!has_fetched(&node, &block), "an earlier seat's proposal is accepted");
    node.send_signatures(&[2, 3, 4], Statement::RoundAck(block.in_round(1)));
    assert!(has_fetched(&node, &block), "a third of the stake has acked it");
}
