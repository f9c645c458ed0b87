//! Submission of transactions over HTTP and over a WebSocket.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{State, WebSocketUpgrade};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{
    ApiError, BINARY_MEDIA_TYPE, ErrorCode, MAX_SUBMIT_MESSAGE_SIZE, MAX_SUBMIT_PIPELINE_DEPTH,
    MAX_SUBMIT_TRANSACTION_COUNT, Refusal, SubmitReply, SubmitRequest, SubmitResponse, SubmitResult, paths,
};
use tilbury_types::{Transaction, decode, encode};

use super::openapi::BinaryBody;
use super::{Binary, BufferedBody, Connection, SharedState, check_item_count};
use crate::failure::{Failure, Result};
use crate::state::GatewayState;

/// Time without a message after which a submission stream is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const READ_BUFFER_SIZE: usize = 16 << 10;

/// Passes `transactions` to the node, and returns the refused ones.
async fn submit_to_node(state: &GatewayState, transactions: Vec<Transaction>) -> Vec<Refusal> {
    let results = state.node.submit(transactions).await;
    let submitted_count = results.len();
    let to_refusal = |(index, result): (u32, std::result::Result<_, _>)| {
        Some(Refusal { index, error: Failure::from(result.err()?).0 })
    };
    let refusals: Vec<_> = (0..).zip(results).filter_map(to_refusal).collect();
    metrics::counter!("tilbury_gateway_accepted_transactions_total")
        .increment((submitted_count - refusals.len()) as u64);
    metrics::counter!("tilbury_gateway_refused_transactions_total").increment(refusals.len() as u64);
    refusals
}

/// Submits the encoded `Vec<Transaction>` in `bytes`.
async fn submit_binary(state: &GatewayState, bytes: &[u8]) -> Result<Vec<Refusal>> {
    let count = bytes.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix));
    check_item_count("transactions", count as usize, MAX_SUBMIT_TRANSACTION_COUNT)?;
    Ok(submit_to_node(state, decode(bytes)?).await)
}

async fn submit_json(state: &GatewayState, bytes: &[u8]) -> Result<SubmitResponse> {
    let request: SubmitRequest = serde_json::from_slice(bytes)?;
    check_item_count("transactions", request.transactions.len(), MAX_SUBMIT_TRANSACTION_COUNT)?;
    let (mut results, mut transactions, mut result_indices) = (Vec::new(), Vec::new(), Vec::new());
    for text in &request.transactions {
        results.push(match decode_hex_transaction(text) {
            Ok(transaction) => {
                let id = transaction.body.compute_id(&state.chain_id);
                transactions.push(transaction);
                result_indices.push(results.len());
                SubmitResult { id: Some(id), is_accepted: true, error: None }
            }
            Err(error) => SubmitResult { id: None, is_accepted: false, error: Some(error) },
        });
    }
    for Refusal { index, error } in submit_to_node(state, transactions).await {
        let result = &mut results[result_indices[index as usize]];
        (result.is_accepted, result.error) = (false, Some(error));
    }
    Ok(SubmitResponse { results })
}

fn decode_hex_transaction(text: &str) -> std::result::Result<Transaction, ApiError> {
    let bytes = hex::decode(text)
        .map_err(|error| ApiError::new(ErrorCode::InvalidTransaction, format!("malformed hexadecimal: {error}")))?;
    decode(&bytes).map_err(|error| ApiError::new(ErrorCode::InvalidTransaction, error))
}

/// Submits up to 2,048 signed transactions. Resubmitting the same bytes is safe.
#[utoipa::path(post, path = paths::TRANSACTIONS, tag = "transactions",
    request_body(description = "JSON, or Borsh `Vec<Transaction>`",
        content((SubmitRequest = "application/json"), (BinaryBody = "application/octet-stream"))),
    responses((status = 200, description = "JSON, or Borsh `Vec<Refusal>` for a binary request",
        content((SubmitResponse = "application/json"), (BinaryBody = "application/octet-stream")))))]
pub(super) async fn submit_transactions(
    State(state): SharedState,
    headers: HeaderMap,
    body: BufferedBody,
) -> Result<Response> {
    if headers.get(header::CONTENT_TYPE).is_some_and(|media_type| media_type == BINARY_MEDIA_TYPE) {
        return Ok(Binary::encode(&submit_binary(&state, &body.bytes).await?).into_response());
    }
    Ok(Json(submit_json(&state, &body.bytes).await?).into_response())
}

/// Submits evidence of a slashable offense, such as the conflict that froze a light client.
#[utoipa::path(post, path = paths::EVIDENCE, tag = "transactions",
    request_body(description = "Borsh `Evidence`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "The gateway passed the evidence to its peers")))]
pub(super) async fn submit_evidence(State(state): SharedState, body: BufferedBody) -> Result<()> {
    Ok(state.node.submit_evidence(decode(&body.bytes)?).await?)
}

/// Opens a WebSocket on which each binary `SubmitMessage` is answered by a binary `SubmitReply`.
#[utoipa::path(get, path = paths::SUBMISSION_STREAM, tag = "transactions",
    responses((status = 101, description = "The WebSocket is open")))]
pub(super) async fn open_submission_stream(
    State(state): SharedState,
    Extension(connection): Extension<Connection>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    let upgrade = upgrade?
        .read_buffer_size(READ_BUFFER_SIZE)
        .max_frame_size(MAX_SUBMIT_MESSAGE_SIZE)
        .max_message_size(MAX_SUBMIT_MESSAGE_SIZE);
    let permit = state.limits.submission_streams.reserve(1)?;
    Ok(upgrade.on_upgrade(async move |socket| {
        serve_submission_stream(&state, &connection, socket).await;
        drop(permit);
    }))
}

async fn serve_submission_stream(state: &Arc<GatewayState>, connection: &Connection, mut socket: WebSocket) {
    let mut replies = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(reply) = replies.next() => {
                let Ok(reply) = reply else { return };
                if socket.send(Message::Binary(reply)).await.is_err() {
                    return;
                }
            }
            message = tokio::time::timeout(IDLE_TIMEOUT, socket.recv()), if replies.len() < MAX_SUBMIT_PIPELINE_DEPTH => {
                let bytes = match message {
                    Ok(Some(Ok(Message::Ping(_) | Message::Pong(_)))) => continue,
                    Ok(Some(Ok(message @ (Message::Binary(_) | Message::Text(_))))) => message.into_data(),
                    _ => return,
                };
                // A task per message lets one connection's messages be decoded and verified on several cores.
                replies.push(tokio::spawn(answer_message(state.clone(), connection.clone(), bytes)));
            }
        }
    }
}

/// Returns the encoded [`SubmitReply`] to the encoded `SubmitMessage` in `bytes`.
async fn answer_message(state: Arc<GatewayState>, connection: Connection, bytes: Bytes) -> Bytes {
    let (request_id, transactions) =
        bytes.split_first_chunk().map_or((0, &[][..]), |(prefix, rest)| (u64::from_le_bytes(*prefix), rest));
    let result = async {
        state.limits.check_request_rate(connection.client_address)?;
        state.check_caught_up()?;
        let _reservation = state.limits.request_buffers.reserve_bytes(bytes.len())?;
        submit_binary(&state, transactions).await
    };
    encode(&SubmitReply { request_id, result: result.await.map_err(Failure::record_refusal) }).into()
}
