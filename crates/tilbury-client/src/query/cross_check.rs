//! The comparison of the finalized block with that of other gateways.

use tilbury_api::{ErrorCode, paths};
use tilbury_light::LightClient;
use tokio::time::sleep;

use super::{POLL_INTERVAL, QueryClient};
use crate::error::Failure;
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms, limit_response_time};

impl QueryClient {
    /// Asks every gateway for its block at the finalized height, and returns those that could not prove one.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`], with the state frozen, if a gateway proves another block.
    pub async fn cross_check_gateways(&mut self) -> Result<Vec<(String, GatewayError)>, ClientError> {
        let mut failures = Vec::new();
        for gateway in self.get_pool().clone().get_gateways() {
            failures.extend(self.cross_check_gateway(gateway).await?.map(|error| (gateway.to_string(), error)));
        }
        Ok(failures)
    }

    /// Asks the gateways after the selected one until one proves a block. Returns the state if that block froze it.
    pub(crate) async fn cross_check_next_gateway(mut self) -> Option<LightClient> {
        let (pool, gateway_index) = (self.get_pool().clone(), self.get_gateway_index());
        for gateway in (1..pool.get_gateways().len()).map(|offset| pool.get_gateway(gateway_index + offset)) {
            match self.cross_check_gateway(gateway).await {
                Ok(None) => return None,
                Ok(Some(error)) => tracing::warn!(%gateway, %error, "cross-check failed"),
                Err(_) => return Some(self.light_client),
            }
        }
        None
    }

    /// Returns why `gateway` could not prove a block at the finalized height, if it could not.
    async fn cross_check_gateway(&mut self, gateway: &Gateway) -> Result<Option<GatewayError>, ClientError> {
        let mut copy = self.light_client.clone();
        match limit_response_time(self.config.response_timeout, verify_own_height(&mut copy, gateway)).await {
            Ok(()) => Ok(None),
            Err(Failure::Gateway(error)) => Ok(Some(error)),
            Err(Failure::Client(error)) => {
                self.light_client = copy;
                self.save_state()?;
                Err(error)
            }
        }
    }
}

/// Verifies the block that `gateway` holds at the finalized height of `light_client`. Another block freezes the client.
/// The call waits while that height is not final on `gateway`.
async fn verify_own_height(light_client: &mut LightClient, gateway: &Gateway) -> Result<(), Failure> {
    let expected_height = light_client.get_finalized_height();
    let path = format!("{}?height={expected_height}", paths::FINALITY_PROOF);
    let proof = loop {
        match gateway.fetch_binary(&path).await {
            Err(GatewayError::Refused(error)) if error.code == ErrorCode::NotFinal => sleep(POLL_INTERVAL).await,
            result => break result?,
        }
    };
    match light_client.verify_proof(&proof, get_unix_time_ms())?.get_block().get_height() {
        height if height == expected_height => Ok(()),
        height => Err(GatewayError::ForeignHeight { height, expected_height }.into()),
    }
}
