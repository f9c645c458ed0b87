//! The format of the log's numbered segment files.
//!
//! A block is one block record, then its group records, then its chunk records. A chunk holds 16 receipts, a group the
//! top nodes of 64 chunks, and the block record the top nodes of its groups. A Merkle path therefore costs three small
//! reads and about 100 hashes, and the tree takes 2 bytes per receipt.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use tilbury_storage::{
    FIRST_RECORD_OFFSET, FileFormat, RecordReader, StorageError, get_numbered_path, ignore_not_found,
};
use tilbury_types::merkle::{MerkleTree, hash_root};
use tilbury_types::{Hash, Height, Receipt};

pub(super) type Result<T> = std::result::Result<T, StorageError>;

/// Number of written bytes after which the log or a run is synced. The node's fsync of a block waits for the bytes that
/// the disk already has queued, so the store never queues many at once.
pub(super) const SYNC_INTERVAL_SIZE: u64 = 4 << 20;
pub(super) const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRCPT", version: 1 };
pub(crate) const EXTENSION: &str = "log";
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
    /// The segments in ascending order. The last is the active one.
    pub(super) numbers: Arc<[u64]>,
    pub(super) active_file: RecordReader,
    /// The writer raises this above a segment's number before it deletes that segment.
    pub(super) pruned_count: Arc<AtomicU64>,
}

impl LogView {
    /// Opens segment `number`, or returns `None` if it is pruned or not in the view.
    pub(super) fn open_segment(&self, number: u64) -> Result<Option<RecordReader>> {
        match self.numbers.binary_search(&number) {
            Err(_) => Ok(None),
            Ok(index) if index + 1 == self.numbers.len() => Ok(Some(self.active_file.clone())),
            Ok(_) => match RecordReader::open(&get_segment_path(&self.directory, number), FORMAT) {
                Err(_) if number < self.pruned_count.load(Ordering::SeqCst) => Ok(None),
                result => result.map(Some),
            },
        }
    }

    /// Returns the last segment that starts at or below `height`, with its number.
    pub(super) fn find_segment(&self, height: Height) -> Result<Option<(u64, RecordReader)>> {
        let (mut low, mut high, mut found) = (0, self.numbers.len(), None);
        while low < high {
            let index = usize::midpoint(low, high);
            match self.open_segment(self.numbers[index])? {
                Some(file) if read_first_block(&file)?.is_none_or(|block| block.height > height) => high = index,
                file => (low, found) = (index + 1, file.map(|file| (self.numbers[index], file))),
            }
        }
        Ok(found)
    }

    /// Returns the last block of each contiguous range of stored heights, in ascending order. A range ends at a gap
    /// that the writer recorded, or before one of `resumed_heights`. `last_block` is the last that was written.
    pub(super) fn list_range_ends(
        &self,
        last_block: Option<BlockSummary>,
        resumed_heights: &[Height],
    ) -> Result<Vec<BlockSummary>> {
        let is_active_empty = read_first_block(&self.active_file)?.is_none();
        let mut next_end = if is_active_empty { self.find_previous_block(Height(u64::MAX))? } else { last_block };
        let mut range_ends = Vec::new();
        while let Some(end) = next_end {
            let starts = resumed_heights.iter().copied().filter(|height| *height <= end.height);
            let contiguous_height = starts.fold(end.contiguous_height, Height::max);
            range_ends.push(BlockSummary { contiguous_height, ..end });
            next_end = match self.find_previous_block(contiguous_height) {
                Err(error @ StorageError::Corrupt { .. }) => {
                    tracing::error!(%error, "receipts before a gap count as missing");
                    None
                }
                result => result?,
            };
        }
        range_ends.reverse();
        Ok(range_ends)
    }

    /// Returns the highest block below `height`. It reads up to one segment.
    pub(super) fn find_previous_block(&self, height: Height) -> Result<Option<BlockSummary>> {
        let Some((_, file)) = self.find_segment(height.previous().unwrap_or_default())? else { return Ok(None) };
        let mut previous_block = None;
        for record in iterate_block_records(&file) {
            let summary = record?.summary;
            if summary.height >= height {
                break;
            }
            previous_block = Some(summary);
        }
        Ok(previous_block)
    }

    /// Returns the `receipts_root` of the last `block_count` blocks from `first_height` on, and of the last
    /// `block_count` that have receipts. It omits the rest of a segment after a corrupt record, which must fail only
    /// the reads of that record.
    pub(super) fn list_receipt_roots(&self, first_height: Height, block_count: usize) -> Result<Vec<(Height, Hash)>> {
        let first_number = self.find_segment(first_height)?.map_or(0, |(number, _)| number);
        let (mut roots, mut nonempty_count) = (Vec::new(), 0);
        for number in self.numbers.iter().rev().take_while(|number| **number >= first_number) {
            let Some(file) = self.open_segment(*number)? else { continue };
            let records =
                iterate_block_records(&file).take_while(|it| !matches!(it, Err(StorageError::Corrupt { .. })));
            for BlockRecord { summary, receipt_count, group_nodes } in
                records.collect::<Result<Vec<_>>>()?.into_iter().rev()
            {
                let listed_count = if receipt_count == 0 { roots.len() } else { nonempty_count };
                if summary.height >= first_height && listed_count < block_count {
                    let tree = MerkleTree::new(group_nodes);
                    let top_node = tree.get_levels().last().and_then(|level| level.first());
                    roots.push((summary.height, hash_root(receipt_count.into(), top_node.unwrap_or(&Hash::ZERO))));
                    nonempty_count += usize::from(receipt_count > 0);
                }
            }
            if nonempty_count == block_count {
                break;
            }
        }
        roots.reverse();
        Ok(roots)
    }
}

fn iterate_block_records(file: &RecordReader) -> impl Iterator<Item = Result<BlockRecord>> {
    let records = file.iterate_records(FIRST_RECORD_OFFSET).filter_ok(|record| record.kind == BLOCK_KIND);
    records.map(|record| file.decode(&record?))
}

/// Opens the synced records of segment `number` in `directory`, or returns `None` if it was pruned.
pub(crate) fn open_synced_segment(directory: &Path, number: u64) -> Result<Option<RecordReader>> {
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

/// Returns whether `error` concerns the content of a file, and not the process's access to it.
pub(super) fn is_damage(error: &StorageError) -> bool {
    matches!(error, StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. })
}
