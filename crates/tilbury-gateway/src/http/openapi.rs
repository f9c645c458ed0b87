//! The OpenAPI document, generated from the handlers and the API types.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::IntoResponse;
use tilbury_api::ApiError;
use utoipa::OpenApi;
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use super::{
    block_feed, chain, commit_feed, governance, holdings, proofs, retention, submission, subscription, transactions,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tilbury gateway",
        description = "Submits transactions and serves proofs of their finality. Only proofs are verifiable: every \
                       other answer is the claim of an untrusted gateway."
    ),
    paths(
        chain::get_status,
        chain::check_readiness,
        chain::get_genesis,
        chain::get_validators,
        chain::get_seats,
        chain::get_validator_set,
        chain::get_account,
        chain::get_block,
        chain::get_block_contents,
        commit_feed::open_commit_feed,
        block_feed::open_block_feed,
        block_feed::get_recent_block,
        governance::get_governance,
        governance::get_controls,
        governance::get_governance_proof,
        holdings::get_hold_proof,
        holdings::get_holder_proof,
        submission::submit_transactions,
        submission::open_submission_stream,
        submission::submit_evidence,
        transactions::get_transaction,
        transactions::look_up_transactions,
        transactions::look_up_keys,
        subscription::open_subscription,
        subscription::open_multiplexed_subscription,
        proofs::get_finality_proof,
        proofs::get_ancestry_proof,
        proofs::get_handoff_proof,
        proofs::get_catch_up_page,
        proofs::get_payment_proof,
        proofs::get_key_proof,
        proofs::get_receipt_proofs,
        proofs::get_account_proof,
        proofs::prove_accounts,
        retention::get_stream_range,
        retention::export_receipts,
        retention::get_checkpoint,
        retention::publish_checkpoint,
        super::positions::exchange_position,
    ),
    components(schemas(ApiError))
)]
struct Document;

static DOCUMENT_JSON: LazyLock<String> = LazyLock::new(|| {
    let mut document = Document::openapi();
    document.info.license = None;
    let refusal = ResponseBuilder::new()
        .description("A refusal with a stable code")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    for operation in document.paths.paths.values_mut().flat_map(|item| item.get.iter_mut().chain(&mut item.post)) {
        operation.responses.responses.insert("default".into(), refusal.clone().into());
    }
    document.to_pretty_json().expect("the document has only string keys")
});

pub(super) async fn get_document() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], DOCUMENT_JSON.as_str())
}
