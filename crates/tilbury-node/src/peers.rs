//! Who the peers are: the vote keys that they prove, the candidates to dial, and the peers that sent invalid data.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tilbury_ledger::FinalizedState;
use tilbury_network::Hello;
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, Domain, Endpoint, NetworkKey, SignedStatement, Statement,
    decode, encode, hash_value,
};

use crate::context::Context;

/// Time for which a node verifies nothing unsolicited from a peer that sent an invalid signature.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// Maximum number of entries in each map of the [`PeerTable`]. A full map keeps only the known peers.
const MAX_ENTRY_COUNT: usize = 4096;

/// A validator's signature of its network key and process key. A hello is the encoding of an `Option<VoteKeyProof>`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct VoteKeyProof {
    vote_key: BlsPublicKey,
    signature: BlsSignature,
}

/// Returns what a vote key signs about its process. Only that process can sign a session with `process_key`, which is
/// never stored, so neither a recorded hello nor the network key lets anyone else present the vote key.
fn build_statement(network_key: NetworkKey, process_key: NetworkKey) -> Statement {
    Statement::NetworkKey(NetworkKey(hash_value(Domain::ProcessIdentity, &(network_key, process_key)).0))
}

pub(crate) fn build_hello(
    chain_id: &ChainId,
    network_key: NetworkKey,
    process_key: NetworkKey,
    vote_key: Option<&BlsSecretKey>,
) -> Vec<u8> {
    let message = build_statement(network_key, process_key).to_message(chain_id);
    encode(&vote_key.map(|key| VoteKeyProof { vote_key: key.get_public_key(), signature: key.sign(&message) }))
}

#[derive(Default)]
pub(crate) struct PeerTable {
    /// Each peer's latest process key and proof. It also saves a pairing when a peer reconnects.
    verified_proofs: Mutex<HashMap<NetworkKey, (NetworkKey, VoteKeyProof)>>,
    /// The seats and the standby, whose entries are never evicted.
    known_peers: Mutex<Vec<Endpoint>>,
    penalty_times: Mutex<HashMap<NetworkKey, Instant>>,
}

impl PeerTable {
    /// Returns the vote key that `hello` proves.
    pub(crate) fn verify_hello(&self, chain_id: &ChainId, hello: &Hello) -> Option<BlsPublicKey> {
        self.verify_proof(chain_id, hello.peer, hello.process_key, &hello.payload)
    }

    fn verify_proof(
        &self,
        chain_id: &ChainId,
        peer: NetworkKey,
        process_key: NetworkKey,
        payload: &[u8],
    ) -> Option<BlsPublicKey> {
        let proof = decode::<Option<VoteKeyProof>>(payload).ok()??;
        if self.verified_proofs.lock().get(&peer) != Some(&(process_key, proof)) {
            SignedStatement::new(build_statement(peer, process_key), proof.vote_key, proof.signature)
                .verify(chain_id)
                .ok()?;
            self.insert_bounded(&mut self.verified_proofs.lock(), peer, (process_key, proof));
        }
        Some(proof.vote_key)
    }

    fn insert_bounded<T>(&self, map: &mut HashMap<NetworkKey, T>, peer: NetworkKey, value: T) {
        if map.len() >= MAX_ENTRY_COUNT {
            let known_keys: HashSet<_> = self.known_peers.lock().iter().map(|endpoint| endpoint.network_key).collect();
            map.retain(|key, _| known_keys.contains(key));
        }
        map.insert(peer, value);
    }

    /// Returns the peers that have proven a matching vote key, whether or not they are still connected.
    pub(crate) fn find_peers(&self, is_match: impl Fn(&BlsPublicKey) -> bool) -> Vec<NetworkKey> {
        let proofs = self.verified_proofs.lock();
        proofs.iter().filter(|(_, (_, proof))| is_match(&proof.vote_key)).map(|(peer, _)| *peer).collect()
    }

    pub(crate) fn is_known(&self, peer: &NetworkKey) -> bool {
        self.known_peers.lock().iter().any(|endpoint| endpoint.network_key == *peer)
    }

    pub(crate) fn penalize_peer(&self, peer: NetworkKey) {
        self.insert_bounded(&mut self.penalty_times.lock(), peer, Instant::now());
    }

    pub(crate) fn is_penalized(&self, peer: &NetworkKey) -> bool {
        self.penalty_times.lock().get(peer).is_some_and(|time| time.elapsed() < PENALTY_DURATION)
    }
}

/// Makes the network dial, and reserve connections for, the seats and the standby of `state`.
pub(crate) fn register_candidates(context: &Context, state: &FinalizedState) {
    let (endpoints, mut known_peers) = (state.list_active_endpoints(), context.peers.known_peers.lock());
    if *known_peers != endpoints {
        context.network.set_known_peers(endpoints.clone());
        *known_peers = endpoints;
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_vote_key;

    use super::*;

    const PEER: NetworkKey = NetworkKey([1; 32]);
    const PROCESS_KEY: NetworkKey = NetworkKey([2; 32]);

    #[test]
    fn hello_proves_a_vote_key_for_its_own_network_key_and_process_only() {
        let (table, vote_key, other_key) = (PeerTable::default(), derive_vote_key(0), NetworkKey([3; 32]));
        let hello = build_hello(&ChainId::ZERO, PEER, PROCESS_KEY, Some(&vote_key));
        assert_eq!(table.verify_proof(&ChainId([1; 32]), PEER, PROCESS_KEY, &hello), None);
        assert_eq!(table.verify_proof(&ChainId::ZERO, PEER, PROCESS_KEY, &hello), Some(vote_key.get_public_key()));
        assert_eq!(table.verify_proof(&ChainId::ZERO, other_key, PROCESS_KEY, &hello), None);
        assert_eq!(table.verify_proof(&ChainId::ZERO, PEER, other_key, &hello), None);
        let empty_hello = build_hello(&ChainId::ZERO, PEER, PROCESS_KEY, None);
        assert_eq!(table.verify_proof(&ChainId::ZERO, PEER, PROCESS_KEY, &empty_hello), None);
    }

    #[test]
    fn unknown_peers_do_not_evict_the_proof_of_a_known_peer() {
        let (table, vote_key) = (PeerTable::default(), derive_vote_key(0));
        *table.known_peers.lock() = vec![Endpoint { network_key: PEER, address: String::new() }];
        let hello = build_hello(&ChainId::ZERO, PEER, PROCESS_KEY, Some(&vote_key));
        table.verify_proof(&ChainId::ZERO, PEER, PROCESS_KEY, &hello).unwrap();
        let other_proof = VoteKeyProof { vote_key: derive_vote_key(1).get_public_key(), signature: BlsSignature::ZERO };
        for _ in 0..2 * MAX_ENTRY_COUNT {
            table.insert_bounded(
                &mut table.verified_proofs.lock(),
                NetworkKey(rand::random()),
                (PROCESS_KEY, other_proof),
            );
        }
        assert_eq!(table.find_peers(|key| *key == vote_key.get_public_key()), [PEER]);
        assert!(table.verified_proofs.lock().len() <= MAX_ENTRY_COUNT);
    }
}
