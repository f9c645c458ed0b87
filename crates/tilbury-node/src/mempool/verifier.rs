//! The threads that verify peers' batches ahead of their block.
//!
//! A signature is cheaper in a large group, so batches accumulate. Only the next proposer verifies each on arrival.
//! The executor verifies what remains of a peer's block while the acks are in transit.

use std::sync::Arc;
use std::time::Duration;

use tilbury_consensus::rank_proposers;

use super::PooledBatch;
use super::gossip::relay_batch;
use super::pool::BatchPool;
use super::signatures::are_signatures_valid;
use crate::clock::get_time_ms;
use crate::context::Context;
use crate::{NodeError, telemetry};

/// Number of signatures from which a larger group is little cheaper per signature.
const VERIFICATION_GROUP_SIZE: usize = 512;
/// Number of signatures from which a group takes no further batch, so that the other threads share a backlog.
const MAX_GROUP_SIZE: usize = 2048;
/// Time after which an idle thread checks whether the node has stopped.
pub(super) const STOP_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether this node is the first in line to propose in the next slot.
fn is_next_proposer(context: &Context) -> bool {
    let Some(seat) = context.status.borrow().seat else { return false };
    let proven_state = context.proven_state.read();
    let seat_count = proven_state.as_ref().map_or(0, |it| it.state.get_child_validator_set().get_seats().len());
    rank_proposers(context.genesis.parameters.get_slot(get_time_ms()).next(), seat_count).next() == Some(seat)
}

fn is_verification_due(context: &Context, pool: &BatchPool) -> bool {
    pool.has_unverified_group(if is_next_proposer(context) { 1 } else { VERIFICATION_GROUP_SIZE })
}

/// Wakes a verifier thread if there is work for it.
pub(super) fn wake_verifier(context: &Context) {
    if is_verification_due(context, &context.mempool.batches.lock().pool) {
        context.mempool.unverified_signal.notify_one();
    }
}

pub(super) fn verify_batches(context: &Context) -> Result<(), NodeError> {
    let mempool = &context.mempool;
    while !context.stop_token.is_cancelled() {
        let mut batches = mempool.batches.lock();
        if is_verification_due(context, &batches.pool) {
            drop(batches);
            verify_waiting_batches(context, MAX_GROUP_SIZE);
        } else {
            mempool.unverified_signal.wait_for(&mut batches, STOP_POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Verifies the batches that wait for their group to fill, so that a proposal can include them.
pub(crate) fn verify_partial_group(context: &Context) {
    verify_waiting_batches(context, VERIFICATION_GROUP_SIZE);
}

fn verify_waiting_batches(context: &Context, transaction_count: usize) {
    let group = context.mempool.batches.lock().pool.take_unverified(transaction_count);
    verify_group(&group);
    group.iter().for_each(|pooled| handle_result(context, pooled));
}

fn handle_result(context: &Context, pooled: &PooledBatch) {
    if pooled.get_validity() == Some(false) {
        telemetry::report_invalid_message(pooled.origin, "batch with an invalid signature");
        context.peers.penalize_peer(pooled.origin);
    } else if pooled.needs_relay {
        relay_batch(context, pooled);
    }
}

/// Verifies the unverified batches of `group` together, and one by one if that fails. Returns whether all are valid.
pub(crate) fn verify_group(group: &[Arc<PooledBatch>]) -> bool {
    let unverified: Vec<_> = group.iter().filter(|pooled| pooled.get_validity().is_none()).collect();
    let entries = unverified.iter().flat_map(|pooled| pooled.batch.get_entries());
    if unverified.len() > 1 && are_signatures_valid(entries) {
        unverified.iter().for_each(|pooled| pooled.mark_valid());
    }
    group.iter().filter(|pooled| !pooled.verify_signatures()).count() == 0
}
