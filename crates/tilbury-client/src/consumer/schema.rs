//! The tables of a consumer's database, and access to them beside a running consumer.

use std::path::Path;

use rusqlite::{Connection, params};
use tilbury_light::LightClient;
use tilbury_types::{BlockId, Hash, Height, decode};

use super::payment::{Outcome, Payment, PaymentHandler, PaymentRecord};
use super::ranges::{self, MISSING, Range, SKIPPED};
use crate::StorageError;
use crate::database::{Database, DatabaseFormat, check_field};

pub(super) const FORMAT: DatabaseFormat =
    DatabaseFormat { application_id: 0x5449_4c43, migrations: &[create_version_1, migrate_to_version_2] };

fn create_version_1(database: &Connection) -> Result<(), StorageError> {
    Ok(database.execute_batch(
        "CREATE TABLE consumer (
            role TEXT NOT NULL, address BLOB NOT NULL, lane INTEGER NOT NULL,
            next_sequence INTEGER NOT NULL, light_client BLOB NOT NULL
        ) STRICT;
        CREATE TABLE payments (
            sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL,
            receipt BLOB NOT NULL, parked_reason TEXT
        ) STRICT;",
    )?)
}

/// `file_id` reveals a copy. Until `is_confirmed` is set, only payments after `creation_time_ms` are processed.
fn migrate_to_version_2(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN file_id TEXT;
        ALTER TABLE consumer ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT TRUE;
        ALTER TABLE consumer ADD COLUMN creation_time_ms INTEGER;
        CREATE TABLE gaps (
            first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL,
            status TEXT NOT NULL CHECK (status IN ('missing', 'skipped'))
        ) STRICT;",
    )?;
    // Version 1 did not store its first sequence number.
    let query = "SELECT coalesce((SELECT min(sequence) FROM payments), (SELECT next_sequence FROM consumer), 1)";
    let first_sequence: u64 = database.query_row(query, [], |row| row.get(0))?;
    Ok(ranges::insert_range(database, &(1..=first_sequence.saturating_sub(1)), SKIPPED)?)
}

pub(super) fn read_light_client(database: &Connection) -> Result<LightClient, StorageError> {
    let bytes: Vec<u8> = database.query_row("SELECT light_client FROM consumer", [], |row| row.get(0))?;
    Ok(LightClient::from_bytes(&bytes)?)
}

pub(crate) fn read_stored_client(path: &Path) -> Result<LightClient, StorageError> {
    read_light_client(&*Database::open_existing(path, &FORMAT)?)
}

pub(super) fn check_role<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    check_field("role", read_role(database)?.as_str(), H::ROLE)
}

fn read_role(database: &Connection) -> rusqlite::Result<String> {
    database.query_row("SELECT role FROM consumer", [], |row| row.get(0))
}

/// Returns the [`PaymentHandler::ROLE`] of the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_consumer_role(path: &Path) -> Result<String, StorageError> {
    Ok(read_role(&*Database::open_existing(path, &FORMAT)?)?)
}

/// Opens the existing database of the application `H` without its lock, for access to the application's own tables.
pub(crate) fn open_shared_database<H: PaymentHandler>(path: &Path) -> Result<Database, StorageError> {
    let database = Database::open_existing(path, &FORMAT)?;
    check_role::<H>(&database)?;
    Ok(database)
}

/// Returns the sequence numbers of the payments that the consumer at `path` has passed and still has to process.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_gaps(path: &Path) -> Result<Vec<Range>, StorageError> {
    let database = Database::open_existing(path, &FORMAT)?;
    Ok(if database.table_exists(None, "gaps")? { ranges::read_ranges(&database, MISSING)? } else { Vec::new() })
}

/// Returns at most `max_count` durable records of the application `H` at `path`, from the sequence number
/// `first_sequence` on. The consumer can be running.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of `H`.
pub fn read_payment_records<H: PaymentHandler>(
    path: &Path,
    first_sequence: u64,
    max_count: u32,
) -> Result<Vec<PaymentRecord>, StorageError> {
    let database = open_shared_database::<H>(path)?;
    let query = "SELECT height, block_hash, receipt, parked_reason FROM payments \
                 WHERE sequence >= ? ORDER BY sequence LIMIT ?";
    let mut statement = database.prepare(query)?;
    let records = statement.query_and_then(params![first_sequence, max_count], |row| {
        let block = BlockId { height: Height(row.get(0)?), hash: Hash(row.get(1)?) };
        let payment = Payment::from_receipt(&decode(&row.get::<_, Vec<u8>>(2)?)?, block);
        let outcome = row.get::<_, Option<String>>(3)?.map_or(Outcome::Fulfilled, Outcome::Parked);
        Ok(PaymentRecord { payment: payment.ok_or(StorageError::Corrupt("a receipt is not a payment"))?, outcome })
    })?;
    records.collect()
}
