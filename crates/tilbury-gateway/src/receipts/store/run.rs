//! Immutable files of sorted index entries: a summary record, pages of fixed size, and the blocks of a filter.
//!
//! Versions up to 0.3.0 neither write nor read the filter, so it is optional.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use tilbury_storage::{FIRST_RECORD_OFFSET, FileFormat, RECORD_HEADER_SIZE, RecordFile, RecordReader, StorageError};
use tilbury_types::encode;

use super::filter::{FILTER_BLOCK_SIZE, insert_key, may_contain_key, select_block};
use super::key::Entry;
use super::segment::{BlockSummary, Position, Result, SYNC_INTERVAL_SIZE};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRIDX", version: 2 };
/// It lacks the entries of windows.
const FORMAT_1: FileFormat = FileFormat { version: 1, ..FORMAT };
pub(super) const ENTRY_SIZE: usize = size_of::<u128>();
const PAGE_ENTRY_COUNT: usize = 256;
const PAGE_SIZE: usize = PAGE_ENTRY_COUNT * ENTRY_SIZE;
const FILTER_RECORD_SIZE: u64 = RECORD_HEADER_SIZE + FILTER_BLOCK_SIZE as u64;
/// Number of pages or filter blocks per write.
const WRITE_PAGE_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RunSummary {
    /// The run indexes the log from this position.
    pub(super) start_position: Position,
    /// The position after its last block.
    pub(super) end_position: Position,
    pub(super) last_block: BlockSummary,
    /// Number of merges that its entries went through.
    pub(super) level: u8,
    pub(super) entry_count: u64,
}

impl RunSummary {
    fn get_page_count(&self) -> u64 {
        self.entry_count.div_ceil(PAGE_ENTRY_COUNT as u64)
    }
}

pub(super) struct Run {
    pub(super) summary: RunSummary,
    pub(super) has_windows: bool,
    file: RecordReader,
    first_page_offset: u64,
    is_damaged: AtomicBool,
    needs_windows: AtomicBool,
    is_window_request_taken: AtomicBool,
    /// Wakes the thread that rebuilds damaged runs.
    maintenance_requests: SyncSender<()>,
}

