//! Passes a consumer's position to all gateways, so that it is found whichever of them answers later.

use std::time::Duration;

use axum::http::Method;
use tilbury_api::paths;
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_types::{ChainId, decode, encode};

use super::gateway_link::UpstreamRequest;
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;

pub(super) async fn exchange_position(
    upstream: &Upstream,
    chain_id: &ChainId,
    signed: SignedPosition,
) -> Result<PositionReply> {
    let mut request = UpstreamRequest::new_get(paths::POSITIONS.to_owned());
    (request.method, request.body) = (Method::POST, encode(&signed).into());
    let replies = upstream
        .ask_reachable_gateways(RequestKind::Forwarded, &request, Duration::ZERO, |body| {
            Ok(decode::<PositionReply>(body)?)
        })
        .await?;
    let has_other_consumer = replies.iter().any(|reply| reply.has_other_consumer);
    // A forged position with a higher `counter` must not hide a valid one.
    let later_positions =
        replies.into_iter().map(|reply| reply.latest).filter(|it| signed.is_superseded_by(it, chain_id));
    let latest = later_positions.max_by_key(|later| later.position.counter);
    Ok(PositionReply { latest: latest.unwrap_or(signed), has_other_consumer })
}
