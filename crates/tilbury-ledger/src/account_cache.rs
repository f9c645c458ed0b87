//! The accounts that one block reads and writes.

use std::collections::HashMap;

use tilbury_types::{Address, Amount, AssetId};

use crate::account::Account;
use crate::parallel::update_chunks;
use crate::tree::{Located, Tree};

/// The position of an account in an [`AccountCache`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountIndex(u32);

struct CachedAccount {
    located: Located<Account>,
    is_modified: bool,
}

/// A write buffer over the parent's account tree. An absent account reads as an empty one, and a write creates it.
pub(crate) struct AccountCache<'a> {
    tree: &'a Tree<Account>,
    /// Senders choose addresses, so this map needs the standard library's keyed hash.
    indices: HashMap<Address, AccountIndex>,
    accounts: Vec<CachedAccount>,
}

impl<'a> AccountCache<'a> {
    /// Returns an empty cache with space for `capacity` accounts.
    pub(crate) fn new(tree: &'a Tree<Account>, capacity: usize) -> Self {
        Self { tree, indices: HashMap::with_capacity(capacity), accounts: Vec::with_capacity(capacity) }
    }

    /// Reads the accounts of `addresses` that are not cached yet, and returns the index of each address.
    pub(crate) fn load_accounts(&mut self, addresses: impl Iterator<Item = Address>) -> Vec<AccountIndex> {
        let loaded_count = self.accounts.len();
        let indices = addresses.map(|address| {
            *self.indices.entry(address).or_insert_with(|| {
                let located = Located { path_prefix: 0, leaf: Account::new(address) };
                self.accounts.push(CachedAccount { located, is_modified: false });
                AccountIndex(self.accounts.len() as u32 - 1)
            })
        });
        let indices = indices.collect();
        let tree = self.tree;
        update_chunks(&mut self.accounts[loaded_count..], |accounts| {
            for CachedAccount { located, .. } in accounts.iter_mut() {
                *located = Located::new(Account::new(located.leaf.address));
            }
            // Without hashing between them, the cache misses of consecutive lookups overlap.
            for CachedAccount { located, .. } in accounts {
                if let Some(account) = tree.find(&located.leaf.address, located.path_prefix) {
                    located.leaf = account.clone();
                }
            }
        });
        indices
    }

    pub(crate) fn get_account(&self, index: AccountIndex) -> &Account {
        &self.accounts[index.0 as usize].located.leaf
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
            let index = self.load_accounts(std::iter::once(address))[0];
            self.modify_account(index).credit(asset, amount);
        }
    }

    /// Returns the modified accounts.
    pub(crate) fn into_changes(self) -> Vec<Located<Account>> {
        self.accounts.into_iter().filter(|cached| cached.is_modified).map(|cached| cached.located).collect()
    }
}
