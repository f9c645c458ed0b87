//! A hash table of the indices `0..length` of an append-only list, with a fixed capacity and linear probing.
//!
//! One thread can append and remove the newest indices while others look up older ones: no probe sequence of an older
//! index passes the slot of a newer one. A lookup is one cache miss, which [`IndexTable::locate_slots`] can start early.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tilbury_parallel::{PrefetchList, prefetch_value, prefetch_values};

use crate::parallel::PREFETCH_GROUP_LENGTH;

/// The secret keys of all tables. They affect the layout of a table, and no result.
static HASH_KEYS: LazyLock<[u64; 2]> = LazyLock::new(|| [0u8, 1].map(|index| RandomState::new().hash_one(index)));

/// Returns the table hash of a key that consists of SHA-256 output. Senders can grind such keys, but without the secret
/// keys they cannot tell which ones collide.
#[inline]
pub(crate) fn hash_words(first: u64, second: u64) -> u64 {
    let [first_key, second_key] = *HASH_KEYS;
    let product = u128::from(first ^ first_key) * u128::from(second ^ second_key);
    product as u64 ^ (product >> 64) as u64
}

/// A slot is zero, or holds `index + 1` in the bits of `index_mask` and a part of the hash in the others.
#[derive(Debug, Default)]
pub(crate) struct IndexTable {
    slots: Box<[AtomicU32]>,
    index_mask: u32,
}

impl Clone for IndexTable {
    fn clone(&self) -> Self {
        Self { slots: self.slots.iter().map(|slot| slot.load(Relaxed).into()).collect(), ..*self }
    }
}

impl IndexTable {
    /// Returns a table for `capacity` indices, which holds one for each of `hashes`. At most two thirds of it fill.
    pub(crate) fn new(capacity: usize, hashes: &[u64]) -> Self {
        let slots = (0..=capacity * 3 / 2).map(|_| AtomicU32::new(0)).collect();
        let table = Self { slots, index_mask: ((capacity + 1).next_power_of_two() - 1) as u32 };
        for (first_index, group) in (0..).step_by(PREFETCH_GROUP_LENGTH).zip(hashes.chunks(PREFETCH_GROUP_LENGTH)) {
            prefetch_values(group.iter().map(|hash| &table.slots[table.get_first_position(*hash)]));
            (first_index..).zip(group).for_each(|(index, hash)| table.push_index(index, *hash));
        }
        table
    }

    /// Returns the number of indices that the table can hold.
    pub(crate) fn get_capacity(&self) -> usize {
        self.slots.len().saturating_sub(1) * 2 / 3
    }

    /// Makes room for `additional_count` indices after those of `hashes`, which the table holds. If that takes a new
    /// table, it is for `growth_factor` times as many, and at least twice as large.
    #[inline]
    pub(crate) fn reserve_indices(
        &mut self,
        hashes: impl ExactSizeIterator<Item = u64>,
        additional_count: usize,
        growth_factor: usize,
    ) {
        if hashes.len() + additional_count > self.get_capacity() {
            let capacity = (hashes.len() + growth_factor * additional_count).max(2 * self.get_capacity());
            // `get_capacity` rounds an odd capacity down.
            *self = Self::new(capacity.next_multiple_of(2), &Vec::from_iter(hashes));
        }
    }

    #[inline]
    fn get_first_position(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_position(&self, position: usize) -> usize {
        if position + 1 == self.slots.len() { 0 } else { position + 1 }
    }

    /// Adds the first slot of `hash` and a later one to `prefetches`. Together they span the usual sequence of
    /// [`Self::iterate_candidates`].
    #[inline]
    pub(crate) fn locate_slots(&self, hash: u64, prefetches: &mut PrefetchList) {
        const USUAL_PROBE_COUNT: usize = 7;
        let position = self.get_first_position(hash);
        let slots = [position, position + USUAL_PROBE_COUNT].into_iter().filter_map(|it| self.slots.get(it));
        slots.for_each(|slot| prefetches.push_value(slot));
    }

    /// Starts loading the first slot of `hash`.
    #[inline]
    pub(crate) fn prefetch_slot(&self, hash: u64) {
        self.slots.get(self.get_first_position(hash)).into_iter().for_each(prefetch_value);
    }

    /// Returns the first index with `hash` for which `is_match` holds.
    #[inline]
    pub(crate) fn find_index(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.search_slots(hash, is_match).ok()
    }

    /// As [`Self::find_index`], but without a match it returns the position of the first empty slot.
    #[inline]
    fn search_slots(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut position = self.get_first_position(hash);
        loop {
            let slot = self.slots.get(position).ok_or(position)?.load(Relaxed);
            let index = (slot & self.index_mask).checked_sub(1).ok_or(position)?;
            if (slot ^ hash as u32) & !self.index_mask == 0 && is_match(index) {
                return Ok(index);
            }
            position = self.get_next_position(position);
        }
    }

    /// As [`Self::find_index`], but without a match it calls [`Self::push_index`] with `new_index`, and returns that.
    #[inline]
    pub(crate) fn find_or_push_index(&self, hash: u64, is_match: impl Fn(u32) -> bool, new_index: u32) -> u32 {
        self.search_slots(hash, is_match).unwrap_or_else(|position| {
            self.slots[position].store(self.build_slot(new_index, hash), Relaxed);
            new_index
        })
    }

    #[inline]
    fn build_slot(&self, index: u32, hash: u64) -> u32 {
        hash as u32 & !self.index_mask | (index + 1)
    }

    /// Iterates over the indices for which [`Self::find_index`] would call `is_match`.
    #[inline]
    pub(crate) fn iterate_candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        let positions =
            std::iter::successors(Some(self.get_first_position(hash)), |it| Some(self.get_next_position(*it)));
        let slots = positions.map_while(|it| Some(self.slots.get(it)?.load(Relaxed)).filter(|slot| *slot != 0));
        slots.filter(move |slot| (slot ^ hash as u32) & !self.index_mask == 0).map(|slot| (slot & self.index_mask) - 1)
    }

    /// Adds `index`, which is the number of indices in the table and is below its capacity.
    #[inline]
    pub(crate) fn push_index(&self, index: u32, hash: u64) {
        self.replace_slot(hash, 0, self.build_slot(index, hash));
    }

    /// Removes `index`, which is the highest one in the table.
    pub(crate) fn pop_index(&self, index: u32, hash: u64) {
        self.replace_slot(hash, self.build_slot(index, hash), 0);
    }

    #[inline]
    fn replace_slot(&self, hash: u64, old_value: u32, new_value: u32) {
        let mut position = self.get_first_position(hash);
        while self.slots[position].load(Relaxed) != old_value {
            position = self.get_next_position(position);
        }
        self.slots[position].store(new_value, Relaxed);
    }
}
