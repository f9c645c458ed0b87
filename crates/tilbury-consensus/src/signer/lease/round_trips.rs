//! Whether the round trips to a peer outlast an ordinary lease. The comments give the times for a lease of 3 s.

use super::LeaseExtension;

/// Responses that took over 2.7 s, and arrived less than 3 s apart.
#[derive(Clone, Copy, Debug)]
struct SlowSeries {
    first_us: u64,
    latest_us: u64,
    max_round_trip_us: u64,
}

#[derive(Debug)]
pub(crate) struct RoundTrips {
    lease_us: u64,
    /// The time at which the latest answered request was sent.
    answered_send_us: Option<u64>,
    /// The arrival of the latest response that took at most 2.7 s, or the start of the session.
    timely_response_us: u64,
    slow_series: Option<SlowSeries>,
}

impl RoundTrips {
    pub(crate) fn new(lease_us: u64, connection_us: u64) -> Self {
        Self { lease_us, answered_send_us: None, timely_response_us: connection_us, slow_series: None }
    }

    /// Records the response to the request of `send_us`, whether or not it grants the lease.
    pub(crate) fn record_response(&mut self, now_us: u64, send_us: u64) {
        self.answered_send_us = self.answered_send_us.max(Some(send_us.min(now_us)));
        let round_trip_us = now_us.saturating_sub(send_us);
        if round_trip_us <= self.lease_us / 10 * 9 {
            self.timely_response_us = now_us;
        } else {
            let earlier = self.find_slow_series(now_us);
            self.slow_series = Some(SlowSeries {
                first_us: earlier.map_or(now_us, |series| series.first_us),
                latest_us: now_us,
                max_round_trip_us: earlier.map_or(0, |series| series.max_round_trip_us).max(round_trip_us),
            });
        }
    }

    fn find_slow_series(&self, now_us: u64) -> Option<SlowSeries> {
        self.slow_series.filter(|series| now_us < series.latest_us + self.lease_us)
    }

    /// Returns whether the peer has answered a request of the last 3 s, so that an ordinary lease suffices now.
    pub(crate) fn is_current(&self, now_us: u64) -> bool {
        self.answered_send_us.is_some_and(|send_us| now_us < send_us + self.lease_us)
    }

    /// Returns whether any response of the last 6 s was timely.
    pub(crate) fn was_recently_timely(&self, now_us: u64) -> bool {
        now_us < self.timely_response_us + 2 * self.lease_us
    }

    /// Returns the extension that outlasts the round trips by 750 ms. It is `None` until slow responses have been arriving
    /// for 750 ms, which the burst after a pause does not.
    pub(crate) fn find_needed_extension(&self, now_us: u64) -> Option<LeaseExtension> {
        let margin_us = self.lease_us / 4;
        let series = self.find_slow_series(now_us).filter(|series| series.latest_us >= series.first_us + margin_us)?;
        Some(LeaseExtension::for_duration(self.lease_us, series.max_round_trip_us + margin_us))
    }
}
