//! Tells a database of format 1, which stores no file identity, from a copy of it. The rules compare the times of its files
//! with that of its stored header. `journal/bugs/format-1-copy-passes-as-original.md` has their limits.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::Connection;
use tilbury_client::StorageError;
use tilbury_light::DEFAULT_MAX_CLOCK_DRIFT_MS;

use super::read_version;
use crate::consumer::{read_creation_time, read_light_client};

/// It exceeds the usual tick of the kernel's clock for file times. A copy of a small file is written within one.
const FILE_TIME_RESOLUTION: Duration = Duration::from_millis(5);
/// Time from a block's finality until a consumer that is current at it has exited.
const MAX_EXIT_DELAY: Duration = Duration::from_secs(1);

/// Unix times of a database, and of the lock file that its consumer creates first and never writes.
#[derive(Clone, Copy)]
struct FileTimes {
    creation_time: Duration,
    modification_time: Duration,
    lock_creation_time: Duration,
    /// A copy over an older file keeps that file's creation time, and raises this one.
    lock_write_time: Duration,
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
        let [modification_time, mut lock_write_time] = [path.metadata()?.modified()?, lock.modified()?]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default());
        // `chown` raises the change time too, so that counts only if `cp -p` has backdated the modification time.
        if lock_write_time < lock_creation_time {
            lock_write_time = Duration::new(lock.ctime().try_into().unwrap_or(0), lock.ctime_nsec() as u32);
        }
        Ok(Some(Self { creation_time, modification_time, lock_creation_time, lock_write_time }))
    }

    /// Returns whether a consumer has stored the header of `header_time` in these very files.
    fn is_original(self, header_time: Duration, slot_duration: Duration) -> bool {
        let Self { creation_time, modification_time, lock_creation_time, lock_write_time } = self;
        if lock_write_time != lock_creation_time || lock_write_time > creation_time {
            // The files were moved here, perhaps by a clock that was behind.
            return creation_time.max(lock_write_time) + Duration::from_millis(DEFAULT_MAX_CLOCK_DRIFT_MS)
                <= header_time;
        }
        // A final header is up to four slots old, so that of a short first run precedes the files.
        let is_short_run = modification_time > creation_time + FILE_TIME_RESOLUTION
            && modification_time <= header_time + 4 * slot_duration + MAX_EXIT_DELAY;
        creation_time <= header_time || is_short_run
    }
}

pub(super) fn has_file_id(database: &Connection) -> rusqlite::Result<bool> {
    Ok(read_version(database)? > 1 && database.prepare("SELECT 1 FROM consumer WHERE file_id NOT NULL")?.exists([])?)
}

/// Returns whether `database` has no file identity, and may have been written to another file than `path`.
pub(crate) fn is_unbound_copy(database: &Connection, path: &Path) -> Result<bool, StorageError> {
    if has_file_id(database)? {
        return Ok(false);
    }
    let light_client = read_light_client(database)?;
    let header_time = Duration::from_millis(light_client.get_finalized().get_timestamp_ms());
    let slot_duration = Duration::from_millis(light_client.get_parameters().slot_duration_ms);
    let times = FileTimes::read_metadata(path).map_err(StorageError::from_io(path))?;
    Ok(!times.is_some_and(|times| times.is_original(header_time, slot_duration)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_first_run_is_an_original_and_a_backup_just_after_it_is_not() {
        for (name, creation_time_ms, modification_time_ms, expected) in [
            ("one --until-current run", 101_500, 101_560, true),
            ("cp -r after that run", 101_600, 101_604, false),
            ("cp -a after that run", 101_600, 101_560, false),
            ("copy of a running consumer, whose log a later reader has merged", 101_600, 110_000, false),
            ("restore to a new directory", 900_000, 900_050, false),
            ("long run", 50_000, 900_000, true),
        ] {
            let [creation_time, modification_time] =
                [creation_time_ms, modification_time_ms].map(Duration::from_millis);
            let times = FileTimes {
                creation_time,
                modification_time,
                lock_creation_time: creation_time,
                lock_write_time: creation_time,
            };
            assert_eq!(times.is_original(Duration::from_secs(100), Duration::from_millis(750)), expected, "{name}");
        }
    }
}
