//! The file that holds a validator's watermarks.

use std::path::{Path, PathBuf};

use crate::error::{FailureLatch, IoContext, Result};
use crate::{FileFormat, FileLock, StorageError, read_atomic_file, write_atomic_file};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSIGN", version: 1 };

/// The result of reading a signer file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SignerContent {
    /// The file does not exist.
    Missing,
    /// The file is damaged. The string names the file and the failed check.
    Corrupt(String),
    /// The most recently written state.
    Valid(Vec<u8>),
}

/// Exclusive access to a signer file, whether or not the file exists.
#[derive(Debug)]
pub struct SignerFile {
    path: PathBuf,
    failure: FailureLatch,
    _lock: FileLock,
}

impl SignerFile {
    /// Locks the signer file at `path`. It does not create the file.
    ///
    /// # Errors
    /// Returns [`StorageError::Locked`] if another process has opened it.
    pub fn open(path: &Path) -> Result<Self> {
        let lock = FileLock::acquire(&path.with_added_extension("lock"))?;
        Ok(Self { path: path.into(), failure: FailureLatch::default(), _lock: lock })
    }

    /// Creates and locks a signer file that holds `state`.
    ///
    /// # Errors
    /// Returns [`StorageError::AlreadyExists`] if the file exists, even if it is corrupt.
    pub fn create_new(path: &Path, state: &[u8]) -> Result<Self> {
        let mut signer_file = Self::open(path)?;
        if path.try_exists().add_context("inspect", path)? {
            return Err(StorageError::AlreadyExists(path.into()));
        }
        signer_file.write(state)?;
        Ok(signer_file)
    }

    /// Reads the file.
    ///
    /// # Errors
    /// Returns [`StorageError::UnsupportedVersion`] or [`StorageError::Io`].
    pub fn read(&self) -> Result<SignerContent> {
        match read_atomic_file(&self.path, FORMAT) {
            Ok(state) => Ok(state.map_or(SignerContent::Missing, SignerContent::Valid)),
            Err(error @ StorageError::Corrupt { .. }) => Ok(SignerContent::Corrupt(error.to_string())),
            Err(error) => Err(error),
        }
    }

    /// Replaces the content with `state`. The content and the directory entry are durable on return.
    ///
    /// # Errors
    /// Returns the write failure, and [`StorageError::WriterFailed`] for every later call.
    pub fn write(&mut self, state: &[u8]) -> Result<()> {
        self.failure.check_unset(&self.path)?;
        self.failure.record_result(write_atomic_file(&self.path, FORMAT, state))
    }
}
