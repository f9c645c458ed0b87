//! What the responses with XML share.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tilbury_client::get_unix_time_ms;
use tilbury_iso20022::{MessageHeader, UnrepresentableAmount};
use tilbury_service::ServiceError;

/// The body of a response.
pub(crate) struct Xml(pub(crate) Vec<u8>);

impl IntoResponse for Xml {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, "application/xml")], self.0).into_response()
    }
}

/// Returns the header of the message with the ID `id_bytes`, which is created at the Unix time `time_ms`.
pub(crate) fn build_header(id_bytes: [u8; 16], time_ms: u64) -> MessageHeader {
    MessageHeader { id: hex::encode(id_bytes).parse().expect("the ID has 32 characters"), time_ms }
}

/// Returns the header of a new message.
pub(crate) fn generate_header() -> MessageHeader {
    build_header(rand::random(), get_unix_time_ms())
}

pub(crate) fn describe_unrepresentable(error: UnrepresentableAmount) -> ServiceError {
    ServiceError::new(StatusCode::UNPROCESSABLE_ENTITY, "unrepresentable", error)
}

/// Runs `work` on another thread. A large message takes tens of milliseconds, for which no payment should wait.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
