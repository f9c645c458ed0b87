//! The accepted transactions that cannot enter a batch yet.
//!
//! They pay nothing while they wait, and each finalization checks all of them, so their number has a small limit. A large
//! transaction counts as several. A submission displaces nothing.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BatchEntry, MAX_TRANSACTION_SIZE, TransactionId};

use super::accepted::hash_signers;
use crate::fees::{Holding, get_fee_holding};

/// Maximum number of transactions that have lost their funds after their acceptance.
const MAX_DEFUNDED_COUNT: usize = 4096;
/// Maximum number of those that were submitted without funds. Neither kind takes the other's room.
const MAX_ADMITTED_COUNT: usize = 3328;

#[derive(Debug)]
pub(super) struct WaitingEntry {
    pub(super) entry: BatchEntry,
    /// Whether it has lost its funds after its acceptance.
    pub(super) was_funded: bool,
}

#[derive(Debug, Default)]
struct HoldingQueue {
    entries: Vec<WaitingEntry>,
    total_count: usize,
    /// The part of `total_count` with [`WaitingEntry::was_funded`].
    defunded_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct WaitingTransactions {
    queues: BTreeMap<Holding, HoldingQueue>,
    /// Each positive [`HoldingQueue::defunded_count`], with its holding.
    defunded_counts: BTreeSet<(usize, Holding)>,
    /// The sum of those counts.
    defunded_count: usize,
    admitted_count: usize,
    copy_keys: BTreeSet<(TransactionId, u64)>,
}

fn compute_copy_key(entry: &BatchEntry) -> (TransactionId, u64) {
    (*entry.get_id(), hash_signers(entry))
}

/// Returns the number of transactions as which `entry` counts, by its size.
fn count_equivalent_transactions(entry: &BatchEntry) -> usize {
    if entry.is_compound() { entry.as_bytes().len().div_ceil(MAX_TRANSACTION_SIZE) } else { 1 }
}

impl WaitingTransactions {
    /// Returns whether `entry` waits with the same signers.
    pub(super) fn contains(&self, entry: &BatchEntry) -> bool {
        !self.copy_keys.is_empty() && self.copy_keys.contains(&compute_copy_key(entry))
    }

    /// Returns whether any copy of the transaction `id` waits.
    pub(super) fn contains_id(&self, id: &TransactionId) -> bool {
        self.copy_keys.range((*id, 0)..=(*id, u64::MAX)).next().is_some()
    }

    /// Returns whether the newly submitted `entry` may wait. A holding gets half of the room that the others leave.
    pub(super) fn has_capacity(&self, entry: &BatchEntry) -> bool {
        let holding_count = self.queues.get(&get_fee_holding(entry)).map_or(0, |queue| queue.total_count);
        self.admitted_count + holding_count + count_equivalent_transactions(entry) <= MAX_ADMITTED_COUNT
    }

    /// Adds `waiting`. A full list drops the newest defunded transactions of the holding that has the most of those.
    pub(super) fn push_entry(&mut self, waiting: WaitingEntry) {
        if !self.copy_keys.insert(compute_copy_key(&waiting.entry)) {
            return;
        }
        let (holding, was_funded) = (get_fee_holding(&waiting.entry), waiting.was_funded);
        let (queue, added_count) =
            (self.queues.entry(holding).or_default(), count_equivalent_transactions(&waiting.entry));
        queue.total_count += added_count;
        queue.entries.push(waiting);
        if was_funded {
            self.update_defunded_count(holding, |count| count + added_count);
        } else {
            self.admitted_count += added_count;
        }
        while let Some(&(_, holding)) = self.defunded_counts.last().filter(|_| self.defunded_count > MAX_DEFUNDED_COUNT)
        {
            let HoldingQueue { entries, total_count, .. } = self.queues.entry(holding).or_default();
            let dropped = entries.remove(entries.iter().rposition(|it| it.was_funded).expect("the count is positive"));
            let dropped_count = count_equivalent_transactions(&dropped.entry);
            *total_count -= dropped_count;
            self.update_defunded_count(holding, |count| count - dropped_count);
            self.copy_keys.remove(&compute_copy_key(&dropped.entry));
        }
    }

    fn update_defunded_count(&mut self, holding: Holding, update: impl Fn(usize) -> usize) {
        let queue = self.queues.entry(holding).or_default();
        self.defunded_counts.remove(&(queue.defunded_count, holding));
        (queue.defunded_count, self.defunded_count) = (update(queue.defunded_count), update(self.defunded_count));
        self.defunded_counts.extend((queue.defunded_count > 0).then_some((queue.defunded_count, holding)));
    }

    /// Removes all transactions. Those of one holding are in the order of their arrival.
    pub(super) fn take_entries(&mut self) -> Vec<WaitingEntry> {
        std::mem::take(self).queues.into_values().flat_map(|queue| queue.entries).collect()
    }
}
