//! Binary responses, their caching, and the memory of those that a client has not read yet.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use borsh::BorshSerialize;
use tilbury_api::BINARY_MEDIA_TYPE;
use utoipa::ToSchema;

use crate::buffer_pool::BufferPool;
use crate::failure::{Failure, Result};

/// Size of the parts in which a body is copied to a connection's write buffer. A smaller body needs no pool.
const RESPONSE_CHUNK_SIZE: usize = 16 << 10;
/// The caching of every answer that sets no other.
pub(super) const NO_STORE: HeaderValue = HeaderValue::from_static("no-store");
/// The caching of an answer that never changes on one chain. An address can serve another chain later, so it expires.
pub(super) const CACHEABLE: [(header::HeaderName, HeaderValue); 1] =
    [(header::CACHE_CONTROL, HeaderValue::from_static("max-age=3600"))];

/// Bytes in the Borsh encoding.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct BinaryBody(#[expect(dead_code, reason = "the type exists only as a schema")] Vec<u8>);

/// A response in the Borsh encoding.
pub(super) struct Binary(pub(super) Vec<u8>);

impl Binary {
    pub(super) fn encode(value: &impl BorshSerialize) -> Self {
        Self(tilbury_types::encode(value))
    }
}

impl IntoResponse for Binary {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], self.0).into_response()
    }
}

/// Keeps a proxy from serving `response` to other clients. nginx does that although the request has `Authorization`.
pub(super) fn forbid_shared_caching(response: &mut Response) {
    let [(name, cacheable)] = CACHEABLE;
    if let Some(value) = response.headers_mut().get_mut(name).filter(|value| **value == cacheable) {
        *value = HeaderValue::from_static("private, max-age=3600");
    }
}

/// Moves a large body of `response` into `pool` until the client has read it.
pub(super) async fn buffer_response(response: Response, pool: &Arc<BufferPool>) -> Result<Response> {
    if axum::body::HttpBody::size_hint(response.body()).lower() <= RESPONSE_CHUNK_SIZE as u64 {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let bytes: Bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(Failure::new_internal)?;
    let size = bytes.len();
    let mut bytes = Vec::from(bytes);
    bytes.shrink_to_fit();
    let buffer = pool.insert_buffer(bytes)?;
    parts.headers.insert(header::CONTENT_LENGTH, size.into());
    // The error after an eviction closes the connection.
    let copy_chunk = move |offset| buffer.copy_chunk(offset, RESPONSE_CHUNK_SIZE).map_err(Failure::record_refusal);
    let chunks = futures_util::stream::iter((0..size).step_by(RESPONSE_CHUNK_SIZE).map(copy_chunk));
    Ok(Response::from_parts(parts, Body::from_stream(chunks)))
}
