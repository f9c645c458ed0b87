//! Refunds as orders. Refund number N of a payment has key N of the payment's refund batch, whether it succeeds or fails.

use std::sync::Arc;

use tilbury_client::{ClientError, QueryClient, Search};
use tilbury_types::{Amount, IdempotencyKey, KeyId, Lane, Leg, Reference, ResultCode, TransactionId, Transfer};

use super::{Order, OrderClient, OrderError};
use crate::journal::convert_detail;
use crate::key_search::choose_scope;
use crate::row::{format_refund_name, get_debit};
use crate::settlement::get_first_receipt;
use crate::{FinalReceipt, PayError, RefundProblem};

async fn search_receipt(
    mut client: QueryClient,
    id: &TransactionId,
) -> (Result<Option<FinalReceipt>, ClientError>, QueryClient) {
    let result = client.find_receipt(id, choose_scope(&client, true)).await.and_then(Search::into_result);
    (result.map(|receipts| receipts.as_ref().map(get_first_receipt)), client)
}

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
        let attempt_refund = || Box::pin(self.attempt_refund(original, number, amount, deadline_s));
        match attempt_refund().await {
            // Another client can have executed that number in a block which this one has not seen.
            Err(OrderError::InvalidRefund(RefundProblem::MissingNumber(_))) => self.advance_to_present().await?,
            result => return result,
        };
        attempt_refund().await
    }

    /// As [`Self::refund_payment`], but a lower number counts as missing if the blocks up to the trusted state lack it.
    async fn attempt_refund(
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
        let name = format_refund_name(&original_id);
        let derive_key_id = |number: u32| KeyId::derive(name.as_bytes(), number - 1);
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount, reference: Reference::Refund(original_id) };
        let order =
            Order { key: IdempotencyKey { id: derive_key_id(number.get()), deadline_s }, leg: Leg::Transfer(transfer) };
        // The receipt of a payment can outlive those of its refunds.
        if let Some(receipt) = self.find_key_since(original.height, &order.key.id, false).await? {
            return self.check_content(Some(&order), &[receipt]);
        }
        for earlier_number in 1..number.get() {
            let problem = RefundProblem::MissingNumber(earlier_number);
            let earlier = self
                .find_key_since(original.height, &derive_key_id(earlier_number), false)
                .await?
                .ok_or(OrderError::InvalidRefund(problem))?;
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

    /// Returns the receipt `id` of any sender. `None` is the gateways' claim about the blocks that were final at the call.
    ///
    /// # Errors
    /// As [`QueryClient::find_receipt`], and if its result is unknown.
    pub async fn find_any_receipt(&self, id: &TransactionId) -> Result<Option<FinalReceipt>, ClientError> {
        let (start_time_ms, _) = self.get_position();
        if let Some(receipt) = Box::pin(self.run_query(|client| search_receipt(client, id))).await? {
            return Ok(Some(receipt));
        }
        // The wait for a later block holds no permit.
        drop(self.0.view.subscribe().wait_for(|view| view.audit_time_ms >= start_time_ms).await);
        Box::pin(self.run_query(|client| search_receipt(client, id))).await
    }

    /// Returns the receipt `id` from the blocks that the client has verified.
    pub(super) async fn find_order_receipt(&self, id: &TransactionId) -> Result<Option<FinalReceipt>, ClientError> {
        self.run_order_query(|client| search_receipt(client, id)).await
    }

    /// Returns the receipt `id` of any sender, which is known to exist. An error does not prove that there is none.
    ///
    /// # Errors
    /// As [`QueryClient::fetch_receipt`].
    pub async fn fetch_receipt(&self, id: &TransactionId) -> Result<FinalReceipt, ClientError> {
        let query = |mut client: QueryClient| async move { (client.fetch_receipt(id).await, client) };
        Ok(get_first_receipt(&self.run_order_query(query).await?.0))
    }
}
