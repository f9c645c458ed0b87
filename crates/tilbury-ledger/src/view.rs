//! The staking state in the form that nodes and APIs read.

use serde::{Deserialize, Serialize};
use tilbury_types::{
    Address, BlsPublicKey, ElectionLimits, Endpoint, NetworkKey, ScheduledLimits, Seat, SeatIndex, Stake, Term,
};

/// The staking state after a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakingView {
    /// The term of the block's child.
    pub term: Term,
    /// The seats of `term`.
    pub validator_set: Vec<Seat>,
    /// The term of the latest election: `term` or the next one.
    pub elected_term: Term,
    /// The seats of `elected_term`.
    pub elected_set: Vec<Seat>,
    /// The registered candidates, in ascending order of owner.
    pub candidates: Vec<CandidateView>,
    /// The owners that are admitted but not registered, in ascending order.
    pub admitted_owners: Vec<Address>,
    /// The limits of the latest election.
    pub limits: ElectionLimits,
    /// The limits that replace them at a later election.
    pub scheduled_limits: Option<ScheduledLimits>,
    /// The network keys of the gateways that the authority lists, in ascending order.
    pub listed_gateways: Vec<NetworkKey>,
}

/// A registered candidate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CandidateView {
    /// The candidate's ID and cold account.
    pub owner: Address,
    /// The bonded stake, which the next election reads.
    pub stake: Stake,
    /// The most recently registered vote key. After a rotation, the seat keeps the previous key until an election.
    pub vote_key: BlsPublicKey,
    /// The node's endpoint.
    pub endpoint: Endpoint,
    /// Whether the candidate was slashed and has not sent `Unjail` since.
    pub is_jailed: bool,
    /// Whether the authority has removed the candidate and has not admitted it since.
    pub is_removed: bool,
    /// Whether the checkpoint signature of `vote_key` for [`StakingView::term`] is on chain.
    pub is_ready: bool,
    /// Whether the chain lacks that signature of a replaced key that must still sign it.
    #[serde(default)]
    pub lacks_retired_key: bool,
    /// The candidate's seat in [`StakingView::validator_set`].
    pub seat: Option<SeatIndex>,
    /// The candidate's seat in [`StakingView::elected_set`].
    pub elected_seat: Option<SeatIndex>,
    /// Stake that is unbonding, oldest first.
    pub unbonding: Vec<UnbondingView>,
}

/// Stake that is no longer bonded and is slashable until it is withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnbondingView {
    /// The amount.
    pub stake: Stake,
    /// The last term whose set may count the stake.
    pub last_term: Term,
    /// Unix time from which `Withdraw` releases the stake, or `None` until the end of `last_term` is final.
    pub release_time_ms: Option<u64>,
}

impl StakingView {
    /// Returns the candidate whose ID is `owner`.
    pub fn find_candidate(&self, owner: &Address) -> Option<&CandidateView> {
        let index = self.candidates.binary_search_by_key(owner, |candidate| candidate.owner).ok()?;
        Some(&self.candidates[index])
    }
}
