//! The gateway: it accepts transactions, stores and indexes receipts, and serves and pushes proofs.
//!
//! A gateway holds no key that anyone trusts. It runs beside a node that has no vote key, and has five parts:
//!
//! - The `push` threads consume the node's events. They prepare each subscriber's receipts and Merkle paths when a
//!   block is executed, so that finalization only costs the socket writes.
//! - The writer thread appends finalized blocks to the [`receipt_store`]. No push waits for it.
//! - The importer fetches the receipts of blocks that the node never executed from other gateways. The `archive`
//!   keeps old ones on object storage.
//! - One task per subscription replays the backlog from the store, then forwards what the push thread queues.
//! - The `http` handlers run on a runtime of their own, so that clients never delay the node's peer connections.
//!
//! An [`Edge`] runs the same `push` and `http` modules without a node. The `backend` trait is what differs.
//!
//! `docs/specification/api.md` describes the API.

#![forbid(unsafe_code)]

mod access;
mod archive;
mod backend;
mod background_runtime;
mod buffer_pool;
mod chain_node;
mod chain_tips;
mod checkpoint_store;
mod config;
mod damaged_files;
mod edge;
mod error;
mod failure;
mod fair_queue;
mod gateway;
mod http;
mod limits;
mod metered_stream;
mod node_backend;
mod node_events;
mod position_store;
mod prover;
mod push;
mod read_queue;
mod read_queues;
mod receipt_block;
mod receipts;
mod recent_blocks;
mod running_time;
mod searched_heights;
mod service;
mod signature_screen;
mod telemetry;
mod terminal_list;
mod tls;
mod watched_files;
mod websocket;

pub use access::{AccessConfig, RestrictedAccess};
pub use archive::ArchiveStoreConfig;
pub use chain_node::{ChainNode, NodeProgress};
pub use config::{GatewayConfig, ServerConfigError};
pub use edge::{Edge, EdgeConfig, EdgeError};
pub use error::GatewayError;
pub use gateway::Gateway;
pub use receipts::store as receipt_store;
pub use tilbury_archive::ReceiptSelector;
pub use tls::TlsConfig;
