//! The part of the mempool that only a gateway uses: it admits clients' transactions, and is the origin of their batches.
//!
//! Every check that needs no signature comes first, so a refused or known transaction costs a few look-ups.
//! Limits and rates count a transaction's weight, as a block does: its legs or its signatures, whichever are more.
//! Accounts are read in the verification job, because a cache miss would delay consensus.

mod accepted;
mod flush_schedule;
mod relays;
mod send_queue;
mod submissions;
mod unsettled;
mod waiting;

use tilbury_types::{BatchEntry, Hash, Height, NetworkKey, Slot};

use self::accepted::AcceptedTransactions;
use self::flush_schedule::FlushSchedule;
use self::send_queue::SendQueue;
use self::submissions::Submissions;
use self::unsettled::UnsettledBatches;
use crate::capacity::Capacity;
use crate::environment::Environment;
use crate::fees::FinalView;
use crate::interface::{MempoolEffect, SubmitError};
use crate::pool::BatchPool;
use crate::rate_limit::RateLimit;
use crate::verification::{CheckedEntry, SubmissionId};

/// The backlog, in percent of the capacity of a block, that may exceed what full capacity brings since the slot of the
/// newest block. Below 100, an accepted transaction waits for at most one additional slot.
const MAX_EXCESS_PERCENT: usize = 80;
/// The bounds of that time, in percent of a slot. The upper one ends the growth of the backlog in a stall.
const MIN_BLOCK_AGE_PERCENT: u64 = 30;
const MAX_BLOCK_AGE_PERCENT: u64 = 180;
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
    submissions: Submissions,
    /// The backlog ahead of this gateway's newest batch, or `None` if it must be counted again.
    batched_backlog_count: Option<usize>,
}

