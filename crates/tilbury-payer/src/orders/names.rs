//! Orders with the names that the commands use. A command that retries a failure does so with the name's next key.
//!
//! Payouts, holds and exchanges share an account's names, so a name executes once whatever its kind.

use std::sync::Arc;

use tilbury_types::{IdempotencyKey, KeyId, Leg, ResultCode};

use super::{Order, OrderClient, OrderError};
use crate::FinalReceipt;

/// Returns whether a command can continue a name after `receipt`.
fn is_retryable(FinalReceipt { receipt, .. }: &FinalReceipt) -> bool {
    !(receipt.code.is_effective() || receipt.code == ResultCode::CANCELLED)
}

impl OrderClient {
    /// As [`Self::execute_order`] with the first key of `name`. After a failure, it returns the result of a command's retry
    /// if there is one, and a cancellation uses the key that the next retry needs.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn execute_named_order(
        &self,
        name: &str,
        deadline_s: u32,
        leg: Leg,
    ) -> Result<Arc<FinalReceipt>, OrderError> {
        let mut order = Order { key: IdempotencyKey { id: KeyId::derive(name.as_bytes(), 0), deadline_s }, leg };
        let mut receipt = self.execute_order(&order).await?;
        let mut part_index = 0;
        while is_retryable(&receipt) {
            part_index += 1;
            order.key.id = KeyId::derive(name.as_bytes(), part_index);
            let result = match order.leg {
                Leg::Cancel { .. } => Box::pin(self.execute_order(&order)).await.map(Some),
                _ => self.find_receipt(&order.key.id).await?.map(|next| self.check_content(&order, next)).transpose(),
            };
            match result {
                Ok(Some(next_receipt)) => receipt = next_receipt,
                Ok(None) | Err(OrderError::DeadlinePassed) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(receipt)
    }

    /// As [`Self::find_receipt`], for the latest attempt of `name`.
    ///
    /// # Errors
    /// As [`Self::find_receipt`].
    pub async fn find_named_receipt(&self, name: &str) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let (mut latest_receipt, mut part_index) = (None::<Arc<FinalReceipt>>, 0);
        while latest_receipt.as_ref().is_none_or(|receipt| is_retryable(receipt))
            && let Some(receipt) = self.find_receipt(&KeyId::derive(name.as_bytes(), part_index)).await?
        {
            (latest_receipt, part_index) = (Some(receipt), part_index + 1);
        }
        Ok(latest_receipt)
    }
}
