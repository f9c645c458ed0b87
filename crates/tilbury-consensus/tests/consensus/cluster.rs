//! Nodes on a virtual network, in virtual time. Every step checks that no two nodes finalize conflicting blocks and
//! that no honest key signs conflicting statements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tilbury_consensus::{AckPolicy, Config, Consensus, Effect, Input, Message, SignatureScheme, Status};
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::merkle::{MerkleFrontier, compute_root_from_path, hash_history_leaf};
use tilbury_types::{
    BlockId, BlsSecretKey, BlsSignature, ChainParameters, FinalityProof, Hash, NetworkKey, Operation, Stake, Statement,
};

use crate::driver::{Chain, Disk, LinearScheme, Process, build_block};

pub(crate) const SLOT_MS: u64 = 750;
const SYNC_MS: u64 = 100;

/// Returns the delay of a message from one node to another, or `None` to drop it.
pub(crate) type Link = Box<dyn FnMut(usize, usize, &Message) -> Option<u64>>;

pub(crate) struct Setup {
    pub(crate) stakes: Vec<u64>,
    pub(crate) swap_count: usize,
    pub(crate) slot_duration_ms: u64,
    pub(crate) epoch_length: u64,
    pub(crate) ack_policy: AckPolicy,
    pub(crate) signature_scheme: Arc<dyn SignatureScheme>,
}

impl Setup {
    /// Equal stakes, a third of which is swapped every 12 blocks. The first root is at height 14.
    pub(crate) fn new(seat_count: usize) -> Self {
        Self {
            stakes: vec![1; seat_count],
            swap_count: seat_count / 3,
            slot_duration_ms: SLOT_MS,
            epoch_length: 12,
            ack_policy: AckPolicy::Adaptive,
            signature_scheme: Arc::new(LinearScheme),
        }
    }

    /// Keeps the same set in every term.
    pub(crate) fn without_swaps(seat_count: usize) -> Self {
        Self { swap_count: 0, ..Self::new(seat_count) }
    }
}

pub(crate) struct Node {
    pub(crate) vote_key: Option<BlsSecretKey>,
    pub(crate) disk: Disk,
    pub(crate) process: Option<Process>,
    start_count: u8,
    timer_ms: Option<u64>,
}

/// A proof that a gateway emitted.
pub(crate) struct ProofRecord {
    pub(crate) gateway: usize,
    pub(crate) time_ms: u64,
    pub(crate) proof: FinalityProof,
}

enum Event {
    Input(Box<Input>),
    Fsync,
    Sync(usize),
}

/// The nodes are the seats of term 0, then the standby validators, then one gateway.
pub(crate) struct Cluster {
    pub(crate) chain: Chain,
    config: Config,
    pub(crate) nodes: Vec<Node>,
    pub(crate) now_ms: u64,
    pub(crate) link: Link,
    /// Time to build or to execute a block.
    pub(crate) execution_ms: u64,
    pub(crate) fsync_ms: u64,
    /// Keyed by time and sequence number. The value has the node and its `start_count`.
    events: BTreeMap<(u64, u64), (usize, u8, Event)>,
    event_count: u64,
    /// The history tree that ends at each built block.
    histories: BTreeMap<Hash, MerkleFrontier>,
    operation_pool: Vec<Operation>,
    /// Every distinct submitted operation.
    pub(crate) operations: Vec<Operation>,
    /// The slashable statements of each node.
    pub(crate) statements: Vec<BTreeSet<Statement>>,
    pub(crate) proofs: Vec<ProofRecord>,
    pub(crate) final_blocks: BTreeMap<u64, BlockId>,
    /// Nodes whose lag is not recorded.
    pub(crate) faulty_nodes: BTreeSet<usize>,
    pub(crate) max_lag: u64,
}

pub(crate) fn to_network_key(index: usize) -> NetworkKey {
    let mut key = NetworkKey::ZERO;
    key.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
    key
}

fn to_index(key: &NetworkKey) -> usize {
    u64::from_le_bytes(key.0[..8].try_into().unwrap()) as usize
}

impl Cluster {
    /// Starts every node early enough for all start-up checks to end before slot 1.
    pub(crate) fn start(setup: Setup) -> Self {
        let seat_count = setup.stakes.len();
        let parameters = ChainParameters {
            slot_duration_ms: setup.slot_duration_ms,
            epoch_length: setup.epoch_length,
            switch_delay: 2,
            ..ChainParameters::new(5000, seat_count as u16)
        };
        let stakes: Vec<Stake> = setup.stakes.iter().copied().map(Stake).collect();
        let chain = Chain::new(parameters, &stakes, setup.swap_count);
        let genesis_header = chain.genesis.build_header();
        let config = Config {
            signature_scheme: setup.signature_scheme,
            ack_policy: setup.ack_policy,
            ..Config::new(&chain.genesis, None, [0; 32])
        };
        let mut cluster = Self {
            config,
            nodes: Vec::new(),
            now_ms: 0,
            link: Box::new(|_, _, _| Some(40)),
            execution_ms: 5,
            fsync_ms: 3,
            events: BTreeMap::new(),
            event_count: 0,
            histories: BTreeMap::from([(
                genesis_header.compute_hash(),
                crate::driver::build_frontier(&[genesis_header]),
            )]),
            operation_pool: Vec::new(),
            operations: Vec::new(),
            statements: Vec::new(),
            proofs: Vec::new(),
            final_blocks: BTreeMap::new(),
            faulty_nodes: BTreeSet::new(),
            max_lag: 0,
            chain,
        };
        for vote_key in (0..seat_count + setup.swap_count).map(|index| Some(derive_vote_key(index))).chain([None]) {
            cluster.add_node(vote_key, Disk::new(&cluster.chain));
        }
        cluster.run_for_ms(parameters.get_slot_start_ms(tilbury_types::Slot(1)) - 1);
        cluster
    }

