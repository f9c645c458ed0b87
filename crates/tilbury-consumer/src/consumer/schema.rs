//! The single row of the table `consumer`, and access to a database beside its running consumer.

use std::path::Path;

use rusqlite::Connection;
use tilbury_light::LightClient;
use tilbury_types::{Address, Lane};

use super::payment::PaymentHandler;
use super::ranges::{self, MISSING, PRUNED, Range, SKIPPED};
use crate::LaneId;
use crate::migrations::{DatabaseReader, FORMAT};
use tilbury_client::StorageError;
use tilbury_client::database::{Database, check_field};

pub(crate) fn has_invoices(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare("SELECT 1 FROM pragma_table_info('invoices') WHERE name = 'paid_by_sequence'")?.exists([])
}

pub(crate) fn read_lane_id(database: &Connection) -> Result<LaneId, StorageError> {
    let (address, lane) = database.query_row("SELECT address, lane FROM consumer", [], |row| row.try_into())?;
    Ok(LaneId { chain_id: *read_light_client(database)?.get_chain_id(), address: Address(address), lane: Lane(lane) })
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

pub(crate) fn check_role<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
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
    DatabaseReader::new(open_any_database(path)?).read_snapshot(|database| ranges::read_ranges(database, status))
}
