//! The newest checkpoint file of each known operator. Clients verify its signature themselves; the gateway checks it
//! only so that nobody else can replace the file.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tilbury_api::ErrorCode;
use tilbury_light::CheckpointFile;
use tilbury_storage::{
    FileFormat, FileLock, IoContext, StorageError, lock_directory, read_atomic_file, write_atomic_file,
};
use tilbury_types::{Address, ChainId, Slot};

use crate::ChainNode;
use crate::failure::{Failure, Result};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYCKPT", version: 1 };

pub(crate) struct CheckpointStore {
    directory: PathBuf,
    chain_id: ChainId,
    /// The operators besides the current keys of the chain's authority.
    configured_operators: Vec<Address>,
    /// It includes the files of former operators.
    files: RwLock<HashMap<Address, CheckpointFile>>,
    /// Its mutex orders the writes. Reads never wait for it.
    directory_lock: Mutex<Option<FileLock>>,
}

impl CheckpointStore {
    /// Loads the files in `directory`. An unusable file is ignored until its operator publishes again.
    pub(crate) fn open(
        directory: &Path,
        chain_id: ChainId,
        configured_operators: Vec<Address>,
    ) -> std::result::Result<Self, StorageError> {
        let directory_lock = Mutex::new(Some(lock_directory(directory)?));
        let files = RwLock::default();
        let store = Self { directory: directory.into(), chain_id, configured_operators, files, directory_lock };
        for entry in std::fs::read_dir(directory).add_context("list", directory)? {
            let name = entry.add_context("list", directory)?.file_name();
            let Ok(operator) = name.to_string_lossy().parse() else { continue };
            let file = store.load_file(&operator).unwrap_or_else(|failure| {
                tracing::warn!(%operator, error = %failure.0, "ignoring a stored checkpoint");
                None
            });
            store.files.write().extend(file.map(|file| (operator, file)));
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

    /// Checks that `operator` is configured, or is a key of the authority in the finalized state of `node`.
    fn check_operator(&self, node: &dyn ChainNode, operator: &Address) -> Result<()> {
        if self.configured_operators.contains(operator) {
            return Ok(());
        }
        let Some((state, _)) = node.get_proven_state() else {
            return Err(Failure::new(ErrorCode::NotCaughtUp, "gateway has not loaded the state yet"));
        };
        let authority = state.get_governance().authority;
        let signers = state.get_account_controls(&authority).signers;
        if signers.map_or(authority == *operator, |signers| signers.keys.contains(operator)) {
            return Ok(());
        }
        let message =
            format!("{operator} is neither a current key of the chain's authority nor in gateway.checkpoint_operators");
        Err(Failure::new(ErrorCode::NotFound, message))
    }

    pub(crate) fn get_file(&self, node: &dyn ChainNode, operator: &Address) -> Result<CheckpointFile> {
        self.check_operator(node, operator)?;
        let file = self.files.read().get(operator).cloned();
        file.ok_or_else(|| Failure::new(ErrorCode::NotFound, format!("{operator} has published no checkpoint here")))
    }

    /// Returns the encoded file `bytes` if `operator` may publish, and has signed it.
    pub(crate) fn verify_upload(
        &self,
        node: &dyn ChainNode,
        operator: &Address,
        bytes: &[u8],
    ) -> Result<CheckpointFile> {
        self.check_operator(node, operator)?;
        self.verify_file(operator, bytes)
    }

    /// Stores the verified `file` durably, unless `operator` has published a newer one that `node` does not know to be
    /// from another fork. It blocks.
    pub(crate) fn publish_file(&self, node: &dyn ChainNode, operator: &Address, file: CheckpointFile) -> Result<()> {
        let directory_lock = self.directory_lock.lock();
        if directory_lock.is_none() {
            return Err(Failure::new(ErrorCode::Internal, "the gateway is shutting down"));
        }
        let stored = self.files.read().get(operator).map(|stored| stored.get_header().clone());
        let is_replaced = match stored.filter(|stored| stored.height >= file.get_header().height) {
            Some(stored) => node.get_stores().history.read_header(stored.height)?.is_some_and(|own| own != stored),
            None => true,
        };
        if is_replaced {
            write_atomic_file(&self.get_path(operator), FORMAT, &file.to_bytes())?;
            self.files.write().insert(*operator, file);
        }
        Ok(())
    }

    /// Releases the directory, although request handlers may still hold the store.
    pub(crate) fn release_directory(&self) {
        *self.directory_lock.lock() = None;
    }

    /// Returns each operator that clients can have pinned, with the slot from which they start: that of its file, or else
    /// of the genesis block. The slot is `None` for a former operator that has a successor.
    pub(crate) fn list_start_slots(
        &self,
        node: &dyn ChainNode,
        genesis_authority: Address,
    ) -> HashMap<Address, Option<Slot>> {
        let files = self.files.read();
        let find_slot = |operator: &Address| {
            let slot = files.get(operator).map_or(Slot(0), |file| file.get_header().slot);
            (*operator, self.check_operator(node, operator).is_ok().then_some(slot))
        };
        let operators = files.keys().chain(&self.configured_operators).chain([&genesis_authority]);
        let mut slots: HashMap<_, _> = operators.map(find_slot).collect();
        if slots.values().all(Option::is_none) {
            slots.insert(genesis_authority, Some(Slot(0)));
        }
        slots
    }
}
