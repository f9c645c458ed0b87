//! Which announcements a node executes and prepares, and how that changes its execution time.

use std::ops::Range;

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

fn build_announcement(proposer: u16) -> Announcement {
    let (parent, proposer, attestations) = (TestBlock::from_genesis().get_id(), SeatIndex(proposer), Vec::new());
    Announcement {
        parent,
        slot: Slot(1),
        proposer,
        may_signal: true,
        attestations,
        batch_prefixes: Vec::new(),
        operations: Vec::new(),
    }
}

/// Returns a part of seat 1 for round 1, whose batches are named by their indices.
fn build_part(indices: Range<u16>, is_last: bool) -> AnnouncementPart {
    let batch_prefixes = indices.clone().map(|index| u64::from(index).to_le_bytes()).collect();
    let content = Announcement { batch_prefixes, ..build_announcement(1) };
    AnnouncementPart { round: RoundId { term: Term(0), round: Round(1) }, first_index: indices.start, is_last, content }
}

fn send_part(node: &mut TestNode, seat: usize, part: AnnouncementPart) {
    node.send_message(seat, Message::AnnouncementPart(Box::new(part)));
}

/// Returns the first index of each part that the driver has been asked to execute.
fn list_executed_parts(node: &TestNode) -> Vec<u16> {
    node.select_effects(|effect| if let Effect::ExecuteAhead(part) = effect { Some(part.first_index) } else { None })
}

/// Returns the seat at `rank` in round 1.
fn get_ranked_seat(rank: usize) -> u16 {
    rank_seats(Round(1), SEAT_COUNT).nth(rank).unwrap().0
}

/// Sends the only part of the seat at `rank` in round 1.
fn send_whole_announcement(node: &mut TestNode, rank: usize) {
    let seat = get_ranked_seat(rank);
    send_part(node, seat.into(), AnnouncementPart { content: build_announcement(seat), ..build_part(0..0, true) });
}

/// Returns the first part of seat 2 for a child of `parent` in round 2.
fn build_second_round_part(parent: &TestBlock) -> AnnouncementPart {
    let part = build_part(0..1, false);
    let content = Announcement { parent: parent.get_id(), slot: Slot(2), proposer: SeatIndex(2), ..part.content };
    AnnouncementPart { round: part.round.next(), content, ..part }
}

fn list_first_seat_as_late(status: &mut PeerStatus) {
    status.late_seats = SignerBitmap::from_signers(SEAT_COUNT, [SeatIndex(1)]);
}

/// Returns the proposer and the first index of each part that the driver has been asked to execute.
fn list_followed_seats(node: &TestNode) -> Vec<(u16, u16)> {
    node.select_effects(|effect| match effect {
        Effect::ExecuteAhead(part) => Some((part.content.proposer.0, part.first_index)),
        _ => None,
    })
}

/// Returns the round and the slot of each block that the driver has been asked to prepare.
fn list_prepared_blocks(node: &TestNode) -> Vec<(u64, u64)> {
    node.select_effects(|effect| match effect {
        Effect::PrepareBlock { round, template, .. } => Some((round.round.0, template.slot.0)),
        _ => None,
    })
}

#[test]
fn parts_are_executed_in_order_and_only_append() {
    let mut node = TestNode::new(0);
    for (indices, is_last, expected) in [
        (2..5, false, &[][..]),
        (0..0, false, &[]),
        (0..2, false, &[0, 2]),
        (0..3, false, &[0, 2]),
        (4..6, false, &[0, 2]),
        (5..5, true, &[0, 2, 5]),
        (5..7, false, &[0, 2, 5]),
    ] {
        send_part(&mut node, 1, build_part(indices, is_last));
        assert_eq!(list_executed_parts(&node), expected);
    }
}

#[test]
fn announcement_has_a_limited_number_of_parts_and_of_batches() {
    for (part_length, expected_count) in [(1, MAX_ANNOUNCEMENT_PART_COUNT), (1000, MAX_BLOCK_BATCH_COUNT / 1000)] {
        let mut node = TestNode::new(0);
        for index in 0..50 {
            send_part(&mut node, 1, build_part(index * part_length..(index + 1) * part_length, false));
        }
        assert_eq!(list_executed_parts(&node).len(), expected_count);
    }
}

#[test]
fn part_for_the_next_round_waits_until_the_node_enters_that_round() {
    let (mut node, chain) = (TestNode::new(0), build_chain(1));
    send_part(&mut node, 2, build_second_round_part(&chain[1]));
    node.wait_until(SLOT_MS);
    assert_eq!(list_executed_parts(&node), []);
    node.decide_block(&chain[1]);
    assert_eq!(list_executed_parts(&node), [0]);
}

