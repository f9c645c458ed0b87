//! One gateway of an edge: what its feed has shown, and single requests to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderValue, Method, header};
use bytes::Bytes;
use parking_lot::RwLock;
use tilbury_api::{BINARY_MEDIA_TYPE, BLOCK_FEED_HEARTBEAT_MS, Status};
use tilbury_client::{Gateway, GatewayError};
use tilbury_types::Height;

/// Time without a message after which a gateway's requests are not waited for.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(3 * BLOCK_FEED_HEARTBEAT_MS);
/// A backlog of the chain looks like lost submissions, so the first penalty is short.
const MIN_SUBMISSION_PENALTY: Duration = Duration::from_secs(30);
const MAX_SUBMISSION_PENALTY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct LinkState {
    /// The latest status and its arrival, while the feed is connected.
    pub(super) status: Option<(Status, Instant)>,
    /// The height of the feed's latest direct-child certificate.
    pub(super) finalized_height: Height,
    /// When a request last failed, or another gateway answered it first.
    pub(super) failure_time: Option<Instant>,
    /// The start and the length of the latest period in which the gateway ranked last for submissions.
    submission_penalty: Option<(Instant, Duration)>,
}

impl LinkState {
    /// Records that a transaction which the gateway had accepted executed only after its submission to another.
    pub(super) fn record_lost_submission(&mut self) {
        let length = match self.submission_penalty {
            Some((start_time, length)) if start_time.elapsed() < length => return,
            Some((start_time, length)) if start_time.elapsed() < 2 * length => MAX_SUBMISSION_PENALTY.min(4 * length),
            _ => MIN_SUBMISSION_PENALTY,
        };
        self.submission_penalty = Some((Instant::now(), length));
    }

    pub(super) fn has_submission_penalty(&self) -> bool {
        self.submission_penalty.is_some_and(|(start_time, length)| start_time.elapsed() < length)
    }

    /// Returns whether the gateway claims all receipts from `first_height` to `last_height`.
    pub(super) fn has_receipts(&self, first_height: Height, last_height: Height) -> bool {
        let is_complete =
            |status: &Status| status.missing_receipt_ranges.iter().all(|it| it.last_height < first_height);
        self.finalized_height >= last_height && self.status.as_ref().is_some_and(|(status, _)| is_complete(status))
    }

    pub(super) fn is_silent(&self) -> bool {
        self.status.as_ref().is_none_or(|(_, arrival_time)| arrival_time.elapsed() > SILENCE_THRESHOLD)
    }
}

pub(super) struct UpstreamRequest {
    pub(super) method: Method,
    pub(super) path_and_query: String,
    pub(super) headers: HeaderMap,
    pub(super) body: Bytes,
    /// The gateway to ask first, because it is known to have the answer.
    pub(super) preferred_index: Option<usize>,
    /// The gateway not to ask, because it has answered already.
    pub(super) excluded_index: Option<usize>,
}

impl UpstreamRequest {
    pub(super) fn new_get(path_and_query: String) -> Self {
        Self {
            method: Method::GET,
            path_and_query,
            headers: HeaderMap::new(),
            body: Bytes::new(),
            preferred_index: None,
            excluded_index: None,
        }
    }

    pub(super) fn new_post(path: &str, body: Vec<u8>) -> Self {
        let headers = HeaderMap::from_iter([(header::CONTENT_TYPE, HeaderValue::from_static(BINARY_MEDIA_TYPE))]);
        Self { method: Method::POST, headers, body: body.into(), ..Self::new_get(path.into()) }
    }
}

/// A successful response.
#[derive(Clone)]
pub(super) struct UpstreamResponse {
    pub(super) gateway_index: usize,
    pub(super) headers: HeaderMap,
    pub(super) body: Bytes,
}

impl UpstreamResponse {
    /// Calls `check_body`, which takes milliseconds, outside the runtime's threads.
    pub(super) async fn check_on_blocking_thread<T: Send + 'static>(
        self,
        check_body: impl FnOnce(&[u8]) -> Result<T, GatewayError> + Send + 'static,
    ) -> Result<T, GatewayError> {
        let task = tokio::task::spawn_blocking(move || check_body(&self.body));
        task.await.map_err(|error| GatewayError::Transport(error.to_string()))?
    }
}

pub(super) struct GatewayLink {
    pub(super) index: usize,
    /// The HTTP clients of the feed's runtime and of the API's. A connection runs on the runtime that opened it.
    pub(super) feed_client: Arc<Gateway>,
    pub(super) api_client: Arc<Gateway>,
    pub(super) state: RwLock<LinkState>,
}

impl GatewayLink {
    pub(super) fn record_failure(&self) {
        self.state.write().failure_time = Some(Instant::now());
    }

    pub(super) async fn wait_for_silence(&self) {
        while !self.state.read().is_silent() {
            tokio::time::sleep(Duration::from_millis(BLOCK_FEED_HEARTBEAT_MS)).await;
        }
    }

    /// Sends `request` once, and reads a body of at most `max_size` bytes.
    pub(super) async fn send_request(
        &self,
        request: &UpstreamRequest,
        is_for_feed: bool,
        max_size: usize,
    ) -> Result<UpstreamResponse, GatewayError> {
        let UpstreamRequest { method, path_and_query, headers, body, .. } = request;
        let client = if is_for_feed { &self.feed_client } else { &self.api_client };
        let (headers, body) =
            client.relay_request(method.clone(), path_and_query, headers.clone(), body.clone(), max_size).await?;
        Ok(UpstreamResponse { gateway_index: self.index, headers, body })
    }
}
