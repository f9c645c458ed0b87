//! The positions that terminals and bridges leave with a gateway.

use axum::extract::Extension;
use tilbury_api::paths;
use tilbury_terminal::position::SignedPosition;
use tilbury_types::decode;

use super::admission::Client;
use super::request::BufferedBody;
use super::response::{Binary, BinaryBody};
use crate::failure::Result;
use crate::service::SharedService;

/// Stores a consumer's signed position, and returns the latest one that the same consumer has signed.
#[utoipa::path(post, path = paths::POSITIONS, tag = "consumers",
    request_body(description = "Borsh `SignedPosition`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "Borsh `PositionReply`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn exchange_position(
    service: SharedService,
    Extension(client): Extension<Client>,
    body: BufferedBody,
) -> Result<Binary> {
    let signed: SignedPosition = decode(body.get_bytes())?;
    drop(body);
    client.check_accounts([signed.position.address])?;
    Ok(Binary::encode(&service.backend.exchange_position(signed).await?))
}
