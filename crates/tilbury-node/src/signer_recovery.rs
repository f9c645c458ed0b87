//! `signer recover`: rebuilds a lost signer file from what the reachable nodes hold.
//!
//! The command runs the node, which catches up and asks a quorum for its key's signatures as at every start. The signer
//! then ends its fence. The result is safe only if no signature of the key exists that all responders lack. A key that
//! signs in conflict with such a signature counts as one Byzantine fault, so recovery is an operator's explicit command.

use std::time::Duration;

use serde::Serialize;
use tilbury_consensus::SignerState;

use crate::{NodeConfig, NodeError, NodeHandle, signer, start};

/// Number of slots, beyond the connection time, for which the node may make no progress. It covers the wait at start.
const PROGRESS_TIMEOUT_SLOT_COUNT: u64 = 20;

/// The outcome of [`recover_signer`].
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The new content of the signer file.
    pub state: SignerState,
    /// Number of nodes that were connected.
    pub peer_count: usize,
}

/// Raises the watermarks of a stopped node to the statements that its peers hold, and ends the fence.
///
/// Peers are dialed for at least `connection_time`, unless the chain is running.
///
/// # Errors
/// Returns [`NodeError::SignerRecovery`] unless the responders and this key hold a quorum of the open term, or the
/// error that stops the node.
pub async fn recover_signer(config: &NodeConfig, connection_time: Duration) -> Result<RecoveryReport, NodeError> {
    signer::read_vote_key(config)?;
    let node = start::start_with_recovery(config.clone(), None, Some(connection_time)).await?;
    let result = tokio::select! {
        error = node.wait_for_failure() => Err(error),
        result = wait_until_unfenced(&node, connection_time) => result,
    };
    node.shut_down().await;
    let peer_count = result?;
    let (_, state) = signer::open_signer(config)?;
    let state = state.ok_or_else(|| NodeError::SignerRecovery("the node did not write its signer file".into()))?;
    Ok(RecoveryReport { state, peer_count })
}

/// Returns the number of peers. The timeout restarts while the node loads its ledger or catches up.
async fn wait_until_unfenced(node: &NodeHandle, connection_time: Duration) -> Result<usize, NodeError> {
    let slot_duration_ms = node.get_genesis().parameters.slot_duration_ms;
    let timeout = connection_time + Duration::from_millis(PROGRESS_TIMEOUT_SLOT_COUNT * slot_duration_ms);
    let mut statuses = node.watch_status();
    loop {
        let (status, is_loaded) = (node.get_status(), node.get_staking_view().is_some());
        if status.is_caught_up && !status.is_fenced {
            return Ok(status.peer_count);
        }
        let next_status = statuses.wait_for(|next| match next.is_caught_up {
            true => !next.is_fenced,
            false => next.finalized != status.finalized,
        });
        if tokio::time::timeout(timeout, next_status).await.is_err() && (is_loaded || status.peer_count == 0) {
            let status = node.get_status();
            return Err(NodeError::SignerRecovery(format!(
                "no quorum of term {} has answered, with {} nodes connected; start more nodes, and stop every other \
                 process with this vote key",
                status.term, status.peer_count
            )));
        }
    }
}
