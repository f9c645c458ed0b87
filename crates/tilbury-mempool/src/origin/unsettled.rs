//! This gateway's batches, from their first transmission until all their transactions are settled.
//!
//! Acceptance obliges the gateway to offer a transaction to the validators for as long as it can execute. Any pool can
//! evict a batch, and a block that names it can be discarded, so only this list keeps it.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::{Batch, BatchEntry, MAX_BATCH_TRANSACTION_COUNT};

use super::accepted::AcceptedTransactions;
use super::relays::Relays;
use super::sum_weights;
use crate::environment::{Environment, MIN_RELAYED_COUNT};
use crate::pool::{BatchPool, FeeStatus};
use crate::rate_limit::{RateLimit, TokenBucket};

/// Length above which transactions are split into batches for several relays, which broadcast them in parallel.
const MAX_NEW_BATCH_LENGTH: usize = 512;
/// The load above which small batches go through relays too. They precede each proposal, in quick succession.
const BROADCAST_LIMIT: RateLimit = RateLimit { tokens_per_second: 4000, burst_count: 4 * MIN_RELAYED_COUNT };
/// Number of slots after a batch's transmission from which a new block without it, once final, causes another one.
const REPEAT_SLOT_COUNT: u64 = 3;
/// The rate of repeated broadcasts. Under overload a batch waits without being lost, and repeating all would add load.
const REPEAT_LIMIT: RateLimit = RateLimit { tokens_per_second: 2000, burst_count: MAX_BATCH_TRANSACTION_COUNT };
/// Number of transactions that are settled in one step of about 3 ms. A whole block's would delay consensus.
const SETTLEMENT_STEP_COUNT: usize = 4096;
/// Time from the start of one such step to the next.
const SETTLEMENT_INTERVAL_US: u64 = 5000;

#[derive(Debug)]
struct UnsettledBatch {
    batch: Arc<Batch>,
    /// The monotonic time of its last transmission, or of its creation if it is a reserve.
    sent_us: u64,
    /// Number of its leading transactions that are settled.
    settled_count: usize,
    /// Whether it has not been sent, because peers' batches contain its transactions.
    is_reserve: bool,
}

impl UnsettledBatch {
    fn get_weight(&self) -> usize {
        self.batch.get_weight() - sum_weights(&self.batch.get_entries()[..self.settled_count])
    }
}

/// Admission counts these batches as backlog, which bounds their number.
#[derive(Debug, Default)]
pub(super) struct UnsettledBatches {
    /// In the order of their last transmission.
    batches: VecDeque<UnsettledBatch>,
    broadcast_bucket: TokenBucket,
    repeat_bucket: TokenBucket,
    /// The index of the batch at which the settling continues, and the time for that.
    next_settlement: Option<(usize, u64)>,
    pub(super) relays: Relays,
}

fn build_batch(entries: Vec<BatchEntry>) -> Arc<Batch> {
    Arc::new(Batch::new(entries).expect("the caller passes 1 to MAX_BATCH_TRANSACTION_COUNT entries"))
}

