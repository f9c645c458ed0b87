//! Peers that are silent, slow or lying.

use std::cell::Cell;
use std::mem::discriminant;
use std::rc::Rc;

use tilbury_light::LightClient;
use tilbury_sync::{Catalog, Request, SnapshotOffer, SyncInput, SyncStore};
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::{BlsSignature, Hash, Height, Term, decode, encode};

use crate::catch_up::build_chains;
use crate::chain::Chain;
use crate::cluster::{Cluster, get_key};

#[test]
fn each_silent_peer_costs_one_hedge_delay_in_the_given_order() {
    let (node, chain) = build_chains(&[2]);
    let mut cluster = Cluster::new(&node, &[&chain; 4]);
    cluster.peers[..2].iter_mut().for_each(|peer| peer.tamper = Box::new(|_, _| false));
    cluster.start_sync();
    cluster.run_for(1100);
    assert_eq!(Vec::from_iter(cluster.peers.iter().map(|peer| peer.requests.len())), [1, 1, 1, 0]);
    cluster.wait_for_end();
    assert!(cluster.get_elapsed_ms() < 1300, "{} ms", cluster.get_elapsed_ms());
    cluster.assert_equals_chain(&chain);
}

#[test]
fn false_claim_ends_the_sync_and_fails_its_peer() {
    let (_, chain) = build_chains(&[5]);
    for (is_answering, max_duration_ms) in [(true, 500), (false, 4500)] {
        let mut cluster = Cluster::new(&chain, &[&chain, &chain]);
        cluster.peers[1].tamper = Box::new(move |_, _| is_answering);
        cluster.push_input(SyncInput::Start { peers: vec![get_key(1)], target_height: Height(400) });
        assert_eq!(cluster.wait_for_end(), [1]);
        assert!(cluster.get_elapsed_ms() < max_duration_ms, "{} ms", cluster.get_elapsed_ms());
    }
}

#[test]
fn sole_claimant_that_sends_slowly_is_overtaken_by_other_peers() {
    let (node, mut chain) = build_chains(&[1]);
    (0..4).for_each(|_| chain.append_large_block(8));
    let mut cluster = Cluster::new(&node, &[&chain, &chain]);
    // It is never silent, and would need 400 s.
    cluster.peers[0].bytes_per_second = 20_000;
    cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height: chain.get_tip().height });
    cluster.wait_for_end();
    cluster.assert_equals_chain(&chain);
    assert!(cluster.get_elapsed_ms() < 4000, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn empty_snapshot_fails_only_its_peer() {
    let (node, chain) = build_chains(&[30]);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(30); 2]);
    cluster.peers[0].tamper = build_offer_tamper(|offer| offer.size = 0);
    assert_eq!(cluster.run_sync(), [0]);
    cluster.assert_equals_chain(&chain);
}

/// Applies `edit_offer` to the first offer of each catalog.
fn build_offer_tamper(edit_offer: impl Fn(&mut SnapshotOffer) + 'static) -> crate::cluster::Tamper {
    Box::new(move |request, response| {
        if let (Request::Catalog, Some(bytes)) = (request, response) {
            let mut catalog: Catalog = decode(bytes).unwrap();
            edit_offer(&mut catalog.offers[0]);
            *bytes = encode(&catalog);
        }
        true
    })
}

#[test]
fn false_size_or_false_proof_of_a_true_snapshot_delays_nothing() {
    let (node, chain) = build_chains(&[30]);
    let other_certificate = chain.store.read_proof(Height(27)).unwrap().unwrap().certificate;
    let run_sync = |edit_offer: Box<dyn Fn(&mut SnapshotOffer)>| {
        let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(30); 2]);
        cluster.peers[0].tamper = build_offer_tamper(edit_offer);
        let result = (cluster.run_sync(), cluster.get_elapsed_ms());
        cluster.assert_equals_chain(&chain);
        result
    };
    let (_, baseline_ms) = run_sync(Box::new(|_| {}));
    assert_eq!(run_sync(Box::new(|offer| offer.size = 1)), (vec![], baseline_ms));
    assert_eq!(
        run_sync(Box::new(move |offer| offer.proof.certificate = other_certificate.clone())),
        (vec![0], baseline_ms)
    );
}

