//! A chain of signed blocks, each of which is finalized as soon as it is built.
//!
//! The default chain has 6 seats, 3 standby candidates, 12-block epochs and one-second slots. Election `e` runs in
//! block `12e - 1`, and the root of term `e` is block `12e + 2`.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use tilbury_ledger::fixture::{
    GenesisBuilder, PAYMENT_ASSET, derive_account_key, derive_authority_key, derive_network_key, derive_owner_key,
    derive_vote_key, prove_vote_key,
};
use tilbury_ledger::{CandidateView, ExecutedBlock, Ledger};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Action, Address, Allocation, Amount, AssetId, Attestation, Batch, BatchEntry, Block, BlockId, BlockTemplate,
    BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, Checkpoint, CheckpointSignature, Ed25519SecretKey, Endpoint,
    Evidence, Genesis, GovernanceAction, GovernanceRequest, GovernanceState, Hash, Header, Height, Lane, Operation,
    PROTOCOL_VERSION_1, PROTOCOL_VERSION_2, QuorumSignature, Receipt, Reference, Registration, ResultCode, SeatIndex,
    SignedStatement, SignerBitmap, Slot, StakingAction, Statement, Term, Transaction, TransactionBody, Transfer,
    ValidatorSet, Vote, convert_allocations_hash, to_heartbeat_nonce,
};

pub(crate) const FEE: u64 = 10;
pub(crate) const ACCOUNT_BALANCE: u64 = 1000;
pub(crate) const OWNER_BALANCE: u64 = 10_000_000;
pub(crate) const UNBONDING_PERIOD_MS: u64 = 30_000;

static VOTE_KEYS: LazyLock<Vec<BlsSecretKey>> = LazyLock::new(|| (0..100).map(derive_vote_key).collect());

pub(crate) fn get_vote_key(index: usize) -> BlsPublicKey {
    VOTE_KEYS[index].get_public_key()
}

fn find_key_index(vote_key: &BlsPublicKey) -> usize {
    VOTE_KEYS.iter().position(|key| key.get_public_key() == *vote_key).unwrap()
}

pub(crate) fn get_owner(index: usize) -> Address {
    derive_owner_key(index).get_address()
}

pub(crate) fn get_address(index: usize) -> Address {
    derive_account_key(index).get_address()
}

pub(crate) fn build_endpoint(index: usize) -> Endpoint {
    Endpoint { network_key: derive_network_key(index).get_network_key(), address: format!("node-{index}.test:9000") }
}

pub(crate) fn build_transfer(recipient_index: usize, lane: u16, amount: u64) -> Transfer {
    let (recipient, reference) = (get_address(recipient_index), Reference::None);
    Transfer { recipient, lane: Lane(lane), asset: PAYMENT_ASSET, amount: Amount(amount), reference }
}

pub(crate) fn describe_network(seat_count: u16, standby_count: usize) -> GenesisBuilder {
    let mut builder = GenesisBuilder::new(seat_count, standby_count, 4);
    (builder.account_balance, builder.owner_balance) = (Amount(ACCOUNT_BALANCE), Amount(OWNER_BALANCE));
    builder.fee = Amount(FEE);
    let parameters = &mut builder.parameters;
    (parameters.epoch_length, parameters.switch_delay, parameters.slot_duration_ms) = (12, 2, 1000);
    (parameters.trusting_period_ms, parameters.unbonding_period_ms) = (UNBONDING_PERIOD_MS - 1, UNBONDING_PERIOD_MS);
    builder
}

#[derive(Clone)]
pub(crate) struct StoredBlock {
    pub(crate) block: Block,
    pub(crate) batches: Vec<Arc<Batch>>,
    pub(crate) executed: Arc<ExecutedBlock>,
}

