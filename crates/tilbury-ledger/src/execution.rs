//! Execution of one block: operations, then transactions, then the staking steps that end a block.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Action, Address, Amount, Attestation, Batch, BatchEntry, BlockId, Hash, Header, Operation, PROTOCOL_VERSION_2,
    Receipt, ReceiptDetail, ResultCode, STAKING_ASSET, TransactionBody, Transfer, ValidatorSet, is_single_use_salt,
};

use crate::account::Account;
use crate::account_cache::{AccountCache, AccountIndex};
use crate::error::check_condition;
use crate::governance::{FeeTerms, Governance};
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
    /// Maximum number of signatures in the batches of a child.
    pub child_block_limit: u32,
    /// The operations of the body that had an effect, in order.
    pub applied_operations: Vec<Operation>,
}

/// What a block changes in its parent's state.
pub(crate) struct BlockChanges {
    pub(crate) accounts: Vec<Located<Account>>,
    pub(crate) executed_ids: ReplaySet,
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: Staking,
    pub(crate) governance: Governance,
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
        replay_sets,
        is_version_2: header.protocol_version >= PROTOCOL_VERSION_2,
        time_ms: parent.chain.parameters.get_slot_start_ms(header.slot),
        accounts: AccountCache::new(&parent.accounts, 2 * entries.len()),
        executed_ids: ReplaySetBuilder::with_capacity(entries.len()),
        fee_pools: parent.fee_pools.clone(),
        staking: parent.staking.clone(),
        governance: parent.governance.clone(),
        action_counts: BTreeMap::new(),
    };
    executor.staking.is_version_2 = executor.is_version_2;
    let proposer_key = parent.staking.validator_set.get_seats()[usize::from(header.proposer.0)].vote_key;
    executor.governance.record_signal(proposer_key, header.extension_hash != Hash::ZERO);
    let applied_operations = operations.iter().filter(|operation| executor.apply_operation(operation));
    let applied_operations = applied_operations.cloned().collect();
    let receipts = executor.execute_transactions(&entries);
    let receipt_tree = build_receipt_tree(&receipts);
    header.receipts_root = receipt_tree.compute_root();

    let Executor { mut accounts, executed_ids, mut fee_pools, mut staking, mut governance, .. } = executor;
    staking.finish_block(&header, attestations, &mut fee_pools, &mut accounts, &mut governance);
    let executed = ExecutedBlock {
        id: header.compute_id(),
        header,
        receipts,
        receipt_tree,
        validator_set: Arc::clone(&parent.staking.validator_set),
        elected_set: Arc::clone(&parent.staking.elected_set),
        child_validator_set: Arc::clone(&staking.validator_set),
        child_elected_set: Arc::clone(&staking.elected_set),
        child_block_limit: governance.state.block_limit,
        applied_operations,
    };
    (
        executed,
        BlockChanges {
            accounts: accounts.into_changes(),
            executed_ids: executed_ids.build_set(),
            fee_pools,
            staking,
            governance,
        },
    )
}

fn build_receipt_tree(receipts: &[Receipt]) -> MerkleTree {
    let leaves = map_chunks(receipts, 1, |receipts| receipts[0].compute_leaf());
    MerkleTree::with_level_builder(leaves, |level| map_chunks(level, 2, MerkleTree::combine_pair))
}

/// What execution needs to know about a transaction, as far as that does not depend on the rest of the block.
struct PreparedEntry {
    /// `None` if the transaction is outside its validity window, an ancestor executed it, or it names a small-order key.
    replay_key: Option<ReplayKey>,
    /// The sender and the recipient, with their table hashes. The recipient of any other action is its sender.
    parties: [(Address, u64); 2],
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
            Action::Governance(request) => ReceiptDetail::Governance(request.clone()),
        };
        let code = result.err().unwrap_or(ResultCode::SUCCESS);
        Receipt { id: *entry.get_id(), sender: body.sender, outgoing_sequence, fee, code, detail }
    }
}

struct Executor<'a> {
    replay_sets: &'a [&'a ReplaySet],
    is_version_2: bool,
    time_ms: u64,
    accounts: AccountCache<'a>,
    executed_ids: ReplaySetBuilder,
    fee_pools: Vec<Amount>,
    staking: Staking,
    governance: Governance,
    action_counts: BTreeMap<Address, usize>,
}

