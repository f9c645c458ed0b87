//! The requests of a bank's service that have ISO 20022 messages.
//!
//! They only translate. A [`Bank`] executes each transaction as it does one in JSON, so both forms share their UETRs, and any
//! request can be repeated at any replica.

#![forbid(unsafe_code)]

mod messages;
mod receipts;
mod response;
mod statements;

use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use tilbury_bank::Bank;
use tilbury_iso20022::MAX_MESSAGE_SIZE;
use tilbury_service::ServiceExtension;
use utoipa::OpenApi;

#[derive(OpenApi)]
#[openapi(paths(messages::execute_message, receipts::get_received_message, statements::get_statement))]
struct Document;

/// Adds the requests of `bank` to `extension`. `request_timeout` is the service's own.
pub fn add_requests(extension: ServiceExtension, bank: &Bank, request_timeout: Duration) -> ServiceExtension {
    let execute_message = post(messages::execute_message)
        .layer(DefaultBodyLimit::max(MAX_MESSAGE_SIZE))
        .with_state(messages::MessageState::new(bank.clone(), request_timeout));
    let get_statement = get(statements::get_statement).with_state(statements::StatementState::new(bank.clone()));
    let router = Router::new()
        .route("/v1/bank/iso20022", execute_message)
        .route("/v1/bank/receipts/{id}/iso20022", get(receipts::get_received_message).with_state(bank.clone()))
        .route("/v1/bank/statement", get_statement);
    ServiceExtension {
        router: extension.router.merge(router),
        document: extension.document.merge_from(Document::openapi()),
        ..extension
    }
}
