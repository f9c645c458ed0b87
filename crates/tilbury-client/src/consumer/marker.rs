//! A consumer's progress in a file beside its database. It reveals that the database was deleted, or was overwritten
//! with an older copy.
//!
//! The marker is synced after each commit that makes progress, and before its payments are reported. So it is never
//! ahead of a database that is intact, and never behind a payment that the application has seen.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tilbury_types::{Address, ChainId, Lane, decode, encode};

use crate::StorageError;

/// How far a consumer has come. Neither field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Progress {
    pub(super) next_sequence: u64,
    /// Number of sequence numbers that are processed or skipped. It rises when a gap is filled, too.
    pub(super) settled_count: u64,
}

pub(super) type LaneId = (ChainId, Address, Lane);

pub(super) struct Marker {
    pub(super) path: PathBuf,
    file: File,
    lane_id: LaneId,
    progress: Progress,
}

impl Marker {
    /// Opens the marker of the database at `database_path`, which follows the lane `lane_id`.
    pub(super) fn open(database_path: &Path, lane_id: LaneId) -> Result<Self, StorageError> {
        let path = tilbury_files::get_lock_path(database_path).with_extension("position");
        let open_file = || -> io::Result<_> {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            Ok((file, std::fs::read(&path)?))
        };
        let (file, bytes) = open_file().map_err(StorageError::from_io(&path))?;
        let stored = decode::<(LaneId, Progress)>(&bytes).ok().filter(|(stored_id, _)| *stored_id == lane_id);
        Ok(Self { path, file, lane_id, progress: stored.map(|(_, progress)| progress).unwrap_or_default() })
    }

    pub(super) fn get_progress(&self) -> Progress {
        self.progress
    }

    /// Records `progress`, which the database has committed.
    pub(super) fn write_progress(&mut self, progress: Progress) -> Result<(), StorageError> {
        if progress != self.progress {
            // The content fits in one sector, so a power loss leaves the old or the new one.
            let bytes = encode(&(self.lane_id, progress));
            (self.file.write_all_at(&bytes, 0).and_then(|()| self.file.set_len(bytes.len() as u64)))
                .and_then(|()| self.file.sync_data())
                .map_err(StorageError::from_io(&self.path))?;
            self.progress = progress;
        }
        Ok(())
    }
}
