//! The evidence with which formats 2 to 5 detected a restore: the identity of the file, and two *markers* with its progress. One
//! marker is beside the database, and one is in a directory that backups omit. Only the conversion reads them.

use std::ffi::OsString;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize;
use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_files::{get_lock_path, read_creation_time, read_file_id};
use tilbury_types::encode;

use crate::error::StorageError;
use crate::payment::LaneId;
use crate::tables::consumer_row::{read_lane_id, read_light_client, read_role};
use crate::tables::ranges::{self, MISSING};

/// The conversion appends this to its markers. An earlier release cannot decode them then, so it refuses a backup at that path
/// instead of repeating what the converted database has done.
const UPGRADE_SUFFIX: &[u8] = b"The database was converted by release 0.6.0 or later.";

/// Returns the directory of the second marker of `database`.
pub(super) fn read_marker_directory(database: &Connection) -> rusqlite::Result<Option<PathBuf>> {
    let bytes: Option<Vec<u8>> = database.query_row("SELECT marker_directory FROM consumer", [], |row| row.get(0))?;
    Ok(bytes.map(|bytes| OsString::from_vec(bytes).into()))
}

/// Returns whether `database`, whose file `path` had the format `version`, is not known to be the file that its consumer wrote.
/// Format 1 stores no file identity, so it always counts as a copy (`journal/bugs/format-1-copy-passes-as-original.md`).
pub(super) fn is_copied_file(database: &Connection, path: &Path, version: usize) -> Result<bool, StorageError> {
    let file_id = read_file_id(path).map_err(StorageError::from_io(path))?;
    if !database.prepare("SELECT 1 FROM consumer WHERE file_id = ?")?.exists([file_id])? {
        return Ok(true);
    }
    // Format 2 has no second marker.
    let header_time = Duration::from_millis(read_light_client(database)?.get_finalized().get_timestamp_ms());
    Ok(version == 2 && is_overwritten(path, header_time).map_err(StorageError::from_io(path))?)
}

/// Returns whether a backup can have overwritten the directory of the database `path` since it stored the header of `header_time`.
/// A consumer never writes its lock file. `cp -a` raises only the change time of that file, so `chown` counts too.
fn is_overwritten(path: &Path, header_time: Duration) -> io::Result<bool> {
    let lock_path = get_lock_path(path);
    if !lock_path.try_exists()? {
        return Ok(false);
    }
    let lock = lock_path.metadata()?;
    let change_time = Duration::new(lock.ctime().try_into().unwrap_or(0), lock.ctime_nsec() as u32);
    let creation_times = read_creation_time(path)?.zip(read_creation_time(&lock_path)?);
    Ok(creation_times.is_some_and(|(time, lock_time)| change_time > header_time.max(time).max(lock_time)))
}

/// The markers of a database's lane and role.
pub(super) struct Markers {
    own_paths: Vec<PathBuf>,
    /// Those of databases at other paths, and of a sink.
    other_paths: Vec<PathBuf>,
}

fn hash_name(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..16])
}

impl Markers {
    /// Finds the markers of `database`, whose file is `path`. `default_directory` serves if it names no directory.
    pub(super) fn locate_files(
        database: &Connection,
        path: &Path,
        default_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        let first_path = get_lock_path(path).with_extension("position");
        let Some(directory) = read_marker_directory(database)?.or(default_directory.map(Path::to_owned)) else {
            return Ok(Self { own_paths: vec![first_path], other_paths: Vec::new() });
        };
        let prefix = hash_name(&encode(&(read_lane_id(database)?, read_role(database)?)));
        let second_path = directory.join(format!("{prefix}-{}.position", hash_name(first_path.as_os_str().as_bytes())));
        let entries = std::fs::read_dir(&directory).into_iter().flatten().flatten();
        let other_paths = entries
            .filter(|entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes()))
            .map(|entry| entry.path())
            .filter(|path| path.extension().is_some_and(|extension| extension == "position") && *path != second_path)
            .collect();
        Ok(Self { own_paths: vec![first_path, second_path], other_paths })
    }

    /// Returns the highest next payment of the markers that show effects which `database` lacks, if any does.
    pub(super) fn find_later_sequence(&self, database: &Connection) -> Result<Option<u64>, StorageError> {
        let lane_id = read_lane_id(database)?;
        let next_sequence = ranges::read_next_sequence(database)?;
        let missing_count: u64 =
            ranges::read_ranges(database, MISSING)?.iter().map(|gap| gap.end() + 1 - gap.start()).sum();
        let revision: u64 = database.query_row("SELECT revision FROM consumer_effects", [], |row| row.get(0))?;
        let mut later_sequence = None;
        for path in self.own_paths.iter().chain(&self.other_paths) {
            let bytes = match std::fs::read(path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
                result => result.map_err(StorageError::from_io(path))?,
            };
            // Every format starts with these fields. Those after format 2 continue with the number of ended invoices.
            let mut rest = bytes.strip_suffix(UPGRADE_SUFFIX).unwrap_or(&bytes);
            let Ok((marked_lane_id, marked_sequence, settled_count)) = <(LaneId, u64, u64)>::deserialize(&mut rest)
            else {
                // A damaged marker can have been ahead.
                later_sequence = later_sequence.max((!bytes.is_empty()).then_some(next_sequence));
                continue;
            };
            let has_further_effects = marked_sequence > next_sequence
                || settled_count + missing_count >= next_sequence
                || u64::deserialize(&mut rest).is_ok_and(|marked_revision| marked_revision > revision)
                || path.as_os_str().as_bytes().ends_with(b"-sink.position");
            // A converted database has continued without its markers.
            let is_continued =
                bytes.ends_with(UPGRADE_SUFFIX) || (marked_sequence >= next_sequence && has_further_effects);
            if marked_lane_id == lane_id && is_continued {
                later_sequence = later_sequence.max(Some(marked_sequence.max(next_sequence)));
            }
        }
        Ok(later_sequence)
    }

    /// Appends [`UPGRADE_SUFFIX`] to the database's own markers.
    pub(super) fn mark_upgraded(&self) {
        for path in self.own_paths.iter().filter(|path| path.exists()) {
            let append_suffix = || {
                let mut file = std::fs::File::options().append(true).open(path)?;
                file.write_all(UPGRADE_SUFFIX).and_then(|()| file.sync_data())
            };
            if !std::fs::read(path).is_ok_and(|bytes| bytes.ends_with(UPGRADE_SUFFIX))
                && let Err(error) = append_suffix()
            {
                tracing::warn!(path = %path.display(), %error, "an earlier release can still start on a backup of this database");
            }
        }
    }
}
