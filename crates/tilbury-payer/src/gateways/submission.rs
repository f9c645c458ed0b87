//! Sends a transaction to one gateway after another, until each of its parts has a result.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tilbury_api::ErrorCode;
use tilbury_client::{Refusal, RefusalReason, Submitter, SubmitterConfig, get_unix_time_ms};
use tilbury_orders::{AttemptResult, ReceiptSource};
use tilbury_types::{Action, ProtocolRules, Transaction, TransactionId};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Payer;
use crate::controls::Requirements;

/// Time after which a transaction goes to the next gateway, because one can accept and discard it. It doubles each time.
const FIRST_RESUBMISSION_DELAY: Duration = Duration::from_secs(3);
/// The longest of those times, so that a gateway that returns after an outage gets the transaction soon.
const MAX_RESUBMISSION_DELAY: Duration = Duration::from_secs(6);
/// Time after a refusal at which the next gateway gets the transaction.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

/// A signed transaction whose attempts the tracker has.
pub(super) struct SentTransaction {
    pub(super) transaction: Transaction,
    /// The ID that the first receipt of each attempt has if it has no key, or the ledger refuses that.
    pub(super) unkeyed_ids: Vec<TransactionId>,
    /// The number of legs of its only attempt, if that has no key.
    pub(super) keyless_leg_count: Option<usize>,
    pub(super) gateway_index: usize,
}

/// A submitter that passes each refusal to the task of its transaction.
#[derive(Clone)]
pub(super) struct SharedSubmitter {
    submitter: Submitter,
    listeners: Arc<Mutex<HashMap<u64, mpsc::Sender<RefusalReason>>>>,
}

impl SharedSubmitter {
    pub(super) fn start(payer: &Payer) -> Self {
        let listeners = Arc::<Mutex<HashMap<u64, mpsc::Sender<RefusalReason>>>>::default();
        let shared_listeners = listeners.clone();
        let report_refusal = move |refusal: Refusal| {
            if let Some(listener) = shared_listeners.lock().get(&refusal.tag).filter(|_| !refusal.was_accepted) {
                // A task that has an unread refusal needs no second one.
                let _ = listener.try_send(refusal.reason);
            }
        };
        let parameters = *payer.get_light_client().get_parameters();
        let submitter = Submitter::start(&payer.0.pool, parameters, SubmitterConfig::default(), report_refusal);
        Self { submitter, listeners }
    }
}

impl Payer {
    pub(super) async fn send_transaction(self, sent: SentTransaction, submitter: SharedSubmitter) {
        let tag = rand::random();
        let (listener, refusals) = mpsc::channel(1);
        submitter.listeners.lock().insert(tag, listener);
        let result = self.submit_repeatedly(&sent, &submitter.submitter, tag, refusals).await;
        submitter.listeners.lock().remove(&tag);
        self.0.tracker.end_sent_attempts(&sent.unkeyed_ids, &result);
    }

