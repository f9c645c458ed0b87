//! Extractors of a request's parts, which refuse with an `ApiError`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use futures_util::TryStreamExt;
use serde::de::DeserializeOwned;
use tilbury_api::{ErrorCode, MAX_REQUEST_BODY_SIZE, REACHABLE_PREFERENCE, RetentionScope};

use super::connection::IdleTracker;
use crate::buffer_pool::Reservation;
use crate::failure::{Failure, Result};
use crate::limits::Limits;
use crate::service::ApiService;

/// Maximum time for which a client may send nothing of a request body.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A path parameter. Unlike axum's extractor, it is refused with an `ApiError`.
pub(crate) struct Path<T>(pub(crate) T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, service: &S) -> Result<Self> {
        Ok(Self(axum::extract::Path::from_request_parts(parts, service).await?.0))
    }
}

/// The query parameters. Unlike axum's extractor, they are refused with an `ApiError`.
pub(crate) struct Query<T>(pub(crate) T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Ok(Self(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

/// Returns whether a header `name` of `headers` lists `preference`.
pub(super) fn has_preference(headers: &HeaderMap, (name, preference): (&str, &str)) -> bool {
    let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| item.trim().eq_ignore_ascii_case(preference))
}

pub(crate) fn parse_retention_scope(headers: &HeaderMap) -> RetentionScope {
    match has_preference(headers, REACHABLE_PREFERENCE) {
        true => RetentionScope::ReachableGateways,
        false => RetentionScope::AllGateways,
    }
}

/// A complete request body that counts against the limit of `request_buffers`.
pub(crate) struct BufferedBody {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

impl BufferedBody {
    pub(crate) async fn read_request(request: Request, limits: &Limits) -> Result<Self> {
        // The client decides how long an upload takes, so a new connection can replace this one meanwhile.
        let tracker = request.extensions().get::<Arc<IdleTracker>>().cloned().expect("the listener adds the tracker");
        tracker.set_idle(true);
        read_body(request, limits).await.inspect(|_| tracker.set_idle(false))
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Frees the body, and counts its decoded form as a read. A read can wait, and must not hold the memory of submissions.
    pub(crate) fn into_read_reservation(self, limits: &Limits) -> Result<Reservation> {
        limits.read_buffers.reserve_bytes(self.bytes.len())
    }
}

impl FromRequest<Arc<ApiService>> for BufferedBody {
    type Rejection = Failure;

    async fn from_request(request: Request, service: &Arc<ApiService>) -> Result<Self> {
        Self::read_request(request, &service.limits).await
    }
}

/// Counts bytes as they arrive. Counting the declared size would let idle connections evict other bodies.
async fn read_body(request: Request, limits: &Limits) -> Result<BufferedBody> {
    let mut chunks = request.into_body().into_data_stream();
    let (mut buffer, mut size) = (limits.request_buffers.insert_buffer(Vec::new())?, 0);
    loop {
        let chunk = tokio::select! {
            biased;
            chunk = tokio::time::timeout(BODY_TIMEOUT, chunks.try_next()) => match chunk {
                Ok(chunk) => chunk.map_err(|error| Failure::new(ErrorCode::MalformedRequest, error))?,
                Err(_) => {
                    let message = format!("no part of the body arrived for {} s", BODY_TIMEOUT.as_secs());
                    return Err(Failure::new(ErrorCode::MalformedRequest, message));
                }
            },
            failure = buffer.wait_for_eviction() => return Err(failure),
        };
        let Some(chunk) = chunk else { break };
        size += chunk.len();
        if size > MAX_REQUEST_BODY_SIZE {
            return Err(Failure::new(
                ErrorCode::RequestTooLarge,
                format!("body exceeds {MAX_REQUEST_BODY_SIZE} bytes"),
            ));
        }
        buffer.append_chunk(&chunk)?;
    }
    let (bytes, reservation) = buffer.take_bytes()?;
    Ok(BufferedBody { bytes, _reservation: reservation })
}
