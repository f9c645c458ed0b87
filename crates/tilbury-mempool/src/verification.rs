//! The signature checks, which a driver runs outside the replica's thread.

use std::sync::Arc;

use tilbury_types::{
    Batch, BatchEntry, ChainId, Hash, Height, NetworkKey, Operation, OperationError, TransactionError,
};

use crate::fees::{FeeCheck, FinalView, Quote};
use crate::interface::SubmitError;
use crate::signatures::are_signatures_valid;

/// Checks signatures. The simulator replaces it, to charge its cost in virtual time.
pub trait Verifier {
    /// Returns whether the signatures of all `entries` are valid.
    fn are_signatures_valid(&self, entries: &[&BatchEntry]) -> bool;

    /// See [`Operation::verify`].
    ///
    /// # Errors
    /// Returns the reason why `operation` is invalid in every state.
    fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError>;
}

/// The production [`Verifier`] for the chain with this ID.
#[derive(Clone, Copy, Debug)]
pub struct CryptoVerifier(pub ChainId);

impl Verifier for CryptoVerifier {
    fn are_signatures_valid(&self, entries: &[&BatchEntry]) -> bool {
        are_signatures_valid(entries)
    }

    fn verify_operation(&self, operation: &Operation) -> Result<(), OperationError> {
        operation.verify(&self.0)
    }
}

/// The caller's identifier of a submission. A later submission has a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

/// Where operations come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationSource {
    Peer(NetworkKey),
    Client(SubmissionId),
    Block(Hash),
}

/// A batch with the checks that it still needs.
#[derive(Debug)]
pub(crate) struct BatchTask {
    pub(crate) batch: Arc<Batch>,
    pub(crate) needs_fee_check: bool,
    /// Whether a block names the batch, so that its signatures matter even if it fails the fee check.
    pub(crate) is_pinned: bool,
    pub(crate) has_valid_signatures: Option<bool>,
}

/// What is known about a batch after a [`BatchTask`].
#[derive(Debug)]
pub(crate) struct BatchVerdict {
    pub(crate) digest: Hash,
    pub(crate) pays_fees: Option<bool>,
    pub(crate) has_valid_signatures: Option<bool>,
}

/// A submitted transaction, with the result of [`FinalView::check_submission`] or the fault of its signature.
pub(crate) type CheckedEntry = (BatchEntry, Result<Option<Quote>, SubmitError>);

#[derive(Debug)]
pub(crate) enum Task {
    Batches { job_id: u64, tasks: Vec<BatchTask>, fee_check: Box<FeeCheck> },
    Submissions(Box<FinalView>, Vec<(SubmissionId, Vec<BatchEntry>)>),
    Operations(OperationSource, Vec<Operation>),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Batches {
        job_id: u64,
        /// The weight of the transactions whose signatures were checked.
        weight: usize,
        verdicts: Vec<BatchVerdict>,
    },
    /// The height of the final state that the job has read, and the transactions of each submission.
    Submissions(Height, Vec<(SubmissionId, Vec<CheckedEntry>)>),
    Operations(OperationSource, Result<Vec<Operation>, OperationError>),
}

/// Signatures to check. Running it reads no clock and changes no shared state.
#[derive(Debug)]
pub struct VerificationJob(pub(crate) Task);

/// The result of a [`VerificationJob`].
#[derive(Debug)]
pub struct VerificationResult(pub(crate) Outcome);

impl VerificationJob {
    /// Returns whether consensus may wait for this job. The mempool limits the number of such jobs, so a driver can run
    /// them before all others.
    pub fn is_urgent(&self) -> bool {
        matches!(self.0, Task::Batches { .. } | Task::Operations(OperationSource::Block(_), _))
    }

    /// Returns the number of transaction signatures that the job may check.
    pub fn count_signatures(&self) -> usize {
        match &self.0 {
            Task::Batches { tasks, .. } => {
                let unverified = tasks.iter().filter(|task| task.has_valid_signatures.is_none());
                unverified.map(|task| task.batch.count_signatures()).sum()
            }
            Task::Submissions(_, submissions) => {
                submissions.iter().flat_map(|(_, entries)| entries).map(BatchEntry::count_signatures).sum()
            }
            Task::Operations(..) => 0,
        }
    }

