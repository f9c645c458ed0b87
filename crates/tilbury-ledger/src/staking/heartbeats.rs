//! Which keys are *running*: those that have signed in the last blocks before the election.
//!
//! A checkpoint signature alone does not show that. It dates from the start of the term, and a retired key signs it too.

use tilbury_types::{Attestation, BlsPublicKey, Height, Term};

use super::{OperationRejection, Staking};

impl Staking {
    /// Returns whether an election may count on `vote_key`.
    pub(super) fn is_available(&self, vote_key: &BlsPublicKey) -> bool {
        self.is_ready(vote_key) && (!self.rules.has_heartbeats || self.is_running(vote_key))
    }

    fn is_running(&self, vote_key: &BlsPublicKey) -> bool {
        self.get_key_record(vote_key).is_running(self.open_term.term)
    }

    fn is_in_heartbeat_window(&self, height: Height) -> bool {
        self.rules.has_heartbeats && self.chain.parameters.get_heartbeat_window(self.open_term.term).contains(&height)
    }

    /// Checks that a heartbeat of the active `vote_key` for `term` has an effect in the block at `height`.
    pub(super) fn check_heartbeat(
        &self,
        vote_key: &BlsPublicKey,
        term: Term,
        height: Height,
    ) -> Result<(), OperationRejection> {
        if term != self.open_term.term {
            Err(OperationRejection::OtherTerm { term, open_term: self.open_term.term })
        } else if !self.is_in_heartbeat_window(height) {
            Err(OperationRejection::OutsideHeartbeatWindow)
        } else if self.is_running(vote_key) {
            Err(OperationRejection::AlreadyApplied)
        } else {
            Ok(())
        }
    }

    /// Records that the block at `height` holds a signature that only the running node of `vote_key` makes.
    pub(super) fn record_activity(&mut self, vote_key: &BlsPublicKey, height: Height) {
        let term = self.open_term.term;
        if self.is_in_heartbeat_window(height) && !self.is_running(vote_key) {
            self.update_key_record(vote_key, |record| record.mark_as_running(term));
        }
    }

    /// The same for the signers of `attestation`, so that a seat needs no heartbeat.
    pub(super) fn record_voters(&mut self, attestation: &Attestation, height: Height) {
        let set = match attestation.vote.term {
            _ if !self.is_in_heartbeat_window(height) => None,
            term if term == self.open_term.term => Some(self.validator_set.clone()),
            term => self.previous_set.clone().filter(|_| term.next() == self.open_term.term),
        };
        let Some(set) = set else { return };
        for seat in attestation.signature.signers.iter().filter_map(|index| set.get_seat(index)) {
            self.record_activity(&seat.vote_key, height);
        }
    }
}
