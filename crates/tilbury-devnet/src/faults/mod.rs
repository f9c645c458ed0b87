//! The execution of fault schedules.

mod cpu_limiter;
mod event;
mod injector;
mod network_state;

pub(crate) use self::event::{FAULT_LOG_SUFFIX, FaultEvent};
pub(crate) use self::injector::FaultInjector;
