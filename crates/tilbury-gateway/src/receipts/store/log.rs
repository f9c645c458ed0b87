//! The writer of the append-only log of receipts, and its retention.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tilbury_storage::{
    FIRST_RECORD_OFFSET, IoContext, RecordFile, RecordReader, StorageError, list_file_numbers, remove_file,
};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Height, Receipt, encode, encode_into};

use super::segment::*;

/// A segment spans at most the retention period divided by this, so that a quiet chain is pruned too.
const MIN_SEGMENTS_PER_RETENTION: u64 = 8;

/// How much history a store keeps, and the sizes of its files. It deletes whole segments, oldest first.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptRetention {
    /// Age, relative to the newest block, above which receipts are deleted.
    pub max_age_ms: Option<u64>,
    /// Size of the log above which the oldest receipts are deleted.
    pub max_total_size: Option<u64>,
    /// Size from which a new segment starts.
    pub segment_size: u64,
    /// Size of an index file that no merge exceeds. It bounds a merge's duration and its temporary disk space.
    pub max_run_size: u64,
}

struct SealedSegment {
    number: u64,
    size: u64,
    /// Read when pruning first needs it, so that opening does not read every segment.
    first_block: Option<BlockSummary>,
}

pub(super) struct ReceiptLog {
    directory: Arc<Path>,
    retention: ReceiptRetention,
    sealed_segments: VecDeque<SealedSegment>,
    sealed_size: u64,
    active_number: u64,
    active_file: RecordFile,
    active_first_block: Option<BlockSummary>,
    /// See [`LogView::pruned_count`].
    pruned_count: Arc<AtomicU64>,
    /// The segments that have left the log, and whose files still exist.
    undeleted_numbers: Vec<u64>,
    /// No block from this height on is deleted for its age.
    pub(super) first_required_height: Height,
    pub(super) has_exceeded_size: bool,
}

impl ReceiptLog {
    /// Opens the log. The caller must call [`Self::recover_blocks`] before it appends.
    pub(super) fn open(directory: &Path, retention: ReceiptRetention) -> Result<Self> {
        let mut numbers = list_file_numbers(directory, EXTENSION)?;
        let active_number = numbers.pop().unwrap_or(0);
        let inspect_segment = |number| {
            let path = get_segment_path(directory, number);
            Ok(SealedSegment { number, size: path.metadata().add_context("inspect", &path)?.len(), first_block: None })
        };
        let sealed_segments: VecDeque<_> = numbers.into_iter().map(inspect_segment).collect::<Result<_>>()?;
        Ok(Self {
            directory: directory.into(),
            retention,
            sealed_size: sealed_segments.iter().map(|segment| segment.size).sum(),
            sealed_segments,
            active_number,
            active_file: RecordFile::open(&get_segment_path(directory, active_number), FORMAT)?,
            active_first_block: None,
            pruned_count: Arc::default(),
            undeleted_numbers: Vec::new(),
            first_required_height: Height(u64::MAX),
            has_exceeded_size: false,
        })
    }

    /// Passes each complete block from `start` on to `visit_block`, and removes an incomplete last block.
    pub(super) fn recover_blocks(
        &mut self,
        start: Position,
        mut visit_block: impl FnMut(RecoveredBlock) -> Result<()>,
    ) -> Result<()> {
        let start = start.max(self.get_position_range().start);
        let view = self.get_view();
        for number in start.get_segment_number()..=self.active_number {
            let Some(file) = view.open_segment(number)? else { continue };
            let mut offset =
                if number == start.get_segment_number() { start.get_offset() } else { FIRST_RECORD_OFFSET };
            while offset < file.get_length() {
                match read_block(&file, number, offset)? {
                    Some(block) => {
                        offset = block.placement.end_position.get_offset();
                        visit_block(block)?;
                    }
                    None if number == self.active_number => self.active_file.truncate(offset)?,
                    None => return Err(StorageError::new_corrupt(file.get_path(), offset, "block is incomplete")),
                }
            }
        }
        self.active_first_block = read_first_block(self.active_file.get_reader())?;
        self.load_first_block(0).map(drop)
    }

    pub(super) fn get_view(&self) -> LogView {
        let active_file = self.active_file.get_reader().clone();
        let numbers = self.sealed_segments.iter().map(|segment| segment.number).chain([self.active_number]).collect();
        LogView { directory: self.directory.clone(), numbers, active_file, pruned_count: self.pruned_count.clone() }
    }

    pub(super) fn get_total_size(&self) -> u64 {
        self.sealed_size + self.active_file.get_reader().get_length()
    }

    /// Returns the positions of the retained records.
    pub(super) fn get_position_range(&self) -> Range<Position> {
        let first_number = self.sealed_segments.front().map_or(self.active_number, |segment| segment.number);
        Position::new(first_number, FIRST_RECORD_OFFSET)
            ..Position::new(self.active_number, self.active_file.get_reader().get_length())
    }

    /// Returns the lowest retained height.
    pub(super) fn get_first_height(&self) -> Option<Height> {
        let first_block = self.sealed_segments.front().map_or(self.active_first_block, |segment| segment.first_block);
        first_block.map(|block| block.height)
    }

    /// Returns the first block of the retained segment at `index`, where the active segment is the last.
    fn load_first_block(&mut self, index: usize) -> Result<Option<BlockSummary>> {
        let Some(segment) = self.sealed_segments.get_mut(index) else { return Ok(self.active_first_block) };
        if segment.first_block.is_none() {
            let file = RecordReader::open(&get_segment_path(&self.directory, segment.number), FORMAT)?;
            segment.first_block = read_first_block(&file)?;
        }
        Ok(segment.first_block)
    }

