//! The return to the preferred gateway, which is normally the nearest, after a failover.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::timeouts::{FAILBACK_DELAY, FAILBACK_RESET_TIME};
use crate::{Gateway, GatewayError};

/// Maximum number of doublings of the delay.
const MAX_DOUBLING_COUNT: u32 = 10;

/// How long a client stays away from its preferred gateway. A gateway's status is only its claim, so the delay doubles
/// with each return that fails, and is at its maximum after a wrong answer.
pub(super) struct Failback {
    initial_delay: Duration,
    doubling_count: u32,
    return_time: Option<Instant>,
}

impl Failback {
    /// A client checks no more often than it would notice silence, which takes `silence_timeout`.
    pub(super) fn new(silence_timeout: Duration) -> Self {
        Self { initial_delay: silence_timeout.max(FAILBACK_DELAY), doubling_count: 0, return_time: None }
    }

    /// Records a failure of the preferred gateway.
    pub(super) fn record_failure(&mut self, error: &GatewayError) {
        use GatewayError::{HttpStatus, Refused, Stale, Timeout, Transport};
        let is_wrong_answer = !matches!(error, HttpStatus(_) | Transport(_) | Timeout(_) | Refused(_) | Stale { .. });
        self.doubling_count = match self.return_time.take() {
            _ if is_wrong_answer => MAX_DOUBLING_COUNT,
            None => self.doubling_count,
            Some(time) if time.elapsed() > FAILBACK_RESET_TIME => 0,
            Some(_) => (self.doubling_count + 1).min(MAX_DOUBLING_COUNT),
        };
    }

    pub(super) fn record_return(&mut self) {
        self.return_time = Some(Instant::now());
    }

    /// Returns the time for which the client stays away after the latest failure, before jitter.
    pub(super) fn get_delay(&self) -> Duration {
        self.initial_delay.max(FAILBACK_DELAY * (1 << self.doubling_count))
    }

    /// Resolves once the delay has passed and `preferred` claims to be caught up.
    pub(super) fn wait_for_gateway(&self, preferred: Arc<Gateway>) -> impl Future<Output = ()> + use<> {
        let delay = self.get_delay();
        async move {
            loop {
                // The random factor spreads the reconnections of many clients.
                sleep(delay.mul_f64(rand::random_range(0.5..1.5))).await;
                if preferred.is_caught_up().await {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_per_failed_return_and_is_maximal_after_a_wrong_answer() {
        let (mut failback, timeout) = (Failback::new(Duration::ZERO), GatewayError::Timeout(Duration::ZERO));
        failback.record_failure(&timeout);
        failback.record_failure(&GatewayError::HttpStatus(502));
        assert_eq!(failback.doubling_count, 0);
        failback.record_return();
        failback.record_failure(&timeout);
        assert_eq!(failback.doubling_count, 1);
        failback.record_failure(&GatewayError::Withheld { proven_sequence: 2, next_sequence: 1 });
        assert_eq!(failback.doubling_count, MAX_DOUBLING_COUNT);
    }
}
