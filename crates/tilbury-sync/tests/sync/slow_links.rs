//! Large transfers over slow and interrupted links.

use std::sync::LazyLock;

use tilbury_sync::{Request, SyncInput, SyncStore};
use tilbury_types::Height;

use crate::catch_up::build_chains;
use crate::chain::Chain;
use crate::cluster::{Cluster, Peer, UNLIMITED_RATE, get_key};

const SNAPSHOT_HEIGHT: u64 = 10;

/// A new node, and a chain that retains only a snapshot of about 10 MB.
static CHAINS: LazyLock<(Chain, Chain)> = LazyLock::new(|| {
    let node = Chain::with_genesis(|builder| builder.keyless_account_count = 200_000);
    let mut chain = node.clone();
    chain.extend_to(SNAPSHOT_HEIGHT);
    (node, chain.prune_blocks(SNAPSHOT_HEIGHT))
});

fn get_snapshot_size() -> u64 {
    CHAINS.1.store.get_snapshot_size(Height(SNAPSHOT_HEIGHT)).unwrap().unwrap()
}

fn start_join(peer_count: usize, bytes_per_second: u64) -> Cluster {
    let mut cluster = Cluster::new(&CHAINS.0, &vec![&CHAINS.1; peer_count]);
    cluster.bytes_per_second = bytes_per_second;
    cluster.start_sync();
    cluster
}

#[test]
fn snapshot_completes_on_every_link() {
    for bytes_per_second in [2_500_000, 625_000, 60_000] {
        let mut cluster = start_join(4, bytes_per_second);
        assert_eq!(cluster.wait_for_end(), []);
        cluster.assert_equals_chain(&CHAINS.1);
        let min_duration_ms = get_snapshot_size() * 1000 / bytes_per_second;
        assert!(cluster.sum_sent_sizes() >= get_snapshot_size());
        assert!(cluster.get_elapsed_ms() < min_duration_ms * 3 / 2 + 1000, "{} ms", cluster.get_elapsed_ms());
    }
}

#[test]
fn snapshot_resumes_in_a_later_sync_although_another_peer_returns_first() {
    let mut cluster = start_join(2, 625_000);
    cluster.run_until(|cluster| cluster.sum_sent_sizes() > get_snapshot_size() * 3 / 4);
    cluster.is_link_down = true;
    (0..2).for_each(|index| cluster.push_input(SyncInput::PeerDisconnected(get_key(index))));
    cluster.wait_for_end();
    cluster.is_link_down = false;
    cluster.push_input(SyncInput::PeerConnected(get_key(1)));
    cluster.push_input(SyncInput::Start { peers: vec![get_key(1)], target_height: Height(SNAPSHOT_HEIGHT) });
    cluster.run_for(2500);
    cluster.push_input(SyncInput::PeerConnected(get_key(0)));
    cluster.wait_for_end();
    cluster.assert_equals_chain(&CHAINS.1);
    assert!(cluster.sum_sent_sizes() < get_snapshot_size() + (2 << 20), "{} bytes", cluster.sum_sent_sizes());
}

#[test]
fn stopped_source_is_replaced_by_a_snapshot_that_is_newer_than_the_first_catalogs() {
    let mut cluster = start_join(2, 10_000_000);
    cluster.run_until(|cluster| cluster.peers[0].sent_size > 2 << 20);
    let mut chain = CHAINS.1.clone();
    chain.extend_to(SNAPSHOT_HEIGHT + 5);
    (cluster.peers[0].bytes_per_second, cluster.peers[1].chain) = (0, chain.prune_blocks(SNAPSHOT_HEIGHT + 5));
    let stop_ms = cluster.get_elapsed_ms();
    cluster.run_until(|it| {
        it.peers[1]
            .requests
            .iter()
            .any(|request| matches!(request, Request::Chunk { height, .. } if height.0 > SNAPSHOT_HEIGHT))
    });
    // One hedge delay, a catalog, and the check of the new offer.
    assert!(cluster.get_elapsed_ms() < stop_ms + 1500, "{} ms", cluster.get_elapsed_ms() - stop_ms);
    assert_eq!((cluster.wait_for_end(), cluster.node.get_tip()), (vec![0], chain.get_tip()));
}

#[test]
fn snapshot_resumes_after_an_outage() {
    let mut cluster = start_join(2, 625_000);
    cluster.run_until(|cluster| cluster.sum_sent_sizes() > get_snapshot_size() * 3 / 4);
    cluster.is_link_down = true;
    (0..2).for_each(|index| cluster.push_input(SyncInput::PeerDisconnected(get_key(index))));
    cluster.run_for(15_000);
    cluster.is_link_down = false;
    (0..2).for_each(|index| cluster.push_input(SyncInput::PeerConnected(get_key(index))));
    cluster.wait_for_end();
    cluster.assert_equals_chain(&CHAINS.1);
    assert!(cluster.sum_sent_sizes() < get_snapshot_size() + (2 << 20), "{} bytes", cluster.sum_sent_sizes());
}

#[test]
fn slow_or_stopped_source_of_a_snapshot_is_replaced() {
    for bytes_per_second in [20_000, 0] {
        let mut cluster = start_join(2, 10_000_000);
        cluster.run_until(|cluster| cluster.peers[0].sent_size > 1 << 20);
        cluster.peers[0].bytes_per_second = bytes_per_second;
        assert_eq!(cluster.wait_for_end(), [0]);
        cluster.assert_equals_chain(&CHAINS.1);
        assert!(cluster.get_elapsed_ms() < 9000, "{} ms", cluster.get_elapsed_ms());
    }
}

