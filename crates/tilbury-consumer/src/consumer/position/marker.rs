//! A consumer's position in two files outside its database. They reveal that the database was deleted, or was overwritten
//! with an older copy. One is beside the database. The second, elsewhere, survives a restore of that whole directory.
//!
//! The markers are synced after each commit that makes progress, and before its effects are reported. So they are never
//! ahead of a database that is intact, and never behind an effect that the application has seen. The database's write
//! lock guards them, because the consumer and [`crate::Checkout`] both write them.

use std::ffi::OsString;
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_client::database::begin_write;
use tilbury_client::{PositionError, StorageError};
use tilbury_files::{FileLock, read_file_id};
use tilbury_types::{decode, encode};

use super::decision::{Evidence, Marker};
use super::{Progress, StoredPosition};
use crate::consumer::ranges::{self, PRUNED, Range, SKIPPED};
use crate::consumer::schema::{has_invoices, read_lane_id, read_role};
use crate::guard::Guard;
use crate::{LaneId, PaymentHandler, Terminal, migrations};

/// A write of at most this size leaves the old or the new content after a power loss.
const SECTOR_SIZE: usize = 512;

/// The content of a marker file.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct MarkerRecord {
    pub(crate) lane_id: LaneId,
    pub(crate) progress: Progress,
    /// See [`compute_location`].
    pub(crate) location: [u8; 32],
    /// No database at this path has processed an earlier payment. `progress` counts skipped payments as settled.
    pub(crate) start_sequence: u64,
}

/// Returns a value that differs for a copy of the file `path` in another directory or on another machine.
pub(super) fn compute_location(path: &Path) -> io::Result<[u8; 32]> {
    let directory_id = read_file_id(path.parent().unwrap_or(path))?;
    Ok(Sha256::digest(encode(&(directory_id, path.as_os_str().as_bytes()))).into())
}

/// Returns the content of `path`, which is empty if the file does not exist.
fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    match std::fs::read(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the directory of the second marker of `database`.
pub(crate) fn read_marker_directory(database: &Connection) -> rusqlite::Result<Option<PathBuf>> {
    let bytes: Option<Vec<u8>> = database.query_row("SELECT marker_directory FROM consumer", [], |row| row.get(0))?;
    Ok(bytes.map(|bytes| OsString::from_vec(bytes).into()))
}

fn hash_name(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..16])
}

pub(super) fn compute_lane_prefix(lane_id: LaneId, role: &str) -> String {
    hash_name(&encode(&(lane_id, role)))
}

/// Returns the marker `path`, if it exists and belongs to `expected_lane_id`.
pub(super) fn read_marker(path: &Path, expected_lane_id: LaneId) -> io::Result<Option<Marker>> {
    let bytes = read_bytes(path)?;
    if bytes.is_empty() {
        return Ok(None);
    }
    let MarkerRecord { lane_id, mut progress, location, start_sequence } = (decode(&bytes).ok())
        .or_else(|| migrations::decode_old_marker(&bytes, path))
        .ok_or_else(|| io::Error::other("the file is damaged; delete it only if the database is the latest copy"))?;
    if location != compute_location(path)? && Guard::CopiedMarker.is_enabled() {
        progress.gaps = None;
    }
    Ok((lane_id == expected_lane_id).then(|| Marker { progress, path: path.into(), start_sequence }))
}

/// Returns the markers of `lane_id` beside `own_path` whose names start with `lane_prefix`.
pub(super) fn read_other_markers(own_path: &Path, lane_prefix: &str, lane_id: LaneId) -> Vec<Marker> {
    // The lane's lock reports a directory that is inaccessible.
    let entries = own_path.parent().into_iter().flat_map(std::fs::read_dir).flatten().flatten();
    entries
        .filter(|entry| entry.file_name().as_bytes().starts_with(lane_prefix.as_bytes()) && entry.path() != *own_path)
        .filter_map(|entry| read_marker(&entry.path(), lane_id).ok()?)
        .collect()
}

pub(super) fn get_sink_marker_path(directory: &Path, lane_prefix: &str) -> PathBuf {
    directory.join(format!("{lane_prefix}-sink.position"))
}

