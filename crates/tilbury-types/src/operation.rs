//! Operations: block entries that vote keys authorize. They pay no fee and have no receipt.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlsError, BlsPublicKey, BlsSignature, ChainId, Checkpoint, Hash, MAX_SEAT_COUNT, Statement};

/// One validator's signature of a [`Checkpoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointSignature {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// The signer.
    pub vote_key: BlsPublicKey,
    /// The signature of [`Statement::Checkpoint`].
    pub signature: BlsSignature,
}

/// A statement with the aggregate signature of one or more named keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    /// The signed message.
    pub statement: Statement,
    /// The signers, in strictly ascending order. Each must be a registered key.
    pub signers: Vec<BlsPublicKey>,
    /// The sum of their signatures.
    pub signature: BlsSignature,
}

/// Proof that vote keys broke a slashing rule.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two statements that conflict. The offenders are the keys that signed both.
    Conflict(Box<[SignedStatement; 2]>),
    /// A checkpoint that differs from the chain's checkpoint of the same term. The offenders are its signers.
    FalseCheckpoint(Box<SignedStatement>),
}

/// An entry of a block body that is not a transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Shows that the signer is ready, and contributes to checkpoint certificates.
    CheckpointSignature(CheckpointSignature),
    /// Marks the point after which a fenced validator's next term may start.
    FenceNonce {
        /// The random nonce.
        nonce: Hash,
        /// The fenced validator.
        vote_key: BlsPublicKey,
        /// The signature of [`Statement::FenceNonce`].
        signature: BlsSignature,
    },
    /// Slashes and jails the offenders.
    Evidence(Evidence),
}

/// An operation is invalid in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    /// A signer list is too long, unordered or has a repeated key.
    #[error("signers must be at most {MAX_SEAT_COUNT} keys in strictly ascending order")]
    MalformedSigners,
    /// The evidence does not show a violation by any key.
    #[error("evidence does not show a slashable statement by any key")]
    NoOffense,
    /// A signature is invalid.
    #[error(transparent)]
    Signature(#[from] BlsError),
}

impl SignedStatement {
    /// Returns `statement` signed by the single key `vote_key`.
    pub fn new(statement: Statement, vote_key: BlsPublicKey, signature: BlsSignature) -> Self {
        Self { statement, signers: alloc::vec![vote_key], signature }
    }

    /// Verifies the signature. The caller must check that every signer is registered, which excludes rogue keys.
    ///
    /// # Errors
    /// Returns [`OperationError`] if the signer list or the signature is invalid.
    pub fn verify(&self, chain_id: &ChainId) -> Result<(), OperationError> {
        if self.signers.len() > MAX_SEAT_COUNT.into() || !self.signers.is_sorted_by(|first, second| first < second) {
            return Err(OperationError::MalformedSigners);
        }
        let points = self.signers.iter().map(BlsPublicKey::decompress).collect::<Result<Vec<_>, _>>()?;
        Ok(self.signature.verify(&self.statement.to_message(chain_id), &points)?)
    }
}

impl Evidence {
    /// Returns the accused keys, or none if the statements are not slashable in any protocol version. Signatures
    /// are not checked.
    pub fn get_offenders(&self) -> Vec<BlsPublicKey> {
        match self {
            Self::Conflict(pair) if pair[0].statement.conflicts_in_version_2(&pair[1].statement) => {
                pair[0].signers.iter().filter(|key| pair[1].signers.binary_search(key).is_ok()).copied().collect()
            }
            Self::FalseCheckpoint(signed) if matches!(signed.statement, Statement::Checkpoint(_)) => {
                signed.signers.clone()
            }
            _ => Vec::new(),
        }
    }
}

impl Operation {
    /// Returns the signed statements that this operation contains.
    pub fn to_signed_statements(&self) -> Vec<SignedStatement> {
        match self {
            Self::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }) => {
                alloc::vec![SignedStatement::new(Statement::Checkpoint(*checkpoint), *vote_key, *signature)]
            }
            Self::FenceNonce { nonce, vote_key, signature } => {
                alloc::vec![SignedStatement::new(Statement::FenceNonce(*nonce), *vote_key, *signature)]
            }
            Self::Evidence(Evidence::Conflict(pair)) => pair.to_vec(),
            Self::Evidence(Evidence::FalseCheckpoint(signed)) => alloc::vec![(**signed).clone()],
        }
    }

    /// Iterates over the vote keys that this operation names, with repetitions.
    pub fn iterate_vote_keys(&self) -> impl Iterator<Item = &BlsPublicKey> {
        let (single_key, statements): (_, &[SignedStatement]) = match self {
            Self::CheckpointSignature(CheckpointSignature { vote_key, .. }) | Self::FenceNonce { vote_key, .. } => {
                (Some(vote_key), &[])
            }
            Self::Evidence(Evidence::Conflict(pair)) => (None, &pair[..]),
            Self::Evidence(Evidence::FalseCheckpoint(signed)) => (None, core::slice::from_ref(signed)),
        };
        single_key.into_iter().chain(statements.iter().flat_map(|signed| &signed.signers))
    }

    /// Performs the checks that need no ledger state.
    ///
    /// # Errors
    /// Returns [`OperationError`] for an invalid signature or for evidence without an offender.
    pub fn verify(&self, chain_id: &ChainId) -> Result<(), OperationError> {
        if matches!(self, Self::Evidence(evidence) if evidence.get_offenders().is_empty()) {
            return Err(OperationError::NoOffense);
        }
        self.to_signed_statements().iter().try_for_each(|signed| signed.verify(chain_id))
    }
}
