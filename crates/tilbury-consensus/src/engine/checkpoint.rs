//! Signs the checkpoint of the open term, and submits it until a final block holds it.

use tilbury_types::{Checkpoint, CheckpointSignature, Header, Operation, Statement};

use super::Consensus;
use crate::timing::RetryTimer;
use crate::{Effect, SigningStatus};

#[derive(Debug, Default)]
pub(super) struct CheckpointState {
    checkpoint: Option<Checkpoint>,
    is_signature_final: bool,
    timer: RetryTimer,
}

impl Consensus {
    /// Records `root`, the final root of the open term.
    pub(super) fn set_root(&mut self, root: Option<&Header>) {
        let checkpoint = root.map(|root| Checkpoint::from_root(self.get_open_term(), root));
        if checkpoint != self.checkpoint.checkpoint {
            self.checkpoint = CheckpointState { checkpoint, ..CheckpointState::default() };
        }
    }

    pub(super) fn record_final_checkpoint(&mut self, operation: &Operation) {
        if let Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, .. }) = operation {
            self.checkpoint.is_signature_final |=
                Some(*vote_key) == self.own_key && Some(*checkpoint) == self.checkpoint.checkpoint;
        }
    }

    /// A term has one final root, so this signature needs no watermark, and a fenced node signs it too.
    pub(super) fn submit_checkpoint_signature(&mut self) {
        if let (Some(vote_key), Some(checkpoint)) = (self.own_key, self.checkpoint.checkpoint)
            && self.sync.is_caught_up
            && !self.checkpoint.is_signature_final
            && self.get_signing_status() != SigningStatus::DuplicateKey
            && self.checkpoint.timer.poll_attempt(&mut self.clock, self.timeouts.operation_retry_ms)
        {
            let signature = self.sign_statement(&Statement::Checkpoint(checkpoint));
            let operation = Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature });
            self.effects.push(Effect::SubmitOperation(operation));
        }
    }
}
