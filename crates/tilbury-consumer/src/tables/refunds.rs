//! Finds the refunds of parked payments among the account's outgoing receipts.
//!
//! The table `refund_gaps` stores the unexamined ranges of a [`RefundSearch`], with heights as its block positions.
//! A payment in a gap of the lane can turn out to be parked, so meanwhile all unmatched refunds are kept.
//!
//! A payment can have several refunds, so the search ends only when they add up to its amount. After a freeze, each stored
//! refund has `precedes_freeze` until the search has found it again, or has examined every receipt that can be it.
//!
//! The consumer downloads nothing for a payment that it has fulfilled. `queries` finds those refunds on demand.

use std::collections::HashMap;

use rusqlite::{Connection, params};
use tilbury_light::{VerifiedAccount, VerifiedReceipts};
use tilbury_terminal::refunds::RefundSearch;
use tilbury_types::{Height, Receipt, Reference, TransactionId, decode, encode};

use super::ranges::{self, MISSING, Range};
use super::records::{read_refundable_payments, read_refunds};
use crate::error::StorageError;
use crate::guard::Guard;
use crate::payment::{Payment, sum_confirmed_refunds};

pub(crate) fn get_refunded_id(receipt: &Receipt) -> Option<TransactionId> {
    match receipt.get_payment()?.0.reference {
        Reference::Refund(id) => Some(id),
        _ => None,
    }
}

fn read_search(database: &Connection) -> rusqlite::Result<RefundSearch> {
    let mut statement = database.prepare_cached("SELECT * FROM refund_gaps ORDER BY first_sequence")?;
    let unexamined_ranges = statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    Ok(RefundSearch { next_outgoing_sequence: read_next_outgoing_sequence(database)?, unexamined_ranges })
}

fn update_search(database: &Connection, update: impl FnOnce(&mut RefundSearch)) -> rusqlite::Result<()> {
    let stored_search = read_search(database)?;
    let mut search = stored_search.clone();
    update(&mut search);
    if search != stored_search {
        database.execute("UPDATE consumer SET next_outgoing_sequence = ?", [search.next_outgoing_sequence])?;
        database.execute("DELETE FROM refund_gaps", [])?;
        let mut statement = database.prepare_cached("INSERT INTO refund_gaps VALUES (?, ?, ?)")?;
        search.unexamined_ranges.into_iter().try_for_each(|range| statement.execute(range).map(drop))?;
    }
    Ok(())
}

/// Returns the refund gaps that can have receipts from `height` on, in ascending order.
pub(crate) fn read_refund_gaps(database: &Connection, height: Height) -> rusqlite::Result<Vec<Range>> {
    let mut search = read_search(database)?;
    search.retain_candidates(Some(height.0));
    Ok(search.unexamined_ranges.into_iter().map(|(first, last, _)| first..=last).collect())
}

/// Stores the outgoing receipts that `account` counts for the first time. Every payment before it is stored or in a gap.
pub(crate) fn record_outgoing_counter(database: &Connection, account: &VerifiedAccount) -> rusqlite::Result<()> {
    let receipt_count = account.get_record().map_or(0, |record| record.outgoing_sequence);
    update_search(database, |search| search.record_audit(receipt_count, account.get_block().get_height().0))?;
    delete_abandoned_refunds(database)?;
    if ranges::read_ranges(database, MISSING)?.is_empty() || !Guard::RefundBesideGap.is_enabled() {
        let query = "SELECT min(height) FROM payments INDEXED BY refundable_payments \
                     WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded AND EXISTS (SELECT 1 FROM refund_gaps)";
        let min_height = database.prepare_cached(query)?.query_row([], |row| row.get(0))?;
        update_search(database, |search| search.retain_candidates(min_height))?;
        database.prepare_cached("DELETE FROM unmatched_refunds WHERE TRUE")?.execute([])?;
    }
    Ok(())
}

