//! Refund N of a payment is part N − 1 of one name, whether it succeeds or fails. So each refund is signed with the receipts
//! of all earlier ones, and together they cannot exceed the payment. A redemption burns its whole amount in their place.

use std::num::NonZeroU32;

use futures_util::FutureExt;
use tilbury_api::describe_amount;
use tilbury_client::ClientError;
use tilbury_orders::{
    Chain, Conflict, FinalReceipt, IdError, Order, OrderError, OrderId, PartBuilder, PartPlan, Run, Submission,
};
use tilbury_types::{
    Address, Amount, Lane, Leg, Receipt, ReceiptDetail, Reference, ResultCode, ShortBytes, TransactionId, Transfer,
};

use super::OrderOptions;
use super::builder::RowBuilder;
use crate::error::{PayError, RefundProblem};
use crate::gateways::Payer;
use crate::row::{format_refund_name, get_debit};

/// The refund of a payment with one number.
#[derive(Clone, Copy)]
pub(super) struct Refund {
    pub(super) original_id: TransactionId,
    pub(super) part_index: u32,
    /// The row that errors name.
    pub(super) line_number: u64,
    /// Whether it can have another recipient than the payment's sender, such as the customer of an exchange.
    pub(super) is_return: bool,
}

/// Returns the amount that `receipt` has refunded or redeemed.
fn get_refunded_amount(receipt: &Receipt) -> Amount {
    match &receipt.detail {
        _ if receipt.code != ResultCode::SUCCESS => Amount(0),
        ReceiptDetail::Transfer { transfer, .. } => transfer.amount,
        ReceiptDetail::Governance(request) => get_debit(&Leg::Governance(request.clone())),
        ReceiptDetail::Staking => Amount(0),
    }
}

impl Refund {
    pub(super) fn derive_id(&self) -> OrderId {
        OrderId::parse(&format_refund_name(&self.original_id))
    }

    pub(super) fn describe_problem(&self, problem: RefundProblem) -> PayError {
        PayError::InvalidRefund { line_number: self.line_number, original_id: self.original_id, problem }
    }

    /// Moves a refund without a number past `success_count` successful ones, and past every failure before or after them.
    /// If a gateway hides a later part, the ledger refuses its key.
    pub(super) async fn skip_earlier_refunds(&mut self, payer: &Payer, mut success_count: u32) -> Result<(), PayError> {
        let id = self.derive_id();
        loop {
            let part = payer.find_part(&id.derive_key_id(self.part_index), success_count > 0).await?;
            match part.map(|part| part[0].receipt.code) {
                None if success_count > 0 => {
                    return Err(self.describe_problem(RefundProblem::MissingNumber(self.part_index + 1)));
                }
                Some(ResultCode::SUCCESS) if success_count > 0 => success_count -= 1,
                None | Some(ResultCode::SUCCESS | ResultCode::CANCELLED) => return Ok(()),
                Some(_) => {}
            }
            self.part_index += 1;
        }
    }

    /// Returns the receipts of the refunds with lower numbers.
    async fn fetch_earlier_refunds(&self, payer: &Payer) -> Result<Vec<FinalReceipt>, PayError> {
        let id = self.derive_id();
        let mut receipts = Vec::new();
        for part_index in 0..self.part_index {
            let part = payer.find_part(&id.derive_key_id(part_index), true).await?;
            receipts.push(
                part.ok_or_else(|| self.describe_problem(RefundProblem::MissingNumber(part_index + 1)))?[0].clone(),
            );
        }
        Ok(receipts)
    }

    /// Checks that `leg` may be sent as this refund.
    pub(super) async fn check_leg(&self, payer: &Payer, leg: &Leg) -> Result<(), PayError> {
        let original = match payer.fetch_receipt(&self.original_id).await {
            Err(error @ ClientError::Unavailable(_)) => {
                return Err(self.describe_problem(RefundProblem::Unproven(error.to_string())));
            }
            result => result?.receipt,
        };
        let payment = original.get_payment().filter(|(transfer, _)| transfer.recipient == payer.get_account());
        let &Transfer { asset, amount, .. } =
            payment.ok_or_else(|| self.describe_problem(RefundProblem::NotReceived))?.0;
        let describe_units = |units| describe_amount(payer.get_fees().get_assets(), asset, Amount(units));
        if !self.is_return && leg.get_transfer().is_some_and(|refund| refund.recipient != original.sender) {
            return Err(self.describe_problem(RefundProblem::WrongRecipient(original.sender)));
        }
        if leg.get_fee_asset() != asset || get_debit(leg) > amount {
            return Err(self.describe_problem(RefundProblem::WrongAmount(describe_units(amount.0))));
        }
        let id = self.derive_id();
        let mut remainder = amount.0;
        for earlier in self.fetch_earlier_refunds(payer).await? {
            if earlier.receipt.code == ResultCode::CANCELLED {
                return Err(PayError::Order(OrderError::Cancelled(earlier.receipt.id)));
            }
            // The ledger can have forgotten the next key of that release too.
            if !id.has_own_key(earlier.parse_id().deadline_s) {
                return Err(IdError::EarlierOrder.into());
            }
            remainder = remainder.saturating_sub(get_refunded_amount(&earlier.receipt).0);
        }
        if get_debit(leg).0 > remainder {
            return Err(self.describe_problem(RefundProblem::AboveRemainder(describe_units(remainder))));
        }
        Ok(())
    }

