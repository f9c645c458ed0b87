//! Creates the files of the index: from entries in memory, by merging, and by reading the log again.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::SyncSender;

use itertools::Itertools;
use tilbury_api::ReceiptStream;
use tilbury_archive::ReceiptSelector;
use tilbury_storage::{
    FIRST_RECORD_OFFSET, FileFormat, StorageError, get_numbered_path, list_file_numbers, read_atomic_file, remove_file,
    write_atomic_file,
};
use tilbury_types::Receipt;

use super::key::{Entry, KeyHasher};
use super::memory_run::{MemoryRun, count_entries, is_memory_full};
use super::run::{ENTRY_SIZE, Run, RunSummary};
use super::segment::{
    BLOCK_KIND, CHUNK_KIND, ChunkHeader, Position, RecoveredBlock, Result, is_damage, open_synced_segment, read_block,
};
use super::sorting::merge_entries;

const SECRET_FORMAT: FileFormat = FileFormat { magic: *b"TLBYRKEY", version: 1 };
const RUN_EXTENSION: &str = "run";
/// Number of runs of one level that are merged into a run of the next level.
pub(super) const MERGE_RUN_COUNT: usize = 8;
/// Number of retained entries of a run that are tried until one has a readable receipt.
const MAX_SAMPLE_COUNT: usize = 64;

pub(super) struct RunBuilder {
    log_directory: PathBuf,
    directory: PathBuf,
    pub(super) hasher: KeyHasher,
    max_run_size: u64,
    next_run_number: AtomicU64,
    /// Makes a merge or a rebuild end early.
    pub(super) is_closing: AtomicBool,
    pub(super) maintenance_requests: SyncSender<()>,
}

