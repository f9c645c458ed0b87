//! The newest checkpoint file of each known operator. Clients verify its signature themselves; the gateway checks it
//! so that nobody else can replace the file. It serves only blocks of its own chain, so a leaked key cannot use it to
//! distribute a false file, or to displace a true one.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tilbury_api::ErrorCode;
use tilbury_light::{CheckpointFile, CheckpointFileError};
use tilbury_storage::{
    FileFormat, FileLock, IoContext, StorageError, lock_directory, read_atomic_file, write_atomic_file,
};
use tilbury_types::{Address, ChainId, ChainParameters, Genesis, Header, Slot};

use crate::ChainNode;
use crate::failure::{Failure, Result};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYCKPT", version: 1 };

pub(crate) struct CheckpointStore {
    directory: PathBuf,
    chain_id: ChainId,
    parameters: ChainParameters,
    /// The operators besides the current keys of the chain's authority.
    configured_operators: Vec<Address>,
    /// It includes the files of former operators.
    files: RwLock<HashMap<Address, CheckpointFile>>,
    /// Its mutex orders the writes. Reads never wait for it.
    directory_lock: Mutex<Option<FileLock>>,
}

/// Checks that `header` is in the finalized history of `node`.
fn check_final(node: &dyn ChainNode, header: &Header) -> Result<()> {
    let (stores, height) = (node.get_stores(), header.height);
    let end_height = stores.history.read_end_height()?;
    let (code, cause) = match stores.history.read_header(height)? {
        Some(own_header) if own_header == *header => return Ok(()),
        Some(_) => (ErrorCode::ForeignChain, "has finalized another block"),
        None if height >= end_height => (ErrorCode::NotCaughtUp, "has finalized no block yet"),
        None => (ErrorCode::Pruned, "holds no header"),
    };
    Err(Failure::new(code, format!("the gateway {cause} at the checkpoint's height {height}")))
}

/// Returns whether the `header` of a stored file is still final for `node`, or is older than its history. The node can have
/// changed to another fork, and releases up to 0.4.0 stored files without [`check_final`].
fn is_servable(node: &dyn ChainNode, header: &Header) -> Result<bool> {
    let stores = node.get_stores();
    Ok(header.height < stores.history.read_end_height()?
        && stores.history.read_header(header.height)?.is_none_or(|own_header| own_header == *header))
}

impl CheckpointStore {
    /// Loads the files in `directory`. An unusable file is ignored until its operator publishes again.
    pub(crate) fn open(
        directory: &Path,
        genesis: &Genesis,
        configured_operators: Vec<Address>,
    ) -> std::result::Result<Self, StorageError> {
        let directory_lock = Mutex::new(Some(lock_directory(directory)?));
        let files = RwLock::default();
        let (chain_id, parameters) = (genesis.compute_chain_id(), genesis.parameters);
        let store =
            Self { directory: directory.into(), chain_id, parameters, configured_operators, files, directory_lock };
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
            Ok(()) if file.is_consistent(&self.parameters) => Ok(file),
            Ok(()) => Err(Failure::new(ErrorCode::MalformedRequest, CheckpointFileError::Inconsistent)),
            Err(error @ CheckpointFileError::ImpossibleHeight { .. }) => {
                Err(Failure::new(ErrorCode::MalformedRequest, error))
            }
            Err(error @ CheckpointFileError::ForeignChain(_)) => Err(Failure::new(ErrorCode::ForeignChain, error)),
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
        let file = file
            .ok_or_else(|| Failure::new(ErrorCode::NotFound, format!("{operator} has published no checkpoint here")))?;
        if !is_servable(node, file.get_header())? {
            let message = format!("the checkpoint of {operator} is not a final block of this gateway");
            return Err(Failure::new(ErrorCode::NotFound, message));
        }
        Ok(file)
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

    /// Stores the verified `file` durably, unless the gateway serves a newer one of `operator`. It fails unless `node`
    /// has finalized that block. It blocks.
    pub(crate) fn publish_file(&self, node: &dyn ChainNode, operator: &Address, file: CheckpointFile) -> Result<()> {
        let directory_lock = self.directory_lock.lock();
        if directory_lock.is_none() {
            return Err(Failure::new(ErrorCode::Internal, "the gateway is shutting down"));
        }
        check_final(node, file.get_header())?;
        let stored = self.files.read().get(operator).map(|stored| stored.get_header().clone());
        let is_replaced = match stored.filter(|stored| stored.height >= file.get_header().height) {
            Some(stored) => !is_servable(node, &stored)?,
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
