//! Write before send: a statement is signed only after its watermark and everything it depends on is on disk.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Block, BlockId, Statement};

use super::Consensus;
use crate::block_tree::Stage;
use crate::{DurableState, Effect, PersistId, SignedVote, SignerState, SigningStatus};

/// Number of statements that wait for the disk. Beyond it the oldest is never signed.
const MAX_UNSIGNED_STATEMENT_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct PersistenceState {
    requested_id: PersistId,
    completed_id: PersistId,
    /// The content of the next [`Effect::Persist`].
    blocks: Vec<Arc<Block>>,
    is_state_needed: bool,
    /// The content of the earlier ones.
    written_state: Option<DurableState>,
    written_signer: Option<SignerState>,
    /// Statements with the write that each waits for.
    unsigned_statements: VecDeque<(PersistId, Statement)>,
}

impl PersistenceState {
    pub(super) fn new(written_signer: Option<SignerState>) -> Self {
        Self { written_signer, ..Self::default() }
    }

    /// Returns the ID of the write that will contain the changes made since the last one.
    pub(super) fn get_next_id(&self) -> PersistId {
        PersistId(self.requested_id.0 + 1)
    }

    pub(super) fn is_complete(&self, id: PersistId) -> bool {
        id <= self.completed_id
    }
}

impl Consensus {
    /// Adds the executed block `tip` and its ancestors to the next write, unless they were in an earlier one.
    pub(super) fn store_branch(&mut self, tip: BlockId) {
        let entries = self.tree.iterate_branch(tip).filter(|entry| entry.stage == Stage::Executed);
        let blocks: Vec<_> = entries.map(|entry| (entry.id, entry.block.clone())).collect();
        for (id, block) in blocks.into_iter().rev() {
            self.tree.set_stage(id, Stage::Stored);
            self.persistence.blocks.push(block);
        }
    }

    /// Signs and sends `statement`, which the signer has recorded, after the next write.
    pub(super) fn sign_after_write(&mut self, statement: Statement) {
        self.persistence.is_state_needed = true;
        if mutation::is_enabled(Mutation::SendVoteBeforeSync) {
            self.release_statement(statement);
        } else {
            self.persistence.unsigned_statements.push_back((self.persistence.get_next_id(), statement));
        }
        if self.persistence.unsigned_statements.len() > MAX_UNSIGNED_STATEMENT_COUNT {
            self.persistence.unsigned_statements.pop_front();
        }
    }

    fn build_durable_state(&self) -> DurableState {
        let finalized_height = self.tree.get_finalized().height;
        let attestations =
            self.attestations.iter().filter(|attestation| attestation.vote.target.height >= finalized_height);
        let ack_state = &self.terms[&self.get_voting_term()].ack_state;
        DurableState {
            attestations: attestations.cloned().collect(),
            certificate: ack_state.find_durable_certificate(&self.tree).cloned(),
        }
    }

    /// Emits the next write, if there is anything to write or to wait for.
    pub(super) fn flush_writes(&mut self) {
        let is_state_needed = std::mem::take(&mut self.persistence.is_state_needed);
        let state = is_state_needed.then(|| self.build_durable_state());
        let persistence = &mut self.persistence;
        let state = state.filter(|state| Some(state) != persistence.written_state.as_ref());
        let signer_state =
            self.own_key.map(|_| self.signer).filter(|signer| Some(*signer) != persistence.written_signer);
        if is_state_needed || signer_state.is_some() || !persistence.blocks.is_empty() {
            persistence.requested_id = persistence.get_next_id();
            persistence.written_state = state.clone().or(persistence.written_state.take());
            persistence.written_signer = signer_state.or(persistence.written_signer);
            let blocks = std::mem::take(&mut persistence.blocks);
            self.effects.push(Effect::Persist { id: persistence.requested_id, blocks, state, signer_state });
        }
    }

    pub(super) fn record_persisted(&mut self, id: PersistId) {
        self.persistence.completed_id = self.persistence.completed_id.max(id);
        while let Some((_, statement)) =
            self.persistence.unsigned_statements.pop_front_if(|(write_id, _)| *write_id <= id)
        {
            self.release_statement(statement);
        }
    }

    fn release_statement(&mut self, statement: Statement) {
        if self.get_signing_status() != SigningStatus::Active {
            return;
        }
        let signature = self.sign_statement(&statement);
        match statement {
            Statement::Vote(vote) => self.release_vote(SignedVote { vote, signature }),
            Statement::Commit(commit) => self.release_commit(commit, signature),
            _ => unreachable!("only votes and commit votes wait for a write"),
        }
    }
}
