//! The conversion of every failure into an [`ApiError`].

use std::fmt::Display;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tilbury_api::{ApiError, ErrorCode};
use tilbury_light::PlanError;
use tilbury_node::SubmitError;
use tilbury_storage::StorageError;
use tilbury_types::{DecodeError, ResultCode, Term};

/// An [`ApiError`] that can be an HTTP response.
#[derive(Clone, Debug)]
pub(crate) struct Failure(pub(crate) ApiError);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

impl Failure {
    pub(crate) fn new_genesis_handoff() -> Self {
        Self::new(ErrorCode::NotFound, "genesis defines the set of term 0")
    }

    pub(crate) fn new_pending_election(term: Term) -> Self {
        Self::new(ErrorCode::NotFinal, format!("election of term {term} is not final"))
    }

    pub(crate) fn new(code: ErrorCode, message: impl Display) -> Self {
        Self(ApiError::new(code, message))
    }

    /// Logs `cause`, which can name local paths, and returns a failure that does not.
    pub(crate) fn new_internal(cause: impl Display) -> Self {
        tracing::error!(%cause, "request failed");
        Self::new(ErrorCode::Internal, "the gateway cannot read its data; its log names the cause")
    }

    /// Counts the failure in the metrics, and returns the error to send.
    pub(crate) fn record_refusal(self) -> ApiError {
        metrics::counter!("tilbury_gateway_refusals_total", "code" => self.0.code.to_string()).increment(1);
        self.0
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status()).expect("every code has a valid status");
        // A load balancer chooses a gateway per connection, so the client's retry needs a new one.
        let closure = (self.0.code == ErrorCode::NotCaughtUp).then_some([(header::CONNECTION, "close")]);
        // After a `Basic` challenge, a browser would add the token to the WebSockets of any other page.
        let challenge = (self.0.code == ErrorCode::Unauthorized)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer realm=\"tilbury\"")]);
        (status, closure, challenge, Json(self.record_refusal())).into_response()
    }
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Unindexed(_) => Self::new(ErrorCode::NotCaughtUp, error),
            StorageError::Corrupt { ref path, .. } => {
                crate::damaged_files::record_damage(path);
                Self::new_internal(error)
            }
            _ => Self::new_internal(error),
        }
    }
}

impl From<PlanError<StorageError>> for Failure {
    fn from(error: PlanError<StorageError>) -> Self {
        match error {
            PlanError::ClientAhead { .. } => Self::new(ErrorCode::NotFinal, error),
            PlanError::MissingTerm(_) => Self::new(ErrorCode::NotCaughtUp, error),
            PlanError::CorruptSignature(_) => Self::new_internal(error),
            PlanError::Source(cause) => cause.into(),
        }
    }
}

impl From<SubmitError> for Failure {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Invalid(cause) => Self(cause.into()),
            SubmitError::Refused(ResultCode::KEY_USED) => Self::new(ErrorCode::KeyUsed, error),
            SubmitError::Refused(ResultCode::QUOTA_EXCEEDED) => Self::new(ErrorCode::QuotaExceeded, error),
            SubmitError::Refused(ResultCode::INVALID_DEADLINE) => Self::new(ErrorCode::InvalidDeadline, error),
            SubmitError::Refused(_) => Self::new(ErrorCode::InvalidTransaction, error),
            SubmitError::UnknownSender => Self::new(ErrorCode::NotFinal, error),
            SubmitError::InvalidEvidence(_) => Self::new(ErrorCode::InvalidEvidence, error),
            SubmitError::Overloaded | SubmitError::TooManyInvalidSignatures => Self::new(ErrorCode::Overloaded, error),
            SubmitError::NotCaughtUp => Self::new(ErrorCode::NotCaughtUp, error),
        }
    }
}

macro_rules! convert_to_malformed_request {
    ($($error:ty),*) => {$(
        impl From<$error> for Failure {
            fn from(error: $error) -> Self {
                Self::new(ErrorCode::MalformedRequest, error)
            }
        }
    )*};
}

convert_to_malformed_request!(DecodeError, PathRejection, QueryRejection, serde_json::Error);
