//! The index: recent entries in memory, older ones in runs, and the thread that merges and deletes runs.
//!
//! Runs cover consecutive ranges of the log. A merged run is published before its inputs are deleted, and opening
//! keeps the longest gapless chain of the largest runs, so no manifest is needed and a missing run is rebuilt.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use tilbury_api::ReceiptStream;
use tilbury_storage::{
    FileFormat, FileLock, IoContext, StorageError, get_numbered_path, list_file_numbers, lock_directory,
    read_atomic_file, remove_file, write_atomic_file,
};
use tilbury_types::{Height, Receipt};

use super::Result;
use super::key::{Entry, KeyHasher};
use super::log::{BlockSummary, CHUNK_RECEIPT_COUNT, Placement, Position};
use super::run::{Run, RunSummary, select_entries};

const SECRET_FORMAT: FileFormat = FileFormat { magic: *b"TLBYRKEY", version: 1 };
const RUN_EXTENSION: &str = "run";
/// Number of blocks from which the entries in memory become a run. A restart reads at most this many blocks.
pub(super) const MAX_MEMORY_BLOCK_COUNT: usize = 64;
/// Number of entries, of 16 bytes each, from which the entries in memory become a run.
const MAX_MEMORY_ENTRY_COUNT: usize = 1 << 21;
/// Number of runs of one level that are merged into a run of the next level.
pub(super) const MERGE_RUN_COUNT: usize = 8;

/// Each step reduces the distance to the searched key to about its square root.
const INTERPOLATION_STEP_COUNT: usize = 4;

/// The sorted entries of one block.
pub(super) struct MemoryRun {
    pub(super) height: Height,
    pub(super) entries: Vec<Entry>,
}

impl MemoryRun {
    /// Returns the entries whose key is in `keys`. Interpolation touches about 4 cache lines, and bisection about 16.
    pub(super) fn find_entries(&self, keys: &RangeInclusive<u64>) -> &[Entry] {
        let (entries, key) = (&self.entries[..], *keys.start());
        let Some(last_index) = entries.len().checked_sub(1) else { return entries };
        let mut guess: usize = 0;
        for _ in 0..INTERPOLATION_STEP_COUNT {
            let key_distance = i128::from(key) - i128::from(entries[guess].get_key());
            guess =
                guess.saturating_add_signed(((key_distance * entries.len() as i128) >> 64) as isize).min(last_index);
        }
        let mut radius = 4;
        loop {
            let (start, end) = (guess.saturating_sub(radius), (guess + radius).min(last_index));
            let is_start_below = start == 0 || entries[start].get_key() < key;
            if is_start_below && (end == last_index || entries[end].get_key() > *keys.end()) {
                return select_entries(&entries[start..=end], keys);
            }
            radius *= 4;
        }
    }
}

/// A consistent state of the index. Both lists are in ascending order of height.
#[derive(Clone)]
pub(super) struct IndexView {
    pub(super) hasher: KeyHasher,
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) memory_runs: Vec<Arc<MemoryRun>>,
}

/// The state that the writer shares with the compaction thread.
struct SharedIndex {
    directory: PathBuf,
    view: Arc<RwLock<Arc<IndexView>>>,
    next_run_number: AtomicU64,
    is_closing: AtomicBool,
    compaction_error: Mutex<Option<StorageError>>,
}

pub(super) struct Index {
    shared: Arc<SharedIndex>,
    /// The end of the part of the log that runs cover.
    end_position: Position,
    /// The last block in memory, and the position after it.
    memory_end: Option<(BlockSummary, Position)>,
    compaction: Option<(SyncSender<Position>, JoinHandle<()>)>,
    _lock: FileLock,
}

