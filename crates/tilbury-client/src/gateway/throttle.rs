//! The backoff that a gateway or its proxy has requested. It applies to all requests of a process to that gateway.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use reqwest::StatusCode;
use reqwest::header::{HeaderMap, RETRY_AFTER};
use tilbury_api::{ErrorCode, Refusal};
use tokio::time::Instant;

use crate::GatewayError;
use crate::timeouts::{MAX_THROTTLE_DELAY, QUOTA_WARNING_INTERVAL, THROTTLE_DELAY};

#[derive(Default)]
pub(super) struct Throttle {
    /// The end of the backoff, and the refusal that started it.
    backoff: Mutex<Option<(Instant, GatewayError)>>,
    quota_warning_time: Mutex<Option<Instant>>,
}

/// Returns the delay of `Retry-After`, which is a number of seconds or a date (RFC 9110, section 10.2.3).
fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let parse_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

impl Throttle {
    /// Repeats the refusal during a backoff. It does not wait, so that the caller can use another gateway.
    pub(super) fn check_request(&self) -> Result<(), GatewayError> {
        match &*self.backoff.lock() {
            Some((end_time, refusal)) if Instant::now() < *end_time => Err(refusal.clone()),
            _ => Ok(()),
        }
    }

    /// Logs an exceeded quota among the `refusals` of a submission. A payer retries those, and would report only an expiry.
    pub(super) fn report_quota(&self, refusals: &[Refusal]) {
        let Some(refusal) = refusals.iter().find(|it| it.error.code == ErrorCode::RateLimited) else { return };
        let mut warning_time = self.quota_warning_time.lock();
        if warning_time.is_none_or(|time| time.elapsed() >= QUOTA_WARNING_INTERVAL) {
            *warning_time = Some(Instant::now());
            tracing::warn!(cause = %GatewayError::Refused(refusal.error.clone()), "a transaction waits for the quota");
        }
    }

    /// Starts a backoff if the response with `status` and `headers` requests one.
    pub(super) fn record_refusal(&self, status: StatusCode, headers: &HeaderMap, refusal: &GatewayError) {
        let default_delay = (status == StatusCode::TOO_MANY_REQUESTS).then_some(THROTTLE_DELAY);
        if let Some(delay) = parse_retry_after(headers).or(default_delay) {
            let end_time = Instant::now() + delay.min(MAX_THROTTLE_DELAY) + THROTTLE_DELAY.mul_f64(rand::random());
            *self.backoff.lock() = Some((end_time, refusal.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backoff_follows_the_status_and_retry_after() {
        let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3600));
        for (status, retry_after, expected_ms) in [
            (429, None, 500..=1000),
            (429, Some("3"), 3000..=3500),
            (429, Some("invalid"), 500..=1000),
            (503, Some(date.as_str()), 60_000..=60_500),
            (503, None, 0..=0),
        ] {
            let (throttle, start_time) = (Throttle::default(), Instant::now());
            let headers = HeaderMap::from_iter(retry_after.map(|text| (RETRY_AFTER, text.parse().unwrap())));
            throttle.record_refusal(StatusCode::from_u16(status).unwrap(), &headers, &GatewayError::HttpStatus(status));
            while throttle.check_request().is_err() {
                tokio::time::advance(Duration::from_millis(10)).await;
            }
            assert!(expected_ms.contains(&start_time.elapsed().as_millis()), "status {status}, {retry_after:?}");
        }
    }
}
