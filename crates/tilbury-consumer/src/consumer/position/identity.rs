//! Tells a consumer's database from a copy of it.

use std::path::Path;

use rusqlite::Connection;
use tilbury_files::read_file_id;

use super::decision::Evidence;
use crate::consumer::effects::{record_unknown_acceptances, record_unknown_invoices};
use crate::guard::Guard;
use tilbury_client::StorageError;

/// Stores that another database can have processed later payments, and accepted any of the parked ones.
pub(crate) fn mark_as_copy(database: &Connection) -> rusqlite::Result<()> {
    database.execute("UPDATE consumer SET is_confirmed = FALSE, creation_time_ms = NULL", [])?;
    if record_unknown_acceptances(database)? > 0 {
        record_unknown_invoices(database)?;
    }
    Ok(())
}

/// Stores that another copy of `database` can have accepted any parked payment, and ended any open invoice. The chain shows neither.
pub(crate) fn record_lost_effects(database: &Connection) -> rusqlite::Result<()> {
    database.execute("UPDATE published_position SET is_known_copy = TRUE", [])?;
    record_unknown_acceptances(database)?;
    record_unknown_invoices(database)
}

/// Treats `database` as a copy if its `evidence` shows that a database at another path has continued the lane.
pub(crate) fn record_successors(database: &Connection, evidence: &Evidence) -> rusqlite::Result<()> {
    let Some(revision) = evidence.find_successor_revision() else { return Ok(()) };
    mark_as_copy(database)?;
    if database.execute("UPDATE consumer_effects SET revision = ?1 WHERE revision < ?1", [revision])? > 0 {
        record_unknown_invoices(database)?;
    }
    Ok(())
}

/// Returns whether `database` stores the identity of the file `path`.
pub(crate) fn is_bound_to_file(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let file_id = read_file_id(path).map_err(StorageError::from_io(path))?;
    Ok(database.query_row("SELECT file_id IS ? FROM consumer", [file_id], |row| row.get(0))?)
}

/// Binds `database` to the file `path`, and returns whether it was not bound to it before.
pub(crate) fn bind_to_file(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let is_unbound = !is_bound_to_file(database, path)?;
    let file_id = read_file_id(path).map_err(StorageError::from_io(path))?;
    Ok(database.execute("UPDATE consumer SET file_id = ?", [file_id]).map(|_| is_unbound)?)
}

/// As [`bind_to_file`], and marks a database that was not bound to `path` as a copy.
pub(crate) fn record_identity(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let is_copy = bind_to_file(database, path)? && Guard::FileIdentity.is_enabled();
    if is_copy {
        mark_as_copy(database)?;
        record_lost_effects(database)?;
    }
    Ok(is_copy)
}
