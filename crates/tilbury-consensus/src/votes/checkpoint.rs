//! Submits the signature of the open term's checkpoint until a final block holds it.

use tilbury_types::{BlsPublicKey, Checkpoint, CheckpointSignature, Operation, Statement, Term};

use crate::blocks::BlockTree;
use crate::signer::Signer;

/// Number of slots between two submissions.
const RETRY_SLOT_COUNT: u64 = 4;

#[derive(Debug)]
pub(crate) struct CheckpointSubmitter {
    checkpoint: Checkpoint,
    retry_interval_us: u64,
    /// `None` once the signature is final.
    next_submission_us: Option<u64>,
}

impl CheckpointSubmitter {
    /// Returns the submitter for the open term of `tree`.
    pub(crate) fn new(tree: &BlockTree) -> Self {
        Self {
            checkpoint: Checkpoint::from_root(tree.get_open_term(), tree.get_root()),
            retry_interval_us: RETRY_SLOT_COUNT * tree.parameters.slot_duration_ms * 1000,
            next_submission_us: Some(0),
        }
    }

    pub(crate) fn get_term(&self) -> Term {
        self.checkpoint.term
    }

    pub(crate) fn record_final_operation(&mut self, operation: &Operation, own_key: Option<BlsPublicKey>) {
        if let Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, .. }) = operation
            && (*checkpoint, Some(*vote_key)) == (self.checkpoint, own_key)
        {
            self.next_submission_us = None;
        }
    }

    /// Returns the operation, if a submission is due. The status interval is precise enough, so it sets no deadline.
    pub(crate) fn poll(&mut self, now_us: u64, signer: &Signer) -> Option<Operation> {
        let due_us = self.next_submission_us.as_mut().filter(|due_us| **due_us <= now_us)?;
        let (checkpoint, vote_key) = (self.checkpoint, signer.get_vote_key()?);
        let signature = signer.sign(&Statement::Checkpoint(checkpoint))?;
        *due_us = now_us + self.retry_interval_us;
        Some(Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }))
    }
}
