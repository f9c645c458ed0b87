//! Nodes whose state is older than the trusting period, and chains that retired keys have signed.

use std::sync::LazyLock;

use tilbury_sync::{ChainSync, Request, SyncConfig, SyncInput, SyncMessage, SyncStore, Trust};
use tilbury_types::{Height, Term, Time, encode};

use crate::catch_up::build_chains;
use crate::chain::{Chain, TRUSTED_SLOT_COUNT};
use crate::cluster::{Cluster, build_config, get_key};

const OLD_HEIGHT: u64 = 5;
const TRUE_HEIGHT: u64 = TRUSTED_SLOT_COUNT + 100;

struct Chains {
    new_node: Chain,
    /// A node that stopped at [`OLD_HEIGHT`].
    old_node: Chain,
    true_chain: Chain,
    /// It forks after [`OLD_HEIGHT`], and is as long as the true chain.
    false_chain: Chain,
}

static CHAINS: LazyLock<Chains> = LazyLock::new(|| {
    let (new_node, old_node) = build_chains(&[OLD_HEIGHT]);
    let [true_chain, false_chain] = [0, 1].map(|slot_count| {
        let mut chain = old_node.clone();
        chain.proof_interval = 100;
        chain.skip_slots(slot_count);
        [TRUE_HEIGHT - 20, TRUE_HEIGHT].into_iter().for_each(|height| chain.extend_to(height));
        chain
    });
    Chains { new_node, old_node, true_chain, false_chain }
});

fn build_anchored_cluster(node: &Chain, peers: &[&Chain], trusted_height: u64) -> Cluster {
    let config = build_config(node, Some(CHAINS.true_chain.get_id(trusted_height)));
    Cluster::with_sync(node, peers, |time| ChainSync::new(config, node.get_tip(), time))
}

fn assert_stores_nothing(cluster: &Cluster) {
    let (store, height, term) = (&cluster.node.store, Height(u64::from(u16::MAX)), Term(1000));
    assert_eq!(store.find_header_gap(height).unwrap(), Some(Height(OLD_HEIGHT + 1)..=height));
    assert_eq!(store.find_term_gap(term).unwrap(), Some(Term(0)..=term));
}

fn assert_serves_nothing(cluster: &mut Cluster) {
    let payload = encode(&SyncMessage::Request { id: 7, request: Request::Inventory }).into();
    cluster.push_input(SyncInput::Received(get_key(0), payload));
    cluster.run_for(100);
    assert_eq!(cluster.answers, [SyncMessage::Unavailable { id: 7 }]);
    assert!(!cluster.sync.is_consensus_allowed());
}

#[test]
fn new_node_of_an_old_chain_waits_for_its_operator() {
    let mut short_chain = CHAINS.new_node.clone();
    short_chain.skip_slots(TRUE_HEIGHT);
    short_chain.extend_to(30);
    let mut cluster = Cluster::new(&CHAINS.new_node, &[&short_chain, &CHAINS.true_chain]);
    cluster.run_sync();
    cluster.run_for(10_000);
    assert_eq!((cluster.sync.get_trust(), cluster.sync.needs_trusted_block()), (Trust::Expired, true));
    assert!(cluster.peers.iter().all(|peer| peer.requests.is_empty()));
    assert_serves_nothing(&mut cluster);
}

#[test]
fn old_node_follows_no_chain_that_has_run_for_a_trusting_period() {
    for target_height in [TRUE_HEIGHT, 100].map(Height) {
        let mut cluster = Cluster::new(&CHAINS.old_node, &[&CHAINS.false_chain, &CHAINS.true_chain]);
        cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height });
        assert_eq!((cluster.wait_for_end(), cluster.sync.needs_trusted_block()), (vec![0], true));
        assert_stores_nothing(&cluster);
    }
}

