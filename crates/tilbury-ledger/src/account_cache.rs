//! The accounts that one block reads and writes.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use tilbury_types::{Address, Amount, AssetId};

use crate::account::Account;
use crate::parallel::update_chunks;
use crate::tree::{Located, MAX_PREFETCH_PATH_COUNT, Tree};

/// The position of an account in an [`AccountCache`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountIndex(u32);

struct CachedAccount {
    located: Located<Account>,
    is_stored: bool,
    is_modified: bool,
}

/// A write buffer over the parent's account tree. An absent account reads as an empty one, and a write creates it.
pub(crate) struct AccountCache<'a> {
    tree: &'a Tree<Account>,
    /// Senders choose addresses, so `indices` needs a keyed hash.
    table_hasher: RandomState,
    /// It holds no addresses, so that it fits in a core's cache.
    indices: HashTable<AccountIndex>,
    accounts: Vec<CachedAccount>,
}

impl<'a> AccountCache<'a> {
    /// Returns an empty cache with space for `capacity` accounts.
    pub(crate) fn new(tree: &'a Tree<Account>, capacity: usize) -> Self {
        Self {
            tree,
            table_hasher: RandomState::new(),
            indices: HashTable::with_capacity(capacity),
            accounts: Vec::with_capacity(capacity),
        }
    }

    /// Returns the hash that [`AccountCache::load_accounts`] needs for `address`. Any thread can compute it.
    pub(crate) fn hash_address(&self, address: &Address) -> u64 {
        self.table_hasher.hash_one(address)
    }

    /// Reads the accounts of `addresses` that are not cached yet, and returns the index of each address.
    pub(crate) fn load_accounts(&mut self, addresses: impl Iterator<Item = (Address, u64)>) -> Vec<AccountIndex> {
        let loaded_count = self.accounts.len();
        let indices = addresses.map(|(address, table_hash)| self.reserve_index(address, table_hash)).collect();
        let tree = self.tree;
        update_chunks(&mut self.accounts[loaded_count..], |accounts| {
            accounts.chunks_mut(MAX_PREFETCH_PATH_COUNT).for_each(|accounts| read_accounts(tree, accounts));
        });
        indices
    }

    fn reserve_index(&mut self, address: Address, table_hash: u64) -> AccountIndex {
        let get_address = |index: &AccountIndex| &self.accounts[index.0 as usize].located.leaf.address;
        let hash_index = |index: &AccountIndex| self.table_hasher.hash_one(get_address(index));
        let entry = self.indices.entry(table_hash, |index| *get_address(index) == address, hash_index);
        let insert_account = || {
            let located = Located { path_prefix: 0, leaf: Account::new(address) };
            self.accounts.push(CachedAccount { located, is_stored: false, is_modified: false });
            AccountIndex(self.accounts.len() as u32 - 1)
        };
        *entry.or_insert_with(insert_account).get()
    }

    pub(crate) fn get_account(&self, index: AccountIndex) -> &Account {
        &self.accounts[index.0 as usize].located.leaf
    }

    /// Returns whether the account at `index` does not exist yet.
    pub(crate) fn is_new_account(&self, index: AccountIndex) -> bool {
        let cached = &self.accounts[index.0 as usize];
        !cached.is_stored && !cached.is_modified
    }

    /// Returns the account at `index` and marks it as modified.
    pub(crate) fn modify_account(&mut self, index: AccountIndex) -> &mut Account {
        let cached = &mut self.accounts[index.0 as usize];
        cached.is_modified = true;
        &mut cached.located.leaf
    }

    /// Adds `amount` of `asset` to the account of `address`. A zero amount does not create the account.
    pub(crate) fn credit(&mut self, address: Address, asset: AssetId, amount: Amount) {
        if amount.0 > 0 {
            let index = self.load_accounts(std::iter::once((address, self.hash_address(&address))))[0];
            self.modify_account(index).credit(asset, amount);
        }
    }

    /// Returns the modified accounts.
    pub(crate) fn into_changes(self) -> Vec<Located<Account>> {
        self.accounts.into_iter().filter(|cached| cached.is_modified).map(|cached| cached.located).collect()
    }
}

/// Fills in the path and the record of each of `accounts`, of which only the address is set.
fn read_accounts(tree: &Tree<Account>, accounts: &mut [CachedAccount]) {
    for CachedAccount { located, .. } in accounts.iter_mut() {
        *located = Located::new(Account::new(located.leaf.address));
    }
    tree.prefetch_leaves(accounts.iter().map(|cached| &cached.located));
    for CachedAccount { located, is_stored, .. } in accounts {
        if let Some(account) = tree.find(&located.leaf.address, located.path_prefix) {
            (located.leaf, *is_stored) = (account.clone(), true);
        }
    }
}
