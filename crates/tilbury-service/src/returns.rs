//! Returns: the whole amount of a received payment goes back to its customer, with a reason.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tilbury_api::AmountView;
use tilbury_payer::{FinalReceipt, PayError, Payer};
use tilbury_types::{Address, Reference, ShortBytes, TransactionId};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{Body, Path, load_asset};
use crate::queries::require_receipt;
use crate::reason::ReasonCode;

const REFERENCE_PREFIX: &str = "RETURN/";

/// The reference of a return: `RETURN/`, the reason, `/` and the payment's receipt ID in Base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct ReturnReference {
    /// The receipt of the returned payment.
    #[schema(value_type = String)]
    id: TransactionId,
    reason: ReasonCode,
}

impl ReturnReference {
    pub(crate) fn parse(reference: &Reference) -> Option<Self> {
        let Reference::Invoice(bytes) = reference else { return None };
        let (reason, id) = str::from_utf8(bytes.as_slice()).ok()?.strip_prefix(REFERENCE_PREFIX)?.split_once('/')?;
        let id = BASE64_URL_SAFE_NO_PAD.decode(id).ok()?.try_into().ok()?;
        Some(Self { id: TransactionId(id), reason: reason.parse().ok()? })
    }

    fn to_bytes(self) -> ShortBytes {
        let text = format!("{REFERENCE_PREFIX}{}/{}", self.reason, BASE64_URL_SAFE_NO_PAD.encode(self.id.0));
        ShortBytes::new(text.as_bytes()).expect("the text has 55 bytes")
    }
}

/// The request to return a payment.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnRequest {
    /// Why the payment is returned.
    pub reason: ReasonCode,
    /// The customer's account. It is needed only after the error `unknown_customer`.
    #[schema(value_type = Option<String>)]
    pub to: Option<Address>,
}

/// A return that is final.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ReturnOutcome {
    /// It is always `returned`.
    pub status: &'static str,
    /// Why the payment was returned.
    pub reason: ReasonCode,
    /// The account that has the amount.
    #[schema(value_type = String)]
    pub to: Address,
    /// The whole amount of the payment.
    pub amount: AmountView,
    /// The receipt of the return.
    #[schema(value_type = String)]
    pub id: TransactionId,
    /// The height of its block.
    pub height: u64,
    /// The Unix time of that block.
    pub timestamp_ms: u64,
}

/// Sends the amount of the payment `original` to `to`, with a `reference` that encodes `reason`. See [`Payer::return_payment`].
pub async fn send_return(
    client: &Payer,
    original: &FinalReceipt,
    to: Address,
    reason: ReasonCode,
    reference: ShortBytes,
) -> Result<ReturnOutcome> {
    load_asset(client, original.receipt.get_fee_asset()).await?;
    let result = client.return_payment(&original.receipt, to, reference).await;
    let FinalReceipt { receipt, height, timestamp_ms, .. } = result.map_err(|error| match error {
        PayError::Failed(..) => {
            let message = format_args!("{error}; remove the cause, and repeat the request");
            ServiceError::new(StatusCode::UNPROCESSABLE_ENTITY, "failed", message)
        }
        error if error.get_code() == "conflict" => {
            let message = "the payment has a refund, or a return with another reason or recipient";
            ServiceError::new(StatusCode::CONFLICT, "conflict", message)
        }
        error => error.into(),
    })?;
    let (transfer, _) = receipt.get_payment().expect("a return that has not failed is a payment");
    let amount = AmountView::new(&client.get_governance().assets, transfer.asset, transfer.amount);
    Ok(ReturnOutcome { status: "returned", reason, to, amount, id: receipt.id, height: height.0, timestamp_ms })
}

/// Returns the account to which `request` sends the payment `original`: its sender, or the customer of its exchange.
pub async fn resolve_customer(client: &Payer, original: &FinalReceipt, request: &ReturnRequest) -> Result<Address> {
    let to = match request.to {
        Some(to) => to,
        None => client.fetch_customer(original).await.map_err(|error| {
            let message = format_args!(
                "the payment can be the payout of an exchange, whose customer only its block names. Repeat the request, or \
                 set `to`: {error}"
            );
            ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "unknown_customer", message)
        })?,
    };
    // The payment can be a lane's assignment, or the payout of an exchange that this account has ordered.
    if to == client.get_account() {
        let message = "the payment was made by or for this account itself, so it has nobody to return to";
        return Err(ServiceError::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_refund", message));
    }
    Ok(to)
}

/// Returns the payment `original` to the account of [`resolve_customer`], with a reference that names its receipt.
pub async fn return_receipt(client: &Payer, original: &FinalReceipt, request: ReturnRequest) -> Result<ReturnOutcome> {
    let to = resolve_customer(client, original, &request).await?;
    let reference = ReturnReference { id: original.receipt.id, reason: request.reason };
    send_return(client, original, to, request.reason, reference.to_bytes()).await
}

/// Returns the whole of a received payment, at most once. The payout of an exchange goes to its customer, not the dealer.
#[utoipa::path(put, path = "/v1/receipts/{id}/return", params(("id" = String, Path)), request_body = ReturnRequest,
    responses((status = 200, description = "The return is final", body = ReturnOutcome)))]
pub(crate) async fn put_return(
    State(client): State<Payer>,
    Path(id): Path<TransactionId>,
    Body(request): Body<ReturnRequest>,
) -> Result<Json<ReturnOutcome>> {
    let original = require_receipt(&client, &id).await?;
    return_receipt(&client, &original, request).await.map(Json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_names_its_payment_and_reason() {
        let reference = ReturnReference { id: TransactionId([0xfb; 32]), reason: "ac04".parse().unwrap() };
        let bytes = reference.to_bytes();
        assert!(bytes.as_slice().starts_with(b"RETURN/AC04/-_v7"));
        assert_eq!(ReturnReference::parse(&Reference::Invoice(bytes)), Some(reference));
        for text in ["RETURN/AC04/", "RETURN/AC04", "RETURN/closed/-_v7", "invoice 7"] {
            let reference = Reference::Invoice(ShortBytes::new(text.as_bytes()).unwrap());
            assert_eq!(ReturnReference::parse(&reference), None, "{text}");
        }
    }
}
