//! Append-only files of checksummed records.
//!
//! The file header holds `synced_length`, which is overwritten after each fsync and is therefore a lower bound of the
//! durable length. An invalid record below it is corruption. An invalid record at or above it is an incomplete write:
//! opening truncates the file there. It reads nothing below `synced_length`, and writes everything above it again.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;

use crate::direct_writer::DirectWriter;
use crate::directory::{get_temporary_path, publish_file, sync_parent};
use crate::error::{FailureLatch, IoContext, Result, ignore_not_found};
use crate::format::FORMAT_PREFIX_SIZE;
use crate::{FileFormat, StorageError};

/// Offset of the first record: the size of the format prefix, `synced_length` and its checksum.
pub const FIRST_RECORD_OFFSET: u64 = FORMAT_PREFIX_SIZE as u64 + 12;
/// Bytes that a record occupies in addition to its payload: length, kind and checksum.
pub const RECORD_HEADER_SIZE: u64 = 9;
/// Maximum size of a record's payload.
pub const MAX_RECORD_SIZE: usize = 64 << 20;
/// Size of one sync from which [`RecordFile::sync_and_release`] releases its pages.
const MIN_RELEASED_SIZE: u64 = 4 << 20;

/// A record whose checksum is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Position in the file.
    pub offset: u64,
    /// A tag whose meaning the file's format defines.
    pub kind: u8,
    /// The content.
    pub payload: Vec<u8>,
}

impl Record {
    /// Returns the offset of the following record.
    pub fn get_end_offset(&self) -> u64 {
        self.offset + RECORD_HEADER_SIZE + self.payload.len() as u64
    }

    /// Returns `None` unless `bytes`, from `start_index` on, are exactly one valid record for `offset`.
    pub(crate) fn from_bytes(offset: u64, mut bytes: Vec<u8>, start_index: usize) -> Option<Self> {
        let header = *bytes[start_index..].first_chunk::<{ RECORD_HEADER_SIZE as usize }>()?;
        bytes.drain(..start_index + header.len());
        (header == encode_record_header(offset, header[4], &bytes)).then_some(Self {
            offset,
            kind: header[4],
            payload: bytes,
        })
    }
}

/// The checksum covers `offset`, so a record is valid only at its own position.
fn encode_record_header(offset: u64, kind: u8, payload: &[u8]) -> [u8; RECORD_HEADER_SIZE as usize] {
    let mut header = [kind; RECORD_HEADER_SIZE as usize];
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    [&offset.to_le_bytes(), &header[..5], payload].into_iter().for_each(|part| hasher.update(part));
    header[5..].copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}

