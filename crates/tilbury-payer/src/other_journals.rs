//! The comparison of a batch with the sender's other journals, which are only read.
//!
//! A chain that starts from an exported state has no earlier receipts, so the journal of the old chain stands in for
//! them. Of another signer's journal on this chain, only the transactions without a known receipt count.

use std::collections::{BTreeSet, HashMap, HashSet};

use tilbury_types::{Action, encode};

use super::adoption::find_own_receipts;
use super::error::PayError;
use super::history::History;
use super::identity::BatchSigner;
use super::journal::{Attempt, Journal};
use super::other_payments::{OtherPayments, encode_group_key};
use super::outcome::RowResult;
use super::plan::{PayableRow, Plan};
use super::repeats::{Comparison, encode_resemblance};
use super::review::Review;
use super::row::{Row, get_redeemed_id, get_refunded_id, get_transfer, is_obligation_name, is_same_obligation};
use super::sender::Sender;

/// The first payable row of each resemblance.
type RowMap<'a> = HashMap<Vec<u8>, &'a Row>;

fn build_row_map<'a>(payable_rows: &[PayableRow<'a>]) -> RowMap<'a> {
    payable_rows.iter().rev().map(|payable| (encode_resemblance(&payable.row.action), payable.row)).collect()
}

/// Refuses `payable_rows` of the batch that `others` excludes if another journal can have paid one.
pub(super) fn check_other_journals(
    review: &Review,
    others: &OtherPayments,
    history: &History,
    payable_rows: &[PayableRow],
) -> Result<(), PayError> {
    others.journal.visit_other_journals(|journal| {
        if *journal.get_chain_id() == review.sender.chain_id {
            return check_pending_attempts(review, (journal, others.batch_name), history, payable_rows);
        }
        let rows = build_row_map(payable_rows);
        check_former_payments(review, journal, others, &rows)?;
        check_former_batch(review, journal, others, &rows)
    })
}

/// Refuses `payable_rows` of the batch `name` if an attempt in `journal` can pay one after `history`, perhaps before an
/// edit.
pub(super) fn check_pending_attempts(
    review: &Review,
    (journal, name): (&Journal, &str),
    history: &History,
    payable_rows: &[PayableRow],
) -> Result<(), PayError> {
    let names = journal.list_recent_batches(history.next_sequence)?;
    if names.is_empty() || *journal.get_chain_id() != review.sender.chain_id {
        return Ok(());
    }
    let rows = build_row_map(payable_rows);
    let equal_rows: HashMap<_, _> = payable_rows.iter().rev().map(|it| (encode(&it.row.action), it.row)).collect();
    // A payment that is in flight now has probably followed an earlier run, refusal or build of the batch.
    let can_be_replaced = !is_obligation_name(name)
        && (review.is_rerun || review.get_build_sequence().is_some() || journal.find_batch(Some(name))?.is_some());
    let find_similar_row = |action: &Action, is_pending: bool| {
        let is_transfer = get_transfer(action).is_some();
        match review.is_derived || (is_transfer && can_be_replaced) {
            true => rows.get(&encode_resemblance(action)),
            false => equal_rows.get(&encode(action)).filter(|_| is_transfer && is_pending),
        }
    };
    let get_original_id = |name: &str, action: &_| get_refunded_id(action).or_else(|| get_redeemed_id(name, action));
    let originals: HashMap<_, _> =
        payable_rows.iter().filter_map(|it| Some((get_original_id(name, &it.row.action)?, it.row))).collect();
    for other_name in names {
        let attempts = journal.load_attempts(&other_name)?;
        // They are read after the attempts, because the other run can commit a result in between.
        let later_ids: HashSet<_> =
            journal.list_receipts(history.next_sequence, u64::MAX)?.iter().map(|it| it.id).collect();
        for attempt in attempts {
            let is_pending =
                attempt.fate.is_none() && attempt.transaction.body.valid_until_ms >= history.audit.timestamp_ms;
            let action = attempt.get_action();
            let is_same_batch = |row: &&Row| other_name == name || is_same_obligation(name, &row.action, action);
            let row = (payable_rows.first().map(|payable| payable.row).filter(is_same_batch))
                .or_else(|| find_similar_row(action, is_pending).copied())
                .or_else(|| originals.get(&get_original_id(&other_name, action)?).copied());
            if let Some(&Row { line_number, .. }) = row
                && (is_pending || (attempt.is_live() && later_ids.contains(&attempt.id)))
            {
                return Err(PayError::PendingElsewhere { line_number, id: attempt.id });
            }
        }
    }
    Ok(())
}

