//! Tells a consumer's database from a copy of it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::Connection;

use super::schema::{read_light_client, read_version};
use crate::StorageError;
use crate::guard::Guard;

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
    // Format 1 stored no identity. Only the original file can hold a header that is newer than itself.
    let (light_client, creation_time) =
        (read_light_client(database)?, read_creation_time(path).map_err(StorageError::from_io(path))?);
    Ok(creation_time.is_none_or(|time| time.as_millis() as u64 > light_client.get_finalized().get_timestamp_ms()))
}

/// Binds `database` to the file `path`. The original of a copy can have processed later payments, and accepted any of the
/// parked ones.
pub(super) fn record_identity(database: &Connection, path: &Path) -> Result<(), StorageError> {
    if Guard::FileIdentity.is_enabled() && is_copy(database, path)? {
        database.execute("UPDATE consumer SET is_confirmed = FALSE, creation_time_ms = NULL", [])?;
        super::effects::record_unknown_acceptances(database)?;
    }
    let file_id = read_file_id(path).map_err(StorageError::from_io(path))?;
    Ok(database.execute("UPDATE consumer SET file_id = ?", [file_id]).map(drop)?)
}
