//! The accounts as they were after one commit. Any thread can read them while the ledger commits and reverts later ones.

use std::fmt;
use std::sync::Arc;

use tilbury_types::state::{compute_account_path, hash_account_node, is_right_branch};
use tilbury_types::{Address, Hash};

use super::path::{PathPrefix, SHARD_COUNT};
use super::shard::{Shard, ShardVersion};
use crate::account::Account;
use crate::state::tree::TreeDigest;

/// A version of the accounts. The store retains the undo entries that it needs for as long as it exists.
#[derive(Clone)]
pub(crate) struct AccountsVersion {
    pub(super) store: Arc<[Shard]>,
    pub(super) shards: [ShardVersion; SHARD_COUNT],
    /// The subtrees down to the shards, numbered as in a heap: 1 is the top, and shard `i` is at `SHARD_COUNT + i`.
    pub(super) subtrees: [TreeDigest; 2 * SHARD_COUNT],
}

impl fmt::Debug for AccountsVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_digest().fmt(formatter)
    }
}

impl AccountsVersion {
    /// Records the versions and hashes of the changed shards, and refreshes the subtrees above them.
    pub(super) fn update_shards(&mut self, changes: Vec<(usize, (ShardVersion, Hash))>) {
        let mut is_changed = [false; 2 * SHARD_COUNT];
        for (index, (version, root)) in changes {
            self.shards[index] = version;
            self.subtrees[SHARD_COUNT + index] = TreeDigest { leaf_count: version.rows.row_count.into(), root };
            is_changed[(SHARD_COUNT + index) / 2] = true;
        }
        for position in (1..SHARD_COUNT).rev() {
            if is_changed[position] {
                let (left, right) = (self.subtrees[2 * position], self.subtrees[2 * position + 1]);
                let root = match (left.leaf_count, right.leaf_count) {
                    (1, 0) => left.root,
                    (0, 1) => right.root,
                    _ => hash_account_node(&left.root, &right.root),
                };
                self.subtrees[position] = TreeDigest { leaf_count: left.leaf_count + right.leaf_count, root };
                is_changed[position / 2] = true;
            }
        }
    }

    pub(crate) fn get_digest(&self) -> TreeDigest {
        self.subtrees[1]
    }

    /// Returns the account of `address`, whose path starts with `prefix`.
    pub(crate) fn find_account(&self, address: &Address, prefix: PathPrefix) -> Option<Account> {
        let (rows, version) =
            (self.store[prefix.get_shard_index()].rows.read(), self.shards[prefix.get_shard_index()].rows);
        let row_index = rows.find_row(address, prefix).filter(|row_index| *row_index < version.row_count)?;
        Some(rows.read_account(row_index, version))
    }

    /// Returns the content of the first subtree on the path of `address` with at most one account, and the siblings above it.
    pub(crate) fn prove_account(&self, address: &Address) -> (Option<Account>, Vec<Hash>) {
        let (path, mut position, mut siblings) = (compute_account_path(address), 1, Vec::new());
        while position < SHARD_COUNT {
            if self.subtrees[position].leaf_count > 1 {
                position = 2 * position + usize::from(is_right_branch(&path, siblings.len()));
                siblings.push(self.subtrees[position ^ 1].root);
            } else {
                position = 2 * position + self.subtrees[2 * position + 1].leaf_count as usize;
            }
        }
        let (shard, version) = (&self.store[position - SHARD_COUNT], self.shards[position - SHARD_COUNT]);
        let account = if version.rows.row_count > 0 { shard.follow_path(version, &path, &mut siblings) } else { None };
        (account, siblings)
    }

    /// Returns the accounts whose paths start with the byte `shard_index`, in ascending order of path.
    pub(crate) fn list_shard_accounts(&self, shard_index: usize) -> Vec<Account> {
        self.store[shard_index].list_accounts(self.shards[shard_index])
    }

    /// Returns the accounts of the shard `shard_index` that were created or changed after `older`, in any order.
    pub(crate) fn list_changed_accounts(&self, older: &Self, shard_index: usize) -> Vec<Account> {
        assert!(Arc::ptr_eq(&self.store, &older.store), "the versions belong to different stores");
        self.store[shard_index].list_changed_accounts(older.shards[shard_index].rows, self.shards[shard_index].rows)
    }

    /// Iterates over the accounts in ascending order of path. It copies one shard at a time.
    pub(crate) fn iterate_accounts(&self) -> impl Iterator<Item = Account> {
        (0..SHARD_COUNT).flat_map(|shard_index| self.list_shard_accounts(shard_index))
    }
}
