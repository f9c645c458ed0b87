//! A chain with real execution and signatures.

use std::sync::Arc;

use tilbury_ledger::Ledger;
use tilbury_ledger::fixture::{GenesisBuilder, derive_account_key, derive_vote_key};
use tilbury_storage::StoredBlock;
use tilbury_sync::{MemoryStore, SyncStore};
use tilbury_types::fixtures::sign_as_validators;
use tilbury_types::{
    Action, Attestation, Batch, BatchEntry, BlockId, BlockTemplate, Checkpoint, CheckpointSignature,
    FinalityCertificate, FinalityProof, Genesis, Hash, Header, Height, Operation, PROTOCOL_VERSION_1, SeatIndex, Slot,
    StakingAction, Statement, Term, Transaction, Vote,
};

pub(crate) const SLOT_MS: u64 = 750;
pub(crate) const EPOCH_LENGTH: u64 = 8;
/// Length of the trusting period.
pub(crate) const TRUSTED_SLOT_COUNT: u64 = 2000;

#[derive(Clone)]
pub(crate) struct Chain {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) ledger: Ledger,
    pub(crate) store: MemoryStore,
    /// Number of blocks between proofs, in addition to those of roots.
    pub(crate) proof_interval: u64,
    pub(crate) next_slot: Slot,
}

impl Chain {
    pub(crate) fn new() -> Self {
        Self::with_genesis(|_| {})
    }

    pub(crate) fn with_genesis(edit_builder: impl FnOnce(&mut GenesisBuilder)) -> Self {
        let mut builder = GenesisBuilder::new(1, 0, 1);
        (builder.parameters.epoch_length, builder.parameters.switch_delay) = (EPOCH_LENGTH, 2);
        builder.parameters.trusting_period_ms = TRUSTED_SLOT_COUNT * SLOT_MS;
        builder.parameters.unbonding_period_ms = 3 * TRUSTED_SLOT_COUNT / 2 * SLOT_MS;
        edit_builder(&mut builder);
        let (genesis, allocations) = builder.build();
        let (ledger, genesis) = (Ledger::from_genesis(&genesis, &allocations).unwrap(), Arc::new(genesis));
        Self { store: MemoryStore::new(genesis.clone()), genesis, ledger, proof_interval: 3, next_slot: Slot(1) }
    }

    pub(crate) fn get_tip(&self) -> &Header {
        self.ledger.get_finalized_header()
    }

    pub(crate) fn get_id(&self, height: u64) -> BlockId {
        self.store.read_header(Height(height)).unwrap().unwrap().compute_id()
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.next_slot.0 * SLOT_MS
    }

    /// Leaves `slot_count` slots empty. A clone that skips other slots is a fork by the same keys.
    pub(crate) fn skip_slots(&mut self, slot_count: u64) {
        self.next_slot.0 += slot_count;
    }

    /// Appends empty blocks, of which the last has a proof and a snapshot.
    pub(crate) fn extend_to(&mut self, height: u64) {
        let mut blocks = Vec::new();
        while self.get_tip().height.0 < height {
            let next_height = self.get_tip().height.0 + 1;
            self.append_block(
                &mut blocks,
                Vec::new(),
                next_height == height || next_height.is_multiple_of(self.proof_interval),
            );
        }
        self.store.write_snapshot(&self.ledger.take_snapshot().unwrap());
    }

    /// Appends a block with `batch_count` batches of about 250 kB.
    pub(crate) fn append_large_block(&mut self, batch_count: u64) {
        let (chain_id, action) = (self.genesis.compute_chain_id(), Action::Staking(StakingAction::Withdraw));
        // Sync and execution verify no transaction signature.
        let mut transaction = Transaction::sign(&chain_id, &derive_account_key(0), 0, self.get_time_ms(), action);
        let mut build_entry = || {
            transaction.body.salt += 1;
            BatchEntry::new(&chain_id, transaction.clone()).unwrap()
        };
        let build_batch = |_| Arc::new(Batch::new((0..2048).map(|_| build_entry()).collect()).unwrap());
        self.append_block(&mut Vec::new(), (0..batch_count).map(build_batch).collect(), true);
    }

    fn append_block(&mut self, unproven_blocks: &mut Vec<StoredBlock>, batches: Vec<Arc<Batch>>, has_proof: bool) {
        let (parameters, chain_id) = (self.genesis.parameters, self.genesis.compute_chain_id());
        let (parent, slot) = (self.get_tip().compute_id(), self.next_slot);
        let term = parameters.get_open_term(parent.height);
        let is_first_of_term = parent.height == parameters.get_root_height(term);
        let operations = Vec::from_iter(is_first_of_term.then(|| self.sign_checkpoint(term)));
        let (protocol_version, proposer, attestations) = (PROTOCOL_VERSION_1, SeatIndex(0), Vec::new());
        let template = BlockTemplate { protocol_version, parent, slot, source: parent, proposer, attestations };
        let (block, executed) = self.ledger.build_block(template, operations, &batches).unwrap();
        self.ledger.finalize(&executed.id.hash).unwrap();
        self.next_slot = slot.next();
        unproven_blocks.push(StoredBlock { block, batches });

        let proof = (has_proof || executed.id.height == parameters.get_last_height(term)).then(|| {
            let target = BlockId { height: executed.id.height.next(), hash: Hash::ZERO };
            let vote = Vote { term, source: executed.id, target };
            let signature = sign_as_validators(&chain_id, &executed.validator_set, &Statement::Vote(vote), [0]);
            let certificate = FinalityCertificate::from_attestation(&Attestation { vote, signature }).unwrap();
            FinalityProof { header: executed.header.clone(), certificate, ancestor: None }
        });
        self.store.archive_block(&executed, proof.as_ref()).unwrap();
        proof.iter().for_each(|proof| self.store.append_blocks(std::mem::take(unproven_blocks), proof));
    }

    fn sign_checkpoint(&self, term: Term) -> Operation {
        let (checkpoint, key) = (Checkpoint::from_root(term, self.get_tip()), derive_vote_key(0));
        let signature = key.sign(&Statement::Checkpoint(checkpoint).to_message(&self.genesis.compute_chain_id()));
        Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key: key.get_public_key(), signature })
    }

    /// Returns this chain without the blocks and snapshots below `first_height`.
    pub(crate) fn prune_blocks(&self, first_height: u64) -> Self {
        let chain = self.clone();
        chain.store.prune_blocks(Height(first_height));
        chain
    }
}
