//! Views of the gateway, the validators, accounts and blocks.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use axum::response::IntoResponse;
use serde_json::Value;
use tilbury_api::{
    AccountView, AmountView, BlockContents, BlockView, CandidateView, ErrorCode, LaneView, LimitsView, SeatHealth,
    SeatView, Status, ValidatorsView, format_amount, paths,
};
use tilbury_types::{Address, Amount, Genesis, Height, STAKING_ASSET, ScheduledLimits, Seat, Term};

use super::request::Path;
use super::response::{Binary, BinaryBody, CACHEABLE};
use crate::failure::{Failure, Result};
use crate::node_backend::{NodeBackend, NodeState};
use crate::prover::read_header;
use crate::service::SharedService;

/// RFC 7493, section 2.2.
const MAX_EXACT_JSON_INTEGER: u64 = (1 << 53) - 1;

/// Returns the gateway's state. It answers while the gateway is syncing, too.
#[utoipa::path(get, path = paths::STATUS, tag = "chain", responses((status = 200, description = "The state", body = Status)))]
pub(super) async fn get_status(State(service): SharedService) -> Json<Status> {
    Json(service.build_status())
}

/// Succeeds while the gateway accepts submissions. It is the health check for a load balancer.
#[utoipa::path(get, path = paths::READINESS, tag = "chain",
    responses((status = 200, description = "The gateway is ready", body = String)))]
pub(super) async fn check_readiness(State(service): SharedService) -> Result<&'static str> {
    service.tokens.iter().try_for_each(|tokens| tokens.check_revocation_file())?;
    service.backend.check_files()?;
    service.backend.check_ready().map(|()| "ready\n")
}

/// Returns the genesis document. Compare its hash with a chain ID from a source that you trust.
#[utoipa::path(get, path = paths::GENESIS, tag = "chain", responses((status = 200, description = "The genesis document", body = Object)))]
pub(super) async fn get_genesis(State(service): SharedService) -> Json<Value> {
    let mut document = serde_json::to_value(&*service.genesis).expect("a genesis document has only string keys");
    quote_large_integers(&mut document);
    Json(document)
}

/// Replaces each integer that JavaScript would round with its digits as a string.
fn quote_large_integers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(quote_large_integers),
        Value::Object(fields) => fields.values_mut().for_each(quote_large_integers),
        Value::Number(number) if number.as_u64() > Some(MAX_EXACT_JSON_INTEGER) => *value = number.to_string().into(),
        _ => {}
    }
}

/// Returns the current and the elected validator set, and the candidates.
#[utoipa::path(get, path = paths::VALIDATORS, tag = "chain", responses((status = 200, description = "The sets and the candidates", body = ValidatorsView)))]
pub(super) async fn get_validators(Extension(state): NodeState) -> Result<Json<ValidatorsView>> {
    let view = state.prover.node.get_staking_view();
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
        is_removed: candidate.is_removed,
        is_ready: candidate.is_ready,
        lacks_retired_key: candidate.lacks_retired_key,
        seat: candidate.seat,
        elected_seat: candidate.elected_seat,
    });
    let schedules = [ScheduledLimits { term: view.elected_term, limits: view.limits }].into_iter();
    let limits = schedules.chain(view.scheduled_limits).map(|ScheduledLimits { term, limits }| LimitsView {
        term,
        seat_count: limits.seat_count,
        max_swap_count: limits.max_swap_count,
        minimum_stake: format_stake(limits.minimum_stake.0),
    });
    Ok(Json(ValidatorsView {
        height: state.prover.tips.get_finalized_height(),
        term: view.term,
        seats: view.validator_set.iter().map(to_seat_view).collect(),
        elected_term: view.elected_term,
        elected_seats: view.elected_set.iter().map(to_seat_view).collect(),
        next_election_height: parameters.get_election_height(view.elected_term.next()),
        next_rotation_height: parameters.get_last_height(view.term).next(),
        candidates: candidates.collect(),
        limits: limits.collect(),
        listed_gateways: view.listed_gateways.clone(),
    }))
}

/// Returns the connection, clock, votes and problems of each seat, as this gateway observes them.
#[utoipa::path(get, path = paths::SEATS, tag = "chain", responses((status = 200, description = "The seats", body = Vec<SeatHealth>)))]
pub(super) async fn get_seats(Extension(state): NodeState) -> Json<Vec<SeatHealth>> {
    Json(state.prover.node.list_seat_health())
}

