//! An append-only list of entries with a running hash.
//!
//! Clones share their pages, and each knows its own length. So one thread can append while others read older clones.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tilbury_parallel::prefetch_successors;
use tilbury_types::{Domain, Hash, Hasher};

use super::Entry;

/// Number of entries of a page. Only the first page starts smaller. With its header, the allocator rounds it up to 256 KiB.
pub(super) const PAGE_LENGTH: usize = (252 << 10) / size_of::<Entry>();
/// Number of entries that are encoded or decoded together.
const CHUNK_LENGTH: u32 = 1024;

type Page = Arc<[[AtomicU64; 2]]>;

/// The hash of the first entries of a list, with the state that continues it.
#[derive(Clone, Debug)]
pub(super) struct RunningHash {
    entry_count: u32,
    hasher: Hasher,
    hash: Hash,
}

impl Default for RunningHash {
    fn default() -> Self {
        Self { entry_count: 0, hasher: Hasher::new(Domain::ReplayBucket), hash: Hash::ZERO }
    }
}

impl RunningHash {
    fn append_entries(&mut self, entries: &[[u8; 16]]) {
        self.hasher.update(entries.as_flattened());
        self.entry_count += entries.len() as u32;
        self.hash = self.hasher.clone().finalize();
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct EntryList {
    pages: Vec<Page>,
    length: u32,
    running_hash: RunningHash,
}

impl EntryList {
    /// Reads and hashes `length` entries.
    pub(crate) fn read_from(reader: &mut impl Read, length: u32) -> io::Result<Self> {
        let (mut list, mut buffer) = (Self::default(), vec![[0; 16]; length.min(CHUNK_LENGTH) as usize]);
        for first_index in (0..length).step_by(CHUNK_LENGTH as usize) {
            let chunk = &mut buffer[..(length - first_index).min(CHUNK_LENGTH) as usize];
            reader.read_exact(chunk.as_flattened_mut())?;
            list.append_encoded(chunk);
        }
        // An empty list has a hash too.
        list.running_hash.append_entries(&[]);
        Ok(list)
    }

    /// Appends and hashes `entries`. The list has no unhashed entry.
    pub(crate) fn append_encoded(&mut self, entries: &[[u8; 16]]) {
        entries.iter().for_each(|bytes| self.push_entry(Entry::from_bytes(bytes)));
        self.running_hash.append_entries(entries);
    }

    #[inline]
    pub(crate) fn get_length(&self) -> u32 {
        self.length
    }

    /// Returns the hash of the entries up to the last [`super::update_sets`].
    pub(crate) fn get_hash(&self) -> Hash {
        self.running_hash.hash
    }

    #[inline]
    pub(super) fn locate_entry(&self, index: u32) -> &[AtomicU64; 2] {
        &self.pages[index as usize / PAGE_LENGTH][index as usize % PAGE_LENGTH]
    }

    #[inline]
    pub(super) fn get_entry(&self, index: u32) -> Entry {
        Entry::load_words(self.locate_entry(index))
    }

    /// Iterates over the entries at `indices`, which exist.
    pub(super) fn iterate_entries(&self, indices: Range<u32>) -> impl Iterator<Item = (u32, Entry)> {
        let page_indices = indices.start as usize / PAGE_LENGTH..(indices.end as usize).div_ceil(PAGE_LENGTH);
        page_indices.flat_map(move |page_index| {
            let start = indices.start.max((page_index * PAGE_LENGTH) as u32);
            let entries = &self.pages[page_index][start as usize % PAGE_LENGTH..];
            (start..indices.end).zip(entries.iter().map(Entry::load_words))
        })
    }

    /// Appends `entry`. No clone that is still read may be longer than this list.
    #[inline]
    pub(super) fn push_entry(&mut self, entry: Entry) {
        let (page_index, offset) = (self.length as usize / PAGE_LENGTH, self.length as usize % PAGE_LENGTH);
        if self.pages.get(page_index).is_none_or(|page| page.len() == offset) {
            self.allocate_page(page_index, offset);
        }
        let words = &self.pages[page_index][offset];
        prefetch_successors(words);
        words.iter().zip(entry.0).for_each(|(word, value)| word.store(value, Relaxed));
        self.length = self.length.checked_add(1).expect("a list has under 2^32 entries");
    }

    /// Adds the page `page_index`, or replaces it with a larger one that has its `entry_count` entries.
    #[cold]
    fn allocate_page(&mut self, page_index: usize, entry_count: usize) {
        let page = self.copy_page(page_index, entry_count, (4 * self.length as usize).clamp(8, PAGE_LENGTH));
        self.pages.truncate(page_index);
        self.pages.push(page);
    }

    fn copy_page(&self, page_index: usize, entry_count: usize, capacity: usize) -> Page {
        let entries = (0..entry_count).map(|offset| self.get_entry((page_index * PAGE_LENGTH + offset) as u32).0);
        let padding = std::iter::repeat_n([0; 2], capacity - entry_count);
        entries.chain(padding).map(|words| words.map(AtomicU64::new)).collect()
    }

    /// Copies the page to which the next entry goes, so that this list and its clones can append independently.
    pub(crate) fn unshare_last_page(&mut self) {
        let (page_index, offset) = (self.length as usize / PAGE_LENGTH, self.length as usize % PAGE_LENGTH);
        if offset > 0 {
            self.pages[page_index] = self.copy_page(page_index, offset, offset);
        }
    }

    /// Iterates over the encoded entries from `first_index` on, in chunks.
    pub(crate) fn encode_chunks(&self, first_index: u32) -> impl Iterator<Item = Vec<[u8; 16]>> {
        (first_index..self.length).step_by(CHUNK_LENGTH as usize).map(|start| {
            let indices = start..self.length.min(start.saturating_add(CHUNK_LENGTH));
            let mut chunk = Vec::with_capacity(indices.len());
            self.iterate_entries(indices).for_each(|(_, entry)| chunk.push(entry.to_bytes()));
            chunk
        })
    }

    pub(crate) fn write_to(&self, writer: &mut impl Write) -> io::Result<()> {
        self.encode_chunks(0).try_for_each(|chunk| writer.write_all(chunk.as_flattened()))
    }

    pub(crate) fn count_unhashed_entries(&self) -> usize {
        (self.length - self.running_hash.entry_count) as usize
    }

    pub(super) fn get_running_hash(&self) -> &RunningHash {
        &self.running_hash
    }

    /// Makes `running_hash`, a copy of this list's, cover all entries. Other threads can read the list meanwhile.
    pub(super) fn extend_hash(&self, running_hash: &mut RunningHash) {
        self.encode_chunks(running_hash.entry_count).for_each(|chunk| running_hash.append_entries(&chunk));
    }

    /// Stores the result of [`Self::extend_hash`].
    pub(super) fn set_hash(&mut self, running_hash: RunningHash) {
        self.running_hash = running_hash;
    }
}
