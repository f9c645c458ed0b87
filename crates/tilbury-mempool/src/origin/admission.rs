//! Which transactions a gateway accepts, and which it refuses with `overloaded`.
//!
//! While the backlog is below its limit, every sender is accepted. Above it, a transaction is accepted if those that would
//! leave the queue before it take less than a slot. They are the transactions of its own [`Rank`] and the lower ones, so
//! each sender can be refused only because of senders that use no more than it does. The result is max-min fairness, to
//! within the factor of two between ranks.
//!
//! Every check that needs no signature comes first, so a refused or known transaction costs a few look-ups. Until its
//! signatures are verified, a transaction counts neither as backlog nor against its sender.

use tilbury_types::{BatchEntry, Height};

use super::Origin;
use super::gate::SMALL_SUBMISSION_SIZE;
use super::usage::{RANK_COUNT, Rank, RankTotals};
use crate::capacity::Capacity;
use crate::environment::Environment;
use crate::interface::{MempoolEffect, SubmitError, SubmitResult};
use crate::pool::BatchPool;
use crate::verification::{CheckedEntry, SubmissionId};

/// The queue's limit, in percent of what the gateway sends per slot. It must outlast the pauses of the send window, and
/// it is the time that the senders at the limit wait.
const QUEUE_LIMIT_PERCENT: usize = 75;
/// The same once the queue has lasted a slot. It then absorbs no burst, and only adds delay.
const STANDING_QUEUE_LIMIT_PERCENT: usize = 40;
/// A gateway that has sent nothing has no measured share, and is assumed to have this fraction of a block.
const MIN_SHARE_DIVISOR: usize = 16;
/// Factor by which the queue's limit is higher after verification. A refusal then would waste that work, so it only
/// bounds what concurrent submissions add.
const VERIFIED_LIMIT_FACTOR: usize = 2;
/// The bounds of the time to retry, in percent of a slot. The window opens at least once per slot.
const MIN_RETRY_DELAY_PERCENT: usize = 25;
const MAX_RETRY_DELAY_PERCENT: usize = 400;

/// The room for new transactions.
struct Allowance {
    /// The weight that the backlog's limit leaves for any sender. It is negative if the backlog exceeds that limit.
    free_weight: isize,
    /// The weights that precede a new transaction.
    preceding_weights: RankTotals,
    /// The limit of their sum, for a rank and the lower ones.
    queue_limit: usize,
}

impl Allowance {
    /// Takes the room for a transaction with `rank` and `weight`, and returns whether there was any.
    fn take_room(&mut self, rank: Rank, weight: usize) -> bool {
        let has_room = self.free_weight > 0 || self.preceding_weights.sum_through(rank) < self.queue_limit;
        if has_room {
            self.free_weight -= weight as isize;
            self.preceding_weights.0[rank.0] += weight;
        }
        has_room
    }

    /// Counts `unverified_weights` as queued. In an overload, a large submission is not worth its verification if those
    /// that are being verified would fill the queue.
    fn add_unverified(&mut self, unverified_weights: &RankTotals) {
        self.preceding_weights.add_totals(unverified_weights);
    }

    fn count_admitted_ranks(&self) -> usize {
        if self.free_weight > 0 { RANK_COUNT } else { self.preceding_weights.count_ranks_below(self.queue_limit) }
    }
}

impl Origin {
    fn measure_allowance(&mut self, environment: &Environment, pool: &BatchPool, capacity: &Capacity) -> Allowance {
        let occupancy = self.measure_occupancy(environment, pool);
        let delivery_limit = &self.unsettled.relays.limit;
        // Slow links would need many slots for the share that a gateway is assumed to have.
        let min_queue_limit = capacity.get_block_limit().div_ceil(MIN_SHARE_DIVISOR).min(delivery_limit.get_weight());
        // One large transaction can occupy full links for a whole slot, in which the gateway then sends nothing.
        let min_queue_limit = self.window.measure_link_weight(environment, delivery_limit).unwrap_or(min_queue_limit);
        let is_standing = self.window.has_old_queue(environment);
        let limit_percent = if is_standing { STANDING_QUEUE_LIMIT_PERCENT } else { QUEUE_LIMIT_PERCENT };
        Allowance {
            free_weight: self.window.compute_admissible_weight(environment, capacity, delivery_limit, occupancy),
            preceding_weights: *self.queue.get_weights(),
            queue_limit: (self.window.get_sent_weight(environment) * limit_percent / 100).max(min_queue_limit),
        }
    }

