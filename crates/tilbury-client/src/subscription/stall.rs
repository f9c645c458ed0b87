//! The search for a gateway that is ahead of a stale one.
//!
//! In a stall of the chain, every terminal finds its gateway stale at the same time. Each keeps its connection, so that
//! it receives the first final block at once, and asks one other gateway at a time for its status, with backoff.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use backon::ExponentialBackoff;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tilbury_types::Height;
use tokio::time::sleep;

use crate::gateway::{GatewayPool, create_backoff, is_ahead, limit_response_time};

/// Range of the delay between two probes, before jitter.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(500);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(8);

pub(super) struct StallMonitor {
    pool: GatewayPool,
    /// The finalized height that the stale gateway has shown.
    stale_height: Height,
    /// The gateway of the latest probe. The stale gateway's own URL is probed too, because it can be a load balancer.
    probe_index: usize,
    probe: BoxFuture<'static, Height>,
    probe_timeout: Duration,
    backoff: ExponentialBackoff,
    /// The index and the claimed height of a gateway that was ahead.
    leader: Option<(usize, Height)>,
}

impl StallMonitor {
    pub(super) fn new(pool: GatewayPool, stale_index: usize, stale_height: Height, probe_timeout: Duration) -> Self {
        let probe_index = stale_index + 1;
        let probe = start_probe(&pool, probe_index, Duration::ZERO, probe_timeout);
        let backoff = create_backoff(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
        Self { pool, stale_height, probe_index, probe, probe_timeout, backoff, leader: None }
    }

    /// Is ready whenever a gateway claims to be ahead of the stale one.
    pub(super) fn poll_leader(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            let (height, index) = (ready!(self.probe.poll_unpin(context)), self.probe_index);
            self.probe_index += 1;
            let delay = self.backoff.next().unwrap_or(MAX_PROBE_DELAY);
            self.probe = start_probe(&self.pool, self.probe_index, delay, self.probe_timeout);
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

/// Returns the finalized height that the gateway at `index` claims after `delay`, or zero if it is unusable.
fn start_probe(pool: &GatewayPool, index: usize, delay: Duration, timeout: Duration) -> BoxFuture<'static, Height> {
    let gateway = pool.get_gateway(index).clone();
    Box::pin(async move {
        sleep(delay).await;
        let status = limit_response_time(timeout, gateway.probe_status()).await.ok();
        status.filter(|status| status.is_caught_up).map_or(Height(0), |status| status.finalized_height)
    })
}
