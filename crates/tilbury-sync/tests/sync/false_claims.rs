//! Peers whose catalogs or lists are false, and who serve slowly or not at all.

use std::ops::Range;

use tilbury_sync::{Catalog, ChainSync, Request, SnapshotOffer, SyncInput, SyncStore};
use tilbury_types::{BlsPublicKey, BlsSignature, HandoffProof, Height, Seat, Term, decode, encode};

use crate::catch_up::{build_chains, build_cluster};
use crate::chain::Chain;
use crate::cluster::{Cluster, Peer, build_config, get_key};

/// The replay windows, in blocks, of a validator and of a gateway.
const REPLAY_BLOCK_COUNTS: [u64; 2] = [0, 1000];
const FALSE_PEER_COUNT: usize = 100;
const HONEST_PEERS: Range<usize> = FALSE_PEER_COUNT..FALSE_PEER_COUNT + 3;

fn build_catalog(first_height: u64, finalized_height: u64, offers: &[SnapshotOffer]) -> Catalog {
    Catalog { first_height: Height(first_height), finalized_height: Height(finalized_height), offers: offers.to_vec() }
}

/// Returns an offer at `height`, with the certificate of the block of `chain` at `proven_height`.
fn build_offer(chain: &Chain, proven_height: u64, height: u64) -> SnapshotOffer {
    let mut proof = chain.store.read_proof(Height(proven_height)).unwrap().unwrap();
    proof.header.height = Height(height);
    SnapshotOffer { proof, size: 1 }
}

/// Returns a catalog with a valid offer at height 4, the lowest at which a new node takes a snapshot.
fn build_lowest_catalog(chain: &Chain) -> Catalog {
    let mut offer = build_offer(chain, 6, 6);
    offer.proof.ancestor = Some(Box::new(chain.store.build_ancestry_proof(Height(4), Height(6)).unwrap().unwrap()));
    build_catalog(4, 45, &[offer])
}

/// Makes `peer` send `catalog`, and refuse every other request just before its timeout.
fn set_false_claims(peer: &mut Peer, catalog: Catalog) {
    peer.refusal_delay_us = 3_500_000;
    peer.tamper = Box::new(move |request, response| {
        *response = (*request == Request::Catalog).then(|| encode(&catalog));
        true
    });
}

/// Repeats the sync, as consensus does, until the node has the tip of `chain`.
fn catch_up_with(cluster: &mut Cluster, chain: &Chain) {
    while cluster.node.get_tip() != chain.get_tip() {
        let peers = (0..cluster.peers.len().min(8)).map(get_key).collect();
        cluster.push_input(SyncInput::Start { peers, target_height: chain.get_tip().height });
        cluster.run_until(|cluster| cluster.failed_peers.is_some() || cluster.node.get_tip() == chain.get_tip());
        cluster.failed_peers = None;
    }
}

#[test]
fn hundred_false_claims_with_slow_refusals_cost_at_most_one_timeout() {
    let (node, chain) = build_chains(&[45]);
    let pruned = chain.prune_blocks(45);
    let catalogs = [
        build_catalog(1, 45, &[]),
        build_catalog(4, 45, &[]),
        build_lowest_catalog(&chain),
        build_catalog(6, 45, &[build_offer(&chain, 6, 6)]),
        build_catalog(4, 45, &[build_offer(&chain, 45, 4)]),
    ];
    for catalog in catalogs {
        // A gateway waits 2.5 s for a holder of its blocks. A node that knows no seat first asks the false peers.
        for (replay_block_count, seats, max_duration_ms) in
            [(0, HONEST_PEERS, 1000), (1000, HONEST_PEERS, 3000), (0, 0..0, 4500), (1000, 0..0, 5500)]
        {
            let mut cluster = build_cluster(&node, &[&pruned; HONEST_PEERS.end], replay_block_count, false);
            cluster.seat_peers(seats.clone());
            for peer in &mut cluster.peers[..FALSE_PEER_COUNT] {
                set_false_claims(peer, catalog.clone());
            }
            catch_up_with(&mut cluster, &chain);
            let duration_ms = cluster.get_elapsed_ms();
            assert!(
                duration_ms < max_duration_ms,
                "{duration_ms} ms for blocks from {}, {replay_block_count}, {seats:?}",
                catalog.first_height
            );
        }
    }
}

