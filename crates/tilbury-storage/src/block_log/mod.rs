//! The append-only log of blocks, batches, consensus state and finality proofs.
//!
//! The log is a sequence of segments. Each starts with a summary of its predecessors, so recovery replays only the
//! newest. A sealed segment has an index file with one row per height that was finalized while it was active.

mod archive;
mod copy;
mod earlier;
mod index;
mod link;
mod outdated;
mod reader;
mod segment;
mod stored_block;

use std::collections::{HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::RwLock;
use tilbury_types::{Batch, Block, BlockId, ChainId, FinalityProof, Height, MAX_FINALITY_LAG};

pub use self::copy::BlockLogCopy;
pub use self::earlier::EarlierBlockWriter;
use self::earlier::EarlierSpans;
pub use self::link::BlockPosition;
pub use self::reader::BlockLogReader;
use self::reader::{Catalog, SegmentSummary};
use self::segment::{
    ActiveSegment, INDEX_EXTENSION, SEGMENT_EXTENSION, SEGMENT_FORMAT, SegmentHeader, get_index_path, get_segment_path,
};
pub use self::stored_block::{FinalizedTip, StoredBlock};
use crate::directory::{get_numbered_path, list_file_numbers, lock_directory, remove_file};
use crate::error::{FailureLatch, IoContext, Result, ignore_not_found};
use crate::{FIRST_RECORD_OFFSET, FileLock, RecordReader, StorageError};

/// What a node needs from the log to restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredLog {
    /// The highest finalized block, unless that is the genesis block.
    pub finalized: Option<FinalizedTip>,
    /// The stored descendants of the finalized block, in ascending order of height.
    pub unfinalized_blocks: Vec<StoredBlock>,
    /// The argument of the latest [`BlockLog::append_state`].
    pub state: Option<Vec<u8>>,
}

/// Selects the segments that [`BlockLog::prune`] removes. The default removes none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionPolicy {
    /// Remove a segment whose last final block is more than this number of slots older than the log's.
    pub max_age_slots: Option<u64>,
    /// Remove the oldest segments while the log has more bytes than this.
    pub max_total_size: Option<u64>,
}

/// The writer of the log. Appends become durable, and visible to readers, at [`BlockLog::sync`].
///
/// After a failed write or fsync, every write returns [`StorageError::WriterFailed`].
#[derive(Debug)]
pub struct BlockLog {
    active: ActiveSegment,
    reader: BlockLogReader,
    segment_size: u64,
    lost_path: Option<PathBuf>,
    failure: FailureLatch,
    _lock: FileLock,
}

fn read_metadata(path: &Path) -> Result<fs::Metadata> {
    fs::metadata(path).add_context("inspect", path)
}

/// What separates the newest segments from earlier ones.
enum Discontinuity {
    LostFile(PathBuf),
    /// The number of a segment that [`outdated::is_outdated`].
    OutdatedSegment(u64),
}

/// Returns the summaries of the segments from the latest reset or discontinuity to segment `last_number`, and that discontinuity.
fn read_summaries(
    directory: &Path,
    numbers: &[u64],
    last_number: u64,
) -> Result<(VecDeque<SegmentSummary>, Option<Discontinuity>)> {
    let (mut summaries, mut next_header) = (VecDeque::new(), None);
    for number in (numbers.first().copied().unwrap_or(last_number)..=last_number).rev() {
        let (path, index_path) = (get_segment_path(directory, number), get_index_path(directory, number));
        if let Some(next_header) = &next_header {
            if !path.try_exists().add_context("inspect", &path)? {
                return Ok((summaries, Some(Discontinuity::LostFile(path))));
            }
            let has_index = index_path.try_exists().add_context("inspect", &index_path)?;
            if !has_index && !index::rebuild_index(directory, number, next_header)? {
                return Ok((summaries, Some(Discontinuity::LostFile(index_path))));
            }
        }
        let file = RecordReader::open(&path, SEGMENT_FORMAT)?;
        let header: SegmentHeader = file.read_value(FIRST_RECORD_OFFSET)?;
        let mut summary = SegmentSummary::new(number, &header);
        if let Some(next_header) = &next_header {
            if outdated::is_outdated(directory, number, file.get_length(), next_header) {
                return Ok((summaries, Some(Discontinuity::OutdatedSegment(number))));
            }
            summary.size = file.get_length() + read_metadata(&index_path)?.len();
        }
        summaries.push_front(summary);
        if header.is_first {
            break;
        }
        next_header = Some(header);
    }
    Ok((summaries, None))
}

