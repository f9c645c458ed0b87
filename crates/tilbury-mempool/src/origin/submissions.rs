//! The submissions that wait for their verification job or for its result.
//!
//! A signature costs less than half as much in a large group, so under load submissions share a job.

use std::collections::BTreeMap;

use tilbury_types::BatchEntry;

use crate::environment::Environment;
use crate::interface::SubmitResult;
use crate::verification::{SubmissionId, Task};

/// Number of transactions from which a job starts at once.
const FULL_GROUP_SIZE: usize = 512;
/// Number of transactions in a job that shows a load at which waiting pays.
const MIN_BUSY_GROUP_SIZE: usize = 16;
/// Time after such a job for which smaller groups accumulate.
const ACCUMULATION_US: u64 = 3000;

#[derive(Debug, Default)]
pub(super) struct Submissions {
    /// The results of each submission. Those of the transactions that need verification are `None`.
    results: BTreeMap<SubmissionId, Vec<Option<SubmitResult>>>,
    waiting: Vec<(SubmissionId, Vec<BatchEntry>)>,
    waiting_count: usize,
    /// Number of transactions that wait or are in a job.
    pub(super) unverified_count: usize,
    running_job_count: usize,
    next_job_us: u64,
}

impl Submissions {
    pub(super) fn get_next_deadline_us(&self, environment: &Environment) -> Option<u64> {
        (!self.waiting.is_empty() && self.running_job_count < environment.config.verifier_count)
            .then_some(self.next_job_us)
    }

    pub(super) fn add_submission(
        &mut self,
        id: SubmissionId,
        results: Vec<Option<SubmitResult>>,
        entries: Vec<BatchEntry>,
    ) {
        self.waiting_count += entries.len();
        self.unverified_count += entries.len();
        self.results.insert(id, results);
        self.waiting.push((id, entries));
    }

    pub(super) fn start_due_job(&mut self, environment: &mut Environment) {
        let now_us = environment.time.monotonic_us;
        let is_due = self.get_next_deadline_us(environment).is_some_and(|deadline_us| deadline_us <= now_us);
        if is_due || self.waiting_count >= FULL_GROUP_SIZE {
            let is_busy = std::mem::take(&mut self.waiting_count) >= MIN_BUSY_GROUP_SIZE;
            self.next_job_us = now_us + if is_busy { ACCUMULATION_US } else { 0 };
            self.running_job_count += 1;
            let view = Box::new(environment.get_view().clone());
            environment.start_task(Task::Submissions(view, std::mem::take(&mut self.waiting)));
        }
    }

    pub(super) fn finish_job(&mut self) {
        self.running_job_count -= 1;
    }

    /// Removes the submission `id`, of which `verified_count` transactions were in the job, and returns its results.
    pub(super) fn take_results(&mut self, id: SubmissionId, verified_count: usize) -> Vec<Option<SubmitResult>> {
        self.unverified_count -= verified_count;
        self.results.remove(&id).expect("submission IDs are unique")
    }
}
