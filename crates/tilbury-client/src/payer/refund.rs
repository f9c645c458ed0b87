//! A refund goes to the sender of a proven payment to this account, is at most its amount, and is made once.

use std::collections::{BTreeSet, HashMap};

use tilbury_types::{Address, AssetRecord, TransactionId, Transfer};

use super::chain::Chain;
use super::error::{PayError, RefundProblem};
use super::journal::Attempt;
use super::other_payments::OtherPayments;
use super::plan::PayableRow;
use super::row::{describe_amount, get_refunded_id, get_transfer};
use crate::ClientError;
use crate::guard::Guard;

/// Iterates over the line number, the refunded transaction and the transfer of each refund among `payable_rows`.
fn iterate_refunds<'a>(payable_rows: &[PayableRow<'a>]) -> impl Iterator<Item = (u64, TransactionId, &'a Transfer)> {
    (payable_rows.iter().map(|payable| payable.row))
        .filter_map(|row| Some((row.line_number, get_refunded_id(&row.action)?, get_transfer(&row.action)?)))
}

/// Refuses a second refund of one payment among `payable_rows`. `own_attempts` are those of their batch.
pub(super) fn check_repeated_refunds(
    own_attempts: &[Attempt],
    others: &OtherPayments<'_>,
    payable_rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    let recipients: BTreeSet<_> = iterate_refunds(payable_rows).map(|(.., refund)| refund.recipient).collect();
    let mut problems = HashMap::new();
    let mut record_payment = |id, action: &_| {
        problems.extend(get_refunded_id(action).map(|original_id| (original_id, RefundProblem::AlreadyRefunded(id))));
    };
    own_attempts.iter().filter(|it| it.is_live()).for_each(|it| record_payment(it.id, it.get_action()));
    for recipient in recipients {
        let payments = others.list_payments(&recipient.0)?;
        payments.iter().filter(|it| it.is_live).for_each(|it| record_payment(it.id, &it.action));
    }
    for (line_number, original_id, _) in iterate_refunds(payable_rows) {
        let repetition = problems.insert(original_id, RefundProblem::RepeatedInInput(line_number));
        if let Some(problem) = repetition.filter(|_| Guard::SingleRefund.is_enabled()) {
            return Err(PayError::InvalidRefund { line_number, original_id, problem });
        }
    }
    Ok(())
}

/// Compares each refund among `payable_rows`, which `sender` pays, with its proven original.
pub(super) async fn check_originals(
    chain: &mut impl Chain,
    assets: &[AssetRecord],
    sender: Address,
    payable_rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    for (line_number, original_id, refund) in iterate_refunds(payable_rows).collect::<Vec<_>>() {
        let to_error = |problem| PayError::InvalidRefund { line_number, original_id, problem };
        let receipt = chain.fetch_receipt(&original_id).await.map_err(|error| match error {
            ClientError::Unavailable(_) => to_error(RefundProblem::Unproven(error.to_string())),
            error => error.into(),
        })?;
        let payment = receipt.get_payment().filter(|(original, _)| original.recipient == sender);
        let (original, _) = payment.ok_or_else(|| to_error(RefundProblem::NotReceived))?;
        if refund.recipient != receipt.sender {
            return Err(to_error(RefundProblem::WrongRecipient(receipt.sender)));
        }
        if refund.asset != original.asset || refund.amount > original.amount {
            return Err(to_error(RefundProblem::WrongAmount(describe_amount(assets, original))));
        }
    }
    Ok(())
}
