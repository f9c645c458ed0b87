//! HTTP and WebSocket requests to one gateway.

use std::fmt;
use std::sync::Weak;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::{self, HeaderMap, HeaderName};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tilbury_api::{
    ApiError, BINARY_MEDIA_TYPE, CHAIN_ID_HEADER, DELIVERY_DELAY_HEADER, ErrorCode, FAILURE_DOMAIN_HEADER,
    FailureDomain, MAX_RESPONSE_BODY_SIZE, MULTIPROOF_PREFERENCE, PENDING_RECEIPTS_PREFERENCE, REACHABLE_PREFERENCE,
    RETRY_DELAY_HEADER, ReceiptPage, ReceiptStream, RetentionScope, Status, paths,
};
use tilbury_light::MAX_PAGE_SIZE;
use tilbury_types::{ChainId, Height, Term, decode, encode};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

use super::backends::PrunedPositions;
use super::commit_feed::CommitFeed;
use super::format_receipts_path;
use super::link::{Link, LinkConfig};
use super::remote_clock::RemoteClock;
use super::throttle::Throttle;
use crate::GatewayError;
use crate::timeouts::RESPONSE_TIMEOUT;

const MAX_REDIRECT_COUNT: usize = 10;
const MAX_PAGE_LENGTH: u64 = tilbury_api::MAX_PAGE_RECEIPT_COUNT as u64;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub(crate) type WebSocket = WebSocketStream<Box<dyn ByteStream>>;

/// The sizes of a WebSocket's buffers, which bounds the client's messages, and of the server's largest message.
#[derive(Clone, Copy)]
pub(crate) struct SocketLimits {
    pub(crate) buffer_size: usize,
    pub(crate) max_message_size: usize,
}

/// One untrusted gateway. Its methods have no timeout and no retry; see [`limit_response_time`]. It is displayed as its
/// URL without credentials.
pub struct Gateway {
    base_url: Url,
    link: Link,
    /// The shortest time of a request, and of a WebSocket's handshakes, in microseconds.
    min_response_time_us: AtomicU64,
    min_handshake_time_us: AtomicU64,
    /// The latest [`Status::delivery_delay_ms`], or zero.
    delivery_delay_ms: AtomicU32,
    /// The latest [`RETRY_DELAY_HEADER`], or zero.
    retry_delay_ms: AtomicU32,
    /// The total size of all response bodies, complete or not.
    received_size: AtomicU64,
    /// The number of receipts that the link to this gateway carries within a timeout.
    page_length: AtomicU64,
    throttle: Throttle,
    pub(super) pruned_positions: PrunedPositions,
    pub(super) clock: RemoteClock,
    /// What its latest successful answer has stated. A proxy's error page states nothing.
    pub(super) failure_domain: Mutex<Option<FailureDomain>>,
    pub(super) commit_feed: Mutex<Weak<CommitFeed>>,
    /// The duration of the latest comparison of a block with this gateway's chain.
    pub(crate) comparison_time: Mutex<Duration>,
    /// Held by the comparison that measures a slow gateway again.
    pub(crate) measurement_lock: tokio::sync::Mutex<()>,
}

fn read_min_time(time_us: &AtomicU64) -> Option<Duration> {
    Some(time_us.load(Ordering::Relaxed)).filter(|time_us| *time_us != u64::MAX).map(Duration::from_micros)
}

fn record_min_time(time_us: &AtomicU64, duration: Duration) {
    time_us.fetch_min(duration.as_micros() as u64, Ordering::Relaxed);
}

impl fmt::Display for Gateway {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (origin, path) = (self.base_url.origin().ascii_serialization(), self.base_url.path());
        write!(formatter, "{origin}{}", path.trim_end_matches('/'))
    }
}

