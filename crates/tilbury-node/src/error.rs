//! The errors that stop a node or prevent its start.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tilbury_replica::LedgerJobError;
use tilbury_storage::StorageError;
use tilbury_types::{BlockId, Hash};

/// A node cannot start or continue. A failed node signs nothing.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A file that the operator supplies is unreadable or invalid.
    #[error("{}: {reason}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A key file is unusable.
    #[error(transparent)]
    KeyFile(#[from] tilbury_keys::KeyFileError),
    /// The configuration has a `[testing]` section on a production network.
    #[error("the [testing] section requires a genesis with is_test_network = true")]
    TestingOnProductionNetwork,
    /// The vote key is not the one that is registered for this node's network key.
    #[error("vote key {configured} differs from {registered}, which the chain records for this node's network key")]
    WrongVoteKey {
        /// The key in `vote_key_file`.
        configured: Box<tilbury_types::BlsPublicKey>,
        /// The key of the candidate whose endpoint has this node's network key.
        registered: Box<tilbury_types::BlsPublicKey>,
    },
    /// The node has a validator's network key, and no vote key.
    #[error("vote_key_file is not set, but the chain records vote key {0} for this node's network key")]
    MissingVoteKey(Box<tilbury_types::BlsPublicKey>),
    /// A signer command cannot proceed. The signer file is unchanged.
    #[error("{0}")]
    SignerRecovery(String),
    /// A listener cannot be opened.
    #[error("cannot listen on {address}: {reason}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The failure.
        reason: String,
    },
    /// A disk operation failed.
    #[error("storage failure, so the node has stopped signing: {0}")]
    Storage(StorageError),
    /// A file is locked, exists already, or has another format version, chain or vote key. Nothing was changed.
    #[error(transparent)]
    StorageRefusal(StorageError),
    /// The data directory lacks something that it must contain.
    #[error("data directory is inconsistent: {0}")]
    InconsistentData(String),
    /// The stored chain contradicts a trusted block.
    #[error(
        "the trusted block is {} at height {}, but the data directory holds block {stored} there",
        trusted.hash,
        trusted.height
    )]
    UntrustedChain {
        /// The configured block.
        trusted: BlockId,
        /// The hash of the stored block at that height.
        stored: Hash,
    },
    /// The trusted block is above the current slot.
    #[error(
        "this chain cannot have reached height {0} of the trusted block, so the [sync] section belongs to another chain \
         or the clock is wrong"
    )]
    FutureTrustedBlock(tilbury_types::Height),
    /// The ledger cannot follow the chain.
    #[error(transparent)]
    Ledger(#[from] LedgerJobError),
    /// The operating system refused a thread or a runtime.
    #[error("cannot start a thread: {0}")]
    Thread(std::io::Error),
    /// Another part of the node has stopped, because of a shutdown or an earlier error.
    #[error("the node has stopped")]
    Stopped,
    /// A second ledger does not fit beside the node's own.
    #[error("a second ledger needs {needed_bytes} bytes of memory, and {available_bytes} are available")]
    InsufficientMemory {
        /// The free memory of the machine, or of the node's control group.
        available_bytes: u64,
        /// The estimated memory of the ledger.
        needed_bytes: u64,
    },
}

impl From<StorageError> for NodeError {
    fn from(error: StorageError) -> Self {
        use StorageError::{AlreadyExists, ForeignFile, Locked, Migration, UnsupportedVersion};
        match error {
            Locked(_) | AlreadyExists(_) | UnsupportedVersion { .. } | Migration { .. } | ForeignFile { .. } => {
                Self::StorageRefusal(error)
            }
            _ => Self::Storage(error),
        }
    }
}

impl NodeError {
    pub(crate) fn from_file(path: &Path, reason: impl Display) -> Self {
        Self::InvalidFile { path: path.into(), reason: reason.to_string() }
    }
}
