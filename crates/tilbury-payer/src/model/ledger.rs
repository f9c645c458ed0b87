//! A ledger in virtual time, and a sender's view of it through gateways that lag, lose transactions and prune.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::RngExt;
use rand::rngs::StdRng;
use tilbury_types::{
    AccountRecord, Action, Address, Amount, AssetId, ChainId, GovernanceState, Height, Receipt, ReceiptDetail,
    ResultCode, SINGLE_USE_SALT_LIFETIME_MS, Transaction, TransactionId, is_single_use_salt,
};

use super::process::Reports;
use crate::chain::{Audit, Chain, FinalReceipt, ReceiptPage, Update};
use tilbury_client::ClientError;

pub(super) const CHAIN_ID: ChainId = ChainId([7; 32]);
const BLOCK_INTERVAL_MS: u64 = 750;
/// Number of blocks that a lying gateway can hide before it counts as stale.
pub(super) const MAX_LAG_BLOCK_COUNT: u64 = 10;
const PAGE_LENGTH: usize = 3;

pub(super) struct Ledger {
    pub(super) random: StdRng,
    /// Whether the rule of single-use salts applies.
    pub(super) is_version_2: bool,
    height: u64,
    /// Transactions that were sent, each with the height at which it arrives.
    in_flight: Vec<(u64, Transaction)>,
    /// The sender's receipts, each with its salt.
    pub(super) receipts: Vec<(FinalReceipt, u64)>,
    /// Receipts of other senders.
    pub(super) incoming_receipts: Vec<Receipt>,
    /// Number of the sender's receipts that gateways have pruned.
    pub(super) pruned_count: usize,
    /// The probability that a transfer fails with `insufficient_funds`.
    pub(super) failure_probability: f64,
    /// Number of blocks that a slow signer has taken since the last call.
    pub(super) signing_block_count: Arc<AtomicU64>,
    /// The published fees, if they are not those of genesis.
    pub(super) governance: Option<GovernanceState>,
    pub(super) reports: Reports,
}

fn get_timestamp_ms(height: u64) -> u64 {
    1_800_000_000_000 + height * BLOCK_INTERVAL_MS
}

impl Ledger {
    pub(super) fn new(mut random: StdRng) -> Self {
        let is_version_2 = random.random_bool(0.7);
        let (in_flight, receipts, incoming_receipts, reports, signing_block_count) = Default::default();
        let (height, pruned_count, failure_probability) = (100, 0, 0.0);
        Self {
            random,
            is_version_2,
            height,
            in_flight,
            receipts,
            incoming_receipts,
            pruned_count,
            failure_probability,
            reports,
            governance: None,
            signing_block_count,
        }
    }

    pub(super) fn append_blocks(&mut self, block_count: u64) {
        let last_height = self.height + block_count;
        self.in_flight.sort_by_key(|(arrival_height, _)| *arrival_height);
        let arrived_count = self.in_flight.partition_point(|(arrival_height, _)| *arrival_height <= last_height);
        for (arrival_height, transaction) in self.in_flight.drain(..arrived_count).collect::<Vec<_>>() {
            self.execute_transaction(arrival_height, transaction);
        }
        self.height = last_height;
    }

    pub(super) fn get_time_ms(&self) -> u64 {
        get_timestamp_ms(self.height + self.signing_block_count.load(Ordering::Relaxed))
    }

    /// Makes `transaction` arrive after `delay_block_count` other blocks.
    pub(super) fn send_transaction(&mut self, transaction: Transaction, delay_block_count: u64) {
        self.reports.signing_months.entry(transaction.body.compute_id(&CHAIN_ID)).or_insert(self.reports.month);
        self.in_flight.push((self.height + 1 + delay_block_count, transaction));
    }

