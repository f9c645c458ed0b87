//! The local clocks. A model-based test replaces them for its own thread.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

#[cfg(any(target_os = "linux", target_os = "android"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

#[cfg(feature = "simulated-clock")]
thread_local! {
    /// The Unix time and the monotonic time, in milliseconds.
    pub static SIMULATED_TIMES_MS: std::cell::Cell<Option<(u64, u64)>> = const { std::cell::Cell::new(None) };
}

/// Returns the Unix time of the local clock, or zero if the clock is set before 1970.
pub fn get_unix_time_ms() -> u64 {
    #[cfg(feature = "simulated-clock")]
    if let Some((unix_time_ms, _)) = SIMULATED_TIMES_MS.get() {
        return unix_time_ms;
    }
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns the time since an arbitrary origin, including time in suspend. Setting the local clock does not change it.
pub fn get_monotonic_time_ms() -> u64 {
    #[cfg(feature = "simulated-clock")]
    if let Some((_, monotonic_time_ms)) = SIMULATED_TIMES_MS.get() {
        return monotonic_time_ms;
    }
    let time = clock_gettime(MONOTONIC_CLOCK);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}
