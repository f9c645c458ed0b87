//! The finalized state and the tree of executed, unfinalized blocks.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::state::StatePath;
use tilbury_types::{
    AccountRecord, Address, Allocation, Batch, BatchEntry, Block, BlockTemplate, BlsSignature, Body, Genesis, Hash,
    Header, LagState, MAX_BLOCK_OPERATION_COUNT, Operation, PROTOCOL_VERSION_2, ValidatorSet,
    compute_attestations_root,
};

use crate::account::Account;
use crate::execution::{BlockChanges, execute_block};
use crate::finalized_state::ProvableState;
use crate::genesis::build_genesis_state;
use crate::replay::{ReplayKey, ReplaySet};
use crate::snapshot::read_snapshot;
use crate::state::{State, StateCache};
use crate::tree::Located;
use crate::validation::{
    check_chosen_fields, check_derived_fields, check_operation_keys, check_version_rules, derive_header,
    needs_version_2,
};
use crate::{
    AllocationReader, ExecutedBlock, FinalizedState, LedgerError, MAX_OPERATION_KEY_COUNT, MAX_UNFINALIZED_BLOCK_COUNT,
    OperationRejection, Snapshot, SnapshotError, StakingView,
};

#[derive(Clone, Debug)]
struct UnfinalizedBlock {
    executed: Arc<ExecutedBlock>,
    executed_ids: ReplaySet,
    /// Until [`UnfinalizedBlock::prepare_state`], its account tree and replay digests are those of the parent.
    state: Arc<State>,
    pending_accounts: Option<Vec<Located<Account>>>,
}

impl UnfinalizedBlock {
    /// Performs the hashing that execution deferred, and returns the state after the block.
    fn prepare_state(&mut self) -> &Arc<State> {
        if let Some(accounts) = self.pending_accounts.take() {
            let state = Arc::make_mut(&mut self.state);
            state.accounts.update(accounts);
            state.replay_digests.append(&self.executed_ids, state.get_time_ms());
            state.get_system_hash();
        }
        &self.state
    }
}

/// The finalized state and the executed descendants of the finalized block.
///
/// A clone shares all accounts and staking records, and copies the index of the replay window.
#[derive(Debug)]
pub struct Ledger {
    finalized: FinalizedState,
    /// `None` for the genesis block and for the block that a snapshot follows.
    finalized_block: Option<Arc<ExecutedBlock>>,
    blocks: BTreeMap<Hash, UnfinalizedBlock>,
    max_protocol_version: u16,
}

impl Clone for Ledger {
    fn clone(&self) -> Self {
        let executed_ids = Arc::new(RwLock::new(self.finalized.executed_ids.read().clone()));
        let finalized = FinalizedState { executed_ids, ..self.finalized.clone() };
        Self { finalized, finalized_block: self.finalized_block.clone(), blocks: self.blocks.clone(), ..*self }
    }
}

impl Ledger {
    /// Builds the ledger whose finalized block is the genesis block. The caller runs [`Genesis::validate`].
    ///
    /// # Errors
    /// Returns [`LedgerError`] if `allocations` do not match the hash and the supplies of `genesis`.
    pub fn from_genesis(genesis: &Genesis, allocations: &[Allocation]) -> Result<Self, LedgerError> {
        let state = build_genesis_state(genesis, allocations.len() as u32, allocations.iter().copied().map(Ok))?;
        Ok(Self::new(Arc::new(state), None, ReplaySet::default()))
    }

    /// As [`Ledger::from_genesis`], but streams the allocations file from `reader`, which need not be buffered.
    ///
    /// # Errors
    /// As [`Ledger::from_genesis`], or [`LedgerError::Allocations`] if the file is malformed.
    pub fn from_genesis_file(genesis: &Genesis, reader: impl Read) -> Result<Self, LedgerError> {
        let allocations = AllocationReader::new(reader)?;
        let state = build_genesis_state(genesis, allocations.get_allocation_count(), allocations)?;
        Ok(Self::new(Arc::new(state), None, ReplaySet::default()))
    }

    /// Loads the snapshot for the final header `trusted` from the untrusted `reader`, which need not be buffered.
    ///
    /// The finalized block of the result is the parent of `trusted`. The caller then executes and finalizes the block
    /// of `trusted`.
    ///
    /// # Errors
    /// Returns [`SnapshotError`] if the stream is not exactly the snapshot that `trusted` commits to.
    pub fn from_snapshot(genesis: &Genesis, reader: impl Read, trusted: &Header) -> Result<Self, SnapshotError> {
        let (state, finalized_ids) = read_snapshot(genesis, reader, trusted)?;
        let provable = ProvableState { header: trusted.clone(), state: Arc::new(state) };
        Ok(Self::new(Arc::clone(&provable.state), Some(Arc::new(provable)), finalized_ids))
    }

