//! The journal's copy of the sender's outgoing receipts.

use std::ops::RangeInclusive;

use rusqlite::{Connection, params};
use tilbury_types::{Action, Height, ReceiptDetail, ResultCode, TransactionId, decode, encode};

use super::Journal;
use crate::chain::FinalReceipt;
use tilbury_client::StorageError;

/// The part of a receipt that decides an attempt's fate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReceiptSummary {
    pub(crate) sequence: u64,
    pub(crate) id: TransactionId,
    pub(crate) height: Height,
    pub(crate) timestamp_ms: u64,
    pub(crate) code: ResultCode,
}

/// A receipt whose transaction the journal does not hold.
pub(crate) struct ForeignReceipt {
    pub(crate) summary: ReceiptSummary,
    pub(crate) detail: ReceiptDetail,
    /// Whether it stops only an equal row, because the user has confirmed one that can be its edit.
    pub(crate) is_confirmed: bool,
}

impl ForeignReceipt {
    /// Returns the action, or `None` for a staking action, whose receipt does not have it.
    pub(crate) fn to_action(&self) -> Option<Action> {
        match &self.detail {
            ReceiptDetail::Transfer { transfer, .. } => Some(Action::Transfer(transfer.clone())),
            ReceiptDetail::Staking => None,
            ReceiptDetail::Governance(request) => Some(Action::Governance(request.clone())),
        }
    }
}

impl From<&FinalReceipt> for ReceiptSummary {
    fn from(FinalReceipt { receipt, height, timestamp_ms }: &FinalReceipt) -> Self {
        let (sequence, id, code) = (receipt.outgoing_sequence, receipt.id, receipt.code);
        Self { sequence, id, height: *height, timestamp_ms: *timestamp_ms, code }
    }
}

fn read_summary(row: &rusqlite::Row) -> rusqlite::Result<ReceiptSummary> {
    let (sequence, id, height, timestamp_ms, code) = row.try_into()?;
    Ok(ReceiptSummary { sequence, id: TransactionId(id), height: Height(height), timestamp_ms, code: ResultCode(code) })
}

/// Stores `receipt`, unless another run has. One that `is_own` needs no detail, because its attempt has the action.
pub(super) fn insert_receipt(database: &Connection, receipt: &FinalReceipt, is_own: bool) -> rusqlite::Result<()> {
    let ReceiptSummary { sequence, id, height, timestamp_ms, code } = receipt.into();
    let detail = (!is_own).then(|| encode(&receipt.receipt.detail));
    let query = "INSERT INTO receipts VALUES (?, ?, ?, ?, ?, ?, FALSE, FALSE) \
                 ON CONFLICT DO UPDATE SET detail = excluded.detail, is_outdated = FALSE WHERE is_outdated";
    database.prepare_cached(query)?.execute(params![sequence, id.0, height.0, timestamp_ms, code.0, detail]).map(drop)
}

impl Journal {
    /// Returns the sequence number up to which no receipt needs to be fetched, and the one up to which pruned receipts
    /// do not stop a run.
    pub(crate) fn read_history_bounds(&self) -> Result<(u64, u64), StorageError> {
        let query = "SELECT complete_sequence, accepted_sequence FROM sender";
        Ok(self.database.query_row(query, [], |row| row.try_into())?)
    }

    /// Returns the highest sequence number of a stored receipt, or zero.
    pub(crate) fn read_last_sequence(&self) -> Result<u64, StorageError> {
        Ok(self.database.query_row("SELECT coalesce(max(sequence), 0) FROM receipts", [], |row| row.get(0))?)
    }

    /// Returns the lowest sequence number from `first_sequence` on that has no stored receipt.
    pub(crate) fn find_unused_sequence(&self, first_sequence: u64) -> Result<u64, StorageError> {
        let end_sequence = first_sequence.max(self.read_last_sequence()? + 1);
        Ok(self.list_missing_ranges(first_sequence..=end_sequence)?.first().map_or(end_sequence, |it| *it.start()))
    }

    /// Returns the sequence numbers in `range` that have no stored receipt, in ascending order.
    pub(crate) fn list_missing_ranges(
        &self,
        range: RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        self.list_other_ranges(range, "SELECT sequence FROM receipts WHERE sequence BETWEEN ? AND ? ORDER BY sequence")
    }

    /// As [`Self::list_missing_ranges`], with the receipts that an earlier format stored without their details.
    pub(crate) fn list_unfetched_ranges(
        &self,
        range: RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        let query =
            "SELECT sequence FROM receipts WHERE sequence BETWEEN ? AND ? AND NOT is_outdated ORDER BY sequence";
        self.list_other_ranges(range, query)
    }

    /// Returns the sequence numbers in `range` that `query` does not select.
    fn list_other_ranges(
        &self,
        range: RangeInclusive<u64>,
        query: &str,
    ) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        let mut statement = self.database.prepare_cached(query)?;
        let sequences = statement.query_map([range.start(), range.end()], |row| row.get(0))?;
        let (mut missing_ranges, mut next_sequence) = (Vec::new(), *range.start());
        for sequence in sequences.chain([Ok(range.end() + 1)]) {
            let sequence: u64 = sequence?;
            if sequence > next_sequence {
                missing_ranges.push(next_sequence..=sequence - 1);
            }
            next_sequence = sequence + 1;
        }
        Ok(missing_ranges)
    }

    /// Returns the stored receipts from `first_sequence` on whose blocks are not later than `last_timestamp_ms`.
    pub(crate) fn list_receipts(
        &self,
        first_sequence: u64,
        last_timestamp_ms: u64,
    ) -> Result<Vec<ReceiptSummary>, StorageError> {
        let mut statement =
            self.database.prepare_cached("SELECT * FROM receipts WHERE sequence >= ? ORDER BY sequence")?;
        let receipts = statement.query_map([first_sequence], read_summary)?;
        let is_late = |receipt: &ReceiptSummary| receipt.timestamp_ms > last_timestamp_ms;
        Ok(receipts.take_while(|receipt| !receipt.as_ref().is_ok_and(is_late)).collect::<Result<_, _>>()?)
    }

    /// Sets [`ForeignReceipt::is_confirmed`] of the receipt `sequence`.
    pub(crate) fn confirm_receipt(&self, sequence: u64) -> Result<(), StorageError> {
        let query = "UPDATE receipts SET is_confirmed = TRUE WHERE sequence = ?";
        Ok(self.database.prepare_cached(query)?.execute([sequence]).map(drop)?)
    }

    /// Returns the foreign receipts from `first_sequence` on, in ascending order.
    pub(crate) fn list_foreign_receipts(&self, first_sequence: u64) -> Result<Vec<ForeignReceipt>, StorageError> {
        let query = "SELECT * FROM receipts INDEXED BY foreign_receipts \
                     WHERE sequence >= ? AND detail IS NOT NULL \
                     AND NOT EXISTS (SELECT 1 FROM attempts WHERE transaction_id = id) ORDER BY sequence";
        let read_receipt = |row: &rusqlite::Row| {
            let detail = decode(&row.get::<_, Vec<u8>>("detail")?)?;
            Ok(ForeignReceipt { summary: read_summary(row)?, detail, is_confirmed: row.get("is_confirmed")? })
        };
        self.database.prepare_cached(query)?.query_and_then([first_sequence], read_receipt)?.collect()
    }
}
