//! Look-ups and cancellations of the keys of payouts, authorizations and exchanges.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tilbury_payer::Payer;
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{Body, Path, check_key, parse_options, resolve_asset};
use crate::views::Outcome;

/// The collections whose keys have these requests, beside `payouts`.
pub(crate) const OTHER_COLLECTIONS: [&str; 2] = ["authorizations", "exchanges"];

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cancellation {
    /// The asset of the fee.
    asset: String,
    /// The order's deadline, which release 0.5.0 required. It has no effect, because an order can be cancelled after it.
    deadline: Option<String>,
}

/// Returns the receipt of a key, and sends nothing. Status 404 does not prove that the key is unused.
#[utoipa::path(get, path = "/v1/payouts/{key}", params(("key" = String, Path)),
    responses((status = 200, description = "The key's final receipt", body = Outcome)))]
pub(crate) async fn get_order(State(client): State<Payer>, Path(key): Path<String>) -> Result<Json<Outcome>> {
    let receipt = client.find_order(check_key(&key)?).await?.ok_or_else(ServiceError::from_absent_receipt)?;
    Outcome::describe_order(&client, &receipt, None).await
}

/// Makes sure that a key executes nothing from now on. The status is `cancelled`, or that of the order.
#[utoipa::path(put, path = "/v1/payouts/{key}/cancellation", params(("key" = String, Path)), request_body = Cancellation,
    responses((status = 200, description = "The key's final receipt", body = Outcome)))]
pub(crate) async fn put_cancellation(
    State(client): State<Payer>,
    Path(key): Path<String>,
    Body(Cancellation { asset, deadline }): Body<Cancellation>,
) -> Result<Json<Outcome>> {
    parse_options(deadline.as_deref())?;
    match client.cancel_order(check_key(&key)?, resolve_asset(&client, &asset).await?).await {
        Ok(receipt) => Outcome::describe_order(&client, &receipt, None).await,
        Err(error) => Outcome::describe_error(&client, error).await,
    }
}
