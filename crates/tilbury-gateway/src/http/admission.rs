//! Who a client is, and whether it may proceed. Every request and every WebSocket message passes through here.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Extension, MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::OwnedSemaphorePermit;

use super::response::buffer_response;
use crate::failure::Result;
use crate::service::{ApiService, SharedService};

/// The client of one connection, which counts against the connection limit while any clone exists.
#[derive(Clone)]
pub(crate) struct Client {
    address: IpAddr,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl Client {
    pub(super) fn new(address: IpAddr, permit: OwnedSemaphorePermit) -> Self {
        Self { address, _permit: Arc::new(permit) }
    }

    /// Counts one request or WebSocket message against the client's rate.
    pub(crate) fn admit_message(&self, service: &ApiService) -> Result<()> {
        service.limits.check_request_rate(self.address)
    }
}

/// Applies the client's rate limit, measures the request, and counts a large response against the shared limit.
pub(super) async fn admit_request(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    path: Option<MatchedPath>,
    request: Request,
    next: Next,
) -> Result<Response> {
    client.admit_message(&service)?;
    let start_time = Instant::now();
    let response = next.run(request).await;
    if let Some(path) = path {
        metrics::histogram!("tilbury_gateway_request_seconds", "path" => path.as_str().to_owned())
            .record(start_time.elapsed());
    }
    buffer_response(response, &service.limits.read_buffers).await
}
