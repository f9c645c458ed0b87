//! The search for a gateway that is ahead of a stale one.
//!
//! In a stall of the chain, every terminal finds its gateway stale at the same time. Each keeps its connection, so that
//! it receives the first final block at once, and asks each gateway for its status, with backoff.
//!
//! Each such probe opens a connection, and more terminals wait for a payment the longer the stall lasts. So a gateway whose
//! commit feed shows the same stall is probed only rarely (`journal/backlog-recovery.md`).

use std::task::{Context, Poll, ready};
use std::time::Duration;

use backon::ExponentialBackoff;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tilbury_types::Height;
use tokio::time::{Instant, sleep};

use crate::gateway::{GatewayPool, create_backoff, is_ahead, limit_response_time};
use crate::timeouts::{FOLLOWED_STALL_PROBE_DELAY, MAX_STALL_PROBE_DELAY, MIN_STALL_PROBE_DELAY};

/// It yields a gateway's index, the delays of its next probes, and its claimed height, which is zero if it is unusable.
type Probe = BoxFuture<'static, (usize, ExponentialBackoff, Height)>;

pub(super) struct StallMonitor {
    pool: GatewayPool,
    /// The finalized height that the stale gateway has shown.
    stale_height: Height,
    /// One for each gateway. The stale gateway's own URL is probed too, because it can be a load balancer.
    probes: FuturesUnordered<Probe>,
    probe_timeout: Duration,
    /// The index and the claimed height of a gateway that was ahead.
    leader: Option<(usize, Height)>,
}

impl StallMonitor {
    /// Creates a monitor that probes each gateway at least once per `audit_interval`.
    pub(super) fn new(
        pool: GatewayPool,
        stale_index: usize,
        stale_height: Height,
        probe_timeout: Duration,
        audit_interval: Option<Duration>,
    ) -> Self {
        let gateway_count = pool.get_gateways().len();
        // Jitter doubles a delay at most.
        let max_delay = audit_interval.map_or(Duration::MAX, |interval| interval / 2);
        let max_delay = max_delay.clamp(MIN_STALL_PROBE_DELAY, MAX_STALL_PROBE_DELAY * gateway_count as u32);
        let min_delay = max_delay.min(MIN_STALL_PROBE_DELAY * gateway_count as u32);
        let monitor = Self { pool, stale_height, probes: FuturesUnordered::new(), probe_timeout, leader: None };
        for offset in 0..gateway_count {
            let (index, delay) =
                ((stale_index + 1 + offset) % gateway_count, min_delay.min(MIN_STALL_PROBE_DELAY * offset as u32));
            monitor.start_probe(index, delay, create_backoff(min_delay, max_delay));
        }
        monitor
    }

    fn start_probe(&self, index: usize, delay: Duration, backoff: ExponentialBackoff) {
        let (gateway, timeout) = (self.pool.get_gateway(index).clone(), self.probe_timeout);
        let (pool, stale_height) = (self.pool.clone(), self.stale_height);
        self.probes.push(Box::pin(async move {
            // The feed shows one gateway, and a probe can reach another behind the same load balancer.
            let latest_time = Instant::now() + FOLLOWED_STALL_PROBE_DELAY.mul_f64(rand::random_range(0.5..1.5));
            sleep(delay).await;
            while Instant::now() < latest_time
                && pool.get_announced_height(index).is_some_and(|height| !is_ahead(height, stale_height))
            {
                sleep(MIN_STALL_PROBE_DELAY).await;
            }
            let status = limit_response_time(timeout, gateway.probe_status()).await.ok();
            (
                index,
                backoff,
                status.filter(|status| status.serves_chain_data()).map_or(Height(0), |status| status.finalized_height),
            )
        }));
    }

    /// Is ready whenever a gateway claims to be ahead of the stale one.
    pub(super) fn poll_leader(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            let (index, mut backoff, height) =
                ready!(self.probes.poll_next_unpin(context)).expect("each probe starts the next");
            self.start_probe(index, backoff.next().unwrap_or(MAX_STALL_PROBE_DELAY), backoff);
            if is_ahead(height, self.stale_height) {
                self.leader = Some((index, height));
                return Poll::Ready(());
            }
        }
    }

    /// Records that an audit proved the stale height `height`, and returns the gateway that is ahead of it.
    pub(super) fn record_stale_audit(&mut self, height: Height) -> Option<usize> {
        self.stale_height = height;
        self.leader.take().filter(|(_, leader_height)| is_ahead(*leader_height, height)).map(|(index, _)| index)
    }
}