    /// Fails if `run` has found a refund of an earlier release beside a failure. Its command gave a failure no number, and
    /// its service did, so the receipt can be that of another refund.
    pub(super) async fn check_numbering(&self, payer: &Payer, run: &Run<'_, Payer>) -> Result<(), PayError> {
        if !matches!(run.get_state().get_conflict(), Some(Conflict::EarlierRelease(_))) {
            return Ok(());
        }
        let earlier_receipts = self.fetch_earlier_refunds(payer).await?;
        let mut receipts = earlier_receipts.iter().chain(run.get_parts().iter().map(|part| &part[0]));
        match receipts.all(|it| it.receipt.code == ResultCode::SUCCESS) {
            true => Ok(()),
            false => Err(IdError::EarlierOrder.into()),
        }
    }
}

/// Checks a refund before each attempt.
struct RefundBuilder<'a> {
    payer: &'a Payer,
    refund: Refund,
}

impl PartBuilder<PayError> for RefundBuilder<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        self.refund.check_leg(self.payer, &plan.legs[0]).await?;
        RowBuilder::new(self.payer).build_part(plan).await
    }
}

impl Payer {
    /// Returns `amount` of the payment `original` to its sender, as that payment's refund `number`. It is sent only if each
    /// lower number has a receipt, and the refunds together do not exceed the payment. A failure is final.
    ///
    /// # Errors
    /// As [`Self::execute_order`], and [`PayError::InvalidRefund`].
    pub async fn refund_payment(
        &self,
        original: &Receipt,
        number: NonZeroU32,
        amount: Amount,
        deadline_s: Option<u32>,
    ) -> Result<FinalReceipt, PayError> {
        let refund =
            Refund { original_id: original.id, part_index: number.get() - 1, line_number: 1, is_return: false };
        let legs = [Leg::Transfer(Transfer {
            recipient: original.sender,
            lane: Lane(0),
            asset: original.get_fee_asset(),
            amount,
            reference: Reference::Refund(original.id),
        })];
        self.execute_refund(refund, &legs, OrderOptions { deadline_s, ..OrderOptions::default() }).await
    }

    /// Sends the whole amount of the payment `original` to `recipient`, with `reference`. A return is a refund, so the ledger
    /// executes it at most once, and never beside another one. A failure is not final: the next call tries again.
    ///
    /// # Errors
    /// As [`Self::refund_payment`], and [`PayError::Failed`].
    pub async fn return_payment(
        &self,
        original: &Receipt,
        recipient: Address,
        reference: ShortBytes,
    ) -> Result<FinalReceipt, PayError> {
        let mut refund = Refund { original_id: original.id, part_index: 0, line_number: 1, is_return: true };
        let (transfer, _) =
            original.get_payment().ok_or_else(|| refund.describe_problem(RefundProblem::NotReceived))?;
        let reference = Reference::Invoice(reference);
        let legs = [Leg::Transfer(Transfer { recipient, lane: Lane(0), reference, ..transfer.clone() })];
        refund.skip_earlier_refunds(self, 0).await?;
        let result = self.execute_refund(refund, &legs, OrderOptions::default()).await?;
        match result.receipt.code {
            ResultCode::SUCCESS => Ok(result),
            code => Err(PayError::Failed(result.receipt.id, code)),
        }
    }

    async fn execute_refund(
        &self,
        refund: Refund,
        legs: &[Leg],
        options: OrderOptions,
    ) -> Result<FinalReceipt, PayError> {
        let id = refund.derive_id();
        let mut run = Run::new(self, Order { first_part_index: refund.part_index, ..options.build_order(&id, legs) });
        run.execute_rows(&mut RefundBuilder { payer: self, refund }).boxed().await?;
        refund.check_numbering(self, &run).await?;
        Ok(run.get_executed_part()?.0[0].clone())
    }
}
