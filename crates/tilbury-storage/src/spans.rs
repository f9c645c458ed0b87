//! A sequence of items of which a node holds some ranges, each in files of its own.
//!
//! A *span* holds consecutive items from the index in its file name. An item belongs to the last span that starts at or
//! below it. Appends extend a span, [`Spans::insert_span`] fills a gap, and pruning removes whole spans.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};

use crate::directory::{get_numbered_path, list_file_numbers, lock_directory, remove_file};
use crate::error::{Result, ignore_not_found};
use crate::{FileFormat, FileLock, RecordFile, RecordReader};

/// One of the files of every span.
#[derive(Debug)]
pub(crate) struct SpanFile {
    /// Its name in the span that starts at index 0, which is all that the first release had.
    pub(crate) first_name: &'static str,
    pub(crate) extension: &'static str,
    pub(crate) format: FileFormat,
}

/// The files of a kind of span. A span exists if its first file does.
#[derive(Debug)]
pub(crate) struct SpanLayout {
    pub(crate) files: &'static [SpanFile],
    /// Makes the files agree after a crash.
    pub(crate) repair_files: fn(&mut [RecordFile]) -> Result<()>,
    /// Returns the index after the span's last item.
    pub(crate) read_end_index: fn(&Span) -> Result<u64>,
}

/// Reads one span, even after it is pruned.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub(crate) first_index: u64,
    pub(crate) files: Vec<RecordReader>,
}

impl Span {
    fn new(first_index: u64, files: &[RecordFile]) -> Self {
        Self { first_index, files: files.iter().map(|file| file.get_reader().clone()).collect() }
    }
}

/// The spans of a directory. The fields are in the order in which they are locked.
#[derive(Debug)]
pub(crate) struct Spans {
    /// Held while spans are synced, created or removed. An append never waits for it.
    maintenance: Mutex<()>,
    /// The spans that take appends, by first index.
    writers: Mutex<BTreeMap<u64, Vec<RecordFile>>>,
    /// All spans by first index, with the readers of those in `writers`.
    catalog: RwLock<BTreeMap<u64, Option<Span>>>,
    directory: PathBuf,
    layout: &'static SpanLayout,
    /// The size from which the last span is continued in a new one.
    span_size: u64,
    _lock: FileLock,
}

/// The span to which an item belongs, locked for appends.
pub(crate) struct SpanWriter<'a> {
    spans: &'a Spans,
    writers: &'a mut BTreeMap<u64, Vec<RecordFile>>,
    pub(crate) span: Span,
}

impl SpanWriter<'_> {
    pub(crate) fn get_files(&mut self) -> &mut [RecordFile] {
        self.writers.get_mut(&self.span.first_index).expect("the span is open")
    }

    /// If this is the last span and it is full, starts the next at `index` with `write_items`, and returns `true`.
    pub(crate) fn start_next_span(
        &mut self,
        index: u64,
        write_items: impl FnOnce(&mut [RecordFile]) -> Result<()>,
    ) -> Result<bool> {
        let spans = self.spans;
        let is_due = self.span.files[0].get_length() >= spans.span_size
            && index > self.span.first_index
            && spans.find_first_index(u64::MAX) == Some(self.span.first_index);
        let Some(_maintenance) = is_due.then(|| spans.maintenance.try_lock()).flatten() else { return Ok(false) };
        let files = spans.create_files(index, write_items)?;
        spans.catalog.write().insert(index, Some(Span::new(index, &files)));
        self.writers.insert(index, files);
        Ok(true)
    }
}

impl Spans {
    /// Opens or creates `directory`, and recovers its last span.
    pub(crate) fn open(directory: &Path, layout: &'static SpanLayout, span_size: u64) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let mut first_indexes = list_file_numbers(directory, layout.files[0].extension)?;
        if first_indexes.is_empty() || directory.join(layout.files[0].first_name).exists() {
            first_indexes.push(0);
        }
        let spans = Self {
            maintenance: Mutex::default(),
            writers: Mutex::default(),
            catalog: RwLock::new(first_indexes.into_iter().map(|index| (index, None)).collect()),
            directory: directory.into(),
            layout,
            span_size,
            _lock: lock,
        };
        spans.write_span(u64::MAX, |_| Ok(()))?;
        Ok(spans)
    }

    fn iterate_paths(&self, first_index: u64) -> impl Iterator<Item = (PathBuf, FileFormat)> {
        self.layout.files.iter().map(move |file| match first_index {
            0 => (self.directory.join(file.first_name), file.format),
            _ => (get_numbered_path(&self.directory, first_index, file.extension), file.format),
        })
    }

    fn find_first_index(&self, index: u64) -> Option<u64> {
        self.catalog.read().range(..=index).next_back().map(|(first_index, _)| *first_index)
    }

    /// Returns the span to which `index` belongs. It may end below `index`.
    pub(crate) fn find_span(&self, index: u64) -> Result<Option<Span>> {
        let entry = self.catalog.read().range(..=index).next_back().map(|(first, span)| (*first, span.clone()));
        let Some((first_index, None)) = entry else { return Ok(entry.and_then(|(_, span)| span)) };
        let files = self.iterate_paths(first_index).map(|(path, format)| RecordReader::open(&path, format));
        Ok(ignore_not_found(files.collect())?.map(|files| Span { first_index, files }))
    }

