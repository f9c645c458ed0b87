//! The threads that verify peers' batches ahead of their block.
//!
//! A signature is cheaper in a large group, so batches accumulate. Only the next proposer verifies each on arrival.
//! What remains of a peer's block goes first, and the executor takes a share of it while the acks are in transit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tilbury_consensus::rank_proposers;

use super::gossip::relay_batch;
use super::pool::{count_unverified, take_group};
use super::{Batches, Mempool, PooledBatch};
use crate::clock::get_time_ms;
use crate::context::Context;
use crate::{NodeError, telemetry};
use tilbury_mempool::are_signatures_valid;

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

fn is_verification_due(context: &Context, batches: &Batches) -> bool {
    let group_size = if is_next_proposer(context) {
        1
    } else if batches.pacer.get_delay(Instant::now()).is_some() {
        // Only a batch that awaits its relay is due.
        usize::MAX
    } else {
        VERIFICATION_GROUP_SIZE
    };
    batches.pool.has_unverified_group(group_size)
}

/// Wakes a verifier thread if there is work for it.
pub(super) fn wake_verifier(context: &Context) {
    if is_verification_due(context, &context.mempool.batches.lock()) {
        context.mempool.unverified_signal.notify_one();
    }
}

pub(super) fn verify_batches(context: &Context) -> Result<(), NodeError> {
    let mempool = &context.mempool;
    let slot_duration = Duration::from_millis(context.genesis.parameters.slot_duration_ms);
    while !context.stop_token.is_cancelled() {
        verify_block_groups(mempool);
        let recovery_limit = context.get_recovery_limit();
        let mut batches = mempool.batches.lock();
        if !batches.block_batches.is_empty() {
            continue;
        }
        if !is_verification_due(context, &batches) {
            let timeout = batches.pacer.get_delay(Instant::now()).unwrap_or(STOP_POLL_INTERVAL);
            mempool.unverified_signal.wait_for(&mut batches, timeout);
            continue;
        }
        let group = batches.pool.take_unverified(recovery_limit.map_or(MAX_GROUP_SIZE, |_| VERIFICATION_GROUP_SIZE));
        if let Some(block_limit) = recovery_limit {
            batches.pacer.record_group(count_unverified(&group), block_limit, slot_duration, Instant::now());
        }
        drop(batches);
        verify_taken_group(context, &group);
    }
    Ok(())
}

/// Returns whether all signatures of a block's `batches` are valid. The verifier threads share the work.
pub(crate) fn verify_block_batches(mempool: &Mempool, batches: &[Arc<PooledBatch>]) -> bool {
    if count_unverified(batches) > MAX_GROUP_SIZE {
        mempool.batches.lock().block_batches = batches.to_vec();
        mempool.unverified_signal.notify_all();
        verify_block_groups(mempool);
    }
    batches.iter().all(|pooled| pooled.get_validity() != Some(false)) && verify_group(batches)
}

/// Verifies the batches of the executing block until all are taken or one is invalid.
fn verify_block_groups(mempool: &Mempool) {
    loop {
        let mut batches = mempool.batches.lock();
        // Verification ahead works from the oldest batch, so this starts from the newest.
        let group = take_group(VERIFICATION_GROUP_SIZE, || batches.block_batches.pop());
        drop(batches);
        if group.is_empty() {
            return;
        }
        if !verify_group(&group) {
            mempool.batches.lock().block_batches.clear();
        }
    }
}

/// Verifies the batches that wait for their group to fill, so that a proposal can include them.
pub(crate) fn verify_partial_group(context: &Context) {
    let group = context.mempool.batches.lock().pool.take_unverified(VERIFICATION_GROUP_SIZE);
    verify_taken_group(context, &group);
}

fn verify_taken_group(context: &Context, group: &[Arc<PooledBatch>]) {
    verify_group(group);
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
fn verify_group(group: &[Arc<PooledBatch>]) -> bool {
    let unverified: Vec<_> = group.iter().filter(|pooled| pooled.get_validity().is_none()).collect();
    let entries = unverified.iter().flat_map(|pooled| pooled.batch.get_entries());
    if unverified.len() > 1 && are_signatures_valid(&Vec::from_iter(entries)) {
        unverified.iter().for_each(|pooled| pooled.mark_valid());
    }
    group.iter().filter(|pooled| !pooled.verify_signatures()).count() == 0
}

#[cfg(test)]
mod tests {
    use tilbury_types::{Batch, BatchEntry, ChainId, ChainParameters, NetworkKey};

    use super::*;
    use crate::mempool::fixtures::build_entries;

    /// Returns the verdict on a block of `batch_count` batches, and the validity of each afterwards.
    fn verify_block(batch_count: usize, invalid_index: Option<usize>) -> (bool, Vec<Option<bool>>) {
        let mempool = Mempool::new(&ChainParameters::new(0, 1), tokio::sync::mpsc::unbounded_channel().0);
        let valid_entries = build_entries(0, 0..VERIFICATION_GROUP_SIZE as u64);
        let build_batch = |index| {
            let mut entries = valid_entries.clone();
            if invalid_index == Some(index) {
                let mut transaction = entries[0].get_transaction().clone();
                transaction.authorization = entries[1].get_transaction().authorization.clone();
                entries[0] = BatchEntry::new(&ChainId::ZERO, transaction).unwrap();
            }
            Arc::new(PooledBatch::new(Batch::new(entries).unwrap(), NetworkKey::ZERO, 0))
        };
        let batches: Vec<_> = (0..batch_count).map(build_batch).collect();
        let is_valid = verify_block_batches(&mempool, &batches);
        assert!(mempool.batches.lock().block_batches.is_empty());
        (is_valid, batches.iter().map(|pooled| pooled.get_validity()).collect())
    }

    #[test]
    fn block_is_valid_only_if_every_batch_is() {
        for batch_count in [2, 5] {
            assert_eq!(verify_block(batch_count, None), (true, vec![Some(true); batch_count]));
            assert!((0..batch_count).all(|index| !verify_block(batch_count, Some(index)).0));
        }
    }

    #[test]
    fn verification_of_a_large_block_ends_at_its_first_invalid_group() {
        assert_eq!(verify_block(5, Some(3)), (false, vec![None, None, None, Some(false), Some(true)]));
    }
}
