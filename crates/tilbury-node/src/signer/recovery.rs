//! `signer recover`: rebuilds a lost signer file from what the reachable nodes hold.
//!
//! The command runs the node, which catches up and asks its peers for its key's signatures as at every start. Consensus
//! then decides whether the fence ends. The result is safe only if no signature of the key exists that all responders
//! lack. A key that signs in conflict with such a signature counts as one Byzantine fault, so recovery is an operator's
//! explicit command.

use std::time::{Duration, Instant};

use serde::Serialize;
use tilbury_consensus::{CompletedRecovery, RecoveryObstacle, RecoveryRequest, SignerState, Timeouts};
use tilbury_types::BlockId;

use crate::startup::start;
use crate::{GatewayRole, NodeConfig, NodeError, NodeHandle, signer};

/// Number of staleness timeouts, beyond the connection time, for which the node may make no progress. It covers the wait
/// at start, in which a seat without its signer file grants no lease for 4 of them, and the time that a peer has to prove its claim.
const PROGRESS_TIMEOUT_FACTOR: u64 = 5;
/// Number of bytes of a proven chain whose download counts as progress. The traffic of an idle sync stays far below it.
const PROGRESS_BYTE_COUNT: u64 = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The outcome of [`recover_signer`].
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The new content of the signer file.
    pub state: SignerState,
    /// The block and the answers on which it rests.
    #[serde(flatten)]
    pub recovery: CompletedRecovery,
}

/// Raises the watermarks of a stopped node to the statements that its peers hold, and ends the fence.
///
/// Peers are dialed for at least `connection_time`, unless the chain is running. See [`RecoveryRequest::final_block`].
///
/// # Errors
/// Returns [`NodeError::SignerRecovery`] with the [`RecoveryObstacle`], or the error that stops the node.
pub async fn recover_signer(
    config: &NodeConfig,
    gateway: Option<GatewayRole>,
    connection_time: Duration,
    final_block: Option<BlockId>,
) -> Result<RecoveryReport, NodeError> {
    signer::read_vote_key(config)?;
    let connection_time_us = connection_time.as_micros().try_into().unwrap_or(u64::MAX);
    let request = RecoveryRequest { connection_time_us, final_block };
    let node = start::start_with_recovery(config.clone(), gateway, Some(request)).await?;
    let result = tokio::select! {
        error = node.wait_for_failure() => Err(error),
        result = wait_for_recovery(&node, connection_time) => result.map_err(|it| NodeError::SignerRecovery(it.to_string())),
    };
    node.shut_down().await;
    let recovery = result?;
    let open_term = node.get_genesis().parameters.get_open_term(recovery.finalized.height);
    let state =
        signer::open_signer(config)?.1.filter(|state| state.fence.is_none_or(|fence| !fence.forbids(open_term)));
    let state = state.ok_or_else(|| NodeError::SignerRecovery("the signer file is still fenced".into()))?;
    Ok(RecoveryReport { state, recovery })
}

/// The timeout restarts while the node loads its ledger or catches up.
async fn wait_for_recovery(
    node: &NodeHandle,
    connection_time: Duration,
) -> Result<CompletedRecovery, RecoveryObstacle> {
    use RecoveryObstacle::{MissingBlock, MissingSnapshot, NotFenced, UntrustedState};
    let staleness_us = Timeouts::new(&node.get_genesis().parameters).get_staleness_us();
    let timeout = connection_time + Duration::from_micros(PROGRESS_TIMEOUT_FACTOR * staleness_us);
    let (mut progress_time, mut finalized, mut byte_count) = (Instant::now(), node.get_status().finalized, 0);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (status, outcome) = (node.get_status(), node.view.recovery_outcome.lock().clone());
        let received_count = node.network.get_metrics().sync.received_byte_count;
        let has_synced = !status.is_caught_up && status.finalized != finalized;
        let obstacle = match outcome {
            Some(Ok(recovery)) => return Ok(recovery),
            Some(Err(NotFenced)) => return Err(NotFenced),
            _ if status.needs_trusted_block => return Err(UntrustedState),
            Some(Err(MissingBlock(_) | MissingSnapshot | UntrustedState))
                if received_count >= byte_count + PROGRESS_BYTE_COUNT =>
            {
                None
            }
            outcome => outcome.and_then(Result::err).filter(|_| !has_synced),
        };
        match obstacle {
            Some(obstacle) if progress_time.elapsed() > timeout => return Err(obstacle),
            Some(_) => {}
            None => (progress_time, finalized, byte_count) = (Instant::now(), status.finalized, received_count),
        }
    }
}
