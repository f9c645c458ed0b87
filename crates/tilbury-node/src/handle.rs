//! The interface through which a gateway uses a running node.

use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tilbury_ledger::{ExecutedBlock, StakingView};
use tilbury_types::state::StatePath;
use tilbury_types::{
    Address, ChainId, Evidence, FinalityProof, Genesis, Operation, Transaction, TransactionError, TransactionId,
};
use tokio::sync::{oneshot, watch};

use crate::context::Context;
use crate::{ChainStores, NodeError, NodeStatus, mempool};

/// What a node tells its gateway, in order, over a bounded channel. A full channel blocks finalization.
pub enum ChainEvent {
    /// A block that may never become final was executed. Blocks from sync or replay skip this event.
    Executed(Arc<ExecutedBlock>),
    /// A commit certificate for an executed block. Its executed ancestors are committed too.
    Committed(Arc<FinalityProof>),
    /// Blocks are final, and already readable in the [`ChainStores`].
    Finalized {
        /// The blocks in ascending order. A restart repeats those since the last snapshot, and heights jump after
        /// snapshot sync.
        blocks: Vec<Arc<ExecutedBlock>>,
        /// The proof of the last block. It is absent for some of the blocks that a restart repeats.
        proof: Option<Arc<FinalityProof>>,
    },
    /// Reply once everything derived from earlier events is on disk. The node may then stop repeating those blocks.
    Flush(oneshot::Sender<()>),
}

/// A node refuses a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The transaction is invalid.
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    /// The evidence does not slash anybody.
    #[error("evidence is rejected: {0}")]
    InvalidEvidence(String),
    /// The backlog of the network or of the sender is full.
    #[error("the transaction backlog is full; retry later")]
    Overloaded,
    /// The node does not follow the chain's head yet.
    #[error("the node is not caught up")]
    NotCaughtUp,
}

/// A running node. Clones refer to the same node.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) context: Arc<Context>,
    pub(crate) driver_thread: Arc<Mutex<Option<JoinHandle<()>>>>,
}

impl NodeHandle {
    /// Returns the genesis document.
    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.context.genesis
    }

    /// Returns the chain ID.
    pub fn get_chain_id(&self) -> ChainId {
        self.context.chain_id
    }

    /// Returns the current status.
    pub fn get_status(&self) -> NodeStatus {
        self.context.get_status()
    }

    /// Returns a receiver of status changes.
    pub fn watch_status(&self) -> watch::Receiver<NodeStatus> {
        self.context.status.subscribe()
    }

    /// Returns the readers of the finalized chain.
    pub fn get_stores(&self) -> &ChainStores {
        &self.context.stores
    }

    /// Returns the finalized staking state, or `None` while the ledger is loading.
    pub fn get_staking_view(&self) -> Option<Arc<StakingView>> {
        Some(self.context.get_finalized_state()?.get_staking_view())
    }

    /// Verifies `transactions` and queues the valid ones for broadcast. Returns one result for each, in order.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<Result<TransactionId, SubmitError>> {
        mempool::submit_transactions(&self.context, transactions).await
    }

    /// Verifies `evidence` and broadcasts it.
    ///
    /// # Errors
    /// Returns [`SubmitError::InvalidEvidence`] if it would slash nobody.
    pub async fn submit_evidence(&self, evidence: Evidence) -> Result<(), SubmitError> {
        mempool::submit_client_operation(&self.context, Operation::Evidence(evidence)).await
    }

    /// Returns the finality proof of a recent header, and the path of `address` to that header's state root.
    ///
    /// # Errors
    /// Returns [`SubmitError::NotCaughtUp`] until a block is final.
    pub async fn prove_account(&self, address: Address) -> Result<(Arc<FinalityProof>, StatePath), SubmitError> {
        let proven = self.context.proven_state.read().clone();
        let build_proof = || {
            let proven = proven?;
            Some((proven.proof?, proven.state.prove_account(&address)?.1))
        };
        build_proof().ok_or(SubmitError::NotCaughtUp)
    }

    /// Waits until the node has stopped, and returns the cause.
    pub async fn wait_for_failure(&self) -> NodeError {
        self.context.stop_token.cancelled().await;
        self.context.failure.lock().take().unwrap_or(NodeError::Stopped)
    }

    /// Stops the node and waits for its pending writes.
    pub async fn shut_down(&self) {
        self.context.stop_token.cancel();
        let driver_thread = self.driver_thread.lock().take();
        if let Some(thread) = driver_thread {
            // A panic of the thread has been reported already.
            let _ = tokio::task::spawn_blocking(|| thread.join()).await;
        }
    }
}
