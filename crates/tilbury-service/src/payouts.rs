//! Payouts and refunds.

use std::num::NonZeroU32;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tilbury_payer::Payer;
use tilbury_types::{Leg, TransactionId};
use utoipa::ToSchema;

use crate::error::Result;
use crate::input::{Body, Path, check_key, load_asset, parse_amount, parse_options};
use crate::queries::require_receipt;
use crate::transfers::TransferFields;
use crate::views::Outcome;

/// A payment from the service's account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Payout {
    #[serde(flatten)]
    transfer: TransferFields,
    /// The time after which this request's transactions cannot execute. Attempts need not agree on it.
    #[schema(example = "2027-02-01T12:00Z")]
    deadline: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Refund {
    /// The amount, in the payment's asset.
    amount: String,
    /// As that of a payout.
    deadline: Option<String>,
}

/// Pays once per key, and answers when the outcome is proven. The same key with other content gets status 409.
#[utoipa::path(put, path = "/v1/payouts/{key}", params(("key" = String, Path)), request_body = Payout,
    responses((status = 200, description = "The key's final receipt", body = Outcome)))]
pub(crate) async fn put_payout(
    State(client): State<Payer>,
    Path(key): Path<String>,
    Body(payout): Body<Payout>,
) -> Result<Json<Outcome>> {
    let transfer = payout.transfer.parse_transfer(&client).await?;
    let options = parse_options(payout.deadline.as_deref())?;
    match client.execute_order(check_key(&key)?, Leg::Transfer(transfer), options).await {
        Ok(receipt) => Outcome::describe_receipt(&client, &receipt).await,
        Err(error) => Outcome::describe_error(&client, error).await,
    }
}

/// Returns a part of a received payment to its sender. Each number, from 1, executes once and after the lower ones.
#[utoipa::path(put, path = "/v1/receipts/{id}/refunds/{number}", params(("id" = String, Path), ("number" = u32, Path)),
    request_body = Refund, responses((status = 200, description = "The refund's final receipt", body = Outcome)))]
pub(crate) async fn put_refund(
    State(client): State<Payer>,
    Path((id, number)): Path<(TransactionId, NonZeroU32)>,
    Body(Refund { amount, deadline }): Body<Refund>,
) -> Result<Json<Outcome>> {
    let deadline_s = parse_options(deadline.as_deref())?.deadline_s;
    let original = require_receipt(&client, &id).await?;
    let asset = original.receipt.get_fee_asset();
    load_asset(&client, asset).await?;
    let receipt =
        client.refund_payment(&original.receipt, number, parse_amount(&client, asset, &amount)?, deadline_s).await?;
    Outcome::describe_receipt(&client, &receipt).await
}
