//! Concurrent reads of finalized blocks.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};
use tilbury_types::{Batch, Block, ChainId, FinalityProof, Height, Slot};

use super::StoredBlock;
use super::earlier::EarlierSpans;
use super::segment::{
    BlockRecord, FinalizedRecord, INDEX_FORMAT, IndexRow, Location, SEGMENT_FORMAT, SegmentHeader, get_index_path,
    get_segment_path,
};
use crate::error::{Result, ignore_not_found};
use crate::row_file::get_row_offset;
use crate::{RecordReader, StorageError};

/// What is kept in memory about each segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentSummary {
    pub(super) number: u64,
    /// As in [`SegmentHeader`].
    pub(super) is_first: bool,
    /// The height of the first row of the segment's index.
    pub(super) first_indexed_height: Height,
    /// No block at or above this height is in an earlier segment.
    pub(super) first_stored_height: Height,
    /// The slot of the highest block that was final when the segment was started.
    pub(super) initial_slot: Slot,
    /// The size of the segment and its index, once it is sealed.
    pub(super) size: u64,
}

impl SegmentSummary {
    pub(super) fn new(number: u64, header: &SegmentHeader) -> Self {
        let highest_block = header.unfinalized_blocks.last_key_value();
        let first_stored_height = highest_block.map_or(header.next_height, |(id, _)| id.height.next());
        let initial_slot = header.get_finalized_slot();
        Self {
            number,
            is_first: header.is_first,
            first_indexed_height: header.next_height,
            first_stored_height,
            initial_slot,
            size: 0,
        }
    }
}

/// The durable part of the log, as readers see it.
#[derive(Debug)]
pub(super) struct Catalog {
    /// In an archive, the height from which it must hold every block.
    pub(super) archive_start_height: Option<Height>,
    pub(super) earlier: EarlierSpans,
    /// The size of the files before the first segment, which a lost file or an interrupted pruning has left.
    pub(super) detached_size: u64,
    /// Sealed segments in ascending order.
    pub(super) sealed_segments: VecDeque<SegmentSummary>,
    pub(super) active_segment: SegmentSummary,
    /// A reader of the active segment, whose file header is rewritten concurrently and so must not be read again.
    pub(super) active_file: RecordReader,
    pub(super) active_rows: Vec<IndexRow>,
}

impl Catalog {
    pub(super) fn get_first_segment(&self) -> &SegmentSummary {
        self.sealed_segments.front().unwrap_or(&self.active_segment)
    }

    /// Drops up to `count` of the oldest sealed segments, and the spans below them.
    pub(super) fn drop_segments(&mut self, count: usize) {
        self.earlier.drop_spans();
        self.sealed_segments.drain(..count.min(self.sealed_segments.len()));
    }

    pub(super) fn get_retained_range(&self) -> Option<RangeInclusive<Height>> {
        let first_height = self.earlier.first_height.unwrap_or(self.get_first_segment().first_stored_height);
        let next_height = self.active_segment.first_indexed_height.0 + self.active_rows.len() as u64;
        (first_height.0 < next_height).then(|| first_height..=Height(next_height - 1))
    }
}

/// The two records that a final height has.
#[derive(Clone, Copy)]
enum RecordKind {
    Block,
    Finalized,
}

/// Reads the synced, finalized blocks of a [`super::BlockLog`] concurrently with its writer.
///
/// A read returns `None` for a height outside the retained range, and fails only if a record is unreadable.
#[derive(Clone, Debug)]
pub struct BlockLogReader {
    pub(super) directory: Arc<Path>,
    pub(super) chain_id: ChainId,
    pub(super) catalog: Arc<RwLock<Catalog>>,
}

impl BlockLogReader {
    /// Returns the finalized heights that can be read, or `None` if there are none.
    pub fn get_retained_range(&self) -> Option<RangeInclusive<Height>> {
        self.catalog.read().get_retained_range()
    }

    /// Returns the heights that an archive lacks because its log starts at a peer's snapshot.
    pub fn get_missing_range(&self) -> Option<RangeInclusive<Height>> {
        let catalog = self.catalog.read();
        let range = catalog.archive_start_height?..=catalog.get_retained_range()?.start().previous()?;
        (!range.is_empty()).then_some(range)
    }

    /// Returns the total size of the log's files in bytes.
    pub fn get_total_size(&self) -> u64 {
        let catalog = self.catalog.read();
        let sealed_size: u64 = catalog.sealed_segments.iter().map(|segment| segment.size).sum();
        catalog.detached_size + catalog.earlier.size + sealed_size + catalog.active_file.get_length()
    }

