//! Tells a database of format 1, which stores no file identity, or of format 2, which has no second marker, from a copy of it.
//! The rules compare the times of its files with that of its stored header.
//! `journal/bugs/format-1-copy-passes-as-original.md` has their limits.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::Connection;
use tilbury_client::StorageError;
use tilbury_files::read_creation_time;
use tilbury_light::DEFAULT_MAX_CLOCK_DRIFT_MS;

use super::read_version;
use crate::consumer::read_light_client;

/// Unix times of a database, and of the lock file that its consumer creates first and never writes.
#[derive(Clone, Copy)]
struct FileTimes {
    creation_time: Duration,
    lock_creation_time: Duration,
    lock_modification_time: Duration,
    lock_change_time: Duration,
}

impl FileTimes {
    /// Returns `None` if the database `path` has no lock file, or its file system no creation times.
    fn read_metadata(path: &Path) -> io::Result<Option<Self>> {
        let lock_path = tilbury_files::get_lock_path(path);
        if !lock_path.try_exists()? {
            return Ok(None);
        }
        let Some((creation_time, lock_creation_time)) = read_creation_time(path)?.zip(read_creation_time(&lock_path)?)
        else {
            return Ok(None);
        };
        let lock = lock_path.metadata()?;
        let lock_modification_time = lock.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        let lock_change_time = Duration::new(lock.ctime().try_into().unwrap_or(0), lock.ctime_nsec() as u32);
        Ok(Some(Self { creation_time, lock_creation_time, lock_modification_time, lock_change_time }))
    }

    /// Returns whether a consumer has stored the header of `header_time` in these very files. The header of one short run
    /// precedes its files, as that of a backup does, so both count as copies.
    fn is_original(self, header_time: Duration) -> bool {
        let Self { creation_time, lock_creation_time, lock_modification_time, lock_change_time } = self;
        // `chown` raises the change time too, so that counts only if `cp -p` has backdated the modification time.
        let lock_write_time =
            if lock_modification_time < lock_creation_time { lock_change_time } else { lock_modification_time };
        if lock_write_time != lock_creation_time || lock_write_time > creation_time {
            // The files were moved here, perhaps by a clock that was behind.
            return creation_time.max(lock_write_time) + Duration::from_millis(DEFAULT_MAX_CLOCK_DRIFT_MS)
                <= header_time;
        }
        creation_time <= header_time
    }

    /// Returns whether a backup can have overwritten the directory since the header of `header_time` was stored. `cp -a`
    /// raises only the change time, so `chown` counts too.
    fn is_overwritten(self, header_time: Duration) -> bool {
        self.lock_change_time > header_time.max(self.creation_time).max(self.lock_creation_time)
    }
}

pub(super) fn has_file_id(database: &Connection) -> rusqlite::Result<bool> {
    Ok(read_version(database)? > 1 && database.prepare("SELECT 1 FROM consumer WHERE file_id NOT NULL")?.exists([])?)
}

/// Returns whether `database`, whose file is `path`, may be a copy that neither a file identity nor a marker reveals.
pub(crate) fn is_unbound_copy(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    let has_file_id = has_file_id(database)?;
    if has_file_id && read_version(database)? > 2 {
        return Ok(false);
    }
    let header_time = Duration::from_millis(read_light_client(database)?.get_finalized().get_timestamp_ms());
    let times = FileTimes::read_metadata(path).map_err(StorageError::from_io(path))?;
    Ok(match has_file_id {
        true => times.is_some_and(|times| times.is_overwritten(header_time)),
        false => !times.is_some_and(|times| times.is_original(header_time)),
    })
}
