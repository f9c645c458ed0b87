//! The search for two certificates of one height, which name the keys that have signed both sides of a fork.

use std::collections::BTreeSet;
use std::time::Duration;

use tilbury_api::paths;
use tilbury_light::LightClient;
use tilbury_types::{Header, Height, Proof};

use super::QueryClient;
use super::cross_check::fetch_ancestor;
use crate::{ClientError, Gateway, get_unix_time_ms, limit_response_time};

/// Number of heights in a search. A gateway that finalizes several blocks at once has no certificate of the lower ones.
const SEARCH_HEIGHT_COUNT: usize = 32;

fn has_evidence(light_client: &LightClient) -> bool {
    light_client.get_conflict().is_some_and(|conflict| !conflict.to_evidence().is_empty())
}

/// Returns whether `header` names the set of `verifier` for its own term.
fn has_own_set(header: &Header, verifier: &LightClient) -> bool {
    let (chain_id, parameters) = (*verifier.get_chain_id(), *verifier.get_parameters());
    let set = verifier.get_validator_set(verifier.get_term());
    set.and_then(|set| LightClient::from_trusted_header(chain_id, parameters, header.clone(), set.clone())).is_some()
}

/// Returns whether `header` is the finalized block of one of `verifiers`, or `gateway` proves that it is an ancestor of one.
async fn is_on_either_side(gateway: &Gateway, header: &Header, verifiers: &[LightClient], timeout: Duration) -> bool {
    for verifier in verifiers {
        if verifier.get_finalized().get_header() == header
            || (fetch_ancestor(gateway, &mut verifier.clone(), header.height, timeout).await)
                .is_some_and(|ancestor| ancestor.get_header() == header)
        {
            return true;
        }
    }
    false
}

impl QueryClient {
    /// If the state is frozen by a conflict that names no offender, replaces it with one that does, if the gateways of both
    /// forks serve one. A gateway normally proves a block with its latest certificate, and those of two forks rarely have the
    /// same height.
    ///
    /// # Errors
    /// Returns [`ClientError::Storage`] if the state is not writable.
    pub async fn collect_evidence(&mut self) -> Result<(), ClientError> {
        let Some(conflict) = self.light_client.get_conflict().filter(|_| !has_evidence(&self.light_client)) else {
            return Ok(());
        };
        let headers = [&conflict.trusted, &conflict.conflicting].map(|claim| claim.header.clone());
        // A forged checkpoint names a set of the forger's choice, which must not displace the evidence of that forgery.
        // So each side of the conflict must then have one of the two blocks, and both must name the set that signed them.
        let needs_common_set = !conflict.to_checkpoint_evidence().is_empty();
        let mut verifiers = Vec::new();
        for header in &headers {
            verifiers.extend(self.fetch_state_at(header).await.ok());
        }
        let pool = self.get_pool().clone();
        let timeout = self.config.response_timeout;
        // A gateway that fails is not asked for the lower heights.
        let mut usable_indices = BTreeSet::from_iter(0..pool.get_gateways().len());
        for height in (1..=headers[0].height.min(headers[1].height).0).rev().take(SEARCH_HEIGHT_COUNT).map(Height) {
            let path = format!("{}?height={height}&own_certificate=true", paths::FINALITY_PROOF);
            let answers = pool.query_gateways(
                |index| usable_indices.contains(&index),
                |_, gateway| limit_response_time(timeout, gateway.fetch_binary(&path)),
            );
            let mut claims = Vec::new();
            for (gateway_index, result) in answers.collect_all().await {
                let gateway = pool.get_gateway(gateway_index);
                match result {
                    Ok(Proof::Finality(proof)) => {
                        let mut results = verifiers.iter().enumerate().filter_map(|(index, verifier)| {
                            Some((index, verifier.verify_claim(&proof, get_unix_time_ms()).ok()?))
                        });
                        if let Some((index, claim)) = results.next()
                            && (!needs_common_set
                                || has_own_set(claim.get_header(), &verifiers[index])
                                    && is_on_either_side(gateway, claim.get_header(), &verifiers, timeout).await)
                        {
                            claims.push((index, claim));
                        }
                    }
                    Err(error) if error.is_missing_item() => {}
                    _ => drop(usable_indices.remove(&gateway_index)),
                }
            }
            for (first, second) in claims.iter().flat_map(|first| claims.iter().map(move |second| (first, second))) {
                if first.0 == second.0 || !needs_common_set {
                    // The state is frozen already.
                    let _ = self.light_client.cross_check_claims(&first.1, &second.1);
                }
            }
            if has_evidence(&self.light_client) || usable_indices.len() < 2 {
                break;
            }
        }
        self.save_state()
    }
}
