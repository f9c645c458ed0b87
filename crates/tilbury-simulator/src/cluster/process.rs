//! A running node: the replica, its clock and its connections.
//!
//! The replica's thread handles one input at a time. An input that arrives while it is busy is handled at once, but
//! with the time at which the thread becomes idle, which yields the same effects at the same times as a queue would.

use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{Config, Consensus, RecoveryRequest, RestoredState, SigningStatus, SlotClock, Status};
use tilbury_replica::{NetworkEvent, Replica, ReplicaConfig, ReplicaEffect, ReplicaInput, RestoredChain, Role};
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{Batch, Priority, Time};

use super::cost::{INPUT_US, MeteredScheme};
use super::disk::Disk;
use super::environment::Environment;
use super::event::{Observation, Packet, ProcessEvent, ProcessId};
use super::workers::Workers;
use crate::GENESIS_TIME_MS;
use crate::format::format_input;
use crate::keys::{get_vote_key, to_network_key};

/// The Unix time at which every monotonic clock read zero.
const BOOT_TIME_US: u64 = 1000 * GENESIS_TIME_MS - 1_000_000_000;
/// Number of consecutive timers without a later deadline at which a replica counts as spinning.
const MAX_IMMEDIATE_TIMER_COUNT: u32 = 100;

/// The parts of a machine that outlive its processes.
pub(crate) struct Hardware {
    pub(crate) disk: Disk,
    /// The offset of its wall clock in the absence of faults.
    pub(super) clock_skew_ms: i64,
    /// The highest time that the slot clock of any of its processes has shown after its startup.
    pub(crate) max_slot_clock_ms: u64,
    /// Present if its next process is that of `signer recover`.
    pub(super) recovery: Option<RecoveryRequest>,
}

pub(crate) struct Process {
    pub(crate) id: ProcessId,
    pub(crate) replica: Replica,
    /// The status after the last input.
    pub(crate) status: Status,
    /// The slot clock minus the true time, at the last input.
    pub(crate) clock_error_ms: i64,
    pub(super) workers: Workers,
    /// By node index: the connected process.
    pub(super) peers: Vec<Option<ProcessId>>,
    /// The events that arrived during the current pause.
    pub(super) deferred_events: Vec<ProcessEvent>,
    clock: SlotClock,
    signature_scheme: Arc<MeteredScheme>,
    /// The time at which the replica's thread has handled its inputs.
    idle_us: u64,
    /// The time of the one valid timer event.
    timer_us: u64,
    immediate_timer_count: u32,
}

fn read_time(clock: &mut SlotClock, now_us: u64, offset_ms: i64) -> Time {
    clock.read_time(now_us - BOOT_TIME_US, now_us.saturating_add_signed(1000 * offset_ms))
}

impl Process {
    /// Returns the end of the last job that a fault has slowed down. It can be long after the end of that fault.
    pub(crate) fn get_slowed_until_ms(&self) -> u64 {
        self.workers.slowed_until_us / 1000
    }

    /// Returns whether a verification job of this process has checked the signatures of `batch`.
    pub(crate) fn has_verified(&self, batch: &Batch) -> bool {
        self.workers.verified_lists.contains(batch)
    }

    /// Starts a process from the disk of `hardware`, with the vote key of `validator`.
    pub(super) fn start(
        id: ProcessId,
        validator: Option<usize>,
        node_count: usize,
        hardware: &mut Hardware,
        environment: &mut Environment<'_>,
    ) -> Self {
        let (now_us, genesis) = (environment.queue.get_now_us(), environment.genesis.clone());
        let mut clock = SlotClock::default();
        let clock_error_ms = hardware.clock_skew_ms + environment.faults.get_clock_offset_ms(id.node);
        let time = read_time(&mut clock, now_us, clock_error_ms);
        let mut restored = hardware.disk.restore_chain(&environment.genesis_ledger);
        restored.base.ledger.set_max_protocol_version(environment.get_max_protocol_version(id));
        let state = restored.base.ledger.get_finalized_state();
        let signature_scheme = Arc::new(MeteredScheme::default());
        let engine_config = Config {
            signature_scheme: signature_scheme.clone(),
            ..Config::new(&genesis, validator.map(|index| get_vote_key(index).clone()), environment.random.random())
        };
        let engine_state = RestoredState {
            tip: state.to_tip(restored.proof),
            blocks: restored.blocks.iter().map(|stored| Arc::new(stored.block.clone())).collect(),
            state: hardware.disk.read_state_record(),
            signer_state: hardware.disk.read_signer_state(),
        };
        let mut engine = Consensus::new(engine_config, engine_state, time);
        if let Some(request) = hardware.recovery.take() {
            engine.request_recovery(request);
        }
        let role = if validator.is_some() { Role::Validator } else { Role::Gateway };
        let replay_window_ms = if role.is_gateway() { u64::MAX } else { 0 };
        let sync_config = SyncConfig {
            parameters: genesis.parameters,
            trusted_block: None,
            trust_times: Default::default(),
            replay_window_ms,
            is_archive: false,
        };
        let sync = ChainSync::new(sync_config, state.get_header(), time);
        let config = ReplicaConfig {
            genesis,
            own_key: to_network_key(id.node),
            role,
            verifier_count: environment.scenario.timing.core_count,
            snapshot_interval_blocks: environment.scenario.snapshot_interval_blocks,
            random_seed: environment.random.random(),
        };
        let chain = RestoredChain { state, blocks: restored.blocks, stored: restored.base.stored };
        environment.schedule_event(now_us, id, ProcessEvent::Timer(now_us));
        Self {
            id,
            status: engine.get_status(),
            replica: Replica::new(config, engine, sync, chain),
            clock_error_ms,
            workers: Workers::new(id, restored.base.ledger, environment.scenario.timing.core_count),
            peers: vec![None; node_count],
            deferred_events: Vec::new(),
            clock,
            signature_scheme,
            idle_us: now_us,
            timer_us: now_us,
            immediate_timer_count: 0,
        }
    }

