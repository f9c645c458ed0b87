//! Names an account by the first 40 bits of its path, which are the bits by which a shard's index finds its row.
//!
//! Two accounts can share those bits, and two nodes can know different accounts. So a resolved address is only a guess,
//! which the caller must check against a digest.

use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_types::Address;

use super::lookups::Lookup;
use super::path::{PathPrefix, SHARD_COUNT, ShortPath, compute_path_prefixes};
use super::rows::Rows;
use super::version::AccountsVersion;
use crate::FinalizedState;

/// The accounts that one finalized state has. It holds in later states of the same ledger, until a snapshot replaces that.
#[derive(Clone, Debug)]
pub struct AccountCutoff {
    /// A shard appends its rows in the order of their creation.
    row_counts: Arc<[u32; SHARD_COUNT]>,
}

/// The oldest account with some short path.
struct Match {
    address: Address,
    row_index: u32,
    is_unique: bool,
}

impl Lookup<'_> {
    fn find_match(&self, version: &AccountsVersion) -> Option<Match> {
        let (rows, row_index) = self.rows.as_ref().zip(self.row_index)?;
        match self.is_ambiguous {
            false => Some(Match { address: rows.get_newest(row_index).address, row_index, is_unique: true }),
            true => version.compare_candidates(rows, self.prefix),
        }
    }
}

impl AccountsVersion {
    /// The index keeps only a part of each hash, so several candidates are told apart by their paths.
    #[cold]
    fn compare_candidates(&self, rows: &Rows, prefix: PathPrefix) -> Option<Match> {
        let has_short_path = |row_index: &u32| {
            PathPrefix::from_address(&rows.get_newest(*row_index).address).to_short_path() == prefix.to_short_path()
        };
        let candidates = rows.iterate_candidate_rows(prefix, self.get_row_count(prefix));
        let row_indices = Vec::from_iter(candidates.filter(has_short_path));
        let row_index = *row_indices.iter().min()?;
        Some(Match { address: rows.get_newest(row_index).address, row_index, is_unique: row_indices.len() == 1 })
    }
}

impl FinalizedState {
    /// Returns the accounts of this state, for [`Self::abbreviate_addresses`] on a later one.
    pub fn get_account_cutoff(&self) -> AccountCutoff {
        AccountCutoff { row_counts: Arc::new(self.state.accounts.shards.map(|shard| shard.rows.row_count)) }
    }

    /// Returns the short path of each of `addresses` whose account is within `cutoff`, and shares it with no other account.
    ///
    /// It never waits: an address gets `None` too while the ledger writes to its shard.
    pub fn abbreviate_addresses(&self, addresses: &[Address], cutoff: &AccountCutoff) -> Vec<Option<ShortPath>> {
        let accounts = &self.state.accounts;
        let prefixes = compute_path_prefixes(addresses.iter().copied());
        let mut short_paths = Vec::with_capacity(addresses.len());
        let mut abbreviate_address = |lookup: &Lookup| {
            let (index, found) = (short_paths.len(), lookup.find_match(accounts));
            let row_count = cutoff.row_counts[prefixes[index].get_shard_index()];
            let is_usable =
                found.is_some_and(|it| it.is_unique && it.row_index < row_count && it.address == addresses[index]);
            short_paths.push(is_usable.then(|| prefixes[index].to_short_path()));
        };
        accounts.visit_lookups(&prefixes, RwLock::try_read_recursive, |group| {
            group.iter().for_each(&mut abbreviate_address)
        });
        short_paths
    }

    /// Returns the address of the oldest account with each of `short_paths`, so that a new account cannot take over the
    /// short path of an old one. A path without an account gives `None`, or rarely the address of an unrelated account.
    ///
    /// It waits for no execution or hashing, and only if the ledger is storing one shard's rows at both of two attempts.
    pub fn resolve_short_paths(&self, short_paths: &[ShortPath]) -> Vec<Option<Address>> {
        let accounts = &self.state.accounts;
        let resolve_lookup = |lookup: &Lookup| Some(lookup.find_match(accounts)?.address);
        let prefixes = Vec::from_iter(short_paths.iter().copied().map(PathPrefix::from_short_path));
        let mut addresses = Vec::with_capacity(short_paths.len());
        accounts.visit_lookups(&prefixes, RwLock::try_read_recursive, |group| {
            addresses.extend(group.iter().map(resolve_lookup));
        });
        // A shard is locked for microseconds, but a thread that waits for it gives up its core for milliseconds.
        for (address, prefix) in addresses.iter_mut().zip(prefixes).filter(|(address, _)| address.is_none()) {
            accounts.visit_lookups(&[prefix], |rows| Some(rows.read()), |group| *address = resolve_lookup(&group[0]));
        }
        addresses
    }
}
