//! Runs one syncing node against serving peers. Jobs and imports take one tick.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tilbury_sync::{
    BlsVerifier, ChainSync, HeldBatches, Import, Request, SyncConfig, SyncEffect, SyncInput, SyncJob, SyncJobResult,
    SyncMessage, SyncStore,
};
use tilbury_types::{Batch, BlockId, Hash, Height, NetworkKey, Term, Time, decode, encode};

use crate::chain::Chain;

const TICK_US: u64 = 10_000;
/// The time of a request on its way. Responses take only their transmission time.
const ROUND_TRIP_US: u64 = 50_000;
const MAX_DURATION_US: u64 = 600_000_000;

pub(crate) const UNLIMITED_RATE: u64 = 1 << 40;

/// Edits the response to a request, or withholds it by returning `false`.
pub(crate) type Tamper = Box<dyn FnMut(&Request, &mut Option<Vec<u8>>) -> bool>;

pub(crate) struct Peer {
    pub(crate) chain: Chain,
    sync: ChainSync,
    pub(crate) bytes_per_second: u64,
    pub(crate) tamper: Tamper,
    /// The time by which it delays a refusal. Its other answers pass that one.
    pub(crate) refusal_delay_us: u64,
    /// Each refusal with the time at which it is sent.
    delayed_refusals: VecDeque<(u64, Bytes)>,
    /// Every request that it has received.
    pub(crate) requests: Vec<Request>,
    pub(crate) sent_size: u64,
    inbox: VecDeque<(u64, Bytes)>,
    /// Each message with the number of its bytes that are not transmitted yet.
    outbox: VecDeque<(u64, Bytes)>,
}

#[derive(Default)]
pub(crate) struct BatchPool(pub(crate) Vec<Arc<Batch>>);

impl HeldBatches for BatchPool {
    fn find_batch(&self, digest: &Hash) -> Option<Arc<Batch>> {
        self.0.iter().find(|batch| batch.get_digest() == *digest).cloned()
    }

    fn count_pending_transactions(&self) -> usize {
        self.0.iter().map(|batch| batch.get_entries().len()).sum()
    }
}

pub(crate) struct Cluster {
    pub(crate) pool: BatchPool,
    pub(crate) node: Chain,
    pub(crate) sync: ChainSync,
    pub(crate) peers: Vec<Peer>,
    /// The bandwidth of the node's own link, which the sending peers share equally.
    pub(crate) bytes_per_second: u64,
    /// While it is set, every message is lost.
    pub(crate) is_link_down: bool,
    /// The height of every imported snapshot.
    pub(crate) snapshot_heights: Vec<u64>,
    pub(crate) imported_block_count: u64,
    /// The messages that the node has sent other than requests.
    pub(crate) answers: Vec<SyncMessage>,
    start_ms: u64,
    now_us: u64,
    inputs: VecDeque<SyncInput>,
    /// The result of the latest sync, once it has ended.
    pub(crate) failed_peers: Option<Vec<usize>>,
}

pub(crate) fn get_key(peer_index: usize) -> NetworkKey {
    NetworkKey([peer_index as u8; 32])
}

pub(crate) fn build_config(chain: &Chain, trusted_block: Option<BlockId>) -> SyncConfig {
    SyncConfig {
        parameters: chain.genesis.parameters,
        trusted_block,
        trust_times: Default::default(),
        replay_window_ms: 0,
        is_archive: false,
    }
}

fn run_job(chain: &Chain, job: SyncJob) -> SyncJobResult {
    let parameters = chain.genesis.parameters;
    job.run(&parameters, &chain.store, &BlsVerifier::new(chain.genesis.compute_chain_id(), parameters)).unwrap()
}

impl Peer {
    fn serve_request(&mut self, time: Time, payload: Bytes) {
        let Ok(SyncMessage::Request { id, request }) = decode(&payload) else { panic!("not a request") };
        self.requests.push(request);
        let (mut effects, mut response) = (self.sync.handle(time, SyncInput::Received(get_key(255), payload)), None);
        while !effects.is_empty() {
            match effects.remove(0) {
                SyncEffect::Run(id, job) => {
                    effects.extend(self.sync.handle(time, SyncInput::Done(id, run_job(&self.chain, job))));
                }
                SyncEffect::Send(message) => {
                    if let SyncMessage::Fragment { bytes, .. } = decode(&message.payload).unwrap() {
                        response.get_or_insert_with(Vec::new).extend(bytes);
                    }
                }
                effect => panic!("a serving peer has emitted {effect:?}"),
            }
        }
        if (self.tamper)(&request, &mut response) {
            let payloads = SyncMessage::split_response(id, response.as_deref()).into_iter().map(|it| encode(&it));
            if response.is_none() && self.refusal_delay_us > 0 {
                let send_us = time.monotonic_us + self.refusal_delay_us;
                return self.delayed_refusals.extend(payloads.map(|payload| (send_us, payload.into())));
            }
            self.outbox.extend(payloads.map(|payload| (payload.len() as u64, payload.into())));
        }
    }

