//! Durable storage of a light client's state, and of the other small files of clients.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use tilbury_files::{DEFAULT_MODE, FileLock, get_lock_path};
use tilbury_light::LightClient;

use crate::StorageError;

/// Upper bound of the size of a state, proof, checkpoint or genesis file.
const MAX_SMALL_FILE_SIZE: u64 = 16 << 20;

/// Holds the trusted state of a light client, and excludes other writers while it exists.
pub trait StateStore: Send {
    /// Returns the stored state.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state is missing, unreadable or damaged.
    fn load_light_client(&self) -> Result<LightClient, StorageError>;

    /// Replaces the stored state atomically. It is durable when the call returns.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state cannot be written.
    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError>;
}

/// A file that holds only [`LightClient::to_bytes`]. A process that opens it waits for the one that has it open.
pub struct StateFile {
    path: PathBuf,
    _lock: FileLock,
}

impl StateFile {
    /// Creates the file `path` with the state `light_client`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` exists, because replacing a state could lower its height, or is not writable.
    pub fn create(path: &Path, light_client: &LightClient) -> Result<Self, StorageError> {
        let file = Self::acquire_lock(path)?;
        tilbury_files::create_file(path, &light_client.to_bytes(), DEFAULT_MODE)
            .map_err(StorageError::from_io(path))?;
        Ok(file)
    }

    /// Opens the existing file `path`, and makes its content durable.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let file = Self::acquire_lock(path)?;
        // Every content is synced before its rename, so only the directory entry can be in the page cache alone.
        tilbury_files::sync_parent(path).map_err(StorageError::from_io(path))?;
        Ok(file)
    }

    fn acquire_lock(path: &Path) -> Result<Self, StorageError> {
        let lock = FileLock::acquire(&get_lock_path(path)).map_err(StorageError::from_io(path))?;
        Ok(Self { path: path.into(), _lock: lock })
    }
}

impl StateStore for StateFile {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        Ok(LightClient::from_bytes(&read_small_file(&self.path)?)?)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        write_file_atomically(&self.path, &light_client.to_bytes())
    }
}

/// Returns the content of the state, proof, checkpoint or genesis file `path`.
///
/// # Errors
/// Returns [`StorageError::Io`] if the file is unreadable, or larger than any valid file of those kinds.
pub fn read_small_file(path: &Path) -> Result<Vec<u8>, StorageError> {
    let read_bytes = || {
        let mut bytes = Vec::new();
        match File::open(path)?.take(MAX_SMALL_FILE_SIZE + 1).read_to_end(&mut bytes)? as u64 {
            0..=MAX_SMALL_FILE_SIZE => Ok(bytes),
            _ => Err(io::Error::other(format!("the file exceeds the limit of {MAX_SMALL_FILE_SIZE} bytes"))),
        }
    };
    read_bytes().map_err(StorageError::from_io(path))
}

/// Replaces `path` with `bytes`, so that a crash or a power loss leaves either the old or the new content.
///
/// # Errors
/// Returns [`StorageError::Io`] if `path` exists and is not a regular file, or if a write, a sync or the rename fails.
pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> Result<(), StorageError> {
    tilbury_files::replace_file(path, bytes).map_err(StorageError::from_io(path))
}
