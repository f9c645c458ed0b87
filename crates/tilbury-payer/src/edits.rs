//! The comparison of rows with the payments outside their batch of which they can be edits.
//!
//! A correction changes a row's recipient, amount or reference, so it keeps two of the three. A row that keeps fewer
//! cannot be told from a new payment.

use std::collections::{BTreeMap, HashMap, HashSet};

use tilbury_types::{Action, Amount, Reference, Transfer, encode};

use super::error::PayError;
use super::journal::{Attempt, ForeignReceipt, ReceiptSummary};
use super::plan::PayableRow;
use super::repeats::Comparison;
use super::row::{Row, get_payment_key, get_transfer, is_obligation_name};
use crate::guard::Guard;

/// The encoded fields that an edit keeps.
pub(super) type EditKey = Vec<u8>;

/// Returns what `transfer` has in common with an edit of its amount or asset, and with one of its recipient.
pub(super) fn list_edit_keys(transfer: &Transfer) -> [EditKey; 2] {
    let Transfer { recipient, asset, amount, reference, .. } = transfer;
    [encode(&(0u8, recipient, reference)), encode(&(1u8, asset, amount, reference))]
}

/// Returns what `transfer`, if it had `amount`, has in common with an edit of its reference.
pub(super) fn encode_reference_edit(transfer: &Transfer, amount: u64) -> EditKey {
    encode(&(2u8, transfer.recipient, transfer.asset, Amount(amount)))
}

/// Iterates over what `transfer` has in common with each edit of one field.
fn iterate_edit_keys(transfer: &Transfer) -> impl Iterator<Item = EditKey> + use<> {
    list_edit_keys(transfer).into_iter().chain([encode_reference_edit(transfer, transfer.amount.0)])
}

/// As [`iterate_edit_keys`], except that only an invoice counts as a reference.
pub(super) fn iterate_match_keys(transfer: &Transfer) -> impl Iterator<Item = EditKey> + use<> {
    let invoice_keys = matches!(transfer.reference, Reference::Invoice(_)).then(|| list_edit_keys(transfer));
    invoice_keys.into_iter().flatten().chain([encode_reference_edit(transfer, transfer.amount.0)])
}

/// Iterates over the recipient, the amount and, unless it is empty, the reference of `transfer`.
fn iterate_field_keys(transfer: &Transfer) -> impl Iterator<Item = EditKey> + use<> {
    let Transfer { recipient, amount, reference, .. } = transfer;
    let reference_key = (*reference != Reference::None).then(|| encode(&(2u8, reference)));
    [encode(&(0u8, recipient)), encode(&(1u8, amount))].into_iter().chain(reference_key)
}

/// The lowest [`Attempt::first_sequence`] of the unpaid transfers that a batch no longer has, by each of their fields.
pub(super) struct RemovedRows(HashMap<EditKey, u64>);

impl RemovedRows {
    /// Indexes the unpaid ones of `attempts`, whose actions have lost a row.
    pub(super) fn new<'a>(attempts: impl Iterator<Item = &'a Attempt>) -> Self {
        let mut sequences = HashMap::new();
        for attempt in attempts.filter(|it| !it.is_live() && !it.is_start_marker()) {
            for key in get_transfer(attempt.get_action()).into_iter().flat_map(iterate_field_keys) {
                let sequence = sequences.entry(key).or_insert(u64::MAX);
                *sequence = attempt.first_sequence.min(*sequence);
            }
        }
        Self(sequences)
    }

    /// Returns the lowest sequence number of an attempt of which `action` can be the correction.
    pub(super) fn find_first_sequence(&self, action: &Action) -> Option<u64> {
        let transfer = get_transfer(action).filter(|_| !self.0.is_empty())?;
        iterate_field_keys(transfer).filter_map(|key| self.0.get(&key).copied()).min()
    }
}