#[test]
fn invalid_checkpoint_signatures_are_not_stored() {
    let (node, chain) = build_chains(&[30]);
    let peer = chain.prune_blocks(30);
    let mut record = chain.store.read_term(Term(1)).unwrap().unwrap();
    record.signatures = vec![(derive_vote_key(1).get_public_key(), BlsSignature::ZERO)];
    peer.store.insert_terms(Term(1), &[record]).unwrap();
    let mut cluster = Cluster::new(&node, &[&peer]);
    cluster.run_sync();
    cluster.assert_equals_chain(&chain);
    let count_signatures = |term| cluster.node.store.read_term(Term(term)).unwrap().unwrap().signatures.len();
    assert_eq!([1, 2, 3].map(count_signatures), [0, 1, 1]);
}

/// Runs one sync for every 23rd byte of the first response of the same kind as `kind`, with that byte changed.
fn check_changed_responses(node: &Chain, chain: &Chain, kind: Request) {
    for position in (0..).step_by(23) {
        let (mut cluster, is_changed) = (Cluster::new(node, &[chain, chain]), Rc::new(Cell::new(false)));
        let flag = is_changed.clone();
        cluster.peers[0].tamper = Box::new(move |request, response| {
            let byte = response.as_mut().and_then(|bytes| bytes.get_mut(position));
            if let Some(byte) = byte.filter(|_| discriminant(request) == discriminant(&kind) && !flag.replace(true)) {
                *byte ^= 1;
            }
            true
        });
        cluster.run_sync();
        cluster.assert_equals_chain(chain);
        let mut client = LightClient::from_genesis(&chain.genesis).unwrap();
        for term in (1..=chain.genesis.parameters.get_open_term(chain.get_tip().height).0).map(Term) {
            let [stored, expected] = [&cluster.node, chain].map(|it| it.store.read_term(term).unwrap().unwrap());
            assert!(expected.signatures.starts_with(&stored.signatures));
            client.verify_handoff(&stored.election.handoff.unwrap(), chain.get_time_ms()).unwrap();
        }
        if !is_changed.get() {
            return assert!(position > 0, "no request is like {kind:?}");
        }
    }
}

#[test]
fn no_changed_byte_of_any_response_reaches_the_store() {
    let (node, chain) = build_chains(&[12]);
    let (height, term) = (Height(0), Term(0));
    check_changed_responses(
        &node,
        &chain,
        Request::Range { first_height: height, last_height: height, anchor_height: None },
    );
    check_changed_responses(&node, &chain, Request::Batches { height, first_index: 0, batch_count: 0 });
    for kind in [
        Request::Catalog,
        Request::Handoffs { first_term: term, last_term: term },
        Request::Headers { first_height: height, last_height: height, anchor_height: height },
        Request::Terms { first_term: term, last_term: term, min_signed_slot: Default::default() },
        Request::Chunk { height, id: Hash::ZERO, max_size: 0 },
    ] {
        check_changed_responses(&node, &chain.prune_blocks(12), kind);
    }
}

