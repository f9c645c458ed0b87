//! Wall-clock time, which all processes of a run share.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Returns `time` as Unix time in microseconds.
pub(crate) fn to_unix_time_us(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Returns the Unix time in microseconds.
pub(crate) fn get_time_us() -> u64 {
    to_unix_time_us(SystemTime::now())
}

/// Returns the Unix time in milliseconds.
pub(crate) fn get_time_ms() -> u64 {
    get_time_us() / 1000
}

/// Sleeps until the Unix time `time_us`.
pub(crate) async fn sleep_until(time_us: u64) {
    tokio::time::sleep(Duration::from_micros(time_us.saturating_sub(get_time_us()))).await;
}
