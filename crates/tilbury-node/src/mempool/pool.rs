//! The batches that a node holds, queued by the peer that sent them.
//!
//! Verification, block building and eviction treat origins equally, so one peer cannot displace another's batches.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use tilbury_types::{Batch, Hash, MAX_BLOCK_BATCH_COUNT, MAX_VALIDITY_MS, NetworkKey};

use tilbury_mempool::are_signatures_valid;

/// Maximum number of final blocks whose batches stay available to peers that are slightly behind.
const MAX_RECENT_BLOCK_COUNT: usize = 32;
/// Maximum number of transactions in those blocks.
const MAX_RECENT_TRANSACTION_COUNT: usize = 300_000;
/// Maximum number of batches that are not final.
const MAX_PENDING_BATCH_COUNT: usize = 16 * MAX_BLOCK_BATCH_COUNT;

/// A batch with what this node knows about it.
#[derive(Debug)]
pub(crate) struct PooledBatch {
    pub(crate) batch: Arc<Batch>,
    pub(crate) origin: NetworkKey,
    pub(crate) arrival_ms: u64,
    /// Whether the origin asked this node to send the batch to the other peers.
    pub(crate) needs_relay: bool,
    has_valid_keys: bool,
    has_valid_signatures: OnceLock<bool>,
    was_queued_for_verification: AtomicBool,
    /// Number of [`BatchClaim`]s.
    claim_count: AtomicUsize,
    is_final: AtomicBool,
}

impl PooledBatch {
    pub(crate) fn new(batch: impl Into<Arc<Batch>>, origin: NetworkKey, arrival_ms: u64) -> Self {
        let (has_valid_signatures, was_queued_for_verification, claim_count, is_final) = Default::default();
        let batch: Arc<Batch> = batch.into();
        Self {
            has_valid_keys: batch.get_entries().iter().all(|entry| entry.get_transaction().body.check_keys().is_ok()),
            batch,
            origin,
            arrival_ms,
            needs_relay: false,
            has_valid_signatures,
            was_queued_for_verification,
            claim_count,
            is_final,
        }
    }

    pub(crate) fn get_transaction_count(&self) -> usize {
        self.batch.get_entries().len()
    }

    /// Returns whether all signatures are valid, or `None` if they are not verified yet.
    pub(crate) fn get_validity(&self) -> Option<bool> {
        self.has_valid_signatures.get().copied()
    }

    /// Returns the number of signatures that remain to be verified.
    pub(crate) fn get_unverified_count(&self) -> usize {
        if self.get_validity().is_none() { self.get_transaction_count() } else { 0 }
    }

    /// Verifies the signatures, unless they are verified already or another thread is verifying them.
    pub(crate) fn verify_signatures(&self) -> bool {
        *self.has_valid_signatures.get_or_init(|| are_signatures_valid(&Vec::from_iter(self.batch.get_entries())))
    }

    /// Records that the caller has verified all signatures.
    pub(crate) fn mark_valid(&self) {
        self.has_valid_signatures.get_or_init(|| true);
    }

    /// Returns the number of transactions, or zero while a block names this batch.
    pub(super) fn get_backlog_count(&self) -> usize {
        let is_in_block = self.is_final() || self.claim_count.load(Ordering::Relaxed) > 0;
        if is_in_block { 0 } else { self.get_transaction_count() }
    }

    pub(super) fn is_final(&self) -> bool {
        self.is_final.load(Ordering::Relaxed)
    }

    /// Returns whether no transaction that was valid at the batch's arrival is valid at `now_ms`.
    pub(super) fn is_expired(&self, now_ms: u64) -> bool {
        self.arrival_ms + MAX_VALIDITY_MS < now_ms
    }
}

pub(crate) fn count_transactions(batches: &[Arc<PooledBatch>]) -> usize {
    batches.iter().map(|pooled| pooled.get_transaction_count()).sum()
}

pub(super) fn count_unverified(batches: &[Arc<PooledBatch>]) -> usize {
    batches.iter().map(|pooled| pooled.get_unverified_count()).sum()
}

/// Collects the results of `take_batch` until they hold `transaction_count` unverified transactions, or it has no more.
pub(super) fn take_group(
    transaction_count: usize,
    mut take_batch: impl FnMut() -> Option<Arc<PooledBatch>>,
) -> Vec<Arc<PooledBatch>> {
    let (mut taken, mut taken_count) = (Vec::new(), 0);
    while taken_count < transaction_count
        && let Some(pooled) = take_batch()
    {
        taken_count += pooled.get_unverified_count();
        taken.push(pooled);
    }
    taken
}

