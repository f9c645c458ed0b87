//! Connects the calls that wait for a part with the receipts and refusals that arrive.

use std::collections::HashMap;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tilbury_orders::{AttemptResult, FinalReceipt, Part};
use tilbury_types::{ReceiptPrefix, TransactionId};
use tokio::sync::oneshot;

/// Number of parts with which a retry is answered without a request. They take about 40 MB.
const CACHED_PART_COUNT: usize = 131_072;
/// The legs of a cached part: those of a payment, or of an exchange with a commission.
const MAX_CACHED_LEG_COUNT: usize = 2;

#[derive(Default)]
struct Attempt {
    /// The ID of its first receipt if it has no key, or the ledger refuses that. It is known once it has a transaction.
    unkeyed_id: Option<TransactionId>,
    leg_count: usize,
    waiters: Vec<oneshot::Sender<AttemptResult>>,
}

/// A part whose receipts are arriving.
struct PartialPart {
    prefix: ReceiptPrefix,
    leg_count: usize,
    receipts: Vec<FinalReceipt>,
}

#[derive(Default)]
struct Attempts {
    by_prefix: HashMap<ReceiptPrefix, Attempt>,
    prefixes_by_unkeyed_id: HashMap<TransactionId, ReceiptPrefix>,
    partial_part: Option<PartialPart>,
}

impl Attempts {
    fn end_attempt(&mut self, prefix: &ReceiptPrefix, result: &AttemptResult) {
        if let Some(Attempt { unkeyed_id, waiters, .. }) = self.by_prefix.remove(prefix) {
            unkeyed_id.inspect(|id| _ = self.prefixes_by_unkeyed_id.remove(id));
            waiters.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
        }
    }

    fn end_sent_attempt(&mut self, unkeyed_id: &TransactionId, result: &AttemptResult) {
        if let Some(prefix) = self.prefixes_by_unkeyed_id.get(unkeyed_id).copied() {
            self.end_attempt(&prefix, result);
        }
    }

    /// Returns the part that `receipt` completes.
    fn assemble_part(&mut self, receipt: FinalReceipt) -> Option<(ReceiptPrefix, Part)> {
        let id = receipt.parse_id();
        // A gap in the subscription leaves a part incomplete. Its order then finds it by its key.
        let is_continued = |part: &PartialPart| {
            let next_sequence = part.receipts[0].receipt.outgoing_sequence + part.receipts.len() as u64;
            part.prefix == id.prefix && receipt.receipt.outgoing_sequence == next_sequence
        };
        let own_attempt = self.prefixes_by_unkeyed_id.get(&receipt.receipt.id).map(|prefix| &self.by_prefix[prefix]);
        let start_part = |leg_count| PartialPart { prefix: id.prefix, leg_count, receipts: Vec::new() };
        let mut part = match (own_attempt, self.partial_part.take().filter(is_continued)) {
            (Some(attempt), _) => start_part(attempt.leg_count),
            (None, Some(part)) => part,
            (None, None) if id.leg_index == 0 => start_part(id.leg_count.into()),
            (None, None) => return None,
        };
        part.receipts.push(receipt);
        if part.receipts.len() < part.leg_count {
            self.partial_part = Some(part);
            return None;
        }
        Some((part.prefix, part.receipts.into()))
    }
}

/// The account's recent parts, and at most one running attempt per key. A part without a key has the prefix of its
/// transaction's ID.
pub(super) struct Tracker {
    parts: Cache<ReceiptPrefix, Part>,
    attempts: Mutex<Attempts>,
}

impl Tracker {
    pub(super) fn new() -> Self {
        Self { parts: Cache::new(CACHED_PART_COUNT), attempts: Mutex::default() }
    }

    pub(super) fn find_part(&self, prefix: &ReceiptPrefix) -> Option<Part> {
        self.parts.get(prefix)
    }

    /// Waits for the running attempt of the key with `prefix`. If there is none, `start_attempt` starts one. The result can
    /// be that of other content, which the engine compares.
    pub(super) async fn await_result(&self, prefix: ReceiptPrefix, start_attempt: impl FnOnce()) -> AttemptResult {
        let (waiter, result) = oneshot::channel();
        {
            let mut attempts = self.attempts.lock();
            if let Some(part) = self.find_part(&prefix) {
                return AttemptResult::Executed(part);
            }
            let attempt = attempts.by_prefix.entry(prefix).or_insert_with(|| {
                start_attempt();
                Attempt::default()
            });
            attempt.waiters.push(waiter);
        }
        result.await.unwrap_or(AttemptResult::Unanswered)
    }

    /// Records that the attempt of `prefix` has `leg_count` legs in a transaction, of which the first has `unkeyed_id`.
    pub(super) fn record_attempt(&self, prefix: ReceiptPrefix, unkeyed_id: TransactionId, leg_count: usize) {
        let attempts = &mut *self.attempts.lock();
        let Some(attempt) = attempts.by_prefix.get_mut(&prefix) else { return };
        attempt.leg_count = leg_count;
        attempt.unkeyed_id.replace(unkeyed_id).inspect(|id| _ = attempts.prefixes_by_unkeyed_id.remove(id));
        attempts.prefixes_by_unkeyed_id.insert(unkeyed_id, prefix);
    }

    /// Returns the prefixes of those attempts with `unkeyed_ids` that are still running.
    pub(super) fn list_running_attempts(&self, unkeyed_ids: &[TransactionId]) -> Vec<ReceiptPrefix> {
        let attempts = self.attempts.lock();
        unkeyed_ids.iter().filter_map(|id| attempts.prefixes_by_unkeyed_id.get(id).copied()).collect()
    }

    pub(super) fn end_attempt(&self, prefix: &ReceiptPrefix, result: &AttemptResult) {
        self.attempts.lock().end_attempt(prefix, result);
    }

    /// Ends those attempts with `unkeyed_ids` that are still running.
    pub(super) fn end_sent_attempts(&self, unkeyed_ids: &[TransactionId], result: &AttemptResult) {
        let mut attempts = self.attempts.lock();
        unkeyed_ids.iter().for_each(|id| attempts.end_sent_attempt(id, result));
    }

    /// Ends the attempts that the account's outgoing `receipts` concern.
    pub(super) fn record_receipts(&self, receipts: impl Iterator<Item = FinalReceipt>) {
        let mut attempts = self.attempts.lock();
        for receipt in receipts {
            let tilbury_types::Receipt { id, code, .. } = receipt.receipt;
            if code.is_refusal() {
                attempts.end_sent_attempt(&id, &AttemptResult::Refused(id, code));
            } else if let Some((prefix, part)) = attempts.assemble_part(receipt) {
                if part.len() <= MAX_CACHED_LEG_COUNT {
                    self.parts.insert(prefix, part.clone());
                }
                attempts.end_attempt(&prefix, &AttemptResult::Executed(part));
            }
        }
    }
}
