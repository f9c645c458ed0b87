//! The tables `payments` and `abandoned_payments`.

use rusqlite::{CachedStatement, Connection, Params, Row, params};
use tilbury_types::{BlockId, Hash, Height, Receipt, ShortBytes, TransactionId, decode, encode_into};

use super::checksum::add_to_checksum;
use crate::error::StorageError;
use crate::payment::{Outcome, Payment, PaymentRecord, Refund};
use crate::sqlite::read_amount;

const RECORD_COLUMNS: &str =
    "height, block_hash, receipt, parked_reason, timestamp_ms, accepted_reference, is_recorded";

/// Returns the record in `row`, which has [`RECORD_COLUMNS`], without its refunds.
fn read_record(row: &Row) -> Result<PaymentRecord, StorageError> {
    let block = BlockId { height: Height(row.get(0)?), hash: Hash(row.get(1)?) };
    let payment = Payment::from_receipt(&decode(&row.get::<_, Vec<u8>>(2)?)?, block, row.get(4)?);
    let accepted_reference = row.get::<_, Option<Vec<u8>>>(5)?.and_then(|bytes| ShortBytes::new(&bytes).ok());
    let payment = payment.ok_or(StorageError::Corrupt("a receipt is not a payment"))?;
    let valid_outcome = if row.get(6)? { Outcome::Recorded } else { Outcome::Fulfilled };
    let outcome = row.get::<_, Option<String>>(3)?.map_or(valid_outcome, Outcome::Parked);
    Ok(PaymentRecord { payment, outcome, accepted_reference, refunds: Vec::new() })
}

pub(crate) fn query_records(
    database: &Connection,
    clauses: &str,
    values: impl Params,
) -> Result<Vec<PaymentRecord>, StorageError> {
    let read_with_refunds = |row: &Row| {
        let mut record = read_record(row)?;
        if matches!(record.outcome, Outcome::Parked(_)) {
            record.refunds = read_refunds(database, record.payment.sequence)?;
        }
        Ok(record)
    };
    let query = format!("SELECT {RECORD_COLUMNS} FROM payments {clauses}");
    database.prepare_cached(&query)?.query_and_then(values, read_with_refunds)?.collect()
}

pub(crate) fn query_abandoned_records(
    database: &Connection,
    clauses: &str,
    values: impl Params,
) -> Result<Vec<PaymentRecord>, StorageError> {
    let query = format!("SELECT {RECORD_COLUMNS} FROM abandoned_payments {clauses}");
    database.prepare_cached(&query)?.query_and_then(values, read_record)?.collect()
}

/// Returns the payments that were parked and are not fully refunded, in sequence order.
pub(crate) fn read_refundable_payments(database: &Connection) -> Result<Vec<PaymentRecord>, StorageError> {
    let clauses = "INDEXED BY refundable_payments WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded";
    let mut records = query_records(database, clauses, [])?;
    records.sort_by_key(|record| record.payment.sequence);
    Ok(records)
}

/// Returns the payments that were parked and have no known refund, in sequence order.
pub(crate) fn read_unrefunded_payments(database: &Connection) -> Result<Vec<PaymentRecord>, StorageError> {
    Ok(read_refundable_payments(database)?.into_iter().filter(|record| record.refunds.is_empty()).collect())
}

pub(crate) fn read_record_page(
    database: &Connection,
    first_sequence: u64,
    max_count: u32,
) -> Result<Vec<PaymentRecord>, StorageError> {
    query_records(database, "WHERE sequence >= ? ORDER BY sequence LIMIT ?", params![first_sequence, max_count])
}

/// Returns the stored refunds of the payment `sequence`, oldest first.
pub(crate) fn read_refunds(database: &Connection, sequence: u64) -> rusqlite::Result<Vec<Refund>> {
    let query = "SELECT id, amount, precedes_freeze FROM refunds WHERE payment_sequence = ? ORDER BY outgoing_sequence";
    let read_refund = |row: &rusqlite::Row| {
        Ok(Refund { id: TransactionId(row.get(0)?), amount: read_amount(row, 1)?, precedes_freeze: row.get(2)? })
    };
    database.prepare_cached(query)?.query_map([sequence], read_refund)?.collect()
}

/// Inserts many records with one statement and one buffer.
pub(crate) struct RecordWriter<'a> {
    statement: CachedStatement<'a>,
    encoded_receipt: Vec<u8>,
}

impl<'a> RecordWriter<'a> {
    pub(crate) fn new(database: &'a Connection) -> rusqlite::Result<Self> {
        let statement = database.prepare_cached("INSERT INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
        Ok(Self { statement, encoded_receipt: Vec::new() })
    }

    /// Stores `record`, whose payment has `receipt`.
    pub(crate) fn insert_record(&mut self, record: &PaymentRecord, receipt: &Receipt) -> rusqlite::Result<()> {
        let PaymentRecord { payment, outcome, accepted_reference, .. } = record;
        let parked_reason = if let Outcome::Parked(reason) = outcome { Some(reason) } else { None };
        // The account has paid an assignment to itself, so there is no refund to search for.
        let is_fully_refunded = payment.get_assigned_store().is_some();
        self.encoded_receipt.clear();
        encode_into(receipt, &mut self.encoded_receipt);
        let values = params![
            payment.sequence,
            payment.block.height.0,
            payment.block.hash.0,
            self.encoded_receipt,
            parked_reason,
            payment.timestamp_ms,
            accepted_reference.as_ref().map(ShortBytes::as_slice),
            is_fully_refunded,
            *outcome == Outcome::Recorded,
        ];
        self.statement.execute(values).map(drop)
    }
}

/// Stores that the merchant has handed over the goods of the invoice `reference` for the parked payment `sequence`.
pub(crate) fn mark_accepted(database: &Connection, sequence: u64, reference: &ShortBytes) -> rusqlite::Result<()> {
    let update = "UPDATE payments SET accepted_reference = ? WHERE sequence = ?";
    database.prepare_cached(update)?.execute(params![reference.as_slice(), sequence])?;
    add_to_checksum(database, 1)
}

/// Stores that an abandoned fork or a lost database may have accepted any payment that this one has parked, and returns the number of new ones.
pub(crate) fn record_unknown_acceptances(database: &Connection) -> rusqlite::Result<usize> {
    let insert = "INSERT OR IGNORE INTO unknown_acceptances SELECT sequence FROM payments \
                  WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded AND accepted_reference IS NULL";
    database.execute(insert, [])
}

/// Returns whether an abandoned fork or a lost database may have accepted the parked payment `sequence`.
pub(crate) fn is_acceptance_unknown(database: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    database.prepare_cached("SELECT 1 FROM unknown_acceptances WHERE sequence = ?")?.exists([sequence])
}