impl Gateway {
    pub(super) fn new(base_url: Url, link: LinkConfig) -> Self {
        let [min_response_time_us, min_handshake_time_us] = [u64::MAX; 2].map(AtomicU64::new);
        Self {
            link: Link::new(base_url.clone(), link),
            base_url,
            min_response_time_us,
            min_handshake_time_us,
            delivery_delay_ms: AtomicU32::new(0),
            retry_delay_ms: AtomicU32::new(0),
            received_size: AtomicU64::new(0),
            page_length: AtomicU64::new(MAX_PAGE_LENGTH),
            throttle: Throttle::default(),
            pruned_positions: PrunedPositions::default(),
            clock: RemoteClock::default(),
            failure_domain: Mutex::default(),
            commit_feed: Mutex::default(),
            comparison_time: Mutex::default(),
            measurement_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Returns whether its URL has a password, such as an access token.
    pub(crate) fn has_credentials(&self) -> bool {
        self.base_url.password().is_some()
    }

    /// Returns the shortest time in which the gateway has answered a request.
    pub(crate) fn get_round_trip(&self) -> Option<Duration> {
        read_min_time(&self.min_response_time_us)
    }

    /// Returns the time that the gateway's transactions take to reach the validators, as it last reported it.
    pub(crate) fn get_delivery_delay(&self) -> Duration {
        Duration::from_millis(self.delivery_delay_ms.load(Ordering::Relaxed).into())
    }

    /// Returns the time to retry that the gateway stated when it last refused a transaction as overloaded.
    pub(crate) fn get_retry_delay(&self) -> Duration {
        Duration::from_millis(self.retry_delay_ms.load(Ordering::Relaxed).into())
    }

    /// Returns the shortest time in which the gateway has accepted a WebSocket.
    pub(crate) fn get_handshake_time(&self) -> Option<Duration> {
        read_min_time(&self.min_handshake_time_us)
    }

    /// Makes later requests use new connections, which a load balancer can route to another server.
    pub fn close_connections(&self) {
        self.link.close_connections();
    }

    /// Returns whether the gateway claims, within 5 s, to be caught up.
    pub async fn is_caught_up(&self) -> bool {
        let status = limit_response_time(RESPONSE_TIMEOUT, self.probe_status()).await;
        status.is_ok_and(|status| status.is_caught_up)
    }

    /// As [`Gateway::fetch_status`], but leaves no idle connection at a gateway that the client does not use.
    pub(crate) async fn probe_status(&self) -> Result<Status, GatewayError> {
        self.probe_json(paths::STATUS, RetentionScope::AllGateways).await
    }

    /// As [`Gateway::fetch_json`], and closes the connection.
    pub(super) async fn probe_json<T: DeserializeOwned>(
        &self,
        path_and_query: &str,
        scope: RetentionScope,
    ) -> Result<T, GatewayError> {
        let request = self.build_scoped_request(path_and_query, scope).header(header::CONNECTION, "close");
        decode_json(&self.send_request(request, MAX_RESPONSE_BODY_SIZE).await?)
    }

    /// Returns the gateway's claims about its own state.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn fetch_status(&self) -> Result<Status, GatewayError> {
        let status: Status = self.fetch_json(paths::STATUS).await?;
        self.delivery_delay_ms.store(status.delivery_delay_ms.unwrap_or(0), Ordering::Relaxed);
        Ok(status)
    }

    /// Submits the transactions with the canonical `encodings` once, and returns those that the gateway refused.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn submit_transactions(
        &self,
        encodings: impl ExactSizeIterator<Item = &[u8]>,
    ) -> Result<Vec<tilbury_api::Refusal>, GatewayError> {
        self.post_submission(encode_submission(encodings)).await
    }

    /// Submits `body`, a result of [`encode_submission`].
    pub(crate) async fn post_submission(&self, body: Bytes) -> Result<Vec<tilbury_api::Refusal>, GatewayError> {
        let request =
            self.build_request(Method::POST, paths::TRANSACTIONS).header(header::CONTENT_TYPE, BINARY_MEDIA_TYPE);
        let refusals: Vec<_> = decode(&self.send_request(request.body(body), MAX_RESPONSE_BODY_SIZE).await?)?;
        self.throttle.report_quota(&refusals);
        Ok(refusals)
    }

