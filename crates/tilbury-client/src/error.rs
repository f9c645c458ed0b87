//! Errors of gateways, of local storage, and of the client as a whole.

use std::path::PathBuf;
use std::time::Duration;

use tilbury_api::ApiError;
use tilbury_light::{Recovery, StateError, VerifyError};
use tilbury_types::{ChainId, DecodeError, Height, TransactionId};
use tokio_tungstenite::tungstenite;

/// Maximum number of characters of a gateway's message that an error repeats.
const MAX_QUOTED_MESSAGE_LENGTH: usize = 300;

/// One gateway failed. Another gateway, or a later attempt, can succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GatewayError {
    /// The connection failed.
    #[error("connection failed: {0}")]
    Transport(String),
    /// The gateway did not answer in time.
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    /// The gateway refused the request.
    #[error("request refused: {}", describe_refusal(.0))]
    Refused(ApiError),
    /// The gateway's answer is not of the expected type.
    #[error("malformed answer: {0}")]
    Malformed(String),
    /// The gateway serves another chain.
    #[error("the gateway serves chain {chain_id}, expected {expected_chain_id}")]
    ForeignChain {
        /// The chain that the gateway claims.
        chain_id: ChainId,
        /// The client's chain.
        expected_chain_id: ChainId,
    },
    /// The light client refused the gateway's proof.
    #[error("invalid proof: {0}")]
    InvalidProof(VerifyError),
    /// The gateway proved a receipt that the client did not ask for.
    #[error("the receipt of transaction {0} was not requested")]
    ForeignReceipt(TransactionId),
    /// The gateway proved a block that the client did not ask for.
    #[error("the proof is for height {height}, expected {expected_height}")]
    ForeignHeight {
        /// The proven height.
        height: Height,
        /// The requested height.
        expected_height: Height,
    },
    /// The gateway repeated or skipped a receipt.
    #[error("received sequence number {sequence}, expected {expected_sequence}")]
    OutOfSequence {
        /// The receipt's sequence number.
        sequence: u64,
        /// The next sequence number of the stream.
        expected_sequence: u64,
    },
    /// The account's counter shows receipts that the gateway did not send.
    #[error("the gateway withheld sequence numbers {next_sequence} to {proven_sequence}")]
    Withheld {
        /// The proven counter.
        proven_sequence: u64,
        /// The first sequence number that was not received.
        next_sequence: u64,
    },
    /// The gateway's finalized header is old.
    #[error(
        "no newer final block for {age_ms} ms, above the limit of {max_age_ms} ms: the gateway is behind, the chain \
         has stalled, or the local clock is ahead"
    )]
    Stale {
        /// Time for which the gateway has shown no progress.
        age_ms: u64,
        /// The limit.
        max_age_ms: u64,
    },
}

/// Describes `error` with a bounded length and without control characters, because a gateway chose its message.
pub(crate) fn describe_refusal(error: &ApiError) -> String {
    let printable_characters = error.message.chars().filter(|character| !character.is_control());
    format!("{}: {}", error.code, printable_characters.take(MAX_QUOTED_MESSAGE_LENGTH).collect::<String>())
}

impl GatewayError {
    /// Describes `error` by its root cause.
    pub(crate) fn from_transport(error: &dyn std::error::Error) -> Self {
        let root_cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Self::Transport(root_cause.to_string())
    }

    pub(crate) fn from_response(status_code: u16, body: &[u8]) -> Self {
        serde_json::from_slice(body)
            .map_or_else(|_| Self::Malformed(format!("HTTP status {status_code}")), Self::Refused)
    }
}

impl From<DecodeError> for GatewayError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error.0)
    }
}

impl From<tungstenite::Error> for GatewayError {
    fn from(error: tungstenite::Error) -> Self {
        match error {
            tungstenite::Error::Http(response) => {
                Self::from_response(response.status().as_u16(), response.body().as_deref().unwrap_or_default())
            }
            error => Self::from_transport(&error),
        }
    }
}

/// A state file or a database cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A file operation failed.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// The system's error.
        cause: std::io::Error,
    },
    /// SQLite failed.
    #[error("database error: {0}")]
    Database(String),
    /// Another process holds the file's lock.
    #[error("{} is in use by another process", .0.display())]
    Locked(PathBuf),
    /// The file belongs to another application, chain, account or format version.
    #[error("stored {name} is {stored}, expected {expected}")]
    Mismatch {
        /// The field that differs.
        name: &'static str,
        /// Its value in the file.
        stored: String,
        /// The value that the caller needs.
        expected: String,
    },
    /// The stored light-client state is invalid.
    #[error(transparent)]
    State(#[from] StateError),
    /// A stored value is not a canonical encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The stored values contradict each other.
    #[error("the database is inconsistent: {0}")]
    Corrupt(&'static str),
    /// An invoice's reference is already in use.
    #[error("invoice \"{0}\" already exists with another asset or amount")]
    InvoiceConflict(String),
}

impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Database(error.to_string())
    }
}

/// Joins the URL and error of each gateway in `failures` into one line.
pub fn describe_failures(failures: &[(String, GatewayError)]) -> String {
    failures.iter().map(|(url, error)| format!("{url}: {error}")).collect::<Vec<_>>().join("; ")
}

/// The client cannot continue.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The trusted state is expired or frozen. Only a checkpoint file recovers it.
    #[error(transparent)]
    Unusable(VerifyError),
    /// Every gateway failed until the timeout. It holds each gateway's URL and last error.
    #[error("every gateway failed: {}", describe_failures(.0))]
    Unavailable(Vec<(String, GatewayError)>),
    /// Local storage failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The failure of one attempt with one gateway.
pub(crate) enum Failure {
    Gateway(GatewayError),
    Client(ClientError),
}

impl From<GatewayError> for Failure {
    fn from(error: GatewayError) -> Self {
        Self::Gateway(error)
    }
}

impl From<VerifyError> for Failure {
    fn from(error: VerifyError) -> Self {
        match error.get_recovery() {
            Recovery::ImportCheckpoint => Self::Client(ClientError::Unusable(error)),
            _ => Self::Gateway(GatewayError::InvalidProof(error)),
        }
    }
}
