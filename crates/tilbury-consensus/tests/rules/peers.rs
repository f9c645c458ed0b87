//! Yielding, retransmissions, and the decision to sync.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

fn list_late_seats(edit_status: fn(usize, &mut PeerStatus)) -> Vec<u16> {
    let mut node = TestNode::new(0);
    node.send_quorum(TestBlock::from_genesis().to_certificate(4));
    node.edit_status = Box::new(edit_status);
    node.wait_until(SLOT_MS);
    node.get_last_status().late_seats.iter().map(|seat| seat.0).collect()
}

#[test]
fn a_seat_is_late_by_its_clock_or_by_its_stored_round() {
    assert_eq!(list_late_seats(|seat, status| status.clock_ms += [0, 325, 326, 0, 0, 0, 0][seat]), [2]);
    assert_eq!(list_late_seats(|seat, status| status.clock_ms -= [0, 325, 326, 0, 0, 0, 0][seat]), [2]);
    let lower_round = |seat: usize, status: &mut PeerStatus| {
        status.stored_round.as_mut().unwrap().round.0 -= [0, 1, 2, 0, 0, 0, 0][seat]
    };
    assert_eq!(list_late_seats(lower_round), [2]);
}

#[test]
fn a_seat_is_late_if_it_executes_much_slower_than_the_node() {
    assert_eq!(list_late_seats(|seat, status| status.execution_ms = [0, 162, 163, 0, 0, 0, 0][seat]), [2]);

    let (mut node, block) = (TestNode::new(0), TestBlock::from_genesis().build_child(1, &[]));
    node.edit_status = Box::new(|seat, status| status.execution_ms = [0, 362, 363, 0, 0, 0, 0][seat]);
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.wait_until(SLOT_MS);
    node.send_proposal(block.to_proposal(1, None));
    node.wait_until(SLOT_MS + 400);
    node.release_held_inputs();
    node.wait_until(3 * SLOT_MS);
    let status = node.get_last_status();
    assert_eq!((status.execution_ms, Vec::from_iter(status.late_seats.iter())), (200, vec![SeatIndex(2)]));
}

#[test]
fn a_seat_with_an_old_stored_round_stays_late_and_yields_across_a_handoff() {
    let (mut node, chain) = (TestNode::new(1), build_chain(ROOT_HEIGHT));
    node.edit_status = Box::new(|seat, status| {
        status.progress.round.term = Term(0);
        status.late_seats = SignerBitmap::from_signers(SEAT_COUNT, [SeatIndex(1)]);
        status.stored_round =
            status.stored_round.filter(|_| seat == 2).map(|_| RoundId { term: Term(0), round: Round(1) });
    });
    node.follow_chain(&chain);
    node.wait_until(node.get_now_ms() + 2 * SLOT_MS);
    let status = node.get_last_status();
    assert_eq!((status.progress.round.term, status.is_yielding), (Term(1), true));
    assert!(status.late_seats.iter().eq([SeatIndex(2)]));
}

#[test]
fn the_list_of_seats_names_the_silent_late_and_yielding_ones_and_their_last_recorded_votes() {
    let mut node = TestNode::new(0);
    node.silent_seats.insert(6);
    node.edit_status = Box::new(|seat, status| {
        status.is_yielding = seat == 2;
        status.clock_ms -= if seat == 3 { 400 } else { 0 };
    });
    node.follow_chain(&build_chain(4));
    let seats = node.engine.list_seats();
    let select_seats = |is_selected: fn(&SeatStatus) -> bool| -> Vec<usize> {
        seats.iter().filter(|seat| is_selected(seat)).map(|seat| seat.seat.0.into()).collect()
    };
    assert_eq!(select_seats(|seat| seat.is_silent), [6]);
    assert_eq!(select_seats(|seat| seat.is_yielding), [2]);
    assert_eq!(select_seats(|seat| seat.peer.is_some_and(|peer| peer.is_late && peer.status_delay_ms == 400)), [3]);
    assert_eq!(select_seats(|seat| seat.last_recorded_vote_height == Some(Height(2))), SIGNERS);
}

