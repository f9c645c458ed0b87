//! The handshake of a subscription.

use std::time::Duration;

use axum::Extension;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::{State, WebSocketUpgrade};
use axum::response::Response;
use tilbury_api::{DEFAULT_HEARTBEAT_MS, ErrorCode, MAX_HEARTBEAT_MS, MIN_HEARTBEAT_MS, SubscriptionQuery, paths};

use super::{Connection, Query, SharedState};
use crate::failure::{Failure, Result};
use crate::prover::check_stream_position;
use crate::push::run_subscription;

/// Size of a subscriber's read buffer and largest message. It fits a WebSocket control frame.
const MAX_CLIENT_MESSAGE_SIZE: usize = 128;

/// Opens a WebSocket that carries the proofs of a lane's payments, or of a sender's receipts, as binary `ServerMessage`s.
#[utoipa::path(get, path = paths::SUBSCRIPTION, tag = "proofs", params(SubscriptionQuery),
    responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_subscription(
    State(state): SharedState,
    Extension(connection): Extension<Connection>,
    Query(query): Query<SubscriptionQuery>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    check_stream_position(&query.get_stream(), query.from_sequence)?;
    let heartbeat_ms = query.heartbeat_ms.unwrap_or(DEFAULT_HEARTBEAT_MS);
    if !(MIN_HEARTBEAT_MS..=MAX_HEARTBEAT_MS).contains(&heartbeat_ms) {
        let message = format!("heartbeat_ms is {heartbeat_ms}, expected {MIN_HEARTBEAT_MS} to {MAX_HEARTBEAT_MS}");
        return Err(Failure::new(ErrorCode::MalformedRequest, message));
    }
    let upgrade = upgrade?
        .read_buffer_size(MAX_CLIENT_MESSAGE_SIZE)
        .write_buffer_size(0)
        .max_frame_size(MAX_CLIENT_MESSAGE_SIZE)
        .max_message_size(MAX_CLIENT_MESSAGE_SIZE);
    let permit = state.limits.subscriptions.reserve(1)?;
    Ok(upgrade.on_upgrade(async move |socket| {
        run_subscription(state, socket, connection.client_address, query, Duration::from_millis(heartbeat_ms)).await;
        drop((permit, connection));
    }))
}
