//! The vote keys that peers prove when they connect.

use borsh::{BorshDeserialize, BorshSerialize};
use quick_cache::unsync::Cache;
use tilbury_network::Hello;
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, Domain, NetworkKey, SignedStatement, Statement, decode, encode,
    hash_value,
};

/// Maximum number of peers whose verified proof is cached.
const MAX_CACHED_PROOF_COUNT: usize = 4096;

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

/// Returns the vote key that the hello `payload` names, without verifying its proof.
pub(crate) fn parse_claimed_key(payload: &[u8]) -> Option<BlsPublicKey> {
    Some(decode::<Option<VoteKeyProof>>(payload).ok()??.vote_key)
}

pub(crate) struct HelloVerifier {
    chain_id: ChainId,
    /// Each peer's latest process key and proof, which saves a pairing when it reconnects.
    verified_proofs: Cache<NetworkKey, (NetworkKey, VoteKeyProof)>,
}

impl HelloVerifier {
    pub(crate) fn new(chain_id: ChainId) -> Self {
        Self { chain_id, verified_proofs: Cache::new(MAX_CACHED_PROOF_COUNT) }
    }

    /// Returns the vote key that `hello` proves.
    pub(crate) fn verify_hello(&mut self, hello: &Hello) -> Option<BlsPublicKey> {
        self.verify_proof(hello.peer, hello.process_key, &hello.payload)
    }

    pub(crate) fn verify_proof(
        &mut self,
        peer: NetworkKey,
        process_key: NetworkKey,
        payload: &[u8],
    ) -> Option<BlsPublicKey> {
        let proof = decode::<Option<VoteKeyProof>>(payload).ok()??;
        if self.verified_proofs.get(&peer) != Some(&(process_key, proof)) {
            let signed = SignedStatement::new(build_statement(peer, process_key), proof.vote_key, proof.signature);
            signed.verify(&self.chain_id).ok()?;
            self.verified_proofs.insert(peer, (process_key, proof));
        }
        Some(proof.vote_key)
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
        let (mut verifier, vote_key, other_key) =
            (HelloVerifier::new(ChainId::ZERO), derive_vote_key(0), NetworkKey([3; 32]));
        let hello = build_hello(&ChainId::ZERO, PEER, PROCESS_KEY, Some(&vote_key));
        assert_eq!(HelloVerifier::new(ChainId([1; 32])).verify_proof(PEER, PROCESS_KEY, &hello), None);
        assert_eq!(verifier.verify_proof(PEER, PROCESS_KEY, &hello), Some(vote_key.get_public_key()));
        assert_eq!(verifier.verify_proof(other_key, PROCESS_KEY, &hello), None);
        assert_eq!(verifier.verify_proof(PEER, other_key, &hello), None);
        let empty_hello = build_hello(&ChainId::ZERO, PEER, PROCESS_KEY, None);
        assert_eq!(verifier.verify_proof(PEER, PROCESS_KEY, &empty_hello), None);
    }
}
