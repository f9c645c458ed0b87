//! The `[gateway]` section of a node's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tilbury_api::FailureDomain;
use tilbury_types::{Address, ChainParameters};

use crate::access::TokenVerifier;
use crate::receipts::store::ReceiptRetention;
use crate::tls::TlsAcceptor;
use crate::watched_files::WatchedFiles;
use crate::{AccessConfig, ArchiveStoreConfig, TlsConfig};

/// Upper bound of the size at which a segment ends. With the largest block, a segment stays below 4 GiB.
const MAX_SEGMENT_SIZE: u64 = 2 << 30;
/// Pruning deletes whole segments, and an import leaves a margin of two.
const MIN_SEGMENTS_PER_SIZE_LIMIT: u64 = 8;
/// At 3,000 transfers per second, a run of this size covers about two days (`journal/receipt-retention.md`).
const MAX_RUN_SIZE: u64 = 32 << 30;
const MIN_DEFAULT_RETENTION_MS: u64 = 7 * 24 * 60 * 60 * 1000;
const MAX_DEFAULT_WORKER_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// The configuration of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GatewayConfig {
    /// Where the gateway accepts clients.
    pub listen_address: SocketAddr,
    /// Who may use the API. Only a loopback `listen_address` has a default, which is open.
    pub access: Option<AccessConfig>,
    /// The certificate with which it terminates TLS. Without one, it serves plain HTTP.
    pub tls: Option<TlsConfig>,
    /// The name that it shares with the servers that can fail together with it, such as those of its region. A client
    /// keeps its two connections in different domains.
    pub failure_domain: Option<FailureDomain>,
    /// Maximum number of client connections. The open-file limit can lower it. A terminal with an open invoice has two.
    pub max_connections: NonZeroUsize,
    /// Maximum rate, and burst, of requests and WebSocket messages from one IP address.
    pub max_requests_per_second: NonZeroU32,
    /// Limit of each of three kinds of memory: request bodies, unread responses and unread WebSocket messages.
    pub max_buffered_bytes: NonZeroUsize,
    /// Number of threads that serve clients. The default is the number of cores, up to 4.
    pub worker_thread_count: Option<NonZeroUsize>,
    /// Whether to keep every receipt. This overrides the retention limits.
    pub archive: bool,
    /// Age above which receipts are deleted. The default is 1.5 trusting periods, and at least 7 days, so that every
    /// client that can still catch up finds its receipts.
    pub receipt_retention_s: Option<NonZeroU64>,
    /// Size of the receipt log above which the oldest receipts are deleted, even if no archive has them. Without it,
    /// archived receipts are deleted while the log exceeds twice the free space.
    pub max_receipt_bytes: Option<u64>,
    /// Size of one file of the receipt log, which is the unit of deletion. At most 2 GiB, and an eighth of `max_receipt_bytes`, apply.
    pub segment_bytes: u64,
    /// URLs of gateways from which this one imports the receipts that it lacks. Without any, it asks its peers.
    #[serde(deserialize_with = "deserialize_urls")]
    pub receipt_sources: Vec<String>,
    /// The accounts whose checkpoint files the gateway stores and serves, besides the chain's authority.
    pub checkpoint_operators: Vec<Address>,
    /// The archive of old blocks and receipts. The default is `archive` in the data directory. That is created unless
    /// `archive`, `receipt_retention_s` or `max_receipt_bytes` already says what this disk keeps.
    pub archive_store: Option<ArchiveStoreConfig>,
}

/// The default error for another type repeats the value, which can contain a token.
pub(crate) fn deserialize_urls<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Vec::deserialize(deserializer).map_err(|_| serde::de::Error::custom(r#"expected a list of URLs, such as ["URL"]"#))
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 7402).into(),
            access: None,
            tls: None,
            failure_domain: None,
            max_connections: const { NonZeroUsize::new(131_072).unwrap() },
            max_requests_per_second: const { NonZeroU32::new(50_000).unwrap() },
            max_buffered_bytes: const { NonZeroUsize::new(256 << 20).unwrap() },
            worker_thread_count: None,
            archive: false,
            receipt_retention_s: None,
            max_receipt_bytes: None,
            segment_bytes: 256 << 20,
            receipt_sources: Vec::new(),
            checkpoint_operators: Vec::new(),
            archive_store: None,
        }
    }
}

