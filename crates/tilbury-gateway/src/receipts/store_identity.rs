//! Binds a directory of receipts to one chain. A store ignores the heights that it has, whichever chain they are from.

use std::path::Path;

use tilbury_storage::{FileFormat, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::Genesis;

use crate::GatewayError;

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRCID", version: 1 };
const FILE_NAME: &str = "chain-id";

pub(super) fn read_chain_id(directory: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    read_atomic_file(&directory.join(FILE_NAME), FORMAT)
}

/// Checks that `directory` belongs to no other chain than that of `genesis`. Returns whether a gateway has used it.
pub(crate) fn check_chain(directory: &Path, genesis: &Genesis) -> Result<bool, GatewayError> {
    match read_chain_id(directory)? {
        Some(stored_id) if stored_id != genesis.compute_chain_id().0 => {
            Err(GatewayError::ForeignReceipts(directory.into()))
        }
        stored_id => Ok(stored_id.is_some()),
    }
}

/// Records that `directory` belongs to the chain of `genesis`, which its node must have accepted for its own files.
pub(crate) fn record_chain(directory: &Path, genesis: &Genesis) -> Result<(), GatewayError> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        write_atomic_file(&path, FORMAT, &genesis.compute_chain_id().0)?;
    }
    Ok(())
}
