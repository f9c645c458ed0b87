//! Holds, with four seats. Seat 1 proposes in slot 5, and seat 2 in slot 6.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tilbury_consensus::Message;
use tilbury_types::{Ack, BlockId, Hash, Slot, Statement, Term};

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

#[test]
fn held_acks_tell_the_next_proposer_which_block_to_wait_for() {
    // Seat 2 gets the block of slot 5 only after its own slot has begun, and no timeout or certificate.
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(4);
    let messages = SentMessages::default();
    let recorded_messages = messages.clone();
    cluster.link = Box::new(move |from, to, message| {
        recorded_messages.borrow_mut().push((from, message.clone()));
        match message {
            Message::SlotTimeout(_) => None,
            _ if is_ack_of_slot_5(message) && (from, to) != (0, 2) => None,
            _ if is_block_for_seat_2(to, message) => Some(SLOT_MS + 100),
            _ => Some(40),
        }
    });
    cluster.run_for_slots(2);
    assert_eq!(find_proposal(&messages, 6).1, find_proposal(&messages, 5).0.hash);
}

#[test]
fn seat_that_becomes_reachable_gets_the_unjustified_blocks_without_a_request() {
    let (mut cluster, messages) = run_with_loss(|from, to, _| from % 2 != to % 2);
    cluster.run_for_slots(4);
    let (block, _) = find_proposal(&messages, 5);
    let is_sent = Rc::new(Cell::new(false));
    let flag = is_sent.clone();
    cluster.link = Box::new(move |from, to, message| match message {
        Message::BlockRequest(_) => None,
        Message::Block(sent) if (from, to) == (3, 0) && sent.header.compute_id() == block => {
            flag.set(true);
            Some(40)
        }
        _ => Some(40),
    });
    cluster.wait_until(250 + 41, |_| is_sent.get());
}

#[test]
fn sibling_that_a_later_certificate_passed_over_does_not_end_a_hold() {
    // Block 5 gets no votes. The blocks of slots 6 and 7 reach nobody, and no ack of slot 8 or later arrives.
    let (mut cluster, messages) = run_with_loss(|from, _, message| match message {
        Message::Proposal(block) | Message::Block(block) => (6..=7).contains(&block.header.slot.0),
        Message::Ack { ack, .. } => ack.slot.0 >= 8 || (ack.slot.0 >= 6 && from >= 2),
        Message::Vote(_) | Message::SlotTimeout(_) => true,
        _ => false,
    });
    let (parent, _) = find_proposal(&messages, 5);
    let ack = Ack { term: Term(0), slot: Slot(7), block: parent };
    let signature = cluster.sign_statement(3, &Statement::Ack(ack));
    for to in [0, 1] {
        cluster.inject_message(3, to, SLOT_MS, Message::Announcement { slot: ack.slot, block: parent });
        cluster.inject_message(3, to, SLOT_MS, Message::Ack { ack, signature, is_held: false });
    }
    cluster.run_for_slots(3);
    let (held_block, parent_hash) = find_proposal(&messages, 8);
    assert_eq!(parent_hash, parent.hash);
    let sibling = messages.borrow().iter().find_map(|(_, message)| match message {
        Message::Proposal(block) if block.header.slot.0 == 6 => Some(block.clone()),
        _ => None,
    });
    cluster.inject_message(2, 1, 0, Message::Block(sibling.unwrap()));
    cluster.run_for_slots(3);
    let last_report = messages.borrow().iter().rev().find_map(|(from, message)| match message {
        Message::SlotTimeout(timeout) if *from == 1 => Some(timeout.held_block),
        _ => None,
    });
    assert_eq!(last_report, Some(Some(held_block)));
}
