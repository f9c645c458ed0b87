//! Sends a transaction, and follows the sender's receipts until the caller has its fate.

use std::collections::HashSet;
use std::time::Duration;

use tilbury_api::{ErrorCode, FinalityMode, ReceiptStream};
use tilbury_client::{
    ClientError, EventKind, GatewayError, GatewayPool, QueryClient, QueryConfig, Refusal, RefusalReason, Submitter,
    SubmitterConfig, Subscription, SubscriptionConfig, get_unix_time_ms,
};
use tilbury_light::{LightClient, VerifiedAccount, VerifiedReceipts};
use tilbury_types::{Address, GovernanceAction, KeyedReceiptId, ReceiptPrefix, Transaction, TransactionId, encode};
use tokio::sync::mpsc;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use crate::chain::{Audit, FinalReceipt, Submission, Update};
use crate::config::PayerConfig;
use crate::row::get_governance_action;
use crate::transaction_file::to_compound;

/// Time between audits, and between updates with receipts. A receipt that a crash loses is proven again.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Number of a transaction's bytes for each of which its next submission waits one tick longer.
const RESUBMISSION_SIZE_PER_TICK: usize = 256 * 1024;
/// Number of refusals for overload after which the settlement learns of them. It then submits the transaction again.
const MAX_OVERLOAD_RETRY_COUNT: u32 = 20;

pub(crate) fn to_audit(account: &VerifiedAccount) -> Audit {
    let (record, block) = (account.get_record().cloned().unwrap_or_default(), account.get_block());
    let protocol_version = block.get_header().protocol_version;
    Audit { record, height: block.get_height(), timestamp_ms: block.get_timestamp_ms(), protocol_version }
}

pub(crate) fn iterate_receipts(verified: &VerifiedReceipts) -> impl Iterator<Item = FinalReceipt> {
    verified.get_receipts().iter().map(|receipt| FinalReceipt::new(receipt.clone(), verified.get_block()))
}

pub(crate) fn get_first_receipt(verified: &VerifiedReceipts) -> FinalReceipt {
    iterate_receipts(verified).next().expect("a payment proof has a receipt")
}

pub(crate) struct Settlement {
    pool: GatewayPool,
    subscription: Subscription,
    /// It gives each gateway one attempt.
    query_config: QueryConfig,
    submitter: Submitter,
    refusals: mpsc::Receiver<RefusalReason>,
    /// It is `None` once it has a receipt.
    transaction: Option<Transaction>,
    awaited_ids: HashSet<TransactionId>,
    /// What the IDs of the transaction's receipts start with.
    awaited_prefixes: HashSet<ReceiptPrefix>,
    ticks: Interval,
    /// Number of times that the transaction was submitted, each time to the next gateway.
    submission_count: usize,
    next_submission_time: Instant,
    timeout: Duration,
    /// When the settlement started, or last got a receipt of its transaction.
    progress_time: Instant,
}

