//! Write before send: a statement is signed only after its watermark, and all that a restart needs, is on disk. The
//! same holds for a commit certificate that clients receive.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Block, FinalityProof, Statement};

use crate::interface::{Effect, PersistId};
use crate::quorum::{Claim, Quorum, RoundId};
use crate::record::StateRecord;
use crate::signer::{LeaseExtension, SignerState};

/// Number of statements that wait for the disk. Beyond it the oldest is never signed.
const MAX_WAITING_STATEMENT_COUNT: usize = 256;

fn is_vote(statement: &Statement) -> bool {
    matches!(statement, Statement::Vote(_) | Statement::Commit(_))
}

fn get_round(state: Option<SignerState>) -> Option<RoundId> {
    state?.round_watermark.map(|watermark| RoundId { term: watermark.term, round: watermark.round })
}

fn get_extension(state: Option<SignerState>) -> LeaseExtension {
    state.unwrap_or_default().lease_extension
}

#[derive(Debug)]
pub(crate) struct Writer {
    requested_id: PersistId,
    completed_id: PersistId,
    /// The content of the latest requests.
    record: StateRecord,
    signer_state: Option<SignerState>,
    /// The round watermark on disk, followed by those of the outstanding writes.
    round_writes: VecDeque<(PersistId, Option<RoundId>)>,
    /// The latest write that changed `lease_extension`, with the least value on disk until it completes.
    extension_write: (PersistId, LeaseExtension),
    /// Authorized statements, each with the write that it waits for, once that is requested.
    statements: VecDeque<(Option<PersistId>, Statement)>,
    /// The same for commit certificates.
    commits: VecDeque<(Option<PersistId>, FinalityProof)>,
}

impl Writer {
    pub(crate) fn new(record: StateRecord, signer_state: Option<SignerState>) -> Self {
        let (id, statements) = (PersistId::default(), VecDeque::new());
        let round_writes = VecDeque::from([(id, get_round(signer_state))]);
        Self {
            requested_id: id,
            completed_id: id,
            record,
            signer_state,
            round_writes,
            extension_write: (id, LeaseExtension::NONE),
            statements,
            commits: VecDeque::new(),
        }
    }

    /// Returns the latest state record that was requested or restored.
    pub(crate) fn get_record(&self) -> &StateRecord {
        &self.record
    }

    pub(crate) fn get_stored_round(&self) -> Option<RoundId> {
        self.round_writes[0].1
    }

    /// Returns whether the write that raises the round watermark to `round` is outstanding.
    pub(crate) fn is_round_write_outstanding(&self, round: RoundId) -> bool {
        self.round_writes.iter().skip(1).any(|(_, written_round)| *written_round == Some(round))
    }

    /// Returns the least `lease_extension` that a restart could find, whichever of the outstanding writes complete.
    pub(crate) fn get_stored_extension(&self) -> LeaseExtension {
        let (write_id, least_extension) = self.extension_write;
        if write_id <= self.completed_id { get_extension(self.signer_state) } else { least_extension }
    }

    /// Holds `statement`, which the signer has authorized, until the write that [`Self::assign_writes`] selects.
    pub(crate) fn hold_statement(&mut self, statement: Statement) {
        let write_id = mutation::is_enabled(Mutation::SendVoteBeforeSync).then_some(self.completed_id);
        self.statements.push_back((write_id, statement));
        self.statements.drain(..self.statements.len().saturating_sub(MAX_WAITING_STATEMENT_COUNT));
    }

    /// Holds `proof` until the state record with its certificate is on disk. A later one covers those beyond the limit.
    pub(crate) fn hold_commit(&mut self, proof: FinalityProof) {
        self.commits.push_back((None, proof));
        self.commits.drain(..self.commits.len().saturating_sub(MAX_WAITING_STATEMENT_COUNT));
    }

    /// Returns whether `quorum` is in no write. A finalization stores its own attestation.
    pub(crate) fn is_unwritten(&self, quorum: &Quorum) -> bool {
        !matches!(quorum.claim, Claim::Attestation(_)) && !self.record.contains_claim(&quorum.claim)
    }

    fn allocate_id(&mut self) -> PersistId {
        self.requested_id.0 += 1;
        self.requested_id
    }

    pub(crate) fn write_block(&mut self, block: Arc<Block>) -> Effect {
        Effect::Persist { id: self.allocate_id(), blocks: vec![block], state: None, signer_state: None }
    }

    /// Returns whether the signer file differs from `signer_state`, or a new vote needs the latest state record.
    pub(crate) fn is_write_due(&self, signer_state: Option<SignerState>) -> bool {
        self.signer_state != signer_state
            || self.statements.iter().any(|(write_id, statement)| write_id.is_none() && is_vote(statement))
    }

    /// Returns the write of `record` and `signer_state`. The blocks of the record must be in earlier writes.
    pub(crate) fn write_state(&mut self, record: StateRecord, signer_state: Option<SignerState>) -> Effect {
        let stored_extension = self.get_stored_extension();
        let (id, previous_signer_state) = (self.allocate_id(), std::mem::replace(&mut self.signer_state, signer_state));
        if get_round(self.signer_state) != get_round(previous_signer_state) {
            self.round_writes.push_back((id, get_round(self.signer_state)));
        }
        if get_extension(self.signer_state) != get_extension(previous_signer_state) {
            self.extension_write = (id, stored_extension.min(get_extension(signer_state)));
        }
        let state = (record != self.record).then(|| record.clone());
        self.record = record;
        let signer_state = self.signer_state.filter(|_| self.signer_state != previous_signer_state);
        Effect::Persist { id, blocks: Vec::new(), state, signer_state }
    }

    /// Assigns a write to each new statement. No write may be due. Proposals and acks are not stored, so they wait only
    /// for the round watermark.
    pub(crate) fn assign_writes(&mut self) {
        let (round_write_id, _) = self.round_writes[self.round_writes.len() - 1];
        for (write_id, statement) in &mut self.statements {
            write_id.get_or_insert(if is_vote(statement) { self.requested_id } else { round_write_id });
        }
        for (write_id, _) in &mut self.commits {
            write_id.get_or_insert(self.requested_id);
        }
    }

    pub(crate) fn record_completion(&mut self, id: PersistId) {
        assert!(id <= self.requested_id, "write {id:?} is complete, but the last request is {:?}", self.requested_id);
        self.completed_id = self.completed_id.max(id);
        while self.round_writes.get(1).is_some_and(|(write_id, _)| *write_id <= id) {
            self.round_writes.pop_front();
        }
    }

    /// Takes the oldest commit certificate, if its write is complete.
    pub(crate) fn take_durable_commit(&mut self) -> Option<FinalityProof> {
        let commit = self.commits.pop_front_if(|(write_id, _)| write_id.is_some_and(|id| id <= self.completed_id));
        commit.map(|(_, proof)| proof)
    }

    /// Takes the oldest statement whose write is complete.
    pub(crate) fn take_durable_statement(&mut self) -> Option<Statement> {
        let is_durable = |(write_id, _): &(Option<PersistId>, _)| write_id.is_some_and(|id| id <= self.completed_id);
        let index = self.statements.iter().position(is_durable)?;
        self.statements.remove(index).map(|(_, statement)| statement)
    }
}
