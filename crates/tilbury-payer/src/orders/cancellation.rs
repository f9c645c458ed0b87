//! Cancellations and look-ups, which concern an order whatever its content.
//!
//! A cancellation uses the order's next key. No payer signs a part after it, so the order's result is then final.

use tilbury_orders::{
    Chain, FinalReceipt, IdError, OrderError, OrderId, Part, PartBuilder, PartPlan, ReceiptSource, RowResult, Run,
    Submission,
};
use tilbury_types::{AssetId, Leg, MAX_OFFLINE_VALIDITY_MS, ResultCode, STAKING_ASSET};

use super::OrderOptions;
use super::builder::RowBuilder;
use crate::error::PayError;
use crate::gateways::Payer;
use crate::row::REVOCATION_NAME_PREFIX;

/// The legs of a single order: a payment, and the commission of an exchange.
const MAX_ORDER_LEG_COUNT: usize = 2;
/// The time for which a revocation lasts. It exceeds the validity of every file, also with a clock that is a day behind.
const REVOCATION_LIFETIME_MS: u64 = MAX_OFFLINE_VALIDITY_MS + 24 * 60 * 60 * 1000;

/// The result of [`Payer::cancel_batch`].
#[derive(Clone, Copy, Debug)]
pub struct Cancellation {
    /// The result of the cancellation itself. The batch has ended if its code is `cancelled`, or it has expired.
    pub result: RowResult,
    /// The number of rows, other than refunds, that the batch has paid.
    pub paid_count: usize,
}

/// Returns the receipt that answers the single order `id` for ever, if its `parts` have one.
fn find_final_receipt(id: &OrderId, parts: &[Part]) -> Result<Option<FinalReceipt>, PayError> {
    let count_effects = |part: &Part| part.iter().filter(|it| it.receipt.code.is_effective()).count();
    let is_final = |part: &&Part| {
        let deadline_s = part[0].parse_id().deadline_s;
        let is_final_failure = id.is_failure_final(deadline_s) || part[0].receipt.code == ResultCode::CANCELLED;
        count_effects(part) > 0 || (id.has_own_key(deadline_s) && is_final_failure)
    };
    let Some(part) = parts.iter().find(is_final) else { return Ok(None) };
    if part.len() > MAX_ORDER_LEG_COUNT || (1..part.len()).contains(&count_effects(part)) {
        return Err(PayError::Order(OrderError::OtherContent(part[0].receipt.id)));
    }
    // Of an atomic transaction, the leg that has failed says more than those that were aborted.
    Ok(Some(part.iter().find(|it| it.receipt.code != ResultCode::ABORTED).unwrap_or(&part[0]).clone()))
}

/// Cancels a single order unless it has a final receipt.
struct CancellationBuilder<'a> {
    payer: &'a Payer,
    id: &'a OrderId,
}

impl PartBuilder<PayError> for CancellationBuilder<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        match find_final_receipt(self.id, plan.parts)? {
            Some(_) => Ok(None),
            None => RowBuilder::new(self.payer).build_part(plan).await,
        }
    }
}

impl Payer {
    /// Returns the final receipt of the single order `id`, and sends nothing. Its absence is only the gateways' claim.
    ///
    /// # Errors
    /// Returns [`PayError`] if the ID is that of a batch, or its failure is not final.
    pub async fn find_order(&self, id: &str) -> Result<Option<FinalReceipt>, PayError> {
        let id = OrderId::parse(id);
        let mut parts = Vec::new();
        while let Some(part) = self.find_part(&id.derive_key_id(parts.len() as u32), true).await? {
            // A command can extend its batch after a part that has succeeded.
            let deadline_s = part[0].parse_id().deadline_s;
            let is_last = (id.has_own_key(deadline_s) && id.is_failure_final(deadline_s))
                || part[0].receipt.code == ResultCode::CANCELLED;
            parts.push(part);
            if is_last {
                break;
            }
        }
        if let Some(receipt) = find_final_receipt(&id, &parts)? {
            let mut later_parts =
                parts.iter().filter(|it| it[0].receipt.outgoing_sequence > receipt.receipt.outgoing_sequence);
            return match later_parts.find(|part| part[0].receipt.code != ResultCode::CANCELLED) {
                Some(part) => Err(PayError::Order(OrderError::OtherContent(part[0].receipt.id))),
                None => Ok(Some(receipt)),
            };
        }
        match parts.last().map(|part| &part[0]) {
            None => Ok(None),
            Some(failure) if id.has_own_key(failure.parse_id().deadline_s) => {
                Err(PayError::Order(OrderError::RetryableFailure(failure.receipt.id)))
            }
            Some(_) => Err(IdError::EarlierOrder.into()),
        }
    }

    /// Makes sure that the single order `id` executes nothing from now on. Returns the receipt of the cancellation, or that of
    /// the order if it came first.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn cancel_order(&self, id: &str, fee_asset: AssetId) -> Result<FinalReceipt, PayError> {
        let id = OrderId::parse(id);
        let legs = [Leg::Cancel { fee_asset }];
        let mut run = Run::new(self, OrderOptions::default().build_order(&id, &legs));
        run.read_parts(false).await?;
        if let Some(receipt) = find_final_receipt(&id, run.get_parts())? {
            return Ok(receipt);
        }
        let result = run.execute_rows(&mut CancellationBuilder { payer: self, id: &id }).await;
        match find_final_receipt(&id, run.get_parts())? {
            Some(receipt) => Ok(receipt),
            None => result.and_then(|()| Ok(run.get_executed_part()?.0[0].clone())),
        }
    }

    /// Returns an asset that the account issues, in which a cancellation is free, or else that of which it has most base units.
    pub(crate) fn choose_fee_asset(&self) -> AssetId {
        let issued_index = self.get_fees().get_assets().iter().position(|asset| asset.issuer == self.get_account());
        let largest_balance = self.get_audit().record.balances.iter().copied().max_by_key(|(_, amount)| *amount);
        issued_index.map(|index| AssetId(index as u16)).or(largest_balance.map(|it| it.0)).unwrap_or(STAKING_ASSET)
    }

    /// Uses the next key of the batch `name`, after which no run pays a further row of it. The default `fee_asset` is one
    /// that the account issues, or else that of which it has most base units.
    ///
    /// # Errors
    /// Returns [`PayError`] if the cancellation cannot be sent.
    pub async fn cancel_batch(&self, name: &str, fee_asset: Option<AssetId>) -> Result<Cancellation, PayError> {
        let audit = self.get_audit();
        let id = match name.starts_with(REVOCATION_NAME_PREFIX) {
            true => OrderId::with_deadline(name, ((audit.timestamp_ms + REVOCATION_LIFETIME_MS) / 1000) as u32),
            false => OrderId::parse(name),
        };
        let legs = [Leg::Cancel { fee_asset: fee_asset.unwrap_or_else(|| self.choose_fee_asset()) }];
        let mut run = Run::new(self, OrderOptions::default().build_order(&id, &legs));
        let mut builder = RowBuilder::new(self);
        builder.is_limited_by_balance = true;
        self.report_key_price(&id, &legs[0]);
        run.execute_rows(&mut builder).await?;
        let receipts = run.get_parts().iter().flat_map(|part| part.iter());
        let paid_count = receipts.filter(|it| it.receipt.code.is_effective()).count();
        Ok(Cancellation { result: run.list_results()[0], paid_count })
    }
}