impl Run {
    pub(super) fn open(path: &Path, maintenance_requests: SyncSender<()>) -> Result<Self> {
        let (file, has_windows) = match RecordReader::open(path, FORMAT) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => (RecordReader::open(path, FORMAT_1)?, false),
            result => (result?, true),
        };
        let record = file.read(FIRST_RECORD_OFFSET)?;
        let (summary, first_page_offset) = (file.decode(&record)?, record.get_end_offset());
        let [is_damaged, needs_windows, is_window_request_taken] = Default::default();
        Ok(Self {
            summary,
            has_windows,
            file,
            first_page_offset,
            is_damaged,
            needs_windows,
            is_window_request_taken,
            maintenance_requests,
        })
    }

    /// Writes the sorted `entries` to `path` atomically. Returns `false` if they end before `summary.entry_count`.
    pub(super) fn write(
        path: &Path,
        summary: RunSummary,
        has_windows: bool,
        mut entries: impl Iterator<Item = std::result::Result<Entry, Box<StorageError>>>,
    ) -> Result<bool> {
        let mut file = RecordFile::create_unpublished(path, if has_windows { FORMAT } else { FORMAT_1 })?;
        file.append(0, &encode(&summary))?;
        let first_page_offset = file.get_reader().get_length();
        let (mut buffer, mut written_size) = (Vec::with_capacity(WRITE_PAGE_COUNT * PAGE_SIZE), 0);
        while written_size < summary.entry_count as usize * ENTRY_SIZE {
            buffer.clear();
            for entry in entries.by_ref().take(WRITE_PAGE_COUNT * PAGE_ENTRY_COUNT) {
                buffer.extend_from_slice(&entry.map_err(|error| *error)?.0.to_le_bytes());
            }
            if buffer.is_empty() {
                return Ok(false);
            }
            append_records(&mut file, &summary, &buffer, PAGE_SIZE)?;
            written_size += buffer.len();
        }
        append_filter(&mut file, &summary, first_page_offset)?;
        file.publish().map(|()| true)
    }

    /// Returns whether the read of a page has failed.
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Sets `cause`, which is one of this run's flags, and wakes the thread that rebuilds it.
    fn request_rebuild(&self, cause: &AtomicBool, reason: &dyn std::fmt::Display) {
        if !cause.swap(true, Ordering::Relaxed) {
            tracing::warn!(path = %self.get_path().display(), %reason, "rebuilding a part of the receipt index");
            // A full channel already holds a request.
            let _ = self.maintenance_requests.try_send(());
        }
    }

    /// Returns `true` once if a search has needed the windows that this run lacks.
    pub(super) fn take_window_request(&self) -> bool {
        self.needs_windows.load(Ordering::Relaxed) && !self.is_window_request_taken.swap(true, Ordering::Relaxed)
    }

    /// Starts the rebuild of a run without windows. Few are ever searched by window, so an upgrade keeps them.
    pub(super) fn request_windows(&self) {
        self.request_rebuild(&self.needs_windows, &"format 1 has no entries by height");
    }

    pub(super) fn get_path(&self) -> &Path {
        self.file.get_path()
    }

    /// Returns the offset of the filter's block for `key`, if the run has a filter.
    fn locate_filter_block(&self, key: u64) -> Option<u64> {
        let page_count = self.summary.get_page_count();
        let pages_size = page_count * RECORD_HEADER_SIZE + self.summary.entry_count * ENTRY_SIZE as u64;
        let offset = self.first_page_offset + pages_size + select_block(key, page_count) * FILTER_RECORD_SIZE;
        (offset < self.file.get_length()).then_some(offset)
    }

    /// Starts the first read of a search for `key`, so that the disk serves those of all runs at once.
    pub(super) fn prefetch_filter(&self, key: u64) {
        if let Some(offset) = self.locate_filter_block(key) {
            self.file.prefetch_range(offset..offset + FILTER_RECORD_SIZE);
        }
    }

    fn read_payload(&self, offset: u64) -> Result<Vec<u8>> {
        Ok(self.file.read(offset).inspect_err(|error| self.request_rebuild(&self.is_damaged, error))?.payload)
    }

    fn get_page_offset(&self, index: u64) -> u64 {
        self.first_page_offset + index * (RECORD_HEADER_SIZE + PAGE_SIZE as u64)
    }

    /// Returns the entries of page `index`, of which there is at least one.
    fn read_page(&self, index: u64) -> Result<Vec<Entry>> {
        Ok(decode_page(&self.read_payload(self.get_page_offset(index))?))
    }

    /// Iterates over all entries in order. The error is boxed to keep the items of a merge small.
    pub(super) fn iterate_entries(&self) -> impl Iterator<Item = std::result::Result<Entry, Box<StorageError>>> {
        (0..self.summary.get_page_count()).map(|index| self.read_page(index).map_err(Box::new)).flatten_ok()
    }

    /// Returns the search for `key`, unless the filter excludes its bucket.
    fn start_search(&self, key: u64) -> Result<Option<PageSearch<'_>>> {
        let filter_block = self.locate_filter_block(key).map(|offset| self.read_payload(offset)).transpose()?;
        let high = self.summary.get_page_count();
        let search = PageSearch { run: self, key, low: 0, high, low_key: 0, high_key: u64::MAX, page_at_high: None };
        Ok(filter_block.is_none_or(|block| may_contain_key(&block, key)).then_some(search))
    }

    /// Appends the entries whose key is in `keys`, which must be in one bucket, to `matches`.
    pub(super) fn find_entries(&self, keys: &RangeInclusive<u64>, matches: &mut Vec<Entry>) -> Result<()> {
        let Some(mut search) = self.start_search(*keys.start())? else { return Ok(()) };
        while let Some(index) = search.select_page() {
            search.read_page(index)?;
        }
        let PageSearch { high, mut page_at_high, .. } = search;
        for index in high..self.summary.get_page_count() {
            let page = page_at_high.take().map_or_else(|| self.read_page(index), Ok)?;
            matches.extend_from_slice(select_entries(&page, keys));
            if page[page.len() - 1].get_key() > *keys.end() {
                break;
            }
        }
        Ok(())
    }
}

