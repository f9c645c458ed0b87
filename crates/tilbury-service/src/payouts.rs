//! Payouts and refunds.

use std::num::NonZeroU32;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tilbury_payer::OrderClient;
use tilbury_types::{Leg, TransactionId};
use utoipa::ToSchema;

use crate::error::Result;
use crate::input::{Body, Path, check_key, load_asset, parse_amount, parse_time_s};
use crate::queries::require_receipt;
use crate::transfers::TransferFields;
use crate::views::Outcome;

/// A payment from the service's account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Payout {
    #[serde(flatten)]
    transfer: TransferFields,
    /// The time until which the payout can execute, at most 15 days ahead. Every attempt must have the same one.
    #[schema(example = "2027-02-01T12:00Z")]
    deadline: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Refund {
    /// The amount, in the payment's asset.
    amount: String,
    /// As that of a payout.
    deadline: String,
}

/// Pays once per key, and answers when the outcome is proven. The same key with other content gets status 409.
#[utoipa::path(put, path = "/v1/payouts/{key}", params(("key" = String, Path)), request_body = Payout,
    responses((status = 200, description = "The key's final receipt", body = Outcome)))]
pub(crate) async fn put_payout(
    State(client): State<OrderClient>,
    Path(key): Path<String>,
    Body(payout): Body<Payout>,
) -> Result<Json<Outcome>> {
    let transfer = payout.transfer.parse_transfer(&client).await?;
    let (name, deadline_s) = (check_key(&key)?, parse_time_s("deadline", &payout.deadline)?);
    let receipt = client.execute_named_order(name, deadline_s, Leg::Transfer(transfer)).await?;
    Outcome::describe_receipt(&client, &receipt).await
}

/// Returns a part of a received payment to its sender. Each number, from 1, executes once and after the lower ones.
#[utoipa::path(put, path = "/v1/receipts/{id}/refunds/{number}", params(("id" = String, Path), ("number" = u32, Path)),
    request_body = Refund, responses((status = 200, description = "The refund's final receipt", body = Outcome)))]
pub(crate) async fn put_refund(
    State(client): State<OrderClient>,
    Path((id, number)): Path<(TransactionId, NonZeroU32)>,
    Body(Refund { amount, deadline }): Body<Refund>,
) -> Result<Json<Outcome>> {
    let (deadline_s, original) = (parse_time_s("deadline", &deadline)?, require_receipt(&client, &id).await?);
    let asset = original.receipt.get_fee_asset();
    load_asset(&client, asset).await?;
    let receipt = client.refund_payment(&original, number, parse_amount(&client, asset, &amount)?, deadline_s).await?;
    Outcome::describe_receipt(&client, &receipt).await
}
