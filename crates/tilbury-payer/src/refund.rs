//! The refunds of a payment go to its sender, in the order of their numbers, and together do not exceed it. A
//! redemption burns its whole amount, so it excludes them.

use std::collections::hash_map::{Entry, HashMap};

use tilbury_api::describe_amount;
use tilbury_client::ClientError;
use tilbury_types::{Address, Amount, AssetRecord, GovernanceAction, Leg, TransactionId, Transfer};

use crate::batch::BatchState;
use crate::chain::{Chain, FinalReceipt};
use crate::error::{PayError, RefundProblem};
use crate::guard::Guard;
use crate::row::{BatchName, Row, build_issuer_leg, get_debit, get_refunded_id};

/// A proven payment to the account.
pub(crate) struct Original {
    sender: Address,
    transfer: Transfer,
    /// The time of its block, which no refund precedes.
    pub(crate) timestamp_ms: u64,
}

/// Returns the batches of `rows`. Each refund forms its own, and the other rows have the name `name`.
pub(crate) fn split_refunds(name: &BatchName, rows: &[Row]) -> Result<Vec<(BatchName, Vec<usize>)>, PayError> {
    let (mut batches, mut line_numbers) = (vec![(name.clone(), Vec::new())], HashMap::new());
    for (index, &Row { line_number, ref leg }) in rows.iter().enumerate() {
        let Some(original_id) = get_refunded_id(leg).filter(|_| !matches!(name, BatchName::Refund { .. })) else {
            batches[0].1.push(index);
            continue;
        };
        match line_numbers.entry(original_id) {
            Entry::Vacant(entry) => _ = entry.insert(line_number),
            Entry::Occupied(entry) => {
                let problem = RefundProblem::RepeatedInInput(*entry.get());
                return Err(PayError::InvalidRefund { line_number, original_id, problem });
            }
        }
        batches.push((BatchName::Refund { original_id, number: 1 }, vec![index]));
    }
    Ok(batches)
}

impl Original {
    /// Proves that `id` is a payment to `account`.
    pub(crate) async fn fetch(
        chain: &mut impl Chain,
        account: &Address,
        id: &TransactionId,
    ) -> Result<Result<Self, RefundProblem>, ClientError> {
        let FinalReceipt { receipt, timestamp_ms, .. } = match chain.fetch_receipt(id).await {
            Err(error @ ClientError::Unavailable(_)) => return Ok(Err(RefundProblem::Unproven(error.to_string()))),
            result => result?,
        };
        let transfer = receipt.get_payment().map(|(it, _)| it.clone()).filter(|it| it.recipient == *account);
        Ok(transfer
            .map(|transfer| Self { sender: receipt.sender, transfer, timestamp_ms })
            .ok_or(RefundProblem::NotReceived))
    }

    /// Returns the burn that redeems the payment.
    pub(crate) fn build_redemption(&self) -> Leg {
        build_issuer_leg(self.transfer.asset, GovernanceAction::Burn(self.transfer.asset, self.transfer.amount))
    }

    /// Checks `leg`, the refund `number` or the redemption of this payment, whose batch has `state`.
    pub(crate) fn check_refund(
        &self,
        assets: &[AssetRecord],
        (number, leg): (usize, &Leg),
        state: &BatchState,
    ) -> Result<(), RefundProblem> {
        let Transfer { asset, amount, .. } = self.transfer;
        if leg.get_transfer().is_some_and(|refund| refund.recipient != self.sender) {
            return Err(RefundProblem::WrongRecipient(self.sender));
        }
        if leg.get_fee_asset() != asset || get_debit(leg) > amount {
            return Err(RefundProblem::WrongAmount(describe_amount(assets, asset, amount)));
        }
        let refunds: Vec<_> =
            state.receipts.iter().filter(|it| it.is_success()).filter_map(|it| it.leg.as_ref()).collect();
        if number != refunds.len() + 1 && Guard::RefundNumber.is_enabled() {
            return Err(RefundProblem::WrongNumber(refunds.len() + 1));
        }
        let remainder = refunds.into_iter().fold(amount.0, |remainder, it| remainder.saturating_sub(get_debit(it).0));
        if get_debit(leg).0 > remainder && Guard::RefundSum.is_enabled() {
            return Err(RefundProblem::AboveRemainder(describe_amount(assets, asset, Amount(remainder))));
        }
        Ok(())
    }
}
