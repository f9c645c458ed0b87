//! The format of the log's numbered segment files.
//!
//! A block is one block record, then its group records, then its chunk records. A chunk holds 16 receipts, a group the
//! top nodes of 64 chunks, and the block record the top nodes of its groups. A Merkle path therefore costs three small
//! reads and about 100 hashes, and the tree takes 2 bytes per receipt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_storage::{
    FIRST_RECORD_OFFSET, FileFormat, RecordReader, StorageError, get_numbered_path, ignore_not_found,
};
use tilbury_types::{Hash, Height, Receipt};

pub(super) type Result<T> = std::result::Result<T, StorageError>;

/// Number of written bytes after which the log or a run is synced. The node's fsync of a block waits for the bytes that
/// the disk already has queued, so the store never queues many at once.
pub(super) const SYNC_INTERVAL_SIZE: u64 = 4 << 20;
pub(super) const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRCPT", version: 1 };
pub(super) const EXTENSION: &str = "log";
pub(super) const BLOCK_KIND: u8 = 0;
pub(super) const GROUP_KIND: u8 = 1;
pub(super) const CHUNK_KIND: u8 = 2;
pub(super) const CHUNK_LEVEL: usize = 4;
pub(super) const GROUP_LEVEL: usize = 10;
/// Number of receipts in a full chunk.
pub(super) const CHUNK_RECEIPT_COUNT: usize = 1 << CHUNK_LEVEL;
/// Number of chunks in a full group.
pub(super) const GROUP_CHUNK_COUNT: usize = 1 << (GROUP_LEVEL - CHUNK_LEVEL);

/// The position of a record: the segment number in the high half, and the offset in the low half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Position(pub(super) u64);

impl Position {
    pub(super) fn new(segment_number: u64, offset: u64) -> Self {
        Self(segment_number << 32 | u64::from(u32::try_from(offset).expect("a segment is smaller than 4 GiB")))
    }

    pub(super) fn get_segment_number(self) -> u64 {
        self.0 >> 32
    }

    pub(super) fn get_offset(self) -> u64 {
        self.0 & u64::from(u32::MAX)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockSummary {
    pub(super) height: Height,
    pub(super) timestamp_ms: u64,
    /// The first height after the latest gap, which a snapshot sync leaves.
    pub(super) contiguous_height: Height,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockRecord {
    pub(super) summary: BlockSummary,
    pub(super) receipt_count: u32,
    pub(super) group_nodes: Vec<Hash>,
}

/// The start of a chunk record. The chunk's `Vec<Receipt>` follows.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ChunkHeader {
    pub(super) height: Height,
    pub(super) block_offset: u32,
    pub(super) group_offset: u32,
    /// The chunk's index in its block.
    pub(super) chunk_index: u32,
}

/// Where a block is in the log.
pub(super) struct Placement {
    pub(super) chunk_positions: Vec<Position>,
    pub(super) end_position: Position,
}

pub(super) struct RecoveredBlock {
    pub(super) summary: BlockSummary,
    pub(super) receipts: Vec<Receipt>,
    pub(super) placement: Placement,
}

/// The segments as readers see them.
#[derive(Clone)]
pub(super) struct LogView {
    pub(super) directory: Arc<Path>,
    pub(super) first_number: u64,
    pub(super) active_number: u64,
    pub(super) active_file: RecordReader,
}

impl LogView {
    /// Opens segment `number`, or returns `None` if it was pruned.
    pub(super) fn open_segment(&self, number: u64) -> Result<Option<RecordReader>> {
        if number == self.active_number {
            return Ok(Some(self.active_file.clone()));
        }
        open_synced_segment(&self.directory, number)
    }

    /// Returns the last segment that starts at or below `height`, with its number.
    pub(super) fn find_segment(&self, height: Height) -> Result<Option<(u64, RecordReader)>> {
        let (mut low, mut high, mut found) = (self.first_number, self.active_number + 1, None);
        while low < high {
            let number = low.midpoint(high);
            match self.open_segment(number)? {
                Some(file) if read_first_block(&file)?.is_none_or(|block| block.height > height) => high = number,
                file => (low, found) = (number + 1, file.map(|file| (number, file))),
            }
        }
        Ok(found)
    }

    /// Returns the highest block below `height`. It reads up to one segment.
    pub(super) fn find_previous_block(&self, height: Height) -> Result<Option<BlockSummary>> {
        let Some((_, file)) = self.find_segment(height.previous().unwrap_or_default())? else { return Ok(None) };
        let mut previous_block = None;
        for record in file.iterate_records(FIRST_RECORD_OFFSET) {
            let record = record?;
            if record.kind == BLOCK_KIND {
                let BlockRecord { summary, .. } = file.decode(&record)?;
                if summary.height >= height {
                    break;
                }
                previous_block = Some(summary);
            }
        }
        Ok(previous_block)
    }
}

/// Opens the synced records of segment `number` in `directory`, or returns `None` if it was pruned.
pub(super) fn open_synced_segment(directory: &Path, number: u64) -> Result<Option<RecordReader>> {
    ignore_not_found(RecordReader::open(&get_segment_path(directory, number), FORMAT))
}

pub(super) fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    get_numbered_path(directory, number, EXTENSION)
}

pub(super) fn read_first_block(file: &RecordReader) -> Result<Option<BlockSummary>> {
    let is_empty = file.get_length() == FIRST_RECORD_OFFSET;
    Ok(if is_empty { None } else { Some(file.read_value::<BlockRecord>(FIRST_RECORD_OFFSET)?.summary) })
}

/// Reads the block at `offset` of segment `number`, or returns `None` if the file ends within it.
pub(super) fn read_block(file: &RecordReader, number: u64, offset: u64) -> Result<Option<RecoveredBlock>> {
    let mut record = file.read(offset)?;
    let BlockRecord { summary, receipt_count, .. } = file.decode(&record)?;
    let (mut receipts, mut chunk_positions) = (Vec::new(), Vec::new());
    while receipts.len() < receipt_count as usize {
        if record.get_end_offset() == file.get_length() {
            return Ok(None);
        }
        record = file.read(record.get_end_offset())?;
        if record.kind == CHUNK_KIND {
            receipts.append(&mut file.decode::<(ChunkHeader, Vec<Receipt>)>(&record)?.1);
            chunk_positions.push(Position::new(number, record.offset));
        }
    }
    let placement = Placement { chunk_positions, end_position: Position::new(number, record.get_end_offset()) };
    Ok(Some(RecoveredBlock { summary, receipts, placement }))
}