fn encode_synced_length(synced_length: u64) -> Vec<u8> {
    let bytes = synced_length.to_le_bytes();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

#[derive(Debug)]
struct SharedFile {
    file: File,
    path: PathBuf,
    /// End of the last complete record.
    length: AtomicU64,
}

/// Reads a [`RecordFile`] concurrently with its writer. It sees a record once the append has returned.
#[derive(Clone, Debug)]
pub struct RecordReader(Arc<SharedFile>);

impl RecordReader {
    /// Opens the synced records of the file at `path` without modifying it.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the file is missing, has another format or is shorter than its synced length.
    pub fn open(path: &Path, format: FileFormat) -> Result<Self> {
        Self::from_file(File::open(path).add_context("open", path)?, path, format)
    }

    /// As [`Self::open`], but includes the records above `synced_length`, which can be incomplete.
    pub(crate) fn open_with_unsynced(path: &Path, format: FileFormat) -> Result<Self> {
        let reader = Self::open(path, format)?;
        reader.set_length(reader.read_file_size()?);
        Ok(reader)
    }

    fn from_file(file: File, path: &Path, format: FileFormat) -> Result<Self> {
        let reader = Self(Arc::new(SharedFile { file, path: path.into(), length: AtomicU64::new(0) }));
        let mut header = [0; FIRST_RECORD_OFFSET as usize];
        reader.read_exact(&mut header, 0)?;
        format.read_version(path, &header, 0)?;
        let field = &header[FORMAT_PREFIX_SIZE..];
        let synced_length = u64::from_le_bytes(*field.first_chunk().expect("field has 12 bytes"));
        if field != encode_synced_length(synced_length) {
            return Err(StorageError::new_corrupt(path, 0, "file header checksum mismatch"));
        }
        let file_size = reader.read_file_size()?;
        if file_size < synced_length {
            let reason = format!("file ends before synced_length {synced_length}");
            return Err(StorageError::new_corrupt(path, file_size, reason));
        }
        reader.set_length(synced_length);
        Ok(reader)
    }

    /// Returns the offset at which the records end.
    pub fn get_length(&self) -> u64 {
        self.0.length.load(Ordering::Acquire)
    }

    fn set_length(&self, length: u64) {
        self.0.length.store(length, Ordering::Release);
    }

    /// Returns the file's path.
    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    fn read_file_size(&self) -> Result<u64> {
        Ok(self.0.file.metadata().add_context("inspect", &self.0.path)?.len())
    }

    fn read_exact(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        match self.0.file.read_exact_at(buffer, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(StorageError::new_corrupt(&self.0.path, offset, "unexpected end of file"))
            }
            result => result.add_context("read", &self.0.path),
        }
    }

    /// Starts to load `range` into the page cache, without waiting for the disk. It has no effect except on Linux.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "there is no portable system call"))]
    pub fn prefetch_range(&self, range: Range<u64>) {
        let length = std::num::NonZeroU64::new(range.end - range.start);
        // It is only advice, and the read reports any failure.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.0.file, range.start, length, rustix::fs::Advice::WillNeed);
    }

    /// Reads the record at `offset`.
    ///
    /// # Errors
    /// Returns [`StorageError::Corrupt`] if no valid record starts there.
    pub fn read(&self, offset: u64) -> Result<Record> {
        let mut header = [0; RECORD_HEADER_SIZE as usize];
        self.read_exact(&mut header, offset)?;
        let size = u32::from_le_bytes(*header.first_chunk().expect("header has 9 bytes")) as usize;
        if size > MAX_RECORD_SIZE || offset + RECORD_HEADER_SIZE + size as u64 > self.get_length() {
            return Err(StorageError::new_corrupt(&self.0.path, offset, format!("record size {size} is out of range")));
        }
        let mut record = Record { offset, kind: header[4], payload: vec![0; size] };
        self.read_exact(&mut record.payload, offset + RECORD_HEADER_SIZE)?;
        if header != encode_record_header(offset, record.kind, &record.payload) {
            return Err(StorageError::new_corrupt(&self.0.path, offset, "checksum mismatch"));
        }
        Ok(record)
    }

    /// Decodes the Borsh payload of `record`, which was read from this file.
    ///
    /// # Errors
    /// Returns [`StorageError::Corrupt`] if the payload is not a `T`.
    pub fn decode<T: BorshDeserialize>(&self, record: &Record) -> Result<T> {
        borsh::from_slice(&record.payload)
            .map_err(|cause| StorageError::new_corrupt(&self.0.path, record.offset, cause))
    }

    /// Reads and decodes the record at `offset`.
    ///
    /// # Errors
    /// As [`RecordReader::read`] and [`RecordReader::decode`].
    pub fn read_value<T: BorshDeserialize>(&self, offset: u64) -> Result<T> {
        self.decode(&self.read(offset)?)
    }

    /// Iterates over the records from `start_offset` to the current end. The iteration stops after an error.
    pub fn iterate_records(&self, start_offset: u64) -> impl Iterator<Item = Result<Record>> + '_ {
        let (mut offset, length) = (start_offset, self.get_length());
        std::iter::from_fn(move || {
            let record = (offset < length).then(|| self.read(offset))?;
            offset = record.as_ref().map_or(length, Record::get_end_offset);
            Some(record)
        })
    }
}

/// The writer of an append-only file of checksummed records. The caller must exclude other writers.
///
/// After a crash, the file holds a prefix of the appended records that includes all synced ones. After a failed write
/// or fsync, every write returns [`StorageError::WriterFailed`].
#[derive(Debug)]
pub struct RecordFile {
    reader: RecordReader,
    synced_length: u64,
    direct_writer: Option<DirectWriter>,
    failure: FailureLatch,
}

