//! The positions that terminals and bridges leave with a gateway.

use axum::extract::Extension;
use tilbury_api::paths;
use tilbury_terminal::position::SignedPosition;
use tilbury_types::decode;

use super::admission::Client;
use super::request::{BufferedBody, Query};
use super::response::{Binary, BinaryBody};
use crate::backend::RequiredReplies;
use crate::failure::Result;
use crate::service::SharedService;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PositionQuery {
    /// Whether an edge answers as soon as one of its gateways has.
    #[serde(default)]
    first_reply: bool,
    /// Whether an edge fails unless each of its gateways answers.
    #[serde(default)]
    all_replies: bool,
}

/// Stores a consumer's signed position, and returns the latest one that the same consumer has signed.
#[utoipa::path(post, path = paths::POSITIONS, tag = "consumers", params(PositionQuery),
    request_body(description = "Borsh `SignedPosition`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "Borsh `PositionReply`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn exchange_position(
    service: SharedService,
    Extension(client): Extension<Client>,
    Query(query): Query<PositionQuery>,
    body: BufferedBody,
) -> Result<Binary> {
    let signed: SignedPosition = decode(body.get_bytes())?;
    drop(body);
    client.check_accounts([signed.position.address])?;
    let replies = match query {
        PositionQuery { all_replies: true, .. } => RequiredReplies::All,
        PositionQuery { first_reply: true, .. } => RequiredReplies::First,
        _ => RequiredReplies::Timely,
    };
    Ok(Binary::encode(&service.backend.exchange_position(signed, replies).await?))
}
