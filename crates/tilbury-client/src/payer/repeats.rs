//! Comparison of the rows that need a signature with the payments outside their batch.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use tilbury_types::{ReceiptDetail, encode};

use super::error::PayError;
use super::journal::{BatchRecord, ForeignReceipt, Journal, encode_action_key};
use super::plan::PayableRow;
use super::row::{PaymentKey, Row, get_payment_key};
use crate::guard::Guard;

/// Everything that the sender has sent outside one batch.
pub(super) struct OtherPayments<'a> {
    pub(super) journal: &'a Journal,
    pub(super) batch_name: &'a str,
    /// The unreported batches that are not running.
    pub(super) stopped_batches: &'a [BatchRecord],
    pub(super) foreign_receipts: &'a [ForeignReceipt],
}

/// What another batch has in common with a file.
#[derive(Default)]
struct Overlap {
    keys: BTreeSet<PaymentKey>,
    /// The first payable row whose recipient and amount that batch has paid or can pay.
    repeated_line_number: Option<u64>,
}

impl OtherPayments<'_> {
    /// Refuses a row if a stopped run has sent an equal one, or if one was sent after the row's own attempt. In both
    /// cases the user has probably retried under another name.
    pub(super) fn check_retries(&self, payable_rows: &[PayableRow]) -> Result<(), PayError> {
        let mut foreign_payments = HashMap::new();
        for ForeignReceipt { summary, detail } in self.foreign_receipts {
            if let ReceiptDetail::Transfer { transfer, .. } = detail {
                foreign_payments.insert(encode(transfer), summary);
            }
        }
        // Of equal rows, the one with the oldest attempt decides.
        let mut actions = BTreeMap::new();
        for PayableRow { row, unpaid_attempt, .. } in payable_rows {
            let first_sequence =
                unpaid_attempt.filter(|_| Guard::LaterPayment.is_enabled()).map(|own| own.first_sequence);
            if first_sequence.is_some() || !self.stopped_batches.is_empty() {
                let entry = actions.entry(encode_action_key(&row.action)).or_insert((row.line_number, u64::MAX));
                entry.1 = entry.1.min(first_sequence.unwrap_or(u64::MAX));
            }
        }
        for (key, (line_number, first_sequence)) in actions {
            let other_attempts = self.journal.list_other_attempts(self.batch_name, &key)?;
            for (batch, attempt) in other_attempts.into_iter().filter(|(_, attempt)| attempt.is_live()) {
                let is_stopped = self.stopped_batches.iter().any(|stopped| stopped.name == batch.name);
                if is_stopped && Guard::UnreportedPayment.is_enabled() {
                    return Err(PayError::UnreportedPayment { line_number, id: attempt.id, batch_name: batch.name });
                }
                if attempt.first_sequence >= first_sequence {
                    return Err(PayError::PaidElsewhere { line_number, id: attempt.id });
                }
            }
            if let Some(summary) = foreign_payments.get(&key).filter(|summary| summary.sequence >= first_sequence) {
                return Err(PayError::PaidElsewhere { line_number, id: summary.id });
            }
        }
        Ok(())
    }

    /// Dismisses the stopped batches that have a live attempt equal to one of `payable_rows`.
    pub(super) fn dismiss_repeated_batches(&self, payable_rows: &[PayableRow]) -> Result<(), PayError> {
        let actions: HashSet<_> = payable_rows.iter().map(|payable| encode(&payable.row.action)).collect();
        for BatchRecord { name, .. } in self.stopped_batches {
            let attempts = self.journal.load_attempts(name)?;
            if attempts.iter().any(|attempt| attempt.is_live() && actions.contains(&encode(attempt.get_action()))) {
                self.journal.dismiss_batch(name)?;
            }
        }
        Ok(())
    }

    /// Refuses a file with `rows` that can be a copy of an earlier one. A spreadsheet rewrites references when it saves
    /// a copy, so recipients and amounts are compared too.
    pub(super) fn check_copies(&self, rows: &[Row], payable_rows: &[PayableRow]) -> Result<(), PayError> {
        let keys: BTreeSet<_> = rows.iter().filter_map(|row| get_payment_key(&row.action)).collect();
        let (mut key_lines, mut action_lines) = (HashMap::new(), HashMap::new());
        for PayableRow { row, .. } in payable_rows.iter().rev() {
            key_lines.extend(get_payment_key(&row.action).map(|key| (key, row.line_number)));
            action_lines.insert(encode(&row.action), row.line_number);
        }
        let mut overlaps = BTreeMap::<String, Overlap>::new();
        for recipient in keys.iter().map(|key| key.0).collect::<BTreeSet<_>>() {
            let other_attempts = self.journal.list_other_attempts(self.batch_name, &recipient.0)?;
            for (batch, attempt) in other_attempts.into_iter().filter(|(batch, _)| batch.is_named) {
                let Some(key) = get_payment_key(attempt.get_action()).filter(|key| keys.contains(key)) else {
                    continue;
                };
                if let Some(line_number) = action_lines.get(&encode(attempt.get_action())).filter(|_| attempt.is_live())
                {
                    return Err(PayError::RepeatedRow { line_number: *line_number, batch_name: batch.name });
                }
                let overlap = overlaps.entry(batch.name).or_default();
                overlap.keys.insert(key);
                let line_number = key_lines.get(&key).copied().filter(|_| attempt.is_live());
                overlap.repeated_line_number = overlap.repeated_line_number.into_iter().chain(line_number).min();
            }
        }
        for (batch_name, overlap) in overlaps.into_iter().filter(|_| Guard::SimilarBatch.is_enabled()) {
            // Most of the smaller batch must match. One equal amount does not make a file the copy of a single payment.
            // Of a batch that has run elsewhere, only the paid rows are known, so one match counts.
            let is_similar = |action_count: usize| 2 * overlap.keys.len() > keys.len().min(action_count.max(2));
            if let Some(line_number) = overlap.repeated_line_number
                && self.journal.count_actions(&batch_name)?.is_none_or(is_similar)
            {
                return Err(PayError::RepeatedRow { line_number, batch_name });
            }
        }
        // Foreign receipts have no batches to compare, and their expired transactions are unknown, so one match counts.
        for ForeignReceipt { summary, detail } in self.foreign_receipts.iter().rev() {
            if let ReceiptDetail::Transfer { transfer, .. } = detail
                && let Some(line_number) = key_lines.get(&(transfer.recipient, transfer.asset, transfer.amount))
                && Guard::ForeignPayment.is_enabled()
            {
                return Err(PayError::PaidElsewhere { line_number: *line_number, id: summary.id });
            }
        }
        Ok(())
    }
}
