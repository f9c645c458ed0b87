//! The candidates of a generated chain, and who joins and leaves at each election.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tilbury_ledger::fixture::{SEATED_STAKE, STANDBY_STAKE, derive_owner_key, derive_vote_key};
use tilbury_types::{BlsPublicKey, BlsSecretKey, ChainId, ChainParameters, Hash, ProvenVoteKey, Stake, StakingAction};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// Number of validators that leave for good each day under [`Churn::Attrition`].
const DAILY_DEPARTURE_COUNT: u64 = 10;

/// Who replaces the members that an election unseats. Every election swaps `max_swap_count` random seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Churn {
    /// Standby candidates, all of which keep running.
    Pool,
    /// The same, and 10 validators a day leave for good. New keys join only when too few candidates remain.
    Attrition,
    /// New keys. Leavers stop at once.
    Replace,
}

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

    /// Returns the keys of all running validators.
    pub(crate) fn get_running_keys(&self) -> BTreeMap<BlsPublicKey, &BlsSecretKey> {
        self.running_keys.values().map(|key| (key.get_public_key(), key)).collect()
    }

    /// Opens a term `elapsed_ms` after genesis. Returns the owners' actions that decide the next election.
    pub(crate) fn prepare_election(&mut self, elapsed_ms: u64) -> Vec<(usize, StakingAction)> {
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

    fn stop_departing_validators(&mut self, elapsed_ms: u64) {
        let due_count = match self.churn {
            Churn::Pool => 0,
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
        let create_key = |(offset, owner): (usize, &usize)| {
            let key = derive_vote_key(self.next_key_index + offset);
            (key.prove_possession(&Hash(self.chain_id.0), &derive_owner_key(*owner).get_address()), key)
        };
        let keys: Vec<_> = owners.par_iter().enumerate().map(create_key).collect();
        self.next_key_index += count;
        self.standby_owners.extend(&owners);
        let register_key = |(owner, (possession_proof, key)): (usize, (_, BlsSecretKey))| {
            let proven_key = ProvenVoteKey { vote_key: key.get_public_key(), possession_proof };
            self.running_keys.insert(owner, key);
            (owner, StakingAction::RotateVoteKey(Box::new(proven_key)))
        };
        owners.into_iter().zip(keys).map(register_key).collect()
    }
}
