//! Execution of one block: operations, then transactions, then the staking steps that end a block.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Action, Address, Amount, AssetId, Attestation, Batch, BatchEntry, BlockId, Header, Lane, Operation,
    PROTOCOL_VERSION_2, Receipt, ReceiptDetail, ResultCode, STAKING_ASSET, StakingAction, Transfer, ValidatorSet,
    is_single_use_salt,
};

use crate::account::Account;
use crate::account_cache::{AccountCache, AccountIndex};
use crate::parallel::map_chunks;
use crate::replay::{ReplayKey, ReplaySet, ReplaySetBuilder};
use crate::staking::{ActionContext, Staking};
use crate::state::State;
use crate::tree::Located;

/// The results of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedBlock {
    /// The block's height and hash.
    pub id: BlockId,
    /// Its header.
    pub header: Header,
    /// One receipt per executed transaction, in execution order. Skipped transactions have none.
    pub receipts: Vec<Receipt>,
    /// The tree of `receipts`, whose root is the header's `receipts_root`.
    pub receipt_tree: MerkleTree,
    /// The set that the header's `validator_set_hash` names.
    pub validator_set: Arc<ValidatorSet>,
    /// The set that the header's `elected_set_hash` names.
    pub elected_set: Arc<ValidatorSet>,
    /// The set that a child's `validator_set_hash` names.
    pub child_validator_set: Arc<ValidatorSet>,
    /// The set that a child's `elected_set_hash` names.
    pub child_elected_set: Arc<ValidatorSet>,
    /// The operations of the body that had an effect, in order.
    pub applied_operations: Vec<Operation>,
}

/// What a block changes in its parent's state.
pub(crate) struct BlockChanges {
    pub(crate) accounts: Vec<Located<Account>>,
    pub(crate) executed_ids: ReplaySet,
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: Staking,
}

/// Executes a child of `parent`, and completes its `header` with the receipts root.
///
/// `replay_sets` together hold the unexpired transactions of all ancestors.
pub(crate) fn execute_block(
    parent: &State,
    replay_sets: &[&ReplaySet],
    mut header: Header,
    attestations: &[Attestation],
    operations: &[Operation],
    batches: &[Arc<Batch>],
) -> (ExecutedBlock, BlockChanges) {
    let entries: Vec<&BatchEntry> = batches.iter().flat_map(|batch| batch.get_entries()).collect();
    let mut executor = Executor {
        parent,
        replay_sets,
        is_version_2: header.protocol_version >= PROTOCOL_VERSION_2,
        time_ms: parent.chain.parameters.get_slot_start_ms(header.slot),
        accounts: AccountCache::new(&parent.accounts, 2 * entries.len()),
        executed_ids: ReplaySetBuilder::with_capacity(entries.len()),
        fee_pools: parent.fee_pools.clone(),
        staking: parent.staking.clone(),
        action_counts: BTreeMap::new(),
    };
    executor.staking.is_version_2 = executor.is_version_2;
    let applied_operations = operations.iter().filter(|operation| executor.apply_operation(operation));
    let applied_operations = applied_operations.cloned().collect();
    let receipts = executor.execute_transactions(&entries);
    let receipt_tree = build_receipt_tree(&receipts);
    header.receipts_root = receipt_tree.compute_root();

    let Executor { mut accounts, executed_ids, mut fee_pools, mut staking, .. } = executor;
    staking.finish_block(&header, attestations, &mut fee_pools, &mut accounts);
    let executed = ExecutedBlock {
        id: header.compute_id(),
        header,
        receipts,
        receipt_tree,
        validator_set: Arc::clone(&parent.staking.validator_set),
        elected_set: Arc::clone(&parent.staking.elected_set),
        child_validator_set: Arc::clone(&staking.validator_set),
        child_elected_set: Arc::clone(&staking.elected_set),
        applied_operations,
    };
    (
        executed,
        BlockChanges { accounts: accounts.into_changes(), executed_ids: executed_ids.build_set(), fee_pools, staking },
    )
}

