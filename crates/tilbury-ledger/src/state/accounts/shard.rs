//! The accounts whose paths start with one byte, with their part of the tree.
//!
//! Only the ledger changes a shard, and only one of its threads at a time. Looking up an account waits at most for the
//! rows of one block to be stored, and never for hashing. The lock of the tree is always taken first.

use parking_lot::{Mutex, RwLock};
use tilbury_parallel::{PrefetchList, prefetch_values};
use tilbury_types::state::compute_account_path;
use tilbury_types::{Domain, Hash, MessageList};

use super::account_reader::NEW_ROW;
use super::capacity::compute_margin;
use super::hash_tree::{HashTree, TreeVersion};
use super::path::{LeafKey, sort_keys};
use super::rows::{Rows, RowsVersion};
use super::tree_reader::TreeReader;
use super::tree_update::LeafSource;
use super::working_set::WorkingShard;
use crate::account::{Account, encode_leaf};
use crate::state::index_table::IndexTable;
use crate::state::tree::Leaf;

/// Number of rows that are copied under one lock.
const ROW_GROUP_LENGTH: usize = 1024;

/// The content of a [`Shard`] at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ShardVersion {
    pub(super) rows: RowsVersion,
    tree: TreeVersion,
}

/// Row `i` is leaf `i`.
#[derive(Debug, Default)]
pub(super) struct Shard {
    tree: Mutex<HashTree>,
    pub(super) rows: RwLock<Rows>,
}

impl Clone for Shard {
    fn clone(&self) -> Self {
        let tree = self.tree.lock().clone();
        Self { tree: tree.into(), rows: self.rows.read().clone().into() }
    }
}

/// The leaves of one version of `rows`.
pub(super) struct RowSource<'a> {
    rows: &'a Rows,
    version: RowsVersion,
}

impl<'a> RowSource<'a> {
    #[inline]
    pub(super) fn for_newest(rows: &'a Rows) -> Self {
        Self { rows, version: rows.get_version() }
    }
}

impl LeafSource for RowSource<'_> {
    fn compute_path(&self, leaf: u32) -> Hash {
        compute_account_path(&self.rows.get_newest(leaf).address)
    }

    fn hash_leaf(&self, leaf: u32) -> Hash {
        self.rows.read_account(leaf, self.version).compute_hash()
    }

    fn hash_leaves(&self, keys: &[LeafKey]) -> Vec<Hash> {
        let (Self { rows, version }, leaves) = (self, keys.iter().map(|key| key.get_leaf()));
        rows.prefetch_accounts(leaves.clone());
        let mut messages = MessageList::with_capacity(keys.len());
        for leaf in leaves {
            let (address, record) = (&rows.get_newest(leaf).address, rows.get_record(leaf, *version));
            messages.push_message(Domain::AccountLeaf, |bytes| encode_leaf(address, record, bytes));
        }
        messages.compute_hashes()
    }

    #[inline]
    fn locate_leaf(&self, leaf: u32, prefetches: &mut PrefetchList) {
        prefetches.push_value(self.rows.get_newest(leaf));
    }
}

impl Shard {
    /// Returns the shard of `rows` and their `tree`, with an index for `capacity` rows, and its version.
    pub(super) fn from_unindexed_rows(rows: Rows, tree: HashTree, capacity: usize) -> (Self, ShardVersion) {
        let version = ShardVersion { rows: rows.get_version(), tree: tree.get_version() };
        let shard = Self { tree: tree.into(), rows: rows.into() };
        shard.set_capacity(capacity);
        (shard, version)
    }

    pub(super) fn set_capacity(&self, capacity: usize) {
        let mut tree = self.tree.lock();
        tree.capacity = capacity;
        let hashes = (0..tree.leaves.len() as u32).map(|leaf| tree.get_leaf_key(leaf).compute_table_hash());
        let row_indices = IndexTable::new(capacity, &Vec::from_iter(hashes));
        self.rows.write().set_index(row_indices, capacity);
    }

    /// Grows the index if it cannot hold `new_count` more rows.
    fn reserve_rows(&self, shard_index: usize, new_count: usize) {
        let row_count = self.rows.read().get_version().row_count as usize + new_count;
        if row_count > self.rows.read().get_capacity() {
            self.set_capacity(row_count + compute_margin(shard_index, row_count));
        }
    }

