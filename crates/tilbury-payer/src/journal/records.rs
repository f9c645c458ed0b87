//! What the journal stores.

use tilbury_types::{Height, KeyedReceiptId, Leg, ResultCode, TransactionBody, TransactionId};

use super::convert_detail;
use crate::chain::FinalReceipt;
use crate::outcome::Fate;
use crate::validity::is_key_of_deadline;

/// One of the sender's proven receipts.
#[derive(Clone, Debug)]
pub(crate) struct StoredReceipt {
    /// Its outgoing sequence number, or zero if only a journal of release 0.1.0 has recorded it.
    pub(crate) sequence: u64,
    pub(crate) id: TransactionId,
    pub(crate) height: Height,
    pub(crate) timestamp_ms: u64,
    pub(crate) code: ResultCode,
    /// The action, unless the receipt omits it and another journal has sent it.
    pub(crate) leg: Option<Leg>,
}

impl From<&FinalReceipt> for StoredReceipt {
    fn from(&FinalReceipt { ref receipt, height, timestamp_ms, .. }: &FinalReceipt) -> Self {
        let (sequence, leg) = (receipt.outgoing_sequence, convert_detail(&receipt.detail));
        Self { sequence, id: receipt.id, height, timestamp_ms, code: receipt.code, leg }
    }
}

impl StoredReceipt {
    pub(crate) fn get_fate(&self) -> Fate {
        Fate::Executed { height: self.height, code: self.code }
    }

    pub(crate) fn is_success(&self) -> bool {
        self.get_fate().is_paid()
    }

    /// Returns whether `other` is a leg of the same execution of a key, or of the same transaction without one.
    pub(crate) fn has_same_instruction(&self, other: &Self) -> bool {
        self.id.0[..28] == other.id.0[..28]
    }

    /// Returns whether the key of the receipt, which must have one, results from the caller's `deadline_s`.
    pub(crate) fn has_deadline(&self, deadline_s: u32) -> bool {
        is_key_of_deadline(KeyedReceiptId::from_id(&self.id).deadline_s, self.leg.as_ref(), deadline_s)
    }

    /// Returns whether the receipt has paid a row or placed a hold, so that its name must execute no other order.
    pub(crate) fn is_executed_order(&self) -> bool {
        self.is_success() || self.code == ResultCode::HELD
    }
}

/// The rows of one batch in a transaction that was sent, and whose receipts the journal does not have.
#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    /// The ID of the first receipt if the ledger refuses the key. It identifies the attempt.
    pub(crate) id: TransactionId,
    /// The ID of the first receipt if the rows execute. Without a key, it equals `id`.
    pub(crate) first_receipt_id: TransactionId,
    /// The index from which the key is derived, if there is a key.
    pub(crate) part_index: Option<u32>,
    pub(crate) legs: Vec<Leg>,
    pub(crate) valid_until_ms: u64,
    /// The lowest outgoing sequence number that a receipt can have.
    pub(crate) first_sequence: u64,
    /// The block that proves that the transaction never executed.
    pub(crate) expiry_height: Option<Height>,
    /// The transaction, if a later run can send it again.
    pub(crate) body: Option<TransactionBody>,
}

impl Attempt {
    /// Iterates over the legs, each with the ID of its receipt.
    pub(crate) fn iterate_legs(&self) -> impl Iterator<Item = (TransactionId, &Leg)> {
        self.legs.iter().enumerate().map(|(index, leg)| (self.first_receipt_id.to_receipt_id(index), leg))
    }

    pub(crate) fn get_last_receipt_id(&self) -> TransactionId {
        self.first_receipt_id.to_receipt_id(self.legs.len() - 1)
    }

    pub(crate) fn get_deadline_s(&self) -> Option<u32> {
        self.part_index.map(|_| KeyedReceiptId::from_id(&self.first_receipt_id).deadline_s)
    }

    /// Returns whether the attempt has a key that results from the caller's `deadline_s`.
    pub(crate) fn has_deadline(&self, deadline_s: u32) -> bool {
        self.get_deadline_s().is_some_and(|it| is_key_of_deadline(it, self.legs.first(), deadline_s))
    }

    /// Returns whether the transaction is not proven to have expired without executing.
    pub(crate) fn is_pending(&self) -> bool {
        self.expiry_height.is_none()
    }

    /// Returns whether a block at `time_ms` or later can execute the transaction.
    pub(crate) fn is_open(&self, time_ms: u64) -> bool {
        self.is_pending() && self.valid_until_ms >= time_ms
    }
}

/// What the journal knows of the runs of one batch.
#[derive(Clone, Debug, Default)]
pub(crate) struct RunRecord {
    pub(crate) name: String,
    pub(crate) is_named: bool,
    /// Whether the user has got the results since the batch last sent a transaction.
    pub(crate) is_reported: bool,
    /// Whether its first run had [`crate::PayerConfig::allows_repeats`].
    pub(crate) allows_repeats: bool,
    /// The sequence number since which the batch has unpaid rows.
    pub(crate) due_sequence: Option<u64>,
    /// The sequence number before which a run last found every row paid.
    pub(crate) finished_sequence: u64,
}
