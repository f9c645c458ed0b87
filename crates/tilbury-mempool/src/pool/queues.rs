//! The index of the pending batches by origin.
//!
//! Verification, selection and eviction treat origins equally, so one peer cannot displace another's batches.

use std::collections::BTreeMap;

use tilbury_types::{Hash, NetworkKey};

use super::entry::{FeeStatus, Pending, PooledBatch, RelayStatus};

/// Number of waiting batches of one origin above which its relay requests have no priority.
const MAX_URGENT_REQUEST_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct OriginQueue {
    /// The digests by [`Pending::sequence`].
    pub(super) pending: BTreeMap<u64, Hash>,
    /// Those that wait for a verification job. The key is false for a batch that awaits its relay, which sorts first.
    pub(super) unchecked: BTreeMap<(bool, u64), Hash>,
    /// Number of transactions in `unchecked`.
    pub(super) unchecked_count: usize,
    /// Number of pending transactions that no block names.
    pub(super) backlog_count: usize,
}

/// An origin without pending batches has no queue.
#[derive(Debug, Default)]
pub(super) struct OriginQueues(BTreeMap<NetworkKey, OriginQueue>);

fn get_unchecked_key(pooled: &PooledBatch, pending: &Pending) -> Option<(bool, u64)> {
    let is_waiting = pending.fee_status == FeeStatus::Unchecked && !pooled.is_verifying && pooled.skip_count == 0;
    is_waiting.then_some((pending.relay_status != RelayStatus::Requested, pending.sequence))
}

fn get_backlog_count(pooled: &PooledBatch) -> usize {
    if pooled.pin_count == 0 { pooled.get_weight() } else { 0 }
}

impl OriginQueues {
    pub(super) fn add_batch(&mut self, pooled: &PooledBatch) {
        let Some(pending) = &pooled.pending else { return };
        let (queue, digest) = (self.0.entry(pending.origin).or_default(), pooled.batch.get_digest());
        queue.pending.insert(pending.sequence, digest);
        queue.backlog_count += get_backlog_count(pooled);
        if let Some(key) = get_unchecked_key(pooled, pending) {
            queue.unchecked.insert(key, digest);
            queue.unchecked_count += pooled.get_weight();
        }
    }

    /// Reverts [`Self::add_batch`]. `pooled` must not have changed since.
    pub(super) fn remove_batch(&mut self, pooled: &PooledBatch) {
        let Some(pending) = &pooled.pending else { return };
        let queue = self.0.get_mut(&pending.origin).expect("every pending batch is in its origin's queue");
        queue.pending.remove(&pending.sequence);
        queue.backlog_count -= get_backlog_count(pooled);
        if let Some(key) = get_unchecked_key(pooled, pending) {
            queue.unchecked.remove(&key);
            queue.unchecked_count -= pooled.get_weight();
        }
        if queue.pending.is_empty() {
            self.0.remove(&pending.origin);
        }
    }

    pub(super) fn get_queue(&self, origin: &NetworkKey) -> Option<&OriginQueue> {
        self.0.get(origin)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &OriginQueue> {
        self.0.values()
    }

    pub(super) fn sum_sizes(&self, get_size: impl Fn(&OriginQueue) -> usize) -> usize {
        self.iter().map(get_size).sum()
    }

    /// Returns the newest batch of the largest origin, if the total of `get_size` exceeds `max_size`.
    pub(super) fn find_excess(&self, get_size: impl Fn(&OriginQueue) -> usize, max_size: usize) -> Option<Hash> {
        let largest =
            self.iter().max_by_key(|queue| get_size(queue)).filter(|_| self.sum_sizes(&get_size) > max_size)?;
        largest.pending.values().next_back().copied()
    }

    /// Returns the next batch to verify, and whether any waiting batch awaits its relay.
    ///
    /// The oldest batch goes first, but each one that waits behind it makes it count as two arrivals later. A flood thus
    /// delays only its sender, and saturated verifiers starve no origin. A short queue of relay requests precedes all.
    pub(super) fn find_unchecked(&self) -> Option<(Hash, bool)> {
        let heads = self.iter().filter_map(|queue| Some((queue.unchecked.len(), queue.unchecked.first_key_value()?)));
        let (_, (_, digest)) = heads.min_by_key(|&(batch_count, (&(is_broadcast, sequence), _))| {
            (is_broadcast || batch_count > MAX_URGENT_REQUEST_COUNT, sequence + 4 * batch_count as u64)
        })?;
        let has_relay_request = self.iter().any(|queue| queue.unchecked.keys().next().is_some_and(|key| !key.0));
        Some((*digest, has_relay_request))
    }
}
