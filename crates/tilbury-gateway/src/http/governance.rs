//! The roles, the assets and the controls of accounts.

use std::sync::Arc;

use axum::Json;
use axum::extract::Extension;
use tilbury_api::{AmountView, ControlsView, ErrorCode, GovernanceView, LimitView, LimitedKeyView, paths};
use tilbury_ledger::{AccountControls, AssetBudget, FinalizedState, LimitedKey};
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

fn to_key_view(ledger: &FinalizedState, LimitedKey { key, expiry_s, budgets }: &LimitedKey) -> LimitedKeyView {
    let (assets, time_ms) = (&ledger.get_governance().assets, ledger.get_time_ms());
    let to_view = |budget: &AssetBudget| LimitView::new(assets, &budget.limit, budget.sum_costs(time_ms));
    LimitedKeyView { key: *key, expiry_s: *expiry_s, limits: budgets.iter().map(to_view).collect() }
}

/// Returns the signers, limited keys, freezes, missing admissions and held amounts of an account.
#[utoipa::path(get, path = paths::ACCOUNT_CONTROLS, tag = "chain", params(("address" = String, Path)),
    responses((status = 200, description = "The account's controls", body = ControlsView)))]
pub(super) async fn get_controls(
    Extension(state): NodeState,
    Path(address): Path<Address>,
) -> Result<Json<ControlsView>> {
    let (ledger, _) = get_proven_state(&state)?;
    let AccountControls { signers, frozen_assets, is_removed, limited_keys, .. } =
        ledger.get_account_controls(&address);
    let (threshold, signers) = signers.map_or((1, vec![address]), |signers| (signers.threshold, signers.keys));
    let get_code = |asset: AssetId| AmountView::new(&ledger.get_governance().assets, asset, Amount(0)).asset;
    let frozen_assets = frozen_assets.into_iter().map(get_code).collect();
    let unadmitted_assets = ledger.list_unadmitted_assets(&address).into_iter().map(get_code).collect();
    let (mut held, mut available) = (Vec::new(), Vec::new());
    for (asset, balance) in ledger.get_account(&address).unwrap_or_default().balances {
        let (Amount(held_units), assets) = (ledger.get_held_amount(address, asset), &ledger.get_governance().assets);
        held.extend((held_units > 0).then(|| AmountView::new(assets, asset, Amount(held_units))));
        available.push(AmountView::new(assets, asset, Amount(balance.0.saturating_sub(held_units))));
    }
    Ok(Json(ControlsView {
        address,
        threshold,
        signers,
        limited_keys: limited_keys.iter().map(|key| to_key_view(&ledger, key)).collect(),
        frozen_assets,
        is_removed,
        unadmitted_assets,
        held,
        available,
        hides_amounts: false,
        is_absent: ledger.get_account(&address).is_none(),
        height: Some(ledger.get_header().height),
    }))
}

/// Proves the roles, and each asset with its supply and fees, against the latest finalized header.
#[utoipa::path(get, path = paths::GOVERNANCE_PROOF, tag = "proofs",
    responses((status = 200, description = "Borsh `Proof::Governance`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_governance_proof(Extension(state): NodeState) -> Result<Binary> {
    Ok(Binary::encode(&Proof::Governance(prove_governance(&state).await?.1)))
}

/// Returns the finalized state with the proof of its governance state.
pub(super) async fn prove_governance(state: &NodeBackend) -> Result<(FinalizedState, GovernanceProof)> {
    let (ledger, proof) = get_proven_state(state)?;
    let Some((proof, (header, path))) = proof.zip(ledger.prove_governance()) else {
        return Err(Failure::new(ErrorCode::NotFinal, "no final header commits to a state of protocol version 2 yet"));
    };
    // A client that catches up next must find this header.
    state.prover.tips.wait_for_anchor(header.height.next()).await?;
    Ok((ledger, GovernanceProof { header: HeaderProof::Finality((*proof).clone()), path }))
}
