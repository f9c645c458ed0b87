//! A consumer's progress in files outside its database. They reveal that the database was deleted, or was overwritten
//! with an older copy. One is beside the database. A second one, elsewhere, survives a restore of that whole directory.
//!
//! The markers are synced after each commit that makes progress, and before its effects are reported. So they are never
//! ahead of a database that is intact, and never behind an effect that the application has seen. The database's write
//! lock guards them, because the consumer and [`crate::Checkout`] both write them.

use std::cell::Cell;
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_types::{decode, encode};

use super::effects::record_unknown_invoices;
use super::identity::{mark_as_copy, read_file_id};
use super::ranges::{self, MISSING, Range, SKIPPED};
use super::schema::{LaneId, read_lane_id, read_role};
use crate::guard::Guard;
use tilbury_client::database::begin_write;
use tilbury_client::{PositionError, StorageError};

/// A write of at most this size leaves the old or the new content after a power loss.
const SECTOR_SIZE: usize = 512;

/// How far a consumer has come. No number ever decreases.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Progress {
    pub(super) next_sequence: u64,
    /// Number of sequence numbers that are processed or skipped. It rises when a gap is filled, too.
    settled_count: u64,
    /// See [`super::effects::raise_revision`].
    pub(super) revision: u64,
    /// The first and last number of each open gap. `None` if another database can have filled them.
    pub(super) gaps: Option<Vec<(u64, u64)>>,
}

impl Progress {
    pub(super) fn read(database: &Connection) -> rusqlite::Result<Self> {
        let query = "SELECT next_sequence, is_confirmed, revision FROM consumer, consumer_effects";
        let (next_sequence, is_confirmed, revision): (u64, bool, u64) =
            database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
        let gaps: Vec<_> = ranges::read_ranges(database, MISSING)?.into_iter().map(|gap| gap.into_inner()).collect();
        let missing_count: u64 = gaps.iter().map(|(first, last)| last + 1 - first).sum();
        let settled_count = next_sequence.saturating_sub(1 + missing_count);
        Ok(Self { next_sequence, settled_count, revision, gaps: is_confirmed.then_some(gaps) })
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        self.next_sequence > other.next_sequence
            || self.settled_count > other.settled_count
            || (self.revision > other.revision && Guard::Revision.is_enabled())
    }
}

/// A marker that is ahead of the database.
pub(super) struct NewerMarker {
    path: PathBuf,
    pub(super) progress: Progress,
    /// The higher of the next sequence numbers of the marker and the database.
    pub(super) processed_next_sequence: u64,
}

impl NewerMarker {
    pub(super) fn into_error(self) -> StorageError {
        let Self { path: marker_path, progress, processed_next_sequence } = self;
        let missing_count = progress.next_sequence.saturating_sub(1).saturating_sub(progress.settled_count);
        let keeps_gaps = progress.gaps.is_some();
        PositionError::Outdated { marker_path, processed_next_sequence, missing_count, keeps_gaps }.into()
    }
}

struct MarkerFile {
    path: PathBuf,
    lane_id: LaneId,
}

impl MarkerFile {
    /// Returns a value that differs for a copy of this file in another directory or on another machine.
    fn compute_location(&self) -> io::Result<[u8; 32]> {
        let directory_id = read_file_id(self.path.parent().unwrap_or(&self.path))?;
        Ok(Sha256::digest(encode(&(directory_id, self.path.as_os_str().as_bytes()))).into())
    }

    /// Returns the content, which is empty if the file does not exist.
    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        match std::fs::read(&self.path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(Vec::new()),
            result => result,
        }
    }

    fn read_progress(&self) -> io::Result<Progress> {
        let bytes = self.read_bytes()?;
        let (lane_id, progress) = if bytes.is_empty() {
            return Ok(Progress::default());
        } else if let Ok((lane_id, next_sequence, settled_count)) = decode::<(LaneId, u64, u64)>(&bytes) {
            // The marker of a database in format 2.
            (lane_id, Progress { next_sequence, settled_count, ..Progress::default() })
        } else {
            let (lane_id, progress, location) = decode::<(LaneId, Progress, [u8; 32])>(&bytes).map_err(|_| {
                io::Error::other("the file is damaged; delete it only if the database is the latest copy")
            })?;
            let is_original = location == self.compute_location()? || !Guard::CopiedMarker.is_enabled();
            (lane_id, Progress { gaps: progress.gaps.filter(|_| is_original), ..progress })
        };
        Ok(if lane_id == self.lane_id { progress } else { Progress::default() })
    }

    fn write_progress(&self, progress: &Progress) -> io::Result<()> {
        let (bytes, stored_bytes) = (encode(&(self.lane_id, progress, self.compute_location()?)), self.read_bytes()?);
        if bytes == stored_bytes {
            return Ok(());
        }
        match File::options().write(true).open(&self.path) {
            Ok(file) if bytes.len() == stored_bytes.len() && bytes.len() <= SECTOR_SIZE => {
                file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())
            }
            // Every user who writes the database reads its marker, which holds no secret.
            _ => tilbury_files::replace_file(&self.path, &bytes).map(|()| {
                // Some file systems have no permissions.
                let _ = std::fs::set_permissions(&self.path, Permissions::from_mode(0o644));
            }),
        }
    }
}