    /// Stores the modified accounts of `changes`. Returns the new version with its hash, unless none is modified.
    ///
    /// Versions before `oldest` become unreadable.
    pub(super) fn commit_changes(
        &self,
        shard_index: usize,
        mut changes: WorkingShard,
        oldest: ShardVersion,
    ) -> Option<(ShardVersion, Hash)> {
        prefetch_values(changes.iter().map(|(working, _)| &**working));
        changes.retain(|(working, _)| working.is_modified);
        if changes.is_empty() {
            return None;
        }
        self.reserve_rows(shard_index, changes.iter().filter(|(working, _)| working.row_index == NEW_ROW).count());

        let (mut tree, mut rows) = (self.tree.lock(), self.rows.write());
        rows.release_before(oldest.rows);
        rows.prefetch_rows(changes.iter().map(|(working, _)| working.row_index));
        let mut keys = Vec::with_capacity(changes.len());
        for (working, prefix) in changes {
            let key = prefix.to_leaf_key(working.row_index);
            let empty_account = Account::new(working.account.address);
            let account = std::mem::replace(&mut working.account, empty_account);
            keys.push(if working.row_index == NEW_ROW {
                rows.push_row(account, key.get_path_bits())
            } else {
                rows.replace_record(working.row_index, account.record);
                key
            });
        }
        let rows = parking_lot::RwLockWriteGuard::downgrade(rows);

        let source = RowSource::for_newest(&rows);
        sort_keys(&mut keys, |leaf| source.compute_path(leaf));
        tree.release_before(oldest.tree);
        let hash = tree.update_leaves(&keys, source.version.row_count, &source);
        Some((ShardVersion { rows: source.version, tree: tree.get_version() }, hash))
    }

    /// Restores `version`, and returns its hash.
    pub(super) fn revert_to(&self, version: ShardVersion) -> Hash {
        let (mut tree, rows) = (self.tree.lock(), self.rows.read());
        let changed_rows = rows.list_replaced_rows(version.rows, rows.get_version());
        let hash = tree.revert_to(version.tree, &changed_rows, &RowSource { rows: &rows, version: version.rows });
        drop(rows);
        self.rows.write().revert_to(version.rows);
        hash
    }

    /// As [`TreeReader::follow_path`], in `version`, which has an account.
    pub(super) fn follow_path(&self, version: ShardVersion, path: &Hash, siblings: &mut Vec<Hash>) -> Option<Account> {
        let (tree, rows) = (self.tree.lock(), self.rows.read());
        let source = &RowSource { rows: &rows, version: version.rows };
        let row_index = TreeReader { tree: &tree, version: version.tree, source }.follow_path(path, siblings)?;
        Some(rows.read_account(row_index, version.rows))
    }

    /// Returns the accounts of `version` in ascending order of path.
    pub(super) fn list_accounts(&self, version: ShardVersion) -> Vec<Account> {
        let row_count = version.rows.row_count;
        let mut keys = Vec::with_capacity(row_count as usize);
        for first_index in (0..row_count).step_by(ROW_GROUP_LENGTH) {
            let tree = self.tree.lock();
            keys.extend((first_index..row_count).take(ROW_GROUP_LENGTH).map(|leaf| tree.get_leaf_key(leaf)));
        }
        sort_keys(&mut keys, |leaf| compute_account_path(&self.rows.read().get_newest(leaf).address));
        self.copy_accounts(&Vec::from_iter(keys.iter().map(|key| key.get_leaf())), version.rows)
    }

    /// Returns the accounts of `newer` that were created or changed after `older`.
    pub(super) fn list_changed_accounts(&self, older: RowsVersion, newer: RowsVersion) -> Vec<Account> {
        let mut row_indices = self.rows.read().list_replaced_rows(older, newer);
        row_indices.extend(older.row_count..newer.row_count);
        self.copy_accounts(&row_indices, newer)
    }

    fn copy_accounts(&self, row_indices: &[u32], version: RowsVersion) -> Vec<Account> {
        let mut accounts = Vec::with_capacity(row_indices.len());
        for group in row_indices.chunks(ROW_GROUP_LENGTH) {
            let rows = self.rows.read();
            rows.prefetch_accounts(group.iter().copied());
            accounts.extend(group.iter().map(|row_index| rows.read_account(*row_index, version)));
        }
        accounts
    }
}
