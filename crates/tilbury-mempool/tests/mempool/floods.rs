//! The memory and the work that a flood causes, at its gateway and at a validator.

use tilbury_mempool::Gossip;

use crate::node::*;

/// The gateway and its three peers without a seat share a window of two blocks, which have 1,024 after an empty one.
const STALL_WINDOW_WEIGHT: usize = 2 * 1024 / 4;

#[test]
fn stalled_gateway_sends_its_share_of_the_window_and_then_nothing() {
    let mut node = Node::start_gateway();
    node.advance_time(5 * SLOT_MS);
    node.submit_entries(&[build_entries(1, 0..1000), build_entries(2, 0..1000)].concat());
    let count_sent_after = |duration_ms| {
        node.advance_time(duration_ms);
        node.take_sent_entries().len()
    };
    assert_eq!([1000, 60_000].map(count_sent_after), [STALL_WINDOW_WEIGHT, 0]);
}

#[test]
fn repetitions_go_to_single_relays_and_wait_for_the_delivery_limit() {
    let mut node = Node::start_gateway();
    for index in 0..FUNDED_COUNT {
        node.submit_entries(&build_entries(index, 0..150));
        node.advance_time(200);
    }
    assert_eq!(node.take_sent_entries().len(), 1200);
    node.advance_time(3 * SLOT_MS);
    node.has_timely_relays = false;
    node.import_block(&[]);
    let count_broadcasts = |node: &Node| node.sent.iter().filter(|(_, it)| matches!(it, Gossip::Batch(_))).count();
    // A burst of broadcasts is 384 transactions, and four more batches fill the delivery limit of 512.
    assert_eq!((count_broadcasts(&node), node.sent.len()), (2, 6));
    node.has_timely_relays = true;
    node.echo_requests(0);
    node.advance_time(SLOT_MS);
    assert_eq!((count_broadcasts(&node), node.take_sent_entries().len()), (2, 1200));
}

#[test]
fn flooding_peer_fills_five_blocks_of_a_stalled_validator_and_causes_no_further_verification() {
    let mut node = Node::start_validator();
    node.advance_time(5 * SLOT_MS);
    for index in 0..30 {
        node.receive_batch(4, &build_batch(index * 512..(index + 1) * 512));
        node.advance_time(100);
    }
    let metrics = node.mempool.get_metrics();
    assert_eq!((metrics.backlog_count, metrics.evicted_count), (5 * BLOCK_LIMIT as u64, 10 * 512));
    assert_eq!((node.job_count, node.sent.len()), (20, 0));

    let other_batch = to_batch(&build_entries(2, 0..1));
    node.receive_batch(5, &other_batch);
    assert!(node.select_batches().contains(&other_batch));
}