/// Returns the path of the file that [`Markers::write_start_sequence`] writes beside the second marker `marker_path`.
fn get_start_path(marker_path: &Path) -> PathBuf {
    marker_path.with_extension("start")
}

/// Returns the sequence number below which no database with the marker `marker_path` has processed a payment.
fn read_start_sequence(marker_path: &Path) -> u64 {
    std::fs::read(get_start_path(marker_path)).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or(1)
}

/// The markers of one database.
pub(super) struct Markers {
    first: MarkerFile,
    /// It belongs to the consumer's user, so it can be inaccessible. The first one then still protects the database.
    second: Option<MarkerFile>,
    /// The start of the name of `second`, and of the second marker of every other database with the same lane and role.
    lane_prefix: String,
    has_reported_failure: Cell<bool>,
}

impl Markers {
    /// Returns the markers of `database`, whose file is `database_path`.
    pub(super) fn locate(database: &Connection, database_path: &Path) -> Result<Self, StorageError> {
        let directory: Option<Vec<u8>> =
            database.query_row("SELECT marker_directory FROM consumer", [], |row| row.get(0))?;
        let lane_id = read_lane_id(database)?;
        let path = tilbury_files::get_lock_path(database_path).with_extension("position");
        let [lane_prefix, name] = [encode(&(lane_id, read_role(database)?)), path.as_os_str().as_bytes().to_vec()]
            .map(|bytes| hex::encode(&Sha256::digest(bytes)[..16]));
        let second = directory.filter(|_| Guard::SecondMarker.is_enabled()).map(|directory| {
            let path =
                Path::new(std::ffi::OsStr::from_bytes(&directory)).join(format!("{lane_prefix}-{name}.position"));
            MarkerFile { path, lane_id }
        });
        Ok(Self { first: MarkerFile { path, lane_id }, second, lane_prefix, has_reported_failure: Cell::new(false) })
    }

    /// Returns the marker that is furthest ahead of `database`, which must hold its write lock.
    pub(super) fn find_newer_marker(&self, database: &Connection) -> Result<Option<NewerMarker>, StorageError> {
        let (stored, mut newer_markers) = (Progress::read(database)?, Vec::new());
        for (index, file) in [&self.first].into_iter().chain(&self.second).enumerate() {
            let progress = match file.read_progress() {
                Err(error) if index > 0 && error.kind() == ErrorKind::PermissionDenied => continue,
                result => result.map_err(StorageError::from_io(&file.path))?,
            };
            if progress.is_ahead_of(&stored) && Guard::Marker.is_enabled() {
                newer_markers.push((progress, &file.path));
            }
        }
        let revision = newer_markers.iter().map(|(progress, _)| progress.revision).fold(stored.revision, u64::max);
        Ok(newer_markers.into_iter().max().map(|(progress, path)| {
            let processed_next_sequence = progress.next_sequence.max(stored.next_sequence);
            let marked_gaps: Vec<_> = progress.gaps.iter().flatten().map(|(first, last)| *first..=*last).collect();
            let is_latest = progress.next_sequence == processed_next_sequence
                && self.list_further_databases(&progress, &marked_gaps).is_empty();
            let gaps = progress.gaps.filter(|_| is_latest);
            NewerMarker {
                path: path.clone(),
                progress: Progress { revision, gaps, ..progress },
                processed_next_sequence,
            }
        }))
    }

    /// Treats `database` as a copy if a database at another path has continued its lane, as after a trial start of a backup.
    pub(super) fn compare_other_databases(&self, database: &Connection) -> Result<(), StorageError> {
        for (progress, _) in
            self.list_further_databases(&Progress::read(database)?, &ranges::read_ranges(database, MISSING)?)
        {
            mark_as_copy(database)?;
            if database.execute("UPDATE consumer_effects SET revision = ?1 WHERE revision < ?1", [progress.revision])?
                > 0
            {
                record_unknown_invoices(database)?;
            }
        }
        Ok(())
    }

