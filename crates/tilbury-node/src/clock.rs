//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns the Unix time in microseconds.
pub(crate) fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |duration| duration.as_micros() as u64)
}

/// Returns the Unix time in milliseconds.
pub fn get_time_ms() -> u64 {
    get_time_us() / 1000
}
