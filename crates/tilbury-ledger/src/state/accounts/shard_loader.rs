//! Builds a shard from the sorted parts of a snapshot and from unsorted changes.
//!
//! Each part becomes rows and hashes while it is in the CPU cache, so a load never holds a copy of a whole shard.

use std::cmp::Ordering;

use itertools::Itertools;
use tilbury_types::state::compute_account_path;
use tilbury_types::{Address, Hash};

use super::capacity::compute_margin;
use super::path::{LeafKey, compute_path_prefixes};
use super::rows::Rows;
use super::shard::{RowSource, Shard, ShardVersion};
use super::tree_builder::{TreeBuilder, UnorderedLeaves};
use crate::account::Account;

/// An account with the path bits of its [`LeafKey`].
type LocatedAccount = (u32, Account);

/// A shard with its only version and its hash.
pub(crate) struct LoadedShard(pub(super) Shard, pub(super) ShardVersion, pub(super) Hash);

pub(crate) struct ShardLoader {
    output: IndexlessShard,
    /// In ascending order of path.
    changes: Vec<LocatedAccount>,
    /// The number of `changes` that have become rows.
    applied_count: usize,
}

struct IndexlessShard {
    rows: Rows,
    tree: TreeBuilder,
}

impl IndexlessShard {
    /// Leaves `account` empty. Moving it through a local variable would stall store forwarding.
    #[inline(always)]
    fn take_account(&mut self, path_bits: u32, account: &mut Account) -> Result<(), UnorderedLeaves> {
        let key = LeafKey::new(path_bits, self.rows.take_unindexed_row(account));
        self.tree.push_leaf(key, || RowSource::for_newest(&self.rows))
    }
}

/// Sorts `accounts` by path, and combines each with the later ones of its address through `merge_accounts`.
fn sort_accounts<E>(
    mut accounts: Vec<Account>,
    merge_accounts: impl Fn(&mut Account, Account) -> Result<(), E>,
) -> Result<Vec<LocatedAccount>, E> {
    let prefixes = compute_path_prefixes(accounts.iter().map(|account| account.address));
    let mut keys = Vec::from_iter(prefixes.iter().zip(0..).map(|(prefix, index)| prefix.to_leaf_key(index)));
    keys.sort_unstable();
    let mut sorted: Vec<LocatedAccount> = Vec::with_capacity(keys.len());
    for ties in keys.chunk_by_mut(LeafKey::has_same_bits) {
        let get_address = |key: &LeafKey| accounts[key.get_leaf() as usize].address;
        // Most ties are records of one account, whose order needs no path.
        if ties.len() > 1 && !ties.iter().map(get_address).all_equal() {
            ties.sort_by_cached_key(|key| compute_account_path(&get_address(key)));
        }
        for (index, key) in ties.iter().enumerate() {
            let account = std::mem::replace(&mut accounts[key.get_leaf() as usize], Account::new(Address([0; 32])));
            match sorted.last_mut().filter(|(_, earlier)| index > 0 && earlier.address == account.address) {
                Some((_, earlier)) => merge_accounts(earlier, account)?,
                None => sorted.push((key.get_path_bits(), account)),
            }
        }
    }
    Ok(sorted)
}

/// Each argument is an account's path bits and its address.
#[inline]
fn compare_paths(first: (u32, &Address), second: (u32, &Address)) -> Ordering {
    first.0.cmp(&second.0).then_with(|| match first.1 == second.1 {
        true => Ordering::Equal,
        false => compute_account_path(first.1).cmp(&compute_account_path(second.1)),
    })
}

impl ShardLoader {
    /// Starts a shard whose sorted parts have about `sorted_count` accounts. An item of `changes` replaces the account of
    /// its address in those parts, and the earlier ones in `changes`.
    pub(crate) fn with_changes(sorted_count: usize, changes: Vec<Account>) -> Self {
        let replace_account = |earlier: &mut Account, later| {
            *earlier = later;
            Ok::<_, std::convert::Infallible>(())
        };
        let Ok(changes) = sort_accounts(changes, replace_account);
        Self::new(sorted_count, changes)
    }

    /// Starts a shard that has only `accounts`. `merge_accounts` combines one with a later one of the same address.
    pub(crate) fn with_merged_accounts<E>(
        accounts: Vec<Account>,
        merge_accounts: impl Fn(&mut Account, Account) -> Result<(), E>,
    ) -> Result<Self, E> {
        Ok(Self::new(0, sort_accounts(accounts, merge_accounts)?))
    }

    fn new(sorted_count: usize, changes: Vec<LocatedAccount>) -> Self {
        let tree = TreeBuilder::new(sorted_count.max(changes.len()));
        Self { output: IndexlessShard { rows: Rows::default(), tree }, changes, applied_count: 0 }
    }

    /// Adds `accounts`, whose paths must ascend from those of the earlier parts. A later call may be the one that fails.
    pub(crate) fn push_sorted_part(&mut self, mut accounts: Vec<Account>) -> Result<(), UnorderedLeaves> {
        let prefixes = compute_path_prefixes(accounts.iter().map(|account| account.address));
        for (prefix, account) in prefixes.iter().zip(&mut accounts) {
            let path_bits = prefix.to_leaf_key(0).get_path_bits();
            let mut order = Ordering::Less;
            while order.is_lt()
                && let Some((change_bits, change)) = self.changes.get_mut(self.applied_count)
            {
                order = compare_paths((*change_bits, &change.address), (path_bits, &account.address));
                if order.is_le() {
                    self.output.take_account(*change_bits, change)?;
                    self.applied_count += 1;
                }
            }
            if order.is_ne() {
                self.output.take_account(path_bits, account)?;
            }
        }
        Ok(())
    }

    /// Adds the remaining changes, and indexes the rows of the shard `shard_index`.
    pub(crate) fn finish_shard(mut self, shard_index: usize) -> Result<LoadedShard, UnorderedLeaves> {
        for (path_bits, change) in &mut self.changes[self.applied_count..] {
            self.output.take_account(*path_bits, change)?;
        }
        let IndexlessShard { rows, tree } = self.output;
        let (tree, hash) = tree.finish_tree(&RowSource::for_newest(&rows))?;
        // A lower capacity could mean shorter buckets than the tree has.
        let row_count = tree.leaves.len();
        let capacity = tree.capacity.max(row_count + compute_margin(shard_index, row_count) / 8);
        let (shard, version) = Shard::from_unindexed_rows(rows, tree, capacity);
        Ok(LoadedShard(shard, version, hash))
    }
}