impl RunBuilder {
    /// Opens the index in `directory` of the log in `log_directory`. Returns its readable runs and deletes the others.
    pub(super) fn open(
        log_directory: &Path,
        directory: &Path,
        max_run_size: u64,
        maintenance_requests: SyncSender<()>,
    ) -> Result<(Self, Vec<Run>)> {
        let hasher = KeyHasher::new(&load_secret(directory)?);
        let (numbers, mut runs) = (list_file_numbers(directory, RUN_EXTENSION)?, Vec::new());
        for path in numbers.iter().map(|number| get_numbered_path(directory, *number, RUN_EXTENSION)) {
            match Run::open(&path, maintenance_requests.clone()) {
                Ok(run) => runs.push(run),
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "rebuilding a damaged part of the receipt index");
                    remove_file(&path)?;
                }
                Err(error) => return Err(error),
            }
        }
        let builder = Self {
            log_directory: log_directory.into(),
            directory: directory.into(),
            hasher,
            max_run_size,
            next_run_number: AtomicU64::new(numbers.last().map_or(0, |number| number + 1)),
            is_closing: AtomicBool::new(false),
            maintenance_requests,
        };
        Ok((builder, runs))
    }

    /// Returns whether `run` was written with another secret or for another log, as a run from a backup can be. Its file
    /// identifies neither, so this compares one entry from `first_position` on with its receipt. If none is readable,
    /// either the log is damaged, or the run's positions lie inside its records.
    pub(super) fn is_foreign_run(&self, run: &Run, first_position: Position) -> bool {
        let entries = run.iterate_entries().map_while(|entry| entry.ok());
        let samples = entries.filter(|entry| entry.get_chunk_position() >= first_position).take(MAX_SAMPLE_COUNT);
        let is_foreign = run.summary.end_position > first_position && {
            let mut samples = samples.peekable();
            let sample_position = samples.peek().map(|entry| entry.get_chunk_position());
            match samples.find_map(|entry| self.is_entry_valid(entry)) {
                Some(is_valid) => !is_valid,
                None => {
                    self.is_misplaced(run.summary.end_position, BLOCK_KIND)
                        || sample_position.is_some_and(|position| self.is_misplaced(position, CHUNK_KIND))
                }
            }
        };
        if is_foreign {
            tracing::warn!(path = %run.get_path().display(), "rebuilding a part of the receipt index that has another secret or log");
        }
        is_foreign
    }

    /// Returns whether the intact records of the log show that no record of `kind` starts at `position`.
    fn is_misplaced(&self, position: Position, kind: u8) -> bool {
        let Ok(Some(file)) = open_synced_segment(&self.log_directory, position.get_segment_number()) else {
            return false;
        };
        let offset = position.get_offset();
        match file.read(offset) {
            Ok(record) => record.kind != kind,
            Err(_) if offset >= file.get_length() => false,
            Err(_) => {
                let mut records = file.iterate_records(FIRST_RECORD_OFFSET).map_while(Result::ok);
                records.any(|record| record.get_end_offset() > offset)
            }
        }
    }

    /// Returns whether `entry` has one of the keys of its receipt, or `None` if that is unreadable.
    fn is_entry_valid(&self, entry: Entry) -> Option<bool> {
        let (position, key) = (entry.get_chunk_position(), entry.get_key());
        let file = open_synced_segment(&self.log_directory, position.get_segment_number()).ok()??;
        let (header, receipts) = file.read_value::<(ChunkHeader, Vec<Receipt>)>(position.get_offset()).ok()?;
        let receipt = receipts.get(entry.get_index_in_chunk())?;
        let mut is_valid =
            ReceiptSelector::iterate_matching(&receipt.id).any(|it| self.hasher.compute_selector_key(it) == key);
        ReceiptStream::list_positions(receipt).for_each(|(stream, sequence)| {
            is_valid |= self.hasher.compute_stream_key(&stream, sequence) == key
                || self.hasher.compute_window_key(&stream, header.height) == key;
        });
        Some(is_valid)
    }

    fn allocate_run_path(&self) -> PathBuf {
        get_numbered_path(&self.directory, self.next_run_number.fetch_add(1, Ordering::Relaxed), RUN_EXTENSION)
    }

    fn open_run(&self, path: &Path) -> Result<Arc<Run>> {
        Run::open(path, self.maintenance_requests.clone()).map(Arc::new)
    }

    /// Writes the run of the blocks in `memory_runs`, which are at least one, durable, and start at `start_position`.
    pub(super) fn write_run(&self, start_position: Position, memory_runs: &[Arc<MemoryRun>]) -> Result<Arc<Run>> {
        let MemoryRun { block: last_block, end_position, .. } = *memory_runs[memory_runs.len() - 1];
        let entry_count = count_entries(memory_runs) as u64;
        let summary = RunSummary { start_position, end_position, last_block, level: 0, entry_count };
        let path = self.allocate_run_path();
        let entries = merge_entries(memory_runs.iter().map(|run| &run.entries[..]).collect());
        Run::write(&path, summary, true, entries.map(Ok))?;
        self.open_run(&path)
    }

    /// Returns whether the consecutive runs `inputs` are due to be merged.
    pub(super) fn can_merge(&self, inputs: &[Arc<Run>]) -> bool {
        inputs.iter().map(|run| run.summary.level).all_equal()
            && sum_entry_counts(inputs) * ENTRY_SIZE as u64 <= self.max_run_size
    }

    /// Writes the union of the consecutive runs `inputs`. Returns `None` if the index closes or an input is damaged.
    pub(super) fn merge_runs(&self, inputs: &[Arc<Run>]) -> Result<Option<Arc<Run>>> {
        let summary = RunSummary {
            start_position: inputs[0].summary.start_position,
            level: inputs[0].summary.level + 1,
            entry_count: sum_entry_counts(inputs),
            ..inputs[inputs.len() - 1].summary
        };
        let entries = (inputs.iter().map(|run| run.iterate_entries()))
            .kmerge_by(|first, second| first.as_ref().ok() < second.as_ref().ok())
            .take_while(|entry| entry.is_ok() && !self.is_closing.load(Ordering::Relaxed));
        let path = self.allocate_run_path();
        let has_windows = inputs.iter().all(|run| run.has_windows);
        Run::write(&path, summary, has_windows, entries)?.then(|| self.open_run(&path)).transpose()
    }

    /// Indexes the retained blocks in `range` of the log again. Returns `None` if the index closes meanwhile.
    pub(super) fn rebuild_runs(&self, range: Range<Position>) -> Result<Option<Vec<Arc<Run>>>> {
        let (mut runs, mut memory_runs): (Vec<Arc<Run>>, _) = (Vec::new(), Vec::new());
        let segment_numbers = range.start.get_segment_number()..=range.end.get_segment_number();
        let mut blocks = segment_numbers.flat_map(|number| self.iterate_blocks(number, &range)).peekable();
        while let Some(block) = blocks.next() {
            if self.is_closing.load(Ordering::Relaxed) {
                return Ok(None);
            }
            let RecoveredBlock { summary, receipts, placement } = block?;
            memory_runs.push(Arc::new(MemoryRun::new(self.hasher, summary, &receipts, &placement)));
            if is_memory_full(&memory_runs) || blocks.peek().is_none() {
                let start_position = runs.last().map_or(range.start, |run| run.summary.end_position);
                runs.push(self.write_run(start_position, &std::mem::take(&mut memory_runs))?);
            }
            // Each run is an open file, so a long range must be merged while it is read.
            while let Some(inputs) = runs.last_chunk::<MERGE_RUN_COUNT>().filter(|inputs| self.can_merge(*inputs)) {
                let Some(merged_run) = self.merge_runs(inputs)? else { break };
                runs.drain(runs.len() - MERGE_RUN_COUNT..).try_for_each(|run| remove_file(run.get_path()))?;
                runs.push(merged_run);
            }
        }
        Ok(Some(runs))
    }

    /// Iterates over the blocks of segment `number` that start in `range`. A damaged record is an error, because a run
    /// that omitted the following blocks would deny their receipts.
    fn iterate_blocks(&self, number: u64, range: &Range<Position>) -> impl Iterator<Item = Result<RecoveredBlock>> {
        let mut position = range.start.max(Position::new(number, FIRST_RECORD_OFFSET));
        let mut segment = open_synced_segment(&self.log_directory, number).transpose();
        let read_next_block = move || {
            let file = match segment.take()? {
                Ok(file) if position < range.end && position.get_offset() < file.get_length() => file,
                result => return result.err().map(Err),
            };
            let offset = position.get_offset();
            let report_incomplete = || Err(StorageError::new_corrupt(file.get_path(), offset, "block is incomplete"));
            let block = read_block(&file, number, offset).transpose().unwrap_or_else(report_incomplete);
            if let Ok(block) = &block {
                (position, segment) = (block.placement.end_position, Some(Ok(file)));
            }
            Some(block)
        };
        std::iter::from_fn(read_next_block)
    }
}

fn sum_entry_counts(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.summary.entry_count).sum()
}

/// Returns the secret of the key hash. If it is missing or damaged, deletes the runs and creates another.
fn load_secret(directory: &Path) -> Result<[u8; 16]> {
    let path = directory.join("secret");
    match read_atomic_file(&path, SECRET_FORMAT).map(|payload| payload?.try_into().ok()) {
        Ok(Some(secret)) => return Ok(secret),
        Err(error) if !is_damage(&error) => return Err(error),
        _ => {}
    }
    for number in list_file_numbers(directory, RUN_EXTENSION)? {
        remove_file(&get_numbered_path(directory, number, RUN_EXTENSION))?;
    }
    let secret: [u8; 16] = rand::random();
    write_atomic_file(&path, SECRET_FORMAT, &secret).map(|()| secret)
}
