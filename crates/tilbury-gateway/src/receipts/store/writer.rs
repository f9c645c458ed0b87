//! The writer of a store, and the state that it shares with readers.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_api::{ExportedBlock, HeightRange};
use tilbury_storage::{FileLock, lock_directory};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Hash, Height, Receipt};

use super::complete_segments::CompleteSegments;
use super::export::Exporter;
use super::index::{Index, IndexView};
use super::log::{ReceiptLog, ReceiptRetention};
use super::reader::ReceiptReader;
use super::segment::{BlockSummary, LogView, Result};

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
    complete_segments: CompleteSegments,
    index: Index,
    /// The last block of each contiguous range of heights, in ascending order.
    range_ends: Vec<BlockSummary>,
    source: ReceiptSource,
    _lock: FileLock,
}

struct PublishedLog {
    view: LogView,
    ranges: Arc<[HeightRange]>,
    total_size: u64,
}

/// Creates readers of a [`ReceiptStore`], concurrently with its writer.
#[derive(Clone)]
pub struct ReceiptSource {
    log: Arc<RwLock<PublishedLog>>,
    index: Arc<RwLock<Arc<IndexView>>>,
    exporter: Arc<Exporter>,
}

impl ReceiptSource {
    /// Returns a reader of the blocks up to `max_height` that have been appended so far.
    pub fn create_reader(&self, max_height: Height) -> ReceiptReader {
        // The writer publishes the log first, so this order yields a log that holds every indexed location.
        let index = self.index.read().clone();
        let log = self.log.read();
        ReceiptReader::new(log.view.clone(), index, log.ranges.clone(), max_height)
    }

    /// Returns the stored heights in ascending order.
    pub fn list_ranges(&self) -> Vec<HeightRange> {
        self.log.read().ranges.to_vec()
    }

    /// Returns the `receipts_root` of the last `block_count` readable blocks from `first_height` on, and of as many
    /// that have receipts, in ascending order.
    pub(crate) fn list_receipt_roots(&self, first_height: Height, block_count: usize) -> Result<Vec<(Height, Hash)>> {
        let log = self.log.read();
        let has_blocks = log.ranges.last().is_some_and(|range| range.last_height >= first_height);
        if has_blocks { log.view.list_receipt_roots(first_height, block_count) } else { Ok(Vec::new()) }
    }

    pub(crate) fn has_sealed_segment(&self) -> bool {
        self.log.read().view.numbers.len() > 1
    }

    pub(crate) fn is_source_of(&self, store: &ReceiptStore) -> bool {
        Arc::ptr_eq(&self.log, &store.source.log)
    }

    /// Returns the size of the log in bytes.
    pub fn get_log_size(&self) -> u64 {
        self.log.read().total_size
    }

    /// Returns one page of the receipts in `range`, which must be stored, from index `first_index` of its first block.
    ///
    /// # Errors
    /// Returns [`tilbury_storage::StorageError`] if the log is unreadable.
    pub fn export_page(&self, range: HeightRange, first_index: u32) -> Result<Vec<ExportedBlock>> {
        let view = self.log.read().view.clone();
        self.exporter.read_page(&view, (range.first_height, first_index), range.last_height)
    }
}

