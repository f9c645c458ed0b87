//! The settings of a multiplexed subscription.

use std::time::Duration;

use tilbury_api::FinalityMode;
use tilbury_light::LightClient;

use crate::gateway::GatewaySelector;
use crate::timeouts::AUDIT_INTERVAL;
use crate::{QueryClient, SubscriptionConfig};

/// Settings of a [`crate::MultiplexedSubscription`].
#[derive(Clone, Copy, Debug)]
pub struct MultiplexedConfig {
    /// The first gateway, modulo the number of gateways. Failover continues with the following ones.
    pub gateway_index: usize,
    /// See [`SubscriptionConfig::finality`].
    pub finality: FinalityMode,
    /// See [`SubscriptionConfig::silence_timeout`].
    pub silence_timeout: Duration,
    /// See [`SubscriptionConfig::response_timeout`].
    pub response_timeout: Duration,
    /// See [`SubscriptionConfig::max_staleness`].
    pub max_staleness: Duration,
    /// Time in which every account is audited once, and so in which a withholding gateway is replaced. An account's
    /// audit takes about 1 KB, and a gateway answers at most 2,560 per second. Without WebSockets, receipts arrive with
    /// these audits.
    pub audit_interval: Duration,
}

impl Default for MultiplexedConfig {
    fn default() -> Self {
        let SubscriptionConfig { gateway_index, finality, silence_timeout, response_timeout, max_staleness, .. } =
            SubscriptionConfig::default();
        Self {
            gateway_index,
            finality,
            silence_timeout,
            response_timeout,
            max_staleness,
            audit_interval: AUDIT_INTERVAL,
        }
    }
}

impl MultiplexedConfig {
    /// Returns a client with a copy of `light_client`, which asks each gateway once, from that of `selector` on.
    pub(super) fn create_query_client(&self, selector: &GatewaySelector, light_client: &LightClient) -> QueryClient {
        let config = SubscriptionConfig { response_timeout: self.response_timeout, ..SubscriptionConfig::default() };
        let mut client = QueryClient::new(selector.get_pool().clone(), light_client.clone(), config.to_query_config());
        client.select_gateway(selector.get_gateway_index());
        client
    }
}
