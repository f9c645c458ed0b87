//! A replica whose consensus inputs and effects a test intercepts, and whose jobs run when the test says so.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_consensus::{Config, Consensus, Effect, Input, RestoredState};
use tilbury_ledger::Ledger;
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{
    Batch, BlockId, BlockTemplate, BlsSignature, FinalityCertificate, FinalityProof, Height, NetworkKey, Outbound,
    PROTOCOL_VERSION_1, QuorumSignature, SeatIndex, SignerBitmap, Slot, Time,
};

use crate::router::Step;
use crate::*;

const TIME: Time = Time { monotonic_us: 0, slot_clock_ms: 0 };
const CHAIN_LENGTH: u64 = 6;

/// Records each call as a text.
#[derive(Default)]
pub(crate) struct RecordingStorage(pub(crate) Vec<String>);

impl RecordingStorage {
    fn record_call(&mut self, text: String) -> Result<(), StorageError> {
        self.0.push(text);
        Ok(())
    }
}

impl Storage for RecordingStorage {
    fn append_batches(&mut self, batches: &[Arc<Batch>]) -> Result<(), StorageError> {
        self.record_call(format!("{} batches", batches.len()))
    }

    fn append_block(&mut self, stored: &StoredBlock) -> Result<(), StorageError> {
        self.record_call(format!("block {}", stored.block.header.height))
    }

    fn append_state(&mut self, state: &[u8]) -> Result<(), StorageError> {
        self.record_call(format!("state {state:?}"))
    }

    fn append_finalized(&mut self, ids: &[BlockId], _: &FinalityProof) -> Result<(), StorageError> {
        self.record_call(format!("final {:?}", Vec::from_iter(ids.iter().map(|id| id.height.0))))
    }

    fn sync_log(&mut self) -> Result<(), StorageError> {
        self.record_call("sync".into())
    }

    fn reset_log(&mut self, stored: &StoredBlock, _: &FinalityProof) -> Result<(), StorageError> {
        self.record_call(format!("reset {}", stored.block.header.height))
    }

    fn prune_log(&mut self, first_required_height: Height) -> Result<(), StorageError> {
        self.record_call(format!("prune {first_required_height}"))
    }

    fn write_signer_file(&mut self, content: &[u8]) -> Result<(), StorageError> {
        self.record_call(format!("signer {content:?}"))
    }
}

pub(crate) struct Harness {
    pub(crate) replica: Replica,
    consensus_inputs: Vec<Input>,
    genesis_ledger: Ledger,
    ledger: Ledger,
    /// A chain without batches, from height 1.
    chain: Vec<FinalBlock>,
    pub(crate) ledger_jobs: VecDeque<LedgerJob>,
    storage_jobs: Vec<StorageJob>,
    pub(crate) storage: RecordingStorage,
    /// The published finalizations and states, the started snapshots and the warnings, as texts.
    pub(crate) outputs: Vec<String>,
    pub(crate) sent: Vec<Outbound>,
    /// The height of the last [`ChainUpdate::Stored`].
    pub(crate) stored_height: Height,
}

impl Harness {
    pub(crate) fn new(snapshot_interval_blocks: u64) -> Self {
        Self::with_role(Role::Validator, snapshot_interval_blocks)
    }

    pub(crate) fn with_role(role: Role, snapshot_interval_blocks: u64) -> Self {
        let (genesis, allocations) = GenesisBuilder::new(4, 0, 1).build();
        let ledger = Ledger::from_genesis(&genesis, &allocations).unwrap();
        let (mut builder, mut parent) = (ledger.clone(), genesis.build_header().compute_id());
        let build_block = |slot| {
            let (protocol_version, proposer, attestations) = (PROTOCOL_VERSION_1, SeatIndex(0), Vec::new());
            let template = BlockTemplate { protocol_version, parent, slot, source: parent, proposer, attestations };
            let (block, executed) = builder.build_block(template, Vec::new(), &[]).unwrap();
            parent = executed.id;
            FinalBlock { stored: Arc::new(StoredBlock { block, batches: Vec::new() }), executed }
        };
        let chain = (1..=CHAIN_LENGTH).map(Slot).map(build_block).collect();
        let (parameters, state) = (genesis.parameters, ledger.get_finalized_state());
        let time = Time { monotonic_us: 0, slot_clock_ms: parameters.genesis_time_ms };
        let sync_config = SyncConfig {
            parameters,
            trusted_block: None,
            trust_times: Default::default(),
            replay_window_ms: 0,
            is_archive: false,
        };
        let sync = ChainSync::new(sync_config, state.get_header(), time);
        let restored = RestoredState {
            tip: state.to_tip(None),
            blocks: Vec::new(),
            state: Default::default(),
            signer_state: None,
        };
        let consensus = Consensus::new(Config::new(&genesis, None, [0; 32]), restored, time);
        let config = ReplicaConfig {
            genesis: Arc::new(genesis),
            own_key: NetworkKey::ZERO,
            role,
            verifier_count: 1,
            snapshot_interval_blocks,
            random_seed: 0,
        };
        let restored = RestoredChain { state, blocks: Vec::new(), stored: Default::default() };
        Self {
            replica: Replica::new(config, consensus, sync, restored),
            consensus_inputs: Vec::new(),
            genesis_ledger: ledger.clone(),
            ledger,
            chain,
            ledger_jobs: VecDeque::new(),
            storage_jobs: Vec::new(),
            storage: RecordingStorage::default(),
            outputs: Vec::new(),
            sent: Vec::new(),
            stored_height: Height(0),
        }
    }

