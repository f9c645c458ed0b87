//! Downloads of a snapshot from many holders.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tilbury_sync::{Request, SyncInput, SyncStore};
use tilbury_types::Height;

use crate::catch_up::build_chains;
use crate::chain::Chain;
use crate::cluster::{Cluster, Peer, get_key};

const SNAPSHOT_HEIGHT: u64 = 10;
const PEER_COUNT: usize = 12;

/// A new node, and a chain that retains only a snapshot of 32 chunks of accounts and 5 pages of one replay bucket: 22 MB.
static CHAINS: LazyLock<(Chain, Chain)> = LazyLock::new(|| {
    let mut chain = Chain::with_genesis(|builder| builder.keyless_account_count = 330_000);
    // The tests clone these chains, and need none of their ledgers.
    let drop_ledger = |chain: &Chain| Chain {
        genesis: chain.genesis.clone(),
        store: chain.store.clone(),
        next_slot: chain.next_slot,
        ..Chain::new()
    };
    let node = chain.clone();
    chain.append_large_block(72);
    chain.extend_to(SNAPSHOT_HEIGHT);
    (node, drop_ledger(&chain).prune_blocks(SNAPSHOT_HEIGHT))
});

fn get_snapshot_size() -> u64 {
    CHAINS.1.store.get_snapshot_size(Height(SNAPSHOT_HEIGHT)).unwrap().unwrap()
}

fn start_join(node: &Chain, bytes_per_second: u64) -> Cluster {
    let mut cluster = Cluster::new(node, &[&CHAINS.1; PEER_COUNT]);
    cluster.bytes_per_second = bytes_per_second;
    cluster.seat_peers(0..PEER_COUNT);
    cluster.push_input(SyncInput::Start { peers: Vec::new(), target_height: Height(SNAPSHOT_HEIGHT) });
    cluster
}

fn finish_join(cluster: &mut Cluster) -> u64 {
    cluster.run_until(|cluster| cluster.snapshot_heights == [SNAPSHOT_HEIGHT]);
    cluster.get_elapsed_ms()
}

fn count_requested_chunks(peers: &[Peer]) -> usize {
    let requests = peers.iter().flat_map(|peer| &peer.requests);
    BTreeSet::from_iter(
        requests.filter_map(|request| if let Request::Chunk { id, .. } = request { Some(id) } else { None }),
    )
    .len()
}

#[test]
fn slow_holders_together_fill_the_link() {
    let mut cluster = start_join(&CHAINS.0, 10_000_000);
    cluster.peers.iter_mut().for_each(|peer| peer.bytes_per_second = 1_250_000);
    let duration_ms = finish_join(&mut cluster);
    assert!(cluster.peers.chunks(1).all(|peer| count_requested_chunks(peer) > 0));
    assert!(duration_ms < get_snapshot_size() / 10_000 + 2000, "{duration_ms} ms");
}

#[test]
fn faulty_third_of_the_holders_costs_under_half_the_download_time() {
    type Fault = fn(&mut Peer);
    let faults: [(&str, Fault); 4] = [
        ("withholding", |peer| peer.tamper = Box::new(|request, _| *request == Request::Catalog)),
        ("trickling", |peer| peer.bytes_per_second = 150_000),
        ("refusing", |peer| {
            peer.tamper = Box::new(|request, response| {
                response.take_if(|_| matches!(request, Request::Chunk { .. }));
                true
            });
        }),
        ("lying", |peer| {
            peer.tamper = Box::new(|request, response| {
                if let (Request::Chunk { .. }, Some(bytes)) = (request, response) {
                    *bytes.last_mut().unwrap() ^= 1;
                }
                true
            });
        }),
    ];
    for (fault_name, apply_fault) in faults {
        let mut cluster = start_join(&CHAINS.0, 2_500_000);
        cluster.peers[..PEER_COUNT / 3].iter_mut().for_each(apply_fault);
        let (duration_ms, download_ms) = (finish_join(&mut cluster), get_snapshot_size() / 2500);
        println!("{fault_name}: {duration_ms} ms for a download of {download_ms} ms");
        assert!(duration_ms < download_ms * 3 / 2);
    }
}

#[test]
fn forged_snapshot_is_refused_within_a_few_chunks_and_none_is_stored() {
    let mut cluster = Cluster::new(&CHAINS.0, &[&CHAINS.1]);
    cluster.peers[0].tamper = Box::new(|request, response| {
        if let (Request::Chunk { .. }, Some(bytes)) = (request, response) {
            bytes.fill(0);
        }
        true
    });
    assert_eq!(cluster.run_sync(), [0]);
    assert_eq!((count_requested_chunks(&cluster.peers), &cluster.snapshot_heights[..]), (1, &[][..]));
    cluster.node.store.edit_download(|_| panic!("a forged chunk is stored"));
    assert_eq!(cluster.node.store.list_snapshots().unwrap(), CHAINS.0.store.list_snapshots().unwrap());
}

