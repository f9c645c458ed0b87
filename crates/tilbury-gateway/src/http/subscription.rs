//! The handshake of a subscription.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use tilbury_api::{
    CHAIN_ID_HEADER, DEFAULT_HEARTBEAT_MS, ErrorCode, MAX_HEARTBEAT_MS, MAX_STREAM_CHANGE_COUNT, MIN_HEARTBEAT_MS,
    MULTIPROOF_PREFERENCE, MultiplexedQuery, PENDING_RECEIPTS_PREFERENCE, SubscriptionQuery, paths,
};

use super::admission::Client;
use super::request::{Query, has_preference, parse_retention_scope};
use super::upgrade::upgrade_connection;
use crate::failure::{Failure, Result};
use crate::prover::check_stream_position;
use crate::push::{ClientState, ProofFormat, Session, run_multiplexed_subscription, run_subscription};
use crate::service::{ApiService, SharedService};
use crate::websocket::ReadLimits;

/// They fit an audit request or a WebSocket control frame.
pub(super) const CONTROL_READ_LIMITS: ReadLimits = ReadLimits { buffer_size: 128, max_message_size: 128 };
/// An encoded [`tilbury_api::StreamStart`] has at most 44 bytes.
const MAX_MULTIPLEXED_REQUEST_SIZE: usize = 5 + 44 * MAX_STREAM_CHANGE_COUNT;

/// Opens a WebSocket that carries the proofs of a lane's payments, or of a sender's receipts, as binary `ServerMessage`s.
#[utoipa::path(get, path = paths::SUBSCRIPTION, tag = "proofs", params(SubscriptionQuery),
    responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_subscription(
    State(service): SharedService,
    Extension(mut client): Extension<Client>,
    Query(query): Query<SubscriptionQuery>,
    request: Request,
) -> Result<Response> {
    check_stream_position(&query.get_stream(), query.from_sequence)?;
    if let Some(lane) = query.lane {
        client.register_terminal(&service, query.address, lane);
    }
    let scope = parse_retention_scope(request.headers());
    let accepts_pending = has_preference(request.headers(), PENDING_RECEIPTS_PREFERENCE);
    open_session(service, client, query.to_multiplexed_query(), request, CONTROL_READ_LIMITS, move |session| {
        run_subscription(session, query.get_stream(), query.from_sequence, scope, accepts_pending)
    })
}

/// Opens a WebSocket on which binary `MultiplexedRequest`s add, remove and audit any number of streams.
#[utoipa::path(get, path = paths::MULTIPLEXED_SUBSCRIPTION, tag = "proofs", params(MultiplexedQuery),
    responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_multiplexed_subscription(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    Query(query): Query<MultiplexedQuery>,
    request: Request,
) -> Result<Response> {
    let permit = service.limits.multiplexed_subscriptions.reserve(1)?;
    let limits = ReadLimits { buffer_size: 16 << 10, max_message_size: MAX_MULTIPLEXED_REQUEST_SIZE };
    open_session(service, client, query, request, limits, |session| {
        run_multiplexed_subscription(session).map(move |()| drop(permit))
    })
}

/// Answers the handshake in `request`, and then runs `serve_session` as a task.
fn open_session<F: Future<Output = ()> + Send + 'static>(
    service: Arc<ApiService>,
    client: Client,
    query: MultiplexedQuery,
    request: Request,
    limits: ReadLimits,
    serve_session: impl FnOnce(Session) -> F + Send + 'static,
) -> Result<Response> {
    let heartbeat_ms = query.heartbeat_ms.unwrap_or(DEFAULT_HEARTBEAT_MS);
    if !(MIN_HEARTBEAT_MS..=MAX_HEARTBEAT_MS).contains(&heartbeat_ms) {
        let message = format!("heartbeat_ms is {heartbeat_ms}, expected {MIN_HEARTBEAT_MS} to {MAX_HEARTBEAT_MS}");
        return Err(Failure::new(ErrorCode::MalformedRequest, message));
    }
    let permit = service.limits.subscriptions.reserve(1)?;
    let format = match has_preference(request.headers(), MULTIPROOF_PREFERENCE) {
        true => ProofFormat::Multiproof,
        false => ProofFormat::SingleProofs,
    };
    let headers = [(CHAIN_ID_HEADER, service.chain_id.to_string())];
    let response = upgrade_connection(request, limits, service.limits.write_buffers.clone(), move |socket| {
        let state = ClientState { known_term: query.term, height: query.height };
        let session =
            Session::new(service, client, socket, state, query.finality, format, Duration::from_millis(heartbeat_ms));
        serve_session(session).map(move |()| drop(permit))
    });
    Ok((headers, response).into_response())
}
