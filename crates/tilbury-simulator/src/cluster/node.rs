//! Nodes, and the start and end of their processes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{Config, Consensus, FinalizedTip, RestoredState, SignerState, Status};
use tilbury_ledger::Ledger;
use tilbury_types::{FinalityProof, Hash, NetworkKey, Operation};

use super::disk::Disk;
use super::event::{Event, ProcessEvent, ProcessId};
use super::sync::SyncTask;
use crate::keys::{SubstituteScheme, get_vote_key};
use crate::simulation::Simulation;

/// A machine. Its disk and its clock outlive its processes.
pub(crate) struct Node {
    /// The index of its vote key, or `None` for a gateway.
    pub(crate) validator: Option<usize>,
    pub(crate) disk: Disk,
    pub(crate) clock_offset_ms: i64,
    pub(crate) process: Option<Box<Process>>,
    start_count: u32,
}

/// The volatile state of a running node.
pub(crate) struct Process {
    pub(crate) id: ProcessId,
    pub(crate) consensus: Consensus,
    /// The status after the last input.
    pub(crate) status: Status,
    pub(crate) ledger: Ledger,
    /// By node index: the connected process.
    pub(crate) peers: Vec<Option<ProcessId>>,
    /// The digests of the batches that the process holds.
    pub(crate) batches: BTreeSet<Hash>,
    /// The batches that each requested block names.
    pub(crate) awaited_batches: BTreeMap<Hash, Vec<Hash>>,
    pub(crate) operations: Vec<Operation>,
    /// The events that arrived during the current pause, or `None` if the process is not paused.
    pub(crate) deferred_events: Option<Vec<ProcessEvent>>,
    /// The true time of the one valid timer event.
    pub(crate) timer_ms: u64,
    /// The times at which the ledger and the disk finish their queued work.
    pub(crate) ledger_idle_ms: u64,
    pub(crate) disk_idle_ms: u64,
    pub(crate) sync: SyncTask,
}

impl Node {
    /// Returns a stopped node after `init`.
    pub(crate) fn new(validator: Option<usize>, clock_offset_ms: i64) -> Self {
        let mut disk = Disk::default();
        disk.replace_signer_file(SignerState::default());
        Self { validator, disk, clock_offset_ms, process: None, start_count: 0 }
    }

    /// Returns the process, which must be running.
    pub(crate) fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the node is running")
    }
}

pub(crate) fn to_network_key(node: usize) -> NetworkKey {
    let mut key = NetworkKey::ZERO;
    key.0[0] = node as u8;
    key
}

pub(crate) fn to_node_index(key: &NetworkKey) -> usize {
    key.0[0].into()
}

/// Returns the tip of `ledger`, whose finalized block `proof` proves.
pub(super) fn build_tip(ledger: &Ledger, proof: Option<FinalityProof>) -> FinalizedTip {
    ledger.get_finalized_state().to_tip(proof)
}

impl Simulation<'_, '_> {
    /// Returns the time that the clock of `node` shows.
    pub(crate) fn read_clock(&self, node: usize) -> u64 {
        self.get_now_ms().saturating_add_signed(self.nodes[node].clock_offset_ms)
    }

    /// Starts a process on the stopped `node` from its disk, and connects it to every running process.
    pub(crate) fn start_process(&mut self, node: usize) {
        let content = &self.nodes[node].disk.content;
        let finalized_height = content.get_finalized_height();
        self.log_event(format_args!("n{node} starts at height {finalized_height}"));
        let content = &self.nodes[node].disk.content;
        let ledger = self.final_chain.get_ledger(finalized_height).clone();
        let blocks: Vec<_> =
            content.blocks.values().filter(|block| block.header.height > finalized_height).cloned().collect();
        let batches = blocks.iter().flat_map(|block| block.body.batch_digests.iter().copied()).collect();
        let tip = build_tip(&ledger, content.proofs.last().cloned());
        let restored = RestoredState { tip, blocks, state: content.state.clone(), signer_state: content.signer_state };
        let signing_validator = self.nodes[node].validator.filter(|validator| !self.adversary.is_scripted(*validator));
        let vote_key = signing_validator.map(|validator| get_vote_key(validator).clone());
        let config = Config {
            signature_scheme: Arc::new(SubstituteScheme),
            ack_policy: self.scenario.ack_policy,
            ..Config::new(&self.genesis, vote_key, self.random.random())
        };
        let consensus = Consensus::new(config, restored, self.read_clock(node));
        self.nodes[node].start_count += 1;
        let id = ProcessId { node, start_count: self.nodes[node].start_count };
        for peer in self.list_processes() {
            let delay_ms = 3 * self.get_link_delay_ms(node, peer.node);
            self.queue.schedule_event(delay_ms, Event::Process(id, ProcessEvent::Connected(peer)));
            self.queue.schedule_event(delay_ms, Event::Process(peer, ProcessEvent::Connected(id)));
        }
        self.nodes[node].process = Some(Box::new(Process {
            id,
            status: consensus.get_status(),
            consensus,
            ledger,
            peers: vec![None; self.nodes.len()],
            batches,
            awaited_batches: BTreeMap::new(),
            operations: Vec::new(),
            deferred_events: None,
            timer_ms: u64::MAX,
            ledger_idle_ms: 0,
            disk_idle_ms: 0,
            sync: SyncTask::default(),
        }));
        self.schedule_timer(node);
    }

    /// Cuts the power of `node`. Each peer notices after a random delay, and receives nothing from it afterwards.
    pub(crate) fn crash_process(&mut self, node: usize) {
        let Some(process) = self.nodes[node].process.take() else { return };
        self.log_event(format_args!("n{node} crashes"));
        self.nodes[node].disk.cut_power(&mut self.random);
        self.liveness.reset_node(node);
        for peer in self.list_processes() {
            let max_delay_ms = if self.random.random() { 2 * self.get_link_delay_ms(node, peer.node) } else { 2000 };
            let event = Event::Process(peer, ProcessEvent::Disconnected(process.id));
            self.queue.schedule_event(self.random.random_range(0..=max_delay_ms), event);
        }
    }

    /// Replaces the signer file of `node`, and restarts its process if it is running.
    pub(crate) fn restart_with_signer(&mut self, node: usize, signer_state: SignerState) {
        let is_running = self.nodes[node].process.is_some();
        self.crash_process(node);
        self.nodes[node].disk.replace_signer_file(signer_state);
        if is_running {
            self.start_process(node);
        }
    }

    fn list_processes(&self) -> Vec<ProcessId> {
        self.nodes.iter().filter_map(|node| Some(node.process.as_ref()?.id)).collect()
    }
}
