//! Follows the block feeds of an edge's gateways, and publishes each certificate from whichever feed has it first.
//!
//! No client trusts the edge. It verifies certificates only so that one faulty gateway cannot stop it, or make it send
//! proofs that its clients refuse. For that, its light client needs no trusting period. It needs a checkpoint only once the
//! gateways have pruned the terms that follow its state.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_api::{BlockFeedMessage, FinalityMode};
use tilbury_client::GatewayError;
use tilbury_client::internal::{BlockFeed, create_backoff};
use tilbury_light::{CatchUpPage, CheckpointFileError, FinalityRule, LightClient, Recovery, Settings, VerifyError};
use tilbury_node::get_time_ms;
use tilbury_types::{Address, BlockId, FinalityCertificate, FinalityProof, Genesis, GenesisError, Height, Term};

use super::block_downloads::BlockDownloads;
use super::checkpoints::fetch_checkpoint;
use super::gateway_link::{UpstreamRequest, UpstreamResponse, parse_status};
use super::proofs::{UpstreamProofs, apply_handoff, build_handoff_request, build_page_request};
use super::upstream::{RequestKind, Upstream};
use crate::push::{Dispatcher, MAX_PREPARED_BLOCK_COUNT};

/// Range of the delay before a feed reconnects, before jitter.
const MIN_RECONNECTION_DELAY: Duration = Duration::from_millis(25);
const MAX_RECONNECTION_DELAY: Duration = Duration::from_millis(400);

type Result<T> = std::result::Result<T, GatewayError>;

pub(super) struct ChainFollower {
    upstream: Arc<Upstream>,
    proofs: Arc<UpstreamProofs>,
    downloads: BlockDownloads,
    dispatcher: Arc<Mutex<Dispatcher>>,
    /// A feed holds it from the verification of a certificate until its publication.
    light_client: tokio::sync::Mutex<LightClient>,
    /// It has the chain's trusting period, and so accepts the same checkpoints as any new client.
    genesis_client: LightClient,
    checkpoint_operator: Address,
}

impl ChainFollower {
    pub(super) fn new(
        genesis: &Genesis,
        checkpoint_operator: Option<Address>,
        upstream: Arc<Upstream>,
        proofs: Arc<UpstreamProofs>,
        dispatcher: Dispatcher,
    ) -> std::result::Result<Self, GenesisError> {
        let light_client = proofs.verifier.create_client(genesis.build_header(), genesis.build_validator_set()?);
        let light_client = light_client.expect("the genesis block is the root of its set").into();
        let dispatcher = Arc::new(Mutex::new(dispatcher));
        let downloads = BlockDownloads::new(upstream.clone(), dispatcher.clone());
        let checkpoint_operator = checkpoint_operator.unwrap_or(genesis.authority);
        let settings = Settings { operator_key: Some(checkpoint_operator), ..Settings::default() };
        let genesis_client = LightClient::from_genesis(genesis)?.with_settings(settings);
        Ok(Self { upstream, proofs, downloads, dispatcher, light_client, genesis_client, checkpoint_operator })
    }

    /// Follows the gateway at `gateway_index`, with reconnections, until a certificate contradicts an earlier one.
    pub(super) async fn follow_gateway(self: Arc<Self>, gateway_index: usize) -> VerifyError {
        let (link, mut backoff) = (&self.upstream.links[gateway_index], None);
        loop {
            let error = match self.read_feed(gateway_index).await {
                Err(GatewayError::InvalidProof(error)) if error.get_recovery() == Recovery::ImportCheckpoint => {
                    return error;
                }
                Err(error) => error,
            };
            let was_connected = link.state.write().status.take().is_some();
            if was_connected || backoff.is_none() {
                tracing::warn!(gateway = %link.feed_client, %error, "cannot follow a gateway");
                backoff = Some(create_backoff(MIN_RECONNECTION_DELAY, MAX_RECONNECTION_DELAY));
            }
            link.record_failure();
            tokio::time::sleep(backoff.as_mut().and_then(Iterator::next).unwrap_or(MAX_RECONNECTION_DELAY)).await;
        }
    }

