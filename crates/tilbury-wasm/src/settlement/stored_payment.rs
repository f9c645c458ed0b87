//! The order of a signed payment, and the status that its run proves.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tilbury_orders::{
    Chain, EarlierOrders, Order, OrderError, OrderId, PartBuilder, PartPlan, ReceiptScan, ReceiptSource, Run,
    Submission, TimeRange,
};
use tilbury_types::{
    Action, Address, IdempotencyKey, Leg, MIN_PERMANENT_DEADLINE_S, ResultCode, Transaction, TransactionId, decode,
};

use super::host::{Host, PaymentChain};
use crate::error::CallError;

/// The fields of the package's `SignedPayment` that decide its result.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct StoredPayment {
    transaction: String,
    valid_until_ms: u64,
    from_sequence: u64,
    /// The order's ID. Release 0.5.0 has stored none for a quote.
    name: Option<String>,
    /// It is `None` in a payment of release 0.5.0, whose key has its caller's deadline.
    pub(super) is_id_enforced: Option<bool>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct PaymentResult {
    index: usize,
    status: &'static str,
    receipt_id: Option<TransactionId>,
}

/// A decoded [`StoredPayment`].
pub(super) struct SignedOrder {
    id: Option<OrderId>,
    key: Option<IdempotencyKey>,
    legs: Vec<Leg>,
    /// The index of the first of `legs` among those of the transaction.
    position: usize,
    transaction: Transaction,
    range: TimeRange,
    from_sequence: u64,
    is_earlier_release: bool,
}

impl StoredPayment {
    pub(super) fn decode_order(self, sender: &Address) -> Result<SignedOrder, CallError> {
        let describe_error = || CallError::from_input(format_args!("transaction is not a signed payment of {sender}"));
        let bytes = hex::decode(&self.transaction).map_err(|_| describe_error())?;
        let transaction: Transaction = decode(&bytes).map_err(|_| describe_error())?;
        let body = &transaction.body;
        let (key, legs, position) = match &body.action {
            Action::Transfer(transfer) => (None, vec![Leg::Transfer(transfer.clone())], 0),
            Action::Compound(compound) => {
                // The customer's instruction is the last one of a quote.
                let own = compound
                    .instructions
                    .last()
                    .filter(|it| it.get_owner(&body.sender) == *sender)
                    .ok_or_else(describe_error)?;
                (own.key, own.legs.clone(), compound.count_legs() - own.legs.len())
            }
            _ => return Err(describe_error()),
        };
        let is_earlier_release = self.is_id_enforced.is_none();
        let id = key.map(|key| match self.name.as_deref() {
            Some(name) if !is_earlier_release => OrderId::parse(name),
            // That release can have signed the name with any deadline, so no time proves that it has expired.
            name => {
                OrderId::with_deadline(name.unwrap_or_default(), MIN_PERMANENT_DEADLINE_S - 1).with_first_key(key.id)
            }
        });
        let range = TimeRange { end_ms: self.valid_until_ms, ..TimeRange::from_body(body) };
        Ok(SignedOrder {
            id,
            key,
            legs,
            position,
            transaction,
            range,
            from_sequence: self.from_sequence,
            is_earlier_release,
        })
    }
}

impl PartBuilder<OrderError> for &SignedOrder {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, OrderError> {
        if !plan.parts.is_empty() {
            return Ok(None);
        }
        if self.key.is_some() && self.range.end_ms > plan.valid_until_ms {
            return Err(OrderError::UnprovenKey("the transaction outlasts the proof that its key is unused".into()));
        }
        let leg_count = self.legs.len();
        let transaction = Box::new(self.transaction.clone());
        let submission = Submission::Signed { transaction, key: self.key, position: self.position, leg_count };
        Ok(Some((submission, Vec::from_iter(0..leg_count))))
    }
}

impl SignedOrder {
    async fn execute_order(
        &self,
        chain: &PaymentChain,
        run: &mut Run<'_, PaymentChain>,
        since_ms: u64,
    ) -> Result<(), OrderError> {
        if chain.get_account_settings().earlier_orders == EarlierOrders::Unknown {
            chain.fetch_settled_audit().await?;
        }
        let result = run.execute_rows(&mut &*self).await;
        if !self.is_earlier_release || self.key.is_none() || run.get_parts().is_empty() {
            return result;
        }
        // The command of release 0.4.0 retried a failure with the name's next key, so that failure needs a proof of no retry.
        while let Some(last) =
            run.get_parts().last().filter(|_| run.get_state().get_conflict().is_none()).map(|it| &it[0])
            && !last.receipt.code.is_effective()
        {
            let range = TimeRange { end_ms: since_ms, ..self.range };
            let mut scan = ReceiptScan::start(chain, range, Some(last.receipt.outgoing_sequence + 1)).await?;
            let Some(part) = scan.find_keyed_part(&run.derive_next_key_id().expect("it has a key")).await? else {
                break;
            };
            run.apply_part(part);
        }
        run.check_conflict()
    }

    /// Runs the order as the payment at `index`. `since_ms` is the earliest time of a block that describes the present.
    pub(super) async fn settle_order(self, host: Arc<Host>, index: usize, since_ms: u64) -> PaymentResult {
        let chain = PaymentChain { host, index };
        let order = Order {
            is_presigned: true,
            is_failure_final: !self.is_earlier_release,
            first_sequence: Some(self.from_sequence),
            signed_range: Some(self.range),
            ..Order::from_legs(self.id.as_ref(), &self.legs)
        };
        let mut run = Run::new(&chain, order);
        let result = self.execute_order(&chain, &mut run, since_ms).await;
        let (status, receipt_id) = match result.and_then(|()| run.get_executed_part()) {
            Ok((part, _)) => match part[0].receipt.code {
                ResultCode::SUCCESS => ("paid", Some(part[0].receipt.id)),
                ResultCode::HELD => ("held", Some(part[0].receipt.id)),
                _ => ("failed", Some(part[0].receipt.id)),
            },
            Err(OrderError::Cancelled(id)) => ("failed", Some(id)),
            Err(OrderError::OtherContent(id) | OrderError::RetryableFailure(id)) => ("conflict", Some(id)),
            Err(OrderError::Id(_)) => ("conflict", run.get_parts().last().map(|part| part[0].receipt.id)),
            Err(OrderError::Expired(_)) => ("expired", None),
            Err(_) => ("unknown", None),
        };
        PaymentResult { index, status, receipt_id }
    }
}
