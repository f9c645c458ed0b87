//! Exclusion of two runs of one batch. Runs of different batches share a journal.

use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use tilbury_files::FileLock;

use tilbury_client::StorageError;

/// Marks a batch as running until it is dropped or its process ends.
pub(crate) struct BatchLock(Option<(PathBuf, FileLock)>);

impl BatchLock {
    /// Locks `batch_name` in the journal at `journal_path`, or in memory. Returns `None` if the batch is running.
    pub(super) fn try_acquire(journal_path: Option<&Path>, batch_name: &str) -> Result<Option<Self>, StorageError> {
        let Some(journal_path) = journal_path else { return Ok(Some(Self(None))) };
        let name_hash = u64::from_be_bytes(*Sha256::digest(batch_name).first_chunk().expect("a digest has 32 bytes"));
        let path = journal_path.with_added_extension(format!("{name_hash:016x}.lock"));
        match FileLock::try_acquire(&path) {
            Ok(lock) => Ok(lock.map(|lock| Self(Some((path, lock))))),
            Err(cause) => Err(StorageError::Io { path, cause }),
        }
    }
}

impl Drop for BatchLock {
    /// A run that opened the file just before its removal can hold the lock beside a later run. The second of them to
    /// store an attempt then violates the table's primary key, and stops before it sends.
    fn drop(&mut self) {
        if let Some((path, _)) = &self.0 {
            let _ = std::fs::remove_file(path);
        }
    }
}
