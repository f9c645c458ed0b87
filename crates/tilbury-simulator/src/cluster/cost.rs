//! The time that computation takes on one core, and the substitutes for signature verification.
//!
//! The figures are rounded from `journal/separate-machines.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tilbury_consensus::{SignatureScheme, VerificationKey};
use tilbury_light::VerifyError;
use tilbury_mempool::{EntryList, Hint, ListVerdict, Verifier};
use tilbury_sync::{BlsVerifier, ProofVerifier, TrustedTerm};
use tilbury_types::{
    Authorization, BatchEntry, BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, ChainParameters, Checkpoint,
    Ed25519Signature, FinalityCertificate, FinalityProof, Genesis, HandoffProof, Operation, OperationError, Statement,
    ValidatorSet,
};

use crate::keys::{IndexedSet, add_signatures, compute_aggregate, is_signed, sign_statement, sign_with_bls};

/// Handling one input, apart from signatures.
pub(super) const INPUT_US: u64 = 5;
/// Verifying a BLS signature.
pub(super) const PAIRING_US: u64 = 1000;
const BLS_SIGNING_US: u64 = 350;
/// Decompressing a BLS signature and adding it to an aggregate.
const AGGREGATION_US: u64 = 30;

/// The signature of every valid simulated transaction.
pub(crate) const VALID_AUTHORIZATION: Authorization = Authorization::Ed25519(Ed25519Signature::ZERO);

/// The substitute for BLS. It adds up the time that BLS would take.
#[derive(Default)]
pub(super) struct MeteredScheme {
    elapsed_us: AtomicU64,
}

impl MeteredScheme {
    /// Returns the time of the operations since the last call.
    pub(super) fn take_elapsed_us(&self) -> u64 {
        let elapsed_us = self.elapsed_us.load(Ordering::Relaxed);
        self.elapsed_us.store(0, Ordering::Relaxed);
        elapsed_us
    }

    fn charge_time(&self, duration_us: u64) {
        self.elapsed_us.fetch_add(duration_us, Ordering::Relaxed);
    }
}

impl SignatureScheme for MeteredScheme {
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature {
        self.charge_time(BLS_SIGNING_US);
        compute_aggregate(message, [secret_key.get_public_key()].into_iter())
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.charge_time(AGGREGATION_US * signatures.len() as u64);
        (!signatures.is_empty()).then(|| add_signatures(signatures))
    }

    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        self.charge_time(PAIRING_US);
        !signers.is_empty() && *signature == compute_aggregate(message, signers.iter().map(|signer| *signer.vote_key))
    }
}

/// Checks substitute signatures for the mempool and for sync.
pub(super) struct SubstituteVerifier {
    chain_id: ChainId,
    parameters: ChainParameters,
    light_client: BlsVerifier,
}

impl SubstituteVerifier {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let (chain_id, parameters) = (genesis.compute_chain_id(), genesis.parameters);
        Self { chain_id, parameters, light_client: BlsVerifier::new(chain_id, parameters) }
    }

    /// Replaces a valid substitute signature by `set` with the BLS signature of the same signers.
    fn convert_to_bls(&self, set: &ValidatorSet, proof: &FinalityProof) -> FinalityProof {
        let (_, statement, signature) = proof.certificate.to_statement(&self.parameters, proof.header.compute_id());
        let (signers, mut converted) = (IndexedSet::new(set).to_mask(&signature.signers), proof.clone());
        if !signers.is_empty() && signature.aggregate == sign_statement(&self.chain_id, &statement, signers.iter()) {
            let (FinalityCertificate::DirectChild { signature, .. } | FinalityCertificate::Commit(signature)) =
                &mut converted.certificate;
            signature.aggregate = sign_with_bls(&self.chain_id, &statement, signers);
        }
        converted
    }
}

impl Verifier for SubstituteVerifier {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        let is_invalid = |entry: &BatchEntry| entry.iterate_signatures().any(|(_, it)| it != Ed25519Signature::ZERO);
        let verify_list = |list: &EntryList| {
            let invalid_indices = (0..list.entries.len()).filter(|index| is_invalid(list.entries[*index]));
            // Substitute hints have no meaning, but load the links as real ones do.
            let signature_count = list.entries.iter().map(|entry| entry.count_signatures()).sum();
            let hints = vec![Hint::NONE; if list.creates_hints { signature_count } else { 0 }];
            ListVerdict { invalid_indices: invalid_indices.take(list.max_invalid_count).collect(), hints }
        };
        lists.iter().map(verify_list).collect()
    }

    fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError> {
        let is_valid = operation.to_signed_statements().iter().all(|signed| is_signed(&self.chain_id, signed));
        if is_valid && !matches!(operation, Operation::Evidence(_)) {
            return Ok(());
        }
        // No substitute is a point, so the real check fails at the first signature, after its other checks.
        match operation.verify(&self.chain_id) {
            Err(OperationError::Signature(_)) if is_valid => Ok(()),
            result => result,
        }
    }
}

impl ProofVerifier for SubstituteVerifier {
    fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    fn verify_proofs(
        &self,
        term: &TrustedTerm,
        handoffs: &[HandoffProof],
        proof: Option<&FinalityProof>,
    ) -> Result<Vec<Arc<ValidatorSet>>, VerifyError> {
        let mut set = term.set.clone();
        let convert_handoff = |HandoffProof { finality, difference }: &HandoffProof| {
            let finality = self.convert_to_bls(&set, finality);
            set = set.apply_difference(difference).map_or(set.clone(), Arc::new);
            HandoffProof { finality, difference: difference.clone() }
        };
        let handoffs: Vec<_> = handoffs.iter().map(convert_handoff).collect();
        self.light_client.verify_proofs(term, &handoffs, proof.map(|proof| self.convert_to_bls(&set, proof)).as_ref())
    }

    fn verify_checkpoint_signatures(
        &self,
        checkpoint: Checkpoint,
        signatures: &[(BlsPublicKey, BlsSignature)],
    ) -> bool {
        let message = Statement::Checkpoint(checkpoint).to_message(&self.chain_id);
        signatures
            .iter()
            .all(|(vote_key, signature)| *signature == compute_aggregate(&message, [*vote_key].into_iter()))
    }
}
