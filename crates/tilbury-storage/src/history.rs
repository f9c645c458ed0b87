//! All finalized headers and the history tree above them, contiguous from genesis.
//!
//! Record `h` holds the header at height `h`, its leaf, and the `trailing_ones(h)` inner nodes that the leaf completes.
//! Headers have a fixed size, so a record's offset is a function of its height and the file needs no index.

use std::path::Path;

use borsh::BorshDeserialize;
use tilbury_types::merkle::{build_path, hash_history_leaf, hash_node};
use tilbury_types::{AncestryProof, Hash, Header, Height, encode, encode_into};

use crate::directory::lock_directory;
use crate::error::Result;
use crate::{FIRST_RECORD_OFFSET, FileFormat, FileLock, RECORD_HEADER_SIZE, RecordFile, RecordReader, StorageError};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYHIST", version: 1 };
const HEADER_SIZE: u64 = 348;
const HASH_SIZE: u64 = 32;

fn get_record_offset(height: u64) -> u64 {
    let node_count = 2 * height - u64::from(height.count_ones());
    FIRST_RECORD_OFFSET + height * (RECORD_HEADER_SIZE + HEADER_SIZE) + node_count * HASH_SIZE
}

/// Reads a [`HistoryStore`] concurrently with its writer.
#[derive(Clone, Debug)]
pub struct HistoryReader(RecordReader);

impl HistoryReader {
    /// Returns the number of stored headers, which is the next height to append.
    pub fn get_header_count(&self) -> u64 {
        let length = self.0.get_length();
        // This estimate ignores the `count_ones` term of the offset, so it is low by a few records at most.
        let mut count = (length - FIRST_RECORD_OFFSET) / (RECORD_HEADER_SIZE + HEADER_SIZE + 2 * HASH_SIZE);
        while get_record_offset(count) < length {
            count += 1;
        }
        count
    }

    /// Decodes the value at byte `position` of the record of `height`.
    fn read_field<T: BorshDeserialize>(&self, height: u64, position: u64) -> Result<T> {
        let record = self.0.read(get_record_offset(height))?;
        T::deserialize(&mut record.payload.get(position as usize..).unwrap_or_default())
            .map_err(|cause| StorageError::new_corrupt(self.0.get_path(), record.offset, cause))
    }

    fn read_node(&self, level: u32, index: u64) -> Result<Hash> {
        self.read_field(((index + 1) << level) - 1, HEADER_SIZE + u64::from(level) * HASH_SIZE)
    }

    /// Returns the header at `height`, or `None` if it is not stored yet.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the record is unreadable.
    pub fn read_header(&self, height: Height) -> Result<Option<Header>> {
        (height.0 < self.get_header_count()).then(|| self.read_field(height.0, 0)).transpose()
    }

    /// Proves the header at `height` against the `history_root` of the header at `descendant_height`.
    ///
    /// Returns `None` unless `height < descendant_height <= get_header_count()`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if a record is unreadable.
    pub fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> Result<Option<AncestryProof>> {
        if height >= descendant_height || descendant_height.0 > self.get_header_count() {
            return Ok(None);
        }
        let path = build_path(height.0, descendant_height.0, |level, index| self.read_node(level, index))?;
        Ok(Some(AncestryProof { header: self.read_field(height.0, 0)?, path }))
    }
}

/// The writer of the history. A crash loses only headers that were appended after the last [`HistoryStore::sync`].
#[derive(Debug)]
pub struct HistoryStore {
    file: RecordFile,
    reader: HistoryReader,
    _lock: FileLock,
}

impl HistoryStore {
    /// Opens or creates the store in `directory`. The first header of a new store is the genesis header.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the directory is locked or the file is unreadable.
    pub fn open(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let file = RecordFile::open(&directory.join("headers.log"), FORMAT)?;
        Ok(Self { reader: HistoryReader(file.get_reader().clone()), file, _lock: lock })
    }

    /// Returns a reader, which can be cloned.
    pub fn get_reader(&self) -> &HistoryReader {
        &self.reader
    }

    /// Appends `header`, which the caller has verified as final. Repeating a stored header has no effect.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] above the next height, and [`StorageError::InvalidAppend`] if `header` differs
    /// from the stored one or is not a child of the last.
    pub fn append(&mut self, header: &Header) -> Result<()> {
        let (height, header_count) = (header.height.0, self.reader.get_header_count());
        if height > header_count {
            return Err(StorageError::Gap { item_name: "header", found: height, expected: header_count });
        }
        let extends_history = height == header_count;
        let is_consistent = if extends_history {
            height == 0 || self.reader.read_node(0, height - 1)? == hash_history_leaf(&header.parent_hash)
        } else {
            self.reader.read_field::<Header>(height, 0)? == *header
        };
        if !is_consistent {
            return Err(StorageError::InvalidAppend(format!("header {height} conflicts with the stored history")));
        }
        if extends_history {
            let mut payload = encode(header);
            assert_eq!(payload.len() as u64, HEADER_SIZE, "record offsets assume a fixed header size");
            let mut node = hash_history_leaf(&header.compute_hash());
            encode_into(&node, &mut payload);
            for level in 0..height.trailing_ones() {
                node = hash_node(&self.reader.read_node(level, (height >> level) - 1)?, &node);
                encode_into(&node, &mut payload);
            }
            self.file.append(0, &payload)?;
        }
        Ok(())
    }

    /// Makes all headers durable.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the fsync fails.
    pub fn sync(&mut self) -> Result<()> {
        self.file.sync()
    }
}
