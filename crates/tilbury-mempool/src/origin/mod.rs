//! The part of the mempool that only a gateway uses: it admits clients' transactions, and is the origin of their batches.
//!
//! Every check that needs no signature comes first, so a refused or known transaction costs a few look-ups.

mod accepted;
mod flush_schedule;
mod relays;
mod send_queue;
mod unsettled;

use std::collections::BTreeMap;

use tilbury_types::{BatchEntry, Hash, NetworkKey, Slot, TransactionError};

use self::accepted::AcceptedTransactions;
use self::flush_schedule::FlushSchedule;
use self::send_queue::SendQueue;
use self::unsettled::UnsettledBatches;
use crate::capacity::Capacity;
use crate::environment::Environment;
use crate::interface::{MempoolEffect, SubmitError, SubmitResult};
use crate::pool::BatchPool;
use crate::rate_limit::RateLimit;
use crate::verification::{SubmissionId, Task};

/// The backlog, in percent of the capacity of a block, from which transactions are refused. At full capacity, that is
/// what arrives in one slot and until the proposer has executed the block and this node has received it.
const MAX_BACKLOG_PERCENT: usize = 160;
/// A sender is refused once it has this many times as many unsettled transactions as the backlog has room for. The
/// largest senders are thus refused first, and a single one can still fill the blocks.
const SENDER_SHARE_FACTOR: usize = 8;
/// Rate at which transactions enter batches while finality is stalled.
const STALLED_TRANSACTIONS_PER_SECOND: usize = 1000;
/// Time for which unused rate accumulates during a recovery. It is above the longest time between batches.
const RECOVERY_BURST_MS: usize = 100;

#[derive(Debug, Default)]
pub(crate) struct Origin {
    accepted: AcceptedTransactions,
    queue: SendQueue,
    unsettled: UnsettledBatches,
    schedule: FlushSchedule,
    next_flush_us: u64,
    /// The results of each submission that is being verified. Those of the transactions in its job are `None`.
    submissions: BTreeMap<SubmissionId, Vec<Option<SubmitResult>>>,
    verifying_count: usize,
    /// The backlog ahead of this gateway's newest batch, or `None` if it must be counted again.
    batched_backlog_count: Option<usize>,
}

/// Returns the rate at which transactions enter batches: one block per slot.
///
/// Clients submit their whole backlog as soon as a gateway has caught up. Broadcasting it at once would load every
/// validator just when consensus must resume, and blocks could not take it any sooner.
fn compute_total_limit(environment: &Environment, capacity: &Capacity) -> RateLimit {
    let block_limit = capacity.get_block_limit();
    let tokens_per_second = match environment.is_stalled() {
        true => STALLED_TRANSACTIONS_PER_SECOND,
        false => (block_limit * 1000).div_ceil(environment.get_parameters().slot_duration_ms as usize),
    };
    let recovery_burst_count = (tokens_per_second * RECOVERY_BURST_MS).div_ceil(1000);
    RateLimit {
        tokens_per_second,
        burst_count: if capacity.is_recovering() { recovery_burst_count } else { block_limit },
    }
}

/// Returns the next time at which a batch must leave to reach a slot's proposer.
fn find_departure_ms(environment: &Environment) -> Option<u64> {
    let departures_ms = (1..=2).filter_map(|offset| {
        let slot = Slot(environment.get_slot().0 + offset);
        let proposer = environment.find_proposer(slot)?;
        let is_local = proposer == environment.config.own_key;
        let round_trip_us = if is_local { 0 } else { environment.find_peer(&proposer)?.round_trip_us? };
        Some(environment.get_parameters().get_slot_start_ms(slot).saturating_sub(round_trip_us / 2000))
    });
    departures_ms.filter(|departure_ms| *departure_ms > environment.time.slot_clock_ms).min()
}

impl Origin {
    pub(crate) fn get_next_deadline_us(&self) -> Option<u64> {
        let flush_us = (!self.queue.is_empty()).then_some(self.next_flush_us);
        flush_us.into_iter().chain(self.unsettled.relays.get_next_deadline_us()).min()
    }

    /// Must be called after the pins change.
    pub(crate) fn invalidate_backlog(&mut self) {
        self.batched_backlog_count = None;
    }

    fn count_backlog(&mut self, environment: &Environment, pool: &BatchPool) -> usize {
        let count_batched =
            || pool.count_backlog_of(&environment.config.own_key).max(self.unsettled.count_backlog(pool));
        *self.batched_backlog_count.get_or_insert_with(count_batched) + self.queue.count_ready() + self.verifying_count
    }

    /// Returns the result for `entry` if it is known or refused or there is no room for it, and `None` otherwise.
    fn find_early_result(&self, environment: &Environment, entry: &BatchEntry) -> Option<SubmitResult> {
        let (view, id) = (environment.get_view(), entry.get_id());
        if self.accepted.contains(id) || view.state.is_executed(entry) {
            return Some(Ok(*id));
        }
        if let Some(reason) = view.find_refusal(entry) {
            return Some(Err(TransactionError::from(reason).into()));
        }
        let has_capacity = self.queue.has_capacity(&entry.get_sender()) && self.accepted.has_capacity(view, entry);
        (!has_capacity).then_some(Err(SubmitError::Overloaded))
    }