    fn execute_transaction(&mut self, height: u64, Transaction { body, .. }: Transaction) {
        let (id, timestamp_ms) = (body.compute_id(&CHAIN_ID), get_timestamp_ms(height));
        if body.check_window(timestamp_ms).is_err() || self.receipts.iter().any(|(entry, _)| entry.receipt.id == id) {
            return;
        }
        let uses_salt = |(entry, salt): &(FinalReceipt, u64)| {
            *salt == body.salt
                && entry.receipt.code == ResultCode::SUCCESS
                && entry.receipt.detail != ReceiptDetail::Staking
                && entry.timestamp_ms + SINGLE_USE_SALT_LIFETIME_MS >= timestamp_ms
        };
        let code = if self.is_version_2 && is_single_use_salt(body.salt) && self.receipts.iter().any(uses_salt) {
            ResultCode::SALT_USED
        } else if self.random.random_bool(self.failure_probability) {
            ResultCode::INSUFFICIENT_FUNDS
        } else {
            ResultCode::SUCCESS
        };
        let detail = match body.action {
            Action::Transfer(transfer) => ReceiptDetail::Transfer { transfer, incoming_sequence: 1 },
            Action::Governance(request) => ReceiptDetail::Governance(request),
            Action::Staking(_) => ReceiptDetail::Staking,
            Action::Compound(_) => unreachable!("the payer signs no compound transaction"),
        };
        let outgoing_sequence = self.receipts.len() as u64 + 1;
        let receipt = Receipt { id, sender: body.sender, outgoing_sequence, fee: Amount(0), code, detail };
        self.receipts.push((FinalReceipt { receipt, height: Height(height), timestamp_ms }, body.salt));
    }

    /// Returns the IDs of the transactions that are in flight, or in the last `block_count` blocks.
    pub(super) fn list_recent_ids(&self, block_count: u64) -> HashSet<TransactionId> {
        let receipts = self.receipts.iter().filter(|(entry, _)| self.height - entry.height.0 < block_count);
        let in_flight_ids = self.in_flight.iter().map(|(_, transaction)| transaction.body.compute_id(&CHAIN_ID));
        in_flight_ids.chain(receipts.map(|(entry, _)| entry.receipt.id)).collect()
    }

    /// Returns the IDs of the sender's successful transactions.
    pub(super) fn list_successful_ids(&self) -> HashSet<TransactionId> {
        let receipts = self.receipts.iter().map(|(entry, _)| &entry.receipt);
        receipts.filter(|receipt| receipt.code == ResultCode::SUCCESS).map(|receipt| receipt.id).collect()
    }
}

/// What happens to one run.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Faults {
    /// The number of calls after which the process dies. A call follows every write except the last.
    pub(super) call_limit: Option<usize>,
    /// The number of updates after which a settlement times out.
    pub(super) update_limit: Option<usize>,
    /// The number of transactions that the link carries within their validity.
    pub(super) send_limit: Option<usize>,
    pub(super) loss_probability: f64,
    /// The highest number of blocks for which a gateway holds a transaction back.
    pub(super) max_delay_block_count: u64,
    /// Whether the gateway denies the receipts that an audit has counted.
    pub(super) is_withholding: bool,
    /// The number of final blocks that the gateway hides.
    pub(super) lag_block_count: u64,
    /// The time by which the local clock is behind.
    pub(super) clock_lag_ms: u64,
    /// Whether the results cannot be written.
    pub(super) is_output_lost: bool,
}

/// The number of calls after which a process is suspended, and what happens until it resumes.
pub(super) type Pause<'a> = (usize, &'a mut dyn FnMut(&mut Ledger));

/// One run's connection to a [`Ledger`].
pub(super) struct Connection<'a, 'b> {
    ledger: &'a mut Ledger,
    pause: Option<Pause<'b>>,
    faults: Faults,
    next_sequence: u64,
}

impl<'a, 'b> Connection<'a, 'b> {
    pub(super) fn new(ledger: &'a mut Ledger, faults: Faults, pause: Option<Pause<'b>>) -> Self {
        Self { ledger, pause, faults, next_sequence: 0 }
    }

    /// Fails when the process dies. The payer writes nothing after an error, so that equals a kill.
    fn count_call(&mut self) -> Result<(), ClientError> {
        self.ledger.append_blocks(self.ledger.signing_block_count.swap(0, Ordering::Relaxed));
        if let Some((_, run_others)) = self.pause.take_if(|(call_count, _)| *call_count == 0) {
            run_others(self.ledger);
        }
        self.pause.iter_mut().for_each(|(call_count, _)| *call_count -= 1);
        if let Some(limit) = &mut self.faults.call_limit {
            *limit = limit.checked_sub(1).ok_or(ClientError::Unavailable(Vec::new()))?;
        }
        Ok(())
    }

