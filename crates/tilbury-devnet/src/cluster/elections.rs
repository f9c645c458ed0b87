//! Staking transactions that make each election swap seats.
//!
//! Leavers unbond to the standby stake, and newcomers bond to their seated stake. Every member of the resulting set
//! therefore has exactly its seated stake. Raising the newcomers instead would make equal stakes unequal, and then 30
//! of 45 seats could hold more than two thirds.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tilbury_client::limit_response_time;
use tilbury_ledger::StakingView;
use tilbury_ledger::fixture::derive_owner_key;
use tilbury_types::{Action, MAX_VALIDITY_MS, Stake, StakingAction, Transaction, encode};
use tokio::sync::watch;

use super::{AdminClient, ChainView};
use crate::clock::get_time_ms;
use crate::plan::ClusterPlan;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Number of finalized blocks after which staking transactions without effect are submitted again.
const RESUBMISSION_BLOCK_COUNT: u64 = 4;

/// Sends the staking transactions of every election of the chain that `chain` follows.
pub(crate) async fn drive_elections(plan: Arc<ClusterPlan>, mut chain: watch::Receiver<ChainView>) -> Result<()> {
    let pool = plan.build_peer_pool()?;
    let (admin, epoch_length) = (AdminClient::default(), plan.options.epoch_length);
    let mut next_height = 0;
    let mut pending = None;
    loop {
        // The second third of an epoch is after the handoff with the default parameters, and leaves time for retries.
        let is_due = |view: &ChainView| {
            view.finalized_height.0 >= next_height && view.finalized_height.0 % epoch_length >= epoch_length / 3
        };
        let view = chain.wait_for(is_due).await?.clone();
        next_height = view.finalized_height.0 + RESUBMISSION_BLOCK_COUNT;
        // After the last block of an epoch, the view already shows the result of its election.
        let is_open = |staking: &Arc<StakingView>| staking.elected_term.0 == view.finalized_height.0 / epoch_length;
        let Some(staking) = view.staking.filter(is_open) else { continue };
        if pending.as_ref().is_none_or(|(term, _)| *term != staking.elected_term) {
            let statuses = admin.fetch_statuses(&plan.nodes[..plan.options.get_validator_count()]).await;
            let is_healthy: Vec<bool> = (statuses.iter())
                .map(|status| {
                    status.as_ref().is_some_and(|it| it.is_caught_up && it.is_quorum_reachable && !it.is_fenced)
                })
                .collect();
            pending = Some((staking.elected_term, sign_stake_changes(&plan, &staking, &is_healthy)));
        }
        let Some((_, changes)) = &mut pending else { continue };
        changes.retain(|(stake, transaction)| {
            let owner = transaction.body.sender;
            staking.candidates.iter().any(|candidate| candidate.owner == owner && candidate.stake != *stake)
        });
        if !changes.is_empty() {
            let encodings: Vec<_> = changes.iter().map(|(_, transaction)| encode(transaction)).collect();
            let mut requests = Vec::new();
            for gateway in pool.get_gateways() {
                let request = gateway.submit_transactions(encodings.iter().map(Vec::as_slice));
                requests.push(limit_response_time(SUBMISSION_TIMEOUT, request));
            }
            // The staking state shows which transactions took effect, so the answers are not needed.
            join_all(requests).await;
        }
    }
}

/// Returns the transactions that prepare the election after `staking`, each with the stake that it results in.
fn sign_stake_changes(plan: &ClusterPlan, staking: &StakingView, is_healthy: &[bool]) -> Vec<(Stake, Transaction)> {
    let seated: Vec<usize> =
        staking.elected_set.iter().filter_map(|seat| plan.find_validator(&seat.vote_key)).collect();
    let members = choose_members(seated, is_healthy, plan.options.get_swap_count().into(), staking.elected_term.0);
    let (chain_id, valid_until_ms) = (plan.genesis.compute_chain_id(), get_time_ms() + MAX_VALIDITY_MS / 2);
    let sign_change = |candidate: &tilbury_ledger::CandidateView| {
        let index = plan.find_validator(&candidate.vote_key)?;
        let stake = if members.contains(&index) {
            plan.options.get_seated_stake(index)
        } else {
            plan.options.get_standby_stake()
        };
        let action = match stake.checked_sub(candidate.stake) {
            Some(Stake(0)) => return None,
            Some(difference) => StakingAction::Bond(difference),
            None => StakingAction::Unbond(Stake(candidate.stake.0 - stake.0)),
        };
        let (key, salt) = (derive_owner_key(index), staking.elected_term.0);
        Some((stake, Transaction::sign(&chain_id, &key, salt, valid_until_ms, Action::Staking(action))))
    };
    staking.candidates.iter().filter_map(sign_change).collect()
}

/// Returns the validators that should follow `seated`. Unhealthy members leave first, and then seats in cyclic order.
fn choose_members(mut seated: Vec<usize>, is_healthy: &[bool], swap_count: usize, election_index: u64) -> Vec<usize> {
    let standby = (0..is_healthy.len()).filter(|index| is_healthy[*index] && !seated.contains(index));
    let newcomers: Vec<usize> = standby.take(swap_count).collect();
    let first_seat = (election_index as usize * swap_count).checked_rem(seated.len()).unwrap_or(0);
    seated.rotate_left(first_seat);
    seated.sort_by_key(|index| is_healthy[*index]);
    seated[..newcomers.len()].copy_from_slice(&newcomers);
    seated
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_sorted_members(is_healthy: [bool; 8], election_index: u64) -> Vec<usize> {
        let mut members = choose_members((0..6).collect(), &is_healthy, 2, election_index);
        members.sort_unstable();
        members
    }

    #[test]
    fn seats_are_swapped_in_cyclic_order() {
        assert_eq!(choose_sorted_members([true; 8], 0), [2, 3, 4, 5, 6, 7]);
        assert_eq!(choose_sorted_members([true; 8], 1), [0, 1, 4, 5, 6, 7]);
    }

    #[test]
    fn unhealthy_member_leaves_and_unhealthy_standby_stays_out() {
        assert_eq!(choose_sorted_members([true, true, true, true, false, true, false, true], 0), [0, 1, 2, 3, 5, 7]);
    }
}
