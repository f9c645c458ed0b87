//! HTTP and WebSocket access to gateways. Nothing that this module returns is verified.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::CertificateDer;
use serde::de::DeserializeOwned;
use tilbury_api::{BINARY_MEDIA_TYPE, MAX_RESPONSE_BODY_SIZE, MAX_SERVER_MESSAGE_SIZE, Status, paths};
use tilbury_light::{LightClient, MAX_PAGE_SIZE};
use tilbury_types::{decode, encode};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tower_service::Service;

use crate::GatewayError;

/// Size of a WebSocket's read buffer. It holds a typical payment proof, and is small because a process can have
/// thousands of subscriptions.
const READ_BUFFER_SIZE: usize = 4096;

/// Maximum size of an HTTP connection's buffer. It keeps catch-up within the memory of a terminal.
const MAX_HTTP_BUFFER_SIZE: usize = 16 << 10;

pub(crate) type WebSocket = WebSocketStream<TokioIo<MaybeHttpsStream<TokioIo<TcpStream>>>>;

/// The location of a gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayConfig {
    /// The `http` or `https` URL to which API paths are appended.
    pub url: String,
    /// A simulated one-way delay that is added to every message, for benchmarks. Zero in production.
    pub injected_delay: Duration,
}

impl<T: Into<String>> From<T> for GatewayConfig {
    fn from(url: T) -> Self {
        Self { url: url.into(), injected_delay: Duration::ZERO }
    }
}

/// A list of gateways is unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GatewayConfigError {
    /// The list is empty.
    #[error("at least one gateway URL is required")]
    NoGateways,
    /// A URL is malformed, or has another scheme, a query or credentials.
    #[error("gateway URL {0:?} must have the form http://HOST:PORT or https://HOST:PORT, with an optional path")]
    InvalidUrl(String),
}

/// An ordered, non-empty list of gateways. Clones share their HTTP connections, so a process needs one pool for each
/// distinct list, however many subscriptions use it.
#[derive(Clone)]
pub struct GatewayPool(Arc<[Arc<Gateway>]>);

impl GatewayPool {
    /// Creates the pool without connecting. `https` gateways are authenticated with the system's root certificates, or
    /// with those in the file that `SSL_CERT_FILE` names.
    ///
    /// # Errors
    /// Returns [`GatewayConfigError`] if `gateways` is empty or has an invalid URL.
    pub fn new(gateways: impl IntoIterator<Item: Into<GatewayConfig>>) -> Result<Self, GatewayConfigError> {
        let configs: Vec<GatewayConfig> = gateways.into_iter().map(Into::into).collect();
        let uses_tls = configs.iter().any(|config| config.url.starts_with("https:"));
        let root_certificates = if uses_tls { rustls_native_certs::load_native_certs().certs } else { Vec::new() };
        Self::with_root_certificates(configs, root_certificates)
    }

    /// Creates a pool that authenticates `https` gateways with `root_certificates` only.
    ///
    /// # Errors
    /// As [`GatewayPool::new`].
    pub fn with_root_certificates(
        gateways: impl IntoIterator<Item: Into<GatewayConfig>>,
        root_certificates: Vec<CertificateDer<'static>>,
    ) -> Result<Self, GatewayConfigError> {
        let connector = build_connector(root_certificates);
        let http_client = HttpClient::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .http1_max_buf_size(MAX_HTTP_BUFFER_SIZE)
            .build(connector.clone());
        let create_gateway = |GatewayConfig { url, injected_delay }| {
            let (http_client, connector) = (http_client.clone(), connector.clone());
            Ok(Arc::new(Gateway {
                last_probe: Default::default(),
                base_url: parse_base_url(url)?,
                injected_delay,
                http_client,
                connector,
            }))
        };
        let gateways: Arc<[_]> = gateways.into_iter().map(Into::into).map(create_gateway).collect::<Result<_, _>>()?;
        if gateways.is_empty() { Err(GatewayConfigError::NoGateways) } else { Ok(Self(gateways)) }
    }

    /// Returns the gateways in their configured order.
    pub fn get_gateways(&self) -> &[Arc<Gateway>] {
        &self.0
    }

    /// Returns the gateway at `index`, modulo the number of gateways.
    pub fn get_gateway(&self, index: usize) -> &Arc<Gateway> {
        &self.0[index % self.0.len()]
    }
}

fn parse_base_url(url: String) -> Result<String, GatewayConfigError> {
    let is_valid = url.parse::<Uri>().is_ok_and(|uri| uri.host().is_some_and(|host| !host.is_empty()))
        && (url.starts_with("http://") || url.starts_with("https://"))
        && !url.contains(['?', '#', '@']);
    if is_valid { Ok(url.trim_end_matches('/').to_owned()) } else { Err(GatewayConfigError::InvalidUrl(url)) }
}

fn build_connector(root_certificates: Vec<CertificateDer<'static>>) -> HttpsConnector<HttpConnector> {
    let mut root_store = rustls::RootCertStore::empty();
    root_store.add_parsable_certificates(root_certificates);
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls_config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the ring provider supports the default protocol versions")
        .with_root_certificates(root_store)
        .with_no_client_auth();
    let mut tcp_connector = HttpConnector::new();
    tcp_connector.enforce_http(false);
    tcp_connector.set_nodelay(true);
    HttpsConnectorBuilder::new()
        .with_tls_config(tls_config)
        .https_or_http()
        .enable_http1()
        .wrap_connector(tcp_connector)
}

