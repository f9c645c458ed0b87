//! Binds a directory of receipts to one chain. A store ignores the heights that it has, whichever chain they are from.

use std::path::Path;

use tilbury_storage::{FileFormat, read_atomic_file, write_atomic_file};
use tilbury_types::{Genesis, Slot};

use crate::GatewayError;
use crate::receipts::store::ReceiptStore;

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRCID", version: 1 };
const FILE_NAME: &str = "chain-id";

/// Checks that `store`, which is open in `directory`, belongs to the chain of `genesis`.
pub(crate) fn check_chain(store: &ReceiptStore, directory: &Path, genesis: &Genesis) -> Result<(), GatewayError> {
    let (path, chain_id, parameters) = (directory.join(FILE_NAME), genesis.compute_chain_id(), &genesis.parameters);
    // A store of an earlier release has no such file. Its last block must then be in a slot that its height can have.
    let has_valid_slot = store.get_last_block().is_none_or(|(height, timestamp_ms)| {
        parameters.get_slot_start_ms(parameters.get_slot(timestamp_ms).max(Slot(height.0))) == timestamp_ms
    });
    match read_atomic_file(&path, FORMAT)? {
        Some(stored_id) if stored_id == chain_id.0 => Ok(()),
        None if has_valid_slot => Ok(()),
        _ => Err(GatewayError::ForeignReceipts(directory.into())),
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