impl Executor<'_> {
    /// Returns whether `operation` had an effect.
    fn apply_operation(&mut self, operation: &Operation) -> bool {
        let Ok(slashed_amount) = self.staking.apply_operation(operation, self.time_ms) else { return false };
        let issuer = self.governance.state.assets[usize::from(STAKING_ASSET.0)].issuer;
        self.accounts.credit(issuer, STAKING_ASSET, slashed_amount);
        true
    }

    fn execute_transactions(&mut self, entries: &[&BatchEntry]) -> Vec<Receipt> {
        let prepared = map_chunks(entries, 1, |entries| self.prepare_entry(entries[0]));
        let indices = self.accounts.load_accounts(prepared.iter().flat_map(|entry| entry.parties));
        let mut outcomes = Vec::with_capacity(entries.len());
        for ((entry, prepared), parties) in entries.iter().zip(&prepared).zip(indices.as_chunks().0) {
            if let Some(key) = prepared.replay_key.filter(|key| !self.executed_ids.contains(key))
                && let Some(outcome) = self.execute_transaction(entry, *parties)
            {
                self.executed_ids.insert(key);
                outcomes.push(outcome);
            }
        }
        map_chunks(&outcomes, 1, |outcomes| outcomes[0].to_receipt())
    }

    fn prepare_entry(&self, entry: &BatchEntry) -> PreparedEntry {
        let body = &entry.get_transaction().body;
        let recipient = if let Action::Transfer(transfer) = &body.action { transfer.recipient } else { body.sender };
        let key = ReplayKey::from_entry(entry);
        let is_executable = body.check_window(self.time_ms).is_ok()
            && (!self.is_version_2 || body.check_keys().is_ok())
            && !self.is_in_ancestor(&key);
        PreparedEntry {
            replay_key: is_executable.then_some(key),
            parties: [body.sender, recipient].map(|address| (address, self.accounts.hash_address(&address))),
        }
    }

    fn is_in_ancestor(&self, key: &ReplayKey) -> bool {
        self.replay_sets.iter().any(|set| set.contains(key))
    }

    /// Returns the outcome of `entry`, or `None` if it is skipped.
    fn execute_transaction<'a>(
        &mut self,
        entry: &'a BatchEntry,
        parties @ [sender, _]: [AccountIndex; 2],
    ) -> Option<Outcome<'a>> {
        let transaction = entry.get_transaction();
        self.governance.check_controls(transaction).ok()?;
        let (terms, is_new_account) = (FeeTerms::from_body(&transaction.body), self.accounts.is_new_account(sender));
        let mut fee = self.governance.compute_fee(terms, self.accounts.get_account(sender), is_new_account).ok()?;
        let account = self.accounts.modify_account(sender);
        account.debit(terms.asset, fee).expect("compute_fee has checked the balance");
        let outgoing_sequence = account.increment_outgoing_sequence();
        let result = self.check_salt(&transaction.body).and_then(|salt_key| {
            let incoming_sequence = self.execute_action(&transaction.body.action, parties, &mut fee, terms.max_fee)?;
            salt_key.into_iter().for_each(|key| self.executed_ids.insert(key));
            Ok(incoming_sequence)
        });
        self.fee_pools[usize::from(terms.asset.0)].0 += fee.0;
        Some(Outcome { entry, outgoing_sequence, fee, result })
    }

    /// Returns the key that marks the salt of `body` as used if it is single-use, unless it is used already.
    fn check_salt(&self, body: &TransactionBody) -> Result<Option<ReplayKey>, ResultCode> {
        if !self.is_version_2 || !is_single_use_salt(body.salt) || matches!(body.action, Action::Staking(_)) {
            return Ok(None);
        }
        let new_key = ReplayKey::from_salt(&body.sender, body.salt, self.time_ms);
        let is_used = |key: ReplayKey| self.executed_ids.contains(&key) || self.is_in_ancestor(&key);
        check_condition(!new_key.iterate_salt_buckets(self.time_ms).any(is_used), ResultCode::SALT_USED)?;
        Ok(Some(new_key))
    }

    /// Returns the incoming sequence number. A transfer that creates an account adds its price to `fee`.
    fn execute_action(
        &mut self,
        action: &Action,
        [sender, recipient]: [AccountIndex; 2],
        fee: &mut Amount,
        max_fee: Amount,
    ) -> Result<u64, ResultCode> {
        let is_new_account = self.accounts.is_new_account(recipient);
        let (sender, governance) = (self.accounts.modify_account(sender), &mut self.governance);
        match *action {
            Action::Transfer(Transfer { recipient: address, asset, amount, lane, .. }) => {
                check_condition(amount.0 > 0, ResultCode::ZERO_AMOUNT)?;
                check_condition(!governance.is_frozen(&address, asset), ResultCode::RECIPIENT_FROZEN)?;
                let price = if is_new_account { governance.get_account_price(asset) } else { Amount(0) };
                check_condition(fee.0.saturating_add(price.0) <= max_fee.0, ResultCode::FEE_ABOVE_MAXIMUM)?;
                let debited = amount.checked_add(price).and_then(|total| sender.debit(asset, total));
                debited.ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
                fee.0 += price.0;
                let recipient = self.accounts.modify_account(recipient);
                recipient.credit(asset, amount);
                Ok(recipient.increment_incoming_sequence(lane))
            }
            Action::Staking(ref action) => {
                let (time_ms, action_counts) = (self.time_ms, &mut self.action_counts);
                self.staking
                    .execute_action(action, ActionContext { sender, governance, time_ms, action_counts })
                    .map(|()| 0)
            }
            Action::Governance(ref request) => {
                governance.execute_action(&request.action, sender, &self.staking)?;
                self.fee_pools.resize(governance.state.assets.len(), Amount(0));
                Ok(0)
            }
        }
    }
}
