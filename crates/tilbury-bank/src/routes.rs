//! The requests of a participant's own back end.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::future::BoxFuture;
use serde::Deserialize;
use tilbury_payer::FinalReceipt;
use tilbury_service::{
    Body, Path, ReceiptAnnotator, Result, ReturnOutcome, ReturnRequest, ServiceError, ServiceExtension,
};
use tilbury_types::TransactionId;
use utoipa::{OpenApi, ToSchema};

use crate::bank::Bank;
use crate::directory::Directory;
use crate::identifiers::{Bic, Uetr};
use crate::payment::{AccountId, Entry, Payment, PaymentOutcome};
use crate::proposing::LookupOutcome;

/// The account is in the body, because proxies log paths.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Lookup {
    creditor_agent: Bic,
    account: AccountId,
}

/// Returns the directory that the service uses.
#[utoipa::path(get, path = "/v1/bank/directory", responses((status = 200, description = "The directory", body = Directory)))]
async fn get_directory(State(bank): State<Bank>) -> Json<Directory> {
    Json(bank.get_peers().directory.clone())
}

/// Asks another bank who holds an account.
#[utoipa::path(post, path = "/v1/bank/lookups", request_body = Lookup,
    responses((status = 200, description = "That bank's answer", body = LookupOutcome)))]
async fn look_up_beneficiary(State(bank): State<Bank>, Body(lookup): Body<Lookup>) -> Result<Json<LookupOutcome>> {
    bank.look_up_beneficiary(&lookup.creditor_agent, lookup.account).await.map(Json)
}

/// Pays a customer of another bank, once per UETR. The same UETR with other content gets status 409.
#[utoipa::path(put, path = "/v1/bank/payments/{uetr}", params(("uetr" = String, Path)), request_body = Payment,
    responses((status = 200, description = "The final outcome", body = PaymentOutcome)))]
async fn put_payment(
    State(bank): State<Bank>,
    Path(uetr): Path<Uetr>,
    Body(payment): Body<Payment>,
) -> Result<Json<PaymentOutcome>> {
    bank.send_payment(uetr, payment).await.map(Json)
}

/// Returns the outcome of a payment, and sends nothing. Without one, the error is `unknown`.
#[utoipa::path(get, path = "/v1/bank/payments/{uetr}", params(("uetr" = String, Path)),
    responses((status = 200, description = "The final outcome", body = PaymentOutcome)))]
async fn get_payment(State(bank): State<Bank>, Path(uetr): Path<Uetr>) -> Result<Json<PaymentOutcome>> {
    bank.find_payment(uetr).await?.map(Json).ok_or_else(|| {
        let message = "the payment has no outcome yet; repeat its PUT request, or cancel it";
        ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "unknown", message)
    })
}

/// Makes sure that a payment pays nothing from now on. The status is `cancelled`, or the one that came first.
#[utoipa::path(put, path = "/v1/bank/payments/{uetr}/cancellation", params(("uetr" = String, Path)),
    responses((status = 200, description = "The final outcome", body = PaymentOutcome)))]
async fn cancel_payment(State(bank): State<Bank>, Path(uetr): Path<Uetr>) -> Result<Json<PaymentOutcome>> {
    bank.cancel_payment(uetr).await.map(Json)
}

/// Returns the whole of a received transfer, at most once. A credit goes to its debtor's bank, also after an exchange.
#[utoipa::path(put, path = "/v1/bank/receipts/{id}/return", params(("id" = String, Path)), request_body = ReturnRequest,
    responses((status = 200, description = "The return is final", body = ReturnOutcome)))]
async fn return_transfer(
    State(bank): State<Bank>,
    Path(id): Path<TransactionId>,
    Body(request): Body<ReturnRequest>,
) -> Result<Json<ReturnOutcome>> {
    bank.return_transfer(&id, request).await.map(Json)
}

#[derive(OpenApi)]
#[openapi(
    paths(get_directory, look_up_beneficiary, put_payment, get_payment, cancel_payment, return_transfer),
    components(schemas(Entry))
)]
struct Document;

impl ReceiptAnnotator for Bank {
    fn annotate_receipts<'a>(
        &'a self,
        receipts: &'a [FinalReceipt],
    ) -> BoxFuture<'a, Result<Vec<Option<serde_json::Value>>>> {
        let to_value = |entry: Entry| serde_json::to_value(entry).expect("every key is a string");
        Box::pin(async move {
            Ok(self.classify_receipts(receipts).await?.into_iter().map(|entry| entry.map(to_value)).collect())
        })
    }
}

impl Bank {
    /// Returns the requests below `/v1/bank`, and the entries of the feed.
    pub fn build_extension(&self) -> ServiceExtension {
        let router = Router::new()
            .route("/v1/bank/directory", get(get_directory))
            .route("/v1/bank/lookups", post(look_up_beneficiary))
            .route("/v1/bank/payments/{uetr}", put(put_payment).get(get_payment))
            .route("/v1/bank/payments/{uetr}/cancellation", put(cancel_payment))
            .route("/v1/bank/receipts/{id}/return", put(return_transfer))
            .with_state(self.clone());
        ServiceExtension {
            router,
            // The service's own handler would publish the reason, and the debtor's bank could not match its reference.
            return_route: Some(put(return_transfer).with_state(self.clone())),
            document: Document::openapi(),
            recorder: self.0.recorder.clone(),
            annotator: Some(Arc::new(self.clone())),
        }
    }
}
