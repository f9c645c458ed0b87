//! Block execution, staking, elections and the state commitment. `docs/ledger.md` specifies the rules.
//!
//! [`Ledger`] holds the finalized state and a tree of executed, unfinalized blocks. It performs no I/O except on the
//! streams that the caller passes. The caller verifies transaction signatures, operation signatures, the proposer and
//! the attestations; the ledger derives and checks every header field that depends on the chain.
//!
//! A large state needs a global allocator that reuses memory across threads, such as mimalloc. With glibc's per-thread
//! arenas, resident memory approaches twice the state's size.

#![forbid(unsafe_code)]

mod account;
mod account_cache;
mod allocations;
mod error;
mod execution;
mod finalized_state;
pub mod fixture;
mod genesis;
mod governance;
mod ledger;
mod parallel;
mod replay;
mod snapshot;
mod staking;
mod state;
mod tree;
mod validation;
mod view;

pub use allocations::{AllocationReader, AllocationsError, read_allocations, write_allocations};
pub use error::{LedgerError, MAX_OPERATION_KEY_COUNT, MAX_UNFINALIZED_BLOCK_COUNT};
pub use execution::ExecutedBlock;
pub use finalized_state::FinalizedState;
pub use governance::AccountControls;
pub use ledger::Ledger;
pub use snapshot::{Snapshot, SnapshotError};
pub use staking::OperationRejection;
pub use view::{CandidateView, StakingView, UnbondingView};
