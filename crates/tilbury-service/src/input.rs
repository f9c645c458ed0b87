//! Parses the parts of a request. Each failure is a [`ServiceError`] that names the field.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tilbury_client::{find_asset, parse_reference_text};
use tilbury_payer::{OrderOptions, Payer};
use tilbury_types::{Amount, AssetId, ShortBytes};

use crate::error::{Result, ServiceError};

const MAX_KEY_SIZE: usize = 255;
/// The start of the names that the payer derives, as for refunds.
const RESERVED_KEY_PREFIX: &str = "tilbury:";

/// A JSON body, whatever its `Content-Type`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ServiceError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let bytes = Bytes::from_request(request, state).await.map_err(|error| match error.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => ServiceError::new(status, "too_large", error.body_text()),
            _ => ServiceError::from_invalid_input(error.body_text()),
        })?;
        let body =
            axum::Json::from_bytes(&bytes).map_err(|error| ServiceError::from_invalid_input(error.body_text()))?;
        Ok(Self(body.0))
    }
}

/// The parameters of a path.
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ServiceError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| ServiceError::from_invalid_input(error.body_text()))
    }
}

pub(crate) fn check_key(key: &str) -> Result<&str> {
    if key.trim().is_empty() || key.len() > MAX_KEY_SIZE || key.starts_with(RESERVED_KEY_PREFIX) {
        return Err(ServiceError::from_invalid_input(format_args!(
            "key must have 1 to {MAX_KEY_SIZE} bytes, and must not be blank or start with {RESERVED_KEY_PREFIX:?}"
        )));
    }
    Ok(key)
}

/// Returns the Unix second of `text`, the value of `field`.
pub(crate) fn parse_time_s(field: &str, text: &str) -> Result<u32> {
    let time_s = text.parse::<jiff::Timestamp>().ok().and_then(|time| time.as_second().try_into().ok());
    time_s.ok_or_else(|| {
        ServiceError::from_invalid_input(format_args!(
            "{field} must be a time with an offset, such as 2027-02-01T12:00Z"
        ))
    })
}

/// Returns the options of an order whose request has `deadline`.
pub(crate) fn parse_options(deadline: Option<&str>) -> Result<OrderOptions> {
    let deadline_s = deadline.map(|text| parse_time_s("deadline", text)).transpose()?;
    Ok(OrderOptions { deadline_s, ..OrderOptions::default() })
}

pub(crate) fn parse_text(field: &str, text: &str) -> Result<ShortBytes> {
    parse_reference_text(text).map_err(|error| ServiceError::from_invalid_input(format_args!("{field} {error}")))
}

/// Returns the asset with `code`, which can have been created since the assets were last proven.
pub async fn resolve_asset(client: &Payer, code: &str) -> Result<AssetId> {
    if let Some(asset) = find_asset(&client.get_governance().assets, code) {
        return Ok(asset);
    }
    client.refresh_governance(true).await?;
    let asset = find_asset(&client.get_governance().assets, code);
    asset.ok_or_else(|| ServiceError::from_invalid_input(format_args!("the chain has no asset {code:?}")))
}

/// Makes sure that `client` knows `asset`, which a proof has named.
pub async fn load_asset(client: &Payer, asset: AssetId) -> Result<()> {
    if usize::from(asset.0) >= client.get_governance().assets.len() {
        client.refresh_governance(true).await?;
    }
    Ok(())
}

/// Returns the base units of `asset` that the decimal `text` denotes.
pub fn parse_amount(client: &Payer, asset: AssetId, text: &str) -> Result<Amount> {
    let decimals = client.get_governance().assets.get(usize::from(asset.0)).map(|record| record.decimals);
    let decimals =
        decimals.ok_or_else(|| ServiceError::from_invalid_input(format_args!("the chain has no asset {asset}")))?;
    tilbury_api::parse_amount(text, decimals).map_err(ServiceError::from_invalid_input)
}
