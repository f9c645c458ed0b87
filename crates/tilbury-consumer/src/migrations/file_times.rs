//! Tells a database of format 2, which has no second marker, from a backup that has overwritten it. Format 1 stores no file
//! identity either, so it always counts as a copy (`journal/bugs/format-1-copy-passes-as-original.md`).

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rusqlite::Connection;
use tilbury_client::StorageError;
use tilbury_files::read_creation_time;

use super::read_version;
use crate::consumer::read_light_client;

/// Returns whether a backup can have overwritten the directory of the database `path` since it stored the header of `header_time`.
/// A consumer never writes its lock file. `cp -a` raises only the change time of that file, so `chown` counts too.
fn is_overwritten(path: &Path, header_time: Duration) -> io::Result<bool> {
    let lock_path = tilbury_files::get_lock_path(path);
    if !lock_path.try_exists()? {
        return Ok(false);
    }
    let lock = lock_path.metadata()?;
    let change_time = Duration::new(lock.ctime().try_into().unwrap_or(0), lock.ctime_nsec() as u32);
    let creation_times = read_creation_time(path)?.zip(read_creation_time(&lock_path)?);
    Ok(creation_times.is_some_and(|(time, lock_time)| change_time > header_time.max(time).max(lock_time)))
}

/// Returns whether `database`, whose file is `path`, may be a copy that neither a file identity nor a marker reveals.
pub(crate) fn is_unbound_copy(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let version = read_version(database)?;
    if version == 1 || !database.prepare("SELECT 1 FROM consumer WHERE file_id NOT NULL")?.exists([])? {
        return Ok(true);
    }
    let header_time = Duration::from_millis(read_light_client(database)?.get_finalized().get_timestamp_ms());
    Ok(version == 2 && is_overwritten(path, header_time).map_err(StorageError::from_io(path))?)
}
