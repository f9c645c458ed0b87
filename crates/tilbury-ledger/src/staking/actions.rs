//! Staking transactions. A failed action changes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{
    Address, Amount, BlsPublicKey, Endpoint, Hash, ProvenVoteKey, ResultCode, STAKING_ASSET, Stake, StakingAction,
};

use super::Staking;
use super::records::{Candidate, CandidateNode, NetworkKeyRecord, UnbondingEntry, VoteKeyRecord};
use crate::account::Account;
use crate::error::check_condition;
use crate::governance::Governance;

/// Maximum number of actions of one candidate in a block. It bounds the pairings that a block can require.
const MAX_CANDIDATE_ACTION_COUNT: usize = 4;
/// Maximum number of unbonding entries of a candidate. Further stake joins the newest entry and delays it.
const MAX_UNBONDING_ENTRY_COUNT: usize = 16;

/// What a staking action reads and writes outside the staking state.
pub(crate) struct ActionContext<'a> {
    pub(crate) sender: &'a mut Account,
    pub(crate) governance: &'a mut Governance,
    /// The block's timestamp.
    pub(crate) time_ms: u64,
    /// The number of earlier actions of each candidate in this block.
    pub(crate) action_counts: &'a mut BTreeMap<Address, usize>,
}

impl Staking {
    pub(crate) fn execute_action(&mut self, action: &StakingAction, context: ActionContext) -> Result<(), ResultCode> {
        let ActionContext { sender, governance, time_ms, action_counts } = context;
        let owner = sender.address;
        if let StakingAction::Admit(admitted_owner) = action {
            check_condition(owner == governance.state.authority, ResultCode::NOT_AUTHORITY)?;
            if governance.is_removed(admitted_owner) {
                governance.update_controls(*admitted_owner, |controls| controls.is_removed = false);
                return Ok(());
            }
            check_condition(self.candidates.get(admitted_owner).is_none(), ResultCode::ALREADY_ADMITTED)?;
            self.store_candidate(Candidate::new(*admitted_owner));
            return Ok(());
        }
        let mut candidate = Candidate::clone(self.candidates.get(&owner).ok_or(ResultCode::NOT_ADMITTED)?);
        let action_count = action_counts.entry(owner).or_default();
        *action_count += 1;
        check_condition(*action_count <= MAX_CANDIDATE_ACTION_COUNT, ResultCode::TOO_MANY_ACTIONS)?;
        match (action, candidate.node.clone()) {
            (StakingAction::Admit(_), _) => unreachable!("Admit returned above"),
            (StakingAction::Register(_), Some(_)) => return Err(ResultCode::ALREADY_REGISTERED),
            (StakingAction::Register(registration), None) => {
                self.check_endpoint(&owner, &registration.endpoint)?;
                self.check_vote_key(&owner, &registration.key)?;
                self.store_node(&mut candidate, registration.key.vote_key, &registration.endpoint);
            }
            (_, None) => return Err(ResultCode::NOT_REGISTERED),
            (StakingAction::Bond(stake), Some(_)) => {
                check_condition(stake.0 > 0, ResultCode::ZERO_AMOUNT)?;
                governance
                    .holdings
                    .debit_available(sender, STAKING_ASSET, Amount(stake.0))
                    .ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
                candidate.stake.0 += stake.0;
            }
            (StakingAction::Unbond(stake), Some(_)) => self.unbond(&mut candidate, *stake)?,
            (StakingAction::Withdraw, Some(_)) => {
                let released = candidate.unbonding.extract_if(.., |entry| self.is_released(entry.last_term, time_ms));
                let amount = Amount(released.map(|entry| entry.stake.0).sum());
                check_condition(amount.0 > 0, ResultCode::NOTHING_TO_WITHDRAW)?;
                sender.credit(STAKING_ASSET, amount);
            }
            (StakingAction::Unjail, Some(node)) => {
                check_condition(candidate.is_jailed, ResultCode::NOT_JAILED)?;
                check_condition(!self.get_key_record(&node.vote_key).is_slashed, ResultCode::VOTE_KEY_SLASHED)?;
                candidate.is_jailed = false;
            }
            (StakingAction::RotateVoteKey(key), Some(node)) => {
                self.check_vote_key(&owner, key)?;
                self.store_node(&mut candidate, key.vote_key, &node.endpoint);
            }
            (StakingAction::SetEndpoint(endpoint), Some(node)) => {
                self.check_endpoint(&owner, endpoint)?;
                self.store_node(&mut candidate, node.vote_key, endpoint);
            }
        }
        self.store_candidate(candidate);
        Ok(())
    }

    fn check_vote_key(&self, owner: &Address, key: &ProvenVoteKey) -> Result<(), ResultCode> {
        check_condition(self.vote_keys.get(&key.vote_key).is_none(), ResultCode::VOTE_KEY_USED)?;
        let verification = key.vote_key.verify_possession(&Hash(self.chain.id.0), owner, &key.possession_proof);
        check_condition(verification.is_ok(), ResultCode::INVALID_POSSESSION_PROOF)
    }

    fn check_endpoint(&self, owner: &Address, endpoint: &Endpoint) -> Result<(), ResultCode> {
        let record = self.network_keys.get(&endpoint.network_key);
        check_condition(record.is_none_or(|record| record.owner == *owner), ResultCode::NETWORK_KEY_USED)
    }

    /// Sets the node of `candidate`, and records those of its keys that are new.
    pub(super) fn store_node(&mut self, candidate: &mut Candidate, vote_key: BlsPublicKey, endpoint: &Endpoint) {
        let (owner, network_key) = (candidate.owner, endpoint.network_key);
        if self.vote_keys.get(&vote_key).is_none() {
            self.vote_keys.insert(Arc::new(VoteKeyRecord::new(vote_key, owner)));
        }
        if self.network_keys.get(&network_key).is_none() {
            self.network_keys.insert(Arc::new(NetworkKeyRecord { network_key, owner }));
        }
        candidate.node = Some(CandidateNode { vote_key, endpoint: endpoint.clone() });
    }

    fn unbond(&self, candidate: &mut Candidate, stake: Stake) -> Result<(), ResultCode> {
        check_condition(stake.0 > 0, ResultCode::ZERO_AMOUNT)?;
        candidate.stake = candidate.stake.checked_sub(stake).ok_or(ResultCode::INSUFFICIENT_STAKE)?;
        let (last_term, is_full) = (self.elected_term, candidate.unbonding.len() == MAX_UNBONDING_ENTRY_COUNT);
        let merged_entry = candidate.unbonding.pop_if(|newest| is_full || newest.last_term == last_term);
        let stake = Stake(stake.0 + merged_entry.map_or(0, |entry| entry.stake.0));
        candidate.unbonding.push(UnbondingEntry { stake, last_term });
        Ok(())
    }
}
