//! Authorizations, which place holds, and the recipient's captures and releases.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tilbury_client::{HoldState, HoldView};
use tilbury_payer::{HoldEnd, OrderError, PayError, Payer};
use tilbury_types::{Hash, Hold, HoldId, ShortBytes};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{Body, Path, check_key, load_asset, parse_amount, parse_options, parse_time_s};
use crate::transfers::TransferFields;
use crate::views::Outcome;

/// A hold on the service's account.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Authorization {
    #[serde(flatten)]
    transfer: TransferFields,
    /// The time after which this request's transactions cannot execute.
    deadline: Option<String>,
    /// The time after which the amount is free again, at most 92 days ahead.
    expires: String,
    /// The SHA-256 of the secret that a capture needs, in hexadecimal.
    #[schema(value_type = Option<String>)]
    hash_lock: Option<Hash>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Capture {
    /// The default is the amount of the hold.
    amount: Option<String>,
    /// The preimage of the hash lock, as text.
    secret: Option<String>,
    /// The preimage in hexadecimal, instead of `secret`.
    preimage: Option<String>,
}

/// The verified state of a hold.
#[derive(Serialize, ToSchema)]
pub(crate) struct HoldOutcome {
    #[serde(flatten)]
    hold: HoldView,
    /// After a capture or release, whether an earlier request had already ended the hold in that way.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_from_earlier_run: Option<bool>,
}

/// Returns `state` once `client` knows its asset.
async fn load_hold(client: &Payer, state: HoldState) -> Result<HoldState> {
    load_asset(client, state.transfer.asset).await.map(|()| state)
}

async fn end_hold(client: &Payer, state: HoldState, end: HoldEnd) -> Result<Json<HoldOutcome>> {
    let result = client.end_hold(state, &end).await?;
    let hold = result.state.to_view(&client.get_governance().assets);
    Ok(Json(HoldOutcome { hold, is_from_earlier_run: Some(result.is_from_earlier_run) }))
}

/// Places a hold once per key.
#[utoipa::path(put, path = "/v1/authorizations/{key}", params(("key" = String, Path)), request_body = Authorization,
    responses((status = 200, description = "The key's final receipt", body = Outcome)))]
pub(crate) async fn put_authorization(
    State(client): State<Payer>,
    Path(key): Path<String>,
    Body(Authorization { transfer, deadline, expires, hash_lock }): Body<Authorization>,
) -> Result<Json<Outcome>> {
    let options = parse_options(deadline.as_deref())?;
    let expiry_s = parse_time_s("expires", &expires)?;
    let hold = Hold { transfer: transfer.parse_transfer(&client).await?, expiry_s, hash_lock, request_expiry_s: None };
    let (receipt, result) = match client.place_hold(check_key(&key)?, &hold, options, &|| Ok(())).await {
        Ok(placement) => placement,
        Err(error) => return Outcome::describe_error(&client, error).await,
    };
    // A request has a fixed expiry, so another one is other content.
    if result.as_ref().and_then(|it| it.state.placement).is_some_and(|(_, terms)| terms != hold.to_terms()) {
        return Err(PayError::Order(OrderError::OtherContent(receipt.receipt.id)).into());
    }
    Outcome::describe_order(&client, &receipt, result.map(|it| it.state.status)).await
}

/// Returns whether any hold is `open`, `captured`, `released` or `expired`.
#[utoipa::path(get, path = "/v1/holds/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The hold", body = HoldOutcome)))]
pub(crate) async fn get_hold(State(client): State<Payer>, Path(id): Path<HoldId>) -> Result<Json<HoldOutcome>> {
    let hold = load_hold(&client, client.fetch_hold(id).await?).await?.to_view(&client.get_governance().assets);
    Ok(Json(HoldOutcome { hold, is_from_earlier_run: None }))
}

/// As the recipient, takes up to the amount of a hold, and frees the rest.
#[utoipa::path(put, path = "/v1/holds/{id}/capture", params(("id" = String, Path)), request_body = Capture,
    responses((status = 200, description = "The captured hold", body = HoldOutcome)))]
pub(crate) async fn put_capture(
    State(client): State<Payer>,
    Path(id): Path<HoldId>,
    Body(Capture { amount, secret, preimage }): Body<Capture>,
) -> Result<Json<HoldOutcome>> {
    let describe_error = |cause: String| ServiceError::from_invalid_input(format_args!("invalid preimage: {cause}"));
    let bytes = match (secret, preimage) {
        (secret, None) => secret.unwrap_or_default().into_bytes(),
        (None, Some(digits)) => hex::decode(digits).map_err(|error| describe_error(error.to_string()))?,
        (Some(_), Some(_)) => return Err(ServiceError::from_invalid_input("secret excludes preimage")),
    };
    let preimage = ShortBytes::new(&bytes).map_err(|error| describe_error(error.to_string()))?;
    let state = load_hold(&client, client.fetch_recent_hold(id).await?).await?;
    let amount = amount.map(|text| parse_amount(&client, state.transfer.asset, &text)).transpose()?;
    end_hold(&client, state, HoldEnd::Capture { amount, preimage }).await
}

/// As the recipient, frees the whole amount of a hold.
#[utoipa::path(put, path = "/v1/holds/{id}/release", params(("id" = String, Path)),
    responses((status = 200, description = "The released hold", body = HoldOutcome)))]
pub(crate) async fn put_release(State(client): State<Payer>, Path(id): Path<HoldId>) -> Result<Json<HoldOutcome>> {
    end_hold(&client, load_hold(&client, client.fetch_recent_hold(id).await?).await?, HoldEnd::Release).await
}
