//! What the driver thread publishes for the gateway, the admin API and the metrics. No other thread writes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tilbury_consensus::{RecoveryOutcome, SeatStatus, Status, Timeouts};
use tilbury_ledger::FinalizedState;
use tilbury_mempool::MempoolMetrics;
use tilbury_types::{BlsPublicKey, FinalityProof, Genesis, Header, Height, NetworkKey};
use tokio::sync::watch;

use crate::NodeStatus;
use crate::chain_monitor::ChainMonitor;
use crate::clock::{get_monotonic_us, get_time_ms};

/// Time without a new final block, in slots, above which a node is unhealthy.
const MAX_HEALTHY_STALL_SLOT_COUNT: u64 = 12;

/// The ledger's finalized state with the proof of its header. The genesis block has no proof.
#[derive(Clone)]
pub(crate) struct ProvenState {
    pub(crate) state: FinalizedState,
    pub(crate) proof: Option<Arc<FinalityProof>>,
    /// Whether a snapshot is replacing the state, which then has no accounts.
    pub(crate) is_released: bool,
}

/// It holds `None` until the ledger is loaded.
pub(crate) type SharedState = Arc<RwLock<Option<ProvenState>>>;

/// The replica's latest figures.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaSample {
    pub(crate) consensus: Status,
    pub(crate) mempool: MempoolMetrics,
    pub(crate) clock_offset_ms: Option<i64>,
}

pub(crate) struct NodeView {
    pub(crate) genesis: Arc<Genesis>,
    /// The height of the block that the operator has named, or zero.
    pub(crate) trusted_height: Height,
    /// Its `peer_count` is zero.
    pub(crate) status: watch::Sender<NodeStatus>,
    /// The monotonic time at which consensus computed `status`.
    pub(crate) status_time_us: AtomicU64,
    pub(crate) proven_state: SharedState,
    /// `None` until the replica runs.
    pub(crate) sample: Mutex<Option<ReplicaSample>>,
    /// The seats of the open term, at most a second old.
    pub(crate) seats: Mutex<Vec<SeatStatus>>,
    pub(crate) lateness: Mutex<crate::admin::seat_health::LatenessHistory>,
    /// `None` while the ledger loads from disk, and unless the node runs for `signer recover`.
    pub(crate) recovery_outcome: Mutex<Option<RecoveryOutcome>>,
    pub(crate) chain_monitor: Mutex<ChainMonitor>,
}

impl NodeView {
    /// `finalized` is the highest final block on disk.
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        finalized: &Header,
        trusted_height: Height,
        network_key: NetworkKey,
        vote_key: Option<BlsPublicKey>,
        proven_state: SharedState,
    ) -> Self {
        let id = finalized.compute_id();
        let status = NodeStatus {
            chain_id: genesis.compute_chain_id(),
            network_key,
            vote_key,
            head: id,
            justified: id,
            finalized: id,
            finalized_slot: finalized.slot,
            term: genesis.parameters.get_term(id.height.next()),
            seat: None,
            is_caught_up: false,
            is_fenced: false,
            is_quorum_reachable: false,
            is_seat_reachable: false,
            needs_trusted_block: false,
            delivery_delay_ms: None,
            peer_count: 0,
        };
        Self {
            genesis,
            trusted_height,
            status: watch::Sender::new(status),
            status_time_us: AtomicU64::new(0),
            proven_state,
            sample: Mutex::default(),
            seats: Mutex::default(),
            lateness: Mutex::default(),
            recovery_outcome: Mutex::default(),
            chain_monitor: Mutex::default(),
        }
    }

    /// Returns `status`. If the process or its driver has been paused since, it is not caught up and hears no seat.
    pub(crate) fn get_status(&self) -> NodeStatus {
        let age_us = get_monotonic_us().saturating_sub(self.status_time_us.load(Ordering::Acquire));
        let status = self.status.borrow().clone();
        match age_us > Timeouts::new(&self.genesis.parameters).get_staleness_us() {
            true => NodeStatus { is_caught_up: false, is_quorum_reachable: false, is_seat_reachable: false, ..status },
            false => status,
        }
    }

    /// Applies `update` to the status, and notifies the watchers if that changes it.
    pub(crate) fn update_status(&self, update: impl FnOnce(&mut NodeStatus)) -> bool {
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            *status != previous
        })
    }

    pub(crate) fn publish_trust(&self, needs_trusted_block: bool) {
        if self.update_status(|status| status.needs_trusted_block = needs_trusted_block) && needs_trusted_block {
            crate::sync::report_missing_trust();
        }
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

    /// Returns whether no block has become final for [`MAX_HEALTHY_STALL_SLOT_COUNT`] slots.
    pub(crate) fn is_stalled(&self) -> bool {
        self.get_stall_duration()
            > Duration::from_millis(MAX_HEALTHY_STALL_SLOT_COUNT * self.genesis.parameters.slot_duration_ms)
    }

    pub(crate) fn get_finalized_state(&self) -> Option<FinalizedState> {
        self.proven_state.read().as_ref().map(|proven| proven.state.clone())
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::build_genesis;
    use tilbury_types::{ChainParameters, Stake};

    use super::*;

    #[test]
    fn status_from_before_a_pause_is_not_caught_up() {
        let genesis = Arc::new(build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0);
        let view =
            NodeView::new(genesis.clone(), &genesis.build_header(), Height(0), NetworkKey::ZERO, None, Arc::default());
        view.update_status(|status| status.is_caught_up = true);
        for (status_time_us, is_caught_up) in [(u64::MAX, true), (get_monotonic_us() - 3_000_001, false)] {
            view.status_time_us.store(status_time_us, Ordering::Release);
            assert_eq!(view.get_status().is_caught_up, is_caught_up);
        }
    }
}
