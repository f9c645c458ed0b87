//! The validator sets that a node knows: those of the previous term, the open term, and the elected ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{BlsPublicKey, MAX_SEAT_COUNT, SeatIndex, Stake, Term, ValidatorSet};

/// One term's set, with an index of its keys.
#[derive(Debug)]
pub(crate) struct TermSet {
    pub(crate) set: Arc<ValidatorSet>,
    pub(crate) own_seat: Option<SeatIndex>,
    seats_by_key: BTreeMap<BlsPublicKey, SeatIndex>,
}

impl TermSet {
    pub(crate) fn new(set: Arc<ValidatorSet>, own_key: Option<BlsPublicKey>) -> Self {
        let seats_by_key: BTreeMap<_, _> =
            set.get_seats().iter().map(|seat| seat.vote_key).zip((0..).map(SeatIndex)).collect();
        Self { own_seat: own_key.and_then(|own_key| seats_by_key.get(&own_key).copied()), set, seats_by_key }
    }

    pub(crate) fn get_seat_count(&self) -> usize {
        self.set.get_seats().len()
    }

    pub(crate) fn find_seat(&self, vote_key: Option<BlsPublicKey>) -> Option<SeatIndex> {
        self.seats_by_key.get(&vote_key?).copied()
    }

    /// `seat` must be in the set.
    pub(crate) fn get_vote_key(&self, seat: SeatIndex) -> BlsPublicKey {
        self.set.get_seats()[usize::from(seat.0)].vote_key
    }

    /// Returns the stake of `seats`, which are in the set and may repeat.
    pub(crate) fn sum_stake(&self, seats: impl IntoIterator<Item = SeatIndex>) -> Stake {
        let mut is_counted = [false; MAX_SEAT_COUNT as usize];
        self.set
            .sum_stake(seats.into_iter().filter(|seat| !std::mem::replace(&mut is_counted[usize::from(seat.0)], true)))
    }

    /// Returns whether `stake` is at least a third of the total, so that its seats include an honest one.
    pub(crate) fn is_third(&self, stake: Stake) -> bool {
        !self.set.is_quorum(Stake(self.set.get_total_stake().0 - stake.0))
    }
}

#[derive(Debug)]
pub(crate) struct Terms {
    own_key: Option<BlsPublicKey>,
    sets: BTreeMap<Term, TermSet>,
}

impl Terms {
    pub(crate) fn new(own_key: Option<BlsPublicKey>) -> Self {
        Self { own_key, sets: BTreeMap::new() }
    }

    /// Records the set of `term`. It must come from a final election or from the decided root.
    pub(crate) fn insert(&mut self, term: Term, set: &Arc<ValidatorSet>) {
        self.sets.entry(term).or_insert_with(|| TermSet::new(set.clone(), self.own_key));
    }

    pub(crate) fn find_set(&self, term: Term) -> Option<&TermSet> {
        self.sets.get(&term)
    }

    /// Returns the set of the open term, or of the round's term.
    pub(crate) fn get_set(&self, term: Term) -> &TermSet {
        self.find_set(term).expect("the sets of the open term and of the round's term are known")
    }

    /// Drops the sets before the predecessor of `open_term`.
    pub(crate) fn prune(&mut self, open_term: Term) {
        self.sets.retain(|term, _| term.next() >= open_term);
    }

    /// Returns whether `vote_key` has a seat in any known set.
    pub(crate) fn is_seated(&self, vote_key: Option<BlsPublicKey>) -> bool {
        self.sets.values().any(|set| set.find_seat(vote_key).is_some())
    }
}
