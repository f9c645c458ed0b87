//! The choice of a relay by the load that all gateways give it.

use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_mempool::{Gossip, MempoolInput};
use tilbury_types::{NetworkKey, PeerVersion, Stake};

use crate::node::*;

/// The peers with the indices 0 to 3 are seats, 4 is on standby, and the others are gateways.
const PEER_COUNT: u8 = 70;

/// Returns the index of the relay that a gateway chooses, if the first peers have `round_trips_ms` and have just relayed
/// `batch_counts` batches of 2,000 transfers.
fn choose_relay(round_trips_ms: [u64; 6], batch_counts: [usize; 6]) -> usize {
    let genesis = GenesisBuilder::new(4, 1, FUNDED_COUNT).build();
    let standby_key = genesis.0.validators[4].registration.endpoint.network_key;
    let keys: Vec<NetworkKey> = (0..PEER_COUNT).map(|it| if it == 4 { standby_key } else { get_peer(it) }).collect();
    let build_peer = |(index, key): (usize, &NetworkKey)| PeerInfo {
        key: *key,
        stake: Stake(u64::from(index < 4)),
        round_trip_us: Some(round_trips_ms.get(index).map_or(0, |duration_ms| 1000 * duration_ms)),
        version: PeerVersion::LATEST,
    };
    let mut node = Node::start_with_genesis(&genesis, false);
    node.submit_input(MempoolInput::Peers(keys.iter().enumerate().map(build_peer).collect()));
    let chain_id = genesis.0.compute_chain_id();
    let entries = Vec::from_iter((0..200).map(|salt| sign_chain_transfer(&chain_id, 1, salt, get_address(0), 1)));
    let batch = to_batch(&vec![sign_chain_transfer(&chain_id, 2, 0, get_address(0), 1); 2000]);
    for (key, batch_count) in keys.iter().zip(batch_counts) {
        (0..batch_count).for_each(|_| node.submit_input(MempoolInput::Received(*key, Gossip::Batch(batch.clone()))));
    }
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    let [(recipients, Gossip::RelayRequest(_)), ..] = &node.sent[..] else { panic!("expected a relay request") };
    keys.iter().position(|key| *key == recipients[0]).unwrap()
}

#[test]
fn nearest_seat_relays_until_it_has_more_than_its_share_of_a_high_load() {
    let round_trips_ms = [0, 100, 200, 300, 400, 400];
    assert_eq!(choose_relay(round_trips_ms, [2, 0, 0, 0, 0, 0]), 0);
    assert_eq!(choose_relay(round_trips_ms, [3, 0, 0, 0, 0, 0]), 1);
    assert_eq!(choose_relay(round_trips_ms, [5, 5, 2, 2, 2, 0]), 2);
    assert_eq!(choose_relay(round_trips_ms, [5, 5, 5, 5, 5, 0]), 0);
}

#[test]
fn standby_validator_relays_and_a_peer_without_stake_never_does() {
    let round_trips_ms = [200, 300, 300, 300, 100, 0];
    assert_eq!(choose_relay(round_trips_ms, [0; 6]), 4);
}
