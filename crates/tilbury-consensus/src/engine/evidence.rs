//! Turns conflicting statements of one seat into evidence.

use tilbury_types::{Attestation, BlsPublicKey, Evidence, Operation, SeatIndex, SignedStatement, Statement, Term};

use super::Consensus;
use crate::{Effect, StatementSignature};

impl Consensus {
    /// Returns a pooled statement of `seat` that conflicts with `statement`, unless the seat is already accused.
    fn find_conflict(&self, term: Term, seat: SeatIndex, statement: &Statement) -> Option<StatementSignature> {
        let state = self.terms.get(&term)?;
        let conflict = state.find_slashable(seat, |other| other.conflicts_with(statement)).next()?;
        (!self.equivocating_keys.contains(&state.get_vote_key(seat))).then_some(conflict)
    }

    /// Verifies a pooled statement, and excludes its sender if it is invalid.
    fn verify_pooled(&mut self, term: Term, seat: SeatIndex, signed: &StatementSignature) -> Option<SignedStatement> {
        let state = &self.terms[&term];
        let vote_key = state.get_vote_key(seat);
        if self.verify_signature(&state.set, [seat], &signed.statement, &signed.signature) {
            return Some(SignedStatement::new(signed.statement, vote_key, signed.signature));
        }
        self.exclude_key(vote_key);
        None
    }

    /// Compares `signed`, which `seat` has just sent, with the seat's earlier statements.
    pub(super) fn detect_conflict(&mut self, term: Term, seat: SeatIndex, signed: &StatementSignature) {
        if let Some(conflict) = self.find_conflict(term, seat, &signed.statement)
            && let Some(first) = self.verify_pooled(term, seat, &conflict)
            && let Some(second) = self.verify_pooled(term, seat, signed)
        {
            self.submit_evidence(first.signers[0], [first, second]);
        }
    }

    /// Finds the signers of a verified attestation that sent this node a conflicting statement.
    pub(super) fn detect_attestation_conflicts(&mut self, Attestation { vote, signature }: &Attestation) {
        let statement = Statement::Vote(*vote);
        for seat in signature.signers.iter() {
            if let Some(conflict) = self.find_conflict(vote.term, seat, &statement)
                && let Some(first) = self.verify_pooled(vote.term, seat, &conflict)
            {
                let state = &self.terms[&vote.term];
                let mut signers: Vec<_> = signature.signers.iter().map(|seat| state.get_vote_key(seat)).collect();
                signers.sort_unstable();
                let second = SignedStatement { statement, signers, signature: signature.aggregate };
                self.submit_evidence(first.signers[0], [first, second]);
            }
        }
    }

    fn submit_evidence(&mut self, vote_key: BlsPublicKey, statements: [SignedStatement; 2]) {
        let [first, second] = [statements[0].statement, statements[1].statement];
        tracing::warn!(%vote_key, ?first, ?second, "validator signed conflicting statements");
        self.equivocating_keys.insert(vote_key);
        self.counters.evidence_count += 1;
        self.effects.push(Effect::SubmitOperation(Operation::Evidence(Evidence::Conflict(Box::new(statements)))));
    }
}
