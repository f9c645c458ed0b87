//! A seat whose download or CPU is starved yields its turn.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns the first seat of round 2 at that round's start, and the block that `proposer` has proposed in round 1. The
/// block's batches and certificate arrive `batch_delay_ms` and `certificate_delay_ms` after it.
fn start_second_round(proposer: usize, batch_delay_ms: u64, certificate_delay_ms: u64) -> (TestNode, TestBlock) {
    run_first_round(TestNode::new(2), proposer, batch_delay_ms, certificate_delay_ms)
}

/// As [`start_second_round`], for the given `node` of seat 2.
fn run_first_round(
    mut node: TestNode,
    proposer: usize,
    batch_delay_ms: u64,
    certificate_delay_ms: u64,
) -> (TestNode, TestBlock) {
    let block = TestBlock::from_genesis().build_child(proposer, &[]);
    let block = block.edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
    node.wait_until(SLOT_MS);
    node.send_proposal(block.to_proposal(1, None));
    for delay_ms in 1..=SLOT_MS {
        node.wait_until(SLOT_MS + delay_ms);
        if delay_ms == batch_delay_ms {
            node.submit_input(Input::BatchesAvailable(block.get_id().hash));
        }
        if delay_ms == certificate_delay_ms {
            node.send_message(3, Message::Quorum(block.to_certificate(1)));
        }
    }
    assert_eq!(node.get_status().round.round, Round(2));
    (node, block)
}

#[test]
fn starved_seat_yields_until_its_ack_in_the_next_round() {
    let (mut node, parent) = start_second_round(1, 400, 200);
    let is_yielding = |message: &Message| matches!(message, Message::Status(status) if status.is_yielding);
    assert_eq!(node.iterate_broadcasts().find(|(_, message)| is_yielding(message)).unwrap().0, SLOT_MS + 200);
    assert!(node.get_last_status().is_yielding);

    let backup_block = parent.build_child(5, &[]);
    node.send_proposal(backup_block.to_proposal(2, Some(parent.to_certificate(1))));
    assert_eq!(node.find_ack_time_ms(&backup_block, 2), Some(2 * SLOT_MS));
    assert!(!node.get_last_status().is_yielding);
    node.wait_until(3 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(2), None, "a rival would prevent the backup's decision");
}

#[test]
fn seat_keeps_its_turn_after_a_short_wait_or_one_that_the_quorum_shares() {
    for (batch_delay_ms, certificate_delay_ms) in [(124, 50), (600, 601)] {
        let (node, _) = start_second_round(1, batch_delay_ms, certificate_delay_ms);
        assert_eq!(node.find_proposal_time_ms(2), Some(2 * SLOT_MS));
    }
}

#[test]
fn backup_that_withholds_batches_makes_no_seat_yield() {
    assert_eq!(start_second_round(4, 400, 200).0.find_proposal_time_ms(2), Some(2 * SLOT_MS));
}

/// A proposer can cause the first seat's own yielding, but not its silence.
#[test]
fn backup_is_evidence_only_if_the_first_seat_is_silent_or_listed() {
    let find_proposal_time_ms = |configure_node: fn(&mut TestNode)| {
        let mut node = TestNode::new(2);
        configure_node(&mut node);
        run_first_round(node, 4, 400, 200).0.find_proposal_time_ms(2)
    };
    let yield_turn: fn(&mut TestNode) =
        |node| node.edit_status = Box::new(|seat, status| status.is_yielding = seat == 1);
    assert_eq!(find_proposal_time_ms(yield_turn), Some(2 * SLOT_MS));
    assert_eq!(find_proposal_time_ms(|node| _ = node.silent_seats.insert(1)), None);
    let list_seat: fn(&mut TestNode) = |node| {
        node.edit_status =
            Box::new(|_, status| status.late_seats = SignerBitmap::from_signers(SEAT_COUNT, [SeatIndex(1)]));
    };
    assert_eq!(find_proposal_time_ms(list_seat), None);
}

#[test]
fn seat_yields_if_it_still_executes_a_block_that_a_quorum_has_voted_for() {
    let chain = build_chain(3);
    for (execution_ms, is_attested, expected_ms) in
        [(124, true, Some(4 * SLOT_MS)), (400, false, Some(4 * SLOT_MS)), (400, true, None)]
    {
        let mut node = TestNode::new(4);
        node.follow_chain(&chain[..3]);
        node.wait_until(3 * SLOT_MS);
        node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
        node.send_proposal(chain[3].to_proposal(3, Some(chain[2].to_certificate(2))));
        node.send_quorum(chain[3].to_certificate(3));
        if is_attested {
            node.send_quorum(chain[3].to_attestation());
        }
        node.wait_until(3 * SLOT_MS + execution_ms);
        node.release_held_inputs();
        node.wait_until(4 * SLOT_MS + 100);
        assert_eq!(node.find_proposal_time_ms(4), expected_ms, "execution_ms {execution_ms}");
    }
}