impl Index {
    /// Opens the index of a log that holds `log_range`. Returns it with the last block that its runs cover.
    pub(super) fn open(directory: &Path, log_range: Range<Position>) -> Result<(Self, Option<BlockSummary>)> {
        let lock = lock_directory(directory)?;
        let hasher = KeyHasher::new(&load_secret(directory)?);
        let numbers = list_file_numbers(directory, RUN_EXTENSION)?;
        let runs = open_runs(directory, &numbers, &log_range)?;
        let last_run = runs.last().map(|run| run.summary);
        let shared = Arc::new(SharedIndex {
            directory: directory.into(),
            view: Arc::new(RwLock::new(Arc::new(IndexView { hasher, runs, memory_runs: Vec::new() }))),
            next_run_number: AtomicU64::new(numbers.last().map_or(0, |number| number + 1)),
            is_closing: AtomicBool::new(false),
            compaction_error: Mutex::new(None),
        });
        let (sender, receiver) = sync_channel(1);
        let compactor = shared.clone();
        let thread = std::thread::Builder::new().name("receipt-merge".into()).spawn(move || {
            tilbury_node::lower_thread_priority();
            let result = receiver.iter().try_for_each(|first_position| compactor.compact_runs(first_position));
            *compactor.compaction_error.lock() = result.err();
        });
        let compaction = Some((sender, thread.add_context("start a thread to merge", directory)?));
        let end_position = last_run.map_or(log_range.start, |run| run.end_position);
        Ok((
            Self { shared, end_position, memory_end: None, compaction, _lock: lock },
            last_run.map(|run| run.last_block),
        ))
    }

    pub(super) fn get_shared_view(&self) -> Arc<RwLock<Arc<IndexView>>> {
        self.shared.view.clone()
    }

    /// Returns the position from which the log's blocks are in no run.
    pub(super) fn get_end_position(&self) -> Position {
        self.end_position
    }

    pub(super) fn insert_block(&mut self, block: BlockSummary, receipts: &[Receipt], placement: &Placement) {
        let hasher = self.shared.get_view().hasher;
        let mut entries = Vec::with_capacity(3 * receipts.len());
        for (chunk, position) in receipts.chunks(CHUNK_RECEIPT_COUNT).zip(&placement.chunk_positions) {
            for (index, receipt) in chunk.iter().enumerate() {
                entries.push(Entry::new(hasher.compute_id_key(&receipt.id), *position, index));
                ReceiptStream::list_positions(receipt).for_each(|(stream, sequence)| {
                    entries.push(Entry::new(hasher.compute_stream_key(&stream, sequence), *position, index));
                });
            }
        }
        entries.sort_unstable();
        let memory_run = Arc::new(MemoryRun { height: block.height, entries });
        self.shared.update_view(|view| view.memory_runs.push(memory_run));
        self.memory_end = Some((block, placement.end_position));
    }

    pub(super) fn is_memory_full(&self) -> bool {
        let memory_runs = &self.shared.get_view().memory_runs;
        memory_runs.len() >= MAX_MEMORY_BLOCK_COUNT || count_entries(memory_runs) >= MAX_MEMORY_ENTRY_COUNT
    }

    /// Moves the entries in memory to a run if they reach a limit. Their blocks must be durable.
    pub(super) fn write_run_if_full(&mut self) -> Result<()> {
        let Some((last_block, end_position)) = self.memory_end.filter(|_| self.is_memory_full()) else { return Ok(()) };
        let memory_runs = &self.shared.get_view().memory_runs;
        let entry_count = count_entries(memory_runs) as u64;
        let summary = RunSummary { start_position: self.end_position, end_position, last_block, level: 0, entry_count };
        let entries = memory_runs.iter().map(|run| run.entries.iter().copied()).kmerge().map(Ok);
        let run = Run::write(&self.shared.allocate_run_path(), summary, entries)?.expect("entry_count is exact");
        self.shared.update_view(|view| {
            view.runs.push(Arc::new(run));
            view.memory_runs.clear();
        });
        self.end_position = end_position;
        Ok(())
    }

