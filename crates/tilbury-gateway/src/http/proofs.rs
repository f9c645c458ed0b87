//! The proof endpoints.

use axum::extract::{Extension, State};
use axum::response::IntoResponse;
use tilbury_api::{
    AccountsProof, AccountsRequest, AnchorQuery, ApiError, CatchUpQuery, ErrorCode, FinalityMode, FinalityQuery,
    HeightRange, MAX_PROVEN_ACCOUNT_COUNT, PaymentQuery, ReceiptPage, ReceiptStream, ReceiptsQuery, paths,
};
use tilbury_archive::ReceiptSelector;
use tilbury_types::{AccountProof, Address, HeaderProof, Height, Proof, ReceiptPrefix, Term, TransactionId, decode};

use super::admission::Client;
use super::request::{BufferedBody, Path, Query};
use super::response::{Binary, BinaryBody, CACHEABLE};
use crate::chain_tips::Tip;
use crate::failure::{Failure, Result};
use crate::limits::check_item_count;
use crate::node_backend::{NodeBackend, NodeState};
use crate::prover::{StreamPage, build_finality_proof, build_payment_proof, check_stream_position};
use crate::searched_heights::{SearchStart, compute_first_key_height};
use crate::service::SharedService;

/// Proves that a block is final.
#[utoipa::path(get, path = paths::FINALITY_PROOF, tag = "proofs", params(FinalityQuery),
    responses((status = 200, description = "Borsh `Proof::Finality`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_finality_proof(
    Extension(state): NodeState,
    Query(query): Query<FinalityQuery>,
) -> Result<Binary> {
    let (tip, history) = (state.prover.tips.get_finalized_tip(), state.prover.get_history());
    let proof = match query.height {
        None => (**tip.get_proof()?).clone(),
        Some(height) => {
            let (stores, parameters) = (state.prover.node.get_stores().clone(), state.genesis.parameters);
            let read_proof = move || {
                let tip_proof = build_finality_proof(&history, &tip, height)?;
                // A cross-check yields slashing evidence only with the block's own certificate. A client that follows
                // the tip has dropped the sets of earlier terms.
                let term = tip_proof.get_signer_term(&parameters);
                let own_proof = stores.read_exact_proof(height)?;
                let accepts_any_term = query.own_certificate == Some(true);
                Ok(own_proof
                    .filter(|it| accepts_any_term || it.get_signer_term(&parameters) == term)
                    .unwrap_or(tip_proof))
            };
            state.queues.bulk_reads.run_read(read_proof).await?
        }
    };
    Ok(Binary::encode(&Proof::Finality(proof)))
}

/// Proves that a block is an ancestor of the block at `anchor_height`, by default the finalized one.
#[utoipa::path(get, path = paths::ANCESTRY_PROOF, tag = "proofs", params(("height" = u64, Path), AnchorQuery),
    responses((status = 200, description = "Borsh `AncestryProof`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_ancestry_proof(
    State(service): SharedService,
    Path(height): Path<Height>,
    Query(query): Query<AnchorQuery>,
) -> Result<Binary> {
    let tip = service.tips.wait_for_tip(FinalityMode::DirectChild, height).await?;
    let anchor_height = query.anchor_height.unwrap_or(tip.header.height);
    if height > anchor_height {
        return Err(Failure::new(
            ErrorCode::MalformedRequest,
            format!("height {height} is above anchor_height {anchor_height}"),
        ));
    }
    Ok(Binary::encode(&*service.backend.prove_ancestry(height, anchor_height).await?))
}

/// Proves the validator set of a term with the signatures of the previous set.
#[utoipa::path(get, path = paths::HANDOFF_PROOF, tag = "proofs", params(("term" = u64, Path)),
    responses((status = 200, description = "Borsh `Proof::Handoff`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_handoff_proof(
    State(service): SharedService,
    Path(term): Path<Term>,
) -> Result<impl IntoResponse> {
    Ok((CACHEABLE, Binary::encode(&Proof::Handoff((*service.backend.prove_handoff(term).await?).clone()))))
}

/// Returns the next steps from a client's validator set to the finalized head. Repeat until a page has a head.
#[utoipa::path(get, path = paths::CATCH_UP, tag = "proofs", params(CatchUpQuery),
    responses((status = 200, description = "Borsh `CatchUpPage`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_catch_up_page(
    State(service): SharedService,
    Query(query): Query<CatchUpQuery>,
) -> Result<Binary> {
    // The head of the page must not be signed by a set that a slightly more recent client has dropped.
    service.tips.wait_for_anchor(query.height).await?;
    Ok(Binary::encode(&*service.backend.plan_catch_up_page(query.term).await?))
}

/// Proves the receipt of a transaction, whether it succeeded or failed.
#[utoipa::path(get, path = paths::PAYMENT_PROOF, tag = "proofs", params(("id" = String, Path), PaymentQuery),
    responses((status = 200, description = "Borsh `Proof::Payment`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_payment_proof(
    Extension(state): NodeState,
    Extension(client): Extension<Client>,
    Path(id): Path<TransactionId>,
    Query(PaymentQuery { anchor_height, .. }): Query<PaymentQuery>,
) -> Result<Binary> {
    prove_receipt(&state, &client, ReceiptSelector::Id(id), anchor_height).await
}

/// Proves the first receipt of the latest execution of an idempotency key. The others follow it in its sender's stream.
#[utoipa::path(get, path = paths::KEY_PROOF, tag = "proofs", params(("prefix" = String, Path), AnchorQuery),
    responses((status = 200, description = "Borsh `Proof::Payment`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_key_proof(
    Extension(state): NodeState,
    Extension(client): Extension<Client>,
    Path(prefix): Path<ReceiptPrefix>,
    Query(AnchorQuery { anchor_height }): Query<AnchorQuery>,
) -> Result<Binary> {
    prove_receipt(&state, &client, ReceiptSelector::Key(prefix), anchor_height).await
}

async fn prove_receipt(
    state: &NodeBackend,
    client: &Client,
    selector: ReceiptSelector,
    anchor_height: Option<Height>,
) -> Result<Binary> {
    state.prover.tips.wait_for_anchor(anchor_height.unwrap_or_default()).await?;
    let (prover, history) = (&state.prover, state.prover.get_history());
    let encode_proof = move |tip: &Tip, block| {
        build_payment_proof(&history, tip, anchor_height, block).map(|proof| Binary::encode(&Proof::Payment(proof)))
    };
    let (encode_stored, start) = (encode_proof.clone(), SearchStart::new(prover));
    let read = prover.read_receipts(&state.queues.selector_reads, move |reader, tip| {
        let proof = reader.prove_receipt(selector)?.map(|block| encode_stored(&tip, block));
        Ok((proof, reader.unconfirmed_height, tip.header.height))
    });
    let (proof, unconfirmed_height, last_height) = read.await?;
    if let Some(proof) = proof {
        return proof;
    }
    // A payer can ask for a key before it pays, so that must not depend on the archive of keys that have lapsed.
    let from_height = match selector {
        ReceiptSelector::Id(_) => Height(0),
        ReceiptSelector::Key(_) => compute_first_key_height(&prover.parameters, last_height),
    };
    match prover
        .find_unstored_receipts(&state.queues.selector_reads, &[selector], from_height, &client.get_rate_key())
        .await?
        .remove(0)
    {
        Some(block) => {
            prover.read_receipts(&state.queues.selector_reads, move |_, tip| encode_proof(&tip, block)).await
        }
        None => {
            let first_height = start.get_first_stored_height(prover).max(from_height).max(unconfirmed_height.next());
            let message = format!("heights {first_height} to {last_height} have no receipt for {selector}");
            let heights = HeightRange { first_height, last_height };
            Err(Failure(ApiError::new(ErrorCode::NotFound, message).with_searched_heights(heights)))
        }
    }
}

/// Proves consecutive payments to a lane, or consecutive receipts of a sender.
#[utoipa::path(get, path = paths::RECEIPT_PROOFS, tag = "proofs", params(ReceiptsQuery),
    responses((status = 200, description = "Borsh `ReceiptPage`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_receipt_proofs(
    Extension(state): NodeState,
    Query(query): Query<ReceiptsQuery>,
) -> Result<Binary> {
    let ReceiptsQuery { address, lane, from_sequence, to_sequence, anchor_height } = query;
    let (stream, to_sequence) = (ReceiptStream::new(address, lane), to_sequence.unwrap_or(u64::MAX));
    check_stream_position(&stream, from_sequence)?;
    if to_sequence < from_sequence {
        let message = format!("to_sequence {to_sequence} is below from_sequence {from_sequence}");
        return Err(Failure::new(ErrorCode::MalformedRequest, message));
    }
    state.prover.tips.wait_for_anchor(anchor_height.unwrap_or_default()).await?;
    let history = state.prover.get_history();
    let encode_page = move |StreamPage { blocks, tip, .. }| {
        let proofs = blocks.into_iter().map(|block| build_payment_proof(&history, &tip, anchor_height, block));
        Ok(Binary::encode(&ReceiptPage { proofs: proofs.collect::<Result<_>>()?, finalized_height: tip.header.height }))
    };
    state.prover.read_conclusive_page(stream, from_sequence, to_sequence, encode_page).await
}

/// Proves an account's record, or its absence, against the latest finalized header.
#[utoipa::path(get, path = paths::ACCOUNT_PROOF, tag = "proofs", params(("address" = String, Path)),
    responses((status = 200, description = "Borsh `Proof::Account`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_account_proof(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    Path(address): Path<Address>,
) -> Result<Binary> {
    let (proof, path) = service.prove_account(address).await?;
    client.check_paths(&[address], std::slice::from_ref(&path))?;
    let header = HeaderProof::Finality((*proof).clone());
    Ok(Binary::encode(&Proof::Account(AccountProof { header, address, path })))
}

/// Proves the records of up to 256 accounts against the latest finalized header.
#[utoipa::path(post, path = paths::ACCOUNT_PROOFS, tag = "proofs",
    request_body(description = "Borsh `AccountsRequest`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "Borsh `AccountsProof`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn prove_accounts(
    State(service): SharedService,
    Extension(client): Extension<Client>,
    body: BufferedBody,
) -> Result<Binary> {
    let AccountsRequest { min_height, addresses } = decode(body.get_bytes())?;
    check_item_count("accounts", addresses.len(), MAX_PROVEN_ACCOUNT_COUNT)?;
    client.check_accounts(addresses.iter().copied())?;
    let _reservation = body.into_read_reservation(&service.limits)?;
    service.tips.wait_for_tip(FinalityMode::DirectChild, min_height).await?;
    let (proof, paths) = service.prove_accounts(addresses.clone()).await?;
    client.check_paths(&addresses, &paths)?;
    Ok(Binary::encode(&AccountsProof { header: HeaderProof::Finality((*proof).clone()), paths }))
}
