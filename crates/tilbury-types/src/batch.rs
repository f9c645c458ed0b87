//! Batches: the unit in which transactions are disseminated, verified and named by blocks.

use alloc::vec::Vec;

use bytes::Bytes;

use crate::batch_entry::EntryLayout;
use crate::{
    BatchEntry, ChainId, DecodeError, Domain, Hash, MAX_BATCH_TRANSACTION_COUNT, MessageList, TransactionError,
    TransactionId, decode, encode_into, hash_bytes,
};

/// The size of the transaction count at the start of a batch.
const COUNT_SIZE: usize = size_of::<u32>();
/// Maximum encoded size of a batch.
pub const MAX_BATCH_SIZE: usize = COUNT_SIZE + MAX_BATCH_TRANSACTION_COUNT * crate::MAX_TRANSACTION_SIZE;

/// Bytes are not a batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The encoding is too large.
    #[error("batch has {0} bytes, above the limit of {MAX_BATCH_SIZE}")]
    TooLarge(usize),
    /// The batch is empty or too heavy.
    #[error("batch has {0} signatures or legs, expected 1 to {MAX_BATCH_TRANSACTION_COUNT}")]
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
    bytes: Bytes,
    entries: Vec<BatchEntry>,
    signature_count: usize,
    weight: usize,
    min_version: u16,
}

impl Batch {
    /// Builds a batch from `entries`.
    ///
    /// # Errors
    /// Returns [`BatchError`] if `entries` is empty, too heavy or too large.
    pub fn new(entries: Vec<BatchEntry>) -> Result<Self, BatchError> {
        Self::from_slice(&entries)
    }

    /// As [`Self::new`]. A batch copies the bytes of its entries, so it need not own them.
    ///
    /// # Errors
    /// As [`Self::new`].
    pub fn from_slice(entries: &[BatchEntry]) -> Result<Self, BatchError> {
        let mut bytes = Vec::with_capacity(COUNT_SIZE + entries.iter().map(|entry| entry.bytes.len()).sum::<usize>());
        encode_into(&(entries.len() as u32), &mut bytes);
        entries.iter().for_each(|entry| bytes.extend_from_slice(&entry.bytes));
        check_size(bytes.len())?;
        Self::from_parts(bytes, entries.iter().map(|entry| (entry.id, (entry.layout, entry.bytes.len()))))
    }

    fn from_parts(
        bytes: Vec<u8>,
        items: impl Iterator<Item = (TransactionId, (EntryLayout, usize))>,
    ) -> Result<Self, BatchError> {
        let bytes = Bytes::from(bytes);
        let mut remainder = bytes.slice(COUNT_SIZE..);
        let (mut signature_count, mut weight, mut min_version) = (0, 0, 0);
        let entries = Vec::from_iter(items.map(|(id, (layout, length))| {
            let entry = BatchEntry { id, bytes: remainder.split_to(length), layout };
            signature_count += entry.count_signatures();
            weight += entry.get_weight();
            min_version = entry.get_min_version().max(min_version);
            entry
        }));
        if entries.len() != 1 {
            check_weight(weight)?;
        }
        Ok(Self { digest: Self::compute_digest(&bytes), entries, bytes, signature_count, weight, min_version })
    }

    /// Splits `entries` into the longest runs that each fit in a batch.
    pub fn split_entries(mut entries: &[BatchEntry]) -> impl Iterator<Item = &[BatchEntry]> {
        core::iter::from_fn(move || {
            let (mut weight, mut size) = (0, COUNT_SIZE);
            let is_within_limit = |entry: &&BatchEntry| {
                (weight, size) = (weight + entry.get_weight(), size + entry.bytes.len());
                weight <= MAX_BATCH_TRANSACTION_COUNT && size <= MAX_BATCH_SIZE
            };
            entries.split_off(..entries.iter().take_while(is_within_limit).count().max(1))
        })
    }

    /// Decodes `bytes`, the encoding of a `Vec<Transaction>`, without verifying signatures.
    ///
    /// # Errors
    /// Returns [`BatchError`] if the encoding or any transaction is malformed.
    pub fn decode(chain_id: &ChainId, bytes: Vec<u8>) -> Result<Self, BatchError> {
        check_size(bytes.len())?;
        let (count_bytes, mut remainder) = bytes.split_at(COUNT_SIZE.min(bytes.len()));
        let count = check_weight(decode::<u32>(count_bytes)? as usize)?;
        let (mut layouts, mut messages) = (Vec::with_capacity(count), MessageList::with_capacity(count));
        for _ in 0..count {
            let (layout, length) = EntryLayout::parse_bytes(chain_id, remainder)?;
            layout.push_id_message(&mut messages, chain_id, &remainder[..length]);
            remainder = &remainder[length..];
            layouts.push((layout, length));
        }
        decode::<()>(remainder)?;
        let ids = messages.compute_hashes().into_iter().map(|hash| TransactionId(hash.0));
        Self::from_parts(bytes, ids.zip(layouts))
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

    /// Returns the sum of [`BatchEntry::get_weight`], which is what the block limit counts.
    pub fn get_weight(&self) -> usize {
        self.weight
    }

    /// Returns the first protocol version whose blocks can hold this batch.
    pub fn get_min_version(&self) -> u16 {
        self.min_version
    }

    /// Returns the number of signatures, which determines the cost of verification.
    pub fn count_signatures(&self) -> usize {
        self.signature_count
    }

    /// Returns the transactions in execution order.
    pub fn get_entries(&self) -> &[BatchEntry] {
        &self.entries
    }
}

fn check_size(size: usize) -> Result<(), BatchError> {
    (size <= MAX_BATCH_SIZE).then_some(()).ok_or(BatchError::TooLarge(size))
}

fn check_weight(count: usize) -> Result<usize, BatchError> {
    (1..=MAX_BATCH_TRANSACTION_COUNT).contains(&count).then_some(count).ok_or(BatchError::TransactionCount(count))
}