    /// Fails if a database at another path has reached the payment `first_sequence`, and has processed a payment that
    /// `database` lacks. If it `counts_revision`, an invoice that only the other has ended suffices.
    pub(super) fn check_other_databases(
        &self,
        database: &Connection,
        first_sequence: u64,
        counts_revision: bool,
    ) -> Result<(), StorageError> {
        let stored = Progress::read(database)?;
        let stored = Progress { revision: if counts_revision { stored.revision } else { u64::MAX }, ..stored };
        let gaps = ranges::read_ranges(database, MISSING)?;
        // A refusal because of a database that started after `first_sequence` would force a skip of the payments between.
        let is_passed = |(progress, path): &(Progress, PathBuf)| {
            progress.next_sequence >= stored.next_sequence.max(first_sequence + 1)
                && (first_sequence == 0 || read_start_sequence(path) <= first_sequence.max(stored.next_sequence))
        };
        match self.list_further_databases(&stored, &gaps).into_iter().filter(is_passed).max() {
            Some((progress, path)) => {
                let processed_next_sequence = progress.next_sequence;
                Err(NewerMarker { path, progress: Progress { gaps: None, ..progress }, processed_next_sequence }
                    .into_error())
            }
            None => Ok(()),
        }
    }

    /// Returns the progress and the marker of each database at another path that has continued the lane beyond `own_progress`.
    /// It cannot have filled those of `own_gaps` that precede its start.
    fn list_further_databases(&self, own_progress: &Progress, own_gaps: &[Range]) -> Vec<(Progress, PathBuf)> {
        let Some(second) = &self.second else { return Vec::new() };
        // `write_progress` reports a directory that is inaccessible.
        let entries = second.path.parent().into_iter().flat_map(std::fs::read_dir).flatten().flatten();
        entries
            .filter(|entry| {
                entry.file_name().as_bytes().starts_with(self.lane_prefix.as_bytes()) && entry.path() != second.path
            })
            .filter_map(|entry| {
                MarkerFile { path: entry.path(), lane_id: second.lane_id }.read_progress().ok().zip(Some(entry.path()))
            })
            .filter(|(progress, path)| {
                let start = read_start_sequence(path);
                let count_skipped = |gap: &Range| start.min(gap.end() + 1).saturating_sub(*gap.start());
                let settled_count = own_progress.settled_count + own_gaps.iter().map(count_skipped).sum::<u64>();
                // A predecessor that stopped at an earlier payment has a revision of its own.
                (progress.next_sequence >= own_progress.next_sequence || progress.settled_count > settled_count)
                    && progress.is_ahead_of(&Progress { settled_count, ..own_progress.clone() })
            })
            .collect()
    }

    /// Fails if a marker is ahead of `database`, which must hold its write lock.
    pub(super) fn check_database(&self, database: &Connection) -> Result<(), StorageError> {
        self.find_newer_marker(database)?.map_or(Ok(()), |marker| Err(marker.into_error()))
    }

    /// Records the number below which neither `database` nor a predecessor at its path has processed a payment. A marker counts
    /// skipped payments as settled, so it cannot show that.
    pub(super) fn write_start_sequence(&self, database: &Connection) -> rusqlite::Result<()> {
        let Some(file) = &self.second else { return Ok(()) };
        let (path, stored_sequence) = (get_start_path(&file.path), read_start_sequence(&file.path));
        // A database that continues from a marker has adopted its next sequence number.
        let start_sequence = if ranges::read_next_sequence(database)? == 1 {
            ranges::read_first_unprocessed_sequence(database)?
        } else {
            let pass_range = |next, range: &Range| if *range.start() == next { range.end() + 1 } else { next };
            ranges::read_ranges(database, SKIPPED)?.iter().fold(1, pass_range).min(stored_sequence)
        };
        // `write_progress` reports a directory that is not writable.
        let _ = match start_sequence {
            _ if start_sequence == stored_sequence => Ok(()),
            1 => std::fs::remove_file(&path),
            _ => tilbury_files::replace_file(&path, &encode(&start_sequence)),
        };
        Ok(())
    }

    /// Records the progress that `database` has committed.
    pub(super) fn write_progress(&self, database: &Connection) -> Result<(), StorageError> {
        let transaction = begin_write(database)?;
        let progress = Progress::read(&transaction)?;
        self.first.write_progress(&progress).map_err(StorageError::from_io(&self.first.path))?;
        if let Some(file) = &self.second
            && let Err(error) = file.write_progress(&progress)
            && !self.has_reported_failure.replace(true)
        {
            let path = file.path.display();
            tracing::warn!(%path, %error, "without this file, a restore of the database's directory is not detected");
        }
        Ok(())
    }
}
