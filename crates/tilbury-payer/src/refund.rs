//! A refund goes to the sender of a proven payment to this account, is at most its amount, and is made once.
//! An issuer either refunds a payment or redeems it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use tilbury_types::{Action, GovernanceAction, GovernanceRequest, Receipt, TransactionId, Transfer};

use super::chain::Chain;
use super::error::{PayError, RefundProblem};
use super::identity::BatchSigner;
use super::journal::Attempt;
use super::other_payments::{OtherPayment, OtherPayments, encode_group_key};
use super::plan::PayableRow;
use super::refund_lock::build_refund_lock;
use super::row::{describe_amount, format_redemption_name, get_redeemed_id, get_refunded_id, get_transfer};
use super::sender::Sender;
use crate::guard::Guard;
use tilbury_client::ClientError;

/// The proven receipts of the payments that a batch refunds or redeems.
pub(super) type Originals = HashMap<TransactionId, Receipt>;

/// Iterates over the line number, the refunded transaction and the transfer of each refund among `payable_rows`.
fn iterate_refunds<'a>(payable_rows: &[PayableRow<'a>]) -> impl Iterator<Item = (u64, TransactionId, &'a Transfer)> {
    (payable_rows.iter().map(|payable| payable.row))
        .filter_map(|row| Some((row.line_number, get_refunded_id(&row.action)?, get_transfer(&row.action)?)))
}

/// Fails with `error`, which names `payment` as its cause. If that can still expire, the error says so, because the user
/// would otherwise consider the original settled.
fn refuse_row(others: &OtherPayments<'_>, payment: Option<&OtherPayment>, error: PayError) -> Result<(), PayError> {
    if let Some(OtherPayment { id, batch: Some(batch), .. }) = payment
        && others.journal.load_attempts(&batch.name)?.iter().any(|attempt| attempt.id == *id && attempt.fate.is_none())
    {
        return Err(PayError::Refused(format!(
            "{error}, if that succeeds. It has no proven result yet, and can expire instead: run this command again after its expiry"
        )));
    }
    Err(error)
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
    let checked_ids: HashSet<_> = payable_rows.iter().filter_map(|payable| Some(payable.unpaid_attempt?.id)).collect();
    own_attempts
        .iter()
        .filter(|it| it.is_live() && !checked_ids.contains(&it.id))
        .for_each(|it| record_payment(it.id, it.get_action()));
    let mut live_payments = Vec::new();
    for recipient in recipients {
        live_payments.extend(others.list_payments(&recipient.0)?.into_iter().filter(|it| it.is_live));
    }
    live_payments.iter().for_each(|it| record_payment(it.id, &it.action));
    for (line_number, original_id, _) in iterate_refunds(payable_rows) {
        let repetition = problems.insert(original_id, RefundProblem::RepeatedInInput(line_number));
        if let Some(problem) = repetition.filter(|_| Guard::SingleRefund.is_enabled()) {
            let payment =
                live_payments.iter().find(|it| matches!(problem, RefundProblem::AlreadyRefunded(id) if id == it.id));
            return refuse_row(others, payment, PayError::InvalidRefund { line_number, original_id, problem });
        }
    }
    Ok(())
}

/// Returns the burn that redeems the payment `original`.
pub(super) fn build_redemption(original: &Receipt) -> Option<Action> {
    let (&Transfer { asset, amount, .. }, _) = original.get_payment()?;
    Some(Action::Governance(Box::new(GovernanceRequest {
        fee_asset: asset,
        action: GovernanceAction::Burn(asset, amount),
    })))
}

/// Refuses to redeem a payment that is refunded, and to refund one that is redeemed. A foreign burn below
/// `recognizable_sequence` can be a redemption although `sender` does not recognize it.
pub(super) fn check_redemptions(
    (sender, recognizable_sequence): (&Sender, u64),
    originals: &Originals,
    others: &OtherPayments<'_>,
    payable_rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    for original_id in payable_rows.iter().filter_map(|it| get_redeemed_id(others.batch_name, &it.row.action)) {
        let payments = others.list_payments(&originals[&original_id].sender.0)?;
        if let Some(refund) = payments.iter().find(|it| it.is_live && get_refunded_id(&it.action) == Some(original_id))
        {
            return refuse_row(
                others,
                Some(refund),
                PayError::RefundedRedemption { original_id, refund_id: refund.id },
            );
        }
    }
    for (line_number, original_id, _) in iterate_refunds(payable_rows) {
        let Some(burn) = build_redemption(&originals[&original_id]) else { continue };
        let name = format_redemption_name(original_id);
        let locks = others.list_payments(&encode_group_key(&build_refund_lock(burn.get_fee_asset(), original_id)))?;
        let lock = locks.into_iter().filter(|it| it.is_live).min_by_key(|it| it.sequence);
        let mut uncertain_problem = lock.as_ref().map(|lock| RefundProblem::RedemptionStarted(lock.id));
        for payment in others.list_payments(&encode_group_key(&burn))?.into_iter().filter(|it| it.is_live) {
            let is_redemption = payment.batch.as_ref().map(|batch| batch.name == name).unwrap_or_else(|| {
                let index = others.foreign_receipts.partition_point(|it| it.summary.sequence < payment.sequence);
                let receipts = [(payment.id, others.foreign_receipts[index].summary.timestamp_ms)].into();
                !BatchSigner::new(&sender.chain_id, &sender.signer, &name)
                    .recognize_receipts(&burn, 0, receipts)
                    .is_empty()
            });
            let is_unrecognizable = payment.batch.is_none() && payment.sequence < recognizable_sequence;
            let signer_batch = if is_unrecognizable { others.find_signer_batch(&payment.id)? } else { None };
            let is_unattributed = is_unrecognizable && signer_batch.is_none();
            let follows_lock = lock.as_ref().is_some_and(|lock| lock.sequence < payment.sequence);
            if is_redemption || signer_batch == Some(&name) || (is_unattributed && follows_lock) {
                let problem = RefundProblem::AlreadyRedeemed(payment.id);
                return refuse_row(
                    others,
                    Some(&payment),
                    PayError::InvalidRefund { line_number, original_id, problem },
                );
            }
            if is_unattributed {
                uncertain_problem.get_or_insert(RefundProblem::UnattributedBurn(payment.id));
            }
        }
        if let Some(problem) = uncertain_problem.filter(|_| !sender.config.allows_repeats) {
            return Err(PayError::InvalidRefund { line_number, original_id, problem });
        }
    }
    Ok(())
}

/// Adds the payments that `payable_rows` of the batch `batch_name` refund or redeem to `originals`, and compares each
/// refund with its original.
pub(super) async fn fetch_originals(
    chain: &mut impl Chain,
    (Sender { assets, signer, .. }, batch_name): (&Sender, &str),
    payable_rows: &[PayableRow<'_>],
    originals: &mut Originals,
) -> Result<(), PayError> {
    for PayableRow { row, .. } in payable_rows {
        if let Some(id) = get_redeemed_id(batch_name, &row.action).filter(|id| !originals.contains_key(id)) {
            originals.insert(id, chain.fetch_receipt(&id).await?);
        }
    }
    let sender = signer.get_address();
    for (line_number, original_id, refund) in iterate_refunds(payable_rows).collect::<Vec<_>>() {
        let to_error = |problem| PayError::InvalidRefund { line_number, original_id, problem };
        let receipt = match originals.entry(original_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(chain.fetch_receipt(&original_id).await.map_err(|error| match error {
                    ClientError::Unavailable(_) => to_error(RefundProblem::Unproven(error.to_string())),
                    error => error.into(),
                })?)
            }
        };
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
