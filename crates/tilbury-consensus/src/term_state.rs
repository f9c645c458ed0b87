//! What a node tracks for one term's validator set.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tilbury_types::{BlsPublicKey, SeatIndex, Stake, Statement, ValidatorSet};

use crate::StatementSignature;
use crate::ack_state::AckState;
use crate::engine::{Hold, HoldReports};
use crate::signature_pool::SignaturePool;

#[derive(Debug)]
pub(crate) struct TermState {
    pub(crate) set: Arc<ValidatorSet>,
    seats_by_key: BTreeMap<BlsPublicKey, SeatIndex>,
    pub(crate) own_seat: Option<SeatIndex>,
    pub(crate) ack_state: AckState,
    pub(crate) hold: Option<Hold>,
    pub(crate) hold_reports: HoldReports,
    pub(crate) acks: SignaturePool,
    /// The acks that promise a hold, without their signatures.
    pub(crate) holds: SignaturePool,
    /// Keyed by the ack of the locked certificate. Locks have no signature.
    pub(crate) locks: SignaturePool,
    pub(crate) votes: SignaturePool,
    pub(crate) commits: SignaturePool,
    /// The only pool whose signatures are verified.
    pub(crate) proposals: SignaturePool,
}

impl TermState {
    pub(crate) fn new(set: Arc<ValidatorSet>, own_key: Option<BlsPublicKey>) -> Self {
        Self {
            seats_by_key: set
                .get_seats()
                .iter()
                .zip(0..)
                .map(|(seat, index)| (seat.vote_key, SeatIndex(index)))
                .collect(),
            own_seat: own_key.and_then(|own_key| set.find_seat(&own_key)),
            set,
            ack_state: AckState::default(),
            hold: None,
            hold_reports: HoldReports::default(),
            acks: SignaturePool::default(),
            holds: SignaturePool::default(),
            locks: SignaturePool::default(),
            votes: SignaturePool::default(),
            commits: SignaturePool::default(),
            proposals: SignaturePool::default(),
        }
    }

    pub(crate) fn find_seat(&self, vote_key: &BlsPublicKey) -> Option<SeatIndex> {
        self.seats_by_key.get(vote_key).copied()
    }

    pub(crate) fn iterate_seats(&self) -> impl Iterator<Item = SeatIndex> {
        self.seats_by_key.values().copied()
    }

    pub(crate) fn get_vote_key(&self, seat: SeatIndex) -> BlsPublicKey {
        self.set.get_seats()[usize::from(seat.0)].vote_key
    }

    pub(crate) fn get_stake(&self, seat: SeatIndex) -> Stake {
        self.set.get_seats()[usize::from(seat.0)].stake
    }

    /// Returns the stake of the seats of `vote_keys`, which may repeat or have no seat.
    pub(crate) fn sum_stake(&self, vote_keys: impl IntoIterator<Item = BlsPublicKey>) -> Stake {
        let seats: BTreeSet<SeatIndex> = vote_keys.into_iter().filter_map(|key| self.find_seat(&key)).collect();
        self.set.sum_stake(seats)
    }

    /// Returns whether the other seats are no quorum. Seats with such `stake` include an honest one.
    pub(crate) fn is_blocking_stake(&self, stake: Stake) -> bool {
        !self.set.is_quorum(Stake(self.set.get_total_stake().0 - stake.0))
    }

    /// Returns the pool that holds statements of the kind of `statement`.
    pub(crate) fn get_pool_mut(&mut self, statement: &Statement) -> &mut SignaturePool {
        match statement {
            Statement::Vote(_) => &mut self.votes,
            Statement::Commit(_) => &mut self.commits,
            Statement::Ack(_) => &mut self.acks,
            _ => &mut self.proposals,
        }
    }

    /// Removes the unverified signatures of `seat`.
    pub(crate) fn remove_signatures(&mut self, seat: SeatIndex) {
        let stake = self.get_stake(seat);
        [&mut self.acks, &mut self.votes, &mut self.commits].into_iter().for_each(|pool| pool.remove_seat(seat, stake));
    }

    /// Iterates over the latest vote, commit vote and proposal of `seat` that satisfy `predicate`.
    pub(crate) fn find_slashable(
        &self,
        seat: SeatIndex,
        predicate: impl Fn(&Statement) -> bool + Copy,
    ) -> impl Iterator<Item = StatementSignature> {
        let pools = [&self.votes, &self.commits, &self.proposals];
        pools.into_iter().filter_map(move |pool| pool.find_latest(seat, predicate))
    }
}