impl UnsettledBatches {
    /// Sends the verified `entries`, except those that a peer's batch contains.
    ///
    /// That peer may have failed or lied, so the copies are kept, and sent if no final block has them in time.
    pub(super) fn send_entries(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        entries: Vec<BatchEntry>,
    ) {
        let (copies, originals): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| pool.contains_transaction(entry.get_id()));
        let signature_count: usize = originals.iter().map(BatchEntry::count_signatures).sum();
        let part_length = originals.len().div_ceil(signature_count.div_ceil(MAX_NEW_BATCH_LENGTH).max(1));
        for chunk in originals.chunks(part_length.max(1)).flat_map(Batch::split_entries) {
            let now_us = environment.time.monotonic_us;
            let available_count = self.broadcast_bucket.count_available(BROADCAST_LIMIT, now_us);
            let weight = sum_weights(chunk);
            let uses_relay = weight >= MIN_RELAYED_COUNT || weight > available_count;
            self.broadcast_bucket.take_tokens(BROADCAST_LIMIT, now_us, weight);
            self.send_batch(environment, pool, build_batch(chunk.to_vec()), uses_relay);
        }
        for chunk in Batch::split_entries(&copies) {
            let (batch, sent_us) = (build_batch(chunk.to_vec()), environment.time.monotonic_us);
            self.batches.push_back(UnsettledBatch { batch, sent_us, settled_count: 0, is_reserve: true });
        }
    }

    fn send_batch(&mut self, environment: &mut Environment, pool: &mut BatchPool, batch: Arc<Batch>, uses_relay: bool) {
        if uses_relay || self.relays.is_upload_full(environment.time.monotonic_us) {
            self.relays.send_batch(environment, &batch);
        } else {
            environment.broadcast_batch(&batch);
        }
        pool.add_pending(environment, &batch, environment.config.own_key, |pooled| {
            pooled.has_valid_signatures = Some(true);
            pooled.pending.iter_mut().for_each(|pending| pending.fee_status = FeeStatus::Passed);
        });
        let sent_us = environment.time.monotonic_us;
        self.batches.push_back(UnsettledBatch { batch, sent_us, settled_count: 0, is_reserve: false });
    }

    /// Returns the number of sent transactions that no block names.
    pub(super) fn count_backlog(&self, pool: &BatchPool) -> usize {
        let waiting = self.batches.iter().filter(|it| !it.is_reserve && !pool.is_named(&it.batch.get_digest()));
        waiting.map(UnsettledBatch::get_weight).sum()
    }

    /// Starts a pass of [`Self::settle_batches`] over all batches, for a new final state.
    pub(super) fn start_settling(&mut self, now_us: u64) {
        self.next_settlement = Some((0, now_us));
    }

    pub(super) fn get_settlement_deadline_us(&self) -> Option<u64> {
        self.next_settlement.map(|(_, time_us)| time_us)
    }

    /// Forgets the settled transactions at the start of the next batches, if that is due. Returns whether that
    /// completes the pass, which forgets the batches that have no others.
    pub(super) fn settle_batches(&mut self, environment: &Environment, accepted: &mut AcceptedTransactions) -> bool {
        let now_us = environment.time.monotonic_us;
        let Some((start_index, _)) = self.next_settlement.take_if(|(_, time_us)| *time_us <= now_us) else {
            return false;
        };
        let mut step_count = 0;
        for (index, UnsettledBatch { batch, settled_count, .. }) in
            self.batches.iter_mut().enumerate().skip(start_index)
        {
            if step_count >= SETTLEMENT_STEP_COUNT {
                self.next_settlement = Some((index, now_us + SETTLEMENT_INTERVAL_US));
                return false;
            }
            let previous_count = *settled_count;
            *settled_count = environment.get_view().skip_settled(batch, previous_count);
            batch.get_entries()[previous_count..*settled_count].iter().for_each(|entry| accepted.remove_entry(entry));
            step_count += *settled_count - previous_count;
        }
        self.batches.retain(|unsettled| unsettled.settled_count < unsettled.batch.get_entries().len());
        true
    }

    /// Sends again what is unsettled and funded of the batches that no block names although later blocks are final.
    ///
    /// Large batches above the rate limit go to a relay. That costs two messages unless the batch is really lost.
    /// A transaction above the block limit moves to the waiting list without that delay.
    pub(super) fn repeat_batches(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        accepted: &mut AcceptedTransactions,
    ) {
        let repeat_delay_us = REPEAT_SLOT_COUNT * environment.get_parameters().slot_duration_ms * 1000;
        let (view, now_us) = (environment.get_view(), environment.time.monotonic_us);
        let mut repetitions = Vec::new();
        self.batches.retain(|unsettled| {
            let entries = &unsettled.batch.get_entries()[unsettled.settled_count..];
            let may_broadcast = self.repeat_bucket.count_available(REPEAT_LIMIT, now_us) > 0;
            let is_overdue = unsettled.sent_us + repeat_delay_us < environment.final_arrival_us;
            let is_due = (is_overdue || view.exceeds_block_limit(unsettled.batch.get_weight()))
                && !pool.is_pinned(&unsettled.batch.get_digest())
                && (may_broadcast || unsettled.get_weight() >= MIN_RELAYED_COUNT);
            if is_due {
                let funded = accepted.renew_reservations(view, entries);
                if funded.len() < unsettled.batch.get_entries().len() {
                    // A gateway runs no fee check, so the batch would count as backlog until it expires.
                    pool.update_batch(&unsettled.batch.get_digest(), |pooled| pooled.pending = None);
                }
                self.repeat_bucket.take_tokens(
                    REPEAT_LIMIT,
                    now_us,
                    if may_broadcast { sum_weights(&funded) } else { 0 },
                );
                repetitions.extend((!funded.is_empty()).then(|| (build_batch(funded), !may_broadcast)));
            }
            !is_due
        });
        for (batch, uses_relay) in repetitions {
            environment.metrics.repeated_count += batch.get_entries().len() as u64;
            self.send_batch(environment, pool, batch, uses_relay);
        }
    }
}
