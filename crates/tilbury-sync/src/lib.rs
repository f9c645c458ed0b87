//! Catches a node up with peers that it does not trust, and serves them in turn.
//!
//! [`ChainSync`] performs no I/O and reads no clock. Disk access and verification are [`SyncJob`]s over a
//! [`SyncStore`] and a [`ProofVerifier`]; the caller executes and stores each [`Import`].
//!
//! A node that is a few blocks behind downloads ranges of blocks. Any other node first asks what its peers retain, and
//! then chooses between blocks and a snapshot, whose chunks come from all of its holders. Invariants:
//!
//! - Nothing is stored or imported before it is verified against the node's own chain and its trusted block.
//! - The time until a node has caught up does not depend on the chain's age. Older history follows in the background.
//! - A snapshot that most seats offer precedes any other, and no single peer can delay it by more than a hedge.
//! - No response makes a job fail. An invalid one costs its sender the rest of that sync.
//! - Timeouts measure silence, so a transfer that makes progress completes. A slow peer is overtaken, not timed out.
//! - [`Trust`] limits what a node follows from a state that is older than the trusting period.

#![forbid(unsafe_code)]

mod archiving;
mod chain_sync;
mod download;
mod interface;
mod jobs;
mod memory_store;
mod protocol;
mod query;
mod requests;
mod retention;
mod server;
mod store;
mod trust;
mod verifier;

pub use archiving::derive_term_records;
pub use chain_sync::ChainSync;
pub use download::PrefetchedBlocks;
pub use interface::{HeldBatches, Import, SyncConfig, SyncEffect, SyncInput};
pub use jobs::{SyncJob, SyncJobId, SyncJobResult};
pub use memory_store::MemoryStore;
pub use protocol::{BatchPage, Catalog, FRAGMENT_SIZE, Inventory, Request, SnapshotOffer, SyncMessage};
pub use retention::HistoryRetention;
pub use store::{StoreResult, SyncStore, VerifiedSnapshot};
pub use trust::{Trust, TrustTimes};
pub use verifier::{BlsVerifier, ProofVerifier, TrustedTerm};
