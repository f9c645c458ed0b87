//! The proposals that a seat does not ack while protocol version 4 is scheduled.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns the first backup of round 2 at that round's start. The round's first seat is seat 2.
fn start_backup(deferring_seats: Vec<SeatIndex>, skipped_seats: Vec<SeatIndex>) -> (TestNode, Vec<TestBlock>) {
    let (mut node, chain) = (TestNode::new(5), build_chain(2));
    node.wait_until(SLOT_MS);
    node.send_proposal(chain[1].to_proposal(1, None));
    node.submit_input(Input::ProposersRestricted { parent: chain[1].get_id(), deferring_seats, skipped_seats });
    node.send_quorum(chain[1].to_certificate(1));
    node.wait_until(2 * SLOT_MS);
    (node, chain)
}

#[test]
fn premature_signal_gets_no_ack_until_a_third_of_the_stake_has_acked_it() {
    let signal = compute_version_signal(4);
    for (deferring_seat, extension_hash, is_refused) in [(2, signal, true), (3, signal, false), (2, Hash::ZERO, false)]
    {
        let (mut node, chain) = start_backup(vec![SeatIndex(deferring_seat)], Vec::new());
        let block = chain[2].edit_block(|block| block.header.extension_hash = extension_hash);
        node.send_proposal(block.to_proposal(2, Some(chain[1].to_certificate(1))));
        node.send_signatures(&[2, 3], Statement::RoundAck(block.in_round(2)));
        assert_eq!(node.find_ack_time_ms(&block, 2).is_none(), is_refused);
        assert_eq!(node.find_proposal_time_ms(2), is_refused.then_some(2 * SLOT_MS));
        node.send_signatures(&[4], Statement::RoundAck(block.in_round(2)));
        assert_eq!(node.find_ack_time_ms(&block, 2), Some(2 * SLOT_MS));
    }
}

#[test]
fn skipped_seat_gets_no_ack_and_delays_no_backup() {
    let (mut node, chain) = start_backup(Vec::new(), vec![SeatIndex(2)]);
    assert_eq!(node.find_proposal_time_ms(2), Some(2 * SLOT_MS));
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    node.wait_until(2 * SLOT_MS + 5 * T_MS);
    assert_eq!(node.find_ack_time_ms(&chain[2], 2), None);
}
