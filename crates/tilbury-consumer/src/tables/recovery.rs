//! Continues a database after a checkpoint has replaced its trusted state, which can have followed an abandoned fork.
//!
//! The continuing chain reuses the sequence numbers of that fork. So the next consumer compares its last records with the chain,
//! moves those of the fork to `abandoned_payments`, and continues at the first of them. A payment that both chains have executed
//! moves back with its outcome, and has no second effect. If the fork had payments without a record, any payment up to
//! `max_uncertain_height` can be one of them, and is parked. So are those up to `max_uncertain_sequence`, which another
//! database has processed or announced under an earlier release.
//!
//! A bridge then needs a new assignment. Its own can have been on the fork, and the operator can have settled payments by hand.
//!
//! Pruned and skipped payments have no record, so `passed_blocks` stands in: the payments from a row's `first_sequence` to the next
//! row or record are in that row's block or its ancestors.

use rusqlite::{Connection, OptionalExtension, Row, params};
use tilbury_light::LightClient;
use tilbury_terminal::ownership::{Backlog, LaneStatus};
use tilbury_types::{BlockId, Hash, Height, KeyedReceiptId, ShortBytes};

use super::checksum::add_to_checksum;
use super::consumer_row::{read_light_client, read_ownership, write_confirmed_client, write_ownership};
use super::invoices::{self, has_invoices};
use super::ranges::{MISSING, read_next_sequence};
use super::records::{query_abandoned_records, query_records, record_unknown_acceptances};
use super::refunds::restart_refund_search;
use crate::error::StorageError;
use crate::guard::Guard;
use crate::payment::{Outcome, Payment, PaymentRecord};
use crate::sqlite::begin_write;

/// Prepares `database` to continue from a checkpoint, inside an open transaction.
pub(crate) fn record_recovery(database: &Connection) -> rusqlite::Result<()> {
    write_confirmed_client(database, None)?;
    // The continuing chain reuses the outgoing sequence numbers of the abandoned one, so refunds and hold notices are read again.
    restart_refund_search(database)?;
    database.execute_batch(
        "UPDATE webhook SET next_notice_sequence = 1;
        DELETE FROM hold_notices;
        DELETE FROM notice_gaps;
        UPDATE refunds SET precedes_freeze = TRUE;
        UPDATE payments SET is_fully_refunded = FALSE WHERE sequence IN (SELECT payment_sequence FROM refunds);",
    )?;
    record_unknown_acceptances(database)?;
    invoices::extend_lifetimes(database, 0)
}

pub(crate) fn needs_fork_check(database: &Connection) -> rusqlite::Result<bool> {
    database.query_row("SELECT needs_fork_check FROM consumer", [], |row| row.get(0))
}

/// Returns the sequence number, block and time of the last record or passed block, before `end_sequence` if there is one.
pub(crate) fn read_previous_block(
    database: &Connection,
    end_sequence: Option<u64>,
) -> Result<Option<(u64, BlockId, u64)>, StorageError> {
    let query = "SELECT sequence, height, block_hash, timestamp_ms FROM payments WHERE sequence < ?1 UNION ALL \
                 SELECT * FROM passed_blocks WHERE first_sequence < ?1 ORDER BY 1 DESC LIMIT 1";
    let read_row = |row: &Row| {
        let block = BlockId { height: Height(row.get(1)?), hash: Hash(row.get(2)?) };
        Ok((row.get(0)?, block, row.get::<_, Option<u64>>(3)?.unwrap_or(0)))
    };
    Ok(database
        .prepare_cached(query)?
        .query_row([end_sequence.unwrap_or(i64::MAX.cast_unsigned())], read_row)
        .optional()?)
}

/// Stores that the payments without a record from `first_sequence` on are in `block` or its ancestors, unless it has such a block.
pub(crate) fn record_passed_block(
    database: &Connection,
    first_sequence: u64,
    block: BlockId,
    timestamp_ms: Option<u64>,
) -> rusqlite::Result<()> {
    let values = params![first_sequence, block.height.0, block.hash.0, timestamp_ms];
    database.prepare_cached("INSERT OR IGNORE INTO passed_blocks VALUES (?, ?, ?, ?)")?.execute(values).map(drop)
}

/// Deletes the passed blocks that are older than the trusting period, which no recovery can compare.
pub(crate) fn delete_old_blocks(database: &Connection) -> Result<(), StorageError> {
    let min_time_ms = compute_min_comparable_time_ms(&read_light_client(database)?);
    Ok(database.execute("DELETE FROM passed_blocks WHERE coalesce(timestamp_ms, 0) < ?", [min_time_ms]).map(drop)?)
}

pub(crate) fn compute_min_comparable_time_ms(light_client: &LightClient) -> u64 {
    light_client.get_finalized().get_timestamp_ms().saturating_sub(light_client.get_parameters().trusting_period_ms)
}

