//! The messages of the bulk channel.

use std::borrow::Cow;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tilbury_network::{Channel, Message};
use tilbury_types::{Batch, Hash, MAX_BLOCK_BATCH_COUNT, NetworkKey, Operation, decode, encode};
use tokio::sync::mpsc;

use super::request_quota::RequestQuota;
use super::{PooledBatch, operations, verifier};
use crate::clock::{get_time_ms, get_time_us};
use crate::context::Context;
use crate::telemetry;

/// Maximum number of bytes that one request makes a node send. The requester asks again for the rest.
const MAX_BATCH_RESPONSE_SIZE: usize = 8 << 20;
/// Number of bytes that each requested digest costs of the quota, whether or not its batch is held.
const LOOKUP_CHARGE_SIZE: usize = 256;

/// Variants are kind tags: append new ones and never reorder them.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum BulkMessage<'a> {
    /// The encoding of a batch.
    Batch(Cow<'a, [u8]>),
    /// Asks for the batches with these digests.
    BatchRequest(Vec<Hash>),
    /// An operation for the next blocks.
    Operation(Box<Operation>),
    /// The encoding of a batch that the recipient verifies and then sends to its other peers.
    RelayRequest(Cow<'a, [u8]>),
}

impl<'a> BulkMessage<'a> {
    pub(super) fn from_batch(batch: &'a Batch) -> Self {
        Self::Batch(batch.as_bytes().into())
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
    let mut quota = RequestQuota::default();
    while let Some(inbound) = messages.recv().await {
        let peer = inbound.peer;
        let result = match decode(&inbound.payload) {
            Ok(BulkMessage::Batch(bytes)) => receive_batch(&context, peer, bytes.into_owned(), false),
            Ok(BulkMessage::RelayRequest(bytes)) => receive_batch(&context, peer, bytes.into_owned(), true),
            Ok(BulkMessage::BatchRequest(digests)) => serve_batches(&context, &mut quota, peer, &digests),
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
    // A penalized peer's batch is still kept, because a block may name it. It is verified only in that case.
    let needs_verification = context.is_validator() && !context.peers.is_penalized(&peer);
    if context.mempool.is_redundant(&Batch::compute_digest(&bytes), needs_verification) {
        return Ok(());
    }
    let batch = Batch::decode(&context.chain_id, bytes).map_err(|error| error.to_string())?;
    let mut pooled = PooledBatch::new(batch, peer, get_time_ms());
    pooled.needs_relay = needs_relay;
    context.mempool.insert_batch(pooled, needs_verification);
    if needs_verification {
        verifier::wake_verifier(context);
    }
    Ok(())
}

fn serve_batches(
    context: &Context,
    quota: &mut RequestQuota,
    peer: NetworkKey,
    digests: &[Hash],
) -> Result<(), String> {
    if digests.len() > MAX_BLOCK_BATCH_COUNT {
        return Err(format!("request for {} batches, above the limit of {MAX_BLOCK_BATCH_COUNT}", digests.len()));
    }
    let now_us = get_time_us();
    let max_size = quota.get_available_size(&peer, now_us).min(MAX_BATCH_RESPONSE_SIZE);
    let mut charged_size = 0;
    for digest in digests {
        if charged_size >= max_size {
            break;
        }
        charged_size += LOOKUP_CHARGE_SIZE;
        if let Some(pooled) = context.mempool.get_batch(digest) {
            context.network.send(peer, Channel::Bulk, BulkMessage::from_batch(&pooled.batch).to_payload());
            charged_size += pooled.batch.as_bytes().len();
        }
    }
    quota.charge_size(peer, charged_size, now_us);
    Ok(())
}
