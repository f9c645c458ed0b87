//! A proposer whose verifiers are behind names the batches that a third of the stake has verified.

use std::sync::Arc;

use tilbury_fetch::PeerInfo;
use tilbury_mempool::{Gossip, LedgerLoad, MempoolEffect, MempoolInput};
use tilbury_types::{Batch, Hash, PeerVersion, Slot};

use crate::node::*;

fn list_digests(batches: &[Arc<Batch>]) -> Vec<Hash> {
    batches.iter().map(|batch| batch.get_digest()).collect()
}

/// Replaces the peers with seats of the genesis block's stake. Two of the four seats are a third of the stake.
fn connect_seats(node: &mut Node, peer_indices: [u8; 3]) {
    let stake = node.mempool.get_finalized_state().get_child_validator_set().get_seats()[0].stake;
    let build_peer =
        |index| PeerInfo { key: get_peer(index), stake, round_trip_us: None, version: PeerVersion::LATEST };
    node.submit_input(MempoolInput::Peers(peer_indices.map(build_peer).into()));
}

/// Returns a validator that verifies 175 signatures per job, and holds three batches of 200 while its ledger has all cores.
/// It is the next proposer if `is_proposer` is set.
fn start_busy_validator(is_proposer: bool) -> (Node, Vec<Arc<Batch>>) {
    let mut node = Node::start_validator();
    connect_seats(&mut node, [0, 1, 2]);
    node.held_jobs = Some(Vec::new());
    let first_batch = build_batch(1000..1512);
    node.receive_batch(4, &first_batch);
    let result = node.held_jobs.take().unwrap().remove(0).run(&*node.verifier);
    node.submit_input(MempoolInput::Verified { result, duration_us: 512 * 200 });
    node.extend_head(&[first_batch]);
    node.submit_input(MempoolInput::LedgerLoad(LedgerLoad::Awaited));
    let batches = Vec::from_iter((0..3).map(|index| build_batch(index * 200..(index + 1) * 200)));
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    // The list omits this node's own slots.
    node.submit_input(MempoolInput::NextProposers(vec![(Slot(if is_proposer { 3 } else { 2 }), get_peer(0))]));
    (node, batches)
}

fn list_proposable_batches(node: &Node) -> Vec<Arc<Batch>> {
    node.mempool.select_batches_ahead(&node.head.hash, &[], 0)
}

#[test]
fn only_the_next_proposer_asks_and_repeats_what_is_not_confirmed() {
    assert_eq!(start_busy_validator(false).0.sent, []);
    let (mut node, batches) = start_busy_validator(true);
    let (seats, digests) = (Vec::from([0, 1, 2].map(get_peer)), list_digests(&batches));
    [0, 1].into_iter().for_each(|index| node.receive_message(index, Gossip::Confirmation(digests[..1].to_vec())));
    node.advance_time(60);
    node.submit_input(MempoolInput::Timer);
    let requests = [&digests[..], &digests[1..]].map(|it| (seats.clone(), Gossip::ConfirmationRequest(it.to_vec())));
    assert_eq!(node.sent, requests);
}

#[test]
fn batch_is_proposable_once_a_third_of_the_stake_has_confirmed_it() {
    let (mut node, batches) = start_busy_validator(true);
    let digests = list_digests(&batches);
    // A repetition and a peer without a seat add nothing.
    [0, 0, 4].into_iter().for_each(|index| node.receive_message(index, Gossip::Confirmation(digests.clone())));
    assert_eq!(list_proposable_batches(&node), []);
    node.receive_message(2, Gossip::Confirmation(digests[1..].to_vec()));
    assert_eq!(list_proposable_batches(&node), batches[1..]);
}

#[test]
fn seat_that_reconnects_with_another_network_key_counts_once() {
    let (mut node, batches) = start_busy_validator(true);
    node.receive_message(0, Gossip::Confirmation(list_digests(&batches)));
    connect_seats(&mut node, [7, 1, 2]);
    node.advance_time(60);
    node.submit_input(MempoolInput::Timer);
    node.receive_message(7, Gossip::Confirmation(list_digests(&batches)));
    assert_eq!(list_proposable_batches(&node), []);
}

#[test]
fn block_of_confirmed_batches_is_valid_only_after_their_verification() {
    let (mut node, batches) = start_busy_validator(true);
    [0, 1].into_iter().for_each(|index| node.receive_message(index, Gossip::Confirmation(list_digests(&batches))));
    node.held_jobs = Some(Vec::new());
    let (block, executed) = node.build_block(&batches, &[]);
    node.pin_block(&block, &[]);
    node.submit_input(MempoolInput::Executed { executed, busy_us: 0 });
    let is_valid = |node: &Node| node.effects.iter().any(|effect| matches!(effect, MempoolEffect::Valid(_)));
    assert!(!is_valid(&node));
    node.release_jobs();
    assert!(is_valid(&node));
}

#[test]
fn seat_confirms_only_what_it_has_verified_itself() {
    let (mut node, mut batches) = start_busy_validator(true);
    [0, 1].into_iter().for_each(|index| node.receive_message(index, Gossip::Confirmation(list_digests(&batches))));
    let forged_entry = forge_entry(&batches[0].get_entries()[0], 5000);
    let unfunded_entries = build_entries(FUNDED_COUNT, 0..1);
    batches.extend([to_batch(&[forged_entry]), to_batch(&unfunded_entries), build_batch(700..701)]);
    node.submit_input(MempoolInput::LedgerLoad(LedgerLoad::Idle));
    batches[3..].iter().zip(3..).for_each(|(batch, peer_index)| node.receive_batch(peer_index, batch));
    node.sent.clear();
    node.receive_message(2, Gossip::ConfirmationRequest(list_digests(&batches)));
    assert_eq!(node.sent, [(vec![get_peer(2)], Gossip::Confirmation(list_digests(&batches[5..])))]);
}