impl RecordFile {
    /// Opens the file at `path`, or creates it in an existing directory. All remaining records are durable on return.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the file has another format or is shorter than its synced length.
    pub fn open(path: &Path, format: FileFormat) -> Result<Self> {
        let opened = File::options().read(true).write(true).open(path).add_context("open", path);
        let Some(file) = ignore_not_found(opened)? else {
            let mut record_file = Self::create_unpublished(path, format)?;
            record_file.publish()?;
            return Ok(record_file);
        };
        let reader = RecordReader::from_file(file, path, format)?;
        let synced_length = reader.get_length();
        reader.set_length(reader.read_file_size()?);
        // After a failed fsync, only the page cache holds these bytes, and it may drop them. So they are written again,
        // and only then verified.
        tilbury_files::rewrite_range(&reader.0.file, synced_length..reader.get_length())
            .add_context("rewrite", path)?;
        let mut valid_length = synced_length;
        for record in reader.iterate_records(synced_length) {
            match record {
                Ok(record) => valid_length = record.get_end_offset(),
                Err(StorageError::Corrupt { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        let mut record_file = Self { reader, synced_length, direct_writer: None, failure: FailureLatch::default() };
        record_file.truncate(valid_length)?;
        // The previous process may have ended between renaming the file and syncing the directory.
        sync_parent(path)?;
        Ok(record_file)
    }

    /// Creates an empty file that appears at `path` only when [`RecordFile::publish`] is called.
    pub fn create_unpublished(path: &Path, format: FileFormat) -> Result<Self> {
        let temporary_path = get_temporary_path(path);
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&temporary_path);
        let mut file = file.add_context("create", &temporary_path)?;
        let header = [format.to_prefix(), encode_synced_length(FIRST_RECORD_OFFSET)].concat();
        file.write_all(&header).add_context("write", &temporary_path)?;
        let shared = SharedFile { file, path: path.into(), length: FIRST_RECORD_OFFSET.into() };
        let reader = RecordReader(Arc::new(shared));
        Ok(Self { reader, synced_length: FIRST_RECORD_OFFSET, direct_writer: None, failure: FailureLatch::default() })
    }

    /// Moves an unpublished file, with all of its records, to its path atomically and durably.
    pub fn publish(&mut self) -> Result<()> {
        self.write_synced_length(self.reader.get_length())?;
        self.failure.record_result(publish_file(&self.reader.0.file, &self.reader.0.path))
    }

    /// Lets large appends bypass the page cache, if the file system allows it. The file must be published.
    pub(crate) fn enable_direct_writes(&mut self) {
        self.direct_writer = DirectWriter::open(self.reader.get_path());
    }

    /// Returns a reader, which can be cloned.
    pub fn get_reader(&self) -> &RecordReader {
        &self.reader
    }

    /// Returns [`StorageError::WriterFailed`] after a failed write.
    pub(crate) fn check_writable(&self) -> Result<()> {
        self.failure.check_unset(self.reader.get_path())
    }

    fn modify_file(&mut self, operation: &'static str, modify: impl FnOnce(&File) -> io::Result<()>) -> Result<()> {
        let SharedFile { file, path, .. } = &*self.reader.0;
        self.failure.check_unset(path)?;
        self.failure.record_result(modify(file).add_context(operation, path))
    }

    fn write_synced_length(&mut self, synced_length: u64) -> Result<()> {
        let field = encode_synced_length(synced_length);
        self.modify_file("write", |file| file.write_all_at(&field, FORMAT_PREFIX_SIZE as u64))?;
        self.synced_length = synced_length;
        Ok(())
    }

    /// Appends a record without syncing it, and returns its offset.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `payload` exceeds [`MAX_RECORD_SIZE`] or the write fails.
    pub fn append(&mut self, kind: u8, payload: &[u8]) -> Result<u64> {
        Ok(self.append_all(kind, &[payload])?[0])
    }

    /// Appends one record per payload with vectored writes, and returns their offsets.
    ///
    /// # Errors
    /// As [`RecordFile::append`].
    pub fn append_all(&mut self, kind: u8, payloads: &[&[u8]]) -> Result<Vec<u64>> {
        let start_offset = self.reader.get_length();
        let (mut end_offset, mut offsets, mut headers) = (start_offset, Vec::new(), Vec::new());
        for payload in payloads {
            if payload.len() > MAX_RECORD_SIZE {
                let reason = format!("record size {} exceeds the limit of {MAX_RECORD_SIZE}", payload.len());
                return Err(StorageError::InvalidAppend(reason));
            }
            offsets.push(end_offset);
            headers.push(encode_record_header(end_offset, kind, payload));
            end_offset += RECORD_HEADER_SIZE + payload.len() as u64;
        }
        let parts = headers.iter().zip(payloads).flat_map(|(header, payload)| [&header[..], payload]);
        let mut direct_writer = self.direct_writer.take();
        let is_large = end_offset - start_offset >= DirectWriter::MIN_WRITE_SIZE;
        self.modify_file("write", |file| match direct_writer.as_mut().filter(|_| is_large) {
            Some(writer) => writer.write_parts(file, start_offset, parts),
            None => write_all_vectored(file, start_offset, &mut Vec::from_iter(parts.map(IoSlice::new))),
        })?;
        self.direct_writer = direct_writer;
        self.reader.set_length(end_offset);
        Ok(offsets)
    }

    /// Makes all records durable.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the fsync fails.
    pub fn sync(&mut self) -> Result<()> {
        let length = self.reader.get_length();
        if length == self.synced_length {
            return self.check_writable();
        }
        self.modify_file("fsync", File::sync_data)?;
        self.write_synced_length(length)
    }

    /// Returns whether all records are durable.
    pub(crate) fn is_synced(&self) -> bool {
        self.reader.get_length() == self.synced_length && self.check_writable().is_ok()
    }

    /// Starts a sync whose fsync needs no access to this writer. No other sync may run until [`Self::finish_sync`].
    pub(crate) fn start_sync(&self) -> Result<PendingSync> {
        self.check_writable()?;
        Ok(PendingSync { reader: self.reader.clone(), length: self.reader.get_length() })
    }

    /// Records the `result` of [`PendingSync::run_fsync`].
    pub(crate) fn finish_sync(&mut self, result: Result<u64>) -> Result<()> {
        let length = self.failure.record_result(result)?;
        self.write_synced_length(length)
    }

    /// As [`RecordFile::sync`], and then drops the synced records from the page cache if they are many.
    ///
    /// The next write reuses those pages. Otherwise a file that is rarely read takes ever new ones, which displace useful
    /// data and which a hypervisor must map first.
    pub(crate) fn sync_and_release(&mut self) -> Result<()> {
        let start_offset = self.synced_length;
        self.sync()?;
        if self.synced_length - start_offset >= MIN_RELEASED_SIZE {
            release_cached_pages(&self.reader.0.file, start_offset..self.synced_length);
        }
        Ok(())
    }

    /// Makes the `synced_length` that the last [`RecordFile::sync`] wrote durable.
    pub fn sync_header(&mut self) -> Result<()> {
        self.modify_file("fsync", File::sync_data)
    }

    /// Durably removes the records from `offset`, which must be a record's offset or the file's length.
    ///
    /// # Errors
    /// Returns [`StorageError`] if a write or an fsync fails.
    pub fn truncate(&mut self, offset: u64) -> Result<()> {
        assert!((FIRST_RECORD_OFFSET..=self.reader.get_length()).contains(&offset), "offset {offset} is out of range");
        if offset < self.synced_length {
            self.write_synced_length(offset)?;
            self.modify_file("fsync", File::sync_data)?;
        }
        self.reader.set_length(offset);
        self.modify_file("truncate", |file| file.set_len(offset))?;
        self.modify_file("fsync", File::sync_data)?;
        self.write_synced_length(offset)
    }
}

/// The records that a [`RecordFile`] had at [`RecordFile::start_sync`].
pub(crate) struct PendingSync {
    reader: RecordReader,
    length: u64,
}

impl PendingSync {
    /// Returns the length that is durable.
    pub(crate) fn run_fsync(self) -> Result<u64> {
        self.reader.0.file.sync_data().add_context("fsync", self.reader.get_path()).map(|()| self.length)
    }
}

#[cfg(target_os = "linux")]
fn release_cached_pages(file: &File, range: Range<u64>) {
    let length = std::num::NonZeroU64::new(range.end - range.start);
    // It is only advice, and the data is durable either way.
    let _ = rustix::fs::fadvise(file, range.start, length, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn release_cached_pages(_: &File, _: Range<u64>) {}

fn write_all_vectored(mut file: &File, offset: u64, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    while !slices.is_empty() {
        match file.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(size) => IoSlice::advance_slices(&mut slices, size),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_failed_after_failed_fsync() {
        let directory = tempfile::tempdir().unwrap();
        let format = FileFormat { magic: *b"TESTFILE", version: 1 };
        let mut file = RecordFile::open(&directory.path().join("records"), format).unwrap();
        let result = file.modify_file("fsync", |_| Err(io::Error::other("injected failure")));
        assert!(matches!(result, Err(StorageError::Io { operation: "fsync", .. })));
        assert!(matches!(file.sync(), Err(StorageError::WriterFailed(_))));
        assert!(matches!(file.append(0, b"payload"), Err(StorageError::WriterFailed(_))));
    }
}
