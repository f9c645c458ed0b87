//! The proofs that an edge gets from its gateways: each set change and ancestry proof once, and account records in batches.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quick_cache::sync::Cache;
use tilbury_api::{AccountsProof, AccountsRequest, FinalityMode, MAX_PROVEN_ACCOUNT_COUNT, paths};
use tilbury_client::GatewayError;
use tilbury_client::internal::check_account_paths;
use tilbury_light::CatchUpPage;
use tilbury_types::state::StatePath;
use tilbury_types::{
    Address, AncestryProof, ChainParameters, FinalityProof, HandoffProof, Header, HeaderProof, Height, Proof, Term,
    decode, encode,
};

use super::batcher::Batcher;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;
use crate::prover::is_ancestor;

/// It delays a payment only if that arrives during an audit.
const MIN_ACCOUNT_BATCH_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CACHED_ANCESTRY_PROOF_COUNT: usize = 8192;
const MAX_CACHED_HANDOFF_COUNT: usize = 64;
/// At most 48 MiB, and typically 4 MB.
const MAX_CACHED_PAGE_COUNT: usize = 1024;

pub(super) struct UpstreamProofs {
    upstream: Arc<Upstream>,
    parameters: ChainParameters,
    /// By height and anchor height.
    ancestry_proofs: Cache<(Height, Height), Arc<AncestryProof>>,
    pub(super) handoffs: Cache<Term, Arc<HandoffProof>>,
    /// By the client's term, and the tip's signing and elected terms. The steps of a page lead to every such tip.
    pages: Cache<[Term; 3], Arc<CatchUpPage>>,
    accounts: Batcher<Address, Arc<FinalityProof>, StatePath>,
}

pub(super) fn decode_handoff(response: &UpstreamResponse) -> std::result::Result<HandoffProof, GatewayError> {
    match decode(&response.body)? {
        Proof::Handoff(proof) => Ok(proof),
        _ => Err(GatewayError::Malformed("the proof is not a handoff".into())),
    }
}

/// Returns the request for the page from `known_term`, which a gateway answers once it has finalized `height`.
pub(super) fn build_page_request(known_term: Term, height: Height) -> UpstreamRequest {
    UpstreamRequest::new_get(format!("{}?term={known_term}&height={}", paths::CATCH_UP, height.0.saturating_add(1)))
}

/// Checks that `proof` leads to `anchor`, if the edge knows that header.
pub(super) fn check_ancestry(proof: &AncestryProof, anchor: Option<&Header>) -> std::result::Result<(), GatewayError> {
    if anchor.is_none_or(|anchor| (proof.path.is_empty() && proof.header == *anchor) || is_ancestor(proof, anchor)) {
        return Ok(());
    }
    Err(GatewayError::Malformed(format!("the header at height {} is not on the edge's chain", proof.header.height)))
}

impl UpstreamProofs {
    pub(super) fn start(upstream: Arc<Upstream>, parameters: ChainParameters) -> Self {
        Self {
            upstream: upstream.clone(),
            parameters,
            ancestry_proofs: Cache::new(MAX_CACHED_ANCESTRY_PROOF_COUNT),
            handoffs: Cache::new(MAX_CACHED_HANDOFF_COUNT),
            pages: Cache::new(MAX_CACHED_PAGE_COUNT),
            accounts: Batcher::start(MAX_PROVEN_ACCOUNT_COUNT, MIN_ACCOUNT_BATCH_INTERVAL, move |addresses| {
                fetch_accounts(upstream.clone(), addresses)
            }),
        }
    }

    pub(super) async fn prove_handoff(&self, term: Term) -> Result<Arc<HandoffProof>> {
        let fetch_proof = async {
            let request = UpstreamRequest::new_get(paths::fill_path(paths::HANDOFF_PROOF, term));
            self.upstream
                .send_request(RequestKind::Proof, &request, |it| async move { decode_handoff(&it).map(Arc::new) })
                .await
        };
        self.handoffs.get_or_insert_async(&term, fetch_proof).await
    }

