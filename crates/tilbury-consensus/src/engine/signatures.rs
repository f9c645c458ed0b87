//! Signature checks, and the bound on the pairings that a peer can cause.
//!
//! An honest peer never sends an invalid signature, so a seated peer is excluded at its first one. Peers without a
//! seat share one budget per status interval.

use tilbury_types::{
    BlsPublicKey, BlsSignature, QuorumSignature, SeatIndex, SignerBitmap, Statement, Term, ValidatorSet,
};

use super::{Consensus, Sender};
use crate::{StatementSignature, VerificationKey};

/// Number of failed verifications per status interval after which peers without a seat are ignored.
const MAX_UNSEATED_FAILURE_COUNT: usize = 2;

impl Consensus {
    /// Returns whether `signature` is the aggregate of `signers`, which must be distinct, on `statement`.
    pub(super) fn verify_signature(
        &self,
        set: &ValidatorSet,
        signers: impl IntoIterator<Item = SeatIndex>,
        statement: &Statement,
        signature: &BlsSignature,
    ) -> bool {
        let to_key =
            |seat| Some(VerificationKey { vote_key: &set.get_seat(seat)?.vote_key, point: set.get_point(seat)? });
        let keys: Option<Vec<_>> = signers.into_iter().map(to_key).collect();
        let message = statement.to_message(&self.config.chain_id);
        keys.is_some_and(|keys| self.config.signature_scheme.verify(&message, signature, &keys))
    }

    pub(super) fn verify_quorum(&self, set: &ValidatorSet, statement: &Statement, signature: &QuorumSignature) -> bool {
        set.check_quorum(&signature.signers).is_ok()
            && self.verify_signature(set, signature.signers.iter(), statement, &signature.aggregate)
    }

    /// Runs `verify` on data from `sender` if its budget allows that, and penalizes a failure.
    pub(super) fn verify_from(&mut self, sender: Sender, verify: impl FnOnce(&Self) -> bool) -> bool {
        let seated_key = sender.vote_key.filter(|_| self.is_seated(sender.vote_key));
        if seated_key.is_none() && self.gossip.unseated_failure_count >= MAX_UNSEATED_FAILURE_COUNT {
            return false;
        }
        let is_valid = verify(self);
        match seated_key {
            _ if is_valid => {}
            Some(vote_key) => self.exclude_key(vote_key),
            None => {
                self.counters.invalid_message_count += 1;
                self.gossip.unseated_failure_count += 1;
            }
        }
        is_valid
    }

    pub(super) fn exclude_key(&mut self, vote_key: BlsPublicKey) {
        tracing::warn!(%vote_key, "ignoring a validator that sent an invalid message, until the next term");
        self.counters.invalid_message_count += 1;
        self.excluded_keys.insert(vote_key);
        for state in self.terms.values_mut() {
            if let Some(seat) = state.find_seat(&vote_key) {
                state.remove_signatures(seat);
            }
        }
    }

    /// Adds a statement of `seat` to its pool. Returns whether the statement now has a quorum.
    pub(super) fn pool_signature(&mut self, term: Term, seat: SeatIndex, signed: &StatementSignature) -> bool {
        let state = self.get_term_mut(term);
        let seat_stake = state.get_stake(seat);
        let Some(stake) = state.get_pool_mut(&signed.statement).insert(seat, seat_stake, signed) else { return false };
        let previous_stake = tilbury_types::Stake(stake.0 - seat_stake.0);
        let is_quorum = state.set.is_quorum(stake);
        self.is_dirty |= state.is_blocking_stake(stake) && !state.is_blocking_stake(previous_stake);
        if !matches!(signed.statement, Statement::Ack(_)) {
            self.detect_conflict(term, seat, signed);
        }
        is_quorum
    }

    /// Aggregates and verifies the pooled signatures of `statement`. The senders of invalid ones are excluded.
    /// Returns `None` if the valid signatures are no quorum.
    pub(super) fn aggregate_quorum(&mut self, term: Term, statement: &Statement) -> Option<QuorumSignature> {
        let state = self.get_term_mut(term);
        let set = state.set.clone();
        let tally = state.get_pool_mut(statement).get_tally(statement).filter(|tally| set.is_quorum(tally.stake))?;
        let (seats, signatures): (Vec<SeatIndex>, Vec<BlsSignature>) =
            tally.signatures.iter().map(|(seat, signature)| (*seat, *signature)).unzip();
        match self.aggregate_valid(&set, statement, &seats, &signatures) {
            Ok(aggregate) => {
                Some(QuorumSignature { signers: SignerBitmap::from_signers(set.get_seats().len(), seats), aggregate })
            }
            Err(invalid_seats) => {
                invalid_seats.into_iter().for_each(|seat| self.exclude_key(self.terms[&term].get_vote_key(seat)));
                self.aggregate_quorum(term, statement)
            }
        }
    }

    /// Returns the verified aggregate, or at least one seat with an invalid signature, found by bisection.
    fn aggregate_valid(
        &self,
        set: &ValidatorSet,
        statement: &Statement,
        seats: &[SeatIndex],
        signatures: &[BlsSignature],
    ) -> Result<BlsSignature, Vec<SeatIndex>> {
        let aggregate = self.config.signature_scheme.aggregate(signatures);
        match aggregate.filter(|aggregate| self.verify_signature(set, seats.iter().copied(), statement, aggregate)) {
            Some(aggregate) => Ok(aggregate),
            None if seats.len() == 1 => Err(seats.to_vec()),
            None => {
                let halves = [0..seats.len() / 2, seats.len() / 2..seats.len()];
                let results =
                    halves.map(|half| self.aggregate_valid(set, statement, &seats[half.clone()], &signatures[half]));
                let invalid_seats: Vec<SeatIndex> = results.into_iter().filter_map(Result::err).flatten().collect();
                // Two valid halves fail together only if their keys cancel, which takes the secret keys of all of them.
                Err(if invalid_seats.is_empty() { seats.to_vec() } else { invalid_seats })
            }
        }
    }
}
