//! Answers peers' sync requests from disk.

use std::sync::Arc;

use borsh::BorshSerialize;
use tilbury_network::{Request, Responder};
use tilbury_storage::StorageError;
use tilbury_types::{BlsPublicKey, Height, Term, decode, encode};
use tokio::sync::{Semaphore, mpsc};

use super::protocol::*;
use crate::context::Context;
use crate::{ChainStores, telemetry};

/// Maximum number of requests that read the disk at once.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 2;

/// A request that only the driver can answer, with an `Option<SignatureReport>`.
pub(crate) type SignatureQuery = (BlsPublicKey, Responder);

pub(crate) async fn serve_requests(
    context: Arc<Context>,
    mut requests: mpsc::UnboundedReceiver<Request>,
    signature_queries: mpsc::Sender<SignatureQuery>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT));
    while let Some(inbound) = requests.recv().await {
        let request = match decode(&inbound.payload) {
            Ok(SyncRequest::Signatures(vote_key)) => {
                // A full queue drops the responder, which declines the request.
                let _ = signature_queries.try_send((vote_key, inbound.responder));
                continue;
            }
            Ok(request) => request,
            Err(error) => {
                telemetry::report_invalid_message(inbound.peer, &error.to_string());
                continue;
            }
        };
        let (permit, context) = (permits.clone().acquire_owned().await, context.clone());
        tokio::task::spawn_blocking(move || {
            match build_response(&context.stores, request) {
                Ok(response) => inbound.responder.respond(response.into()),
                Err(error) => tracing::error!(%error, "cannot read the data that a peer requested"),
            }
            drop(permit);
        });
    }
}

fn build_response(stores: &ChainStores, request: SyncRequest) -> Result<Vec<u8>, StorageError> {
    Ok(match request {
        SyncRequest::Blocks { first_height, last_height } => encode(&read_range(stores, first_height, last_height)?),
        SyncRequest::Batches { height, first_index } => {
            encode(&stores.blocks.read_batch_bytes(height, first_index as usize, RESPONSE_SIZE_TARGET)?)
        }
        SyncRequest::Headers { first_height } => {
            encode(&read_page(first_height.0, MAX_HEADER_COUNT, |index| stores.history.read_header(Height(index)))?)
        }
        SyncRequest::Terms { first_term } => {
            encode(&read_page(first_term.0, MAX_TERM_COUNT, |index| stores.terms.read_record(Term(index)))?)
        }
        SyncRequest::Signatures(_) => unreachable!("serve_requests passes this request to the driver"),
        SyncRequest::Snapshot => encode(&read_snapshot_offer(stores)?),
        SyncRequest::SnapshotChunk { height, index } => match stores.snapshots.open_reader(height)? {
            Some(reader) => encode(&reader.read_chunk(index)?),
            None => encode(&None::<Vec<u8>>),
        },
    })
}

/// Reads up to `max_count` consecutive items. Returns `None` if the first one is missing.
fn read_page<T: BorshSerialize>(
    first_index: u64,
    max_count: u64,
    read_item: impl Fn(u64) -> Result<Option<T>, StorageError>,
) -> Result<Option<Vec<T>>, StorageError> {
    let indices = first_index..first_index.saturating_add(max_count);
    let items = indices.map_while(|index| read_item(index).transpose()).collect::<Result<Vec<T>, _>>()?;
    Ok((!items.is_empty()).then_some(items))
}

fn read_range(
    stores: &ChainStores,
    first_height: Height,
    last_height: Height,
) -> Result<Option<BlockRange>, StorageError> {
    let Some(retained) = stores.blocks.get_retained_range().filter(|range| range.contains(&first_height)) else {
        return Ok(None);
    };
    let max_height = Height(first_height.0 + MAX_REQUESTED_BLOCK_COUNT - 1).min(*retained.end());
    let Some(proof) = stores.blocks.read_proof(last_height.clamp(first_height, max_height))? else { return Ok(None) };
    let block_count = (proof.get_proven_header().height.0 - first_height.0 + 1).min(MAX_RANGE_BLOCK_COUNT);
    let blocks = read_page(first_height.0, block_count, |index| stores.blocks.read_block(Height(index)))?;
    Ok(blocks.map(|blocks| BlockRange { blocks, proof }))
}

fn read_snapshot_offer(stores: &ChainStores) -> Result<Option<SnapshotOffer>, StorageError> {
    let Some(height) = stores.snapshots.list_heights()?.pop() else { return Ok(None) };
    let parts =
        (stores.blocks.read_block(height)?, stores.read_exact_proof(height)?, stores.snapshots.open_reader(height)?);
    Ok(match parts {
        (Some(block), Some(proof), Some(reader)) => {
            Some(SnapshotOffer { block, proof, chunk_count: reader.get_chunk_count() })
        }
        _ => None,
    })
}
