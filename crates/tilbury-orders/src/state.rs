//! Which rows of an order are due, as a function of the receipts of its parts.
//!
//! A row is identified by its action and not by its position, so sorting a file changes nothing. Equal rows are
//! separate payments, and each receipt is subtracted from one of them.

use std::collections::HashMap;

use tilbury_types::{Address, KeyedReceiptId, Leg, Receipt, ReceiptDetail, ResultCode, TransactionId, encode};

use crate::guard::Guard;
use crate::{OrderId, compute_checksum, has_opaque_receipt, is_refund_record};

/// The latest receipt of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowReceipt {
    /// The position of its part among those that the state has applied.
    pub part_position: usize,
    /// Its index in that part.
    pub leg_index: usize,
    /// Whether no payer sends the row again, because it has taken effect or its failure is final.
    pub is_final: bool,
}

/// Why an order must not send its due rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// This receipt has cancelled the order.
    Cancelled(TransactionId),
    /// This receipt is final for an action that no row has, so a due row can be its edit.
    OtherContent(TransactionId),
    /// An earlier release has sent the part with this receipt. The ledger can have forgotten its later parts.
    EarlierRelease(TransactionId),
}

/// The rows that have one action.
#[derive(Default)]
struct EqualRows {
    /// The indices of those without a final receipt, in descending order.
    open_indices: Vec<usize>,
    /// The number of the last `open_indices` that this run has tried. It tries each row once.
    tried_count: usize,
}

/// An order, less the parts that have been applied.
pub struct OrderState<'a> {
    account: Address,
    id: Option<&'a OrderId>,
    legs: &'a [Leg],
    /// Whether all rows form one part, as the mint and the transfer of a deposit do.
    is_indivisible: bool,
    rows_by_action: HashMap<Vec<u8>, EqualRows>,
    receipts: Vec<Option<RowReceipt>>,
    is_due: Vec<bool>,
    due_count: usize,
    part_count: usize,
    conflict: Option<Conflict>,
}

/// Returns what the receipts of equal actions have in common.
fn encode_action(detail: &ReceiptDetail) -> Vec<u8> {
    match detail {
        ReceiptDetail::Transfer { transfer, .. } => encode(&(0u8, transfer)),
        detail => encode(&(1u8, detail)),
    }
}

impl<'a> OrderState<'a> {
    /// Returns the state of the order of `account` with `legs`, before its first part. An order without an `id` has no
    /// keys, so its parts are only those that its caller has sent.
    pub fn new(account: Address, id: Option<&'a OrderId>, legs: &'a [Leg], is_indivisible: bool) -> Self {
        let mut rows_by_action = HashMap::<_, EqualRows>::with_capacity(legs.len());
        for (index, leg) in legs.iter().enumerate().rev() {
            let action = encode_action(&leg.to_receipt_detail(&account, 0));
            rows_by_action.entry(action).or_default().open_indices.push(index);
        }
        Self {
            account,
            id,
            legs,
            is_indivisible,
            rows_by_action,
            receipts: vec![None; legs.len()],
            is_due: vec![true; legs.len()],
            due_count: legs.len(),
            part_count: 0,
            conflict: None,
        }
    }

    /// Returns the number of rows that the next part may have.
    pub fn get_due_count(&self) -> usize {
        self.due_count
    }