impl Settlement {
    pub(crate) fn start(
        pool: &GatewayPool,
        light_client: LightClient,
        (sender, first_sequence): (Address, u64),
        Submission { transaction, awaited_ids, has_successor }: Submission,
        config: &PayerConfig,
    ) -> Self {
        let (refusal_sender, refusals) = mpsc::channel(1);
        let report_refusal = move |refusal: Refusal| drop(refusal_sender.try_send(refusal.reason));
        let submitter_config =
            SubmitterConfig { max_overload_retry_count: MAX_OVERLOAD_RETRY_COUNT, ..SubmitterConfig::default() };
        let submitter = Submitter::start(pool, *light_client.get_parameters(), submitter_config, report_refusal);
        let stream = ReceiptStream::Outgoing { address: sender };
        let finality = if has_successor { FinalityMode::Commit } else { config.subscription.finality };
        let subscription_config =
            SubscriptionConfig { finality, audit_interval: Some(TICK_INTERVAL), ..config.subscription };
        let (start_time, mut ticks) = (Instant::now(), interval(TICK_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            pool: pool.clone(),
            subscription: Subscription::new(pool.clone(), light_client, stream, first_sequence, subscription_config),
            query_config: subscription_config.to_query_config(),
            submitter,
            refusals,
            transaction,
            awaited_ids: awaited_ids.iter().copied().collect(),
            awaited_prefixes: awaited_ids.iter().map(|id| KeyedReceiptId::from_id(id).prefix).collect(),
            ticks,
            submission_count: 0,
            next_submission_time: start_time,
            timeout: config.timeout,
            progress_time: start_time,
        }
    }

    pub(crate) fn get_light_client(&self) -> &LightClient {
        self.subscription.get_light_client()
    }

    /// Implements [`crate::chain::Chain::receive_update`].
    pub(crate) async fn receive_update(&mut self) -> Result<Option<Update>, ClientError> {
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
                            if self.examine_receipts(&verified) {
                                return Ok(Some(update));
                            }
                        }
                        EventKind::Audited(account) | EventKind::Stalled(_, Some(account)) => {
                            return Ok(Some(Update { audit: Some(to_audit(&account)), ..update }));
                        }
                        EventKind::Disconnected(error) => {
                            update.warnings.push(format!("{}: {error}", self.pool.get_gateway(event.gateway_index)));
                            if matches!(error, GatewayError::Refused(error) if error.code == ErrorCode::Forbidden)
                                && let Some(verified) = self.find_signer_change().await?
                            {
                                update.isolated_receipts.extend(iterate_receipts(&verified));
                                return Ok(Some(update));
                            }
                        }
                        _ => {}
                    }
                }
                Some(reason) = self.refusals.recv() => match reason {
                    // No gateway has accepted the transaction, and a token's permissions do not change.
                    RefusalReason::Gateway(error) if error.code == ErrorCode::Forbidden && self.submission_count == 1 => {
                        return Err(ClientError::Unavailable(vec![("the submission".into(), GatewayError::Refused(error))]));
                    }
                    reason => {
                        let code = if let RefusalReason::Gateway(error) = &reason { Some(error.code) } else { None };
                        update.is_key_used |= code == Some(ErrorCode::KeyUsed);
                        update.is_rate_limited |= code == Some(ErrorCode::RateLimited);
                        update.warnings.push(reason.to_string());
                    }
                },
                time = self.ticks.tick() => {
                    self.submit_transaction(time);
                    if !(update.receipts.is_empty() && update.warnings.is_empty()) {
                        return Ok(Some(update));
                    }
                }
            }
        }
    }

    /// Returns the receipt of the transaction if that replaces the signers, which ends their token's access to the stream.
    async fn find_signer_change(&mut self) -> Result<Option<VerifiedReceipts>, ClientError> {
        let instructions = self.transaction.iter().flat_map(|transaction| to_compound(&transaction.body).instructions);
        let mut legs = instructions.flat_map(|instruction| instruction.legs);
        if !legs.any(|leg| matches!(get_governance_action(&leg), Some(GovernanceAction::SetSigners(_)))) {
            return Ok(None);
        }
        let mut client = QueryClient::new(self.pool.clone(), self.get_light_client().clone(), self.query_config);
        for id in self.awaited_ids.clone() {
            match client.fetch_receipt(&id).await {
                Err(ClientError::Unavailable(_)) => {}
                result => return Ok(Some(result?.0).filter(|verified| self.examine_receipts(verified))),
            }
        }
        Ok(None)
    }

    /// Stops sending if `verified` has a receipt of the transaction, and returns whether it has an awaited one.
    fn examine_receipts(&mut self, verified: &VerifiedReceipts) -> bool {
        let mut ids = verified.get_receipts().iter().map(|receipt| &receipt.id);
        if ids.clone().any(|id| self.awaited_prefixes.contains(&KeyedReceiptId::from_id(id).prefix)) {
            (self.transaction, self.progress_time) = (None, Instant::now());
        }
        ids.any(|id| self.awaited_ids.contains(id))
    }

    /// A gateway can accept a transaction and discard it, so an idle submitter gets it again at the tick `time`.
    fn submit_transaction(&mut self, time: Instant) {
        if let Some(transaction) = self.transaction.as_ref().filter(|it| it.body.valid_until_ms >= get_unix_time_ms())
            && time >= self.next_submission_time
            && self.submitter.get_pending_count() == 0
            && self.refusals.is_empty()
            && self.submitter.submit_transaction(transaction, self.submission_count, 0).is_ok()
        {
            let tick_count = 1 + encode(transaction).len() / RESUBMISSION_SIZE_PER_TICK;
            self.next_submission_time = time + TICK_INTERVAL * tick_count as u32;
            self.submission_count += 1;
        }
    }
}
