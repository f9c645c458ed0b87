//! Catching up with honest peers.

use tilbury_sync::{Catalog, ChainSync, Request, SyncConfig, SyncInput, SyncStore};
use tilbury_types::{Height, Term, encode};

use crate::chain::{Chain, EPOCH_LENGTH, SLOT_MS};
use crate::cluster::{Cluster, UNLIMITED_RATE, build_config, get_key};

/// Returns a new node, and its chain with a snapshot at each of `snapshot_heights`.
pub(crate) fn build_chains(snapshot_heights: &[u64]) -> (Chain, Chain) {
    let (node, mut chain) = (Chain::new(), Chain::new());
    snapshot_heights.iter().for_each(|height| chain.extend_to(*height));
    (node, chain)
}

#[test]
fn downloads_blocks_across_terms_from_several_peers() {
    let (node, chain) = build_chains(&[100]);
    let mut cluster = Cluster::new(&node, &[&chain, &chain]);
    assert_eq!((cluster.run_sync(), &cluster.snapshot_heights), (vec![], &vec![]));
    cluster.assert_equals_chain(&chain);
    assert!(cluster.peers.iter().all(|peer| peer.requests.len() > 20 && !peer.requests.contains(&Request::Catalog)));
}

#[test]
fn takes_a_snapshot_if_the_blocks_are_pruned_or_many() {
    for (first_height, last_height) in [(40, 60), (1, 600)] {
        let (node, chain) = build_chains(&[last_height - 10, last_height]);
        let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(first_height)]);
        assert_eq!((cluster.run_sync(), &cluster.snapshot_heights), (vec![], &vec![last_height]));
        cluster.assert_equals_chain(&chain);
    }
}

#[test]
fn snapshot_at_any_height_of_an_epoch_yields_every_term() {
    for height in 3 * EPOCH_LENGTH..4 * EPOCH_LENGTH {
        let (node, mut chain) = build_chains(&[height]);
        let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(height)]);
        cluster.run_sync();
        chain.extend_to(6 * EPOCH_LENGTH);
        let mut cluster = Cluster::new(&cluster.node, &[&chain]);
        cluster.run_sync();
        cluster.assert_equals_chain(&chain);
    }
}

#[test]
fn history_of_a_term_spans_several_pages() {
    let node = Chain::with_genesis(|builder| {
        builder.parameters.epoch_length = 9000;
        builder.parameters.trusting_period_ms = 20_000 * SLOT_MS;
        builder.parameters.unbonding_period_ms = 30_000 * SLOT_MS;
    });
    let mut chain = Chain::clone(&node);
    chain.proof_interval = 500;
    chain.extend_to(9100);
    let mut cluster = Cluster::new(&node, &[&chain]);
    assert_eq!((cluster.run_sync(), &cluster.snapshot_heights), (vec![], &vec![9100]));
    cluster.assert_equals_chain(&chain);
}

#[test]
fn join_continues_from_headers_and_terms_of_different_ages() {
    let (node, chain) = build_chains(&[300]);
    for (header_count, term_count) in [(1, 30), (20, 38), (250, 2), (301, 1), (301, 38)] {
        let interrupted = Chain { store: chain.store.clone(), ..node.clone() };
        interrupted.store.prune_blocks(Height(301));
        interrupted.store.retain_history(..Height(header_count), ..Term(term_count));
        let mut cluster = Cluster::new(&interrupted, &[&chain.prune_blocks(300)]);
        assert_eq!(cluster.run_sync(), []);
        cluster.assert_equals_chain(&chain);
    }
}

#[test]
fn node_without_a_ledger_obtains_a_snapshot_by_itself() {
    let (node, chain) = build_chains(&[20]);
    let create_sync = |time| ChainSync::without_ledger(build_config(&node, None), node.get_tip(), Height(1), time);
    let mut cluster = Cluster::with_sync(&node, &[&node, &chain], create_sync);
    cluster.run_until(|cluster| cluster.snapshot_heights == [20]);
    Cluster::new(&cluster.node, &[&chain]).assert_equals_chain(&chain);
}

pub(crate) fn build_cluster(node: &Chain, peers: &[&Chain], replay_block_count: u64, is_archive: bool) -> Cluster {
    let config = SyncConfig { replay_window_ms: replay_block_count * SLOT_MS, is_archive, ..build_config(node, None) };
    Cluster::with_sync(node, peers, |time| ChainSync::new(config, node.get_tip(), time))
}

#[test]
fn new_gateway_executes_only_the_blocks_whose_receipts_it_retains() {
    let (node, chain) = build_chains(&[300, 780, 890, 900]);
    let mut cluster = build_cluster(&node, &[&chain.prune_blocks(890), &chain], 100, false);
    cluster.run_sync();
    assert_eq!((&cluster.snapshot_heights, cluster.imported_block_count), (&vec![780], 121));
    cluster.assert_equals_chain(&chain);
}

