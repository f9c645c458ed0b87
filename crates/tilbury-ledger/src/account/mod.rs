//! The in-memory form of an account.

mod encoded_record;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_parallel::prefetch_value;
use tilbury_types::state::{StateLeaf, compute_account_path};
use tilbury_types::{AccountRecord, Address, Amount, AssetId, Domain, Hash, Lane, encode, hash_value};

use self::encoded_record::{EncodedEntry, EncodedRecord, List, split_list};
use crate::state::tree::Leaf;

/// The kind tag of [`StateLeaf::Account`].
const ACCOUNT_LEAF_TAG: u8 = 0;
/// The encoded size of a record with one asset and one lane.
const MAX_COMPACT_SIZE: usize = 36;

/// An account. It encodes as its [`StateLeaf`].
#[derive(Clone, Debug)]
pub(crate) struct Account {
    pub(crate) address: Address,
    pub(crate) record: Record,
}

/// The mutable part of an account.
#[derive(Clone, Debug)]
pub(crate) enum Record {
    Compact(CompactRecord),
    Encoded(EncodedRecord),
}

impl Record {
    /// Starts loading the record's allocation if it has one.
    #[inline]
    pub(crate) fn prefetch_allocation(&self) {
        // The variant is unpredictable, so it selects an address and not a branch.
        let bytes = match self {
            Self::Compact(_) => &[0],
            Self::Encoded(record) => record.as_bytes(),
        };
        prefetch_value(bytes);
    }
}

impl BorshSerialize for Record {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Compact(compact) => {
                let mut buffer = [0; MAX_COMPACT_SIZE];
                let size = compact.encode_into(&mut buffer);
                writer.write_all(&buffer[..size])
            }
            Self::Encoded(record) => writer.write_all(record.as_bytes()),
        }
    }
}

/// Appends the encoding of the account with `address` and `record` to `bytes`.
#[inline]
pub(crate) fn encode_leaf(address: &Address, record: &Record, bytes: &mut Vec<u8>) {
    bytes.push(ACCOUNT_LEAF_TAG);
    bytes.extend_from_slice(&address.0);
    match record {
        Record::Compact(compact) => {
            let start = bytes.len();
            bytes.extend_from_slice(&[0; MAX_COMPACT_SIZE]);
            let size = compact.encode_into(bytes.last_chunk_mut().expect("the buffer was added"));
            bytes.truncate(start + size);
        }
        Record::Encoded(record) => bytes.extend_from_slice(record.as_bytes()),
    }
}

/// A record with at most one asset and one lane, which needs no allocation. A zero value means "no entry".
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CompactRecord {
    asset: AssetId,
    balance: u64,
    lane: Lane,
    incoming_sequence: u32,
    outgoing_sequence: u32,
    /// Unused. Its invalid bit patterns hold the tag of [`Record`], which then occupies 24 bytes and not 32.
    _niche: bool,
}

impl CompactRecord {
    #[inline]
    fn from_fields(outgoing_sequence: u64, balances: &[EncodedEntry], lanes: &[EncodedEntry]) -> Option<Self> {
        let find_only_entry = |entries: &[EncodedEntry]| match *entries {
            [] => Some((0, 0)),
            [[low, high, value @ ..]] if value != [0; 8] => {
                Some((u16::from_le_bytes([low, high]), u64::from_le_bytes(value)))
            }
            _ => None,
        };
        let ((asset, balance), (lane, incoming_sequence)) = (find_only_entry(balances)?, find_only_entry(lanes)?);
        Some(Self {
            asset: AssetId(asset),
            balance,
            lane: Lane(lane),
            incoming_sequence: incoming_sequence.try_into().ok()?,
            outgoing_sequence: outgoing_sequence.try_into().ok()?,
            _niche: false,
        })
    }

    /// Writes the encoding of the [`AccountRecord`] to the start of `buffer`, and returns its size. It has no branch.
    #[inline]
    fn encode_into(&self, buffer: &mut [u8; MAX_COMPACT_SIZE]) -> usize {
        buffer[..8].copy_from_slice(&u64::from(self.outgoing_sequence).to_le_bytes());
        let entries = [(self.asset.0, self.balance), (self.lane.0, self.incoming_sequence.into())];
        entries.into_iter().fold(8, |offset, (key, value)| {
            buffer[offset..][..4].copy_from_slice(&u32::from(value > 0).to_le_bytes());
            buffer[offset + 4..][..2].copy_from_slice(&key.to_le_bytes());
            buffer[offset + 6..][..8].copy_from_slice(&value.to_le_bytes());
            offset + 4 + 10 * usize::from(value > 0)
        })
    }