    pub(super) fn append_block(
        &mut self,
        summary: BlockSummary,
        receipts: &[Receipt],
        tree: &MerkleTree,
    ) -> Result<Placement> {
        self.start_segment_if_due(summary)?;
        self.active_first_block.get_or_insert(summary);
        let get_nodes = |level: usize| &tree.get_levels()[level.min(tree.get_levels().len() - 1)];
        let record =
            BlockRecord { summary, receipt_count: receipts.len() as u32, group_nodes: get_nodes(GROUP_LEVEL).clone() };
        let block_offset = self.active_file.append(BLOCK_KIND, &encode(&record))? as u32;
        let groups: Vec<_> = get_nodes(CHUNK_LEVEL).chunks(GROUP_CHUNK_COUNT).map(encode).collect();
        let group_offsets =
            self.active_file.append_all(GROUP_KIND, &Vec::from_iter(groups.iter().map(Vec::as_slice)))?;

        let mut chunk_positions = Vec::with_capacity(receipts.len().div_ceil(CHUNK_RECEIPT_COUNT));
        let mut buffers = vec![Vec::new(); GROUP_CHUNK_COUNT];
        for (group, group_offset) in receipts.chunks(CHUNK_RECEIPT_COUNT * GROUP_CHUNK_COUNT).zip(group_offsets) {
            let chunks = (chunk_positions.len() as u32..).zip(group.chunks(CHUNK_RECEIPT_COUNT));
            let payloads = chunks.zip(&mut buffers).map(|((chunk_index, chunk), buffer)| {
                let group_offset = group_offset as u32;
                let header = ChunkHeader { height: summary.height, block_offset, group_offset, chunk_index };
                buffer.clear();
                encode_into(&(header, chunk), buffer);
                &buffer[..]
            });
            let start_length = self.active_file.get_reader().get_length();
            let offsets = self.active_file.append_all(CHUNK_KIND, &Vec::from_iter(payloads))?;
            if self.active_file.get_reader().get_length() / SYNC_INTERVAL_SIZE > start_length / SYNC_INTERVAL_SIZE {
                self.active_file.sync()?;
            }
            chunk_positions.extend(offsets.into_iter().map(|offset| Position::new(self.active_number, offset)));
        }
        Ok(Placement { chunk_positions, end_position: self.get_position_range().end })
    }

    /// No segment spans a gap, so that the receipts that fill it are not deleted before older ones.
    fn start_segment_if_due(&mut self, next_block: BlockSummary) -> Result<()> {
        let Some(first_block) = self.active_first_block else { return Ok(()) };
        let size = self.active_file.get_reader().get_length();
        let max_span_ms = self.retention.max_age_ms.map_or(u64::MAX, |age_ms| age_ms / MIN_SEGMENTS_PER_RETENTION);
        let span_ms = next_block.timestamp_ms.saturating_sub(first_block.timestamp_ms);
        if size < self.retention.segment_size
            && span_ms <= max_span_ms
            && next_block.contiguous_height < next_block.height
        {
            return Ok(());
        }
        self.active_file.sync()?;
        self.active_file.sync_header()?;
        self.active_file = RecordFile::open(&get_segment_path(&self.directory, self.active_number + 1), FORMAT)?;
        let first_block = self.active_first_block.take();
        self.sealed_segments.push_back(SealedSegment { number: self.active_number, size, first_block });
        self.sealed_size += size;
        self.active_number += 1;
        Ok(())
    }

    /// Removes the oldest sealed segments while they exceed a retention limit at `timestamp_ms`.
    pub(super) fn prune_segments(&mut self, timestamp_ms: u64) -> Result<()> {
        let oldest_timestamp_ms = self.retention.max_age_ms.map_or(0, |age_ms| timestamp_ms.saturating_sub(age_ms));
        while !self.sealed_segments.is_empty() {
            let is_too_large = self.retention.max_total_size.is_some_and(|limit| self.get_total_size() > limit);
            self.has_exceeded_size |= is_too_large;
            let is_too_old = self.load_first_block(1)?.is_some_and(|next| next.timestamp_ms <= oldest_timestamp_ms);
            if !(is_too_large || (is_too_old && self.is_oldest_segment_archived()?)) {
                break;
            }
            self.remove_oldest_segment()?;
        }
        Ok(())
    }

    pub(super) fn is_oldest_segment_archived(&mut self) -> Result<bool> {
        Ok(self.load_first_block(1)?.is_some_and(|next| next.height <= self.first_required_height))
    }

    /// Removes the oldest sealed segment, and returns whether there was one. [`Self::delete_pruned_files`] must follow.
    pub(super) fn remove_oldest_segment(&mut self) -> Result<bool> {
        let Some(&SealedSegment { number, size, .. }) = self.sealed_segments.front() else { return Ok(false) };
        self.load_first_block(1)?;
        self.undeleted_numbers.push(number);
        self.sealed_segments.pop_front();
        self.sealed_size -= size;
        Ok(true)
    }

    /// Deletes the files of the removed segments, after which earlier readers no longer find their receipts.
    pub(super) fn delete_pruned_files(&mut self) -> Result<()> {
        std::mem::take(&mut self.undeleted_numbers).into_iter().try_for_each(|number| self.remove_segment(number))
    }

    fn remove_segment(&self, number: u64) -> Result<()> {
        self.pruned_count.store(number + 1, Ordering::SeqCst);
        remove_file(&get_segment_path(&self.directory, number))
    }

    /// Deletes all segments. The oldest goes first, which leaves a valid log if the process ends meanwhile.
    pub(super) fn remove_segments(self) -> Result<()> {
        self.get_view().numbers.iter().try_for_each(|number| self.remove_segment(*number))
    }

    pub(super) fn sync(&mut self) -> Result<()> {
        self.active_file.sync()
    }
}
