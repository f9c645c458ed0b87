//! Checks a gateway's proofs of any age as a client would, so that the edge can replace a false one.
//!
//! The edge's verified tip commits to every earlier header, and each term's root names that term's validator set. So one
//! ancestry proof and one set yield a light client for any term.

use std::sync::Arc;

use quick_cache::sync::Cache;
use tilbury_api::{FinalityMode, paths};
use tilbury_client::GatewayError;
use tilbury_light::{LightClient, Settings};
use tilbury_node::get_time_ms;
use tilbury_types::merkle::{hash_node, hash_root};
use tilbury_types::{
    AncestryProof, ChainId, ChainParameters, FinalityProof, Genesis, Hash, Header, HeaderProof, Height, PaymentProof,
    Term, ValidatorSet, decode, encode,
};

use super::gateway_link::UpstreamRequest;
use super::upstream::{RequestKind, Upstream};
use crate::failure::{Failure, Result};
use crate::prover::{compute_history_root, is_ancestor};
use crate::recent_blocks::CACHED_BLOCK_COUNT;

const MAX_CACHED_ANCESTRY_PROOF_COUNT: usize = 8192;
const MAX_CACHED_CERTIFICATE_COUNT: usize = 1024;
/// Each has a validator set, of 7 KB with 45 seats.
const MAX_CACHED_CLIENT_COUNT: usize = 2048;

/// The outcome of a check of one gateway's answer.
pub(super) type CheckResult<T> = std::result::Result<T, GatewayError>;

impl From<Failure> for GatewayError {
    fn from(failure: Failure) -> Self {
        Self::Refused(failure.0)
    }
}

pub(super) struct ProofVerifier {
    pub(super) upstream: Arc<Upstream>,
    pub(super) chain_id: ChainId,
    /// Those of the chain, without a trusting period.
    pub(super) parameters: ChainParameters,
    /// By height and anchor height.
    ancestry_proofs: Cache<(Height, Height), Arc<AncestryProof>>,
    /// The encodings of valid direct-child certificates, each with its header.
    certificates: Cache<Vec<u8>, ()>,
    root_clients: Cache<Term, LightClient>,
}

/// Returns whether `proof` has the path of `header` in the history of its child. That path consists of the peaks of the
/// header's own history, from the smallest to the largest.
fn is_path_to_child(proof: &AncestryProof, header: &Header) -> bool {
    let top_node = proof.path.iter().copied().reduce(|node, peak| hash_node(&peak, &node));
    proof.header == *header
        && compute_history_root(proof, header.height.next()).is_some()
        && top_node.is_none_or(|node| hash_root(header.height.0, &node) == header.history_root)
}

fn ignore_clock(client: LightClient) -> LightClient {
    client.with_settings(Settings { max_clock_drift_ms: u64::MAX, ..Settings::default() })
}

fn report_foreign_header(height: Height) -> GatewayError {
    GatewayError::Malformed(format!("the header at height {height} is not on the edge's chain"))
}

impl ProofVerifier {
    pub(super) fn new(upstream: Arc<Upstream>, genesis: &Genesis) -> Self {
        Self {
            upstream,
            chain_id: genesis.compute_chain_id(),
            parameters: ChainParameters { trusting_period_ms: u64::MAX, ..genesis.parameters },
            ancestry_proofs: Cache::new(MAX_CACHED_ANCESTRY_PROOF_COUNT),
            certificates: Cache::new(MAX_CACHED_CERTIFICATE_COUNT),
            root_clients: Cache::new(MAX_CACHED_CLIENT_COUNT),
        }
    }

    /// Returns a client that trusts `root` and ignores the clock, or `None` if `root` is not a root that names `set`.
    pub(super) fn create_client(&self, root: Header, set: ValidatorSet) -> Option<LightClient> {
        LightClient::from_trusted_root(self.chain_id, self.parameters, root, Arc::new(set)).map(ignore_clock)
    }