#[test]
fn holders_that_disconnect_cost_no_timeout() {
    let [baseline_ms, duration_ms] = [0, PEER_COUNT - 2].map(|departure_count| {
        let mut cluster = start_join(&CHAINS.0, 12_500_000);
        cluster.run_for(1200);
        for index in 0..departure_count {
            cluster.disconnect_peer(index);
        }
        finish_join(&mut cluster)
    });
    assert!(duration_ms < baseline_ms + 500, "{duration_ms} ms, and {baseline_ms} ms without departures");
}

#[test]
fn holders_that_connect_after_the_only_seed_share_the_download() {
    let mut cluster = start_join(&CHAINS.0, 10_000_000);
    cluster.seat_peers(0..1);
    cluster.peers[0].bytes_per_second = 1_250_000;
    cluster.retain_inputs(|input| !matches!(input, SyncInput::PeerConnected(peer) if *peer != get_key(0)));
    cluster.run_for(500);
    (1..PEER_COUNT).for_each(|index| cluster.push_input(SyncInput::PeerConnected(get_key(index))));
    let duration_ms = finish_join(&mut cluster);
    assert!(duration_ms < get_snapshot_size() / 10_000 + 3000, "{duration_ms} ms");
}

#[test]
fn pages_of_a_list_take_no_round_trip_each() {
    let duration_ms = finish_join(&mut start_join(&CHAINS.0, crate::cluster::UNLIMITED_RATE));
    assert!(duration_ms < 850, "{duration_ms} ms");
}

#[test]
fn restarted_node_requests_only_the_missing_and_the_damaged_chunks() {
    let mut cluster = start_join(&CHAINS.0, 12_500_000);
    cluster.run_for(1700);
    let interrupted = cluster.node.clone();
    finish_join(&mut cluster);
    let chunk_count = count_requested_chunks(&cluster.peers);
    let mut stored_count = 0;
    interrupted.store.edit_download(|bytes| {
        stored_count += 1;
        bytes[bytes.len() / 2] ^= u8::from(stored_count % 4 == 0);
        true
    });
    assert!((chunk_count / 3..chunk_count).contains(&stored_count), "{stored_count} of {chunk_count} chunks");
    let mut cluster = start_join(&interrupted, 12_500_000);
    finish_join(&mut cluster);
    assert_eq!(count_requested_chunks(&cluster.peers), chunk_count - stored_count + stored_count / 4);
}

#[test]
fn stored_chunks_are_kept_although_a_peer_with_another_snapshot_connects_first() {
    let node = Chain::with_genesis(|builder| builder.keyless_account_count = 40_000);
    let mut chain = node.clone();
    chain.extend_to(SNAPSHOT_HEIGHT);
    let holder = chain.prune_blocks(SNAPSHOT_HEIGHT);
    chain.extend_to(2 * SNAPSHOT_HEIGHT);
    let mut cluster = Cluster::new(&node, &[&holder]);
    cluster.start_sync();
    cluster.run_until(|cluster| count_requested_chunks(&cluster.peers) > 3);

    let mut cluster = Cluster::new(&cluster.node, &[&chain.prune_blocks(2 * SNAPSHOT_HEIGHT), &holder]);
    cluster.push_input(SyncInput::PeerDisconnected(get_key(1)));
    cluster.push_input(SyncInput::Start { peers: Vec::new(), target_height: chain.get_tip().height });
    cluster.run_for(1500);
    cluster.push_input(SyncInput::PeerConnected(get_key(1)));
    cluster.run_until(|cluster| !cluster.snapshot_heights.is_empty());
    assert_eq!((&cluster.snapshot_heights[..], count_requested_chunks(&cluster.peers)), (&[SNAPSHOT_HEIGHT][..], 2));
}

#[test]
fn validator_ignores_a_newer_snapshot_that_only_a_minority_of_seats_offers() {
    let (node, mut chain) = build_chains(&[30]);
    let common = chain.prune_blocks(30);
    chain.extend_to(900);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(900), &common, &common]);
    cluster.seat_peers(0..3);
    cluster.start_sync();
    cluster.run_until(|cluster| !cluster.snapshot_heights.is_empty());
    assert_eq!((&cluster.snapshot_heights[..], count_requested_chunks(&cluster.peers[..1])), (&[30][..], 0));
}