#[test]
fn a_seat_that_becomes_late_is_listed_before_the_next_interval() {
    let mut node = TestNode::new(0);
    node.wait_until(260);
    let status = PeerStatus { clock_ms: GENESIS_TIME_MS - 100, ..node.get_last_status().clone() };
    node.send_message(2, Message::Status(Box::new(status)));
    assert!(node.get_last_status().late_seats.iter().eq([SeatIndex(2)]));
}

#[test]
fn a_seat_stays_late_after_a_timely_status() {
    assert_eq!(
        list_late_seats(
            |seat, status| status.clock_ms += if seat == 2 && status.clock_ms % 1000 == 250 { 400 } else { 0 }
        ),
        [2]
    );
}

#[test]
fn the_late_list_is_empty_if_it_would_hold_a_third_of_the_stake() {
    assert_eq!(list_late_seats(|seat, status| status.clock_ms += if seat <= 2 { 400 } else { 0 }), [1, 2]);
    assert_eq!(list_late_seats(|seat, status| status.clock_ms += if seat <= 3 { 400 } else { 0 }), []);
}

#[test]
fn a_seat_yields_only_if_a_quorum_lists_it_and_still_acks() {
    for (listing_count, is_yielding) in [(4, false), (5, true)] {
        let (mut node, block) = (TestNode::new(1), TestBlock::from_genesis().build_child(4, &[]));
        node.edit_status = Box::new(move |seat, status| {
            status.late_seats =
                SignerBitmap::from_signers(SEAT_COUNT, (seat + listing_count >= SEAT_COUNT).then_some(SeatIndex(1)));
        });
        node.wait_until(SLOT_MS);
        node.send_proposal(block.to_proposal(1, None));
        assert_eq!((node.get_last_status().is_yielding, node.find_proposal(1).is_none()), (is_yielding, is_yielding));
        assert_eq!(node.find_ack_time_ms(&block, 1).is_some(), is_yielding);
    }
}

#[test]
fn a_status_shows_the_round_on_disk() {
    let mut node = TestNode::new(0);
    node.is_held = |input| matches!(input, Input::Persisted(_));
    node.send_quorum(TestBlock::from_genesis().to_certificate(4));
    node.wait_until(250);
    assert_eq!(node.get_last_status().stored_round.unwrap().round, Round(1));
    node.release_held_inputs();
    node.wait_until(500);
    assert_eq!(node.get_last_status().stored_round.unwrap().round, Round(5));
}

#[test]
fn a_peer_is_sent_the_quorums_that_it_still_lacks_after_one_interval() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    let initial_progress = node.get_last_status().progress;
    node.follow_chain(&chain);
    node.edit_status =
        Box::new(move |seat, status| status.progress = if seat == 5 { initial_progress } else { status.progress });
    node.effects.clear();
    node.wait_until(2 * SLOT_MS);
    assert_eq!(node.list_messages_to(5), []);
    node.wait_until(2 * SLOT_MS + 250);
    let expected = [chain[2].to_attestation().into(), chain[2].to_decision(2), chain[2].to_certificate(2)];
    assert_eq!((node.list_messages_to(5), node.list_messages_to(6)), (expected.map(Message::Quorum).to_vec(), vec![]));
}

#[test]
fn signatures_are_retransmitted_until_their_quorum_forms() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.decide_block(&chain[1]);
    node.wait_until(2 * SLOT_MS);
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    node.wait_until(3 * SLOT_MS + 250);
    let signatures = [Statement::RoundAck(chain[2].in_round(2)), Statement::Vote(chain[2].to_vote())];
    let signatures = signatures.map(|statement| sign_statement(0, statement)).to_vec();
    let expected =
        Message::Retransmission(Box::new(Retransmission { certificate: Some(chain[1].to_certificate(1)), signatures }));
    assert!(node.iterate_broadcasts().any(|(_, message)| *message == expected));

    node.send_quorum(chain[2].to_attestation());
    node.decide_block(&chain[2]);
    node.effects.clear();
    node.wait_until(3 * SLOT_MS + 750);
    assert!(node.iterate_broadcasts().all(|(_, message)| matches!(message, Message::Status(_))));
}

