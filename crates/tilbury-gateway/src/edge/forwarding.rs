//! Passes the requests that need a node to a gateway. Equal concurrent reads share one request.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, RequestExt};
use quick_cache::sync::Cache;
use tilbury_api::{BINARY_MEDIA_TYPE, HeightRange, SEARCHED_HEIGHTS_HEADER, paths};
use tilbury_types::Height;

use super::checkpoints::{fetch_checkpoint, publish_checkpoint};
use super::expected_proofs::ExpectedProof;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::lookups::look_up_states;
use super::proofs::UpstreamProofs;
use super::retention::fetch_stream_range;
use super::upstream::{MAX_BLOCK_SIZE, RequestKind, Upstream};
use crate::failure::Result;
use crate::http::{BufferedBody, Path, parse_retention_scope};
use crate::limits::Limits;
use crate::prover::MAX_EVENT_LAG;
use crate::searched_heights::compute_first_key_height;

const PREFER: HeaderName = HeaderName::from_static("prefer");
/// The headers that are passed on. A client's credentials are for the edge, which has its own in its gateways' URLs.
const REQUEST_HEADERS: [HeaderName; 2] = [header::CONTENT_TYPE, PREFER];
const RESPONSE_HEADERS: [HeaderName; 3] =
    [header::CONTENT_TYPE, header::CACHE_CONTROL, HeaderName::from_static(SEARCHED_HEIGHTS_HEADER)];
/// The routes that report the present state. A client that has seen the edge's tip expects answers that include it.
const STATE_ROUTES: [&str; 7] = [
    paths::ACCOUNT,
    paths::ACCOUNT_CONTROLS,
    paths::GOVERNANCE,
    paths::GOVERNANCE_PROOF,
    paths::HOLD_PROOF,
    paths::HOLDER_PROOF,
    paths::VALIDATORS,
];
const MAX_SHARED_READ_COUNT: usize = 4096;

pub(super) struct Forwarder {
    upstream: Arc<Upstream>,
    proofs: Arc<UpstreamProofs>,
    limits: Arc<Limits>,
    /// The reads in progress, by their path and query, their `Prefer` header, and the finalized height at their start.
    /// The height keeps a client from joining a read that is older than a block which it has seen.
    reads: Cache<(String, Option<HeaderValue>, Height), Result<UpstreamResponse>>,
}

fn select_headers(headers: &HeaderMap, names: impl IntoIterator<Item = HeaderName>) -> HeaderMap {
    names.into_iter().filter_map(|name| headers.get(&name).map(|value| (name, value.clone()))).collect()
}

impl Forwarder {
    pub(super) fn new(upstream: Arc<Upstream>, proofs: Arc<UpstreamProofs>, limits: Arc<Limits>) -> Self {
        Self { upstream, proofs, limits, reads: Cache::new(MAX_SHARED_READ_COUNT) }
    }

    pub(super) async fn forward_request(&self, mut request: Request) -> Result<Response> {
        let matched_path = request.extensions().get::<MatchedPath>().cloned();
        let (route, tip_height) =
            (matched_path.as_ref().map_or("", MatchedPath::as_str), self.upstream.tips.get_finalized_height());
        let expected = ExpectedProof::parse_request(route, &mut request, tip_height).await?;
        let mut forwarded =
            UpstreamRequest::new_get(request.uri().path_and_query().map(ToString::to_string).unwrap_or_default());
        forwarded.headers = select_headers(request.headers(), REQUEST_HEADERS);
        forwarded.retention_scope = parse_retention_scope(&forwarded.headers);
        if route == paths::STREAM_RANGE {
            return Ok(Json(fetch_stream_range(&self.upstream, &forwarded).await?).into_response());
        }
        let response = if request.method() == Method::POST {
            let body = BufferedBody::read_request(request, &self.limits).await?;
            (forwarded.method, forwarded.body) = (Method::POST, body.get_bytes().to_vec().into());
            let _reservation = body.into_read_reservation(&self.limits)?;
            if route == paths::CHECKPOINT {
                return Ok(publish_checkpoint(&self.upstream, forwarded).await.into_response());
            }
            self.send_request(route, forwarded, expected, tip_height).await?
        } else if route == paths::CHECKPOINT {
            let Path(operator) = request.extract_parts().await?;
            let file = fetch_checkpoint(&self.proofs.verifier, RequestKind::Forwarded, operator).await?;
            return Ok(([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], file.to_bytes()).into_response());
        } else {
            let preference = forwarded.headers.get(PREFER).cloned();
            let key = (forwarded.path_and_query.clone(), preference, tip_height);
            let read = async {
                Ok::<_, std::convert::Infallible>(self.send_request(route, forwarded, expected, tip_height).await)
            };
            let Ok(result) = self.reads.get_or_insert_async(&key, read).await;
            self.reads.remove_if(&key, |_| true);
            result?
        };
        Ok((select_headers(&response.headers, RESPONSE_HEADERS), response.body).into_response())
    }

    /// Returns the heights that the search of a receipt on `route` must cover, if `request` is one.
    fn find_required_heights(&self, route: &str, request: &UpstreamRequest, tip_height: Height) -> Option<HeightRange> {
        let first_height = match route {
            paths::TRANSACTION | paths::PAYMENT_PROOF => Height(1),
            // A `LookupRequest` starts with its `from_height`.
            paths::TRANSACTION_LOOKUP => Height(request.body.first_chunk().copied().map_or(0, u64::from_le_bytes)),
            // A gateway counts that period from its own tip, which can be ahead.
            paths::KEY_LOOKUP | paths::KEY_PROOF => {
                compute_first_key_height(&self.proofs.verifier.parameters, Height(tip_height.0 + MAX_EVENT_LAG))
            }
            _ => return None,
        };
        Some(HeightRange { first_height: first_height.max(Height(1)), last_height: tip_height })
    }

    async fn send_request(
        &self,
        route: &str,
        mut request: UpstreamRequest,
        expected: Option<ExpectedProof>,
        tip_height: Height,
    ) -> Result<UpstreamResponse> {
        let kind = match route {
            paths::BLOCK_CONTENTS => RequestKind::ForwardedBlock,
            paths::TRANSACTION | paths::TRANSACTION_LOOKUP => RequestKind::StateById,
            paths::PAYMENT_PROOF => RequestKind::ProofById,
            _ => RequestKind::Forwarded,
        };
        if kind == RequestKind::ForwardedBlock {
            request.max_response_size = MAX_BLOCK_SIZE;
        } else if STATE_ROUTES.contains(&route) {
            request.min_height = tip_height;
        }
        match (self.find_required_heights(route, &request, tip_height), expected) {
            (Some(heights), None) => return look_up_states(&self.upstream, kind, &request, heights).await,
            (heights, _) => request.required_heights = heights,
        }
        let verify_response = |response: UpstreamResponse| async move {
            if let Some(expected) = expected {
                expected.verify_answer(&self.proofs, &response.body).await?;
            }
            Ok(response)
        };
        self.upstream.send_request(kind, &request, verify_response).await
    }
}