    fn new(state: Arc<State>, provable: Option<Arc<ProvableState>>, finalized_ids: ReplaySet) -> Self {
        let finalized = FinalizedState { state, provable, executed_ids: Arc::new(RwLock::new(finalized_ids)) };
        Self { finalized, finalized_block: None, blocks: BTreeMap::new(), max_protocol_version: PROTOCOL_VERSION_2 }
    }

    /// Returns the highest protocol version that this ledger signals and executes.
    pub fn get_max_protocol_version(&self) -> u16 {
        self.max_protocol_version
    }

    /// Claims support for the versions up to `version`, with the rules of version 2. It is for tests of upgrades.
    pub fn set_max_protocol_version(&mut self, version: u16) {
        self.max_protocol_version = version;
    }

    /// Builds and executes a child of `template.parent`. The block's `proposer_signature` is zero.
    ///
    /// A template of version 2 yields a block of the version that is in effect.
    ///
    /// # Errors
    /// Returns [`LedgerError`] if the parent is unknown or the block would be invalid.
    pub fn build_block(
        &mut self,
        template: BlockTemplate,
        operations: Vec<Operation>,
        batches: &[Arc<Batch>],
    ) -> Result<(Block, Arc<ExecutedBlock>), LedgerError> {
        let BlockTemplate { protocol_version, parent, slot, source, proposer, attestations } = template;
        let parent = self.prepare_state(&parent.hash)?;
        let body = Body { batch_digests: batches.iter().map(|batch| batch.get_digest()).collect(), operations };
        let (body_root, attestations_root) = (body.compute_root(), compute_attestations_root(&attestations));
        let chosen = Header {
            protocol_version: match protocol_version {
                PROTOCOL_VERSION_2 => parent.governance.state.protocol_version,
                _ => protocol_version,
            },
            slot,
            source,
            proposer,
            body_root,
            extension_hash: parent.governance.compute_signal(self.max_protocol_version),
            attestations_root,
            ..parent.header.clone()
        };
        let (header, history) = derive_header(&parent, &chosen);
        let mut block = Block { header, attestations, body, proposer_signature: BlsSignature::ZERO };
        block.check_structure()?;
        let unfinalized = self.execute_child(&parent, history, &block, batches)?;
        block.header.receipts_root = unfinalized.executed.header.receipts_root;
        Ok((block, self.store_block(unfinalized)))
    }

    /// Executes `block`, whose body names `batches`. Executing a block again returns the first result.
    ///
    /// # Errors
    /// Returns [`LedgerError`] if the parent is unknown or the block is invalid.
    pub fn execute_block(&mut self, block: &Block, batches: &[Arc<Batch>]) -> Result<Arc<ExecutedBlock>, LedgerError> {
        block.check_structure()?;
        if !batches.iter().map(|batch| batch.get_digest()).eq(block.body.batch_digests.iter().copied()) {
            return Err(LedgerError::BatchMismatch);
        }
        if let Some(executed) = self.get_executed_block(&block.header.compute_hash()) {
            return Ok(executed);
        }
        let parent = self.prepare_state(&block.header.parent_hash)?;
        let (expected_header, history) = derive_header(&parent, &block.header);
        check_derived_fields(&block.header, &expected_header)?;
        let unfinalized = self.execute_child(&parent, history, block, batches)?;
        check_derived_fields(&block.header, &unfinalized.executed.header)?;
        Ok(self.store_block(unfinalized))
    }

