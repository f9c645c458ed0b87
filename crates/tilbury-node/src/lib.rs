//! A node: consensus and the ledger, driven by real sockets, disks and clocks.
//!
//! | thread | job |
//! |---|---|
//! | driver | runs the consensus state machine and executes its effects |
//! | executor | owns the ledger |
//! | storage | owns the block log and the signer file, and reports finality after fsync |
//! | verifiers | verify the signatures of batches and operations ahead of their block |
//! | network | peer connections and batching |
//! | the caller's Tokio runtime | the jobs of sync, and the admin API |

#![forbid(unsafe_code)]

mod admin;
mod admin_api;
mod admin_listener;
mod block_size;
mod chain_monitor;
mod chain_store;
mod clock;
mod config;
mod context;
mod driver;
mod error;
mod executor;
mod handle;
mod key_check;
mod mempool;
mod metric_descriptions;
mod peer_queries;
mod peers;
mod prefault;
mod priority;
mod restore;
mod signer;
mod signer_recovery;
mod snapshots;
mod start;
mod storage_worker;
mod sync;
mod telemetry;
mod trace;

pub use admin_api::*;
pub use chain_store::{ChainStores, ChainWriter};
pub use clock::get_time_ms;
pub use config::*;
pub use error::NodeError;
pub use handle::{ChainEvent, NodeHandle, SubmitError};
pub use priority::lower_thread_priority;
pub use signer::{SignerExport, export_signer, get_signer_path, import_signer, init_signer};
pub use signer_recovery::{RecoveryReport, recover_signer};
pub use start::{GatewayRole, read_genesis_file, start_node};
pub use trace::{TraceEvent, TraceRecord};
