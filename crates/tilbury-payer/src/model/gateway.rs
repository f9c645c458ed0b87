//! One process's view of the [`Network`]. Other processes run, and time passes, before each answer.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

use rand::RngExt;
use tilbury_client::{ClientError, HoldState, HoldStatus};
use tilbury_types::{
    Address, BatchEntry, GovernanceState, Hash, Height, HoldId, HoldTerms, KeyId, KeyedReceiptId, ResultCode,
    Transaction, TransactionBody, TransactionId,
};

use super::network::Network;
use crate::chain::{Audit, Chain, FinalReceipt, ReceiptPage, Submission, Update};
use crate::clock::ClockReading;

const PAGE_LENGTH: usize = 3;
/// Number of updates after which a settlement times out.
const MAX_UPDATE_COUNT: usize = 12;

pub(super) struct Gateway {
    network: Rc<RefCell<Network>>,
    /// Number of receipts that the gateway shows, while it serves an old state.
    visible_count: usize,
    next_sequence: u64,
    transaction: Option<Transaction>,
    update_count: usize,
}

impl Gateway {
    pub(super) fn new(network: Rc<RefCell<Network>>) -> Self {
        Self { network, visible_count: usize::MAX, next_sequence: 0, transaction: None, update_count: 0 }
    }

    async fn await_network(&self) -> RefMut<'_, Network> {
        futures_util::pending!();
        self.network.borrow_mut()
    }
}

impl Chain for Gateway {
    fn get_time_ms(&self) -> u64 {
        let network = self.network.borrow();
        network.time_ms + network.finality_delay_ms - network.clock_lag_ms
    }

    fn read_clocks(&self) -> ClockReading {
        let network = self.network.borrow();
        ClockReading {
            unix_time_ms: self.get_time_ms(),
            monotonic_time_ms: network.time_ms + network.finality_delay_ms,
            boot_id: Some(network.boot_count.to_string()),
        }
    }

    async fn fetch_audit(&mut self, is_settled: bool) -> Result<Audit, ClientError> {
        let mut network = self.await_network().await;
        if network.is_unreachable {
            return Err(ClientError::Unavailable(Vec::new()));
        }
        if is_settled {
            network.append_block(0, Vec::new());
            network.lagging_index = None;
        }
        let (is_stale, count) = (network.draw_fault(0.15), network.audits.len());
        let stale_indices = network.min_stale_index..count;
        let index = if is_stale { network.random.random_range(stale_indices) } else { count - 1 };
        let (audit, is_stale) = (
            network.audits[network.lagging_index.unwrap_or(index)].clone(),
            is_stale || network.lagging_index.is_some(),
        );
        drop(network);
        self.visible_count = if is_stale { audit.record.outgoing_sequence as usize } else { usize::MAX };
        Ok(audit)
    }

    fn is_lagging(&self, _age_ms: u64) -> bool {
        let network = self.network.borrow();
        network.lagging_index.is_some() && !network.is_lag_short
    }

    async fn fetch_governance(&mut self) -> Result<Option<GovernanceState>, ClientError> {
        Ok(Some(GovernanceState::clone(self.await_network().await.ledger.get_finalized_state().get_governance())))
    }

    async fn count_new_accounts(&mut self, addresses: &[Address]) -> Result<usize, ClientError> {
        let network = self.await_network().await;
        Ok(addresses.iter().filter(|address| network.ledger.get_account(address).is_none()).count())
    }

    async fn fetch_receipts(
        &mut self,
        first_sequence: u64,
        last_sequence: Option<u64>,
    ) -> Result<ReceiptPage, ClientError> {
        let mut network = self.await_network().await;
        let pruned_count = if network.draw_fault(0.01) { network.receipts.len() } else { network.pruned_count } as u64;
        if first_sequence <= pruned_count {
            return Ok(ReceiptPage::Pruned { first_retained_sequence: pruned_count + 1 });
        }
        let is_withheld = network.draw_fault(if last_sequence.is_some() { 0.02 } else { 0.3 });
        let length = if is_withheld { 0 } else { network.random.random_range(1..=PAGE_LENGTH) };
        let receipts = network.receipts.iter().take(last_sequence.map_or(self.visible_count, |it| it as usize));
        Ok(ReceiptPage::Receipts(receipts.skip(first_sequence as usize - 1).take(length).cloned().collect()))
    }

    async fn fetch_block(&mut self, height: Height) -> Result<(Hash, u64), ClientError> {
        let network = self.network.borrow();
        let mut blocks = network.audits.iter().zip(&network.block_hashes);
        let block = blocks.find(|(audit, _)| audit.height == height).map(|(audit, hash)| (*hash, audit.timestamp_ms));
        block.ok_or(ClientError::Unavailable(Vec::new()))
    }

