//! Reads format 1, in which the records hold the ledger's snapshot stream. The node's next snapshots replace such a file.

use std::io::{self, Cursor, Read};
use std::path::Path;

use super::file::FORMAT;
use crate::error::Result;
use crate::{FIRST_RECORD_OFFSET, FileFormat, RecordReader, StorageError};

/// Opens the file at `path` if `error`, the result of opening it in the current format, shows format 1.
pub(super) fn open_stream_file(path: &Path, error: StorageError) -> Result<RecordReader> {
    match error {
        StorageError::UnsupportedVersion { found: 1, .. } => {
            RecordReader::open(path, FileFormat { version: 1, ..FORMAT })
        }
        error => Err(error),
    }
}

/// The stream in a snapshot of format 1.
#[derive(Debug)]
pub struct StreamReader {
    file: RecordReader,
    payload: Cursor<Vec<u8>>,
    next_offset: u64,
    failure: Option<StorageError>,
}

impl StreamReader {
    pub(super) fn new(file: RecordReader) -> Self {
        Self { file, payload: Cursor::default(), next_offset: FIRST_RECORD_OFFSET, failure: None }
    }

    /// Returns why a read has failed, if one has. A decoder cannot tell that from a malformed stream.
    pub fn take_failure(&mut self) -> Option<StorageError> {
        self.failure.take()
    }
}

impl Read for StreamReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.payload.position() == self.payload.get_ref().len() as u64 && self.next_offset < self.file.get_length() {
            let record = self.file.read(self.next_offset);
            let record = record.map_err(|error| io::Error::other(self.failure.insert(error).to_string()))?;
            (self.next_offset, self.payload) = (record.get_end_offset(), Cursor::new(record.payload));
        }
        self.payload.read(buffer)
    }
}
