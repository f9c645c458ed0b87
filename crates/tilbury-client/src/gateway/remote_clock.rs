//! A gateway's claim of the present time.

use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use reqwest::header::{DATE, HeaderMap};

use crate::clock::{get_monotonic_time_ms, get_unix_time_ms};

/// A `Date` header has whole seconds, can be cached for one more, and has travelled to the client.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 3000;

/// The Unix time in the latest `Date` header, and the monotonic time of its arrival.
#[derive(Default)]
pub(super) struct RemoteClock(Mutex<Option<(u64, u64)>>);

impl RemoteClock {
    pub(super) fn record_date(&self, headers: &HeaderMap) {
        let date = headers.get(DATE).and_then(|value| httpdate::parse_http_date(value.to_str().ok()?).ok());
        if let Some(unix_time) = date.and_then(|date| date.duration_since(UNIX_EPOCH).ok()) {
            *self.0.lock() = Some((unix_time.as_millis() as u64, get_monotonic_time_ms()));
        }
    }

    pub(super) fn estimate_time_ms(&self) -> Option<u64> {
        self.0.lock().map(|(unix_ms, monotonic_ms)| unix_ms + get_monotonic_time_ms().saturating_sub(monotonic_ms))
    }

    /// A step of the local clock since the response ends the match.
    pub(super) fn matches_local_clock(&self) -> bool {
        self.estimate_time_ms().is_some_and(|time_ms| time_ms.abs_diff(get_unix_time_ms()) <= MAX_CLOCK_DIFFERENCE_MS)
    }
}
