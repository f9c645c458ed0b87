//! Look-ups of transactions by ID.

use axum::Json;
use axum::extract::Extension;
use axum::http::HeaderMap;
use tilbury_api::{
    ErrorCode, HeightRange, LookupRequest, MAX_LOOKUP_ID_COUNT, QUEUED_PREFERENCE, ReceiptView, TransactionState,
    TransactionStatus, paths,
};
use tilbury_archive::ReceiptSelector;
use tilbury_types::{Height, Receipt, ReceiptPrefix, TransactionId, decode};

use super::admission::Client;
use super::request::{BufferedBody, Path, has_preference};
use super::response::{Binary, BinaryBody};
use crate::failure::{Failure, Result};
use crate::limits::check_item_count;
use crate::node_backend::{NodeBackend, NodeState};
use crate::prover::read_header;
use crate::read_queue::Flow;
use crate::searched_heights::{SearchStart, build_searched_header};

/// Number of IDs per turn on a reader thread, so that a large look-up delays other requests only briefly.
const LOOKUP_CHUNK_SIZE: usize = 512;

enum Outcome {
    Unknown,
    Queued,
    Pending,
    Final(Height, Box<Receipt>),
}

fn prefers_queued(headers: &HeaderMap) -> bool {
    has_preference(headers, QUEUED_PREFERENCE)
}

/// Replaces each unknown one of `outcomes` whose selector is the ID of a transaction that the node holds.
async fn mark_queued(state: &NodeBackend, outcomes: &mut [Outcome], selectors: &[ReceiptSelector]) {
    let unknown = outcomes.iter_mut().zip(selectors).filter_map(|pair| match pair {
        (outcome @ Outcome::Unknown, ReceiptSelector::Id(id)) => Some((outcome, *id)),
        _ => None,
    });
    let (unknown, ids): (Vec<_>, Vec<_>) = unknown.unzip();
    if !ids.is_empty()
        && let Some(are_queued) = state.prover.node.find_queued(ids).await
    {
        unknown
            .into_iter()
            .zip(are_queued)
            .filter(|(_, is_queued)| *is_queued)
            .for_each(|(it, _)| *it = Outcome::Queued);
    }
}

/// Returns the outcome of each of `selectors`, and the heights that were searched for the unknown ones.
async fn find_transactions(
    state: &NodeBackend,
    client: &Client,
    selectors: Vec<ReceiptSelector>,
    from_height: Height,
    reports_queued: bool,
) -> Result<(Vec<Outcome>, HeightRange)> {
    let start = SearchStart::new(&state.prover);
    // A block leaves this list only after it is final, so reading the list first cannot miss it.
    let pending_blocks = state.prover.tips.pending_blocks.borrow().clone();
    let outcomes = state.prover.read_receipts(&state.queues.lookup_reads, move |reader, tip| {
        let confirmed = HeightRange { first_height: reader.unconfirmed_height.next(), last_height: tip.header.height };
        reader.warm_recent(&selectors);
        let find_outcome = |selector| {
            let found = match selector {
                ReceiptSelector::Id(id) => reader.find_receipt(&id, from_height)?,
                ReceiptSelector::Key(_) => {
                    reader.prove_receipt(selector)?.map(|mut block| (block.height, block.receipts.remove(0).receipt))
                }
            };
            Ok(match found {
                // This answer has no proof, so the client could not detect a receipt of another fork.
                Some((height, _)) if height <= reader.unconfirmed_height => {
                    let message =
                        format!("this gateway lacks the header that confirms its receipts of height {height}");
                    return Err(Failure::new(ErrorCode::NotCaughtUp, message));
                }
                Some((height, receipt)) => Outcome::Final(height, Box::new(receipt)),
                None if pending_blocks.iter().any(|block| block.find_receipt(selector).is_some()) => Outcome::Pending,
                None => Outcome::Unknown,
            })
        };
        Ok((selectors.iter().copied().map(find_outcome).collect::<Result<Vec<_>>>()?, selectors, confirmed))
    });
    let (mut outcomes, selectors, confirmed) = outcomes.await?;
    if reports_queued {
        mark_queued(state, &mut outcomes, &selectors).await;
    }
    // A payer looks up its keys before it pays, so those must not wait for the archive.
    let unknown =
        outcomes.iter_mut().zip(selectors).filter(|pair| matches!(pair, (Outcome::Unknown, ReceiptSelector::Id(_))));
    let (unknown, selectors): (Vec<_>, Vec<_>) = unknown.unzip();
    for (outcome, block) in unknown.into_iter().zip(
        state
            .prover
            .find_unstored_receipts(&state.queues.lookup_reads, &selectors, from_height, &client.get_rate_key())
            .await?,
    ) {
        if let Some(mut block) = block {
            *outcome = Outcome::Final(block.height, Box::new(block.receipts.remove(0).receipt));
        }
    }
    let first_height = start.get_first_stored_height(&state.prover).max(from_height).max(confirmed.first_height);
    Ok((outcomes, HeightRange { first_height, ..confirmed }))
}

