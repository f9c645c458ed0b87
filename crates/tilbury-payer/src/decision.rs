//! What a batch pays next, as a pure function of its rows and its proven receipts.
//!
//! A row is identified by its action, not by its line, so sorting a file or saving it in another format changes
//! nothing. The paid rows are subtracted from the file, counting duplicates, and the rest is due as the next part. If
//! the receipts are outdated, another run has used that part's key, and the ledger refuses it.

use std::cmp::Reverse;
use std::collections::HashMap;

use tilbury_types::{KeyedReceiptId, Leg, ResultCode, TransactionId, encode};

use crate::batch::BatchState;
use crate::failures::has_caller_deadline;
use crate::guard::Guard;
use crate::journal::{Attempt, StoredReceipt};
use crate::outcome::{Fate, RowResult};
use crate::row::{BatchName, Row, has_opaque_receipt};
use crate::validity::compute_deadline_checksum;

/// What a decision depends on, other than the batch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Policy {
    /// The time of the latest proven block.
    pub(crate) time_ms: u64,
    /// A row that has failed at this sequence number or later is not due, so that a run tries each row once.
    pub(crate) start_sequence: u64,
    /// Every receipt below this sequence number is stored, or pruned.
    pub(crate) history_end_sequence: u64,
    /// Whether every failed row counts like a paid one: it is never due again, and cannot be edited.
    pub(crate) is_failure_final: bool,
    /// The caller's deadline of every key.
    pub(crate) deadline_s: Option<u32>,
}

/// Why a batch must not send its due rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Conflict {
    /// Receipts of this receipt's part, or of an earlier one, are not proven.
    IncompletePart(TransactionId),
    /// This receipt's part has another deadline than the caller's, or can still execute after that.
    OtherDeadline(TransactionId),
    /// This receipt has cancelled the batch.
    Cancelled(TransactionId),
    /// The batch has sent this action, and no row has it. So a due row can be its edit.
    MissingRow(TransactionId, Option<Leg>),
}

/// The result of [`decide_rows`].
#[derive(Default)]
pub(crate) struct Decision {
    /// The state of each row. Every transaction counts as that of an earlier run.
    pub(crate) results: Vec<RowResult>,
    /// The indices of the rows to send, in ascending order.
    pub(crate) due_rows: Vec<usize>,
    /// The index of the key with which to send them.
    pub(crate) part_index: u32,
    pub(crate) conflict: Option<Conflict>,
    /// An action that the batch has executed or still can, and that no row has. A refund row, whose key does not exclude
    /// it, can be its edit.
    pub(crate) removed_row: Option<(TransactionId, Option<Leg>)>,
}

/// Gives each row the first result that has its action.
struct Assignment {
    /// The indices of the rows without a result by their action, in descending order.
    open_rows: HashMap<Vec<u8>, Vec<usize>>,
    results: Vec<RowResult>,
}

impl Assignment {
    fn new(rows: &[Row]) -> Self {
        let mut open_rows = HashMap::<_, Vec<_>>::new();
        for (index, row) in rows.iter().enumerate().rev() {
            open_rows.entry(encode(&row.leg)).or_default().push(index);
        }
        Self { open_rows, results: vec![RowResult::NOT_SENT; rows.len()] }
    }

    /// Returns the index of the row that has got the result, or `None` if no row with `leg` is left.
    fn assign_result(&mut self, leg: Option<&Leg>, id: TransactionId, fate: Option<Fate>) -> Option<usize> {
        let index = self.open_rows.get_mut(&encode(leg?))?.pop()?;
        self.results[index] = RowResult { id: Some(id), fate, is_from_earlier_run: true };
        Some(index)
    }
}

/// Returns the action of `receipt`. If it omits that, it can be that of the only one of `rows`.
fn identify_leg<'a>(receipt: &'a StoredReceipt, rows: &'a [Row], policy: &Policy) -> Option<&'a Leg> {
    let deadline_s = KeyedReceiptId::from_id(&receipt.id).deadline_s;
    // Release 0.4.0 uses a caller's deadline unchanged.
    let has_checksum =
        |leg| policy.deadline_s != Some(deadline_s) && compute_deadline_checksum(leg) == deadline_s as u16;
    match (rows, receipt.code == ResultCode::CANCELLED) {
        ([Row { leg: leg @ Leg::Cancel { .. }, .. }], true) => Some(leg),
        (_, true) => None,
        // The receipt of a hold shows a transfer that it has not paid.
        _ if receipt.code == ResultCode::HELD => None,
        ([Row { leg, .. }], _) if receipt.leg.is_none() && has_opaque_receipt(leg) && has_checksum(leg) => Some(leg),
        _ => receipt.leg.as_ref(),
    }
}

