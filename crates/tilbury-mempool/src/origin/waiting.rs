//! The accepted transactions that cannot enter a batch yet.
//!
//! They pay nothing while they wait, and each finalization checks all of them, so their number has a small limit. Keys
//! are free, so no transaction displaces another.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use tilbury_types::{BatchEntry, TransactionId};

use super::accepted::hash_signers;
use crate::fees::{Holding, get_fee_holding};

const MAX_WAITING_COUNT: usize = 4096;
/// The part that new submissions can fill. The rest is for accepted transactions that lose their funds.
const MAX_ADMITTED_COUNT: usize = 3072;

#[derive(Debug, Default)]
pub(super) struct WaitingTransactions {
    queues: BTreeMap<Holding, Vec<BatchEntry>>,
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

    /// Returns whether the newly submitted `entry` may wait. A holding gets half of the room that the others leave.
    pub(super) fn has_capacity(&self, entry: &BatchEntry) -> bool {
        self.copy_keys.len() + self.queues.get(&get_fee_holding(entry)).map_or(0, Vec::len) < MAX_ADMITTED_COUNT
    }

    /// Adds `entry` unless the list is full.
    pub(super) fn push_entry(&mut self, entry: BatchEntry) {
        if self.copy_keys.len() < MAX_WAITING_COUNT && self.copy_keys.insert(compute_copy_key(&entry)) {
            self.queues.entry(get_fee_holding(&entry)).or_default().push(entry);
        }
    }

    /// Removes all transactions. Those of one holding are in the order of their arrival.
    pub(super) fn take_entries(&mut self) -> Vec<BatchEntry> {
        std::mem::take(self).queues.into_values().flatten().collect()
    }
}