    /// Starts a background compaction for a log that starts at `first_position`, or returns an earlier one's failure.
    pub(super) fn request_compaction(&self, first_position: Position) -> Result<()> {
        if let Some((sender, _)) = &self.compaction {
            // A full channel already holds a request.
            let _ = sender.try_send(first_position);
        }
        self.shared.compaction_error.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        if let Some((sender, thread)) = self.compaction.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl SharedIndex {
    fn get_view(&self) -> Arc<IndexView> {
        self.view.read().clone()
    }

    fn update_view(&self, update: impl FnOnce(&mut IndexView)) {
        update(Arc::make_mut(&mut self.view.write()));
    }

    fn allocate_run_path(&self) -> PathBuf {
        get_numbered_path(&self.directory, self.next_run_number.fetch_add(1, Ordering::Relaxed), RUN_EXTENSION)
    }

    /// Deletes the runs that end before `first_position`, and merges the runs that start after it.
    fn compact_runs(&self, first_position: Position) -> Result<()> {
        let runs = self.get_view().runs.clone();
        let pruned_count = runs.partition_point(|run| run.summary.end_position <= first_position);
        self.replace_runs(0, &runs[..pruned_count], None)?;
        loop {
            let runs = self.get_view().runs.clone();
            // A partly pruned run is not merged, so that it is eventually deleted.
            let can_merge = |inputs: &[Arc<Run>]| {
                inputs[0].summary.start_position >= first_position
                    && inputs.iter().map(|run| run.summary.level).all_equal()
            };
            let Some((index, inputs)) = runs.windows(MERGE_RUN_COUNT).find_position(|inputs| can_merge(inputs)) else {
                return Ok(());
            };
            let summary = RunSummary {
                start_position: inputs[0].summary.start_position,
                level: inputs[0].summary.level + 1,
                entry_count: inputs.iter().map(|run| run.summary.entry_count).sum(),
                ..inputs[MERGE_RUN_COUNT - 1].summary
            };
            let entries = (inputs.iter().map(|run| run.iterate_entries()))
                .kmerge_by(|first, second| first.as_ref().ok() < second.as_ref().ok())
                .take_while(|_| !self.is_closing.load(Ordering::Relaxed));
            let Some(merged_run) = Run::write(&self.allocate_run_path(), summary, entries)? else { return Ok(()) };
            self.replace_runs(index, inputs, Some(merged_run))?;
        }
    }

    /// Replaces `old_runs`, which start at `index`. Only the compaction thread removes runs, so `index` is stable.
    fn replace_runs(&self, index: usize, old_runs: &[Arc<Run>], new_run: Option<Run>) -> Result<()> {
        self.update_view(|view| drop(view.runs.splice(index..index + old_runs.len(), new_run.map(Arc::new))));
        old_runs.iter().try_for_each(|run| remove_file(run.get_path()))
    }
}

fn count_entries(memory_runs: &[Arc<MemoryRun>]) -> usize {
    memory_runs.iter().map(|run| run.entries.len()).sum()
}

/// Returns the secret of the key hash. If it is missing or damaged, deletes the runs and creates another.
fn load_secret(directory: &Path) -> Result<[u8; 16]> {
    let path = directory.join("secret");
    match read_atomic_file(&path, SECRET_FORMAT).map(|payload| payload?.try_into().ok()) {
        Ok(Some(secret)) => return Ok(secret),
        Ok(None) | Err(StorageError::Corrupt { .. }) => {}
        Err(error) => return Err(error),
    }
    for number in list_file_numbers(directory, RUN_EXTENSION)? {
        remove_file(&get_numbered_path(directory, number, RUN_EXTENSION))?;
    }
    let secret: [u8; 16] = rand::random();
    write_atomic_file(&path, SECRET_FORMAT, &secret).map(|()| secret)
}

/// Returns the runs that cover a prefix of `log_range` without gaps, and deletes the others.
fn open_runs(directory: &Path, numbers: &[u64], log_range: &Range<Position>) -> Result<Vec<Arc<Run>>> {
    let mut candidates = Vec::new();
    for path in numbers.iter().map(|number| get_numbered_path(directory, *number, RUN_EXTENSION)) {
        match Run::open(&path) {
            Ok(run) => candidates.push(run),
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "rebuilding a damaged part of the receipt index");
                remove_file(&path)?;
            }
            Err(error) => return Err(error),
        }
    }
    candidates.sort_by_key(|run| (run.summary.start_position, Reverse(run.summary.end_position)));
    let mut runs: Vec<Arc<Run>> = Vec::new();
    for run in candidates {
        let RunSummary { start_position, end_position, .. } = run.summary;
        let previous_end = runs.last().map(|previous| previous.summary.end_position);
        let is_adjacent = previous_end.map_or(start_position <= log_range.start, |end| start_position == end);
        if is_adjacent && end_position <= log_range.end {
            runs.push(Arc::new(run));
        } else {
            remove_file(run.get_path())?;
        }
    }
    Ok(runs)
}
