//! Why a consumer's database cannot be read or changed.

use std::path::{Path, PathBuf};

use tilbury_light::StateError;
use tilbury_types::DecodeError;

use super::invoice::InvoiceError;
use super::position::PositionError;

/// A consumer's database cannot be used.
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
    /// A consumer's database has the format of an earlier release, which can be read but not changed.
    #[error(
        "the database is from an earlier release, so it can only be read. Stop its terminal or bridge, and convert it with \
         `tilbury upgrade --state FILE`, which lists what changes for your programs"
    )]
    NeedsUpgrade,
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

impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DatabaseBusy) => Self::Busy,
            _ => Self::Database(error.to_string()),
        }
    }
}

/// The methods of [`tilbury_client::StateStore`] return the client's error. The opposite conversion restores the variant.
impl From<StorageError> for tilbury_client::StorageError {
    fn from(error: StorageError) -> Self {
        Self::Store(Box::new(error))
    }
}

impl From<tilbury_client::StorageError> for StorageError {
    fn from(error: tilbury_client::StorageError) -> Self {
        match error {
            tilbury_client::StorageError::Io { path, cause } => Self::Io { path, cause },
            tilbury_client::StorageError::State(error) => Self::State(error),
            tilbury_client::StorageError::Store(error) => {
                error.downcast().map_or_else(|error| Self::Database(error.to_string()), |error| *error)
            }
        }
    }
}
