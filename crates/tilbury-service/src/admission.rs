//! What precedes and follows every handler: the token, the limits, the timeout and the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;

use crate::ServiceConfig;
use crate::error::{Result, ServiceError};
use crate::recorder::ServiceRecorder;

/// The `POST` routes that only read. With every `GET` route, they are what the read-only token permits.
const READ_ONLY_PATHS: [&str; 2] = ["/v1/feed", "/v1/quote-reviews"];

pub(crate) struct Admission {
    /// Comparing digests takes a time that reveals nothing of the token.
    token_digest: [u8; 32],
    read_only_digest: Option<[u8; 32]>,
    rate_limiter: DefaultDirectRateLimiter,
    pending_permits: Semaphore,
    max_pending_count: usize,
    timeout: Duration,
    recorder: ServiceRecorder,
}

impl Admission {
    pub(crate) fn new(config: &ServiceConfig, recorder: ServiceRecorder) -> Self {
        Self {
            token_digest: Sha256::digest(&config.token).into(),
            read_only_digest: config.read_only_token.as_ref().map(|token| Sha256::digest(token).into()),
            rate_limiter: RateLimiter::direct(Quota::per_second(config.max_request_rate)),
            pending_permits: Semaphore::new(config.max_pending_count),
            max_pending_count: config.max_pending_count,
            timeout: config.timeout,
            recorder,
        }
    }

    pub(crate) fn render_metrics(&self) -> String {
        let pending_count = self.max_pending_count - self.pending_permits.available_permits();
        self.recorder.record_metrics(|| {
            metrics::gauge!("tilbury_service_pending_requests").set(pending_count as f64);
        });
        self.recorder.render_metrics()
    }

    fn check_token(&self, request: &Request) -> Result<()> {
        let credentials =
            request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let token =
            credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
        let digest: Option<[u8; 32]> = token.map(|token| Sha256::digest(token).into());
        if digest == Some(self.token_digest) {
            return Ok(());
        }
        if digest.is_some() && digest == self.read_only_digest {
            let is_read_only = match *request.method() {
                Method::GET | Method::HEAD => true,
                Method::POST => READ_ONLY_PATHS.contains(&request.uri().path()),
                _ => false,
            };
            let message = "the token of --read-token-file permits only GET requests, feeds and reviews of quotes";
            return if is_read_only {
                Ok(())
            } else {
                Err(ServiceError::new(StatusCode::FORBIDDEN, "read_only", message))
            };
        }
        let message = "the header `Authorization: Bearer TOKEN` must have the content of --token-file";
        Err(ServiceError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
    }

    async fn run_handler(&self, request: Request, next: Next) -> Result<Response> {
        self.check_token(&request)?;
        let refuse_request = |message| ServiceError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message);
        self.rate_limiter.check().map_err(|_| refuse_request("the requests exceed --max-rate"))?;
        let _permit =
            self.pending_permits.try_acquire().map_err(|_| refuse_request("the requests exceed --max-pending"))?;
        tokio::time::timeout(self.timeout, next.run(request)).await.map_err(|_| {
            let message = format!("no outcome is proven after {:?}; repeat the request unchanged", self.timeout);
            ServiceError::new(StatusCode::GATEWAY_TIMEOUT, "unknown", message)
        })
    }
}

pub(crate) async fn admit_request(
    State(admission): State<Arc<Admission>>,
    path: Option<MatchedPath>,
    request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let response = admission.run_handler(request, next).await.into_response();
    let path = path.as_ref().map_or("", MatchedPath::as_str).to_owned();
    let labels = [("path", path), ("status", response.status().as_str().to_owned())];
    admission.recorder.record_metrics(|| {
        metrics::histogram!("tilbury_service_request_seconds", &labels).record(start_time.elapsed());
    });
    response
}
