//! The receipts of a block, kept as the differences from its batches.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Action, Amount, Batch, BatchEntry, Domain, Hash, MessageList, Receipt, ReceiptDetail, ResultCode, TransactionId,
    hash_fixed_messages,
};

use crate::parallel::map_tasks;

/// Number of leaves or nodes that one task hashes. It is even.
const TASK_LENGTH: usize = 2048;

/// The position of a transaction in a block: the index of its batch, and its index there.
pub(crate) type EntryPosition = [u16; 2];

/// The part of a receipt that the transaction does not hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outcome {
    pub(crate) position: EntryPosition,
    pub(crate) outgoing_sequence: u64,
    /// Zero unless the transaction is a successful transfer.
    pub(crate) incoming_sequence: u64,
    pub(crate) fee: Amount,
    pub(crate) code: ResultCode,
}

#[inline]
pub(crate) fn get_entry(batches: &[Arc<Batch>], [batch_index, entry_index]: EntryPosition) -> &BatchEntry {
    &batches[usize::from(batch_index)].get_entries()[usize::from(entry_index)]
}

/// One receipt per executed transaction, in execution order.
///
/// Dereferencing decodes all of them once, and keeps about 220 bytes for each. The methods of this type do not, so a
/// validator never pays for that.
#[derive(Clone)]
pub struct Receipts {
    pub(crate) batches: Vec<Arc<Batch>>,
    outcomes: Vec<Outcome>,
    decoded: OnceLock<Vec<Receipt>>,
}

impl Receipts {
    pub(crate) fn new(batches: &[Arc<Batch>], outcomes: Vec<Outcome>) -> Self {
        Self { batches: batches.to_vec(), outcomes, decoded: OnceLock::new() }
    }

    /// Returns the number of receipts.
    pub fn len(&self) -> usize {
        self.outcomes.len()
    }

    /// Returns whether there are no receipts.
    pub fn is_empty(&self) -> bool {
        self.outcomes.is_empty()
    }

    /// Iterates over the IDs of the executed transactions.
    pub fn iterate_ids(&self) -> impl ExactSizeIterator<Item = &TransactionId> {
        self.outcomes.iter().map(|outcome| get_entry(&self.batches, outcome.position).get_id())
    }

    /// Decodes receipt `index`, which must be below [`Self::len`].
    pub fn decode_receipt(&self, index: usize) -> Receipt {
        let Outcome { position, outgoing_sequence, incoming_sequence, fee, code } = self.outcomes[index];
        let entry = get_entry(&self.batches, position);
        let detail = match entry.to_transaction().body.action {
            Action::Transfer(transfer) => ReceiptDetail::Transfer { transfer, incoming_sequence },
            Action::Compound(_) => unreachable!("no block up to LATEST_PROTOCOL_VERSION has a compound transaction"),
            Action::Staking(_) => ReceiptDetail::Staking,
            Action::Governance(request) => ReceiptDetail::Governance(request),
        };
        Receipt { id: *entry.get_id(), sender: entry.get_sender(), outgoing_sequence, fee, code, detail }
    }

    /// Appends the encoding of receipt `index` to `bytes`, without decoding it.
    #[inline]
    pub fn encode_receipt(&self, index: usize, bytes: &mut Vec<u8>) {
        /// The tags of [`Action`] and of [`ReceiptDetail`], which are the same.
        const TRANSFER_TAG: u8 = 0;
        const STAKING_TAG: u8 = 1;
        let outcome = &self.outcomes[index];
        let entry = get_entry(&self.batches, outcome.position);
        bytes.extend_from_slice(&entry.get_id().0);
        bytes.extend_from_slice(&entry.get_sender().0);
        bytes.extend_from_slice(&outcome.outgoing_sequence.to_le_bytes());
        bytes.extend_from_slice(&outcome.fee.0.to_le_bytes());
        bytes.extend_from_slice(&outcome.code.0.to_le_bytes());
        let action = entry.get_action_bytes();
        bytes.extend_from_slice(if action[0] == STAKING_TAG { &[STAKING_TAG] } else { action });
        if action[0] == TRANSFER_TAG {
            bytes.extend_from_slice(&outcome.incoming_sequence.to_le_bytes());
        }
    }

    pub(crate) fn build_tree(&self) -> MerkleTree {
        let hash_leaves = |first_index: usize| {
            let indices = first_index..self.len().min(first_index + TASK_LENGTH);
            let mut messages = MessageList::with_capacity(indices.len());
            indices.for_each(|index| {
                messages.push_message(Domain::ReceiptLeaf, |bytes| self.encode_receipt(index, bytes))
            });
            messages.compute_hashes()
        };
        let leaves = map_tasks((0..self.len()).step_by(TASK_LENGTH), self.len(), hash_leaves).concat();
        MerkleTree::with_level_builder(leaves, |level| {
            map_tasks(level.chunks(TASK_LENGTH), level.len() / 2, hash_level).concat()
        })
    }
}

/// Returns [`MerkleTree::combine_pair`] of each two of `nodes`.
fn hash_level(nodes: &[Hash]) -> Vec<Hash> {
    let (pairs, remainder) = nodes.as_chunks();
    let mut parents = hash_fixed_messages::<65>(Domain::MerkleNode, pairs.iter().map(Hash::join_pair));
    parents.extend_from_slice(remainder);
    parents
}

impl Deref for Receipts {
    type Target = [Receipt];

    fn deref(&self) -> &[Receipt] {
        self.decoded.get_or_init(|| (0..self.len()).map(|index| self.decode_receipt(index)).collect())
    }
}

impl<'a> IntoIterator for &'a Receipts {
    type Item = &'a Receipt;
    type IntoIter = std::slice::Iter<'a, Receipt>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Receipts {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Receipts {}

impl fmt::Debug for Receipts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries((0..self.len()).map(|index| self.decode_receipt(index))).finish()
    }
}
