//! P4 as `docs/promises.md` defines it. There is no I/O, and times are microseconds on any one clock.
//!
//! [`Monitor`] applies the limits to the states of the nodes. [`check_run`] derives those from the faults and traces
//! of real processes. `test-vectors/p4.json` has the cases that every checker of such runs must judge alike. The
//! simulator also has Byzantine seats and arbitrary networks, for which [`StallModel`] gives the bound.

#![forbid(unsafe_code)]

mod limits;
mod monitor;
mod quorum;
mod run;

pub use limits::*;
pub use monitor::{Condition, Monitor, NodeState, Rule, Verdict, Violation};
pub use quorum::Members;
pub use run::{Event, Run, check_run};
