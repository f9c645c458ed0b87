//! Follows the block feeds of an edge's gateways, and publishes each certificate from whichever feed has it first.
//!
//! No client trusts the edge. It verifies certificates only so that one faulty gateway cannot stop it, or make it send
//! proofs that its clients refuse. For that, its light client needs no trusting period, and so no checkpoint.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_api::{BlockFeedMessage, FinalityMode};
use tilbury_client::GatewayError;
use tilbury_client::internal::{BlockFeed, create_backoff};
use tilbury_light::{CatchUpPage, FinalityRule, LightClient, Recovery, Settings, VerifyError};
use tilbury_node::get_time_ms;
use tilbury_types::{BlockId, FinalityCertificate, FinalityProof, Genesis, GenesisError, Height, Term};

use super::block_downloads::BlockDownloads;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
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
}

impl ChainFollower {
    pub(super) fn new(
        genesis: &Genesis,
        upstream: Arc<Upstream>,
        proofs: Arc<UpstreamProofs>,
        dispatcher: Dispatcher,
    ) -> std::result::Result<Self, GenesisError> {
        let light_client = proofs.verifier.create_client(genesis.build_header(), genesis.build_validator_set()?);
        let light_client = light_client.expect("the genesis block is the root of its set").into();
        let dispatcher = Arc::new(Mutex::new(dispatcher));
        let downloads = BlockDownloads::new(upstream.clone(), dispatcher.clone());
        Ok(Self { upstream, proofs, downloads, dispatcher, light_client })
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
        link.state.write().finalized_height = Height(0);
        loop {
            match feed.receive_message().await? {
                BlockFeedMessage::Status(text) => {
                    let status =
                        serde_json::from_str(&text).map_err(|error| GatewayError::Malformed(error.to_string()))?;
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
        if !is_commit {
            self.upstream.links[gateway_index].state.write().finalized_height = id.height;
        }
        let light_client = &mut *self.light_client.lock().await;
        let mode = if is_commit { FinalityMode::Commit } else { FinalityMode::DirectChild };
        if id.height <= tips.get_tip(mode).id.height {
            return Ok(());
        }
        self.fetch_sets(light_client, proof.get_signer_term(light_client.get_parameters()), gateway_index).await?;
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

    /// Brings `light_client` to the set of `term` or a later one.
    async fn fetch_sets(&self, light_client: &mut LightClient, term: Term, gateway_index: usize) -> Result<()> {
        while light_client.get_known_term() < term {
            let request = build_page_request(light_client.get_known_term(), Height(0));
            let verify_steps = |client: &mut LightClient, response: &UpstreamResponse| {
                let page = CatchUpPage::from_bytes(&response.body).map_err(GatewayError::InvalidProof)?;
                client
                    .verify_page(&CatchUpPage { head: None, ..page }, get_time_ms())
                    .map_err(GatewayError::InvalidProof)
            };
            self.advance_client(light_client, request, gateway_index, verify_steps).await?;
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
