//! One gateway of an edge: what its feed has shown, and single requests to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderValue, Method, header};
use bytes::Bytes;
use parking_lot::RwLock;
use tilbury_api::{
    BINARY_MEDIA_TYPE, BLOCK_FEED_HEARTBEAT_MS, HeightRange, MAX_RESPONSE_BODY_SIZE, RETRY_DELAY_HEADER,
    RetentionScope, Status,
};
use tilbury_client::{Gateway, GatewayError};
use tilbury_types::Height;
use tokio::sync::watch;

use crate::running_time::{limit_running_time, sleep_for_running_time};

/// Time without a message after which a gateway's requests are not waited for.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(3 * BLOCK_FEED_HEARTBEAT_MS);
/// Time for which a request waits for a gateway that is silent or behind, if no other can answer it.
pub(super) const LAG_TIMEOUT: Duration = Duration::from_secs(2);
/// A backlog of the chain looks like lost submissions, so the first penalty is short.
const MIN_SUBMISSION_PENALTY: Duration = Duration::from_secs(30);
const MAX_SUBMISSION_PENALTY: Duration = Duration::from_secs(3600);
/// Time after a refusal for which a gateway counts as overloaded. Its queue can last that long.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct LinkState {
    /// The latest status and its arrival, while the feed is connected.
    pub(super) status: Option<(Status, Instant)>,
    /// When a request last failed, or another gateway answered it first.
    pub(super) failure_time: Option<Instant>,
    /// The start and the length of the latest period in which the gateway ranked last for submissions.
    submission_penalty: Option<(Instant, Duration)>,
    /// When the gateway last refused a transaction as `overloaded`, and the time to retry that it stated.
    overload: Option<(Instant, Duration)>,
}

impl LinkState {
    /// Records the `headers` of an answer to a submission.
    pub(super) fn record_retry_delay(&mut self, headers: &HeaderMap) {
        if let Some(delay_ms) = headers.get(RETRY_DELAY_HEADER).and_then(|value| value.to_str().ok()?.parse().ok()) {
            self.overload = Some((Instant::now(), Duration::from_millis(delay_ms)));
        }
    }

    /// Returns the gateway's time to retry, while it is overloaded.
    pub(super) fn get_retry_delay(&self) -> Option<Duration> {
        self.overload.filter(|(time, _)| time.elapsed() < OVERLOAD_DURATION).map(|(_, delay)| delay)
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.get_retry_delay().is_some()
    }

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

    pub(super) fn is_silent(&self) -> bool {
        self.is_silent_for(SILENCE_THRESHOLD)
    }

    pub(super) fn is_silent_for(&self, duration: Duration) -> bool {
        self.status.as_ref().is_none_or(|(_, arrival_time)| arrival_time.elapsed() > duration)
    }
}

/// Decodes the status of a block feed. Its missing ranges are disjoint, in ascending order, and each has a successor.
pub(super) fn parse_status(text: &str) -> Result<Status, GatewayError> {
    let status: Status = serde_json::from_str(text).map_err(|error| GatewayError::Malformed(error.to_string()))?;
    let mut end_height = Height(u64::MAX);
    for range in status.missing_receipt_ranges.iter().rev() {
        if !(range.first_height..end_height).contains(&range.last_height) {
            return Err(GatewayError::Malformed(format!("missing_receipt_ranges has the misplaced range {range}")));
        }
        end_height = range.first_height;
    }
    Ok(status)
}

#[derive(Clone)]
pub(super) struct UpstreamRequest {
    pub(super) method: Method,
    pub(super) path_and_query: String,
    pub(super) headers: HeaderMap,
    pub(super) body: Bytes,
    /// The gateway to ask first, because it is known to have the answer.
    pub(super) preferred_index: Option<usize>,
    /// The gateway not to ask, because it has answered already.
    pub(super) excluded_index: Option<usize>,
    /// A gateway is asked only once its feed has proven this height.
    pub(super) min_height: Height,
    /// For the search of a receipt, the heights that one gateway's denial must cover to suffice.
    pub(super) required_heights: Option<HeightRange>,
    pub(super) retention_scope: RetentionScope,
    pub(super) max_response_size: usize,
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
            min_height: Height(0),
            required_heights: None,
            retention_scope: RetentionScope::AllGateways,
            max_response_size: MAX_RESPONSE_BODY_SIZE,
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
    /// The height of the feed's latest direct-child certificate. It never exceeds a verified one.
    pub(super) finalized_height: watch::Sender<Height>,
}

impl GatewayLink {
    pub(super) fn record_failure(&self) {
        self.state.write().failure_time = Some(Instant::now());
    }

    pub(super) fn get_finalized_height(&self) -> Height {
        *self.finalized_height.borrow()
    }

    /// Waits for [`LAG_TIMEOUT`], and then until the feed has been silent for as long.
    pub(super) async fn wait_for_outage(&self) {
        sleep_for_running_time(LAG_TIMEOUT).await;
        while !self.state.read().is_silent_for(LAG_TIMEOUT) {
            tokio::time::sleep(Duration::from_millis(BLOCK_FEED_HEARTBEAT_MS)).await;
        }
    }

    /// Sends `request` once.
    pub(super) async fn send_request(
        &self,
        request: &UpstreamRequest,
        is_for_feed: bool,
    ) -> Result<UpstreamResponse, GatewayError> {
        let UpstreamRequest { method, path_and_query, headers, body, min_height, max_response_size, .. } = request;
        let mut heights = self.finalized_height.subscribe();
        if limit_running_time(LAG_TIMEOUT, heights.wait_for(|height| height >= min_height)).await.is_none() {
            let height = self.get_finalized_height();
            return Err(GatewayError::Transport(format!("it is at finalized height {height}, below {min_height}")));
        }
        let client = if is_for_feed { &self.feed_client } else { &self.api_client };
        let (headers, body) = client
            .relay_request(method.clone(), path_and_query, headers.clone(), body.clone(), *max_response_size)
            .await?;
        Ok(UpstreamResponse { gateway_index: self.index, headers, body })
    }
}
