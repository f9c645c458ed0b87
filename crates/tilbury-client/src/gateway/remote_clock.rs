//! A gateway's claim of the present time.

use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use reqwest::header::{DATE, HeaderMap};
use tilbury_api::TIME_HEADER;

use crate::clock::{get_monotonic_time_ms, get_unix_time_ms};

/// A `Date` header has whole seconds, can be cached for one more, and has travelled to the client.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 3000;

/// The Unix time in a response, and the monotonic time of its arrival.
#[derive(Clone, Copy)]
struct Sample {
    unix_ms: u64,
    monotonic_ms: u64,
    /// Whether it is from a `Date` header, which a proxy replaces with its own time.
    is_from_date: bool,
}

/// The latest [`TIME_HEADER`], or the latest `Date` header of a gateway that has sent none, as those of release 0.4.0.
#[derive(Default)]
pub(super) struct RemoteClock(Mutex<Option<Sample>>);

impl RemoteClock {
    pub(super) fn record_date(&self, headers: &HeaderMap) {
        let get_text = |name: &str| headers.get(name)?.to_str().ok();
        let time_ms = get_text(TIME_HEADER).and_then(|text| Some(u64::from(text.parse::<u32>().ok()?) * 1000));
        let date = get_text(DATE.as_str()).and_then(|text| httpdate::parse_http_date(text).ok());
        let date_ms = date.and_then(|date| Some(date.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64));
        let mut sample = self.0.lock();
        if let Some(unix_ms) = time_ms.or(date_ms.filter(|_| sample.is_none_or(|sample| sample.is_from_date))) {
            *sample = Some(Sample { unix_ms, monotonic_ms: get_monotonic_time_ms(), is_from_date: time_ms.is_none() });
        }
    }

    pub(super) fn estimate_time_ms(&self) -> Option<u64> {
        self.0.lock().map(|sample| sample.unix_ms + get_monotonic_time_ms().saturating_sub(sample.monotonic_ms))
    }

    /// A step of the local clock since the response ends the match.
    pub(super) fn matches_local_clock(&self) -> bool {
        self.estimate_time_ms().is_some_and(|time_ms| time_ms.abs_diff(get_unix_time_ms()) <= MAX_CLOCK_DIFFERENCE_MS)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn date_of_a_proxy_does_not_replace_the_time_of_its_gateway() {
        let (clock, date) =
            (RemoteClock::default(), httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3600)));
        let proxy_headers = HeaderMap::from_iter([(DATE, date.parse().unwrap())]);
        let mut gateway_headers = proxy_headers.clone();
        gateway_headers.insert(TIME_HEADER, (get_unix_time_ms() / 1000).into());
        for (headers, is_ahead) in [(&proxy_headers, true), (&gateway_headers, false), (&proxy_headers, false)] {
            clock.record_date(headers);
            assert_eq!(clock.estimate_time_ms().unwrap() > get_unix_time_ms() + 1_800_000, is_ahead);
        }
    }
}
