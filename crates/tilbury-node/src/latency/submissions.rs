//! Follows a sample of this node's submissions to their finality.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tilbury_mempool::{SubmissionId, SubmitResult};
use tilbury_types::{Batch, BatchEntry, TransactionId};

const SAMPLE_INTERVAL_US: u64 = 100_000;
/// Age at which a sample is dropped unrecorded, as that of a transaction which no block will hold.
const SAMPLE_LIFETIME_US: u64 = 1000 * tilbury_types::MAX_VALIDITY_MS;

/// The first transaction of a submission.
struct Sample {
    submission_id: SubmissionId,
    transaction_id: TransactionId,
    submitted_us: u64,
    accepted_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct SubmissionTimer {
    /// Oldest first.
    samples: VecDeque<Sample>,
    next_sample_us: u64,
}

impl SubmissionTimer {
    pub(super) fn record_submission(&mut self, now_us: u64, submission_id: SubmissionId, entries: &[BatchEntry]) {
        if let Some(entry) = entries.first().filter(|_| now_us >= self.next_sample_us) {
            self.next_sample_us = now_us + SAMPLE_INTERVAL_US;
            self.samples.retain(|sample| sample.submitted_us + SAMPLE_LIFETIME_US > now_us);
            self.samples.push_back(Sample {
                submission_id,
                transaction_id: *entry.get_id(),
                submitted_us: now_us,
                accepted_us: None,
            });
        }
    }

    pub(super) fn record_reply(&mut self, now_us: u64, submission_id: SubmissionId, results: &[SubmitResult]) {
        let Ok(index) = self.samples.binary_search_by_key(&submission_id, |sample| sample.submission_id) else {
            return;
        };
        match results.first() {
            Some(Ok(_)) => self.samples[index].accepted_us = Some(now_us),
            _ => drop(self.samples.remove(index)),
        }
    }

    /// Records the samples in `batches`, whose block was executed at `executed_us`, unless it came by sync.
    pub(super) fn record_final_block(&mut self, now_us: u64, executed_us: Option<u64>, batches: &[Arc<Batch>]) {
        if self.samples.is_empty() {
            return;
        }
        // A block can have a million transactions, so each costs only this lookup.
        let to_prefix = |id: &TransactionId| usize::from(u16::from_le_bytes([id.0[0], id.0[1]]));
        let mut is_sampled_prefix = vec![false; 1 << u16::BITS];
        self.samples.iter().for_each(|sample| is_sampled_prefix[to_prefix(&sample.transaction_id)] = true);
        let ids = batches.iter().flat_map(|batch| batch.get_entries()).map(BatchEntry::get_id);
        for id in ids.filter(|id| is_sampled_prefix[to_prefix(id)]) {
            let index = self.samples.iter().position(|sample| sample.transaction_id == *id);
            let Some(Sample { submitted_us, accepted_us, .. }) = index.and_then(|index| self.samples.remove(index))
            else {
                continue;
            };
            let executed_us = executed_us.unwrap_or(now_us).max(submitted_us);
            let accepted_us = accepted_us.unwrap_or(now_us).min(executed_us);
            for (stage, duration_us) in [
                ("admission", accepted_us - submitted_us),
                ("inclusion", executed_us - accepted_us),
                ("finality", now_us - executed_us),
                ("total", now_us - submitted_us),
            ] {
                metrics::histogram!("tilbury_submission_seconds", "stage" => stage)
                    .record(Duration::from_micros(duration_us));
            }
        }
    }
}
