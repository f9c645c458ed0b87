//! The light client: a verifier that trusts no node, and the planner of the steps by which it catches up.
//!
//! [`LightClient`] performs no I/O and reads no clock. Each `verify_*` method takes a proof and the local time, and
//! either returns a verified value or refuses with a [`VerifyError`]. A refusal leaves the client unchanged, except
//! for [`VerifyError::ConflictDetected`], which freezes it. [`VerifyError::get_recovery`] tells the caller what to do
//! next. Persist [`LightClient::to_bytes`] before acting on a verified value.
//!
//! The client assumes that less than a third of the stake of each validator set is Byzantine while that set is inside
//! the trusting period. Every change of its trusted state is signed by more than two thirds of a set that it holds.

#![no_std]
#![forbid(unsafe_code)]

extern crate alloc;

mod catch_up;
mod checkpoint_file;
mod client;
mod conflict;
mod delegation;
mod error;
mod planner;
mod rules;
mod settings;
mod shared_results;
mod state_encoding;
#[cfg(feature = "test-chain")]
pub mod test_chain;
mod trusted_state;
mod verified;

pub use catch_up::{CatchUpPage, CatchUpProgress, CatchUpStep, MAX_PAGE_SIZE};
pub use checkpoint_file::{CHECKPOINT_FILE_FORMAT_VERSION, CheckpointFile, CheckpointFileError};
pub use client::LightClient;
pub use conflict::{Conflict, VerifiedClaim};
pub use delegation::{DelegationChain, MAX_DELEGATION_COUNT};
pub use error::{Recovery, VerifyError};
pub use planner::{CatchUpPlanner, PlanError, SignedRoot, TermSource};
pub use rules::check_receipts;
pub use settings::{DEFAULT_MAX_CLOCK_DRIFT_MS, FinalityRule, Settings};
#[cfg(feature = "shared-results")]
pub use shared_results::ResultStore;
pub use state_encoding::{STATE_FORMAT_VERSION, StateError};
pub use trusted_state::FinalityClaim;
pub use verified::{Verified, VerifiedAccount, VerifiedGovernance, VerifiedHeader, VerifiedReceipts};