    fn get_balance_entry(&self) -> Option<(AssetId, Amount)> {
        (self.balance > 0).then_some((self.asset, Amount(self.balance)))
    }

    fn get_lane_entry(&self) -> Option<(Lane, u64)> {
        (self.incoming_sequence > 0).then_some((self.lane, self.incoming_sequence.into()))
    }
}

impl Account {
    /// Returns the account of `address` without balances or receipts.
    pub(crate) fn new(address: Address) -> Self {
        Self { address, record: Record::Compact(CompactRecord::default()) }
    }

    pub(crate) fn to_record(&self) -> AccountRecord {
        match &self.record {
            Record::Compact(compact) => AccountRecord {
                outgoing_sequence: compact.outgoing_sequence.into(),
                balances: compact.get_balance_entry().into_iter().collect(),
                incoming_sequences: compact.get_lane_entry().into_iter().collect(),
            },
            Record::Encoded(record) => record.to_record(),
        }
    }

    pub(crate) fn to_state_leaf(&self) -> StateLeaf {
        StateLeaf::Account { address: self.address, record: self.to_record() }
    }

    #[inline]
    pub(crate) fn get_balance(&self, asset: AssetId) -> Amount {
        match &self.record {
            Record::Compact(compact) => Amount(if compact.asset == asset { compact.balance } else { 0 }),
            Record::Encoded(record) => Amount(record.get_value(List::Balances, asset.0)),
        }
    }

    /// Adds `amount` to the balance in `asset`.
    #[inline]
    pub(crate) fn credit(&mut self, asset: AssetId, amount: Amount) {
        self.update_balance(asset, |balance| balance.checked_add(amount.0))
            .expect("a balance does not exceed the supply");
    }

    /// Subtracts `amount` from the balance in `asset`, or returns `None` if the balance is lower.
    #[inline]
    pub(crate) fn debit(&mut self, asset: AssetId, amount: Amount) -> Option<()> {
        self.update_balance(asset, |balance| balance.checked_sub(amount.0))
    }

    /// Replaces the balance in `asset` by the result of `compute_balance`, if there is one.
    #[inline]
    fn update_balance(&mut self, asset: AssetId, compute_balance: impl FnOnce(u64) -> Option<u64>) -> Option<()> {
        if let Record::Encoded(record) = &mut self.record {
            return record.update_value(List::Balances, asset.0, compute_balance).map(drop);
        }
        compute_balance(self.get_balance(asset).0).map(|balance| self.set_balance(asset, Amount(balance)))
    }

    #[inline]
    fn set_balance(&mut self, asset: AssetId, balance: Amount) {
        match &mut self.record {
            Record::Compact(compact) if compact.asset == asset || compact.balance == 0 => {
                (compact.asset, compact.balance) = (asset, balance.0);
            }
            _ => self.expand_record().set_value(List::Balances, asset.0, balance.0),
        }
    }

    /// Increments the outgoing sequence number and returns it.
    #[inline]
    pub(crate) fn increment_outgoing_sequence(&mut self) -> u64 {
        match &mut self.record {
            Record::Compact(compact) if compact.outgoing_sequence < u32::MAX => {
                compact.outgoing_sequence += 1;
                compact.outgoing_sequence.into()
            }
            _ => self.expand_record().increment_outgoing_sequence(),
        }
    }

    /// Increments the incoming sequence number of `lane` and returns it.
    #[inline]
    pub(crate) fn increment_incoming_sequence(&mut self, lane: Lane) -> u64 {
        match &mut self.record {
            Record::Compact(compact)
                if (compact.lane == lane || compact.incoming_sequence == 0) && compact.incoming_sequence < u32::MAX =>
            {
                compact.lane = lane;
                compact.incoming_sequence += 1;
                compact.incoming_sequence.into()
            }
            _ => {
                let sequence = self.expand_record().update_value(List::Lanes, lane.0, |it| it.checked_add(1));
                sequence.expect("a lane has under 2^64 payments")
            }
        }
    }

