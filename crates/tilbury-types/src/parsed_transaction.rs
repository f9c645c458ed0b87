//! A transaction within a client's request. A gateway can judge it by its sender before it copies or hashes it.

use alloc::vec::Vec;

use bytes::Bytes;

use crate::batch_entry::{EntryLayout, read_sender};
use crate::{Address, BatchEntry, BatchError, ChainId, MessageList, TransactionId};

/// The encoding of a well-formed transaction.
#[derive(Clone, Copy, Debug)]
pub struct ParsedTransaction<'a> {
    bytes: &'a [u8],
    layout: EntryLayout,
}

impl<'a> ParsedTransaction<'a> {
    /// Parses the transaction at the start of `bytes`.
    ///
    /// # Errors
    /// Returns [`BatchError`] if it is malformed, or is for another chain.
    pub fn parse_prefix(chain_id: &ChainId, bytes: &'a [u8]) -> Result<Self, BatchError> {
        EntryLayout::parse_bytes(chain_id, bytes).map(|(layout, length)| Self { bytes: &bytes[..length], layout })
    }

    /// As [`Self::parse_prefix`], but returns `None` for anything but a plain transfer, and so allocates nothing.
    #[inline]
    pub fn parse_plain_prefix(chain_id: &ChainId, bytes: &'a [u8]) -> Option<Self> {
        let (layout, length) = EntryLayout::parse_plain_transfer(chain_id, bytes)?;
        Some(Self { bytes: &bytes[..length], layout })
    }

    /// Returns the size of the encoding in bytes.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// See [`BatchEntry::get_sender`].
    pub fn get_sender(&self) -> Address {
        read_sender(self.bytes)
    }

    /// See [`BatchEntry::get_weight`].
    pub fn get_weight(&self) -> usize {
        self.layout.get_weight()
    }

    /// Copies `transactions`, and computes all their IDs together.
    pub fn build_entries(chain_id: &ChainId, transactions: &[Self]) -> Vec<BatchEntry> {
        let mut messages = MessageList::with_capacity(transactions.len());
        transactions.iter().for_each(|it| it.layout.push_id_message(&mut messages, chain_id, it.bytes));
        // An entry that shared the request's bytes would keep all of them in memory for as long as it waits.
        let build_entry = |(transaction, hash): (&Self, crate::Hash)| BatchEntry {
            id: TransactionId(hash.0),
            bytes: Bytes::copy_from_slice(transaction.bytes),
            layout: transaction.layout,
        };
        transactions.iter().zip(messages.compute_hashes()).map(build_entry).collect()
    }
}
