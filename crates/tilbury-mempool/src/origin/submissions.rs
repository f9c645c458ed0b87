//! The submissions that wait for their verification job or for its result.
//!
//! A signature costs less than half as much in a large group, so under load submissions share a job. They wait here
//! and not in the verifiers' queue, so that a small submission can pass the large ones of a client that pays nothing.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use tilbury_types::BatchEntry;

use super::sum_weights;
use crate::environment::Environment;
use crate::fees::{Holding, get_fee_holding};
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
    /// The weight and the results of each submission. A transaction that needs verification has `None`.
    results: BTreeMap<SubmissionId, (usize, Vec<Option<SubmitResult>>)>,
    /// Each with its cost. IDs ascend with the time of arrival.
    waiting: BTreeMap<SubmissionId, (usize, Vec<BatchEntry>)>,
    /// The cost of each waiting submission.
    waiting_sizes: BTreeSet<(usize, SubmissionId)>,
    waiting_count: usize,
    /// The weight of the transactions that wait or are in a job.
    pub(super) unverified_count: usize,
    /// The same by the holding that pays their fees.
    sibling_counts: HashMap<Holding, usize>,
    running_job_count: usize,
    next_job_us: u64,
}

impl Submissions {
    pub(super) fn get_next_deadline_us(&self, environment: &Environment) -> Option<u64> {
        (!self.waiting.is_empty() && self.running_job_count < environment.config.verifier_count)
            .then_some(self.next_job_us)
    }

    /// Returns the weight of the unverified transactions that pay from the same holding as `entry`.
    pub(super) fn count_siblings(&self, entry: &BatchEntry) -> usize {
        self.sibling_counts.get(&get_fee_holding(entry)).copied().unwrap_or(0)
    }

    pub(super) fn add_sibling(&mut self, entry: &BatchEntry) {
        *self.sibling_counts.entry(get_fee_holding(entry)).or_default() += entry.get_weight();
    }

    pub(super) fn remove_sibling(&mut self, entry: &BatchEntry) {
        let subtract = |_: &_, count| Some(count - entry.get_weight()).filter(|count| *count > 0);
        self.sibling_counts.entry(get_fee_holding(entry)).and_replace_entry_with(subtract);
    }

    pub(super) fn add_submission(
        &mut self,
        id: SubmissionId,
        results: Vec<Option<SubmitResult>>,
        entries: Vec<BatchEntry>,
    ) {
        let (weight, cost) = (sum_weights(&entries), compute_cost(&entries));
        self.waiting_count += cost;
        self.unverified_count += weight;
        self.results.insert(id, (weight, results));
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

    /// Removes the submission `id`, whose job has ended, and returns its results.
    pub(super) fn take_results(&mut self, id: SubmissionId) -> Vec<Option<SubmitResult>> {
        let (weight, results) = self.results.remove(&id).expect("submission IDs are unique");
        self.unverified_count -= weight;
        results
    }
}
