//! The accepted transactions that cannot enter a batch yet.
//!
//! They pay nothing while they wait, so their number is limited. A large transaction counts as several. A submission
//! displaces nothing. Instead, the longer the list is, the fewer transactions one holding may have in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tilbury_types::{BatchEntry, MAX_TRANSACTION_SIZE, TransactionId};

use super::accepted::hash_signers;
use crate::fees::{Holding, get_fee_holding};

/// Maximum number of transactions that have lost their funds after their acceptance.
const MAX_DEFUNDED_COUNT: usize = 4096;
/// Maximum number of transactions that one holding can submit without funds. Neither kind takes the other's room.
const MAX_HOLDING_COUNT: usize = 1664;
/// Maximum number of those of all holdings, which is about 40 MB. Half of it is only for each holding's first one, so it
/// takes over 65,000 accounts to exclude another.
const MAX_ADMITTED_COUNT: usize = 1 << 17;
/// Number of transactions that one finalization checks, in about 10 ms. The holdings of a longer list take turns.
const MAX_CHECKED_COUNT: usize = 8192;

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
    /// The holding whose turn was the last one.
    last_checked_holding: Option<Holding>,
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

    /// Returns whether the newly submitted `entry` may wait. A holding's limit is inversely proportional to the length of
    /// the list.
    pub(super) fn has_capacity(&self, entry: &BatchEntry) -> bool {
        let added_count = count_equivalent_transactions(entry);
        let holding_count = added_count + self.queues.get(&get_fee_holding(entry)).map_or(0, |queue| queue.total_count);
        let admitted_count = added_count + self.admitted_count;
        let max_admitted_count = if holding_count == 1 { MAX_ADMITTED_COUNT } else { MAX_ADMITTED_COUNT / 2 };
        admitted_count <= max_admitted_count
            && holding_count * admitted_count.max(holding_count) <= MAX_HOLDING_COUNT.pow(2)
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

    /// Removes the transactions of the holdings whose turn it is. Those of one holding are in the order of their arrival.
    pub(super) fn take_entries(&mut self) -> Vec<WaitingEntry> {
        let mut entries = Vec::new();
        while entries.len() < MAX_CHECKED_COUNT {
            let start = self.last_checked_holding.map_or(Bound::Unbounded, Bound::Excluded);
            let next_queue = self.queues.range((start, Bound::Unbounded)).next().or(self.queues.first_key_value());
            let Some((&holding, _)) = next_queue else { break };
            let queue = self.queues.remove(&holding).expect("the holding has just been found");
            self.last_checked_holding = Some(holding);
            self.defunded_counts.remove(&(queue.defunded_count, holding));
            self.defunded_count -= queue.defunded_count;
            self.admitted_count -= queue.total_count - queue.defunded_count;
            queue.entries.iter().for_each(|waiting| _ = self.copy_keys.remove(&compute_copy_key(&waiting.entry)));
            entries.extend(queue.entries);
        }
        entries
    }
}
