//! Stops a node whose vote key is missing or wrong, which would otherwise look healthy and never vote.
//!
//! The node's own state can predate a key rotation, so a mismatch is an error only once that state is current.

use std::time::Duration;

use crate::clock::get_time_ms;
use crate::{NodeError, NodeHandle, NodeStatus};

/// Number of slots for which a node must be caught up before its finalized state counts as current.
const CAUGHT_UP_SLOT_COUNT: u32 = 4;

/// Checks the vote key against the loaded ledger, and repeats a failed check in the background.
pub(crate) fn start_key_check(node: &NodeHandle) -> Result<(), NodeError> {
    let parameters = &node.view.genesis.parameters;
    if let Err(error) = check_vote_key(node) {
        if get_time_ms() < parameters.genesis_time_ms {
            return Err(error);
        }
        tracing::warn!(%error, "the node stops if this still holds once it has caught up");
    }
    let (task_node, slot_duration) = (node.clone(), Duration::from_millis(parameters.slot_duration_ms));
    node.supervisor.spawn_task(async move {
        let mut slot_count = 0;
        while slot_count < CAUGHT_UP_SLOT_COUNT {
            tokio::time::sleep(slot_duration).await;
            slot_count = if task_node.view.status.borrow().is_caught_up { slot_count + 1 } else { 0 };
        }
        match check_vote_key(&task_node) {
            Ok(KeyRole::Unregistered) => tracing::warn!("no candidate has registered this node's vote key"),
            Ok(KeyRole::Registered | KeyRole::NoVoteKey) => {}
            Err(error) => task_node.supervisor.record_failure(error),
        }
    });
    Ok(())
}

enum KeyRole {
    Registered,
    Unregistered,
    NoVoteKey,
}

/// Fails if the node has no registered vote key, while a candidate's endpoint names its network key.
fn check_vote_key(node: &NodeHandle) -> Result<KeyRole, NodeError> {
    let staking = node.view.get_finalized_state().expect("the ledger is loaded").get_staking_view();
    let NodeStatus { vote_key, network_key, .. } = node.get_status();
    let seated_keys = staking.validator_set.iter().chain(&staking.elected_set).map(|seat| seat.vote_key);
    let mut known_keys = seated_keys.chain(staking.candidates.iter().map(|candidate| candidate.vote_key));
    if known_keys.any(|key| Some(key) == vote_key) {
        return Ok(KeyRole::Registered);
    }
    let own_candidate = staking.candidates.iter().find(|candidate| candidate.endpoint.network_key == network_key);
    match (vote_key.map(Box::new), own_candidate.map(|candidate| Box::new(candidate.vote_key))) {
        (Some(configured), Some(registered)) => Err(NodeError::WrongVoteKey { configured, registered }),
        (None, Some(registered)) => Err(NodeError::MissingVoteKey(registered)),
        (Some(_), None) => Ok(KeyRole::Unregistered),
        (None, None) => Ok(KeyRole::NoVoteKey),
    }
}
