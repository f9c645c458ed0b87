//! Orders with the names that the commands use. A command that retries a failure does so with the name's next key.

use std::sync::Arc;

use tilbury_types::{IdempotencyKey, KeyId, KeyedReceiptId, Leg, ResultCode};

use super::{Order, OrderClient, OrderError};
use crate::FinalReceipt;

/// The name of an order. Each kind has its own keys, so that a dealer's quote cannot use the key of a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderName<'a> {
    /// The `--batch` of `transfer`.
    Payout(&'a str),
    /// The `--batch` of `hold create`.
    Hold(&'a str),
    /// A quote's order.
    Exchange(&'a str),
}

impl OrderName<'_> {
    /// Returns the ID of the name's key with `part_index`.
    pub fn derive_key_id(self, part_index: u32) -> KeyId {
        match self {
            Self::Payout(name) => KeyId::derive(name.as_bytes(), part_index),
            Self::Hold(name) => KeyId::derive(format!("tilbury:hold:{name}").as_bytes(), part_index),
            Self::Exchange(name) => KeyId::derive(format!("tilbury:exchange:{name}").as_bytes(), part_index),
        }
    }

    /// Returns whether a command can continue the name after `receipt`.
    fn is_retryable(self, FinalReceipt { receipt, .. }: &FinalReceipt) -> bool {
        !(receipt.code.is_effective() || receipt.code == ResultCode::CANCELLED || matches!(self, Self::Exchange(_)))
    }
}

impl OrderClient {
    /// As [`Self::execute_order`] with the first key of `name`. After a failure, it returns the result of a command's retry
    /// if there is one, and a cancellation uses the key that the next retry needs.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn execute_named_order(
        &self,
        name: OrderName<'_>,
        deadline_s: u32,
        leg: Leg,
    ) -> Result<Arc<FinalReceipt>, OrderError> {
        let mut order = Order { key: IdempotencyKey { id: name.derive_key_id(0), deadline_s }, leg };
        let mut receipt = match (self.execute_order(&order).await, name) {
            // An exchange is atomic, so the first of its legs shows the result.
            (Err(OrderError::Conflict(receipt)), OrderName::Exchange(_))
                if KeyedReceiptId::from_id(&receipt.receipt.id).deadline_s >= deadline_s =>
            {
                receipt
            }
            (result, _) => result?,
        };
        let mut part_index = 0;
        while name.is_retryable(&receipt) {
            part_index += 1;
            order.key.id = name.derive_key_id(part_index);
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
    pub async fn find_named_receipt(&self, name: OrderName<'_>) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let (mut latest_receipt, mut part_index) = (None::<Arc<FinalReceipt>>, 0);
        while latest_receipt.as_ref().is_none_or(|receipt| name.is_retryable(receipt))
            && let Some(receipt) = self.find_receipt(&name.derive_key_id(part_index)).await?
        {
            (latest_receipt, part_index) = (Some(receipt), part_index + 1);
        }
        Ok(latest_receipt)
    }
}
