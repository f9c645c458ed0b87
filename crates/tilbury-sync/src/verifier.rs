//! Signature verification, which a simulation replaces.

use std::sync::Arc;

use tilbury_light::{LightClient, VerifyError};
use tilbury_types::bls::verify_each_signature;
use tilbury_types::{
    BlsPublicKey, BlsSignature, ChainId, ChainParameters, Checkpoint, FinalityProof, HandoffProof, Header, Statement,
    ValidatorSet,
};

/// A verified header, with the set that signs its child.
#[derive(Clone, Debug)]
pub struct TrustedTerm {
    /// The term's root or one of its blocks, but not its last.
    pub header: Header,
    /// The term's set.
    pub set: Arc<ValidatorSet>,
}

/// Checks proofs of any age. [`crate::Trust`] decides which chains a node may follow.
pub trait ProofVerifier {
    /// Returns the chain's ID.
    fn get_chain_id(&self) -> ChainId;

    /// Verifies the consecutive `handoffs`, of which the set of `term` has signed the first, and then `proof` with the
    /// last set. Returns the set that each handoff proves.
    fn verify_proofs(
        &self,
        term: &TrustedTerm,
        handoffs: &[HandoffProof],
        proof: Option<&FinalityProof>,
    ) -> Result<Vec<Arc<ValidatorSet>>, VerifyError>;

    /// Returns whether each of the non-empty `signatures` is its key's signature of `checkpoint`.
    fn verify_checkpoint_signatures(&self, checkpoint: Checkpoint, signatures: &[(BlsPublicKey, BlsSignature)])
    -> bool;
}

/// Verifies with the light client.
#[derive(Clone, Copy, Debug)]
pub struct BlsVerifier {
    chain_id: ChainId,
    parameters: ChainParameters,
}

impl BlsVerifier {
    /// A time at which no header is from the future. A quorum's signature does not depend on the local clock.
    const END_OF_TIME_MS: u64 = u64::MAX;

    /// Creates the verifier of a chain.
    pub fn new(chain_id: ChainId, parameters: ChainParameters) -> Self {
        Self { chain_id, parameters: ChainParameters { trusting_period_ms: u64::MAX, ..parameters } }
    }

    fn create_client(&self, TrustedTerm { header, set }: &TrustedTerm) -> LightClient {
        let is_root = header.height == self.parameters.get_root_height(self.parameters.get_open_term(header.height));
        let create_client = if is_root { LightClient::from_trusted_root } else { LightClient::from_trusted_header };
        create_client(self.chain_id, self.parameters, header.clone(), set.clone())
            .expect("a trusted header names its set")
    }
}

impl ProofVerifier for BlsVerifier {
    fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    fn verify_proofs(
        &self,
        term: &TrustedTerm,
        handoffs: &[HandoffProof],
        proof: Option<&FinalityProof>,
    ) -> Result<Vec<Arc<ValidatorSet>>, VerifyError> {
        let mut client = self.create_client(term);
        let mut sets = Vec::with_capacity(handoffs.len());
        for handoff in handoffs {
            client.verify_handoff(handoff, Self::END_OF_TIME_MS)?;
            sets.extend(client.get_validator_set(client.get_known_term()).cloned());
        }
        proof.map(|proof| client.verify_finality(proof, Self::END_OF_TIME_MS)).transpose()?;
        Ok(sets)
    }

    fn verify_checkpoint_signatures(
        &self,
        checkpoint: Checkpoint,
        signatures: &[(BlsPublicKey, BlsSignature)],
    ) -> bool {
        verify_each_signature(&Statement::Checkpoint(checkpoint).to_message(&self.chain_id), signatures).is_ok()
    }
}