    /// Tells the [`super::AdmissionGate`] what [`Self::submit_entries`] would admit now.
    pub(super) fn publish_allowance(&mut self, environment: &Environment, pool: &BatchPool, capacity: &Capacity) {
        // With nothing in the queue or on its way there, no rank is refused, and the backlog need not be counted.
        let (rank_counts, queue_percent) = if self.queue.is_empty() && self.submissions.is_empty() {
            ([RANK_COUNT; 2], 0)
        } else {
            let mut allowance = self.measure_allowance(environment, pool, capacity);
            let small_rank_count = allowance.count_admitted_ranks();
            allowance.add_unverified(&self.submissions.unverified_weights);
            let queue_percent = 100 * self.queue.get_total_weight() / allowance.queue_limit;
            ([allowance.count_admitted_ranks(), small_rank_count], queue_percent)
        };
        let delay_percent = queue_percent.clamp(MIN_RETRY_DELAY_PERCENT, MAX_RETRY_DELAY_PERCENT) as u64;
        self.gate.publish_state(rank_counts, 10 * delay_percent * environment.get_parameters().slot_duration_ms);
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
        if !environment.is_caught_up || !environment.has_accounts {
            let results = vec![Err(SubmitError::NotCaughtUp); entries.len()];
            return environment.effects.push(MempoolEffect::Reply(id, results));
        }
        let mut allowance = self.measure_allowance(environment, pool, capacity);
        if entries.iter().map(|entry| entry.as_bytes().len()).sum::<usize>() > SMALL_SUBMISSION_SIZE {
            allowance.add_unverified(&self.submissions.unverified_weights);
        }
        let view = environment.get_view();
        self.warm_entries(entries.iter());
        view.state.warm_replay_window(&entries);
        let mut unverified = Vec::with_capacity(entries.len());
        let mut unverified_weights = RankTotals::default();
        let screen_entry = |entry: BatchEntry| -> Option<SubmitResult> {
            if let Err(error) = entry.check_window(environment.time.slot_clock_ms).and_then(|()| entry.check_keys()) {
                return Some(Err(error.into()));
            }
            if self.accepted.contains(&entry) || view.state.is_executed(&entry) {
                return Some(Ok(*entry.get_id()));
            }
            let rank = self.find_rank(&entry);
            if !self.accepted.has_capacity(view, &entry) || !allowance.take_room(rank, entry.get_weight()) {
                return Some(Err(SubmitError::Overloaded));
            }
            unverified_weights.0[rank.0] += entry.get_weight();
            unverified.push(entry);
            None
        };
        let results: Vec<_> = entries.into_iter().map(screen_entry).collect();
        if unverified.is_empty() {
            return environment.effects.push(MempoolEffect::Reply(id, results.into_iter().flatten().collect()));
        }
        self.submissions.add_submission(id, results, unverified, unverified_weights);
    }

    /// Accepts the valid transactions of a job that read the final state at `checked_height`, and replies.
    pub(crate) fn finish_submissions(
        &mut self,
        environment: &mut Environment,
        pool: &BatchPool,
        capacity: &Capacity,
        checked_height: Height,
        submissions: Vec<(SubmissionId, Vec<CheckedEntry>)>,
    ) {
        self.submissions.finish_job();
        let mut allowance = self.measure_allowance(environment, pool, capacity);
        allowance.queue_limit *= VERIFIED_LIMIT_FACTOR;
        for (id, checked) in submissions {
            let view = environment.get_view();
            let results = self.submissions.take_results(id);
            self.warm_entries(checked.iter().map(|(entry, _)| entry));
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
                let rank = self.find_rank(&entry);
                if !self.accepted.has_capacity(view, &entry) || !allowance.take_room(rank, entry.get_weight()) {
                    return Err(SubmitError::Overloaded);
                }
                self.gate.usage.record_acceptance(&entry.get_sender(), entry.get_weight());
                if let Some(funded) = self.accepted.reserve_funds(entry, quote) {
                    self.queue.push_entry(funded, rank);
                }
                Ok(id)
            };
            let mut new_results = checked.into_iter().map(accept_entry);
            let results = results.into_iter().filter_map(|result| result.or_else(|| new_results.next())).collect();
            environment.effects.push(MempoolEffect::Reply(id, results));
        }
    }

    pub(super) fn find_rank(&self, entry: &BatchEntry) -> Rank {
        self.gate.usage.find_rank(&entry.get_sender(), entry.get_weight())
    }

    /// Overlaps the cache misses of the look-ups of `entries`.
    fn warm_entries<'a>(&self, entries: impl Iterator<Item = &'a BatchEntry> + Clone) {
        self.gate.usage.warm_senders(entries.clone().map(BatchEntry::get_sender));
        self.accepted.warm_entries(entries);
    }
}