    async fn read_feed(&self, gateway_index: usize) -> Result<Infallible> {
        let link = &self.upstream.links[gateway_index];
        let mut feed = BlockFeed::open(&link.feed_client, self.proofs.verifier.chain_id).await?;
        link.finalized_height.send_replace(Height(0));
        loop {
            match feed.receive_message().await? {
                BlockFeedMessage::Status(text) => {
                    let status = parse_status(&text)?;
                    if link.state.write().status.replace((status, Instant::now())).is_none() {
                        tracing::info!(gateway = %link.feed_client, "following a gateway");
                    }
                }
                BlockFeedMessage::Executed(id) => self.downloads.prefetch_block(id, gateway_index),
                BlockFeedMessage::Certificate(proof) => self.handle_certificate(proof.into(), gateway_index).await?,
            }
        }
    }

    async fn handle_certificate(&self, proof: Arc<FinalityProof>, gateway_index: usize) -> Result<()> {
        let (id, tips) = (proof.get_proven_header().compute_id(), &self.upstream.tips);
        let is_commit = matches!(proof.certificate, FinalityCertificate::Commit(_));
        let mode = if is_commit { FinalityMode::Commit } else { FinalityMode::DirectChild };
        let is_published = || id.height <= tips.get_tip(mode).id.height;
        let record_height = || {
            if !is_commit {
                self.upstream.links[gateway_index].finalized_height.send_replace(id.height);
            }
        };
        if !is_published() {
            self.fetch_sets(proof.get_signer_term(&self.proofs.verifier.parameters), gateway_index).await?;
        }
        let light_client = &mut *self.light_client.lock().await;
        if is_published() {
            record_height();
            return Ok(());
        }
        // Only here are commit certificates acceptable: most clients would refuse a handoff that has one.
        let settings = *light_client.get_settings();
        let mut copy = light_client.clone().with_settings(Settings { finality_rule: FinalityRule::Commit, ..settings });
        match copy.verify_finality(&proof, get_time_ms()) {
            // A catch-up page has led beyond this certificate, so a later one follows.
            Err(VerifyError::SetDropped { .. }) => return Ok(()),
            result => result.map_err(GatewayError::InvalidProof)?,
        };
        *light_client = copy.with_settings(settings);
        if !is_commit {
            record_height();
            self.proofs.verifier.record_certificate(&proof);
            self.publish_finalized(proof, gateway_index).await;
            self.prefetch_handoff(light_client, id.height, gateway_index).await;
        } else if self.downloads.fetch_block(id, gateway_index).await.is_some() {
            self.dispatcher.lock().publish_commit(proof);
        }
        Ok(())
    }

    /// Publishes the verified `proof` with the new blocks that gateways still have in memory. Subscribers replay the others.
    async fn publish_finalized(&self, proof: Arc<FinalityProof>, gateway_index: usize) {
        let (tip_id, tips) = (proof.get_proven_header().compute_id(), &self.upstream.tips);
        let new_count = (tip_id.height.0 - tips.get_finalized_height().0) as usize;
        let (mut blocks, mut id) = (Vec::new(), tip_id);
        for _ in 0..if new_count <= MAX_PREPARED_BLOCK_COUNT { new_count } else { 1 } {
            let Some(block) = self.downloads.fetch_block(id, gateway_index).await else { break };
            id = BlockId { height: Height(id.height.0 - 1), hash: block.executed.get_header().parent_hash };
            blocks.push(block);
        }
        if blocks.is_empty() {
            tips.skipped_height.store(tip_id.height.0, Ordering::Relaxed);
        }
        let blocks = self.dispatcher.lock().publish_finalized(blocks.into_iter().rev(), Some(proof));
        // The gateways store them.
        blocks.iter().for_each(|block| block.mark_stored());
        tips.recent_blocks.prune_blocks();
        self.downloads.forget_blocks(tip_id.height);
    }

