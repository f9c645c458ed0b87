//! The number of serial round trips of a catch-up, and its choice of sources and plans by their measured speed.

use tilbury_sync::{Request, SyncInput};

use crate::catch_up::{build_chains, build_cluster};
use crate::chain::{Chain, EPOCH_LENGTH, SLOT_MS};
use crate::cluster::{Cluster, get_key};

/// Virtual time from a request until its response is verified.
const STEP_MS: u64 = 70;

#[test]
fn each_term_of_blocks_costs_one_round_trip() {
    let (node, chain) = build_chains(&[10 * EPOCH_LENGTH]);
    let mut cluster = Cluster::new(&node, &[&chain; 4]);
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    assert!(cluster.get_elapsed_ms() < 14 * STEP_MS, "{} ms", cluster.get_elapsed_ms());
}

/// They are the refused range, the catalog, the check of its offer and the chunk.
#[test]
fn snapshot_costs_four_round_trips() {
    let (_, node) = build_chains(&[5]);
    let (_, chain) = build_chains(&[5, 60]);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(60); 4]);
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    // The jobs that verify and store the responses in order take two further steps.
    assert!(cluster.get_elapsed_ms() < 7 * STEP_MS, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn gateway_needs_two_round_trips_after_its_wait_for_a_holder() {
    let (node, chain) = build_chains(&[60]);
    let mut cluster = build_cluster(&node, &[&chain.prune_blocks(60); 4], 100, false);
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    assert!(cluster.get_elapsed_ms() < 2000 + 5 * STEP_MS, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn blocks_come_from_the_four_nearest_seats() {
    let (node, chain) = build_chains(&[40]);
    let mut cluster = Cluster::new(&node, &[&chain; 20]);
    cluster.sync.set_seated_peers((2..20).map(|index| (get_key(index), Some(100_000 - 1000 * index as u64))));
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    assert_eq!(Vec::from_iter((0..20).filter(|index| !cluster.peers[*index].requests.is_empty())), [16, 17, 18, 19]);
}

/// Returns a new node, and its chain with a snapshot of about 10 MB at `height`.
fn build_large_state(height: u64) -> (Chain, Chain) {
    let node = Chain::with_genesis(|builder| builder.keyless_account_count = 200_000);
    let mut chain = Chain { proof_interval: 100, ..node.clone() };
    chain.extend_to(height);
    (node, chain)
}

#[test]
fn blocks_follow_a_snapshot_whose_download_lasts_over_500_slots() {
    let (node, mut chain) = build_large_state(600);
    let mut cluster = Cluster::new(&node, &[&chain]);
    cluster.bytes_per_second = 25_000;
    cluster.start_sync();
    cluster.run_for(510 * SLOT_MS);
    assert_eq!(cluster.snapshot_heights, []);
    chain.extend_to(1110);
    cluster.peers[0].chain = chain.clone();
    assert_eq!((cluster.wait_for_end(), cluster.node.get_tip()), (vec![], chain.get_tip()));

    // The next sync prices a snapshot at the measured rate.
    chain.extend_to(1700);
    cluster.peers[0].chain = chain.clone();
    cluster.advance_clock(590 * SLOT_MS);
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    assert_eq!(cluster.snapshot_heights, [600]);
}

#[test]
fn validator_replaces_large_blocks_by_a_small_snapshot_and_a_gateway_does_not() {
    let (node, mut chain) = build_chains(&[]);
    (0..40).for_each(|_| chain.append_large_block(1));
    // The replay window of the transactions ends, so the snapshot does not hold them.
    chain.skip_slots(450);
    chain.extend_to(42);
    for (replay_block_count, expected_heights) in [(0, vec![42]), (1000, vec![])] {
        let mut cluster = build_cluster(&node, &[&chain; 20], replay_block_count, false);
        cluster.bytes_per_second = 625_000;
        cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height: chain.get_tip().height });
        cluster.wait_for_end();
        assert!(matches!(cluster.peers[0].requests[0], Request::Range { .. }));
        assert_eq!((&cluster.snapshot_heights, cluster.node.get_tip()), (&expected_heights, chain.get_tip()));
    }
}