    /// Returns a client that trusts the header of `client`, and ignores the clock.
    pub(super) fn convert_client(&self, client: &LightClient) -> Option<LightClient> {
        let (header, set) = (client.get_finalized().get_header(), client.get_validator_set(client.get_term())?);
        let converted = LightClient::from_trusted_header(self.chain_id, self.parameters, header.clone(), set.clone());
        converted.map(ignore_clock).or_else(|| self.create_client(header.clone(), (**set).clone()))
    }

    /// Returns a client at the root of `term`, once that is final.
    pub(super) async fn fetch_root_client(&self, term: Term) -> Result<LightClient> {
        let fetch_client = async {
            let root = self.fetch_header(self.parameters.get_root_height(term)).await?;
            let report_mismatch = || GatewayError::Malformed(format!("the root of term {term} names another set"));
            let parse_set = |body: &[u8]| self.create_client(root.clone(), decode(body)?).ok_or_else(report_mismatch);
            let request = UpstreamRequest::new_get(paths::fill_path(paths::VALIDATOR_SET, term));
            self.upstream.send_request(RequestKind::Proof, &request, |it| std::future::ready(parse_set(&it.body))).await
        };
        self.root_clients.get_or_insert_async(&term, Box::pin(fetch_client)).await
    }

    /// Returns the header at `height`. It waits for one that is slightly above the edge's tip.
    async fn fetch_header(&self, height: Height) -> Result<Header> {
        let tips = &self.upstream.tips;
        tips.wait_for_tip(FinalityMode::Commit, height).await?;
        if let Some(header) = tips.find_header(height) {
            return Ok(header);
        }
        // The committed tip can have passed `height` before the finalized one has reached it.
        let tip = tips.wait_for_tip(FinalityMode::DirectChild, height).await?;
        if tip.id.height == height {
            return Ok(tip.header.clone());
        }
        let proof = self.fetch_ancestry(height, tip.id.height, |proof| is_ancestor(proof, &tip.header)).await?;
        Ok(proof.header.clone())
    }

    /// Returns the `history_root` of the header at `height`. As on a gateway, only its parent has to be final.
    async fn fetch_history_root(&self, height: Height) -> Result<Hash> {
        let tips = &self.upstream.tips;
        tips.wait_for_anchor(height).await?;
        let tip = tips.get_tip(FinalityMode::Commit);
        if height <= tip.id.height {
            return Ok(self.fetch_header(height).await?.history_root);
        }
        let proof = self.fetch_ancestry(tip.id.height, height, |proof| is_path_to_child(proof, &tip.header)).await?;
        Ok(compute_history_root(&proof, height).expect("the path is verified"))
    }

    pub(super) async fn prove_ancestry(&self, height: Height, anchor_height: Height) -> Result<Arc<AncestryProof>> {
        if height == anchor_height {
            return Ok(Arc::new(AncestryProof { header: self.fetch_header(height).await?, path: Vec::new() }));
        }
        let root = self.fetch_history_root(anchor_height).await?;
        self.fetch_ancestry(height, anchor_height, |proof| compute_history_root(proof, anchor_height) == Some(root))
            .await
    }

    /// Returns the first proof of `height` against `anchor_height` that satisfies `is_valid`.
    async fn fetch_ancestry(
        &self,
        height: Height,
        anchor_height: Height,
        is_valid: impl Fn(&AncestryProof) -> bool + Sync,
    ) -> Result<Arc<AncestryProof>> {
        let parse_proof = |body: &[u8]| match decode::<AncestryProof>(body)? {
            proof if proof.header.height == height && is_valid(&proof) => Ok(Arc::new(proof)),
            _ => Err(report_foreign_header(height)),
        };
        let fetch_proof = async {
            let path = format!("{}?anchor_height={anchor_height}", paths::fill_path(paths::ANCESTRY_PROOF, height));
            let request = UpstreamRequest::new_get(path);
            self.upstream
                .send_request(RequestKind::Proof, &request, |it| std::future::ready(parse_proof(&it.body)))
                .await
        };
        self.ancestry_proofs.get_or_insert_async(&(height, anchor_height), Box::pin(fetch_proof)).await
    }

