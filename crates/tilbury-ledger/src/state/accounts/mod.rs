//! The accounts and their tree: one copy, updated in place, whose earlier versions stay readable through undo logs.
//!
//! A block executes on a [`WorkingSet`]. Committing it stores and hashes the changes, one task per shard, and yields an
//! [`AccountsVersion`]. The hashes are those of the binary tree of [`tilbury_types::state`].

mod account_reader;
mod account_table;
mod capacity;
mod hash_tree;
mod lookups;
mod path;
mod rows;
mod shard;
mod shard_loader;
mod short_paths;
#[cfg(test)]
mod tests;
mod tree_builder;
mod tree_reader;
mod tree_update;
mod version;
mod working_set;

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::Hash;

pub(crate) use self::account_reader::AccountReader;
use self::account_reader::StoredAccounts;
pub(crate) use self::account_table::{AccountIndex, AccountTable};
use self::capacity::compute_margin;
pub use self::path::ShortPath;
pub(crate) use self::path::{PathPrefix, SHARD_COUNT, compute_path_prefixes};
use self::shard::{Shard, ShardVersion};
pub(crate) use self::shard_loader::{LoadedShard, ShardLoader};
pub use self::short_paths::AccountCutoff;
pub(crate) use self::tree_builder::UnorderedLeaves;
pub(crate) use self::version::AccountsVersion;
pub(crate) use self::working_set::WorkingSet;
use crate::parallel::{map_reading_tasks, map_tasks};
use crate::state::tree::TreeDigest;

/// The only writer of a set of shards.
#[derive(Debug)]
pub(crate) struct AccountStore {
    /// The versions from the oldest one that may have a reader to the newest.
    versions: VecDeque<Arc<AccountsVersion>>,
}

impl AccountStore {
    /// Returns a store without accounts that has room for about `account_count`.
    pub(crate) fn with_capacity(account_count: usize) -> Self {
        let store: Arc<[Shard]> = (0..SHARD_COUNT).map(|_| Shard::default()).collect();
        let mean_length = account_count / SHARD_COUNT;
        for (index, shard) in store.iter().enumerate().filter(|_| mean_length > 0) {
            shard.set_capacity(mean_length + 3 * mean_length.isqrt() + compute_margin(index, mean_length) / 8);
        }
        Self::from_loaded_shards(store, Vec::new())
    }

    /// `versions` has the index, the version and the hash of each shard of `store` that has an account.
    fn from_loaded_shards(store: Arc<[Shard]>, versions: Vec<(usize, (ShardVersion, Hash))>) -> Self {
        let subtrees = [TreeDigest { leaf_count: 0, root: Hash::ZERO }; 2 * SHARD_COUNT];
        let mut version = AccountsVersion { store, shards: [ShardVersion::default(); SHARD_COUNT], subtrees };
        version.update_shards(versions);
        Self { versions: [Arc::new(version)].into() }
    }

    /// Builds a store of about `account_count` accounts. `load_shard` runs in parallel, for each shard's index.
    pub(crate) fn from_shards<E: Send>(
        account_count: usize,
        load_shard: impl Fn(usize) -> Result<LoadedShard, E> + Send + Sync,
    ) -> Result<Self, E> {
        let (mut shards, mut versions) = (Vec::new(), Vec::new());
        for (index, result) in map_reading_tasks(0..SHARD_COUNT, account_count, load_shard).into_iter().enumerate() {
            let LoadedShard(shard, version, hash) = result?;
            shards.push(shard);
            versions.extend((version.rows.row_count > 0).then_some((index, (version, hash))));
        }
        Ok(Self::from_loaded_shards(shards.into(), versions))
    }

    pub(crate) fn get_newest(&self) -> &Arc<AccountsVersion> {
        self.versions.back().expect("a store has a version")
    }

    /// Returns an empty write buffer over the newest version. It is valid until the next commit or revert.
    pub(crate) fn create_working_set(&self) -> WorkingSet {
        WorkingSet::new(StoredAccounts(Arc::clone(&self.get_newest().store)))
    }

    /// Stores the modified accounts of `changes`, and returns the newest version.
    pub(crate) fn commit_changes(&mut self, changes: WorkingSet) -> Arc<AccountsVersion> {
        self.commit_with_backlog(changes, 0)
    }

    /// As [`Self::commit_changes`], in a series of `backlog_count` more blocks. Their total work can justify the worker threads.
    pub(crate) fn commit_with_backlog(
        &mut self,
        mut changes: WorkingSet,
        backlog_count: usize,
    ) -> Arc<AccountsVersion> {
        while self.versions.len() > 1 && Arc::strong_count(&self.versions[0]) == 1 {
            self.versions.pop_front();
        }
        let (oldest, work_count) = (&self.versions[0], changes.count_accounts() * (1 + backlog_count));
        let tasks = changes.group_by_shard().into_iter().enumerate().filter(|(_, accounts)| !accounts.is_empty());
        let results = map_tasks(tasks, work_count, |(index, accounts)| {
            Some((index, oldest.store[index].commit_changes(index, accounts, oldest.shards[index])?))
        });
        let results = Vec::from_iter(results.into_iter().flatten());
        if !results.is_empty() {
            let mut version = Arc::clone(self.get_newest());
            Arc::make_mut(&mut version).update_shards(results);
            self.versions.push_back(version);
        }
        Arc::clone(self.get_newest())
    }

    /// Undoes the commits after `version`. Their versions must not be read again.
    pub(crate) fn revert_to(&mut self, version: &Arc<AccountsVersion>) {
        let newest = Arc::clone(self.get_newest());
        while self.versions.pop_back_if(|newer| !Arc::ptr_eq(newer, version)).is_some() {}
        assert!(!self.versions.is_empty(), "the version to restore is not an ancestor of the newest one");
        restore_shards(&newest, version);
    }

    /// Returns an independent store whose versions are copies of `older`, if there is one, and then of `version`.
    pub(crate) fn copy_versions(&self, older: Option<&AccountsVersion>, version: &AccountsVersion) -> Self {
        let store: Arc<[Shard]> = version.store.iter().cloned().collect();
        let copy_version = |it: &AccountsVersion| Arc::new(AccountsVersion { store: Arc::clone(&store), ..*it });
        let copy = Self { versions: older.into_iter().chain([version]).map(copy_version).collect() };
        restore_shards(self.get_newest(), copy.get_newest());
        copy
    }

    pub(crate) fn get_oldest(&self) -> &Arc<AccountsVersion> {
        &self.versions[0]
    }
}

/// Reverts the shards of `version`, which have the content of `newest`.
fn restore_shards(newest: &AccountsVersion, version: &AccountsVersion) {
    let indices: Vec<_> = (0..SHARD_COUNT).filter(|index| newest.shards[*index] != version.shards[*index]).collect();
    let work_count =
        indices.iter().map(|index| newest.shards[*index].rows.count_changes(version.shards[*index].rows)).sum();
    map_tasks(indices, work_count, |index| {
        let root = version.store[index].revert_to(version.shards[index]);
        assert_eq!(
            root,
            version.subtrees[SHARD_COUNT + index].root,
            "reverting shard {index} has not restored its hash"
        );
    });
}