/// Returns what the gateway knows about a transaction. Only its payment proof is verifiable. A transaction that has used an
/// idempotency key is found by its `receipt_id`. With the header `Prefer: queued`, the `id` of one that this gateway
/// holds has the state `queued` instead of `unknown`.
#[utoipa::path(get, path = paths::TRANSACTION, tag = "transactions", params(("id" = String, Path)),
    responses((status = 200, description = "The transaction's state", body = TransactionStatus)))]
pub(super) async fn get_transaction(
    Extension(state): NodeState,
    Extension(client): Extension<Client>,
    Path(id): Path<TransactionId>,
    headers: HeaderMap,
) -> Result<(HeaderMap, Json<TransactionStatus>)> {
    let (mut outcomes, heights) =
        find_transactions(&state, &client, vec![ReceiptSelector::Id(id)], Height(0), prefers_queued(&headers)).await?;
    let status = match outcomes.remove(0) {
        Outcome::Unknown => TransactionStatus::Unknown,
        Outcome::Queued => TransactionStatus::Queued,
        Outcome::Pending => TransactionStatus::Pending,
        Outcome::Final(height, receipt) => {
            let history = state.prover.get_history();
            let header = state.queues.lookup_reads.run_read(move || read_header(&history, height)).await?;
            let timestamp_ms = state.genesis.parameters.get_slot_start_ms(header.slot);
            let receipt = Box::new(ReceiptView::new(&state.prover.node.list_assets(), &receipt));
            TransactionStatus::Final { height, timestamp_ms, receipt }
        }
    };
    Ok((build_searched_header(Some(heights)), Json(status)))
}

/// Returns the state of each of up to 8,192 transactions.
#[utoipa::path(post, path = paths::TRANSACTION_LOOKUP, tag = "transactions",
    request_body(description = "Borsh `LookupRequest`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "Borsh `Vec<TransactionState>`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn look_up_transactions(
    Extension(state): NodeState,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    body: BufferedBody,
) -> Result<(HeaderMap, Binary)> {
    let LookupRequest { from_height, ids } = decode(body.get_bytes())?;
    look_up_states(
        &state,
        &client,
        body,
        ids.into_iter().map(ReceiptSelector::Id).collect(),
        from_height,
        prefers_queued(&headers),
    )
    .await
}

/// Returns the state of the first receipt of each of up to 8,192 idempotency keys, from this gateway's own store.
#[utoipa::path(post, path = paths::KEY_LOOKUP, tag = "transactions",
    request_body(description = "Borsh `Vec<ReceiptPrefix>`", content = BinaryBody, content_type = "application/octet-stream"),
    responses((status = 200, description = "Borsh `Vec<TransactionState>`", body = BinaryBody, content_type = "application/octet-stream")))]
pub(super) async fn look_up_keys(
    Extension(state): NodeState,
    Extension(client): Extension<Client>,
    body: BufferedBody,
) -> Result<(HeaderMap, Binary)> {
    let prefixes: Vec<ReceiptPrefix> = decode(body.get_bytes())?;
    look_up_states(&state, &client, body, prefixes.into_iter().map(ReceiptSelector::Key).collect(), Height(0), false)
        .await
}

/// Answers the look-up of `selectors`, which were decoded from `body`.
async fn look_up_states(
    state: &NodeBackend,
    client: &Client,
    body: BufferedBody,
    selectors: Vec<ReceiptSelector>,
    from_height: Height,
    reports_queued: bool,
) -> Result<(HeaderMap, Binary)> {
    check_item_count("IDs", selectors.len(), MAX_LOOKUP_ID_COUNT)?;
    let _reservation = body.into_read_reservation(&state.limits)?;
    let (mut states, mut searched) = (Vec::with_capacity(selectors.len()), None);
    for chunk in selectors.chunks(LOOKUP_CHUNK_SIZE) {
        let lookup = find_transactions(state, client, chunk.to_vec(), from_height, reports_queued);
        let (outcomes, heights) = Flow::new(client.get_rate_key(), selectors.len()).charge_reads(lookup).await?;
        let common_heights = searched.get_or_insert(heights);
        common_heights.first_height = common_heights.first_height.max(heights.first_height);
        states.extend(outcomes.into_iter().map(|outcome| match outcome {
            Outcome::Unknown => TransactionState::Unknown,
            Outcome::Queued => TransactionState::Queued,
            Outcome::Pending => TransactionState::Pending,
            Outcome::Final(height, receipt) => TransactionState::Final { height, code: receipt.code },
        }));
    }
    Ok((build_searched_header(searched), Binary::encode(&states)))
}
