//! The writer of the imported receipts: one store per contiguous range, in a directory named after its first height.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tilbury_storage::{IoContext, StorageError, get_numbered_path, list_file_numbers, remove_file};
use tilbury_types::Height;

use crate::receipt_archive::ReceiptArchive;
use crate::receipt_store::{BlockReceipts, ReceiptRetention, ReceiptStore};

type Result<T> = std::result::Result<T, StorageError>;

const EXTENSION: &str = "imported";
/// Each store costs a thread, open files, and time in every look-up.
const MAX_STORE_COUNT: usize = 32;

pub(crate) struct ImportedStores {
    directory: PathBuf,
    pub(crate) retention: ReceiptRetention,
    stores: BTreeMap<Height, ReceiptStore>,
    archive: Arc<ReceiptArchive>,
}

impl ImportedStores {
    /// Opens the stores in `directory`, and adds them to `archive`.
    pub(crate) fn open(directory: &Path, retention: ReceiptRetention, archive: Arc<ReceiptArchive>) -> Result<Self> {
        let mut imported = Self { directory: directory.into(), retention, stores: BTreeMap::new(), archive };
        for number in list_file_numbers(directory, EXTENSION)? {
            imported.open_store(Height(number))?;
        }
        Ok(imported)
    }

    fn get_store_path(&self, first_height: Height) -> PathBuf {
        get_numbered_path(&self.directory, first_height.0, EXTENSION)
    }

    fn open_store(&mut self, first_height: Height) -> Result<()> {
        if !self.stores.contains_key(&first_height) {
            self.stores.insert(first_height, ReceiptStore::open(&self.get_store_path(first_height), self.retention)?);
            self.publish_sources();
        }
        Ok(())
    }

    fn publish_sources(&self) {
        *self.archive.imported.write() = self.stores.values().rev().map(|store| store.get_source().clone()).collect();
    }

    /// Returns the key of the store that ends just below `height`.
    fn find_preceding_store(&self, height: Height) -> Option<Height> {
        let precedes = |store: &ReceiptStore| store.get_last_block().is_some_and(|(last, _)| last.next() == height);
        self.stores.iter().find_map(|(key, store)| precedes(store).then_some(*key))
    }

    /// Returns whether the block at `height` extends a store, or the limits leave room for another store.
    pub(crate) fn can_append(&self, height: Height) -> bool {
        let sources = self.stores.values().map(ReceiptStore::get_source).chain([&self.archive.executed]);
        let total_size: u64 = sources.map(|source| source.get_log_size()).sum();
        // Pruning stops about one segment below the limit. The margin keeps those blocks from being imported again.
        let has_space =
            self.retention.max_total_size.is_none_or(|it| total_size + 2 * self.retention.segment_size <= it);
        self.find_preceding_store(height).is_some() || (has_space && self.stores.len() < MAX_STORE_COUNT)
    }

    /// Appends `block`, which must be verified and missing from the archive.
    pub(crate) fn append_block(&mut self, block: BlockReceipts<'_>) -> Result<()> {
        let key = self.find_preceding_store(block.height).unwrap_or(block.height);
        self.open_store(key)?;
        self.stores.get_mut(&key).expect("the store is open").append_block(block)
    }

    /// Applies the retention limits at `timestamp_ms`. Imported blocks are deleted before executed ones.
    pub(crate) fn prune_stores(&mut self, timestamp_ms: u64) -> Result<()> {
        let ReceiptRetention { max_age_ms, max_total_size, .. } = self.retention;
        let (mut newer_size, mut expired_keys) = (self.archive.executed.get_log_size(), Vec::new());
        for (key, store) in self.stores.iter_mut().rev() {
            store.prune_blocks(timestamp_ms, newer_size)?;
            newer_size += store.get_source().get_log_size();
            let age_ms = store.get_last_block().map(|(_, last_ms)| timestamp_ms.saturating_sub(last_ms));
            let is_too_old = age_ms.is_none_or(|age_ms| max_age_ms.is_some_and(|limit| age_ms > limit));
            if is_too_old || max_total_size.is_some_and(|limit| newer_size > limit) {
                expired_keys.push(*key);
            }
        }
        expired_keys.into_iter().try_for_each(|key| self.remove_store(key))
    }

    fn remove_store(&mut self, key: Height) -> Result<()> {
        self.stores.remove(&key);
        self.publish_sources();
        // Deleting the oldest segment first leaves a valid store if the process ends meanwhile.
        let path = self.get_store_path(key);
        for number in list_file_numbers(&path, "log")? {
            remove_file(&get_numbered_path(&path, number, "log"))?;
        }
        std::fs::remove_dir_all(&path).add_context("remove", &path)
    }

    pub(crate) fn sync_stores(&mut self) -> Result<()> {
        self.stores.values_mut().try_for_each(ReceiptStore::sync)
    }
}
