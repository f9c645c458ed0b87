//! Compact batches that name accounts by their short paths, and the fallback of a node that cannot expand one.

use std::sync::Arc;

use tilbury_ledger::ShortPath;
use tilbury_ledger::fixture::{GenesisBuilder, derive_account_key, derive_keyless_address};
use tilbury_mempool::{Gossip, MempoolInput};
use tilbury_types::state::compute_account_path;
use tilbury_types::{Address, Batch, BatchEntry, ChainId, Transaction};

use crate::node::*;

/// A validator whose backlog is above 30,000 transfers per second, so that it relays compact batches.
struct BusyRelay {
    node: Node,
    chain_id: ChainId,
    next_salt: u64,
}

impl BusyRelay {
    fn start() -> Self {
        // The pool of the other tests' chain is too small for the backlog.
        let genesis = GenesisBuilder::new(4, 0, FUNDED_COUNT).build();
        Self { node: Node::start_with_genesis(&genesis, true), chain_id: genesis.0.compute_chain_id(), next_salt: 0 }
    }

    fn build_payments(&mut self, recipients: &[Address]) -> Arc<Batch> {
        let sign_payment = |recipient: &Address| {
            self.next_salt += 1;
            let mut body = sign_transfer(1, self.next_salt, *recipient, 1).to_transaction().body;
            body.valid_until_ms += self.node.now_ms;
            let key = derive_account_key(1);
            let transaction = Transaction::sign(&self.chain_id, &key, body.salt, body.valid_until_ms, body.action);
            BatchEntry::new(&self.chain_id, transaction).unwrap()
        };
        to_batch(&Vec::from_iter(recipients.iter().map(sign_payment)))
    }

    /// Returns a batch that pays `recipients`, and its compact message without hints.
    fn relay_payments(&mut self, recipients: &[Address]) -> (Arc<Batch>, Vec<u8>) {
        let entry = self.build_payments(&[get_address(0)]).get_entries()[0].clone();
        self.node.held_jobs = Some(Vec::new());
        (2000..2012).for_each(|length| self.node.receive_batch(0, &to_batch(&vec![entry.clone(); length])));
        let batch = self.build_payments(recipients);
        self.node.receive_message(4, Gossip::RelayRequest(batch.clone()));
        self.node.release_jobs();
        (batch, self.node.payloads.pop().unwrap())
    }

    fn create_accounts(&mut self, addresses: &[Address]) {
        let batch = self.build_payments(addresses);
        self.node.import_block(&[batch]);
    }

    fn advance_to_height(&mut self, height: u64) {
        (self.node.head.height.0..height).for_each(|_| self.node.import_block(&[]));
    }

    /// Returns whether a compact batch has the short path of each of `recipients`, and asserts that it expands.
    fn list_abbreviated(&mut self, recipients: &[Address]) -> Vec<bool> {
        let (batch, payload) = self.relay_payments(recipients);
        assert_eq!(self.decode_message(&payload), Gossip::CompactBatch(batch, Vec::new()));
        recipients.iter().map(|address| find_bytes(&payload, &address.0).is_none()).collect()
    }

    fn decode_message(&self, payload: &[u8]) -> Gossip {
        Gossip::decode(&self.chain_id, Some(&self.node.ledger.get_finalized_state()), payload).unwrap()
    }
}

fn find_bytes(payload: &[u8], bytes: &[u8]) -> Option<usize> {
    payload.windows(bytes.len()).position(|window| window == bytes)
}

fn compute_short_path(address: &Address) -> ShortPath {
    ShortPath(*compute_account_path(address).0.first_chunk().unwrap())
}

/// Returns two addresses with one short path, which a birthday search has found.
fn get_colliding_addresses() -> [Address; 2] {
    let addresses = [805718u32, 829004].map(|seed| Address([seed.to_le_bytes(); 8].concat().try_into().unwrap()));
    assert_eq!(compute_short_path(&addresses[0]), compute_short_path(&addresses[1]));
    addresses
}

