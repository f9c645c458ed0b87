//! Fault schedules and their execution.

mod injector;
mod random;
mod schedule;

pub(crate) use self::injector::{FAULT_LOG_SUFFIX, FaultInjector};
pub(crate) use self::random::generate_faults;
pub use self::schedule::FaultAction;
pub(crate) use self::schedule::{Fault, FaultEvent, FaultTarget, read_fault_file};
