//! The submissions that wait for their verification job or for its result.
//!
//! A signature costs less than half as much in a large group, so under load submissions share a job. They wait here
//! and not in the verifiers' queue, so that a small submission can pass the large ones of a client that pays nothing.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BatchEntry, Height};

use super::rank::RankTotals;
use crate::environment::Environment;
use crate::interface::SubmitResult;
use crate::verification::{SubmissionId, Task};

/// The cost from which a job starts at once.
const FULL_GROUP_SIZE: usize = 512;
/// The cost of a job that shows a load at which waiting pays.
const MIN_BUSY_GROUP_SIZE: usize = 16;
/// The bounds of the time after such a job for which smaller groups accumulate.
const MIN_ACCUMULATION_US: u64 = 3000;
const MAX_ACCUMULATION_US: u64 = 16_000;
/// Number of legs whose checks cost as much as one signature.
const LEGS_PER_SIGNATURE: usize = 16;
/// Number of jobs of full groups per verifier thread: one runs, and one is queued.
const MAX_JOBS_PER_VERIFIER: usize = 2;

/// Returns the time that the checks of `entries` take, in signatures.
fn compute_cost(entries: &[BatchEntry]) -> usize {
    entries.iter().map(|entry| entry.count_signatures().max(entry.get_weight() / LEGS_PER_SIGNATURE)).sum()
}

#[derive(Debug, Default)]
pub(super) struct Submissions {
    /// For each submission: the final height at its arrival, its weights, and its results. A transaction that needs
    /// verification has `None`.
    results: BTreeMap<SubmissionId, (Height, RankTotals, Vec<Option<SubmitResult>>)>,
    /// Each with its cost. IDs ascend with the time of arrival.
    waiting: BTreeMap<SubmissionId, (usize, Vec<BatchEntry>)>,
    /// The cost of each waiting submission.
    waiting_sizes: BTreeSet<(usize, SubmissionId)>,
    waiting_count: usize,
    /// The weights of the transactions that wait or are in a job, by the rank of the senders that they name.
    pub(super) unverified_weights: RankTotals,
    running_job_count: usize,
    next_job_us: u64,
}

impl Submissions {
    pub(super) fn get_next_deadline_us(&self, environment: &Environment) -> Option<u64> {
        (!self.waiting.is_empty() && self.running_job_count < environment.config.verifier_count)
            .then_some(self.next_job_us)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.results.is_empty()
    }

    pub(super) fn add_submission(
        &mut self,
        id: SubmissionId,
        height: Height,
        results: Vec<Option<SubmitResult>>,
        entries: Vec<BatchEntry>,
        weights: RankTotals,
    ) {
        let cost = compute_cost(&entries);
        self.waiting_count += cost;
        self.unverified_weights.add_totals(&weights);
        self.results.insert(id, (height, weights, results));
        self.waiting.insert(id, (cost, entries));
        self.waiting_sizes.insert((cost, id));
    }

    /// No transaction leaves before `next_flush_us`, so groups accumulate for longer while that is far away.
    pub(super) fn start_due_jobs(&mut self, environment: &mut Environment, next_flush_us: u64) {
        let now_us = environment.time.monotonic_us;
        let accumulation_us =
            (next_flush_us.saturating_sub(now_us) / 2).clamp(MIN_ACCUMULATION_US, MAX_ACCUMULATION_US);
        let max_job_count = MAX_JOBS_PER_VERIFIER * environment.config.verifier_count;
        while self.get_next_deadline_us(environment).is_some_and(|deadline_us| deadline_us <= now_us)
            || (self.waiting_count >= FULL_GROUP_SIZE && self.running_job_count < max_job_count)
        {
            self.next_job_us = now_us
                + match self.waiting.len() {
                    _ if self.waiting_count < MIN_BUSY_GROUP_SIZE => 0,
                    // A single client may wait for each answer, and then has nothing to add.
                    1 => MIN_ACCUMULATION_US,
                    _ => accumulation_us,
                };
            self.running_job_count += 1;
            let view = Box::new(environment.get_view().clone());
            environment.start_task(Task::Submissions(view, self.take_group()));
        }
    }

    /// Removes the oldest submission, so that none starves, and the smallest others that fit a full group.
    fn take_group(&mut self) -> Vec<(SubmissionId, Vec<BatchEntry>)> {
        let mut group_size = 0;
        let smallest_ids = self.waiting_sizes.iter().map_while(|(size, id)| {
            group_size += size;
            (group_size <= FULL_GROUP_SIZE).then_some(id)
        });
        let ids: BTreeSet<_> = self.waiting.keys().take(1).chain(smallest_ids).copied().collect();
        let take_submission = |id| {
            let (size, entries) = self.waiting.remove(&id)?;
            self.waiting_sizes.remove(&(size, id));
            self.waiting_count -= size;
            Some((id, entries))
        };
        ids.into_iter().filter_map(take_submission).collect()
    }

    pub(super) fn finish_job(&mut self) {
        self.running_job_count -= 1;
    }

    /// Removes the submission `id`, whose job has ended, and returns the final height at its arrival with its results.
    pub(super) fn take_results(&mut self, id: SubmissionId) -> (Height, Vec<Option<SubmitResult>>) {
        let (height, weights, results) = self.results.remove(&id).expect("submission IDs are unique");
        self.unverified_weights.subtract_totals(&weights);
        (height, results)
    }
}