/// Moves the payments from `first_sequence` on, if there is one, out of the lane. The continuing chain has reached `height`.
pub(crate) fn rewind_database(
    database: &Connection,
    first_sequence: Option<u64>,
    height: Height,
) -> Result<(), StorageError> {
    let transaction = begin_write(database)?;
    transaction.execute("UPDATE consumer SET needs_fork_check = FALSE", [])?;
    let Some(first_sequence) = first_sequence.filter(|_| Guard::Rewind.is_enabled()) else {
        return Ok(transaction.commit()?);
    };
    record_recovery(&transaction)?;
    let last_sequence = read_next_sequence(&transaction)? - 1;
    for PaymentRecord { payment, .. } in
        query_records(&transaction, "WHERE sequence >= ? ORDER BY sequence", [first_sequence])?
    {
        let insert = "INSERT INTO abandoned_payments SELECT ?, height, block_hash, receipt, parked_reason, timestamp_ms, \
                      accepted_reference, is_recorded FROM payments WHERE sequence = ? \
                      RETURNING 1 + (accepted_reference IS NOT NULL)";
        let checksum: u64 = transaction.query_row(insert, params![payment.id.0, payment.sequence], |row| row.get(0))?;
        add_to_checksum(&transaction, checksum.wrapping_neg())?;
    }
    let update = "UPDATE consumer SET max_uncertain_height = ? \
                  WHERE EXISTS (SELECT 1 FROM gaps WHERE last_sequence >= ? AND status != ?)";
    transaction.execute(update, params![height.0, first_sequence, MISSING])?;
    if let Some(ownership) = read_ownership(&transaction)? {
        write_ownership(&transaction, ownership.with_status(LaneStatus::Waiting(Backlog::Foreign)))?;
    }
    for statement in [
        "DELETE FROM payments WHERE sequence >= ?",
        "DELETE FROM gaps WHERE first_sequence >= ?",
        "UPDATE gaps SET last_sequence = ?1 - 1 WHERE last_sequence >= ?1",
        "DELETE FROM passed_blocks WHERE first_sequence >= ?",
        "DELETE FROM refunds WHERE payment_sequence >= ?",
        "DELETE FROM unknown_acceptances WHERE sequence >= ?",
        "UPDATE consumer SET next_sequence = ?",
        "UPDATE webhook SET next_sequence = min(next_sequence, ?1), numeric_id_end_sequence = min(numeric_id_end_sequence, ?1)",
    ] {
        transaction.execute(statement, [first_sequence])?;
    }
    if has_invoices(&transaction)? {
        invoices::reopen_invoices(&transaction, first_sequence)?;
    }
    transaction.commit()?;
    tracing::warn!(
        "payments #{first_sequence} to #{last_sequence} can be from an abandoned fork; `tilbury payments` lists those with a record"
    );
    Ok(())
}

/// The outcome that a payment has had on an abandoned fork, and the invoice for which it was accepted there.
pub(crate) type EarlierOutcome = (Outcome, Option<ShortBytes>);

/// Removes `payment` from the abandoned ones if it is among them, inside an open transaction.
pub(crate) fn take_abandoned_outcome(
    database: &Connection,
    payment: &Payment,
) -> Result<Option<EarlierOutcome>, StorageError> {
    // The ID of a payment with an idempotency key does not cover its content.
    let Some(record) = query_abandoned_records(database, "WHERE id = ?", [payment.id.0])?
        .into_iter()
        .find(|record| has_equal_content(&record.payment, payment))
    else {
        return Ok(None);
    };
    let delete = "DELETE FROM abandoned_payments WHERE id = ? AND block_hash = ?";
    database.execute(delete, [payment.id.0, record.payment.block.hash.0])?;
    add_to_checksum(database, u64::from(record.accepted_reference.is_some()))?;
    if has_invoices(database)? {
        invoices::renumber_payment(database, &record, payment.sequence)?;
    }
    Ok(Some((record.outcome, record.accepted_reference)))
}

fn has_equal_content(first: &Payment, second: &Payment) -> bool {
    (first.sender, &first.transfer) == (second.sender, &second.transfer)
}

/// Returns whether [`take_abandoned_outcome`] or [`is_possibly_processed`] can find any payment of the block at `height` from
/// `first_sequence` on.
pub(crate) fn can_repeat_payments(
    database: &Connection,
    height: Height,
    first_sequence: u64,
) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM consumer \
                 WHERE max_uncertain_height >= ? OR max_uncertain_sequence >= ? OR EXISTS (SELECT 1 FROM abandoned_payments)";
    database.prepare_cached(query)?.exists([height.0, first_sequence])
}

/// Returns whether `payment` can repeat one that was processed before the database was rewound.
pub(crate) fn is_possibly_processed(database: &Connection, payment: &Payment) -> Result<bool, StorageError> {
    // The rerun of an order has its idempotency key, and usually another deadline. So does a later order with that name.
    let prefix = KeyedReceiptId::from_id(&payment.id).prefix.0;
    let records = query_abandoned_records(
        database,
        "WHERE id BETWEEN ? AND ?",
        [prefix.to_vec(), [&prefix[..], &[u8::MAX; 8]].concat()],
    )?;
    let query = "SELECT 1 FROM consumer WHERE max_uncertain_height >= ? OR max_uncertain_sequence >= ?";
    Ok(records.iter().any(|record| has_equal_content(&record.payment, payment))
        || database.prepare_cached(query)?.exists([payment.block.height.0, payment.sequence])?)
}
