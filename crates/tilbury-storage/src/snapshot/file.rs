//! One snapshot: its chunks in any order, then their index, then the offset of that index.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_types::{Hash, encode};

use super::migrations::{self, StreamReader};
use crate::directory::{get_temporary_path, remove_file, sync_parent};
use crate::error::{IoContext, Result};
use crate::{FIRST_RECORD_OFFSET, FileFormat, RECORD_HEADER_SIZE, RecordFile, RecordReader, StorageError};

pub(super) const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSNAP", version: 2 };
/// A chunk, followed by its ID.
const CHUNK_KIND: u8 = 0;
const INDEX_KIND: u8 = 1;
const FOOTER_KIND: u8 = 2;
const FOOTER_SIZE: u64 = RECORD_HEADER_SIZE + size_of::<u64>() as u64;
/// Unsynced data delays the fsync of other files on the same file system, so the writer syncs after this many bytes.
const SYNC_INTERVAL_SIZE: usize = 8 << 20;

/// The offset of each chunk's record, by the chunk's ID.
type Index = BTreeMap<Hash, u64>;

fn read_index(file: &RecordReader) -> Result<Index> {
    let footer = file.read(file.get_length().saturating_sub(FOOTER_SIZE))?;
    file.read_value(file.decode(&footer)?)
}

/// Indexes the chunks before the first damaged record, and truncates `file` there.
fn rebuild_index(file: &mut RecordFile) -> Result<Index> {
    let (mut index, mut end_offset) = (Index::new(), FIRST_RECORD_OFFSET);
    for record in file.get_reader().iterate_records(FIRST_RECORD_OFFSET) {
        let record = match record {
            Err(StorageError::Corrupt { .. }) => break,
            result => result?,
        };
        let id = record.payload.last_chunk().filter(|_| record.kind == CHUNK_KIND);
        index.extend(id.map(|id| (Hash(*id), record.offset)));
        end_offset = record.get_end_offset();
    }
    file.truncate(end_offset).map(|()| index)
}

/// Stores the chunks of a snapshot. Dropping it without [`SnapshotWriter::publish`] discards them, unless it is a download.
#[derive(Debug)]
pub struct SnapshotWriter {
    file: RecordFile,
    published_path: PathBuf,
    index: Arc<RwLock<Index>>,
    unsynced_size: usize,
}

impl SnapshotWriter {
    /// `private_path` belongs to this writer alone.
    pub(super) fn create(private_path: &Path, published_path: PathBuf) -> Result<Self> {
        let file = RecordFile::open(&get_temporary_path(private_path), FORMAT)?;
        Ok(Self { file, published_path, index: Arc::default(), unsynced_size: 0 })
    }

    /// Opens or creates the download at `download_path`.
    pub(super) fn resume(download_path: &Path, published_path: PathBuf) -> Result<Self> {
        let mut file = match RecordFile::open(download_path, FORMAT) {
            Err(StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. }) => {
                remove_file(download_path)?;
                RecordFile::open(download_path, FORMAT)?
            }
            result => result?,
        };
        let index = match read_index(file.get_reader()) {
            Err(StorageError::Corrupt { .. }) => rebuild_index(&mut file)?,
            result => result?,
        };
        Ok(Self { file, published_path, index: Arc::new(index.into()), unsynced_size: 0 })
    }

    /// Returns a reader that also sees the chunks that are appended later.
    pub fn create_reader(&self) -> SnapshotReader {
        SnapshotReader { file: self.file.get_reader().clone(), index: Some(self.index.clone()) }
    }

    /// Returns the IDs of the stored chunks, which may be damaged.
    pub fn list_chunk_ids(&self) -> Vec<Hash> {
        self.index.read().keys().copied().collect()
    }

    /// Stores `bytes` as the chunk `id`, in place of any earlier one.
    ///
    /// # Errors
    /// Returns [`StorageError`] if this or an earlier write failed.
    pub fn append_chunk(&mut self, id: Hash, bytes: &[u8]) -> Result<()> {
        let offset = self.file.append(CHUNK_KIND, &[bytes, &id.0].concat())?;
        self.index.write().insert(id, offset);
        self.unsynced_size += bytes.len();
        if self.unsynced_size >= SYNC_INTERVAL_SIZE {
            self.unsynced_size = 0;
            self.file.sync_and_release()?;
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible atomically.
    ///
    /// # Errors
    /// Returns [`StorageError`] if this or an earlier write failed.
    pub fn publish(mut self) -> Result<()> {
        let index_offset = self.file.append(INDEX_KIND, &encode(&*self.index.read()))?;
        self.file.append(FOOTER_KIND, &encode(&index_offset))?;
        self.file.sync()?;
        self.file.sync_header()?;
        let private_path = self.file.get_reader().get_path();
        std::fs::rename(private_path, &self.published_path).add_context("rename", private_path)?;
        sync_parent(&self.published_path)
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        let path = self.file.get_reader().get_path();
        if path.extension().is_some_and(|extension| extension == tilbury_files::TEMPORARY_EXTENSION) {
            // The file is absent after publishing. After any other failure, the next `SnapshotStore::open` removes it.
            let _ = std::fs::remove_file(path);
        }
    }
}

/// Reads a snapshot from any number of threads.
#[derive(Clone, Debug)]
pub struct SnapshotReader {
    file: RecordReader,
    /// A file of format 1 has none.
    index: Option<Arc<RwLock<Index>>>,
}

impl SnapshotReader {
    pub(super) fn open(path: &Path) -> Result<Self> {
        match RecordReader::open(path, FORMAT) {
            Ok(file) => Ok(Self { index: Some(Arc::new(read_index(&file)?.into())), file }),
            Err(error) => Ok(Self { file: migrations::open_stream_file(path, error)?, index: None }),
        }
    }

    /// Returns the file's size in bytes.
    pub fn get_size(&self) -> u64 {
        self.file.get_length()
    }

    /// Returns the ledger's stream if the file has format 1, which has no chunks.
    pub fn open_stream(&self) -> Option<StreamReader> {
        self.index.is_none().then(|| StreamReader::new(self.file.clone()))
    }

    /// Returns the chunk `id`, or `None` if the snapshot lacks it.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the chunk is unreadable.
    pub fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>> {
        let Some(offset) = self.index.as_ref().and_then(|index| index.read().get(id).copied()) else { return Ok(None) };
        let mut bytes = self.file.read(offset)?.payload;
        bytes.truncate(bytes.len().saturating_sub(id.0.len()));
        Ok(Some(bytes))
    }
}
