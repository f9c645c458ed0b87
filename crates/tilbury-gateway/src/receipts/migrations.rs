//! Prepares the receipts of versions 0.1.0 and 0.2.0, which stored neither their chain nor the lengths of their segments.
//!
//! It runs before the stores open, only adds files, and can be repeated. So an earlier release can still open the result.

use std::collections::BTreeMap;
use std::path::Path;

use itertools::Itertools;
use tilbury_storage::{StorageError, list_file_numbers, lock_directory};
use tilbury_types::{Genesis, Slot};

use super::imported_stores::list_store_paths;
use super::store::complete_segments::{get_lengths_path, ignore_damage, write_lengths};
use super::store::segment::{EXTENSION, open_synced_segment};
use super::store::{ReceiptRetention, ReceiptStore};
use super::store_identity::read_chain_id;
use crate::GatewayError;

/// Migrates the store in `directory`, and its imported stores.
pub(crate) fn migrate_receipts(
    directory: &Path,
    genesis: &Genesis,
    retention: ReceiptRetention,
) -> Result<(), GatewayError> {
    if !directory.exists() || read_chain_id(directory)?.is_some() {
        return Ok(());
    }
    for store_directory in [directory.to_owned()].into_iter().chain(list_store_paths(directory)?) {
        add_segment_lengths(&store_directory, retention.segment_size)?;
    }
    // The chain is recorded once the node has accepted it. Until then, only the slot of the last block can refute it.
    let parameters = &genesis.parameters;
    let has_valid_slot =
        ReceiptStore::open(directory, retention)?.get_last_block().is_none_or(|(height, timestamp_ms)| {
            parameters.get_slot_start_ms(parameters.get_slot(timestamp_ms).max(Slot(height.0))) == timestamp_ms
        });
    has_valid_slot.then_some(()).ok_or_else(|| GatewayError::ForeignReceipts(directory.into()))
}

/// Records each sealed segment of at least `segment_size` bytes as complete, unless the store in `directory` has stored
/// lengths. Opening would otherwise read the whole log.
pub(super) fn add_segment_lengths(directory: &Path, segment_size: u64) -> Result<(), StorageError> {
    let (_lock, path) = (lock_directory(directory)?, get_lengths_path(directory));
    if path.exists() {
        return Ok(());
    }
    let mut lengths = BTreeMap::new();
    for number in list_file_numbers(directory, EXTENSION)?.into_iter().dropping_back(1) {
        let length = ignore_damage(open_synced_segment(directory, number))?.map(|file| file.get_length());
        lengths.extend(length.filter(|length| *length >= segment_size).map(|length| (number, length)));
    }
    write_lengths(&path, &lengths)
}
