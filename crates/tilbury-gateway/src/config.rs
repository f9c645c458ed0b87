//! The `[gateway]` section of a node's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};

use serde::{Deserialize, Serialize};

use crate::receipt_store::ReceiptRetention;

/// Upper bound of the size at which a segment ends. With the largest block, a segment stays below 4 GiB.
const MAX_SEGMENT_SIZE: u64 = 2 << 30;
const MAX_DEFAULT_WORKER_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// The configuration of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GatewayConfig {
    /// Where the gateway accepts clients.
    pub listen_address: SocketAddr,
    /// Maximum number of client connections. The process's open-file limit can lower it.
    pub max_connections: NonZeroUsize,
    /// Maximum rate, and burst, of requests and WebSocket messages from one IP address.
    pub max_requests_per_second: NonZeroU32,
    /// Number of threads that serve clients. The default is the number of cores, up to 4.
    pub worker_thread_count: Option<NonZeroUsize>,
    /// Whether to keep every receipt. This overrides the retention limits.
    pub archive: bool,
    /// Age above which receipts are deleted.
    pub receipt_retention_s: NonZeroU64,
    /// Size of the receipt log above which the oldest receipts are deleted, whatever their age.
    pub max_receipt_bytes: Option<u64>,
    /// Size of one file of the receipt log, which is the unit of deletion. Values above 2 GiB count as 2 GiB.
    pub segment_bytes: u64,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 7402).into(),
            max_connections: const { NonZeroUsize::new(65_536).unwrap() },
            max_requests_per_second: const { NonZeroU32::new(50_000).unwrap() },
            worker_thread_count: None,
            archive: false,
            receipt_retention_s: const { NonZeroU64::new(7 * 24 * 60 * 60).unwrap() },
            max_receipt_bytes: None,
            segment_bytes: 256 << 20,
        }
    }
}

impl GatewayConfig {
    /// Returns the retention limits of the receipt store.
    pub fn get_retention(&self) -> ReceiptRetention {
        ReceiptRetention {
            max_age_ms: (!self.archive).then(|| self.receipt_retention_s.get().saturating_mul(1000)),
            max_total_size: self.max_receipt_bytes.filter(|_| !self.archive),
            segment_size: self.segment_bytes.min(MAX_SEGMENT_SIZE),
        }
    }

    pub(crate) fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.worker_thread_count.unwrap_or(core_count.min(MAX_DEFAULT_WORKER_THREAD_COUNT)).get()
    }
}
