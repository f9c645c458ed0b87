//! The connected peers, as the mempool and the fetcher see them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_fetch::PeerInfo;
use tilbury_types::{BlsPublicKey, NetworkKey, ValidatorSet};

struct Peer {
    vote_key: Option<BlsPublicKey>,
    round_trip_us: Option<u64>,
}

pub(crate) struct PeerTable {
    peers: BTreeMap<NetworkKey, Peer>,
    /// The set of the open term.
    validator_set: Arc<ValidatorSet>,
}

impl PeerTable {
    pub(crate) fn new(validator_set: Arc<ValidatorSet>) -> Self {
        Self { peers: BTreeMap::new(), validator_set }
    }

    pub(crate) fn insert_peer(&mut self, key: NetworkKey, vote_key: Option<BlsPublicKey>) {
        self.peers.insert(key, Peer { vote_key, round_trip_us: None });
    }

    pub(crate) fn remove_peer(&mut self, key: &NetworkKey) {
        self.peers.remove(key);
    }

    pub(crate) fn set_round_trips(&mut self, round_trips_us: &[(NetworkKey, u64)]) {
        for (key, round_trip_us) in round_trips_us {
            self.peers.entry(*key).and_modify(|peer| peer.round_trip_us = Some(*round_trip_us));
        }
    }

    /// Returns whether `validator_set` differs from the previous one.
    pub(crate) fn set_validator_set(&mut self, validator_set: &Arc<ValidatorSet>) -> bool {
        std::mem::replace(&mut self.validator_set, validator_set.clone()).get_hash() != validator_set.get_hash()
    }

    pub(crate) fn list_keys(&self) -> Vec<NetworkKey> {
        self.peers.keys().copied().collect()
    }

    pub(crate) fn list_peers(&self) -> Arc<[PeerInfo]> {
        let to_info = |(key, peer): (&NetworkKey, &Peer)| PeerInfo {
            key: *key,
            is_seated: peer.vote_key.is_some_and(|vote_key| self.validator_set.find_seat(&vote_key).is_some()),
            round_trip_us: peer.round_trip_us,
        };
        self.peers.iter().map(to_info).collect()
    }
}
