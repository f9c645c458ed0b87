//! The writer of the imported receipts: stores that each grow upwards, in numbered directories.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tilbury_storage::{IoContext, StorageError, get_numbered_path, list_file_numbers};
use tilbury_types::Height;

use crate::receipts::local::LocalReceipts;
use crate::receipts::store::{BlockReceipts, ReceiptRetention, ReceiptStore};

type Result<T> = std::result::Result<T, StorageError>;

const EXTENSION: &str = "imported";
/// Each store costs a thread, open files, and time in every look-up.
pub(crate) const MAX_STORE_COUNT: usize = 32;

/// The limit that keeps a block from being imported.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ImportLimit {
    #[error("older receipts do not fit gateway.max_receipt_bytes")]
    Size,
    #[error("{MAX_STORE_COUNT} imported stores exist; stop the gateway and delete receipts/*.imported to import anew")]
    StoreCount,
}

pub(crate) struct ImportedStores {
    directory: PathBuf,
    pub(crate) retention: ReceiptRetention,
    stores: BTreeMap<u64, ReceiptStore>,
    local: Arc<LocalReceipts>,
}

/// Returns the directories of the imported stores in `directory`.
pub(super) fn list_store_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let numbers = list_file_numbers(directory, EXTENSION)?;
    Ok(numbers.into_iter().map(|number| get_numbered_path(directory, number, EXTENSION)).collect())
}

impl ImportedStores {
    /// Opens the stores in `directory`, and adds them to `local`.
    pub(crate) fn open(directory: &Path, retention: ReceiptRetention, local: Arc<LocalReceipts>) -> Result<Self> {
        let mut imported = Self { directory: directory.into(), retention, stores: BTreeMap::new(), local };
        for number in list_file_numbers(directory, EXTENSION)? {
            imported.open_store(number)?;
        }
        Ok(imported)
    }

    fn get_store_path(&self, number: u64) -> PathBuf {
        get_numbered_path(&self.directory, number, EXTENSION)
    }

    fn open_store(&mut self, number: u64) -> Result<()> {
        if !self.stores.contains_key(&number) {
            self.stores.insert(number, ReceiptStore::open(&self.get_store_path(number), self.retention)?);
            self.publish_sources();
        }
        Ok(())
    }

    pub(crate) fn count_stores(&self) -> usize {
        self.stores.len()
    }

    fn publish_sources(&self) {
        *self.local.imported.write() = self.stores.values().rev().map(|store| store.get_source().clone()).collect();
    }

    /// Returns the number of the existing or new store that takes the block at `height`.
    pub(crate) fn choose_store(&self, height: Height) -> std::result::Result<u64, ImportLimit> {
        let ends = self.stores.iter().filter_map(|(number, store)| Some((store.get_last_block()?.0, *number)));
        let lower_store = ends.filter(|(last_height, _)| *last_height < height).max();
        if let Some((_, number)) = lower_store.filter(|(last_height, _)| last_height.next() == height) {
            return Ok(number);
        }
        // Pruning stops one segment below the limit, which can be one large block. Those are not imported again.
        let required_size = self.local.sum_log_sizes() + 2 * self.retention.segment_size;
        let is_oldest = || self.local.find_oldest_source().is_none_or(|(first_height, _)| height < first_height);
        let is_full = self.retention.max_total_size.is_some_and(|limit| required_size > limit)
            || self.local.has_exceeded_size.load(Ordering::Relaxed);
        if is_full && is_oldest() {
            return Err(ImportLimit::Size);
        }
        let unused_number = (height.0..).find(|number| !self.stores.contains_key(number));
        let new_number = unused_number.filter(|_| self.stores.len() < MAX_STORE_COUNT);
        lower_store.map(|(_, number)| number).or(new_number).ok_or(ImportLimit::StoreCount)
    }

    /// Appends the verified `block` to the store `number`, which [`Self::choose_store`] has returned for it.
    pub(crate) fn append_block(&mut self, number: u64, block: BlockReceipts<'_>) -> Result<()> {
        self.open_store(number)?;
        self.stores.get_mut(&number).expect("the store is open").append_block(block)
    }

    /// Applies the retention limits at `timestamp_ms`. An excess remains while the executed store has older blocks.
    pub(crate) fn prune_stores(&mut self, timestamp_ms: u64) -> Result<()> {
        let (mut expired_numbers, required_height) = (Vec::new(), self.local.get_first_unarchived_height());
        let max_age_ms = self.retention.max_age_ms.unwrap_or(u64::MAX);
        for (number, store) in &mut self.stores {
            store.retain_heights(required_height);
            store.prune_blocks(timestamp_ms)?;
            let is_expired =
                |(height, last_ms)| height < required_height && timestamp_ms.saturating_sub(last_ms) > max_age_ms;
            if store.get_last_block().is_none_or(is_expired) {
                expired_numbers.push(*number);
            }
        }
        expired_numbers.into_iter().try_for_each(|number| self.remove_store(number))?;
        while let Some(source) = self.local.find_excess_source()
            && let Some((&number, store)) = self.stores.iter_mut().find(|(_, store)| source.is_source_of(store))
        {
            if !store.remove_oldest_segment()? {
                self.remove_store(number)?;
            }
        }
        while let Some(source) = self.local.find_source_above_budget()
            && let Some((&number, store)) = self.stores.iter_mut().find(|(_, store)| source.is_source_of(store))
        {
            if !source.has_sealed_segment() && store.get_last_block().is_some_and(|(it, _)| it < required_height) {
                self.remove_store(number)?;
            } else if !store.remove_archived_segment()? {
                break;
            }
        }
        Ok(())
    }

    fn remove_store(&mut self, number: u64) -> Result<()> {
        let (store, path) = (self.stores.remove(&number), self.get_store_path(number));
        self.publish_sources();
        store.map_or(Ok(()), ReceiptStore::remove_log)?;
        std::fs::remove_dir_all(&path).add_context("remove", &path)
    }

    pub(crate) fn sync_stores(&mut self) -> Result<()> {
        self.stores.values_mut().try_for_each(ReceiptStore::sync)
    }
}
