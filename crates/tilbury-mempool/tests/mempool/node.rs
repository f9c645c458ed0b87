//! One mempool with its ledger. Verification jobs complete at once, unless a test holds them.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use tilbury_fetch::{FetchInput, PeerInfo};
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key};
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_mempool::{
    CryptoVerifier, Gossip, Mempool, MempoolConfig, MempoolEffect, MempoolInput, SubmissionId, SubmitResult,
    VerificationJob, Verifier,
};
use tilbury_types::{
    Action, Address, Allocation, Amount, Batch, BatchEntry, Block, BlockId, BlockTemplate, ChainId, Genesis, Hash,
    Lane, NetworkKey, Operation, PROTOCOL_VERSION_1, PROTOCOL_VERSION_2, PeerVersion, Reference, SeatIndex, Stake,
    Time, Transaction, Transfer,
};

pub(crate) const SLOT_MS: u64 = 750;
pub(crate) const BLOCK_LIMIT: usize = 2048;
pub(crate) const BALANCE: u64 = 1_000_000;
/// The accounts from this index on do not exist.
pub(crate) const FUNDED_COUNT: usize = 8;
pub(crate) const OWN_KEY: NetworkKey = NetworkKey([0xff; 32]);
/// Peers below this index are seated. Peer `i` has a round trip of `100 i` ms.
const SEATED_PEER_COUNT: u8 = 3;

static GENESIS: LazyLock<(Genesis, Vec<Allocation>)> = LazyLock::new(|| {
    let mut builder = GenesisBuilder::new(4, 0, FUNDED_COUNT);
    builder.parameters.max_block_transaction_count = BLOCK_LIMIT as u32;
    builder.account_balance = Amount(BALANCE);
    builder.build()
});
pub(crate) static CHAIN_ID: LazyLock<ChainId> = LazyLock::new(|| GENESIS.0.compute_chain_id());

pub(crate) fn get_peer(index: u8) -> NetworkKey {
    NetworkKey([index; 32])
}

pub(crate) fn get_address(index: usize) -> Address {
    derive_account_key(index).get_address()
}

pub(crate) fn sign_transfer(sender_index: usize, salt: u64, recipient: Address, amount: u64) -> BatchEntry {
    sign_chain_transfer(&CHAIN_ID, sender_index, salt, recipient, amount)
}

pub(crate) fn sign_chain_transfer(
    chain_id: &ChainId,
    sender_index: usize,
    salt: u64,
    recipient: Address,
    amount: u64,
) -> BatchEntry {
    let (lane, asset, amount, reference) = (Lane(0), PAYMENT_ASSET, Amount(amount), Reference::None);
    let action = Action::Transfer(Transfer { recipient, lane, asset, amount, reference });
    BatchEntry::new(chain_id, Transaction::sign(chain_id, &derive_account_key(sender_index), salt, 200_000, action))
        .unwrap()
}

/// Returns one transfer of the account `sender_index` for each of `salts`.
pub(crate) fn build_entries(sender_index: usize, salts: Range<u64>) -> Vec<BatchEntry> {
    let recipient = get_address(0);
    salts.map(|salt| sign_transfer(sender_index, salt, recipient, 1)).collect()
}

/// Returns `entry` with another salt, and so with an invalid signature.
pub(crate) fn forge_entry(entry: &BatchEntry, salt: u64) -> BatchEntry {
    let mut transaction = entry.to_transaction();
    transaction.body.salt = salt;
    BatchEntry::new(&CHAIN_ID, transaction).unwrap()
}

pub(crate) fn to_batch(entries: &[BatchEntry]) -> Arc<Batch> {
    Arc::new(Batch::new(entries.to_vec()).unwrap())
}

pub(crate) fn build_batch(salts: Range<u64>) -> Arc<Batch> {
    to_batch(&build_entries(1, salts))
}

pub(crate) struct Node {
    pub(crate) mempool: Mempool,
    pub(crate) ledger: Ledger,
    chain_id: ChainId,
    pub(crate) now_ms: u64,
    /// Time by which the slot clock is ahead of `now_ms`.
    pub(crate) clock_offset_ms: u64,
    /// The version of the next block.
    pub(crate) protocol_version: u16,
    /// The parent of the next block.
    pub(crate) head: BlockId,
    /// While this is `Some`, jobs wait in it.
    pub(crate) held_jobs: Option<Vec<VerificationJob>>,
    pub(crate) verifier: Box<dyn Verifier>,
    /// Whether each relay returns its echo at once.
    pub(crate) has_timely_relays: bool,
    /// Number of batch jobs, submission jobs and operation jobs that were run.
    pub(crate) job_count: usize,
    pub(crate) sent: Vec<(Vec<NetworkKey>, Gossip)>,
    /// The batches of `sent` that were marked as [`Gossip::Deferrable`].
    pub(crate) deferrable_digests: HashSet<Hash>,
    /// The probes and capacity reports, which `sent` omits.
    pub(crate) periodic_messages: Vec<Gossip>,
    /// The encodings of all sent messages.
    pub(crate) payloads: Vec<Vec<u8>>,
    pub(crate) fetch_inputs: Vec<FetchInput>,
    /// The effects of all other kinds.
    pub(crate) effects: Vec<MempoolEffect>,
}

