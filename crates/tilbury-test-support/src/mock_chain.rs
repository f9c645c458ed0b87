//! A chain with a minimal ledger, whose blocks follow the real or virtual clock and whose proofs are validly signed.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tilbury_api::ReceiptStream;
use tilbury_client::get_unix_time_ms;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpStep, LightClient};
use tilbury_types::fixtures::{FEE, INITIAL_BALANCE, derive_account_key};
use tilbury_types::{
    AccountProof, AccountRecord, Action, Address, Amount, AssetId, ChainParameters, Compound, FinalityProof, Genesis,
    GovernanceProof, GovernanceState, Hash, HeaderProof, Height, HoldingKey, HoldingPath, HoldingProof, HoldingValue,
    Instruction, KeyedReceiptId, Lane, Leg, PROTOCOL_VERSION_4, PaymentProof, Receipt, ReceiptDetail, Reference,
    ResultCode, ShortBytes, Term, Transaction, TransactionId, Transfer, hash_holding_record, hash_holdings_summary,
};

use crate::network::is_time_virtual;

const SLOT_DURATION_MS: u64 = 25;
const EPOCH_LENGTH: u64 = 20;
/// Number of terms that are an hour old when a chain is created.
pub const INITIAL_TERM_COUNT: u64 = 10;
/// Number of handoffs in a full catch-up page.
pub const PAGE_STEP_COUNT: usize = 3;

/// Returns the address of account `index`.
pub fn get_address(index: usize) -> Address {
    derive_account_key(index).get_address()
}

/// Returns a transfer of `amount` base units to lane 0 of account 1.
pub fn build_transfer(amount: u64, invoice: &str) -> Transfer {
    let reference = Reference::Invoice(ShortBytes::new(invoice.as_bytes()).unwrap());
    Transfer { recipient: get_address(1), lane: Lane(0), asset: AssetId(0), amount: Amount(amount), reference }
}

#[derive(Clone)]
pub struct ChainState {
    pub blocks: TestChain,
    accounts: BTreeMap<Address, AccountRecord>,
    executed_ids: HashSet<TransactionId>,
    /// Every receipt with its height and index.
    pub receipts: Vec<(Height, u32, Receipt)>,
    pub queued_transactions: Vec<Transaction>,
    /// Receipts for the next block that no transaction causes.
    queued_receipts: Vec<Receipt>,
    /// The only record of the holdings table after the next block.
    queued_holding: Option<(HoldingKey, HoldingValue)>,
    /// That record under the `state_root` of each height from the key onwards.
    holding_versions: BTreeMap<Height, Option<(HoldingKey, HoldingValue)>>,
    /// Number of final blocks that the reader of this state has not received.
    pub(crate) lag_block_count: u64,
}

/// A shared chain in which only account 0 has funds.
#[derive(Clone)]
pub struct MockChain(Arc<Mutex<ChainState>>);

impl MockChain {
    /// Creates a chain that does not advance by itself.
    pub fn new() -> Self {
        Self::create_chain(false)
    }

    /// As [`Self::new`], with protocol version 4. Its idempotency keys never expire.
    pub fn with_idempotency_keys() -> Self {
        Self::create_chain(true)
    }

    fn create_chain(has_keys: bool) -> Self {
        let defaults = ChainParameters::new(get_unix_time_ms() - 3_600_000, 4);
        let parameters = ChainParameters {
            slot_duration_ms: SLOT_DURATION_MS,
            epoch_length: EPOCH_LENGTH,
            switch_delay: 2,
            ..defaults
        };
        let mut blocks = TestChain::new(parameters, Churn::Replace);
        if has_keys {
            let Genesis { authority, assets, .. } = blocks.get_genesis().clone();
            blocks = blocks.with_governance(GovernanceState {
                protocol_version: PROTOCOL_VERSION_4,
                schedule: None,
                authority,
                block_limit: u32::MAX,
                account_prices: vec![Amount(0); assets.len()],
                assets,
            });
        }
        let record = AccountRecord { balances: vec![(AssetId(0), INITIAL_BALANCE)], ..Default::default() };
        blocks.set_account(get_address(0), record.clone());
        blocks.extend_to(Height(INITIAL_TERM_COUNT * EPOCH_LENGTH + 5));
        let accounts = BTreeMap::from([(get_address(0), record)]);
        let (executed_ids, receipts, queued_transactions, queued_receipts, holding_versions) = Default::default();
        Self(Arc::new(Mutex::new(ChainState {
            blocks,
            accounts,
            executed_ids,
            receipts,
            queued_transactions,
            queued_receipts,
            queued_holding: None,
            holding_versions,
            lag_block_count: 0,
        })))
    }

    /// Creates a chain that appends a block in every slot.
    pub fn start() -> Self {
        Self::new().start_blocks()
    }

