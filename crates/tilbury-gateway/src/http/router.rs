//! The routes of the API, and the steps that precede and follow every handler.

use std::sync::Arc;

use axum::Router;
use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::{HeaderName, HeaderValue, Method, Uri, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use tilbury_api::{ErrorCode, FAILURE_DOMAIN_HEADER, FailureDomain, TIME_HEADER, paths};
use tilbury_client::get_unix_time_ms;
use tower_http::cors::CorsLayer;
use tower_http::set_header::SetResponseHeaderLayer;

use super::admission::admit_request;
use super::authorization::authorize_request;
use super::response::NO_STORE;
use super::{
    block_feed, chain, commit_feed, governance, holdings, openapi, proofs, retention, status_page, submission,
    subscription, transactions,
};
use crate::failure::{Failure, Result};
use crate::service::{ApiService, SharedService};

/// The routes whose handler parses the query, and refuses unknown parameters itself.
const QUERY_PATHS: &[&str] = &[
    paths::ANCESTRY_PROOF,
    paths::CATCH_UP,
    paths::FINALITY_PROOF,
    paths::KEY_PROOF,
    paths::MULTIPLEXED_SUBSCRIPTION,
    paths::PAYMENT_PROOF,
    paths::POSITIONS,
    paths::RECEIPT_EXPORT,
    paths::RECEIPT_PROOFS,
    paths::STREAM_RANGE,
    paths::SUBSCRIPTION,
];

/// Returns the routes that gateways and edges answer with the same handlers.
fn build_shared_routes(service: &Arc<ApiService>) -> Router<Arc<ApiService>> {
    let submission_routes = Router::new()
        .route(paths::TRANSACTIONS, post(submission::submit_transactions))
        .route(paths::SUBMISSION_STREAM, get(submission::open_submission_stream))
        .route_layer(middleware::from_fn_with_state(service.clone(), require_ready));
    let chain_routes = Router::new()
        .route(paths::ANCESTRY_PROOF, get(proofs::get_ancestry_proof))
        .route(paths::ACCOUNT_PROOF, get(proofs::get_account_proof))
        .route(paths::ACCOUNT_PROOFS, post(proofs::prove_accounts))
        .route(paths::COMMIT_FEED, get(commit_feed::open_commit_feed))
        .route(paths::MULTIPLEXED_SUBSCRIPTION, get(subscription::open_multiplexed_subscription))
        .route(paths::SUBSCRIPTION, get(subscription::open_subscription))
        .route_layer(middleware::from_fn_with_state(service.clone(), require_caught_up));
    Router::new()
        .route(paths::STATUS, get(chain::get_status))
        .route(paths::GENESIS, get(chain::get_genesis))
        .route(paths::OPENAPI, get(openapi::get_document))
        .route(paths::POSITIONS, post(super::positions::exchange_position))
        .route(paths::BLOCK_FEED, get(block_feed::open_block_feed))
        .route(paths::RECENT_BLOCK, get(block_feed::get_recent_block))
        // A set change is valid at any age, and a client checks the timestamp of a page's head.
        .route(paths::HANDOFF_PROOF, get(proofs::get_handoff_proof))
        .route(paths::CATCH_UP, get(proofs::get_catch_up_page))
        .merge(submission_routes)
        .merge(chain_routes)
}

/// Returns the routes whose handlers take a [`crate::node_backend::NodeState`]. An edge forwards their requests.
fn build_node_routes(service: &Arc<ApiService>) -> Router<Arc<ApiService>> {
    let backend_layer = middleware::from_fn_with_state(service.clone(), call_backend);
    let submission_routes = Router::new()
        .route(paths::EVIDENCE, post(submission::submit_evidence))
        .route_layer(backend_layer.clone())
        .route_layer(middleware::from_fn_with_state(service.clone(), require_ready));
    let chain_routes = Router::new()
        .route(paths::VALIDATORS, get(chain::get_validators))
        .route(paths::ACCOUNT, get(chain::get_account))
        .route(paths::ACCOUNT_CONTROLS, get(governance::get_controls))
        .route(paths::GOVERNANCE, get(governance::get_governance))
        .route(paths::GOVERNANCE_PROOF, get(governance::get_governance_proof))
        .route(paths::HOLD_PROOF, get(holdings::get_hold_proof))
        .route(paths::HOLDER_PROOF, get(holdings::get_holder_proof))
        .route(paths::BLOCK, get(chain::get_block))
        .route(paths::BLOCK_CONTENTS, get(chain::get_block_contents))
        .route(paths::TRANSACTION, get(transactions::get_transaction))
        .route(paths::TRANSACTION_LOOKUP, post(transactions::look_up_transactions))
        .route(paths::KEY_LOOKUP, post(transactions::look_up_keys))
        .route(paths::FINALITY_PROOF, get(proofs::get_finality_proof))
        .route(paths::PAYMENT_PROOF, get(proofs::get_payment_proof))
        .route(paths::KEY_PROOF, get(proofs::get_key_proof))
        .route(paths::RECEIPT_PROOFS, get(proofs::get_receipt_proofs))
        .route(paths::STREAM_RANGE, get(retention::get_stream_range))
        .route_layer(backend_layer.clone())
        .route_layer(middleware::from_fn_with_state(service.clone(), require_caught_up));
    Router::new()
        .route(paths::SEATS, get(chain::get_seats))
        .route(paths::VALIDATOR_SET, get(chain::get_validator_set))
        .route(paths::RECEIPT_EXPORT, get(retention::export_receipts))
        .route(paths::CHECKPOINT, get(retention::get_checkpoint).post(retention::publish_checkpoint))
        .route_layer(backend_layer)
        .merge(submission_routes)
        .merge(chain_routes)
}

pub(super) fn build_router(service: Arc<ApiService>, failure_domain: Option<&FailureDomain>) -> Router {
    let domain_header =
        failure_domain.map(|domain| HeaderValue::try_from(domain.to_string()).expect("a domain is ASCII"));
    let readiness_route = (get(chain::check_readiness).options(chain::check_readiness).fallback(refuse_method))
        .layer(SetResponseHeaderLayer::overriding(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*")));
    build_shared_routes(&service)
        .merge(build_node_routes(&service))
        .route_layer(middleware::from_fn(refuse_unknown_query))
        .route_layer(middleware::from_fn(refuse_invalid_parameter))
        .merge(status_page::build_routes())
        .route_layer(middleware::from_fn_with_state(service.clone(), authorize_request))
        .fallback(async |uri: Uri| Failure::new(ErrorCode::NotFound, format!("no such path: {}", uri.path())))
        .method_not_allowed_fallback(refuse_method)
        .layer(middleware::from_fn_with_state(service.clone(), admit_request))
        // A browser adds no token by itself, so any web page may call the API. The wildcard would exclude `Authorization`.
        .layer(CorsLayer::permissive().allow_headers([HeaderName::from_static("*"), header::AUTHORIZATION]))
        // No layer above may answer a health check. CORS accepts every OPTIONS request, which is HAProxy's default check,
        // and a balancer shares its rate limit with its clients.
        .route(paths::READINESS, readiness_route)
        .layer(SetResponseHeaderLayer::if_not_present(header::CACHE_CONTROL, NO_STORE))
        .layer(SetResponseHeaderLayer::overriding(HeaderName::from_static(TIME_HEADER), format_time_header))
        .layer(SetResponseHeaderLayer::overriding(HeaderName::from_static(FAILURE_DOMAIN_HEADER), domain_header))
        .with_state(service)
}

/// Returns the value of [`TIME_HEADER`], unless a cache can serve `response` later.
fn format_time_header(response: &Response) -> Option<HeaderValue> {
    (response.headers().get(header::CACHE_CONTROL) == Some(&NO_STORE)).then(|| (get_unix_time_ms() / 1000).into())
}

async fn refuse_method(method: Method, uri: Uri) -> Failure {
    Failure::new(ErrorCode::MalformedRequest, format!("{} does not support {method}", uri.path()))
}

/// Refuses a query on a route whose handler reads none.
async fn refuse_unknown_query(path: MatchedPath, request: Request, next: Next) -> Result<Response> {
    let is_read = QUERY_PATHS.contains(&path.as_str())
        || request.uri().path_and_query().is_some_and(|it| *it == paths::SUBMISSION_STREAM_WITH_DELAY);
    if !is_read && request.uri().query().is_some_and(|query| !query.is_empty()) {
        return Err(Failure::new(
            ErrorCode::MalformedRequest,
            format!("unknown query parameter for {}", path.as_str()),
        ));
    }
    Ok(next.run(request).await)
}

/// Every valid path parameter is alphanumeric. A proxy behind an edge can decode any other into a route that is not authorized.
async fn refuse_invalid_parameter(
    parameters: std::result::Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let parameters = parameters.map_err(|rejection| Failure::new(ErrorCode::MalformedRequest, rejection))?;
    if let Some((name, value)) =
        parameters.iter().find(|(_, value)| !value.bytes().all(|byte| byte.is_ascii_alphanumeric()))
    {
        let message = format!("the path parameter `{name}` is {value:?}, expected only letters and digits");
        return Err(Failure::new(ErrorCode::MalformedRequest, message));
    }
    Ok(next.run(request).await)
}

async fn call_backend(State(service): SharedService, request: Request, next: Next) -> Result<Response> {
    service.backend.clone().serve_node_request(request, next).await
}

async fn require_caught_up(State(service): SharedService, request: Request, next: Next) -> Result<Response> {
    service.backend.check_caught_up()?;
    Ok(next.run(request).await)
}

async fn require_ready(State(service): SharedService, request: Request, next: Next) -> Result<Response> {
    service.backend.check_ready()?;
    Ok(next.run(request).await)
}