impl Node {
    pub(crate) fn start_validator() -> Self {
        Self::start_with_genesis(&GENESIS, true)
    }

    pub(crate) fn start_gateway() -> Self {
        Self::start_with_genesis(&GENESIS, false)
    }

    pub(crate) fn start_with_genesis((genesis, allocations): &(Genesis, Vec<Allocation>), is_validator: bool) -> Self {
        let ledger = Ledger::from_genesis(genesis, allocations).unwrap();
        let (chain_id, genesis, is_gateway) = (genesis.compute_chain_id(), Arc::new(genesis.clone()), !is_validator);
        let config =
            MempoolConfig { genesis, own_key: OWN_KEY, is_validator, is_gateway, verifier_count: 2, random_seed: 1 };
        let (mempool, head) =
            (Mempool::new(config, ledger.get_finalized_state()), ledger.get_finalized_header().compute_id());
        let (held_jobs, job_count, sent, periodic_messages, fetch_inputs, effects) = Default::default();
        let is_new_chain = ledger.get_finalized_state().get_lag_state().is_lag_rule_active;
        // A template of version 2 yields a block of the chain's version.
        let protocol_version = if is_new_chain { PROTOCOL_VERSION_2 } else { PROTOCOL_VERSION_1 };
        let mut node = Self {
            mempool,
            ledger,
            chain_id,
            now_ms: 0,
            clock_offset_ms: 0,
            protocol_version,
            head,
            held_jobs,
            verifier: Box::new(CryptoVerifier(chain_id)),
            has_timely_relays: true,
            job_count,
            sent,
            periodic_messages,
            deferrable_digests: HashSet::new(),
            payloads: Vec::new(),
            fetch_inputs,
            effects,
        };
        let build_peer = |index: u8| PeerInfo {
            key: get_peer(index),
            stake: Stake(u64::from(index < SEATED_PEER_COUNT)),
            round_trip_us: Some(u64::from(index) * 100_000),
            version: PeerVersion::LATEST,
        };
        node.submit_input(MempoolInput::Peers((0..6).map(build_peer).collect()));
        node.submit_input(MempoolInput::CaughtUp(true));
        node
    }

    pub(crate) fn submit_input(&mut self, input: MempoolInput) {
        let time = Time { monotonic_us: self.now_ms * 1000, slot_clock_ms: self.now_ms + self.clock_offset_ms };
        let mut echoes = Vec::new();
        for effect in self.mempool.handle(time, input) {
            match (effect, &mut self.held_jobs) {
                (MempoolEffect::Verify(job), Some(held_jobs)) => held_jobs.push(job),
                (MempoolEffect::Verify(job), None) => self.run_job(job),
                (MempoolEffect::Send(outbound), _) => {
                    self.payloads.push(outbound.payload.to_vec());
                    let state = Some(self.mempool.get_finalized_state());
                    let mut message = Gossip::decode(&self.chain_id, state, &outbound.payload).unwrap();
                    if let Gossip::Deferrable(inner) = message {
                        message = *inner;
                        if let Gossip::Batch(batch) | Gossip::RelayRequest(batch) = &message {
                            self.deferrable_digests.insert(batch.get_digest());
                        }
                    }
                    match message {
                        message @ (Gossip::Probe(_) | Gossip::Capacity(_)) => self.periodic_messages.push(message),
                        Gossip::RelayRequest(batch) if self.has_timely_relays => {
                            echoes.push(MempoolInput::Received(outbound.to[0], Gossip::Batch(batch.clone())));
                            self.sent.push((outbound.to, Gossip::RelayRequest(batch)));
                        }
                        message => self.sent.push((outbound.to, message)),
                    }
                }
                (MempoolEffect::Fetch(input), _) => self.fetch_inputs.push(input),
                (other, _) => self.effects.push(other),
            }
        }
        echoes.into_iter().for_each(|echo| self.submit_input(echo));
    }

    pub(crate) fn run_job(&mut self, job: VerificationJob) {
        self.job_count += 1;
        self.submit_input(MempoolInput::Verified { result: job.run(&*self.verifier), duration_us: 0 });
    }

    pub(crate) fn release_jobs(&mut self) {
        self.held_jobs.take().into_iter().flatten().for_each(|job| self.run_job(job));
    }

    /// Advances the time by `duration_ms`, and submits every timer on the way.
    pub(crate) fn advance_time(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while let Some(deadline_us) = self.mempool.get_next_deadline_us().filter(|time_us| *time_us <= end_ms * 1000) {
            self.now_ms = self.now_ms.max(deadline_us.div_ceil(1000));
            self.submit_input(MempoolInput::Timer);
        }
        self.now_ms = end_ms;
    }

    pub(crate) fn receive_message(&mut self, peer_index: u8, message: Gossip) {
        self.submit_input(MempoolInput::Received(get_peer(peer_index), message));
    }

