//! Joining a chain that is older than the history which its nodes keep.

use std::sync::LazyLock;

use tilbury_sync::{ChainSync, HistoryRetention, Request, SyncConfig, SyncInput, SyncStore};
use tilbury_types::{Height, Term};

use crate::chain::{Chain, EPOCH_LENGTH, TRUSTED_SLOT_COUNT};
use crate::cluster::{Cluster, build_config, get_key};

const HEIGHTS: [u64; 2] = [2 * TRUSTED_SLOT_COUNT, 6 * TRUSTED_SLOT_COUNT];

/// One chain at each of [`HEIGHTS`], with only its last block.
static CHAINS: LazyLock<[Chain; 2]> = LazyLock::new(|| {
    let mut chain = Chain::new();
    chain.proof_interval = 100;
    HEIGHTS.map(|height| {
        chain.extend_to(height);
        chain.prune_blocks(height)
    })
});

fn get_first_height(chain: &Chain) -> Height {
    HistoryRetention::Recent.get_first_height(&chain.genesis.parameters, chain.get_tip().height)
}

/// Returns `chain` as a validator stores it.
fn prune_history(chain: &Chain) -> Chain {
    let (pruned, first_height) = (chain.clone(), get_first_height(chain));
    pruned.store.retain_history(first_height.., Term(first_height.0 / EPOCH_LENGTH)..);
    pruned
}

/// Runs a new node, whose trusted block is `age` blocks old, until it has the tip of its first peer.
fn join_chain(peers: &[&Chain], age: u64, replay_window_ms: u64) -> Cluster {
    let (node, tip) = (Chain::new(), peers[0].get_tip());
    let config = SyncConfig { replay_window_ms, ..build_config(&node, Some(peers[0].get_id(tip.height.0 - age))) };
    let mut cluster = Cluster::with_sync(&node, peers, |time| ChainSync::new(config, node.get_tip(), time));
    cluster.run_until(|cluster| cluster.node.get_tip() == tip);
    cluster
}

#[test]
fn download_before_a_node_has_caught_up_does_not_depend_on_the_age_of_the_chain() {
    for age in [0, 100] {
        let [young, old] = CHAINS.each_ref().map(|chain| {
            let cluster = join_chain(&[&prune_history(chain)], age, 0);
            let snapshot_size = chain.store.get_snapshot_size(chain.get_tip().height).unwrap().unwrap();
            let other_requests = cluster.peers[0].requests.iter().filter(|it| !matches!(it, Request::Chunk { .. }));
            (other_requests.count(), cluster.peers[0].sent_size - snapshot_size, cluster.peers[0].requests.len())
        });
        assert_eq!(young.0, old.0);
        // The states have 51 and 148 kB, and only the smaller one fits into its head chunk.
        assert_eq!((young.2 - young.0, old.2 - old.0), (1, 2), "the numbers of chunk requests");
        assert!(old.1 < young.1 + 1000 && old.1 < 30_000, "{young:?} and {old:?}");
    }
}

#[test]
fn handoffs_from_an_old_state_span_several_pages_and_are_not_stored() {
    // A page ends with a handoff that proves either the election block or the root.
    for proof_interval in [EPOCH_LENGTH, 1000] {
        let node = Chain::with_genesis(|builder| {
            builder.parameters.trusting_period_ms *= 10;
            builder.parameters.unbonding_period_ms *= 10;
        });
        let mut chain = Chain { proof_interval, ..node.clone() };
        chain.extend_to(600 * EPOCH_LENGTH);
        let mut cluster = Cluster::new(&node, &[&chain]);
        assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
        let requests = &cluster.peers[0].requests;
        assert_eq!(requests.iter().filter(|request| matches!(request, Request::Handoffs { .. })).count(), 3);
        assert_eq!(cluster.node.store.find_term_gap(Term(598)).unwrap(), Some(Term(0)..=Term(598)));
    }
}

#[test]
fn validator_backfills_the_recent_history_and_serves_the_next_node() {
    let chain = prune_history(&CHAINS[1]);
    let mut cluster = join_chain(&[&chain], 0, 0);
    cluster.run_until(|cluster| cluster.sync.is_history_complete());
    let gap = cluster.node.store.find_header_gap(chain.get_tip().height).unwrap().unwrap();
    assert_eq!((gap.start().0, gap.end().next()), (1, get_first_height(&chain)));
    join_chain(&[&cluster.node], TRUSTED_SLOT_COUNT - 1, 0);
}

#[test]
fn gateway_backfills_every_header_once_a_holder_connects() {
    let (chain, pruned) = (&CHAINS[1], prune_history(&CHAINS[1]));
    let mut cluster = join_chain(&[[&pruned; 20].as_slice(), &[chain]].concat(), 0, 1);
    cluster.push_input(SyncInput::PeerDisconnected(get_key(20)));
    cluster.run_for(20_000);
    let find_gap = |cluster: &Cluster| cluster.node.store.find_header_gap(chain.get_tip().height).unwrap();
    assert_eq!(find_gap(&cluster).unwrap().end().next(), get_first_height(chain));
    assert!(!cluster.sync.is_history_complete());
    cluster.push_input(SyncInput::PeerConnected(get_key(20)));
    cluster.run_for(5000);
    assert_eq!((find_gap(&cluster), cluster.sync.is_history_complete()), (None, true));
    let [proof, expected] =
        [&cluster.node, chain].map(|it| it.store.build_ancestry_proof(Height(7), chain.get_tip().height).unwrap());
    assert!(proof.is_some() && proof == expected);
    assert_eq!(cluster.node.store.read_term(Term(1)).unwrap(), None);
}

#[test]
fn sync_interrupts_a_backfill_which_then_continues() {
    let mut chain = CHAINS[0].clone();
    let mut cluster = join_chain(&[&chain], 0, 0);
    cluster.run_for(500);
    assert!(!cluster.sync.is_history_complete());
    chain.extend_to(HEIGHTS[0] + 2);
    cluster.peers[0].chain = chain.clone();
    let start_ms = cluster.get_elapsed_ms();
    assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], chain.get_tip()));
    assert!(cluster.get_elapsed_ms() < start_ms + 300);
    cluster.run_for(10_000);
    assert!(cluster.sync.is_history_complete());
}
