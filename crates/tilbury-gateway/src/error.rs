//! The errors that stop a gateway or an edge. `failure` has those of a request.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tilbury_client::GatewayConfigError;
use tilbury_storage::StorageError;
use tilbury_types::Height;

/// A gateway cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// A file operation failed.
    #[error("gateway storage failed: {0}")]
    Storage(#[from] StorageError),
    /// The receipts are not of the configured chain.
    #[error("{} holds the receipts of another chain; move it away", .0.display())]
    ForeignReceipts(PathBuf),
    /// The receipts are not of the node's side of a fork.
    #[error("{} holds the receipts of another fork, whose block {} differs from this node's; move it away", .0.display(), .1)]
    ForkedReceipts(PathBuf, Height),
    /// The settings of the API server are unusable.
    #[error(transparent)]
    Server(#[from] crate::ServerConfigError),
    /// The listening socket cannot be opened.
    #[error("cannot listen on gateway.listen_address {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// A URL is unusable.
    #[error("invalid gateway.receipt_sources: {0}")]
    ReceiptSources(#[from] GatewayConfigError),
    /// The archive cannot be opened.
    #[error("invalid gateway.archive_store: {0}")]
    Archive(tilbury_archive::ArchiveError),
    /// The operating system refused a thread.
    #[error("cannot start a gateway thread: {0}")]
    Thread(io::Error),
    /// A thread ended without a result.
    #[error("the gateway's receipt writer has stopped")]
    Stopped,
}

impl From<tilbury_archive::ArchiveError> for GatewayError {
    fn from(error: tilbury_archive::ArchiveError) -> Self {
        Self::Archive(error)
    }
}