#[test]
fn archive_takes_blocks_from_the_only_holder_and_never_a_snapshot() {
    let (_, mut chain) = build_chains(&[5]);
    let node = chain.clone();
    chain.extend_to(600);
    let pruned = chain.prune_blocks(600);
    let mut cluster = build_cluster(&node, &[&pruned, &pruned], 0, true);
    assert_eq!((cluster.run_sync(), cluster.imported_block_count), (vec![0, 1], 0));
    let mut cluster = build_cluster(&node, &[[&pruned; 20].as_slice(), &[&chain]].concat(), 0, true);
    cluster.run_sync();
    assert_eq!((&cluster.snapshot_heights, cluster.imported_block_count), (&vec![], 595));
}

#[test]
fn block_above_every_response_limit_is_downloaded_in_pages() {
    let (node, mut chain) = build_chains(&[1]);
    chain.append_large_block(70);
    let mut cluster = Cluster::new(&node, &[&chain, &chain]);
    assert_eq!(cluster.run_sync(), []);
    cluster.assert_equals_chain(&chain);
    assert!(cluster.peers.iter().map(|peer| peer.sent_size).sum::<u64>() > 16 << 20);
    assert!(cluster.peers.iter().all(|peer| peer.sent_size > 4 << 20), "both peers supply pages");
}

#[test]
fn node_serves_what_it_has_downloaded() {
    let (node, chain) = build_chains(&[50]);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(50)]);
    cluster.run_sync();
    cluster.assert_equals_chain(&chain);
    let mut cluster = Cluster::new(&node, &[&cluster.node]);
    cluster.run_sync();
    cluster.assert_equals_chain(&chain);
    assert_eq!(cluster.node.store.read_term(Term(3)).unwrap(), chain.store.read_term(Term(3)).unwrap());
}

#[test]
fn gateway_does_not_plan_with_a_snapshot_that_was_pruned_while_it_waited_for_peers() {
    let (node, chain) = build_chains(&[40, 50, 60]);
    let mut cluster = build_cluster(&node, &[&chain.prune_blocks(40)], 100, false);
    cluster.start_sync();
    cluster.run_for(1000);
    cluster.peers[0].chain.store.prune_blocks(Height(50));
    assert_eq!((cluster.wait_for_end(), &cluster.snapshot_heights), (vec![], &vec![50]));
}

/// A range takes three round trips, which can exceed a slot. Ranges of one block would then never catch up.
#[test]
fn range_of_large_blocks_contains_several_blocks() {
    let node = Chain::new();
    let mut chain = node.clone();
    (0..6).for_each(|_| chain.append_large_block(25));
    let mut cluster = Cluster::new(&node, &[&chain]);
    cluster.run_sync();
    let requests = cluster.peers[0].requests.iter();
    let range_count = requests.filter(|request| matches!(request, Request::Range { .. })).count();
    assert_eq!(cluster.node.get_tip(), chain.get_tip());
    assert_eq!(range_count, 2);
}

#[test]
fn batches_that_the_mempool_holds_are_not_downloaded() {
    let (node, mut chain) = build_chains(&[1]);
    (0..3).for_each(|_| chain.append_large_block(4));
    let batches = (2..=4).flat_map(|height| chain.store.read_stored_block(Height(height)).unwrap().batches);
    let (missing, held): (Vec<_>, Vec<_>) = batches.enumerate().partition(|(index, _)| [0, 2, 7].contains(index));
    let mut cluster = Cluster::new(&node, &[&chain]);
    cluster.pool.0 = held.into_iter().map(|(_, batch)| batch).collect();
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    let missing_size: usize = missing.iter().map(|(_, batch)| batch.as_bytes().len()).sum();
    let sent_size = cluster.peers[0].sent_size;
    assert!(sent_size < missing_size as u64 + 20_000, "{sent_size} bytes for {missing_size}");
}

#[test]
fn blocks_that_every_peer_prunes_during_their_download_cost_few_round_trips() {
    let (node, chain) = build_chains(&[30]);
    let pruned = chain.prune_blocks(30);
    let mut cluster = Cluster::new(&node, &[&chain; 12]);
    cluster.start_sync();
    cluster.run_until(|cluster| !cluster.peers[0].requests.is_empty());
    cluster.peers.iter_mut().for_each(|peer| peer.chain = pruned.clone());
    cluster.run_until(|cluster| cluster.peers[0].requests.contains(&Request::Catalog));
    // A round trip takes 60 ms. The headers and the catalogs take one each, and asking two peers at a time takes six.
    assert!(cluster.get_elapsed_ms() < 6 * 60, "{} ms", cluster.get_elapsed_ms());
    assert_eq!((cluster.wait_for_end(), &cluster.snapshot_heights), (vec![], &vec![30]));
}

