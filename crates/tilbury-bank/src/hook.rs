//! The questions that a participant's service asks its own back end.

use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tilbury_api::AmountView;
use tilbury_consumer::WebhookEndpoint;
use tilbury_service::{ReasonCode, Result, ServiceError};
use tilbury_types::Hash;

use crate::identifiers::{Bic, Uetr};
use crate::payment::{AccountId, Payment};
use crate::peers::read_body;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Question<'a> {
    Lookup { debtor_agent: &'a Bic, account: &'a AccountId },
    Payment { debtor_agent: &'a Bic, uetr: Uetr, payment: &'a Payment },
    Quote { debtor_agent: &'a Bic, uetr: Uetr, creditor_agent: &'a Bic, amount: &'a AmountView, price_asset: &'a str },
}

#[derive(Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(crate) enum Answer<T> {
    Accepted(T),
    Rejected { reason: ReasonCode },
}

/// The acceptance of a payment, which has no further field.
#[derive(Deserialize)]
pub(crate) struct Acceptance {}

/// The acceptance of a request for a quote.
#[derive(Deserialize)]
pub(crate) struct Price {
    /// A decimal amount of the question's `price_asset`.
    pub(crate) price: String,
}

pub(crate) fn describe_failure(cause: impl std::fmt::Display) -> ServiceError {
    ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "hook_unavailable", format_args!("--hook: {cause}"))
}

/// Returns the answer of `hook` to `question`, which arises from the request with `request_hash`. Anything but a valid answer
/// is an error, and never an acceptance or a rejection.
pub(crate) async fn ask_hook<T: DeserializeOwned>(
    hook: &WebhookEndpoint,
    request_hash: &Hash,
    question: &Question<'_>,
) -> Result<Answer<T>> {
    let body = serde_json::to_string(question).expect("every key is a string");
    let response = hook.send_body(&request_hash.to_string(), &body).await.map_err(describe_failure)?;
    let body = read_body(response).await.ok_or_else(|| describe_failure("its answer is cut off or too large"))?;
    // The parser's own message can repeat personal data.
    serde_json::from_slice(&body).map_err(|_| {
        describe_failure(
            "its answer must have the status `rejected` and a `reason` such as AC04, or the status `accepted`, with a \
             `name` for a look-up and a `price` string for a quote",
        )
    })
}
