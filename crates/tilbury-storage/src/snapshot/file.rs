//! One snapshot or delta: its chunks in any order, then their index, then a footer.
//!
//! A snapshot can omit the chunks of its *base*: a hard link to an earlier snapshot's file that omits none.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_types::{Hash, encode};

use super::migrations::{self, StreamReader};
use crate::direct_reader::DirectReader;
use crate::directory::{get_temporary_path, remove_file, sync_parent};
use crate::error::{IoContext, Result, ignore_not_found};
use crate::{FIRST_RECORD_OFFSET, FileFormat, RECORD_HEADER_SIZE, Record, RecordFile, RecordReader, StorageError};

pub(super) const FORMAT: FileFormat = FileFormat { magic: *b"TLBYSNAP", version: 2 };
/// A chunk, followed by its ID.
const CHUNK_KIND: u8 = 0;
const INDEX_KIND: u8 = 1;
const FOOTER_KIND: u8 = 2;
const FOOTER_SIZE: u64 = RECORD_HEADER_SIZE + size_of::<Footer>() as u64;
/// What a chunk adds to a file besides its bytes: the record's header, its ID, and its entry of the index.
const CHUNK_OVERHEAD_SIZE: u64 = RECORD_HEADER_SIZE + size_of::<(Hash, Hash, u64)>() as u64;
/// A smaller chunk costs less to write than to read from the base.
const MIN_OMITTED_SIZE: usize = 4096;
pub(super) const BASE_EXTENSION: &str = "base";
/// Unsynced data delays the fsync of other files on the same file system, so the writer syncs after this many bytes.
const SYNC_INTERVAL_SIZE: usize = 8 << 20;

/// The offset of each chunk's record, by the chunk's ID.
type Index = BTreeMap<Hash, u64>;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Footer {
    index_offset: u64,
    /// The size that the omitted chunks would add to the file.
    pub(super) omitted_size: u64,
}

pub(super) fn read_footer(file: &RecordReader) -> Result<Footer> {
    file.read_value(file.get_length().saturating_sub(FOOTER_SIZE))
}

fn read_index(file: &RecordReader) -> Result<Index> {
    file.read_value(read_footer(file)?.index_offset)
}

/// Returns `None` if the file at `path` is missing or damaged, or has no chunks.
pub(super) fn open_base(path: &Path) -> Result<Option<Arc<SnapshotReader>>> {
    match ignore_not_found(SnapshotReader::open_alone(path)) {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => Ok(result?.filter(|base| base.index.is_some()).map(Arc::new)),
    }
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
    base: Option<Arc<SnapshotReader>>,
    /// The chunks that were appended, but that `base` has already.
    omitted_ids: Vec<Hash>,
    omitted_size: u64,
}

impl SnapshotWriter {
    fn new(file: RecordFile, published_path: PathBuf, index: Index, base: Option<Arc<SnapshotReader>>) -> Self {
        let index = Arc::new(index.into());
        Self { file, published_path, index, unsynced_size: 0, base, omitted_ids: Vec::new(), omitted_size: 0 }
    }

    /// `private_path` belongs to this writer alone. It omits the chunks of `base` if it needs half of that file.
    pub(super) fn create(
        private_path: &Path,
        published_path: PathBuf,
        base: Option<Arc<SnapshotReader>>,
    ) -> Result<Self> {
        Ok(Self::new(RecordFile::open(&get_temporary_path(private_path), FORMAT)?, published_path, Index::new(), base))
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
        // Only a download that was a snapshot has a base.
        let base = open_base(&published_path.with_extension(BASE_EXTENSION))?;
        let measure_base =
            |base: &Arc<SnapshotReader>| read_footer(file.get_reader()).map_or(base.get_size(), |it| it.omitted_size);
        let omitted_size = base.as_ref().map_or(0, measure_base);
        let mut writer = Self::new(file, published_path, index, base);
        writer.omitted_size = omitted_size;
        Ok(writer)
    }

    /// Returns a reader that also sees the chunks that are appended later.
    pub fn create_reader(&self) -> SnapshotReader {
        let (file, index) = (self.file.get_reader().clone(), Some(self.index.clone()));
        SnapshotReader { file, index, base: self.base.clone(), omitted_size: self.omitted_size }
    }

    /// Returns the IDs of the stored chunks, which may be damaged.
    pub fn list_chunk_ids(&self) -> Vec<Hash> {
        let indexes = [&self.index].into_iter().chain(self.base.iter().flat_map(|base| &base.index));
        indexes.flat_map(|index| Vec::from_iter(index.read().keys().copied())).collect()
    }

    /// Stores `bytes` as the chunk `id`, in place of any earlier one.
    ///
    /// # Errors
    /// Returns [`StorageError`] if this or an earlier write failed.
    pub fn append_chunk(&mut self, id: Hash, bytes: &[u8]) -> Result<()> {
        // Reading the chunk shows that the base is still intact.
        let base = self.base.as_ref().filter(|_| bytes.len() >= MIN_OMITTED_SIZE);
        if base.is_some_and(|base| base.read_chunk(&id).is_ok_and(|it| it.as_deref() == Some(bytes))) {
            self.omitted_ids.push(id);
            self.omitted_size += CHUNK_OVERHEAD_SIZE + bytes.len() as u64;
            return Ok(());
        }
        self.write_chunk(id, bytes)
    }

