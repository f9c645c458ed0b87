//! Who runs the validators of a generated chain.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tilbury_ledger::fixture::{derive_owner_key, derive_vote_key};
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, ChainId, Hash, ProvenVoteKey, SeatIndex, Slot, StakingAction, Term, ValidatorSet,
};

pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// How the validator set changes. With the first three, every election swaps `max_swap_count` random seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Churn {
    /// Standby candidates, all of which keep running.
    Pool,
    /// The same, and 10 validators a day leave for good. New keys join only when too few candidates remain.
    Attrition,
    /// New keys. Leavers stop at once.
    Replace,
    /// Every candidate rotates its key daily, and signs checkpoints with the old key for as long as it must.
    Rotation,
    /// The same, while one seat is offline and just under a third rotate often and withhold whatever they can.
    Adversarial,
}

impl Churn {
    /// Returns whether the history rotates keys under the election rules of protocol version 2. The others reuse owners
    /// whose keys have stopped, which only version 1 elects.
    pub(crate) fn is_rotating(self) -> bool {
        matches!(self, Self::Rotation | Self::Adversarial)
    }
}

/// The owners of a genesis document, and their keys.
pub(crate) trait Population {
    /// Opens `term`, whose set is `set`, `elapsed_ms` after genesis. Returns the owners' actions before its election.
    fn prepare_election(&mut self, term: Term, set: &ValidatorSet, elapsed_ms: u64) -> Vec<(usize, StakingAction)>;

    /// Returns the keys that sign the open term's checkpoint.
    fn list_checkpoint_keys(&self) -> BTreeMap<BlsPublicKey, &BlsSecretKey>;

    /// Returns the secret key of a seat that votes.
    fn find_key(&self, vote_key: &BlsPublicKey) -> Option<&BlsSecretKey>;

    /// Returns the seat of `set` that proposes in `slot`.
    fn select_proposer(&self, set: &ValidatorSet, slot: Slot) -> SeatIndex {
        SeatIndex((slot.0 % set.get_seats().len() as u64) as u16)
    }
}

/// Returns a new key for each of `owners`, with the action that registers it. It advances `next_key_index`.
pub(crate) fn create_keys(
    chain_id: &ChainId,
    next_key_index: &mut usize,
    owners: &[usize],
) -> Vec<(usize, BlsSecretKey, StakingAction)> {
    let first_key_index = std::mem::replace(next_key_index, *next_key_index + owners.len());
    let create_key = |(offset, &owner): (usize, &usize)| {
        let key = derive_vote_key(first_key_index + offset);
        let possession_proof = key.prove_possession(&Hash(chain_id.0), &derive_owner_key(owner).get_address());
        let proven_key = ProvenVoteKey { vote_key: key.get_public_key(), possession_proof };
        (owner, key, StakingAction::RotateVoteKey(Box::new(proven_key)))
    };
    owners.par_iter().enumerate().map(create_key).collect()
}
