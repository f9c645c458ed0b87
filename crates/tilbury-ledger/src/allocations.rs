//! The allocations file: the initial balances that the genesis document's `allocations_hash` covers.
//!
//! The file is a `u16` format version followed by the encoding of a `Vec<Allocation>`. Format 2 has a
//! [`CarriedState`] between the two.

use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Allocation, Amount, Domain, Hash, compute_allocations_hash, hash_value, to_version_2_allocations_hash,
    to_version_3_allocations_hash,
};

use crate::AccountControls;

const ALLOCATIONS_FORMAT_VERSION: u16 = 1;
const CARRIED_FORMAT_VERSION: u16 = 2;
const BUFFER_SIZE: usize = 1 << 16;

/// An allocations file cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AllocationsError {
    /// The file has another format version.
    #[error(
        "allocations file has format version {0}, expected {ALLOCATIONS_FORMAT_VERSION} or {CARRIED_FORMAT_VERSION}"
    )]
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

/// What a chain that starts from an exported state keeps besides balances.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedState {
    /// The account price of each asset.
    pub account_prices: Vec<Amount>,
    /// The signer sets and the freezes.
    pub controls: Vec<AccountControls>,
}

/// Returns the `allocations_hash` of a version 2 chain from that of its allocations alone.
pub(crate) fn compute_version_2_hash(allocations_hash: &Hash, carried: Option<&CarriedState>) -> Hash {
    match carried {
        Some(carried) => hash_value(Domain::Version2Allocations, &(allocations_hash, carried)),
        None => to_version_2_allocations_hash(allocations_hash),
    }
}

/// The content of an allocations file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InitialState {
    /// The initial balances.
    pub allocations: Vec<Allocation>,
    /// `None` unless the chain starts from an exported state.
    pub carried: Option<CarriedState>,
}

impl InitialState {
    /// Returns the `allocations_hash` of a chain that starts with this state and with protocol version 3.
    pub fn compute_hash(&self) -> Hash {
        let allocations_hash = compute_allocations_hash(&self.allocations);
        to_version_3_allocations_hash(&compute_version_2_hash(&allocations_hash, self.carried.as_ref()))
    }

    /// Reads a whole allocations file from `reader`, which need not be buffered.
    ///
    /// # Errors
    /// Returns [`AllocationsError`] if the file is malformed or unreadable.
    pub fn read_from(reader: impl Read) -> Result<Self, AllocationsError> {
        let mut reader = AllocationReader::new(reader)?;
        Ok(Self { carried: reader.carried.take(), allocations: reader.collect::<Result<_, _>>()? })
    }

    /// Writes the allocations file to `writer`, which need not be buffered.
    ///
    /// # Errors
    /// Returns the first error of `writer`.
    pub fn write_to(&self, writer: impl Write) -> io::Result<()> {
        match &self.carried {
            Some(carried) => write_value(&(CARRIED_FORMAT_VERSION, carried, &self.allocations), writer),
            None => write_allocations(&self.allocations, writer),
        }
    }
}

/// As [`InitialState::write_to`], without a carried state.
///
/// # Errors
/// Returns the first error of `writer`.
pub fn write_allocations(allocations: &[Allocation], writer: impl Write) -> io::Result<()> {
    write_value(&(ALLOCATIONS_FORMAT_VERSION, allocations), writer)
}

fn write_value(value: &impl BorshSerialize, writer: impl Write) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_SIZE, writer);
    value.serialize(&mut writer)?;
    writer.flush()
}

/// Iterates over an allocations file without holding it in memory. Iteration ends after the first error.
#[derive(Debug)]
pub struct AllocationReader<R> {
    reader: BufReader<R>,
    pub(crate) carried: Option<CarriedState>,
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
        let carried = match u16::deserialize_reader(&mut reader)? {
            ALLOCATIONS_FORMAT_VERSION => None,
            CARRIED_FORMAT_VERSION => Some(CarriedState::deserialize_reader(&mut reader)?),
            version => return Err(AllocationsError::FormatVersion(version)),
        };
        let allocation_count = u32::deserialize_reader(&mut reader)?;
        Ok(Self { reader, carried, allocation_count, remaining_count: Some(allocation_count) })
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
