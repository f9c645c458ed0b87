//! P4 as `docs/promises.md` defines it. There is no I/O, and times are microseconds on any one clock.
//!
//! [`Monitor`] applies the limits to the states of the nodes. The simulator knows those states. [`check_run`] derives
//! them from the faults and traces of real processes. `test-vectors/p4.json` has the cases that every checker must
//! judge alike.

#![forbid(unsafe_code)]

mod limits;
mod monitor;
mod quorum;
mod run;

pub use limits::*;
pub use monitor::{Condition, Monitor, NodeState, Rule, Verdict, Violation};
pub use quorum::Members;
pub use run::{Event, Run, check_run};
