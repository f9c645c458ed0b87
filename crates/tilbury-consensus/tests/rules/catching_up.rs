//! What keeps a node from counting as caught up, although a quorum of its own set claims no higher block.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// The time since genesis at which the nodes start. The chain can have grown meanwhile.
pub(crate) const START_MS: u64 = 100 * SLOT_MS;

fn load_node(seat: Option<usize>) -> TestNode {
    TestNode::load(seat, TestNode::build_disk(LagState::NEW_CHAIN), GENESIS_TIME_MS + START_MS)
}

pub(crate) fn prove_height(node: &mut TestNode, height: u64) {
    node.submit_input(Input::SyncEvidence(SyncEvidence { is_untrusted: false, proven_height: Height(height) }));
}

/// Runs until `end_ms`. Every 250 ms, 256 peers with new network keys replace the previous ones and claim a high block.
pub(crate) fn run_with_lying_peers(node: &mut TestNode, end_ms: u64) {
    let mut status = node.get_last_status().clone();
    status.progress.finalized_height = Height(90);
    while node.get_now_ms() < end_ms {
        let peers = (0..256).map(|index| NetworkKey(hash_value(Domain::Statement, &(node.get_now_ms(), index)).0));
        let peers: Vec<_> = peers.collect();
        for &peer in &peers {
            node.submit_input(Input::PeerConnected { peer, vote_key: None });
            node.submit_input(Input::Message { from: peer, message: Message::Status(Box::new(status.clone())) });
        }
        node.wait_until(node.get_now_ms() + 250);
        node.submit_input(Input::SyncFinished { failed_peers: peers.clone() });
        if node.get_now_ms() < end_ms {
            peers.into_iter().for_each(|peer| node.submit_input(Input::PeerDisconnected(peer)));
        }
    }
}

#[test]
fn one_higher_claim_delays_a_starting_validator_while_its_sync_makes_progress() {
    let mut node = load_node(Some(0));
    node.wait_until(START_MS + 1000);
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat == 6 { 90 } else { 0 });
    for height in 1..=3 {
        node.wait_until(node.get_now_ms() + 2500);
        assert_eq!((node.get_status().signing, node.get_status().is_caught_up), (SigningStatus::Starting, false));
        prove_height(&mut node, height);
    }
    node.wait_until(node.get_now_ms() + 3250);
    assert_eq!((node.get_status().signing, node.get_status().is_caught_up), (SigningStatus::Active, true));
}

#[test]
fn one_higher_claim_delays_each_catch_up_of_a_running_node() {
    let mut node = load_node(None);
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat == 0 { 90 } else { 0 });
    for catch_up_index in 0..3 {
        node.wait_until(node.get_now_ms() + 2500);
        assert!(!node.get_status().is_caught_up, "catch-up {catch_up_index}");
        node.wait_until(node.get_now_ms() + 1000);
        assert!(node.get_status().is_caught_up, "catch-up {catch_up_index}");
        node.pause_process(60_000);
    }
}

#[test]
fn lying_seats_and_reconnecting_peers_delay_a_start_by_one_timeout_in_total() {
    let mut node = load_node(Some(0));
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat >= 5 { 90 } else { 0 });
    run_with_lying_peers(&mut node, START_MS + 3250);
    assert_eq!((node.get_status().signing, node.get_status().is_caught_up), (SigningStatus::Active, true));
}

#[test]
fn claim_timeout_runs_while_the_finalized_block_is_still_current() {
    let start_ms = 8 * SLOT_MS;
    let mut node = TestNode::load(Some(0), TestNode::build_disk(LagState::NEW_CHAIN), GENESIS_TIME_MS + start_ms);
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat >= 5 { 90 } else { 0 });
    run_with_lying_peers(&mut node, start_ms + 3250);
    assert_eq!((node.get_status().signing, node.get_status().is_caught_up), (SigningStatus::Active, true));
}

#[test]
fn proof_from_the_sync_ends_the_caught_up_state() {
    let mut node = load_node(None);
    for (height, is_caught_up) in [(3, true), (4, false)] {
        prove_height(&mut node, height);
        node.wait_until(node.get_now_ms() + 10_000);
        assert_eq!(node.get_status().is_caught_up, is_caught_up);
    }
}

#[test]
fn node_is_not_caught_up_and_signs_nothing_while_its_state_is_untrusted() {
    let (mut node, block) = (TestNode::new(0), TestBlock::from_genesis().build_child(1, &[]));
    for is_untrusted in [true, false] {
        node.submit_input(Input::SyncEvidence(SyncEvidence { is_untrusted, proven_height: Height(0) }));
        node.wait_until(node.get_now_ms() + SLOT_MS);
        node.send_proposal(block.to_proposal(1, None));
        assert_eq!([node.get_status().is_caught_up, node.find_ack_time_ms(&block, 1).is_some()], [!is_untrusted; 2]);
    }
}

