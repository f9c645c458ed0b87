//! Sends the pending attempts of a batch, and proves the fate of each from the sender's outgoing receipts.
//!
//! The subscription yields every receipt of the sender from the batch's `next_sequence` on. An attempt whose ID is
//! among them has executed. An audit proves that the receipts before its block are complete, so an attempt that is
//! still pending then, and that expired before that block's timestamp, can never execute.

use std::collections::HashMap;
use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_light::{VerifiedAccount, VerifiedReceipts};
use tilbury_types::TransactionId;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, sleep_until};

use super::journal::Batch;
use super::{Fate, Payer, Progress};
use crate::{
    ClientError, EventKind, Refusal, Submitter, SubmitterConfig, Subscription, SubscriptionConfig, get_unix_time_ms,
};

/// Time between audits, and between writes of the proven fates. A fate that a crash loses is proven again.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Number of consecutive transactions that go to one gateway.
const CHUNK_LENGTH: usize = 1024;

struct Settlement<'a> {
    batch: &'a mut Batch,
    /// The index of each attempt without a fate.
    pending_attempts: HashMap<TransactionId, usize>,
    unsaved_attempts: Vec<usize>,
}

impl Settlement<'_> {
    fn record_receipts(&mut self, verified: &VerifiedReceipts) {
        for receipt in verified.get_receipts() {
            if let Some(index) = self.pending_attempts.remove(&receipt.id) {
                let height = verified.get_block().get_height();
                self.batch.attempts[index].fate = Some(Fate::Executed { height, code: receipt.code });
                self.unsaved_attempts.push(index);
            }
            self.batch.next_sequence = receipt.outgoing_sequence + 1;
        }
    }

    fn record_audit(&mut self, account: &VerifiedAccount) {
        self.pending_attempts.retain(|_, index| {
            let attempt = &mut self.batch.attempts[*index];
            if account.is_after_expiry(attempt.transaction.body.valid_until_ms) {
                attempt.fate = Some(Fate::NeverExecuted { height: account.get_block().get_height() });
                self.unsaved_attempts.push(*index);
            }
            attempt.fate.is_none()
        });
    }

    /// Submits those of `indices` that can still execute. Each `round` shifts the assignment of gateways by one.
    fn submit_attempts(&self, submitter: &Submitter, indices: &[usize], round: usize) {
        let now_ms = get_unix_time_ms();
        for (position, index) in indices.iter().enumerate() {
            let attempt = &self.batch.attempts[*index];
            if attempt.fate.is_none() && attempt.transaction.body.valid_until_ms >= now_ms {
                // A transaction that does not fit in the queue is submitted in a later round.
                let _ =
                    submitter.submit_transaction(&attempt.transaction, round + position / CHUNK_LENGTH, *index as u64);
            }
        }
    }
}

impl Payer {
    /// Sends the attempts at `sendable_indices`, and waits for all fates of `batch`, at most until `deadline`.
    pub(super) async fn settle_batch(
        &mut self,
        batch: &mut Batch,
        sendable_indices: &[usize],
        deadline: Instant,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<(), ClientError> {
        let attempts = batch.attempts.iter().enumerate();
        let pending_attempts: HashMap<_, _> =
            attempts.filter_map(|(index, attempt)| attempt.fate.is_none().then_some((attempt.id, index))).collect();
        let total_count = pending_attempts.len();
        if total_count == 0 {
            return Ok(());
        }
        let stream = ReceiptStream::Outgoing { address: self.key.get_address() };
        let config = SubscriptionConfig { audit_interval: Some(TICK_INTERVAL), ..self.config.subscription };
        let mut subscription =
            Subscription::new(self.pool.clone(), self.light_client.clone(), stream, batch.next_sequence, config);
        let (refusal_sender, mut refusals) = mpsc::channel(1);
        let report_refusal = move |refusal: Refusal| drop(refusal_sender.try_send(refusal.reason));
        let parameters = *self.light_client.get_parameters();
        let submitter = Submitter::start(&self.pool, parameters, SubmitterConfig::default(), report_refusal);
        let mut settlement = Settlement { batch, pending_attempts, unsaved_attempts: Vec::new() };
        let (mut ticks, mut round) = (interval(TICK_INTERVAL), 0);
        let result = loop {
            report_progress(Progress::Proven { count: total_count - settlement.pending_attempts.len(), total_count });
            if settlement.pending_attempts.is_empty() {
                break Ok(());
            }
            tokio::select! {
                () = sleep_until(deadline) => break Ok(()),
                event = subscription.receive_event() => match event {
                    Ok(event) => match event.kind {
                        EventKind::Receipts(verified) => settlement.record_receipts(&verified),
                        EventKind::Audited(account) => settlement.record_audit(&account),
                        EventKind::Disconnected(error) | EventKind::Stalled(error) => {
                            let gateway = self.pool.get_gateway(event.gateway_index);
                            report_progress(Progress::Warning(format!("{gateway}: {error}")));
                        }
                        _ => {}
                    },
                    Err(error) => break Err(error),
                },
                _ = ticks.tick() => {
                    // A gateway can accept a transaction and discard it, so an idle submitter starts another round.
                    if settlement.unsaved_attempts.is_empty() && submitter.get_pending_count() == 0 {
                        settlement.submit_attempts(&submitter, sendable_indices, round);
                        round += 1;
                    }
                    if let Ok(reason) = refusals.try_recv() {
                        report_progress(Progress::Warning(reason.to_string()));
                    }
                    if !settlement.unsaved_attempts.is_empty() {
                        self.journal.save_batch(settlement.batch, settlement.unsaved_attempts.drain(..))?;
                    }
                }
            }
        };
        self.light_client = subscription.get_light_client().clone();
        self.journal.save_batch(settlement.batch, settlement.unsaved_attempts)?;
        result
    }
}
