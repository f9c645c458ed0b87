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
    let mut part = build_part(0..1, false);
    part.round = part.round.next();
    part.content = Announcement { parent: chain[1].get_id(), slot: Slot(2), proposer: SeatIndex(2), ..part.content };
    send_part(&mut node, 2, part);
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
fn next_seat_is_not_followed_after_the_first_has_announced_and_become_silent() {
    let mut node = TestNode::new(0);
    send_part(&mut node, 1, build_part(0..1, false));
    node.silent_seats.insert(1);
    node.wait_until(SLOT_MS + 100);
    let backup = rank_seats(Round(1), SEAT_COUNT).nth(1).unwrap().0;
    node.send_message(backup.into(), Message::Announcement(build_announcement(backup).into()));
    assert_eq!(list_executed_parts(&node), [0]);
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
