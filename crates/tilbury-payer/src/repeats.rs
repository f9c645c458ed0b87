//! The comparison of the rows that need a signature with the payments outside their batch.
//!
//! A spreadsheet rewrites references when it saves a copy, so a payment *resembles* a row if it has its recipient, asset
//! and amount. It *equals* the row if it has its whole action. A live payment stops a row in these cases:
//!
//! | the payment | and |
//! |---|---|
//! | equals the row | the row's batch is named by a path, so its file can be a copy |
//! | resembles it | the same, and the payment is foreign or its batch is similar to the file |
//! | equals it | the payment's run stopped without a result |
//! | resembles it | it followed the row's first attempt, so the user has probably retried under another name |
//! | equals it | it followed the batch's first attempt, refusal or offline build |
//! | resembles it, or has its invoice | it followed such a refusal or build, and has no name or is a single payment beside a file |
//! | equals it, but for one field at most | it is foreign, and the signer cannot test whether it belongs to the batch |
//! | has its invoice, and its recipient or amount | it followed the row's first attempt, or the file is a corrected copy of its batch |
//! | has its recipient and reference | the row pays a deposit, or pays a request and has its amount too |

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use tilbury_types::{Action, TransactionId, Transfer, encode};

use super::corrected_copies::check_corrected_copy;
use super::edits::{check_edited_payments, iterate_edited_receipts, iterate_match_keys};
use super::error::PayError;
use super::journal::{BatchRecord, ForeignReceipt};
use super::other_payments::{OtherPayment, OtherPayments, encode_group_key};
use super::plan::PayableRow;
use super::row::{Row, get_payment_key, get_transfer, is_obligation_name, is_same_obligation};
use crate::guard::Guard;

/// What decides which payments stop a batch's rows.
#[derive(Clone)]
pub(super) struct Comparison<'a> {
    pub(super) others: &'a OtherPayments<'a>,
    /// The unreported batches that are not running.
    pub(super) stopped_batches: &'a [BatchRecord],
    /// Whether the batch's name comes from a file's path.
    pub(super) is_derived: bool,
    /// Whether the batch is a file, and not a single payment.
    pub(super) is_file: bool,
    /// The lowest sequence number of an attempt that an earlier run of the batch made.
    pub(super) start_sequence: Option<u64>,
    /// The sequence number at which the batch was first refused, or built for offline signers.
    pub(super) order_sequence: Option<u64>,
    /// The foreign receipts that are known to be the mints of other deposits.
    pub(super) other_mints: HashSet<TransactionId>,
    /// Whether an earlier run can have left a row unpaid of which the journal has no attempt.
    pub(super) has_unknown_rows: bool,
    /// The foreign receipts that can belong to the batch although it has not recognized them, in ascending order.
    pub(super) unattributed_receipts: Vec<&'a ForeignReceipt>,
}

/// The rows that have one action, or that resemble each other.
#[derive(Default)]
struct RowGroup {
    /// Number of their different actions.
    action_count: usize,
    /// The first of them that needs a signature.
    payable_line_number: Option<u64>,
    /// The sequence number from which a payment can be the retry of one of them, and that row's line number.
    retry_start: Option<(u64, u64)>,
}

impl RowGroup {
    fn add_payable_row(&mut self, line_number: u64, first_sequence: Option<u64>) {
        self.payable_line_number.get_or_insert(line_number);
        let retry_start = first_sequence.filter(|_| Guard::LaterPayment.is_enabled()).map(|it| (it, line_number));
        self.retry_start = self.retry_start.into_iter().chain(retry_start).min();
    }

    fn find_retried_row(&self, payment: &OtherPayment) -> Option<u64> {
        self.retry_start.filter(|(sequence, _)| payment.sequence >= *sequence).map(|(_, line_number)| line_number)
    }
}

/// What another batch has in common with a file.
#[derive(Default)]
struct Overlap {
    /// Its different actions that resemble a row, by their resemblance.
    actions: BTreeMap<Vec<u8>, BTreeSet<Vec<u8>>>,
    /// The first payable row that a live payment of that batch resembles, and that payment.
    repeated_row: Option<(u64, OtherPayment)>,
}

/// Returns the bytes that the actions which resemble `action` have in common.
pub(super) fn encode_resemblance(action: &Action) -> Vec<u8> {
    get_payment_key(action).map_or_else(|| encode(action), |key| encode(&key))
}