/// Returns the segments below `first_number`, oldest first, and then the indexes.
fn list_segment_paths(directory: &Path, first_number: u64) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for extension in [SEGMENT_EXTENSION, INDEX_EXTENSION] {
        let numbers = list_file_numbers(directory, extension)?.into_iter().take_while(|number| *number < first_number);
        paths.extend(numbers.map(|number| get_numbered_path(directory, number, extension)));
    }
    Ok(paths)
}

fn remove_segments(directory: &Path, first_number: u64) -> Result<()> {
    list_segment_paths(directory, first_number)?.iter().try_for_each(|path| remove_file(path))
}

fn check_not_lost(lost_path: Option<&Path>) -> Result<()> {
    lost_path.into_iter().try_for_each(|path| Err(io::ErrorKind::NotFound.into()).add_context("open", path))
}

impl BlockLog {
    /// Opens or creates the log in `directory`. The first block that a new log finalizes is at height 1.
    ///
    /// A segment is sealed at the first sync after it reaches `segment_size` bytes. Opening reads the newest segment
    /// and the first record of each other one, and rebuilds a lost index.
    /// The log starts after the newest lost segment, as in a copy that was made
    /// while it was pruned. The files before that one stay until [`Self::prune`] needs their space or removes a
    /// later segment.
    ///
    /// # Errors
    /// Returns [`StorageError::Locked`], or [`StorageError::Corrupt`] if a synced record that it reads is damaged.
    pub fn open(directory: &Path, chain_id: ChainId, segment_size: u64) -> Result<(Self, RecoveredLog)> {
        let lock = lock_directory(directory)?;
        let numbers = list_file_numbers(directory, SEGMENT_EXTENSION)?;
        if numbers.is_empty() {
            ActiveSegment::create(directory, 0, SegmentHeader::new_first(Height(1)), None)?.file.publish()?;
        }
        let mut active = ActiveSegment::recover(directory, numbers.last().copied().unwrap_or(0))?;
        active.file.enable_direct_writes();
        let (mut sealed_segments, lost_path) = match read_summaries(directory, &numbers, active.number)? {
            (summaries, None) => (summaries, None),
            (summaries, Some(Discontinuity::LostFile(path))) => (summaries, Some(path)),
            (_, Some(Discontinuity::OutdatedSegment(number))) => {
                outdated::supersede_later_segments(directory, number, active.number)?;
                drop((active, lock));
                return Self::open(directory, chain_id, segment_size);
            }
        };
        if sealed_segments[0].is_first {
            remove_segments(directory, sealed_segments[0].number)?;
        }
        let detached_paths = list_segment_paths(directory, sealed_segments[0].number)?;
        let catalog = Catalog {
            archive_start_height: None,
            earlier: EarlierSpans::open(directory, sealed_segments[0].first_stored_height)?,
            detached_size: detached_paths.iter().map(|path| Ok(read_metadata(path)?.len())).sum::<Result<_>>()?,
            active_segment: sealed_segments.pop_back().expect("the summaries include the active segment"),
            sealed_segments,
            active_file: active.file.get_reader().clone(),
            active_rows: std::mem::take(&mut active.new_rows),
        };
        let reader = BlockLogReader { directory: directory.into(), chain_id, catalog: Arc::new(RwLock::new(catalog)) };
        let log = Self { active, reader, segment_size, lost_path, failure: FailureLatch::default(), _lock: lock };
        if log.reader.get_retained_range().is_none() {
            log.check_complete()?;
        }
        let recovered = log.read_recovered()?;
        Ok((log, recovered))
    }

