//! The answer to a request that has no result.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tilbury_client::ClientError;
use tilbury_payer::PayError;
use utoipa::ToSchema;

/// The result of a handler.
pub type Result<T> = std::result::Result<T, ServiceError>;

/// A request has no result. That never proves that an order is unpaid.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ServiceError {
    #[serde(skip)]
    status: StatusCode,
    /// The stable name of the cause.
    code: &'static str,
    /// The cause in words.
    error: String,
}

impl ServiceError {
    /// Returns the error that is answered with `status`, the stable `code` and `message`.
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self { status, code, error: message.to_string() }
    }

    /// Returns the error `invalid_request`.
    pub fn from_invalid_input(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    /// Returns the stable name of the cause.
    pub fn get_code(&self) -> &'static str {
        self.code
    }

    /// Returns the HTTP status.
    pub fn get_status(&self) -> StatusCode {
        self.status
    }

    pub(crate) fn from_absent_receipt() -> Self {
        Self::new(
            StatusCode::NOT_FOUND,
            "not_found",
            "no gateway serves the receipt, which does not prove that there is none",
        )
    }
}

impl Display for ServiceError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.error)
    }
}

impl std::error::Error for ServiceError {}

impl From<PayError> for ServiceError {
    fn from(error: PayError) -> Self {
        let status = match error.get_code() {
            "conflict" | "cancelled" | "hold_ended" | "earlier_order" => StatusCode::CONFLICT,
            "expired" | "quote_expired" => StatusCode::GONE,
            "unknown_hold" => StatusCode::NOT_FOUND,
            "refused"
            | "small_order_key"
            | "future_id"
            | "key_price"
            | "changeover_required"
            | "unsupported_version"
            | "invalid_refund"
            | "high_fee"
            | "unknown_fee"
            | "invalid_quote"
            | "invalid_expiry"
            | "frozen"
            | "not_admitted"
            | "insufficient_funds"
            | "not_recipient"
            | "amount_above_hold"
            | "wrong_preimage"
            | "failed" => StatusCode::UNPROCESSABLE_ENTITY,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        // An order is the only row of its batch.
        Self::new(status, error.get_code(), error.to_string().trim_start_matches("line 1: "))
    }
}

impl From<ClientError> for ServiceError {
    fn from(error: ClientError) -> Self {
        PayError::from(error).into()
    }
}

impl IntoResponse for ServiceError {
    fn into_response(self) -> Response {
        let extra_header = match self.status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => Some((header::RETRY_AFTER, "1")),
            _ => None,
        };
        let mut response = (self.status, Json(self)).into_response();
        response.headers_mut().extend(extra_header.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}