fn count_range_requests(cluster: &Cluster) -> usize {
    let requests = cluster.peers.iter().flat_map(|peer| &peer.requests);
    requests.filter(|request| matches!(request, Request::Range { .. })).count()
}

#[test]
fn blocks_that_their_last_holder_prunes_after_its_catalog_are_requested_from_no_other_peer() {
    let (node, chain) = build_chains(&[30]);
    let pruned = chain.prune_blocks(30);
    let mut cluster = build_cluster(&node, &[[&pruned; 11].as_slice(), &[&chain]].concat(), 100, false);
    cluster.start_sync();
    cluster.run_until(|cluster| cluster.peers[11].sent_size > 0);
    cluster.peers[11].chain = pruned.clone();
    assert_eq!((cluster.wait_for_end(), &cluster.snapshot_heights), (vec![], &vec![30]));
    assert_eq!(count_range_requests(&cluster), 2, "one before the catalogs, and one to the last holder");
}

#[test]
fn gateway_continues_with_the_only_holder_after_its_timeout() {
    let (node, chain) = build_chains(&[60]);
    let mut cluster = build_cluster(&node, &[&chain.prune_blocks(60), &chain], 100, false);
    cluster.start_sync();
    cluster.run_until(|cluster| cluster.imported_block_count > 0);
    cluster.peers[1].tamper = Box::new(|_, _| false);
    cluster.wait_for_end();
    assert_eq!(cluster.snapshot_heights, [0; 0]);
    cluster.peers[1].tamper = Box::new(|_, _| true);
    assert_eq!((cluster.run_sync(), cluster.imported_block_count), (vec![], 60));
}

#[test]
fn gateway_keeps_a_briefly_paused_holder_although_a_new_peer_refuses_its_blocks() {
    let (node, chain) = build_chains(&[60]);
    let pruned = chain.prune_blocks(60);
    let mut cluster = build_cluster(&node, &[&pruned, &chain, &pruned], 100, false);
    cluster.push_input(SyncInput::PeerDisconnected(get_key(2)));
    cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height: Height(60) });
    cluster.run_until(|cluster| cluster.imported_block_count > 0);
    cluster.peers[1].bytes_per_second = 0;
    cluster.push_input(SyncInput::PeerConnected(get_key(2)));
    cluster.run_for(5000);
    cluster.peers[1].bytes_per_second = UNLIMITED_RATE;
    cluster.wait_for_end();
    assert_eq!(cluster.snapshot_heights, [0; 0]);
}

/// A paused holder and a lost one are both silent, and a gateway that waited for a lost one would serve nothing.
/// The tests in `skipped_history.rs` show that it loses nothing if another gateway has those receipts, or if it can
/// execute the blocks on a second ledger.
#[test]
#[should_panic(expected = "known issue: the gateway skips blocks")]
fn known_issue_gateway_skips_the_blocks_of_a_silent_holder() {
    let (node, chain) = build_chains(&[60]);
    let mut cluster = build_cluster(&node, &[&chain.prune_blocks(60), &chain], 100, false);
    cluster.peers[1].bytes_per_second = 0;
    cluster.start_sync();
    cluster.run_for(5000);
    cluster.peers[1].bytes_per_second = UNLIMITED_RATE;
    cluster.wait_for_end();
    assert_eq!(cluster.node.get_tip(), chain.get_tip());
    assert!(matches!(cluster.snapshot_heights[..], [] | [60]));
    assert!(cluster.snapshot_heights.is_empty(), "known issue: the gateway skips blocks");
}

#[test]
fn majority_of_false_heights_does_not_make_a_gateway_skip_blocks() {
    let (node, chain) = build_chains(&[400]);
    let mut cluster = build_cluster(&node, &[&chain; 3], 1000, false);
    for peer in &mut cluster.peers[1..] {
        peer.tamper = Box::new(|request, response| {
            let (first_height, finalized_height) = (Height(1_000_000), Height(1_000_000));
            let catalog = Catalog { first_height, finalized_height, offers: Vec::new() };
            *response = (*request == Request::Catalog).then(|| encode(&catalog));
            true
        });
    }
    cluster.push_input(SyncInput::Start { peers: Vec::new(), target_height: Height(400) });
    cluster.wait_for_end();
    assert_eq!((&cluster.snapshot_heights, cluster.imported_block_count), (&vec![], 400));
}