    pub(crate) fn receive_batch(&mut self, peer_index: u8, batch: &Arc<Batch>) {
        self.receive_message(peer_index, Gossip::Batch(batch.clone()));
    }

    /// Receives the batch of each relay request in `sent` from the peer `peer_index`.
    pub(crate) fn echo_requests(&mut self, peer_index: u8) {
        for (_, message) in self.sent.clone() {
            if let Gossip::RelayRequest(batch) = message {
                self.receive_batch(peer_index, &batch);
            }
        }
    }

    pub(crate) fn submit_entries(&mut self, entries: &[BatchEntry]) -> Vec<SubmitResult> {
        self.submit_input(MempoolInput::Submit(SubmissionId(0), entries.to_vec()));
        if !matches!(self.effects.last(), Some(MempoolEffect::Reply(..))) {
            self.advance_time(3);
        }
        let Some(MempoolEffect::Reply(_, results)) = self.effects.pop() else { panic!("expected a reply") };
        results
    }

    /// Removes the sent messages, and returns their batches.
    pub(crate) fn take_sent_batches(&mut self) -> Vec<Arc<Batch>> {
        let find_batch = |(_, message)| match message {
            Gossip::Batch(batch) | Gossip::RelayRequest(batch) => Some(batch),
            _ => None,
        };
        self.sent.drain(..).filter_map(find_batch).collect()
    }

    pub(crate) fn take_sent_entries(&mut self) -> Vec<BatchEntry> {
        self.take_sent_batches().iter().flat_map(|batch| batch.get_entries().to_vec()).collect()
    }

    /// Removes the sent messages, and counts each transaction once, however many relays got it.
    pub(crate) fn count_sent_transactions(&mut self) -> usize {
        HashSet::<_>::from_iter(self.take_sent_entries().iter().map(BatchEntry::get_id)).len()
    }

    pub(crate) fn is_serving(&mut self, batch: &Arc<Batch>) -> bool {
        self.receive_message(5, Gossip::BatchRequest(vec![batch.get_digest()]));
        let end_marker = self.sent.pop();
        let is_served = self.sent.pop_if(|(_, message)| *message == Gossip::BatchResponse(batch.clone())).is_some();
        assert_eq!(end_marker, Some((vec![get_peer(5)], Gossip::ResponseEnd(is_served.into()))));
        is_served
    }

    pub(crate) fn build_template(&self) -> BlockTemplate {
        let (parent, slot) = (self.head, GENESIS.0.parameters.get_slot(self.now_ms));
        let (proposer, attestations) = (SeatIndex(0), Vec::new());
        BlockTemplate { protocol_version: self.protocol_version, parent, slot, source: parent, proposer, attestations }
    }

    /// Returns the content that this node would propose.
    pub(crate) fn select_content(&mut self) -> (Vec<Arc<Batch>>, Vec<Operation>) {
        self.submit_input(MempoolInput::Select(self.build_template()));
        let Some(MempoolEffect::Selected { template, batches, operations, .. }) = self.effects.pop() else {
            panic!("expected a selection")
        };
        (self.ledger.filter_batches(&template.parent.hash, batches), operations)
    }

    pub(crate) fn select_batches(&mut self) -> Vec<Arc<Batch>> {
        self.select_content().0
    }

    /// Advances by one slot, and builds a child of the head without telling the mempool.
    pub(crate) fn build_block(
        &mut self,
        batches: &[Arc<Batch>],
        operations: &[Operation],
    ) -> (Block, Arc<ExecutedBlock>) {
        self.advance_time(SLOT_MS);
        self.ledger.build_block(self.build_template(), operations.to_vec(), batches).unwrap()
    }

    pub(crate) fn pin_block(&mut self, block: &Block, batches: &[Arc<Batch>]) -> Hash {
        let (hash, block) = (block.header.compute_hash(), Arc::new(block.clone()));
        self.submit_input(MempoolInput::Pin { hash, block, batches: batches.to_vec(), holders: vec![get_peer(1)] });
        hash
    }

    /// Builds and pins a block of `batches`, and makes it the head.
    pub(crate) fn extend_head(&mut self, batches: &[Arc<Batch>]) {
        let (block, executed) = self.build_block(batches, &[]);
        self.pin_block(&block, batches);
        self.head = executed.id;
    }

    pub(crate) fn finalize_head(&mut self) {
        self.ledger.finalize(&self.head.hash).unwrap();
        self.submit_input(MempoolInput::Finalized(self.ledger.get_finalized_state()));
    }

    /// Imports a block in which each of the accounts `sender_indices` spends its whole balance.
    pub(crate) fn spend_balances(&mut self, sender_indices: &[usize]) {
        let entries = sender_indices.iter().map(|index| sign_transfer(*index, 0, get_address(7), BALANCE - 1));
        self.import_block(&[to_batch(&Vec::from_iter(entries))]);
    }

    /// Finalizes a block of `batches` that the mempool has not seen, as a sync does.
    pub(crate) fn import_block(&mut self, batches: &[Arc<Batch>]) {
        self.head = self.build_block(batches, &[]).1.id;
        self.finalize_head();
    }
}