    fn execute_child(
        &self,
        parent: &State,
        history: MerkleFrontier,
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> Result<UnfinalizedBlock, LedgerError> {
        if self.blocks.len() >= MAX_UNFINALIZED_BLOCK_COUNT {
            return Err(LedgerError::TooManyUnfinalizedBlocks);
        }
        let (version, max_version) = (parent.governance.state.protocol_version, self.max_protocol_version);
        if version > max_version {
            return Err(LedgerError::UnsupportedVersion { version, max_version });
        }
        check_chosen_fields(parent, &block.header, batches)?;
        let lag_state = check_version_rules(parent, block)?;
        let ancestor_ids = self.iterate_ancestors(&parent.id.hash).map(|ancestor| &ancestor.executed_ids);
        let finalized_ids = self.finalized.executed_ids.read();
        let replay_sets: Vec<_> = ancestor_ids.chain([&*finalized_ids]).filter(|set| !set.is_empty()).collect();
        let Block { header, attestations, body, .. } = block;
        let (executed, BlockChanges { accounts, executed_ids, fee_pools, staking, governance }) =
            execute_block(parent, &replay_sets, header.clone(), attestations, &body.operations, batches);
        let state = Arc::new(State {
            chain: Arc::clone(&parent.chain),
            id: executed.id,
            header: executed.header.clone(),
            history,
            accounts: parent.accounts.clone(),
            fee_pools,
            staking,
            governance,
            replay_digests: parent.replay_digests.clone(),
            lag_state,
            cache: StateCache::default(),
        });
        Ok(UnfinalizedBlock { executed: Arc::new(executed), executed_ids, state, pending_accounts: Some(accounts) })
    }

    fn store_block(&mut self, block: UnfinalizedBlock) -> Arc<ExecutedBlock> {
        Arc::clone(&self.blocks.entry(block.executed.id.hash).or_insert(block).executed)
    }

    /// Iterates over the unfinalized blocks from `block_hash` down to the child of the finalized block.
    fn iterate_ancestors(&self, block_hash: &Hash) -> impl Iterator<Item = &UnfinalizedBlock> {
        std::iter::successors(self.blocks.get(block_hash), |block| self.blocks.get(&block.state.header.parent_hash))
    }

    fn prepare_state(&mut self, block_hash: &Hash) -> Result<Arc<State>, LedgerError> {
        match self.blocks.get_mut(block_hash) {
            Some(block) => Ok(Arc::clone(block.prepare_state())),
            None if *block_hash == self.finalized.state.id.hash => Ok(Arc::clone(&self.finalized.state)),
            None => Err(LedgerError::UnknownBlock(*block_hash)),
        }
    }

    /// Hashes the state after `block_hash` now, so that its child does not have to. An unknown block is ignored.
    pub fn prepare_state_root(&mut self, block_hash: &Hash) {
        if let Some(block) = self.blocks.get_mut(block_hash) {
            block.prepare_state();
        }
    }

    /// Finalizes `block_hash` and its ancestors, and drops every block that does not descend from it.
    ///
    /// # Errors
    /// Returns [`LedgerError::UnknownBlock`] unless the block is the finalized block or an executed descendant.
    pub fn finalize(&mut self, block_hash: &Hash) -> Result<(), LedgerError> {
        self.prepare_state(block_hash)?;
        let hashes: Vec<_> = self.iterate_ancestors(block_hash).map(|block| block.state.id.hash).collect();
        for hash in hashes.iter().rev() {
            let block = self.blocks.remove(hash).expect("the hashes are those of stored blocks");
            self.finalize_child(block);
        }
        self.drop_orphans();
        Ok(())
    }

    fn finalize_child(&mut self, block: UnfinalizedBlock) {
        let parent = Arc::clone(&self.finalized.state);
        let mut finalized_ids = self.finalized.executed_ids.write();
        finalized_ids.remove_expired(parent.get_time_ms());
        finalized_ids.append(&block.executed_ids);
        let provable = Some(Arc::new(ProvableState { header: block.state.header.clone(), state: parent }));
        (self.finalized.state, self.finalized.provable) = (block.state, provable);
        self.finalized_block = Some(block.executed);
    }

    /// Drops the unfinalized blocks in `block_hashes` and their descendants. Unknown blocks are ignored.
    pub fn discard_blocks(&mut self, block_hashes: &[Hash]) {
        block_hashes.iter().for_each(|hash| drop(self.blocks.remove(hash)));
        self.drop_orphans();
    }

    /// Drops the blocks that do not descend from the finalized block.
    fn drop_orphans(&mut self) {
        let mut links: Vec<_> =
            self.blocks.values().map(|block| (block.state.id, block.state.header.parent_hash)).collect();
        links.sort_unstable();
        for (id, parent_hash) in links {
            if parent_hash != self.finalized.state.id.hash && !self.blocks.contains_key(&parent_hash) {
                self.blocks.remove(&id.hash);
            }
        }
    }

    /// Returns the results of an unfinalized block, or of the finalized block if this ledger executed it.
    pub fn get_executed_block(&self, block_hash: &Hash) -> Option<Arc<ExecutedBlock>> {
        let finalized_block = self.finalized_block.as_ref().filter(|block| block.id.hash == *block_hash);
        finalized_block.or(self.blocks.get(block_hash).map(|block| &block.executed)).cloned()
    }

    /// Returns the state after `block_hash`, whose account tree and replay digests may be those of its parent.
    fn find_state(&self, block_hash: &Hash) -> Option<&Arc<State>> {
        let finalized_state = Some(&self.finalized.state).filter(|state| state.id.hash == *block_hash);
        finalized_state.or(self.blocks.get(block_hash).map(|block| &block.state))
    }

    /// Returns the validator set and the elected set that a child of `block_hash` names.
    pub fn get_child_sets(&self, block_hash: &Hash) -> Option<(Arc<ValidatorSet>, Arc<ValidatorSet>)> {
        let staking = &self.find_state(block_hash)?.staking;
        Some((Arc::clone(&staking.validator_set), Arc::clone(&staking.elected_set)))
    }

    /// Returns what the lag rule reads of the branch that ends in `block_hash`.
    pub fn get_lag_state(&self, block_hash: &Hash) -> Option<LagState> {
        Some(self.find_state(block_hash)?.lag_state.unwrap_or_default())
    }

    /// Checks the keys that the operations of `block` name, as executing a version 2 block does. Call it before
    /// verifying their signatures, because it bounds that work.
    ///
    /// # Errors
    /// Returns [`LedgerError`] if the parent is unknown, or the keys are too many or not registered.
    pub fn check_operation_keys(&self, block: &Block) -> Result<(), LedgerError> {
        let parent_hash = block.header.parent_hash;
        let parent = self.find_state(&parent_hash).ok_or(LedgerError::UnknownBlock(parent_hash))?;
        check_operation_keys(parent, &block.body.operations)
    }

    /// Returns the `candidates` that have a transaction which the branch of `parent_hash` has not executed, as far as
    /// they fit in its block limit and its protocol version. An unknown parent yields none.
    pub fn filter_batches(&self, parent_hash: &Hash, mut candidates: Vec<Arc<Batch>>) -> Vec<Arc<Batch>> {
        let is_executed = |entry: &BatchEntry| {
            let key = ReplayKey::from_entry(entry);
            self.iterate_ancestors(parent_hash).any(|ancestor| ancestor.executed_ids.contains(&key))
                || self.finalized.is_executed(entry)
        };
        if !mutation::is_enabled(Mutation::SettleByDigestOnly) {
            candidates.retain(|batch| !batch.get_entries().iter().all(is_executed));
        }
        let Some(parent) = self.find_state(parent_hash) else { return Vec::new() };
        let mut free_count = parent.governance.state.block_limit as usize;
        candidates.retain(|batch| {
            let is_selected =
                batch.count_signatures() <= free_count && (parent.lag_state.is_some() || !needs_version_2(batch));
            free_count -= if is_selected { batch.count_signatures() } else { 0 };
            is_selected
        });
        candidates
    }

    /// Returns the `candidates` that would each have an effect in one child of `parent_hash`, at most
    /// [`MAX_BLOCK_OPERATION_COUNT`] with [`MAX_OPERATION_KEY_COUNT`] keys, the most urgent first. An unknown parent yields none.
    pub fn filter_operations(
        &self,
        parent_hash: &Hash,
        candidates: impl IntoIterator<Item = Operation>,
    ) -> Vec<Operation> {
        let Some(parent) = self.find_state(parent_hash) else { return Vec::new() };
        let (mut staking, time_ms) = (parent.staking.clone(), parent.get_time_ms());
        let mut candidates: Vec<_> = candidates.into_iter().collect();
        candidates.sort_by_cached_key(|operation| staking.get_operation_priority(operation));
        let mut total_key_count = 0;
        let effective = candidates.into_iter().filter(|operation| {
            let key_count = operation.iterate_vote_keys().count();
            let is_selected = total_key_count + key_count <= MAX_OPERATION_KEY_COUNT
                && staking.apply_operation(operation, time_ms).is_ok();
            total_key_count += if is_selected { key_count } else { 0 };
            is_selected
        });
        effective.take(MAX_BLOCK_OPERATION_COUNT).collect()
    }

    /// Returns the state that the finalized header commits to, or `None` if only the genesis block is final.
    ///
    /// It copies no account and no ID. Another thread can write the snapshot while the ledger continues.
    pub fn take_snapshot(&self) -> Option<Snapshot> {
        Some(Snapshot::new(Arc::clone(self.finalized.provable.as_ref()?), &self.finalized.executed_ids.read()))
    }

    /// Returns a view of the finalized state that other threads can read.
    pub fn get_finalized_state(&self) -> FinalizedState {
        self.finalized.clone()
    }

    /// See [`FinalizedState::get_header`].
    pub fn get_finalized_header(&self) -> &Header {
        self.finalized.get_header()
    }

    /// See [`FinalizedState::get_account`].
    pub fn get_account(&self, address: &Address) -> Option<AccountRecord> {
        self.finalized.get_account(address)
    }

    /// See [`FinalizedState::prove_account`].
    pub fn prove_account(&self, address: &Address) -> Option<(Header, StatePath)> {
        self.finalized.prove_account(address)
    }

    /// See [`FinalizedState::get_staking_view`].
    pub fn get_staking_view(&self) -> Arc<StakingView> {
        self.finalized.get_staking_view()
    }

    /// See [`FinalizedState::check_operation`].
    ///
    /// # Errors
    /// Returns the reason why `operation` would have no effect.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), OperationRejection> {
        self.finalized.check_operation(operation)
    }
}