#[test]
fn only_source_of_a_snapshot_is_given_up_after_a_long_silence() {
    let mut cluster = start_join(1, 625_000);
    cluster.run_for(2000);
    cluster.is_link_down = true;
    assert_eq!(cluster.wait_for_end(), [0]);
    // The silence starts at the last complete fragment, which takes 105 ms.
    assert!((31_890..=32_020).contains(&cluster.get_elapsed_ms()), "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn large_blocks_complete_on_a_slow_link_with_few_duplicates() {
    let (node, mut chain) = build_chains(&[1]);
    (0..3).for_each(|_| chain.append_large_block(16));
    let mut cluster = Cluster::new(&node, &[&chain]);
    cluster.run_sync();
    let needed_size = cluster.peers[0].sent_size;
    let mut cluster = Cluster::new(&node, &[&chain; 8]);
    cluster.bytes_per_second = 625_000;
    assert_eq!(cluster.run_sync(), []);
    cluster.assert_equals_chain(&chain);
    let sent_size = cluster.sum_sent_sizes();
    assert!(sent_size < 2 * needed_size, "{sent_size} bytes for {needed_size}");
}

/// TCP flows can share a slow link that unfairly.
#[test]
fn source_that_another_starves_is_kept_and_sends_no_chunk_twice() {
    let mut cluster = start_join(2, 125_000);
    while cluster.snapshot_heights.is_empty() {
        let other_size = cluster.peers[1].sent_size;
        cluster.run_for(10);
        cluster.peers[0].bytes_per_second = if cluster.peers[1].sent_size > other_size { 0 } else { 125_000 };
    }
    assert_eq!(cluster.wait_for_end(), []);
    let requests = Vec::from_iter(cluster.peers[0].requests.iter().filter(|it| matches!(it, Request::Chunk { .. })));
    assert!((1..requests.len()).all(|index| !requests[..index].contains(&requests[index])));
    assert!(cluster.sum_sent_sizes() < get_snapshot_size() + (2 << 20), "{} bytes", cluster.sum_sent_sizes());
}

#[test]
fn slow_link_does_not_make_a_node_leave_the_last_holder_of_its_snapshot() {
    let mut cluster = start_join(3, 625_000);
    cluster.seat_peers(0..3);
    cluster.run_until(|cluster| cluster.sum_sent_sizes() > get_snapshot_size() / 2);
    let mut chain = CHAINS.1.clone();
    chain.extend_to(SNAPSHOT_HEIGHT + 5);
    cluster.peers[1..].iter_mut().for_each(|peer| peer.chain = chain.prune_blocks(SNAPSHOT_HEIGHT + 5));
    cluster.run_until(|cluster| !cluster.snapshot_heights.is_empty());
    assert_eq!(cluster.snapshot_heights, [SNAPSHOT_HEIGHT]);
}

#[test]
fn holder_that_has_restarted_twice_replaces_a_silent_one() {
    let mut cluster = start_join(2, 625_000);
    cluster.seat_peers(0..2);
    cluster.run_until(|cluster| cluster.peers[1].sent_size > 1 << 20);
    // Each of its processes ends before it has answered.
    cluster.peers[1].tamper = Box::new(|_, _| false);
    for _ in 0..2 {
        let request_count = cluster.peers[1].requests.len();
        cluster.run_until(|cluster| cluster.peers[1].requests.len() > request_count);
        cluster.disconnect_peer(1);
        cluster.push_input(SyncInput::PeerConnected(get_key(1)));
    }
    cluster.peers[1].tamper = Box::new(|_, _| true);
    (cluster.peers[0].bytes_per_second, cluster.bytes_per_second) = (0, UNLIMITED_RATE);
    let stop_ms = cluster.get_elapsed_ms();
    cluster.wait_for_end();
    assert_eq!(cluster.snapshot_heights, [SNAPSHOT_HEIGHT]);
    assert!(cluster.get_elapsed_ms() < stop_ms + 4000, "{} ms", cluster.get_elapsed_ms() - stop_ms);
}

#[test]
fn holder_that_was_left_for_its_slowness_replaces_a_silent_successor() {
    let mut chain = CHAINS.1.clone();
    chain.extend_to(SNAPSHOT_HEIGHT + 5);
    let mut cluster = start_join(2, 625_000);
    cluster.peers[0].chain = chain.prune_blocks(SNAPSHOT_HEIGHT + 5);
    let has_requested_chunk = |peer: &Peer| peer.requests.iter().any(|it| matches!(it, Request::Chunk { .. }));
    cluster.run_until(|cluster| cluster.peers.iter().all(has_requested_chunk));
    (cluster.peers[1].bytes_per_second, cluster.bytes_per_second) = (0, UNLIMITED_RATE);
    let stop_ms = cluster.get_elapsed_ms();
    cluster.wait_for_end();
    cluster.run_sync();
    assert_eq!(cluster.snapshot_heights, [SNAPSHOT_HEIGHT + 5]);
    // The silence timeout, and the wait for the holder of the stored chunks.
    assert!(cluster.get_elapsed_ms() < stop_ms + 8000, "{} ms", cluster.get_elapsed_ms() - stop_ms);
}

#[test]
fn unmeasured_slow_link_does_not_make_a_node_change_between_minorities_of_seats() {
    let mut chain = CHAINS.1.clone();
    chain.extend_to(SNAPSHOT_HEIGHT + 5);
    let mut cluster = start_join(2, 625_000);
    cluster.seat_peers(0..2);
    cluster.peers[1].chain = chain.prune_blocks(SNAPSHOT_HEIGHT + 5);
    cluster.run_until(|cluster| !cluster.snapshot_heights.is_empty());
    assert_eq!(cluster.snapshot_heights, [SNAPSHOT_HEIGHT + 5]);
}
