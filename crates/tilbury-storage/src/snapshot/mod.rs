//! Ledger snapshots, one file per height, the deltas that continue them, and the downloads that become snapshots.

mod file;
mod migrations;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_types::Height;

use self::file::{BASE_EXTENSION, FORMAT, open_base, read_footer};
pub use self::file::{BulkReader, SnapshotReader, SnapshotWriter};
pub use self::migrations::StreamReader;
use crate::directory::{get_numbered_path, list_file_numbers, lock_directory, remove_file, sync_parent};
use crate::error::{IoContext, Result, ignore_not_found};
use crate::{FileLock, RecordReader, StorageError};

const EXTENSION: &str = "snapshot";
const DELTA_EXTENSION: &str = "delta";
const DOWNLOAD_EXTENSION: &str = "download";
/// A snapshot that a peer was reading when it was pruned. The node only serves it.
const PRUNED_EXTENSION: &str = "pruned";
/// Time without a read after which a prune closes a shared reader.
const SHARED_READER_TIMEOUT: Duration = Duration::from_secs(60);
/// Maximum number of shared readers. It bounds the disk space of pruned snapshots that peers keep reading.
const MAX_SHARED_READER_COUNT: usize = 4;

/// Each reader with the time of its last use.
type SharedReaders = BTreeMap<Height, (Arc<SnapshotReader>, Instant)>;

/// A directory of snapshots. Clones share its lock. Methods fail only on I/O errors and damaged files.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    directory: PathBuf,
    writer_count: Arc<AtomicU64>,
    shared_readers: Arc<Mutex<SharedReaders>>,
    _lock: Arc<FileLock>,
}

impl SnapshotStore {
    /// Opens or creates the store in `directory`, and removes unpublished snapshots. Pruned ones count as read just now.
    pub fn open(directory: &Path) -> Result<Self> {
        let store = Self {
            directory: directory.into(),
            writer_count: Arc::default(),
            shared_readers: Arc::default(),
            _lock: Arc::new(lock_directory(directory)?),
        };
        for height in store.list_file_heights(PRUNED_EXTENSION)? {
            // The next prune removes an unreadable one.
            let reader = SnapshotReader::open(&store.get_pruned_path(height)).ok();
            store.shared_readers.lock().extend(reader.map(|reader| (height, (Arc::new(reader), Instant::now()))));
        }
        Ok(store)
    }