/// Refuses one of `rows` that a payment on the chain of `journal` resembles, if the run can be a rerun of that payment.
fn check_former_payments(
    review: &Review,
    journal: &Journal,
    others: &OtherPayments,
    rows: &RowMap,
) -> Result<(), PayError> {
    let payments = OtherPayments::load(journal, others.batch_name, Some(1))?;
    let recognizable_sequence = review.find_recognizable_sequence(&payments)?;
    for group_key in rows.values().map(|row| encode_group_key(&row.action)).collect::<BTreeSet<_>>() {
        // Such a payment on this chain has needed the confirmation, which the old journal cannot keep.
        let confirmed_keys: HashSet<_> =
            others.list_payments(&group_key)?.iter().map(|it| encode_resemblance(&it.action)).collect();
        for payment in payments.list_payments(&group_key)?.into_iter().filter(|payment| payment.is_live) {
            let key = encode_resemblance(&payment.action);
            let can_be_rerun = payment.batch.map_or(payment.sequence < recognizable_sequence, |it| !it.is_reported);
            if let Some(row) = rows.get(&key)
                && (review.is_derived || (can_be_rerun && !confirmed_keys.contains(&key)))
            {
                return Err(PayError::PaidOnOtherChain { line_number: row.line_number, id: payment.id });
            }
        }
    }
    Ok(())
}

/// Returns the attempts that the batch `name`, which has `rows`, has made on the chain of `journal`.
fn load_former_attempts(
    sender: &Sender,
    journal: &Journal,
    name: &str,
    rows: &[Row],
) -> Result<Vec<Attempt>, PayError> {
    let signer = BatchSigner::new(journal.get_chain_id(), &sender.signer, name);
    let (mut attempts, receipts) = (journal.load_attempts(name)?, journal.list_foreign_receipts(1)?);
    attempts.extend(find_own_receipts(&signer, rows, &receipts, u64::MAX, &mut HashSet::new()));
    Ok(attempts)
}

/// Returns the transactions with which the batch `name` of `sender` can have executed `action` on other chains.
pub(super) fn list_former_results(sender: &Sender, name: &str, action: &Action) -> Result<Vec<RowResult>, PayError> {
    let (rows, mut results) = ([Row { line_number: 1, action: action.clone() }], Vec::new());
    sender.journal.visit_other_journals(|journal| {
        if *journal.get_chain_id() != sender.chain_id {
            let attempts = load_former_attempts(sender, journal, name, &rows)?.into_iter();
            let to_result = |it: Attempt| RowResult { id: Some(it.id), fate: it.fate, is_from_earlier_run: true };
            results.extend(attempts.filter(|it| it.is_live() && it.get_action() == action).map(to_result));
        }
        Ok::<_, PayError>(())
    })?;
    Ok(results)
}

/// Refuses one of `rows` that their batch has paid on the chain of `journal`, that a run there would refuse, or that was
/// due there and that one of `others` can have paid since.
fn check_former_batch(
    review: &Review,
    journal: &Journal,
    others: &OtherPayments,
    rows: &RowMap,
) -> Result<(), PayError> {
    let name = others.batch_name;
    let attempts = load_former_attempts(review.sender, journal, name, review.rows)?;
    let plan = Plan::new(review.rows, &attempts);
    let mut unpaid_rows = plan.list_payable_rows(review.rows, &attempts);
    unpaid_rows.retain(|payable| rows.contains_key(&encode_resemblance(&payable.row.action)));
    let repetition = (attempts.iter().filter(|attempt| attempt.is_live()))
        .find_map(|attempt| Some((attempt, *rows.get(&encode_resemblance(attempt.get_action()))?)))
        .or_else(|| plan.find_edit(&unpaid_rows, &attempts));
    if let Some((attempt, row)) = repetition {
        return Err(PayError::PaidOnOtherChain { line_number: row.line_number, id: attempt.id });
    }
    let comparison = Comparison {
        others: &OtherPayments::load(journal, name, Some(1))?,
        stopped_batches: &[],
        is_derived: review.is_derived,
        is_file: review.is_file(),
        start_sequence: attempts.iter().map(|attempt| attempt.first_sequence).min(),
        order_sequence: None,
        other_mints: HashSet::new(),
        has_unknown_rows: true,
        unattributed_receipts: Vec::new(),
    };
    comparison.check_rows(review.rows, &unpaid_rows)?;
    unpaid_rows.retain(|payable| get_transfer(&payable.row.action).is_some());
    if attempts.is_empty() || unpaid_rows.is_empty() {
        return Ok(());
    }
    // Every payment of this chain follows those attempts.
    unpaid_rows.iter_mut().for_each(|payable| payable.first_sequence = payable.first_sequence.and(Some(0)));
    let comparison = Comparison {
        others,
        is_derived: false,
        start_sequence: Some(0),
        order_sequence: attempts.iter().any(Attempt::is_start_marker).then_some(0),
        has_unknown_rows: journal.find_batch(Some(name))?.is_none_or(|it| it.is_adopted || !it.is_reported),
        ..comparison
    };
    comparison.check_rows(review.rows, &unpaid_rows)?;
    // Any third chain can lie between the two.
    others.journal.visit_other_journals(|third_journal| {
        if [journal.get_chain_id(), &review.sender.chain_id].contains(&third_journal.get_chain_id()) {
            return Ok(());
        }
        let others = &OtherPayments::load(third_journal, name, Some(1))?;
        Comparison { others, ..comparison.clone() }.check_rows(review.rows, &unpaid_rows)
    })
}
