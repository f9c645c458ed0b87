//! The error type of all stores.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use tilbury_types::Height;

/// A storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A system call failed, fsync included.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        /// The attempted operation.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file system or the user's quota has no free space.
    #[error("cannot write {}: the disk is full", .0.display())]
    DiskFull(PathBuf),
    /// An earlier write or fsync failed, so the content on disk is unknown until the store is opened again.
    #[error("writer of {} is stopped after an earlier write failure", .0.display())]
    WriterFailed(PathBuf),
    /// A search has found nothing, but a part of the index is still being rebuilt.
    #[error("the index below height {0} is being rebuilt")]
    Unindexed(Height),
    /// Another process holds the lock.
    #[error("{} is locked by another process", .0.display())]
    Locked(PathBuf),
    /// A file that must be new exists.
    #[error("{} already exists", .0.display())]
    AlreadyExists(PathBuf),
    /// Synced data is damaged or missing.
    #[error("{} is corrupt at offset {offset}: {reason}", path.display())]
    Corrupt {
        /// The file.
        path: PathBuf,
        /// Byte offset of the damaged record.
        offset: u64,
        /// The failed check.
        reason: String,
    },
    /// The file was written in another version of its format.
    #[error("{} has format version {found}, expected {expected}", path.display())]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// The file's version.
        found: u32,
        /// The version that this build reads.
        expected: u32,
    },
    /// A file of an earlier version is intact, but cannot be converted. It is unchanged.
    #[error("cannot upgrade {} from format version {version}: {reason}", path.display())]
    Migration {
        /// The file.
        path: PathBuf,
        /// The version whose migration failed.
        version: u32,
        /// The migration's message.
        reason: String,
    },
    /// A signer file belongs to another chain or vote key. It is unchanged.
    #[error("{} has {field_name} {found}, expected {expected}", path.display())]
    ForeignFile {
        /// The file.
        path: PathBuf,
        /// The field that differs.
        field_name: &'static str,
        /// Its value in the file.
        found: String,
        /// Its value in the node's configuration.
        expected: String,
    },
    /// An append would leave a gap in a contiguous sequence.
    #[error("cannot append {item_name} {found}: the next one is {expected}")]
    Gap {
        /// Name of the sequence's items.
        item_name: &'static str,
        /// Position of the appended item.
        found: u64,
        /// The next position in the sequence.
        expected: u64,
    },
    /// A snapshot was to replace the log of an archive. The log is unchanged.
    #[error(
        "the snapshot at height {snapshot_height} would delete this archive's blocks {} to {}",
        retained_range.start(),
        retained_range.end()
    )]
    ArchiveReset {
        /// The height of the snapshot.
        snapshot_height: Height,
        /// The heights of the log's final blocks.
        retained_range: RangeInclusive<Height>,
    },
    /// An append contradicts the stored data, its own arguments or a size limit.
    #[error("invalid append: {0}")]
    InvalidAppend(String),
}

impl StorageError {
    /// Returns [`StorageError::Corrupt`].
    pub fn new_corrupt(path: &Path, offset: u64, reason: impl ToString) -> Self {
        Self::Corrupt { path: path.into(), offset, reason: reason.to_string() }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// Adds the operation and the path to an I/O error.
pub trait IoContext<T> {
    /// Converts the error of `operation`, a verb, on `path`.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StorageError::DiskFull(path.into()),
            _ => StorageError::Io { operation, path: path.into(), cause },
        })
    }
}

/// Maps the error for a file that does not exist to `None`.
pub fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Remembers that a write failed. A repeated fsync can report success although the kernel dropped the dirty pages.
#[derive(Debug, Default)]
pub(crate) struct FailureLatch {
    has_failed: bool,
}

impl FailureLatch {
    /// Refuses to start a write to `path` after a failure.
    pub(crate) fn check_unset(&self, path: &Path) -> Result<()> {
        if self.has_failed { Err(StorageError::WriterFailed(path.into())) } else { Ok(()) }
    }

    /// Records the `result` of a write and returns it.
    pub(crate) fn record_result<T>(&mut self, result: Result<T>) -> Result<T> {
        self.has_failed |= result.is_err();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_full_disk() {
        let result: io::Result<()> = Err(io::ErrorKind::StorageFull.into());
        let error = result.add_context("write", Path::new("blocks/1.log")).unwrap_err();
        assert_eq!(error.to_string(), "cannot write blocks/1.log: the disk is full");
    }
}
