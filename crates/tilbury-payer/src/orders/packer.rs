//! Turns the orders that arrive together into a transaction, and sends it until each has an outcome.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use tilbury_api::ErrorCode;
use tilbury_client::{Refusal, RefusalReason, Submitter, SubmitterConfig, get_unix_time_ms};
use tilbury_types::{Action, Compound, Instruction, Leg, ProtocolRules, ReceiptPrefix, Transaction, TransactionBody};
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::tracker::Outcome;
use super::{Order, OrderClient, Shared};
use crate::controls::Requirements;

/// Minimum time between two partly filled transactions. An order after a longer gap is sent at once.
const PACKING_INTERVAL: Duration = Duration::from_millis(10);
const MAX_ORDER_COUNT: usize = 1024;
/// Time after which a transaction goes to the next gateway, because one can accept and discard it. It doubles each time.
const FIRST_RESUBMISSION_DELAY: Duration = Duration::from_secs(3);
/// Number of refusals by which a transaction's task can lag. One that misses its refusal submits again.
const REFUSAL_QUEUE_LENGTH: usize = 1024;

/// An order whose attempt has started.
pub(super) struct Entry {
    pub(super) order: Order,
    pub(super) prefix: ReceiptPrefix,
    /// It is false after a search for the key has found nothing.
    pub(super) needs_lookup: bool,
    /// Whether the ledger gets the key. Otherwise it only identifies the attempt.
    pub(super) has_key: bool,
}

impl OrderClient {
    pub(super) async fn pack_orders(&self, mut queue: mpsc::UnboundedReceiver<Entry>) -> Infallible {
        let (refusals, mut tasks) = (broadcast::Sender::new(REFUSAL_QUEUE_LENGTH), JoinSet::new());
        let (parameters, refusal_sender) = (*self.get_light_client().get_parameters(), refusals.clone());
        let report_refusal = move |refusal| drop(refusal_sender.send(refusal));
        let submitter = Submitter::start(&self.0.pool, parameters, SubmitterConfig::default(), report_refusal);
        loop {
            let (mut entries, max_count) = (Vec::new(), self.0.view.borrow().fees.max_leg_count.min(MAX_ORDER_COUNT));
            let is_full = queue.recv_many(&mut entries, max_count).await == max_count;
            // The ledger skips a whole transaction if the account cannot pay its fees in one asset.
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            // An account that is frozen or not admitted can release a hold only in a transaction of its own.
            for release in entries.extract_if(.., |entry| matches!(entry.order.leg, Leg::Release { .. })) {
                tasks.spawn(self.clone().send_entries(vec![release], submitter.clone(), refusals.subscribe()));
            }
            entries.into_iter().for_each(|entry| {
                groups.entry((entry.order.leg.get_fee_asset(), entry.order.leg.get_weight())).or_default().push(entry)
            });
            for ((_, weight), mut entries) in groups {
                while !entries.is_empty() {
                    let part = entries.drain(..entries.len().min((max_count / weight).max(1))).collect();
                    tasks.spawn(self.clone().send_entries(part, submitter.clone(), refusals.subscribe()));
                }
            }
            while tasks.try_join_next().is_some() {}
            if !is_full {
                sleep(PACKING_INTERVAL).await;
            }
        }
    }

    async fn send_entries(self, entries: Vec<Entry>, submitter: Submitter, refusals: broadcast::Receiver<Refusal>) {
        let (entries, Shared { chain_id, account, config, tracker, .. }) =
            (self.remove_used_keys(entries).await, &*self.0);
        if entries.is_empty() {
            return;
        }
        let build_instruction = |entry: &Entry| Instruction {
            owner: None,
            key: entry.has_key.then_some(entry.order.key),
            legs: vec![entry.order.leg.clone()],
        };
        let mut compound =
            Compound { instructions: entries.iter().map(build_instruction).collect(), ..Compound::default() };
        // The fees that the orders were checked against can be as old as a pause or an outage.
        if !config.accepts_high_fee {
            self.0.view.borrow().fees.limit_fees(&mut compound);
        }
        let time_ms = get_unix_time_ms().max(self.0.view.borrow().audit_time_ms);
        let valid_until_ms = time_ms + config.validity.as_millis() as u64;
        let body = TransactionBody::new(chain_id, *account, rand::random(), valid_until_ms, compound.into());
        let (id, client) = (body.compute_id(chain_id), self.clone());
        let refusal_ids = tracker.record_transaction(&id, entries.iter().map(|entry| entry.prefix));
        // A hardware token blocks.
        let signature = tokio::task::spawn_blocking(move || client.0.signer.sign_id(&id)).await;
        let outcome = match signature.unwrap_or_else(|error| Err(error.into())) {
            Ok(authorization) => {
                let is_needed = || tracker.has_running_attempt(&refusal_ids);
                self.submit_repeatedly(&Transaction { body, authorization }, &submitter, refusals, is_needed).await
            }
            Err(error) => Outcome::NotSent(format!("the signer failed: {error}")),
        };
        tracker.end_sent_attempts(&refusal_ids, &outcome);
    }

