//! The compact batches with hints that a relay sends under load.

use std::sync::Arc;

use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_mempool::{EntryList, Gossip, GossipError, Hint, ListVerdict, MempoolEffect, MempoolInput, Verifier};
use tilbury_types::{
    Allocation, Batch, Genesis, Operation, OperationError, PROTOCOL_VERSION_5, PeerVersion, Slot, Stake,
};

use crate::node::*;

/// Returns a validator whose peers 0 to 3 have seats. The peer 1 runs the previous release.
fn start_mixed_validator(genesis: &(Genesis, Vec<Allocation>)) -> Node {
    let mut node = Node::start_with_genesis(genesis, true);
    let build_peer = |index| PeerInfo {
        key: get_peer(index),
        stake: Stake(u64::from(index < 4)),
        round_trip_us: Some(index.into()),
        version: if index == 1 { PeerVersion(PROTOCOL_VERSION_5) } else { PeerVersion::LATEST },
    };
    node.submit_input(MempoolInput::Peers((0..6).map(build_peer).collect()));
    node
}

fn create_hints(batch: &Arc<Batch>) -> Vec<Hint> {
    let list = EntryList { creates_hints: true, ..EntryList::new(batch.get_entries(), 1) };
    tilbury_mempool::CryptoVerifier(*CHAIN_ID).verify_lists(&[list]).remove(0).hints
}

/// Accepts all signatures, after asserting that they come with these hints.
struct HintChecker(Vec<Hint>);

impl Verifier for HintChecker {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        assert_eq!(Vec::from_iter(lists.iter().map(|list| list.hints)), [&self.0]);
        vec![ListVerdict::default()]
    }

    fn verify_operation(&self, _operation: &Operation) -> Result<(), OperationError> {
        unreachable!("the job has only a batch")
    }
}

#[test]
fn relay_sends_compact_batches_only_under_load_to_new_peers_and_hints_only_to_validators() {
    // The pool of the other tests' chain is too small for the backlog of this one.
    let genesis = GenesisBuilder::new(4, 0, FUNDED_COUNT).build();
    let chain_id = genesis.0.compute_chain_id();
    let entries = Vec::from_iter((0..2048).map(|salt| sign_chain_transfer(&chain_id, 1, salt, get_address(0), 1)));
    let mut node = start_mixed_validator(&genesis);
    let [first, second] = [0..200, 200..400].map(|range| to_batch(&entries[range]));
    node.receive_message(4, Gossip::RelayRequest(first.clone()));
    assert_eq!(std::mem::take(&mut node.sent), [((0..6).map(get_peer).collect(), Gossip::Batch(first))]);

    // This backlog is more than 30,000 transfers per second for one slot.
    for start in 0..(30 * SLOT_MS as usize).div_ceil(2000) {
        node.receive_batch(0, &to_batch(&entries[start..][..2000]));
    }
    node.submit_input(MempoolInput::NextProposers(vec![(Slot(1), get_peer(0))]));
    node.receive_message(4, Gossip::RelayRequest(second.clone()));
    let expected = [
        // The proposer comes first, in a class of its own, and then the most distant seat.
        (vec![get_peer(0)], Gossip::CompactBatch(second.clone(), create_hints(&second))),
        ([3, 2].map(get_peer).to_vec(), Gossip::CompactBatch(second.clone(), create_hints(&second))),
        ([4, 5].map(get_peer).to_vec(), Gossip::CompactBatch(second.clone(), Vec::new())),
        (vec![get_peer(1)], Gossip::Batch(second)),
    ];
    assert_eq!(node.sent, expected);
}

#[test]
fn first_hints_of_a_batch_reach_its_verification() {
    let mut node = Node::start_validator();
    let batch = to_batch(&build_entries(1, 0..16));
    let hints = create_hints(&batch);
    node.held_jobs = Some(Vec::new());
    node.receive_batch(0, &batch);
    node.receive_message(1, Gossip::CompactBatch(batch.clone(), hints.clone()));
    node.receive_message(2, Gossip::CompactBatch(batch, vec![Hint([7; 32]); 16]));
    node.submit_input(MempoolInput::BlockAnnounced);
    node.held_jobs.take().unwrap().pop().unwrap().run(&HintChecker(hints));
    assert_eq!(node.mempool.get_metrics().hinted_count, 16);
}

#[test]
fn hints_change_no_verdict() {
    let mut node = Node::start_validator();
    let mut entries = build_entries(1, 0..16);
    let valid = to_batch(&entries);
    entries[9] = forge_entry(&entries[9], 99);
    node.receive_message(0, Gossip::CompactBatch(to_batch(&entries), create_hints(&valid)));
    node.receive_message(1, Gossip::CompactBatch(valid.clone(), vec![Hint([7; 32]); 16]));
    node.submit_input(MempoolInput::BlockAnnounced);
    assert!(matches!(node.effects[..], [MempoolEffect::PeerPenalized(peer)] if peer == get_peer(0)));
    node.effects.clear();
    assert_eq!(node.select_batches(), [valid]);
}

#[test]
fn message_needs_one_hint_per_signature() {
    let batch = to_batch(&build_entries(1, 0..2));
    for hint_count in [1, 3] {
        let payload = Gossip::CompactBatch(batch.clone(), vec![Hint::NONE; hint_count]).encode();
        let expected = GossipError::HintCount { hint_count, signature_count: 2 };
        assert_eq!(Gossip::decode(&CHAIN_ID, None, &payload), Err(expected));
    }
}

#[test]
fn relay_repeats_the_deferrable_mark_only_to_peers_that_decode_it() {
    let genesis = GenesisBuilder::new(4, 0, FUNDED_COUNT).build();
    let chain_id = genesis.0.compute_chain_id();
    let batch = to_batch(&[sign_chain_transfer(&chain_id, 1, 0, get_address(0), 1)]);
    let mut node = start_mixed_validator(&genesis);
    node.receive_message(4, Gossip::Deferrable(Gossip::RelayRequest(batch.clone()).into()));
    let recipients = Vec::from_iter(node.sent.iter().map(|(peers, _)| peers.clone()));
    assert_eq!(recipients, [[0, 2, 3, 4, 5].map(get_peer).to_vec(), vec![get_peer(1)]]);
    let marked = Gossip::Deferrable(Gossip::Batch(batch.clone()).into());
    assert_eq!(node.payloads, [marked.encode(), Gossip::Batch(batch).encode()]);
    assert!(Gossip::decode(&chain_id, None, &Gossip::Deferrable(marked.into()).encode()).is_err());
}
