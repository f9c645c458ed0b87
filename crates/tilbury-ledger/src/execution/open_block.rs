//! A block whose execution has begun and can continue with further batches.
//!
//! The result of a block does not depend on how its batches are split into parts: the steps before the first transaction
//! read only the fields that [`OpenBlock::is_prefix_of`] compares, and the steps that read the attestations come last.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use tilbury_types::{Batch, Block, Hash, Header, Operation, STAKING_ASSET};

use super::preparation::{RunPreparer, split_into_runs};
use super::receipt_tree::ReceiptTreeBuilder;
use super::transactions::Executor;
use super::{CheckedBlock, ExecutedBlock};
use crate::Receipts;
use crate::pipeline::run_pipeline;
use crate::receipts::ReceiptRun;
use crate::state::accounts::WorkingSet;
use crate::state::{State, StateCache};

/// A part reserves memory for the tree and the hash tables of this many parts of its own size. So they are copied to larger
/// allocations before the slot, and seldom by the last part, for which a vote waits.
const RESERVED_PART_COUNT: usize = 3;

/// A block of which the operations and the first batches are executed.
///
/// Its replay keys and key entries are in lists that it shares with its parent, so it must be finished or dropped before
/// a sibling executes. No index refers to them yet. Its accounts are copies, which are valid until the account store commits or reverts a block.
pub(crate) struct OpenBlock {
    /// The header that it was opened with.
    header: Header,
    operations: Vec<Operation>,
    applied_operations: Vec<Operation>,
    executor: Executor,
    receipt_runs: Vec<ReceiptRun>,
    receipt_tree: ReceiptTreeBuilder,
}

impl fmt::Debug for OpenBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.header.fmt(formatter)
    }
}

impl OpenBlock {
    /// Applies the steps of `block` that precede its transactions. `accounts` is a write buffer over the state of `parent`.
    pub(crate) fn new(parent: &State, Block { header, body, .. }: &Block, accounts: WorkingSet) -> Self {
        let time_ms = parent.chain.parameters.get_slot_start_ms(header.slot);
        let mut executor = Executor {
            chain_id: parent.chain.id,
            time_ms,
            accounts,
            replay: parent.replay.start_block(),
            keys: parent.keys.start_block(time_ms),
            fee_pools: parent.fee_pools.clone(),
            staking: parent.staking.clone(),
            governance: parent.governance.clone(),
            action_counts: BTreeMap::new(),
            batches: Vec::new(),
            receipts: ReceiptRun::default(),
        };
        executor.staking.rules = header.get_rules();
        executor.governance.advance_caps(parent.get_time_ms(), time_ms);
        let proposer_key = parent.staking.validator_set.get_seats()[usize::from(header.proposer.0)].vote_key;
        executor.governance.record_signal(proposer_key, header.extension_hash != Hash::ZERO);
        let applied_operations = body.operations.iter().filter(|operation| executor.apply_operation(operation, header));
        let applied_operations = applied_operations.cloned().collect();
        executor.expire_holds();
        Self {
            header: header.clone(),
            operations: body.operations.clone(),
            applied_operations,
            executor,
            receipt_runs: Vec::new(),
            receipt_tree: ReceiptTreeBuilder::default(),
        }
    }

    /// Returns the number of executed batches.
    pub(crate) fn count_batches(&self) -> usize {
        self.executor.batches.len()
    }

    /// Returns whether executing `block` starts with what this block has executed.
    pub(crate) fn is_prefix_of(&self, Block { header, body, .. }: &Block) -> bool {
        let list_fields = |it: &Header| (it.parent_hash, it.slot, it.protocol_version, it.proposer, it.extension_hash);
        let digests = Vec::from_iter(self.executor.batches.iter().map(|batch| batch.get_digest()));
        list_fields(header) == list_fields(&self.header)
            && body.operations == self.operations
            && body.batch_digests.starts_with(&digests)
    }

    /// Executes those of the block's `batches` that are not executed yet. A later part, or [`Self::finish_block`], can
    /// add more.
    pub(crate) fn execute_part(&mut self, parent: &State, batches: &[Arc<Batch>]) {
        self.execute_batches(parent, batches, RESERVED_PART_COUNT);
    }