    /// Transmits up to `budget` bytes, and returns the messages that are complete.
    fn transmit_messages(&mut self, mut budget: u64) -> Vec<Bytes> {
        let mut payloads = Vec::new();
        while let Some((remaining_size, _)) = self.outbox.front_mut().filter(|_| budget > 0) {
            let size = budget.min(*remaining_size);
            (*remaining_size, budget, self.sent_size) = (*remaining_size - size, budget - size, self.sent_size + size);
            payloads.extend(self.outbox.pop_front_if(|entry| entry.0 == 0).map(|entry| entry.1));
        }
        payloads
    }
}

impl Cluster {
    pub(crate) fn new(node: &Chain, peers: &[&Chain]) -> Self {
        Self::with_sync(node, peers, |time| ChainSync::new(build_config(node, None), node.get_tip(), time))
    }

    /// The clock starts at the time of the most recent chain.
    pub(crate) fn with_sync(node: &Chain, peers: &[&Chain], create_sync: impl FnOnce(Time) -> ChainSync) -> Self {
        let start_ms = peers.iter().map(|chain| chain.get_time_ms()).fold(node.get_time_ms(), u64::max);
        let time = Time { monotonic_us: 0, slot_clock_ms: start_ms };
        let create_peer = |chain: &&Chain| Peer {
            chain: (*chain).clone(),
            sync: ChainSync::new(build_config(chain, None), chain.get_tip(), time),
            bytes_per_second: UNLIMITED_RATE,
            tamper: Box::new(|_, _| true),
            refusal_delay_us: 0,
            delayed_refusals: VecDeque::new(),
            requests: Vec::new(),
            sent_size: 0,
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
        };
        Self {
            pool: BatchPool::default(),
            node: node.clone(),
            sync: create_sync(time),
            peers: peers.iter().map(create_peer).collect(),
            bytes_per_second: UNLIMITED_RATE,
            is_link_down: false,
            snapshot_heights: Vec::new(),
            imported_block_count: 0,
            answers: Vec::new(),
            start_ms,
            now_us: 0,
            inputs: (0..peers.len()).map(|index| SyncInput::PeerConnected(get_key(index))).collect(),
            failed_peers: None,
        }
    }

    pub(crate) fn get_elapsed_ms(&self) -> u64 {
        self.now_us / 1000
    }

    /// Gives seats to the peers with `indexes`, at unknown distances.
    pub(crate) fn seat_peers(&mut self, indexes: Range<usize>) {
        self.sync.set_seated_peers(indexes.map(|index| (get_key(index), None)));
    }

    pub(crate) fn disconnect_peer(&mut self, index: usize) {
        self.peers[index].tamper = Box::new(|_, _| false);
        self.peers[index].outbox.clear();
        self.push_input(SyncInput::PeerDisconnected(get_key(index)));
    }

    pub(crate) fn sum_sent_sizes(&self) -> u64 {
        self.peers.iter().map(|peer| peer.sent_size).sum()
    }

    /// Advances only the slot clock.
    pub(crate) fn advance_clock(&mut self, duration_ms: u64) {
        self.start_ms += duration_ms;
    }

    pub(crate) fn push_input(&mut self, input: SyncInput) {
        self.inputs.push_back(input);
    }

    pub(crate) fn retain_inputs(&mut self, is_retained: impl Fn(&SyncInput) -> bool) {
        self.inputs.retain(is_retained);
    }

    /// Starts a sync from all peers in order, to the height of the first.
    pub(crate) fn start_sync(&mut self) {
        let (peers, target_height) =
            ((0..self.peers.len()).map(get_key).collect(), self.peers[0].chain.get_tip().height);
        self.push_input(SyncInput::Start { peers, target_height });
    }

    /// Returns the indices of the failed peers.
    pub(crate) fn wait_for_end(&mut self) -> Vec<usize> {
        self.run_until(|cluster| cluster.failed_peers.is_some());
        self.failed_peers.take().unwrap()
    }

    pub(crate) fn run_sync(&mut self) -> Vec<usize> {
        self.start_sync();
        self.wait_for_end()
    }

    pub(crate) fn run_for(&mut self, duration_ms: u64) {
        let end_us = self.now_us + duration_ms * 1000;
        self.run_until(|cluster| cluster.now_us >= end_us);
    }

    pub(crate) fn run_until(&mut self, is_reached: impl Fn(&Self) -> bool) {
        while !is_reached(self) {
            assert!(self.now_us < MAX_DURATION_US, "the node is still at height {}", self.node.get_tip().height);
            self.run_tick();
        }
    }

