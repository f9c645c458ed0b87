//! The clocks of the operating system.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tilbury_types::{ChainParameters, Height, Time};

/// The largest error of the local clock at which a height of this chain still counts as possible.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;

/// Returns the Unix time in microseconds.
pub(crate) fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_micros() as u64)
}

/// Returns the Unix time in milliseconds.
pub fn get_time_ms() -> u64 {
    get_time_us() / 1000
}

/// Returns the highest height that the chain can have now. No height exceeds its block's slot.
pub(crate) fn get_max_height(parameters: &ChainParameters) -> Height {
    Height(parameters.get_slot(get_time_ms() + MAX_CLOCK_ERROR_MS).0)
}

/// Returns the monotonic time in microseconds. Unlike [`std::time::Instant`], it includes suspended time.
pub(crate) fn get_monotonic_us() -> u64 {
    let uptime = clock_gettime(ClockId::Boottime);
    uptime.tv_sec as u64 * 1_000_000 + uptime.tv_nsec as u64 / 1000
}

/// Reads both clocks. Consensus uses [`tilbury_consensus::SlotClock`] instead, which ignores short steps of the wall clock.
pub(crate) fn read_time() -> Time {
    Time { monotonic_us: get_monotonic_us(), slot_clock_ms: get_time_ms() }
}

/// Returns the CPU time of the calling thread, which excludes its waits for a core.
pub(crate) fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
