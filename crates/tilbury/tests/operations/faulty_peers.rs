//! Peers without a seat that send malformed or unsigned data.

use std::ops::Range;
use std::time::Duration;

use tilbury_api::{ErrorCode, Refusal, paths};
use tilbury_client::get_unix_time_ms;
use tilbury_network::{NetworkConfig, Receivers};
use tilbury_types::fixtures::{derive_account_key, derive_network_key};
use tilbury_types::{
    Action, Address, Amount, AssetId, ChainId, Endpoint, Lane, NetworkKey, Outbound, Priority, Reference, Transaction,
    Transfer, decode, encode,
};

use crate::network::Network;
use crate::node::{Node, RUNTIME, send_request};
use crate::workspace::{Workspace, wait_until};

/// Kind tags of the bulk channel.
const BATCH_TAG: u8 = 0;
const RELAY_REQUEST_TAG: u8 = 3;

pub(crate) struct TestPeer {
    pub(crate) network: tilbury_network::Network,
    pub(crate) receivers: Receivers,
    node_key: NetworkKey,
}

impl TestPeer {
    pub(crate) fn connect_to(node: &Node, key_index: usize) -> Self {
        let (status, _runtime_guard) = (node.fetch_status(), RUNTIME.enter());
        let (network, receivers) = tilbury_network::Network::start(NetworkConfig {
            listen_address: ([127, 0, 0, 1], 0).into(),
            advertised_address: None,
            secret_key: derive_network_key(key_index),
            process_key: derive_account_key(key_index),
            chain_id: status.chain_id,
            hello: Vec::new(),
            seeds: vec![Endpoint { network_key: status.network_key, address: node.get_peer_address() }],
        })
        .unwrap();
        wait_until("the peer is connected", || network.get_peers().contains(&status.network_key));
        Self { network, receivers, node_key: status.network_key }
    }

    fn send_message(&self, priority: Priority, payload: Vec<u8>) {
        let message = Outbound { to: vec![self.node_key], priority, expiry_us: u64::MAX, payload: payload.into() };
        self.network.send_messages(0, [(message, Duration::ZERO)]);
    }

    fn send_batch(&self, kind_tag: u8, batch_bytes: &[u8]) {
        self.send_message(Priority::Gossip, encode(&(kind_tag, batch_bytes)));
    }
}

/// Returns a transfer of 1.00 USD from the funded account of `payer.key`.
fn sign_transfer(network: &Network, chain_id: &ChainId, recipient: Address) -> Transaction {
    let key = tilbury_keys::read_account_key(&network.workspace.get_path("payer.key")).unwrap();
    let transfer =
        Transfer { recipient, lane: Lane(0), asset: AssetId(1), amount: Amount(100), reference: Reference::None };
    Transaction::sign(chain_id, &key, 0, get_unix_time_ms() + 240_000, Action::Transfer(transfer))
}

pub(crate) fn sign_transaction(network: &Network, chain_id: &ChainId) -> Transaction {
    sign_transfer(network, chain_id, network.merchant.parse().unwrap())
}

/// Returns a well-formed batch with one invalid signature for each of `salts`, which must be above zero.
fn encode_forged_batch(network: &Network, chain_id: &ChainId, salts: Range<u64>) -> Vec<u8> {
    let mut transaction = sign_transaction(network, chain_id);
    let forge_transaction = |salt| {
        transaction.body.salt = salt;
        transaction.clone()
    };
    encode(&salts.map(forge_transaction).collect::<Vec<_>>())
}

#[test]
fn malformed_and_forged_batches_are_dropped_before_relay() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "network.peers = 'any'");
    let (node, chain_id) = (&network.validators[0], network.gateway.fetch_status().chain_id);
    let [faulty_peer, honest_peer, mut observer] = [0, 1, 2].map(|key_index| TestPeer::connect_to(node, key_index));
    let valid_bytes = encode(&vec![sign_transaction(&network, &chain_id)]);
    faulty_peer.send_message(Priority::Consensus, vec![0; 100]);
    for bytes in
        [&valid_bytes[..valid_bytes.len() - 1], &[255; 4], &[0; 4], &encode_forged_batch(&network, &chain_id, 1..3)]
    {
        faulty_peer.send_batch(RELAY_REQUEST_TAG, bytes);
    }
    wait_until("the node has counted five invalid messages", || {
        node.fetch_admin_page("/metrics").unwrap().1.contains("\ntilbury_invalid_messages_total 5\n")
    });

    honest_peer.send_batch(RELAY_REQUEST_TAG, &valid_bytes);
    let mut relayed_batch = None;
    wait_until("the node relays a batch", || {
        let mut payloads =
            std::iter::from_fn(|| observer.receivers.bulk.try_recv().ok()).map(|message| message.payload);
        relayed_batch = payloads.find(|payload| payload[0] == BATCH_TAG);
        relayed_batch.is_some()
    });
    assert_eq!(relayed_batch.unwrap(), encode(&(BATCH_TAG, valid_bytes)));
    node.wait_for_vote();
}

#[test]
fn forged_batches_do_not_make_a_gateway_refuse_submissions() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters.max_block_transaction_count = 2048", "");
    let (gateway, chain_id) = (&network.gateway, network.gateway.fetch_status().chain_id);
    let faulty_peer = TestPeer::connect_to(gateway, 0);
    for salts in [1..2049, 2049..4097] {
        faulty_peer.send_batch(BATCH_TAG, &encode_forged_batch(&network, &chain_id, salts));
    }
    wait_until("the gateway holds two blocks of forged transactions", || {
        gateway.fetch_metric("tilbury_mempool_backlog_transactions") == 4096.0
    });
    gateway.wait_for_blocks(2);

    let url = format!("{}{}", gateway.get_gateway_url(), paths::TRANSACTIONS);
    let (status_code, body) = send_request(&url, Some(encode(&vec![sign_transaction(&network, &chain_id)]))).unwrap();
    assert_eq!((status_code, decode::<Vec<Refusal>>(&body)), (200, Ok(Vec::new())));
}

#[test]
fn payment_to_a_small_order_key_is_refused_by_a_gateway_and_not_proposed_from_gossip() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "network.peers = 'any'");
    let chain_id = network.gateway.fetch_status().chain_id;
    let transaction = sign_transfer(&network, &chain_id, Address([0; 32]));
    let (payer, batch_bytes) = (transaction.body.sender.to_string(), encode(&vec![transaction]));
    let url = format!("{}{}", network.gateway.get_gateway_url(), paths::TRANSACTIONS);
    let refusals: Vec<Refusal> = decode(&send_request(&url, Some(batch_bytes.clone())).unwrap().1).unwrap();
    assert_eq!(Vec::from_iter(refusals.iter().map(|refusal| refusal.error.code)), [ErrorCode::InvalidTransaction]);

    // A proposer takes one origin's batches in order, so it has passed over the first once the second is final.
    let peer = TestPeer::connect_to(&network.validators[0], 0);
    peer.send_batch(BATCH_TAG, &batch_bytes);
    peer.send_batch(BATCH_TAG, &encode(&vec![sign_transaction(&network, &chain_id)]));
    network.wait_for_balance(&network.merchant, "USD", "1.00", "");
    let account = workspace.run_command(&format!("balance {} {payer}", network.format_chain_arguments())).remove(0);
    assert_eq!(account["outgoing_sequence"], 1, "{account}");
}
