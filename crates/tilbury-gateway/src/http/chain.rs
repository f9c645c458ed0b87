//! Views of the gateway, the validators, accounts and blocks.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use tilbury_api::{
    AccountView, AmountView, BINARY_MEDIA_TYPE, BlockContents, BlockView, CandidateView, ErrorCode, LaneView, SeatView,
    Status, ValidatorsView, format_amount, paths,
};
use tilbury_types::{Address, Amount, Genesis, Height, STAKING_ASSET, Seat, encode};

use super::openapi::BinaryBody;
use super::{Path, SharedState};
use crate::failure::{Failure, Result};
use crate::prover::read_header;
use crate::state::GatewayState;

/// Size of the parts in which block contents are copied to a connection's write buffer.
const RESPONSE_CHUNK_SIZE: usize = 32 << 10;

/// Returns the gateway's state. It answers while the gateway is syncing, too.
#[utoipa::path(get, path = paths::STATUS, tag = "chain", responses((status = 200, body = Status)))]
pub(super) async fn get_status(State(state): SharedState) -> Json<Status> {
    let parameters = &state.genesis.parameters;
    let tip = state.tips.get_finalized_tip();
    let finalized = (tip.header.height, tip.header.slot);
    let pending_blocks = state.tips.pending_blocks.lock().clone();
    let heads = pending_blocks.iter().map(|block| (block.executed.header.height, block.executed.header.slot));
    let (head_height, head_slot) = heads.fold(finalized, Ord::max);
    Json(Status {
        chain_id: state.chain_id,
        network_name: state.genesis.network_name.clone(),
        is_caught_up: state.check_caught_up().is_ok(),
        head_height,
        head_timestamp_ms: parameters.get_slot_start_ms(head_slot),
        justified_height: state.node.get_progress().justified_height.clamp(tip.header.height, head_height),
        finalized_height: tip.header.height,
        finalized_hash: tip.header.compute_hash(),
        finalized_timestamp_ms: parameters.get_slot_start_ms(tip.header.slot),
        finality_latency_ms: tip.latency_ms,
        term: parameters.get_open_term(tip.header.height),
        first_receipt_height: state.receipts.get_first_height(),
        subscriber_count: state.limits.subscriptions.get_used_count(),
    })
}

/// Returns the genesis document. Compare its hash with a chain ID from a source that you trust.
#[utoipa::path(get, path = paths::GENESIS, tag = "chain", responses((status = 200, body = Object)))]
pub(super) async fn get_genesis(State(state): SharedState) -> Json<Genesis> {
    Json(Genesis::clone(&state.genesis))
}

/// Returns the current and the elected validator set, and the candidates.
#[utoipa::path(get, path = paths::VALIDATORS, tag = "chain", responses((status = 200, body = ValidatorsView)))]
pub(super) async fn get_validators(State(state): SharedState) -> Result<Json<ValidatorsView>> {
    let view = state.node.get_staking_view();
    let view = view.ok_or_else(|| Failure::new(ErrorCode::NotCaughtUp, "gateway has not loaded the state yet"))?;
    let Genesis { parameters, assets, .. } = &*state.genesis;
    let format_stake = |units| format_amount(Amount(units), assets[usize::from(STAKING_ASSET.0)].decimals);
    let to_seat_view = |seat: &Seat| SeatView { vote_key: seat.vote_key, stake: format_stake(seat.stake.0) };
    let candidates = view.candidates.iter().map(|candidate| CandidateView {
        owner: candidate.owner,
        vote_key: candidate.vote_key,
        network_key: candidate.endpoint.network_key,
        address: candidate.endpoint.address.clone(),
        bonded_stake: format_stake(candidate.stake.0),
        unbonding_stake: format_stake(candidate.unbonding.iter().map(|entry| entry.stake.0).sum()),
        is_jailed: candidate.is_jailed,
        is_ready: candidate.is_ready,
        seat: candidate.seat,
        elected_seat: candidate.elected_seat,
    });
    Ok(Json(ValidatorsView {
        height: state.tips.get_finalized_height(),
        term: view.term,
        seats: view.validator_set.iter().map(to_seat_view).collect(),
        elected_term: view.elected_term,
        elected_seats: view.elected_set.iter().map(to_seat_view).collect(),
        next_election_height: parameters.get_election_height(view.elected_term.next()),
        next_rotation_height: parameters.get_last_height(view.term).next(),
        candidates: candidates.collect(),
    }))
}

