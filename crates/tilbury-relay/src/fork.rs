//! The calls that turn a fork into a frozen contract.

use std::sync::Arc;

use tilbury_client::Gateway;
use tilbury_types::{FinalityProof, Height, Proof, Term};

use crate::calldata::get_signature;
use crate::planner::Planner;
use crate::{BridgeState, RelayError};

/// A proof, and the gateway that served it.
#[derive(Clone)]
pub(crate) struct Claim {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) proof: Proof,
}

/// Two final blocks that cannot be on one chain.
#[derive(Clone)]
pub(crate) struct Fork {
    pub(crate) height: Height,
    /// `None` stands for the contract's finalized block.
    pub(crate) known: Option<Claim>,
    pub(crate) rival: Claim,
}

/// The calldata of the next transaction for a fork.
pub(crate) enum ForkCall {
    /// The contract lacks a set that signed the evidence.
    SetChange(Vec<u8>),
    /// `submitProof`, which succeeds even if it does not freeze the contract.
    Proof(Vec<u8>),
    /// `submitConflict`, which freezes the contract or reverts.
    Conflict(Vec<u8>),
}

impl Fork {
    pub(crate) async fn plan_call(&self, state: &BridgeState) -> Result<ForkCall, RelayError> {
        let planner = Planner { state, gateway: &self.rival.gateway };
        let (rival, known) = match (&self.rival.proof, &self.known) {
            (Proof::Finality(rival), Some(Claim { gateway, proof: Proof::Finality(known) }))
                if rival.get_proven_header().height == known.get_proven_header().height =>
            {
                let planners = [&planner, &Planner { state, gateway }];
                let [rival, known] = fetch_evidence_of_common_set(planners, [rival.clone(), known.clone()]).await?;
                (Proof::Finality(rival), Some(Proof::Finality(known)))
            }
            (Proof::Finality(rival), None) => {
                let term = state.parameters.get_term(rival.get_proven_header().height).max(state.get_oldest_term());
                (Proof::Finality(planner.fetch_earliest_certificate(rival.clone(), term).await?), None)
            }
            (rival, known) => (rival.clone(), known.as_ref().map(|claim| claim.proof.clone())),
        };
        let terms = || [&rival].into_iter().chain(&known).filter_map(get_signature).map(|(term, _)| term);
        let (oldest_term, newest_term) = (terms().min().unwrap_or_default(), terms().max().unwrap_or_default());
        if oldest_term < state.get_oldest_term() {
            return Err(RelayError::SetNotHeld(oldest_term));
        }
        if newest_term > state.get_known_term() {
            // A checkpoint drops the older sets, and replaces the contract's finalized block.
            let step = planner.fetch_set_change(if known.is_some() { oldest_term } else { Term(0) }).await?;
            return Ok(ForkCall::SetChange(planner.encode_update(&step).await?));
        }
        Ok(match known {
            Some(known) => ForkCall::Conflict(planner.encode_conflict(&rival, &known).await?),
            None => ForkCall::Proof(planner.encode_update(&rival).await?),
        })
    }
}

/// Replaces two proofs of different blocks at one height with two whose signing sets both chains have.
async fn fetch_evidence_of_common_set(
    [first_planner, second_planner]: [&Planner<'_>; 2],
    [mut first, mut second]: [FinalityProof; 2],
) -> Result<[FinalityProof; 2], RelayError> {
    let parameters = &first_planner.state.parameters;
    loop {
        let (header, other_header) = (first.get_proven_header(), second.get_proven_header());
        let term = parameters.get_term(header.height);
        // The blocks that elected two different sets differ too.
        let height = if header.validator_set_hash != other_header.validator_set_hash {
            parameters.get_election_height(term)
        } else if header.elected_set_hash != other_header.elected_set_hash {
            parameters.get_election_height(parameters.get_elected_term(header.height))
        } else {
            header.height
        };
        if height == header.height {
            return Ok([
                first_planner.fetch_earliest_certificate(first, term).await?,
                second_planner.fetch_earliest_certificate(second, term).await?,
            ]);
        }
        (first, second) = (first_planner.fetch_finality(height).await?, second_planner.fetch_finality(height).await?);
    }
}
