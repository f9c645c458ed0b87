//! The tables of a consumer's database, and access to them beside a running consumer.

use std::path::Path;

use rusqlite::Connection;
use tilbury_light::LightClient;
use tilbury_types::{Address, ChainId, Lane};

use super::payment::PaymentHandler;
use super::ranges::{self, MISSING, PRUNED, Range, SKIPPED};
use tilbury_client::StorageError;
use tilbury_client::database::{Database, DatabaseFormat, check_field};

pub(super) const FORMAT: DatabaseFormat = DatabaseFormat {
    application_id: 0x5449_4c43,
    migrations: &[create_version_1, migrate_to_version_2, migrate_to_version_3],
};

pub(super) type LaneId = (ChainId, Address, Lane);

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

/// `file_id` reveals a copy. Until `is_confirmed` is set, only payments after `creation_time_ms` are processed. Every
/// payment of a block from `listed_since_ms` on has a record with its time.
fn migrate_to_version_2(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN file_id TEXT;
        ALTER TABLE consumer ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT TRUE;
        ALTER TABLE consumer ADD COLUMN creation_time_ms INTEGER;
        ALTER TABLE consumer ADD COLUMN audit_block_time_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN audit_local_time_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN clock_offset_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN next_outgoing_sequence INTEGER NOT NULL DEFAULT 1;
        ALTER TABLE consumer ADD COLUMN listed_since_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE payments ADD COLUMN timestamp_ms INTEGER;
        ALTER TABLE payments ADD COLUMN accepted_reference BLOB;
        ALTER TABLE payments ADD COLUMN refund_id BLOB;
        ALTER TABLE payments ADD COLUMN refund_amount TEXT;
        CREATE INDEX unrefunded_payments ON payments (timestamp_ms) WHERE parked_reason IS NOT NULL AND refund_id IS NULL;
        CREATE TABLE gaps (
            first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL,
            status TEXT NOT NULL CHECK (status IN ('missing', 'skipped', 'pruned'))
        ) STRICT;",
    )?;
    if has_invoices(database)? {
        database.execute_batch(
            "ALTER TABLE invoices ADD COLUMN status TEXT NOT NULL DEFAULT 'paid';
            ALTER TABLE invoices ADD COLUMN expiry_ms INTEGER;
            ALTER TABLE invoices ADD COLUMN first_sequence INTEGER NOT NULL DEFAULT 1;
            ALTER TABLE invoices ADD COLUMN opening_time_ms INTEGER NOT NULL DEFAULT 0;
            UPDATE invoices SET status = 'open', first_sequence = (SELECT next_sequence FROM consumer)
                WHERE paid_by_sequence IS NULL;
            CREATE INDEX open_invoices ON invoices (expiry_ms) WHERE status = 'open';",
        )?;
    }
    database.execute("UPDATE consumer SET listed_since_ms = ?", [read_listed_since_ms(database)?])?;
    // Version 1 did not store its first sequence number.
    let query = "SELECT coalesce((SELECT min(sequence) FROM payments), (SELECT next_sequence FROM consumer), 1)";
    let first_sequence: u64 = database.query_row(query, [], |row| row.get(0))?;
    Ok(ranges::insert_range(database, &(1..=first_sequence.saturating_sub(1)), SKIPPED)?)
}

/// `pending_first_sequence` is the operator's first sequence number until a proof confirms it, and otherwise zero.
/// `undated_start_time_ms` is the local time of the first start of a new or copied database, until its first payment, which
/// must follow `creation_time_ms` too.
/// `confirmed_light_client` is the latest trusted state that all gateways have confirmed, or else the oldest usable one.
/// `gateway_urls` has a line for each gateway of the latest start, without credentials. The
/// modules `effects`, `operator_keys` and `refunds` describe the tables.
fn migrate_to_version_3(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN marker_directory BLOB;
        ALTER TABLE consumer ADD COLUMN gateway_urls TEXT NOT NULL DEFAULT '';
        ALTER TABLE consumer ADD COLUMN pending_first_sequence INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN requested_audit_time_ms INTEGER NOT NULL DEFAULT 0;
        CREATE TABLE consumer_effects (revision INTEGER NOT NULL, checksum INTEGER) STRICT;
        INSERT INTO consumer_effects VALUES (0, NULL);
        CREATE TABLE unknown_acceptances (sequence INTEGER PRIMARY KEY) STRICT;
        CREATE TABLE refund_gaps (
            first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL, last_height INTEGER NOT NULL
        ) STRICT;
        CREATE TABLE unmatched_refunds (outgoing_sequence INTEGER PRIMARY KEY, receipt BLOB NOT NULL) STRICT;",
    )?;
    if has_invoices(database)? {
        // An older backup has fewer ended invoices. Format 2 passed over the outgoing receipts that no gateway served.
        database.execute_batch(
            "UPDATE consumer_effects SET revision = (SELECT count(*) FROM invoices WHERE status != 'open');
            UPDATE consumer SET next_outgoing_sequence = 1, audit_block_time_ms = 0, audit_local_time_ms = 0 WHERE EXISTS (
                SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND refund_id IS NULL AND accepted_reference IS NULL
            );",
        )?;
    }
    Ok(complete_version_3(database)?)
}

