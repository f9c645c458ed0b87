//! Ledger snapshots, one file per height, stored as checksummed chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_types::Height;

use crate::directory::{
    get_numbered_path, get_temporary_path, list_file_numbers, lock_directory, remove_file, sync_parent,
};
use crate::error::{IoContext, Result, ignore_not_found};
use crate::{FIRST_RECORD_OFFSET, FileFormat, FileLock, RECORD_HEADER_SIZE, RecordFile, RecordReader, StorageError};

/// Size of every chunk of a snapshot except the last.
pub const SNAPSHOT_CHUNK_SIZE: usize = 1 << 20;
/// Unsynced data delays the fsync of other files on the same file system, so the writer syncs at this interval.
const CHUNKS_PER_SYNC: u64 = 8;
const CHUNK_RECORD_SIZE: u64 = RECORD_HEADER_SIZE + SNAPSHOT_CHUNK_SIZE as u64;
const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSNAP", version: 1 };
const EXTENSION: &str = "snapshot";
/// Time without a read after which a prune closes a shared reader.
const SHARED_READER_TIMEOUT: Duration = Duration::from_secs(60);
/// Maximum number of shared readers. It bounds the disk space of removed snapshots that peers keep reading.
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
    /// Opens or creates the store in `directory`, and removes unpublished snapshots.
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            directory: directory.into(),
            writer_count: Arc::default(),
            shared_readers: Arc::default(),
            _lock: Arc::new(lock_directory(directory)?),
        })
    }

    /// Returns the path of the snapshot of `height`.
    pub fn get_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, EXTENSION)
    }

    /// Returns the heights of the published snapshots in ascending order.
    pub fn list_heights(&self) -> Result<Vec<Height>> {
        Ok(list_file_numbers(&self.directory, EXTENSION)?.into_iter().map(Height).collect())
    }

    /// Starts a snapshot for `height`. Each writer has a file of its own, so writers of one height do not interfere.
    pub fn create_writer(&self, height: Height) -> Result<SnapshotWriter> {
        let (path, writer_number) = (self.get_path(height), self.writer_count.fetch_add(1, Ordering::Relaxed));
        let private_path = get_temporary_path(&path.with_added_extension(writer_number.to_string()));
        let file = RecordFile::create_unpublished(&private_path, FORMAT)?;
        Ok(SnapshotWriter { file, path, chunk: Vec::with_capacity(SNAPSHOT_CHUNK_SIZE), chunk_count: 0 })
    }

    /// As [`Self::open_reader`], but a pruned snapshot stays available while it is in use, so that a slow peer can finish
    /// its download.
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
        let file = ignore_not_found(RecordReader::open(&self.get_path(height), FORMAT))?;
        Ok(file.map(|file| SnapshotReader { file, chunk: Cursor::default(), next_chunk_index: 0, failure: None }))
    }

    /// Removes the snapshot of `height`, if it exists.
    pub fn remove(&self, height: Height) -> Result<()> {
        ignore_not_found(remove_file(&self.get_path(height))).map(drop)
    }

    fn list_heights_up_to(&self, max_height: Height) -> Result<Vec<Height>> {
        Ok(self.list_heights()?.into_iter().filter(|height| *height <= max_height).collect())
    }

    /// Removes all but the `retained_count` highest of the snapshots up to `max_height`. A higher snapshot stays, and
    /// replaces no other, because the node may lack its block.
    pub fn prune(&self, retained_count: usize, max_height: Height) -> Result<()> {
        self.remove_all(self.list_heights_up_to(max_height)?.into_iter().rev().skip(retained_count))
    }

    /// As [`Self::prune`], but also keeps the oldest snapshot in each power of two of the distance from the highest. A
    /// node that needs the blocks of some period then finds a snapshot that is at most a few times as old.
    pub fn thin(&self, retained_count: usize, max_height: Height) -> Result<()> {
        let (heights, mut distance_classes) = (self.list_heights_up_to(max_height)?, BTreeSet::new());
        let (old_heights, newest_height) = (&heights[..heights.len().saturating_sub(retained_count)], heights.last());
        let get_class = |height: &Height| newest_height.and_then(|newest| (newest.0 - height.0).checked_ilog2());
        self.remove_all(old_heights.iter().copied().filter(|height| !distance_classes.insert(get_class(height))))
    }

    fn remove_all(&self, mut heights: impl Iterator<Item = Height>) -> Result<()> {
        self.shared_readers.lock().retain(|_, (_, used_time)| used_time.elapsed() < SHARED_READER_TIMEOUT);
        heights.try_for_each(|height| self.remove(height))
    }
}

