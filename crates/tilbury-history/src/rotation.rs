//! Owners that keep their stakes and rotate their keys, honest and Byzantine.

use std::collections::BTreeMap;

use tilbury_ledger::fixture::derive_vote_key;
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, CHECKPOINT_DUTY_TERM_COUNT, ChainId, SeatIndex, Slot, StakingAction, Term, ValidatorSet,
};

use crate::population::{DAY_MS, Population, create_keys};

/// Number of terms between two rotations of a Byzantine owner. Each ends the reach of all earlier sets.
const BYZANTINE_ROTATION_INTERVAL: u64 = 16;
/// Byzantine owners withhold all signatures in one of this many terms, which costs them the next term's seats.
const WITHHOLDING_INTERVAL: u64 = 4;

struct RunningKey {
    secret_key: BlsSecretKey,
    owner: usize,
    is_current: bool,
    last_seated_term: Option<Term>,
}

pub(crate) struct RotatingOwners {
    chain_id: ChainId,
    owner_count: usize,
    /// The first owners are Byzantine. They vote, but never propose.
    byzantine_count: usize,
    keys: BTreeMap<BlsPublicKey, RunningKey>,
    next_key_index: usize,
    honest_rotation_count: u64,
    term: Term,
    offline_owner: Option<usize>,
}

impl RotatingOwners {
    pub(crate) fn new(chain_id: ChainId, owner_count: usize, byzantine_count: usize) -> Self {
        let mut owners = Self {
            chain_id,
            owner_count,
            byzantine_count,
            keys: BTreeMap::new(),
            next_key_index: owner_count,
            honest_rotation_count: 0,
            term: Term(0),
            offline_owner: None,
        };
        (0..owner_count).for_each(|owner| owners.replace_key(owner, derive_vote_key(owner)));
        owners
    }

    fn replace_key(&mut self, owner: usize, secret_key: BlsSecretKey) {
        self.keys.values_mut().filter(|key| key.owner == owner).for_each(|key| key.is_current = false);
        let key = RunningKey { secret_key, owner, is_current: true, last_seated_term: None };
        self.keys.insert(key.secret_key.get_public_key(), key);
    }

    /// The honest owners rotate in turn, evenly over the day.
    fn list_rotating_owners(&mut self, elapsed_ms: u64) -> Vec<usize> {
        let honest_count = (self.owner_count - self.byzantine_count) as u64;
        let due_count = elapsed_ms * honest_count / DAY_MS;
        let turns = std::mem::replace(&mut self.honest_rotation_count, due_count)..due_count;
        let byzantine_owners =
            (0..self.byzantine_count).filter(|_| self.term.0.is_multiple_of(BYZANTINE_ROTATION_INTERVAL));
        turns.map(|turn| self.byzantine_count + (turn % honest_count) as usize).chain(byzantine_owners).collect()
    }

    /// Iterates over the seats of the honest owners that are online, each with its owner.
    fn iterate_honest_seats(&self, set: &ValidatorSet) -> impl Iterator<Item = (SeatIndex, usize)> {
        let seats = (0..).map(SeatIndex).zip(set.get_seats().iter().map(|seat| self.keys[&seat.vote_key].owner));
        seats.filter(|(_, owner)| *owner >= self.byzantine_count && Some(*owner) != self.offline_owner)
    }
}

impl Population for RotatingOwners {
    fn prepare_election(&mut self, term: Term, set: &ValidatorSet, elapsed_ms: u64) -> Vec<(usize, StakingAction)> {
        self.term = term;
        for seat in set.get_seats() {
            self.keys.entry(seat.vote_key).and_modify(|key| key.last_seated_term = Some(term));
        }
        let has_duty = |last_term: Term| term.0 <= last_term.0 + CHECKPOINT_DUTY_TERM_COUNT;
        self.keys.retain(|_, key| key.is_current || key.last_seated_term.is_some_and(has_duty));
        if self.byzantine_count > 0 {
            let owners: Vec<usize> = self.iterate_honest_seats(set).map(|(_, owner)| owner).collect();
            self.offline_owner = Some(owners[term.0 as usize % owners.len()]);
        }
        let owners = self.list_rotating_owners(elapsed_ms);
        let keys = create_keys(&self.chain_id, &mut self.next_key_index, &owners);
        let register_key = |(owner, key, action)| {
            self.replace_key(owner, key);
            (owner, action)
        };
        keys.into_iter().map(register_key).collect()
    }

    fn list_checkpoint_keys(&self) -> BTreeMap<BlsPublicKey, &BlsSecretKey> {
        let is_withholding = self.term.0 % WITHHOLDING_INTERVAL == WITHHOLDING_INTERVAL / 2;
        let is_signing = |owner| Some(owner) != self.offline_owner && !(is_withholding && owner < self.byzantine_count);
        let keys = self
            .keys
            .iter()
            .filter(|(_, key)| is_signing(key.owner) && (key.is_current || key.last_seated_term.is_some()));
        keys.map(|(vote_key, key)| (*vote_key, &key.secret_key)).collect()
    }

    fn find_key(&self, vote_key: &BlsPublicKey) -> Option<&BlsSecretKey> {
        self.keys.get(vote_key).map(|key| &key.secret_key)
    }

    fn select_proposer(&self, set: &ValidatorSet, slot: Slot) -> SeatIndex {
        let seats: Vec<_> = self.iterate_honest_seats(set).collect();
        seats[slot.0 as usize % seats.len()].0
    }
}