/// Deletes the refunds from before a freeze that no unexamined receipt can be. An audit must have followed that freeze.
fn delete_abandoned_refunds(database: &Connection) -> rusqlite::Result<()> {
    let delete = "DELETE FROM refunds WHERE precedes_freeze AND NOT EXISTS \
                  (SELECT 1 FROM payments, refund_gaps WHERE sequence = payment_sequence AND height <= last_height)";
    database.prepare_cached(delete)?.execute([]).map(drop)
}

/// Makes the next audit count every outgoing receipt as unexamined.
pub(crate) fn restart_refund_search(database: &Connection) -> rusqlite::Result<()> {
    database.execute_batch(
        "UPDATE consumer SET next_outgoing_sequence = 1, audit_block_time_ms = 0, audit_local_time_ms = 0;
        DELETE FROM refund_gaps;
        DELETE FROM unmatched_refunds;",
    )
}

/// Removes `range` from the refund gaps.
pub(crate) fn remove_examined_range(database: &Connection, range: &Range) -> rusqlite::Result<()> {
    update_search(database, |search| search.remove_range(range.clone().into_inner(), None))
}

/// Stores the refunds in `page` of the account's outgoing receipts, and that it is examined.
pub(crate) fn record_outgoing_page(database: &Connection, page: &[VerifiedReceipts]) -> Result<(), StorageError> {
    for verified in page {
        let receipts = verified.get_receipts();
        let range = (receipts[0].outgoing_sequence, receipts[receipts.len() - 1].outgoing_sequence);
        update_search(database, |search| search.remove_range(range, Some(verified.get_block().get_height().0)))?;
        for receipt in receipts.iter().filter(|receipt| get_refunded_id(receipt).is_some()) {
            let insert = "INSERT OR IGNORE INTO unmatched_refunds VALUES (?, ?)";
            database.prepare_cached(insert)?.execute(params![receipt.outgoing_sequence, encode(receipt)])?;
        }
    }
    match_refunds(database)?;
    Ok(delete_abandoned_refunds(database)?)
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

/// Stores and returns whether the refunds of `payment` add up to its amount.
pub(crate) fn update_refunded_flag(database: &Connection, payment: &Payment) -> rusqlite::Result<bool> {
    let is_fully_refunded =
        sum_confirmed_refunds(&read_refunds(database, payment.sequence)?) >= payment.transfer.amount;
    let update = "UPDATE payments SET is_fully_refunded = ? WHERE sequence = ?";
    database.execute(update, params![is_fully_refunded, payment.sequence]).map(|_| is_fully_refunded)
}

/// Moves each unmatched refund of a parked payment to that payment's record.
pub(crate) fn match_refunds(database: &Connection) -> Result<(), StorageError> {
    let records = read_refundable_payments(database)?.into_iter();
    let parked_payments: HashMap<_, _> = records.map(|record| (record.payment.id, record.payment)).collect();
    let mut statement = database.prepare_cached("SELECT receipt FROM unmatched_refunds ORDER BY outgoing_sequence")?;
    for bytes in statement.query_map([], |row| row.get(0))?.collect::<Result<Vec<Vec<u8>>, _>>()? {
        let receipt: Receipt = decode(&bytes)?;
        if let Some((refund, _)) = receipt.get_payment()
            && let Reference::Refund(id) = refund.reference
            && let Some(payment) = parked_payments.get(&id).filter(|payment| is_refund_of(&receipt, payment))
        {
            let values = params![payment.sequence, receipt.id.0, receipt.outgoing_sequence, refund.amount.to_string()];
            database.execute("INSERT OR REPLACE INTO refunds VALUES (?, ?, ?, ?, FALSE)", values)?;
            update_refunded_flag(database, payment)?;
            database
                .execute("DELETE FROM unmatched_refunds WHERE outgoing_sequence = ?", [receipt.outgoing_sequence])?;
        }
    }
    Ok(())
}

/// Returns whether a payment of a block after `since_ms` was parked, and is not fully refunded. An accepted one can have an excess.
pub(crate) fn has_recent_parked_payment(database: &Connection, since_ms: u64) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded AND timestamp_ms > ?";
    database.prepare_cached(query)?.exists([since_ms])
}