    fn write_chunk(&mut self, id: Hash, bytes: &[u8]) -> Result<()> {
        let offset = self.file.append(CHUNK_KIND, &[bytes, &id.0].concat())?;
        self.index.write().insert(id, offset);
        self.unsynced_size += bytes.len();
        if self.unsynced_size >= SYNC_INTERVAL_SIZE {
            self.unsynced_size = 0;
            self.file.sync_and_release()?;
        }
        Ok(())
    }

    /// Links `base`, or else copies the omitted chunks: if it is mostly obsolete, or the file system has no hard links.
    fn attach_base(&mut self, base: &SnapshotReader) -> Result<()> {
        let (base_path, link_path) = (base.file.get_path(), self.published_path.with_extension(BASE_EXTENSION));
        if base_path == link_path {
            return Ok(());
        }
        ignore_not_found(remove_file(&link_path))?;
        if 2 * self.omitted_size >= base.get_size() && std::fs::hard_link(base_path, &link_path).is_ok() {
            return sync_parent(&link_path);
        }
        self.omitted_size = 0;
        for id in std::mem::take(&mut self.omitted_ids) {
            self.write_chunk(id, &base.read_chunk(&id)?.expect("the base has each omitted chunk"))?;
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible atomically.
    ///
    /// # Errors
    /// Returns [`StorageError`] if this or an earlier write failed.
    pub fn publish(mut self) -> Result<()> {
        self.base.take().map_or(Ok(()), |base| self.attach_base(&base))?;
        let index_offset = self.file.append(INDEX_KIND, &encode(&*self.index.read()))?;
        self.file.append(FOOTER_KIND, &encode(&Footer { index_offset, omitted_size: self.omitted_size }))?;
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
    base: Option<Arc<Self>>,
    omitted_size: u64,
}

impl SnapshotReader {
    pub(super) fn open(path: &Path) -> Result<Self> {
        Ok(Self { base: open_base(&path.with_extension(BASE_EXTENSION))?, ..Self::open_alone(path)? })
    }

    /// Opens the file at `path` without a base.
    pub(super) fn open_alone(path: &Path) -> Result<Self> {
        match RecordReader::open(path, FORMAT) {
            Ok(file) => {
                let (index, omitted_size) =
                    (Some(Arc::new(read_index(&file)?.into())), read_footer(&file)?.omitted_size);
                Ok(Self { file, index, base: None, omitted_size })
            }
            Err(error) => {
                Ok(Self { file: migrations::open_stream_file(path, error)?, index: None, base: None, omitted_size: 0 })
            }
        }
    }

    /// Returns the size in bytes of a file with all chunks. It is the same on all nodes.
    pub fn get_size(&self) -> u64 {
        self.file.get_length() + self.omitted_size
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
        let Some(offset) = self.index.as_ref().and_then(|index| index.read().get(id).copied()) else {
            return self.base.as_ref().map_or(Ok(None), |base| base.read_chunk(id));
        };
        let mut bytes = self.file.read(offset)?.payload;
        bytes.truncate(bytes.len().saturating_sub(id.0.len()));
        Ok(Some(bytes))
    }
}

/// Reads each chunk of a published file about once, as a start does. A large file bypasses the page cache.
#[derive(Debug)]
pub struct BulkReader {
    reader: SnapshotReader,
    /// With the offsets of the chunks in ascending order. A record ends where the next one starts, so it takes one read.
    direct: Option<(DirectReader, Vec<u64>)>,
    base: Option<Box<Self>>,
}

impl BulkReader {
    /// Size from which a file is read directly. The chunks of a smaller one are too small for that.
    const MIN_DIRECT_SIZE: u64 = 16 << 20;

    /// Wraps `reader`.
    pub fn new(reader: SnapshotReader) -> Self {
        let index = reader.index.as_ref().filter(|_| reader.file.get_length() >= Self::MIN_DIRECT_SIZE);
        let direct = index.and_then(|index| {
            let mut offsets = Vec::from_iter(index.read().values().copied());
            offsets.sort_unstable();
            Some((DirectReader::open(reader.file.get_path())?, offsets))
        });
        Self { direct, base: reader.base.as_deref().cloned().map(Self::new).map(Box::new), reader }
    }

    /// Returns the wrapped reader.
    pub fn get_reader(&self) -> &SnapshotReader {
        &self.reader
    }

    fn read_directly(&self, id: &Hash) -> Option<Vec<u8>> {
        let Some(offset) = self.reader.index.as_ref()?.read().get(id).copied() else {
            return self.base.as_ref()?.read_directly(id);
        };
        let (file, offsets) = self.direct.as_ref()?;
        let end_offset = offsets.get(offsets.partition_point(|other| *other <= offset));
        let end_offset = *end_offset.filter(|end_offset| **end_offset - offset <= crate::MAX_RECORD_SIZE as u64)?;
        let (buffer, start_index) = file.read_range(offset..end_offset).ok()?;
        let mut bytes = Record::from_bytes(offset, buffer, start_index)?.payload;
        bytes.truncate(bytes.strip_suffix(&id.0)?.len());
        Some(bytes)
    }

    /// As [`SnapshotReader::read_chunk`], which repeats a failed direct read, and so names the error.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the chunk is unreadable.
    pub fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>> {
        self.read_directly(id).map_or_else(|| self.reader.read_chunk(id), |bytes| Ok(Some(bytes)))
    }
}