    /// Makes the chain current, and appends a block in every slot until it is dropped.
    pub fn start_blocks(self) -> Self {
        self.append_blocks(2);
        let weak_state = Arc::downgrade(&self.0);
        let append_block = move || weak_state.upgrade().map(|state| state.lock().append_block()).is_some();
        let slot_duration = Duration::from_millis(SLOT_DURATION_MS);
        if is_time_virtual() {
            tokio::spawn(async move {
                while append_block() {
                    tokio::time::sleep(slot_duration).await;
                }
            });
        } else {
            std::thread::spawn(move || {
                while append_block() {
                    std::thread::sleep(slot_duration);
                }
            });
        }
        self
    }

    /// Returns an independent copy that does not advance by itself.
    pub fn create_fork(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock().clone())))
    }

    pub fn lock(&self) -> MutexGuard<'_, ChainState> {
        self.0.lock()
    }

    pub fn create_client(&self) -> LightClient {
        self.lock().blocks.create_client()
    }

    pub fn append_blocks(&self, block_count: usize) {
        (0..block_count).for_each(|_| self.lock().append_block());
    }

    /// Signs `transfer` for account 0.
    pub fn sign_transfer(&self, transfer: Transfer, validity_ms: u64) -> Transaction {
        let (chain_id, valid_until_ms) = (*self.create_client().get_chain_id(), get_unix_time_ms() + validity_ms);
        Transaction::sign(&chain_id, &derive_account_key(0), rand::random(), valid_until_ms, Action::Transfer(transfer))
    }

    /// Executes `transfers` from account 0 in one block, and finalizes that block and its child.
    pub fn execute_transfers(&self, transfers: impl IntoIterator<Item = Transfer>) {
        let transactions: Vec<_> = transfers.into_iter().map(|transfer| self.sign_transfer(transfer, 60_000)).collect();
        self.lock().queued_transactions.extend(transactions);
        self.append_blocks(3);
    }

    /// Finalizes a block that has `receipt`, and after which `holding` is the only record of the holdings table.
    pub fn execute_holding_change(&self, receipt: Option<Receipt>, holding: Option<(HoldingKey, HoldingValue)>) {
        let mut state = self.lock();
        state.queued_receipts.extend(receipt);
        state.queued_holding = holding;
        (0..2).for_each(|_| state.append_block());
    }

    /// Returns the amount of every successful transfer, in ascending order.
    pub fn list_paid_amounts(&self) -> Vec<u64> {
        let state = self.lock();
        let payments = state.receipts.iter().filter_map(|(_, _, receipt)| receipt.get_payment());
        let mut amounts: Vec<_> = payments.map(|(transfer, _)| transfer.amount.0).collect();
        amounts.sort_unstable();
        amounts
    }
}

impl ChainState {
    fn get_parameters(&self) -> ChainParameters {
        self.blocks.get_genesis().parameters
    }

    fn append_block(&mut self) {
        let parameters = self.get_parameters();
        let slot = parameters.get_slot(get_unix_time_ms()).max(self.blocks.get_head().slot.next());
        let transactions = std::mem::take(&mut self.queued_transactions).into_iter();
        let mut receipts: Vec<_> = transactions
            .filter(|transaction| transaction.body.check_window(parameters.get_slot_start_ms(slot)).is_ok())
            .flat_map(|transaction| self.execute_transaction(transaction))
            .collect();
        receipts.append(&mut self.queued_receipts);
        let height = self.blocks.append_edited_block(receipts.clone(), |header| header.slot = slot);
        if self.holding_versions.values().next_back() != Some(&self.queued_holding) {
            let root = self.queued_holding.as_ref().map_or(Hash::ZERO, |(key, value)| hash_holding_record(key, value));
            self.blocks.set_summary_hash(hash_holdings_summary(&Hash::ZERO, &root));
            self.holding_versions.insert(height.next(), self.queued_holding.clone());
        }
        if !receipts.is_empty() {
            self.accounts.iter().for_each(|(address, record)| self.blocks.set_account(*address, record.clone()));
        }
        self.receipts.extend((0..).zip(receipts).map(|(index, receipt)| (height, index, receipt)));
    }

    /// Skips an instruction whose key is used, or a transaction without one whose ID is.
    fn execute_transaction(&mut self, Transaction { body, .. }: Transaction) -> Vec<Receipt> {
        let chain_id = self.blocks.get_genesis().compute_chain_id();
        let id = body.compute_id(&chain_id);
        let compound = Leg::try_from(body.action).map_or_else(|it| *it, |leg| Compound::new(None, vec![leg]));
        compound.instructions.into_iter().flat_map(|it| self.execute_instruction(id, body.sender, it)).collect()
    }

