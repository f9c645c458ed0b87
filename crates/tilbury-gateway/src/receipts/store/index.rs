//! The index: recent entries in memory, older ones in runs, and the thread that merges, rebuilds and deletes runs.
//!
//! Runs cover consecutive ranges of the log. A run is published before those that it replaces are deleted, and opening
//! keeps the largest runs and rebuilds the ranges between them, so no manifest is needed. A long range is rebuilt in the
//! background, and until then a search that finds nothing elsewhere fails.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use tilbury_storage::{FileLock, IoContext, StorageError, lock_directory, remove_file};
use tilbury_types::{Height, Receipt};

use super::index_gaps::{IndexGap, list_gaps};
use super::key::KeyHasher;
use super::memory_run::{MemoryRun, is_memory_full};
use super::run::{Run, RunSummary};
use super::run_builder::{MERGE_RUN_COUNT, RunBuilder};
use super::segment::{BlockSummary, Placement, Position, Result};

/// A consistent state of the index. All lists are in ascending order of height.
#[derive(Clone)]
pub(super) struct IndexView {
    pub(super) hasher: KeyHasher,
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) memory_runs: Vec<Arc<MemoryRun>>,
    pub(super) gaps: Vec<IndexGap>,
}

impl IndexView {
    /// Fails unless every stored block from `from_height` on is indexed.
    pub(super) fn check_indexed(&self, from_height: Height) -> Result<()> {
        match self.gaps.last() {
            Some(gap) if from_height < gap.end_height => Err(StorageError::Unindexed(gap.end_height)),
            _ => Ok(()),
        }
    }

    pub(super) fn prefetch_filters(&self, key: u64, heights: &RangeInclusive<Height>) {
        self.iterate_runs(heights).skip(1).for_each(|run| run.prefetch_filter(key));
    }

    /// Iterates over the runs that can have entries of the blocks `heights`.
    pub(super) fn iterate_runs(&self, heights: &RangeInclusive<Height>) -> impl Iterator<Item = &Arc<Run>> {
        let runs = self.runs.iter().skip_while(|run| run.summary.last_block.height < *heights.start());
        runs.take_while_inclusive(|run| run.summary.last_block.height < *heights.end())
    }
}

/// The state that the writer shares with the maintenance thread.
struct SharedIndex {
    builder: RunBuilder,
    view: Arc<RwLock<Arc<IndexView>>>,
    /// The [`Position`] at which the log starts.
    first_position: AtomicU64,
    maintenance_error: Mutex<Option<StorageError>>,
}

pub(super) struct Index {
    shared: Arc<SharedIndex>,
    /// The end of the part of the log that runs cover.
    end_position: Position,
    maintenance_thread: Option<JoinHandle<()>>,
    _lock: FileLock,
}

impl Index {
    /// Opens the index of the log in `log_directory`, which holds `log_range`. Returns it with the last block that its
    /// runs cover.
    pub(super) fn open(
        log_directory: &Path,
        log_range: Range<Position>,
        max_run_size: u64,
    ) -> Result<(Self, Option<BlockSummary>)> {
        let directory = log_directory.join("index");
        let (lock, (sender, requests)) = (lock_directory(&directory)?, sync_channel(1));
        let (builder, stored_runs) = RunBuilder::open(log_directory, &directory, max_run_size, sender)?;
        let view = arrange_runs(&builder, log_directory, stored_runs, &log_range)?;
        let last_run = view.runs.last().map(|run| run.summary);
        let end_position = last_run.map(|run| run.end_position).max(view.gaps.last().map(|gap| gap.positions.end));
        if let Some(gap) = view.gaps.last() {
            tracing::warn!(end_height = gap.end_height.0, "rebuilding the receipt index in the background");
        }
        let has_gaps = !view.gaps.is_empty();
        let shared = Arc::new(SharedIndex {
            view: Arc::new(RwLock::new(Arc::new(view))),
            builder,
            first_position: AtomicU64::new(log_range.start.0),
            maintenance_error: Mutex::new(None),
        });
        let maintained = shared.clone();
        let thread = std::thread::Builder::new().name("receipt-merge".into()).spawn(move || {
            tilbury_node::lower_thread_priority();
            let mut requests = requests.iter().take_while(|()| !maintained.builder.is_closing.load(Ordering::Relaxed));
            *maintained.maintenance_error.lock() = requests.try_for_each(|()| maintained.maintain_runs()).err();
        });
        let maintenance_thread = Some(thread.add_context("start a thread to merge", &directory)?);
        let index =
            Self { shared, end_position: end_position.unwrap_or(log_range.start), maintenance_thread, _lock: lock };
        if has_gaps {
            index.request_maintenance();
        }
        Ok((index, last_run.map(|run| run.last_block)))
    }

    pub(super) fn get_shared_view(&self) -> Arc<RwLock<Arc<IndexView>>> {
        self.shared.view.clone()
    }

    /// Returns the position from which the log's blocks are in no run.
    pub(super) fn get_end_position(&self) -> Position {
        self.end_position
    }

    pub(super) fn insert_block(&mut self, block: BlockSummary, receipts: &[Receipt], placement: &Placement) {
        let memory_run = Arc::new(MemoryRun::new(self.shared.builder.hasher, block, receipts, placement));
        self.shared.update_view(|view| view.memory_runs.push(memory_run));
    }

    pub(super) fn is_memory_full(&self) -> bool {
        is_memory_full(&self.shared.get_view().memory_runs)
    }

    /// Moves the entries in memory, whose blocks must be durable, to a run.
    pub(super) fn write_run(&mut self) -> Result<()> {
        let run = self.shared.builder.write_run(self.end_position, &self.shared.get_view().memory_runs)?;
        self.end_position = run.summary.end_position;
        self.shared.update_view(|view| {
            view.runs.push(run);
            view.memory_runs.clear();
        });
        self.request_maintenance();
        Ok(())
    }

