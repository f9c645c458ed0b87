//! Submits the signatures of the open term's checkpoint until final blocks hold them, and the heartbeat before its election.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, ChainId, Checkpoint, CheckpointSignature, Height, Operation, Statement, Term,
    to_heartbeat_nonce,
};

use crate::blocks::BlockTree;
use crate::signature_scheme::SignatureScheme;
use crate::signer::Signer;

/// Number of slots between two submissions.
const RETRY_SLOT_COUNT: u64 = 4;
/// Number of final blocks of the window before the first heartbeat. Their attestations make it needless for most seats.
const HEARTBEAT_DELAY_BLOCK_COUNT: u64 = 2;

/// The operator's earlier vote keys. They sign nothing but checkpoints, which need no watermark.
pub(crate) struct RetiredKeys {
    pub(crate) keys: Vec<BlsSecretKey>,
    pub(crate) chain_id: ChainId,
    pub(crate) scheme: Arc<dyn SignatureScheme>,
}

#[derive(Debug)]
pub(crate) struct CheckpointSubmitter {
    checkpoint: Checkpoint,
    /// The final heights at which the node submits its heartbeat.
    heartbeat_heights: Range<Height>,
    retry_interval_us: u64,
    next_submission_us: u64,
    /// The node's keys whose signatures are not final.
    pending_keys: BTreeSet<BlsPublicKey>,
}

impl CheckpointSubmitter {
    /// Returns the submitter for the open term of `tree`.
    pub(crate) fn new(tree: &BlockTree, signer: &Signer, retired: &RetiredKeys) -> Self {
        let window = tree.parameters.get_heartbeat_window(tree.get_open_term());
        Self {
            heartbeat_heights: Height(window.start.0 + HEARTBEAT_DELAY_BLOCK_COUNT - 1)..window.end,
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
    pub(crate) fn poll(
        &mut self,
        now_us: u64,
        finalized_height: Height,
        signer: &Signer,
        retired: &RetiredKeys,
    ) -> Vec<Operation> {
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
        self.pending_keys
            .iter()
            .filter_map(sign_checkpoint)
            .chain(self.sign_heartbeat(finalized_height, signer))
            .collect()
    }

    /// Returns the heartbeat, if it is due and the key could sign in the next term. The pool drops it if it has no effect.
    fn sign_heartbeat(&self, finalized_height: Height, signer: &Signer) -> Option<Operation> {
        let (term, nonce) = (self.get_term(), to_heartbeat_nonce(self.get_term()));
        let is_due = self.heartbeat_heights.contains(&finalized_height) && signer.is_signing(term.next());
        let vote_key = signer.get_vote_key().filter(|_| is_due)?;
        Some(Operation::FenceNonce { nonce, vote_key, signature: signer.sign(&Statement::FenceNonce(nonce))? })
    }
}