#[test]
fn a_retransmitted_ack_replaces_an_older_one_at_the_limit() {
    let (mut node, chain) = (TestNode::new(0), build_chain(1));
    node.serve_blocks(&chain);
    let ack = Statement::RoundAck(chain[1].in_round(1));
    node.send_signatures(&[1], ack);
    for slot in 2..2 + 3 * SEAT_COUNT as u64 {
        let block = chain[1].edit_block(|block| block.header.slot = Slot(slot));
        node.send_signatures(&[1], Statement::RoundAck(block.in_round(1)));
    }
    node.send_signatures(&SIGNERS[1..], ack);
    assert_eq!(node.get_status().round.round, Round(1));
    let retransmission = Retransmission { certificate: None, signatures: vec![sign_statement(1, ack)] };
    node.send_message(1, Message::Retransmission(Box::new(retransmission)));
    assert_eq!(node.get_status().round.round, Round(2));
}

#[test]
fn signatures_are_kept_for_two_rounds_per_seat() {
    let genesis = TestBlock::from_genesis();
    for (later_rounds, expected_round) in [(2..3, 2), (2..4, 1)] {
        let mut node = TestNode::new(0);
        [1].into_iter()
            .chain(later_rounds)
            .for_each(|round| node.send_signatures(&[1], Statement::RoundAck(genesis.in_round(round))));
        node.send_signatures(&SIGNERS[1..], Statement::RoundAck(genesis.in_round(1)));
        assert_eq!(node.get_status().round.round, Round(expected_round));
    }
}

fn list_syncs(node: &TestNode) -> Vec<(u64, NetworkKey)> {
    let to_sync = |(time_ms, effect): &(u64, Effect)| {
        if let Effect::Sync { peers, .. } = effect { Some((*time_ms, peers[0])) } else { None }
    };
    node.effects.iter().filter_map(to_sync).collect()
}

#[test]
fn claims_of_less_than_a_third_start_a_sync_after_a_stall_and_stop_nothing() {
    let mut node = TestNode::new(0);
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat >= 5 { 100 } else { 0 });
    node.wait_until(2500);
    let [(time_ms, first_peer)] = list_syncs(&node)[..] else { panic!("expected one sync") };
    assert!((1750..=2000).contains(&time_ms) && node.get_status().is_caught_up, "sync at {time_ms} ms");
    node.submit_input(Input::SyncFinished { failed_peers: vec![first_peer] });
    assert_ne!(list_syncs(&node)[1].1, first_peer);
}

#[test]
fn claims_of_a_third_start_a_sync_at_once() {
    let mut node = TestNode::new(0);
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat >= 4 { 4 } else { 0 });
    node.wait_until(500);
    assert!(list_syncs(&node).len() == 1 && !node.get_status().is_caught_up && !node.get_last_status().is_caught_up);
}

#[test]
fn a_seat_whose_status_is_overdue_is_late() {
    let mut node = TestNode::new(0);
    node.silent_seats.insert(2);
    for (time_ms, expected_seats) in [(500, vec![]), (750, vec![SeatIndex(2)]), (3000, vec![SeatIndex(2)])] {
        node.wait_until(time_ms);
        assert_eq!(Vec::from_iter(node.get_last_status().late_seats.iter()), expected_seats);
    }
}

#[test]
fn peers_without_a_seat_share_two_failed_verifications_per_interval() {
    let (mut node, genesis, guest) = (TestNode::new(0), TestBlock::from_genesis(), NetworkKey([99; 32]));
    node.submit_input(Input::PeerConnected { peer: guest, vote_key: None });
    let send_quorum = |node: &mut TestNode, quorum| {
        node.submit_input(Input::Message { from: guest, message: Message::Quorum(quorum) });
        node.get_status().round.round
    };
    for round in 2..5 {
        send_quorum(&mut node, Quorum { claim: genesis.to_certificate(round).claim, ..genesis.to_certificate(1) });
    }
    assert_eq!(node.get_status().counters.invalid_message_count, 2);
    assert_eq!(send_quorum(&mut node, genesis.to_certificate(1)), Round(1));
    node.wait_until(250);
    assert_eq!(send_quorum(&mut node, genesis.to_certificate(1)), Round(2));
}
