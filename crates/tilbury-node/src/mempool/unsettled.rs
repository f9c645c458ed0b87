//! This node's own batches, from their first broadcast until they are final or have expired.
//!
//! Acceptance obliges the node to offer a transaction to the validators for as long as it can execute. Any pool can
//! evict a batch, and a block that names it can be discarded, so only this queue's reference keeps it.

use std::collections::VecDeque;
use std::sync::Arc;

use super::PooledBatch;

/// Size from which a validator broadcasts a batch on this node's behalf. That adds a nearby hop and a verification, and
/// spreads the upload of a busy node over the validators.
const MIN_RELAYED_COUNT: usize = 192;
/// Rate limit of repeated broadcasts. Under overload a batch waits without being lost, and repeating all would add load.
const REPEATED_TRANSACTIONS_PER_MS: u64 = 2;
/// Time for which unused rate accumulates.
const MAX_REPEAT_BURST_MS: u64 = 100;

/// How a batch reaches the peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Broadcast,
    /// Through one validator, which ignores a batch that it already holds.
    Relay,
}

impl Route {
    /// Returns the route of the first transmission of `pooled`.
    pub(super) fn choose_for(pooled: &PooledBatch) -> Self {
        if pooled.get_transaction_count() >= MIN_RELAYED_COUNT { Self::Relay } else { Self::Broadcast }
    }
}

/// Admission counts these batches as backlog, which bounds their number.
#[derive(Default)]
pub(super) struct UnsettledBatches {
    /// Each batch with the time of its last transmission, oldest first.
    batches: VecDeque<(u64, Arc<PooledBatch>)>,
    /// The time from which the rate limit allows the next repeated broadcast.
    next_broadcast_ms: u64,
}

impl UnsettledBatches {
    pub(super) fn push_batch(&mut self, pooled: Arc<PooledBatch>, now_ms: u64) {
        self.batches.push_back((now_ms, pooled));
    }

    /// Returns the number of transactions that no block names.
    pub(super) fn count_backlog(&self) -> usize {
        self.batches.iter().map(|(_, pooled)| pooled.get_backlog_count()).sum()
    }

    /// Drops the settled batches, and returns those to repeat: no block names them, and they were last sent before
    /// `last_due_time_ms`.
    ///
    /// Large batches above the rate limit go to a relay. That costs one message unless the batch is really lost.
    pub(super) fn take_repetitions(&mut self, last_due_time_ms: u64, now_ms: u64) -> Vec<(Route, Arc<PooledBatch>)> {
        let mut repetitions = Vec::new();
        self.batches.retain(|(sent_ms, pooled)| {
            if pooled.is_final() || pooled.is_expired(now_ms) {
                return false;
            }
            if *sent_ms >= last_due_time_ms || pooled.get_backlog_count() == 0 {
                return true;
            }
            let route = if self.next_broadcast_ms <= now_ms {
                let start_ms = self.next_broadcast_ms.max(now_ms.saturating_sub(MAX_REPEAT_BURST_MS));
                self.next_broadcast_ms =
                    start_ms + pooled.get_transaction_count() as u64 / REPEATED_TRANSACTIONS_PER_MS;
                Some(Route::Broadcast)
            } else {
                Some(Route::choose_for(pooled)).filter(|route| *route == Route::Relay)
            };
            repetitions.extend(route.map(|route| (route, pooled.clone())));
            route.is_none()
        });
        repetitions.iter().for_each(|(_, pooled)| self.push_batch(pooled.clone(), now_ms));
        repetitions
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tilbury_types::{Batch, MAX_VALIDITY_MS, NetworkKey};

    use super::*;
    use crate::mempool::BatchClaim;
    use crate::mempool::fixtures::build_entries;
    use crate::mempool::pool::BatchPool;

    fn push_new_batch(unsettled: &mut UnsettledBatches, salts: Range<u64>) -> Arc<PooledBatch> {
        let pooled = Arc::new(PooledBatch::new(Batch::new(build_entries(0, salts)).unwrap(), NetworkKey::ZERO, 0));
        unsettled.push_batch(pooled.clone(), 0);
        pooled
    }

    fn list_routes(unsettled: &mut UnsettledBatches, now_ms: u64) -> Vec<Route> {
        unsettled.take_repetitions(now_ms - 1500, now_ms).into_iter().map(|(route, _)| route).collect()
    }

    #[test]
    fn batch_is_repeated_after_its_block_is_discarded() {
        let mut unsettled = UnsettledBatches::default();
        let claim = BatchClaim::new(push_new_batch(&mut unsettled, 0..2));
        assert_eq!((list_routes(&mut unsettled, 2000), unsettled.count_backlog()), (vec![], 0));
        drop(claim);
        assert_eq!((list_routes(&mut unsettled, 2100), unsettled.count_backlog()), (vec![Route::Broadcast], 2));
        assert_eq!(list_routes(&mut unsettled, 2200), []);
    }

    #[test]
    fn batch_that_the_pool_evicted_is_repeated_until_it_is_final() {
        let (mut unsettled, mut pool) = (UnsettledBatches::default(), BatchPool::new(1));
        let digest = pool.insert_batch(push_new_batch(&mut unsettled, 0..2), false).batch.get_digest();
        assert_eq!((pool.count_backlog(), unsettled.count_backlog()), (0, 2));
        assert_eq!(list_routes(&mut unsettled, 2000), [Route::Broadcast]);
        pool.finalize_batches(vec![pool.get_batch(&digest).unwrap()], 3000);
        assert_eq!((list_routes(&mut unsettled, 4000), unsettled.batches.len()), (vec![], 0));
    }

    #[test]
    fn expired_batch_is_dropped() {
        let mut unsettled = UnsettledBatches::default();
        push_new_batch(&mut unsettled, 0..2);
        assert_eq!((list_routes(&mut unsettled, MAX_VALIDITY_MS + 1), unsettled.count_backlog()), (vec![], 0));
    }

    #[test]
    fn large_batches_above_the_rate_limit_go_to_a_relay_and_small_ones_wait() {
        let mut unsettled = UnsettledBatches::default();
        for salts in [0..400, 400..402, 402..594] {
            push_new_batch(&mut unsettled, salts);
        }
        assert_eq!(list_routes(&mut unsettled, 2000), [Route::Broadcast, Route::Relay]);
        assert_eq!(list_routes(&mut unsettled, 2099), []);
        assert_eq!(list_routes(&mut unsettled, 2100), [Route::Broadcast]);
    }
}
