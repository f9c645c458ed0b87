//! The parts of an entry list, whose commitment is one SHA-256 hash of all entries.
//!
//! A page starts with the hash's midstate before its first entry. The last page must lead from there to the list's hash,
//! which authenticates that midstate, and so on back to the first page. A forged page would be a second preimage of the
//! compression function.

use sha2::block_api::compress256;
use tilbury_types::{Domain, Hash};

use super::hash_id;
use crate::SnapshotError;
use crate::state::entry_set::EntryList;
use crate::state::snapshot_sections::{ListDigest, check_section};

const ENTRY_SIZE: usize = 16;
const BLOCK_SIZE: usize = 64;
/// Number of entries of every page but the last. Their size is a multiple of [`BLOCK_SIZE`].
pub(super) const PAGE_LENGTH: u32 = 1 << 15;
const MIDSTATE_SIZE: usize = 33;
/// SHA-256's initial hash value, from FIPS 180-4.
const INITIAL_WORDS: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// The state of the list's hash at the start of a page. The domain tag shifts the entries by one byte against the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Midstate {
    words: [u32; 8],
    pending_byte: u8,
}

impl Midstate {
    const INITIAL: Self = Self { words: INITIAL_WORDS, pending_byte: Domain::ReplayBucket as u8 };

    /// Returns the words after the complete blocks of `entries`, and the remaining bytes.
    fn compress_entries(mut self, entries: &[u8]) -> ([u32; 8], Vec<u8>) {
        let message = [&[self.pending_byte], entries].concat();
        let (blocks, remainder) = message.as_chunks();
        compress256(&mut self.words, blocks);
        (self.words, remainder.to_vec())
    }

    fn append_full_page(self, entries: &[u8]) -> Self {
        let (words, remainder) = self.compress_entries(entries);
        Self { words, pending_byte: remainder[0] }
    }

    /// Returns the hash of a list of `list_length` entries that ends with `entries`.
    fn finish_hash(self, entries: &[u8], list_length: u32) -> Hash {
        let (mut words, mut padded) = self.compress_entries(entries);
        let bit_count = (8 * (1 + u64::from(list_length) * ENTRY_SIZE as u64)).to_be_bytes();
        padded.push(0x80);
        padded.resize((padded.len() + bit_count.len()).next_multiple_of(BLOCK_SIZE) - bit_count.len(), 0);
        padded.extend(bit_count);
        compress256(&mut words, padded.as_chunks().0);
        Hash(words.map(u32::to_be_bytes).as_flattened().try_into().expect("eight words have 32 bytes"))
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ListPage {
    section_name: &'static str,
    list: ListDigest,
    index: u32,
    /// The authenticated midstate after this page. The last page has none.
    end_midstate: Option<Midstate>,
}

impl ListPage {
    /// Returns the last page of the list with `digest`.
    pub(super) fn for_list(section_name: &'static str, digest: ListDigest) -> Self {
        Self { section_name, list: digest, index: digest.length.saturating_sub(1) / PAGE_LENGTH, end_midstate: None }
    }

    pub(super) fn compute_id(&self) -> Hash {
        hash_id("page", &(self.list.hash, self.index))
    }

    fn get_entries_size(&self) -> usize {
        (self.list.length - self.index * PAGE_LENGTH).min(PAGE_LENGTH) as usize * ENTRY_SIZE
    }

    /// The first page omits its midstate.
    pub(super) fn get_size(&self) -> usize {
        self.get_entries_size() + if self.index > 0 { MIDSTATE_SIZE } else { 0 }
    }

    /// Iterates over the ID and the chunk size of each earlier page, backwards.
    pub(super) fn iterate_earlier_pages(&self) -> impl DoubleEndedIterator<Item = (Hash, usize)> {
        let pages = (0..self.index).rev().map(|index| Self { index, ..*self });
        pages.map(|page| (page.compute_id(), super::LENGTH_SIZE + page.get_size()))
    }

    /// Returns the entries in the encoding `bytes` of any page.
    pub(super) fn strip_midstate(bytes: &[u8]) -> &[u8] {
        if bytes.len().is_multiple_of(ENTRY_SIZE) { bytes } else { bytes.get(MIDSTATE_SIZE..).unwrap_or_default() }
    }

    /// Returns the previous page, unless this is the first.
    pub(super) fn verify_bytes(&self, bytes: &[u8]) -> Result<Option<Self>, SnapshotError> {
        check_section(self.section_name, bytes.len() == self.get_size())?;
        let (prefix, entries) = bytes.split_at(bytes.len() - self.get_entries_size());
        let start = if self.index > 0 { borsh::from_slice(prefix)? } else { Midstate::INITIAL };
        let is_valid = match self.end_midstate {
            Some(end) => start.append_full_page(entries) == end,
            None => start.finish_hash(entries, self.list.length) == self.list.hash,
        };
        check_section(self.section_name, is_valid)?;
        Ok(self.index.checked_sub(1).map(|index| Self { index, end_midstate: Some(start), ..*self }))
    }

    /// Passes the ID and the encoding of each earlier page of `list` to `write_part`, and returns this last page's encoding.
    pub(super) fn encode_list<E>(
        &self,
        list: &EntryList,
        mut write_part: impl FnMut(Hash, &[u8]) -> Result<(), E>,
    ) -> Result<Vec<u8>, E> {
        let (mut entries, mut midstate) = (list.encode_chunks(0).flatten(), Midstate::INITIAL);
        let mut encode_page = |index: u32, midstate: Midstate| {
            let mut bytes = if index > 0 { tilbury_types::encode(&midstate) } else { Vec::new() };
            entries.by_ref().take(PAGE_LENGTH as usize).for_each(|entry| bytes.extend_from_slice(&entry));
            bytes
        };
        for index in 0..self.index {
            let bytes = encode_page(index, midstate);
            midstate = midstate.append_full_page(Self::strip_midstate(&bytes));
            write_part(Self { index, ..*self }.compute_id(), &bytes)?;
        }
        Ok(encode_page(self.index, midstate))
    }
}
