//! The allocations file: the initial balances that the genesis document's `allocations_hash` covers.
//!
//! The file is a `u16` format version followed by the encoding of a `Vec<Allocation>`. Format 2 has a
//! [`CarriedState`] between the two, and format 3 also its [`CarriedKeyState`].

use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Allocation, Amount, Domain, Genesis, Hash, LATEST_PROTOCOL_VERSION, PROTOCOL_VERSION_1, PROTOCOL_VERSION_2,
    PROTOCOL_VERSION_3, PROTOCOL_VERSION_4, compute_allocations_hash, convert_allocations_hash, hash_value,
};

use crate::AccountControls;
use crate::allocations_format::{
    ALLOCATIONS_FORMAT_VERSION, AllocationsError, CARRIED_FORMAT_VERSION, KEYED_FORMAT_VERSION,
};
use crate::governance::KeyQuotas;
use crate::holdings::HoldingRecord;
use crate::state::key_table::CarriedKeys;

const BUFFER_SIZE: usize = 1 << 16;

/// What a chain that starts from an exported state keeps besides balances.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedState {
    /// The account price of each asset.
    pub account_prices: Vec<Amount>,
    /// The signer sets and the freezes.
    pub controls: Vec<AccountControls>,
    /// What protocol version 4 adds. Hashes and files of earlier versions lack it, so it is encoded separately.
    #[borsh(skip)]
    pub key_state: CarriedKeyState,
}

/// The key table and its quotas, which keep a payment from executing on both chains, and the holdings table.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedKeyState {
    pub(crate) quotas: KeyQuotas,
    pub(crate) keys: CarriedKeys,
    pub(crate) holdings: Vec<HoldingRecord>,
}

impl CarriedState {
    /// Returns `key_state`, unless it is empty.
    pub fn get_key_state(&self) -> Option<&CarriedKeyState> {
        Some(&self.key_state).filter(|state| **state != CarriedKeyState::default())
    }
}

/// Returns the lowest protocol version with which a chain can start from a state, and its `allocations_hash` then.
///
/// `allocations_hash` is that of the allocations alone.
fn compute_lowest_version_hash(allocations_hash: &Hash, carried: Option<&CarriedState>) -> (u16, Hash) {
    let Some(carried) = carried else {
        return (PROTOCOL_VERSION_1, *allocations_hash);
    };
    let version_2_hash = hash_value(Domain::Version2Allocations, &(allocations_hash, carried));
    let Some(key_state) = carried.get_key_state() else {
        return (PROTOCOL_VERSION_2, version_2_hash);
    };
    let version_3_hash = convert_allocations_hash(&version_2_hash, PROTOCOL_VERSION_2, PROTOCOL_VERSION_3);
    (PROTOCOL_VERSION_4, hash_value(Domain::Version4Allocations, &(version_3_hash, key_state)))
}

/// Returns the protocol version with which the chain of `genesis` starts, or `None` if that document commits to
/// another state. `allocations_hash` is a result of [`compute_allocations_hash`].
pub fn find_first_version(genesis: &Genesis, allocations_hash: &Hash, carried: Option<&CarriedState>) -> Option<u16> {
    let (lowest_version, hash) = compute_lowest_version_hash(allocations_hash, carried);
    (lowest_version..=LATEST_PROTOCOL_VERSION)
        .find(|version| convert_allocations_hash(&hash, lowest_version, *version) == genesis.allocations_hash)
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
    /// Returns the `allocations_hash` of a chain that starts with this state and with the latest protocol version.
    pub fn compute_hash(&self) -> Hash {
        let allocations_hash = compute_allocations_hash(&self.allocations);
        let (lowest_version, hash) = compute_lowest_version_hash(&allocations_hash, self.carried.as_ref());
        convert_allocations_hash(&hash, lowest_version, LATEST_PROTOCOL_VERSION)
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
            Some(carried) if carried.get_key_state().is_some() => {
                write_value(&(KEYED_FORMAT_VERSION, carried, &carried.key_state, &self.allocations), writer)
            }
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
            KEYED_FORMAT_VERSION => {
                let (carried, key_state) = BorshDeserialize::deserialize_reader(&mut reader)?;
                Some(CarriedState { key_state, ..carried })
            }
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
