//! Connects the calls that wait for a key with the receipts and refusals that arrive.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tilbury_types::{KeyedReceiptId, ReceiptPrefix, ResultCode, TransactionId};
use tokio::sync::oneshot;

use super::Order;
use crate::FinalReceipt;

/// Number of receipts with which a retry is answered without a request. They take about 40 MB.
const CACHED_RECEIPT_COUNT: usize = 131_072;

/// How one attempt of an order has ended.
#[derive(Clone)]
pub(super) enum Outcome {
    /// The key has this receipt, from any attempt.
    Executed(Arc<FinalReceipt>),
    /// A gateway's look-up has a receipt of the key, whatever the others answer.
    Claimed,
    /// A gateway has refused the key as used, or none has denied its receipt.
    NeedsSearch,
    /// The ledger has refused the attempt, with this receipt.
    Refused(TransactionId, ResultCode),
    NotSent(String),
    Forbidden(String),
    /// The attempt has expired, or was that of another order with the key.
    Unfinished,
}

struct Attempt {
    order: Order,
    /// The ID of its receipt if it has no key, or the ledger refuses that. It is known once the attempt has a transaction.
    refusal_id: Option<TransactionId>,
    waiters: Vec<oneshot::Sender<Outcome>>,
}

#[derive(Default)]
struct Attempts {
    by_prefix: HashMap<ReceiptPrefix, Attempt>,
    prefixes_by_refusal_id: HashMap<TransactionId, ReceiptPrefix>,
}

impl Attempts {
    fn end_attempt(&mut self, prefix: &ReceiptPrefix, outcome: &Outcome) {
        if let Some(Attempt { refusal_id, waiters, .. }) = self.by_prefix.remove(prefix) {
            refusal_id.inspect(|id| _ = self.prefixes_by_refusal_id.remove(id));
            waiters.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
        }
    }

    fn end_sent_attempt(&mut self, refusal_id: &TransactionId, outcome: &Outcome) {
        if let Some(prefix) = self.prefixes_by_refusal_id.get(refusal_id).copied() {
            self.end_attempt(&prefix, outcome);
        }
    }
}

/// The account's recent receipts, and at most one running attempt per key.
pub(super) struct Tracker {
    receipts: Cache<ReceiptPrefix, Arc<FinalReceipt>>,
    attempts: Mutex<Attempts>,
}

impl Tracker {
    pub(super) fn new() -> Self {
        Self { receipts: Cache::new(CACHED_RECEIPT_COUNT), attempts: Mutex::default() }
    }

    pub(super) fn find_receipt(&self, prefix: &ReceiptPrefix) -> Option<Arc<FinalReceipt>> {
        self.receipts.get(prefix)
    }

    /// Waits for the running attempt of the key with `prefix`. If there is none, `start_attempt` starts one for `order`.
    pub(super) async fn await_outcome(
        &self,
        prefix: ReceiptPrefix,
        order: &Order,
        start_attempt: impl FnOnce(),
    ) -> Outcome {
        let (waiter, outcome) = oneshot::channel();
        let is_own_order = {
            let mut attempts = self.attempts.lock();
            if let Some(receipt) = self.find_receipt(&prefix) {
                return Outcome::Executed(receipt);
            }
            let attempt = attempts.by_prefix.entry(prefix).or_insert_with(|| {
                start_attempt();
                Attempt { order: order.clone(), refusal_id: None, waiters: Vec::new() }
            });
            attempt.waiters.push(waiter);
            attempt.order == *order
        };
        let outcome = outcome.await.ok().filter(|outcome| is_own_order || matches!(outcome, Outcome::Executed(_)));
        outcome.unwrap_or(Outcome::Unfinished)
    }

    /// Records that the transaction `id` has the attempts of `prefixes`, in this order. Returns their refusal IDs.
    pub(super) fn record_transaction(
        &self,
        id: &TransactionId,
        prefixes: impl Iterator<Item = ReceiptPrefix>,
    ) -> Vec<TransactionId> {
        let attempts = &mut *self.attempts.lock();
        let record_attempt = |(index, prefix)| {
            let (attempt, refusal_id) = (attempts.by_prefix.get_mut(&prefix)?, id.to_receipt_id(index));
            attempt.refusal_id.replace(refusal_id).inspect(|id| _ = attempts.prefixes_by_refusal_id.remove(id));
            attempts.prefixes_by_refusal_id.insert(refusal_id, prefix);
            Some(refusal_id)
        };
        prefixes.enumerate().filter_map(record_attempt).collect()
    }

    pub(super) fn has_running_attempt(&self, refusal_ids: &[TransactionId]) -> bool {
        let attempts = self.attempts.lock();
        refusal_ids.iter().any(|id| attempts.prefixes_by_refusal_id.contains_key(id))
    }

    /// Ends the attempt of `prefix`, which has no transaction.
    pub(super) fn end_attempt(&self, prefix: &ReceiptPrefix, outcome: &Outcome) {
        self.attempts.lock().end_attempt(prefix, outcome);
    }

    /// Ends those attempts with `refusal_ids` that are still running.
    pub(super) fn end_sent_attempts(&self, refusal_ids: &[TransactionId], outcome: &Outcome) {
        let mut attempts = self.attempts.lock();
        refusal_ids.iter().for_each(|id| attempts.end_sent_attempt(id, outcome));
    }

    /// Ends the attempt that the account's outgoing `receipt` concerns.
    pub(super) fn record_receipt(&self, receipt: FinalReceipt) {
        let (id, code, mut attempts) = (receipt.receipt.id, receipt.receipt.code, self.attempts.lock());
        let KeyedReceiptId { prefix, leg_index, .. } = KeyedReceiptId::from_id(&id);
        if code.is_refusal() {
            attempts.end_sent_attempt(&id, &Outcome::Refused(id, code));
        } else if attempts.prefixes_by_refusal_id.contains_key(&id) {
            attempts.end_sent_attempt(&id, &Outcome::Executed(Arc::new(receipt)));
        } else if leg_index == 0 {
            let receipt = Arc::new(receipt);
            self.receipts.insert(prefix, receipt.clone());
            attempts.end_attempt(&prefix, &Outcome::Executed(receipt));
        }
    }
}