/// One untrusted gateway. Its methods have no timeout and no retry; see [`limit_response_time`].
pub struct Gateway {
    base_url: String,
    pub(crate) injected_delay: Duration,
    http_client: HttpClient<HttpsConnector<HttpConnector>, Full<Bytes>>,
    connector: HttpsConnector<HttpConnector>,
    /// The time and the result of the last [`Gateway::is_caught_up`].
    last_probe: tokio::sync::Mutex<Option<(tokio::time::Instant, bool)>>,
}

impl fmt::Display for Gateway {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.base_url)
    }
}

impl Gateway {
    /// Returns whether the gateway claims to be caught up. All users of this value share one request per second.
    pub async fn is_caught_up(&self) -> bool {
        const PROBE_INTERVAL: Duration = Duration::from_secs(1);
        let mut last_probe = self.last_probe.lock().await;
        if let Some((_, is_caught_up)) = last_probe.filter(|(time, _)| time.elapsed() < PROBE_INTERVAL) {
            return is_caught_up;
        }
        let status = limit_response_time(PROBE_INTERVAL, self.fetch_status()).await;
        last_probe.insert((tokio::time::Instant::now(), status.is_ok_and(|status| status.is_caught_up))).1
    }

    /// Returns the gateway's claims about its own state.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn fetch_status(&self) -> Result<Status, GatewayError> {
        self.fetch_json(paths::STATUS).await
    }

    /// Submits the transactions with the canonical `encodings` once, and returns those that the gateway refused.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn submit_transactions(
        &self,
        encodings: impl ExactSizeIterator<Item = &[u8]>,
    ) -> Result<Vec<tilbury_api::Refusal>, GatewayError> {
        let mut body = encode(&(encodings.len() as u32));
        encodings.for_each(|encoding| body.extend_from_slice(encoding));
        self.post_binary(paths::TRANSACTIONS, body).await
    }

    /// Sends a `GET` request for `path_and_query`, and decodes the JSON response.
    ///
    /// # Errors
    /// As [`Gateway::fetch_bytes`].
    pub async fn fetch_json<T: DeserializeOwned>(&self, path_and_query: &str) -> Result<T, GatewayError> {
        serde_json::from_slice(&self.fetch_bytes(path_and_query).await?)
            .map_err(|error| GatewayError::Malformed(error.to_string()))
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
        Ok(decode(&self.send_request(Method::POST, path, body.into(), MAX_RESPONSE_BODY_SIZE).await?)?)
    }

    /// Sends a `GET` request for `path_and_query`, and returns the response body.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the connection fails, or the response is an error, oversized or malformed.
    pub async fn fetch_bytes(&self, path_and_query: &str) -> Result<Bytes, GatewayError> {
        self.send_request(Method::GET, path_and_query, Bytes::new(), MAX_RESPONSE_BODY_SIZE).await
    }

    /// Returns the encoding of the next catch-up page for `light_client`.
    pub(crate) async fn fetch_page(&self, light_client: &LightClient) -> Result<Bytes, GatewayError> {
        let (term, height) = (light_client.get_known_term(), light_client.get_finalized_height());
        let path_and_query = format!("{}?term={term}&height={height}", paths::CATCH_UP);
        self.send_request(Method::GET, &path_and_query, Bytes::new(), MAX_PAGE_SIZE).await
    }

    async fn send_request(
        &self,
        method: Method,
        path_and_query: &str,
        body: Bytes,
        max_response_size: usize,
    ) -> Result<Bytes, GatewayError> {
        let request = (Request::builder().method(method).uri(format!("{}{path_and_query}", self.base_url)))
            .header(CONTENT_TYPE, BINARY_MEDIA_TYPE)
            .body(Full::new(body))
            .map_err(|error| GatewayError::from_transport(&error))?;
        self.inject_delay(1).await;
        let response = self.http_client.request(request).await.map_err(|error| GatewayError::from_transport(&error))?;
        let status = response.status();
        let body = Limited::new(response.into_body(), max_response_size).collect().await;
        let body = body.map_err(|error| GatewayError::from_transport(&*error))?.to_bytes();
        self.inject_delay(1).await;
        if status.is_success() { Ok(body) } else { Err(GatewayError::from_response(status.as_u16(), &body)) }
    }

    pub(crate) async fn open_websocket(&self, path_and_query: &str) -> Result<WebSocket, GatewayError> {
        // The TCP handshake takes a round trip, and the upgrade request one more delay.
        self.inject_delay(3).await;
        let uri = self.base_url.parse().expect("the pool validated base_url");
        let stream = self.connector.clone().call(uri).await.map_err(|error| GatewayError::from_transport(&*error))?;
        let url = format!("{}{path_and_query}", self.base_url.replacen("http", "ws", 1));
        let config = (WebSocketConfig::default().read_buffer_size(READ_BUFFER_SIZE).write_buffer_size(0))
            .max_write_buffer_size(READ_BUFFER_SIZE)
            .max_message_size(Some(MAX_SERVER_MESSAGE_SIZE))
            .max_frame_size(Some(MAX_SERVER_MESSAGE_SIZE));
        Ok(tokio_tungstenite::client_async_with_config(url, TokioIo::new(stream), Some(config)).await?.0)
    }

    async fn inject_delay(&self, multiplier: u32) {
        if !self.injected_delay.is_zero() {
            tokio::time::sleep(self.injected_delay * multiplier).await;
        }
    }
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