impl Comparison<'_> {
    /// Refuses `payable_rows`, which are among the batch's `rows`, if another payment can have paid one of them.
    pub(super) fn check_rows(&self, rows: &[Row], payable_rows: &[PayableRow]) -> Result<(), PayError> {
        let is_extended = payable_rows.len() < rows.len();
        let (mut similar_rows, mut row_actions) = (HashMap::<_, RowGroup>::new(), HashSet::new());
        for row in rows.iter().filter(|row| row_actions.insert(encode(&row.action))) {
            similar_rows.entry(encode_resemblance(&row.action)).or_default().action_count += 1;
        }
        let mut equal_rows = HashMap::<_, RowGroup>::new();
        for payable @ PayableRow { row: Row { line_number, action }, .. } in payable_rows {
            let retry_sequence = self.get_retry_sequence(payable);
            similar_rows.entry(encode_resemblance(action)).or_default().add_payable_row(*line_number, retry_sequence);
            equal_rows
                .entry(encode(action))
                .or_default()
                .add_payable_row(*line_number, self.start_sequence.into_iter().chain(self.order_sequence).min());
        }
        let (mut overlaps, mut retry_error) = (BTreeMap::<Option<String>, Overlap>::new(), None);
        for group_key in rows.iter().map(|row| encode_group_key(&row.action)).collect::<BTreeSet<_>>() {
            for payment in self.others.list_payments(&group_key)? {
                if let [PayableRow { row, .. }] = payable_rows
                    && payment.is_live
                    && is_same_obligation(self.others.batch_name, &row.action, &payment.action)
                {
                    return Err(PayError::EditedPayment { line_number: row.line_number, id: payment.id });
                }
                let key = encode_resemblance(&payment.action);
                let Some(similar) = similar_rows.get(&key) else { continue };
                let equal = equal_rows.get(&encode(&payment.action)).filter(|_| payment.is_live);
                if payment.is_live && retry_error.is_none() {
                    retry_error = self.detect_retry(&payment, similar, equal)?;
                }
                if !self.can_be_original(&payment) {
                    continue;
                }
                if let Some(line_number) = equal.and_then(|group| group.payable_line_number) {
                    return self.refuse_copy(rows, line_number, &payment, is_extended);
                }
                let overlap = overlaps.entry(payment.batch.as_ref().map(|batch| batch.name.clone())).or_default();
                overlap.actions.entry(key).or_default().insert(encode(&payment.action));
                if let Some(line_number) = similar.payable_line_number.filter(|_| payment.is_live)
                    && overlap.repeated_row.as_ref().is_none_or(|(first, _)| line_number < *first)
                {
                    overlap.repeated_row = Some((line_number, payment));
                }
            }
        }
        let mut resemblances = BTreeMap::new();
        for (batch_name, Overlap { actions, repeated_row }) in overlaps.into_iter().rev() {
            // Many rows can share a recipient and an amount, as those to a bridge do.
            let match_count = actions.iter().map(|(key, it)| it.len().min(similar_rows[key].action_count)).sum();
            resemblances.insert(batch_name.clone(), match_count);
            let Some((line_number, payment)) = repeated_row else { continue };
            if self.others.is_similar_batch(batch_name.as_deref(), actions.len(), similar_rows.len(), is_extended)?
                || self.others.is_similar_batch(batch_name.as_deref(), match_count, row_actions.len(), is_extended)?
            {
                return self.refuse_copy(rows, line_number, &payment, is_extended);
            }
        }
        retry_error.map_or(Ok(()), Err)?;
        let mut receipts = iterate_edited_receipts(self.others.batch_name, &self.unattributed_receipts, payable_rows);
        if let Some((line_number, receipt)) = receipts.next().filter(|_| Guard::EditedReceipt.is_enabled()) {
            return Err(PayError::UnrecognizedReceipt { line_number, id: receipt.id });
        }
        check_edited_payments(self, rows, payable_rows, &resemblances)?;
        // A file that has sent rows of its own is extended, and no copy.
        if self.is_derived && !is_extended && Guard::EditedPayment.is_enabled() {
            check_corrected_copy(self.others, rows, payable_rows)?;
        }
        Ok(())
    }

    /// Fails because the file of `rows` can repeat `payment` at `line_number`. The error advises the name of that payment's
    /// batch only if the file repeats nothing under it. One that `is_extended` would repeat its own rows.
    fn refuse_copy(
        &self,
        rows: &[Row],
        line_number: u64,
        payment: &OtherPayment,
        is_extended: bool,
    ) -> Result<(), PayError> {
        match &payment.batch {
            Some(batch) if batch.is_named && !is_extended && self.can_continue_batch(&batch.name, rows)? => {
                Err(PayError::RepeatedRow { line_number, batch_name: batch.name.clone() })
            }
            _ => Err(PayError::PaidElsewhere { line_number, id: payment.id }),
        }
    }

    /// Returns whether no live payment outside the batch `name` matches one of `rows` that this batch has never signed.
    fn can_continue_batch(&self, name: &str, rows: &[Row]) -> Result<bool, PayError> {
        let attempts = self.others.journal.load_attempts(name)?;
        let signed_actions: HashSet<_> = attempts.iter().map(|attempt| encode(attempt.get_action())).collect();
        let new_actions = rows.iter().map(|row| &row.action).filter(|it| !signed_actions.contains(&encode(*it)));
        let keys: HashSet<_> = new_actions.filter_map(get_transfer).flat_map(iterate_match_keys).collect();
        let is_match = |transfer: &Transfer| iterate_match_keys(transfer).any(|key| keys.contains(&key));
        let is_repeated = |payment: &OtherPayment| {
            payment.is_live
                && payment.batch.as_ref().is_none_or(|batch| batch.name != name)
                && get_transfer(&payment.action).is_some_and(is_match)
        };
        for recipient in self.others.list_recipients(is_match)? {
            if self.others.list_payments(&recipient.0)?.iter().any(is_repeated) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the sequence number from which a payment can be a retry of `payable`.
    pub(super) fn get_retry_sequence(&self, payable: &PayableRow) -> Option<u64> {
        payable.first_sequence.into_iter().chain(self.start_sequence.filter(|_| self.has_unknown_rows)).min()
    }

    /// Returns whether `payment` can have replaced a row that was waiting for funds or signatures. Batches often wait
    /// together, so one with a name replaces only equal rows, unless it is a single payment beside a file. A foreign
    /// receipt can be a single payment.
    pub(super) fn is_interim_payment(&self, payment: &OtherPayment) -> Result<bool, PayError> {
        if self.order_sequence.is_none_or(|sequence| payment.sequence < sequence) {
            return Ok(false);
        }
        let Some(batch) = payment.batch.as_ref().filter(|batch| batch.has_chosen_name()) else { return Ok(true) };
        Ok(self.is_file && self.others.is_single_payment(&batch.name)?)
    }

    /// Returns whether the batch counts as a copy if it repeats `payment`.
    fn can_be_original(&self, payment: &OtherPayment) -> bool {
        self.is_derived
            && match &payment.batch {
                Some(batch) => batch.is_named || Guard::SinglePayment.is_enabled(),
                None => Guard::ForeignPayment.is_enabled(),
            }
    }

    /// Returns the error if the live `payment` stops one of the `similar` or `equal` rows under any batch name.
    fn detect_retry(
        &self,
        payment: &OtherPayment,
        similar: &RowGroup,
        equal: Option<&RowGroup>,
    ) -> Result<Option<PayError>, PayError> {
        let id = payment.id;
        let is_other_obligation = equal.is_none()
            || self.other_mints.contains(&id)
            || payment.batch.as_ref().is_some_and(|it| is_obligation_name(&it.name));
        if is_obligation_name(self.others.batch_name) && is_other_obligation {
            return Ok(None);
        }
        let is_unattributed =
            || self.unattributed_receipts.binary_search_by_key(&payment.sequence, |it| it.summary.sequence).is_ok();
        let is_stopped = |batch: &BatchRecord| self.stopped_batches.iter().any(|stopped| stopped.name == batch.name);
        let is_interim = similar.payable_line_number.is_some() && self.is_interim_payment(payment)?;
        Ok(match (equal.and_then(|group| group.payable_line_number), &payment.batch) {
            (Some(line_number), Some(batch)) if is_stopped(batch) && Guard::UnreportedPayment.is_enabled() => {
                Some(PayError::UnreportedPayment { line_number, id, batch_name: batch.name.clone() })
            }
            (Some(line_number), None) if is_unattributed() => Some(PayError::UnrecognizedReceipt { line_number, id }),
            _ => (equal.into_iter().chain([similar]).find_map(|group| group.find_retried_row(payment)))
                .or(similar.payable_line_number.filter(|_| is_interim))
                .map(|line_number| PayError::PaidElsewhere { line_number, id }),
        })
    }
}
