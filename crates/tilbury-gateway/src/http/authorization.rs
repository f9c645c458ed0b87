//! What a token that is not a peer's may read on each route. A route without a rule is for peers only.
//!
//! The rules wrap the backend, so they apply equally to an answer that an edge has shared between several clients. Where
//! only the answer names the accounts, it is decoded, and withheld unless it belongs to one of the token's.

use axum::extract::{MatchedPath, Request};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, RequestExt};
use serde::Deserialize;
use tilbury_api::{ControlsView, PaymentQuery, TransactionStatus, paths};
use tilbury_types::{
    Action, Address, ChainId, GovernanceAction, HoldId, HoldingKey, HoldingProof, HoldingValue, Proof, Receipt,
    ReceiptDetail, TransactionBody, TransactionId, decode,
};

use super::admission::Client;
use super::request::{Path, Query};
use crate::access::VerifiedGrant;
use crate::failure::{Failure, Result};
use crate::service::SharedService;

const READ_RECEIPT: &str = "read the receipts of other accounts";

#[derive(Deserialize)]
struct AddressQuery {
    address: Address,
}

pub(super) async fn authorize_request(
    service: SharedService,
    Extension(mut client): Extension<Client>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    if client.get_grant().is_none_or(VerifiedGrant::is_peer) || is_for_any_token(path.as_str()) {
        return Ok(next.run(request).await);
    }
    client.update_consent(&service).await?;
    request.extensions_mut().insert(client.clone());
    let grant = client.get_grant().expect("the client has a token");
    Box::pin(apply_rule(grant, &service.chain_id, path.as_str(), request, next)).await
}

fn is_for_any_token(path: &str) -> bool {
    match path {
        // These concern the chain, and no account.
        paths::STATUS
        | paths::GENESIS
        | paths::OPENAPI
        | paths::VALIDATORS
        | paths::SEATS
        | paths::VALIDATOR_SET
        | paths::GOVERNANCE
        | paths::GOVERNANCE_PROOF
        | paths::BLOCK
        | paths::FINALITY_PROOF
        | paths::ANCESTRY_PROOF
        | paths::HANDOFF_PROOF
        | paths::CATCH_UP
        | paths::COMMIT_FEED
        | paths::CHECKPOINT
        | paths::EVIDENCE => true,
        // These answer with a height and a result code at most.
        paths::TRANSACTION_LOOKUP | paths::KEY_LOOKUP => true,
        // Their handlers charge the quota.
        paths::TRANSACTIONS | paths::SUBMISSION_STREAM => true,
        _ => false,
    }
}

async fn apply_rule(
    grant: &VerifiedGrant,
    chain_id: &ChainId,
    path: &str,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    match path {
        // Their handlers call `Client::check_accounts` on the body, or on each message.
        paths::ACCOUNT_PROOFS | paths::MULTIPLEXED_SUBSCRIPTION | paths::POSITIONS => {}
        paths::ACCOUNT | paths::ACCOUNT_PROOF | paths::HOLDER_PROOF => {
            grant.check_account(request.extract_parts::<Path<Address>>().await?.0)?;
            if path == paths::HOLDER_PROOF {
                let action = "read the proof that this account has no open hold, which has another's record";
                return check_response(grant, next.run(request).await, action, covers_holding).await;
            }
        }
        paths::RECEIPT_PROOFS | paths::STREAM_RANGE | paths::SUBSCRIPTION => {
            grant.check_account(request.extract_parts::<Query<AddressQuery>>().await?.0.address)?;
        }
        paths::ACCOUNT_CONTROLS => {
            if !grant.covers_account(&request.extract_parts::<Path<Address>>().await?.0) {
                return hide_amounts(grant, next.run(request).await).await;
            }
        }
        paths::TRANSACTION => {
            return check_response(grant, next.run(request).await, READ_RECEIPT, covers_status).await;
        }
        paths::KEY_PROOF => return check_response(grant, next.run(request).await, READ_RECEIPT, covers_proof).await,
        paths::PAYMENT_PROOF => {
            let (Path(id), Query(query)) = (request.extract_parts().await?, request.extract_parts().await?);
            if !is_party_of_transaction(grant, chain_id, &query, id) {
                return check_response(grant, next.run(request).await, READ_RECEIPT, covers_proof).await;
            }
        }
        paths::HOLD_PROOF => {
            let Path(id) = request.extract_parts().await?;
            let action = "read this hold, which is not open or belongs to other accounts";
            return check_response(grant, next.run(request).await, action, |grant, body| covers_hold(grant, id, body))
                .await;
        }
        _ => return Err(grant.forbid_action(&format!("use {path}, which is for peers"))),
    }
    Ok(next.run(request).await)
}

