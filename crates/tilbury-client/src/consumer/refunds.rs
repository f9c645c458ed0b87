//! Finds the refunds of parked payments among the account's outgoing receipts.
//!
//! An audit proves the number of those receipts. New ones form a *refund gap*, whose receipts are in blocks up to its
//! `last_height`. A receipt leaves its gap only when it is verified, when the operator skips it, or when it cannot refund
//! anything. A payment in a gap of the lane can turn out to be parked, so meanwhile all unmatched refunds are kept.

use std::collections::HashMap;

use rusqlite::{Connection, params};
use tilbury_light::{VerifiedAccount, VerifiedReceipts};
use tilbury_types::{Height, Receipt, Reference, decode, encode};

use super::ranges::{self, MISSING, Range};
use super::records::read_unrefunded_payments;
use crate::guard::Guard;
use crate::{Payment, StorageError};

/// Returns the refund gaps that can have receipts from `height` on, in ascending order.
pub(crate) fn read_refund_gaps(database: &Connection, height: Height) -> rusqlite::Result<Vec<Range>> {
    let query = "SELECT first_sequence, last_sequence FROM refund_gaps WHERE last_height >= ? ORDER BY 1";
    database.prepare_cached(query)?.query_map([height.0], |row| Ok(row.get(0)?..=row.get(1)?))?.collect()
}

fn insert_refund_gap(database: &Connection, range: &Range, last_height: u64) -> rusqlite::Result<()> {
    if !range.is_empty() {
        database.execute("INSERT INTO refund_gaps VALUES (?, ?, ?)", [*range.start(), *range.end(), last_height])?;
    }
    Ok(())
}

/// Stores the outgoing receipts that `account` counts for the first time. Every payment before it is stored or in a gap.
pub(super) fn record_outgoing_counter(database: &Connection, account: &VerifiedAccount) -> rusqlite::Result<()> {
    let last_sequence = account.get_record().map_or(0, |record| record.outgoing_sequence);
    let next_sequence = read_next_outgoing_sequence(database)?;
    if next_sequence <= last_sequence {
        let last_height = account.get_block().get_height().0.saturating_sub(1);
        insert_refund_gap(database, &(next_sequence..=last_sequence), last_height)?;
        database.execute("UPDATE consumer SET next_outgoing_sequence = ?", [last_sequence + 1])?;
    }
    if ranges::read_ranges(database, MISSING)?.is_empty() || !Guard::RefundBesideGap.is_enabled() {
        let delete = "DELETE FROM refund_gaps WHERE NOT EXISTS (SELECT 1 FROM payments INDEXED BY unrefunded_payments \
                      WHERE parked_reason IS NOT NULL AND refund_id IS NULL AND height <= last_height)";
        database.prepare_cached(delete)?.execute([])?;
        database.prepare_cached("DELETE FROM unmatched_refunds WHERE TRUE")?.execute([])?;
    }
    Ok(())
}

/// Removes `range` from the refund gaps.
pub(super) fn remove_examined_range(database: &Connection, range: &Range) -> rusqlite::Result<()> {
    let delete = "DELETE FROM refund_gaps WHERE last_sequence >= ? AND first_sequence <= ? RETURNING *";
    let mut statement = database.prepare_cached(delete)?;
    let gaps = statement.query_map([range.start(), range.end()], |row| row.try_into())?;
    for (first, last, last_height) in gaps.collect::<Result<Vec<(u64, u64, u64)>, _>>()? {
        insert_refund_gap(database, &(first..=range.start() - 1), last_height)?;
        insert_refund_gap(database, &(range.end() + 1..=last), last_height)?;
    }
    Ok(())
}

/// Stores the refunds in `page` of the account's outgoing receipts, and that it is examined.
pub(super) fn record_outgoing_page(database: &Connection, page: &[VerifiedReceipts]) -> Result<(), StorageError> {
    for verified in page {
        let receipts = verified.get_receipts();
        let range = receipts[0].outgoing_sequence..=receipts[receipts.len() - 1].outgoing_sequence;
        remove_examined_range(database, &range)?;
        let update = "UPDATE refund_gaps SET last_height = min(last_height, ?) WHERE first_sequence < ?";
        database.prepare_cached(update)?.execute([verified.get_block().get_height().0, *range.start()])?;
        let is_refund = |receipt: &&Receipt| {
            receipt.get_payment().is_some_and(|(transfer, _)| matches!(transfer.reference, Reference::Refund(_)))
        };
        for receipt in receipts.iter().filter(is_refund) {
            let insert = "INSERT OR IGNORE INTO unmatched_refunds VALUES (?, ?)";
            database.prepare_cached(insert)?.execute(params![receipt.outgoing_sequence, encode(receipt)])?;
        }
    }
    match_refunds(database)
}

pub(crate) fn is_refund_of(receipt: &Receipt, payment: &Payment) -> bool {
    receipt.get_payment().is_some_and(|(refund, _)| {
        (&refund.reference, refund.recipient, refund.asset)
            == (&Reference::Refund(payment.id), payment.sender, payment.transfer.asset)
    })
}

/// Returns the first outgoing receipt that no audit has counted.
pub(crate) fn read_next_outgoing_sequence(database: &Connection) -> rusqlite::Result<u64> {
    database.prepare_cached("SELECT next_outgoing_sequence FROM consumer")?.query_row([], |row| row.get(0))
}

/// Moves each unmatched refund of a parked payment to that payment's record.
pub(super) fn match_refunds(database: &Connection) -> Result<(), StorageError> {
    let records = read_unrefunded_payments(database)?.into_iter();
    let mut parked_payments: HashMap<_, _> = records.map(|record| (record.payment.id, record.payment)).collect();
    let mut statement = database.prepare_cached("SELECT receipt FROM unmatched_refunds ORDER BY outgoing_sequence")?;
    for bytes in statement.query_map([], |row| row.get(0))?.collect::<Result<Vec<Vec<u8>>, _>>()? {
        let receipt: Receipt = decode(&bytes)?;
        if let Some((refund, _)) = receipt.get_payment()
            && let Reference::Refund(id) = refund.reference
            && parked_payments.get(&id).is_some_and(|payment| is_refund_of(&receipt, payment))
            && let Some(payment) = parked_payments.remove(&id)
        {
            let update = "UPDATE payments SET refund_id = ?, refund_amount = ? WHERE sequence = ?";
            database.execute(update, params![receipt.id.0, refund.amount.to_string(), payment.sequence])?;
            database
                .execute("DELETE FROM unmatched_refunds WHERE outgoing_sequence = ?", [receipt.outgoing_sequence])?;
        }
    }
    Ok(())
}

/// Returns whether a payment of a block after `since_ms` is parked, and neither accepted nor refunded.
pub(super) fn has_recent_parked_payment(database: &Connection, since_ms: u64) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND refund_id IS NULL AND timestamp_ms > ? \
                 AND accepted_reference IS NULL";
    database.prepare_cached(query)?.exists([since_ms])
}