/// Returns an account's balances and counters. An account that does not exist has none.
#[utoipa::path(get, path = paths::ACCOUNT, tag = "chain", params(("address" = String, Path)),
    responses((status = 200, body = AccountView)))]
pub(super) async fn get_account(State(state): SharedState, Path(address): Path<Address>) -> Result<Json<AccountView>> {
    let (proof, path) = state.node.prove_account(address).await?;
    let record = path.get_record(&address).cloned().unwrap_or_default();
    let balances =
        record.balances.iter().map(|(asset, amount)| AmountView::new(&state.genesis.assets, *asset, *amount));
    let lanes = record.incoming_sequences.iter().map(|&(lane, incoming_sequence)| LaneView { lane, incoming_sequence });
    Ok(Json(AccountView {
        address,
        height: proof.get_proven_header().height.previous().unwrap_or_default(),
        balances: balances.collect(),
        outgoing_sequence: record.outgoing_sequence,
        lanes: lanes.collect(),
    }))
}

fn check_final(state: &Arc<GatewayState>, height: Height) -> Result<()> {
    let finalized_height = state.tips.get_finalized_height();
    if height <= finalized_height {
        return Ok(());
    }
    Err(Failure::new(ErrorCode::NotFinal, format!("height {height} is above finalized height {finalized_height}")))
}

/// Returns a finalized block's summary. Headers are never pruned.
#[utoipa::path(get, path = paths::BLOCK, tag = "chain", params(("height" = u64, Path)),
    responses((status = 200, body = BlockView)))]
pub(super) async fn get_block(State(state): SharedState, Path(height): Path<Height>) -> Result<Json<BlockView>> {
    check_final(&state, height)?;
    let (history, parameters) = (state.get_history(), &state.genesis.parameters);
    let header = state.limits.bulk_reads.run_read(move || read_header(&history, height)).await?;
    Ok(Json(BlockView {
        height,
        hash: header.compute_hash(),
        parent_hash: header.parent_hash,
        slot: header.slot,
        timestamp_ms: parameters.get_slot_start_ms(header.slot),
        term: parameters.get_term(height),
        proposer_seat: header.proposer.0,
    }))
}

/// Returns a finalized block with its batches of transactions.
#[utoipa::path(get, path = paths::BLOCK_CONTENTS, tag = "chain", params(("height" = u64, Path)),
    responses((status = 200, description = "Borsh `BlockContents`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_block_contents(State(state): SharedState, Path(height): Path<Height>) -> Result<Response> {
    check_final(&state, height)?;
    let reader_state = state.clone();
    let read_contents = move || {
        let blocks = &reader_state.node.get_stores().blocks;
        let Some((block, batches)) = blocks.read_block(height)?.zip(blocks.read_batch_bytes(height, 0, usize::MAX)?)
        else {
            return Err(Failure::new(ErrorCode::Pruned, format!("gateway does not retain the body of block {height}")));
        };
        let bytes = encode(&BlockContents { block, batches });
        Ok((bytes.len(), reader_state.limits.read_buffers.insert_buffer(bytes)?))
    };
    let (size, buffer) = state.limits.bulk_reads.run_read(read_contents).await?;
    // The error after an eviction closes the connection.
    let copy_chunk = move |offset| buffer.copy_chunk(offset, RESPONSE_CHUNK_SIZE).map_err(Failure::record_refusal);
    let chunks = futures_util::stream::iter((0..size).step_by(RESPONSE_CHUNK_SIZE).map(copy_chunk));
    let headers = [(header::CONTENT_TYPE, BINARY_MEDIA_TYPE.into()), (header::CONTENT_LENGTH, size.to_string())];
    Ok((headers, Body::from_stream(chunks)).into_response())
}
