//! The configuration file of an edge.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tilbury_api::FailureDomain;
use tilbury_types::Address;

use crate::access::TokenVerifier;
use crate::config::ServerConfig;
use crate::{AccessConfig, GatewayConfig, ServerConfigError, TlsConfig};

/// The configuration of an edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct EdgeConfig {
    /// The chain's genesis document, relative to the configuration file.
    pub genesis_file: PathBuf,
    /// URLs of the gateways to follow. Requests go to the first one that is healthy.
    #[serde(deserialize_with = "crate::config::deserialize_urls")]
    pub gateways: Vec<String>,
    /// The key from whose checkpoint the edge starts once the gateways have pruned the first terms. The default is the
    /// genesis authority.
    pub checkpoint_operator: Option<Address>,
    /// Where the edge serves `/metrics` and `/v1/terminals`, if anywhere.
    pub metrics_address: Option<SocketAddr>,
    /// See [`GatewayConfig::listen_address`].
    pub listen_address: SocketAddr,
    /// See [`GatewayConfig::access`].
    pub access: Option<AccessConfig>,
    /// See [`GatewayConfig::tls`].
    pub tls: Option<TlsConfig>,
    /// See [`GatewayConfig::failure_domain`].
    pub failure_domain: Option<FailureDomain>,
    /// See [`GatewayConfig::max_connections`].
    pub max_connections: NonZeroUsize,
    /// See [`GatewayConfig::max_requests_per_second`].
    pub max_requests_per_second: NonZeroU32,
    /// See [`GatewayConfig::max_buffered_bytes`].
    pub max_buffered_bytes: NonZeroUsize,
    /// See [`GatewayConfig::worker_thread_count`].
    pub worker_thread_count: Option<NonZeroUsize>,
    /// For benchmarks of a wide-area network on one machine: a one-way delay to each of `gateways`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub simulated_delays_us: Vec<u64>,
}

impl Default for EdgeConfig {
    fn default() -> Self {
        let gateway = GatewayConfig::default();
        Self {
            genesis_file: "genesis.json".into(),
            gateways: Vec::new(),
            checkpoint_operator: None,
            metrics_address: None,
            simulated_delays_us: Vec::new(),
            listen_address: gateway.listen_address,
            access: None,
            tls: None,
            failure_domain: None,
            // 250,000 terminals, and those of a failed edge.
            max_connections: const { NonZeroUsize::new(524_288).unwrap() },
            max_requests_per_second: gateway.max_requests_per_second,
            max_buffered_bytes: gateway.max_buffered_bytes,
            worker_thread_count: gateway.worker_thread_count,
        }
    }
}

impl EdgeConfig {
    pub(super) fn load_server_config(&self) -> Result<ServerConfig, ServerConfigError> {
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