fn build_receipt_tree(receipts: &[Receipt]) -> MerkleTree {
    let leaves = map_chunks(receipts, 1, |receipts| receipts[0].compute_leaf());
    MerkleTree::with_level_builder(leaves, |level| map_chunks(level, 2, MerkleTree::combine_pair))
}

/// What execution needs to know about a transaction, as far as that does not depend on the rest of the block.
struct PreparedEntry<'a> {
    /// `None` if the transaction is outside its validity window, an ancestor executed it, or it names a small-order key.
    replay_key: Option<ReplayKey>,
    /// The sender and the recipient, with their table hashes. The recipient of a staking action is its sender.
    parties: [(Address, u64); 2],
    fee_asset: AssetId,
    action: PreparedAction<'a>,
}

/// A transfer's values are copied, so that the sequential part of execution does not wait for the batches' memory.
#[derive(Clone, Copy)]
enum PreparedAction<'a> {
    Transfer { asset: AssetId, amount: Amount, lane: Lane, has_single_use_salt: bool },
    Staking(&'a StakingAction),
}

/// The part of a receipt that depends on earlier transactions.
struct Outcome<'a> {
    entry: &'a BatchEntry,
    outgoing_sequence: u64,
    fee: Amount,
    /// The incoming sequence number, which is zero for a staking action.
    result: Result<u64, ResultCode>,
}

impl Outcome<'_> {
    fn to_receipt(&self) -> Receipt {
        let Self { entry, outgoing_sequence, fee, result } = *self;
        let body = &entry.get_transaction().body;
        let detail = match &body.action {
            Action::Transfer(transfer) => {
                ReceiptDetail::Transfer { transfer: transfer.clone(), incoming_sequence: result.unwrap_or(0) }
            }
            Action::Staking(_) => ReceiptDetail::Staking,
        };
        let code = result.err().unwrap_or(ResultCode::SUCCESS);
        Receipt { id: *entry.get_id(), sender: body.sender, outgoing_sequence, fee, code, detail }
    }
}

struct Executor<'a> {
    parent: &'a State,
    replay_sets: &'a [&'a ReplaySet],
    is_version_2: bool,
    time_ms: u64,
    accounts: AccountCache<'a>,
    executed_ids: ReplaySetBuilder,
    fee_pools: Vec<Amount>,
    staking: Staking,
    action_counts: BTreeMap<Address, usize>,
}