    fn execute_instruction(&mut self, id: TransactionId, sender: Address, instruction: Instruction) -> Vec<Receipt> {
        let chain_id = self.blocks.get_genesis().compute_chain_id();
        let Instruction { key, legs, .. } = instruction;
        if !self.executed_ids.insert(key.map_or(id, |key| TransactionId(key.id.compute_digest(&sender).0))) {
            return Vec::new();
        }
        let first_id = key.map_or(id, |key| {
            let prefix = key.id.compute_receipt_prefix(&chain_id, &sender);
            KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count: legs.len() as u16, leg_index: 0 }.to_id()
        });
        let execute_leg = |(index, leg): (usize, &Leg)| {
            self.execute_transfer(first_id.to_receipt_id(index), sender, leg.get_transfer()?.clone())
        };
        legs.iter().enumerate().filter_map(execute_leg).collect()
    }

    fn execute_transfer(&mut self, id: TransactionId, address: Address, transfer: Transfer) -> Option<Receipt> {
        let sender = self.accounts.get_mut(&address)?;
        let balance = sender.balances[0].1.checked_sub(FEE)?;
        let remainder = balance.checked_sub(transfer.amount);
        sender.balances[0].1 = remainder.unwrap_or(balance);
        sender.outgoing_sequence += 1;
        let outgoing_sequence = sender.outgoing_sequence;
        let (mut code, mut incoming_sequence) = (ResultCode::INSUFFICIENT_FUNDS, 0);
        if remainder.is_some() {
            let recipient = self.accounts.entry(transfer.recipient).or_default();
            (code, incoming_sequence) = (ResultCode::SUCCESS, recipient.get_incoming_sequence(transfer.lane) + 1);
            recipient.incoming_sequences = vec![(transfer.lane, incoming_sequence)];
        }
        let detail = ReceiptDetail::Transfer { transfer, incoming_sequence };
        Some(Receipt { id, sender: address, outgoing_sequence, fee: FEE, code, detail })
    }

    pub fn get_finalized_height(&self) -> Height {
        Height(self.blocks.get_head().height.0 - 1 - self.lag_block_count)
    }

    pub fn get_finalized_term(&self) -> Term {
        self.get_parameters().get_term(self.get_finalized_height())
    }

    pub fn get_finalized_time_ms(&self) -> u64 {
        self.get_parameters().get_slot_start_ms(self.blocks.get_header(self.get_finalized_height()).slot)
    }

    /// Proves the block at `height` through the latest finalized block.
    pub fn prove_block(&self, height: Height) -> FinalityProof {
        match self.get_finalized_height() {
            finalized_height if finalized_height == height => self.blocks.prove_finality(height),
            finalized_height => self.blocks.prove_through(self.get_finalized_term(), height, finalized_height),
        }
    }

    pub fn prove_account(&self, address: Address) -> AccountProof {
        self.blocks.prove_account(HeaderProof::Finality(self.prove_block(self.get_finalized_height())), address)
    }

    /// Proves the governance state, if the chain has one.
    pub fn prove_governance(&self) -> Option<GovernanceProof> {
        self.blocks.prove_governance(HeaderProof::Finality(self.prove_block(self.get_finalized_height())))
    }

    /// Proves the only record of the holdings table, and the absence of all others.
    pub fn prove_holding(&self) -> Option<HoldingProof> {
        let leaf = self.holding_versions.range(..=self.get_finalized_height()).next_back()?.1.clone();
        let path = HoldingPath { leaf, siblings: Vec::new(), inner_hash: Hash::ZERO };
        Some(HoldingProof { governance: self.prove_governance()?, path })
    }

    /// Proves the final receipts of `stream` from `first_sequence` on that share a block.
    pub fn prove_receipts(&self, stream: ReceiptStream, first_sequence: u64) -> Option<PaymentProof> {
        let mut entries = self.receipts.iter().filter(|(height, _, receipt)| {
            *height <= self.get_finalized_height() && stream.get_sequence(receipt) >= Some(first_sequence)
        });
        let (height, first_index, _) = entries.next()?;
        let other_indices = entries.take_while(|entry| entry.0 == *height).map(|entry| entry.1);
        let indices = [*first_index].into_iter().chain(other_indices).take(tilbury_api::MAX_MESSAGE_RECEIPT_COUNT);
        Some(self.blocks.prove_payment(HeaderProof::Finality(self.prove_block(*height)), &indices.collect::<Vec<_>>()))
    }

    pub fn build_page(&self, known_term: Term) -> CatchUpPage {
        let missing_terms = known_term.0 + 1..=self.get_finalized_term().0;
        let is_last = missing_terms.clone().count() <= PAGE_STEP_COUNT;
        let steps =
            missing_terms.take(PAGE_STEP_COUNT).map(|term| CatchUpStep::Handoff(self.blocks.prove_handoff(Term(term))));
        CatchUpPage { steps: steps.collect(), head: is_last.then(|| self.prove_block(self.get_finalized_height())) }
    }
}