/// Excludes every other database with `lane_prefix` and the marker directory `directory`, which it creates.
pub(super) fn lock_lane(directory: &Path, lane_prefix: &str) -> Result<FileLock, StorageError> {
    let path = directory.join(format!("{lane_prefix}.lock"));
    let lock = tilbury_files::create_directory(directory).and_then(|()| FileLock::try_acquire(&path));
    let lock = lock.map_err(|cause| StorageError::MarkerDirectory { directory: directory.into(), cause })?;
    Ok(lock.ok_or(PositionError::LaneInUse(path))?)
}

/// Stores `bytes` in the marker `path`, and returns whether that has replaced the file.
pub(super) fn update_file(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    let stored_bytes = read_bytes(path)?;
    if bytes == stored_bytes {
        return Ok(false);
    }
    if bytes.len() == stored_bytes.len()
        && bytes.len() <= SECTOR_SIZE
        && let Ok(file) = File::options().write(true).open(path)
    {
        return file.write_all_at(bytes, 0).and_then(|()| file.sync_data()).map(|()| false);
    }
    replace_file(path, bytes).map(|()| true)
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    tilbury_files::replace_file(path, bytes)?;
    // Every user who writes the database reads its marker, which holds no secret. Some file systems have no permissions.
    let _ = std::fs::set_permissions(path, Permissions::from_mode(0o644));
    Ok(())
}

/// Returns whether `database` is that of a terminal that has never had an invoice or released anything.
fn is_listing(database: &Connection) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM invoices UNION ALL SELECT 1 FROM payments WHERE parked_reason IS NULL";
    Ok(has_invoices(database)?
        && !database.prepare(query)?.exists([])?
        && ranges::read_ranges(database, PRUNED)?.is_empty())
}

/// The marker files of one database.
pub(crate) struct MarkerFiles {
    lane_id: LaneId,
    first_path: PathBuf,
    /// It belongs to the consumer's user, so it can be inaccessible to another program.
    second_path: Option<PathBuf>,
    /// The start of the name of the second marker of every database with this lane and role.
    lane_prefix: String,
    /// Only the consumer holds it, and creates the directory of `second_path`. One that another user has created may not be
    /// writable for it.
    lane_lock: Option<FileLock>,
}

impl MarkerFiles {
    /// Returns the markers of `database`, whose file is `database_path`.
    pub(crate) fn locate_files(database: &Connection, database_path: &Path) -> Result<Self, StorageError> {
        let lane_id = read_lane_id(database)?;
        let first_path = tilbury_files::get_lock_path(database_path).with_extension("position");
        let lane_prefix = compute_lane_prefix(lane_id, &read_role(database)?);
        let name = hash_name(first_path.as_os_str().as_bytes());
        let directory = read_marker_directory(database)?.filter(|_| Guard::SecondMarker.is_enabled());
        let second_path = directory.map(|directory| directory.join(format!("{lane_prefix}-{name}.position")));
        Ok(Self { lane_id, first_path, second_path, lane_prefix, lane_lock: None })
    }

    /// Returns the position of `database`, which must hold its write lock, with all markers of its lane.
    pub(crate) fn collect_evidence(&self, database: &Connection) -> Result<Evidence, StorageError> {
        let (stored, own_markers) = (StoredPosition::read_tables(database)?, self.read_own_markers()?);
        let other_markers =
            self.second_path.iter().flat_map(|path| read_other_markers(path, &self.lane_prefix, self.lane_id));
        Ok(Evidence { stored, own_markers, other_markers: other_markers.collect() })
    }

    /// Fails if a marker is ahead of `database`, which must hold its write lock. Only a failure scans a directory.
    pub(crate) fn check_database(&self, database: &Connection) -> Result<(), StorageError> {
        let stored = StoredPosition::read_tables(database)?.to_progress();
        if self.read_own_markers()?.iter().any(|marker| marker.progress.is_ahead_of(&stored)) {
            self.collect_evidence(database)?.check_own_markers()?;
        }
        self.check_takeover()
    }

    pub(crate) fn read_own_markers(&self) -> Result<Vec<Marker>, StorageError> {
        let mut markers = Vec::new();
        for path in [&self.first_path].into_iter().chain(&self.second_path).filter(|_| Guard::Marker.is_enabled()) {
            match read_marker(path, self.lane_id) {
                Err(error) if *path != self.first_path && error.kind() == ErrorKind::PermissionDenied => {}
                result => markers.extend(result.map_err(StorageError::from_io(path))?),
            }
        }
        Ok(markers)
    }

