//! The operator's checkpoint files at the gateways.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tilbury_api::{ErrorCode, paths};
use tilbury_light::{CheckpointFile, CheckpointFileError, LightClient, VerifyError};
use tilbury_types::{Address, BlockId, Genesis, Header, Height, Proof, ValidatorSet};
use tokio::time::{Instant, sleep};

use super::{QueryClient, QueryConfig};
use crate::timeouts::BLOCK_POLL_INTERVAL;
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms, limit_response_time};

/// Returns whether `light_client` is new, and needs a checkpoint file because its genesis block has expired.
pub(crate) fn can_start_from_checkpoint(light_client: &LightClient) -> bool {
    light_client.get_finalized_height() == Height(0)
        && light_client.get_settings().operator_key.is_some()
        && matches!(light_client.check_usable(get_unix_time_ms()), Err(VerifyError::Expired { .. }))
}

/// Returns a client of the chain of `light_client` that trusts `header`, with the validator set from `gateway`.
pub(super) async fn fetch_trusted_state(
    gateway: &Gateway,
    light_client: &LightClient,
    header: Header,
) -> Result<LightClient, GatewayError> {
    let (chain_id, parameters) = (*light_client.get_chain_id(), *light_client.get_parameters());
    let path = paths::fill_path(paths::VALIDATOR_SET, parameters.get_term(header.height));
    let set: Arc<ValidatorSet> = gateway.fetch_binary(&path).await?;
    LightClient::from_trusted_header(chain_id, parameters, header, set)
        .ok_or_else(|| GatewayError::Malformed("the header does not name the validator set".into()))
}

/// Returns the unexpired states from which a new client with the chain and the settings of `light_client` can start at `gateway`:
/// the genesis block, which the chain ID authenticates, and the operator's checkpoint.
pub(super) async fn fetch_initial_states(
    gateway: &Gateway,
    light_client: &LightClient,
    timeout: Duration,
) -> Vec<LightClient> {
    let genesis = limit_response_time(timeout, gateway.fetch_json::<Genesis>(paths::GENESIS)).await.ok();
    let genesis = genesis.filter(|genesis| genesis.compute_chain_id() == *light_client.get_chain_id());
    let Some(state) = genesis.and_then(|genesis| LightClient::from_genesis(&genesis).ok()) else { return Vec::new() };
    let mut state = state.with_settings(*light_client.get_settings());
    let mut states = vec![state.clone()];
    if let Some(path) = state.get_settings().operator_key.map(|key| paths::fill_path(paths::CHECKPOINT, key))
        && let Ok(bytes) = limit_response_time(timeout, gateway.fetch_bytes(&path)).await
        && CheckpointFile::from_bytes(&bytes).and_then(|it| state.import_checkpoint(&it, get_unix_time_ms())).is_ok()
    {
        states.push(state);
    }
    states.retain(|state| state.check_usable(get_unix_time_ms()).is_ok());
    states
}

/// Returns the block that `verifier` accepts at `height`. The future is boxed, because every query can import a checkpoint.
fn fetch_final_block(mut verifier: QueryClient, height: Height) -> BoxFuture<'static, Result<BlockId, ClientError>> {
    Box::pin(async move { Ok(verifier.fetch_finality_proof(height).await?.get_proven_header().compute_id()) })
}

