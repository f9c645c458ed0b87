//! The receipts of finalized blocks on disk, indexed by transaction ID and by stream position. All I/O is blocking.
//!
//! The `log` holds the receipts and is the only primary data. The index maps a keyed 64-bit hash to a receipt's
//! location. Its newest entries are in memory and are rebuilt from the end of the log at start. Older ones are in
//! immutable sorted `run`s, which a background thread merges, so a look-up reads a logarithmic number of files.
//! An index entry is only a hint: the reader checks the receipt that it points to.

mod index;
mod key;
mod log;
mod reader;
mod run;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_storage::{FileLock, StorageError, lock_directory};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Height, Receipt};

use self::index::{Index, IndexView};
use self::log::{BlockSummary, LogView, ReceiptLog};
pub use self::reader::{BlockReceiptProofs, ReceiptReader};

type Result<T> = std::result::Result<T, StorageError>;

/// Number of written bytes after which the log or a run is synced. The node's fsync of a block waits for the bytes that
/// the disk already has queued, so the store never queues many at once.
const SYNC_INTERVAL_SIZE: u64 = 4 << 20;

/// How much history a [`ReceiptStore`] keeps. It deletes whole segments, oldest first.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptRetention {
    /// Age, relative to the newest block, above which receipts are deleted.
    pub max_age_ms: Option<u64>,
    /// Size of the log above which the oldest receipts are deleted.
    pub max_total_size: Option<u64>,
    /// Size from which a new segment starts.
    pub segment_size: u64,
}

/// The receipts of one finalized block.
#[derive(Clone, Copy, Debug)]
pub struct BlockReceipts<'a> {
    /// The block's height.
    pub height: Height,
    /// Unix time of the block's slot.
    pub timestamp_ms: u64,
    /// The receipts in execution order.
    pub receipts: &'a [Receipt],
    /// The tree of their leaves.
    pub tree: &'a MerkleTree,
}

/// The writer of the receipts. A crash loses only blocks that were appended after the last [`ReceiptStore::sync`].
pub struct ReceiptStore {
    log: ReceiptLog,
    index: Index,
    last_block: Option<BlockSummary>,
    source: ReceiptSource,
    _lock: FileLock,
}

/// Creates readers of a [`ReceiptStore`], concurrently with its writer.
#[derive(Clone)]
pub struct ReceiptSource {
    log: Arc<RwLock<(LogView, Height)>>,
    index: Arc<RwLock<Arc<IndexView>>>,
}

impl ReceiptSource {
    /// Returns a reader of the blocks up to `max_height` that have been appended so far.
    pub fn create_reader(&self, max_height: Height) -> ReceiptReader {
        // The writer publishes the log first, so this order yields a log that holds every indexed location.
        let index = self.index.read().clone();
        ReceiptReader::new(self.log.read().0.clone(), index, max_height)
    }

    /// Returns the height from which the store has every appended block's receipts.
    pub fn get_first_height(&self) -> Height {
        self.log.read().1
    }
}

impl ReceiptStore {
    /// Opens or creates the store in `directory`, and removes an incomplete last block.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the directory is locked or a synced part of the log that it reads is damaged.
    pub fn open(directory: &Path, retention: ReceiptRetention) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let mut log = ReceiptLog::open(directory, retention)?;
        let (mut index, mut last_block) = Index::open(&directory.join("index"), log.get_position_range())?;
        log.recover_blocks(index.get_end_position(), |block| {
            last_block = Some(block.summary);
            index.insert_block(block.summary, &block.receipts, &block.placement);
            index.write_run_if_full()
        })?;
        let log_view = Arc::new(RwLock::new((log.get_view(), Height(1))));
        let source = ReceiptSource { log: log_view, index: index.get_shared_view() };
        let store = Self { log, index, last_block, source, _lock: lock };
        store.publish_log();
        Ok(store)
    }

    /// Returns the source of readers.
    pub fn get_source(&self) -> &ReceiptSource {
        &self.source
    }

    /// Appends `block` and applies the retention limits. A height that is not above the last one has no effect.
    ///
    /// # Errors
    /// Returns the failure of this write or of a background merge.
    pub fn append_block(&mut self, block: BlockReceipts<'_>) -> Result<()> {
        let contiguous_height = match self.last_block {
            Some(last) if block.height <= last.height => return Ok(()),
            Some(last) if block.height == last.height.next() => last.contiguous_height,
            _ => block.height,
        };
        let summary = BlockSummary { height: block.height, timestamp_ms: block.timestamp_ms, contiguous_height };
        let placement = self.log.append_block(summary, block.receipts, block.tree)?;
        self.last_block = Some(summary);
        self.log.prune_segments(block.timestamp_ms)?;
        self.publish_log();
        self.index.insert_block(summary, block.receipts, &placement);
        if self.index.is_memory_full() {
            // A run must not refer to receipts that a crash can remove.
            self.log.sync()?;
            self.index.write_run_if_full()?;
            self.index.request_compaction(self.log.get_position_range().start)?;
        }
        Ok(())
    }

    /// Makes all appended blocks durable.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the fsync fails.
    pub fn sync(&mut self) -> Result<()> {
        self.log.sync()
    }

    fn publish_log(&self) {
        let contiguous_height = self.last_block.map_or(Height(1), |block| block.contiguous_height);
        let first_height = self.log.get_first_height().max(Some(contiguous_height)).unwrap_or(contiguous_height);
        *self.source.log.write() = (self.log.get_view(), first_height);
    }
}
