//! The way of a submission into a gateway's queue. The [`super::allowance`] decides whether it has room.
//!
//! Every check that needs no signature comes first, so a refused or known transaction costs a few look-ups. Until its
//! signatures are verified, a transaction counts neither as backlog nor against its sender.

use tilbury_types::{BatchEntry, Height};

use super::Origin;
use super::gate::SMALL_SUBMISSION_SIZE;
use super::rank::{Rank, RankTotals};
use crate::capacity::Capacity;
use crate::environment::Environment;
use crate::interface::{MempoolEffect, SubmitError, SubmitResult};
use crate::pool::BatchPool;
use crate::verification::{CheckedEntry, SubmissionId};

impl Origin {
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
        } else {
            allowance.extend_for_small_submission();
        }
        let view = environment.get_view();
        self.gate.usage.warm_senders(entries.iter().map(BatchEntry::get_sender));
        self.accepted.warm_ids(entries.iter());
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
        self.submissions.add_submission(id, view.state.get_header().height, results, unverified, unverified_weights);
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
        allowance.extend_for_verified();
        for (id, checked) in submissions {
            let view = environment.get_view();
            let (screened_height, results) = self.submissions.take_results(id);
            self.is_queue_outdated |= screened_height != view.state.get_header().height;
            self.gate.usage.warm_senders(checked.iter().map(|(entry, _)| entry.get_sender()));
            self.accepted.warm_entries(checked.iter().map(|(entry, _)| entry));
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
}
