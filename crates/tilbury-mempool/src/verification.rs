//! The signature checks, which a driver runs outside the replica's thread.

use std::sync::Arc;

use tilbury_signatures::Hint;
use tilbury_types::{
    Batch, BatchEntry, ChainId, Hash, Height, NetworkKey, Operation, OperationError, TransactionError,
};

use crate::fees::{FeeCheck, FinalView, Quote};
use crate::interface::{MAX_INVALID_SIGNATURE_COUNT, SubmitError};
use crate::signatures::{EntryList, ListVerdict, verify_lists};

/// Checks signatures. The simulator replaces it, to charge its cost in virtual time.
pub trait Verifier {
    /// Returns the verdict on each of `lists`.
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict>;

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
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        verify_lists(lists)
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
    /// The hints that came with the batch, if any.
    pub(crate) hints: Vec<Hint>,
    /// Whether this node is going to relay the batch with hints.
    pub(crate) creates_hints: bool,
}

/// What is known about a batch after a [`BatchTask`].
#[derive(Debug)]
pub(crate) struct BatchVerdict {
    pub(crate) digest: Hash,
    pub(crate) pays_fees: Option<bool>,
    pub(crate) has_valid_signatures: Option<bool>,
    /// The hints for [`BatchTask::creates_hints`], if any.
    pub(crate) hints: Vec<Hint>,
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
    let check_submission = |(id, entries): (_, Vec<_>)| {
        view.state.warm_admission(&entries);
        (id, Vec::from_iter(entries.into_iter().map(check_entry)))
    };
    let mut checked: Vec<_> = submissions.into_iter().map(check_submission).collect();
    let lists = checked.iter().map(|(_, entries)| {
        let unrefused = entries.iter().filter(|(_, result)| result.is_ok());
        EntryList::new(unrefused.map(|(entry, _)| entry), MAX_INVALID_SIGNATURE_COUNT)
    });
    let verdicts = verifier.verify_lists(&Vec::from_iter(lists));
    for ((_, entries), ListVerdict { invalid_indices, .. }) in checked.iter_mut().zip(verdicts) {
        let last_verified_index = invalid_indices.get(MAX_INVALID_SIGNATURE_COUNT - 1).copied().unwrap_or(usize::MAX);
        for (index, (_, result)) in entries.iter_mut().filter(|(_, result)| result.is_ok()).enumerate() {
            if invalid_indices.contains(&index) {
                *result = Err(TransactionError::InvalidSignature.into());
            } else if index > last_verified_index {
                // Its signature may be valid, so the refusal must let the client send it again.
                *result = Err(SubmitError::TooManyInvalidSignatures);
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
        hints: Vec::new(),
    };
    let mut verdicts: Vec<_> = tasks.iter().map(check_fees).collect();
    let (unverified_tasks, open_verdicts): (Vec<_>, Vec<_>) = (tasks.iter().zip(&mut verdicts))
        .filter(|(task, verdict)| {
            task.has_valid_signatures.is_none() && (task.is_pinned || verdict.pays_fees != Some(false))
        })
        .unzip();
    let lists = unverified_tasks.iter().map(|task| EntryList {
        hints: &task.hints,
        creates_hints: task.creates_hints,
        ..EntryList::from_batch(&task.batch)
    });
    for (verdict, list_verdict) in open_verdicts.into_iter().zip(verifier.verify_lists(&Vec::from_iter(lists))) {
        verdict.has_valid_signatures = Some(list_verdict.invalid_indices.is_empty());
        verdict.hints = list_verdict.hints;
    }
    (unverified_tasks.iter().map(|task| task.batch.get_weight()).sum(), verdicts)
}