#[test]
fn node_without_a_ledger_takes_the_offer_of_a_seat_before_false_ones() {
    let (node, chain) = build_chains(&[45]);
    let create_sync = |time| ChainSync::without_ledger(build_config(&node, None), node.get_tip(), Height(1), time);
    let mut cluster = Cluster::with_sync(&node, &[&chain; HONEST_PEERS.end], create_sync);
    cluster.seat_peers(HONEST_PEERS);
    for peer in &mut cluster.peers[..FALSE_PEER_COUNT] {
        set_false_claims(peer, build_catalog(1000, 1000, &[build_offer(&chain, 45, 1000)]));
    }
    cluster.run_until(|cluster| cluster.imported_block_count > 0 || cluster.get_elapsed_ms() >= 1000);
    assert_eq!(cluster.snapshot_heights, [45]);
}

#[test]
fn gateway_finds_the_only_holder_among_false_claimants() {
    let (node, chain) = build_chains(&[45]);
    let pruned = chain.prune_blocks(45);
    let mut cluster = build_cluster(&node, &[[&pruned; HONEST_PEERS.end].as_slice(), &[&chain]].concat(), 1000, false);
    cluster.seat_peers(HONEST_PEERS);
    for peer in &mut cluster.peers[..FALSE_PEER_COUNT] {
        set_false_claims(peer, build_catalog(1, 45, &[]));
    }
    catch_up_with(&mut cluster, &chain);
    assert_eq!(cluster.imported_block_count, 45);
    assert!(cluster.get_elapsed_ms() < 2000, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn withheld_costlier_snapshot_does_not_delay_sampled_blocks() {
    let (node, chain) = build_chains(&[45]);
    for replay_block_count in REPLAY_BLOCK_COUNTS {
        let measure_catch_up_ms = |false_catalog: Option<Catalog>| {
            let pruned = chain.prune_blocks(45);
            let mut cluster = build_cluster(&node, &[&pruned, &chain, &pruned], replay_block_count, false);
            cluster.seat_peers(0..2);
            if let Some(catalog) = false_catalog {
                set_false_claims(&mut cluster.peers[2], catalog);
            }
            catch_up_with(&mut cluster, &chain);
            assert_eq!(cluster.imported_block_count, 45);
            cluster.get_elapsed_ms()
        };
        let baseline_ms = measure_catch_up_ms(None);
        for catalog in [build_lowest_catalog(&chain), build_catalog(6, 45, &[build_offer(&chain, 6, 6)])] {
            let duration_ms = measure_catch_up_ms(Some(catalog));
            assert!(
                duration_ms < baseline_ms + 100,
                "{duration_ms} ms with a withheld snapshot, {baseline_ms} ms without"
            );
        }
    }
}

#[test]
fn snapshot_replaces_blocks_whose_holders_send_only_headers() {
    let (node, chain) = build_chains(&[45]);
    for replay_block_count in REPLAY_BLOCK_COUNTS {
        let pruned = chain.prune_blocks(45);
        let mut cluster =
            build_cluster(&node, &[[&chain; 8].as_slice(), &[&pruned]].concat(), replay_block_count, false);
        cluster.seat_peers(8..9);
        for peer in &mut cluster.peers[..8] {
            peer.refusal_delay_us = 3_500_000;
            peer.tamper = Box::new(|request, response| {
                response.take_if(|_| matches!(request, Request::Batches { .. }));
                true
            });
        }
        catch_up_with(&mut cluster, &chain);
        assert!(cluster.get_elapsed_ms() < 20_000, "{} ms", cluster.get_elapsed_ms());
    }
}

/// Returns the number of snapshots that a gateway loads, and the duration in ms of its catch-up, if the only holder of its 400
/// missing blocks sends `bytes_per_second`.
fn catch_up_from_only_holder(bytes_per_second: u64) -> (usize, u64) {
    let (node, chain) = build_chains(&[400]);
    let mut cluster = build_cluster(&node, &[&chain, &chain.prune_blocks(400)], 1000, false);
    cluster.seat_peers(1..2);
    cluster.start_sync();
    cluster.run_until(|cluster| cluster.imported_block_count > 0);
    cluster.peers[0].bytes_per_second = bytes_per_second;
    cluster.wait_for_end();
    catch_up_with(&mut cluster, &chain);
    (cluster.snapshot_heights.len(), cluster.get_elapsed_ms())
}

#[test]
fn only_holder_is_kept_only_while_its_blocks_gain_on_the_chain() {
    // At the lower rate, a block takes 0.93 s, and a slot 0.75 s.
    let results = [1000, 4000].map(catch_up_from_only_holder);
    assert!(matches!(results, [(1, ..=90_000), (0, 60_000..)]), "{results:?}");
}

/// A snapshot would meet P4's limit, but skip receipts that no other gateway may hold.
#[test]
#[should_panic(expected = "known issue: the catch-up takes")]
fn known_issue_slow_only_holder_delays_a_gateway_by_over_60_s() {
    let (_, duration_ms) = catch_up_from_only_holder(4000);
    assert!(duration_ms <= 60_000, "known issue: the catch-up takes {duration_ms} ms");
}

#[test]
fn old_snapshots_of_peers_without_a_seat_are_tried_once() {
    let heights = Vec::from_iter((1..=10).map(|index| 10 * index));
    let (node, chain) = build_chains(&heights);
    let peers = Vec::from_iter(heights.iter().map(|height| chain.prune_blocks(*height)));
    let mut cluster = build_cluster(&node, &Vec::from_iter(&peers), 1000, false);
    cluster.seat_peers(9..10);
    for peer in &mut cluster.peers[..9] {
        peer.tamper = Box::new(|request, response| {
            response.take_if(|_| matches!(request, Request::Range { .. }));
            true
        });
    }
    catch_up_with(&mut cluster, &chain);
    assert_eq!(cluster.snapshot_heights, [10, 100]);
}

#[test]
fn majority_of_low_heights_changes_no_choice_of_a_snapshot() {
    let (node, chain) = build_chains(&[100, 600]);
    for (replay_block_count, first_height, expected_height) in [(0, 1, 600), (1000, 100, 100)] {
        let mut cluster = build_cluster(&node, &[&chain.prune_blocks(first_height); 3], replay_block_count, false);
        cluster.peers[1..].iter_mut().for_each(|peer| set_false_claims(peer, build_catalog(2, 2, &[])));
        catch_up_with(&mut cluster, &chain);
        assert_eq!(cluster.snapshot_heights, [expected_height]);
    }
}

#[test]
fn majority_of_high_heights_after_a_halt_does_not_make_a_gateway_skip_blocks() {
    let (node, mut chain) = build_chains(&[]);
    chain.skip_slots(1500);
    chain.extend_to(400);
    let mut cluster = build_cluster(&node, &[&chain; 3], 1000, false);
    cluster.peers[1..].iter_mut().for_each(|peer| set_false_claims(peer, build_catalog(1900, 1900, &[])));
    catch_up_with(&mut cluster, &chain);
    assert_eq!(cluster.imported_block_count, 400);
}

#[test]
fn checkpoint_signatures_that_two_peers_omit_come_from_a_third() {
    type TermPage = (Vec<Seat>, Vec<HandoffProof>, Vec<Vec<(BlsPublicKey, BlsSignature)>>);
    let (node, chain) = build_chains(&[30]);
    for omitting_indexes in [[0, 1], [0, 2], [1, 2]] {
        let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(30); 3]);
        for index in omitting_indexes {
            cluster.peers[index].tamper = Box::new(|request, response| {
                if let (Request::Terms { .. }, Some(bytes)) = (request, response) {
                    let mut page: TermPage = decode(bytes).unwrap();
                    page.2.iter_mut().for_each(Vec::clear);
                    *bytes = encode(&page);
                }
                true
            });
        }
        cluster.run_sync();
        cluster.assert_equals_chain(&chain);
        let count_signatures = |term| cluster.node.store.read_term(Term(term)).unwrap().unwrap().signatures.len();
        assert_eq!([1, 2].map(count_signatures), [1, 1], "{omitting_indexes:?}");
    }
}
