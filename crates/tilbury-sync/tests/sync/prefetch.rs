//! Downloading the missed blocks while the ledger loads.

use tilbury_sync::{ChainSync, PrefetchedBlocks, Request, SyncStore};
use tilbury_types::{Height, MAX_FINALITY_LAG, Time};

use crate::catch_up::build_chains;
use crate::chain::{Chain, EPOCH_LENGTH, SLOT_MS};
use crate::cluster::{Cluster, build_config};

fn start_loading(node: &Chain, peers: &[&Chain]) -> Cluster {
    Cluster::with_sync(node, peers, |time| {
        ChainSync::for_loading_ledger(build_config(node, None), node.get_tip(), time)
    })
}

/// Ends the load of `cluster`, whose node must have imported nothing.
fn take_prefetched(cluster: Cluster) -> PrefetchedBlocks {
    assert_eq!((cluster.imported_block_count, cluster.snapshot_heights.len()), (0, 0));
    cluster.sync.into_prefetched()
}

fn finish_loading(node: &Chain, peers: &[&Chain], prefetched: PrefetchedBlocks) -> Cluster {
    let create_sync = |time: Time| ChainSync::new(build_config(node, None), node.get_tip(), time);
    Cluster::with_sync(node, peers, |time| create_sync(time).with_prefetched(prefetched))
}

fn list_requested_bodies(cluster: &Cluster) -> Vec<u64> {
    let requests = cluster.peers.iter().flat_map(|peer| &peer.requests);
    let get_height =
        |request: &Request| if let Request::Batches { height, .. } = request { Some(height.0) } else { None };
    requests.filter_map(get_height).collect()
}

#[test]
fn prefetch_follows_a_growing_chain_across_terms_and_no_block_is_downloaded_twice() {
    for loaded_height in 4 * EPOCH_LENGTH..5 * EPOCH_LENGTH {
        let (_, node) = build_chains(&[5]);
        let mut chain = node.clone();
        chain.extend_to(2 * EPOCH_LENGTH);
        let mut cluster = start_loading(&node, &[&chain, &chain]);
        for height in 2 * EPOCH_LENGTH + 1..=loaded_height {
            cluster.run_for(SLOT_MS);
            chain.extend_to(height);
            cluster.peers.iter_mut().for_each(|peer| peer.chain = chain.clone());
        }
        cluster.run_for(10 * SLOT_MS);
        let prefetched = take_prefetched(cluster);
        assert_eq!(prefetched.count_blocks() as u64, loaded_height - 5);

        chain.extend_to(loaded_height + 20);
        let mut cluster = finish_loading(&node, &[&chain, &chain], prefetched);
        // The blocks that the clock allows to be unfinalized are left to consensus.
        cluster.run_until(|cluster| cluster.node.get_tip().height.0 + MAX_FINALITY_LAG >= chain.get_tip().height.0);
        assert_eq!(cluster.failed_peers, None, "consensus has asked for no sync");
        cluster.run_sync();
        assert!(list_requested_bodies(&cluster).iter().all(|height| *height > loaded_height));
        cluster.assert_equals_chain(&chain);
    }
}

#[test]
fn prefetch_passes_over_the_nearest_peers_that_have_restarted_too() {
    let (_, node) = build_chains(&[5]);
    let mut chain = node.clone();
    chain.extend_to(40);
    let mut cluster = start_loading(&node, &[[&node; 13].as_slice(), &[&chain]].concat());
    cluster.seat_peers(0..14);
    cluster.run_for(5000);
    assert_eq!(take_prefetched(cluster).count_blocks(), 35);
}

#[test]
fn prefetch_takes_no_block_of_a_fork_and_no_snapshot() {
    let (_, node) = build_chains(&[5]);
    let (mut fork, mut chain) = (Chain::new(), node.clone());
    fork.skip_slots(1);
    fork.extend_to(40);
    chain.extend_to(40);
    let mut cluster = start_loading(&node, &[&fork, &chain.prune_blocks(40)]);
    cluster.run_for(20_000);
    assert!(cluster.peers.iter().all(|peer| !peer.requests.is_empty() && !peer.requests.contains(&Request::Catalog)));
    assert_eq!(take_prefetched(cluster).count_blocks(), 0);
}

#[test]
fn node_that_needs_a_snapshot_prefetches_nothing() {
    let (node, chain) = build_chains(&[600]);
    let mut cluster = start_loading(&node, &[&chain]);
    cluster.run_for(5000);
    assert_eq!(cluster.peers[0].requests, []);
}

#[test]
fn prefetched_blocks_are_dropped_if_the_ledger_has_another_tip() {
    let (node, chain) = build_chains(&[40]);
    let (_, later_node) = build_chains(&[5]);
    let mut cluster = start_loading(&later_node, &[&chain]);
    cluster.run_for(5000);
    let prefetched = take_prefetched(cluster);
    assert_eq!(prefetched.count_blocks(), 35);
    let mut cluster = finish_loading(&node, &[&chain], prefetched);
    cluster.run_sync();
    assert_eq!(cluster.node.store.get_retained_range(), Some(Height(1)..=Height(40)));
}
