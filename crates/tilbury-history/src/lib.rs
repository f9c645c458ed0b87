//! Generates the data directory of a node that has followed a chain through many elections.
//!
//! The product's ledger executes every block, real staking transactions drive every election, and the node's own
//! writer stores the result. The directory is that of a node which has pruned all but its last block: every header,
//! set, handoff proof and checkpoint signature, and a snapshot.
//!
//! Consensus does not run. Only what the directory retains is signed: one attestation per epoch, every checkpoint
//! signature, and the last block.

#![forbid(unsafe_code)]

mod candidates;
mod generator;
mod population;
mod rotation;

pub use generator::{HistoryOptions, write_history};
pub use population::Churn;
