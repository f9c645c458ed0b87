//! The threads that verify peers' batches ahead of their block.

use std::time::Duration;

use tilbury_types::verify_signatures;

use super::gossip::relay_batch;
use crate::context::Context;
use crate::{NodeError, telemetry};

/// Number of signatures from which a larger verification batch is no cheaper per signature.
const VERIFICATION_GROUP_SIZE: usize = 512;
/// Time after which an idle thread checks whether the node has stopped.
pub(super) const STOP_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn verify_batches(context: &Context) -> Result<(), NodeError> {
    let mempool = &context.mempool;
    while !context.stop_token.is_cancelled() {
        let mut batches = mempool.batches.lock();
        let mut group = batches.pool.take_unverified(VERIFICATION_GROUP_SIZE);
        if group.is_empty() {
            mempool.unverified_signal.wait_for(&mut batches, STOP_POLL_INTERVAL);
            continue;
        }
        drop(batches);
        group.retain(|pooled| pooled.get_validity().is_none());
        let entries = group.iter().flat_map(|pooled| pooled.batch.get_entries());
        if group.len() > 1 && verify_signatures(entries, rand::rng()).is_ok() {
            group.iter().for_each(|pooled| pooled.mark_valid());
        }
        for pooled in &group {
            if !pooled.verify_signatures() {
                telemetry::report_invalid_message(pooled.origin, "batch with an invalid signature");
                context.peers.penalize_peer(pooled.origin);
            } else if pooled.needs_relay {
                relay_batch(context, pooled);
            }
        }
    }
    Ok(())
}