/// Retired keys can sign exactly such a chain, so a node cannot resume without its operator.
#[test]
fn node_of_a_halted_chain_resumes_only_after_its_operator_has_confirmed_a_block() {
    let (node, mut chain) = (&CHAINS.old_node, CHAINS.old_node.clone());
    chain.extend_to(OLD_HEIGHT + 7);
    chain.skip_slots(10 * TRUSTED_SLOT_COUNT);
    chain.extend_to(OLD_HEIGHT + 30);
    for first_height in [1, OLD_HEIGHT + 30] {
        let peer = chain.prune_blocks(first_height);
        let mut cluster = Cluster::new(node, &[&peer]);
        assert_eq!((cluster.run_sync(), cluster.sync.get_trust()), (vec![0], Trust::Expired));
        assert_stores_nothing(&cluster);
        assert_serves_nothing(&mut cluster);

        for height in [OLD_HEIGHT, OLD_HEIGHT + 7] {
            let mut config = build_config(node, Some(chain.get_id(height)));
            let mut cluster = Cluster::with_sync(node, &[&peer], |time| ChainSync::new(config, node.get_tip(), time));
            cluster.run_sync();
            assert!(cluster.node.get_tip().height.0 <= height && cluster.sync.get_trust() == Trust::Expired);

            config.trust_times.confirmation_time_ms = Some(chain.get_time_ms());
            let mut cluster = Cluster::with_sync(node, &[&peer], |time| ChainSync::new(config, node.get_tip(), time));
            // Consensus asks for a sync only after the node has reached the trusted block, and only if it is behind.
            cluster.run_until(|cluster| cluster.sync.is_consensus_allowed());
            let failed_peers = if cluster.node.get_tip() == chain.get_tip() { vec![] } else { cluster.run_sync() };
            assert_eq!((failed_peers, cluster.sync.get_trust()), (vec![], Trust::Current));
            cluster.assert_equals_chain(&chain);
        }
    }
}

#[test]
fn corrected_clock_ends_the_expiry() {
    let node = &CHAINS.new_node;
    let build_time = |slot_clock_ms| Time { monotonic_us: 0, slot_clock_ms };
    let mut sync =
        ChainSync::new(build_config(node, None), node.get_tip(), build_time(CHAINS.true_chain.get_time_ms()));
    assert!(sync.needs_trusted_block());
    sync.set_time(build_time(node.get_time_ms()));
    assert!(!sync.needs_trusted_block() && sync.is_consensus_allowed());
}

#[test]
fn archive_that_cannot_catch_up_verifies_that_it_is_behind() {
    let (node, mut chain) = (&CHAINS.old_node, CHAINS.old_node.clone());
    let root_height = node.genesis.parameters.get_root_height(Term(2));
    chain.extend_to(root_height.0 + 5);
    let config = SyncConfig { is_archive: true, ..build_config(node, None) };
    let peer = chain.prune_blocks(root_height.0 + 5);
    let mut cluster = Cluster::with_sync(node, &[&peer], |time| ChainSync::new(config, node.get_tip(), time));
    cluster.run_sync();
    assert_eq!((cluster.sync.get_proven_height(), cluster.imported_block_count), (root_height, 0));
}

#[test]
fn anchored_node_stores_nothing_of_a_false_chain() {
    // Its peers offer blocks in the first case, and a snapshot in the second.
    for trusted_height in [100, TRUE_HEIGHT - 10] {
        let mut false_chain = CHAINS.old_node.clone();
        false_chain.skip_slots(1);
        false_chain.extend_to(120);
        let peer = if trusted_height == 100 { &false_chain } else { &CHAINS.false_chain };
        let mut cluster = build_anchored_cluster(&CHAINS.old_node, &[peer], trusted_height);
        cluster.run_for(1500);
        assert!(
            cluster.peers[0].requests.iter().any(|it| matches!(it, Request::Range { .. } | Request::Headers { .. }))
        );
        assert_stores_nothing(&cluster);
        assert_serves_nothing(&mut cluster);
    }
}

#[test]
fn anchored_node_reaches_the_true_chain_although_it_hears_the_false_one_first() {
    let true_peer = CHAINS.true_chain.prune_blocks(TRUE_HEIGHT - 20);
    for (node, trusted_height) in [(&CHAINS.new_node, TRUE_HEIGHT - 500), (&CHAINS.old_node, TRUE_HEIGHT)] {
        let mut cluster = build_anchored_cluster(node, &[&CHAINS.false_chain, &true_peer], trusted_height);
        cluster.run_until(|cluster| cluster.sync.is_consensus_allowed());
        cluster.assert_equals_chain(&CHAINS.true_chain);
        let count_signatures = |term| cluster.node.store.read_term(Term(term)).unwrap().unwrap().signatures.len();
        assert_eq!([5, 50].map(count_signatures), [0, 1], "only signatures within the trusting period are kept");
    }
}

#[test]
fn trusted_block_that_has_expired_is_reported() {
    let mut cluster = build_anchored_cluster(&CHAINS.new_node, &[&CHAINS.true_chain], 50);
    cluster.run_for(1000);
    assert_eq!((cluster.sync.needs_trusted_block(), cluster.imported_block_count), (true, 0));
}
