//! Candidates that join and leave at each election, by their stakes.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tilbury_ledger::fixture::{SEATED_STAKE, STANDBY_STAKE, derive_vote_key};
use tilbury_types::{BlsPublicKey, BlsSecretKey, ChainId, ChainParameters, Stake, StakingAction, Term, ValidatorSet};

use crate::population::{Churn, DAY_MS, Population, create_keys};

/// Number of validators that leave for good each day under [`Churn::Attrition`].
const DAILY_DEPARTURE_COUNT: u64 = 10;

/// The owners of a genesis document, each in one of three states.
pub(crate) struct Candidates {
    churn: Churn,
    parameters: ChainParameters,
    chain_id: ChainId,
    random: StdRng,
    seated_owners: Vec<usize>,
    standby_owners: Vec<usize>,
    /// Owners whose key is never used again. A new validator is such an owner with a new key.
    departed_owners: Vec<usize>,
    /// The vote key of each owner that is seated or on standby.
    running_keys: BTreeMap<usize, BlsSecretKey>,
    next_key_index: usize,
    departure_count: u64,
}

impl Candidates {
    pub(crate) fn new(
        churn: Churn,
        seed: u64,
        parameters: ChainParameters,
        chain_id: ChainId,
        owner_count: usize,
    ) -> Self {
        Self {
            churn,
            parameters,
            chain_id,
            random: StdRng::seed_from_u64(seed),
            seated_owners: (0..parameters.seat_count.into()).collect(),
            standby_owners: (parameters.seat_count.into()..owner_count).collect(),
            departed_owners: Vec::new(),
            running_keys: (0..owner_count).map(|index| (index, derive_vote_key(index))).collect(),
            next_key_index: owner_count,
            departure_count: 0,
        }
    }

    fn stop_departing_validators(&mut self, elapsed_ms: u64) {
        let due_count = match self.churn {
            Churn::Pool | Churn::Rotation | Churn::Adversarial => 0,
            Churn::Attrition => elapsed_ms * DAILY_DEPARTURE_COUNT / DAY_MS,
            Churn::Replace => u64::MAX,
        };
        while self.departure_count < due_count
            && let Some(owner) = self.standby_owners.pop()
        {
            self.running_keys.remove(&owner);
            self.departed_owners.push(owner);
            self.departure_count += 1;
        }
    }

    fn start_new_validators(&mut self, count: usize) -> Vec<(usize, StakingAction)> {
        let owners = self.departed_owners.split_off(self.departed_owners.len() - count);
        let keys = create_keys(&self.chain_id, &mut self.next_key_index, &owners);
        self.standby_owners.extend(&owners);
        let register_key = |(owner, key, action)| {
            self.running_keys.insert(owner, key);
            (owner, action)
        };
        keys.into_iter().map(register_key).collect()
    }
}

impl Population for Candidates {
    fn prepare_election(&mut self, _term: Term, _set: &ValidatorSet, elapsed_ms: u64) -> Vec<(usize, StakingAction)> {
        self.standby_owners.shuffle(&mut self.random);
        self.seated_owners.shuffle(&mut self.random);
        self.stop_departing_validators(elapsed_ms);
        let swap_count = usize::from(self.parameters.max_swap_count);
        let mut actions = self.start_new_validators(swap_count.saturating_sub(self.standby_owners.len()));

        let (leavers, newcomers) = (&mut self.seated_owners[..swap_count], &mut self.standby_owners[..swap_count]);
        let stake_difference = Stake(SEATED_STAKE.0 - STANDBY_STAKE.0);
        actions.extend(leavers.iter().map(|owner| (*owner, StakingAction::Unbond(stake_difference))));
        actions.extend(newcomers.iter().map(|owner| (*owner, StakingAction::Bond(stake_difference))));
        leavers.swap_with_slice(newcomers);
        actions
    }

    fn list_checkpoint_keys(&self) -> BTreeMap<BlsPublicKey, &BlsSecretKey> {
        self.running_keys.values().map(|key| (key.get_public_key(), key)).collect()
    }

    fn find_key(&self, vote_key: &BlsPublicKey) -> Option<&BlsSecretKey> {
        self.running_keys.values().find(|key| key.get_public_key() == *vote_key)
    }
}
