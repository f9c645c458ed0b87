//! Refunds as orders. Refund number N of a payment has key N of the payment's refund batch, whether it succeeds or fails.

use std::ops::Range;
use std::sync::Arc;

use tilbury_api::ReceiptStream;
use tilbury_client::{ClientError, QueryClient, ReceiptsResult, Search};
use tilbury_types::{
    Address, Amount, Height, IdempotencyKey, KeyId, KeyedReceiptId, Lane, Leg, ReceiptPrefix, Reference, ResultCode,
    TransactionId, Transfer,
};

use super::{Order, OrderClient, OrderError};
use crate::journal::convert_detail;
use crate::key_search::choose_scope;
use crate::row::{format_refund_name, get_debit};
use crate::settlement::{get_first_receipt, iterate_receipts, to_audit};
use crate::{FinalReceipt, PayError, RefundProblem};

/// Returns the receipt of `account` with `prefix` in the blocks at `heights`. It reads all of its receipts of those blocks, so
/// `None` is proven.
async fn search_stream(
    client: &mut QueryClient,
    account: Address,
    heights: Range<Height>,
    prefix: ReceiptPrefix,
) -> Result<Option<FinalReceipt>, OrderError> {
    let counter = to_audit(&client.fetch_settled_account(&account).await?.0).record.outgoing_sequence;
    let stream = ReceiptStream::Outgoing { address: account };
    // The receipts below `next_sequence` are proven to precede `heights`.
    let (mut next_sequence, mut candidates) = (1, 1..counter + 1);
    while !candidates.is_empty() {
        let sequence = candidates.start.midpoint(candidates.end);
        match client.fetch_receipts(stream, sequence, Some(sequence)).await? {
            ReceiptsResult::Pruned { first_retained_sequence } => {
                candidates.start = first_retained_sequence.max(sequence + 1)
            }
            ReceiptsResult::Page(page)
                if page.first().is_some_and(|it| it.get_block().get_height() < heights.start) =>
            {
                (next_sequence, candidates.start) = (sequence + 1, sequence + 1);
            }
            ReceiptsResult::Page(_) => candidates.end = sequence,
        }
    }
    while next_sequence <= counter {
        let page = match client.fetch_receipts(stream, next_sequence, Some(counter)).await? {
            ReceiptsResult::Pruned { .. } => return Err(OrderError::PrunedRefunds(next_sequence)),
            ReceiptsResult::Page(page) if page.is_empty() => {
                return Err(PayError::WithheldReceipt(next_sequence).into());
            }
            ReceiptsResult::Page(page) => page,
        };
        for receipt in page.iter().flat_map(iterate_receipts) {
            let is_match = KeyedReceiptId::from_id(&receipt.receipt.id).prefix == prefix;
            if is_match || receipt.height >= heights.end {
                return Ok(is_match.then_some(receipt));
            }
            next_sequence += 1;
        }
    }
    Ok(None)
}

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
        let (original_id, recipient) = (original.receipt.id, original.receipt.sender);
        let payment = original.receipt.get_payment().filter(|(transfer, _)| transfer.recipient == self.0.account);
        let &Transfer { asset, amount: mut remainder, .. } =
            payment.ok_or(OrderError::InvalidRefund(RefundProblem::NotReceived))?.0;
        let name = format_refund_name(&original_id);
        let derive_key_id = |number: u32| KeyId::derive(name.as_bytes(), number - 1);
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount, reference: Reference::Refund(original_id) };
        let order =
            Order { key: IdempotencyKey { id: derive_key_id(number.get()), deadline_s }, leg: Leg::Transfer(transfer) };
        if let Some(receipt) = self.find_refund(original, &order.key.id).await? {
            return self.check_content(Some(&order), &[receipt]);
        }
        for earlier_number in 1..number.get() {
            let problem = RefundProblem::MissingNumber(earlier_number);
            let earlier = self
                .find_refund(original, &derive_key_id(earlier_number))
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

    /// Returns the receipt of the key `key_id` of a refund of `original`. `None` covers every block since that payment, whose
    /// receipt can outlive those of its refunds.
    async fn find_refund(
        &self,
        original: &FinalReceipt,
        key_id: &KeyId,
    ) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let heights = match self.search_key(key_id, false).await? {
            Search::Absent(searched) if searched.first_height > original.height => {
                original.height..searched.first_height
            }
            search => return Ok(search.into_result()?.and_then(|legs| legs.into_iter().next())),
        };
        let (account, prefix) = (self.0.account, self.compute_prefix(key_id));
        let query = |mut client: QueryClient| async move {
            (Ok(search_stream(&mut client, account, heights, prefix).await), client)
        };
        Ok(self.run_order_query(query).await??.map(Arc::new))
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