    /// See [`crate::MempoolInput::Submit`].
    pub(crate) fn submit_entries(
        &mut self,
        environment: &mut Environment,
        pool: &BatchPool,
        capacity: &Capacity,
        id: SubmissionId,
        entries: Vec<BatchEntry>,
    ) {
        let max_backlog_count = capacity.get_estimate() * MAX_BACKLOG_PERCENT / 100;
        let free_count = max_backlog_count.saturating_sub(self.count_backlog(environment, pool));
        let mut unverified = Vec::new();
        let screen_entry = |entry: BatchEntry| {
            if !environment.is_caught_up {
                return Some(Err(SubmitError::NotCaughtUp));
            }
            let error = entry.check_window(environment.time.slot_clock_ms).and_then(|()| entry.check_keys()).err();
            let result = (error.map(|error| Err(error.into())))
                .or_else(|| self.find_early_result(environment, &entry))
                .or_else(|| {
                    let max_sibling_count = SENDER_SHARE_FACTOR * (free_count - unverified.len());
                    (self.accepted.count_siblings(&entry) >= max_sibling_count).then_some(Err(SubmitError::Overloaded))
                });
            unverified.extend(result.is_none().then_some(entry));
            result
        };
        let results: Vec<_> = entries.into_iter().map(screen_entry).collect();
        if unverified.is_empty() {
            return environment.effects.push(MempoolEffect::Reply(id, results.into_iter().flatten().collect()));
        }
        self.verifying_count += unverified.len();
        self.submissions.insert(id, results);
        environment.start_task(Task::Submission(id, unverified));
    }

    /// Accepts the transactions of the submission `id` whose signatures are valid, and replies.
    pub(crate) fn finish_submission(
        &mut self,
        environment: &mut Environment,
        capacity: &Capacity,
        id: SubmissionId,
        verified: Vec<(BatchEntry, bool)>,
    ) {
        self.verifying_count -= verified.len();
        let mut results = self.submissions.remove(&id).expect("submission IDs are unique");
        let (limit, now_us) = (compute_total_limit(environment, capacity), environment.time.monotonic_us);
        for (result, (entry, is_valid)) in results.iter_mut().filter(|result| result.is_none()).zip(verified) {
            *result = match is_valid {
                true => self.find_early_result(environment, &entry),
                false => Some(Err(TransactionError::InvalidSignature.into())),
            };
            if result.is_none() {
                *result = Some(Ok(*entry.get_id()));
                let funded = self.accepted.reserve_funds(environment.get_view(), entry);
                funded.into_iter().for_each(|entry| self.queue.push_entry(entry, limit, now_us));
            }
        }
        environment.effects.push(MempoolEffect::Reply(id, results.into_iter().flatten().collect()));
    }

    /// Sends the batches that are due.
    pub(crate) fn send_due(&mut self, environment: &mut Environment, pool: &mut BatchPool, capacity: &Capacity) {
        self.unsettled.relays.handle_timeouts(environment);
        let (now_us, now_ms) = (environment.time.monotonic_us, environment.time.slot_clock_ms);
        if self.queue.is_empty() || now_us < self.next_flush_us {
            return;
        }
        self.next_flush_us = now_us + 1000 * self.schedule.compute_interval_ms(now_ms, find_departure_ms(environment));
        let mut entries = self.queue.take_ready(compute_total_limit(environment, capacity), now_us);
        // A transaction that expires before the next slot would take block space and pay nothing.
        let next_block_ms = environment.get_parameters().get_slot_start_ms(environment.get_slot().next());
        let is_obsolete = |entry: &mut BatchEntry| {
            entry.get_valid_until_ms() < next_block_ms || environment.get_view().is_settled(entry)
        };
        entries.extract_if(.., is_obsolete).for_each(|entry| self.accepted.remove_entry(&entry));
        self.unsettled.send_entries(environment, pool, entries);
        self.invalidate_backlog();
    }

    /// Records that `peer` sent the batch `digest`.
    pub(crate) fn record_echo(&mut self, now_us: u64, peer: &NetworkKey, digest: &Hash) {
        self.unsettled.relays.record_echo(now_us, peer, digest);
    }

    /// Forgets what is now settled, queues what is now funded, and repeats what was lost.
    pub(crate) fn record_finalization(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        capacity: &Capacity,
    ) {
        self.unsettled.settle_batches(environment, &mut self.accepted);
        self.unsettled.repeat_batches(environment, pool, &mut self.accepted);
        let (limit, now_us) = (compute_total_limit(environment, capacity), environment.time.monotonic_us);
        let funded = self.accepted.take_funded(environment.get_view());
        funded.into_iter().for_each(|entry| self.queue.push_entry(entry, limit, now_us));
        self.invalidate_backlog();
    }
}
