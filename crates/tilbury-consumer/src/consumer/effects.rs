//! The counters that account for the effects in an application's own tables.

use rusqlite::Connection;

use super::payment::PaymentHandler;
use super::schema::has_invoices;
use crate::Terminal;
use crate::guard::Guard;
use tilbury_client::StorageError;

/// It divides 2^64, so a wrapping sum has the same remainder, and SQLite adds two remainders without overflow.
const CHECKSUM_MODULUS: u64 = 1 << 62;

/// Adds `value` to the stored result of [`PaymentHandler::compute_checksum`], in the transaction that changes that result.
///
/// # Errors
/// Returns the error of `database`.
pub fn add_to_checksum(database: &Connection, value: u64) -> rusqlite::Result<()> {
    let update = "UPDATE consumer_effects SET checksum = (checksum + ?) % ?";
    database.prepare_cached(update)?.execute([value % CHECKSUM_MODULUS, CHECKSUM_MODULUS]).map(drop)
}

/// Returns the value that is stored for intact tables. It counts each record and acceptance, which ties them to the lane.
fn compute_checksum<H: PaymentHandler>(database: &Connection) -> rusqlite::Result<Option<u64>> {
    let record_count: u64 =
        database.query_row("SELECT count(*) + count(accepted_reference) FROM payments", [], |row| row.get(0))?;
    Ok(H::compute_checksum(database)?.map(|sum| sum.wrapping_add(record_count) % CHECKSUM_MODULUS))
}

/// Compares the tables of `H` with their stored checksum. A new or migrated database gets its first one.
pub(super) fn check_checksum<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    let Some(checksum) = compute_checksum::<H>(database)? else { return Ok(()) };
    database.execute("UPDATE consumer_effects SET checksum = ? WHERE checksum IS NULL", [checksum])?;
    match database.query_row("SELECT checksum = ? FROM consumer_effects", [checksum], |row| row.get(0))? {
        false if Guard::Checksum.is_enabled() => Err(StorageError::Corrupt(
            "its payouts or invoices disagree with its payments, as in a copy without its -journal file",
        )),
        _ => Ok(()),
    }
}

/// Counts an irreversible effect that the lane's counter does not, such as an acceptance or a cancellation.
pub(crate) fn raise_revision(database: &Connection) -> rusqlite::Result<()> {
    database.prepare_cached("UPDATE consumer_effects SET revision = revision + 1")?.execute([]).map(drop)
}

/// Stores that another database may have accepted any payment that this one has parked, and returns the number of new ones.
pub(super) fn record_unknown_acceptances(database: &Connection) -> rusqlite::Result<usize> {
    let insert = "INSERT OR IGNORE INTO unknown_acceptances SELECT sequence FROM payments \
                  WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded AND accepted_reference IS NULL";
    database.execute(insert, [])
}

/// Stores that another database may have ended any invoice that is open in this one.
pub(super) fn record_unknown_invoices(database: &Connection) -> rusqlite::Result<()> {
    if has_invoices(database)? { Terminal::handle_start(database, 0) } else { Ok(()) }
}

/// Returns whether another database may have accepted the parked payment `sequence`.
pub(crate) fn is_acceptance_unknown(database: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    let is_listed =
        database.prepare_cached("SELECT 1 FROM unknown_acceptances WHERE sequence = ?")?.exists([sequence])?;
    Ok(is_listed && Guard::UnknownAcceptance.is_enabled())
}
