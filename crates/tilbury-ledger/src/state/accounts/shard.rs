//! The accounts whose paths start with one byte, with their part of the tree.
//!
//! Only the ledger changes a shard, and only one of its threads at a time. Looking up an account waits at most for the
//! rows of one block to be stored, and never for hashing. The lock of the tree is always taken first.

use parking_lot::{Mutex, RwLock};
use tilbury_types::state::compute_account_path;
use tilbury_types::{Domain, Hash, MessageList, encode_into};

use super::compute_margin;
use super::hash_tree::{HashTree, TreeVersion};
use super::path::compute_paths;
use super::rows::{Rows, RowsVersion};
use super::tree_reader::TreeReader;
use super::working_set::{NEW_ROW, WorkingShard};
use crate::account::Account;
use crate::parallel::warm_cache;
use crate::state::tree::Leaf;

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

fn hash_leaves<'a>(accounts: impl Iterator<Item = &'a Account>) -> Vec<Hash> {
    let mut messages = MessageList::with_capacity(accounts.size_hint().1.unwrap_or(0));
    accounts.for_each(|account| messages.push_message(Domain::AccountLeaf, |bytes| encode_into(account, bytes)));
    messages.compute_hashes()
}

fn compute_row_path(rows: &Rows, row_index: u32) -> Hash {
    compute_account_path(&rows.get_newest(row_index).address)
}

impl Shard {
    pub(super) fn set_capacity(&self, capacity: usize) {
        self.tree.lock().set_capacity(capacity);
        self.rows.write().set_capacity(capacity);
    }

    /// Frees the memory of all versions.
    pub(super) fn drop_content(&self) {
        *self.tree.lock() = HashTree::default();
        *self.rows.write() = Rows::default();
    }

    /// Stores the modified accounts of `changes`, and returns the new version with its hash.
    ///
    /// Versions before `oldest` become unreadable.
    pub(super) fn commit_changes(&self, changes: WorkingShard, oldest: ShardVersion) -> (ShardVersion, Hash) {
        let iterate_modified = || changes.accounts.iter().filter(|working| working.is_modified);
        let leaf_hashes = hash_leaves(iterate_modified().map(|working| &working.account));
        let new_accounts = iterate_modified().filter(|working| working.row_index == NEW_ROW);
        let new_paths = compute_paths(new_accounts.map(|working| working.account.address));
        let row_count = self.rows.read().get_version().row_count as usize + new_paths.len();
        if row_count > self.rows.read().get_capacity() {
            self.set_capacity(row_count + compute_margin(changes.shard_index, row_count));
        }

        let (mut tree, mut rows) = (self.tree.lock(), self.rows.write());
        rows.release_before(oldest.rows);
        warm_cache(iterate_modified().map(|working| rows.load_row(working.row_index)));
        let mut row_indices = Vec::with_capacity(leaf_hashes.len());
        for (working, prefix) in changes.accounts.into_iter().zip(changes.prefixes).filter(|it| it.0.is_modified) {
            row_indices.push(if working.row_index == NEW_ROW {
                rows.push_row(working.account, prefix)
            } else {
                rows.replace_record(working.row_index, working.account.record);
                working.row_index
            });
        }
        let rows = parking_lot::RwLockWriteGuard::downgrade(rows);

        tree.release_before(oldest.tree);
        let mut update = tree.start_update(|row_index| compute_row_path(&rows, row_index));
        update.insert_leaves(&new_paths);
        let hash = update.finish_update(&row_indices, &leaf_hashes);
        (ShardVersion { rows: rows.get_version(), tree: tree.get_version() }, hash)
    }

    /// Restores `version`, and returns its hash.
    pub(super) fn revert_to(&self, version: ShardVersion) -> Hash {
        let mut tree = self.tree.lock();
        let row_indices = self.rows.write().revert_to(version.rows);
        let rows = self.rows.read();
        let leaf_hashes = hash_leaves(row_indices.iter().map(|row_index| rows.get_newest(*row_index)));
        let update = tree.start_revert(version.tree, |row_index| compute_row_path(&rows, row_index));
        update.finish_update(&row_indices, &leaf_hashes)
    }

    /// As [`TreeReader::follow_path`], in `version`, which has an account.
    pub(super) fn follow_path(&self, version: ShardVersion, path: &Hash, siblings: &mut Vec<Hash>) -> Option<Account> {
        let (tree, rows) = (self.tree.lock(), self.rows.read());
        let reader = TreeReader {
            tree: &tree,
            version: version.tree,
            get_path: &|row_index| compute_row_path(&rows, row_index),
            hash_leaf: &|row_index| rows.read_account(row_index, version.rows).compute_hash(),
        };
        reader.follow_path(path, siblings).map(|row_index| rows.read_account(row_index, version.rows))
    }

    /// Returns the accounts of `version` in ascending order of path.
    pub(super) fn list_accounts(&self, version: ShardVersion) -> Vec<Account> {
        /// Number of rows that are copied under one lock.
        const COPY_LENGTH: u32 = 1024;
        let mut accounts = Vec::with_capacity(version.rows.row_count as usize);
        for first_index in (0..version.rows.row_count).step_by(COPY_LENGTH as usize) {
            let (rows, end_index) = (self.rows.read(), version.rows.row_count.min(first_index + COPY_LENGTH));
            accounts.extend((first_index..end_index).map(|row_index| rows.read_account(row_index, version.rows)));
        }
        let paths = compute_paths(accounts.iter().map(|account| account.address));
        let mut order: Vec<_> = paths.iter().map(|path| path.0.as_chunks().0).zip(&accounts).collect();
        order.sort_unstable_by_key(|(words, _)| [0, 1].map(|index| u128::from_be_bytes(words[index])));
        order.into_iter().map(|(_, account)| account.clone()).collect()
    }
}