fn sum_weights(entries: &[BatchEntry]) -> usize {
    entries.iter().map(BatchEntry::get_weight).sum()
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

/// Returns the backlog from which transactions are refused. A block that is being built still counts as backlog, so a
/// fixed limit would refuse whenever a proposer is late.
fn compute_backlog_limit(environment: &Environment, capacity: &Capacity) -> usize {
    let parameters = environment.get_parameters();
    let age_ms =
        environment.time.slot_clock_ms.saturating_sub(parameters.get_slot_start_ms(environment.newest_block_slot));
    let age_percent = (100 * age_ms / parameters.slot_duration_ms).clamp(MIN_BLOCK_AGE_PERCENT, MAX_BLOCK_AGE_PERCENT);
    capacity.get_estimate() * (age_percent as usize + MAX_EXCESS_PERCENT) / 100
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
    pub(crate) fn get_next_deadline_us(&self, environment: &Environment) -> Option<u64> {
        let flush_us = (!self.queue.is_empty()).then_some(self.next_flush_us);
        [
            flush_us.filter(|_| environment.has_accounts),
            self.unsettled.get_settlement_deadline_us().filter(|_| environment.has_accounts),
            self.submissions.get_next_deadline_us(environment),
            self.unsettled.relays.get_next_deadline_us(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Must be called after the pins change.
    pub(crate) fn invalidate_backlog(&mut self) {
        self.batched_backlog_count = None;
    }

    fn count_backlog(&mut self, environment: &Environment, pool: &BatchPool) -> usize {
        let count_batched = || pool.count_own_backlog(environment).max(self.unsettled.count_backlog(pool));
        *self.batched_backlog_count.get_or_insert_with(count_batched)
            + self.queue.count_ready()
            + self.submissions.unverified_count
    }

    fn count_siblings(&self, entry: &BatchEntry) -> usize {
        self.accepted.count_siblings(entry) + self.submissions.count_siblings(entry)
    }

    fn has_capacity(&self, view: &FinalView, entry: &BatchEntry) -> bool {
        self.queue.has_capacity(&entry.get_sender()) && self.accepted.has_capacity(view, entry)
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
        let is_congested = self.unsettled.relays.is_congested(environment.time.monotonic_us);
        let max_backlog_count = if is_congested { 0 } else { compute_backlog_limit(environment, capacity) };
        let mut free_count = max_backlog_count.saturating_sub(self.count_backlog(environment, pool));
        let mut unverified = Vec::new();
        let screen_entry = |entry: BatchEntry| {
            if !environment.is_caught_up || !environment.has_accounts {
                return Some(Err(SubmitError::NotCaughtUp));
            }
            let (view, max_sibling_count) = (environment.get_view(), SENDER_SHARE_FACTOR * free_count);
            let result = match entry.check_window(environment.time.slot_clock_ms).and_then(|()| entry.check_keys()) {
                Err(error) => Some(Err(error.into())),
                Ok(()) if self.accepted.contains(&entry) || view.state.is_executed(&entry) => Some(Ok(*entry.get_id())),
                Ok(()) if self.count_siblings(&entry) < max_sibling_count && self.has_capacity(view, &entry) => None,
                Ok(()) => Some(Err(SubmitError::Overloaded)),
            };
            if result.is_none() {
                free_count = free_count.saturating_sub(entry.get_weight());
                self.submissions.add_sibling(&entry);
                unverified.push(entry);
            }
            result
        };
        let results: Vec<_> = entries.into_iter().map(screen_entry).collect();
        if unverified.is_empty() {
            return environment.effects.push(MempoolEffect::Reply(id, results.into_iter().flatten().collect()));
        }
        self.submissions.add_submission(id, results, unverified);
    }

    /// Accepts the valid transactions of a job that read the final state at `checked_height`, and replies.
    pub(crate) fn finish_submissions(
        &mut self,
        environment: &mut Environment,
        capacity: &Capacity,
        checked_height: Height,
        submissions: Vec<(SubmissionId, Vec<CheckedEntry>)>,
    ) {
        self.submissions.finish_job();
        let (limit, now_us) = (compute_total_limit(environment, capacity), environment.time.monotonic_us);
        for (id, checked) in submissions {
            let (view, results) = (environment.get_view(), self.submissions.take_results(id));
            checked.iter().for_each(|(entry, _)| self.submissions.remove_sibling(entry));
            let is_current = view.state.get_header().height == checked_height;
            let accept_entry = |(entry, result): CheckedEntry| {
                let id = *entry.get_id();
                // A finalization has released the reservations of what the older balance had not yet paid.
                let quote =
                    match result.and_then(|quote| if is_current { Ok(quote) } else { view.check_submission(&entry) }) {
                        // Another gateway's copy has used the key since this one was submitted.
                        Err(SubmitError::Refused(_)) if view.state.is_executed(&entry) => return Ok(id),
                        result => result?,
                    };
                if self.accepted.contains(&entry) {
                    return Ok(id);
                }
                if !self.has_capacity(view, &entry) {
                    return Err(SubmitError::Overloaded);
                }
                self.accepted
                    .reserve_funds(entry, quote)
                    .into_iter()
                    .for_each(|it| self.queue.push_entry(it, limit, now_us));
                Ok(id)
            };
            let mut new_results = checked.into_iter().map(accept_entry);
            let results = results.into_iter().filter_map(|result| result.or_else(|| new_results.next())).collect();
            environment.effects.push(MempoolEffect::Reply(id, results));
        }
    }

    /// Performs the settling, the verification and the transmissions that are due.
    pub(crate) fn send_due(&mut self, environment: &mut Environment, pool: &mut BatchPool, capacity: &Capacity) {
        self.settle_due(environment, pool, capacity);
        self.submissions.start_due_jobs(environment);
        self.unsettled.relays.handle_timeouts(environment);
        let (now_us, now_ms) = (environment.time.monotonic_us, environment.time.slot_clock_ms);
        if !environment.has_accounts || self.queue.is_empty() || now_us < self.next_flush_us {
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
        // A delayed sender can have lost its funds since, and would make other senders' batches fail the fee check.
        let view = environment.get_view();
        let is_unpaid =
            |entry: &mut BatchEntry| self.queue.is_delayed(&entry.get_sender()) && view.quote_fee(entry).is_none();
        let unpaid = Vec::from_iter(entries.extract_if(.., is_unpaid));
        entries.extend(self.accepted.renew_reservations(view, &unpaid));
        self.unsettled.send_entries(environment, pool, entries);
        self.invalidate_backlog();
    }

    pub(crate) fn record_delivery_delay(&mut self, now_us: u64, delay_us: u64) {
        self.unsettled.relays.record_delivery_delay(now_us, delay_us);
    }

    /// Records that `peer` sent the batch `digest`.
    pub(crate) fn record_echo(&mut self, now_us: u64, peer: &NetworkKey, digest: &Hash) {
        self.unsettled.relays.record_echo(now_us, peer, digest);
    }

    pub(crate) fn record_finalization(&mut self, now_us: u64) {
        self.unsettled.start_settling(now_us);
    }

    /// Forgets what is now settled, queues what is now funded, and repeats what was lost.
    fn settle_due(&mut self, environment: &mut Environment, pool: &mut BatchPool, capacity: &Capacity) {
        if !environment.has_accounts || !self.unsettled.settle_batches(environment, &mut self.accepted) {
            return;
        }
        self.unsettled.repeat_batches(environment, pool, &mut self.accepted);
        let (limit, now_us) = (compute_total_limit(environment, capacity), environment.time.monotonic_us);
        let view = environment.get_view();
        let oversized = self.queue.take_oversized(view.state.get_block_limit() as usize);
        let mut funded = self.accepted.renew_reservations(view, &oversized);
        funded.extend(self.accepted.take_funded(view));
        funded.into_iter().for_each(|entry| self.queue.push_entry(entry, limit, now_us));
        self.invalidate_backlog();
    }
}
