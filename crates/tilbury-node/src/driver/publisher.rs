//! Shows the replica's progress to the gateway, the admin API, the log and the trace.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tilbury_consensus::{MAX_RESTART_DURATION_MS, SigningStatus, StatementSignature, Status, Timeouts};
use tilbury_ledger::FinalizedState;
use tilbury_network::Network;
use tilbury_replica::{ChainUpdate, FinalBlock, Finalization, Replica};
use tilbury_types::{FinalityProof, Header, Height, encode};

use crate::events::EventSender;
use crate::latency::LatencyMonitor;
use crate::mesh::Mesh;
use crate::signer::origin::CopiedOrigin;
use crate::trace::TraceFile;
use crate::view::{NodeView, ProvenState, ReplicaSample};
use crate::{ChainEvent, NodeError, TraceEvent};

pub(crate) struct Publisher {
    pub(super) latency: LatencyMonitor,
    view: Arc<NodeView>,
    events: EventSender,
    trace: TraceFile,
    network: Network,
    mesh: Mesh,
    pub(crate) copied_origin: Option<CopiedOrigin>,
    latest_status: Option<Status>,
    needs_trusted_block: bool,
    /// The statuses whose finalized block is not on disk yet, at most one for each height. No head is reported before
    /// the finality that it records.
    unstored_statuses: VecDeque<Status>,
    stored_height: Height,
}

impl Publisher {
    pub(crate) fn new(
        view: Arc<NodeView>,
        events: EventSender,
        trace: TraceFile,
        network: Network,
        mesh: Mesh,
    ) -> Self {
        let needs_trusted_block = view.status.borrow().needs_trusted_block;
        Self {
            latency: LatencyMonitor::new(view.clone()),
            view,
            events,
            trace,
            network,
            mesh,
            copied_origin: None,
            latest_status: None,
            needs_trusted_block,
            unstored_statuses: VecDeque::new(),
            stored_height: Height(0),
        }
    }

    /// Waits while the gateway's queue is full.
    pub(super) async fn publish_update(&mut self, update: ChainUpdate) -> Result<(), NodeError> {
        match update {
            ChainUpdate::Executed(executed) => self.events.send_event(ChainEvent::Executed(executed)).await?,
            ChainUpdate::Committed(proof) => {
                self.trace.record_event(TraceEvent::Committed { block: proof.header.compute_id() });
                self.events.send_event(ChainEvent::Committed(proof)).await?;
            }
            ChainUpdate::Finalized(Finalization { blocks, proof }) => {
                let executed_blocks = blocks.iter().map(|block| block.executed.clone()).collect();
                self.events.send_event(ChainEvent::Finalized { blocks: executed_blocks, proof: Some(proof) }).await?;
            }
            ChainUpdate::Stored(Finalization { blocks, proof }) => {
                self.publish_finalized_header(proof.get_proven_header());
                blocks.iter().for_each(|block| self.record_final_block(block));
            }
            ChainUpdate::State(state, proof) => self.publish_state(state, Some(proof)),
            ChainUpdate::ReplacingState => {
                if let Some(proven) = &mut *self.view.proven_state.write() {
                    proven.state.release_accounts();
                    proven.is_released = true;
                }
            }
        }
        Ok(())
    }

    /// Reports `header` as final. Its proof must be on disk.
    pub(crate) fn publish_finalized_header(&mut self, header: &Header) {
        self.stored_height = header.height;
        self.update_status(Some(header));
    }

    pub(crate) fn publish_state(&mut self, state: FinalizedState, proof: Option<Arc<FinalityProof>>) {
        self.mesh.apply_state(&self.network, &state);
        let _previous = self.view.proven_state.write().replace(ProvenState { state, proof, is_released: false });
    }

    /// Returns the status of consensus if it has changed.
    pub(super) fn publish_status(&mut self, replica: &Replica) -> Option<Status> {
        let changed_status = self.apply_status(replica);
        self.view.status_time_us.store(replica.get_engine().get_status_time_us(), Ordering::Release);
        changed_status
    }

    fn apply_status(&mut self, replica: &Replica) -> Option<Status> {
        let needs_trusted_block = replica.get_sync().needs_trusted_block();
        if std::mem::replace(&mut self.needs_trusted_block, needs_trusted_block) != needs_trusted_block {
            self.view.publish_trust(needs_trusted_block);
        }
        let status = replica.get_engine().get_status();
        let previous = self.latest_status.replace(status);
        if previous == Some(status) {
            return None;
        }
        if previous.is_none_or(|it| (it.is_caught_up, it.signing) != (status.is_caught_up, status.signing)) {
            log_state(&status);
        }
        if status.needs_confirmation && previous.is_none_or(|it| !it.needs_confirmation) {
            tracing::error!(
                height = %status.finalized.height,
                "the last final block is over {} minutes old by this clock, or signer/ was restored from a copy, so a later \
                 block can exist; this validator signs nothing until signing seats with a third of the stake report the same \
                 height and time, or every seat if signer/ is no copy, or until `node --trust-block` confirms \
                 the chain's last final block",
                MAX_RESTART_DURATION_MS / 60_000
            );
        }
        self.copied_origin.take_if(|origin| origin.observe_status(&status));
        if status.has_joined_chain() {
            self.mesh.finish_start(&self.network);
        }
        if previous.is_some_and(|previous| previous.is_yielding != status.is_yielding) {
            tracing::warn!(status.is_yielding, "this validator has started or stopped yielding its turns");
        }
        let event = to_trace_event(&status);
        if previous.is_none_or(|previous| previous.head != status.head || to_trace_event(&previous) != event) {
            self.trace.record_event(event);
        }
        self.unstored_statuses.pop_back_if(|last| last.finalized == status.finalized);
        self.unstored_statuses.push_back(status);
        self.update_status(None);
        self.publish_sample(replica);
        Some(status)
    }

