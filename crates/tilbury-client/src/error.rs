//! Errors of gateways, of local storage, and of the client as a whole.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode};
use tilbury_light::{CheckpointFileError, Recovery, StateError, VerifyError};
use tilbury_types::{Address, BlockId, ChainId, DecodeError, Height, TransactionId};
use tokio_tungstenite::tungstenite;

/// Maximum number of characters of a gateway's message that an error repeats.
const MAX_QUOTED_MESSAGE_LENGTH: usize = 300;

/// A list of gateways is unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GatewayConfigError {
    /// The list is empty.
    #[error("at least one gateway URL is required")]
    NoGateways,
    /// A URL is malformed, or has another scheme or a query. The error omits it, because it can hold a password.
    #[error(
        "gateway URL number {position} must have the form http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], with special \
         characters percent-encoded"
    )]
    InvalidUrl {
        /// The URL's position in the list, from 1.
        position: usize,
    },
    /// The root certificates for `https` are unreadable.
    #[error("cannot load the root certificates of the system or of SSL_CERT_FILE: {0}")]
    RootCertificates(String),
}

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
    /// A proxy, or a server that is not a gateway, answered with this HTTP status.
    #[error("HTTP status {}", describe_status(*.0))]
    HttpStatus(u16),
    /// The gateway's checkpoint file cannot start or recover the client.
    #[error("{0}")]
    InvalidCheckpoint(CheckpointFileError),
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
    /// The gateway has another block than the one that the caller trusts.
    #[error("the block at height {} has hash {}, expected {}", block.height, block.hash, expected_block.hash)]
    ForeignBlock {
        /// The gateway's block.
        block: BlockId,
        /// The trusted block.
        expected_block: BlockId,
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
    /// The gateway may retain a receipt that others have pruned.
    #[error(
        "it may retain receipt {sequence}, which other gateways have pruned ({cause}). If it is gone for good, remove it \
         from the list of gateways"
    )]
    Awaited {
        /// The receipt's sequence number.
        sequence: u64,
        /// The gateway's latest failure.
        cause: String,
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

impl ClientError {
    /// For [`Self::NoCheckpoint`], returns the error of a gateway that has not answered, and so can have a usable file.
    pub fn find_temporary_checkpoint_error(&self) -> Option<&GatewayError> {
        let Self::NoCheckpoint { failures, .. } = self else { return None };
        failures
            .iter()
            .map(|(_, error)| error)
            .find(|error| !error.is_missing_item() && **error != GatewayError::HttpStatus(404))
    }

    /// Returns whether no gateway has served the request, and one has answered that the client's access token does not
    /// permit it.
    pub fn is_forbidden(&self) -> bool {
        matches!(self, Self::Unavailable(failures) if failures.iter().any(|it| it.1.is_forbidden()))
    }
}

impl GatewayError {
    /// Describes `error` by its root cause.
    pub(crate) fn from_transport(error: &dyn std::error::Error) -> Self {
        let root_cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Self::Transport(root_cause.to_string())
    }

    /// Returns whether the gateway lacks the requested item, and may well be available for other requests.
    pub(crate) fn is_missing_item(&self) -> bool {
        use ErrorCode::{NotFinal, NotFound, Pruned};
        matches!(self, Self::Refused(ApiError { code: NotFinal | NotFound | Pruned, .. }) | Self::InvalidCheckpoint(_))
    }

    /// Returns whether the client's access token does not permit the request. It may well permit others.
    pub(crate) fn is_forbidden(&self) -> bool {
        matches!(self, Self::Refused(ApiError { code: ErrorCode::Forbidden, .. }))
    }

    /// Returns whether the gateway claims that it no longer retains the requested item.
    pub(crate) fn is_pruned(&self) -> bool {
        matches!(self, Self::Refused(ApiError { code: ErrorCode::Pruned, .. }))
    }
}

fn describe_status(code: u16) -> String {
    reqwest::StatusCode::from_u16(code).map_or_else(|_| code.to_string(), |status| status.to_string())
}

impl From<reqwest::Error> for GatewayError {
    fn from(error: reqwest::Error) -> Self {
        Self::from_transport(&error.without_url())
    }
}

impl From<DecodeError> for GatewayError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error.0)
    }
}

impl From<tungstenite::Error> for GatewayError {
    fn from(error: tungstenite::Error) -> Self {
        Self::from_transport(&error)
    }
}

/// A file or a [`crate::StateStore`] cannot be used.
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
    /// The stored light-client state is invalid.
    #[error(transparent)]
    State(#[from] StateError),
    /// Another implementation of [`crate::StateStore`] failed with its own error.
    #[error(transparent)]
    Store(Box<dyn std::error::Error + Send + Sync>),
}

impl StorageError {
    /// Returns a function that adds `path` to an error of the system.
    pub fn from_io(path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        |cause| Self::Io { path: path.into(), cause }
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
    /// The trusted state is expired or frozen, and no gateway serves a checkpoint file that recovers it.
    #[error(
        "the trusted state is expired or frozen, and no gateway serves a current checkpoint file of the operator \
         {operator_key}, who publishes one with `tilbury light create-checkpoint --publish`: {}",
        describe_failures(failures)
    )]
    NoCheckpoint {
        /// The key that must sign the file.
        operator_key: Address,
        /// Each gateway's URL and last error.
        failures: Vec<(String, GatewayError)>,
    },
    /// The client accepts no checkpoint file.
    #[error(transparent)]
    Checkpoint(CheckpointFileError),
    /// Every gateway failed until the timeout. It holds each gateway's URL and last error.
    #[error("every gateway failed: {}", describe_failures(.0))]
    Unavailable(Vec<(String, GatewayError)>),
    /// Local storage failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The failure of one attempt with one gateway.
pub enum Failure {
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
