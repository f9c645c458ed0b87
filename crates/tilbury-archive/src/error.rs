//! The error type of all operations.

use std::path::PathBuf;

use tilbury_types::Height;

pub(crate) type Result<T> = std::result::Result<T, ArchiveError>;

/// An operation on the archive failed. No variant means that a receipt is absent.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The location or its credentials are unusable.
    #[error("invalid archive location: {0}")]
    Location(String),
    /// A read failed, or an object that the catalog implies is missing.
    #[error("cannot read archive object {path}: {cause}")]
    Read {
        /// The object's name.
        path: String,
        /// The store's error.
        cause: object_store::Error,
    },
    /// Another request failed.
    #[error("archive request failed: {0}")]
    Store(object_store::Error),
    /// An object fails its check.
    #[error("archive object {path} is damaged or of another fork: {reason}")]
    Corrupt {
        /// The object's name.
        path: String,
        /// The failed check.
        reason: String,
    },
    /// The caller has no header against which an object can be checked.
    #[error("header {0} is unavailable")]
    MissingHeader(Height),
    /// The uploader's receipts do not match its own header.
    #[error("the local receipts of block {0} do not match its header")]
    InvalidReceipts(Height),
    /// The location has led to another store since its identity was read.
    #[error("the archive was unmounted or replaced during an operation")]
    Replaced,
    /// The directory of a local archive does not exist.
    #[error("archive directory {} does not exist", .0.display())]
    MissingDirectory(PathBuf),
}

impl ArchiveError {
    pub(crate) fn new_corrupt(path: &str, reason: impl ToString) -> Self {
        Self::Corrupt { path: path.into(), reason: reason.to_string() }
    }
}

// The store's message already includes its causes, so it is no `source`.
impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        Self::Store(error)
    }
}
