//! The checksum that ties an application's own tables to the stored payments.

use rusqlite::Connection;

use crate::error::StorageError;
use crate::guard::Guard;
use crate::payment::PaymentHandler;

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
pub(crate) fn check_checksum<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    let Some(checksum) = compute_checksum::<H>(database)? else { return Ok(()) };
    database.execute("UPDATE consumer_effects SET checksum = ? WHERE checksum IS NULL", [checksum])?;
    match database.query_row("SELECT checksum = ? FROM consumer_effects", [checksum], |row| row.get(0))? {
        false if Guard::Checksum.is_enabled() => Err(StorageError::Corrupt(
            "its payouts or invoices disagree with its payments, as in a copy without its -journal file",
        )),
        _ => Ok(()),
    }
}
