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

/// Number of transactions from which a job starts at once.
const FULL_GROUP_SIZE: usize = 512;
/// Number of transactions in a job that shows a load at which waiting pays.
const MIN_BUSY_GROUP_SIZE: usize = 16;
/// Time after such a job for which smaller groups accumulate.
const ACCUMULATION_US: u64 = 3000;
/// Number of jobs of full groups per verifier thread: one runs, and one is queued.
const MAX_JOBS_PER_VERIFIER: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Submissions {
    /// The weight and the results of each submission. A transaction that needs verification has `None`.
    results: BTreeMap<SubmissionId, (usize, Vec<Option<SubmitResult>>)>,
    /// IDs ascend with the time of arrival.
    waiting: BTreeMap<SubmissionId, Vec<BatchEntry>>,
    /// The weight of each waiting submission.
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
        let weight = sum_weights(&entries);
        self.waiting_count += weight;
        self.unverified_count += weight;
        self.results.insert(id, (weight, results));
        self.waiting.insert(id, entries);
        self.waiting_sizes.insert((weight, id));
    }

    pub(super) fn start_due_jobs(&mut self, environment: &mut Environment) {
        let now_us = environment.time.monotonic_us;
        let max_job_count = MAX_JOBS_PER_VERIFIER * environment.config.verifier_count;
        while self.get_next_deadline_us(environment).is_some_and(|deadline_us| deadline_us <= now_us)
            || (self.waiting_count >= FULL_GROUP_SIZE && self.running_job_count < max_job_count)
        {
            self.next_job_us = now_us + if self.waiting_count >= MIN_BUSY_GROUP_SIZE { ACCUMULATION_US } else { 0 };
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
            let size = self.results[&id].0;
            self.waiting_sizes.remove(&(size, id));
            self.waiting_count -= size;
            self.waiting.remove_entry(&id)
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