    async fn fetch_receipt(&mut self, id: &TransactionId) -> Result<FinalReceipt, ClientError> {
        let receipt = self.await_network().await.find_receipt(id);
        receipt.ok_or(ClientError::Unavailable(Vec::new()))
    }

    async fn find_leg_receipt(
        &mut self,
        body: &TransactionBody,
        position: usize,
        height: Height,
    ) -> Result<Option<FinalReceipt>, ClientError> {
        let mut network = self.await_network().await;
        if network.receipts[..network.pruned_count].iter().any(|it| it.height >= height) || network.draw_fault(0.1) {
            return Err(ClientError::Unavailable(Vec::new()));
        }
        Ok(network.find_receipt(&body.compute_id(&network.chain_id).to_receipt_id(position)))
    }

    async fn fetch_hold(&mut self, id: HoldId) -> Result<Option<HoldState>, ClientError> {
        let network = self.await_network().await;
        let Some(terms) = network.receipts.iter().find(|it| it.receipt.id == id.to_terms_id()) else { return Ok(None) };
        let (transfer, hold_terms) = HoldTerms::from_receipt(&terms.receipt).unwrap();
        let placement = Some((transfer.amount, hold_terms));
        if let Some(end) = network.receipts.iter().find(|it| it.receipt.id == id.to_end_id()) {
            let state = network
                .find_receipt(&end.receipt.id)
                .and_then(|it| HoldState::from_end_receipt(&it.receipt, it.height));
            return Ok(state.map(|state| HoldState { placement, ..state }));
        }
        let status = HoldStatus::Open { expiry_s: hold_terms.expiry_s, hash_lock: hold_terms.hash_lock };
        Ok(Some(HoldState {
            id,
            holder: terms.receipt.sender,
            transfer: transfer.clone(),
            status,
            height: terms.height,
            placement,
        }))
    }

    async fn fetch_key_receipts(
        &mut self,
        owner: &Address,
        key_id: &KeyId,
    ) -> Result<Option<Vec<FinalReceipt>>, ClientError> {
        let mut network = self.await_network().await;
        let (is_hidden, is_oldest) = (network.draw_fault(0.3), network.draw_fault(0.5));
        let prefix = key_id.compute_receipt_prefix(&network.chain_id, owner);
        let mut receipts = network.receipts[network.pruned_count..].to_vec();
        receipts.retain(|it| KeyedReceiptId::from_id(&it.receipt.id).prefix == prefix && !is_hidden);
        let mut executions = receipts.chunk_by(|first, second| first.height == second.height);
        Ok(if is_oldest { executions.next() } else { executions.next_back() }.map(Vec::from))
    }

    fn start_settlement(&mut self, first_sequence: u64, Submission { transaction, .. }: Submission) {
        let is_restart = transaction.is_some() && transaction == self.transaction;
        let delay_ms = self.network.borrow().signing_delay_ms;
        if delay_ms > 0 && transaction.is_some() && !is_restart {
            self.network.borrow_mut().append_block(delay_ms, Vec::new());
        }
        (self.next_sequence, self.transaction) = (first_sequence, transaction);
        self.update_count = if is_restart { self.update_count } else { 0 };
    }

    async fn receive_update(&mut self) -> Result<Option<Update>, ClientError> {
        let mut update = Update::default();
        self.update_count += 1;
        if let Some(transaction) = &self.transaction {
            let mut network = self.await_network().await;
            let (state, entry) = (
                network.ledger.get_finalized_state(),
                BatchEntry::new(&network.chain_id, transaction.clone()).unwrap(),
            );
            let is_key_used = !state.is_executed(&entry) && state.find_refusal(&entry) == Some(ResultCode::KEY_USED);
            update.is_key_used = is_key_used != network.draw_fault(0.02);
            update.is_rate_limited = network.time_ms < network.rate_limit_end_ms;
            if self.update_count == 1 && !update.is_key_used && !update.is_rate_limited {
                network.in_flight.push(transaction.clone());
            }
        }
        let mut network = self.await_network().await;
        if self.update_count > MAX_UPDATE_COUNT || network.draw_fault(0.03) {
            return Ok(None);
        }
        network.deliver_transaction();
        let delay_ms = if network.in_flight.is_empty() { 20_000 } else { 0 };
        network.append_block(delay_ms, Vec::new());
        if self.next_sequence > network.pruned_count as u64 {
            update.receipts = network.receipts[self.next_sequence as usize - 1..].to_vec();
            match network.draw_fault(0.3) || update.receipts.len() > network.max_update_length {
                true => update.receipts.truncate(1),
                false => update.audit = network.audits.last().cloned(),
            }
        }
        drop(network);
        self.next_sequence += update.receipts.len() as u64;
        Ok(Some(update))
    }
}
