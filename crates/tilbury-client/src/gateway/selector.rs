//! The choice of the next gateway, with backoff.

use std::sync::Arc;
use std::time::Duration;

use backon::ExponentialBackoff;
use tokio::time::{Instant, sleep_until};

use super::backoff::create_backoff;
use super::http::Gateway;
use super::pool::GatewayPool;
use crate::GatewayError;
use crate::timeouts::{MAX_IDLE_ROUND_DELAY, MAX_ROUND_DELAY, MIN_ATTEMPT_INTERVAL, MIN_ROUND_DELAY};

/// Maximum number of doublings of a timeout.
const MAX_DOUBLING_COUNT: usize = 3;

/// Rotates through the gateways of a pool. Each gateway gets one immediate attempt before any delay applies.
pub(crate) struct GatewaySelector {
    pool: GatewayPool,
    preferred_index: usize,
    /// The gateway that each round tries last.
    avoided_index: Option<usize>,
    gateway_index: usize,
    failure_count: usize,
    timeout_count: usize,
    max_delay: Duration,
    backoff: ExponentialBackoff,
    next_attempt_time: Instant,
}

impl GatewaySelector {
    /// Starts at the first available gateway from `preferred_index` on.
    pub(crate) fn new(pool: GatewayPool, preferred_index: usize) -> Self {
        let preferred_index = preferred_index % pool.get_gateways().len();
        Self {
            gateway_index: pool.find_available_index(preferred_index).unwrap_or(preferred_index),
            pool,
            preferred_index,
            avoided_index: None,
            failure_count: 0,
            timeout_count: 0,
            max_delay: MAX_ROUND_DELAY,
            backoff: create_backoff(MIN_ROUND_DELAY, MAX_ROUND_DELAY),
            next_attempt_time: Instant::now(),
        }
    }

    /// Lets the delay between rounds grow towards `max_delay`, for a client that tolerates that much silence.
    pub(crate) fn with_max_delay(self, max_delay: Duration) -> Self {
        let max_delay = max_delay.clamp(MAX_ROUND_DELAY, MAX_IDLE_ROUND_DELAY);
        Self { max_delay, backoff: create_backoff(MIN_ROUND_DELAY, max_delay), ..self }
    }

    pub(crate) fn get_pool(&self) -> &GatewayPool {
        &self.pool
    }

    pub(crate) fn get_gateway_index(&self) -> usize {
        self.gateway_index
    }

    pub(crate) fn get_preferred_index(&self) -> usize {
        self.preferred_index
    }

    /// Returns a future that yields the gateway of the next attempt when that attempt is due.
    pub(crate) fn start_attempt(&mut self) -> impl Future<Output = Arc<Gateway>> + use<> {
        let start_time = Some(self.next_attempt_time).filter(|time| self.failure_count > 0 && *time > Instant::now());
        self.next_attempt_time = start_time.unwrap_or_else(Instant::now) + MIN_ATTEMPT_INTERVAL;
        let gateway = self.pool.get_gateway(self.gateway_index).clone();
        async move {
            if let Some(start_time) = start_time {
                sleep_until(start_time).await;
            }
            gateway
        }
    }

    /// Extends `timeout` when every gateway has exceeded it, because the cause is then probably the client's own link.
    pub(crate) fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout.saturating_mul(1 << (self.timeout_count / self.pool.get_gateways().len()).min(MAX_DOUBLING_COUNT))
    }

    /// Makes the gateway at `index`, modulo the number of gateways, the next one.
    pub(crate) fn select_gateway(&mut self, index: usize) {
        self.gateway_index = index % self.pool.get_gateways().len();
    }

    /// Makes the gateway at `index` the last resort, because the client has another connection to it.
    pub(crate) fn avoid_gateway(&mut self, index: usize) {
        self.avoided_index = Some(index);
    }

    /// Returns the gateways in the order of a round.
    fn list_indices(&self) -> Vec<usize> {
        let gateway_count = self.pool.get_gateways().len();
        let mut indices: Vec<_> =
            (0..gateway_count).map(|offset| (self.preferred_index + offset) % gateway_count).collect();
        indices.sort_by_key(|index| Some(*index) == self.avoided_index);
        indices
    }

    pub(crate) fn record_success(&mut self) {
        if self.failure_count > 0 {
            (self.failure_count, self.timeout_count) = (0, 0);
            self.backoff = create_backoff(MIN_ROUND_DELAY, self.max_delay);
        }
        self.pool.set_available(self.gateway_index, true);
    }

    pub(crate) fn record_failure(&mut self, error: &GatewayError) {
        if !error.is_missing_item() && !error.is_forbidden() {
            self.pool.set_available(self.gateway_index, false);
        }
        let order = self.list_indices();
        let position = order.iter().position(|index| *index == self.gateway_index).unwrap_or_default();
        self.gateway_index = order[(position + 1) % order.len()];
        self.failure_count += 1;
        self.timeout_count += usize::from(matches!(error, GatewayError::Timeout(_)));
        if self.failure_count.is_multiple_of(self.pool.get_gateways().len()) {
            self.next_attempt_time = Instant::now() + self.backoff.next().unwrap_or(self.max_delay);
            self.gateway_index = order.iter().copied().find(|index| self.pool.is_available(*index)).unwrap_or(order[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn round_delays_grow_and_differ_between_clients() {
        let mut last_delays = BTreeSet::new();
        for _ in 0..8 {
            let mut selector = GatewaySelector::new(GatewayPool::new(["http://127.0.0.1:0"]).unwrap(), 0);
            let mut delays = Vec::new();
            for _ in 0..8 {
                selector.record_failure(&GatewayError::HttpStatus(502));
                delays.push(selector.next_attempt_time - Instant::now());
            }
            assert!((MIN_ROUND_DELAY..=MIN_ROUND_DELAY * 2).contains(&delays[0]), "{delays:?}");
            assert!((MAX_ROUND_DELAY..=MAX_ROUND_DELAY * 2).contains(&delays[7]), "{delays:?}");
            last_delays.insert(delays[7]);
        }
        assert!(last_delays.len() > 1);
    }

    #[tokio::test]
    async fn new_selector_skips_a_gateway_that_another_saw_fail() {
        let pool = GatewayPool::new(["http://127.0.0.1:0", "http://127.0.0.1:0/second"]).unwrap();
        GatewaySelector::new(pool.clone(), 0).record_failure(&GatewayError::Timeout(Duration::ZERO));
        assert_eq!(GatewaySelector::new(pool.create_independent_copy(), 0).get_gateway_index(), 0);
        assert_eq!(GatewaySelector::new(pool, 0).get_gateway_index(), 1);
    }
}
