//! Copies stored accounts on any thread, so that the sequential part of execution waits for none of their cache misses.

use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use tilbury_parallel::PrefetchList;
use tilbury_types::Address;

use super::path::{PathPrefix, compute_path_prefixes};
use super::rows::Rows;
use super::shard::Shard;
use crate::account::Account;

/// The row index of an account that the store lacks.
pub(super) const NEW_ROW: u32 = u32::MAX;
/// Number of accounts that are looked up together. A group waits for the latency of memory three times.
const GROUP_LENGTH: usize = 256;
/// Number of entries of the cache in [`list_distinct_addresses`].
const RECENT_ADDRESS_COUNT: usize = 1 << 12;

/// The copy of an account that a block changes.
#[derive(Clone, Debug)]
#[repr(align(64))]
pub(crate) struct WorkingAccount {
    pub(super) account: Account,
    pub(super) row_index: u32,
    pub(super) is_modified: bool,
    /// Whether the account may have an [`crate::AccountControls`] record. Execution looks for one only then.
    pub(crate) is_controlled: bool,
}

impl WorkingAccount {
    /// Copies the account of `address` from the `rows` of its shard. It tries `row_index` first, and a guess of
    /// [`NEW_ROW`] is final.
    #[inline]
    fn from_rows(rows: &Rows, address: &Address, prefix: PathPrefix, mut row_index: u32) -> Self {
        if row_index != NEW_ROW && rows.get_newest(row_index).address != *address {
            row_index = rows.find_row(address, prefix).unwrap_or(NEW_ROW);
        }
        let account = if row_index == NEW_ROW { Account::new(*address) } else { rows.get_newest(row_index).clone() };
        Self { account, row_index, is_modified: false, is_controlled: true }
    }

    #[inline]
    pub(crate) fn get_account(&self) -> &Account {
        &self.account
    }

    /// Returns the account and marks it as modified.
    #[inline]
    pub(crate) fn modify_account(&mut self) -> &mut Account {
        self.is_modified = true;
        &mut self.account
    }

    /// Returns whether the account does not exist yet.
    #[inline]
    pub(crate) fn is_new(&self) -> bool {
        self.row_index == NEW_ROW && !self.is_modified
    }
}

/// Copies of the stored accounts of a list of addresses. A few accounts can be in it twice.
pub(crate) struct CopiedAccounts {
    pub(super) accounts: Vec<WorkingAccount>,
    /// The path of each of `accounts`.
    pub(super) prefixes: Vec<PathPrefix>,
    /// The index in `accounts` of each address of the list.
    pub(super) positions: Vec<u32>,
}

/// The shards of a store.
#[derive(Clone, Debug)]
pub(crate) struct StoredAccounts(pub(super) Arc<[Shard]>);

impl StoredAccounts {
    /// Copies the account of `address`, whose path starts with `prefix`.
    pub(super) fn copy_account(&self, address: &Address, prefix: PathPrefix) -> CopiedAccounts {
        // An `AccountReader` can hold this lock too.
        let rows = self.0[prefix.get_shard_index()].rows.read_recursive();
        let copy = WorkingAccount::from_rows(&rows, address, prefix, rows.guess_row(prefix).unwrap_or(NEW_ROW));
        CopiedAccounts { accounts: vec![copy], prefixes: vec![prefix], positions: vec![0] }
    }

    /// Locks all shards for reading. A lock per account would move its cache line between the cores.
    pub(crate) fn lock_shards(&self) -> AccountReader<'_> {
        AccountReader { shards: self.0.iter().map(|shard| shard.rows.read()).collect() }
    }
}

/// The newest version of a store.
pub(crate) struct AccountReader<'a> {
    shards: Vec<RwLockReadGuard<'a, Rows>>,
}

impl AccountReader<'_> {
    /// Copies the accounts of `addresses`. `has_controls` yields [`WorkingAccount::is_controlled`].
    pub(crate) fn copy_accounts(
        &self,
        addresses: &[Address],
        has_controls: impl Fn(&Address, PathPrefix) -> bool,
    ) -> CopiedAccounts {
        let (addresses, positions) = list_distinct_addresses(addresses);
        let prefixes = compute_path_prefixes(addresses.iter().map(|address| **address));
        let mut accounts = Vec::with_capacity(addresses.len());
        let mut prefetches = PrefetchList::default();
        let get_rows = |prefix: &PathPrefix| &*self.shards[prefix.get_shard_index()];
        // Each loop needs the memory that the previous one has prefetched.
        for (addresses, prefixes) in addresses.chunks(GROUP_LENGTH).zip(prefixes.chunks(GROUP_LENGTH)) {
            prefixes.iter().for_each(|prefix| get_rows(prefix).locate_slots(*prefix, &mut prefetches));
            prefetches.prefetch_values();
            let mut guesses = [None; GROUP_LENGTH];
            for (guess, prefix) in guesses.iter_mut().zip(prefixes) {
                let rows = get_rows(prefix);
                *guess = rows.guess_row(*prefix).map(|row_index| (row_index, rows.get_newest(row_index)));
                guess.iter().for_each(|(_, account)| prefetches.push_value(*account));
            }
            prefetches.prefetch_values();
            guesses.iter().flatten().for_each(|(_, account)| account.record.prefetch_allocation());
            accounts.extend(itertools::izip!(addresses, prefixes, guesses).map(|(address, prefix, guess)| {
                let row_index = guess.map_or(NEW_ROW, |(row_index, _)| row_index);
                let copy = WorkingAccount::from_rows(get_rows(prefix), address, *prefix, row_index);
                WorkingAccount { is_controlled: has_controls(address, *prefix), ..copy }
            }));
        }
        CopiedAccounts { accounts, prefixes, positions }
    }
}

/// Returns `addresses` without most repetitions, and the index in that list of each of `addresses`.
///
/// A few accounts are in half of all transfers. A direct-mapped cache finds those at a fraction of the cost of their paths.
/// Addresses that collide in it only stay repeated, so it needs no secret hash.
fn list_distinct_addresses(addresses: &[Address]) -> (Vec<&Address>, Vec<u32>) {
    let Some(first_address) = addresses.first() else { return (Vec::new(), Vec::new()) };
    let mut recent_indices = vec![0u32; RECENT_ADDRESS_COUNT.min(addresses.len().next_power_of_two())];
    let mask = recent_indices.len() - 1;
    let mut distinct = vec![first_address; addresses.len() + 1];
    let mut distinct_count = 1;
    // Whether an address is new is unpredictable, so no branch depends on it.
    let find_index = |address| {
        distinct[distinct_count as usize] = address;
        let index = &mut recent_indices[usize::from(u16::from_le_bytes([address.0[0], address.0[1]])) & mask];
        let is_new = distinct[*index as usize] != address;
        *index = std::hint::select_unpredictable(is_new, distinct_count, *index);
        distinct_count += u32::from(is_new);
        *index
    };
    let indices = addresses.iter().map(find_index).collect();
    distinct.truncate(distinct_count as usize);
    (distinct, indices)
}