    /// Calls `write` with the span to which `index` belongs, or with `None` if all spans start above it.
    pub(crate) fn write_span<T>(&self, index: u64, write: impl FnOnce(Option<SpanWriter>) -> Result<T>) -> Result<T> {
        let writers = &mut *self.writers.lock();
        let Some(first_index) = self.find_first_index(index) else { return write(None) };
        if let std::collections::btree_map::Entry::Vacant(entry) = writers.entry(first_index) {
            let files = self.iterate_paths(first_index).map(|(path, format)| RecordFile::open(&path, format));
            let mut files = files.collect::<Result<Vec<_>>>()?;
            (self.layout.repair_files)(&mut files)?;
            self.catalog.write().insert(first_index, Some(Span::new(first_index, entry.insert(files))));
        }
        let span = Span::new(first_index, &writers[&first_index]);
        write(Some(SpanWriter { spans: self, writers, span }))
    }

    fn create_files(
        &self,
        first_index: u64,
        write_items: impl FnOnce(&mut [RecordFile]) -> Result<()>,
    ) -> Result<Vec<RecordFile>> {
        let files = self.iterate_paths(first_index).map(|(path, format)| RecordFile::create_unpublished(&path, format));
        let mut files = files.collect::<Result<Vec<_>>>()?;
        write_items(&mut files)?;
        files.iter_mut().rev().try_for_each(RecordFile::publish)?;
        Ok(files)
    }

    /// Returns the index after the last item of the span to which `index` belongs.
    pub(crate) fn read_end_index(&self, index: u64) -> Result<u64> {
        self.find_span(index)?.map_or(Ok(0), |span| (self.layout.read_end_index)(&span))
    }

    /// Durably adds the span of `indexes` that `write_items` writes. It has no effect if one of them is stored.
    pub(crate) fn insert_span(
        &self,
        indexes: RangeInclusive<u64>,
        write_items: impl FnOnce(&mut [RecordFile]) -> Result<()>,
    ) -> Result<()> {
        let (_maintenance, (first_index, last_index)) = (self.maintenance.lock(), indexes.into_inner());
        if self.read_end_index(last_index)? > first_index {
            return Ok(());
        }
        self.create_files(first_index, write_items)?;
        // Appends may have reached the span meanwhile.
        let mut writers = self.writers.lock();
        if self.find_first_index(last_index) != Some(first_index) && self.read_end_index(last_index)? > first_index {
            drop(writers);
            return self.remove_files(first_index);
        }
        writers.remove(&first_index);
        self.catalog.write().insert(first_index, None);
        Ok(())
    }

    /// Returns the highest range of missing items that ends at or below `index`. `read_end_index` says where a span ends.
    pub(crate) fn find_gap(
        &self,
        mut index: u64,
        read_end_index: fn(&Span) -> Result<u64>,
    ) -> Result<Option<RangeInclusive<u64>>> {
        loop {
            let first_index = self.find_first_index(index).unwrap_or(0);
            let end_index = self.find_span(index)?.map_or(Ok(first_index), |span| read_end_index(&span))?;
            match first_index.checked_sub(1) {
                _ if end_index <= index => return Ok(Some(end_index..=index)),
                Some(previous_index) => index = previous_index,
                None => return Ok(None),
            }
        }
    }

    /// Makes all appends durable, and closes every span but the last. Appends continue during the fsyncs.
    pub(crate) fn sync_spans(&self) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        let first_indexes: Vec<u64> = self.writers.lock().keys().copied().collect();
        for first_index in first_indexes {
            self.sync_span(first_index, false)?;
            if Some(first_index) == self.find_first_index(u64::MAX) {
                continue;
            }
            // The readers of a closed span rely on its `synced_length`, which the first fsync did not cover.
            self.sync_span(first_index, true)?;
            let mut writers = self.writers.lock();
            if writers[&first_index].iter().all(RecordFile::is_synced) {
                writers.remove(&first_index);
                self.catalog.write().insert(first_index, None);
            }
        }
        Ok(())
    }

    fn sync_span(&self, first_index: u64, is_forced: bool) -> Result<()> {
        let start_sync = |file: &RecordFile| (is_forced || !file.is_synced()).then(|| file.start_sync());
        let syncs: Vec<_> = self.writers.lock()[&first_index].iter().map(start_sync).collect();
        for (position, sync) in syncs.into_iter().enumerate() {
            let Some(sync) = sync else { continue };
            let result = sync?.run_fsync();
            self.writers.lock().get_mut(&first_index).expect("the span is open")[position].finish_sync(result)?;
        }
        Ok(())
    }

    /// Removes the spans below the one to which `first_required_index` belongs.
    pub(crate) fn prune_spans(&self, first_required_index: u64) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        let first_index = self.find_first_index(first_required_index).unwrap_or(0);
        let removed_spans = {
            let (mut writers, mut catalog) = (self.writers.lock(), self.catalog.write());
            *writers = writers.split_off(&first_index);
            let retained_spans = catalog.split_off(&first_index);
            std::mem::replace(&mut *catalog, retained_spans)
        };
        removed_spans.into_keys().try_for_each(|first_index| self.remove_files(first_index))
    }

    fn remove_files(&self, first_index: u64) -> Result<()> {
        self.iterate_paths(first_index).try_for_each(|(path, _)| ignore_not_found(remove_file(&path)).map(drop))
    }
}