/// An unfinalized block's reference to a batch. The batch is backlog again when its last claim is dropped.
pub(crate) struct BatchClaim(Arc<PooledBatch>);

impl BatchClaim {
    pub(crate) fn new(pooled: Arc<PooledBatch>) -> Self {
        pooled.claim_count.fetch_add(1, Ordering::Relaxed);
        Self(pooled)
    }

    pub(crate) fn get_pooled(&self) -> &Arc<PooledBatch> {
        &self.0
    }
}

impl Drop for BatchClaim {
    fn drop(&mut self) {
        self.0.claim_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct OriginQueue {
    pending: VecDeque<Arc<PooledBatch>>,
    /// The subset of `pending` that no verifier thread has taken.
    unverified: VecDeque<Arc<PooledBatch>>,
    transaction_count: usize,
}

impl OriginQueue {
    fn count_backlog(&self) -> usize {
        self.pending.iter().map(|pooled| pooled.get_backlog_count()).sum()
    }
}

/// The pending batches, and the batches of the most recent final blocks.
pub(crate) struct BatchPool {
    /// Every copy of every batch that the pool or an unfinalized block holds. A peer may need any of them to execute that block.
    batches: HashMap<Hash, Vec<Weak<PooledBatch>>>,
    queues: BTreeMap<NetworkKey, OriginQueue>,
    recent_blocks: VecDeque<Vec<Arc<PooledBatch>>>,
    max_transaction_count: usize,
}

impl BatchPool {
    /// Creates a pool that holds at most `max_transaction_count` transactions that no block names.
    pub(crate) fn new(max_transaction_count: usize) -> Self {
        Self { batches: HashMap::new(), queues: BTreeMap::new(), recent_blocks: VecDeque::new(), max_transaction_count }
    }

    pub(crate) fn clear_batches(&mut self) {
        self.queues.clear();
    }

    pub(crate) fn get_batch(&self, digest: &Hash) -> Option<Arc<PooledBatch>> {
        self.batches.get(digest)?.iter().rev().find_map(Weak::upgrade)
    }

    /// Makes `pooled` available through [`Self::get_batch`] for as long as the caller holds it.
    pub(crate) fn index_batch(&mut self, pooled: &Arc<PooledBatch>) {
        if self.batches.len() >= self.batches.capacity() {
            self.batches.retain(|_, copies| copies.iter().any(|copy| copy.strong_count() > 0));
            self.batches.reserve(self.batches.len());
        }
        let copies = self.batches.entry(pooled.batch.get_digest()).or_default();
        copies.retain(|copy| copy.strong_count() > 0 && copy.as_ptr() != Arc::as_ptr(pooled));
        copies.push(Arc::downgrade(pooled));
    }

    /// Returns the copy of the batch `digest` that makes a further copy redundant.
    ///
    /// A copy that will never be verified, and so never proposed, does not count as present for one that will.
    pub(crate) fn find_sufficient_copy(&self, digest: &Hash, needs_verification: bool) -> Option<Arc<PooledBatch>> {
        self.get_batch(digest).filter(|copy| {
            !needs_verification
                || copy.get_validity().is_some()
                || copy.was_queued_for_verification.load(Ordering::Relaxed)
        })
    }

    /// Adds `pooled` unless it is redundant, and returns the copy that [`Self::get_batch`] finds from now on. A full
    /// pool drops the newest batches of its largest origin.
    pub(crate) fn insert_batch(&mut self, pooled: Arc<PooledBatch>, needs_verification: bool) -> Arc<PooledBatch> {
        if let Some(copy) = self.find_sufficient_copy(&pooled.batch.get_digest(), needs_verification) {
            return copy;
        }
        self.index_batch(&pooled);
        let queue = self.queues.entry(pooled.origin).or_default();
        queue.transaction_count += pooled.get_transaction_count();
        queue.pending.push_back(pooled.clone());
        if needs_verification {
            pooled.was_queued_for_verification.store(true, Ordering::Relaxed);
            queue.unverified.push_back(pooled.clone());
        }
        // The first sum is an upper bound of the second, and takes no time per batch.
        while self.sum_queues(|queue| queue.transaction_count) > self.max_transaction_count
            && self.count_backlog() > self.max_transaction_count
        {
            self.evict_from_largest(OriginQueue::count_backlog);
        }
        if self.sum_queues(|queue| queue.pending.len()) > MAX_PENDING_BATCH_COUNT {
            self.evict_from_largest(|queue| queue.pending.len());
        }
        pooled
    }

    fn sum_queues(&self, get_size: impl Fn(&OriginQueue) -> usize) -> usize {
        self.queues.values().map(get_size).sum()
    }

    fn evict_from_largest(&mut self, get_size: impl Fn(&OriginQueue) -> usize) {
        let Some(queue) = self.queues.values_mut().max_by_key(|queue| get_size(queue)) else { return };
        let Some(evicted) = queue.pending.pop_back() else { return };
        queue.unverified.pop_back_if(|last| Arc::ptr_eq(last, &evicted));
        queue.transaction_count -= evicted.get_transaction_count();
        metrics::counter!(super::EVICTED_COUNTER).increment(evicted.get_transaction_count() as u64);
    }

    /// Returns whether the unverified batches hold `transaction_count` transactions, or one of them awaits its relay.
    pub(crate) fn has_unverified_group(&self, transaction_count: usize) -> bool {
        let mut unverified_count = 0;
        self.queues.values().flat_map(|queue| &queue.unverified).any(|pooled| {
            unverified_count += pooled.get_unverified_count();
            pooled.needs_relay || unverified_count >= transaction_count
        })
    }

    /// Removes batches from the verification queues until they hold `transaction_count` unverified transactions.
    ///
    /// The origin with the fewest waiting batches goes first, so a flood delays only its sender.
    pub(crate) fn take_unverified(&mut self, transaction_count: usize) -> Vec<Arc<PooledBatch>> {
        take_group(transaction_count, || {
            let queues = self.queues.values_mut().filter(|queue| !queue.unverified.is_empty());
            queues.min_by_key(|queue| (queue.unverified.len(), queue.unverified[0].arrival_ms))?.unverified.pop_front()
        })
    }

    /// Chooses verified batches outside `excluded` for a block: the oldest for half of it, then from the origins in turn.
    ///
    /// Turns alone would starve a batch that is larger than its origin's share, or whose relay has a long queue, for as
    /// long as blocks are full. Age alone would let one peer's flood delay everyone.
    pub(crate) fn select_batches(
        &self,
        excluded: &HashSet<Hash>,
        max_transaction_count: usize,
    ) -> Vec<Arc<PooledBatch>> {
        let is_eligible = |pooled: &&Arc<PooledBatch>| {
            pooled.has_valid_keys
                && pooled.get_validity() == Some(true)
                && !excluded.contains(&pooled.batch.get_digest())
        };
        let mut candidates: Vec<(usize, &Arc<PooledBatch>)> = Vec::new();
        for queue in self.queues.values() {
            // A batch's priority is the number of transactions that its origin has up to and including it.
            candidates.extend(queue.pending.iter().filter(is_eligible).scan(0, |cumulative_count, pooled| {
                *cumulative_count += pooled.get_transaction_count();
                Some((*cumulative_count, pooled))
            }));
        }
        candidates.sort_by_key(|(cumulative_count, pooled)| (pooled.arrival_ms, *cumulative_count));
        let mut preceding_count = 0;
        let is_among_oldest = |(_, pooled): &&(usize, &Arc<PooledBatch>)| {
            let is_first = preceding_count == 0;
            preceding_count += pooled.get_transaction_count();
            is_first || preceding_count <= max_transaction_count / 2
        };
        let oldest_count = candidates.iter().take(MAX_BLOCK_BATCH_COUNT / 2).take_while(is_among_oldest).count();
        candidates[oldest_count..].sort_by_key(|(cumulative_count, _)| *cumulative_count);
        let mut remaining_count = max_transaction_count;
        let selected = candidates.into_iter().take(MAX_BLOCK_BATCH_COUNT).map_while(|(_, pooled)| {
            remaining_count = remaining_count.checked_sub(pooled.get_transaction_count())?;
            Some(pooled.clone())
        });
        selected.collect()
    }

    /// Returns the number of pending transactions that no block names.
    pub(crate) fn count_backlog(&self) -> usize {
        self.sum_queues(OriginQueue::count_backlog)
    }

    /// Returns the number of transactions that turns between the origins take up to the last one of `origin`.
    ///
    /// Origins take turns, so no other origin counts for more than `origin` itself, whatever it sends.
    pub(crate) fn count_backlog_of(&self, origin: &NetworkKey) -> usize {
        let origin_count = self.queues.get(origin).map_or(0, OriginQueue::count_backlog);
        self.sum_queues(|queue| queue.count_backlog().min(origin_count))
    }

    /// Ends the pending state of `final_batches`, of invalid batches, and of batches that have expired at `now_ms`.
    pub(crate) fn finalize_batches(&mut self, final_batches: Vec<Arc<PooledBatch>>, now_ms: u64) {
        let final_digests: HashSet<Hash> = final_batches.iter().map(|pooled| pooled.batch.get_digest()).collect();
        let is_pending = |pooled: &Arc<PooledBatch>| {
            let is_final = final_digests.contains(&pooled.batch.get_digest());
            pooled.is_final.fetch_or(is_final, Ordering::Relaxed);
            !is_final && !pooled.is_expired(now_ms) && pooled.get_validity() != Some(false)
        };
        self.queues.retain(|_, queue| {
            queue.unverified.retain(is_pending);
            for removed in queue.pending.iter().filter(|pooled| !is_pending(pooled)) {
                queue.transaction_count -= removed.get_transaction_count();
            }
            queue.pending.retain(is_pending);
            !queue.pending.is_empty()
        });
        for pooled in &final_batches {
            pooled.is_final.store(true, Ordering::Relaxed);
            self.index_batch(pooled);
        }
        self.recent_blocks.push_back(final_batches);
        while self.recent_blocks.len() > MAX_RECENT_BLOCK_COUNT || self.count_recent() > MAX_RECENT_TRANSACTION_COUNT {
            self.recent_blocks.pop_front();
        }
    }

    fn count_recent(&self) -> usize {
        self.recent_blocks.iter().map(|batches| count_transactions(batches)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mempool::fixtures::build_entries;

    fn insert_valid(pool: &mut BatchPool, origin: u8, salts: std::ops::Range<u64>) -> Arc<PooledBatch> {
        let pooled =
            Arc::new(PooledBatch::new(Batch::new(build_entries(0, salts)).unwrap(), NetworkKey([origin; 32]), 0));
        pool.insert_batch(pooled.clone(), false);
        pooled.mark_valid();
        pooled
    }

    fn collect_digests<'a>(batches: impl IntoIterator<Item = &'a Arc<PooledBatch>>) -> Vec<Hash> {
        batches.into_iter().map(|pooled| pooled.batch.get_digest()).collect()
    }

    #[test]
    fn full_block_is_shared_between_origins() {
        let mut pool = BatchPool::new(100);
        let heavy: Vec<_> = (0..5).map(|index| insert_valid(&mut pool, 1, index * 4..index * 4 + 4)).collect();
        let light = insert_valid(&mut pool, 2, 100..102);
        assert_eq!(collect_digests(&pool.select_batches(&HashSet::new(), 7)), collect_digests([&light, &heavy[0]]));
        let excluded = HashSet::from([heavy[0].batch.get_digest()]);
        assert_eq!(collect_digests(&pool.select_batches(&excluded, 7)), collect_digests([&light, &heavy[1]]));
    }

    fn insert_valid_at(pool: &mut BatchPool, origin: u8, salts: std::ops::Range<u64>, arrival_ms: u64) -> Hash {
        let pooled =
            PooledBatch::new(Batch::new(build_entries(0, salts)).unwrap(), NetworkKey([origin; 32]), arrival_ms);
        pooled.mark_valid();
        pool.insert_batch(Arc::new(pooled), false).batch.get_digest()
    }

    #[test]
    fn batch_above_its_origins_share_is_not_starved_by_newer_ones() {
        let mut pool = BatchPool::new(100);
        let large = insert_valid_at(&mut pool, 1, 0..6, 0);
        let newer: Vec<_> =
            (10..18).map(|salt| insert_valid_at(&mut pool, 2 + salt as u8 % 2, salt..salt + 1, salt)).collect();
        assert_eq!(collect_digests(&pool.select_batches(&HashSet::new(), 8)), [large, newer[0], newer[1]]);
    }

    #[test]
    fn older_flood_leaves_half_of_the_block_to_turns() {
        let mut pool = BatchPool::new(100);
        let flood: Vec<_> = (0..20).map(|salt| insert_valid_at(&mut pool, 1, salt..salt + 1, 0)).collect();
        let newer = insert_valid_at(&mut pool, 2, 20..24, 1);
        assert_eq!(collect_digests(&pool.select_batches(&HashSet::new(), 8)), [&flood[..4], &[newer]].concat());
    }

    #[test]
    fn full_pool_evicts_from_the_largest_origin() {
        let mut pool = BatchPool::new(9);
        let heavy = [insert_valid(&mut pool, 1, 0..4), insert_valid(&mut pool, 1, 4..8)];
        let light = insert_valid(&mut pool, 2, 100..102);
        assert_eq!(
            collect_digests(pool.queues.values().flat_map(|queue| &queue.pending)),
            collect_digests([&heavy[0], &light])
        );
    }

    #[test]
    fn batches_of_unfinalized_blocks_cause_no_eviction() {
        let mut pool = BatchPool::new(4);
        let claim = BatchClaim::new(insert_valid(&mut pool, 1, 0..4));
        insert_valid(&mut pool, 1, 4..8);
        assert_eq!(pool.count_backlog(), 4);
        drop(claim);
        assert_eq!(pool.count_backlog(), 8);
    }

    #[test]
    fn batch_outside_the_queues_is_served_while_a_block_holds_it() {
        let mut pool = BatchPool::new(1);
        let evicted = insert_valid(&mut pool, 1, 0..2);
        let digest = evicted.batch.get_digest();
        assert_eq!((pool.count_backlog(), pool.get_batch(&digest).is_some()), (0, true));
        drop(evicted);
        assert!(pool.get_batch(&digest).is_none());
    }

    #[test]
    fn batch_of_a_block_is_served_after_a_second_copy_of_it_is_evicted() {
        let (mut pool, batch) = (BatchPool::new(1), Arc::new(Batch::new(build_entries(0, 0..2)).unwrap()));
        let build_copy = |origin| Arc::new(PooledBatch::new(batch.clone(), NetworkKey([origin; 32]), 0));
        let _claim = BatchClaim::new(pool.insert_batch(build_copy(1), false));
        pool.insert_batch(build_copy(2), true);
        assert!(pool.get_batch(&batch.get_digest()).is_some());
    }

    #[test]
    fn backlog_of_an_origin_counts_only_the_transactions_before_its_last() {
        let mut pool = BatchPool::new(100);
        insert_valid(&mut pool, 1, 0..20);
        insert_valid(&mut pool, 2, 20..23);
        let _claim = BatchClaim::new(insert_valid(&mut pool, 2, 23..28));
        assert_eq!([1, 2, 3].map(|origin| pool.count_backlog_of(&NetworkKey([origin; 32]))), [23, 6, 0]);
    }

    #[test]
    fn unverified_batch_is_not_selected() {
        let mut pool = BatchPool::new(9);
        let pooled = Arc::new(PooledBatch::new(Batch::new(build_entries(0, 0..2)).unwrap(), NetworkKey::ZERO, 0));
        pool.insert_batch(pooled, true);
        assert_eq!(pool.select_batches(&HashSet::new(), 9).len(), 0);
        assert!(pool.take_unverified(1)[0].verify_signatures());
        assert_eq!(pool.select_batches(&HashSet::new(), 9).len(), 1);
    }

    #[test]
    fn copy_from_a_penalized_peer_does_not_suppress_the_origins_batch() {
        let (mut pool, batch) = (BatchPool::new(9), Arc::new(Batch::new(build_entries(0, 0..2)).unwrap()));
        for (origin, needs_verification) in [(1, false), (2, true), (3, true)] {
            pool.insert_batch(
                Arc::new(PooledBatch::new(batch.clone(), NetworkKey([origin; 32]), 0)),
                needs_verification,
            );
        }
        let unverified = pool.take_unverified(9);
        assert_eq!(unverified.iter().map(|pooled| pooled.origin).collect::<Vec<_>>(), [NetworkKey([2; 32])]);
        assert!(unverified[0].verify_signatures());
        assert_eq!(collect_digests(&pool.select_batches(&HashSet::new(), 9)), [batch.get_digest()]);
    }

    #[test]
    fn final_batch_is_served_but_never_selected_again() {
        let mut pool = BatchPool::new(9);
        let pooled = insert_valid(&mut pool, 1, 0..2);
        pool.finalize_batches(vec![pooled.clone()], 0);
        pool.insert_batch(pooled.clone(), false);
        assert!(pool.get_batch(&pooled.batch.get_digest()).is_some());
        assert_eq!(pool.select_batches(&HashSet::new(), 9).len(), 0);
    }
}