    /// Returns a gateway's steps from `known_term`, with the edge's own tip as the head.
    pub(super) async fn plan_catch_up_page(&self, known_term: Term) -> Result<Arc<CatchUpPage>> {
        let tip = self.upstream.tips.get_finalized_tip();
        let (tip_proof, height) = (tip.get_proof()?, tip.id.height);
        let key = [known_term, tip_proof.get_signer_term(&self.parameters), self.parameters.get_elected_term(height)];
        let parse_page = |response: UpstreamResponse| async move {
            CatchUpPage::from_bytes(&response.body).map(Arc::new).map_err(GatewayError::InvalidProof)
        };
        let fetch_page = async {
            self.upstream.send_request(RequestKind::Backlog, &build_page_request(known_term, height), parse_page).await
        };
        let page = self.pages.get_or_insert_async(&key, fetch_page).await?;
        Ok(match &page.head {
            Some(head) if head.get_proven_header().height < height => {
                CatchUpPage { steps: page.steps.clone(), head: Some((**tip_proof).clone()) }.into()
            }
            _ => page,
        })
    }

    pub(super) async fn prove_ancestry(&self, height: Height, anchor_height: Height) -> Result<Arc<AncestryProof>> {
        let fetch_proof = async {
            if let Some(header) = self.upstream.tips.find_header(height).filter(|_| height == anchor_height) {
                return Ok(Arc::new(AncestryProof { header, path: Vec::new() }));
            }
            let path = format!("{}?anchor_height={anchor_height}", paths::fill_path(paths::ANCESTRY_PROOF, height));
            let parse_proof = |response: UpstreamResponse| async move {
                let proof: AncestryProof = decode(&response.body)?;
                if proof.header.height != height {
                    return Err(GatewayError::ForeignHeight { height: proof.header.height, expected_height: height });
                }
                check_ancestry(&proof, self.upstream.tips.find_header(anchor_height).as_ref()).map(|()| Arc::new(proof))
            };
            // A gateway would wait for an anchor that is ahead, and that must not occupy a permit.
            self.upstream.tips.wait_for_anchor(anchor_height).await?;
            self.upstream.send_request(RequestKind::Proof, &UpstreamRequest::new_get(path), parse_proof).await
        };
        self.ancestry_proofs.get_or_insert_async(&(height, anchor_height), fetch_proof).await
    }

    pub(super) async fn prove_accounts(&self, addresses: Vec<Address>) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
        self.accounts.process_items(addresses).await
    }
}

async fn fetch_accounts(
    upstream: Arc<Upstream>,
    addresses: Vec<Address>,
) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
    let mut query = AccountsRequest { min_height: Height(0), addresses };
    loop {
        query.min_height = upstream.tips.get_finalized_height();
        let result = request_accounts(&upstream, &query).await;
        // The edge cannot check an answer whose block it has skipped meanwhile.
        if result.is_ok() || upstream.tips.skipped_height.load(Ordering::Relaxed) <= query.min_height.0 {
            return result;
        }
    }
}

async fn request_accounts(
    upstream: &Upstream,
    query: &AccountsRequest,
) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
    let tips = &upstream.tips;
    let parse_proof = |response: UpstreamResponse| async move {
        let accounts: AccountsProof = decode(&response.body)?;
        check_account_paths(&accounts, &query.addresses)?;
        let HeaderProof::Finality(proof) = accounts.header else {
            return Err(GatewayError::Malformed("the proof of the accounts has no certificate".into()));
        };
        let header = proof.get_proven_header();
        // A node publishes its tip before its state, so the header can be below `min_height`.
        let is_on_chain =
            || tips.find_header(header.height.next()).is_some_and(|child| child.parent_hash == header.compute_hash());
        match tips.wait_for_tip(FinalityMode::DirectChild, header.height).await.and_then(|tip| tip.get_proof().cloned())
        {
            Ok(tip_proof) if tip_proof.get_proven_header() == header => Ok((tip_proof, accounts.paths)),
            Ok(_) if is_on_chain() => Ok((Arc::new(proof), accounts.paths)),
            _ => Err(GatewayError::Malformed(format!(
                "block {} is not a current block of the edge's chain",
                header.height
            ))),
        }
    };
    upstream
        .send_request(
            RequestKind::Accounts,
            &UpstreamRequest::new_post(paths::ACCOUNT_PROOFS, encode(query)),
            parse_proof,
        )
        .await
}