    fn read_recovered(&self) -> Result<RecoveredLog> {
        let SegmentHeader { finalized, unfinalized_blocks: locations, .. } = self.active.next_header.clone();
        let mut connected_hashes: HashSet<_> = finalized.iter().map(|tip| tip.id.hash).collect();
        let mut unfinalized_blocks = Vec::new();
        for (id, location) in locations {
            let stored = self.reader.read_located_block(location)?;
            if id.height == Height(1) || connected_hashes.contains(&stored.block.header.parent_hash) {
                connected_hashes.insert(id.hash);
                unfinalized_blocks.push(stored);
            }
        }
        Ok(RecoveredLog { finalized, unfinalized_blocks, state: self.active.state.clone() })
    }

    /// Checks that the retained range does not start after a lost file.
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] with that file.
    pub fn check_complete(&self) -> Result<()> {
        check_not_lost(self.lost_path.as_deref())
    }

    /// Returns a reader, which can be cloned.
    pub fn get_reader(&self) -> &BlockLogReader {
        &self.reader
    }

    /// Appends those of `batches` that the active segment lacks, so that a block which soon names them is a small write.
    /// A batch that no block names is never read.
    ///
    /// # Errors
    /// Returns the write failure.
    pub fn append_batches(&mut self, batches: &[Arc<Batch>]) -> Result<()> {
        self.check_writable()?;
        self.active.append_batches(batches, Height(self.active.next_header.next_height.0 + MAX_FINALITY_LAG))
    }

    /// Appends `block` and those of its `batches` that the active segment lacks.
    ///
    /// It has no effect if the block is stored already or is not above the finalized height.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if `batches` differs from the block's list, or the write failure.
    pub fn append_block(&mut self, block: &Block, batches: &[Arc<Batch>]) -> Result<()> {
        self.check_writable()?;
        self.active.append_block(block, batches)
    }

    /// Appends the opaque consensus `state`, which supersedes earlier states.
    ///
    /// # Errors
    /// Returns the write failure.
    pub fn append_state(&mut self, state: &[u8]) -> Result<()> {
        self.check_writable()?;
        self.active.append_state(state)
    }

    /// Marks the stored blocks `ids`, a chain in ascending order, as final. `proof` proves the last of them.
    ///
    /// Blocks at heights that are final already are skipped.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if a height is missing, [`StorageError::InvalidAppend`] if a block is not stored
    /// or `proof` proves another block, or the write failure.
    pub fn append_finalized(&mut self, ids: &[BlockId], proof: &FinalityProof) -> Result<()> {
        self.check_writable()?;
        self.active.append_finalized(ids, proof)
    }

    fn check_writable(&self) -> Result<()> {
        self.failure.check_unset(&self.reader.directory)?;
        self.active.file.check_writable()
    }

    /// Makes all appends durable, then shows the finalized ones to readers.
    ///
    /// # Errors
    /// Returns the write failure.
    pub fn sync(&mut self) -> Result<()> {
        self.sync_and_seal(self.segment_size)
    }

    /// As [`Self::sync`], and seals the active segment if it has at least `min_sealed_size` bytes.
    fn sync_and_seal(&mut self, min_sealed_size: u64) -> Result<()> {
        self.check_writable()?;
        self.active.file.sync_and_release()?;
        self.reader.catalog.write().active_rows.append(&mut self.active.new_rows);
        if self.active.file.get_reader().get_length() < min_sealed_size {
            return Ok(());
        }
        let result = self.seal_segment();
        self.failure.record_result(result)
    }

    fn create_next_segment(&self, header: SegmentHeader) -> Result<(ActiveSegment, SegmentSummary)> {
        let summary = SegmentSummary::new(self.active.number + 1, &header);
        let segment =
            ActiveSegment::create(&self.reader.directory, summary.number, header, self.active.state.as_deref())?;
        Ok((segment, summary))
    }

    fn seal_segment(&mut self) -> Result<()> {
        // Readers of a sealed segment rely on its `synced_length`, which the previous fsync did not cover.
        self.active.file.sync_header()?;
        let index_size =
            index::write_index(&self.reader.directory, self.active.number, &self.reader.catalog.read().active_rows)?;
        let (mut segment, summary) = self.create_next_segment(self.active.next_header.clone())?;
        segment.file.publish()?;
        let size = self.active.file.get_reader().get_length() + index_size;
        self.activate_segment(segment, summary, |catalog| {
            catalog.sealed_segments.push_back(SegmentSummary { size, ..catalog.active_segment });
        });
        Ok(())
    }

    fn activate_segment(&mut self, segment: ActiveSegment, summary: SegmentSummary, update: impl FnOnce(&mut Catalog)) {
        self.active = segment;
        self.active.file.enable_direct_writes();
        let mut catalog = self.reader.catalog.write();
        update(&mut catalog);
        catalog.active_segment = summary;
        catalog.active_file = self.active.file.get_reader().clone();
        catalog.active_rows = std::mem::take(&mut self.active.new_rows);
    }

    /// Atomically and durably replaces all blocks with the final `block` of a snapshot. The latest state is kept.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the block is below the finalized height or does not match `batches`
    /// and `proof`, [`StorageError::ArchiveReset`], or the write failure.
    pub fn reset(&mut self, block: &Block, batches: &[Arc<Batch>], proof: &FinalityProof) -> Result<()> {
        self.check_writable()?;
        let id = block.header.compute_id();
        if id.height.next() < self.active.next_header.next_height {
            return Err(StorageError::InvalidAppend(format!("reset to height {} lowers finality", id.height)));
        }
        let is_archive = self.reader.catalog.read().archive_start_height.is_some();
        if let Some(retained_range) = self.reader.get_retained_range().filter(|_| is_archive) {
            return Err(StorageError::ArchiveReset { snapshot_height: id.height, retained_range });
        }
        let (mut segment, summary) = self.create_next_segment(SegmentHeader::new_first(id.height))?;
        segment.append_block(block, batches)?;
        segment.append_finalized(&[id], proof)?;
        self.failure.record_result(segment.file.publish())?;
        self.activate_segment(segment, summary, |catalog| catalog.drop_segments(usize::MAX));
        let result = self.remove_detached_files();
        self.failure.record_result(result)
    }

    /// Removes the files before the first segment of the catalog.
    fn remove_detached_files(&self) -> Result<()> {
        let first_number = self.reader.catalog.read().get_first_segment().number;
        let unused_directory = self.reader.catalog.read().earlier.get_unused_directory();
        if let Some(directory) = unused_directory {
            ignore_not_found(fs::remove_dir_all(&directory).add_context("remove", &directory))?;
        }
        remove_segments(&self.reader.directory, first_number)?;
        self.reader.catalog.write().detached_size = 0;
        Ok(())
    }

    /// Removes the oldest sealed segments that `policy` selects. The blocks from `first_required_height` on, the
    /// highest finalized block and all unfinalized blocks stay.
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] if a file cannot be removed.
    pub fn prune(&mut self, policy: RetentionPolicy, first_required_height: Height) -> Result<()> {
        self.check_writable()?;
        let Some(retained_range) = self.reader.get_retained_range() else { return Ok(()) };
        let first_required_height = first_required_height.min(*retained_range.end());
        let has_detached_files = self.reader.catalog.read().detached_size > 0;
        if has_detached_files && *retained_range.start() <= first_required_height && self.exceeds_size(policy) {
            self.remove_detached_files()?;
        }
        loop {
            let catalog = self.reader.catalog.read();
            if catalog.sealed_segments.is_empty() {
                return Ok(());
            }
            let successor = catalog.sealed_segments.get(1).copied().unwrap_or(catalog.active_segment);
            drop(catalog);
            if successor.first_stored_height > first_required_height || !self.is_expired(&successor, policy) {
                return Ok(());
            }
            self.reader.catalog.write().drop_segments(1);
            self.remove_detached_files()?;
        }
    }

    /// Returns whether `policy` selects the segment before `successor`.
    fn is_expired(&self, successor: &SegmentSummary, policy: RetentionPolicy) -> bool {
        let age_slots = self.active.next_header.get_finalized_slot().0.saturating_sub(successor.initial_slot.0);
        policy.max_age_slots.is_some_and(|max_age_slots| age_slots > max_age_slots) || self.exceeds_size(policy)
    }

    fn exceeds_size(&self, policy: RetentionPolicy) -> bool {
        policy.max_total_size.is_some_and(|max_size| self.reader.get_total_size() > max_size)
    }
}
