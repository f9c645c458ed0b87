//! The signature operations that consensus uses. A simulator replaces them with a faster implementation.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::bls::PublicKeyPoint;
use tilbury_types::{BlsPublicKey, BlsSecretKey, BlsSignature, Statement};

/// A statement with the signature of one vote key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementSignature {
    /// The statement.
    pub statement: Statement,
    /// Its signature.
    pub signature: BlsSignature,
}

/// A vote key in both of its forms.
#[derive(Clone, Copy, Debug)]
pub struct VerificationKey<'a> {
    /// The compressed key.
    pub vote_key: &'a BlsPublicKey,
    /// The decompressed key.
    pub point: &'a PublicKeyPoint,
}

/// An aggregatable signature scheme with deterministic signatures.
pub trait SignatureScheme: Send + Sync {
    /// Signs `message` with `secret_key`.
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature;

    /// Adds `signatures` without verifying them. Returns `None` if there is none or one is malformed.
    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;

    /// Returns whether `signature` is the aggregate of signatures of `message` by exactly `signers`.
    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool;
}

/// BLS12-381, as the protocol specifies.
#[derive(Clone, Copy, Debug)]
pub struct BlsScheme;

impl SignatureScheme for BlsScheme {
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature {
        secret_key.sign(message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        BlsSignature::aggregate(signatures).ok()
    }

    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        signature.verify(message, signers.iter().map(|signer| signer.point)).is_ok()
    }
}