    /// Returns the number of operations that the job may check.
    pub fn count_operations(&self) -> usize {
        if let Task::Operations(_, operations) = &self.0 { operations.len() } else { 0 }
    }

    /// Performs the checks.
    pub fn run(self, verifier: &dyn Verifier) -> VerificationResult {
        VerificationResult(match self.0 {
            Task::Batches { job_id, tasks, fee_check } => {
                let (weight, verdicts) = verify_batches(verifier, &tasks, &fee_check);
                Outcome::Batches { job_id, weight, verdicts }
            }
            Task::Submissions(view, submissions) => {
                Outcome::Submissions(view.state.get_header().height, check_submissions(verifier, &view, submissions))
            }
            Task::Operations(source, operations) => {
                let result = operations.iter().try_for_each(|operation| verifier.verify_operation(operation));
                Outcome::Operations(source, result.map(|()| operations))
            }
        })
    }
}

/// Reads the state for each transaction, and verifies the signatures of those that it does not refuse.
fn check_submissions(
    verifier: &dyn Verifier,
    view: &FinalView,
    submissions: Vec<(SubmissionId, Vec<BatchEntry>)>,
) -> Vec<(SubmissionId, Vec<CheckedEntry>)> {
    let check_entry = |entry: BatchEntry| {
        let result = view.check_submission(&entry);
        (entry, result)
    };
    let check_submission = |(id, entries): (_, Vec<_>)| (id, Vec::from_iter(entries.into_iter().map(check_entry)));
    let mut checked: Vec<_> = submissions.into_iter().map(check_submission).collect();
    let are_valid = |submissions: &[(SubmissionId, Vec<CheckedEntry>)]| {
        let unrefused = submissions.iter().flat_map(|(_, entries)| entries).filter(|(_, result)| result.is_ok());
        let entries = Vec::from_iter(unrefused.map(|(entry, _)| entry));
        entries.is_empty() || verifier.are_signatures_valid(&entries)
    };
    if are_valid(&checked) {
        return checked;
    }
    let is_alone = checked.len() == 1;
    for submission in checked.chunks_mut(1).filter(|submission| is_alone || !are_valid(submission)) {
        for (entry, result) in &mut submission[0].1 {
            if result.is_ok() && !verifier.are_signatures_valid(&[entry]) {
                *result = Err(TransactionError::InvalidSignature.into());
            }
        }
    }
    checked
}

/// Returns the weight of the transactions whose signatures were checked, and the verdicts.
fn verify_batches(verifier: &dyn Verifier, tasks: &[BatchTask], fee_check: &FeeCheck) -> (usize, Vec<BatchVerdict>) {
    let check_fees = |task: &BatchTask| BatchVerdict {
        digest: task.batch.get_digest(),
        pays_fees: task.needs_fee_check.then(|| fee_check.accepts_batch(&task.batch)),
        has_valid_signatures: task.has_valid_signatures,
    };
    let mut verdicts: Vec<_> = tasks.iter().map(check_fees).collect();
    let (groups, unverified): (Vec<_>, Vec<_>) = (tasks.iter().zip(&mut verdicts))
        .filter(|(task, verdict)| {
            task.has_valid_signatures.is_none() && (task.is_pinned || verdict.pays_fees != Some(false))
        })
        .map(|(task, verdict)| (task.batch.get_entries(), verdict))
        .unzip();
    for (verdict, is_valid) in unverified.into_iter().zip(verify_groups(verifier, &groups)) {
        verdict.has_valid_signatures = Some(is_valid);
    }
    (groups.into_iter().flatten().map(BatchEntry::get_weight).sum(), verdicts)
}

/// Returns the validity of each group. It verifies all together, which is cheaper, and one by one if that fails.
fn verify_groups(verifier: &dyn Verifier, groups: &[&[BatchEntry]]) -> Vec<bool> {
    if groups.len() > 1 && verifier.are_signatures_valid(&Vec::from_iter(groups.iter().copied().flatten())) {
        return vec![true; groups.len()];
    }
    groups.iter().map(|entries| verifier.are_signatures_valid(&Vec::from_iter(*entries))).collect()
}