    /// Returns the last payment of a terminal's database at another path that has started at `first_sequence`.
    pub(crate) fn find_last_listed_sequence(&self, first_sequence: u64) -> Option<u64> {
        let lane_prefix = compute_lane_prefix(self.lane_id, Terminal::ROLE);
        let markers = read_other_markers(self.second_path.as_ref()?, &lane_prefix, self.lane_id).into_iter();
        markers
            .filter(|marker| marker.start_sequence == first_sequence)
            .map(|marker| marker.progress.next_sequence - 1)
            .max()
    }

    /// Fails if a sink has taken over the lane.
    pub(crate) fn check_takeover(&self) -> Result<(), StorageError> {
        let Some(directory) = self.second_path.as_deref().and_then(Path::parent) else { return Ok(()) };
        let marker_path = get_sink_marker_path(directory, &self.lane_prefix);
        match read_marker(&marker_path, self.lane_id).map_err(StorageError::from_io(&marker_path))? {
            Some(marker) => {
                Err(PositionError::TakenOver { marker_path, next_sequence: marker.progress.next_sequence }.into())
            }
            None => Ok(()),
        }
    }

    /// Runs `write` on the path of the second marker, if there is one.
    fn write_second_path(&self, write: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), StorageError> {
        let Some(path) = &self.second_path else { return Ok(()) };
        write(path).map_err(|cause| StorageError::MarkerDirectory { directory: path.with_file_name(""), cause })
    }

    /// Locks the lane, and fails unless the second marker is writable. [`Self::write_progress`] skips
    /// a marker that is current, so it would fail only after the commit of the next payment.
    pub(crate) fn prepare_directory(&mut self) -> Result<(), StorageError> {
        let directory = self.second_path.as_ref().map(|path| path.with_file_name(""));
        self.lane_lock = directory.map(|directory| lock_lane(&directory, &self.lane_prefix)).transpose()?;
        self.write_second_path(|path| match File::options().write(true).open(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => replace_file(path, &std::fs::read(path)?),
            _ => Ok(()),
        })
    }

    /// Records the progress that `database` has committed.
    pub(crate) fn write_progress(&self, database: &Connection) -> Result<(), StorageError> {
        self.write_locked_progress(&*begin_write(database)?)
    }

    /// Records the progress of `database`, which holds its write lock. It must not exceed the committed one.
    pub(crate) fn write_locked_progress(&self, database: &Connection) -> Result<(), StorageError> {
        let progress = StoredPosition::read_tables(database)?.to_progress();
        let start_sequence = self.compute_start_sequence(database)?;
        self.write_marker(&self.first_path, &progress, start_sequence)
            .map_err(StorageError::from_io(&self.first_path))?;
        self.write_second_path(|path| {
            if self.lane_lock.is_some() && !path.exists() {
                tilbury_files::create_directory(&path.with_file_name(""))?;
            }
            self.write_marker(path, &progress, start_sequence)
        })
    }

    fn compute_start_sequence(&self, database: &Connection) -> rusqlite::Result<u64> {
        // A database that continues from a marker has adopted its next sequence number.
        if ranges::read_next_sequence(database)? == 1 {
            return ranges::read_first_unprocessed_sequence(database);
        }
        let marker = self.second_path.as_ref().and_then(|path| read_marker(path, self.lane_id).ok()?);
        let pass_range = |next, range: &Range| if *range.start() == next { range.end() + 1 } else { next };
        let first_unskipped_sequence = ranges::read_ranges(database, SKIPPED)?.iter().fold(1, pass_range);
        // Without a marker, skipped payments can be a gap that a till has given up, and that its backup must not fill.
        let start_sequence = match marker {
            Some(marker) => marker.start_sequence,
            None if first_unskipped_sequence > 1 && is_listing(database)? => first_unskipped_sequence,
            None => 1,
        };
        Ok(start_sequence.min(first_unskipped_sequence))
    }

    fn write_marker(&self, path: &Path, progress: &Progress, start_sequence: u64) -> io::Result<()> {
        let (lane_id, progress, location) = (self.lane_id, progress.clone(), compute_location(path)?);
        let is_replaced = update_file(path, &encode(&MarkerRecord { lane_id, progress, location, start_sequence }))?;
        if is_replaced && *path != self.first_path {
            migrations::delete_start_file(path);
        }
        Ok(())
    }
}