#[test]
fn relay_abbreviates_only_accounts_of_the_genesis_or_over_200_blocks_old() {
    let mut relay = BusyRelay::start();
    let [early, late, missing] = [0, 1, 2].map(derive_keyless_address);
    let recipients = [get_address(2), early, late, missing];
    relay.advance_to_height(200);
    relay.create_accounts(&[early]);
    relay.create_accounts(&[late]);
    relay.advance_to_height(401);
    assert_eq!(relay.list_abbreviated(&recipients), [true, false, false, false]);
    relay.advance_to_height(402);
    assert_eq!(relay.list_abbreviated(&recipients), [true, true, false, false]);

    // A snapshot has its accounts in another order, so their ages are unknown.
    relay.node.submit_input(MempoolInput::ReleaseAccounts);
    relay.advance_to_height(403);
    assert_eq!(relay.list_abbreviated(&recipients), [false; 4]);
}

#[test]
fn new_account_cannot_take_over_the_short_path_of_an_old_one() {
    let (mut relay, [old, new]) = (BusyRelay::start(), get_colliding_addresses());
    relay.create_accounts(&[old]);
    relay.advance_to_height(402);
    assert_eq!(relay.list_abbreviated(&[old, new]), [true, false]);
    let (batch, payload) = relay.relay_payments(&[old]);
    relay.create_accounts(&[new]);
    assert_eq!(relay.decode_message(&payload), Gossip::CompactBatch(batch, Vec::new()));
    assert_eq!(relay.list_abbreviated(&[old, new]), [false, false]);
}

#[test]
fn batch_with_an_unknown_or_a_wrong_account_decodes_as_an_offer() {
    let mut relay = BusyRelay::start();
    let (batch, payload) = relay.relay_payments(&[get_address(2)]);
    let offer = Gossip::BatchOffer(batch.get_digest());
    assert_eq!(Gossip::decode(&relay.chain_id, None, &payload), Ok(offer.clone()));
    let offset = find_bytes(&payload, &compute_short_path(&get_address(2)).0).unwrap();
    for other in [get_address(3), derive_keyless_address(0)] {
        let mut changed = payload.clone();
        changed[offset..][..size_of::<ShortPath>()].copy_from_slice(&compute_short_path(&other).0);
        assert_eq!(relay.decode_message(&changed), offer);
    }
}

#[test]
fn offered_batch_is_fetched_in_its_canonical_encoding_and_nobody_is_penalized() {
    let (mut relay, mut receiver, batch) = (Node::start_validator(), Node::start_validator(), build_batch(0..3));
    let (offer, request) = (Gossip::BatchOffer(batch.get_digest()), Gossip::CanonicalRequest(batch.get_digest()));
    receiver.submit_input(MempoolInput::CaughtUp(false));
    receiver.receive_message(1, offer.clone());
    receiver.submit_input(MempoolInput::CaughtUp(true));
    receiver.receive_message(1, offer.clone());
    assert_eq!(std::mem::take(&mut receiver.sent), [(vec![get_peer(1)], request.clone())]);

    // A node vouches for no batch that it has not verified.
    relay.held_jobs = Some(Vec::new());
    relay.receive_batch(4, &batch);
    relay.receive_message(2, request.clone());
    relay.submit_input(MempoolInput::BlockAnnounced);
    relay.release_jobs();
    relay.receive_message(2, request);
    assert_eq!(relay.sent, [(vec![get_peer(2)], Gossip::Batch(batch.clone()))]);

    receiver.receive_batch(1, &batch);
    receiver.receive_message(2, offer);
    assert_eq!(receiver.select_batches(), [batch]);
    assert!(receiver.sent.is_empty() && receiver.effects.is_empty());
    assert_eq!(receiver.mempool.get_metrics().unexpanded_batch_count, 1);
}
