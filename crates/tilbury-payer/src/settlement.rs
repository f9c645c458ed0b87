//! Sends transactions, and follows the sender's receipts until the caller has the fate of each.

use std::collections::HashMap;
use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_light::{LightClient, VerifiedAccount, VerifiedReceipts};
use tilbury_types::{Address, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use super::chain::{Audit, FinalReceipt, Update};
use super::config::PayerConfig;
use tilbury_client::{
    ClientError, EventKind, GatewayPool, Refusal, RefusalReason, Submitter, SubmitterConfig, Subscription,
    SubscriptionConfig, get_unix_time_ms,
};

/// Time between audits, and between updates with receipts. A receipt that a crash loses is proven again.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Number of consecutive transactions that go to one gateway.
const CHUNK_LENGTH: usize = 1024;

pub(super) fn to_audit(account: &VerifiedAccount) -> Audit {
    let (record, block) = (account.get_record().cloned().unwrap_or_default(), account.get_block());
    Audit { record, height: block.get_height(), timestamp_ms: block.get_timestamp_ms() }
}

pub(super) fn iterate_receipts(verified: &VerifiedReceipts) -> impl Iterator<Item = FinalReceipt> {
    let (height, timestamp_ms) = (verified.get_block().get_height(), verified.get_block().get_timestamp_ms());
    verified.get_receipts().iter().map(move |receipt| FinalReceipt { receipt: receipt.clone(), height, timestamp_ms })
}

pub(super) struct Settlement {
    pool: GatewayPool,
    subscription: Subscription,
    submitter: Submitter,
    refusals: mpsc::Receiver<RefusalReason>,
    /// The transactions in the order of submission. One with a receipt is `None`.
    transactions: Vec<Option<Transaction>>,
    /// The index of each transaction without a receipt.
    pending_indices: HashMap<TransactionId, usize>,
    ticks: Interval,
    /// Number of times that the pending transactions were submitted. Each shifts the assignment of gateways by one.
    round_count: usize,
    timeout: Duration,
    /// When the settlement started, or one of its transactions last got a receipt.
    progress_time: Instant,
}

impl Settlement {
    pub(super) fn start(
        pool: &GatewayPool,
        light_client: LightClient,
        sender: Address,
        first_sequence: u64,
        transactions: Vec<(TransactionId, Transaction)>,
        config: &PayerConfig,
    ) -> Self {
        let (refusal_sender, refusals) = mpsc::channel(1);
        let report_refusal = move |refusal: Refusal| drop(refusal_sender.try_send(refusal.reason));
        let submitter =
            Submitter::start(pool, *light_client.get_parameters(), SubmitterConfig::default(), report_refusal);
        let stream = ReceiptStream::Outgoing { address: sender };
        let subscription_config = SubscriptionConfig { audit_interval: Some(TICK_INTERVAL), ..config.subscription };
        let mut ticks = interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            pool: pool.clone(),
            subscription: Subscription::new(pool.clone(), light_client, stream, first_sequence, subscription_config),
            submitter,
            refusals,
            pending_indices: transactions.iter().map(|(id, _)| *id).zip(0..).collect(),
            transactions: transactions.into_iter().map(|(_, transaction)| Some(transaction)).collect(),
            ticks,
            round_count: 0,
            timeout: config.timeout,
            progress_time: Instant::now(),
        }
    }

    pub(super) fn get_light_client(&self) -> &LightClient {
        self.subscription.get_light_client()
    }

    /// Implements [`super::chain::Chain::receive_update`].
    pub(super) async fn receive_update(&mut self) -> Result<Option<Update>, ClientError> {
        let mut update = Update::default();
        loop {
            tokio::select! {
                () = sleep_until(self.progress_time + self.timeout) => {
                    return Ok(Some(update).filter(|update| !update.receipts.is_empty()));
                }
                event = self.subscription.receive_event() => {
                    let event = event?;
                    match event.kind {
                        EventKind::Receipts(verified) => {
                            update.receipts.extend(iterate_receipts(&verified));
                            if self.remove_transactions(&verified) && self.pending_indices.is_empty() {
                                return Ok(Some(update));
                            }
                        }
                        EventKind::Audited(account) | EventKind::Stalled(_, Some(account)) => {
                            return Ok(Some(Update { audit: Some(to_audit(&account)), ..update }));
                        }
                        EventKind::Disconnected(error) => {
                            update.warnings.push(format!("{}: {error}", self.pool.get_gateway(event.gateway_index)));
                        }
                        _ => {}
                    }
                }
                _ = self.ticks.tick() => {
                    // A gateway can accept a transaction and discard it, so an idle submitter starts another round.
                    let is_idle = self.submitter.get_pending_count() == 0 && self.progress_time.elapsed() >= TICK_INTERVAL;
                    if is_idle || self.round_count == 0 {
                        self.submit_transactions();
                    }
                    update.warnings.extend(self.refusals.try_recv().ok().map(|reason| reason.to_string()));
                    if !(update.receipts.is_empty() && update.warnings.is_empty()) {
                        return Ok(Some(update));
                    }
                }
            }
        }
    }

    /// Stops sending the transactions of `verified`, and returns whether there was one.
    fn remove_transactions(&mut self, verified: &VerifiedReceipts) -> bool {
        let pending_count = self.pending_indices.len();
        for index in verified.get_receipts().iter().filter_map(|receipt| self.pending_indices.remove(&receipt.id)) {
            (self.transactions[index], self.progress_time) = (None, Instant::now());
        }
        self.pending_indices.len() < pending_count
    }

    fn submit_transactions(&mut self) {
        let now_ms = get_unix_time_ms();
        for (index, transaction) in self.transactions.iter().enumerate() {
            if let Some(transaction) = transaction.as_ref().filter(|pending| pending.body.valid_until_ms >= now_ms) {
                // A transaction that does not fit in the queue is submitted in a later round.
                let gateway_index = self.round_count + index / CHUNK_LENGTH;
                let _ = self.submitter.submit_transaction(transaction, gateway_index, index as u64);
            }
        }
        self.round_count += 1;
    }
}
