//! Ledger snapshots, one file per height, stored as checksummed chunks.

use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tilbury_types::Height;

use crate::directory::{get_numbered_path, get_temporary_path, list_file_numbers, lock_directory, remove_file};
use crate::error::{Result, ignore_not_found};
use crate::{FIRST_RECORD_OFFSET, FileFormat, FileLock, RECORD_HEADER_SIZE, RecordFile, RecordReader};

/// Size of every chunk of a snapshot except the last.
pub const SNAPSHOT_CHUNK_SIZE: usize = 1 << 20;
/// Unsynced data delays the fsync of other files on the same file system, so the writer syncs at this interval.
const CHUNKS_PER_SYNC: u64 = 8;
const CHUNK_RECORD_SIZE: u64 = RECORD_HEADER_SIZE + SNAPSHOT_CHUNK_SIZE as u64;
const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSNAP", version: 1 };
const EXTENSION: &str = "snapshot";

/// A directory of snapshots. Clones share its lock. Methods fail only on I/O errors and damaged files.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    directory: PathBuf,
    _lock: Arc<FileLock>,
}

impl SnapshotStore {
    /// Opens or creates the store in `directory`, and removes unpublished snapshots.
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self { directory: directory.into(), _lock: Arc::new(lock_directory(directory)?) })
    }

    fn get_path(&self, height: Height) -> PathBuf {
        get_numbered_path(&self.directory, height.0, EXTENSION)
    }

    /// Returns the heights of the published snapshots in ascending order.
    pub fn list_heights(&self) -> Result<Vec<Height>> {
        Ok(list_file_numbers(&self.directory, EXTENSION)?.into_iter().map(Height).collect())
    }

    /// Starts a snapshot for `height`. At most one writer per height may exist.
    pub fn create_writer(&self, height: Height) -> Result<SnapshotWriter> {
        let file = RecordFile::create_unpublished(&self.get_path(height), FORMAT)?;
        Ok(SnapshotWriter { file, chunk: Vec::with_capacity(SNAPSHOT_CHUNK_SIZE), chunk_count: 0 })
    }

    /// Opens the snapshot of `height`, or returns `None` if it does not exist. The reader outlives a removal.
    pub fn open_reader(&self, height: Height) -> Result<Option<SnapshotReader>> {
        let file = ignore_not_found(RecordReader::open(&self.get_path(height), FORMAT))?;
        Ok(file.map(|file| SnapshotReader { file, chunk: Cursor::default(), next_chunk_index: 0 }))
    }

    /// Removes the snapshot of `height`, if it exists.
    pub fn remove(&self, height: Height) -> Result<()> {
        ignore_not_found(remove_file(&self.get_path(height))).map(drop)
    }

    /// Removes all but the `retained_count` highest snapshots.
    pub fn prune(&self, retained_count: usize) -> Result<()> {
        self.list_heights()?.into_iter().rev().skip(retained_count).try_for_each(|height| self.remove(height))
    }
}

/// Buffers and stores a snapshot's bytes. Dropping it without [`SnapshotWriter::publish`] discards them.
#[derive(Debug)]
pub struct SnapshotWriter {
    file: RecordFile,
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

    /// Makes the snapshot durable and visible atomically.
    ///
    /// # Errors
    /// Returns [`crate::StorageError`] if this or an earlier write failed.
    pub fn publish(mut self) -> Result<()> {
        self.append_chunk()?;
        self.file.publish()
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == SNAPSHOT_CHUNK_SIZE && !bytes.is_empty() {
            self.append_chunk().map_err(io::Error::other)?;
        }
        let size = bytes.len().min(SNAPSHOT_CHUNK_SIZE - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..size]);
        Ok(size)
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
}

impl SnapshotReader {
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
            && let Some(chunk) = self.read_chunk(self.next_chunk_index).map_err(io::Error::other)?
        {
            self.chunk = Cursor::new(chunk);
            self.next_chunk_index += 1;
        }
        self.chunk.read(buffer)
    }
}