    /// Iterates over the indices of those rows in ascending order.
    pub fn iterate_due_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.legs.len()).filter(|index| self.is_due[*index])
    }

    /// Returns the latest receipt of the row at `index`.
    pub fn get_receipt(&self, index: usize) -> Option<RowReceipt> {
        self.receipts[index]
    }

    /// Returns the first reason against sending a due row.
    pub fn get_conflict(&self) -> Option<Conflict> {
        self.conflict
    }

    /// Returns whether the order is the cancellation of its ID, which no other content contradicts.
    fn is_cancellation(&self) -> bool {
        matches!(self.legs, [Leg::Cancel { .. }])
    }

    /// Returns whether `receipt`, which has the action of `leg`, also has the properties that its detail omits.
    fn has_kind(&self, leg: &Leg, receipt: &Receipt) -> bool {
        // The receipt of a hold shows a transfer that it has not paid.
        let is_other_effect =
            receipt.code.is_effective() && (receipt.code == ResultCode::HELD) != matches!(leg, Leg::Hold(_));
        let checksum = KeyedReceiptId::from_id(&receipt.id).deadline_s as u16;
        let is_other_argument = self.id.is_some() && has_opaque_receipt(leg) && checksum != compute_checksum(leg);
        !is_other_effect && !is_other_argument
    }

    /// Returns whether `receipts` are those of exactly `legs`, in this order.
    pub fn matches_legs(&self, legs: &[Leg], receipts: &[impl AsRef<Receipt>]) -> bool {
        let is_match = |(leg, receipt): (&Leg, &Receipt)| {
            encode_action(&leg.to_receipt_detail(&self.account, 0)) == encode_action(&receipt.detail)
                && self.has_kind(leg, receipt)
        };
        legs.len() == receipts.len() && legs.iter().zip(receipts.iter().map(AsRef::as_ref)).all(is_match)
    }

    /// Subtracts the next part, which has `receipts`. With `is_own`, this run has sent a part with that key, so a row
    /// that has failed in it is not due again.
    pub fn apply_part(&mut self, receipts: &[impl AsRef<Receipt>], is_own: bool) {
        let part_position = self.part_count;
        self.part_count += 1;
        let first_receipt = receipts[0].as_ref();
        let deadline_s = KeyedReceiptId::from_id(&first_receipt.id).deadline_s;
        let is_earlier = self.id.is_some_and(|id| !id.has_own_key(deadline_s));
        if is_earlier {
            self.conflict.get_or_insert(Conflict::EarlierRelease(first_receipt.id));
        }
        if first_receipt.code == ResultCode::CANCELLED {
            self.conflict.get_or_insert(Conflict::Cancelled(first_receipt.id));
            if self.is_cancellation() && !is_earlier {
                self.end_row(0, RowReceipt { part_position, leg_index: 0, is_final: true });
            }
            return;
        }
        if self.is_cancellation() {
            return;
        }
        // An earlier release can have retried any failure, in a part that is hidden.
        let is_failure_final = !is_earlier
            && self.id.is_none_or(|id| id.is_failure_final(deadline_s) && (is_own || Guard::FinalFailure.is_enabled()));
        let is_final = |receipt: &Receipt| {
            let is_record =
                matches!(&receipt.detail, ReceiptDetail::Transfer { transfer, .. } if is_refund_record(transfer));
            is_failure_final || is_record || receipt.code.is_effective()
        };
        let receipts_with_indices = || receipts.iter().map(AsRef::as_ref).enumerate();
        if self.is_indivisible && !self.matches_legs(self.legs, receipts) {
            if let Some((_, receipt)) = receipts_with_indices().find(|(_, receipt)| is_final(receipt)) {
                self.conflict.get_or_insert(Conflict::OtherContent(receipt.id));
            }
            return;
        }
        for (leg_index, receipt) in receipts_with_indices().filter(|(_, receipt)| is_final(receipt)) {
            self.apply_final_receipt(receipt, RowReceipt { part_position, leg_index, is_final: true });
        }
        let mut failure_counts = HashMap::<Vec<u8>, usize>::new();
        for (leg_index, receipt) in receipts_with_indices().filter(|(_, receipt)| !is_final(receipt)) {
            let action = encode_action(&receipt.detail);
            let Some(rows) = self.rows_by_action.get_mut(&action) else { continue };
            let failure_count = failure_counts.entry(action).or_default();
            let skipped_count = if is_own { rows.tried_count } else { *failure_count };
            *failure_count += 1;
            let Some(&index) = rows.open_indices.iter().rev().nth(skipped_count) else { continue };
            let row_receipt = RowReceipt { part_position, leg_index, is_final: false };
            rows.tried_count += usize::from(is_own);
            if !self.has_kind(&self.legs[index], receipt) {
                continue;
            }
            match is_own {
                true => self.end_row(index, row_receipt),
                false => self.receipts[index] = Some(row_receipt),
            }
        }
    }

    /// Gives `receipt` to the first open row with its action, and prefers one that this run has not tried.
    fn apply_final_receipt(&mut self, receipt: &Receipt, row_receipt: RowReceipt) {
        let action = encode_action(&receipt.detail);
        let first_index = self.rows_by_action.get(&action).and_then(|rows| rows.open_indices.last().copied());
        if first_index.is_none_or(|index| !self.has_kind(&self.legs[index], receipt)) {
            self.conflict.get_or_insert(Conflict::OtherContent(receipt.id));
            return;
        }
        let rows = self.rows_by_action.get_mut(&action).expect("it has an open row");
        let position = rows.open_indices.len().saturating_sub(rows.tried_count + 1);
        let index = rows.open_indices.remove(position);
        rows.tried_count = rows.tried_count.min(rows.open_indices.len());
        self.end_row(index, row_receipt);
    }

    fn end_row(&mut self, index: usize, receipt: RowReceipt) {
        self.receipts[index] = Some(receipt);
        self.due_count -= usize::from(std::mem::take(&mut self.is_due[index]));
    }
}
