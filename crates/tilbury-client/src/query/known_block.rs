//! The comparison of a block that the client already trusts with one gateway's block of that height.
//!
//! A header names only its parent and its source, so a later proof does not show that it is of the same fork.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use tilbury_api::{ApiError, ErrorCode, paths};
use tilbury_light::LightClient;
use tilbury_types::{Height, Proof};

use super::{QueryClient, QueryConfig};
use crate::timeouts::BLOCK_POLL_INTERVAL;
use crate::{ClientError, Gateway, GatewayError, GatewayPool, limit_response_time};

/// Number of repetitions of a request that has failed transiently.
const MAX_RETRY_COUNT: usize = 3;

/// What a gateway answers about the finalized block of a client.
pub(crate) enum KnownBlock {
    /// It has not finalized that height.
    NotFinal,
    /// It has the same block, or has proven no other.
    Undisputed,
    /// It has proven another block, which has frozen this copy of the state.
    Conflict(Box<LightClient>),
}

/// Compares the finalized block of `light_client` with that of `gateway`. Only another header costs a signature check.
pub(crate) async fn compare_known_block(
    gateway: Arc<Gateway>,
    light_client: Box<LightClient>,
    timeout: Duration,
) -> KnownBlock {
    let header = light_client.get_finalized().get_header();
    if header.height == Height(0) {
        return KnownBlock::Undisputed;
    }
    let path = format!("{}?height={}", paths::FINALITY_PROOF, header.height);
    let is_transient = |error: &GatewayError| match error {
        GatewayError::Refused(error) => error.code != ErrorCode::NotFinal && error.code.is_retryable(),
        _ => true,
    };
    let delays = ExponentialBuilder::new().with_min_delay(BLOCK_POLL_INTERVAL).with_max_times(MAX_RETRY_COUNT);
    match limit_response_time(
        timeout,
        (|| gateway.fetch_binary(&path)).retry(delays).sleep(tokio::time::sleep).when(is_transient),
    )
    .await
    {
        Err(GatewayError::Refused(ApiError { code: ErrorCode::NotFinal, .. })) => KnownBlock::NotFinal,
        Ok(Proof::Finality(proof)) if proof.get_proven_header() != header => {
            let config = QueryConfig { response_timeout: timeout, ..QueryConfig::default() };
            let mut client = QueryClient::new(GatewayPool::from_gateways([gateway].into()), *light_client, config);
            match Box::pin(client.cross_check_gateways()).await {
                Err(_) if client.light_client.get_conflict().is_some() => {
                    KnownBlock::Conflict(client.light_client.into())
                }
                _ => KnownBlock::Undisputed,
            }
        }
        Ok(_) | Err(_) => KnownBlock::Undisputed,
    }
}

impl QueryClient {
    /// Saves the state, and freezes it first if the gateway at `index` has led it from `earlier_client` onto another fork.
    pub(super) async fn save_advanced_state(
        &mut self,
        earlier_client: &mut Box<LightClient>,
        index: usize,
    ) -> Result<(), ClientError> {
        if self.light_client.get_finalized_height() > earlier_client.get_finalized_height().next() {
            let gateway = self.get_pool().get_gateway(index).clone();
            let earlier_client = std::mem::replace(earlier_client, self.light_client.clone().into());
            let comparison = compare_known_block(gateway, earlier_client, self.get_response_timeout());
            if let KnownBlock::Conflict(frozen_client) = Box::pin(comparison).await {
                self.light_client = *frozen_client;
                return self.save_state().and_then(|()| self.check_usable());
            }
        }
        self.save_state()
    }
}
