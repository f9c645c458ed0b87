//! The driver thread: it feeds events to the consensus state machine and executes the effects.

mod broadcasts;
mod clock_offset;
mod effects;
mod held_blocks;
mod idle_period;
mod import;
mod status;
mod sync;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Sender;
use tilbury_consensus::{Consensus, Input, Message, PersistId, Status};
use tilbury_network::{Channel, Event};
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_sync::{ChainSync, SyncInput, SyncJobId, SyncJobResult};
use tilbury_types::{Block, Height, NetworkKey, Slot, decode, encode};
use tokio::sync::mpsc;

use self::broadcasts::PendingBroadcasts;
use self::clock_offset::ClockOffsetEstimator;
use self::held_blocks::HeldBlocks;
use crate::clock::{get_time_ms, get_time_us, read_time};
use crate::context::Context;
use crate::executor::{ExecutorJob, ExecutorResult};
use crate::mempool::PooledBatch;
use crate::peer_queries::{SignatureQuery, SignatureReport};
use crate::storage_worker::StorageJob;
use crate::sync::SyncRunner;
use crate::{ChainEvent, NodeError};

/// Longest sleep. It bounds the delay of a timer after the wall clock jumps forward.
const MAX_SLEEP: Duration = Duration::from_millis(250);

type SyncResult = (SyncJobId, Result<SyncJobResult, StorageError>);

/// The queues from which the driver reads.
pub(crate) struct DriverInbox {
    pub(crate) network_events: mpsc::UnboundedReceiver<Event>,
    pub(crate) awaited_batches: mpsc::UnboundedReceiver<Arc<PooledBatch>>,
    pub(crate) executor_results: mpsc::UnboundedReceiver<ExecutorResult>,
    pub(crate) persisted_ids: mpsc::UnboundedReceiver<PersistId>,
    pub(crate) sync_messages: mpsc::UnboundedReceiver<tilbury_network::Message>,
    pub(crate) sync_results: mpsc::UnboundedReceiver<SyncResult>,
    pub(crate) signature_queries: mpsc::Receiver<SignatureQuery>,
}

/// The components to which the driver sends work.
pub(crate) struct DriverOutbox {
    pub(crate) executor: Sender<ExecutorJob>,
    pub(crate) storage: Sender<StorageJob>,
    pub(crate) sync_runner: SyncRunner,
    pub(crate) sync_results: mpsc::UnboundedSender<SyncResult>,
}

pub(crate) struct Driver {
    context: Arc<Context>,
    consensus: Consensus,
    sync: ChainSync,
    sync_inputs: VecDeque<SyncInput>,
    /// The finalized height that `sync` was last told.
    sync_height: Height,
    inbox: DriverInbox,
    outbox: DriverOutbox,
    held: HeldBlocks,
    broadcasts: PendingBroadcasts,
    /// Inputs that effects produced at once.
    inputs: VecDeque<Input>,
    published_status: Option<Status>,
    clock_offset: ClockOffsetEstimator,
    /// The Unix time at which the last declared idle period of the network ends.
    idle_end_ms: Option<u64>,
}

impl Driver {
    /// `restored_blocks` are the unfinalized blocks that `consensus` was restored with.
    pub(crate) fn new(
        context: Arc<Context>,
        consensus: Consensus,
        sync: ChainSync,
        inbox: DriverInbox,
        outbox: DriverOutbox,
        restored_blocks: Vec<StoredBlock>,
    ) -> Self {
        let mut held = HeldBlocks::default();
        for StoredBlock { block, batches } in restored_blocks {
            let batches = context.mempool.index_stored_batches(&batches);
            held.insert_with_batches(block.header.compute_hash(), Arc::new(block), batches);
        }
        Self {
            context,
            consensus,
            sync,
            sync_inputs: [SyncInput::Timer].into(),
            sync_height: Height(0),
            inbox,
            outbox,
            held,
            broadcasts: PendingBroadcasts::default(),
            inputs: VecDeque::new(),
            published_status: None,
            clock_offset: Default::default(),
            idle_end_ms: None,
        }
    }

