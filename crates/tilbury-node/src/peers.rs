//! Who the peers are: the vote keys that they prove, the candidates to dial, and the peers that sent invalid data.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tilbury_ledger::StakingView;
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, NetworkKey, SignedStatement, Statement, decode, encode,
};

use crate::context::Context;

/// Time for which a node verifies nothing unsolicited from a peer that sent an invalid signature.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// Maximum number of entries in each map of the [`PeerTable`]. A full map is cleared.
const MAX_ENTRY_COUNT: usize = 4096;

/// A validator's signature of its network key. A hello is the encoding of an `Option<VoteKeyProof>`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct VoteKeyProof {
    vote_key: BlsPublicKey,
    signature: BlsSignature,
}

pub(crate) fn build_hello(chain_id: &ChainId, network_key: NetworkKey, vote_key: Option<&BlsSecretKey>) -> Vec<u8> {
    let message = Statement::NetworkKey(network_key).to_message(chain_id);
    encode(&vote_key.map(|key| VoteKeyProof { vote_key: key.get_public_key(), signature: key.sign(&message) }))
}

#[derive(Default)]
pub(crate) struct PeerTable {
    /// Saves a pairing when a peer reconnects.
    verified_proofs: Mutex<HashMap<NetworkKey, VoteKeyProof>>,
    penalty_times: Mutex<HashMap<NetworkKey, Instant>>,
}

impl PeerTable {
    /// Returns the vote key that `hello` proves for `peer`.
    pub(crate) fn verify_hello(&self, chain_id: &ChainId, peer: NetworkKey, hello: &[u8]) -> Option<BlsPublicKey> {
        let proof = decode::<Option<VoteKeyProof>>(hello).ok()??;
        if self.verified_proofs.lock().get(&peer) != Some(&proof) {
            SignedStatement::new(Statement::NetworkKey(peer), proof.vote_key, proof.signature).verify(chain_id).ok()?;
            insert_bounded(&mut self.verified_proofs.lock(), peer, proof);
        }
        Some(proof.vote_key)
    }

    /// Returns the peers that have proven a matching vote key, whether or not they are still connected.
    pub(crate) fn find_peers(&self, is_match: impl Fn(&BlsPublicKey) -> bool) -> Vec<NetworkKey> {
        let proofs = self.verified_proofs.lock();
        proofs.iter().filter(|(_, proof)| is_match(&proof.vote_key)).map(|(peer, _)| *peer).collect()
    }

    pub(crate) fn penalize_peer(&self, peer: NetworkKey) {
        insert_bounded(&mut self.penalty_times.lock(), peer, Instant::now());
    }

    pub(crate) fn is_penalized(&self, peer: &NetworkKey) -> bool {
        self.penalty_times.lock().get(peer).is_some_and(|time| time.elapsed() < PENALTY_DURATION)
    }
}

fn insert_bounded<T>(map: &mut HashMap<NetworkKey, T>, peer: NetworkKey, value: T) {
    if map.len() >= MAX_ENTRY_COUNT {
        map.clear();
    }
    map.insert(peer, value);
}

/// Makes the network dial, and reserve connections for, the candidates of `staking`.
pub(crate) fn register_candidates(context: &Context, staking: &StakingView) {
    context.network.set_known_peers(staking.candidates.iter().map(|candidate| candidate.endpoint.clone()).collect());
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_vote_key;

    use super::*;

    #[test]
    fn hello_proves_a_vote_key_for_its_own_network_key_only() {
        let (table, vote_key, peer) = (PeerTable::default(), derive_vote_key(0), NetworkKey([1; 32]));
        let hello = build_hello(&ChainId::ZERO, peer, Some(&vote_key));
        assert_eq!(table.verify_hello(&ChainId([1; 32]), peer, &hello), None);
        assert_eq!(table.verify_hello(&ChainId::ZERO, peer, &hello), Some(vote_key.get_public_key()));
        assert_eq!(table.verify_hello(&ChainId::ZERO, NetworkKey([2; 32]), &hello), None);
        assert_eq!(table.verify_hello(&ChainId::ZERO, peer, &build_hello(&ChainId::ZERO, peer, None)), None);
    }
}
