//! The clocks.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tilbury_types::Time;

/// Returns the Unix time in microseconds.
pub(crate) fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_micros() as u64)
}

/// Returns the Unix time in milliseconds.
pub fn get_time_ms() -> u64 {
    get_time_us() / 1000
}

/// Reads the clocks of the state machines.
pub(crate) fn read_time() -> Time {
    let uptime = clock_gettime(ClockId::Boottime);
    Time { monotonic_us: uptime.tv_sec as u64 * 1_000_000 + uptime.tv_nsec as u64 / 1000, slot_clock_ms: get_time_ms() }
}
