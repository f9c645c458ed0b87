//! The engine's part in grants. The signer's unit tests have several processes, with copies and lying seats.

use tilbury_consensus::*;
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns seat 0, whose links to seats 3 to 6 have failed.
fn start_with_failed_links(granting_seats: &[usize]) -> TestNode {
    let mut node = TestNode::new(0);
    node.granting_seats = granting_seats.to_vec();
    (3..SEAT_COUNT).for_each(|seat| node.submit_input(Input::PeerDisconnected(get_peer(seat))));
    node
}

#[test]
fn certificates_end_no_suspension_but_the_grants_of_a_quorum_do() {
    let mut node = start_with_failed_links(&[3]);
    for round in 1..4 {
        node.send_quorum(TestBlock::from_genesis().to_certificate(round));
        node.wait_until(round * 5000);
        assert!(node.get_status().is_suspended && node.get_status().round.round == Round(round + 1));
    }
    node.granting_seats.push(4);
    for time_ms in (16_000..40_000).step_by(250) {
        node.wait_until(time_ms);
        assert!(!node.get_status().is_suspended, "at {time_ms} ms");
    }
    assert!(node.find_ack_time_ms(&TestBlock::from_genesis(), 4).is_some());
}

#[test]
fn paused_validator_with_failed_links_is_caught_up_by_the_claims_in_grants() {
    let mut node = start_with_failed_links(&[3, 4]);
    node.pause_process(5000);
    assert!(!node.get_status().is_caught_up);
    node.wait_until(7000);
    assert!(node.get_status().is_caught_up && !node.get_status().is_suspended);
}

#[test]
fn grant_is_sent_only_once_the_signer_file_says_that_grants_are_open() {
    let (mut node, key) = (start_with_failed_links(&[3, 4]), derive_vote_key(6));
    let has_granted = |node: &TestNode| {
        node.list_messages_to(1).iter().any(|message| match message {
            Message::Signer(SignerMessage::Grant(message)) => matches!(**message, GrantMessage::Grant(..)),
            _ => false,
        })
    };
    node.wait_until(4000);
    node.is_held = |input| matches!(input, Input::Persisted(_));
    let (vote_key, clock_ms) = (key.get_public_key(), GENESIS_TIME_MS);
    let request = GrantRequest { vote_key, request_id: Hash([1; 32]), clock_ms, sequence_number: 0 };
    let message = GrantMessage::ForwardedRequest(request, key.sign(&request.to_message(&CHAIN_ID)));
    node.send_message(1, Message::Signer(SignerMessage::Grant(Box::new(message))));
    node.wait_until(5000);
    assert!(!has_granted(&node));
    node.release_held_inputs();
    assert!(has_granted(&node) && node.disk.signer_state.unwrap().has_open_grants);
    node.wait_until(7500);
    assert!(!node.disk.signer_state.unwrap().has_open_grants);
}

#[test]
fn suspended_seat_leaves_the_reachable_stake_but_one_with_a_slow_disk_stays() {
    let mut node = TestNode::new(0);
    let (first_round, total_stake) = (node.get_status().round, node.get_status().total_stake);
    node.edit_status = Box::new(move |seat, status| match seat {
        1 => status.stored_round = Some(first_round),
        2 => status.stored_round.as_mut().unwrap().round.0 -= 3,
        _ => {}
    });
    for round in 4..10 {
        node.send_quorum(TestBlock::from_genesis().to_certificate(round));
        node.wait_until(node.get_now_ms() + SLOT_MS);
    }
    assert_eq!(node.get_status().reachable_stake.0, total_stake.0 - total_stake.0 / SEAT_COUNT as u64);
    node.edit_status = Box::new(|_, _| {});
    node.wait_until(node.get_now_ms() + SLOT_MS);
    assert_eq!(node.get_status().reachable_stake, total_stake);
}

fn count_reachable_seats(node: &mut TestNode) -> usize {
    node.wait_until(node.get_now_ms() + SLOT_MS);
    let Status { reachable_stake, total_stake, .. } = node.get_status();
    (reachable_stake.0 / (total_stake.0 / SEAT_COUNT as u64)) as usize
}

fn send_signature_request(node: &mut TestNode, seat: usize, request_id: Hash) {
    node.send_message(seat, Message::Signer(SignerMessage::SignatureRequest { request_id }));
}

#[test]
fn suspended_seats_leave_the_reachable_stake_while_no_round_ends() {
    for own_seat in [Some(0), None] {
        let mut node = TestNode::start(own_seat, TestNode::build_disk(LagState::NEW_CHAIN), 0);
        (1..4).for_each(|seat| send_signature_request(&mut node, seat, Hash([1; 32])));
        let ack = Statement::RoundAck(TestBlock::from_genesis().in_round(1));
        let retransmission = Retransmission { certificate: None, signatures: vec![sign_statement(1, ack)] };
        node.send_message(1, Message::Retransmission(Box::new(retransmission)));
        for _ in 0..20 {
            assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 3);
            assert!(!node.get_status().is_quorum_reachable && node.get_status().is_seat_reachable);
        }
        node.send_signatures(&[1], ack);
        assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 2);
        send_signature_request(&mut node, 2, Hash::ZERO);
        assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 1);
    }
}

#[test]
fn restarted_seat_is_reachable_once_its_status_says_that_it_signs() {
    let mut node = TestNode::new(0);
    node.edit_status = Box::new(|seat, status| status.is_signing = seat != 1);
    assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 1);
    send_signature_request(&mut node, 1, Hash([1; 32]));
    node.edit_status = Box::new(|_, _| {});
    assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT);
}

#[test]
fn seat_whose_writes_each_take_6_s_is_not_reachable_between_them() {
    let mut node = TestNode::new(0);
    node.edit_status = Box::new(|seat, status| {
        let round = &mut status.stored_round.as_mut().unwrap().round.0;
        *round = if seat == 1 { *round / 8 * 8 - 8 } else { *round };
    });
    for round in 15..40 {
        node.send_quorum(TestBlock::from_genesis().to_certificate(round));
        assert!(count_reachable_seats(&mut node) == SEAT_COUNT - 1 || round < 19, "round {round}");
    }
    node.edit_status = Box::new(|_, status| status.stored_round.as_mut().unwrap().round.0 -= 3);
    for round in 40..46 {
        node.send_quorum(TestBlock::from_genesis().to_certificate(round));
        assert!(count_reachable_seats(&mut node) == SEAT_COUNT || round == 40, "with shorter writes, round {round}");
    }
}
