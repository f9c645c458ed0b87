//! The errors of consumers and their databases.

mod invoice;
mod position;
mod storage;

pub use invoice::InvoiceError;
pub use position::PositionError;
pub use storage::StorageError;
use tilbury_client::ClientError;

/// A consumer cannot continue.
#[derive(Debug, thiserror::Error)]
pub enum ConsumerError {
    /// The trusted state is expired or frozen, or every gateway has failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The database has failed, or its cursor contradicts the operator or the chain.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<tilbury_client::StorageError> for ConsumerError {
    fn from(error: tilbury_client::StorageError) -> Self {
        Self::Storage(error.into())
    }
}
