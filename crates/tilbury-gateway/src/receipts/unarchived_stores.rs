//! The permanent copies of receipts that the archive cannot take, because a gap leaves their segment incomplete.
//!
//! A log deletes only its oldest file, so keeping those receipts there would stop all pruning.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_storage::{StorageError, get_numbered_path, list_file_numbers};
use tilbury_types::Height;

use crate::receipts::local::LocalReceipts;
use crate::receipts::store::{BlockReceipts, ReceiptRetention, ReceiptSource, ReceiptStore};

type Result<T> = std::result::Result<T, StorageError>;

const EXTENSION: &str = "unarchived";

/// Receipts expire in ascending order of height, so one store usually takes all.
pub(crate) struct UnarchivedStores {
    directory: PathBuf,
    retention: ReceiptRetention,
    stores: Mutex<Vec<ReceiptStore>>,
    local: Arc<LocalReceipts>,
}

impl UnarchivedStores {
    /// Opens the stores in `directory`, and adds them to `local`. Only the file sizes of `retention` apply.
    pub(crate) fn open(directory: &Path, retention: ReceiptRetention, local: Arc<LocalReceipts>) -> Result<Self> {
        let retention = ReceiptRetention { max_age_ms: None, max_total_size: None, ..retention };
        let unarchived = Self { directory: directory.into(), retention, stores: Mutex::default(), local };
        for number in list_file_numbers(directory, EXTENSION)? {
            let store = unarchived.open_store(number)?;
            unarchived.stores.lock().push(store);
        }
        // The previous process can have ended between an append and its sync.
        unarchived.sync_stores()?;
        Ok(unarchived)
    }

    fn open_store(&self, number: u64) -> Result<ReceiptStore> {
        let store = ReceiptStore::open(&get_numbered_path(&self.directory, number, EXTENSION), self.retention)?;
        self.local.unarchived.write().push(store.get_source().clone());
        Ok(store)
    }

    pub(crate) fn has_block(&self, height: Height) -> bool {
        let sources = self.local.unarchived.read();
        sources
            .iter()
            .flat_map(ReceiptSource::list_ranges)
            .any(|it| (it.first_height..=it.last_height).contains(&height))
    }

    /// Appends the verified `block`. It is durable after [`Self::sync_stores`].
    pub(crate) fn append_block(&self, block: BlockReceipts<'_>) -> Result<()> {
        let stores = &mut *self.stores.lock();
        let ends_below = |store: &&mut ReceiptStore| store.get_last_block().is_none_or(|(it, _)| it < block.height);
        if let Some(store) = stores.iter_mut().find(ends_below) {
            return store.append_block(block);
        }
        let number = list_file_numbers(&self.directory, EXTENSION)?.last().map_or(0, |number| number + 1);
        stores.push_mut(self.open_store(number)?).append_block(block)
    }

    pub(crate) fn sync_stores(&self) -> Result<()> {
        self.stores.lock().iter_mut().try_for_each(ReceiptStore::sync)
    }
}