    /// Sends a `GET` request for `path_and_query`, and decodes the JSON response.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn fetch_json<T: DeserializeOwned>(&self, path_and_query: &str) -> Result<T, GatewayError> {
        decode_json(&self.fetch_bytes(path_and_query).await?)
    }

    /// Sends a `GET` request for `path_and_query`, and decodes the binary response.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn fetch_binary<T: BorshDeserialize>(&self, path_and_query: &str) -> Result<T, GatewayError> {
        Ok(decode(&self.fetch_bytes(path_and_query).await?)?)
    }

    /// Sends a `POST` request with the binary `body` to `path`, and decodes the binary response.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn post_binary<T: BorshDeserialize>(&self, path: &str, body: Vec<u8>) -> Result<T, GatewayError> {
        let request = self.build_request(Method::POST, path).header(header::CONTENT_TYPE, BINARY_MEDIA_TYPE).body(body);
        Ok(decode(&self.send_request(request, MAX_RESPONSE_BODY_SIZE).await?)?)
    }

    /// Sends a `GET` request for `path_and_query`, and returns the response body.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the connection fails, or the response is an error, oversized or malformed.
    pub async fn fetch_bytes(&self, path_and_query: &str) -> Result<Bytes, GatewayError> {
        self.send_request(self.build_request(Method::GET, path_and_query), MAX_RESPONSE_BODY_SIZE).await
    }

    /// Returns the encoding of the next catch-up page for a client that knows `term` and has finalized `height`.
    pub(crate) async fn fetch_page(&self, term: Term, height: Height) -> Result<Bytes, GatewayError> {
        let path_and_query = format!("{}?term={term}&height={height}", paths::CATCH_UP);
        let page = self.send_request(self.build_request(Method::GET, &path_and_query), MAX_PAGE_SIZE).await?;
        // A connection's read buffer grows with each large body, and reqwest has no limit for it. Releasing it before
        // the page is decoded keeps a long catch-up within the memory of a terminal.
        if page.len() > MAX_PAGE_SIZE / 2 {
            self.close_connections();
            tokio::task::yield_now().await;
        }
        Ok(page)
    }

    /// Returns a counter that rises while any response arrives, which tells a slow link from a silent gateway.
    pub(crate) fn get_received_size(&self) -> u64 {
        self.received_size.load(Ordering::Relaxed)
    }

    /// Returns a page of `stream` within `timeout`. If the link is too slow for that, later pages are shorter.
    pub(crate) async fn fetch_receipt_page(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
        anchor_height: Height,
        scope: RetentionScope,
        timeout: Duration,
    ) -> Result<ReceiptPage, GatewayError> {
        let (length, received_size, start_time) =
            (self.page_length.load(Ordering::Relaxed), self.get_received_size(), Instant::now());
        let limit = (length < MAX_PAGE_LENGTH).then(|| from_sequence.saturating_add(length - 1));
        let path =
            format_receipts_path(stream, from_sequence, to_sequence.into_iter().chain(limit).min(), anchor_height);
        let response = self.send_request(self.build_scoped_request(&path, scope), MAX_RESPONSE_BODY_SIZE);
        let result = limit_response_time(timeout, response).await.and_then(|body| Ok(decode::<ReceiptPage>(&body)?));
        let is_full = |page: &ReceiptPage| page.proofs.iter().map(|it| it.receipts.len() as u64).sum::<u64>() == length;
        match &result {
            Err(GatewayError::Timeout(_)) if self.get_received_size() > received_size => {
                self.page_length.fetch_min(length.div_ceil(4), Ordering::Relaxed);
            }
            Ok(page) if is_full(page) && start_time.elapsed() < timeout / 8 => {
                self.page_length.fetch_max(MAX_PAGE_LENGTH.min(2 * length), Ordering::Relaxed);
            }
            _ => {}
        }
        result
    }

    /// Fails if the gateway answers within `timeout` that it serves another chain than `expected_chain_id`.
    pub(crate) async fn check_chain(&self, expected_chain_id: ChainId, timeout: Duration) -> Result<(), GatewayError> {
        let status = limit_response_time(timeout, self.fetch_status()).await;
        check_chain_id(status.ok().map(|status| status.chain_id), expected_chain_id)
    }

    /// Opens a WebSocket to a gateway of `chain_id`. Returns `None` if the answer shows that a proxy does not pass the
    /// upgrade on.
    pub(crate) async fn open_websocket(
        &self,
        path_and_query: &str,
        chain_id: ChainId,
        limits: SocketLimits,
        scope: RetentionScope,
    ) -> Result<Option<WebSocket>, GatewayError> {
        self.throttle.check_request()?;
        let start_time = Instant::now();
        // The TCP handshake takes a round trip, and the upgrade request one more delay.
        self.link.simulate_trips(3).await;
        let key = generate_key();
        let request = (self.build_scoped_request(path_and_query, scope))
            .header(header::CONNECTION, "Upgrade")
            .header(header::UPGRADE, "websocket")
            .header(header::SEC_WEBSOCKET_VERSION, "13")
            .header(header::SEC_WEBSOCKET_KEY, &key)
            .header(MULTIPROOF_PREFERENCE.0, MULTIPROOF_PREFERENCE.1)
            .header(PENDING_RECEIPTS_PREFERENCE.0, PENDING_RECEIPTS_PREFERENCE.1);
        let response = self.follow_redirects(request).await?;
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return match self.read_body(response, MAX_RESPONSE_BODY_SIZE).await {
                Ok(_) | Err(GatewayError::HttpStatus(..=501)) => Ok(None),
                Err(GatewayError::Refused(error)) if error.code == ErrorCode::MalformedRequest => Ok(None),
                Err(error) => Err(error),
            };
        }
        check_handshake(&response, &key)?;
        check_chain_id(parse_header(&response, CHAIN_ID_HEADER), chain_id)?;
        record_min_time(&self.min_handshake_time_us, start_time.elapsed());
        let config = (WebSocketConfig::default().read_buffer_size(limits.buffer_size).write_buffer_size(0))
            .max_write_buffer_size(limits.buffer_size)
            .max_message_size(Some(limits.max_message_size))
            .max_frame_size(Some(limits.max_message_size));
        let stream = self.link.wrap_stream(response.upgrade().await?);
        Ok(Some(WebSocketStream::from_raw_socket(stream, Role::Client, Some(config)).await))
    }

    /// As [`Gateway::open_websocket`], for a client that cannot poll instead.
    pub(crate) async fn require_websocket(
        &self,
        path_and_query: &str,
        chain_id: ChainId,
        limits: SocketLimits,
    ) -> Result<WebSocket, GatewayError> {
        let websocket = self.open_websocket(path_and_query, chain_id, limits, RetentionScope::AllGateways).await?;
        websocket.ok_or_else(|| GatewayError::Transport("the upgrade to a WebSocket was not accepted".into()))
    }

    /// Sends one request for an edge's clients. A refusal has no effect on later requests, which are those of others.
    #[doc(hidden)]
    pub async fn relay_request(
        &self,
        method: Method,
        path_and_query: &str,
        headers: HeaderMap,
        body: Bytes,
        max_response_size: usize,
    ) -> Result<(HeaderMap, Bytes), GatewayError> {
        self.link.simulate_trips(1).await;
        let mut response =
            self.follow_redirects(self.build_request(method, path_and_query).headers(headers).body(body)).await?;
        let body = read_response(&mut response, max_response_size, &self.received_size).await;
        self.link.simulate_trips(1).await;
        Ok((std::mem::take(response.headers_mut()), body?))
    }

    fn build_request(&self, method: Method, path_and_query: &str) -> RequestBuilder {
        let url = format!("{}{path_and_query}", self.base_url.as_str().trim_end_matches('/'));
        self.link.get_client().request(method, url)
    }

    fn build_scoped_request(&self, path_and_query: &str, scope: RetentionScope) -> RequestBuilder {
        let request = self.build_request(Method::GET, path_and_query);
        match scope {
            RetentionScope::AllGateways => request,
            RetentionScope::ReachableGateways => request.header(REACHABLE_PREFERENCE.0, REACHABLE_PREFERENCE.1),
        }
    }

    async fn send_request(&self, request: RequestBuilder, max_response_size: usize) -> Result<Bytes, GatewayError> {
        self.throttle.check_request()?;
        let start_time = Instant::now();
        self.link.simulate_trips(1).await;
        let result = self.read_body(self.follow_redirects(request).await?, max_response_size).await;
        self.link.simulate_trips(1).await;
        result.inspect(|_| record_min_time(&self.min_response_time_us, start_time.elapsed()))
    }

    /// Sends `request`, and repeats it at each redirection. The HTTP client would drop a submission at status 301 or 302, by
    /// turning it into a `GET` request.
    async fn follow_redirects(&self, request: RequestBuilder) -> Result<Response, GatewayError> {
        let mut request = request.build()?;
        for _ in 0..=MAX_REDIRECT_COUNT {
            let response = self.link.send_request(&request, self.get_round_trip().unwrap_or_default()).await?;
            let location = response.headers().get(header::LOCATION).filter(|_| response.status().is_redirection());
            let Some(url) = location.and_then(|value| request.url().join(value.to_str().ok()?).ok()) else {
                if response.status().is_success() || response.status() == StatusCode::SWITCHING_PROTOCOLS {
                    *self.failure_domain.lock() = parse_header(&response, FAILURE_DOMAIN_HEADER);
                }
                return Ok(response);
            };
            if url.origin() != request.url().origin() {
                request.headers_mut().remove(header::AUTHORIZATION);
            }
            *request.url_mut() = url;
        }
        Err(GatewayError::Transport("too many redirects".into()))
    }

    async fn read_body(&self, mut response: Response, max_size: usize) -> Result<Bytes, GatewayError> {
        let status = response.status();
        self.clock.record_date(response.headers());
        if let Some(delay_ms) = parse_header(&response, DELIVERY_DELAY_HEADER) {
            self.delivery_delay_ms.store(delay_ms, Ordering::Relaxed);
        }
        if let Some(delay_ms) = parse_header(&response, RETRY_DELAY_HEADER) {
            self.retry_delay_ms.store(delay_ms, Ordering::Relaxed);
        }
        let error = match read_response(&mut response, max_size, &self.received_size).await {
            Err(error @ (GatewayError::Refused(_) | GatewayError::HttpStatus(_))) => error,
            result => return result,
        };
        self.throttle.record_refusal(status, response.headers(), &error);
        // Another backend of a load balancer can have another answer.
        use ErrorCode::{NotCaughtUp, NotFound, Pruned};
        if matches!(error, GatewayError::Refused(ApiError { code: NotCaughtUp | NotFound | Pruned, .. })) {
            self.close_connections();
        }
        Err(error)
    }
}

