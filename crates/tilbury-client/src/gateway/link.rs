//! The connections to one gateway, and which of them a request uses.
//!
//! A NAT or a firewall can forget an idle connection without a reset, and a request on it then gets no answer.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{Client, Method, Request, Response, Url, header};
use tokio::time::{Instant, timeout};

use super::http::ByteStream;
use crate::GatewayError;
use crate::timeouts::{IDLE_CONNECTION_TIMEOUT, MIN_DOUBTFUL_IDLE_TIME, REUSE_ALLOWANCE};

/// How connections to a gateway are made.
#[derive(Clone)]
pub(super) struct LinkConfig {
    pub(super) tls: rustls::ClientConfig,
    /// Whether the environment's proxy variables apply.
    pub(super) uses_proxy: bool,
    #[cfg(feature = "simulated-delay")]
    pub(super) delay: Duration,
}

/// Connections that are reused while they are idle. They close when the last clone is dropped.
#[derive(Clone)]
struct ConnectionPool {
    client: Client,
    #[cfg(feature = "simulated-network")]
    memory_connections: std::sync::Arc<super::memory::MemoryConnections>,
}

impl ConnectionPool {
    fn new(config: &LinkConfig, url: &Url) -> Self {
        let builder = super::http_client::create_builder(url, config.tls.clone(), config.uses_proxy);
        // Heartbeats and timeouts detect a dead peer, and keepalive probes would triple an idle terminal's traffic.
        let builder = builder.tcp_keepalive(None).pool_idle_timeout(IDLE_CONNECTION_TIMEOUT);
        Self {
            client: builder.build().expect("a client with a preconfigured rustls backend loads no resources"),
            #[cfg(feature = "simulated-network")]
            memory_connections: Default::default(),
        }
    }

    async fn send_request(&self, request: &Request) -> Result<Response, GatewayError> {
        let request = request.try_clone().expect("no body is a stream");
        #[cfg(feature = "simulated-network")]
        if let Some(address) = super::memory::find_memory_address(request.url()) {
            return self.memory_connections.send_request(address, request).await;
        }
        Ok(self.client.execute(request).await?)
    }
}

pub(super) struct Link {
    url: Url,
    config: LinkConfig,
    pool: Mutex<ConnectionPool>,
    /// When a connection of `pool` last answered.
    answer_time: Mutex<Option<Instant>>,
}

impl Link {
    pub(super) fn new(url: Url, config: LinkConfig) -> Self {
        let pool = Mutex::new(ConnectionPool::new(&config, &url));
        Self { url, config, pool, answer_time: Mutex::default() }
    }

    /// Returns a client that builds requests for [`Self::send_request`].
    pub(super) fn get_client(&self) -> Client {
        self.pool.lock().client.clone()
    }

    /// Makes later requests use new connections.
    pub(super) fn close_connections(&self) {
        *self.pool.lock() = ConnectionPool::new(&self.config, &self.url);
        *self.answer_time.lock() = None;
    }

    /// Sends `request` to a gateway whose shortest `round_trip` is given, and returns the head of the response.
    pub(super) async fn send_request(&self, request: &Request, round_trip: Duration) -> Result<Response, GatewayError> {
        if request.headers().contains_key(header::UPGRADE) {
            // A WebSocket often replaces one that a lost flow has silenced. With new connections only, the times of the
            // handshakes also show which gateway is nearer.
            return ConnectionPool::new(&self.config, &self.url).send_request(request).await;
        }
        let idle_time = self.answer_time.lock().map(|time| time.elapsed());
        let is_doubtful =
            idle_time.is_some_and(|time| (MIN_DOUBTFUL_IDLE_TIME..IDLE_CONNECTION_TIMEOUT).contains(&time));
        let mut response = pin!(self.send_pooled_request(request));
        // The submitter repeats its own requests, and others that change something must be sent once.
        if !is_doubtful || request.method() != Method::GET {
            return response.await;
        }
        if let Ok(result) = timeout(round_trip + REUSE_ALLOWANCE, &mut response).await {
            return result;
        }
        self.close_connections();
        // The first request continues, because the gateway or the link can merely be slow.
        tokio::select! {
            result = &mut response => result,
            Ok(response) = Box::pin(self.send_pooled_request(request)) => Ok(response),
        }
    }

    async fn send_pooled_request(&self, request: &Request) -> Result<Response, GatewayError> {
        let pool = self.pool.lock().clone();
        pool.send_request(request).await.inspect(|_| *self.answer_time.lock() = Some(Instant::now()))
    }

    /// Waits for `trip_count` simulated one-way delays.
    #[cfg_attr(not(feature = "simulated-delay"), expect(unused_variables, reason = "a real link adds no delay"))]
    pub(super) async fn simulate_trips(&self, trip_count: u32) {
        #[cfg(feature = "simulated-delay")]
        if !self.config.delay.is_zero() {
            tokio::time::sleep(self.config.delay * trip_count).await;
        }
    }

    pub(super) fn wrap_stream(&self, stream: impl ByteStream + 'static) -> Box<dyn ByteStream> {
        #[cfg(feature = "simulated-delay")]
        if !self.config.delay.is_zero() {
            return Box::new(super::delay::DelayedStream::new(stream, self.config.delay));
        }
        Box::new(stream)
    }
}
