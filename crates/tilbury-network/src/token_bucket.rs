//! A token bucket whose tokens are time: each use costs the time that it takes at the permitted rate.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct TokenBucket {
    /// The time by which all uses so far would have ended at the permitted rate.
    full_time: Option<Instant>,
}

impl TokenBucket {
    /// Returns the time that the bucket needs to refill.
    pub(crate) fn get_backlog(&self, now: Instant) -> Duration {
        self.full_time.map_or(Duration::ZERO, |time| time - now)
    }

    /// Takes `cost`, and returns the new backlog.
    pub(crate) fn consume(&mut self, now: Instant, cost: Duration) -> Duration {
        let backlog = self.get_backlog(now) + cost;
        self.full_time = Some(now + backlog);
        backlog
    }

    /// As [`Self::consume`], unless the backlog already exceeds `max_backlog`.
    pub(crate) fn try_consume(&mut self, now: Instant, cost: Duration, max_backlog: Duration) -> Option<Duration> {
        (self.get_backlog(now) <= max_backlog).then(|| self.consume(now, cost))
    }
}

/// Returns the time that `size` bytes take at `bytes_per_second`.
pub(crate) fn compute_transfer_time(size: usize, bytes_per_second: u64) -> Duration {
    Duration::from_nanos(size as u64 * 1_000_000_000 / bytes_per_second.max(1))
}
