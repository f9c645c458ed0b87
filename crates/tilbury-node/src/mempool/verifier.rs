//! The threads that verify peers' batches ahead of their block.
//!
//! A signature is cheaper in a large group, so batches accumulate. Only a proposer needs them verified early, and only
//! at the start of a slot; the executor verifies what remains of a peer's block while the acks are in transit.

use std::sync::Arc;
use std::time::Duration;

use tilbury_types::ChainParameters;

use super::PooledBatch;
use super::gossip::relay_batch;
use super::signatures::are_signatures_valid;
use crate::clock::get_time_ms;
use crate::context::Context;
use crate::{NodeError, telemetry};

/// Number of signatures from which a larger group is little cheaper per signature.
pub(super) const VERIFICATION_GROUP_SIZE: usize = 512;
/// Number of signatures from which a group takes no further batch, so that the other threads share a backlog.
const MAX_GROUP_SIZE: usize = 2048;
/// Time before the start of a slot from which every batch is verified on arrival.
const EAGER_INTERVAL: Duration = Duration::from_millis(30);
/// Time after which an idle thread checks whether the node has stopped.
pub(super) const STOP_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the time until batches must be verified on arrival. It is zero shortly before each slot.
pub(super) fn get_accumulation_time(parameters: &ChainParameters) -> Duration {
    let now_ms = get_time_ms();
    let next_slot_ms = parameters.get_slot_start_ms(parameters.get_slot(now_ms).next());
    Duration::from_millis(next_slot_ms.saturating_sub(now_ms)).saturating_sub(EAGER_INTERVAL)
}

pub(super) fn verify_batches(context: &Context) -> Result<(), NodeError> {
    let mempool = &context.mempool;
    let mut batches = mempool.batches.lock();
    while !context.stop_token.is_cancelled() {
        let accumulation_time = get_accumulation_time(&context.genesis.parameters);
        let group = match accumulation_time.is_zero() || batches.pool.is_verification_due(VERIFICATION_GROUP_SIZE) {
            true => batches.pool.take_unverified(MAX_GROUP_SIZE),
            false => Vec::new(),
        };
        if group.is_empty() {
            let timeout = if accumulation_time.is_zero() { EAGER_INTERVAL } else { accumulation_time };
            mempool.unverified_signal.wait_for(&mut batches, timeout.min(STOP_POLL_INTERVAL));
            continue;
        }
        parking_lot::MutexGuard::unlocked(&mut batches, || {
            verify_group(&group);
            group.iter().for_each(|pooled| handle_result(context, pooled));
        });
    }
    Ok(())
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
