//! Finds the rows of many accounts from any thread, so that their cache misses overlap.

use parking_lot::{RwLock, RwLockReadGuard};
use tilbury_parallel::PrefetchList;
use tilbury_types::Address;

use super::path::{PathPrefix, compute_path_prefixes};
use super::rows::Rows;
use super::version::AccountsVersion;
use crate::account::Account;
use crate::parallel::PREFETCH_GROUP_LENGTH;

/// The result of a search in a shard's index, which has compared no address.
pub(super) struct Lookup<'a> {
    pub(super) prefix: PathPrefix,
    /// `None` if the shard could not be locked.
    pub(super) rows: Option<RwLockReadGuard<'a, Rows>>,
    /// The first candidate, which is being loaded into the CPU cache.
    pub(super) row_index: Option<u32>,
    /// Whether there are further candidates.
    pub(super) is_ambiguous: bool,
}

impl Lookup<'_> {
    pub(super) fn get_account(&self) -> Option<&Account> {
        Some(self.rows.as_ref()?.get_newest(self.row_index?))
    }
}

impl AccountsVersion {
    pub(super) fn get_row_count(&self, prefix: PathPrefix) -> u32 {
        self.shards[prefix.get_shard_index()].rows.row_count
    }

    /// Passes the look-ups of `prefixes` to `visit_group`, in order.
    ///
    /// With several `prefixes`, `lock_rows` must lock recursively: a group can have one shard twice, and the ledger can queue for it in between.
    pub(super) fn visit_lookups<'a>(
        &'a self,
        prefixes: &[PathPrefix],
        lock_rows: impl Fn(&'a RwLock<Rows>) -> Option<RwLockReadGuard<'a, Rows>>,
        mut visit_group: impl FnMut(&[Lookup<'a>]),
    ) {
        let mut lookups = Vec::with_capacity(PREFETCH_GROUP_LENGTH);
        let mut prefetches = PrefetchList::default();
        for group in prefixes.chunks(PREFETCH_GROUP_LENGTH) {
            // A lock is an atomic operation, which would keep the cache misses around it from overlapping.
            lookups.extend(group.iter().map(|&prefix| {
                let rows = lock_rows(&self.store[prefix.get_shard_index()].rows);
                Lookup { prefix, rows, row_index: None, is_ambiguous: false }
            }));
            for lookup in &lookups {
                lookup.rows.iter().for_each(|rows| rows.locate_slots(lookup.prefix, &mut prefetches));
            }
            prefetches.prefetch_values();
            for lookup in &mut lookups {
                let Some(rows) = &lookup.rows else { continue };
                let mut row_indices = rows.iterate_candidate_rows(lookup.prefix, self.get_row_count(lookup.prefix));
                lookup.row_index = row_indices.next();
                lookup.is_ambiguous = lookup.row_index.is_some() && row_indices.next().is_some();
                lookup.row_index.into_iter().for_each(|row_index| prefetches.push_value(rows.get_newest(row_index)));
            }
            prefetches.prefetch_values();
            visit_group(&lookups);
            lookups.clear();
        }
    }

    /// Loads what [`Self::find_account`] reads for `addresses` into the CPU cache.
    pub(crate) fn warm_accounts(&self, addresses: impl ExactSizeIterator<Item = Address>) {
        let warm_records = |group: &[Lookup]| {
            group.iter().filter_map(Lookup::get_account).for_each(|account| account.record.prefetch_allocation());
        };
        self.visit_lookups(&compute_path_prefixes(addresses), RwLock::try_read_recursive, warm_records);
    }
}