    /// Brings the light client to the set of `term` or a later one. `term` is one gateway's claim, so no request holds the lock.
    async fn fetch_sets(&self, term: Term, gateway_index: usize) -> Result<()> {
        loop {
            let mut copy = self.light_client.lock().await.clone();
            let known_term = copy.get_known_term();
            if known_term >= term {
                return Ok(());
            }
            let verify_steps = |client: &mut LightClient, response: &UpstreamResponse| {
                let page = CatchUpPage::from_bytes(&response.body).map_err(GatewayError::InvalidProof)?;
                let page = CatchUpPage { head: None, ..page };
                client.verify_page(&page, get_time_ms()).map(|_| page).map_err(GatewayError::InvalidProof)
            };
            let request = build_page_request(known_term, Height(0));
            match self.advance_client(&mut copy, request, gateway_index, verify_steps).await {
                Ok(page) => {
                    // Another feed can have advanced it meanwhile, so the copy cannot replace it.
                    let mut light_client = self.light_client.lock().await;
                    if light_client.get_known_term() == known_term {
                        light_client.verify_page(&page, get_time_ms()).map_err(GatewayError::InvalidProof)?;
                    }
                }
                Err(error) if self.has_expired(&copy) => self.import_checkpoint().await.map_err(|cause| {
                    let operator = self.checkpoint_operator;
                    GatewayError::Transport(format!(
                        "no gateway proves the sets after term {known_term} ({error}), so the edge needs a current checkpoint \
                         of `checkpoint_operator` {operator}: {cause}"
                    ))
                })?,
                Err(error) => return Err(error),
            }
        }
    }

    fn has_expired(&self, client: &LightClient) -> bool {
        let parameters = self.genesis_client.get_parameters();
        let timestamp_ms = parameters.get_slot_start_ms(client.get_finalized().get_header().slot);
        get_time_ms().saturating_sub(timestamp_ms) > parameters.trusting_period_ms
    }

    /// Replaces the expired light client with one at the operator's checkpoint.
    async fn import_checkpoint(&self) -> Result<()> {
        let (verifier, mut imported) = (&self.proofs.verifier, self.genesis_client.clone());
        let file = fetch_checkpoint(verifier, RequestKind::Feed, self.checkpoint_operator).await?;
        imported.import_checkpoint(&file, get_time_ms()).map_err(GatewayError::InvalidCheckpoint)?;
        let client = verifier
            .convert_client(&imported)
            .ok_or(GatewayError::InvalidCheckpoint(CheckpointFileError::Inconsistent))?;
        let mut light_client = self.light_client.lock().await;
        if self.has_expired(&light_client) {
            tracing::info!(height = file.get_header().height.0, "continuing from a checkpoint");
            *light_client = client;
        }
        Ok(())
    }

    /// Fetches the set that is elected at `height`, so that neither a certificate nor a subscriber waits for it.
    async fn prefetch_handoff(&self, light_client: &mut LightClient, height: Height, gateway_index: usize) {
        let term = light_client.get_parameters().get_elected_term(height);
        if term != light_client.get_known_term().next() {
            return;
        }
        let verify_handoff = |client: &mut LightClient, it: &UpstreamResponse| apply_handoff(client, &it.body);
        if let Ok(proof) =
            self.advance_client(light_client, build_handoff_request(term), gateway_index, verify_handoff).await
        {
            self.proofs.handoffs.insert(term, proof);
        }
    }

    /// Advances `light_client` by the first response to `request` that `verify_response` accepts.
    async fn advance_client<T>(
        &self,
        light_client: &mut LightClient,
        request: UpstreamRequest,
        gateway_index: usize,
        verify_response: impl Fn(&mut LightClient, &UpstreamResponse) -> Result<T>,
    ) -> Result<T> {
        let request = UpstreamRequest { preferred_index: Some(gateway_index), ..request };
        let verify_with_copy = |response| {
            let mut copy = light_client.clone();
            std::future::ready(verify_response(&mut copy, &response).map(|value| (copy, value)))
        };
        let result = self.upstream.send_request(RequestKind::Feed, &request, verify_with_copy).await;
        let (copy, value) = result.map_err(|failure| GatewayError::Refused(failure.0))?;
        *light_client = copy;
        Ok(value)
    }
}