impl QueryClient {
    /// Replaces an expired, frozen or new state with the highest checkpoint file of its operator key that the gateways
    /// serve. For a state that is not new, call it only on the user's command.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the state needs no checkpoint or has no operator key, no gateway serves a current
    /// file above the finalized height, or the gateways' files are not proven to be on one chain.
    pub async fn import_checkpoint(&mut self) -> Result<(), ClientError> {
        let height = self.light_client.get_finalized_height();
        if height > Height(0)
            && !self.light_client.has_impossible_height()
            && self.light_client.check_usable(get_unix_time_ms()).is_ok()
        {
            return Err(ClientError::Checkpoint(CheckpointFileError::ClientUsable));
        }
        let operator_key = self.light_client.get_settings().operator_key;
        let operator_key = operator_key.ok_or(ClientError::Checkpoint(CheckpointFileError::NoOperatorKey))?;
        let (path, original) = (&paths::fill_path(paths::CHECKPOINT, operator_key), &self.light_client.clone());
        let import_file = |gateway: Arc<Gateway>| async move {
            let (bytes, mut imported) = (gateway.fetch_bytes(path).await?, original.clone());
            (CheckpointFile::from_bytes(&bytes).and_then(|file| imported.import_checkpoint(&file, get_unix_time_ms())))
                .map_err(GatewayError::InvalidCheckpoint)?;
            Ok((gateway, imported))
        };
        let first_state = self.send_request(import_file).await.map_err(|error| match error {
            ClientError::Unavailable(failures) => ClientError::NoCheckpoint { operator_key, failures },
            error => error,
        })?;
        let timeout = self.get_response_timeout();
        let answers = self.get_pool().query_gateways(
            |index| index != self.get_gateway_index(),
            |_, gateway| limit_response_time(timeout, import_file(gateway.clone())),
        );
        let other_states = answers.collect_all().await.into_iter().filter_map(|(_, result)| result.ok());
        let mut states = Vec::from_iter(other_states.chain([first_state]));
        states.sort_by_key(|(_, state)| state.get_finalized().get_id());
        states.dedup_by_key(|(_, state)| state.get_finalized().get_id());
        let (gateway, highest_state) = states.pop().expect("the list has the first state");
        // A leaked key can sign any block, but the validators of a true checkpoint prove only those of their chain.
        for (other_gateway, lower_state) in states {
            let config = QueryConfig {
                max_staleness: Duration::from_millis(lower_state.get_parameters().trusting_period_ms),
                ..self.config
            };
            let verifier = Self::new(self.get_pool().clone(), lower_state, config);
            let block = highest_state.get_finalized().get_id();
            let mut failures = match fetch_final_block(verifier, block.height).await {
                Ok(final_block) if final_block == block => continue,
                Err(ClientError::Unavailable(failures)) => failures,
                _ => Vec::new(),
            };
            let message = format!(
                "its checkpoint is not proven to follow that of {other_gateway}, so the operator key may have leaked"
            );
            failures.insert(0, (gateway.to_string(), GatewayError::Malformed(message)));
            return Err(ClientError::NoCheckpoint { operator_key, failures });
        }
        self.light_client = highest_state;
        self.save_state()
    }

    /// Returns a client that trusts `block`, whose height and hash the caller has from a node that it trusts. The
    /// gateways supply the header and its validator set, which that hash authenticates.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] if no gateway has that block.
    pub async fn fetch_trusted_block(&mut self, block: BlockId) -> Result<LightClient, ClientError> {
        let light_client = &self.light_client.clone();
        self.send_request(|gateway| async move {
            let path = format!("{}?height={}", paths::FINALITY_PROOF, block.height);
            let Proof::Finality(proof) = gateway.fetch_binary(&path).await? else {
                return Err(GatewayError::Malformed("the proof is not a finality proof".into()));
            };
            let header = proof.get_proven_header().clone();
            if header.compute_id() != block {
                return Err(GatewayError::ForeignBlock { block: header.compute_id(), expected_block: block });
            }
            fetch_trusted_state(&gateway, light_client, header).await
        })
        .await
    }

    /// Returns a state with this one's settings that trusts the final `header`, whose set this one may have dropped.
    pub(super) async fn fetch_state_at(&mut self, header: &Header) -> Result<LightClient, ClientError> {
        let light_client = &self.light_client.clone();
        let request =
            |gateway: Arc<Gateway>| async move { fetch_trusted_state(&gateway, light_client, header.clone()).await };
        Ok(self.send_request(request).await?.with_settings(*light_client.get_settings()))
    }

    /// Sends `file`, which `operator_key` has signed, to every gateway, and returns those that did not store it.
    pub async fn publish_checkpoint(
        &mut self,
        operator_key: &Address,
        file: &CheckpointFile,
    ) -> Vec<(String, GatewayError)> {
        let (path, timeout) = (&paths::fill_path(paths::CHECKPOINT, operator_key), self.config.response_timeout);
        let deadline = Instant::now() + self.config.retry_timeout;
        let answers = self.get_pool().query_gateways(
            |_| true,
            |_, gateway| async move {
                loop {
                    match limit_response_time(timeout, gateway.post_binary::<()>(path, file.to_bytes())).await.err()? {
                        // The block can be newer than this gateway's finalized one.
                        GatewayError::Refused(error)
                            if error.code == ErrorCode::NotCaughtUp && Instant::now() < deadline =>
                        {
                            sleep(BLOCK_POLL_INTERVAL).await
                        }
                        error => return Some((gateway.to_string(), error)),
                    }
                }
            },
        );
        answers.collect_all().await.into_iter().filter_map(|(_, failure)| failure).collect()
    }
}
