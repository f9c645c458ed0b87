//! Reads the log in order of height, for a gateway that imports it.
//!
//! The index has no entry per block. Instead, each scan of a segment leaves sparse marks in memory, from which later
//! scans start, so a sequence of pages reads the segment about once.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tilbury_api::{ExportedBlock, MAX_EXPORT_ITEM_COUNT};
use tilbury_storage::{FIRST_RECORD_OFFSET, Record, RecordReader, StorageError};
use tilbury_types::{Height, Receipt};

use super::segment::{BLOCK_KIND, BlockRecord, CHUNK_KIND, CHUNK_RECEIPT_COUNT, ChunkHeader, LogView, Result};

/// Number of bytes of a segment between two marks.
const MARK_INTERVAL_SIZE: u64 = 1 << 20;
const MAX_MARKED_SEGMENT_COUNT: usize = 4096;

/// A block's height and a receipt's index in that block.
type Cursor = (Height, u32);

pub(super) struct Exporter {
    /// By segment number, the offsets of records by their first receipt.
    marks: Cache<u64, Arc<Mutex<BTreeMap<Cursor, u64>>>>,
}

impl Exporter {
    pub(super) fn new() -> Self {
        Self { marks: Cache::new(MAX_MARKED_SEGMENT_COUNT) }
    }

    /// Returns one page of the receipts of `log` from `start` up to the end of the block at `last_height`.
    pub(super) fn read_page(&self, log: &LogView, start: Cursor, last_height: Height) -> Result<Vec<ExportedBlock>> {
        let Some((number, file)) = log.find_segment(start.0)? else { return Ok(Vec::new()) };
        let marks = self.marks.get_or_insert_with(&number, || Result::Ok(Arc::default()))?;
        let mut marks = marks.lock();
        let mut marked_offset = marks.range(..=start).next_back().map_or(FIRST_RECORD_OFFSET, |(_, offset)| *offset);
        let (mut blocks, mut item_count): (Vec<ExportedBlock>, _) = (Vec::new(), 0);
        for record in file.iterate_records(marked_offset) {
            // The intact receipts before a damaged record form a page of their own.
            let record = match record {
                Err(_) if blocks.first().is_some_and(|it| it.receipt_count == 0 || !it.receipts.is_empty()) => break,
                record => record?,
            };
            let Some((cursor @ (height, index), block_offset)) = locate_record(&file, &record)? else { continue };
            if record.offset / MARK_INTERVAL_SIZE > marked_offset / MARK_INTERVAL_SIZE {
                marked_offset = *marks.entry(cursor).or_insert(record.offset);
            }
            if (height, index + CHUNK_RECEIPT_COUNT as u32) <= start {
                continue;
            }
            if height > last_height || item_count + CHUNK_RECEIPT_COUNT >= MAX_EXPORT_ITEM_COUNT {
                break;
            }
            if blocks.last().is_none_or(|block| block.height != height) {
                let BlockRecord { receipt_count, .. } = file.read_value(block_offset)?;
                blocks.push(ExportedBlock { height, receipt_count, receipts: Vec::new() });
                item_count += 1;
            }
            if let (CHUNK_KIND, Some(block)) = (record.kind, blocks.last_mut()) {
                let (_, receipts): (ChunkHeader, Vec<Receipt>) = file.decode(&record)?;
                item_count += receipts.len();
                let selected = (index..).zip(receipts).filter(|(index, _)| (height, *index) >= start);
                block.receipts.extend(selected.map(|(_, receipt)| receipt));
            }
        }
        Ok(blocks)
    }
}

/// Returns the first receipt of a block record or a chunk record, and the offset of its block record.
fn locate_record(file: &RecordReader, record: &Record) -> Result<Option<(Cursor, u64)>> {
    Ok(match record.kind {
        BLOCK_KIND => Some(((file.decode::<BlockRecord>(record)?.summary.height, 0), record.offset)),
        CHUNK_KIND => {
            let header = ChunkHeader::deserialize(&mut &record.payload[..])
                .map_err(|cause| StorageError::new_corrupt(file.get_path(), record.offset, cause))?;
            Some(((header.height, header.chunk_index * CHUNK_RECEIPT_COUNT as u32), header.block_offset.into()))
        }
        _ => None,
    })
}