    pub(super) fn handle_timer(&mut self, timer_us: u64, hardware: &mut Hardware, environment: &mut Environment<'_>) {
        if timer_us != self.timer_us {
            return;
        }
        self.timer_us = u64::MAX;
        if self.get_deadline_us() > environment.queue.get_now_us() {
            return self.schedule_timer(environment);
        }
        let start_us = self.idle_us.max(environment.queue.get_now_us());
        self.submit_input(ReplicaInput::Timer, hardware, environment);
        self.immediate_timer_count =
            if self.get_deadline_us() <= start_us { self.immediate_timer_count + 1 } else { 0 };
        if self.immediate_timer_count == MAX_IMMEDIATE_TIMER_COUNT {
            environment.observations.push((self.id.node, Observation::Failed("its deadline does not advance".into())));
        }
    }

    /// Submits `packet`, unless its connection has ended.
    pub(super) fn receive_packet(
        &mut self,
        packet: Packet,
        hardware: &mut Hardware,
        environment: &mut Environment<'_>,
    ) {
        if self.peers[packet.sender.node] != Some(packet.sender) {
            return;
        }
        let peer = to_network_key(packet.sender.node);
        let event = match packet.priority {
            Priority::Consensus | Priority::Periodic => NetworkEvent::Consensus(peer, packet.payload),
            Priority::Sync => NetworkEvent::Sync(peer, packet.payload),
            Priority::Fetch | Priority::Gossip => match packet.gossip {
                Some(gossip) => NetworkEvent::Gossip(peer, gossip),
                None => return,
            },
        };
        self.submit_input(ReplicaInput::Network(event), hardware, environment);
    }

    pub(super) fn submit_input(
        &mut self,
        input: ReplicaInput,
        hardware: &mut Hardware,
        environment: &mut Environment<'_>,
    ) {
        let node = self.id.node;
        let start_us = self.idle_us.max(environment.queue.get_now_us());
        let offset_ms = hardware.clock_skew_ms + environment.faults.get_clock_offset_ms(node);
        let time = read_time(&mut self.clock, start_us, offset_ms);
        self.clock_error_ms = time.slot_clock_ms as i64 - (start_us / 1000) as i64;
        if self.status.signing != SigningStatus::Starting {
            hardware.max_slot_clock_ms = hardware.max_slot_clock_ms.max(time.slot_clock_ms);
        }
        if environment.traced_node == Some(node) {
            environment.observations.extend(format_input(&input).map(|text| (node, Observation::Traced(text))));
        }
        environment.input_count += 1;
        let effects = self.replica.handle(time, input);
        let duration_us = INPUT_US + self.signature_scheme.take_elapsed_us();
        self.idle_us = start_us + environment.faults.get_cpu_factor(node) * duration_us;
        for effect in effects {
            let observation = match effect {
                ReplicaEffect::Send(mut outbound) => {
                    outbound.expiry_us = outbound.expiry_us.saturating_add(BOOT_TIME_US);
                    Observation::Sent(outbound, self.idle_us)
                }
                ReplicaEffect::Run(job) => {
                    self.workers.start_job(job, self.idle_us, &mut hardware.disk, environment);
                    continue;
                }
                ReplicaEffect::Reply(id, results) => Observation::Replied(id, results),
                ReplicaEffect::EvidenceReply(..) | ReplicaEffect::Signed(_) => continue,
                ReplicaEffect::Publish(update) => Observation::Published(update, self.idle_us),
                ReplicaEffect::Warn(warning) => Observation::Warned(warning),
            };
            environment.observations.push((node, observation));
        }
        let status = self.replica.get_engine().get_status();
        if status != self.status {
            let previous = Box::new(std::mem::replace(&mut self.status, status));
            environment.observations.push((node, Observation::StatusChanged(previous)));
        }
        self.schedule_timer(environment);
    }

    fn get_deadline_us(&self) -> u64 {
        self.replica.get_next_deadline_us().saturating_add(BOOT_TIME_US)
    }

    fn schedule_timer(&mut self, environment: &mut Environment<'_>) {
        let timer_us = self.get_deadline_us().max(self.idle_us);
        if timer_us < self.timer_us {
            self.timer_us = timer_us;
            environment.schedule_event(timer_us, self.id, ProcessEvent::Timer(timer_us));
        }
    }
}
