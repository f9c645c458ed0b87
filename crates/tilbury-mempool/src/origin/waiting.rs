//! The accepted transactions that cannot enter a batch yet.
//!
//! They pay nothing while they wait, and each finalization checks all of them, so their number has a small limit. The
//! holding with the most loses its newest one at that limit.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashSet;
use tilbury_types::{BatchEntry, TransactionId};

use super::accepted::hash_signers;
use crate::fees::{Holding, get_fee_holding};

const MAX_WAITING_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct WaitingTransactions {
    queues: BTreeMap<Holding, Vec<BatchEntry>>,
    /// The length of each queue.
    lengths: BTreeSet<(usize, Holding)>,
    copy_keys: HashSet<(TransactionId, u64)>,
}

fn compute_copy_key(entry: &BatchEntry) -> (TransactionId, u64) {
    (*entry.get_id(), hash_signers(entry))
}

impl WaitingTransactions {
    /// Returns whether `entry` waits with the same signers.
    pub(super) fn contains(&self, entry: &BatchEntry) -> bool {
        !self.copy_keys.is_empty() && self.copy_keys.contains(&compute_copy_key(entry))
    }

    /// Returns whether there is room for `entry`, or a holding that would still have as many after an eviction.
    pub(super) fn has_capacity(&self, entry: &BatchEntry) -> bool {
        let count_siblings = || self.queues.get(&get_fee_holding(entry)).map_or(0, Vec::len);
        self.copy_keys.len() < MAX_WAITING_COUNT
            || self.lengths.last().is_some_and(|(max_length, _)| count_siblings() + 1 < *max_length)
    }

    /// Adds `entry` if [`Self::has_capacity`] allows it.
    pub(super) fn push_entry(&mut self, entry: BatchEntry) {
        if !self.has_capacity(&entry) || !self.copy_keys.insert(compute_copy_key(&entry)) {
            return;
        }
        self.update_queue(get_fee_holding(&entry), |queue| queue.push(entry));
        if self.copy_keys.len() > MAX_WAITING_COUNT
            && let Some(&(_, holding)) = self.lengths.last()
            && let Some(evicted) = self.update_queue(holding, Vec::pop)
        {
            self.copy_keys.remove(&compute_copy_key(&evicted));
        }
    }

    fn update_queue<T>(&mut self, holding: Holding, update: impl FnOnce(&mut Vec<BatchEntry>) -> T) -> T {
        let queue = self.queues.entry(holding).or_default();
        self.lengths.remove(&(queue.len(), holding));
        let result = update(queue);
        self.lengths.insert((queue.len(), holding));
        result
    }

    /// Removes all transactions. Those of one holding are in the order of their arrival.
    pub(super) fn take_entries(&mut self) -> Vec<BatchEntry> {
        std::mem::take(self).queues.into_values().flatten().collect()
    }
}