    pub(crate) fn get_block(&self, height: u64) -> &FinalBlock {
        &self.chain[height as usize - 1]
    }

    /// Returns an unsigned proof of the block at `height`. The replica verifies none.
    pub(crate) fn build_proof(&self, height: u64) -> FinalityProof {
        let signature = QuorumSignature { signers: SignerBitmap::from_signers(4, []), aggregate: BlsSignature::ZERO };
        let header = self.get_block(height).executed.header.clone();
        FinalityProof { header, certificate: FinalityCertificate::Commit(signature), ancestor: None }
    }

    /// Queues the ledger job of a sync that has downloaded the blocks up to `last_height`.
    pub(crate) fn start_import(&mut self, last_height: u64) {
        let blocks = (1..=last_height).map(|height| StoredBlock::clone(&self.get_block(height).stored)).collect();
        self.queue_ledger_job(LedgerJob::Import(blocks, Arc::new(self.build_proof(last_height))));
    }

    /// Queues the ledger job of a sync that has downloaded the snapshot at `height`.
    pub(crate) fn start_snapshot_import(&mut self, height: u64) {
        let mut ledger = self.genesis_ledger.clone();
        for FinalBlock { stored, executed } in &self.chain[..height as usize - 1] {
            ledger.execute_block(&stored.block, &[]).unwrap();
            ledger.finalize(&executed.id.hash).unwrap();
        }
        let stored = Box::new(StoredBlock::clone(&self.get_block(height).stored));
        self.queue_ledger_job(LedgerJob::Replace {
            ledger: ledger.into(),
            stored,
            proof: Arc::new(self.build_proof(height)),
        });
    }

    fn queue_ledger_job(&mut self, job: LedgerJob) {
        self.replica.router.run_ledger_job(job);
        self.run_steps();
    }

    pub(crate) fn emit_effect(&mut self, effect: Effect) {
        self.replica.route_consensus_effect(TIME, effect);
        self.run_steps();
    }

    pub(crate) fn request_execution(&mut self, height: u64) {
        let FinalBlock { stored, executed } = self.get_block(height).clone();
        self.emit_effect(Effect::ExecuteBlock { hash: executed.id.hash, block: Arc::new(stored.block.clone()) });
    }

    /// Executes the blocks from height 1 to `last_height`.
    pub(crate) fn execute_blocks(&mut self, last_height: u64) {
        (1..=last_height).for_each(|height| self.request_execution(height));
        self.run_ledger_jobs();
        assert_eq!(self.take_engine_inputs(), Vec::from_iter((1..=last_height).map(|it| format!("executed {it}"))));
    }

    pub(crate) fn finalize_blocks(&mut self, first_height: u64, last_height: u64) {
        let ids = (first_height..=last_height).map(|height| self.get_block(height).executed.id).collect();
        self.emit_effect(Effect::Finalize { blocks: ids, proof: self.build_proof(last_height) });
    }

    pub(crate) fn run_ledger_jobs(&mut self) {
        while let Some(job) = self.ledger_jobs.pop_front() {
            let result = run_ledger_job(&mut self.ledger, job).unwrap();
            self.submit_input(ReplicaInput::Done(JobResult::Ledger { result, duration_us: 1 }));
        }
    }

    pub(crate) fn run_storage_jobs(&mut self) {
        let result = run_storage_jobs(&mut self.storage, std::mem::take(&mut self.storage_jobs)).unwrap();
        self.submit_input(ReplicaInput::Done(JobResult::Storage(result)));
    }

    /// Returns the verdicts on blocks and the tips that the engine has received since the last call.
    pub(crate) fn take_engine_inputs(&mut self) -> Vec<String> {
        let format_input = |input| match input {
            Input::BlockExecuted { hash, .. } => self
                .chain
                .iter()
                .position(|block| block.executed.id.hash == hash)
                .map(|index| format!("executed {}", index + 1)),
            Input::BlockInvalid(_) => Some("invalid".into()),
            Input::Synced(tip) => Some(format!("synced {}", tip.header.height)),
            _ => None,
        };
        self.consensus_inputs.drain(..).filter_map(format_input).collect()
    }

    pub(crate) fn submit_input(&mut self, input: ReplicaInput) {
        self.replica.route_input(TIME, input);
        self.run_steps();
    }

    fn run_steps(&mut self) {
        while let Some(step) = self.replica.router.pop_step() {
            match step {
                Step::Consensus(input) => self.consensus_inputs.push(input),
                step => self.replica.run_step(TIME, step),
            }
        }
        for effect in self.replica.router.take_effects() {
            match effect {
                ReplicaEffect::Run(Job::Ledger(job)) => self.ledger_jobs.push_back(job),
                ReplicaEffect::Run(Job::Storage(job)) => self.storage_jobs.push(job),
                ReplicaEffect::Run(Job::Snapshot(it)) => {
                    self.outputs.push(format!("snapshot {}", it.get_header().height))
                }
                ReplicaEffect::Publish(ChainUpdate::Finalized(it)) => {
                    self.outputs.push(format!("final {}", it.get_height()))
                }
                ReplicaEffect::Publish(ChainUpdate::State(it, _)) => {
                    self.outputs.push(format!("state {}", it.get_header().height))
                }
                ReplicaEffect::Run(Job::Archive(it)) => self.submit_input(ReplicaInput::Done(JobResult::Archive(it))),
                ReplicaEffect::Publish(ChainUpdate::Stored(it)) => self.stored_height = it.get_height(),
                ReplicaEffect::Send(outbound) => self.sent.push(outbound),
                ReplicaEffect::Warn(_) => self.outputs.push("warning".into()),
                _ => {}
            }
        }
    }
}