    /// Ends the attempts whose keys a gateway knows. The ledger would charge a fee for each, and would execute one
    /// again whose caller has lost the first deadline.
    async fn remove_used_keys(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        let new_entries = Vec::from_iter(entries.iter().filter(|entry| entry.needs_lookup));
        let results = if new_entries.is_empty() { Ok(Vec::new()) } else { self.look_up_keys(&new_entries).await };
        let mut results = results.map(Vec::into_iter);
        entries.retain(|entry| {
            let outcome = match entry.needs_lookup.then(|| results.as_mut().map(Iterator::next)) {
                Some(Ok(Some(Some(outcome)))) => outcome,
                None | Some(Ok(_)) => return self.0.tracker.find_receipt(&entry.prefix).is_none(),
                Some(Err(error)) if error.is_forbidden() => Outcome::Forbidden(error.to_string()),
                Some(Err(error)) => Outcome::NotSent(format!("no gateway has looked up the key: {error}")),
            };
            self.0.tracker.end_attempt(&entry.prefix, &outcome);
            false
        });
        entries
    }

    /// Returns the reason for which the gateways expect the ledger to skip `transaction`.
    async fn find_exclusion(&self, transaction: &Transaction) -> Option<String> {
        let Action::Compound(compound) = &transaction.body.action else { return None };
        let (governance, mut requirements) = (self.get_governance(), Requirements::default());
        for asset in compound.iterate_legs().map(|(_, leg)| leg.get_fee_asset()) {
            requirements.add_debit(self.0.account, asset, governance.assets.get(usize::from(asset.0))?.fee);
        }
        let error = requirements.check_accounts(&self.0.pool, &governance.assets).await.err()?;
        let has_free_releases = ProtocolRules::for_version(self.0.view.borrow().protocol_version).has_free_releases;
        let is_permitted = has_free_releases && compound.iterate_legs().all(|(_, leg)| error.permits_leg(leg));
        (!is_permitted).then(|| error.to_string())
    }

    /// Submits `transaction` while `is_needed`, and returns the outcome of the attempts that no receipt has ended.
    async fn submit_repeatedly(
        &self,
        transaction: &Transaction,
        submitter: &Submitter,
        mut refusals: broadcast::Receiver<Refusal>,
        is_needed: impl Fn() -> bool,
    ) -> Outcome {
        let (tag, expiry_time) = (transaction.body.salt, Instant::now() + self.0.config.validity);
        let (mut gateway_index, mut delay) = (0, FIRST_RESUBMISSION_DELAY);
        while Instant::now() < expiry_time && is_needed() {
            if gateway_index == 1
                && let Some(cause) = self.find_exclusion(transaction).await
            {
                return Outcome::NotSent(cause);
            }
            if let Err(error) = submitter.submit_transaction(transaction, gateway_index, tag) {
                return Outcome::NotSent(error.to_string());
            }
            let resubmission_time = expiry_time.min(Instant::now() + delay);
            while let Ok(refusal) = timeout_at(resubmission_time, refusals.recv()).await {
                match refusal.ok().filter(|refusal| refusal.tag == tag && !refusal.was_accepted).map(|it| it.reason) {
                    Some(RefusalReason::Gateway(error)) if error.code == ErrorCode::KeyUsed => {
                        return Outcome::NeedsSearch;
                    }
                    Some(RefusalReason::Gateway(error)) if error.code == ErrorCode::Forbidden => {
                        return Outcome::Forbidden(RefusalReason::Gateway(error).to_string());
                    }
                    Some(reason @ RefusalReason::Gateway(_)) => {
                        return Outcome::NotSent(
                            self.find_exclusion(transaction).await.unwrap_or_else(|| reason.to_string()),
                        );
                    }
                    Some(RefusalReason::Expired) | None => {}
                }
            }
            (gateway_index, delay) = (gateway_index + 1, delay * 2);
        }
        Outcome::Unfinished
    }
}