#[test]
fn only_the_first_seat_that_is_not_silent_prepares_its_block() {
    // Round 4 ranks seat 4 first, and seat 0 second.
    for (seat, silent_seats, expected) in [(4, vec![], vec![(4, 4)]), (0, vec![], vec![]), (0, vec![4], vec![(4, 4)])] {
        let mut node = TestNode::new(seat);
        node.silent_seats.extend(silent_seats);
        node.follow_chain(&build_chain(3));
        node.wait_until(4 * SLOT_MS - 1);
        assert_eq!(list_prepared_blocks(&node), expected);
    }
}

#[test]
fn only_one_announcement_of_the_first_seat_is_executed_per_round() {
    let valid = build_announcement(1);
    let batch_prefixes = vec![[0; 8]; MAX_BLOCK_BATCH_COUNT + 1];
    for (sender, announcement, expected_count) in [
        (4, build_announcement(4), 0),
        (4, valid.clone(), 0),
        (1, build_announcement(4), 0),
        (1, Announcement { parent: build_chain(1)[1].get_id(), ..valid.clone() }, 0),
        (1, Announcement { slot: Slot(3), ..valid.clone() }, 0),
        (1, Announcement { batch_prefixes, ..valid.clone() }, 0),
        (1, valid, 1),
    ] {
        let mut node = TestNode::new(0);
        node.wait_until(SLOT_MS);
        for _ in 0..2 {
            node.send_message(sender, Message::Announcement(announcement.clone().into()));
            assert_eq!(list_executed_parts(&node).len(), expected_count);
        }
    }
}

#[test]
fn next_seat_is_followed_after_the_first_has_announced_and_become_silent() {
    let mut node = TestNode::new(0);
    send_part(&mut node, 1, build_part(0..1, false));
    node.silent_seats.insert(1);
    node.wait_until(SLOT_MS + 100);
    send_whole_announcement(&mut node, 1);
    send_part(&mut node, 1, build_part(1..2, false));
    assert_eq!(list_followed_seats(&node), [(1, 0), (get_ranked_seat(1), 0)]);
}

#[test]
fn backup_is_followed_from_its_turn_on_unless_an_earlier_seat_has_announced() {
    for (ranks, expected_before, expected_after) in [(1..3, vec![], get_ranked_seat(1)), (0..3, vec![(1, 0)], 1)] {
        let mut node = TestNode::new(get_ranked_seat(6).into());
        ranks.for_each(|rank| send_whole_announcement(&mut node, rank));
        node.wait_until(SLOT_MS + 324);
        assert_eq!(list_followed_seats(&node), expected_before);
        node.wait_until(SLOT_MS + 900);
        assert_eq!(list_followed_seats(&node), [(expected_after, 0)]);
    }
}

#[test]
fn no_third_announcement_is_followed_in_a_round() {
    let mut node = TestNode::new(get_ranked_seat(6).into());
    (0..3).for_each(|rank| send_whole_announcement(&mut node, rank));
    for rank in 0..2 {
        let yielding_seats = Vec::from_iter((0..=rank).map(|rank| usize::from(get_ranked_seat(rank))));
        node.edit_status = Box::new(move |seat, status| status.is_yielding = yielding_seats.contains(&seat));
        node.wait_until(node.get_now_ms() + 300);
    }
    assert_eq!(list_followed_seats(&node), [(1, 0), (get_ranked_seat(1), 0)]);
}

#[test]
fn backup_is_not_followed_once_an_earlier_seat_has_proposed() {
    let mut node = TestNode::new(0);
    node.wait_until(SLOT_MS);
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.send_proposal(TestBlock::from_genesis().build_child(1, &[]).to_proposal(1, None));
    node.wait_until(SLOT_MS + 400);
    send_whole_announcement(&mut node, 1);
    assert_eq!(list_followed_seats(&node), []);
}

#[test]
fn next_block_is_prepared_and_followed_once_its_parent_is_acked_and_executed() {
    let chain = build_chain(1);
    for (seat, expected_blocks, expected_parts) in [(2, vec![(2, 2)], vec![]), (0, vec![], vec![0])] {
        let mut node = TestNode::new(seat);
        node.wait_until(SLOT_MS);
        node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
        node.send_proposal(chain[1].to_proposal(1, None));
        send_part(&mut node, 2, build_second_round_part(&chain[1]));
        assert_eq!((list_prepared_blocks(&node), list_executed_parts(&node)), (vec![], vec![]));
        node.release_held_inputs();
        assert_eq!(node.get_status().round.round, Round(1));
        assert_eq!(
            (list_prepared_blocks(&node), list_executed_parts(&node)),
            (expected_blocks.clone(), expected_parts)
        );
        node.send_message(3, Message::Quorum(chain[1].to_certificate(1)));
        assert_eq!((node.get_status().round.round, list_prepared_blocks(&node)), (Round(2), expected_blocks));
    }
}

