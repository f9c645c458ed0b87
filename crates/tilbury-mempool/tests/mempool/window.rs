//! The send window of a gateway, and the queue behind it.

use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_mempool::{Gossip, MempoolInput, SubmitError};
use tilbury_types::{Amount, PeerVersion, Stake, TransactionId};

use crate::node::*;

/// Submits `count` transfers of each funded account, and returns the number that is accepted.
fn submit_from_all(node: &mut Node, count: u64) -> usize {
    let salts = 1000 * node.now_ms..1000 * node.now_ms + count;
    let entries = Vec::from_iter((0..FUNDED_COUNT).flat_map(|index| build_entries(index, salts.clone())));
    node.submit_entries(&entries).iter().flatten().count()
}

/// Returns a gateway whose chain has stopped after one block, and which has accepted 400 transfers in each of 30 slots.
fn start_stalled_gateway() -> Node {
    let mut node = Node::start_gateway();
    node.import_block(&[]);
    for _ in 0..30 {
        assert_eq!(submit_from_all(&mut node, 50), 400);
        node.advance_time(SLOT_MS);
    }
    node
}

#[test]
fn backlog_of_a_stall_is_accepted_and_stays_at_the_gateway() {
    assert!(start_stalled_gateway().count_sent_transactions() <= BLOCK_LIMIT);
}

#[test]
fn backlog_of_a_stall_is_sent_once_and_at_most_two_blocks_ahead() {
    let (mut node, mut unproposed, mut final_count) = (start_stalled_gateway(), Vec::new(), 0);
    for _ in 0..8 {
        unproposed.extend(node.take_sent_batches());
        assert!(unproposed.iter().map(|batch| batch.get_weight()).sum::<usize>() <= 2 * BLOCK_LIMIT);
        let batches = node.ledger.filter_batches(&node.head.hash, unproposed.clone());
        unproposed.retain(|batch| !batches.contains(batch));
        final_count += batches.iter().map(|batch| batch.get_weight()).sum::<usize>();
        node.extend_head(&batches);
        node.finalize_head();
    }
    assert_eq!((final_count, node.mempool.get_metrics().repeated_count), (12_000, 0));
}

#[test]
fn overload_during_a_stall_is_refused() {
    let mut node = Node::start_gateway();
    node.import_block(&[]);
    node.advance_time(8 * SLOT_MS);
    // The limit is 2.6 blocks, and half a block for each of the four slots of the stall.
    assert!((4 * BLOCK_LIMIT..=BLOCK_LIMIT * 46 / 10).contains(&submit_from_all(&mut node, 1500)));
}

#[test]
fn gateway_with_an_empty_queue_takes_over_a_backlog_for_as_long_as_the_stall_lasted() {
    let count_accepted_after = |block_count| {
        let mut node = Node::start_gateway();
        node.import_block(&[]);
        node.advance_time(12 * SLOT_MS);
        assert_eq!(submit_from_all(&mut node, 1), 8);
        node.advance_time(SLOT_MS);
        let batches = node.take_sent_batches();
        node.import_block(&batches);
        (0..block_count).for_each(|_| node.import_block(&[]));
        submit_from_all(&mut node, 1000)
    };
    assert_eq!(count_accepted_after(3), 8000);
    assert!(count_accepted_after(9) <= BLOCK_LIMIT * 26 / 10);
}

#[test]
fn silent_relays_close_the_window_and_an_echo_opens_it() {
    let mut node = Node::start_gateway();
    node.has_timely_relays = false;
    assert_eq!(submit_from_all(&mut node, 250), 2000);
    node.advance_time(90);
    let first_messages = node.sent.clone();
    assert_eq!(node.count_sent_transactions(), 512);
    (node.sent, node.has_timely_relays) = (first_messages, true);
    node.echo_requests(0);
    assert_eq!(node.count_sent_transactions(), 2000);
}

#[test]
fn full_links_raise_the_delivery_delay_at_once_and_cause_refusals_only_after_a_slot() {
    let mut node = Node::start_gateway();
    node.has_timely_relays = false;
    node.advance_time(2 * SLOT_MS);
    assert_eq!(submit_from_all(&mut node, 500), 4000);
    node.advance_time(SLOT_MS * 2 / 3);
    assert_eq!(submit_from_all(&mut node, 1), 8);
    (0..3).for_each(|index| node.receive_message(index, Gossip::ProbeReply(2_000_000)));
    assert_eq!(node.mempool.get_metrics().delivery_delay_us, 500_000);
    node.advance_time(SLOT_MS / 3);
    assert_eq!(node.submit_entries(&build_entries(1, 0..1)), [Err(SubmitError::Overloaded)]);
}