#[test]
fn paused_node_needs_claims_that_were_not_queued_during_the_pause() {
    let mut node = TestNode::new(0);
    node.pause_process(3250);
    let queued_status = Message::Status(Box::new(node.get_last_status().clone()));
    (1..SEAT_COUNT).for_each(|seat| node.send_message(seat, queued_status.clone()));
    assert!(!node.get_status().is_caught_up);
    node.wait_until(4250);
    assert!(node.get_status().is_caught_up);
}

#[test]
fn connected_node_without_a_seat_gets_one_slot_to_answer_a_starting_validator() {
    for (has_silent_peer, expected) in [(false, SigningStatus::Active), (true, SigningStatus::Starting)] {
        let mut node = load_node(Some(0));
        node.silent_seats = (1..SEAT_COUNT).collect();
        if has_silent_peer {
            node.is_held = |input| matches!(input, Input::Message { from: NetworkKey([99, ..]), .. });
            node.submit_input(Input::PeerConnected { peer: NetworkKey([99; 32]), vote_key: None });
        }
        node.wait_until(START_MS + 4000);
        node.silent_seats.clear();
        node.wait_until(START_MS + 4750);
        assert_eq!(node.get_status().signing, expected);
        node.wait_until(START_MS + 5250);
        assert_eq!(node.get_status().signing, SigningStatus::Active);
    }
}

#[test]
fn sync_replaces_the_fetches_of_a_node_that_is_far_behind_until_it_has_failed() {
    let (mut node, chain) = (TestNode::new(0), build_chain(6));
    let is_fetching = |node: &TestNode| {
        let mut changes = node.select_effects(|effect| match effect {
            Effect::FetchBlock { .. } => Some(true),
            Effect::CancelBlockFetch(_) => Some(false),
            _ => None,
        });
        changes.pop().unwrap()
    };
    node.send_quorum(chain[6].to_attestation());
    assert!(is_fetching(&node));
    node.edit_status = Box::new(|_, status| status.progress.finalized_height = Height(5));
    node.wait_until(500);
    assert!(node.get_status().is_syncing && !is_fetching(&node));
    node.submit_input(Input::SyncFinished { failed_peers: vec![] });
    node.wait_until(1000);
    assert!(node.get_status().is_syncing && is_fetching(&node));
}

#[test]
fn sync_suspends_a_running_fetch_of_batches_until_it_has_failed() {
    let (mut node, chain) = (TestNode::new(0), build_chain(6));
    let block = TestBlock::from_genesis().build_child(1, &[]).edit_block(|it| it.body.batch_digests.push(Hash::ZERO));
    let is_fetching = |node: &TestNode| {
        let mut changes = node.select_effects(|effect| match effect {
            Effect::FetchBatches { .. } => Some(true),
            Effect::SuspendBatchFetch(_) => Some(false),
            _ => None,
        });
        changes.pop().unwrap()
    };
    node.wait_until(SLOT_MS);
    node.send_proposal(block.to_proposal(1, None));
    node.send_quorum(block.to_certificate(1));
    node.send_quorum(chain[6].to_attestation());
    assert!(is_fetching(&node));
    node.edit_status = Box::new(|_, status| status.progress.finalized_height = Height(5));
    node.wait_until(SLOT_MS + 500);
    assert!(node.get_status().is_syncing && !is_fetching(&node));
    node.submit_input(Input::SyncFinished { failed_peers: vec![] });
    node.wait_until(SLOT_MS + 1000);
    assert!(node.get_status().is_syncing && is_fetching(&node));
}

#[test]
fn only_a_gateway_catches_up_with_one_seat_and_only_by_a_current_final_block() {
    for (seat, start_ms, is_caught_up) in [(None, 0, true), (None, START_MS, false), (Some(0), 0, false)] {
        let mut node = TestNode::load(seat, TestNode::build_disk(LagState::NEW_CHAIN), GENESIS_TIME_MS + start_ms);
        node.silent_seats.extend(0..SEAT_COUNT - 1);
        node.wait_until(start_ms + 500);
        assert!(!node.get_last_status().is_caught_up);
        node.follow_chain(&build_chain(3));
        node.wait_until(node.get_now_ms() + 500);
        assert_eq!(node.get_status().finalized.height, Height(2));
        assert_eq!(node.get_last_status().is_caught_up, is_caught_up, "seat {seat:?}, start_ms {start_ms}");
    }
}
