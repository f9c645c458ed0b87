//! The proofs that an edge gets from its gateways: each set change once, and account records in batches.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use tilbury_api::{AccountsProof, AccountsRequest, MAX_PROVEN_ACCOUNT_COUNT, paths};
use tilbury_client::GatewayError;
use tilbury_client::internal::check_account_paths;
use tilbury_light::{CatchUpPage, LightClient, PlanError};
use tilbury_node::get_time_ms;
use tilbury_types::state::StatePath;
use tilbury_types::{Address, FinalityProof, HandoffProof, Height, Proof, Term, decode, encode};

use super::batcher::Batcher;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::RequestKind;
use super::verifier::{CheckResult, ProofVerifier};
use crate::failure::{Failure, Result};

/// It delays a payment only if that arrives during an audit.
const MIN_ACCOUNT_BATCH_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CACHED_HANDOFF_COUNT: usize = 64;
/// At most 48 MiB, and typically 4 MB.
const MAX_CACHED_PAGE_COUNT: usize = 1024;

pub(super) struct UpstreamProofs {
    pub(super) verifier: Arc<ProofVerifier>,
    pub(super) handoffs: Cache<Term, Arc<HandoffProof>>,
    /// By the client's term, and the tip's signing and elected terms. The steps of a page lead to every such tip.
    pages: Cache<[Term; 3], Arc<CatchUpPage>>,
    accounts: Batcher<Address, Arc<FinalityProof>, StatePath>,
}

pub(super) fn build_handoff_request(term: Term) -> UpstreamRequest {
    UpstreamRequest::new_get(paths::fill_path(paths::HANDOFF_PROOF, term))
}

/// Advances `client` by one set with the handoff in `body`.
pub(super) fn apply_handoff(client: &mut LightClient, body: &[u8]) -> CheckResult<Arc<HandoffProof>> {
    let known_term = client.get_known_term();
    match decode(body)? {
        Proof::Handoff(proof) if proof.finality.get_signer_term(client.get_parameters()) == known_term => {
            client.verify_handoff(&proof, get_time_ms()).map(|_| Arc::new(proof)).map_err(GatewayError::InvalidProof)
        }
        _ => Err(GatewayError::Malformed(format!("the proof is not a handoff from term {known_term}"))),
    }
}

/// Returns the request for the page from `known_term`, which a gateway answers once it has finalized `height`.
pub(super) fn build_page_request(known_term: Term, height: Height) -> UpstreamRequest {
    UpstreamRequest::new_get(format!("{}?term={known_term}&height={}", paths::CATCH_UP, height.0.saturating_add(1)))
}

/// Returns the page in `body`, if `client` accepts it and its head is not below `min_height`.
fn verify_page(mut client: LightClient, body: &[u8], min_height: Height) -> CheckResult<Arc<CatchUpPage>> {
    let page = CatchUpPage::from_bytes(body).map_err(GatewayError::InvalidProof)?;
    client.verify_page(&page, get_time_ms()).map_err(GatewayError::InvalidProof)?;
    match page.head.as_ref().map(|head| head.get_proven_header().height) {
        Some(height) if height < min_height => Err(GatewayError::ForeignHeight { height, expected_height: min_height }),
        _ => Ok(Arc::new(page)),
    }
}

impl UpstreamProofs {
    pub(super) fn start(verifier: Arc<ProofVerifier>) -> Self {
        Self {
            verifier: verifier.clone(),
            handoffs: Cache::new(MAX_CACHED_HANDOFF_COUNT),
            pages: Cache::new(MAX_CACHED_PAGE_COUNT),
            accounts: Batcher::start(
                MAX_PROVEN_ACCOUNT_COUNT,
                size_of_val,
                MIN_ACCOUNT_BATCH_INTERVAL,
                move |addresses| fetch_accounts(verifier.clone(), addresses),
            ),
        }
    }

    pub(super) async fn prove_handoff(&self, term: Term) -> Result<Arc<HandoffProof>> {
        let ProofVerifier { upstream, parameters, .. } = &*self.verifier;
        let fetch_proof = async {
            let signer_term = term.0.checked_sub(1).map(Term).ok_or_else(Failure::new_genesis_handoff)?;
            if parameters.get_root_height(signer_term) > upstream.tips.get_finalized_height() {
                return Err(Failure::new_pending_election(term));
            }
            let client = self.verifier.fetch_root_client(signer_term).await?;
            let parse_proof = |it: UpstreamResponse| std::future::ready(apply_handoff(&mut client.clone(), &it.body));
            upstream.send_request(RequestKind::Proof, &build_handoff_request(term), parse_proof).await
        };
        self.handoffs.get_or_insert_async(&term, fetch_proof).await
    }

    /// Returns a gateway's steps from `known_term`, with the edge's own tip as the head.
    pub(super) async fn plan_catch_up_page(&self, known_term: Term) -> Result<Arc<CatchUpPage>> {
        let ProofVerifier { upstream, parameters, .. } = &*self.verifier;
        let tip = upstream.tips.get_finalized_tip();
        let (tip_proof, height) = (tip.get_proof()?, tip.id.height);
        let head_term = tip_proof.get_signer_term(parameters);
        let build_page = |steps| Arc::new(CatchUpPage { steps, head: Some((**tip_proof).clone()) });
        if known_term > head_term.next() {
            return Err(PlanError::ClientAhead { known_term, head_term }.into());
        } else if known_term > head_term {
            return Ok(build_page(Vec::new()));
        }
        let fetch_page = async {
            let client = self.verifier.fetch_root_client(known_term).await?;
            // A full page takes about 50 ms.
            let parse_page = |response: UpstreamResponse| {
                let client = client.clone();
                response.check_on_blocking_thread(move |body| verify_page(client, body, height))
            };
            upstream.send_request(RequestKind::Backlog, &build_page_request(known_term, height), parse_page).await
        };
        let key = [known_term, head_term, parameters.get_elected_term(height)];
        let page = self.pages.get_or_insert_async(&key, fetch_page).await?;
        Ok(match &page.head {
            Some(head) if head.get_proven_header().height < height => build_page(page.steps.clone()),
            _ => page,
        })
    }

    pub(super) async fn prove_accounts(&self, addresses: Vec<Address>) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
        self.accounts.process_items(addresses).await
    }
}

async fn fetch_accounts(
    verifier: Arc<ProofVerifier>,
    addresses: Vec<Address>,
) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
    let (verifier, upstream) = (&verifier, &verifier.upstream);
    let query = &AccountsRequest { min_height: upstream.tips.get_finalized_height(), addresses };
    let parse_proof = |response: UpstreamResponse| async move {
        let accounts: AccountsProof = decode(&response.body)?;
        check_account_paths(&accounts, &query.addresses)?;
        let proof = verifier.verify_state_header(accounts.header, query.min_height).await?;
        Ok((Arc::new(proof), accounts.paths))
    };
    let request = UpstreamRequest::new_post(paths::ACCOUNT_PROOFS, encode(query));
    upstream.send_request(RequestKind::Accounts, &request, parse_proof).await
}
