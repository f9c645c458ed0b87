//! Gives each account of a block one copy and one index, on any thread.
//!
//! Every copy that arrives has the parent's content, so the first one of an address stays, whichever run it is from. The
//! indices therefore depend on timing. No result depends on them, apart from the order of a shard's new rows.

use parking_lot::Mutex;
use tilbury_parallel::prefetch_slice;
use tilbury_types::Address;

use super::account_reader::{CopiedAccounts, WorkingAccount};
use super::path::PathPrefix;
use crate::parallel::PREFETCH_DISTANCE;
use crate::state::index_table::IndexTable;
use crate::state::paged_list::PagedList;

/// The position of an account in a [`super::WorkingSet`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountIndex {
    pub(super) segment: u32,
    pub(super) offset: u32,
}

/// The accounts that one call of [`AccountTable::add_accounts`] has added, with their paths.
#[derive(Debug)]
pub(super) struct Segment {
    pub(super) accounts: Vec<WorkingAccount>,
    pub(super) prefixes: Vec<PathPrefix>,
}

#[derive(Debug, Default)]
struct AddressMap {
    entries: PagedList<(Address, PathPrefix, AccountIndex)>,
    entry_indices: IndexTable,
    segment_count: u32,
}

impl AddressMap {
    fn reserve_entries(&mut self, entry_count: usize, growth_factor: usize) {
        let hashes = (0..self.entries.len()).map(|index| self.entries[index].1.compute_full_hash());
        self.entry_indices.reserve_indices(hashes, entry_count, growth_factor);
    }
}

#[derive(Debug, Default)]
pub(crate) struct AccountTable {
    map: Mutex<AddressMap>,
    /// The segments that the working set has not received, in order. It takes them without waiting for `map`.
    new_segments: Mutex<Vec<Segment>>,
}

impl AccountTable {
    /// See [`IndexTable::reserve_indices`].
    pub(crate) fn reserve_accounts(&self, account_count: usize, growth_factor: usize) {
        self.map.lock().reserve_entries(account_count, growth_factor);
    }

    /// Returns the index of `address`, whose path starts with `prefix`, if it has been added.
    pub(super) fn find_account(&self, address: &Address, prefix: PathPrefix) -> Option<AccountIndex> {
        let AddressMap { entries, entry_indices, .. } = &*self.map.lock();
        let index =
            entry_indices.find_index(prefix.compute_full_hash(), |index| entries[index as usize].0 == *address)?;
        Some(entries[index as usize].2)
    }

    /// Adds those of `copies` whose addresses are new, and returns the index of each address that they were copied for.
    pub(crate) fn add_accounts(&self, copies: CopiedAccounts) -> Vec<AccountIndex> {
        let CopiedAccounts { mut accounts, mut prefixes, positions } = copies;
        let mut indices = Vec::with_capacity(accounts.len());
        let mut map = self.map.lock();
        map.reserve_entries(accounts.len(), 1);
        let AddressMap { entries, entry_indices, segment_count } = &mut *map;
        // The new accounts move to the front.
        let mut new_count = 0;
        for position in 0..accounts.len() {
            if let Some(later_prefix) = prefixes.get(position + 3 * PREFETCH_DISTANCE) {
                entry_indices.prefetch_slot(later_prefix.compute_full_hash());
            }
            if let Some(later_prefix) = prefixes.get(position + PREFETCH_DISTANCE)
                && let Some(index) = entry_indices.find_index(later_prefix.compute_full_hash(), |_| true)
            {
                prefetch_slice(std::slice::from_ref(&entries[index as usize]));
            }
            let (address, prefix) = (&accounts[position].account.address, prefixes[position]);
            let is_match = |index: u32| entries[index as usize].0 == *address;
            let index = entry_indices.find_or_push_index(prefix.compute_full_hash(), is_match, entries.len() as u32);
            if index as usize == entries.len() {
                entries.push((*address, prefix, AccountIndex { segment: *segment_count, offset: new_count as u32 }));
                accounts.swap(new_count, position);
                prefixes[new_count] = prefix;
                new_count += 1;
            }
            indices.push(entries[index as usize].2);
        }
        *segment_count += 1;
        // They are dropped after the lock.
        let _repeated_accounts = accounts.split_off(new_count);
        prefixes.truncate(new_count);
        self.new_segments.lock().push(Segment { accounts, prefixes });
        drop(map);
        positions.into_iter().map(|position| indices[position as usize]).collect()
    }

    /// Appends the segments since the last call to `segments`.
    pub(super) fn move_segments(&self, segments: &mut Vec<Segment>) {
        segments.append(&mut self.new_segments.lock());
    }
}
