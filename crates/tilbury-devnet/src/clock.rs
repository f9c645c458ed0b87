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

/// Sleeps until the Unix time `time_us`, and returns at once if it has passed.
pub(crate) async fn sleep_until(time_us: u64) {
    // Tokio rounds a zero duration up to its next millisecond, so a late loop could never catch up.
    if let Some(remaining_us) = time_us.checked_sub(get_time_us()) {
        tokio::time::sleep(Duration::from_micros(remaining_us)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn sleep_until_a_past_time_needs_no_timer() {
        assert_eq!(sleep_until(get_time_us() - 1).now_or_never(), Some(()));
        assert_eq!(sleep_until(get_time_us() + 60_000_000).now_or_never(), None);
    }
}
