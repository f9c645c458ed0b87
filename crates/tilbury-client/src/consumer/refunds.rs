//! Finds the refunds of parked payments among the account's outgoing receipts.
//!
//! An audit proves the number of those receipts. They are fetched only while a parked payment has no known refund.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use rusqlite::{Connection, params};
use tilbury_light::VerifiedAccount;
use tilbury_types::{Receipt, Reference};

use super::ranges::{self, MISSING};
use super::records::read_unrefunded_payments;
use crate::StorageError;

/// Returns the outgoing receipts before `account` that can refund a parked payment, and have not been examined.
pub(super) fn find_unexamined_range(
    database: &Connection,
    account: &VerifiedAccount,
) -> Result<Option<RangeInclusive<u64>>, StorageError> {
    let last_sequence = account.get_record().map_or(0, |record| record.outgoing_sequence);
    let query = "SELECT next_outgoing_sequence, \
                 EXISTS (SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND refund_id IS NULL) FROM consumer";
    let (next_sequence, has_parked): (u64, bool) =
        database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
    // A payment that fills a gap can be parked, and have an earlier refund.
    if next_sequence > last_sequence || !ranges::read_ranges(database, MISSING)?.is_empty() {
        return Ok(None);
    }
    if has_parked {
        return Ok(Some(next_sequence..=last_sequence));
    }
    record_refunds(database, &[], last_sequence + 1).map(|()| None)
}

/// Stores the refunds among the outgoing `receipts`, and that those below `next_sequence` are examined or unavailable.
pub(super) fn record_refunds(
    database: &Connection,
    receipts: &[&Receipt],
    next_sequence: u64,
) -> Result<(), StorageError> {
    let records = read_unrefunded_payments(database)?.into_iter();
    let mut parked_payments: HashMap<_, _> = records.map(|record| (record.payment.id, record.payment)).collect();
    for receipt in receipts {
        if let Some((refund, _)) = receipt.get_payment()
            && let Reference::Refund(id) = refund.reference
            && parked_payments
                .get(&id)
                .is_some_and(|it| (it.sender, it.transfer.asset) == (refund.recipient, refund.asset))
            && let Some(payment) = parked_payments.remove(&id)
        {
            let update = "UPDATE payments SET refund_id = ?, refund_amount = ? WHERE sequence = ?";
            database.execute(update, params![receipt.id.0, refund.amount.to_string(), payment.sequence])?;
        }
    }
    Ok(database.execute("UPDATE consumer SET next_outgoing_sequence = ?", [next_sequence]).map(drop)?)
}

/// Returns whether a payment of a block after `since_ms` is parked, and neither accepted nor refunded.
pub(super) fn has_recent_parked_payment(database: &Connection, since_ms: u64) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND refund_id IS NULL AND timestamp_ms > ? \
                 AND accepted_reference IS NULL";
    database.prepare_cached(query)?.exists([since_ms])
}
