//! A refund goes to the sender of a proven payment to this account, is at most its amount, and is made once.

use std::collections::{BTreeSet, HashMap};

use tilbury_types::{Address, AssetRecord, ReceiptDetail, Reference};

use super::chain::Chain;
use super::error::{PayError, RefundProblem};
use super::journal::Attempt;
use super::plan::PayableRow;
use super::repeats::OtherPayments;
use super::row::{describe_amount, get_refunded_id, get_transfer};
use crate::ClientError;
use crate::guard::Guard;

/// Checks the refunds among `payable_rows`. `sender` pays them, and `own_attempts` are those of their batch.
pub(super) async fn check_refunds(
    chain: &mut impl Chain,
    assets: &[AssetRecord],
    sender: Address,
    own_attempts: &[Attempt],
    others: &OtherPayments<'_>,
    payable_rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    let refunds: Vec<_> = (payable_rows.iter().map(|payable| payable.row))
        .filter_map(|row| Some((row.line_number, get_refunded_id(&row.action)?, get_transfer(&row.action)?)))
        .collect();
    if refunds.is_empty() {
        return Ok(());
    }
    let mut problems = HashMap::new();
    let mut record_attempt = |attempt: &Attempt| {
        let original_id = get_refunded_id(attempt.get_action()).filter(|_| attempt.is_live());
        problems.extend(original_id.map(|id| (id, RefundProblem::AlreadyRefunded(attempt.id))));
    };
    own_attempts.iter().for_each(&mut record_attempt);
    for recipient in refunds.iter().map(|(.., refund)| refund.recipient).collect::<BTreeSet<_>>() {
        let other_attempts = others.journal.list_other_attempts(others.batch_name, &recipient.0)?;
        other_attempts.iter().for_each(|(_, attempt)| record_attempt(attempt));
    }
    for receipt in others.foreign_receipts {
        if let ReceiptDetail::Transfer { transfer, .. } = &receipt.detail
            && let Reference::Refund(original_id) = transfer.reference
        {
            problems.insert(original_id, RefundProblem::AlreadyRefunded(receipt.summary.id));
        }
    }
    for (line_number, original_id, refund) in refunds {
        let to_error = |problem| PayError::InvalidRefund { line_number, original_id, problem };
        let repetition = problems.insert(original_id, RefundProblem::RepeatedInInput(line_number));
        if let Some(problem) = repetition.filter(|_| Guard::SingleRefund.is_enabled()) {
            return Err(to_error(problem));
        }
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
