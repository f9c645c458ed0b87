//! Snapshots that would delete blocks which the node must keep.

use tilbury_sync::{ChainSync, Request, SyncConfig, SyncInput, SyncStore};
use tilbury_types::{Height, Term};

use crate::catch_up::build_chains;
use crate::chain::Chain;
use crate::cluster::{Cluster, build_config};

const SNAPSHOT_HEIGHT: u64 = 60;

/// Returns a chain at height 19, a continuation to height 20, and another one that retains only its snapshot. The same
/// set signs both.
fn build_forks() -> [Chain; 3] {
    let (_, prefix) = build_chains(&[19]);
    let (mut short_fork, mut long_fork) = (prefix.clone(), prefix.clone());
    short_fork.extend_to(20);
    long_fork.skip_slots(1);
    long_fork.extend_to(SNAPSHOT_HEIGHT);
    [prefix, short_fork, long_fork.prune_blocks(SNAPSHOT_HEIGHT)]
}

fn assert_stores_nothing_above(cluster: &Cluster, height: u64) {
    let gap = cluster.node.store.find_header_gap(Height(SNAPSHOT_HEIGHT)).unwrap();
    assert_eq!((gap, cluster.imported_block_count), (Some(Height(height + 1)..=Height(SNAPSHOT_HEIGHT)), 0));
}

#[test]
fn snapshot_of_another_fork_is_refused() {
    let [_, node, long_fork] = build_forks();
    let mut cluster = Cluster::new(&node, &[&long_fork]);
    assert_eq!(cluster.run_sync(), [0]);
    assert_stores_nothing_above(&cluster, 20);
}

#[test]
fn trusted_block_of_another_fork_deletes_no_block() {
    let [_, node, long_fork] = build_forks();
    let config = build_config(&node, Some(long_fork.get_id(50)));
    let mut cluster = Cluster::with_sync(&node, &[&long_fork], |time| ChainSync::new(config, node.get_tip(), time));
    cluster.run_for(3000);
    assert!(cluster.peers[0].requests.iter().any(|request| matches!(request, Request::Headers { .. })));
    assert_stores_nothing_above(&cluster, 20);
}

#[test]
fn snapshot_is_refused_if_another_fork_becomes_final_during_its_download() {
    let [node, short_fork, long_fork] = build_forks();
    let mut cluster = Cluster::new(&node, &[&long_fork]);
    cluster.start_sync();
    cluster.run_until(|cluster| matches!(cluster.peers[0].requests.last(), Some(Request::Chunk { .. })));
    cluster.push_input(SyncInput::Finalized(Box::new(short_fork.get_tip().clone())));
    cluster.wait_for_end();
    assert_eq!(cluster.snapshot_heights, []);
}

#[test]
fn snapshot_is_refused_while_its_ancestry_is_withheld() {
    let [_, node, long_fork] = build_forks();
    let mut cluster = Cluster::new(&node, &[&long_fork]);
    cluster.peers[0].tamper = Box::new(|request, response| {
        response.take_if(|_| matches!(request, Request::Headers { first_height: Height(20), .. }));
        true
    });
    assert_eq!(cluster.run_sync(), [0]);
    assert_stores_nothing_above(&cluster, 20);
}

#[test]
fn archive_without_a_ledger_takes_only_a_snapshot_within_its_log() {
    let (_, node) = build_chains(&[10, 20]);
    let mut chain = node.clone();
    chain.extend_to(SNAPSHOT_HEIGHT);
    let config = SyncConfig { is_archive: true, ..build_config(&node, None) };
    for (first_height, expected_height) in [(SNAPSHOT_HEIGHT, None), (20, Some(20))] {
        let create_sync = |time| ChainSync::without_ledger(config, node.get_tip(), Height(1), time);
        let mut cluster = Cluster::with_sync(&node, &[&chain.prune_blocks(first_height)], create_sync);
        cluster.run_until(|cluster| cluster.imported_block_count > 0 || cluster.get_elapsed_ms() > 10_000);
        assert_eq!(cluster.snapshot_heights.pop(), expected_height);
    }
}

#[test]
fn handoff_is_stored_although_an_interrupted_download_has_stored_its_set() {
    let (node, chain) = build_chains(&[30]);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(30)]);
    cluster.start_sync();
    cluster.run_until(|cluster| matches!(cluster.peers[0].requests.last(), Some(Request::Chunk { .. })));
    let has_handoff = |node: &Chain| node.store.read_election(Term(3)).unwrap().unwrap().handoff.is_some();
    assert!(!has_handoff(&cluster.node));
    let mut cluster = Cluster::new(&cluster.node, &[&chain]);
    assert_eq!((cluster.run_sync(), cluster.imported_block_count), (vec![], 30));
    assert!(has_handoff(&cluster.node));
}
