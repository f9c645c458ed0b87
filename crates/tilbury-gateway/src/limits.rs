//! The resources that clients share, each with a bound.

use std::net::IpAddr;
use std::sync::Arc;

use governor::{DefaultKeyedRateLimiter, Quota};
use tilbury_api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::TransferQuotas;
use crate::buffer_pool::BufferPool;
use crate::config::ServerConfig;
use crate::failure::{Failure, Result};

/// File descriptors that clients cannot use, so that the node can always open its files and peer connections.
const RESERVED_FILE_COUNT: usize = 1024;
/// Subscriptions leave one connection in this many to other requests.
const REQUEST_CONNECTION_DIVISOR: usize = 32;
const MAX_SUBMISSION_STREAM_COUNT: usize = 1024;
const MAX_BLOCK_FEED_COUNT: usize = 1024;
/// Each one can scan every block.
const MAX_MULTIPLEXED_SUBSCRIPTION_COUNT: usize = 128;
/// See [`tilbury_api::StreamTable::get_entry_count`]. An entry takes about 100 bytes.
const MAX_STREAM_ENTRY_COUNT: usize = 1 << 22;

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

    /// Makes `permit` hold `count` units.
    pub(crate) fn resize_reservation(&self, permit: &mut Option<OwnedSemaphorePermit>, count: usize) -> Result<()> {
        let mut resized = self.reserve(count.saturating_sub(permit.as_ref().map_or(0, |held| held.num_permits())))?;
        permit.take().into_iter().for_each(|held| resized.merge(held));
        *permit = resized.split(count);
        Ok(())
    }

    /// Waits for one unit.
    pub(crate) async fn wait_for_unit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub(crate) fn get_used_count(&self) -> usize {
        self.limit - self.permits.available_permits()
    }
}

/// Whose request rate a client uses.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum RateKey {
    Address(IpAddr),
    Customer(Arc<str>),
}

pub(crate) struct Limits {
    pub(crate) connections: Capacity,
    pub(crate) subscriptions: Capacity,
    pub(crate) submission_streams: Capacity,
    pub(crate) multiplexed_subscriptions: Capacity,
    pub(crate) block_feeds: Capacity,
    /// Each also counts among `subscriptions`. A client works without them, so they leave half of those to streams.
    pub(crate) commit_feeds: Capacity,
    pub(crate) stream_entries: Capacity,
    /// Request bodies, and submissions until they are answered.
    pub(crate) request_buffers: Arc<BufferPool>,
    /// Large responses and waiting look-ups. They are separate because a request of a few bytes can fill megabytes.
    pub(crate) read_buffers: Arc<BufferPool>,
    /// WebSocket messages that the socket has not taken yet.
    pub(crate) write_buffers: Arc<BufferPool>,
    pub(crate) transfer_quotas: TransferQuotas,
    request_rates: DefaultKeyedRateLimiter<RateKey>,
    max_requests_per_second: u32,
}

impl Limits {
    /// Returns the number of subscriptions to streams.
    pub(crate) fn get_subscriber_count(&self) -> usize {
        self.subscriptions.get_used_count().saturating_sub(self.commit_feeds.get_used_count())
    }

    /// Returns the limits of a server that needs `upstream_socket_count` descriptors besides the reserved ones.
    pub(crate) fn new(config: &ServerConfig, upstream_socket_count: usize) -> Self {
        let file_limit = rlimit::Resource::NOFILE.get_soft().map_or(usize::MAX, |limit| limit as usize);
        let available_file_count = file_limit - (RESERVED_FILE_COUNT + upstream_socket_count).min(file_limit / 2);
        let connection_limit = config.max_connections.get().min(available_file_count).min(u32::MAX as usize);
        tracing::info!(connection_limit, file_limit, "client connection limit");
        let subscription_limit = connection_limit - connection_limit / REQUEST_CONNECTION_DIVISOR;
        let pool_size = config.max_buffered_bytes.get();
        Self {
            connections: Capacity::new("connections", connection_limit),
            subscriptions: Capacity::new("subscriptions", subscription_limit),
            submission_streams: Capacity::new("submission streams", MAX_SUBMISSION_STREAM_COUNT),
            multiplexed_subscriptions: Capacity::new("multiplexed subscriptions", MAX_MULTIPLEXED_SUBSCRIPTION_COUNT),
            commit_feeds: Capacity::new("commit feeds", subscription_limit / 2),
            block_feeds: Capacity::new("block feeds", MAX_BLOCK_FEED_COUNT),
            stream_entries: Capacity::new("multiplexed accounts and streams", MAX_STREAM_ENTRY_COUNT),
            request_buffers: BufferPool::new("request bodies", pool_size),
            read_buffers: BufferPool::new("responses and look-ups", pool_size),
            write_buffers: BufferPool::new("unsent messages", pool_size),
            transfer_quotas: TransferQuotas::default(),
            request_rates: DefaultKeyedRateLimiter::keyed(Quota::per_second(config.max_requests_per_second)),
            max_requests_per_second: config.max_requests_per_second.get(),
        }
    }

    /// Counts one request or message of `client`.
    pub(crate) fn check_request_rate(&self, key: &RateKey) -> Result<()> {
        self.request_rates.check_key(key).map_err(|_| {
            let client = match key {
                RateKey::Address(address) => address.to_string(),
                RateKey::Customer(name) => format!("{name:?}"),
            };
            let message = format!("{client} exceeds {} requests per second", self.max_requests_per_second);
            Failure::new(ErrorCode::RateLimited, message)
        })
    }

    /// Forgets the clients that are below their rate, which bounds the table by the clients of about one second.
    pub(crate) fn prune_request_rates(&self) {
        self.request_rates.retain_recent();
        self.transfer_quotas.prune_customers(std::time::Instant::now());
    }
}

/// Refuses a list of `count` items above `limit`.
pub(crate) fn check_item_count(item_name: &str, count: usize, limit: usize) -> Result<()> {
    if count <= limit {
        return Ok(());
    }
    Err(Failure::new(
        ErrorCode::RequestTooLarge,
        format!("request has {count} {item_name}, above the limit of {limit}"),
    ))
}
