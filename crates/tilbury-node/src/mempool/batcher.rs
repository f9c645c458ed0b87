//! Turns accepted transactions into batches, broadcasts them, and repeats those that no block takes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tilbury_consensus::rank_proposers;
use tilbury_network::Channel;
use tilbury_types::{Batch, BatchEntry, MAX_BATCH_TRANSACTION_COUNT, NetworkKey, Slot};

use super::PooledBatch;
use super::flush_schedule::FlushSchedule;
use super::gossip::BulkMessage;
use super::unsettled::{Route, UnsettledBatches};
use crate::clock::get_time_ms;
use crate::context::Context;

/// Round trip by which a relay may be more distant than the nearest eighth of the validators.
const RELAY_ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(20);
/// Number of slots from a batch's broadcast to the final block whose lack of it causes another broadcast.
const REPEAT_SLOT_COUNT: u64 = 2;
/// Rate at which transactions enter batches while finality is stalled.
const STALLED_TRANSACTIONS_PER_MS: u64 = 1;

pub(super) async fn broadcast_batches(context: Arc<Context>) {
    let mut batcher = Batcher { context: &context, unsettled: UnsettledBatches::default() };
    let (mempool, own_key) = (&context.mempool, context.status.borrow().network_key);
    let mut schedule = FlushSchedule::default();
    loop {
        let now_ms = get_time_ms();
        let slot_duration_ms = context.genesis.parameters.slot_duration_ms;
        let total_per_ms = context
            .get_recovery_limit()
            .map(|block_limit| compute_recovery_rate(block_limit, slot_duration_ms, context.is_stalled()));
        let mut entries = mempool.admission.lock().take_ready(now_ms, total_per_ms).into_iter();
        while entries.len() > 0 {
            batcher.send_batch(entries.by_ref().take(MAX_BATCH_TRANSACTION_COUNT).collect(), now_ms);
        }
        batcher.repeat_batches(now_ms);
        let pooled_count = mempool.batches.lock().pool.count_backlog_of(&own_key);
        let batched_count = pooled_count.max(batcher.unsettled.count_backlog());
        let ready_count = mempool.admission.lock().count_ready();
        mempool.backlog_count.store(batched_count + ready_count, Ordering::Relaxed);
        let deadline_ms = find_next_deadline_ms(&context, now_ms);
        let next_time_ms = now_ms + schedule.compute_interval_ms(now_ms, deadline_ms);
        // Tokio rounds a sleep up to its next millisecond tick.
        tokio::time::sleep(Duration::from_millis((next_time_ms - 1).saturating_sub(get_time_ms().max(now_ms)))).await;
    }
}

/// Returns the number of transactions per millisecond that enter batches while `block_limit` applies.
///
/// Clients submit their whole backlog as soon as a node has caught up. Broadcasting it at once would load every
/// validator just when consensus must resume, and blocks could not take it any sooner.
fn compute_recovery_rate(block_limit: usize, slot_duration_ms: u64, is_stalled: bool) -> u64 {
    if is_stalled { STALLED_TRANSACTIONS_PER_MS } else { (block_limit as u64).div_ceil(slot_duration_ms) }
}

/// Returns the next time after `now_ms` at which a batch must leave to reach a slot's first connected proposer.
fn find_next_deadline_ms(context: &Context, now_ms: u64) -> Option<u64> {
    let parameters = &context.genesis.parameters;
    let set = context.get_finalized_state()?.get_child_validator_set().clone();
    let find_deadline_ms = |slot: Slot| {
        rank_proposers(slot, set.get_seats().len()).find_map(|seat| {
            let peers = context.peers.find_peers(|vote_key| *vote_key == set.get_seats()[usize::from(seat.0)].vote_key);
            let round_trip = peers.into_iter().find_map(|peer| context.network.get_round_trip(peer))?;
            Some(parameters.get_slot_start_ms(slot).saturating_sub(round_trip.as_millis() as u64 / 2))
        })
    };
    let next_slot = parameters.get_slot(now_ms).next();
    [next_slot, next_slot.next()].into_iter().filter_map(find_deadline_ms).find(|deadline_ms| *deadline_ms > now_ms)
}

/// Returns a random one of the nearest seated validators.
fn choose_relay(context: &Context) -> Option<NetworkKey> {
    let set = context.get_finalized_state()?.get_child_validator_set().clone();
    let peers = context.peers.find_peers(|vote_key| set.find_seat(vote_key).is_some());
    let add_round_trip = |peer| Some((context.network.get_round_trip(peer)?, peer));
    let mut relays: Vec<_> = peers.into_iter().filter_map(add_round_trip).collect();
    relays.sort_unstable();
    let max_round_trip = relays.get(relays.len() / 8)?.0 + RELAY_ROUND_TRIP_TOLERANCE;
    relays.retain(|relay| relay.0 <= max_round_trip);
    relays.choose(&mut rand::rng()).map(|relay| relay.1)
}

struct Batcher<'a> {
    context: &'a Context,
    unsettled: UnsettledBatches,
}

impl Batcher<'_> {
    fn send_batch(&mut self, entries: Vec<BatchEntry>, now_ms: u64) {
        let batch = Batch::new(entries).expect("the chunk size is a valid batch size");
        let pooled = PooledBatch::new(batch, self.context.status.borrow().network_key, now_ms);
        pooled.mark_valid();
        self.transmit_batch(Route::choose_for(&pooled), &pooled.batch);
        self.unsettled.push_batch(self.context.mempool.insert_batch(pooled, false), now_ms);
    }

    fn transmit_batch(&self, route: Route, batch: &Batch) {
        let network = &self.context.network;
        match (route == Route::Relay).then(|| choose_relay(self.context)).flatten() {
            Some(relay) => {
                network.send(relay, Channel::Bulk, BulkMessage::RelayRequest(batch.as_bytes().into()).to_payload())
            }
            None => network.broadcast(Channel::Bulk, BulkMessage::from_batch(batch).to_payload()),
        }
    }

    /// Repeats batches that were lost in a partition, a restart or an eviction. A batch can be lost, and not merely in
    /// transit, if blocks of later slots are final.
    fn repeat_batches(&mut self, now_ms: u64) {
        let parameters = &self.context.genesis.parameters;
        let finalized_time_ms = parameters.get_slot_start_ms(self.context.status.borrow().finalized_slot);
        let last_due_time_ms = finalized_time_ms.saturating_sub(REPEAT_SLOT_COUNT * parameters.slot_duration_ms);
        for (route, pooled) in self.unsettled.take_repetitions(last_due_time_ms, now_ms) {
            metrics::counter!(super::REPEATED_COUNTER).increment(pooled.get_transaction_count() as u64);
            self.transmit_batch(route, &pooled.batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_rate_fills_one_limited_block_per_slot_once_the_stall_has_ended() {
        assert_eq!([4096, 120_000].map(|block_limit| compute_recovery_rate(block_limit, 750, true)), [1, 1]);
        assert_eq!([4096, 120_000].map(|block_limit| compute_recovery_rate(block_limit, 750, false)), [6, 160]);
    }
}