    fn get_visible_height(&self) -> u64 {
        self.ledger.height - self.faults.lag_block_count
    }

    fn list_receipts(&self, first_sequence: u64) -> Vec<FinalReceipt> {
        let receipts = self.ledger.receipts.iter().skip(first_sequence as usize - 1).map(|(entry, _)| entry.clone());
        receipts.take_while(|entry| entry.height.0 <= self.get_visible_height()).collect()
    }

    fn build_audit(&self) -> Audit {
        let height = self.get_visible_height();
        let outgoing_sequence = self.ledger.receipts.partition_point(|(entry, _)| entry.height.0 < height) as u64;
        let balances = vec![(AssetId(0), Amount(u64::MAX))];
        let record = AccountRecord { outgoing_sequence, balances, incoming_sequences: Vec::new() };
        Audit { record, height: Height(height), timestamp_ms: get_timestamp_ms(height) }
    }
}

impl Chain for Connection<'_, '_> {
    fn get_time_ms(&self) -> u64 {
        self.ledger.get_time_ms() - self.faults.clock_lag_ms
    }

    async fn fetch_audit(&mut self, _: bool) -> Result<Audit, ClientError> {
        self.count_call().map(|()| self.build_audit())
    }

    async fn fetch_governance(&mut self) -> Result<Option<GovernanceState>, ClientError> {
        let governance = self.ledger.governance.clone();
        self.count_call().map(|()| governance)
    }

    async fn count_new_accounts(&mut self, _: &[Address]) -> Result<usize, ClientError> {
        unreachable!("the model has no account price")
    }

    async fn fetch_receipts(&mut self, first: u64, last: Option<u64>) -> Result<ReceiptPage, ClientError> {
        self.count_call()?;
        if self.faults.is_withholding && last.is_some() {
            return Ok(ReceiptPage::Receipts(Vec::new()));
        }
        if first <= self.ledger.pruned_count as u64 {
            return Ok(ReceiptPage::Pruned { first_retained_sequence: self.ledger.pruned_count as u64 + 1 });
        }
        let mut receipts = self.list_receipts(first);
        receipts.truncate(last.map_or(PAGE_LENGTH, |last| PAGE_LENGTH.min((last + 1 - first) as usize)));
        Ok(ReceiptPage::Receipts(receipts))
    }

    async fn fetch_receipt(&mut self, id: &TransactionId) -> Result<Receipt, ClientError> {
        self.count_call()?;
        let receipt = self.ledger.incoming_receipts.iter().find(|receipt| receipt.id == *id);
        receipt.cloned().ok_or(ClientError::Unavailable(Vec::new()))
    }

    fn start_settlement(&mut self, first_sequence: u64, transactions: Vec<(TransactionId, Transaction)>) {
        self.next_sequence = first_sequence;
        for (_, transaction) in transactions.into_iter().take(self.faults.send_limit.unwrap_or(usize::MAX)) {
            let (is_alive, ledger) = (self.count_call().is_ok(), &mut *self.ledger);
            if is_alive && !ledger.random.random_bool(self.faults.loss_probability) {
                let delay_block_count = ledger.random.random_range(0..=self.faults.max_delay_block_count);
                ledger.send_transaction(transaction, delay_block_count);
            }
        }
    }

    async fn receive_update(&mut self) -> Result<Option<Update>, ClientError> {
        self.count_call()?;
        match &mut self.faults.update_limit {
            Some(0) => return Ok(None),
            Some(limit) => *limit -= 1,
            None => {}
        }
        let block_count = self.ledger.random.random_range(1..=4);
        self.ledger.append_blocks(block_count);
        let receipts = self.list_receipts(self.next_sequence);
        self.next_sequence += receipts.len() as u64;
        let audit = self.ledger.random.random_bool(0.7).then(|| self.build_audit());
        Ok(Some(Update { receipts, audit, warnings: Vec::new() }))
    }
}