/// Iterates over those of `receipts` of which one of `payable_rows` can be an edit, each with that row's line number.
/// The signer cannot test whether `receipts` belong to the batch `batch_name`.
pub(super) fn iterate_edited_receipts(
    batch_name: &str,
    receipts: &[&ForeignReceipt],
    payable_rows: &[PayableRow],
) -> impl Iterator<Item = (u64, ReceiptSummary)> {
    let mut line_numbers = HashMap::new();
    for Row { line_number, action } in payable_rows.iter().rev().map(|it| it.row).filter(|_| !receipts.is_empty()) {
        let Some(transfer @ &Transfer { amount: Amount(units), .. }) = get_transfer(action) else { continue };
        // Version 0.2.0 could read an amount wrongly by a factor of 1,000, and its reference too.
        let amounts = [Some(units), units.checked_mul(1000), units.is_multiple_of(1000).then_some(units / 1000)];
        // The name of an obligation determines its reference.
        let amounts = amounts.into_iter().flatten().filter(|_| !is_obligation_name(batch_name));
        let keys = amounts.map(|amount| encode_reference_edit(transfer, amount)).chain(list_edit_keys(transfer));
        line_numbers.extend(keys.map(|key| (key, *line_number)));
    }
    receipts.iter().filter(|receipt| !receipt.is_confirmed).filter_map(move |receipt| {
        let action = receipt.to_action()?;
        // The salt of a refund does not name its batch.
        let transfer = get_transfer(&action).filter(|it| !matches!(it.reference, Reference::Refund(_)))?;
        Some((iterate_edit_keys(transfer).filter_map(|key| line_numbers.get(&key).copied()).min()?, receipt.summary))
    })
}

/// Refuses `payable_rows`, which are among `rows`, for payments with their invoice and another amount or recipient:
/// one that followed a row's first attempt, or, if the batch `is_derived`, those that make its file a corrected copy.
/// `resemblances` has, for each batch, the number of rows that it resembles.
pub(super) fn check_edited_payments(
    comparison @ &Comparison { others, is_derived, .. }: &Comparison,
    rows: &[Row],
    payable_rows: &[PayableRow],
    resemblances: &BTreeMap<Option<String>, usize>,
) -> Result<(), PayError> {
    let mut edited_rows = HashMap::<_, &PayableRow>::new();
    for payable in payable_rows
        .iter()
        .filter(|it| is_derived || comparison.order_sequence.is_some() || comparison.get_retry_sequence(it).is_some())
    {
        let transfer = get_transfer(&payable.row.action).filter(|it| matches!(it.reference, Reference::Invoice(_)));
        for key in transfer.into_iter().flat_map(list_edit_keys) {
            let entry = edited_rows.entry(key).or_insert(payable);
            *entry = std::cmp::min_by_key(*entry, payable, |it| it.first_sequence.unwrap_or(u64::MAX));
        }
    }
    if edited_rows.is_empty() || is_obligation_name(others.batch_name) || !Guard::EditedPayment.is_enabled() {
        return Ok(());
    }
    let find_row = |transfer: &Transfer| {
        let is_edit = |it: &&PayableRow| {
            get_payment_key(&it.row.action) != Some((transfer.recipient, transfer.asset, transfer.amount))
        };
        list_edit_keys(transfer).iter().filter_map(|key| edited_rows.get(key).copied()).find(is_edit)
    };
    // The rows that each batch has in another form, each with the live one of its transactions.
    let mut overlaps = BTreeMap::<_, BTreeMap<_, Option<_>>>::new();
    for recipient in others.list_recipients(|transfer| find_row(transfer).is_some())? {
        for payment in others.list_payments(&recipient.0)? {
            let Some(payable) = get_transfer(&payment.action).and_then(find_row) else { continue };
            let (line_number, id) = (payable.row.line_number, payment.id);
            if payment.is_live
                && (comparison.get_retry_sequence(payable).is_some_and(|sequence| payment.sequence >= sequence)
                    || comparison.is_interim_payment(&payment)?)
            {
                return Err(PayError::EditedPayment { line_number, id });
            }
            let live_id = overlaps.entry(payment.batch.map(|it| it.name)).or_default().entry(line_number).or_default();
            *live_id = live_id.or(payment.is_live.then_some(id));
        }
    }
    let row_count = rows.iter().map(|row| encode(&row.action)).collect::<HashSet<_>>().len();
    for (batch_name, ids) in overlaps.into_iter().filter(|_| is_derived) {
        if let Some((line_number, id)) = ids.iter().find_map(|(line_number, id)| Some((*line_number, (*id)?)))
            && others.is_similar_batch(
                batch_name.as_deref(),
                ids.len() + resemblances.get(&batch_name).unwrap_or(&0),
                row_count,
                payable_rows.len() < rows.len(),
            )?
        {
            return Err(PayError::EditedPayment { line_number, id });
        }
    }
    Ok(())
}
