//! The engine's part in grants. The signer's unit tests have several processes, with copies and lying seats.

use tilbury_consensus::*;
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
fn round_timeout_counts_from_the_end_of_a_suspension() {
    let mut node = start_with_failed_links(&[3]);
    node.wait_until(10_000);
    node.granting_seats.push(4);
    node.wait_until(20_000);
    let timeout_ms = node.find_ack_time_ms(&TestBlock::from_genesis(), 1).unwrap();
    assert!((10_000 + 15 * T_MS..=10_000 + SLOT_MS + 16 * T_MS).contains(&timeout_ms), "at {timeout_ms} ms");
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
fn lease_is_extended_only_once_the_signer_file_says_so() {
    let mut node = TestNode::new(0);
    let Some(Message::Signer(SignerMessage::LeaseRequest(own_request))) = node.list_messages_to(1).pop() else {
        panic!("the last message to seat 1 renews a lease")
    };
    // Every seat answers 4 s late, and seat 1 renews its lease. Returns the last lease that it is granted.
    let run_slow_seats = |node: &mut TestNode, end_ms: u64| {
        let mut granted = None;
        while node.get_now_ms() < end_ms {
            node.wait_until(node.get_now_ms() + 250);
            let now_us = 1000 * (GENESIS_TIME_MS + node.get_now_ms());
            let request = LeaseRequest { send_us: now_us - 4_000_000, ..own_request };
            let response = LeaseResponse { request, granted: None, statements: Vec::new(), has_duplicate: false };
            let message = Message::Signer(SignerMessage::LeaseResponse(response));
            (1..SEAT_COUNT).for_each(|seat| node.send_message(seat, message.clone()));
            let request = LeaseRequest { request_id: Hash([1; 32]), send_us: now_us, needs_statements: false };
            node.send_message(1, Message::Signer(SignerMessage::LeaseRequest(request)));
            if let Some(Message::Signer(SignerMessage::LeaseResponse(response))) = node.list_messages_to(1).pop() {
                granted = response.granted;
            }
        }
        granted
    };
    node.is_held = |input| is_timely_lease(input) || matches!(input, Input::Persisted(_));
    assert_eq!(run_slow_seats(&mut node, 8000), Some(LeaseExtension::NONE));
    let write_ids =
        node.select_effects(|effect| if let Effect::Persist { id, .. } = effect { Some(*id) } else { None });
    node.submit_input(Input::Persisted(*write_ids.last().unwrap()));
    assert_eq!(run_slow_seats(&mut node, 8250), Some(LeaseExtension(2)));
    assert_eq!(node.disk.signer_state.unwrap().lease_extension, LeaseExtension(2));
    node.release_held_inputs();
    node.wait_until(21_000);
    assert_eq!(node.disk.signer_state.unwrap().lease_extension, LeaseExtension::NONE);
}

fn is_timely_lease(input: &Input) -> bool {
    matches!(input, Input::Message { message: Message::Signer(SignerMessage::LeaseResponse(_)), .. })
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

fn send_lease_request(node: &mut TestNode, seat: usize, request_id: Hash) {
    let message = SignerMessage::LeaseRequest(LeaseRequest { request_id, send_us: 0, needs_statements: true });
    node.send_message(seat, Message::Signer(message));
}

#[test]
fn suspended_seats_leave_the_reachable_stake_while_no_round_ends() {
    for own_seat in [Some(0), None] {
        let mut node = TestNode::start(own_seat, TestNode::build_disk(LagState::NEW_CHAIN), 0);
        (1..4).for_each(|seat| send_lease_request(&mut node, seat, Hash([1; 32])));
        let ack = Statement::RoundAck(TestBlock::from_genesis().in_round(1));
        let retransmission = Retransmission { certificate: None, signatures: vec![sign_statement(1, ack)] };
        node.send_message(1, Message::Retransmission(Box::new(retransmission)));
        for _ in 0..20 {
            assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 3);
            assert!(!node.get_status().is_quorum_reachable && node.get_status().is_seat_reachable);
        }
        node.send_signatures(&[1], ack);
        assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 2);
        send_lease_request(&mut node, 2, Hash::ZERO);
        assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 1);
    }
}

#[test]
fn restarted_seat_is_reachable_once_its_status_says_that_it_signs() {
    let mut node = TestNode::new(0);
    node.edit_status = Box::new(|seat, status| status.is_signing = seat != 1);
    assert_eq!(count_reachable_seats(&mut node), SEAT_COUNT - 1);
    send_lease_request(&mut node, 1, Hash([1; 32]));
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
