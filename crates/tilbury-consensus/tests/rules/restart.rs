//! Write before send, restarts and syncs.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

#[test]
fn a_lock_and_the_next_rounds_ack_wait_for_the_round_watermark() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.serve_blocks(&chain);
    node.is_held = |input| matches!(input, Input::Persisted(_));
    node.send_quorum(chain[1].to_certificate(1));
    node.wait_until(2 * SLOT_MS);
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    let statements = [Statement::Lock(chain[1].in_round(1)), Statement::RoundAck(chain[2].in_round(2))];
    assert_eq!(statements.map(|statement| node.has_signed(statement)), [false; 2]);
    assert_eq!((&node.disk.state.quorums, &node.disk.blocks[0]), (&vec![chain[1].to_certificate(1)], &chain[1].0));
    node.release_held_inputs();
    assert_eq!(statements.map(|statement| node.has_signed(statement)), [true; 2]);
}

#[test]
fn an_ack_waits_for_no_write_of_its_own_but_a_vote_does() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.decide_block(&chain[1]);
    node.wait_until(2 * SLOT_MS);
    node.is_held = |input| matches!(input, Input::Persisted(_));
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    let vote = Statement::Vote(chain[2].to_vote());
    assert!(node.find_ack_time_ms(&chain[2], 2).is_some() && !node.has_signed(vote));
    node.release_held_inputs();
    assert!(node.has_signed(vote));
}

#[test]
fn a_restarted_validator_times_out_at_once_and_neither_proposes_nor_locks_in_its_round() {
    let (mut node, chain) = (TestNode::new(4), build_chain(3));
    node.follow_chain(&chain);
    node.restart_node(&chain);
    assert!(!node.has_effect(|effect| matches!(effect, Effect::BuildBlock { .. })));
    assert_eq!((node.get_status().round.round, node.get_status().decided), (Round(4), chain[3].get_id()));
    assert!(node.find_ack_time_ms(&chain[3], 4).is_some() && node.find_proposal(4).is_none());
    assert!(node.has_signed(Statement::Commit(chain[3].to_commit())), "the lost commit vote is not repeated");
    node.send_quorum(chain[3].to_certificate(4));
    assert!(!node.has_signed(Statement::Lock(chain[3].in_round(4))));
    node.send_quorum(chain[3].to_certificate(5));
    assert!(node.has_signed(Statement::Lock(chain[3].in_round(5))));
}

#[test]
fn a_restart_in_the_first_round_of_a_term_finds_that_round() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT));
    node.follow_chain(&chain);
    node.restart_node(&chain);
    let ack = RoundBlock { term: Term(1), ..chain[ROOT_HEIGHT].in_round(11) };
    assert!(node.has_signed(Statement::RoundAck(ack)));
}

#[test]
fn a_quorum_in_the_own_log_above_the_signer_file_fences_the_node() {
    let (mut disk, chain) = (TestNode::build_disk(LagState::NEW_CHAIN), build_chain(1));
    (disk.blocks, disk.state.quorums) = (vec![chain[1].0.clone()], vec![chain[1].to_certificate(1)]);
    let get_signing_status = |seat| TestNode::start(Some(seat), disk.clone(), SLOT_MS).get_status().signing;
    assert_eq!([0, SIGNERS[0]].map(get_signing_status), [SigningStatus::Active, SigningStatus::Fenced]);
}

#[test]
fn a_sync_keeps_the_acks_of_the_round() {
    let (mut node, chain) = (TestNode::new(0), build_chain(3));
    node.serve_blocks(&chain);
    node.send_quorum(chain[2].to_certificate(2));
    node.wait_until(3 * SLOT_MS);
    node.send_proposal(chain[2].build_child(3, &[]).to_proposal(3, Some(chain[2].to_certificate(2))));
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 1, build_proof(&chain, 1), LagState::NEW_CHAIN))));
    node.send_quorum(chain[3].to_certificate(3));
    assert_eq!(node.get_status().round.round, Round(4));
    assert!(!node.has_signed(Statement::Lock(chain[3].in_round(3))));
}

#[test]
fn after_a_sync_no_record_is_written_until_its_blocks_are_stored_again() {
    let (mut node, mut chain) = (TestNode::new(0), build_chain(2));
    chain.push(chain[2].build_child(3, &[]).edit_block(|block| block.body.batch_digests.push(Hash::ZERO)));
    node.serve_blocks(&chain);
    node.send_quorum(chain[3].to_certificate(3));
    node.submit_input(Input::BatchesAvailable(chain[3].get_id().hash));
    node.effects.clear();
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 1, build_proof(&chain, 1), LagState::NEW_CHAIN))));
    node.send_quorum(chain[2].to_decision(2));
    assert!(!node.has_effect(|effect| matches!(effect, Effect::Persist { state: Some(_), .. })));
    node.submit_input(Input::BatchesAvailable(chain[3].get_id().hash));
    assert!(node.has_signed(Statement::Commit(chain[2].to_commit())));
}

#[test]
fn a_vote_that_the_watermark_covers_still_waits_for_the_state_record() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.decide_block(&chain[1]);
    node.wait_until(2 * SLOT_MS);
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    node.restart_node(&chain);
    node.serve_blocks(&chain);
    node.effects.clear();
    node.send_quorum(chain[2].to_decision(2));
    assert!(node.has_signed(Statement::Vote(chain[2].to_vote())));
    assert!(node.disk.state.quorums.contains(&chain[2].to_decision(2)));
}

#[test]
fn an_ack_that_a_second_process_has_cancelled_is_signed_after_the_next_wait() {
    let (mut node, genesis, twin) = (TestNode::new(0), TestBlock::from_genesis(), NetworkKey([99; 32]));
    node.is_held = |input| matches!(input, Input::Persisted(_));
    node.send_quorum(genesis.to_certificate(1));
    node.wait_until(SLOT_MS + 16 * T_MS);
    let status = node.get_last_status().clone();
    node.submit_input(Input::PeerConnected { peer: twin, vote_key: Some(SET.get_seats()[0].vote_key) });
    node.submit_input(Input::Message { from: twin, message: Message::Status(Box::new(status)) });
    node.release_held_inputs();
    assert_eq!((node.get_status().signing, node.find_ack_time_ms(&genesis, 2)), (SigningStatus::DuplicateKey, None));
    node.submit_input(Input::PeerDisconnected(twin));
    node.wait_until(node.get_now_ms() + 4000);
    assert!(node.find_ack_time_ms(&genesis, 2).is_some());
}