#[derive(Clone)]
pub(crate) struct TestChain {
    pub(crate) genesis: Genesis,
    pub(crate) allocations: Vec<Allocation>,
    pub(crate) chain_id: ChainId,
    pub(crate) ledger: Ledger,
    /// The blocks from height 1.
    pub(crate) blocks: Vec<StoredBlock>,
    /// The slot of the next block.
    pub(crate) next_slot: u64,
    /// The keys that sign each checkpoint in [`Self::advance_to`].
    pub(crate) ready_keys: Vec<usize>,
    /// The seats that sign no attestation.
    pub(crate) silent_seats: Vec<u16>,
    /// The number of seats, from the first, that take turns to propose.
    pub(crate) proposer_count: usize,
    pub(crate) has_attestations: bool,
    /// The version of the next block.
    pub(crate) protocol_version: u16,
    /// If set, only the proposers with these keys signal, by the rules that a node follows.
    pub(crate) upgraded_keys: Option<Range<usize>>,
    /// With `upgraded_keys`, the key index of a proposer that ignores the rules, and the first height that it signals in.
    pub(crate) byzantine_proposer: Option<(usize, u64)>,
    /// The maximum number of transactions in a batch.
    pub(crate) batch_length: usize,
    salt: u64,
}

impl TestChain {
    pub(crate) fn new() -> Self {
        Self::from_builder(&describe_network(6, 3))
    }

    pub(crate) fn from_builder(builder: &GenesisBuilder) -> Self {
        Self::from_genesis(builder.build())
    }

    pub(crate) fn with_version_2_genesis() -> Self {
        Self::from_version_2_builder(&describe_network(6, 3))
    }

    /// Starts a chain with `version`, which is at least 2.
    pub(crate) fn start_with_version(builder: &GenesisBuilder, version: u16) -> Self {
        let (mut genesis, allocations) = builder.build();
        genesis.allocations_hash = convert_allocations_hash(&genesis.allocations_hash, PROTOCOL_VERSION_1, version);
        Self { protocol_version: PROTOCOL_VERSION_2, ..Self::from_genesis((genesis, allocations)) }
    }

    pub(crate) fn from_version_2_builder(builder: &GenesisBuilder) -> Self {
        Self::start_with_version(builder, 2)
    }

    pub(crate) fn with_version_3_genesis() -> Self {
        Self::start_with_version(&describe_network(6, 3), 3)
    }

    pub(crate) fn with_version_4_genesis() -> Self {
        Self::from_version_4_builder(&describe_network(6, 3))
    }

    pub(crate) fn from_version_4_builder(builder: &GenesisBuilder) -> Self {
        Self::start_with_version(builder, 4)
    }

    pub(crate) fn from_version_5_builder(builder: &GenesisBuilder) -> Self {
        Self::start_with_version(builder, 5)
    }

