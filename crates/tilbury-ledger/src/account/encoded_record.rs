//! A record with several assets or lanes, held as its canonical encoding.
//!
//! That is one allocation of 16 bytes plus 10 per entry, where an [`AccountRecord`] needs three. Hashing it is a copy.

use tilbury_types::{AccountRecord, decode};

/// An entry is a `u16` asset or lane, and a `u64` value.
const ENTRY_SIZE: usize = 10;
const KEY_SIZE: usize = size_of::<u16>();
const LENGTH_SIZE: usize = size_of::<u32>();
/// The balances follow the outgoing sequence number.
const BALANCES_OFFSET: usize = size_of::<u64>();

#[derive(Clone, Copy)]
pub(super) enum List {
    Balances,
    Lanes,
}

pub(super) type EncodedEntry = [u8; ENTRY_SIZE];

/// Splits the list at the start of `bytes` from the bytes after it.
#[inline]
pub(super) fn split_list(bytes: &[u8]) -> Option<(&[EncodedEntry], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (entries, rest) = rest.split_at_checked(ENTRY_SIZE.checked_mul(u32::from_le_bytes(*length) as usize)?)?;
    Some((entries.as_chunks().0, rest))
}

#[derive(Clone, Debug)]
pub(crate) struct EncodedRecord(Box<[u8]>);

impl EncodedRecord {
    /// `bytes` is the encoding of an [`AccountRecord`].
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    #[inline]
    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(super) fn to_record(&self) -> AccountRecord {
        decode(&self.0).expect("the bytes encode a record")
    }

    fn read_array<const SIZE: usize>(&self, offset: usize) -> [u8; SIZE] {
        *self.0[offset..].first_chunk().expect("the field is inside the record")
    }

    fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        self.0[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Returns the offset of the length of `list`, and that length.
    fn locate_list(&self, list: List) -> (usize, usize) {
        let read_length = |offset| u32::from_le_bytes(self.read_array(offset)) as usize;
        let offset = match list {
            List::Balances => BALANCES_OFFSET,
            List::Lanes => BALANCES_OFFSET + LENGTH_SIZE + ENTRY_SIZE * read_length(BALANCES_OFFSET),
        };
        (offset, read_length(offset))
    }

    /// Returns the offset of the entry of `list` with `key`, or else the offset at which to insert it.
    #[inline]
    fn find_entry(&self, list: List, key: u16) -> Result<usize, usize> {
        let (list_offset, length) = self.locate_list(list);
        let entries = &self.0[list_offset + LENGTH_SIZE..].as_chunks::<ENTRY_SIZE>().0[..length];
        let to_offset = |index| list_offset + LENGTH_SIZE + ENTRY_SIZE * index;
        let index = entries.binary_search_by_key(&key, |entry| u16::from_le_bytes([entry[0], entry[1]]));
        index.map(to_offset).map_err(to_offset)
    }

    /// Returns the value of `key` in `list`, or zero.
    #[inline]
    pub(super) fn get_value(&self, list: List, key: u16) -> u64 {
        self.find_entry(list, key).map_or(0, |offset| u64::from_le_bytes(self.read_array(offset + KEY_SIZE)))
    }

    /// Sets the value of `key` in `list`. Zero removes the entry.
    pub(super) fn set_value(&mut self, list: List, key: u16, value: u64) {
        let (list_offset, length) = self.locate_list(list);
        let (bytes, new_length) = match (self.find_entry(list, key), value) {
            (Err(_), 0) => return,
            (Ok(offset), 1..) => return self.write_bytes(offset + KEY_SIZE, &value.to_le_bytes()),
            (Ok(offset), 0) => ([&self.0[..offset], &self.0[offset + ENTRY_SIZE..]].concat(), length - 1),
            (Err(offset), 1..) => {
                ([&self.0[..offset], &key.to_le_bytes(), &value.to_le_bytes(), &self.0[offset..]].concat(), length + 1)
            }
        };
        self.0 = bytes.into();
        self.write_bytes(list_offset, &(new_length as u32).to_le_bytes());
    }

    /// Replaces the value of `key` in `list` by the result of `compute_value`, and returns that. It searches only once,
    /// because the busiest accounts have several assets, and a payment changes them four times.
    #[inline]
    pub(super) fn update_value(
        &mut self,
        list: List,
        key: u16,
        compute_value: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<u64> {
        let offset = self.find_entry(list, key).ok();
        let value = compute_value(offset.map_or(0, |offset| u64::from_le_bytes(self.read_array(offset + KEY_SIZE))))?;
        match offset {
            Some(offset) if value > 0 => self.write_bytes(offset + KEY_SIZE, &value.to_le_bytes()),
            _ => self.set_value(list, key, value),
        }
        Some(value)
    }

    /// Increments the outgoing sequence number and returns it.
    pub(super) fn increment_outgoing_sequence(&mut self) -> u64 {
        let sequence = u64::from_le_bytes(self.read_array(0)) + 1;
        self.write_bytes(0, &sequence.to_le_bytes());
        sequence
    }
}