    /// Returns the path of the snapshot of `height`.
    pub fn get_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, EXTENSION)
    }

    /// Returns the heights of the published snapshots in ascending order.
    pub fn list_heights(&self) -> Result<Vec<Height>> {
        self.list_file_heights(EXTENSION)
    }

    fn get_pruned_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, PRUNED_EXTENSION)
    }

    /// As [`Self::list_heights`], with the pruned snapshots that peers are still reading.
    pub fn list_served_heights(&self) -> Result<Vec<Height>> {
        let mut heights = BTreeSet::from_iter(self.list_heights()?);
        heights.extend(self.shared_readers.lock().keys());
        Ok(heights.into_iter().collect())
    }

    /// Starts a snapshot for `height`. Each writer has a file of its own, so writers of one height do not interfere.
    ///
    /// It shares unchanged chunks with the last snapshot but one, so that no damage affects two consecutive snapshots.
    pub fn create_writer(&self, height: Height) -> Result<SnapshotWriter> {
        let open_source = |source: &Height| {
            let (path, base_path) = (self.get_path(*source), self.get_path(*source).with_extension(BASE_EXTENSION));
            open_base(if base_path.exists() { &base_path } else { &path }).ok().flatten()
        };
        let base = self.list_heights_up_to(height)?.iter().nth_back(1).and_then(open_source);
        self.create_file(self.get_path(height), base)
    }

    fn create_file(&self, path: PathBuf, base: Option<Arc<SnapshotReader>>) -> Result<SnapshotWriter> {
        let writer_number = self.writer_count.fetch_add(1, Ordering::Relaxed);
        SnapshotWriter::create(&path.with_added_extension(writer_number.to_string()), path, base)
    }

    fn get_delta_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, DELTA_EXTENSION)
    }

    /// Starts the delta that ends at `height`.
    pub fn create_delta_writer(&self, height: Height) -> Result<SnapshotWriter> {
        self.create_file(self.get_delta_path(height), None)
    }

    /// Returns the heights at which the published deltas end, in ascending order.
    pub fn list_delta_heights(&self) -> Result<Vec<Height>> {
        self.list_file_heights(DELTA_EXTENSION)
    }

    /// Opens the delta that ends at `height`, or returns `None` if it does not exist.
    pub fn open_delta(&self, height: Height) -> Result<Option<SnapshotReader>> {
        ignore_not_found(SnapshotReader::open_alone(&self.get_delta_path(height)))
    }

    /// Removes the delta that ends at `height`, if it exists.
    pub fn remove_delta(&self, height: Height) -> Result<()> {
        self.remove_files(DELTA_EXTENSION, |other| *other == height)
    }

    fn list_file_heights(&self, extension: &str) -> Result<Vec<Height>> {
        Ok(list_file_numbers(&self.directory, extension)?.into_iter().map(Height).collect())
    }

    fn get_download_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, DOWNLOAD_EXTENSION)
    }

    /// Returns the heights of the unfinished downloads in ascending order.
    pub fn list_download_heights(&self) -> Result<Vec<Height>> {
        self.list_file_heights(DOWNLOAD_EXTENSION)
    }

    /// Creates or resumes the download for `height`, and removes every other. Its chunks outlast the writer and the process.
    /// The caller must hold no other writer of a download.
    pub fn open_download(&self, height: Height) -> Result<SnapshotWriter> {
        self.remove_files(DOWNLOAD_EXTENSION, |other| *other != height)?;
        SnapshotWriter::resume(&self.get_download_path(height), self.get_path(height))
    }

    fn remove_files(&self, extension: &str, is_selected: impl Fn(&Height) -> bool) -> Result<()> {
        let heights = self.list_file_heights(extension)?.into_iter().filter(is_selected);
        let mut paths = heights.map(|height| get_numbered_path(&self.directory, height.0, extension));
        paths.try_for_each(|path| ignore_not_found(remove_file(&path)).map(drop))
    }

    /// Turns the damaged snapshot of `height` into a download, so that peers supply only its damaged chunks.
    pub fn convert_to_download(&self, height: Height) -> Result<()> {
        let path = self.get_path(height);
        std::fs::rename(&path, self.get_download_path(height)).add_context("rename", &path)?;
        self.shared_readers.lock().remove(&height);
        sync_parent(&path)
    }

    /// Returns the size of the snapshot of `height`, if it is served and consists of chunks.
    pub fn read_served_size(&self, height: Height) -> Result<Option<u64>> {
        if let Some((reader, _)) = self.shared_readers.lock().get(&height) {
            return Ok(reader.open_stream().is_none().then(|| reader.get_size()));
        }
        let read_size = |file: RecordReader| Ok(file.get_length() + read_footer(&file)?.omitted_size);
        match ignore_not_found(RecordReader::open(&self.get_path(height), FORMAT).and_then(read_size)) {
            Err(StorageError::UnsupportedVersion { .. } | StorageError::Corrupt { .. }) => Ok(None),
            result => result,
        }
    }

    /// As [`Self::open_reader`], but a pruned snapshot stays available while it is in use, also across a restart, so that a
    /// slow peer can finish its download.
    pub fn open_shared_reader(&self, height: Height) -> Result<Option<Arc<SnapshotReader>>> {
        let shared_reader = self.shared_readers.lock().get(&height).map(|(reader, _)| reader.clone());
        let reader = if shared_reader.is_some() { shared_reader } else { self.open_reader(height)?.map(Arc::new) };
        let mut readers = self.shared_readers.lock();
        readers.extend(reader.clone().map(|reader| (height, (reader, Instant::now()))));
        let oldest_height = readers.iter().min_by_key(|(_, (_, used_time))| *used_time).map(|(height, _)| *height);
        if let Some(height) = oldest_height.filter(|_| readers.len() > MAX_SHARED_READER_COUNT) {
            readers.remove(&height);
        }
        Ok(reader)
    }

    /// Opens the snapshot of `height`, or returns `None` if it does not exist. The reader outlives a removal.
    pub fn open_reader(&self, height: Height) -> Result<Option<SnapshotReader>> {
        ignore_not_found(SnapshotReader::open(&self.get_path(height)))
    }

    /// Removes the snapshot of `height`, if it exists.
    pub fn remove(&self, height: Height) -> Result<()> {
        ignore_not_found(remove_file(&self.get_path(height))).map(drop)
    }

    fn list_heights_up_to(&self, max_height: Height) -> Result<Vec<Height>> {
        Ok(self.list_heights()?.into_iter().filter(|height| *height <= max_height).collect())
    }

    /// Removes all but the `retained_count` highest of the snapshots up to `max_height`. A higher snapshot stays, and
    /// replaces no other, because the node may lack its block. Downloads and deltas up to `max_height` are removed too.
    pub fn prune(&self, retained_count: usize, max_height: Height) -> Result<()> {
        self.remove_all(self.list_heights_up_to(max_height)?.into_iter().rev().skip(retained_count), max_height)
    }

    /// As [`Self::prune`], but also keeps the oldest snapshot in each power of two of the distance from the highest. A
    /// node that needs the blocks of some period then finds a snapshot that is at most a few times as old.
    pub fn thin(&self, retained_count: usize, max_height: Height) -> Result<()> {
        let (heights, mut distance_classes) = (self.list_heights_up_to(max_height)?, BTreeSet::new());
        let (old_heights, newest_height) = (&heights[..heights.len().saturating_sub(retained_count)], heights.last());
        let get_class = |height: &Height| newest_height.and_then(|newest| (newest.0 - height.0).checked_ilog2());
        self.remove_all(
            old_heights.iter().copied().filter(|height| !distance_classes.insert(get_class(height))),
            max_height,
        )
    }

    fn remove_all(&self, heights: impl Iterator<Item = Height>, max_height: Height) -> Result<()> {
        self.remove_files(DOWNLOAD_EXTENSION, |height| *height <= max_height)?;
        self.shared_readers.lock().retain(|_, (_, used_time)| used_time.elapsed() < SHARED_READER_TIMEOUT);
        let is_shared = |height: &Height| self.shared_readers.lock().contains_key(height);
        for height in heights {
            let path = self.get_path(height);
            if is_shared(&height) {
                ignore_not_found(std::fs::rename(&path, self.get_pruned_path(height)).add_context("rename", &path))?;
                sync_parent(&path)?;
            } else {
                self.remove(height)?;
            }
        }
        self.remove_files(PRUNED_EXTENSION, |height| !is_shared(height))?;
        self.remove_files(DELTA_EXTENSION, |height| *height <= max_height)?;
        let is_obsolete = |height: &Height| !self.get_path(*height).exists() && !is_shared(height);
        self.remove_files(BASE_EXTENSION, |height| *height <= max_height && is_obsolete(height))
    }
}