    fn from_genesis((genesis, allocations): (Genesis, Vec<Allocation>)) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            ledger: Ledger::from_genesis(&genesis, &allocations).unwrap(),
            blocks: Vec::new(),
            next_slot: 1,
            ready_keys: (0..genesis.validators.len()).collect(),
            silent_seats: Vec::new(),
            proposer_count: usize::MAX,
            has_attestations: true,
            protocol_version: PROTOCOL_VERSION_1,
            upgraded_keys: None,
            byzantine_proposer: None,
            batch_length: 1000,
            salt: 0,
            genesis,
            allocations,
        }
    }

    pub(crate) fn get_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub(crate) fn get_block(&self, height: u64) -> &StoredBlock {
        &self.blocks[height as usize - 1]
    }

    pub(crate) fn get_header(&self, height: u64) -> Header {
        if height == 0 { self.genesis.build_header() } else { self.get_block(height).block.header.clone() }
    }

    pub(crate) fn get_id(&self, height: u64) -> BlockId {
        self.get_header(height).compute_id()
    }

    pub(crate) fn get_next_time_ms(&self) -> u64 {
        self.genesis.parameters.get_slot_start_ms(Slot(self.next_slot))
    }

    /// Returns the set of `term`, whose root exists.
    pub(crate) fn get_set(&self, term: u64) -> Arc<ValidatorSet> {
        match self.genesis.parameters.get_root_height(Term(term)) {
            Height(0) => Arc::new(self.genesis.build_validator_set().unwrap()),
            Height(height) => Arc::clone(&self.get_block(height).executed.child_validator_set),
        }
    }

    pub(crate) fn get_checkpoint(&self, term: u64) -> Checkpoint {
        Checkpoint::from_root(Term(term), &self.get_header(self.genesis.parameters.get_root_height(Term(term)).0))
    }

    pub(crate) fn get_balance(&self, address: &Address, asset: AssetId) -> u64 {
        self.ledger.get_account(address).map_or(0, |record| record.get_balance(asset).0)
    }

    pub(crate) fn get_candidate(&self, owner_index: usize) -> CandidateView {
        self.ledger.get_staking_view().find_candidate(&get_owner(owner_index)).unwrap().clone()
    }

    /// Returns the key index of each seat of the latest election.
    pub(crate) fn get_elected_keys(&self) -> Vec<usize> {
        self.ledger.get_staking_view().elected_set.iter().map(|seat| find_key_index(&seat.vote_key)).collect()
    }

    pub(crate) fn assert_supplies(&self) {
        let supplies: Vec<_> = self.get_governance().assets.iter().map(|asset| asset.supply).collect();
        assert_eq!(self.ledger.get_finalized_state().compute_supplies(), supplies);
    }

    pub(crate) fn get_governance(&self) -> Arc<GovernanceState> {
        Arc::clone(self.ledger.get_finalized_state().get_governance())
    }

    /// Signs a governance action whose fee is in `fee_asset`.
    pub(crate) fn sign_governance(
        &mut self,
        key: &Ed25519SecretKey,
        fee_asset: AssetId,
        action: GovernanceAction,
    ) -> Transaction {
        self.sign_action(key, Action::Governance(Box::new(GovernanceRequest { fee_asset, action })))
    }

    /// Signs an action of the genesis authority, which also issues the genesis assets.
    pub(crate) fn sign_as_authority(&mut self, action: GovernanceAction) -> Transaction {
        self.sign_governance(&derive_authority_key(), AssetId(0), action)
    }

    /// Returns `body` with the signatures of the accounts `key_indices`.
    pub(crate) fn sign_jointly(&self, key_indices: &[usize], body: &TransactionBody) -> Transaction {
        let keys: Vec<_> = key_indices.iter().copied().map(derive_account_key).collect();
        Transaction::sign_with_keys(&self.chain_id, &Vec::from_iter(&keys), body.clone())
    }

    /// Signs a transaction that expires 10 s after the next block.
    pub(crate) fn sign_action(&mut self, key: &Ed25519SecretKey, action: Action) -> Transaction {
        self.salt += 1;
        Transaction::sign(&self.chain_id, key, self.salt, self.get_next_time_ms() + 10_000, action)
    }

    pub(crate) fn sign_transfer(&mut self, sender_index: usize, transfer: Transfer) -> Transaction {
        self.sign_action(&derive_account_key(sender_index), Action::Transfer(transfer))
    }

    pub(crate) fn sign_staking(&mut self, owner_index: usize, action: StakingAction) -> Transaction {
        self.sign_action(&derive_owner_key(owner_index), Action::Staking(action))
    }

    pub(crate) fn sign_admission(&mut self, owner_index: usize) -> Transaction {
        self.sign_action(&derive_authority_key(), Action::Staking(StakingAction::Admit(get_owner(owner_index))))
    }

    /// Signs a transfer that funds owner `owner_index`, which has no genesis allocation.
    pub(crate) fn sign_funding(&mut self, owner_index: usize, amount: u64) -> Transaction {
        let transfer =
            Transfer { recipient: get_owner(owner_index), asset: AssetId(0), ..build_transfer(0, 0, amount) };
        self.sign_action(&derive_authority_key(), Action::Transfer(transfer))
    }

    pub(crate) fn build_registration(&self, owner_index: usize, key_index: usize) -> StakingAction {
        let key = prove_vote_key(&self.chain_id, &get_owner(owner_index), key_index);
        StakingAction::Register(Box::new(Registration { key, endpoint: build_endpoint(owner_index) }))
    }

    pub(crate) fn build_rotation(&self, owner_index: usize, key_index: usize) -> StakingAction {
        StakingAction::RotateVoteKey(Box::new(prove_vote_key(&self.chain_id, &get_owner(owner_index), key_index)))
    }

    pub(crate) fn sign_statement(&self, key_indices: &[usize], statement: Statement) -> SignedStatement {
        let message = statement.to_message(&self.chain_id);
        let signatures: Vec<_> = key_indices.iter().map(|index| VOTE_KEYS[*index].sign(&message)).collect();
        let mut signers: Vec<_> = key_indices.iter().copied().map(get_vote_key).collect();
        signers.sort();
        SignedStatement { statement, signers, signature: BlsSignature::aggregate(&signatures).unwrap() }
    }

    /// Signs `statement` with the seats of `term` that are not in `silent_seats`.
    pub(crate) fn sign_as_set(&self, term: u64, silent_seats: &[u16], statement: Statement) -> QuorumSignature {
        let set = self.get_set(term);
        let signers = (0..).zip(set.get_seats()).filter(|(index, _)| !silent_seats.contains(index));
        let (seats, keys): (Vec<_>, Vec<_>) =
            signers.map(|(index, seat)| (SeatIndex(index), find_key_index(&seat.vote_key))).unzip();
        let signers = SignerBitmap::from_signers(set.get_seats().len(), seats);
        QuorumSignature { signers, aggregate: self.sign_statement(&keys, statement).signature }
    }

    /// Returns the attestation of `term` from the parent of `target_height` to that block.
    pub(crate) fn sign_attestation(&self, term: u64, target_height: u64) -> Attestation {
        let vote =
            Vote { term: Term(term), source: self.get_id(target_height - 1), target: self.get_id(target_height) };
        Attestation { vote, signature: self.sign_as_set(term, &self.silent_seats, Statement::Vote(vote)) }
    }

    pub(crate) fn sign_checkpoint(&self, key_index: usize, checkpoint: Checkpoint) -> Operation {
        let signature = self.sign_statement(&[key_index], Statement::Checkpoint(checkpoint)).signature;
        Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key: get_vote_key(key_index), signature })
    }

    pub(crate) fn sign_fence_nonce(&self, key_index: usize, nonce_byte: u8) -> Operation {
        self.sign_nonce(key_index, Hash([nonce_byte; 32]))
    }

    pub(crate) fn sign_heartbeat(&self, key_index: usize, term: u64) -> Operation {
        self.sign_nonce(key_index, to_heartbeat_nonce(Term(term)))
    }

    fn sign_nonce(&self, key_index: usize, nonce: Hash) -> Operation {
        let signature = self.sign_statement(&[key_index], Statement::FenceNonce(nonce)).signature;
        Operation::FenceNonce { nonce, vote_key: get_vote_key(key_index), signature }
    }

    pub(crate) fn sign_conflict(&self, first: (&[usize], Statement), second: (&[usize], Statement)) -> Operation {
        let pair = [first, second].map(|(key_indices, statement)| self.sign_statement(key_indices, statement));
        Operation::Evidence(Evidence::Conflict(Box::new(pair)))
    }

    pub(crate) fn sign_double_proposal(&self, key_index: usize) -> Operation {
        let [first, second] = [1, 2].map(|byte| Statement::Proposal { slot: Slot(1), block_hash: Hash([byte; 32]) });
        self.sign_conflict((&[key_index], first), (&[key_index], second))
    }

    pub(crate) fn sign_false_checkpoint(&self, key_indices: &[usize], checkpoint: Checkpoint) -> Operation {
        let signed = self.sign_statement(key_indices, Statement::Checkpoint(checkpoint));
        Operation::Evidence(Evidence::FalseCheckpoint(Box::new(signed)))
    }

    pub(crate) fn build_batches(&self, transactions: &[Transaction]) -> Vec<Arc<Batch>> {
        let to_entry = |transaction: &Transaction| BatchEntry::new(&self.chain_id, transaction.clone()).unwrap();
        let batches =
            transactions.chunks(self.batch_length).map(|chunk| Batch::new(chunk.iter().map(to_entry).collect()));
        batches.map(|batch| Arc::new(batch.unwrap())).collect()
    }

    /// Returns the template of the next block, with the attestations that justify its parent.
    pub(crate) fn build_template(&self) -> BlockTemplate {
        let (parameters, height) = (&self.genesis.parameters, self.get_height());
        let seat_count = self.get_set(parameters.get_open_term(Height(height)).0).get_seats().len();
        let mut attestations = Vec::new();
        if height > 0 && self.has_attestations {
            // Both sets vote for the child of a root.
            let terms = parameters.get_term(Height(height - 1)).0..=parameters.get_term(Height(height)).0;
            attestations.extend(terms.map(|term| self.sign_attestation(term, height)));
        }
        let (parent, slot) = (self.get_id(height), Slot(self.next_slot));
        let proposer = SeatIndex((slot.0 as usize % seat_count.min(self.proposer_count)) as u16);
        BlockTemplate { protocol_version: self.protocol_version, parent, slot, source: parent, proposer, attestations }
    }

    fn build_block(&mut self, operations: Vec<Operation>, batches: &[Arc<Batch>]) -> (Block, Arc<ExecutedBlock>) {
        let template = self.build_template();
        if self.upgraded_keys.is_none() {
            return self.ledger.build_block(template, operations, batches).unwrap();
        }
        let proposer_key = self.ledger.get_staking_view().validator_set[usize::from(template.proposer.0)].vote_key;
        let proposer_index = find_key_index(&proposer_key);
        let is_outdated = self.upgraded_keys.as_ref().is_some_and(|keys| !keys.contains(&proposer_index));
        let is_withholding = self.byzantine_proposer.is_some_and(|(index, first_signal_height)| {
            index == proposer_index && self.get_height() + 1 < first_signal_height
        });
        let max_version = self.ledger.get_max_protocol_version();
        if is_outdated || is_withholding {
            // A ledger signals no version above its maximum.
            self.ledger.set_max_protocol_version(self.get_governance().protocol_version);
        }
        let result = self.ledger.build_block(template, operations, batches).unwrap();
        self.ledger.set_max_protocol_version(max_version);
        result
    }

    pub(crate) fn add_block(&mut self, transactions: &[Transaction], operations: &[Operation]) -> Arc<ExecutedBlock> {
        let batches = self.build_batches(transactions);
        let (mut block, executed) = self.build_block(operations.to_vec(), &batches);
        let leaves = executed.receipts.iter().map(Receipt::compute_leaf).collect();
        assert_eq!(
            executed.receipt_tree,
            MerkleTree::new(leaves),
            "the tree differs from that of the decoded receipts"
        );
        let proposer_key = find_key_index(&executed.validator_set.get_seat(block.header.proposer).unwrap().vote_key);
        if block.header.protocol_version == PROTOCOL_VERSION_1 {
            block.proposer_signature = self.sign_statement(&[proposer_key], block.to_proposal()).signature;
        }
        self.ledger.finalize(&executed.id.hash).unwrap();
        self.blocks.push(StoredBlock { block, batches, executed: Arc::clone(&executed) });
        self.next_slot += 1;
        executed
    }

    /// Adds a block of `transactions`, and returns the result code of each receipt.
    pub(crate) fn execute_transactions(&mut self, transactions: &[Transaction]) -> Vec<ResultCode> {
        self.add_block(transactions, &[]).receipts.iter().map(|receipt| receipt.code).collect()
    }

    /// Adds a block with one staking action, and returns its result code.
    pub(crate) fn execute_action(&mut self, owner_index: usize, action: StakingAction) -> ResultCode {
        let transaction = self.sign_staking(owner_index, action);
        self.execute_transactions(&[transaction])[0]
    }

    /// Returns the checkpoint signatures of `ready_keys` if the next block is the last of an epoch.
    pub(crate) fn sign_due_checkpoints(&self) -> Vec<Operation> {
        let epoch_length = self.genesis.parameters.epoch_length;
        if !(self.get_height() + 2).is_multiple_of(epoch_length) {
            return Vec::new();
        }
        let checkpoint = self.get_checkpoint(self.get_height() / epoch_length);
        self.ready_keys.iter().map(|index| self.sign_checkpoint(*index, checkpoint)).collect()
    }

    /// Adds blocks without transactions up to `height`.
    pub(crate) fn advance_to(&mut self, height: u64) {
        while self.get_height() < height {
            self.add_block(&[], &self.sign_due_checkpoints());
        }
    }

    pub(crate) fn write_snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.ledger.take_snapshot().unwrap().write_to(&mut bytes).unwrap();
        bytes
    }

    /// Executes and finalizes the blocks from `first_height` on `ledger`, and compares the results.
    pub(crate) fn assert_replays(&self, ledger: &mut Ledger, first_height: u64) {
        for StoredBlock { block, batches, executed } in &self.blocks[first_height as usize - 1..] {
            assert_eq!(ledger.execute_block(block, batches).as_ref(), Ok(executed));
            ledger.finalize(&executed.id.hash).unwrap();
        }
        assert_eq!(ledger.get_staking_view(), self.ledger.get_staking_view());
    }
}
