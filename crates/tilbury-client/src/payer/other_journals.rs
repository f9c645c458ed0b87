//! The comparison of a batch with the sender's other journals, which are only read.
//!
//! A chain that starts from an exported state has no earlier receipts, so the journal of the old chain stands in for
//! them. Of another signer's journal on this chain, only the pending transactions count.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::adoption::find_own_receipts;
use super::error::PayError;
use super::identity::BatchSigner;
use super::journal::Journal;
use super::other_payments::{OtherPayments, encode_group_key};
use super::plan::{PayableRow, Plan};
use super::repeats::encode_resemblance;
use super::review::Review;

/// Refuses `payable_rows` of the batch that `others` excludes if another journal can have paid one. The receipts before
/// `timestamp_ms` are known.
pub(super) fn check_other_journals(
    review: &Review,
    others: &OtherPayments,
    timestamp_ms: u64,
    payable_rows: &[PayableRow],
) -> Result<(), PayError> {
    for journal in &others.journal.other_chains {
        let rows = payable_rows.iter().rev().map(|payable| payable.row);
        let line_numbers: HashMap<_, _> =
            rows.clone().map(|it| (encode_resemblance(&it.action), it.line_number)).collect();
        let is_same_chain = *journal.get_chain_id() == review.sender.chain_id;
        if !is_same_chain {
            check_former_batch(review, journal, others.batch_name, &line_numbers)?;
        }
        let payments = OtherPayments::load(journal, "", (!is_same_chain).then_some(1))?;
        let recognizable_sequence = review.find_recognizable_sequence(&payments)?;
        for group_key in rows.map(|row| encode_group_key(&row.action)).collect::<BTreeSet<_>>() {
            for payment in payments.list_payments(&group_key)?.into_iter().filter(|payment| payment.is_live) {
                let (key, id) = (encode_resemblance(&payment.action), payment.id);
                let Some(&line_number) = line_numbers.get(&key) else { continue };
                let is_rerun =
                    review.is_derived || payment.batch.as_ref().is_some_and(|it| it.name == others.batch_name);
                if is_same_chain {
                    if is_rerun && payment.pending_until_ms >= Some(timestamp_ms) {
                        return Err(PayError::PendingElsewhere { line_number, id });
                    }
                    continue;
                }
                let can_be_rerun = payment.batch.map_or(payment.sequence < recognizable_sequence, |it| !it.is_reported);
                // Such a payment on this chain has needed the confirmation, which the old journal cannot keep.
                let is_confirmed = || {
                    others.list_payments(&group_key).map(|it| it.iter().any(|it| encode_resemblance(&it.action) == key))
                };
                if is_rerun || (can_be_rerun && !is_confirmed()?) {
                    return Err(PayError::PaidOnOtherChain { line_number, id });
                }
            }
        }
    }
    Ok(())
}

/// Refuses a row that the batch `name` has paid on the chain of `journal`, perhaps before an edit. `line_numbers` has the
/// payable rows by their resemblance.
fn check_former_batch(
    review: &Review,
    journal: &Journal,
    name: &str,
    line_numbers: &HashMap<Vec<u8>, u64>,
) -> Result<(), PayError> {
    let signer = BatchSigner::new(journal.get_chain_id(), &review.sender.signer, name);
    let (mut attempts, receipts) = (journal.load_attempts(name)?, journal.list_foreign_receipts(1)?);
    attempts.extend(find_own_receipts(&signer, review.rows, &receipts, u64::MAX, &mut HashSet::new()));
    let plan = Plan::new(review.rows, &attempts);
    let mut unpaid_rows = plan.list_payable_rows(review.rows, &attempts);
    unpaid_rows.retain(|payable| line_numbers.contains_key(&encode_resemblance(&payable.row.action)));
    let repetition = (attempts.iter().filter(|attempt| attempt.is_live()))
        .find_map(|attempt| Some((*line_numbers.get(&encode_resemblance(attempt.get_action()))?, attempt.id)))
        .or_else(|| plan.find_edit(&unpaid_rows, &attempts).map(|(attempt, row)| (row.line_number, attempt.id)));
    repetition.map_or(Ok(()), |(line_number, id)| Err(PayError::PaidOnOtherChain { line_number, id }))
}
