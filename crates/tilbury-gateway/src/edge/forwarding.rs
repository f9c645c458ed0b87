//! Passes the requests that need a node to a gateway. Equal concurrent reads share one request.

use std::sync::Arc;

use axum::Json;
use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, header};
use axum::response::{IntoResponse, Response};
use quick_cache::sync::Cache;
use tilbury_api::paths;
use tilbury_types::Height;

use super::expected_proofs::ExpectedProof;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::lookups::complete_lookup;
use super::proofs::UpstreamProofs;
use super::retention::merge_stream_ranges;
use super::upstream::{RequestKind, Upstream, decode_json};
use crate::failure::Result;
use crate::http::BufferedBody;
use crate::limits::Limits;

const PREFER: HeaderName = HeaderName::from_static("prefer");
/// The headers that are passed on. A client's credentials are for the edge, which has its own in its gateways' URLs.
const REQUEST_HEADERS: [HeaderName; 2] = [header::CONTENT_TYPE, PREFER];
const RESPONSE_HEADERS: [HeaderName; 2] = [header::CONTENT_TYPE, header::CACHE_CONTROL];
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
        let (is_block, is_lookup) =
            (route == paths::BLOCK_CONTENTS, [paths::TRANSACTION, paths::TRANSACTION_LOOKUP].contains(&route));
        let kind = if is_block { RequestKind::ForwardedBlock } else { RequestKind::Forwarded };
        let path_and_query = request.uri().path_and_query().map(ToString::to_string).unwrap_or_default();
        // A URL parser reads a backslash as a slash, which would lead to another route than the admitted one.
        let mut forwarded = UpstreamRequest::new_get(path_and_query.replace('\\', "%5C"));
        forwarded.headers = select_headers(request.headers(), REQUEST_HEADERS);
        if request.uri().path() == paths::STREAM_RANGE {
            return Ok(Json(merge_stream_ranges(self.upstream.ask_every_gateway(&forwarded, decode_json).await?))
                .into_response());
        }
        let response = if request.method() == Method::POST {
            let body = BufferedBody::read_request(request, &self.limits).await?;
            (forwarded.method, forwarded.body) = (Method::POST, body.get_bytes().to_vec().into());
            let _reservation = body.into_read_reservation(&self.limits)?;
            self.send_request(kind, &forwarded, expected).await?
        } else {
            let preference = forwarded.headers.get(PREFER).cloned();
            let key = (forwarded.path_and_query.clone(), preference, tip_height);
            let read = async { Ok::<_, std::convert::Infallible>(self.send_request(kind, &forwarded, expected).await) };
            let Ok(result) = self.reads.get_or_insert_async(&key, read).await;
            self.reads.remove_if(&key, |_| true);
            result?
        };
        let headers = select_headers(&response.headers, RESPONSE_HEADERS);
        let body = if is_lookup {
            complete_lookup(&self.upstream, &forwarded, response, tip_height).await?
        } else {
            response.body
        };
        Ok((headers, body).into_response())
    }

    async fn send_request(
        &self,
        kind: RequestKind,
        request: &UpstreamRequest,
        expected: Option<ExpectedProof>,
    ) -> Result<UpstreamResponse> {
        let verify_response = |response: UpstreamResponse| async move {
            if let Some(expected) = expected {
                expected.verify_answer(&self.proofs, &response.body).await?;
            }
            Ok(response)
        };
        self.upstream.send_request(kind, request, verify_response).await
    }
}
