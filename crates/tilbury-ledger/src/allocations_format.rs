//! The format versions of the allocations file, and the reasons for refusing one.

use std::io;

pub(crate) const ALLOCATIONS_FORMAT_VERSION: u16 = 1;
pub(crate) const CARRIED_FORMAT_VERSION: u16 = 2;
pub(crate) const KEYED_FORMAT_VERSION: u16 = 3;

/// An allocations file cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AllocationsError {
    /// The file has another format version.
    #[error("allocations file has format version {0}, expected {ALLOCATIONS_FORMAT_VERSION} to {KEYED_FORMAT_VERSION}")]
    FormatVersion(u16),
    /// Reading failed, or the file is truncated.
    #[error("allocations file is truncated or unreadable: {0}")]
    Read(String),
    /// The file continues after its last allocation.
    #[error("allocations file has bytes after its last allocation")]
    TrailingBytes,
}

impl From<io::Error> for AllocationsError {
    fn from(error: io::Error) -> Self {
        Self::Read(error.to_string())
    }
}
