//! The resources that clients share, each with a bound.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use governor::{DefaultDirectRateLimiter, DefaultKeyedRateLimiter, Quota};
use tilbury_api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::GatewayConfig;
use crate::buffer_pool::BufferPool;
use crate::failure::{Failure, Result};
use crate::read_queue::ReadQueue;

/// File descriptors that clients cannot use, so that the node can always open its files and peer connections.
const RESERVED_FILE_COUNT: usize = 1024;
/// Subscriptions leave one connection in this many to other requests.
const REQUEST_CONNECTION_DIVISOR: usize = 32;
const MAX_SUBMISSION_STREAM_COUNT: usize = 1024;
/// The answers that send a subscriber to another gateway at once (`journal/reconnection-storm.md`). In a stall, each
/// causes another connection, so the sustained rate is far below the burst.
const FAILOVER_QUOTA: Quota =
    Quota::per_second(NonZeroU32::new(10).unwrap()).allow_burst(NonZeroU32::new(200).unwrap());
/// Time for which any further such answer waits for the gateway to become current. Released terminals wait for 5 s.
const FAILOVER_DELAY: Duration = Duration::from_millis(4000);

/// A counted resource whose exhaustion is a refusal.
pub(crate) struct Capacity {
    unit_name: &'static str,
    limit: usize,
    permits: Arc<Semaphore>,
}

impl Capacity {
    fn new(unit_name: &'static str, limit: usize) -> Self {
        Self { unit_name, limit, permits: Arc::new(Semaphore::new(limit)) }
    }

    /// Reserves `count` units until the permit is dropped.
    pub(crate) fn reserve(&self, count: usize) -> Result<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_many_owned(count.try_into().unwrap_or(u32::MAX)).map_err(|_| {
            Failure::new(ErrorCode::Overloaded, format!("gateway is at its limit of {} {}", self.limit, self.unit_name))
        })
    }

    /// Waits for one unit.
    pub(crate) async fn wait_for_unit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub(crate) fn get_used_count(&self) -> usize {
        self.limit - self.permits.available_permits()
    }
}

pub(crate) struct Limits {
    pub(crate) connections: Capacity,
    pub(crate) subscriptions: Capacity,
    pub(crate) submission_streams: Capacity,
    /// Request bodies, and submissions until they are answered.
    pub(crate) request_buffers: Arc<BufferPool>,
    /// Large responses and waiting look-ups. They are separate because a request of a few bytes can fill megabytes.
    pub(crate) read_buffers: Arc<BufferPool>,
    /// WebSocket messages that the socket has not taken yet.
    pub(crate) write_buffers: Arc<BufferPool>,
    /// Reads of receipts and blocks, and catch-up planning.
    pub(crate) bulk_reads: ReadQueue,
    /// Look-ups of transaction states. No payment waits for them, so their threads have a low priority.
    pub(crate) lookup_reads: ReadQueue,
    /// The small reads that a push can wait for. They never queue behind `bulk_reads`.
    pub(crate) header_reads: ReadQueue,
    /// Exports of receipts and writes of checkpoints, on one low-priority thread.
    pub(crate) background_jobs: ReadQueue,
    failover_rate: DefaultDirectRateLimiter,
    request_rates: DefaultKeyedRateLimiter<IpAddr>,
    max_requests_per_second: u32,
}

impl Limits {
    pub(crate) fn new(config: &GatewayConfig) -> std::io::Result<Self> {
        let file_limit = rlimit::Resource::NOFILE.get_soft().map_or(usize::MAX, |limit| limit as usize);
        let available_file_count = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
        let connection_limit = config.max_connections.get().min(available_file_count).min(u32::MAX as usize);
        tracing::info!(connection_limit, file_limit, "client connection limit");
        let subscription_limit = connection_limit - connection_limit / REQUEST_CONNECTION_DIVISOR;
        let (thread_count, pool_size) = (config.get_worker_thread_count(), config.max_buffered_bytes.get());
        Ok(Self {
            connections: Capacity::new("connections", connection_limit),
            subscriptions: Capacity::new("subscriptions", subscription_limit),
            submission_streams: Capacity::new("submission streams", MAX_SUBMISSION_STREAM_COUNT),
            request_buffers: BufferPool::new("request bodies", pool_size),
            read_buffers: BufferPool::new("responses and look-ups", pool_size),
            write_buffers: BufferPool::new("unsent messages", pool_size),
            bulk_reads: ReadQueue::start("gateway-read", thread_count, || {})?,
            lookup_reads: ReadQueue::start("gateway-lookup", thread_count, tilbury_node::lower_thread_priority)?,
            header_reads: ReadQueue::start("gateway-header", 1, || {})?,
            background_jobs: ReadQueue::start("gateway-export", 1, tilbury_node::lower_thread_priority)?,
            failover_rate: DefaultDirectRateLimiter::direct(FAILOVER_QUOTA),
            request_rates: DefaultKeyedRateLimiter::keyed(Quota::per_second(config.max_requests_per_second)),
            max_requests_per_second: config.max_requests_per_second.get(),
        })
    }

    /// Counts one request or message of `client`.
    pub(crate) fn check_request_rate(&self, client: IpAddr) -> Result<()> {
        self.request_rates.check_key(&client).map_err(|_| {
            let message = format!("{client} exceeds {} requests per second", self.max_requests_per_second);
            Failure::new(ErrorCode::RateLimited, message)
        })
    }

    /// Returns how long to defer an answer which shows that this gateway is stale or syncing.
    ///
    /// When the whole chain stalls, every gateway gives such answers, and each makes a released terminal reconnect.
    pub(crate) fn get_failover_delay(&self) -> Duration {
        if self.failover_rate.check().is_ok() {
            return Duration::ZERO;
        }
        metrics::counter!("tilbury_gateway_deferred_answers_total").increment(1);
        FAILOVER_DELAY
    }

    /// Forgets the clients that are below their rate, which bounds the table by the clients of about one second.
    pub(crate) fn prune_request_rates(&self) {
        self.request_rates.retain_recent();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn lasting_stall_causes_few_immediate_failovers() {
        let (start_time, limits) = (Instant::now(), Limits::new(&GatewayConfig::default()).unwrap());
        let count_immediate = || (0..).take_while(|_| limits.get_failover_delay().is_zero()).count();
        let burst_count = count_immediate();
        std::thread::sleep(Duration::from_millis(200));
        let total_count = burst_count + count_immediate();
        let max_count = 201 + start_time.elapsed().as_millis() as usize / 100;
        assert!((200..=max_count).contains(&total_count), "{total_count} answers, expected 200 to {max_count}");
    }
}
