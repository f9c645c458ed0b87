//! The newest checkpoint file of each known operator. Clients verify its signature themselves; the gateway checks it
//! only so that nobody else can replace the file.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tilbury_api::ErrorCode;
use tilbury_light::CheckpointFile;
use tilbury_storage::{FileFormat, FileLock, StorageError, lock_directory, read_atomic_file, write_atomic_file};
use tilbury_types::{Address, ChainId};

use crate::failure::{Failure, Result};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYCKPT", version: 1 };

pub(crate) struct CheckpointStore {
    directory: PathBuf,
    chain_id: ChainId,
    files: HashMap<Address, RwLock<Option<CheckpointFile>>>,
    /// Its mutex orders the writes. Reads never wait for it.
    directory_lock: Mutex<Option<FileLock>>,
}

impl CheckpointStore {
    /// Loads the files of `operators` from `directory`. An unusable file is ignored until its operator publishes again.
    pub(crate) fn open(
        directory: &Path,
        chain_id: ChainId,
        operators: impl Iterator<Item = Address>,
    ) -> std::result::Result<Self, StorageError> {
        let directory_lock = Mutex::new(Some(lock_directory(directory)?));
        let mut store = Self { directory: directory.into(), chain_id, files: HashMap::new(), directory_lock };
        for operator in operators {
            let file = store.load_file(&operator).unwrap_or_else(|failure| {
                tracing::warn!(%operator, error = %failure.0, "ignoring a stored checkpoint");
                None
            });
            store.files.insert(operator, RwLock::new(file));
        }
        Ok(store)
    }

    fn get_path(&self, operator: &Address) -> PathBuf {
        self.directory.join(operator.to_string())
    }

    fn load_file(&self, operator: &Address) -> Result<Option<CheckpointFile>> {
        let bytes = read_atomic_file(&self.get_path(operator), FORMAT)?;
        bytes.map(|bytes| self.verify_file(operator, &bytes)).transpose()
    }

    fn verify_file(&self, operator: &Address, bytes: &[u8]) -> Result<CheckpointFile> {
        let file =
            CheckpointFile::from_bytes(bytes).map_err(|error| Failure::new(ErrorCode::MalformedRequest, error))?;
        match file.verify_signature(&self.chain_id, operator) {
            Ok(()) => Ok(file),
            Err(error @ tilbury_light::CheckpointFileError::ForeignChain(_)) => {
                Err(Failure::new(ErrorCode::ForeignChain, error))
            }
            Err(_) => Err(Failure::new(ErrorCode::InvalidSignature, format!("checkpoint is not signed by {operator}"))),
        }
    }

    fn get_entry(&self, operator: &Address) -> Result<&RwLock<Option<CheckpointFile>>> {
        self.files.get(operator).ok_or_else(|| {
            let message = format!("{operator} is neither the chain's authority nor in gateway.checkpoint_operators");
            Failure::new(ErrorCode::NotFound, message)
        })
    }

    pub(crate) fn get_file(&self, operator: &Address) -> Result<CheckpointFile> {
        let file = self.get_entry(operator)?.read().clone();
        file.ok_or_else(|| Failure::new(ErrorCode::NotFound, format!("{operator} has published no checkpoint here")))
    }

    /// Stores the encoded file `bytes` durably, unless `operator` has published a newer one. It blocks.
    pub(crate) fn publish_file(&self, operator: &Address, bytes: &[u8]) -> Result<()> {
        let (entry, file) = (self.get_entry(operator)?, self.verify_file(operator, bytes)?);
        let directory_lock = self.directory_lock.lock();
        if directory_lock.is_none() {
            return Err(Failure::new(ErrorCode::Internal, "the gateway is shutting down"));
        }
        if entry.read().as_ref().is_none_or(|stored| file.get_header().height > stored.get_header().height) {
            write_atomic_file(&self.get_path(operator), FORMAT, bytes)?;
            *entry.write() = Some(file);
        }
        Ok(())
    }

    /// Releases the directory, although request handlers may still hold the store.
    pub(crate) fn release_directory(&self) {
        *self.directory_lock.lock() = None;
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = CheckpointFile> {
        self.files.values().filter_map(|entry| entry.read().clone())
    }
}
