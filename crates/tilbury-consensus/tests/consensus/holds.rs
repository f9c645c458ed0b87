//! Holds, with four seats. Seat 1 proposes in slot 5, and seat 2 in slot 6.

use std::cell::RefCell;
use std::rc::Rc;

use tilbury_consensus::Message;
use tilbury_types::{BlockId, Hash};

use crate::cluster::{Cluster, SLOT_MS, Setup};

type SentMessages = Rc<RefCell<Vec<(usize, Message)>>>;

/// Runs to the middle of slot 6. From slot 5 on, the link drops what `is_dropped` selects, and records every message.
fn run_with_loss(is_dropped: impl Fn(usize, usize, &Message) -> bool + 'static) -> (Cluster, SentMessages) {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.wait_until(20 * SLOT_MS, |cluster| cluster.get_finalized_height() == 3);
    cluster.run_for_ms(SLOT_MS / 2);
    let messages = SentMessages::default();
    let recorded_messages = messages.clone();
    cluster.link = Box::new(move |from, to, message| {
        recorded_messages.borrow_mut().push((from, message.clone()));
        (!is_dropped(from, to, message)).then_some(40)
    });
    cluster.run_for_slots(2);
    (cluster, messages)
}

/// Returns the block that was proposed in `slot`, and the hash of its parent.
fn find_proposal(messages: &SentMessages, slot: u64) -> (BlockId, Hash) {
    let find_block = |(_, message): &(usize, Message)| match message {
        Message::Proposal(block) if block.header.slot.0 == slot => {
            Some((block.header.compute_id(), block.header.parent_hash))
        }
        _ => None,
    };
    messages.borrow().iter().find_map(find_block).unwrap()
}

fn has_acked(messages: &SentMessages, node: usize, block: BlockId) -> bool {
    let is_ack = |message: &Message| matches!(message, Message::Ack { ack, .. } if ack.block == block);
    messages.borrow().iter().any(|(from, message)| *from == node && is_ack(message))
}

fn is_ack_of_slot_5(message: &Message) -> bool {
    matches!(message, Message::Ack { ack, .. } if ack.slot.0 == 5)
}

/// Returns whether `message` would give seat 2 the block of slot 5.
fn is_block_for_seat_2(to: usize, message: &Message) -> bool {
    to == 2 && matches!(message, Message::Proposal(block) | Message::Block(block) if block.header.slot.0 == 5)
}

#[test]
fn timeouts_of_all_seats_release_a_hold_within_the_next_slot() {
    let (_, messages) = run_with_loss(|_, to, message| is_ack_of_slot_5(message) || is_block_for_seat_2(to, message));
    let ((held_block, _), (rival, _)) = (find_proposal(&messages, 5), find_proposal(&messages, 6));
    assert_eq!(rival.height, held_block.height);
    assert!([0, 1, 3].iter().all(|node| has_acked(&messages, *node, held_block) && has_acked(&messages, *node, rival)));
}

#[test]
fn hold_continues_while_a_seat_that_voted_alone_is_cut_off() {
    let (mut cluster, messages) = run_with_loss(|from, to, message| {
        from == 0 || (to != 0 && is_ack_of_slot_5(message)) || is_block_for_seat_2(to, message)
    });
    cluster.run_for_slots(10);
    let (held_block, _) = find_proposal(&messages, 5);
    let has_voted = |(from, message): &(usize, Message)| {
        *from == 0 && matches!(message, Message::Vote(signed) if signed.vote.target == held_block)
    };
    assert!(messages.borrow().iter().any(has_voted));
    let is_rival_ack = |(from, message): &(usize, Message)| {
        matches!(message, Message::Ack { ack, .. }
            if *from != 2 && ack.block.height == held_block.height && ack.block != held_block)
    };
    assert_ne!(find_proposal(&messages, 6).1, held_block.hash);
    assert!(!messages.borrow().iter().any(is_rival_ack));

    cluster.link = Box::new(|_, _, _| Some(40));
    cluster.wait_until(4 * SLOT_MS, |cluster| cluster.get_finalized_height() >= 5);
    assert_eq!((cluster.final_blocks[&5], cluster.max_lag), (held_block, 3));
}

#[test]
fn holders_relay_their_block_to_a_proposer_that_missed_it() {
    let (_, messages) = run_with_loss(|_, to, message| {
        is_ack_of_slot_5(message) || (to == 2 && matches!(message, Message::Proposal(_) | Message::SlotTimeout(_)))
    });
    assert_eq!(find_proposal(&messages, 6).1, find_proposal(&messages, 5).0.hash);
}
