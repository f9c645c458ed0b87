//! Proofs of open holds, and of the amounts that they reserve.

use axum::extract::Extension;
use tilbury_api::{ErrorCode, paths};
use tilbury_types::{Address, HoldId, HoldingKey, HoldingProof};

use super::governance::prove_governance;
use super::request::Path;
use super::response::{Binary, BinaryBody};
use crate::failure::{Failure, Result};
use crate::node_backend::{NodeBackend, NodeState};

async fn prove_holding(state: &NodeBackend, key: HoldingKey) -> Result<Binary> {
    let (ledger, governance) = prove_governance(state).await?;
    let Some(path) = ledger.prove_holding(&key) else {
        return Err(Failure::new(ErrorCode::NotFinal, "no final header commits to a state of protocol version 4 yet"));
    };
    Ok(Binary::encode(&HoldingProof { governance, path }))
}

/// Proves an open hold, or that no hold with this ID is open, against the latest finalized header.
#[utoipa::path(get, path = paths::HOLD_PROOF, tag = "proofs", params(("id" = String, Path)),
    responses((status = 200, description = "Borsh `HoldingProof`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_hold_proof(Extension(state): NodeState, Path(id): Path<HoldId>) -> Result<Binary> {
    prove_holding(&state, HoldingKey::Hold(id)).await
}

/// Proves the sums of an account's open holds against the latest finalized header.
#[utoipa::path(get, path = paths::HOLDER_PROOF, tag = "proofs", params(("address" = String, Path)),
    responses((status = 200, description = "Borsh `HoldingProof`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_holder_proof(Extension(state): NodeState, Path(address): Path<Address>) -> Result<Binary> {
    prove_holding(&state, HoldingKey::Holder(address)).await
}
