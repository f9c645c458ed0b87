//! The routes of the API, and the checks that precede every handler.

mod chain;
mod listener;
mod openapi;
mod proofs;
mod status_page;
mod submission;
mod subscription;
mod transactions;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use borsh::BorshSerialize;
use futures_util::TryStreamExt;
use serde::de::DeserializeOwned;
use tilbury_api::{BINARY_MEDIA_TYPE, ErrorCode, MAX_REQUEST_BODY_SIZE, paths};
use tokio::sync::OwnedSemaphorePermit;
use tower_http::cors::CorsLayer;

pub(crate) use self::listener::start_server;
use crate::buffer_pool::Reservation;
use crate::failure::{Failure, Result};
use crate::state::GatewayState;

/// Maximum time for which a client may take to send a request body.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

type SharedState = State<Arc<GatewayState>>;

/// A client's connection. It counts against the connection limit while any clone exists.
#[derive(Clone)]
struct Connection {
    client_address: IpAddr,
    _permit: Arc<OwnedSemaphorePermit>,
}

fn build_router(state: Arc<GatewayState>) -> Router {
    let chain_routes = Router::new()
        .route(paths::VALIDATORS, get(chain::get_validators))
        .route(paths::ACCOUNT, get(chain::get_account))
        .route(paths::BLOCK, get(chain::get_block))
        .route(paths::BLOCK_CONTENTS, get(chain::get_block_contents))
        .route(paths::TRANSACTIONS, post(submission::submit_transactions))
        .route(paths::SUBMISSION_STREAM, get(submission::open_submission_stream))
        .route(paths::EVIDENCE, post(submission::submit_evidence))
        .route(paths::TRANSACTION, get(transactions::get_transaction))
        .route(paths::TRANSACTION_LOOKUP, post(transactions::look_up_transactions))
        .route(paths::SUBSCRIPTION, get(subscription::open_subscription))
        .route(paths::FINALITY_PROOF, get(proofs::get_finality_proof))
        .route(paths::PAYMENT_PROOF, get(proofs::get_payment_proof))
        .route(paths::RECEIPT_PROOFS, get(proofs::get_receipt_proofs))
        .route(paths::ACCOUNT_PROOF, get(proofs::get_account_proof))
        .route_layer(middleware::from_fn_with_state(state.clone(), require_caught_up));
    Router::new()
        .route(paths::STATUS, get(chain::get_status))
        .route(paths::GENESIS, get(chain::get_genesis))
        .route(paths::OPENAPI, get(openapi::get_document))
        // A set change is valid at any age, and a client checks the timestamp of a page's head.
        .route(paths::HANDOFF_PROOF, get(proofs::get_handoff_proof))
        .route(paths::CATCH_UP, get(proofs::get_catch_up_page))
        .merge(chain_routes)
        .merge(status_page::build_routes())
        .fallback(async |uri: Uri| Failure::new(ErrorCode::NotFound, format!("no such path: {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            Failure::new(ErrorCode::MalformedRequest, format!("{} does not support {method}", uri.path()))
        })
        .layer(middleware::from_fn_with_state(state.clone(), admit_request))
        // The API is public and uses no credentials, so any web page may call it.
        .layer(CorsLayer::permissive())
        .with_state(state)
}

/// Applies the client's rate limit, and measures the request.
async fn admit_request(
    State(state): SharedState,
    Extension(connection): Extension<Connection>,
    path: Option<MatchedPath>,
    request: Request,
    next: Next,
) -> Result<Response> {
    state.limits.check_request_rate(connection.client_address)?;
    let start_time = Instant::now();
    let response = next.run(request).await;
    if let Some(path) = path {
        metrics::histogram!("tilbury_gateway_request_seconds", "path" => path.as_str().to_owned())
            .record(start_time.elapsed());
    }
    Ok(response)
}

async fn require_caught_up(State(state): SharedState, request: Request, next: Next) -> Result<Response> {
    state.check_caught_up()?;
    Ok(next.run(request).await)
}

/// A path parameter. Unlike axum's extractor, it is refused with an `ApiError`.
struct Path<T>(T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        Ok(Self(axum::extract::Path::from_request_parts(parts, state).await?.0))
    }
}

/// The query parameters. Unlike axum's extractor, they are refused with an `ApiError`.
struct Query<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Ok(Self(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

/// A complete request body that counts against the limit of `request_buffers`.
struct BufferedBody {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

impl FromRequest<Arc<GatewayState>> for BufferedBody {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &Arc<GatewayState>) -> Result<Self> {
        tokio::time::timeout(BODY_TIMEOUT, read_body(request, state)).await.map_err(|_| {
            Failure::new(
                ErrorCode::MalformedRequest,
                format!("body did not arrive within {} s", BODY_TIMEOUT.as_secs()),
            )
        })?
    }
}

/// Counts bytes as they arrive. Counting the declared size would let idle connections evict other bodies.
async fn read_body(request: Request, state: &GatewayState) -> Result<BufferedBody> {
    let mut chunks = request.into_body().into_data_stream();
    let (mut buffer, mut size) = (state.limits.request_buffers.insert_buffer(Vec::new())?, 0);
    loop {
        let chunk = tokio::select! {
            biased;
            chunk = chunks.try_next() => chunk.map_err(|error| Failure::new(ErrorCode::MalformedRequest, error))?,
            failure = buffer.wait_for_eviction() => return Err(failure),
        };
        let Some(chunk) = chunk else { break };
        size += chunk.len();
        if size > MAX_REQUEST_BODY_SIZE {
            return Err(Failure::new(
                ErrorCode::RequestTooLarge,
                format!("body exceeds {MAX_REQUEST_BODY_SIZE} bytes"),
            ));
        }
        buffer.append_chunk(&chunk)?;
    }
    let (bytes, reservation) = buffer.take_bytes()?;
    Ok(BufferedBody { bytes, _reservation: reservation })
}

/// A response in the Borsh encoding.
struct Binary(Bytes);

impl Binary {
    fn encode(value: &impl BorshSerialize) -> Self {
        Self(tilbury_types::encode(value).into())
    }
}

impl IntoResponse for Binary {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], self.0).into_response()
    }
}

/// Refuses a list of `count` items above `limit`.
fn check_item_count(item_name: &str, count: usize, limit: usize) -> Result<()> {
    if count <= limit {
        return Ok(());
    }
    Err(Failure::new(
        ErrorCode::RequestTooLarge,
        format!("request has {count} {item_name}, above the limit of {limit}"),
    ))
}
