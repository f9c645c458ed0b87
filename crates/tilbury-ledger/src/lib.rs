//! Block execution, staking, elections and the state commitment. `docs/ledger.md` specifies the rules.

#![forbid(unsafe_code)]

mod allocations;
pub mod fixture;
mod view;

pub use allocations::{AllocationReader, AllocationsError, read_allocations, write_allocations};
pub use view::{CandidateView, StakingView, UnbondingView};
