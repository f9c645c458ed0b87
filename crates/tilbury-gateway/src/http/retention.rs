//! What lets clients and gateways continue on an old chain: retained ranges, exported receipts and checkpoints.

use axum::Json;
use axum::extract::Extension;
use tilbury_api::{ExportQuery, ReceiptStream, StreamQuery, StreamRange, paths};
use tilbury_types::Address;

use super::request::{BufferedBody, Path, Query};
use super::response::{Binary, BinaryBody};
use crate::failure::Result;
use crate::node_backend::NodeState;
use crate::prover::check_stream_position;

/// Returns the sequence number from which the gateway has every receipt of a stream.
#[utoipa::path(get, path = paths::STREAM_RANGE, tag = "proofs", params(StreamQuery),
    responses((status = 200, description = "The range", body = StreamRange)))]
pub(super) async fn get_stream_range(
    Extension(state): NodeState,
    Query(StreamQuery { address, lane }): Query<StreamQuery>,
) -> Result<Json<StreamRange>> {
    let stream = ReceiptStream::new(address, lane);
    check_stream_position(&stream, 1)?;
    Ok(Json(state.prover.find_stream_range(stream).await?))
}

/// Returns the receipts of consecutive blocks, for a gateway that lacks them.
#[utoipa::path(get, path = paths::RECEIPT_EXPORT, tag = "chain", params(ExportQuery),
    responses((status = 200, description = "Borsh `Vec<ExportedBlock>`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn export_receipts(Extension(state): NodeState, Query(query): Query<ExportQuery>) -> Result<Binary> {
    let receipts = state.prover.receipts.clone();
    state.queues.background_jobs.run_read(move || Ok(Binary::encode(&receipts.export_page(query)?))).await
}

/// Returns the newest checkpoint file that an operator has published on this gateway.
#[utoipa::path(get, path = paths::CHECKPOINT, tag = "checkpoints", params(("operator" = String, Path)),
    responses((status = 200, description = "A checkpoint file", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_checkpoint(Extension(state): NodeState, Path(operator): Path<Address>) -> Result<Binary> {
    Ok(Binary(state.checkpoints.get_file(&*state.prover.node, &operator)?.to_bytes()))
}

/// Publishes a checkpoint file that the operator has signed. A file that is not newer has no effect.
#[utoipa::path(post, path = paths::CHECKPOINT, tag = "checkpoints", params(("operator" = String, Path)),
    request_body(description = "A checkpoint file", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "The gateway has stored this checkpoint or a newer one")))]
pub(super) async fn publish_checkpoint(
    Extension(state): NodeState,
    Path(operator): Path<Address>,
    body: BufferedBody,
) -> Result<()> {
    let (checkpoints, node) = (state.checkpoints.clone(), state.prover.node.clone());
    let file = checkpoints.verify_upload(&*node, &operator, body.get_bytes())?;
    // The write can wait behind exports, and must not hold the memory of submissions meanwhile.
    drop(body);
    let publish_file = move || checkpoints.publish_file(&*node, &operator, file);
    state.queues.background_jobs.run_read(publish_file).await
}