/// Buffers and stores a snapshot's bytes. Dropping it without [`SnapshotWriter::publish`] discards them.
#[derive(Debug)]
pub struct SnapshotWriter {
    file: RecordFile,
    path: PathBuf,
    chunk: Vec<u8>,
    chunk_count: u64,
}

impl SnapshotWriter {
    fn append_chunk(&mut self) -> Result<()> {
        self.file.append(0, &self.chunk)?;
        self.chunk.clear();
        self.chunk_count += 1;
        if self.chunk_count.is_multiple_of(CHUNKS_PER_SYNC) { self.file.sync_and_release() } else { Ok(()) }
    }

    /// Returns the path at which the snapshot will be published.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Appends `bytes` to the snapshot.
    ///
    /// # Errors
    /// Returns [`crate::StorageError`] if this or an earlier write failed.
    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            if self.chunk.len() == SNAPSHOT_CHUNK_SIZE {
                self.append_chunk()?;
            }
            let (part, rest) = bytes.split_at(bytes.len().min(SNAPSHOT_CHUNK_SIZE - self.chunk.len()));
            self.chunk.extend_from_slice(part);
            bytes = rest;
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible atomically.
    ///
    /// # Errors
    /// Returns [`crate::StorageError`] if this or an earlier write failed.
    pub fn publish(mut self) -> Result<()> {
        self.append_chunk()?;
        self.file.publish()?;
        let private_path = self.file.get_reader().get_path();
        std::fs::rename(private_path, &self.path).add_context("rename", private_path)?;
        sync_parent(&self.path)
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_bytes(bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        // The file is absent after publishing. After any other failure, the next `SnapshotStore::open` removes it.
        let _ = std::fs::remove_file(get_temporary_path(self.file.get_reader().get_path()));
    }
}

/// Reads a published snapshot, as a buffered stream or by chunk.
#[derive(Debug)]
pub struct SnapshotReader {
    file: RecordReader,
    chunk: Cursor<Vec<u8>>,
    next_chunk_index: u64,
    failure: Option<StorageError>,
}

impl SnapshotReader {
    /// Returns why a read of the stream has failed, if one has. A decoder cannot tell that from a malformed stream.
    pub fn take_failure(&mut self) -> Option<StorageError> {
        self.failure.take()
    }

    /// Returns the number of chunks, which is at least one.
    pub fn get_chunk_count(&self) -> u64 {
        (self.file.get_length() - FIRST_RECORD_OFFSET).div_ceil(CHUNK_RECORD_SIZE)
    }

    /// Returns the snapshot's size in bytes.
    pub fn get_size(&self) -> u64 {
        self.file.get_length() - FIRST_RECORD_OFFSET - self.get_chunk_count() * RECORD_HEADER_SIZE
    }

    /// Returns chunk `index`, or `None` past the last chunk.
    ///
    /// # Errors
    /// Returns [`crate::StorageError`] if the chunk is unreadable.
    pub fn read_chunk(&self, index: u64) -> Result<Option<Vec<u8>>> {
        (index < self.get_chunk_count())
            .then(|| Ok(self.file.read(FIRST_RECORD_OFFSET + index * CHUNK_RECORD_SIZE)?.payload))
            .transpose()
    }
}

impl Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64
            && let Some(chunk) = (self.read_chunk(self.next_chunk_index))
                .map_err(|error| io::Error::other(self.failure.insert(error).to_string()))?
        {
            self.chunk = Cursor::new(chunk);
            self.next_chunk_index += 1;
        }
        self.chunk.read(buffer)
    }
}
