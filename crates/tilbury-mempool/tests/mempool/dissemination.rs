//! Relays, retransmission, and transactions that several gateways have.

use std::collections::HashSet;

use tilbury_fetch::{FetchInput, PeerInfo};
use tilbury_mempool::{Gossip, GossipError, MempoolEffect, MempoolInput};
use tilbury_types::{Hash, NetworkKey, PeerVersion, Slot, Stake};

use crate::node::*;

/// Finalizes empty blocks until a batch that was sent before this call counts as lost.
fn finalize_until_repetition(node: &mut Node) {
    (0..3).for_each(|_| node.import_block(&[]));
}

/// Removes the sent messages, and returns the recipient of each, which must be a relay request.
fn take_relays(node: &mut Node) -> Vec<NetworkKey> {
    assert!(node.sent.iter().all(|(_, message)| matches!(message, Gossip::RelayRequest(_))));
    node.sent.drain(..).flat_map(|(recipients, _)| recipients).collect()
}

#[test]
fn lost_batch_is_repeated_without_its_executed_transactions_until_it_is_settled() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..3));
    node.submit_entries(&entries);
    assert_eq!(node.take_sent_entries(), entries);
    node.import_block(&[to_batch(&entries[1..2])]);
    finalize_until_repetition(&mut node);
    let remaining = [entries[0].clone(), entries[2].clone()];
    assert_eq!((node.take_sent_entries(), node.mempool.get_metrics().repeated_count), (remaining.to_vec(), 2));
    node.import_block(&[to_batch(&entries)]);
    finalize_until_repetition(&mut node);
    assert_eq!((node.take_sent_entries(), node.mempool.get_metrics().backlog_count), (vec![], 0));
}

#[test]
fn batch_is_not_repeated_while_a_block_names_it_but_after_that_is_discarded() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..2));
    node.submit_entries(&entries);
    let (mut block, _) = node.build_block(&[to_batch(&entries)], &[]);
    block.header.height.0 = 100;
    let hash = node.pin_block(&block, &[]);
    node.sent.clear();
    finalize_until_repetition(&mut node);
    assert_eq!(node.take_sent_entries(), []);
    node.submit_input(MempoolInput::Unpin(hash));
    node.import_block(&[]);
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn expired_batch_is_not_repeated() {
    let mut node = Node::start_gateway();
    node.submit_entries(&build_entries(1, 0..2));
    node.sent.clear();
    node.advance_time(200_000);
    finalize_until_repetition(&mut node);
    assert_eq!((node.take_sent_entries(), node.mempool.get_metrics().backlog_count), (vec![], 0));
}

#[test]
fn large_repetition_goes_to_a_next_proposer_instead_of_the_relay_that_has_echoed_it() {
    let mut node = Node::start_gateway();
    node.submit_entries(&build_entries(1, 0..1024));
    assert_eq!(HashSet::from_iter(take_relays(&mut node)), HashSet::from([get_peer(0)]));
    node.submit_input(MempoolInput::NextProposers(vec![(Slot(9), get_peer(2))]));
    node.import_block(&[]);
    finalize_until_repetition(&mut node);
    node.sent.retain(|(_, message)| !matches!(message, Gossip::Batch(batch) if batch.get_weight() < 192));
    assert_eq!(HashSet::from_iter(take_relays(&mut node)), HashSet::from([get_peer(2)]));
}

#[test]
fn retry_at_a_second_gateway_is_sent_only_if_the_first_copy_does_not_become_final() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..3));
    node.receive_batch(4, &to_batch(&entries[..2]));
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    assert_eq!(node.take_sent_entries(), entries[2..]);
    node.import_block(&[to_batch(&entries[..1]), to_batch(&entries[2..])]);
    finalize_until_repetition(&mut node);
    assert_eq!(node.take_sent_entries(), entries[1..2]);
}