#[test]
fn queue_of_a_large_sender_on_full_links_leaves_a_slot_of_room_for_smaller_ones() {
    let mut node = Node::start_gateway();
    node.has_timely_relays = false;
    node.advance_time(2 * SLOT_MS);
    assert!(node.submit_entries(&build_entries(1, 0..3000)).iter().all(Result::is_ok));
    node.advance_time(2 * SLOT_MS);
    assert_eq!(node.submit_entries(&build_entries(1, 3000..3001)), [Err(SubmitError::Overloaded)]);
    let accepted_counts = (2..FUNDED_COUNT).map(|index| node.submit_entries(&build_entries(index, 0..60)));
    assert_eq!(accepted_counts.flatten().flatten().count(), 360);
}

#[test]
fn many_peers_delay_small_batches_but_neither_full_ones_nor_a_large_sender() {
    let mut node = Node::start_gateway();
    let build_peer = |index| PeerInfo {
        key: get_peer(index),
        stake: Stake(u64::from(index < 3)),
        round_trip_us: Some(0),
        version: PeerVersion::LATEST,
    };
    node.submit_input(MempoolInput::Peers((0..250).map(build_peer).collect()));
    node.advance_time(2 * SLOT_MS);
    let sent_counts = [1, 1, 255].map(|count| {
        submit_from_all(&mut node, count);
        node.advance_time(70);
        node.count_sent_transactions()
    });
    assert_eq!(sent_counts, [8, 0, 2048]);
    node.submit_entries(&build_entries(1, 0..2000));
    node.advance_time(SLOT_MS / 3);
    assert_eq!(node.count_sent_transactions(), 2000);
}

#[test]
fn gateway_holds_a_transaction_from_its_acceptance_until_it_is_settled() {
    let (mut node, entries) = (Node::start_gateway(), [1, 2].map(|index| build_entries(index, 1..2)).concat());
    node.spend_balances(&[2]);
    let ids = [*entries[0].get_id(), *entries[1].get_id(), TransactionId::ZERO];
    node.submit_entries(&entries);
    assert_eq!(ids.map(|id| node.mempool.holds_transaction(&id)), [true, true, false]);
    node.import_block(&[to_batch(&entries[..1])]);
    assert_eq!(ids.map(|id| node.mempool.holds_transaction(&id)), [false, true, false]);
}

/// Submits `rate` transfers per second for 2 s, to a chain whose blocks could take all of them. The echoes return after each
/// of `step_counts` times 100 ms in turn, whatever the load, and no ping has shown that yet. Returns the number of refusals.
fn count_refusals_after_a_longer_round_trip(rate: u64, step_counts: &[u64]) -> usize {
    let mut builder = GenesisBuilder::new(4, 0, FUNDED_COUNT);
    builder.account_balance = Amount(BALANCE);
    let genesis = builder.build();
    let (mut node, chain_id) = (Node::start_with_genesis(&genesis, false), genesis.0.compute_chain_id());
    node.has_timely_relays = false;
    let build_peer = |index| PeerInfo {
        key: get_peer(index),
        stake: Stake(1),
        round_trip_us: Some(0),
        version: PeerVersion::LATEST,
    };
    node.submit_input(MempoolInput::Peers((0..4).map(build_peer).collect()));
    node.advance_time(2 * SLOT_MS);
    let mut step_counts = step_counts.iter().cycle();
    let (mut in_flight_messages, mut refusal_count) = (Vec::new(), 0);
    for step in 0..20 {
        let sign_entry = |salt| sign_chain_transfer(&chain_id, salt as usize % FUNDED_COUNT, salt, get_address(0), 1);
        let entries = Vec::from_iter((step * rate / 10..(step + 1) * rate / 10).map(sign_entry));
        refusal_count += node.submit_entries(&entries).iter().filter(|result| result.is_err()).count();
        node.advance_time(97);
        let sent_messages = node.sent.drain(..).zip(&mut step_counts);
        in_flight_messages.extend(sent_messages.map(|((_, message), step_count)| (step + step_count - 1, message)));
        for (_, message) in in_flight_messages.extract_if(.., |(echo_step, _)| *echo_step == step) {
            if let Gossip::RelayRequest(batch) = message {
                (0..4).for_each(|peer_index| node.receive_batch(peer_index, &batch));
            }
        }
    }
    refusal_count
}

#[test]
fn longer_round_trip_causes_no_refusal() {
    assert_eq!([1600, 5000].map(|rate| count_refusals_after_a_longer_round_trip(rate, &[5])), [0; 2]);
}

#[test]
#[should_panic(expected = "known issue: transfers are refused")]
fn known_issue_jitter_counts_as_a_full_link_under_a_high_load() {
    assert_eq!(count_refusals_after_a_longer_round_trip(5000, &[5, 3, 6, 4]), 0, "known issue: transfers are refused");
}