/// Returns the body of `response`, or the refusal that it holds. It adds each chunk to `received_size`.
async fn read_response(
    response: &mut Response,
    max_size: usize,
    received_size: &AtomicU64,
) -> Result<Bytes, GatewayError> {
    let status = response.status();
    // Copying each chunk at once lets the connection reuse its read buffer, which bounds a terminal's memory.
    let mut body = Vec::with_capacity(response.content_length().map_or(0, |size| max_size.min(size as usize)));
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_size {
            return Err(GatewayError::Transport("length limit exceeded".into()));
        }
        body.extend_from_slice(&chunk);
        received_size.fetch_add(chunk.len() as u64, Ordering::Relaxed);
    }
    if status.is_success() {
        return Ok(body.into());
    }
    Err(match serde_json::from_slice(&body) {
        Ok(error) => GatewayError::Refused(error),
        Err(_) if status == StatusCode::TOO_MANY_REQUESTS => {
            GatewayError::Refused(ApiError::new(ErrorCode::RateLimited, format!("HTTP status {status}")))
        }
        Err(_) => GatewayError::HttpStatus(status.as_u16()),
    })
}

fn parse_header<T: std::str::FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

fn check_chain_id(claimed_chain_id: Option<ChainId>, expected_chain_id: ChainId) -> Result<(), GatewayError> {
    match claimed_chain_id {
        Some(chain_id) if chain_id != expected_chain_id => {
            Err(GatewayError::ForeignChain { chain_id, expected_chain_id })
        }
        _ => Ok(()),
    }
}

