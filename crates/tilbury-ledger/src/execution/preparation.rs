//! The part of executing a transaction that depends on no other one. It runs in parallel.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{Batch, PlainTransfer, ProtocolRules, is_single_use_salt};

use crate::parallel::map_tasks;
use crate::receipts::EntryPosition;
use crate::state::accounts::AddressGroup;
use crate::state::replay::ReplayKey;

/// Number of transactions from which consecutive batches form one task.
const MIN_TASK_LENGTH: usize = 4096;

/// A transaction within its validity window that names no small-order key.
pub(super) struct PreparedEntry {
    pub(super) position: EntryPosition,
    pub(super) replay_key: ReplayKey,
    /// A copy, so that the sequential part of execution does not wait for the batches' memory.
    pub(super) plain_transfer: Option<PlainTransfer>,
    /// The replay bucket of its salt, if that is single-use, for a sender without a signer set.
    pub(super) salt_second: Option<u64>,
}

/// Consecutive transactions of a block.
pub(super) struct PreparedRun {
    pub(super) entries: Vec<PreparedEntry>,
    /// The sender and the recipient of each entry. The recipient of any other action than a transfer is its sender.
    pub(super) parties: AddressGroup,
    /// The number of keys that the entries can add to each replay bucket.
    key_counts: BTreeMap<u64, usize>,
}

/// Prepares the transactions of a block with `rules` and the timestamp `time_ms`.
pub(super) fn prepare_runs(batches: &[Arc<Batch>], time_ms: u64, rules: ProtocolRules) -> Vec<PreparedRun> {
    let (mut ranges, mut total_count) = (Vec::<(std::ops::Range<usize>, usize)>::new(), 0);
    for (index, batch) in batches.iter().enumerate() {
        let count = batch.get_entries().len();
        match ranges.last_mut().filter(|(_, range_count)| *range_count < MIN_TASK_LENGTH) {
            Some((range, range_count)) => (range.end, *range_count) = (index + 1, *range_count + count),
            None => ranges.push((index..index + 1, count)),
        }
        total_count += count;
    }
    map_tasks(ranges, total_count, |(range, count)| {
        let (mut entries, mut addresses) = (Vec::with_capacity(count), Vec::with_capacity(2 * count));
        let mut key_counts = BTreeMap::new();
        for batch_index in range {
            for (entry_index, entry) in (0..).zip(batches[batch_index].get_entries()) {
                if entry.check_window(time_ms).is_err() || (rules.skips_small_order_keys && entry.check_keys().is_err())
                {
                    continue;
                }
                let (sender, replay_key) = (entry.get_sender(), ReplayKey::from_entry(entry));
                let has_single_use_salt = rules.has_single_use_salts && is_single_use_salt(entry.get_salt());
                let is_long_lived = rules.has_long_lived_salts && entry.is_offline();
                let salt_second = has_single_use_salt.then(|| ReplayKey::get_salt_second(time_ms, is_long_lived));
                *key_counts.entry(replay_key.expiry_second).or_default() += 1;
                if let Some(second) = salt_second {
                    *key_counts.entry(second).or_default() += 1;
                    // Whether the sender has a signer set is known only during execution.
                    if rules.has_long_lived_salts && !is_long_lived {
                        *key_counts.entry(ReplayKey::get_salt_second(time_ms, true)).or_default() += 1;
                    }
                }
                addresses.extend([sender, entry.get_recipient().unwrap_or(sender)]);
                let (position, plain_transfer) = ([batch_index as u16, entry_index], entry.get_plain_transfer());
                entries.push(PreparedEntry { position, replay_key, plain_transfer, salt_second });
            }
        }
        PreparedRun { entries, parties: AddressGroup::new(&addresses), key_counts }
    })
}

/// Returns the number of keys that `runs` can add to each replay bucket.
pub(super) fn count_replay_keys(runs: &[PreparedRun]) -> BTreeMap<u64, usize> {
    let mut totals = BTreeMap::new();
    runs.iter()
        .flat_map(|run| &run.key_counts)
        .for_each(|(second, count)| *totals.entry(*second).or_default() += count);
    totals
}
