//! Stops a node whose vote key is missing or wrong, which would otherwise look healthy and never vote.
//!
//! The node's own state can predate a key rotation, so a mismatch is an error only once that state is current. Any
//! candidate can name any network key, so it is also an error only if a local file ties this node to that candidate.

use std::time::Duration;

use tilbury_types::{BlsPublicKey, GenesisValidator};

use crate::clock::get_time_ms;
use crate::{NodeError, NodeHandle, NodeStatus};

/// Number of slots for which a node must be caught up before its finalized state counts as current.
const CAUGHT_UP_SLOT_COUNT: u32 = 4;

/// Checks the vote key against the loaded ledger, and repeats a failed check in the background.
///
/// `signer_key` is the vote key that the signer file in the data directory names.
pub(crate) fn start_key_check(node: &NodeHandle, signer_key: Option<BlsPublicKey>) -> Result<(), NodeError> {
    let parameters = &node.view.genesis.parameters;
    if let Err(error) = check_vote_key(node, signer_key) {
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
        match check_vote_key(&task_node, signer_key) {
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

/// Fails if the node has no registered vote key, while its own candidate's endpoint names its network key.
fn check_vote_key(node: &NodeHandle, signer_key: Option<BlsPublicKey>) -> Result<KeyRole, NodeError> {
    let staking = node.view.get_finalized_state().expect("the ledger is loaded").get_staking_view();
    let NodeStatus { vote_key, network_key, .. } = node.get_status();
    let seated_keys = staking.validator_set.iter().chain(&staking.elected_set).map(|seat| seat.vote_key);
    let mut known_keys = seated_keys.chain(staking.candidates.iter().map(|candidate| candidate.vote_key));
    if known_keys.any(|key| Some(key) == vote_key) {
        return Ok(KeyRole::Registered);
    }
    let claimant = staking.candidates.iter().find(|candidate| candidate.endpoint.network_key == network_key);
    let own_candidate = claimant.filter(|candidate| {
        let is_own_entry = |entry: &GenesisValidator| {
            (entry.owner, entry.registration.endpoint.network_key) == (candidate.owner, network_key)
        };
        signer_key == Some(candidate.vote_key) || node.view.genesis.validators.iter().any(is_own_entry)
    });
    if let (Some(candidate), None) = (claimant, own_candidate) {
        tracing::warn!(
            owner = %candidate.owner,
            vote_key = %candidate.vote_key,
            "a candidate names this node's network key, but this node lacks that candidate's vote key"
        );
    }
    match (vote_key.map(Box::new), own_candidate.map(|candidate| Box::new(candidate.vote_key))) {
        (Some(configured), Some(registered)) => Err(NodeError::WrongVoteKey { configured, registered }),
        (None, Some(registered)) => Err(NodeError::MissingVoteKey(registered)),
        (Some(_), None) => Ok(KeyRole::Unregistered),
        (None, None) => Ok(KeyRole::NoVoteKey),
    }
}
