//! Each gateway's chain, verified from the contract's trusted state, and the comparison of those chains.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures_util::future::{join_all, select_ok};
use tilbury_client::{Gateway, GatewayError, GatewayPool, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_types::{BlockId, FinalityProof, Height, Proof, Term};

use crate::fork::{Claim, Fork};
use crate::planner::{Planner, limit_request};
use crate::{BridgeState, RelayError};

/// What one gateway has proven.
struct View {
    gateway: Arc<Gateway>,
    /// A client that follows only this gateway. `None` stands for the contract's trusted state.
    client: Option<LightClient>,
    /// The latest verified head. It is kept while the gateway fails, because it can still show a fork.
    head: Option<FinalityProof>,
}

/// A gateway that has proven its head, the contract's finalized block, and every lower head of another gateway.
pub(crate) struct Source {
    gateway: Arc<Gateway>,
    pub(crate) client: LightClient,
    pub(crate) head: FinalityProof,
    /// A conflict between the head and a later answer of the same gateway.
    pub(crate) fork: OnceLock<Fork>,
}

/// The views of all gateways.
pub(crate) struct Views {
    views: Vec<View>,
    /// A client with the contract's trusted state.
    trusted: Option<LightClient>,
    /// A verified fork. It stays when its gateways stop showing it.
    pub(crate) fork: Option<Fork>,
}

/// Advances `client` to the gateway's head, and returns that. After a timeout, `client` keeps the pages that arrived.
async fn verify_head(planner: &Planner<'_>, client: &mut LightClient) -> Result<FinalityProof, GatewayError> {
    limit_request(async {
        loop {
            let page = planner.fetch_catch_up_page(client.get_known_term()).await?;
            client.verify_page(&page, get_unix_time_ms()).map_err(GatewayError::InvalidProof)?;
            if let Some(head) = page.head {
                return Ok(head);
            }
        }
    })
    .await
}

/// Returns the fork with which `gateway` has frozen `client`. `find_claim` returns the proof of the client's own block.
fn convert_conflict(
    client: &LightClient,
    gateway: &Arc<Gateway>,
    find_claim: impl FnOnce(BlockId) -> Option<Claim>,
) -> Option<Fork> {
    let conflict = client.get_conflict()?;
    let rival = Claim { gateway: gateway.clone(), proof: conflict.conflicting_proof.clone()? };
    Some(Fork {
        height: conflict.conflicting.header.height,
        known: find_claim(conflict.trusted.header.compute_id()),
        rival,
    })
}

impl View {
    async fn update_head(&mut self, state: &BridgeState, trusted: &LightClient) -> Result<Source, RelayError> {
        let client = self.client.get_or_insert_with(|| trusted.clone());
        let head = self.head.insert(verify_head(&Planner { state, gateway: &self.gateway }, client).await?).clone();
        Ok(Source { gateway: self.gateway.clone(), client: client.clone(), head, fork: OnceLock::new() })
    }

    fn get_claim(&self) -> Option<(BlockId, Option<Claim>)> {
        let head = self.head.as_ref()?;
        let claim = Claim { gateway: self.gateway.clone(), proof: Proof::Finality(head.clone()) };
        Some((head.get_proven_header().compute_id(), Some(claim)))
    }
}

/// Final blocks with their proofs. The contract's own block has none.
type KnownBlocks = BTreeMap<BlockId, Option<Claim>>;

impl Source {
    /// Returns the gateway's verified proof of its block at `height`. Its set can be newer than that of the head.
    pub(crate) async fn prove_block(&self, state: &BridgeState, height: Height) -> Result<FinalityProof, RelayError> {
        let planner = Planner { state, gateway: &self.gateway };
        let (proof, mut client, mut head) =
            (planner.fetch_finality(height).await?, self.client.clone(), self.head.clone());
        if proof.get_signer_term(&state.parameters) > client.get_known_term() {
            head = verify_head(&planner, &mut client).await.inspect_err(|_| self.record_conflict(&client, &head))?;
        }
        let result = client.verify_finality(&proof, get_unix_time_ms());
        self.record_conflict(&client, &head);
        Ok(result.map(|_| proof).map_err(GatewayError::InvalidProof)?)
    }

    /// Returns the term whose set has signed the gateway's present head. It can have begun since `head` was verified.
    pub(crate) async fn fetch_signing_term(&self, planner: &Planner<'_>) -> Result<Term, GatewayError> {
        let mut client = self.client.clone();
        let head =
            verify_head(planner, &mut client).await.inspect_err(|_| self.record_conflict(&client, &self.head))?;
        Ok(head.get_signer_term(&planner.state.parameters))
    }

    /// Sets `fork` if `client`, which had verified `head`, is frozen.
    fn record_conflict(&self, client: &LightClient, head: &FinalityProof) {
        if let Some(fork) = convert_conflict(client, &self.gateway, |_| Some(self.build_claim(head.clone()))) {
            self.fork.get_or_init(|| fork);
        }
    }

    fn build_claim(&self, proof: FinalityProof) -> Claim {
        Claim { gateway: self.gateway.clone(), proof: Proof::Finality(proof) }
    }

    /// Compares the gateway's chain with each of `blocks` that is not above its head.
    async fn find_fork(&self, state: &BridgeState, blocks: &KnownBlocks) -> Result<Option<Fork>, RelayError> {
        let head_id = self.head.get_proven_header().compute_id();
        let compare_block = async |(id, claim): (&BlockId, &Option<Claim>)| {
            let proof = limit_request(async { Ok(self.prove_block(state, id.height).await) }).await??;
            let is_rival = proof.get_proven_header().compute_id() != *id;
            let rival = self.build_claim(proof);
            Ok(is_rival.then(|| Fork { height: id.height, known: claim.clone(), rival }))
        };
        // An honest gateway can lack the headers of earlier terms.
        let heights = state.parameters.get_root_height(state.get_oldest_term())..=head_id.height;
        let lower_blocks = blocks.iter().filter(|(id, _)| heights.contains(&id.height) && **id != head_id);
        let results = join_all(lower_blocks.map(compare_block)).await;
        results.into_iter().filter_map(Result::transpose).min_by_key(Result::is_err).transpose()
    }
}

impl Views {
    pub(crate) fn new(pool: &GatewayPool) -> Self {
        let create_view = |gateway: &Arc<Gateway>| View { gateway: gateway.clone(), client: None, head: None };
        Self { views: pool.get_gateways().iter().map(create_view).collect(), trusted: None, fork: None }
    }

    /// Restarts every view from the contract's finalized block and oldest set, if either has changed.
    pub(crate) async fn load_trusted_state(&mut self, state: &BridgeState) -> Result<LightClient, RelayError> {
        if let Some(trusted) = &self.trusted
            && (trusted.get_finalized().get_id(), trusted.get_term()) == (state.finalized, state.get_oldest_term())
        {
            return Ok(trusted.clone());
        }
        let fetch_client = async |view: &View| Planner { state, gateway: &view.gateway }.fetch_trusted_client().await;
        let trusted = select_ok(self.views.iter().map(|view| Box::pin(fetch_client(view)))).await?.0;
        for view in &mut self.views {
            view.client = None;
            view.head.take_if(|head| head.get_signer_term(&state.parameters) < trusted.get_term());
        }
        Ok(self.trusted.insert(trusted).clone())
    }

    /// Verifies and compares the chains of all gateways, and returns a result for each. It sets `fork` if they differ.
    pub(crate) async fn update_sources(
        &mut self,
        state: &BridgeState,
        trusted: &LightClient,
    ) -> Vec<Result<Source, RelayError>> {
        let mut blocks = KnownBlocks::from([(state.finalized, None)]);
        blocks.extend(self.views.iter().filter_map(View::get_claim));
        let sources = join_all(self.views.iter_mut().map(|view| view.update_head(state, trusted))).await;
        blocks.extend(self.views.iter().filter_map(View::get_claim));
        let check_source = async |(view, source): (&mut View, Result<Source, RelayError>)| match source {
            Ok(source) => match source.find_fork(state, &blocks).await {
                Ok(fork) => (Ok(source), fork),
                Err(cause) => (Err(cause), source.fork.into_inner()),
            },
            Err(cause @ RelayError::Gateway(GatewayError::InvalidProof(_))) => {
                let find_claim = |id| blocks.get(&id).cloned().flatten();
                let fork = view.client.take().and_then(|client| convert_conflict(&client, &view.gateway, find_claim));
                (Err(cause), fork)
            }
            Err(cause) => (Err(cause), None),
        };
        let (sources, forks): (_, Vec<_>) =
            join_all(self.views.iter_mut().zip(sources).map(check_source)).await.into_iter().unzip();
        self.fork = forks.into_iter().flatten().min_by_key(|fork| fork.known.is_some());
        sources
    }
}
