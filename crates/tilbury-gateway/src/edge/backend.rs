//! The [`Backend`] of an edge: its gateways.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tilbury_api::{ControlsView, ErrorCode, ReceiptStream, Refusal, RetentionScope, Status, paths};
use tilbury_light::CatchUpPage;
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_types::state::StatePath;
use tilbury_types::{
    Address, AncestryProof, BatchEntry, ChainId, FinalityProof, Genesis, HandoffProof, Height, SignerSet, Term,
};

use super::backlog::BacklogQuery;
use super::forwarding::Forwarder;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::positions::PositionForwarder;
use super::proofs::UpstreamProofs;
use super::retention::intersect_height_ranges;
use super::submissions::Submissions;
use super::upstream::{RequestKind, Upstream, decode_json};
use crate::backend::{Backend, BacklogPage, RequiredReplies};
use crate::failure::{Failure, Result};
use crate::limits::Limits;
use crate::prover::MAX_EVENT_LAG;
use crate::searched_heights::get_first_complete_height;

pub(super) struct EdgeBackend {
    genesis: Arc<Genesis>,
    chain_id: ChainId,
    upstream: Arc<Upstream>,
    proofs: Arc<UpstreamProofs>,
    submissions: Submissions,
    forwarder: Forwarder,
    positions: Arc<PositionForwarder>,
}

impl EdgeBackend {
    pub(super) fn start(
        genesis: &Arc<Genesis>,
        upstream: Arc<Upstream>,
        proofs: Arc<UpstreamProofs>,
        limits: Arc<Limits>,
    ) -> Self {
        let chain_id = proofs.verifier.chain_id;
        let submissions =
            Submissions::start(upstream.clone(), genesis.parameters, chain_id, limits.request_buffers.get_limit());
        let forwarder = Forwarder::new(upstream.clone(), proofs.clone(), limits);
        let positions = PositionForwarder::new(upstream.clone(), chain_id);
        Self { positions, genesis: genesis.clone(), chain_id, upstream, proofs, submissions, forwarder }
    }

    /// Refuses unless the tips are current with a gateway that satisfies `condition`, which `description` names.
    fn require_gateway(&self, description: &str, condition: fn(&Status) -> bool) -> Result<()> {
        let height = self.upstream.tips.get_finalized_height();
        if self
            .upstream
            .has_gateway(|status| condition(status) && status.finalized_height.0 <= height.0 + MAX_EVENT_LAG)
        {
            return Ok(());
        }
        let message = format!("the edge follows no gateway that is {description}, and is at finalized height {height}");
        Err(Failure::new(ErrorCode::NotCaughtUp, message))
    }
}

#[async_trait]
impl Backend for EdgeBackend {
    fn check_caught_up(&self) -> Result<()> {
        self.require_gateway("caught up", Status::serves_chain_data)
    }

    fn is_isolated(&self) -> bool {
        self.require_gateway("caught up", |status| status.is_caught_up).is_err()
    }

    fn check_ready(&self) -> Result<()> {
        self.require_gateway("ready", |status| status.is_ready && status.serves_chain_data())
    }

    fn build_status(&self) -> Status {
        let own_status = self.upstream.tips.get_finalized_tip().build_status(&self.genesis, self.chain_id, self);
        let Some(gateway) = self.upstream.get_best_status(RequestKind::Forwarded) else { return own_status };
        let (head_height, head_timestamp_ms) = (gateway.head_height, gateway.head_timestamp_ms)
            .max((own_status.head_height, own_status.head_timestamp_ms));
        let missing_lists = self.upstream.links.iter().filter_map(|link| {
            let state = link.state.read();
            Some(
                state
                    .status
                    .as_ref()
                    .filter(|(status, _)| status.serves_chain_data())?
                    .0
                    .missing_receipt_ranges
                    .clone(),
            )
        });
        let missing_receipt_ranges = missing_lists.fold(gateway.missing_receipt_ranges, intersect_height_ranges);
        Status {
            head_height,
            head_timestamp_ms,
            justified_height: gateway.justified_height.clamp(own_status.finalized_height, head_height),
            first_receipt_height: get_first_complete_height(&missing_receipt_ranges),
            missing_receipt_ranges,
            ..own_status
        }
    }

    fn get_delivery_delay_ms(&self) -> Option<u32> {
        self.upstream.get_best_status(RequestKind::Submission)?.delivery_delay_ms
    }

    fn can_replay_block(&self, height: Height) -> bool {
        self.upstream.tips.get_finalized_height() >= height
    }

    fn report_pruned_receipt(&self, sequence: u64) -> Failure {
        Failure::new(ErrorCode::Pruned, format!("the edge's gateways lack receipt {sequence}"))
    }

    fn sample_gauges(&self) {
        let states = self.upstream.links.iter().map(|link| link.state.read());
        let usable = states.filter(|state| state.status.as_ref().is_some_and(|(status, _)| status.serves_chain_data()));
        metrics::gauge!("tilbury_gateway_upstream_gateways").set(usable.count() as f64);
    }

    async fn prove_handoff(&self, term: Term) -> Result<Arc<HandoffProof>> {
        self.proofs.prove_handoff(term).await
    }

    async fn plan_catch_up_page(&self, known_term: Term) -> Result<Arc<CatchUpPage>> {
        self.proofs.plan_catch_up_page(known_term).await
    }

    async fn prove_ancestry(&self, height: Height, anchor_height: Height) -> Result<Arc<AncestryProof>> {
        self.proofs.verifier.prove_ancestry(height, anchor_height).await
    }

    async fn prove_accounts(&self, addresses: Vec<Address>) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
        self.proofs.prove_accounts(addresses).await
    }

    async fn fetch_signers(&self, address: Address) -> Result<SignerSet> {
        self.check_caught_up()?;
        let mut request = UpstreamRequest::new_get(paths::fill_path(paths::ACCOUNT_CONTROLS, address));
        request.min_height = self.upstream.tips.get_finalized_height();
        let parse_view = |response: UpstreamResponse| std::future::ready(decode_json(&response.body));
        let ControlsView { threshold, signers: keys, .. } =
            self.upstream.send_request(RequestKind::Forwarded, &request, parse_view).await?;
        Ok(SignerSet { threshold, keys })
    }

    async fn read_backlog_page(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        anchor_height: Height,
        scope: RetentionScope,
    ) -> Result<BacklogPage> {
        BacklogQuery { stream, from_sequence, anchor_height, scope }.read_page(&self.upstream, &self.proofs).await
    }

    fn get_retry_delay(&self) -> Duration {
        self.upstream.get_retry_delay()
    }

    async fn submit_transactions(&self, transactions: Vec<BatchEntry>) -> Result<Vec<Refusal>> {
        self.submissions.submit_transactions(transactions).await
    }

    async fn exchange_position(&self, signed: SignedPosition, replies: RequiredReplies) -> Result<PositionReply> {
        self.positions.exchange_position(signed, replies).await
    }

    async fn serve_node_request(self: Arc<Self>, request: Request, _handler: Next) -> Result<Response> {
        self.forwarder.forward_request(request).await
    }
}
