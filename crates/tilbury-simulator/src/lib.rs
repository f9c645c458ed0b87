//! Runs the node's replica, the ledger and the light client in virtual time, under faults and Byzantine validators.
//!
//! A [`Scenario`] determines a run completely. `docs/contributing/simulation.md` lists the faults and the checked properties.
//!
//! ```
//! use tilbury_simulator::{Scenario, run_scenario};
//!
//! let report = run_scenario(&Scenario::generate(1), None).expect("no promise is violated");
//! assert!(report.handoff_count >= 2);
//! ```

#![forbid(unsafe_code)]

mod adversary;
mod checks;
mod cluster;
mod event_log;
mod fault_schedule;
mod format;
mod governor;
mod keyed_payers;
mod keys;
mod latency;
mod message;
mod old_chain;
mod operator;
mod report;
mod runner;
mod scenario;
mod simulation;
mod workload;

pub use checks::Violation;
pub use event_log::EventLog;
pub use report::*;
pub use runner::*;
pub use scenario::*;

/// The generator of every random choice. Its output is the same on every platform.
type Random = rand::rngs::Xoshiro256PlusPlus;
