//! The state that all threads of a node share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tilbury_ledger::FinalizedState;
use tilbury_network::Network;
use tilbury_types::{ChainId, FinalityProof, Genesis, Header};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::block_size::{self, BlockSizeLimiter};
use crate::chain_monitor::ChainMonitor;
use crate::clock::get_time_ms;
use crate::mempool::Mempool;
use crate::peers::PeerTable;
use crate::trace::TraceFile;
use crate::{ChainEvent, ChainStores, NodeConfig, NodeError, NodeStatus};

/// The ledger's finalized state with the proof of its header. The genesis block has no proof.
#[derive(Clone)]
pub(crate) struct ProvenState {
    pub(crate) state: FinalizedState,
    pub(crate) proof: Option<Arc<FinalityProof>>,
}

pub(crate) struct Context {
    pub(crate) config: NodeConfig,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: ChainId,
    pub(crate) runtime: tokio::runtime::Handle,
    pub(crate) network: Network,
    pub(crate) peers: PeerTable,
    pub(crate) mempool: Mempool,
    pub(crate) block_size: Mutex<BlockSizeLimiter>,
    pub(crate) stores: ChainStores,
    pub(crate) status: watch::Sender<NodeStatus>,
    /// `None` until the ledger is loaded.
    pub(crate) proven_state: RwLock<Option<ProvenState>>,
    pub(crate) events: Option<mpsc::Sender<ChainEvent>>,
    pub(crate) trace: TraceFile,
    pub(crate) chain_monitor: Mutex<ChainMonitor>,
    pub(crate) vote_delay_ms: AtomicU64,
    pub(crate) stop_token: CancellationToken,
    pub(crate) failure: Mutex<Option<NodeError>>,
}

impl Context {
    pub(crate) fn is_validator(&self) -> bool {
        self.config.vote_key_file.is_some()
    }

    pub(crate) fn get_status(&self) -> NodeStatus {
        NodeStatus { peer_count: self.network.get_peers().len(), ..self.status.borrow().clone() }
    }

    /// Reports `header` as final. Its proof must be on disk.
    pub(crate) fn publish_finalized_header(&self, header: &Header) {
        self.status
            .send_modify(|status| (status.finalized, status.finalized_slot) = (header.compute_id(), header.slot));
    }

    /// Returns the time since the timestamp of the finalized block.
    pub(crate) fn get_finalized_age(&self) -> Duration {
        let slot_start_ms = self.genesis.parameters.get_slot_start_ms(self.status.borrow().finalized_slot);
        Duration::from_millis(get_time_ms().saturating_sub(slot_start_ms))
    }

    /// See [`ChainMonitor::get_stall_duration`].
    pub(crate) fn get_stall_duration(&self) -> Duration {
        let finalized_age = self.get_finalized_age();
        self.chain_monitor.lock().get_stall_duration(finalized_age)
    }

    pub(crate) fn publish_trust(&self, needs_trusted_block: bool) {
        let replace_value = |status: &mut NodeStatus| {
            std::mem::replace(&mut status.needs_trusted_block, needs_trusted_block) != needs_trusted_block
        };
        if self.status.send_if_modified(replace_value) && needs_trusted_block {
            crate::sync::report_missing_trust();
        }
    }

    pub(crate) fn is_stalled(&self) -> bool {
        block_size::is_stalled(self.status.borrow().finalized_slot, self.genesis.parameters.get_slot(get_time_ms()))
    }

    /// See [`BlockSizeLimiter::compute_limit`].
    pub(crate) fn get_recovery_limit(&self) -> Option<usize> {
        let is_stalled = self.is_stalled();
        self.block_size.lock().compute_limit(is_stalled)
    }

    pub(crate) fn get_finalized_state(&self) -> Option<FinalizedState> {
        self.proven_state.read().as_ref().map(|proven| proven.state.clone())
    }

    /// Sends `event` to the gateway, if there is one, and blocks while its queue is full.
    pub(crate) fn publish_event(&self, event: ChainEvent) -> Result<(), NodeError> {
        let Some(events) = &self.events else { return Ok(()) };
        // Tokio's `blocking_send` would panic on the driver thread, which runs a runtime of its own.
        let sent = futures_executor::block_on(tokio::task::unconstrained(events.send(event)));
        sent.map_err(|_| {
            self.stop_token.cancel();
            NodeError::Stopped
        })
    }

    /// Stops the node, and keeps `error` if it is the first.
    pub(crate) fn record_failure(&self, error: NodeError) {
        // `Stopped` is the consequence of an error that another thread is about to record.
        if !self.stop_token.is_cancelled() && !matches!(error, NodeError::Stopped) {
            tracing::error!(%error, "node failed");
            self.failure.lock().get_or_insert(error);
            self.stop_token.cancel();
        }
    }

    /// Runs `work` on a new thread. Its failure stops the node.
    pub(crate) fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Arc<Self>) -> Result<(), NodeError> + Send + 'static,
    ) -> Result<std::thread::JoinHandle<()>, NodeError> {
        let context = self.clone();
        let run_work = move || work(&context).unwrap_or_else(|error| context.record_failure(error));
        std::thread::Builder::new().name(name.into()).spawn(run_work).map_err(NodeError::Thread)
    }

    /// Runs `task` on the Tokio runtime until it ends or the node stops.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.stop_token.clone().run_until_cancelled_owned(task));
    }
}