    /// Saves [`Self::verify_finality`] the signature check of `proof`, which is a verified direct-child proof.
    pub(super) fn record_certificate(&self, proof: &FinalityProof) {
        self.certificates.insert(encode(&(&proof.header, &proof.certificate)), ());
    }

    /// Verifies the direct-child `proof`, with one signature check for all proofs of a certificate.
    pub(super) async fn verify_finality(&self, proof: &FinalityProof) -> CheckResult<()> {
        let term = proof.get_signer_term(&self.parameters);
        let verify_proof = async || {
            let client = self.fetch_root_client(term).await?;
            client.verify_claim(proof, get_time_ms()).map(drop).map_err(GatewayError::InvalidProof)
        };
        // Above its term, a certificate proves only some ancestors of its header.
        if proof.header.height > self.parameters.get_last_height(term)
            || proof.ancestor.as_ref().is_some_and(|ancestor| !is_ancestor(ancestor, &proof.header))
        {
            return verify_proof().await;
        }
        self.certificates.get_or_insert_async(&encode(&(&proof.header, &proof.certificate)), verify_proof()).await
    }

    /// Verifies the `header` of a proof of the state, which was requested at the finalized `min_height`.
    pub(super) async fn verify_state_header(
        &self,
        header: HeaderProof,
        min_height: Height,
    ) -> CheckResult<FinalityProof> {
        let HeaderProof::Finality(proof) = header else {
            return Err(GatewayError::Malformed("the proof of the state has no certificate".into()));
        };
        let height = proof.get_proven_header().height;
        // A node publishes its tip before its state, so the header can be slightly below `min_height`.
        if min_height.0.saturating_sub(height.0) > CACHED_BLOCK_COUNT as u64 {
            return Err(GatewayError::ForeignHeight { height, expected_height: min_height });
        }
        self.verify_finality(&proof).await.map(|()| proof)
    }

    /// Verifies `proof` for a client that has asked for ancestry proofs up to `anchor_height`, if that is set.
    pub(super) async fn verify_payment(&self, proof: &PaymentProof, anchor_height: Option<Height>) -> CheckResult<()> {
        tilbury_light::check_receipts(proof).map_err(GatewayError::InvalidProof)?;
        let height = proof.header.get_proven_header().height;
        match (&proof.header, anchor_height.filter(|anchor_height| height <= *anchor_height)) {
            (HeaderProof::Finality(finality), None) => self.verify_finality(finality).await,
            (HeaderProof::Ancestry(ancestry), Some(anchor_height)) => {
                let is_valid = if height == anchor_height {
                    *ancestry == *self.prove_ancestry(height, height).await?
                } else {
                    compute_history_root(ancestry, anchor_height) == Some(self.fetch_history_root(anchor_height).await?)
                };
                is_valid.then_some(()).ok_or_else(|| report_foreign_header(height))
            }
            _ => Err(GatewayError::Malformed(format!("block {height} has the wrong kind of proof"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::GenesisBuilder;
    use tilbury_types::merkle::{MerkleTree, hash_history_leaf};

    use super::*;

    #[test]
    fn only_the_true_path_leads_from_a_header_to_its_child() {
        let genesis_header = GenesisBuilder::new(4, 0, 3).build().0.build_header();
        let mut leaves = Vec::new();
        for height in (0..12).map(Height) {
            let history_root = MerkleTree::new(leaves.clone()).compute_root();
            let header = &Header { height, history_root, ..genesis_header.clone() };
            leaves.push(hash_history_leaf(&header.compute_hash()));
            let proof =
                AncestryProof { header: header.clone(), path: MerkleTree::new(leaves.clone()).build_path(height.0) };
            assert!(is_path_to_child(&proof, header));
            assert!(!is_path_to_child(&proof, &Header { slot: header.slot.next(), ..header.clone() }));
            for index in 0..proof.path.len() {
                let [mut changed, mut shortened] = [proof.clone(), proof.clone()];
                changed.path[index].0[0] ^= 1;
                shortened.path.remove(index);
                assert!(!is_path_to_child(&changed, header) && !is_path_to_child(&shortened, header));
            }
        }
    }
}