    /// Returns the share of the node's link for each sending peer that is not slower by itself.
    fn compute_fair_rate(&self) -> u64 {
        let mut rates =
            Vec::from_iter(self.peers.iter().filter(|it| !it.outbox.is_empty()).map(|it| it.bytes_per_second));
        rates.sort_unstable();
        let share_rest = |index: usize| {
            self.bytes_per_second.saturating_sub(rates[..index].iter().sum()) / (rates.len() - index) as u64
        };
        (0..rates.len()).map(share_rest).max().unwrap_or(self.bytes_per_second)
    }

    fn run_tick(&mut self) {
        self.now_us += TICK_US;
        let time = Time { monotonic_us: self.now_us, slot_clock_ms: self.start_ms + self.now_us / 1000 };
        let fair_rate = self.compute_fair_rate();
        for (index, peer) in self.peers.iter_mut().enumerate() {
            if self.is_link_down {
                peer.inbox.clear();
                peer.outbox.clear();
            }
            while let Some((_, payload)) = peer.delayed_refusals.pop_front_if(|entry| entry.0 <= self.now_us) {
                peer.outbox.push_back((payload.len() as u64, payload));
            }
            let budget = peer.bytes_per_second.min(fair_rate) * TICK_US / 1_000_000;
            let payloads = peer.transmit_messages(budget).into_iter();
            self.inputs.extend(payloads.map(|payload| SyncInput::Received(get_key(index), payload)));
            while let Some((_, payload)) = peer.inbox.pop_front_if(|entry| entry.0 <= self.now_us) {
                peer.serve_request(time, payload);
            }
        }
        let is_due = self.sync.get_next_deadline_us().is_some_and(|deadline_us| deadline_us <= self.now_us);
        for input in std::mem::take(&mut self.inputs).into_iter().chain(is_due.then_some(SyncInput::Timer)) {
            self.sync
                .handle_with_batches(time, input, &self.pool)
                .into_iter()
                .for_each(|effect| self.execute_effect(effect));
            assert!(self.sync.get_next_deadline_us().is_none_or(|deadline_us| deadline_us > self.now_us));
        }
    }

    fn execute_effect(&mut self, effect: SyncEffect) {
        match effect {
            SyncEffect::Send(message) => match decode(&message.payload).unwrap() {
                SyncMessage::Request { .. } => {
                    let inbox = &mut self.peers[usize::from(message.to[0].0[0])].inbox;
                    inbox.push_back((self.now_us + ROUND_TRIP_US, message.payload));
                }
                answer => self.answers.push(answer),
            },
            SyncEffect::Run(id, job) => self.inputs.push_back(SyncInput::Done(id, run_job(&self.node, job))),
            SyncEffect::Import(import) => self.apply_import(import),
            SyncEffect::Finished { failed_peers } => {
                self.failed_peers = Some(failed_peers.iter().map(|peer| peer.0[0].into()).collect());
            }
        }
    }

    fn apply_import(&mut self, import: Import) {
        let Chain { ledger, store, .. } = &mut self.node;
        let (blocks, proof) = match import {
            Import::Blocks { blocks, proof } => (blocks, proof),
            Import::Snapshot { ledger: loaded_ledger, block, proof } => {
                *ledger = (loaded_ledger.load_ledger)().unwrap();
                store.prune_blocks(block.block.header.height);
                self.snapshot_heights.push(block.block.header.height.0);
                (vec![*block], proof)
            }
        };
        for stored in &blocks {
            let executed = ledger.execute_block(&stored.block, &stored.batches).unwrap();
            ledger.finalize(&executed.id.hash).unwrap();
            store
                .archive_block(&executed, Some(&*proof).filter(|it| *it.get_proven_header() == executed.header))
                .unwrap();
        }
        self.imported_block_count += blocks.len() as u64;
        store.append_blocks(blocks, &proof);
        self.inputs.extend([SyncInput::Finalized(Box::new(self.node.get_tip().clone())), SyncInput::Imported]);
    }

    /// Asserts that the node has the tip of `chain`, and after its backfill every header, set, root and handoff.
    pub(crate) fn assert_equals_chain(&mut self, chain: &Chain) {
        assert_eq!(self.node.get_tip(), chain.get_tip());
        self.run_until(|cluster| cluster.sync.is_history_complete());
        let describe_store = |store: &dyn SyncStore| {
            let headers = (0..).map_while(|height| store.read_header(Height(height)).unwrap());
            let records = (0..).map_while(|term| store.read_term(Term(term)).unwrap());
            let terms = records.map(|it| (it.root, it.election.seats, it.election.handoff.is_some()));
            (headers.collect::<Vec<_>>(), terms.collect::<Vec<_>>())
        };
        assert!(describe_store(&self.node.store) == describe_store(&chain.store));
    }
}
