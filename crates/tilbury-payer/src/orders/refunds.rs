//! Refunds as orders. Refund number N of a payment has key N of the payment's refund batch, whether it succeeds or fails.

use std::sync::Arc;

use tilbury_client::{ClientError, QueryClient};
use tilbury_types::{Amount, IdempotencyKey, KeyId, Lane, Leg, Reference, ResultCode, TransactionId, Transfer};

use super::{Order, OrderClient, OrderError};
use crate::journal::convert_detail;
use crate::row::get_debit;
use crate::{BatchName, FinalReceipt, PayError, RefundProblem};

impl OrderClient {
    /// Returns `amount` of the payment `original` to its sender, as that payment's refund `number`, which starts at 1.
    /// It is sent only if each lower number has a receipt, and the refunds together do not exceed the payment.
    ///
    /// # Errors
    /// As [`Self::execute_order`], and [`OrderError::InvalidRefund`].
    pub async fn refund_payment(
        &self,
        original: &FinalReceipt,
        number: std::num::NonZeroU32,
        amount: Amount,
        deadline_s: u32,
    ) -> Result<Arc<FinalReceipt>, OrderError> {
        let (original_id, recipient) = (original.receipt.id, original.receipt.sender);
        let payment = original.receipt.get_payment().filter(|(transfer, _)| transfer.recipient == self.0.account);
        let &Transfer { asset, amount: mut remainder, .. } =
            payment.ok_or(OrderError::InvalidRefund(RefundProblem::NotReceived))?.0;
        let name = BatchName::Refund { original_id, number: 1 }.to_key_name().expect("a refund has a name");
        let derive_key_id = |number: u32| KeyId::derive(name.as_bytes(), number - 1);
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount, reference: Reference::Refund(original_id) };
        let order =
            Order { key: IdempotencyKey { id: derive_key_id(number.get()), deadline_s }, leg: Leg::Transfer(transfer) };
        if let Some(receipt) = self.find_receipt(&order.key.id).await? {
            return self.check_content(&order, receipt);
        }
        for earlier_number in 1..number.get() {
            let problem = RefundProblem::MissingNumber(earlier_number);
            let earlier =
                self.find_receipt(&derive_key_id(earlier_number)).await?.ok_or(OrderError::InvalidRefund(problem))?;
            match (earlier.receipt.code, convert_detail(&earlier.receipt.detail)) {
                (ResultCode::CANCELLED, _) => return Err(PayError::Cancelled(earlier.receipt.id).into()),
                (ResultCode::SUCCESS, Some(leg)) => remainder = Amount(remainder.0.saturating_sub(get_debit(&leg).0)),
                _ => {}
            }
        }
        if amount > remainder {
            let remainder = tilbury_api::describe_amount(&self.get_governance().assets, asset, remainder);
            return Err(OrderError::InvalidRefund(RefundProblem::AboveRemainder(remainder)));
        }
        self.execute_order(&order).await
    }

    /// Returns the receipt `id` of any sender. An error does not prove that there is none.
    ///
    /// # Errors
    /// As [`QueryClient::fetch_receipt`].
    pub async fn fetch_receipt(&self, id: &TransactionId) -> Result<FinalReceipt, ClientError> {
        let query = |mut client: QueryClient| async move { (client.fetch_receipt(id).await, client) };
        let (verified, _) = Box::pin(self.run_query(query)).await?;
        Ok(crate::settlement::iterate_receipts(&verified).next().expect("a payment proof has a receipt"))
    }
}