    /// Returns whether the disk trails consensus by the blocks of a staleness timeout: more than 3 with 750 ms slots.
    fn is_disk_behind(&self) -> bool {
        let parameters = &self.view.genesis.parameters;
        let block_count = Timeouts::new(parameters).get_staleness_us().div_ceil(1000 * parameters.slot_duration_ms);
        self.latest_status.is_some_and(|latest| latest.finalized.height.0 >= self.stored_height.0 + block_count)
    }

    fn update_status(&mut self, finalized: Option<&Header>) {
        let is_disk_behind = self.is_disk_behind();
        self.view.update_status(|published| {
            if let Some(header) = finalized {
                let id = header.compute_id();
                (published.finalized, published.finalized_slot) = (id, header.slot);
                (published.head, published.justified) = (published.head.max(id), published.justified.max(id));
            }
            while let Some(stored) = self.unstored_statuses.pop_front_if(|it| it.finalized.height <= self.stored_height)
            {
                (published.head, published.justified) = (stored.head, stored.justified);
                (published.term, published.seat) = (stored.term, stored.seat);
                published.is_caught_up = stored.is_caught_up;
            }
            if let Some(latest) = &self.latest_status {
                published.is_caught_up &= latest.is_caught_up && !is_disk_behind;
                published.is_fenced = is_fenced(latest);
                published.is_quorum_reachable = latest.is_quorum_reachable;
                published.is_seat_reachable = latest.is_seat_reachable;
            }
        });
    }

    pub(super) fn publish_delivery_delay(&self, replica: &Replica) {
        let delay_ms = u32::try_from(replica.get_mempool().get_delivery_delay_us() / 1000).unwrap_or(u32::MAX);
        self.view.update_status(|status| status.delivery_delay_ms = status.vote_key.is_none().then_some(delay_ms));
    }

    pub(super) fn publish_sample(&self, replica: &Replica) {
        let seats = replica.get_engine().list_seats();
        self.view.lateness.lock().record_sample(&seats, std::time::Instant::now());
        *self.view.seats.lock() = seats;
        *self.view.recovery_outcome.lock() = replica.get_engine().get_recovery_outcome().cloned();
        let mempool = replica.get_mempool().get_metrics();
        *self.view.sample.lock() = Some(ReplicaSample {
            consensus: replica.get_engine().get_status(),
            mempool,
            clock_offset_ms: replica.estimate_clock_offset_ms(),
        });
    }

    pub(super) fn trace_signature(&self, StatementSignature { statement, signature }: &StatementSignature) {
        let vote_key = self.view.status.borrow().vote_key;
        if let Some(vote_key) = vote_key.filter(|_| self.trace.is_enabled()) {
            self.trace.record_event(TraceEvent::Signed {
                vote_key,
                statement: encode(statement),
                signature: *signature,
            });
        }
    }

    fn record_final_block(&self, FinalBlock { stored, executed }: &FinalBlock) {
        metrics::counter!("tilbury_finalized_receipts_total").increment(executed.receipts.len() as u64);
        let (header, attestations) = (&executed.header, &stored.block.attestations);
        let seat = self.view.status.borrow().vote_key.and_then(|key| executed.validator_set.find_seat(&key));
        let term = self.view.genesis.parameters.get_term(header.height);
        self.view.chain_monitor.lock().record_final_block(term, seat, attestations);
        if self.view.status.borrow().is_caught_up {
            let age_ms =
                crate::get_time_ms().saturating_sub(self.view.genesis.parameters.get_slot_start_ms(header.slot));
            metrics::histogram!("tilbury_finality_seconds").record(age_ms as f64 / 1000.0);
        }
        self.trace.record_event(TraceEvent::Finalized {
            block: executed.id,
            slot: header.slot,
            proposer: header.proposer,
            validator_set_hash: header.validator_set_hash,
            receipt_count: executed.receipts.len(),
            has_parent_attestation: attestations.iter().any(|entry| entry.vote.target.hash == header.parent_hash),
        });
    }
}

fn is_fenced(status: &Status) -> bool {
    matches!(status.signing, SigningStatus::Fenced | SigningStatus::DuplicateKey)
}

fn to_trace_event(status: &Status) -> TraceEvent {
    TraceEvent::Status {
        head_height: status.head.height,
        justified: status.justified,
        finalized_height: status.finalized.height,
        seat: status.seat,
        is_caught_up: status.is_caught_up,
        is_fenced: is_fenced(status),
        is_quorum_reachable: status.is_quorum_reachable,
    }
}

fn log_state(status: &Status) {
    let (height, is_caught_up) = (status.finalized.height.0, status.is_caught_up);
    match status.signing {
        SigningStatus::DuplicateKey => {
            tracing::error!(height, "another process signs with this vote key; this node has stopped signing");
        }
        SigningStatus::Fenced => {
            tracing::warn!(
                height,
                is_caught_up,
                "the signer file was missing, corrupt or old; fenced until a later term"
            );
        }
        signing => tracing::info!(height, is_caught_up, ?signing, "consensus state changed"),
    }
}