#[test]
fn announcement_starts_again_if_a_rival_of_the_expected_parent_is_certified() {
    let [expected, certified] = [1, 4].map(|proposer| TestBlock::from_genesis().build_child(proposer, &[]));
    for (seat, expected_blocks, expected_parts) in [(2, vec![(2, 2); 2], vec![]), (0, vec![], vec![0, 0])] {
        let mut node = TestNode::new(seat);
        node.wait_until(SLOT_MS);
        node.send_proposal(expected.to_proposal(1, None));
        send_part(&mut node, 2, build_second_round_part(&expected));
        node.serve_blocks(std::slice::from_ref(&certified));
        node.send_message(3, Message::Quorum(certified.to_certificate(1)));
        send_part(&mut node, 2, build_second_round_part(&certified));
        assert_eq!((list_prepared_blocks(&node), list_executed_parts(&node)), (expected_blocks, expected_parts));
    }
}

#[test]
fn first_block_of_a_term_is_prepared_before_the_root_is_decided() {
    let chain = build_chain(ROOT_HEIGHT);
    let (root, round) = (&chain[ROOT_HEIGHT], ROOT_HEIGHT as u64);
    let mut node = TestNode::new(rank_seats(Round(round + 1), SEAT_COUNT).next().unwrap().0.into());
    node.follow_chain(&chain[..ROOT_HEIGHT]);
    node.wait_until(round * SLOT_MS);
    node.send_proposal(root.to_proposal(round, Some(chain[ROOT_HEIGHT - 1].to_certificate(round - 1))));
    assert_eq!(node.get_status().round.term, Term(0));
    assert!(node.has_effect(|effect| matches!(effect, Effect::PrepareBlock { round, .. } if round.term == Term(1))));
}

#[test]
fn seat_that_has_announced_is_late_for_its_delay_but_not_for_its_executions() {
    for (has_announced, delay_ms, is_late) in [(false, 0, true), (true, 0, false), (true, 400, true)] {
        let mut node = TestNode::new(0);
        if has_announced {
            send_part(&mut node, 1, build_part(0..1, false));
        }
        node.edit_status = Box::new(move |seat, status| {
            if seat == 1 {
                status.execution_ms = 300;
                status.clock_ms -= delay_ms;
            }
        });
        node.wait_until(500);
        assert_eq!(node.get_last_status().late_seats.contains(SeatIndex(1)), is_late);
    }
}

#[test]
fn first_seat_that_has_yielded_stops_its_preparation_and_does_not_take_its_turn_back() {
    let mut node = TestNode::new(1);
    node.edit_status = Box::new(|_, status| list_first_seat_as_late(status));
    node.wait_until(300);
    assert!(node.has_effect(|effect| matches!(effect, Effect::StopPreparation)));
    node.edit_status = Box::new(|_, _| {});
    node.wait_until(SLOT_MS + 100);
    assert!(node.get_last_status().is_yielding && node.find_proposal(1).is_none());
    node.decide_block(&TestBlock::from_genesis().build_child(4, &[]));
    assert!(!node.get_last_status().is_yielding);
}

#[test]
fn seat_that_yields_during_its_build_does_not_propose() {
    let mut node = TestNode::new(1);
    node.is_held = |input| matches!(input, Input::BlockBuilt(_));
    node.wait_until(SLOT_MS);
    node.edit_status = Box::new(|_, status| list_first_seat_as_late(status));
    node.wait_until(SLOT_MS + 300);
    node.release_held_inputs();
    assert!(node.has_effect(|effect| matches!(effect, Effect::CancelBuild)) && node.find_proposal(1).is_none());
}

#[test]
fn execution_ahead_of_the_proposal_counts_in_the_reported_execution_time() {
    let (mut node, block) = (TestNode::new(0), TestBlock::from_genesis().build_child(1, &[]));
    node.wait_until(SLOT_MS + 250);
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.send_proposal(block.to_proposal(1, None));
    node.submit_input(Input::ExecutedAhead { hash: block.get_id().hash, duration_us: 200_000 });
    node.release_held_inputs();
    node.wait_until(2 * SLOT_MS);
    assert_eq!(node.get_last_status().execution_ms, 100);
}