    /// Executes those of `batches` that are not executed yet, and reserves memory for `part_count` such parts.
    fn execute_batches(&mut self, parent: &State, batches: &[Arc<Batch>], part_count: usize) {
        let first_index = self.count_batches();
        if first_index == batches.len() {
            return;
        }
        let executor = &mut self.executor;
        let weight: usize = batches[first_index..].iter().map(|batch| batch.get_weight()).sum();
        executor.batches.extend_from_slice(&batches[first_index..]);
        self.receipt_tree.expect_leaves(part_count * weight);
        let stored_accounts = executor.accounts.get_stored_accounts().clone();
        let preparer = RunPreparer {
            parent,
            accounts: stored_accounts.lock_shards(),
            account_table: Arc::clone(executor.accounts.get_table()),
            replay_table: Arc::clone(&executor.replay.lookups.table),
            key_table: Arc::clone(&executor.keys.lookups.table),
            batches,
            time_ms: executor.time_ms,
            rules: self.header.get_rules(),
        };
        preparer.reserve_lookups(weight, part_count);
        let execute_run = |mut run| {
            executor.execute_run(&mut run);
            (run, std::mem::take(&mut executor.receipts))
        };
        // It also frees the memory of the run.
        let hash_receipts = |run_index, (_, receipts): (_, ReceiptRun)| {
            self.receipt_tree.add_leaves(self.receipt_runs.len() + run_index, receipts.hash_leaves(batches));
            receipts
        };
        let runs = split_into_runs(batches, first_index);
        let receipt_runs = run_pipeline(runs, weight, |range| preparer.prepare_run(range), execute_run, hash_receipts);
        self.receipt_runs.extend(receipt_runs);
    }

    /// Executes the rest of `checked`, of which this block is a prefix, and computes its header's receipts root.
    ///
    /// The returned state has the accounts of `parent` until the returned buffer is committed.
    pub(crate) fn finish_block(mut self, parent: &State, checked: &CheckedBlock) -> (ExecutedBlock, State, WorkingSet) {
        let CheckedBlock { block: Block { header, attestations, .. }, batches, .. } = checked;
        self.execute_batches(parent, batches, 1);
        let Self { mut executor, applied_operations, mut receipt_runs, receipt_tree, .. } = self;
        executor.governance.holdings.commit_changes();
        executor.governance.commit_costs(executor.time_ms);
        let rewards =
            executor.staking.settle_block(header, attestations, &mut executor.fee_pools, &executor.governance);
        executor.pay_rewards(parent.staking.get_open_term(), rewards, header.get_rules().has_reward_receipts);

        let Executor { accounts, replay, keys, fee_pools, mut staking, mut governance, receipts, time_ms, .. } =
            executor;
        let (replay, keys) = (replay.finish_block(time_ms), keys.finish_block());
        receipt_tree.add_leaves(receipt_runs.len(), receipts.hash_leaves(batches));
        receipt_runs.push(receipts);
        let receipt_tree = receipt_tree.build_tree();
        let header = Header { receipts_root: receipt_tree.compute_root(), ..header.clone() };
        staking.advance_term(&header, &mut governance);
        let executed = ExecutedBlock {
            id: header.compute_id(),
            header: header.clone(),
            receipts: Receipts::new(batches.clone(), receipt_runs),
            receipt_tree,
            validator_set: Arc::clone(&parent.staking.validator_set),
            elected_set: Arc::clone(&parent.staking.elected_set),
            child_validator_set: Arc::clone(&staking.validator_set),
            child_elected_set: Arc::clone(&staking.elected_set),
            child_block_limit: governance.state.block_limit,
            applied_operations,
        };
        let state = State {
            chain: Arc::clone(&parent.chain),
            id: executed.id,
            header,
            history: checked.history.clone(),
            accounts: Arc::clone(&parent.accounts),
            fee_pools,
            staking,
            governance,
            replay,
            keys,
            lag_state: checked.lag_state,
            cache: StateCache::default(),
        };
        (executed, state, accounts)
    }
}

impl Executor {
    /// Returns whether `operation` had an effect.
    fn apply_operation(&mut self, operation: &Operation, header: &Header) -> bool {
        let Ok(slashed_amount) = self.staking.apply_operation(operation, header.height, self.time_ms) else {
            return false;
        };
        let issuer = self.governance.state.assets[usize::from(STAKING_ASSET.0)].issuer;
        self.accounts.credit(issuer, STAKING_ASSET, slashed_amount);
        true
    }
}
