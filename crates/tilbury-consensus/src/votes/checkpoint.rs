//! Submits the signatures of the open term's checkpoint until final blocks hold them.

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{BlsPublicKey, BlsSecretKey, ChainId, Checkpoint, CheckpointSignature, Operation, Statement, Term};

use crate::blocks::BlockTree;
use crate::signature_scheme::SignatureScheme;
use crate::signer::Signer;

/// Number of slots between two submissions.
const RETRY_SLOT_COUNT: u64 = 4;

/// The operator's earlier vote keys. They sign nothing but checkpoints, which need no watermark.
pub(crate) struct RetiredKeys {
    pub(crate) keys: Vec<BlsSecretKey>,
    pub(crate) chain_id: ChainId,
    pub(crate) scheme: Arc<dyn SignatureScheme>,
}

#[derive(Debug)]
pub(crate) struct CheckpointSubmitter {
    checkpoint: Checkpoint,
    retry_interval_us: u64,
    next_submission_us: u64,
    /// The node's keys whose signatures are not final.
    pending_keys: BTreeSet<BlsPublicKey>,
}

impl CheckpointSubmitter {
    /// Returns the submitter for the open term of `tree`.
    pub(crate) fn new(tree: &BlockTree, signer: &Signer, retired: &RetiredKeys) -> Self {
        Self {
            checkpoint: Checkpoint::from_root(tree.get_open_term(), tree.get_root()),
            retry_interval_us: RETRY_SLOT_COUNT * tree.parameters.slot_duration_ms * 1000,
            next_submission_us: 0,
            pending_keys: retired.keys.iter().map(BlsSecretKey::get_public_key).chain(signer.get_vote_key()).collect(),
        }
    }

    pub(crate) fn get_term(&self) -> Term {
        self.checkpoint.term
    }

    pub(crate) fn record_final_operation(&mut self, operation: &Operation) {
        if let Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, .. }) = operation
            && *checkpoint == self.checkpoint
        {
            self.pending_keys.remove(vote_key);
        }
    }

    /// Returns the operations, if a submission is due. The status interval is precise enough, so it sets no deadline.
    pub(crate) fn poll(&mut self, now_us: u64, signer: &Signer, retired: &RetiredKeys) -> Vec<Operation> {
        if now_us < self.next_submission_us
            || (mutation::is_enabled(Mutation::SkipLaterCheckpoints) && self.get_term() > Term(1))
        {
            return Vec::new();
        }
        self.next_submission_us = now_us + self.retry_interval_us;
        let (checkpoint, statement) = (self.checkpoint, Statement::Checkpoint(self.checkpoint));
        let sign_checkpoint = |&vote_key: &BlsPublicKey| {
            let signature = match retired.keys.iter().find(|key| key.get_public_key() == vote_key) {
                Some(key) => retired.scheme.sign(key, &statement.to_message(&retired.chain_id)),
                None => signer.sign(&statement)?,
            };
            Some(Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }))
        };
        self.pending_keys.iter().filter_map(sign_checkpoint).collect()
    }
}
