//! Errors of gateways, of local storage, and of the client as a whole.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode};
use tilbury_light::{CheckpointFileError, Recovery, StateError, VerifyError};
use tilbury_types::{Address, BlockId, ChainId, DecodeError, Height, TransactionId};
use tokio_tungstenite::tungstenite;

use crate::invoice_error::InvoiceError;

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
    /// A consumer cannot store its position outside the directory of its database.
    #[error(
        "cannot write the second position marker in {}: {cause}. Without it, a restored database would repeat payments. \
         Make that directory writable, or set XDG_STATE_HOME to a persistent directory that is never restored with the \
         database, such as a second volume",
        directory.display()
    )]
    MarkerDirectory {
        /// The directory of the second marker.
        directory: PathBuf,
        /// The system's error.
        cause: std::io::Error,
    },
    /// SQLite failed.
    #[error("database error: {0}")]
    Database(String),
    /// A transaction of another process did not end in time.
    #[error("database error: database is locked")]
    Busy,
    /// The file is not an SQLite database.
    #[error("{} is not a database", .0.display())]
    NotDatabase(PathBuf),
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
    /// An operation on an invoice is refused.
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    /// Records of the requested period are pruned, or were stored without their time.
    #[error(
        "the period must start at Unix time {listed_since_ms} ms or later: earlier payments are pruned, or version 0.1.0 \
         stored them without their time"
    )]
    UnlistedPeriod {
        /// The time from which the records are complete.
        listed_since_ms: u64,
    },
    /// A sum of payments exceeds the largest amount.
    #[error("a total exceeds the largest amount; select a shorter period")]
    TotalOverflow,
    /// A consumer cannot tell which payment is its next.
    #[error(transparent)]
    Position(#[from] PositionError),
}

impl StorageError {
    /// Returns a function that adds `path` to an error of the system.
    pub fn from_io(path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        |cause| Self::Io { path: path.into(), cause }
    }
}

/// A consumer would repeat or skip payments if it continued.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PositionError {
    /// The database is new or a copy, so another database can have processed the payments that precede it.
    #[error(
        "this database is new or a copy, and the lane has older payments that another database may have processed. If \
         the path is right, pass --first-sequence with the first payment that no database has processed: \
         {next_sequence} if this one has all that were. An original of version 0.1.0 looks like a copy, and one of \
         0.2.0 can; start it once with that number"
    )]
    Unconfirmed {
        /// The first payment that the database has not processed.
        next_sequence: u64,
    },
    /// An earlier database at the same path has processed more payments.
    #[error(
        "this database was lost or restored from an older copy: {} shows payments or ended invoices that it lacks, up \
         to payment #{}. Restore the latest copy, or pass --first-sequence {}{}",
        marker_path.display(),
        processed_next_sequence - 1,
        describe_first_sequence(*processed_next_sequence, *keeps_gaps),
        describe_marked_gaps(*missing_count, *keeps_gaps)
    )]
    Outdated {
        /// The file that records the progress.
        marker_path: PathBuf,
        /// The next sequence number of the earlier database.
        processed_next_sequence: u64,
        /// Number of payments in the gaps of the earlier database.
        missing_count: u64,
        /// Whether the marker holds the lane's latest progress, so that a start at `processed_next_sequence` is right, and keeps
        /// those gaps open. Otherwise another database can have processed more.
        keeps_gaps: bool,
    },
    /// The payment before `first_sequence` did not exist when the process started.
    #[error(
        "--first-sequence is too high: payment #{} was made after this process started, and would be skipped",
        first_sequence - 1
    )]
    LaterPayment {
        /// The requested first sequence number.
        first_sequence: u64,
    },
    /// `first_sequence` contradicts the database.
    #[error("--first-sequence is {first_sequence}, but this database continues at payment #{next_sequence}")]
    FirstSequenceConflict {
        /// The requested first sequence number.
        first_sequence: u64,
        /// The database's next sequence number.
        next_sequence: u64,
    },
    /// The lane has fewer payments than the consumer counts as processed.
    #[error(
        "the lane has {proven_count} payments, but the next one to process is #{next_sequence}, so payments would be \
         skipped: --first-sequence is too high, or the database followed another fork (see \"Frozen bridge\" in the \
         runbook)"
    )]
    CounterAhead {
        /// The lane's proven counter.
        proven_count: u64,
        /// The consumer's next sequence number.
        next_sequence: u64,
    },
    /// A gateway has a position that another copy of this database has signed.
    #[error(
        "this database was rolled back or cloned: a gateway proves that another copy of it has run, and may have processed \
         the payments up to #{}. Stop that copy if it still exists. {}",
        next_sequence - 1,
        match announced_sequence < next_sequence {
            true => format!(
                "It can have stopped before payment #{announced_sequence}. If your records show that it has processed all of \
                 them, pass --first-sequence {next_sequence}. Otherwise pass --first-sequence {announced_sequence}, which parks \
                 the remaining ones for review"
            ),
            false => format!("Then pass --first-sequence {next_sequence} to continue after them"),
        }
    )]
    Superseded {
        /// The other copy was about to process the payments from this one on, and can have stopped before it did.
        announced_sequence: u64,
        /// The first payment that the other copy had not processed.
        next_sequence: u64,
    },
    /// The database is new or newly converted, and a gateway claims to know another consumer of its lane.
    #[error(
        "this database is new or newly converted, and a gateway knows another consumer of lane {0}. Both would act on each payment, so pass an \
         unused --lane. If the other one has stopped for good, pass --first-sequence with the first payment that it has not \
         processed, which is 1 if no consumer has processed any"
    )]
    OtherConsumer(tilbury_types::Lane),
    /// An authenticated claim shows that another consumer has taken over the lane since this one did.
    #[error(
        "the gateways report that another database or sink has taken over this lane, and both would act on each payment. If that \
         one has stopped for good, pass --first-sequence with the first payment that neither has processed: {next_sequence} if \
         it has processed no later one"
    )]
    Replaced {
        /// The first payment that this consumer has not processed.
        next_sequence: u64,
    },
    /// A process on this machine holds the lock of the lane.
    #[error("another consumer of this lane is running on this machine, and holds {}; stop it first", .0.display())]
    LaneInUse(PathBuf),
    /// A sink has taken over the lane.
    #[error(
        "a sink has taken over this lane: {} shows payouts up to payment #{}. To leave the sink, stop all its bridges, delete \
         that file, and start a new database with --first-sequence",
        marker_path.display(),
        next_sequence - 1
    )]
    TakenOver {
        /// The sink's marker.
        marker_path: PathBuf,
        /// The sink's cursor when this machine last read it.
        next_sequence: u64,
    },
    /// No gap starts at this sequence number.
    #[error("no gap starts at payment #{0}")]
    UnknownGap(u64),
}

fn describe_first_sequence(marked_sequence: u64, is_latest: bool) -> String {
    if is_latest {
        return format!("{marked_sequence} to continue after them");
    }
    format!(
        "with the first payment that no database has processed. That marker can be outdated too, as in a backup, so take \
         the number from your own records; it is at least {marked_sequence}"
    )
}

fn describe_marked_gaps(missing_count: u64, keeps_gaps: bool) -> String {
    match (missing_count, keeps_gaps) {
        (0, _) => String::new(),
        (_, true) => format!(". {missing_count} of them were in gaps, which then stay open"),
        (_, false) => format!(
            ". {missing_count} of them were in gaps, which are then given up, because another database may have filled \
             them: settle those by other means"
        ),
    }
}

#[cfg(feature = "database")]
impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DatabaseBusy) => Self::Busy,
            _ => Self::Database(error.to_string()),
        }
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
