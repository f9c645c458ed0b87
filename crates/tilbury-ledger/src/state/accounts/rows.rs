//! The accounts of one shard, updated in place. An undo log lets a reader see an earlier version.

use std::collections::VecDeque;

use tilbury_parallel::{PrefetchList, prefetch_values};
use tilbury_types::Address;

use super::capacity::drop_oldest;
use super::path::{LeafKey, PathPrefix, compute_path_prefixes};
use crate::account::{Account, Record};
use crate::state::index_table::IndexTable;
use crate::state::paged_list::PagedList;

/// An account in one cache line. It keeps its index until the block that created it is reverted.
#[derive(Clone, Debug)]
#[repr(align(64))]
struct Row {
    account: Account,
    /// The position of the entry that holds the previous record, or zero.
    undo_position: u64,
}

#[derive(Clone, Debug)]
struct UndoEntry {
    row_index: u32,
    record: Record,
    undo_position: u64,
}

/// The content of [`Rows`] at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RowsVersion {
    pub(super) row_count: u32,
    /// The position of the newest undo entry. Positions start at 1.
    undo_position: u64,
}

impl RowsVersion {
    /// Returns the number of rows that were added or replaced after `older`.
    pub(super) fn count_changes(self, older: Self) -> usize {
        (self.row_count - older.row_count) as usize + (self.undo_position - older.undo_position) as usize
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Rows {
    rows: PagedList<Row>,
    row_indices: IndexTable,
    /// The number of indices that `row_indices` can hold.
    capacity: usize,
    undo_log: VecDeque<UndoEntry>,
    /// Number of entries that were dropped from the front of `undo_log`.
    dropped_count: u64,
}

impl Rows {
    pub(super) fn get_version(&self) -> RowsVersion {
        RowsVersion {
            row_count: self.rows.len() as u32,
            undo_position: self.dropped_count + self.undo_log.len() as u64,
        }
    }

    /// Adds the first memory that finding `prefix` needs to `prefetches`.
    #[inline]
    pub(super) fn locate_slots(&self, prefix: PathPrefix, prefetches: &mut PrefetchList) {
        self.row_indices.locate_slots(prefix.compute_table_hash(), prefetches);
    }

    /// Returns the row that most likely has `prefix`, without reading it.
    #[inline]
    pub(super) fn guess_row(&self, prefix: PathPrefix) -> Option<u32> {
        self.row_indices.find_index(prefix.compute_table_hash(), |_| true)
    }

    /// Iterates over those of the first `row_count` rows that can have the short path of `prefix`, without reading them.
    #[inline]
    pub(super) fn iterate_candidate_rows(&self, prefix: PathPrefix, row_count: u32) -> impl Iterator<Item = u32> {
        self.row_indices.iterate_candidates(prefix.compute_table_hash()).filter(move |index| *index < row_count)
    }

    /// Starts loading those rows of `row_indices` that exist.
    #[inline]
    pub(super) fn prefetch_rows(&self, row_indices: impl Iterator<Item = u32>) {
        prefetch_values(row_indices.filter_map(|row_index| self.rows.get(row_index as usize)));
    }

    #[inline]
    pub(super) fn find_row(&self, address: &Address, prefix: PathPrefix) -> Option<u32> {
        self.row_indices.find_index(prefix.compute_table_hash(), |index| self.get_newest(index).address == *address)
    }

    #[inline]
    pub(super) fn get_newest(&self, row_index: u32) -> &Account {
        &self.rows[row_index as usize].account
    }

    /// Returns the record of `row_index` as it was in `version`, which has that row and whose undo entries are retained.
    #[inline]
    pub(super) fn get_record(&self, row_index: u32, version: RowsVersion) -> &Record {
        let row = &self.rows[row_index as usize];
        let (mut record, mut position) = (&row.account.record, row.undo_position);
        while position > version.undo_position {
            let entry = &self.undo_log[(position - 1 - self.dropped_count) as usize];
            (record, position) = (&entry.record, entry.undo_position);
        }
        record
    }

    /// As [`Self::get_record`], with the address.
    #[inline]
    pub(super) fn read_account(&self, row_index: u32, version: RowsVersion) -> Account {
        Account { address: self.get_newest(row_index).address, record: self.get_record(row_index, version).clone() }
    }

    /// Loads the rows of `row_indices` into the CPU cache, and starts loading the allocations of their newest records.
    pub(super) fn prefetch_accounts(&self, row_indices: impl Iterator<Item = u32> + Clone) {
        self.prefetch_rows(row_indices.clone());
        row_indices.for_each(|row_index| self.get_newest(row_index).record.prefetch_allocation());
    }

    /// Returns each row of `older` that was replaced up to `newer`, once.
    pub(super) fn list_replaced_rows(&self, older: RowsVersion, newer: RowsVersion) -> Vec<u32> {
        let [start, end] = [older, newer].map(|version| (version.undo_position - self.dropped_count) as usize);
        let first_entries = self.undo_log.range(start..end).filter(|entry| entry.undo_position <= older.undo_position);
        first_entries.map(|entry| entry.row_index).filter(|row_index| *row_index < older.row_count).collect()
    }

    pub(super) fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Replaces the index with `row_indices`, which has every row and can hold `capacity` of them.
    pub(super) fn set_index(&mut self, row_indices: IndexTable, capacity: usize) {
        (self.row_indices, self.capacity) = (row_indices, capacity);
    }

    /// Appends `account` without indexing it, and returns its row index. [`Self::set_index`] must follow.
    #[inline]
    pub(super) fn push_unindexed_row(&mut self, account: Account) -> u32 {
        self.rows.push(Row { account, undo_position: 0 });
        self.rows.len() as u32 - 1
    }

    /// As [`Self::push_unindexed_row`], and leaves `account` empty.
    #[inline]
    pub(super) fn take_unindexed_row(&mut self, account: &mut Account) -> u32 {
        let row = self.rows.push(Row { account: Account::new(Address([0; 32])), undo_position: 0 });
        std::mem::swap(&mut row.account, account);
        self.rows.len() as u32 - 1
    }

    /// Appends `account`, whose path has `path_bits` and for which the index has capacity. Returns the key of its row.
    #[inline]
    pub(super) fn push_row(&mut self, account: Account, path_bits: u32) -> LeafKey {
        assert!(self.rows.len() < self.capacity, "the index is full");
        let key = LeafKey::new(path_bits, self.push_unindexed_row(account));
        self.row_indices.push_index(key.get_leaf(), key.compute_table_hash());
        key
    }

    #[inline]
    pub(super) fn replace_record(&mut self, row_index: u32, record: Record) {
        let position = self.get_version().undo_position + 1;
        let row = &mut self.rows[row_index as usize];
        self.undo_log.push_back(UndoEntry {
            row_index,
            record: std::mem::replace(&mut row.account.record, record),
            undo_position: std::mem::replace(&mut row.undo_position, position),
        });
    }

    pub(super) fn revert_to(&mut self, version: RowsVersion) {
        for entry in self.undo_log.drain((version.undo_position - self.dropped_count) as usize..).rev() {
            let row = &mut self.rows[entry.row_index as usize];
            (row.account.record, row.undo_position) = (entry.record, entry.undo_position);
        }
        let new_rows = version.row_count as usize..self.rows.len();
        let prefixes = compute_path_prefixes(new_rows.map(|index| self.rows[index].account.address));
        self.rows.truncate(version.row_count as usize);
        for (offset, prefix) in prefixes.into_iter().enumerate().rev() {
            self.row_indices.pop_index(version.row_count + offset as u32, prefix.compute_table_hash());
        }
    }

    /// Drops the undo entries that only versions before `oldest` need.
    pub(super) fn release_before(&mut self, oldest: RowsVersion) {
        drop_oldest(&mut self.undo_log, oldest.undo_position - self.dropped_count);
        self.dropped_count = oldest.undo_position;
    }

    #[cfg(test)]
    pub(super) fn count_undo_entries(&self) -> usize {
        self.undo_log.len()
    }
}