#[test]
fn batches_leave_more_often_near_the_departure_for_the_next_proposer() {
    let mut node = Node::start_gateway();
    node.submit_input(MempoolInput::NextProposers(vec![(Slot(1), get_peer(1))]));
    let mut measure_interval_ms = |time_ms: u64| {
        node.advance_time(time_ms - node.now_ms);
        (time_ms..time_ms + 2).for_each(|salt| _ = node.submit_entries(&build_entries(1, salt..salt + 1)));
        node.mempool.get_next_deadline_us().unwrap() / 1000 - time_ms
    };
    assert_eq!([100, 500, 690].map(&mut measure_interval_ms), [64, 50, 3]);
}

#[test]
fn late_relay_is_replaced_and_only_a_probe_readmits_it() {
    let mut node = Node::start_gateway();
    node.has_timely_relays = false;
    let send_batch = |node: &mut Node, salt_offset: u64, echo_indices: &[u8]| {
        let entries = build_entries(1, salt_offset..salt_offset + 192);
        node.submit_entries(&entries);
        echo_indices.iter().for_each(|index| node.echo_requests(*index));
        node.advance_time(100);
        node.echo_requests(1);
        node.import_block(&[to_batch(&entries)]);
        let mut seen_relays = HashSet::new();
        Vec::from_iter(take_relays(node).into_iter().filter(|relay| seen_relays.insert(*relay)))
    };
    assert_eq!(send_batch(&mut node, 0, &[0]), [get_peer(0)]);
    assert_eq!(send_batch(&mut node, 200, &[]), [get_peer(0), get_peer(1)]);
    assert_eq!(send_batch(&mut node, 400, &[0]), [get_peer(1)]);
    (0..12).for_each(|_| node.import_block(&[]));
    assert_eq!(send_batch(&mut node, 600, &[0]), [get_peer(1), get_peer(0)]);
    assert_eq!(send_batch(&mut node, 800, &[0]), [get_peer(0)]);
}

#[test]
fn batch_of_a_late_relay_goes_to_another_region() {
    let mut node = Node::start_gateway();
    node.has_timely_relays = false;
    let build_peer = |(index, round_trip_ms): (u8, u64)| PeerInfo {
        key: get_peer(index),
        stake: Stake(1),
        round_trip_us: Some(1000 * round_trip_ms),
        version: PeerVersion::LATEST,
    };
    node.submit_input(MempoolInput::Peers((0..).zip([76, 2, 2, 2, 2, 2, 2, 2]).map(build_peer).collect()));
    node.submit_entries(&build_entries(1, 0..192));
    assert!(!take_relays(&mut node).contains(&get_peer(0)));
    node.advance_time(110);
    assert_eq!(HashSet::from_iter(take_relays(&mut node)), HashSet::from([get_peer(0)]));
}

#[test]
fn relay_broadcasts_a_valid_batch_once_and_then_only_echoes_it() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..2));
    (0..2).for_each(|_| node.receive_message(4, Gossip::RelayRequest(batch.clone())));
    let echo = Gossip::Batch(batch);
    assert_eq!(node.sent, [((0..6).map(get_peer).collect(), echo.clone()), (vec![get_peer(4)], echo)]);
}

#[test]
fn second_relay_broadcasts_a_recent_batch_that_it_has_from_the_first() {
    for (age_ms, expected_recipient_count) in [(100, 6), (600, 1)] {
        let (mut node, batch) = (Node::start_validator(), build_batch(0..2));
        node.receive_batch(0, &batch);
        node.select_batches();
        node.advance_time(age_ms);
        node.receive_message(4, Gossip::RelayRequest(batch));
        assert_eq!(Vec::from_iter(node.sent.iter().map(|(to, _)| to.len())), [expected_recipient_count]);
    }
}

#[test]
fn forged_batch_is_not_relayed_and_its_sender_is_ignored_for_a_minute() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..1));
    node.receive_message(4, Gossip::RelayRequest(to_batch(&[forge_entry(&batch.get_entries()[0], 9)])));
    assert!(matches!(node.effects[..], [MempoolEffect::PeerPenalized(peer)] if peer == get_peer(4)));
    node.receive_message(4, Gossip::RelayRequest(batch.clone()));
    assert_eq!((node.take_sent_entries(), node.job_count), (vec![], 1));
    node.advance_time(60_000);
    node.receive_message(4, Gossip::RelayRequest(batch.clone()));
    assert_eq!(node.take_sent_entries(), batch.get_entries());
}

