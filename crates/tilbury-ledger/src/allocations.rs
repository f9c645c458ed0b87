//! The allocations file: the initial balances that the genesis document's `allocations_hash` covers.
//!
//! The file is a `u16` format version followed by the encoding of a `Vec<Allocation>`.

use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Allocation;

const ALLOCATIONS_FORMAT_VERSION: u16 = 1;
const BUFFER_SIZE: usize = 1 << 16;

/// An allocations file cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AllocationsError {
    /// The file has another format version.
    #[error("allocations file has format version {0}, expected {ALLOCATIONS_FORMAT_VERSION}")]
    FormatVersion(u16),
    /// Reading failed, or the file is truncated.
    #[error("allocations file is truncated or unreadable: {0}")]
    Read(String),
    /// The file continues after its last allocation.
    #[error("allocations file has bytes after its last allocation")]
    TrailingBytes,
}

impl From<io::Error> for AllocationsError {
    fn from(error: io::Error) -> Self {
        Self::Read(error.to_string())
    }
}

/// Writes the allocations file of `allocations` to `writer`, which need not be buffered.
///
/// # Errors
/// Returns the first error of `writer`.
pub fn write_allocations(allocations: &[Allocation], writer: impl Write) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_SIZE, writer);
    (ALLOCATIONS_FORMAT_VERSION, allocations).serialize(&mut writer)?;
    writer.flush()
}

/// Reads a whole allocations file from `reader`, which need not be buffered.
///
/// # Errors
/// Returns [`AllocationsError`] if the file is malformed or unreadable.
pub fn read_allocations(reader: impl Read) -> Result<Vec<Allocation>, AllocationsError> {
    AllocationReader::new(reader)?.collect()
}

/// Iterates over an allocations file without holding it in memory. Iteration ends after the first error.
#[derive(Debug)]
pub struct AllocationReader<R> {
    reader: BufReader<R>,
    allocation_count: u32,
    /// `None` once iteration has ended.
    remaining_count: Option<u32>,
}

impl<R: Read> AllocationReader<R> {
    /// Reads the file header from `reader`, which need not be buffered.
    ///
    /// # Errors
    /// Returns [`AllocationsError`] if the header is unreadable or has another format version.
    pub fn new(reader: R) -> Result<Self, AllocationsError> {
        let mut reader = BufReader::with_capacity(BUFFER_SIZE, reader);
        match u16::deserialize_reader(&mut reader)? {
            ALLOCATIONS_FORMAT_VERSION => {}
            version => return Err(AllocationsError::FormatVersion(version)),
        }
        let allocation_count = u32::deserialize_reader(&mut reader)?;
        Ok(Self { reader, allocation_count, remaining_count: Some(allocation_count) })
    }

    /// Returns the number of allocations that the file header declares.
    pub fn get_allocation_count(&self) -> u32 {
        self.allocation_count
    }

    fn read_next(&mut self, remaining_count: u32) -> Result<Option<Allocation>, AllocationsError> {
        if remaining_count == 0 {
            return match self.reader.read(&mut [0])? {
                0 => Ok(None),
                _ => Err(AllocationsError::TrailingBytes),
            };
        }
        let allocation = Allocation::deserialize_reader(&mut self.reader)?;
        self.remaining_count = Some(remaining_count - 1);
        Ok(Some(allocation))
    }
}

impl<R: Read> Iterator for AllocationReader<R> {
    type Item = Result<Allocation, AllocationsError>;

    fn next(&mut self) -> Option<Self::Item> {
        let remaining_count = self.remaining_count.take()?;
        self.read_next(remaining_count).transpose()
    }
}
