//! Orders with the names that the commands use. A command that retries a failure does so with the name's next key.
//!
//! Payouts, holds and exchanges share an account's names, so a name executes once whatever its kind.

use std::sync::Arc;

use tilbury_types::{IdempotencyKey, KeyId, KeyedReceiptId, Leg, ResultCode};

use super::{Order, OrderClient, OrderError};
use crate::FinalReceipt;
use crate::order_outcome::is_retryable;

fn has_only_failures(receipts: &[Arc<FinalReceipt>]) -> bool {
    !receipts.is_empty() && is_retryable(receipts.iter().map(|it| it.receipt.code))
}

pub(super) fn build_order(name: &str, key_index: u32, deadline_s: u32, leg: Leg) -> Order {
    Order { key: IdempotencyKey { id: KeyId::derive(name.as_bytes(), key_index), deadline_s }, leg }
}

impl OrderClient {
    /// As [`Self::execute_order`] with the first key of `name`. Release 0.4.0 retries a failure, so this returns the result of
    /// such a retry if there is one, and a cancellation uses the key that the next one needs.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn execute_named_order(
        &self,
        name: &str,
        deadline_s: u32,
        leg: Leg,
    ) -> Result<Arc<FinalReceipt>, OrderError> {
        let (order, start) = (build_order(name, 0, deadline_s, leg), self.get_position());
        let mut receipts = self.use_key(&order).await?;
        let first = receipts[0].clone();
        // A cancellation after the deadline has used the key anew, and a gateway serves only the latest execution.
        if first.receipt.code == ResultCode::CANCELLED && first.timestamp_ms / 1000 > deadline_s.into() {
            let id = KeyedReceiptId { deadline_s, ..KeyedReceiptId::from_id(&first.receipt.id) }.to_id();
            receipts.splice(..0, self.find_order_receipt(&id).await?.map(Arc::new));
        }
        if matches!(order.leg, Leg::Cancel { .. }) {
            let mut key_index = 0;
            while has_only_failures(&receipts) {
                key_index += 1;
                match Box::pin(self.use_key(&build_order(name, key_index, deadline_s, order.leg.clone()))).await {
                    Err(OrderError::DeadlinePassed) => break,
                    result => receipts.extend(result?),
                }
            }
        } else if !self.is_recent(&first, start) {
            self.append_retries(name, &mut receipts).await?;
        }
        self.check_content(Some(&order), &receipts)
    }

    /// As [`Self::find_receipt`], for the attempt of `name` that decides its order.
    ///
    /// # Errors
    /// As [`Self::find_receipt`], and [`OrderError::Conflict`] if `name` is that of a batch with several results.
    pub async fn find_named_receipt(&self, name: &str) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        self.find_named_order(name, None).await
    }

    /// As [`Self::find_named_receipt`]. With an `order`, the receipt must answer that.
    pub(super) async fn find_named_order(
        &self,
        name: &str,
        order: Option<&Order>,
    ) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let mut receipts = self.find_legs(&KeyId::derive(name.as_bytes(), 0), order.is_none()).await?;
        self.append_retries(name, &mut receipts).await?;
        // A command retries a failure without a caller's deadline.
        if let Some(last) = receipts.last().filter(|_| order.is_none() && has_only_failures(&receipts))
            && !crate::failures::has_caller_deadline(&(&**last).into())
        {
            return Err(OrderError::Conflict(last.clone()));
        }
        // A command's batch can continue after a part that is paid.
        if order.is_none() && receipts.iter().any(|it| it.receipt.code.is_effective()) {
            let key_count = receipts.iter().filter(|it| KeyedReceiptId::from_id(&it.receipt.id).leg_index == 0).count();
            let legs = self.find_legs(&KeyId::derive(name.as_bytes(), key_count as u32), false).await?;
            if let Some(leg) = legs.into_iter().find(|it| it.receipt.code != ResultCode::CANCELLED) {
                return Err(OrderError::Conflict(leg));
            }
        }
        (!receipts.is_empty()).then(|| self.check_content(order, &receipts)).transpose()
    }

    /// Appends the retries that are final now to `receipts`, those of the first key of `name`.
    async fn append_retries(&self, name: &str, receipts: &mut Vec<Arc<FinalReceipt>>) -> Result<(), OrderError> {
        if has_only_failures(receipts) {
            self.advance_to_present().await?;
        }
        let mut key_index = 0;
        while has_only_failures(receipts) {
            key_index += 1;
            let legs = self.find_legs(&KeyId::derive(name.as_bytes(), key_index), false).await?;
            if legs.is_empty() {
                break;
            }
            receipts.extend(legs);
        }
        Ok(())
    }
}