    /// Returns the block at `height` without its batches.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>> {
        self.read_finalized(height, RecordKind::Block, |file, offset| Ok(file.read_value::<BlockRecord>(offset)?.block))
    }

    /// Returns the block at `height` with its decoded batches.
    pub fn read_stored_block(&self, height: Height) -> Result<Option<StoredBlock>> {
        self.read_finalized(height, RecordKind::Block, |file, offset| read_block_record(&self.chain_id, file, offset))
    }

    /// Returns the encoded batches of the block at `height` from `first_index` on, while their total size is at most
    /// `max_size`. The first batch is returned even if it is larger.
    pub fn read_batch_bytes(
        &self,
        height: Height,
        first_index: usize,
        max_size: usize,
    ) -> Result<Option<Vec<Vec<u8>>>> {
        self.read_finalized(height, RecordKind::Block, |file, offset| {
            let record: BlockRecord = file.read_value(offset)?;
            let (mut batches, mut total_size) = (Vec::new(), 0);
            for offset in record.batch_offsets.into_iter().skip(first_index) {
                let bytes = file.read(offset)?.payload;
                total_size += bytes.len();
                if total_size > max_size && !batches.is_empty() {
                    break;
                }
                batches.push(bytes);
            }
            Ok(batches)
        })
    }

    /// Returns the proof that finalized `height`. It proves the lowest block at or above `height` that has a proof.
    pub fn read_proof(&self, height: Height) -> Result<Option<FinalityProof>> {
        self.read_finalized(height, RecordKind::Finalized, |file, offset| {
            Ok(file.read_value::<FinalizedRecord>(offset)?.proof)
        })
    }

    /// Calls `read` with the file and the offset of the record of `kind` for `height`.
    fn read_finalized<T>(
        &self,
        height: Height,
        kind: RecordKind,
        read: impl FnOnce(&RecordReader, u64) -> Result<T>,
    ) -> Result<Option<T>> {
        let is_retained = |catalog: &Catalog| catalog.get_retained_range().is_some_and(|range| range.contains(&height));
        let catalog = self.catalog.read();
        if !is_retained(&catalog) {
            return Ok(None);
        }
        let result = self.locate_record(catalog, height, kind).and_then(|(file, offset)| read(&file, offset));
        // Pruning may have removed a file since the range was checked.
        if result.is_err() && !is_retained(&self.catalog.read()) { ignore_not_found(result) } else { result.map(Some) }
    }

    /// Returns the file and the offset of a record of the retained `height`. It releases `catalog` before any I/O.
    fn locate_record(
        &self,
        catalog: RwLockReadGuard<'_, Catalog>,
        height: Height,
        kind: RecordKind,
    ) -> Result<(RecordReader, u64)> {
        if let Some(position) = catalog.earlier.find_position(height) {
            drop(catalog);
            return position.read_row().map(|(file, offsets)| (file, offsets[kind as usize]));
        }
        let (segment, active_row) = match height.checked_sub(catalog.active_segment.first_indexed_height) {
            Some(row_index) => (catalog.active_segment, Some(catalog.active_rows[row_index.0 as usize])),
            None => {
                let count = catalog.sealed_segments.partition_point(|segment| segment.first_indexed_height <= height);
                (catalog.sealed_segments[count - 1], None)
            }
        };
        drop(catalog);
        let row = active_row.map(Ok).unwrap_or_else(|| {
            let index = RecordReader::open(&get_index_path(&self.directory, segment.number), INDEX_FORMAT)?;
            index.read_value(get_row_offset::<3>(height.0 - segment.first_indexed_height.0))
        });
        let [segment_number, offset, finalized_offset] = row?;
        Ok(match kind {
            RecordKind::Block => (self.open_segment(segment_number)?, offset),
            RecordKind::Finalized => (self.open_segment(segment.number)?, finalized_offset),
        })
    }

    fn open_segment(&self, number: u64) -> Result<RecordReader> {
        let catalog = self.catalog.read();
        if number == catalog.active_segment.number {
            return Ok(catalog.active_file.clone());
        }
        drop(catalog);
        RecordReader::open(&get_segment_path(&self.directory, number), SEGMENT_FORMAT)
    }

    pub(super) fn read_located_block(&self, location: Location) -> Result<StoredBlock> {
        read_block_record(&self.chain_id, &self.open_segment(location.segment_number)?, location.offset)
    }
}

/// Reads the block whose record is at `offset` of the segment `file`, with its batches.
pub(super) fn read_block_record(chain_id: &ChainId, file: &RecordReader, offset: u64) -> Result<StoredBlock> {
    let BlockRecord { block, batch_offsets } = file.read_value(offset)?;
    let read_batch = |offset| {
        let batch = Batch::decode(chain_id, file.read(offset)?.payload);
        batch.map(Arc::new).map_err(|cause| StorageError::new_corrupt(file.get_path(), offset, cause))
    };
    Ok(StoredBlock { block, batches: batch_offsets.into_iter().map(read_batch).collect::<Result<_>>()? })
}
