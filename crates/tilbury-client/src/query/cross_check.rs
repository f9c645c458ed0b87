//! The comparison of the client's chain with those of gateways, at the highest height that both have finalized.

use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, paths};
use tilbury_light::{LightClient, Recovery, VerifiedClaim, VerifyError};
use tilbury_types::{Height, Proof};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, QueryClient, QueryConfig};
use crate::error::Failure;
use crate::gateway::is_ahead;
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms, limit_response_time};

impl QueryClient {
    /// Asks every gateway for its block at the finalized height, and returns those that could not prove one.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`], with the state frozen, if a gateway proves another block.
    pub async fn cross_check_gateways(&mut self) -> Result<Vec<(String, GatewayError)>, ClientError> {
        let mut failures = Vec::new();
        for gateway in self.get_pool().clone().get_gateways() {
            failures.extend(self.cross_check_gateway(gateway, None).await?.map(|error| (gateway.to_string(), error)));
        }
        Ok(failures)
    }

    /// Compares the gateways `required_indices`. If none of them proves the finalized block, it continues with
    /// `other_indices` until one does. Returns the state, which a conflict has frozen, and whether all proved that block.
    ///
    /// `earlier_client`, an earlier version of the state, verifies a gateway that is in a term whose set this one dropped.
    pub(crate) async fn cross_check_selected_gateways(
        mut self,
        required_indices: Vec<usize>,
        other_indices: Vec<usize>,
        earlier_client: LightClient,
    ) -> (LightClient, bool) {
        let (pool, mut has_proof, mut has_failure) = (self.get_pool().clone(), false, false);
        for index in required_indices.iter().chain(&other_indices) {
            if has_proof && !required_indices.contains(index) {
                break;
            }
            let gateway = pool.get_gateway(*index);
            match self.cross_check_gateway(gateway, Some(&earlier_client)).await {
                Ok(None) => has_proof = true,
                Ok(Some(error)) => {
                    has_failure = true;
                    tracing::warn!(%gateway, %error, "cross-check failed");
                }
                Err(_) => break,
            }
        }
        (self.light_client, !has_failure)
    }

    /// Returns why `gateway` could not prove a block at the finalized height, if it could not.
    async fn cross_check_gateway(
        &mut self,
        gateway: &Gateway,
        earlier_client: Option<&LightClient>,
    ) -> Result<Option<GatewayError>, ClientError> {
        let result = self.compare_gateway(gateway, earlier_client).await;
        if self.light_client.get_conflict().is_some() {
            self.save_state()?;
        }
        match result {
            Ok(()) => Ok(None),
            Err(Failure::Gateway(error)) => Ok(Some(error)),
            Err(Failure::Client(error)) => Err(error),
        }
    }

    /// Compares the finalized block with that of `gateway`, for which it waits if the gateway is about to finalize it.
    async fn compare_gateway(
        &mut self,
        gateway: &Gateway,
        earlier_client: Option<&LightClient>,
    ) -> Result<(), Failure> {
        let (height, own_claim) = (self.light_client.get_finalized_height(), self.light_client.get_finalized_claim());
        let deadline = Instant::now() + self.config.response_timeout;
        loop {
            let error = match self.fetch_verified_claim(self.light_client.clone(), gateway, height).await {
                Err(Failure::Gateway(error @ GatewayError::Refused(ApiError { code: ErrorCode::NotFinal, .. }))) => {
                    error
                }
                result => return Ok(self.light_client.cross_check_claims(&own_claim, &result?)?),
            };
            let status = limit_response_time(self.config.response_timeout, gateway.fetch_status()).await?;
            if is_ahead(height, status.finalized_height) || deadline <= Instant::now() {
                self.compare_lower_block(gateway, status.finalized_height.min(height), earlier_client).await?;
                return Err(error.into());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Compares the block of `gateway` at `height`, which is below the finalized one, with that of each other gateway.
    async fn compare_lower_block(
        &mut self,
        gateway: &Gateway,
        height: Height,
        earlier_client: Option<&LightClient>,
    ) -> Result<(), Failure> {
        let claim = self.fetch_lower_claim(gateway, height, earlier_client).await?;
        let pool = self.get_pool().clone();
        for other_gateway in pool.get_gateways().iter().filter(|other| !std::ptr::eq(other.as_ref(), gateway)) {
            match self.fetch_lower_claim(other_gateway, height, earlier_client).await {
                Err(Failure::Gateway(_)) => {}
                result => self.light_client.cross_check_claims(&result?, &claim)?,
            }
        }
        Ok(())
    }

    async fn fetch_lower_claim(
        &mut self,
        gateway: &Gateway,
        height: Height,
        earlier_client: Option<&LightClient>,
    ) -> Result<VerifiedClaim, Failure> {
        let earlier_client = earlier_client.filter(|client| client.check_usable(get_unix_time_ms()).is_ok());
        match (self.fetch_verified_claim(self.light_client.clone(), gateway, height).await, earlier_client) {
            (Err(Failure::Gateway(GatewayError::InvalidProof(error))), Some(earlier_client))
                if error.get_recovery() == Recovery::RequestAncestry =>
            {
                self.fetch_verified_claim(earlier_client.clone(), gateway, height).await
            }
            (result, _) => result,
        }
    }

    /// Returns the block of `gateway` at `height`. `verifier`, a copy of the state, follows that gateway's sets for it.
    async fn fetch_verified_claim(
        &mut self,
        verifier: LightClient,
        gateway: &Gateway,
        expected_height: Height,
    ) -> Result<VerifiedClaim, Failure> {
        let config = QueryConfig { max_staleness: Duration::MAX, ..self.config };
        let mut copy = Self::new(self.get_pool().clone(), verifier, config);
        let result =
            copy.verify_response(gateway, &format!("{}?height={expected_height}", paths::FINALITY_PROOF)).await;
        if copy.light_client.get_conflict().is_some() {
            // This adopts the conflict, which `result` describes.
            let _: Result<(), VerifyError> = self.light_client.cross_check(&copy.light_client);
        }
        let Proof::Finality(proof) = result?.1 else {
            return Err(GatewayError::Malformed("the proof is not a finality proof".into()).into());
        };
        match proof.get_proven_header().height {
            height if height == expected_height => Ok(copy.light_client.verify_claim(&proof, get_unix_time_ms())?),
            height => Err(GatewayError::ForeignHeight { height, expected_height }.into()),
        }
    }
}