/// Returns the receipts that concern the rows of `name`. Those of a refund follow the refunds with lower numbers.
fn select_receipts<'a>(name: &BatchName, receipts: &'a [StoredReceipt]) -> &'a [StoredReceipt] {
    let BatchName::Refund { number, .. } = name else { return receipts };
    receipts.split_inclusive(StoredReceipt::is_success).nth(number.saturating_sub(1)).unwrap_or_default()
}

/// Returns whether nothing may retry or replace `failure`, a receipt in `state` of the batch `name`.
pub(crate) fn is_final_failure(name: &BatchName, state: &BatchState, policy: &Policy, failure: &StoredReceipt) -> bool {
    let mut caller_deadlines_s = state.caller_deadlines_s.iter().chain(&policy.deadline_s);
    let has_deadline = has_caller_deadline(failure) || caller_deadlines_s.any(|it| failure.has_deadline(*it));
    policy.is_failure_final || (name.is_chosen() && state.find_deadline_s(failure).is_some() && has_deadline)
}

/// Decides which `rows` the batch `name` sends next, given its `state`.
pub(crate) fn decide_rows(name: &BatchName, rows: &[Row], state: &BatchState, policy: &Policy) -> Decision {
    let (mut assignment, mut is_due, mut missing_row) = (Assignment::new(rows), vec![true; rows.len()], None);
    let (successes, failures): (Vec<_>, Vec<_>) =
        select_receipts(name, &state.receipts).iter().partition(|receipt| receipt.is_executed_order());
    let is_final = |failure: &StoredReceipt| is_final_failure(name, state, policy, failure);
    // A deposit is atomic, so the aborted mint of another transfer is no attempt of its own mint.
    let is_other_deposit = |failure: &StoredReceipt| {
        let mut part = state.receipts.iter().filter(|receipt| receipt.has_same_instruction(failure));
        matches!(name, BatchName::Deposit(_)) && part.any(|it| rows.iter().all(|row| it.leg.as_ref() != Some(&row.leg)))
    };
    let (final_failures, earlier_failures): (Vec<_>, Vec<_>) = failures.into_iter().rev().partition(|receipt| {
        let is_own_attempt = receipt.sequence >= policy.start_sequence && !is_other_deposit(receipt);
        is_own_attempt || is_final(receipt) || receipt.code == ResultCode::CANCELLED
    });
    // The rows of a pending attempt can be sent again only while its key excludes the new transaction.
    let is_replaceable = |attempt: &&Attempt| {
        attempt.part_index.is_some()
            && (attempt.is_open(policy.time_ms) || policy.deadline_s.is_some_and(|it| attempt.has_deadline(it)))
    };
    let (replaceable_attempts, binding_attempts): (Vec<_>, Vec<_>) =
        state.attempts.iter().filter(|attempt| attempt.is_pending()).partition(is_replaceable);

    let describe_receipt = |receipt| (identify_leg(receipt, rows, policy), receipt.id, Some(receipt.get_fate()));
    let binding_legs = binding_attempts.iter().flat_map(|it| it.iterate_legs()).map(|(id, leg)| (Some(leg), id, None));
    for (leg, id, fate) in successes.into_iter().map(describe_receipt).chain(binding_legs) {
        match assignment.assign_result(leg, id, fate) {
            Some(index) => is_due[index] = false,
            None => _ = missing_row.get_or_insert((id, leg)),
        }
    }
    let mut pending_row = None;
    for (id, leg) in replaceable_attempts.iter().rev().flat_map(|attempt| attempt.iterate_legs()) {
        if assignment.assign_result(Some(leg), id, None).is_none() && !assignment.open_rows.contains_key(&encode(leg)) {
            pending_row = Some((id, Some(leg)));
        }
    }
    for failure in final_failures {
        let (leg, id, fate) = describe_receipt(failure);
        // Beside paid rows, a due row for another recipient is a new payment, and no edit of the failure.
        let get_recipient = |leg: &Leg| leg.get_transfer().map(|transfer| transfer.recipient);
        let is_removed = || {
            state.receipts.iter().any(StoredReceipt::is_success)
                && leg.and_then(get_recipient).is_some_and(|recipient| {
                    rows.iter().zip(&is_due).all(|(row, is_due)| !is_due || get_recipient(&row.leg) != Some(recipient))
                })
        };
        if let Some(index) = assignment.assign_result(leg, id, fate) {
            is_due[index] = false;
        } else if is_final(failure)
            && !is_removed()
            && leg.is_none_or(|leg| !assignment.open_rows.contains_key(&encode(leg)))
        {
            missing_row.get_or_insert((id, leg));
        }
    }
    let mut unpaid_legs: Vec<_> = earlier_failures.into_iter().map(describe_receipt).collect();
    for attempt in state.attempts.iter().filter(|attempt| !attempt.is_pending()) {
        let fate = attempt.expiry_height.map(|height| Fate::NeverExecuted { height });
        unpaid_legs.extend(attempt.iterate_legs().map(|(id, leg)| (Some(leg), id, fate)));
    }
    unpaid_legs.sort_by_key(|(.., fate)| Reverse(fate.map(Fate::get_height)));
    for (leg, id, fate) in unpaid_legs {
        assignment.assign_result(leg, id, fate);
    }

    let due_rows: Vec<_> = (0..rows.len()).filter(|index| is_due[*index]).collect();
    let has_due_payment = due_rows.iter().any(|index| !matches!(rows[*index].leg, Leg::Cancel { .. }));
    let cancellation = state.receipts.iter().find(|receipt| receipt.code == ResultCode::CANCELLED);
    let other_deadline =
        state.deadlines_s.values().find(|it| policy.deadline_s.is_some_and(|own| !it.has_deadline(own)));
    // After an earlier deadline, the ledger would execute the order of a client that does not find the cancellation.
    let short_cancellation = cancellation.filter(|it| {
        Some(KeyedReceiptId::from_id(&it.id).deadline_s) < policy.deadline_s
            && matches!(rows, [Row { leg: Leg::Cancel { .. }, .. }])
    });
    let other_deadline = other_deadline.or(short_cancellation).map(|it| it.id);
    let outlives_key =
        |attempt: &&Attempt| policy.deadline_s.is_some_and(|it| attempt.valid_until_ms > u64::from(it) * 1000);
    // With a caller's deadline, a run ends at the first absent key, so no part may follow one without a proven fate.
    let undecided_attempt =
        binding_attempts.iter().copied().find(|it| it.part_index.is_some() && policy.deadline_s.is_some());
    let longer_attempt =
        replaceable_attempts.into_iter().find(outlives_key).or(undecided_attempt).map(|it| it.first_receipt_id);
    // A cancellation would suggest that the pruned parts before it have paid nothing.
    let detached_part =
        state.detached_part.as_ref().filter(|it| it.sequence >= policy.history_end_sequence || cancellation.is_some());
    let conflicts = [
        (Guard::ConsecutiveParts, detached_part.map(|receipt| Conflict::IncompletePart(receipt.id))),
        (Guard::CompletePart, state.incomplete_part.map(Conflict::IncompletePart)),
        (Guard::SameDeadline, other_deadline.or(longer_attempt).map(Conflict::OtherDeadline)),
        (Guard::Cancellation, cancellation.filter(|_| has_due_payment).map(|it| Conflict::Cancelled(it.id))),
        (
            Guard::PaidRowsRemain,
            missing_row.filter(|_| has_due_payment).map(|(id, leg)| Conflict::MissingRow(id, leg.cloned())),
        ),
    ];
    let reserved_counts = binding_attempts.iter().filter_map(|attempt| Some(attempt.part_index? + 1));
    Decision {
        results: assignment.results,
        // The due rows of this batch precede the refunds, and take the key of a pending attempt.
        removed_row: missing_row.or(pending_row.filter(|_| due_rows.is_empty())).map(|(id, leg)| (id, leg.cloned())),
        due_rows,
        part_index: reserved_counts.fold(state.part_count, u32::max),
        conflict: conflicts.into_iter().find_map(|(guard, conflict)| conflict.filter(|_| guard.is_enabled())),
    }
}