impl ReceiptStore {
    /// Opens or creates the store in `directory`, and removes an incomplete last block.
    ///
    /// # Errors
    /// Returns [`tilbury_storage::StorageError`] if the directory is locked, or a synced part of the log that the index
    /// does not cover is damaged.
    pub fn open(directory: &Path, retention: ReceiptRetention) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let mut log = ReceiptLog::open(directory, retention)?;
        let (mut index, mut last_block) = Index::open(directory, log.get_position_range(), retention.max_run_size)?;
        log.recover_blocks(index.get_end_position(), |block| {
            last_block = Some(block.summary);
            index.insert_block(block.summary, &block.receipts, &block.placement);
            if index.is_memory_full() { index.write_run() } else { Ok(()) }
        })?;
        let view = log.get_view();
        let (complete_segments, resumed_heights) = CompleteSegments::open(&view)?;
        let range_ends = view.list_range_ends(last_block, &resumed_heights)?;
        let source = ReceiptSource {
            log: Arc::new(RwLock::new(PublishedLog { view, ranges: Arc::default(), total_size: 0 })),
            index: index.get_shared_view(),
            exporter: Arc::new(Exporter::new()),
        };
        let mut store = Self { log, complete_segments, index, range_ends, source, _lock: lock };
        store.publish_log();
        Ok(store)
    }

    /// Returns the source of readers.
    pub fn get_source(&self) -> &ReceiptSource {
        &self.source
    }

    /// Returns the height and the timestamp of the last block.
    pub fn get_last_block(&self) -> Option<(Height, u64)> {
        self.range_ends.last().map(|block| (block.height, block.timestamp_ms))
    }

    /// Appends `block` and applies the retention limits. A height that is not above the last one has no effect.
    ///
    /// # Errors
    /// Returns the failure of this write or of a background merge.
    pub fn append_block(&mut self, block: BlockReceipts<'_>) -> Result<()> {
        let contiguous_height = match self.range_ends.last() {
            Some(last) if block.height <= last.height => return Ok(()),
            Some(last) if block.height == last.height.next() => last.contiguous_height,
            _ => block.height,
        };
        let summary = BlockSummary { height: block.height, timestamp_ms: block.timestamp_ms, contiguous_height };
        let Range { start, end } = self.log.get_position_range();
        let placement = self.log.append_block(summary, block.receipts, block.tree)?;
        if placement.end_position.get_segment_number() != end.get_segment_number() {
            self.complete_segments.add_segment(
                end.get_segment_number(),
                end.get_offset(),
                start.get_segment_number(),
            )?;
        }
        self.range_ends.pop_if(|last| last.contiguous_height == contiguous_height);
        self.range_ends.push(summary);
        self.prune_blocks(block.timestamp_ms)?;
        self.index.insert_block(summary, block.receipts, &placement);
        if self.index.is_memory_full() {
            // A run must not refer to receipts that a crash can remove.
            self.log.sync()?;
            self.index.write_run()?;
        }
        Ok(())
    }

    /// Exempts the blocks from `first_height` on from the age limit.
    pub(crate) fn retain_heights(&mut self, first_height: Height) {
        self.log.first_required_height = first_height;
    }

    /// Applies the retention limits at `timestamp_ms`. It keeps the newest segment.
    ///
    /// # Errors
    /// Returns [`tilbury_storage::StorageError`] if a segment cannot be deleted, or a background merge has failed.
    pub fn prune_blocks(&mut self, timestamp_ms: u64) -> Result<()> {
        self.log.prune_segments(timestamp_ms)?;
        self.finish_pruning()
    }

    /// Returns whether it has deleted a segment because its own log exceeded the size limit.
    pub(crate) fn has_exceeded_size(&self) -> bool {
        self.log.has_exceeded_size
    }

    /// Deletes the oldest segment unless it is the only one, and returns whether it has.
    pub(crate) fn remove_oldest_segment(&mut self) -> Result<bool> {
        let is_removed = self.log.remove_oldest_segment()?;
        self.finish_pruning().map(|()| is_removed)
    }

    /// As [`Self::remove_oldest_segment`], unless [`Self::retain_heights`] exempts one of its blocks.
    pub(crate) fn remove_archived_segment(&mut self) -> Result<bool> {
        Ok(self.log.is_oldest_segment_archived()? && self.remove_oldest_segment()?)
    }

    fn finish_pruning(&mut self) -> Result<()> {
        // The heights must count as missing before any reader can miss their receipts.
        self.publish_log();
        self.log.delete_pruned_files()?;
        self.index.prune_runs(self.log.get_position_range().start);
        self.index.check_maintenance()
    }

    /// Closes the store and deletes its log.
    pub(crate) fn remove_log(self) -> Result<()> {
        drop(self.index);
        self.log.remove_segments()
    }

    /// Makes all appended blocks durable.
    ///
    /// # Errors
    /// Returns [`tilbury_storage::StorageError`] if the fsync fails.
    pub fn sync(&mut self) -> Result<()> {
        self.log.sync()
    }

    fn publish_log(&mut self) {
        let first_height = self.log.get_first_height().unwrap_or_default();
        self.range_ends.retain(|end| end.height >= first_height);
        let to_range = |end: &BlockSummary| HeightRange {
            first_height: end.contiguous_height.max(first_height),
            last_height: end.height,
        };
        let ranges = self.range_ends.iter().map(to_range).collect();
        *self.source.log.write() =
            PublishedLog { view: self.log.get_view(), ranges, total_size: self.log.get_total_size() };
    }
}
