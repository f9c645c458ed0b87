//! Batches: the unit in which transactions are disseminated, verified and named by blocks.

use alloc::vec::Vec;

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
use rand_core::CryptoRng;

use crate::{
    ChainId, DecodeError, Domain, Hash, Transaction, TransactionError, TransactionId, decode, encode, hash_bytes,
};

/// Maximum number of signatures in a batch, and therefore of transactions.
pub const MAX_BATCH_TRANSACTION_COUNT: usize = 2048;
/// Maximum encoded size of a batch.
pub const MAX_BATCH_SIZE: usize = 4 + MAX_BATCH_TRANSACTION_COUNT * crate::MAX_TRANSACTION_SIZE;

/// A well-formed transaction with its ID. Its signature is not necessarily verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchEntry {
    id: TransactionId,
    transaction: Transaction,
}

impl BatchEntry {
    /// Checks the structure of `transaction` and computes its ID.
    ///
    /// # Errors
    /// Returns [`TransactionError`] for a foreign chain or a field out of range.
    pub fn new(chain_id: &ChainId, transaction: Transaction) -> Result<Self, TransactionError> {
        transaction.body.check_structure(chain_id)?;
        transaction.authorization.check_structure()?;
        Ok(Self { id: transaction.body.compute_id(chain_id), transaction })
    }

    /// Returns the transaction's ID.
    pub fn get_id(&self) -> &TransactionId {
        &self.id
    }

    /// Returns the transaction.
    pub fn get_transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// Returns the number of signatures, which is what the limits of batches and blocks count.
    pub fn count_signatures(&self) -> usize {
        self.transaction.iterate_signatures().count()
    }

    /// Verifies every signature. The ledger checks that their keys authorize the sender's account.
    ///
    /// # Errors
    /// Returns [`TransactionError::InvalidSignature`].
    pub fn verify_signature(&self) -> Result<(), TransactionError> {
        let message = self.id.to_message();
        let is_valid =
            self.transaction.iterate_signatures().all(|(key, signature)| signature.is_valid(&key.0, &message));
        is_valid.then_some(()).ok_or(TransactionError::InvalidSignature)
    }
}

/// Verifies the signatures of all `entries` at once. It agrees with [`BatchEntry::verify_signature`] (ZIP-215).
///
/// # Errors
/// Returns [`TransactionError::InvalidSignature`] if any signature is invalid.
pub fn verify_signatures<'a>(
    entries: impl IntoIterator<Item = &'a BatchEntry>,
    random_source: impl CryptoRng,
) -> Result<(), TransactionError> {
    let mut verifier = batch::Verifier::new();
    for entry in entries {
        for (key, signature) in entry.transaction.iterate_signatures() {
            verifier.queue((VerificationKeyBytes::from(key.0), Signature::from(signature.0), &entry.id.to_message()));
        }
    }
    verifier.verify(random_source).map_err(|_| TransactionError::InvalidSignature)
}

/// Bytes are not a batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The encoding is too large.
    #[error("batch has {0} bytes, above the limit of {MAX_BATCH_SIZE}")]
    TooLarge(usize),
    /// The batch is empty or has too many signatures.
    #[error("batch has {0} signatures, expected 1 to {MAX_BATCH_TRANSACTION_COUNT}")]
    TransactionCount(usize),
    /// The encoding is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A transaction is malformed.
    #[error(transparent)]
    Transaction(#[from] TransactionError),
}

/// A list of well-formed transactions with its encoding and digest.
///
/// A block that names a batch with an invalid signature is invalid. A node therefore verifies a batch before it
/// proposes or votes for it, and need not verify the batches of a block that a quorum has attested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    digest: Hash,
    bytes: Vec<u8>,
    entries: Vec<BatchEntry>,
    signature_count: usize,
}

impl Batch {
    /// Builds a batch from `entries`.
    ///
    /// # Errors
    /// Returns [`BatchError::TransactionCount`] if `entries` is empty or too long.
    pub fn new(entries: Vec<BatchEntry>) -> Result<Self, BatchError> {
        let signature_count = check_signature_count(entries.iter().map(BatchEntry::count_signatures).sum())?;
        let bytes = encode(&entries.iter().map(BatchEntry::get_transaction).collect::<Vec<_>>());
        Ok(Self { digest: Self::compute_digest(&bytes), bytes, entries, signature_count })
    }

    /// Splits `entries` into the longest runs that each fit in a batch.
    pub fn split_entries(mut entries: &[BatchEntry]) -> impl Iterator<Item = &[BatchEntry]> {
        core::iter::from_fn(move || {
            let mut signature_count = 0;
            let is_within_limit = |entry: &&BatchEntry| {
                signature_count += entry.count_signatures();
                signature_count <= MAX_BATCH_TRANSACTION_COUNT
            };
            let run_length = entries.iter().take_while(is_within_limit).count();
            entries.split_off(..run_length).filter(|run| !run.is_empty())
        })
    }

    /// Decodes `bytes`, the encoding of a `Vec<Transaction>`, without verifying signatures.
    ///
    /// # Errors
    /// Returns [`BatchError`] if the encoding or any transaction is malformed.
    pub fn decode(chain_id: &ChainId, bytes: Vec<u8>) -> Result<Self, BatchError> {
        if bytes.len() > MAX_BATCH_SIZE {
            return Err(BatchError::TooLarge(bytes.len()));
        }
        let transactions: Vec<Transaction> = decode(&bytes)?;
        let signature_count =
            check_signature_count(transactions.iter().flat_map(Transaction::iterate_signatures).count())?;
        let mut entries = Vec::with_capacity(transactions.len());
        for transaction in transactions {
            entries.push(BatchEntry::new(chain_id, transaction)?);
        }
        Ok(Self { digest: Self::compute_digest(&bytes), bytes, entries, signature_count })
    }

    /// Returns the digest of the batch that `bytes` encodes. It covers the signatures.
    pub fn compute_digest(bytes: &[u8]) -> Hash {
        hash_bytes(Domain::Batch, &[bytes])
    }

    /// Returns the digest by which blocks name this batch.
    pub fn get_digest(&self) -> Hash {
        self.digest
    }

    /// Returns the canonical encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the number of signatures, which is what the block limit counts.
    pub fn count_signatures(&self) -> usize {
        self.signature_count
    }

    /// Returns the transactions in execution order.
    pub fn get_entries(&self) -> &[BatchEntry] {
        &self.entries
    }
}

fn check_signature_count(count: usize) -> Result<usize, BatchError> {
    (1..=MAX_BATCH_TRANSACTION_COUNT).contains(&count).then_some(count).ok_or(BatchError::TransactionCount(count))
}