/// Adds the parts of format 3 that its first databases lack, inside an open transaction.
pub(super) fn complete_version_3(database: &Connection) -> rusqlite::Result<()> {
    for (name, column_type) in [("undated_start_time_ms", "INTEGER"), ("confirmed_light_client", "BLOB")] {
        if !database.column_exists(None, "consumer", name)? {
            database.execute_batch(&format!("ALTER TABLE consumer ADD COLUMN {name} {column_type}"))?;
        }
    }
    database.execute_batch(
        "CREATE TABLE IF NOT EXISTS replaced_operator_keys (address BLOB PRIMARY KEY) STRICT, WITHOUT ROWID",
    )
}

pub(super) fn has_invoices(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare("SELECT 1 FROM pragma_table_info('invoices') WHERE name = 'paid_by_sequence'")?.exists([])
}

/// Returns the block time from which every payment has a record with its time.
pub(super) fn read_listed_since_ms(database: &Connection) -> Result<u64, StorageError> {
    Ok(if read_version(database)? > 1 {
        database.query_row("SELECT listed_since_ms FROM consumer", [], |row| row.get(0))?
    } else if database.prepare("SELECT 1 FROM payments")?.exists([])? {
        read_light_client(database)?.get_finalized().get_timestamp_ms() + 1
    } else {
        0
    })
}

pub(crate) fn read_lane_id(database: &Connection) -> Result<LaneId, StorageError> {
    let (address, lane) = database.query_row("SELECT address, lane FROM consumer", [], |row| row.try_into())?;
    Ok((*read_light_client(database)?.get_chain_id(), Address(address), Lane(lane)))
}

pub(super) fn write_light_client(database: &Connection, light_client: &LightClient) -> Result<(), StorageError> {
    Ok(database.prepare_cached("UPDATE consumer SET light_client = ?")?.execute([light_client.to_bytes()]).map(drop)?)
}

pub(crate) fn read_light_client(database: &Connection) -> Result<LightClient, StorageError> {
    let bytes: Vec<u8> = database.query_row("SELECT light_client FROM consumer", [], |row| row.get(0))?;
    Ok(LightClient::from_bytes(&bytes)?)
}

pub(super) fn write_confirmed_client(
    database: &Connection,
    light_client: Option<&LightClient>,
) -> rusqlite::Result<()> {
    database
        .execute("UPDATE consumer SET confirmed_light_client = ?", [light_client.map(LightClient::to_bytes)])
        .map(drop)
}

pub(super) fn read_confirmed_client(database: &Connection) -> Result<Option<LightClient>, StorageError> {
    let bytes: Option<Vec<u8>> =
        database.query_row("SELECT confirmed_light_client FROM consumer", [], |row| row.get(0))?;
    Ok(bytes.as_deref().map(LightClient::from_bytes).transpose()?)
}

/// As [`open_shared_database`], for any application.
pub(crate) fn open_any_database(path: &Path) -> Result<Database, StorageError> {
    Database::open_existing(path, &FORMAT)
}

pub(crate) fn read_stored_client(path: &Path) -> Result<LightClient, StorageError> {
    read_light_client(&*open_any_database(path)?)
}

pub(super) fn check_role<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    check_field("role", read_role(database)?.as_str(), H::ROLE)
}

pub(super) fn read_role(database: &Connection) -> rusqlite::Result<String> {
    database.query_row("SELECT role FROM consumer", [], |row| row.get(0))
}

/// Returns the [`PaymentHandler::ROLE`] of the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_consumer_role(path: &Path) -> Result<String, StorageError> {
    Ok(read_role(&*open_any_database(path)?)?)
}

/// Opens the existing database of the application `H` without its lock, for access to the application's own tables.
pub(crate) fn open_shared_database<H: PaymentHandler>(path: &Path) -> Result<Database, StorageError> {
    let database = open_any_database(path)?;
    check_role::<H>(&database)?;
    Ok(database)
}

/// Returns the format version. A reader meets every version, because only a writer migrates.
pub(crate) fn read_version(database: &Connection) -> rusqlite::Result<usize> {
    database.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// Returns the sequence numbers of the payments that the consumer at `path` has passed and still has to process.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_gaps(path: &Path) -> Result<Vec<Range>, StorageError> {
    read_stored_ranges(path, MISSING)
}

/// Returns the sequence numbers of the payments whose records [`crate::prune_payment_records`] has deleted at `path`.
///
/// # Errors
/// As [`read_gaps`].
pub fn read_pruned_ranges(path: &Path) -> Result<Vec<Range>, StorageError> {
    read_stored_ranges(path, PRUNED)
}

/// Returns the sequence numbers that the operator of the consumer at `path` has declared processed elsewhere, or given up.
///
/// # Errors
/// As [`read_gaps`].
pub fn read_skipped_ranges(path: &Path) -> Result<Vec<Range>, StorageError> {
    read_stored_ranges(path, SKIPPED)
}

fn read_stored_ranges(path: &Path, status: &str) -> Result<Vec<Range>, StorageError> {
    let database = open_any_database(path)?;
    Ok(if read_version(&database)? > 1 { ranges::read_ranges(&database, status)? } else { Vec::new() })
}