    /// Submits `sent` while it has a running attempt, and returns the result of those that no receipt has ended.
    async fn submit_repeatedly(
        &self,
        sent: &SentTransaction,
        submitter: &Submitter,
        tag: u64,
        mut refusals: mpsc::Receiver<RefusalReason>,
    ) -> AttemptResult {
        let time_ms = get_unix_time_ms().max(self.get_audit().timestamp_ms);
        let remaining_validity = Duration::from_millis(sent.transaction.body.valid_until_ms.saturating_sub(time_ms));
        let end_time = Instant::now() + remaining_validity.min(self.0.config.validity);
        let is_persistent = self.0.config.timeout.is_some();
        let mut delay = FIRST_RESUBMISSION_DELAY;
        for submission_count in 0.. {
            if submission_count > 0 {
                Box::pin(self.poll_attempts(sent)).await;
            }
            if Instant::now() >= end_time || self.0.tracker.list_running_attempts(&sent.unkeyed_ids).is_empty() {
                break;
            }
            if submission_count == 1
                && !is_persistent
                && let Some(cause) = Box::pin(self.find_exclusion(&sent.transaction)).await
            {
                return AttemptResult::NotSent(cause);
            }
            if let Err(error) =
                submitter.submit_transaction(&sent.transaction, sent.gateway_index + submission_count, tag)
            {
                return AttemptResult::NotSent(error.to_string());
            }
            let mut resubmission_time = end_time.min(Instant::now() + delay);
            while let Ok(Some(reason)) = timeout_at(resubmission_time, refusals.recv()).await {
                let RefusalReason::Gateway(error) = &reason else { continue };
                match error.code {
                    ErrorCode::KeyUsed => return AttemptResult::KeyClaimed,
                    // No gateway has accepted the transaction, and a token's permissions do not change.
                    ErrorCode::Forbidden if submission_count == 0 => {
                        return AttemptResult::Forbidden(reason.to_string());
                    }
                    // The refusal can be false, and a second transaction would pay its fees if the first executes.
                    _ if is_persistent => {
                        self.report_warning(reason.to_string());
                        resubmission_time = resubmission_time.min(Instant::now() + REFUSAL_DELAY);
                    }
                    _ => {
                        let cause = Box::pin(self.find_exclusion(&sent.transaction)).await;
                        return AttemptResult::NotSent(cause.unwrap_or_else(|| reason.to_string()));
                    }
                }
            }
            delay = MAX_RESUBMISSION_DELAY.min(delay * 2);
        }
        AttemptResult::Unanswered
    }

    /// Ends the running attempts of `sent` whose receipts the subscription has not delivered. It can have a gap, or have lost
    /// its access because the transaction has replaced the account's signers.
    async fn poll_attempts(&self, sent: &SentTransaction) {
        let tracker = &self.0.tracker;
        let prefixes = tracker.list_running_attempts(&sent.unkeyed_ids);
        if prefixes.is_empty() {
            return;
        }
        // An offline transaction can have been refused before this run, and the ledger never executes it again.
        if sent.keyless_leg_count.is_some()
            || sent.transaction.body.is_offline()
            || sent.transaction.body.sender != self.get_account()
        {
            let result = match self.search_keyless_part(&sent.unkeyed_ids[0], sent.keyless_leg_count.unwrap_or(1)).await
            {
                Ok(Some(part)) if part[0].receipt.code.is_refusal() => {
                    Some(AttemptResult::Refused(part[0].receipt.id, part[0].receipt.code))
                }
                result => result.ok().flatten().map(AttemptResult::Executed),
            };
            result.inspect(|result| tracker.end_sent_attempts(&sent.unkeyed_ids, result));
        }
        if sent.keyless_leg_count.is_none() {
            let claims = self.look_up_keys(prefixes.clone()).await.unwrap_or_default();
            for (prefix, _) in prefixes.iter().zip(claims).filter(|(_, is_claimed)| *is_claimed) {
                tracker.end_attempt(prefix, &AttemptResult::KeyClaimed);
            }
        }
    }

    /// Returns the reason for which the gateways expect the ledger to skip `transaction`.
    async fn find_exclusion(&self, transaction: &Transaction) -> Option<String> {
        let Action::Compound(compound) = &transaction.body.action else { return None };
        let fees = self.get_fees();
        let mut requirements = Requirements::default();
        for asset in compound.iterate_legs().map(|(_, leg)| leg.get_fee_asset()) {
            requirements.add_debit(transaction.body.sender, asset, fees.get_assets().get(usize::from(asset.0))?.fee);
        }
        let error = requirements.check_accounts(self, true).await.err()?;
        let has_free_releases = ProtocolRules::for_version(self.get_protocol_version()).has_free_releases;
        let is_permitted = has_free_releases && compound.iterate_legs().all(|(_, leg)| error.permits_leg(leg));
        (!is_permitted).then(|| error.to_string())
    }
}