    pub(crate) fn add_node(&mut self, vote_key: Option<BlsSecretKey>, disk: Disk) -> usize {
        self.nodes.push(Node { vote_key, disk, process: None, start_count: 0, timer_ms: None });
        self.statements.push(BTreeSet::new());
        self.start_node(self.nodes.len() - 1);
        self.nodes.len() - 1
    }

    pub(crate) fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.start_count += 1;
        let mut random_seed = [index as u8; 32];
        random_seed[1] = node.start_count;
        let config = Config { vote_key: node.vote_key.clone(), random_seed, ..self.config.clone() };
        let consensus = Consensus::new(config, node.disk.restore_state(&self.chain), self.now_ms);
        (node.process, node.timer_ms) = (Some(Process { consensus, unsynced_writes: VecDeque::new() }), None);
        self.submit_input(index, 0, Input::Timer);
        for other in (0..self.nodes.len()).filter(|other| *other != index) {
            for (local, remote) in [(index, other), (other, index)] {
                if self.nodes[remote].process.is_some() {
                    let vote_key = self.nodes[remote].vote_key.as_ref().map(BlsSecretKey::get_public_key);
                    self.submit_input(local, 0, Input::PeerConnected { peer: to_network_key(remote), vote_key });
                }
            }
        }
    }

    /// Cuts the power of a node: its unsynced writes are lost, and its connections stay open.
    pub(crate) fn stop_node(&mut self, index: usize) {
        self.nodes[index].process = None;
    }

    pub(crate) fn get_status(&self, index: usize) -> Status {
        self.nodes[index].process.as_ref().expect("the node is running").consensus.get_status()
    }

    pub(crate) fn get_finalized_height(&self) -> u64 {
        self.final_blocks.keys().next_back().copied().unwrap_or(0)
    }

    pub(crate) fn sign_statement(&self, index: usize, statement: &Statement) -> BlsSignature {
        let message = statement.to_message(&self.config.chain_id);
        self.config.signature_scheme.sign(self.nodes[index].vote_key.as_ref().unwrap(), &message)
    }

    /// Delivers `message` after `delay_ms`, whatever the link does.
    pub(crate) fn inject_message(&mut self, from: usize, to: usize, delay_ms: u64, message: Message) {
        if let Message::Proposal(block) = &message {
            self.record_history(&block.header);
        }
        self.submit_input(to, delay_ms, Input::Message { from: to_network_key(from), message });
    }

    pub(crate) fn submit_input(&mut self, index: usize, delay_ms: u64, input: Input) {
        self.schedule_event(index, delay_ms, Event::Input(Box::new(input)));
    }

    fn schedule_event(&mut self, index: usize, delay_ms: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), (index, self.nodes[index].start_count, event));
    }

    pub(crate) fn run_for_slots(&mut self, slot_count: u64) {
        self.run_for_ms(slot_count * self.chain.parameters.slot_duration_ms);
    }

    pub(crate) fn run_for_ms(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_ms) {
            let ((time_ms, _), (index, start_count, event)) = entry.remove_entry();
            self.now_ms = time_ms;
            if self.nodes[index].process.is_some() && self.nodes[index].start_count == start_count {
                self.process_event(index, event);
            }
        }
        self.now_ms = end_ms;
    }

    /// Runs until `condition` holds, and returns the elapsed time.
    pub(crate) fn wait_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !condition(self) {
            assert!(self.now_ms - start_ms < timeout_ms, "condition does not hold after {timeout_ms} ms");
            self.run_for_ms(1);
        }
        self.now_ms - start_ms
    }

    fn process_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Input(input) => self.handle_input(index, *input),
            Event::Fsync => self.sync_next_write(index),
            Event::Sync(peer) => {
                while !self.nodes[index].process.as_ref().unwrap().unsynced_writes.is_empty() {
                    self.sync_next_write(index);
                }
                let source = self.nodes[peer].disk.clone();
                let disk = &mut self.nodes[index].disk;
                if source.headers.len() > disk.headers.len() {
                    (disk.headers, disk.proof) = (source.headers, source.proof);
                    let tip = disk.build_tip(&self.chain);
                    self.handle_input(index, Input::Synced(Box::new(tip)));
                }
                self.handle_input(index, Input::SyncFinished { failed_peers: Vec::new() });
            }
        }
    }

    fn sync_next_write(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let write = node.process.as_mut().unwrap().unsynced_writes.pop_front();
        if let Some(id) = write.and_then(|write| node.disk.apply_write(write)) {
            self.handle_input(index, Input::Persisted(id));
        }
    }

    fn handle_input(&mut self, index: usize, input: Input) {
        let node = &mut self.nodes[index];
        let consensus = &mut node.process.as_mut().unwrap().consensus;
        let effects = consensus.handle(self.now_ms, input);
        let (deadline_ms, status) = (consensus.get_next_deadline_ms(), consensus.get_status());
        assert!(deadline_ms > self.now_ms, "deadline_ms {deadline_ms} is not in the future");
        if node.timer_ms.replace(deadline_ms) != Some(deadline_ms) {
            self.submit_input(index, deadline_ms - self.now_ms, Input::Timer);
        }
        if !self.faulty_nodes.contains(&index) {
            self.max_lag = self.max_lag.max(status.get_lag());
        }
        effects.into_iter().for_each(|effect| self.execute_effect(index, effect));
    }

    fn execute_effect(&mut self, index: usize, effect: Effect) {
        match effect {
            Effect::Send { to, message } => self.transmit_message(index, to_index(&to), message),
            Effect::Broadcast(message) => {
                message
                    .get_own_signature()
                    .into_iter()
                    .for_each(|signed| self.record_statement(index, signed.statement));
                for to in (0..self.nodes.len()).filter(|to| *to != index) {
                    self.transmit_message(index, to, message.clone());
                }
            }
            Effect::FetchBatches { hash, .. } => self.submit_input(index, 0, Input::BatchesAvailable(hash)),
            Effect::ExecuteBlock { hash, block } => {
                self.operation_pool.retain(|operation| !block.body.operations.contains(operation));
                let child_elected_set = self.chain.get_elected_set(block.header.height.next());
                let is_valid = block.header.extension_hash == Hash::ZERO;
                let input =
                    if is_valid { Input::BlockExecuted { hash, child_elected_set } } else { Input::BlockInvalid(hash) };
                self.submit_input(index, self.execution_ms, input);
            }
            Effect::BuildBlock(template) => {
                let ancestors = &self.histories[&template.parent.hash];
                let block = build_block(&self.chain, ancestors, template, self.operation_pool.clone());
                self.record_history(&block.header);
                self.submit_input(index, self.execution_ms, Input::BlockBuilt(Box::new(block)));
            }
            Effect::Persist { .. } | Effect::Finalize { .. } => {
                if let Effect::Finalize { blocks, proof } = &effect {
                    for block in blocks {
                        assert_eq!(self.final_blocks.entry(block.height.0).or_insert(*block), block);
                    }
                    self.record_proof(index, proof);
                }
                self.nodes[index].process.as_mut().unwrap().unsynced_writes.push_back(effect);
                self.schedule_event(index, self.fsync_ms, Event::Fsync);
            }
            Effect::Committed(proof) => self.record_proof(index, &proof),
            Effect::SubmitOperation(operation) => {
                for operations in [&mut self.operation_pool, &mut self.operations] {
                    if !operations.contains(&operation) {
                        operations.push(operation.clone());
                    }
                }
            }
            Effect::Sync { peers, .. } => self.schedule_event(index, SYNC_MS, Event::Sync(to_index(&peers[0]))),
            Effect::DiscardBlocks(_) => {}
        }
    }

    fn transmit_message(&mut self, from: usize, to: usize, message: Message) {
        if let Some(delay_ms) = (self.link)(from, to, &message).filter(|_| to < self.nodes.len()) {
            self.submit_input(to, delay_ms, Input::Message { from: to_network_key(from), message });
        }
    }

    fn record_history(&mut self, header: &tilbury_types::Header) {
        let mut history = self.histories[&header.parent_hash].clone();
        history.append(hash_history_leaf(&header.compute_hash()));
        self.histories.insert(header.compute_hash(), history);
    }

    fn record_statement(&mut self, index: usize, statement: Statement) {
        let signer_state = self.nodes[index].disk.signer_state.unwrap();
        assert!(signer_state.covers(&statement), "node {index} sent {statement:?} before its watermark was on disk");
        let conflict = self.statements[index].iter().find(|other| other.conflicts_with(&statement));
        assert_eq!(conflict, None, "node {index} signed {statement:?}");
        self.statements[index].insert(statement);
    }

    fn record_proof(&mut self, index: usize, proof: &FinalityProof) {
        if let Some(ancestor) = &proof.ancestor {
            let (leaf, leaf_index) = (hash_history_leaf(&ancestor.header.compute_hash()), ancestor.header.height.0);
            let root = compute_root_from_path(leaf, leaf_index, proof.header.height.0, &ancestor.path);
            assert_eq!(root, Ok(proof.header.history_root));
        }
        if self.nodes[index].vote_key.is_none() {
            self.proofs.push(ProofRecord { gateway: index, time_ms: self.now_ms, proof: proof.clone() });
        }
    }
}