impl Executor<'_> {
    /// Returns whether `operation` had an effect.
    fn apply_operation(&mut self, operation: &Operation) -> bool {
        let Ok(slashed_amount) = self.staking.apply_operation(operation, self.time_ms) else { return false };
        let issuer = self.parent.chain.assets[usize::from(STAKING_ASSET.0)].issuer;
        self.accounts.credit(issuer, STAKING_ASSET, slashed_amount);
        true
    }

    fn execute_transactions(&mut self, entries: &[&BatchEntry]) -> Vec<Receipt> {
        let prepared = map_chunks(entries, 1, |entries| self.prepare_entry(entries[0]));
        let indices = self.accounts.load_accounts(prepared.iter().flat_map(|entry| entry.parties));
        let mut outcomes = Vec::with_capacity(entries.len());
        for ((entry, prepared), parties) in entries.iter().zip(&prepared).zip(indices.as_chunks().0) {
            if let Some(key) = prepared.replay_key.filter(|key| !self.executed_ids.contains(key))
                && let Some(outcome) = self.execute_transaction(entry, prepared, *parties)
            {
                self.executed_ids.insert(key);
                outcomes.push(outcome);
            }
        }
        map_chunks(&outcomes, 1, |outcomes| outcomes[0].to_receipt())
    }

    fn prepare_entry<'a>(&self, entry: &'a BatchEntry) -> PreparedEntry<'a> {
        let body = &entry.get_transaction().body;
        let (recipient, action) = match &body.action {
            &Action::Transfer(Transfer { recipient, asset, amount, lane, .. }) => {
                let has_single_use_salt = self.is_version_2 && is_single_use_salt(body.salt);
                (recipient, PreparedAction::Transfer { asset, amount, lane, has_single_use_salt })
            }
            Action::Staking(action) => (body.sender, PreparedAction::Staking(action)),
        };
        let key = ReplayKey::new(entry.get_id(), body.valid_until_ms);
        let is_executable = body.check_window(self.time_ms).is_ok()
            && (!self.is_version_2 || body.check_keys().is_ok())
            && !self.is_in_ancestor(&key);
        PreparedEntry {
            replay_key: is_executable.then_some(key),
            parties: [body.sender, recipient].map(|address| (address, self.accounts.hash_address(&address))),
            fee_asset: body.action.get_fee_asset(),
            action,
        }
    }

    fn is_in_ancestor(&self, key: &ReplayKey) -> bool {
        self.replay_sets.iter().any(|set| set.contains(key))
    }

    /// Returns the outcome of `entry`, or `None` if its sender cannot pay the fee.
    fn execute_transaction<'a>(
        &mut self,
        entry: &'a BatchEntry,
        prepared: &PreparedEntry<'_>,
        parties @ [sender, _]: [AccountIndex; 2],
    ) -> Option<Outcome<'a>> {
        let fee = self.charge_fee(sender, prepared.fee_asset)?;
        let outgoing_sequence = self.accounts.modify_account(sender).increment_outgoing_sequence();
        let result = match prepared.action {
            PreparedAction::Transfer { asset, amount, lane, has_single_use_salt: false } => {
                self.execute_transfer(parties, asset, amount, lane)
            }
            PreparedAction::Transfer { asset, amount, lane, has_single_use_salt: true } => {
                self.check_salt(entry).and_then(|salt_key| {
                    let incoming_sequence = self.execute_transfer(parties, asset, amount, lane)?;
                    self.executed_ids.insert(salt_key);
                    Ok(incoming_sequence)
                })
            }
            PreparedAction::Staking(action) => {
                let (sender, action_counts) = (self.accounts.modify_account(sender), &mut self.action_counts);
                let context = ActionContext { sender, time_ms: self.time_ms, action_counts };
                self.staking.execute_action(action, context).map(|()| 0)
            }
        };
        Some(Outcome { entry, outgoing_sequence, fee, result })
    }

    /// Returns the key that marks the single-use salt of `entry` as used, unless it is used already.
    fn check_salt(&self, entry: &BatchEntry) -> Result<ReplayKey, ResultCode> {
        let body = &entry.get_transaction().body;
        let new_key = ReplayKey::from_salt(&body.sender, body.salt, self.time_ms);
        let is_used = |key: ReplayKey| self.executed_ids.contains(&key) || self.is_in_ancestor(&key);
        if new_key.iterate_salt_buckets(self.time_ms).any(is_used) { Err(ResultCode::SALT_USED) } else { Ok(new_key) }
    }

    /// Moves the fee of `asset` from `sender` to the fee pool, or returns `None` and changes nothing.
    fn charge_fee(&mut self, sender: AccountIndex, asset: AssetId) -> Option<Amount> {
        let fee = self.parent.chain.assets.get(usize::from(asset.0))?.fee;
        if self.accounts.get_account(sender).get_balance(asset) < fee {
            return None;
        }
        self.accounts.modify_account(sender).debit(asset, fee)?;
        self.fee_pools[usize::from(asset.0)].0 += fee.0;
        Some(fee)
    }

    /// Returns the incoming sequence number of the transfer.
    fn execute_transfer(
        &mut self,
        [sender, recipient]: [AccountIndex; 2],
        asset: AssetId,
        amount: Amount,
        lane: Lane,
    ) -> Result<u64, ResultCode> {
        if amount.0 == 0 {
            return Err(ResultCode::ZERO_AMOUNT);
        }
        self.accounts.modify_account(sender).debit(asset, amount).ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
        let recipient = self.accounts.modify_account(recipient);
        recipient.credit(asset, amount);
        Ok(recipient.increment_incoming_sequence(lane))
    }
}