#[test]
fn peer_that_connects_during_a_sync_overtakes_a_slow_one() {
    let (node, chain) = build_chains(&[40]);
    let mut cluster = Cluster::new(&node, &[&chain, &chain]);
    cluster.peers[0].bytes_per_second = 1000;
    cluster.push_input(SyncInput::PeerDisconnected(get_key(1)));
    cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height: Height(40) });
    cluster.run_for(100);
    cluster.push_input(SyncInput::PeerConnected(get_key(1)));
    cluster.wait_for_end();
    assert_eq!(cluster.node.get_tip(), chain.get_tip());
    assert!(cluster.get_elapsed_ms() < 2000, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn peer_that_withholds_some_blocks_costs_one_hedge_delay() {
    let (node, chain) = build_chains(&[40]);
    let [honest_ms, faulty_ms] = [false, true].map(|is_withholding| {
        let mut cluster = Cluster::new(&node, &[&chain, &chain]);
        cluster.peers[0].tamper = Box::new(move |request, _| {
            !(is_withholding && matches!(request, Request::Batches { height, .. } if height.0 % 4 <= 1))
        });
        cluster.run_sync();
        assert_eq!(cluster.node.get_tip(), chain.get_tip());
        cluster.get_elapsed_ms()
    });
    assert!((honest_ms + 400..honest_ms + 800).contains(&faulty_ms), "{honest_ms} and {faulty_ms} ms");
}

#[test]
fn silent_peer_does_not_delay_a_snapshot_that_the_others_offer() {
    let (node, chain) = build_chains(&[30]);
    let mut cluster = Cluster::new(&node, &[&chain.prune_blocks(30); 3]);
    cluster.peers[0].tamper = Box::new(|_, _| false);
    cluster.start_sync();
    cluster.run_until(|cluster| cluster.snapshot_heights == [30]);
    assert!(cluster.get_elapsed_ms() < 2000, "{} ms", cluster.get_elapsed_ms());
}

/// Returns the duration of a catch-up that starts at `start_ms`. The first `withholder_count` peers send no chunk.
fn measure_catch_up_ms(peer_count: usize, withholder_count: usize, start_ms: u64) -> u64 {
    let (node, chain) = build_chains(&[30]);
    let mut cluster = Cluster::new(&node, &vec![&chain.prune_blocks(30); peer_count]);
    for peer in &mut cluster.peers[..withholder_count] {
        peer.tamper = Box::new(|request, _| !matches!(request, Request::Chunk { .. }));
    }
    cluster.run_for(start_ms);
    while cluster.node.get_tip() != chain.get_tip() {
        cluster.run_sync();
    }
    cluster.get_elapsed_ms() - start_ms
}

/// The limit is that of P4.
#[test]
fn catches_up_within_60_s_if_14_peers_that_withhold_their_snapshots_connect_first() {
    let durations_ms = Vec::from_iter((0..10).map(|index| measure_catch_up_ms(44, 14, 10 * index)));
    assert!(durations_ms.iter().all(|duration_ms| *duration_ms <= 60_000), "{durations_ms:?}");
}

/// The limit is the simulator's for a restart.
#[test]
fn withholding_snapshot_sources_cost_no_timeout() {
    let duration_ms = (0..10).map(|index| measure_catch_up_ms(4, 3, 10 * index)).max().unwrap();
    assert!(duration_ms <= 6000, "the catch-up takes {duration_ms} ms");
}

#[test]
fn lost_request_to_the_only_peer_costs_one_hedge_delay() {
    let (node, chain) = build_chains(&[12]);
    for peer in [chain.prune_blocks(12), chain] {
        let run_with_loss = |lost_index: usize| {
            let (mut cluster, mut indexes) = (Cluster::new(&node, &[&peer]), 0..);
            cluster.peers[0].tamper = Box::new(move |_, _| indexes.next() != Some(lost_index));
            assert_eq!((cluster.run_sync(), cluster.node.get_tip()), (vec![], peer.get_tip()), "request {lost_index}");
            (cluster.get_elapsed_ms(), cluster.peers[0].requests.len())
        };
        let (lossless_ms, request_count) = run_with_loss(usize::MAX);
        for lost_index in 0..request_count {
            let delay_ms = run_with_loss(lost_index).0.saturating_sub(lossless_ms);
            assert!(delay_ms < 700, "the loss of request {lost_index} costs {delay_ms} ms");
        }
    }
}

#[test]
fn peer_that_answers_only_loss_probes_times_out() {
    let (node, chain) = build_chains(&[12]);
    let mut cluster = Cluster::new(&node, &[&chain]);
    cluster.peers[0].tamper = Box::new(|request, _| *request == Request::Inventory);
    assert_eq!(cluster.run_sync(), [0]);
    assert!(cluster.get_elapsed_ms() < 4500, "{} ms", cluster.get_elapsed_ms());
}

#[test]
fn false_offer_with_trickling_handoffs_is_overtaken_by_a_peer_that_connects_later() {
    let (node, chain) = build_chains(&[30]);
    let false_height = Height(1_000_000);
    let mut proof = chain.store.read_proof(Height(30)).unwrap().unwrap();
    proof.header.height = false_height;
    let mut cluster = Cluster::new(&node, &[&chain, &chain]);
    cluster.peers[0].bytes_per_second = 22_000;
    cluster.peers[0].tamper = Box::new(move |request, response| {
        let offers = vec![SnapshotOffer { proof: proof.clone(), size: 1 }];
        *response = match request {
            Request::Catalog => {
                Some(encode(&Catalog { first_height: false_height, finalized_height: false_height, offers }))
            }
            Request::Handoffs { .. } => Some(vec![0; 9 << 20]),
            _ => None,
        };
        true
    });
    cluster.push_input(SyncInput::PeerDisconnected(get_key(1)));
    cluster.push_input(SyncInput::Start { peers: vec![get_key(0)], target_height: false_height });
    cluster.run_for(12_000);
    assert!(cluster.peers[0].requests.iter().any(|request| matches!(request, Request::Handoffs { .. })));
    cluster.push_input(SyncInput::PeerConnected(get_key(1)));
    cluster.run_for(6000);
    assert_eq!(cluster.node.get_tip(), chain.get_tip());
}