fn compute_default_retention_ms(parameters: &ChainParameters) -> u64 {
    (parameters.trusting_period_ms / 2).saturating_mul(3).max(MIN_DEFAULT_RETENTION_MS)
}

impl GatewayConfig {
    pub(crate) fn is_uploader(&self) -> bool {
        self.archive_store.as_ref().is_some_and(|store| !store.is_read_only)
    }

    /// Returns the age up to which the gateway fetches missed blocks and receipts. An uploader needs them for its archive,
    /// however briefly its disk keeps them.
    pub(crate) fn get_catch_up_window_ms(&self, parameters: &ChainParameters) -> u64 {
        let age_ms = self.get_retention(parameters).max_age_ms.unwrap_or(u64::MAX);
        if self.is_uploader() { age_ms.max(compute_default_retention_ms(parameters)) } else { age_ms }
    }

    /// Returns the retention limits of the receipt store on a chain with `parameters`.
    pub fn get_retention(&self, parameters: &ChainParameters) -> ReceiptRetention {
        let default_age_ms = compute_default_retention_ms(parameters);
        let age_ms = self.receipt_retention_s.map_or(default_age_ms, |age_s| age_s.get().saturating_mul(1000));
        let max_total_size = self.max_receipt_bytes.filter(|_| !self.archive);
        let max_segment_size = MAX_SEGMENT_SIZE.min(max_total_size.unwrap_or(u64::MAX) / MIN_SEGMENTS_PER_SIZE_LIMIT);
        ReceiptRetention {
            max_age_ms: (!self.archive).then_some(age_ms),
            max_total_size,
            segment_size: self.segment_bytes.min(max_segment_size),
            max_run_size: MAX_RUN_SIZE,
        }
    }

    pub(crate) fn load_server_config(&self) -> Result<ServerConfig, ServerConfigError> {
        Ok(ServerConfig {
            listen_address: self.listen_address,
            tokens: TokenVerifier::load(self.access.as_ref(), self.listen_address)?,
            tls: self.tls.as_ref().map(TlsConfig::open_files).transpose()?.map(Arc::new),
            failure_domain: self.failure_domain.clone(),
            max_connections: self.max_connections,
            max_requests_per_second: self.max_requests_per_second,
            max_buffered_bytes: self.max_buffered_bytes,
            worker_thread_count: self.worker_thread_count,
        })
    }
}

/// The settings of the API server are unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ServerConfigError {
    /// The files with these paths are unreadable or invalid, for this cause.
    #[error("cannot use {0}: {1}")]
    File(String, String),
    /// Other machines can reach this address, and the operator has not chosen who may use it.
    #[error(
        "listen_address {0} is not a loopback address, so `access` is required. Beside it, set access = \"open\" to let \
         anyone read every account and transfer, or access.restricted.operators = [\"ADDRESS\"] to require tokens (docs/operate/access.md)"
    )]
    MissingAccess(SocketAddr),
    /// No key can sign a token.
    #[error("access.restricted.operators is empty")]
    MissingOperator,
}

/// The settings of the API server, which gateways and edges share. [`GatewayConfig`] describes them.
#[derive(Clone)]
pub(crate) struct ServerConfig {
    pub(crate) listen_address: SocketAddr,
    pub(crate) tokens: Option<Arc<TokenVerifier>>,
    pub(crate) tls: Option<Arc<WatchedFiles<TlsAcceptor>>>,
    pub(crate) failure_domain: Option<FailureDomain>,
    pub(crate) max_connections: NonZeroUsize,
    pub(crate) max_requests_per_second: NonZeroU32,
    pub(crate) max_buffered_bytes: NonZeroUsize,
    pub(crate) worker_thread_count: Option<NonZeroUsize>,
}

impl ServerConfig {
    pub(crate) fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.worker_thread_count.unwrap_or(core_count.min(MAX_DEFAULT_WORKER_THREAD_COUNT)).get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_retention_exceeds_the_trusting_period() {
        let day_ms = 24 * 60 * 60 * 1000;
        for (trusting_day_count, expected_day_count) in [(14, 21), (60, 90), (1, 7)] {
            let parameters =
                ChainParameters { trusting_period_ms: trusting_day_count * day_ms, ..ChainParameters::new(0, 4) };
            assert_eq!(
                GatewayConfig::default().get_retention(&parameters).max_age_ms,
                Some(expected_day_count * day_ms)
            );
        }
    }
}
