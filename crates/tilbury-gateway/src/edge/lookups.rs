//! Completes the look-ups of transactions that one gateway has pruned or has not reached, and another retains.

use axum::http::Method;
use bytes::Bytes;
use tilbury_api::{TransactionState, TransactionStatus};
use tilbury_types::{Height, decode, encode};

use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{Upstream, decode_json};
use crate::failure::Result;

/// Returns the body of `response` to the look-up `request`, with each `unknown` replaced by another gateway's answer.
/// `tip_height` was the edge's finalized height before the request.
pub(super) async fn complete_lookup(
    upstream: &Upstream,
    request: &UpstreamRequest,
    response: UpstreamResponse,
    tip_height: Height,
) -> Result<Bytes> {
    // A `LookupRequest` starts with its `from_height`, and a `GET` request has none.
    let from_height = Height(request.body.first_chunk().copied().map_or(0, u64::from_le_bytes));
    if upstream.links[response.gateway_index].state.read().has_receipts(from_height, tip_height) {
        return Ok(response.body);
    }
    if request.method == Method::GET {
        let is_known = |body: &Bytes| !matches!(decode_json(body), Ok(TransactionStatus::Unknown));
        if is_known(&response.body) {
            return Ok(response.body);
        }
        let bodies = upstream.ask_every_gateway(request, |body| Ok(body.clone())).await?;
        return Ok(bodies.into_iter().find(is_known).unwrap_or(response.body));
    }
    let mut states: Vec<TransactionState> = decode(&response.body).unwrap_or_default();
    if !states.contains(&TransactionState::Unknown) {
        return Ok(response.body);
    }
    for other_states in upstream.ask_every_gateway(request, |body| Ok(decode::<Vec<_>>(body)?)).await? {
        let pairs = states.iter_mut().zip(other_states);
        pairs.filter(|(state, _)| **state == TransactionState::Unknown).for_each(|(state, other)| *state = other);
    }
    Ok(encode(&states).into())
}
