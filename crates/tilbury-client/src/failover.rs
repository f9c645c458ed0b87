//! The choice of the next gateway, with backoff.

use std::sync::Arc;
use std::time::Duration;

use tilbury_types::ChainParameters;
use tokio::time::{Instant, sleep_until};

use crate::{Gateway, GatewayError, GatewayPool};

/// Minimum time between the starts of two attempts.
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(20);
/// Upper bound of the delay after every gateway has failed once. It doubles with each further round.
const INITIAL_BACKOFF: Duration = Duration::from_millis(125);
/// Maximum number of doublings of the backoff and of timeouts.
const MAX_DOUBLING_COUNT: usize = 3;
/// Number of slots that a current gateway's finalized header can be old.
const NORMAL_LAG_SLOT_COUNT: u64 = 4;

pub(crate) const DEFAULT_MAX_STALENESS: Duration = Duration::from_secs(5);

/// Checks that a finalized header that is `age_ms` old exceeds the normal finality lag by at most `max_staleness`.
pub(crate) fn check_age(
    parameters: &ChainParameters,
    age_ms: u64,
    max_staleness: Duration,
) -> Result<(), GatewayError> {
    let max_staleness_ms = u64::try_from(max_staleness.as_millis()).unwrap_or(u64::MAX);
    let max_age_ms = max_staleness_ms.saturating_add(NORMAL_LAG_SLOT_COUNT * parameters.slot_duration_ms);
    if age_ms <= max_age_ms { Ok(()) } else { Err(GatewayError::Stale { age_ms, max_age_ms }) }
}

/// Rotates through the gateways of a pool. Each gateway gets one immediate attempt before any delay applies.
pub(crate) struct Failover {
    pool: GatewayPool,
    gateway_index: usize,
    failure_count: usize,
    timeout_count: usize,
    next_attempt_time: Instant,
}

impl Failover {
    pub(crate) fn new(pool: GatewayPool, first_index: usize) -> Self {
        let gateway_index = first_index % pool.get_gateways().len();
        Self { pool, gateway_index, failure_count: 0, timeout_count: 0, next_attempt_time: Instant::now() }
    }

    pub(crate) fn get_pool(&self) -> &GatewayPool {
        &self.pool
    }

    pub(crate) fn get_gateway_index(&self) -> usize {
        self.gateway_index
    }

    /// Returns the number of times that every gateway has failed since the last success.
    pub(crate) fn get_failed_round_count(&self) -> usize {
        self.failure_count / self.pool.get_gateways().len()
    }

    /// Waits until the next attempt is due, and returns its gateway.
    pub(crate) async fn start_attempt(&mut self) -> Arc<Gateway> {
        if self.failure_count > 0 {
            sleep_until(self.next_attempt_time).await;
        }
        self.next_attempt_time = Instant::now() + MIN_ATTEMPT_INTERVAL;
        self.pool.get_gateway(self.gateway_index).clone()
    }

    /// Extends `timeout` when every gateway has exceeded it, because the cause is then probably the client's own link.
    pub(crate) fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (1 << (self.timeout_count / self.pool.get_gateways().len()).min(MAX_DOUBLING_COUNT))
    }

    /// Makes the gateway at `index` the next one.
    pub(crate) fn select_gateway(&mut self, index: usize) {
        self.gateway_index = index;
    }

    pub(crate) fn record_success(&mut self) {
        (self.failure_count, self.timeout_count) = (0, 0);
    }

    pub(crate) fn record_failure(&mut self, error: &GatewayError) {
        let gateway_count = self.pool.get_gateways().len();
        self.gateway_index = (self.gateway_index + 1) % gateway_count;
        self.failure_count += 1;
        self.timeout_count += usize::from(matches!(error, GatewayError::Timeout(_)));
        if self.failure_count.is_multiple_of(gateway_count) {
            let backoff = INITIAL_BACKOFF * (1 << (self.get_failed_round_count() - 1).min(MAX_DOUBLING_COUNT));
            // The random factor spreads the reconnections of many clients.
            self.next_attempt_time = Instant::now() + backoff.mul_f64(rand::random_range(0.5..1.0));
        }
    }
}
