//! The messages of the bulk channel.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tilbury_network::{Channel, Message};
use tilbury_types::{Batch, Hash, MAX_BLOCK_BATCH_COUNT, NetworkKey, Operation, decode, encode};
use tokio::sync::mpsc;

use super::{PooledBatch, operations, verifier};
use crate::clock::get_time_ms;
use crate::context::Context;
use crate::telemetry;

/// Maximum number of bytes that one request makes a node send. The requester asks again for the rest.
const MAX_BATCH_RESPONSE_SIZE: usize = 8 << 20;

/// Variants are kind tags: append new ones and never reorder them.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum BulkMessage {
    /// The encoding of a batch.
    Batch(Vec<u8>),
    /// Asks for the batches with these digests.
    BatchRequest(Vec<Hash>),
    /// An operation for the next blocks.
    Operation(Box<Operation>),
    /// The encoding of a batch that the recipient verifies and then sends to its other peers.
    RelayRequest(Vec<u8>),
}

impl BulkMessage {
    pub(super) fn from_batch(batch: &Batch) -> Self {
        Self::Batch(batch.as_bytes().to_vec())
    }

    pub(super) fn to_payload(&self) -> Bytes {
        encode(self).into()
    }
}

pub(crate) fn request_batches(context: &Context, peer: NetworkKey, digests: Vec<Hash>) {
    metrics::counter!("tilbury_requested_batches_total").increment(digests.len() as u64);
    context.network.send(peer, Channel::Bulk, BulkMessage::BatchRequest(digests).to_payload());
}

/// Sends the verified `pooled` to every peer but its origin.
pub(super) fn relay_batch(context: &Context, pooled: &PooledBatch) {
    let payload = BulkMessage::from_batch(&pooled.batch).to_payload();
    for peer in context.network.get_peers().into_iter().filter(|peer| *peer != pooled.origin) {
        context.network.send(peer, Channel::Bulk, payload.clone());
    }
}

pub(super) async fn receive_messages(context: Arc<Context>, mut messages: mpsc::UnboundedReceiver<Message>) {
    while let Some(inbound) = messages.recv().await {
        let peer = inbound.peer;
        let result = match decode(&inbound.payload) {
            Ok(BulkMessage::Batch(bytes)) => receive_batch(&context, peer, bytes, false),
            Ok(BulkMessage::RelayRequest(bytes)) => receive_batch(&context, peer, bytes, true),
            Ok(BulkMessage::BatchRequest(digests)) => serve_batches(&context, peer, &digests),
            Ok(BulkMessage::Operation(operation)) => {
                operations::receive_operation(&context, peer, *operation);
                Ok(())
            }
            Err(error) => Err(error.to_string()),
        };
        if let Err(reason) = result {
            telemetry::report_invalid_message(peer, &reason);
        }
    }
}

fn receive_batch(context: &Context, peer: NetworkKey, bytes: Vec<u8>, needs_relay: bool) -> Result<(), String> {
    let batch = Batch::decode(&context.chain_id, bytes).map_err(|error| error.to_string())?;
    // A penalized peer's batch is still kept, because a block may name it. It is verified only in that case.
    let needs_verification = context.is_validator() && !context.peers.is_penalized(&peer);
    let mut pooled = PooledBatch::new(batch, peer, get_time_ms());
    pooled.needs_relay = needs_relay;
    context.mempool.insert_batch(Arc::new(pooled), needs_verification);
    if needs_verification && verifier::is_next_proposer(context) {
        context.mempool.unverified_signal.notify_one();
    }
    Ok(())
}

fn serve_batches(context: &Context, peer: NetworkKey, digests: &[Hash]) -> Result<(), String> {
    if digests.len() > MAX_BLOCK_BATCH_COUNT {
        return Err(format!("request for {} batches, above the limit of {MAX_BLOCK_BATCH_COUNT}", digests.len()));
    }
    let mut sent_size = 0;
    for pooled in digests.iter().filter_map(|digest| context.mempool.get_batch(digest)) {
        context.network.send(peer, Channel::Bulk, BulkMessage::from_batch(&pooled.batch).to_payload());
        sent_size += pooled.batch.as_bytes().len();
        if sent_size >= MAX_BATCH_RESPONSE_SIZE {
            break;
        }
    }
    Ok(())
}
