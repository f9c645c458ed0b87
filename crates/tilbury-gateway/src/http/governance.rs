//! The roles, the assets and the controls of accounts.

use std::sync::Arc;

use axum::Json;
use axum::extract::Extension;
use tilbury_api::{AmountView, ControlsView, ErrorCode, GovernanceView, paths};
use tilbury_ledger::{AccountControls, FinalizedState};
use tilbury_types::{Address, Amount, AssetId, FinalityProof, GovernanceProof, HeaderProof, Proof};

use super::request::Path;
use super::response::{Binary, BinaryBody};
use crate::failure::{Failure, Result};
use crate::node_backend::{NodeBackend, NodeState};

fn get_proven_state(state: &NodeBackend) -> Result<(FinalizedState, Option<Arc<FinalityProof>>)> {
    let proven_state = state.prover.node.get_proven_state();
    proven_state.ok_or_else(|| Failure::new(ErrorCode::NotCaughtUp, "gateway has not loaded the state yet"))
}

/// Returns the roles, and each asset with its supply and fees.
#[utoipa::path(get, path = paths::GOVERNANCE, tag = "chain",
    responses((status = 200, description = "The governance state", body = GovernanceView)))]
pub(super) async fn get_governance(Extension(state): NodeState) -> Result<Json<GovernanceView>> {
    let (ledger, _) = get_proven_state(&state)?;
    Ok(Json(GovernanceView::new(ledger.get_header().height, ledger.get_governance())))
}

/// Returns the signers and the freezes of an account.
#[utoipa::path(get, path = paths::ACCOUNT_CONTROLS, tag = "chain", params(("address" = String, Path)),
    responses((status = 200, description = "The account's controls", body = ControlsView)))]
pub(super) async fn get_controls(
    Extension(state): NodeState,
    Path(address): Path<Address>,
) -> Result<Json<ControlsView>> {
    let (ledger, _) = get_proven_state(&state)?;
    let AccountControls { signers, frozen_assets, is_removed, .. } = ledger.get_account_controls(&address);
    let (threshold, signers) = signers.map_or((1, vec![address]), |signers| (signers.threshold, signers.keys));
    let get_code = |asset: AssetId| AmountView::new(&ledger.get_governance().assets, asset, Amount(0)).asset;
    let frozen_assets = frozen_assets.into_iter().map(get_code).collect();
    Ok(Json(ControlsView { address, threshold, signers, frozen_assets, is_removed }))
}

/// Proves the roles, and each asset with its supply and fees, against the latest finalized header.
#[utoipa::path(get, path = paths::GOVERNANCE_PROOF, tag = "proofs",
    responses((status = 200, description = "Borsh `Proof::Governance`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_governance_proof(Extension(state): NodeState) -> Result<Binary> {
    let (ledger, proof) = get_proven_state(&state)?;
    let Some((proof, (header, path))) = proof.zip(ledger.prove_governance()) else {
        return Err(Failure::new(ErrorCode::NotFinal, "no final header commits to a state of protocol version 2 yet"));
    };
    // A client that catches up next must find this header.
    state.prover.tips.wait_for_anchor(header.height.next()).await?;
    Ok(Binary::encode(&Proof::Governance(GovernanceProof { header: HeaderProof::Finality((*proof).clone()), path })))
}