    /// Converts the record to its general form.
    fn expand_record(&mut self) -> &mut EncodedRecord {
        if let Record::Compact(compact) = &self.record {
            let mut buffer = [0; MAX_COMPACT_SIZE];
            let size = compact.encode_into(&mut buffer);
            self.record = Record::Encoded(EncodedRecord::from_bytes(&buffer[..size]));
        }
        let Record::Encoded(record) = &mut self.record else { unreachable!("the record was converted above") };
        record
    }
}

impl BorshSerialize for Account {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (ACCOUNT_LEAF_TAG, &self.address, &self.record).serialize(writer)
    }
}

/// Decodes the account at the start of `bytes`, and advances `bytes`. A compact record needs no allocation.
#[inline(always)]
fn decode_leaf(bytes: &mut &[u8]) -> Option<Account> {
    let (address, record_bytes) = bytes.strip_prefix(&[ACCOUNT_LEAF_TAG])?.split_first_chunk()?;
    let (outgoing_sequence, rest) = record_bytes.split_first_chunk()?;
    let (balances, rest) = split_list(rest)?;
    let (lanes, rest) = split_list(rest)?;
    let record = match CompactRecord::from_fields(u64::from_le_bytes(*outgoing_sequence), balances, lanes) {
        Some(compact) => Record::Compact(compact),
        None => Record::Encoded(EncodedRecord::from_bytes(&record_bytes[..record_bytes.len() - rest.len()])),
    };
    *bytes = rest;
    Some(Account { address: Address(*address), record })
}

impl BorshDeserialize for Account {
    #[inline]
    fn deserialize(bytes: &mut &[u8]) -> io::Result<Self> {
        decode_leaf(bytes).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "an account is malformed"))
    }

    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::deserialize(&mut &encode(&StateLeaf::deserialize_reader(reader)?)[..])
    }
}

impl Leaf for Account {
    type Key = Address;

    fn get_key(&self) -> &Address {
        &self.address
    }

    fn compute_path(address: &Address) -> Hash {
        compute_account_path(address)
    }

    fn compute_hash(&self) -> Hash {
        hash_value(Domain::AccountLeaf, self)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{decode, encode};

    use super::*;

    const ADDRESS: Address = Address([1; 32]);

    fn decode_account(record: &AccountRecord) -> Account {
        decode(&encode(&StateLeaf::Account { address: ADDRESS, record: record.clone() })).unwrap()
    }

    #[test]
    fn compact_account_occupies_56_bytes() {
        assert_eq!(size_of::<Account>(), 56);
    }

    #[test]
    fn sequence_numbers_continue_past_32_bits() {
        let limit = u64::from(u32::MAX);
        let record = AccountRecord {
            outgoing_sequence: limit - 1,
            balances: vec![],
            incoming_sequences: vec![(Lane(3), limit - 1)],
        };
        let (mut sender, mut recipient) = (decode_account(&record), decode_account(&record));
        assert_eq!([(); 2].map(|()| sender.increment_outgoing_sequence()), [limit, limit + 1]);
        assert_eq!([(); 2].map(|()| recipient.increment_incoming_sequence(Lane(3))), [limit, limit + 1]);
        assert_eq!(sender.to_record(), AccountRecord { outgoing_sequence: limit + 1, ..record.clone() });
        assert_eq!(recipient.to_record(), AccountRecord { incoming_sequences: vec![(Lane(3), limit + 1)], ..record });
    }

    #[test]
    fn every_record_keeps_its_encoding() {
        let balance_lists = [
            vec![],
            vec![(AssetId(2), Amount(0))],
            vec![(AssetId(2), Amount(u64::MAX))],
            vec![(AssetId(0), Amount(1)), (AssetId(2), Amount(5))],
        ];
        let lane_lists = [vec![], vec![(Lane(1), 0)], vec![(Lane(1), 7)], vec![(Lane(1), 1 << 32)]];
        for balances in &balance_lists {
            for lanes in &lane_lists {
                let record = AccountRecord {
                    outgoing_sequence: 9,
                    balances: balances.clone(),
                    incoming_sequences: lanes.clone(),
                };
                let account = decode_account(&record);
                let leaf = StateLeaf::Account { address: ADDRESS, record };
                assert_eq!((account.compute_hash(), account.to_state_leaf()), (leaf.compute_hash(), leaf));
            }
        }
    }
}