    /// Returns the failure that has ended the maintenance thread.
    pub(super) fn check_maintenance(&self) -> Result<()> {
        self.shared.maintenance_error.lock().take().map_or(Ok(()), Err)
    }

    /// Deletes, in the background, the runs that end before `first_position`.
    pub(super) fn prune_runs(&self, first_position: Position) {
        if self.shared.first_position.swap(first_position.0, Ordering::Relaxed) != first_position.0 {
            self.request_maintenance();
        }
    }

    fn request_maintenance(&self) {
        // A full channel already holds a request.
        let _ = self.shared.builder.maintenance_requests.try_send(());
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.shared.builder.is_closing.store(true, Ordering::Relaxed);
        // This fails if the thread has ended.
        let _ = self.shared.builder.maintenance_requests.send(());
        let _ = self.maintenance_thread.take().map(JoinHandle::join);
    }
}

impl SharedIndex {
    fn get_view(&self) -> Arc<IndexView> {
        self.view.read().clone()
    }

    fn update_view(&self, update: impl FnOnce(&mut IndexView)) {
        update(Arc::make_mut(&mut self.view.write()));
    }

    /// Indexes `gap`, which is the last of the view.
    fn fill_gap(&self, gap: &IndexGap) -> Result<()> {
        let Some(runs) = self.builder.rebuild_runs(gap.positions.clone())? else { return Ok(()) };
        self.update_view(|view| {
            let index = view.runs.partition_point(|run| run.summary.start_position < gap.positions.start);
            view.runs.splice(index..index, runs);
            view.gaps.pop();
        });
        tracing::info!(remaining_count = self.get_view().gaps.len(), "rebuilt a part of the receipt index");
        Ok(())
    }

    /// Deletes pruned runs, rebuilds missing and damaged ones and merges the others, until nothing is due.
    fn maintain_runs(&self) -> Result<()> {
        while !self.builder.is_closing.load(Ordering::Relaxed) {
            let IndexView { runs, gaps, .. } = IndexView::clone(&self.get_view());
            let first_position = Position(self.first_position.load(Ordering::Relaxed));
            let pruned_count = runs.partition_point(|run| run.summary.end_position <= first_position);
            // A partly pruned run is not merged, so that it is eventually deleted.
            let can_merge = |inputs: &&[Arc<Run>]| {
                inputs[0].summary.start_position >= first_position && self.builder.can_merge(inputs)
            };
            let (indices, new_runs) = if pruned_count > 0 {
                (0..pruned_count, Some(Vec::new()))
            } else if let Some((index, run)) = runs.iter().find_position(|run| run.is_damaged()) {
                (index..index + 1, self.builder.rebuild_runs(run.summary.start_position..run.summary.end_position)?)
            } else if let Some(gap) = gaps.last() {
                // This precedes every merge, whose result would otherwise claim a gap between its inputs.
                self.fill_gap(gap)?;
                continue;
            } else if let Some((index, run)) = runs.iter().find_position(|run| run.take_window_request()) {
                match self.builder.rebuild_runs(run.summary.start_position..run.summary.end_position) {
                    // The run still serves all other reads.
                    Err(error @ StorageError::Corrupt { .. }) => {
                        tracing::error!(%error, "cannot add windows to the receipt index, so searches by height fail");
                        continue;
                    }
                    result => (index..index + 1, result?),
                }
            } else if let Some((index, inputs)) = runs.windows(MERGE_RUN_COUNT).find_position(can_merge) {
                (index..index + MERGE_RUN_COUNT, self.builder.merge_runs(inputs)?.map(|run| vec![run]))
            } else {
                break;
            };
            let Some(new_runs) = new_runs else { continue };
            // Only this thread removes runs, so `indices` are still valid.
            self.update_view(|view| drop(view.runs.splice(indices.clone(), new_runs)));
            runs[indices].iter().try_for_each(|run| remove_file(run.get_path()))?;
        }
        Ok(())
    }
}

/// Returns runs and gaps that cover a prefix of `log_range`. It deletes redundant and foreign `stored_runs`, and
/// rebuilds the missing ones that are too short for a gap.
fn arrange_runs(
    builder: &RunBuilder,
    log_directory: &Path,
    mut stored_runs: Vec<Run>,
    log_range: &Range<Position>,
) -> Result<IndexView> {
    stored_runs.sort_by_key(|run| (run.summary.start_position, Reverse(run.summary.end_position)));
    let (mut runs, mut gaps): (Vec<Arc<Run>>, Vec<IndexGap>) = Default::default();
    for run in stored_runs {
        let RunSummary { start_position, end_position, .. } = run.summary;
        let previous_end = runs.last().map(|previous| previous.summary.end_position);
        if previous_end.is_some_and(|end| start_position < end)
            || end_position > log_range.end
            || builder.is_foreign_run(&run, log_range.start)
        {
            remove_file(run.get_path())?;
            continue;
        }
        let mut missing_range = previous_end.unwrap_or(log_range.start)..start_position;
        for gap in list_gaps(log_directory, missing_range.clone())? {
            missing_range.start = gap.positions.end;
            gaps.push(gap);
        }
        if !missing_range.is_empty() {
            runs.extend(builder.rebuild_runs(missing_range)?.unwrap_or_default());
        }
        runs.push(Arc::new(run));
    }
    let indexed_end = runs.last().map_or(log_range.start, |run| run.summary.end_position);
    gaps.extend(list_gaps(log_directory, indexed_end..log_range.end)?);
    Ok(IndexView { hasher: builder.hasher, runs, memory_runs: Vec::new(), gaps })
}