    /// Runs until the node stops.
    pub(crate) async fn run_loop(&mut self) -> Result<(), NodeError> {
        let stop_token = self.context.stop_token.clone();
        let mut stopped = std::pin::pin!(stop_token.cancelled());
        loop {
            let other_deadlines_ms = [self.held.get_next_request_ms(), self.broadcasts.get_deadline_ms()];
            let deadline_ms =
                other_deadlines_ms.into_iter().flatten().fold(self.consensus.get_next_deadline_ms(), u64::min);
            let timeout = Duration::from_micros(deadline_ms.saturating_mul(1000).saturating_sub(get_time_us()));
            let sync_deadline_us = self.sync.get_next_deadline_us().unwrap_or(u64::MAX);
            let timeout = timeout.min(Duration::from_micros(sync_deadline_us.saturating_sub(read_time().monotonic_us)));
            let inbox = &mut self.inbox;
            tokio::select! {
                biased;
                () = &mut stopped => return Ok(()),
                Some(id) = inbox.persisted_ids.recv() => {
                    self.broadcasts.record_write_completion();
                    self.inputs.push_back(Input::Persisted(id));
                }
                Some(result) = inbox.executor_results.recv() => self.handle_executor_result(result)?,
                Some(pooled) = inbox.awaited_batches.recv() => {
                    self.held.add_batch(&pooled, get_time_ms());
                    self.report_fetch_results();
                }
                Some((id, result)) = inbox.sync_results.recv() => self.sync_inputs.push_back(SyncInput::Done(id, result?)),
                () = std::future::ready(()), if timeout.is_zero() => self.handle_timer(),
                Some(event) = inbox.network_events.recv() => self.handle_network_event(event),
                Some(query) = inbox.signature_queries.recv() => self.answer_signature_query(query),
                Some(message) = inbox.sync_messages.recv() => {
                    self.sync_inputs.push_back(SyncInput::Received(message.peer, message.payload));
                }
                () = tokio::time::sleep(timeout.min(MAX_SLEEP)) => self.handle_timer(),
            }
            while !self.inputs.is_empty() || !self.sync_inputs.is_empty() {
                self.run_consensus()?;
                self.run_sync().await?;
            }
        }
    }

    fn run_consensus(&mut self) -> Result<(), NodeError> {
        while let Some(input) = self.inputs.pop_front() {
            for effect in self.consensus.handle(get_time_ms(), input) {
                self.execute_effect(effect)?;
            }
            let due_broadcasts = self.broadcasts.take_due(get_time_ms());
            self.context.network.broadcast_together(Channel::Consensus, &due_broadcasts);
            self.publish_status();
        }
        Ok(())
    }

    fn handle_timer(&mut self) {
        for (peer, digests) in self.held.take_due_requests(get_time_ms()) {
            crate::mempool::request_batches(&self.context, peer, digests);
        }
        self.inputs.push_back(Input::Timer);
        self.sync_inputs.push_back(SyncInput::Timer);
    }

    fn handle_network_event(&mut self, event: Event) {
        let context = &self.context;
        let input = match event {
            Event::Connected(hello) => {
                let vote_key = context.peers.verify_hello(&context.chain_id, &hello);
                self.sync_inputs.push_back(SyncInput::PeerConnected(hello.peer));
                Input::PeerConnected { peer: hello.peer, vote_key }
            }
            Event::Disconnected(peer) => {
                self.sync_inputs.push_back(SyncInput::PeerDisconnected(peer));
                Input::PeerDisconnected(peer)
            }
            Event::Message(_) if !self.sync.is_consensus_allowed() => return,
            Event::Message(inbound) => match decode(&inbound.payload) {
                Ok(message) => Input::Message { from: inbound.peer, message },
                Err(error) => return crate::telemetry::report_invalid_message(inbound.peer, &error.to_string()),
            },
        };
        if let Input::Message { from, message: Message::Proposal(block) } = &input {
            self.record_clock_offset(*from, block.header.slot);
        }
        self.inputs.push_back(input);
    }

    fn record_clock_offset(&mut self, proposer: NetworkKey, slot: Slot) {
        let Some(round_trip) = self.context.network.get_round_trip(proposer) else { return };
        let send_time_ms = get_time_ms().saturating_sub(round_trip.as_millis() as u64 / 2);
        let offset_ms = send_time_ms.wrapping_sub(self.context.genesis.parameters.get_slot_start_ms(slot)) as i64;
        metrics::gauge!("tilbury_clock_offset_seconds").set(self.clock_offset.add_sample(offset_ms) as f64 / 1000.0);
    }

    fn answer_signature_query(&self, (vote_key, responder): SignatureQuery) {
        let statements = self.consensus.get_latest_signatures(&vote_key);
        let report = SignatureReport { statements, highest_attestation: self.consensus.get_highest_attestation() };
        responder.respond(encode(&report).into());
    }

    fn handle_executor_result(&mut self, result: ExecutorResult) -> Result<(), NodeError> {
        let input = match result {
            ExecutorResult::Executed(executed) => {
                let hash = executed.id.hash;
                let Some(held) = self.held.get_block(&hash) else { return Ok(()) };
                held.executed = Some(executed.clone());
                let child_elected_set = executed.child_elected_set.clone();
                self.context.publish_event(ChainEvent::Executed(executed))?;
                Input::BlockExecuted { hash, child_elected_set }
            }
            ExecutorResult::Invalid(hash) => Input::BlockInvalid(hash),
            ExecutorResult::Built { block, batches } => {
                self.held.insert_with_batches(block.header.compute_hash(), Arc::new(Block::clone(&block)), batches);
                Input::BlockBuilt(block)
            }
            ExecutorResult::BuildFailed(slot) => Input::BuildFailed(slot),
        };
        self.inputs.push_back(input);
        Ok(())
    }

    fn send_to_executor(&self, job: ExecutorJob) -> Result<(), NodeError> {
        self.outbox.executor.send(job).map_err(|_| NodeError::Stopped)
    }

    fn send_to_storage(&self, job: StorageJob) -> Result<(), NodeError> {
        self.outbox.storage.send(job).map_err(|_| NodeError::Stopped)
    }
}
