//! The opening handshake of a WebSocket.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper_util::rt::TokioIo;
use tilbury_api::ErrorCode;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use crate::buffer_pool::BufferPool;
use crate::failure::Failure;
use crate::tls::ClientStream;
use crate::websocket::{ReadLimits, Socket};

/// Number of random bytes in a `Sec-WebSocket-Key`.
const KEY_SIZE: usize = 16;

/// Answers the handshake in `request`, and then runs `serve_socket` as a task.
pub(super) fn upgrade_connection<F: Future<Output = ()> + Send + 'static>(
    mut request: Request,
    limits: ReadLimits,
    write_buffers: Arc<BufferPool>,
    serve_socket: impl FnOnce(Socket) -> F + Send + 'static,
) -> Response {
    let key = request.headers().get(header::SEC_WEBSOCKET_KEY).and_then(|key| BASE64_STANDARD.decode(key).ok());
    let response = match create_response_with_body(&request, Body::empty) {
        Ok(response) if key.is_some_and(|key| key.len() == KEY_SIZE) => response,
        Ok(_) => return refuse_handshake(format!("Sec-WebSocket-Key is not {KEY_SIZE} bytes in Base64")),
        Err(error) => return refuse_handshake(error.to_string()),
    };
    let upgrade = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        let Ok(Ok(parts)) = upgrade.await.map(|upgraded| upgraded.downcast::<TokioIo<ClientStream>>()) else { return };
        // The copy releases the HTTP read buffer.
        let (stream, read_bytes) = (parts.io.into_inner(), parts.read_buf.to_vec());
        drop(parts.read_buf);
        // A task of its own has only the size of the serving future.
        tokio::spawn(serve_socket(Socket::new(stream, read_bytes, limits, write_buffers).await));
    });
    response
}

/// RFC 6455, section 4.4, requires the supported version in the answer to a request for another.
fn refuse_handshake(message: String) -> Response {
    let version = [(header::SEC_WEBSOCKET_VERSION, HeaderValue::from_static("13"))];
    (version, Failure::new(ErrorCode::MalformedRequest, message)).into_response()
}