/// Returns the body of a request that submits the transactions with the canonical `encodings`.
pub(crate) fn encode_submission<'a>(encodings: impl ExactSizeIterator<Item = &'a [u8]>) -> Bytes {
    let mut body = encode(&(encodings.len() as u32));
    encodings.for_each(|encoding| body.extend_from_slice(encoding));
    body.into()
}

fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, GatewayError> {
    serde_json::from_slice(bytes).map_err(|error| GatewayError::Malformed(error.to_string()))
}

/// Applies the checks that RFC 6455, section 4.1, requires of the answer to a handshake with `key`.
fn check_handshake(response: &Response, key: &str) -> Result<(), GatewayError> {
    let headers = response.headers();
    let has_token = |name: HeaderName, token: &str| {
        let values = headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
        values.flat_map(|value| value.split(',')).any(|value| value.trim().eq_ignore_ascii_case(token))
    };
    let is_valid = has_token(header::UPGRADE, "websocket")
        && has_token(header::CONNECTION, "upgrade")
        && headers.get(header::SEC_WEBSOCKET_ACCEPT).is_some_and(|value| *value == derive_accept_key(key.as_bytes()))
        && !headers.contains_key(header::SEC_WEBSOCKET_EXTENSIONS)
        && !headers.contains_key(header::SEC_WEBSOCKET_PROTOCOL);
    if is_valid { Ok(()) } else { Err(GatewayError::Malformed("invalid WebSocket handshake".into())) }
}

/// Awaits `request` for at most `timeout`.
///
/// # Errors
/// Returns the error of `request`, or [`GatewayError::Timeout`].
pub async fn limit_response_time<T, E: From<GatewayError>>(
    timeout: Duration,
    request: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    tokio::time::timeout(timeout, request).await.unwrap_or_else(|_| Err(GatewayError::Timeout(timeout).into()))
}
