//! The HTTP service of `tilbury serve`. It pays from one account, and answers only with what it has verified.
//!
//! It stores nothing: the caller keeps each order's key, and the ledger executes a key once. So replicas
//! share nothing, and any request can be repeated at any of them.

#![forbid(unsafe_code)]

mod admission;
mod error;
mod exchanges;
mod extension;
mod feed;
mod holds;
mod input;
mod openapi;
mod orders;
mod payouts;
mod positions;
mod queries;
mod reason;
mod recorder;
mod returns;
mod transfers;
mod views;

use std::convert::Infallible;
use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::serve::Listener;
use axum::{Extension, Router, middleware};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tilbury_payer::Payer;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::admission::Admission;
pub use crate::error::{Result, ServiceError};
pub use crate::extension::{ReceiptAnnotator, ServiceExtension};
pub use crate::input::{Body, Path, load_asset, parse_amount, resolve_asset};
pub use crate::queries::require_receipt;
pub use crate::reason::ReasonCode;
pub use crate::recorder::ServiceRecorder;
pub use crate::returns::{ReturnOutcome, ReturnRequest, resolve_customer, return_receipt, send_return};

/// Maximum size of a request's body.
const MAX_BODY_SIZE: usize = 64 * 1024;

/// Settings of the service.
pub struct ServiceConfig {
    /// The bearer token that permits every request.
    pub token: String,
    /// A bearer token that permits only the requests which sign and store nothing.
    pub read_only_token: Option<String>,
    /// Maximum number of requests per second, which is also the largest burst.
    pub max_request_rate: NonZeroU32,
    /// Maximum number of requests that wait for their answers.
    pub max_pending_count: usize,
    /// Time after which a request without a proven outcome gets the error `unknown`.
    pub timeout: Duration,
}

/// Answers the requests of `listener`, in HTTP/1.1 and HTTP/2, until the future is dropped.
///
/// # Errors
/// Returns the error of `listener`.
pub async fn serve_requests(
    listener: TcpListener,
    client: Payer,
    config: ServiceConfig,
    extension: ServiceExtension,
) -> io::Result<()> {
    let document = axum::Json(openapi::build_document(extension.document));
    let admission = Arc::new(Admission::new(&config, extension.recorder.clone()));
    let metrics = admission.clone();
    let feed_layers = (
        DefaultBodyLimit::max(feed::MAX_REQUEST_SIZE),
        Extension(Arc::new(Semaphore::new(feed::MAX_FEED_COUNT))),
        Extension(extension.annotator),
    );
    let return_route = match extension.return_route {
        Some(route) => route.with_state(()),
        None => put(returns::put_return),
    };
    let router = Router::new()
        .route("/v1/payouts/{key}", put(payouts::put_payout).get(orders::get_order))
        .route("/v1/payouts/{key}/cancellation", put(orders::put_cancellation))
        .route("/v1/quotes", post(exchanges::create_quote))
        .route("/v1/quote-reviews", post(exchanges::review_quote))
        .route("/v1/exchanges/{key}", put(exchanges::put_exchange).get(orders::get_order))
        .route("/v1/exchanges/{key}/cancellation", put(orders::put_cancellation))
        .route("/v1/authorizations/{key}", put(holds::put_authorization).get(orders::get_order))
        .route("/v1/authorizations/{key}/cancellation", put(orders::put_cancellation))
        .route("/v1/holds/{id}", get(holds::get_hold))
        .route("/v1/holds/{id}/capture", put(holds::put_capture))
        .route("/v1/holds/{id}/release", put(holds::put_release))
        .route("/v1/receipts/{id}", get(queries::get_receipt))
        .route("/v1/receipts/{id}/proof", get(queries::get_receipt_proof))
        .route("/v1/receipts/{id}/refunds/{number}", put(payouts::put_refund))
        .route("/v1/receipts/{id}/return", return_route)
        .route("/v1/accounts/{address}", get(queries::get_account))
        .route("/v1/accounts/{address}/proof", get(queries::get_account_proof))
        .route("/v1/feed", post(feed::open_feed).layer(feed_layers))
        .route("/v1/status", get(queries::get_status))
        .route("/v1/openapi.json", get(async move || document))
        .route("/metrics", get(async move || metrics.render_metrics()))
        .with_state(client)
        .merge(extension.router)
        .fallback(async || ServiceError::new(StatusCode::NOT_FOUND, "no_such_path", "see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            ServiceError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", "see /v1/openapi.json")
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::from_fn_with_state(admission.clone(), admission::admit_request));
    tokio::select! {
        never = serve_connections(listener, router, config.max_pending_count) => match never {},
        never = extension.recorder.maintain_metrics() => match never {},
    }
}

/// As [`axum::serve()`], which allows only 200 requests at a time on an HTTP/2 connection.
async fn serve_connections(mut listener: TcpListener, router: Router, max_pending_count: usize) -> Infallible {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http2().max_concurrent_streams(u32::try_from(max_pending_count.max(1)).ok());
    loop {
        let ((stream, _), builder, service) =
            (Listener::accept(&mut listener).await, builder.clone(), TowerToHyperService::new(router.clone()));
        let _ = stream.set_nodelay(true);
        tokio::spawn(async move { drop(builder.serve_connection(TokioIo::new(stream), service).await) });
    }
}