/// Returns `response` if it is a refusal or `is_covered` accepts its body, and forbids `action` otherwise.
async fn check_response(
    grant: &VerifiedGrant,
    response: Response,
    action: &str,
    is_covered: impl FnOnce(&VerifiedGrant, &[u8]) -> bool,
) -> Result<Response> {
    let (parts, body) = response.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(Failure::new_internal)?;
    if parts.status.is_success() && !is_covered(grant, &body) {
        return Err(grant.forbid_action(action));
    }
    Ok(Response::from_parts(parts, body.into()))
}

/// Keeps what a payer needs to know of another party: its signers, and whether it can be paid.
async fn hide_amounts(grant: &VerifiedGrant, response: Response) -> Result<Response> {
    if !response.status().is_success() {
        return Ok(response);
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.map_err(Failure::new_internal)?;
    let mut view: ControlsView = serde_json::from_slice(&body).map_err(|_| grant.forbid_action("read this account"))?;
    view.limited_keys.iter_mut().for_each(|key| key.limits.clear());
    Ok(Json(ControlsView { held: Vec::new(), available: Vec::new(), hides_amounts: true, ..view }).into_response())
}

fn covers_payment(grant: &VerifiedGrant, sender: Address, recipient: Option<Address>) -> bool {
    recipient.iter().chain([&sender]).any(|address| grant.covers_account(address))
}

fn covers_status(grant: &VerifiedGrant, body: &[u8]) -> bool {
    serde_json::from_slice(body).is_ok_and(|status| match status {
        TransactionStatus::Final { receipt, .. } => {
            covers_payment(grant, receipt.sender, receipt.transfer.map(|transfer| transfer.recipient))
        }
        TransactionStatus::Unknown | TransactionStatus::Queued | TransactionStatus::Pending => true,
    })
}

fn covers_proof(grant: &VerifiedGrant, body: &[u8]) -> bool {
    let covers_receipt = |receipt: &Receipt| match &receipt.detail {
        ReceiptDetail::Transfer { transfer, .. } => covers_payment(grant, receipt.sender, Some(transfer.recipient)),
        // The replaced key needs the fate of the transaction that has replaced it. Any token can read the signers.
        ReceiptDetail::Governance(request) if matches!(request.action, GovernanceAction::SetSigners(_)) => {
            grant.names_account(&receipt.sender)
        }
        _ => grant.covers_account(&receipt.sender),
    };
    matches!(decode(body), Ok(Proof::Payment(proof)) if proof.receipts.iter().all(|it| covers_receipt(&it.receipt)))
}

/// A proof of absence contains the neighbouring record, so requests for arbitrary IDs would list every hold.
fn covers_hold(grant: &VerifiedGrant, id: HoldId, body: &[u8]) -> bool {
    match decode::<HoldingProof>(body).map(|proof| proof.path.leaf) {
        Ok(Some((key, HoldingValue::Hold(open)))) if key == HoldingKey::Hold(id) => {
            covers_payment(grant, open.holder, Some(open.hold.transfer.recipient))
        }
        _ => false,
    }
}

fn covers_holding(grant: &VerifiedGrant, body: &[u8]) -> bool {
    decode::<HoldingProof>(body).is_ok_and(|proof| match proof.path.leaf {
        Some((HoldingKey::Hold(id), _)) => covers_hold(grant, id, body),
        Some((HoldingKey::Holder(address) | HoldingKey::Admission(_, address), _)) => grant.covers_account(&address),
        Some((HoldingKey::Restriction(_), _)) | None => true,
    })
}

/// Returns whether `query` has a compound transaction that yields `receipt_id`, and one of whose parties `grant` covers.
fn is_party_of_transaction(
    grant: &VerifiedGrant,
    chain_id: &ChainId,
    query: &PaymentQuery,
    receipt_id: TransactionId,
) -> bool {
    let bytes = query.transaction.as_ref().and_then(|text| hex::decode(text).ok());
    let Some(body) = bytes.and_then(|bytes| decode::<TransactionBody>(&bytes).ok()) else { return false };
    let Action::Compound(compound) = &body.action else { return false };
    let id = body.compute_id(chain_id);
    // Each leg can have a second receipt, for a fee that another account pays.
    compound.list_parties(&body.sender).iter().any(|party| grant.covers_account(party))
        && (0..2 * compound.count_legs()).any(|position| id.to_receipt_id(position) == receipt_id)
}