#[test]
fn quota_of_served_bytes_is_separate_for_each_peer() {
    let (mut node, batch) = (Node::start_gateway(), build_batch(0..1));
    node.receive_batch(0, &batch);
    for _ in 0..123 {
        node.receive_message(5, Gossip::BatchRequest(vec![Hash::ZERO; 2048]));
    }
    assert!(!node.is_serving(&batch));
    node.receive_message(4, Gossip::BatchRequest(vec![batch.get_digest()]));
    assert!(node.sent.contains(&(vec![get_peer(4)], Gossip::BatchResponse(batch.clone()))));
    node.advance_time(100);
    assert!(node.is_serving(&batch));
}

#[test]
fn request_above_the_size_of_a_block_is_malformed() {
    let payload = Gossip::BatchRequest(vec![Hash::ZERO; 2049]).encode();
    assert_eq!(Gossip::decode(&CHAIN_ID, None, &payload), Err(GossipError::TooManyDigests(2049)));
}

#[test]
fn delivery_delay_rises_until_a_third_of_the_stake_confirms_a_probe() {
    let mut node = Node::start_gateway();
    let get_delay_ms = |node: &Node| node.mempool.get_metrics().delivery_delay_us / 1000;
    node.advance_time(400);
    assert_eq!(node.periodic_messages, [Gossip::Probe(0), Gossip::Probe(250_000)]);
    [0, 0, 4, 5].into_iter().for_each(|index| node.receive_message(index, Gossip::ProbeReply(250_000)));
    assert_eq!(get_delay_ms(&node), 400);
    node.receive_message(1, Gossip::ProbeReply(250_000));
    assert_eq!(get_delay_ms(&node), 150);
}

#[test]
fn response_ends_only_when_the_batches_that_its_marker_overtook_have_arrived() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..1));
    node.submit_input(MempoolInput::RequestBatches(get_peer(1), vec![batch.get_digest()]));
    node.receive_message(1, Gossip::ResponseEnd(1));
    assert!(node.fetch_inputs.is_empty());
    node.receive_message(1, Gossip::BatchResponse(batch));
    assert!(
        matches!(node.fetch_inputs[..], [FetchInput::ResponseContinued(sender), FetchInput::ResponseEnded(peer)] if [sender, peer] == [get_peer(1); 2])
    );
}

#[test]
fn proposer_reports_an_origin_whose_batch_a_third_of_the_stake_requests() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..1));
    node.receive_batch(4, &batch);
    node.select_batches();
    let mut count_reports = |index: u8| {
        node.receive_message(index, Gossip::BatchRequest(vec![batch.get_digest()]));
        node.sent.iter().filter(|(_, message)| *message == Gossip::OriginReport(get_peer(4))).count()
    };
    assert_eq!([5, 0, 0, 1, 2].map(&mut count_reports), [0, 0, 0, 1, 1]);
}

#[test]
fn proposer_forwards_the_batches_of_an_origin_that_a_seat_has_reported_up_to_a_limit() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..1));
    node.receive_batch(4, &batch);
    node.receive_batch(5, &build_batch(1..2));
    node.receive_message(0, Gossip::OriginReport(get_peer(4)));
    node.receive_message(3, Gossip::OriginReport(get_peer(5)));
    assert_eq!(node.select_batches().len(), 2);
    assert_eq!(std::mem::take(&mut node.sent), [((0..3).map(get_peer).collect(), Gossip::Batch(batch))]);
    node.receive_batch(4, &build_batch(2..2000));
    assert_eq!((node.select_batches().len(), node.sent.len()), (3, 0));
}

#[test]
fn gateway_with_one_seated_peer_sends_a_small_batch_through_it() {
    let mut node = Node::start_gateway();
    let peer =
        PeerInfo { key: get_peer(0), stake: Stake(1), round_trip_us: Some(100_000), version: PeerVersion::LATEST };
    node.submit_input(MempoolInput::Peers([peer].into()));
    node.submit_entries(&build_entries(1, 0..1));
    assert_eq!(take_relays(&mut node), [peer.key]);
}