/// An interpolation search of `run`. Keys in pages below `low` are below `key`, and keys in pages from `high` on are not.
struct PageSearch<'a> {
    run: &'a Run,
    key: u64,
    low: u64,
    high: u64,
    low_key: u64,
    high_key: u64,
    page_at_high: Option<Vec<Entry>>,
}

impl PageSearch<'_> {
    /// Returns the index of the next page to read, until the search has ended.
    fn select_page(&self) -> Option<u64> {
        let scaled_distance = u128::from(self.key - self.low_key) * u128::from(self.high - self.low);
        (self.low < self.high)
            .then(|| self.low + (scaled_distance / (u128::from(self.high_key - self.low_key) + 1)) as u64)
    }

    fn read_page(&mut self, index: u64) -> Result<()> {
        let page = self.run.read_page(index)?;
        let (first_key, last_key) = (page[0].get_key(), page[page.len() - 1].get_key());
        if last_key < self.key {
            (self.low, self.low_key) = (index + 1, last_key);
        } else {
            (self.high, self.high_key, self.page_at_high) = (index, first_key.max(self.key), Some(page));
            if first_key < self.key {
                self.low = index;
            }
        }
        Ok(())
    }
}

/// Loads the pages that searches for `key` in `runs` will read into the page cache. The disk serves each step of all
/// searches at once. A later search reports any failure.
pub(super) fn prefetch_pages<'a>(runs: impl Iterator<Item = &'a Run>, key: u64) {
    let mut searches = Vec::from_iter(runs.filter_map(|run| run.start_search(key).ok()?));
    while searches.len() > 1 {
        for search in &searches {
            if let Some(index) = search.select_page() {
                search
                    .run
                    .file
                    .prefetch_range(search.run.get_page_offset(index)..search.run.get_page_offset(index + 1));
            }
        }
        searches.retain_mut(|search| search.select_page().is_some_and(|index| search.read_page(index).is_ok()));
    }
}

fn decode_page(payload: &[u8]) -> Vec<Entry> {
    payload.as_chunks().0.iter().map(|bytes| Entry(u128::from_le_bytes(*bytes))).collect()
}

/// Appends `content` to the `file` of the run with `summary`, in records of `record_size` bytes.
fn append_records(file: &mut RecordFile, summary: &RunSummary, content: &[u8], record_size: usize) -> Result<()> {
    let start_length = file.get_reader().get_length();
    file.append_all(0, &content.chunks(record_size).collect_vec())?;
    if file.get_reader().get_length() / SYNC_INTERVAL_SIZE > start_length / SYNC_INTERVAL_SIZE {
        let start_time = Instant::now();
        file.sync()?;
        if summary.level > 0 {
            // Nothing waits for a merge, so it takes at most half of the disk's time.
            std::thread::sleep(start_time.elapsed());
        }
    }
    Ok(())
}

/// Appends the filter of the pages from `first_page_offset` on. It reads them again, because a filter can have 4 GiB.
fn append_filter(file: &mut RecordFile, summary: &RunSummary, first_page_offset: u64) -> Result<()> {
    let (reader, block_count) = (file.get_reader().clone(), summary.get_page_count());
    reader.iterate_records(first_page_offset).process_results(|pages| {
        let mut keys = pages.flat_map(|page| decode_page(&page.payload)).map(Entry::get_key).peekable();
        for first_index in (0..block_count).step_by(WRITE_PAGE_COUNT) {
            let mut blocks = vec![0; WRITE_PAGE_COUNT.min((block_count - first_index) as usize) * FILTER_BLOCK_SIZE];
            for (index, block) in (first_index..).zip(blocks.chunks_mut(FILTER_BLOCK_SIZE)) {
                while let Some(key) = keys.next_if(|key| select_block(*key, block_count) == index) {
                    insert_key(block, key);
                }
            }
            append_records(file, summary, &blocks, FILTER_BLOCK_SIZE)?;
        }
        Ok(())
    })?
}

/// Returns those of the sorted `entries` whose key is in `keys`.
pub(super) fn select_entries<'a>(entries: &'a [Entry], keys: &RangeInclusive<u64>) -> &'a [Entry] {
    let entries = &entries[entries.partition_point(|entry| entry.get_key() < *keys.start())..];
    &entries[..entries.iter().take_while(|entry| entry.get_key() <= *keys.end()).count()]
}