/// Returns the validator set of a term, which a trusted header's `validator_set_hash` or `elected_set_hash` names.
#[utoipa::path(get, path = paths::VALIDATOR_SET, tag = "chain", params(("term" = u64, Path)),
    responses((status = 200, description = "Borsh `ValidatorSet`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_validator_set(
    Extension(state): NodeState,
    Path(term): Path<Term>,
) -> Result<impl IntoResponse> {
    Ok((CACHEABLE, Binary::encode(&*state.prover.read_validator_set(term).await?)))
}

/// Returns an account's balances and counters. An account that does not exist has none.
#[utoipa::path(get, path = paths::ACCOUNT, tag = "chain", params(("address" = String, Path)),
    responses((status = 200, description = "The account", body = AccountView)))]
pub(super) async fn get_account(
    Extension(state): NodeState,
    Path(address): Path<Address>,
) -> Result<Json<AccountView>> {
    let (proof, path) = state.prover.node.prove_account(address).await?;
    let record = path.get_record(&address).cloned().unwrap_or_default();
    let assets = state.prover.node.list_assets();
    let balances = record.balances.iter().map(|(asset, amount)| AmountView::new(&assets, *asset, *amount));
    let lanes = record.incoming_sequences.iter().map(|&(lane, incoming_sequence)| LaneView { lane, incoming_sequence });
    Ok(Json(AccountView {
        address,
        height: proof.get_proven_header().height.previous().unwrap_or_default(),
        balances: balances.collect(),
        outgoing_sequence: record.outgoing_sequence,
        lanes: lanes.collect(),
    }))
}

fn check_final(state: &Arc<NodeBackend>, height: Height) -> Result<()> {
    let finalized_height = state.prover.tips.get_finalized_height();
    if height <= finalized_height {
        return Ok(());
    }
    Err(Failure::new(ErrorCode::NotFinal, format!("height {height} is above finalized height {finalized_height}")))
}

/// Returns a finalized block's summary. Headers are never pruned.
#[utoipa::path(get, path = paths::BLOCK, tag = "chain", params(("height" = u64, Path)),
    responses((status = 200, description = "The block", body = BlockView)))]
pub(super) async fn get_block(Extension(state): NodeState, Path(height): Path<Height>) -> Result<impl IntoResponse> {
    check_final(&state, height)?;
    let (history, parameters) = (state.prover.get_history(), &state.genesis.parameters);
    let header = state.queues.bulk_reads.run_read(move || read_header(&history, height)).await?;
    Ok((
        CACHEABLE,
        Json(BlockView {
            height,
            hash: header.compute_hash(),
            parent_hash: header.parent_hash,
            slot: header.slot,
            timestamp_ms: parameters.get_slot_start_ms(header.slot),
            term: parameters.get_term(height),
            proposer_seat: header.proposer.0,
        }),
    ))
}

/// Returns a finalized block with its batches of transactions.
#[utoipa::path(get, path = paths::BLOCK_CONTENTS, tag = "chain", params(("height" = u64, Path)),
    responses((status = 200, description = "Borsh `BlockContents`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn get_block_contents(
    Extension(state): NodeState,
    Path(height): Path<Height>,
) -> Result<impl IntoResponse> {
    check_final(&state, height)?;
    let reader_state = state.clone();
    let read_contents = move || {
        let blocks = &reader_state.prover.node.get_stores().blocks;
        let Some((block, batches)) = blocks.read_block(height)?.zip(blocks.read_batch_bytes(height, 0, usize::MAX)?)
        else {
            let is_pruned = height == Height(0) || blocks.get_retained_range().is_some_and(|it| height < *it.start());
            return Err(match is_pruned {
                true => Failure::new(ErrorCode::Pruned, format!("gateway does not retain the body of block {height}")),
                false => Failure::new(ErrorCode::NotFinal, format!("block {height} is not stored as final yet")),
            });
        };
        Ok(Binary::encode(&BlockContents { block, batches }))
    };
    Ok((CACHEABLE, state.queues.bulk_reads.run_read(read_contents).await?))
}
