//! Tells a consumer's database from a copy of it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::Connection;
use tilbury_light::DEFAULT_MAX_CLOCK_DRIFT_MS;

use super::effects::{record_unknown_acceptances, record_unknown_invoices};
use super::schema::{read_light_client, read_version};
use crate::guard::Guard;
use tilbury_client::StorageError;

fn read_creation_time(path: &Path) -> io::Result<Option<Duration>> {
    let time = path.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(time.filter(|time| !time.is_zero()))
}

/// Returns a value that a rename of the file `path` keeps, and that a copy does not have. The creation time comes first,
/// because some file systems assign inode numbers anew at each mount.
pub(super) fn read_file_id(path: &Path) -> io::Result<String> {
    Ok(match read_creation_time(path)? {
        Some(time) => format!("created {}", time.as_nanos()),
        None => format!("inode {}", path.metadata()?.ino()),
    })
}

/// Returns whether `database`, in any format, may have been written to another file than `path`.
pub(super) fn is_copy(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let query = if read_version(database)? > 1 { "SELECT file_id FROM consumer" } else { "SELECT NULL" };
    if let Some(file_id) = database.query_row(query, [], |row| row.get::<_, Option<String>>(0))? {
        return Ok(file_id != read_file_id(path).map_err(StorageError::from_io(path))?);
    }
    let header_time = Duration::from_millis(read_light_client(database)?.get_finalized().get_timestamp_ms());
    // Format 1 stored no identity. Only a consumer that ran at this path can have stored a header that is newer than the files.
    let copy_time = read_latest_copy_time(path).map_err(StorageError::from_io(path))?;
    Ok(copy_time.is_none_or(|time| time > header_time))
}

/// Returns the latest chain time at which the database `path`, or the lock file beside it, can have been copied there.
///
/// A copy over an older file keeps that file's creation time. But a consumer creates its lock file before its database, and
/// never writes it, so that file is missing or newer in such a copy too.
fn read_latest_copy_time(path: &Path) -> io::Result<Option<Duration>> {
    let lock_path = tilbury_files::get_lock_path(path);
    if !lock_path.try_exists()? {
        return Ok(None);
    }
    let (Some(creation_time), Some(lock_creation_time)) = (read_creation_time(path)?, read_creation_time(&lock_path)?)
    else {
        return Ok(None);
    };
    let lock = lock_path.metadata()?;
    let modification_time = lock.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    // `chown` raises the change time too, so that counts only if `cp -p` has backdated the modification time.
    let change_time = Duration::new(lock.ctime().try_into().unwrap_or(0), lock.ctime_nsec() as u32);
    let lock_time = if modification_time < lock_creation_time { change_time } else { modification_time };
    let is_created_by_consumer = lock_time == lock_creation_time && lock_time <= creation_time;
    let clock_error_ms = if is_created_by_consumer { 0 } else { DEFAULT_MAX_CLOCK_DRIFT_MS };
    Ok(Some(creation_time.max(lock_time) + Duration::from_millis(clock_error_ms)))
}

/// Stores that another database can have processed later payments, and accepted any of the parked ones.
pub(super) fn mark_as_copy(database: &Connection) -> rusqlite::Result<()> {
    database.execute("UPDATE consumer SET is_confirmed = FALSE, creation_time_ms = NULL", [])?;
    if record_unknown_acceptances(database)? > 0 {
        record_unknown_invoices(database)?;
    }
    Ok(())
}

/// Binds `database` to the file `path`, and returns whether it was not bound to it before.
pub(super) fn record_identity(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let is_unbound = Guard::FileIdentity.is_enabled() && is_copy(database, path)?;
    if is_unbound {
        mark_as_copy(database)?;
    }
    let file_id = read_file_id(path).map_err(StorageError::from_io(path))?;
    Ok(database.execute("UPDATE consumer SET file_id = ?", [file_id]).map(|_| is_unbound)?)
}
