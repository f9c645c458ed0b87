//! Answers peers' requests to send or relay batches, within a quota of bytes per peer.

use std::collections::HashMap;
use std::sync::Arc;

use tilbury_types::{Batch, Hash, NetworkKey};

use crate::environment::Environment;
use crate::gossip::Gossip;
use crate::pool::{BatchPool, RelayStatus};
use crate::rate_limit::{RateLimit, TokenBucket};

/// The bytes that one peer can make a node send. Full blocks of 150,000 transfers are about 40 MB/s.
const PEER_LIMIT: RateLimit = RateLimit { tokens_per_second: 64_000_000, burst_count: 64_000_000 };
/// Number of bytes from which a response takes no further batch. The requester asks again for the rest.
const MAX_RESPONSE_SIZE: usize = 8 << 20;
/// Number of bytes that each requested digest costs of the quota, whether or not its batch is held.
const LOOKUP_CHARGE_SIZE: usize = 256;
/// Age up to which a held batch is relayed on request, because its first relay may be slow. The peers have an older one.
const MAX_RELAYED_AGE_US: u64 = 500_000;

#[derive(Debug, Default)]
pub(crate) struct BatchServer {
    buckets: HashMap<NetworkKey, TokenBucket>,
}

impl BatchServer {
    fn get_available_size(&self, peer: &NetworkKey, now_us: u64) -> usize {
        self.buckets.get(peer).copied().unwrap_or_default().count_available(PEER_LIMIT, now_us)
    }

    fn charge_size(&mut self, peer: NetworkKey, size: usize, now_us: u64) {
        self.buckets.retain(|_, bucket| !bucket.is_full(PEER_LIMIT, now_us));
        self.buckets.entry(peer).or_default().take_tokens(PEER_LIMIT, now_us, size);
    }

    pub(crate) fn serve_batches(
        &mut self,
        environment: &mut Environment,
        pool: &BatchPool,
        peer: NetworkKey,
        digests: &[Hash],
    ) {
        let now_us = environment.time.monotonic_us;
        let (max_size, mut charged_size) = (self.get_available_size(&peer, now_us).min(MAX_RESPONSE_SIZE), 0);
        let mut batch_count = 0;
        for digest in digests {
            if charged_size >= max_size {
                break;
            }
            charged_size += LOOKUP_CHARGE_SIZE;
            if let Some(batch) = pool.find_servable_batch(digest) {
                environment.send_message(vec![peer], &Gossip::BatchResponse(batch.clone()));
                charged_size += batch.as_bytes().len();
                batch_count += 1;
            }
        }
        environment.send_message(vec![peer], &Gossip::ResponseEnd(batch_count));
        self.charge_size(peer, charged_size, now_us);
    }

    /// Sends the batch `digest` in its canonical encoding. [`Gossip::Batch`] vouches for it, so it must be verified.
    pub(crate) fn serve_offered_batch(
        &mut self,
        environment: &mut Environment,
        pool: &BatchPool,
        peer: NetworkKey,
        digest: &Hash,
    ) {
        let now_us = environment.time.monotonic_us;
        if let Some(pooled) = pool.get_batch(digest).filter(|pooled| pooled.has_valid_signatures == Some(true))
            && self.get_available_size(&peer, now_us) > 0
        {
            environment.send_message(vec![peer], &Gossip::Batch(pooled.batch.clone()));
            self.charge_size(peer, pooled.batch.as_bytes().len(), now_us);
        }
    }

    /// Adds `batch` to the pool, to be broadcast once it is verified. If that is unnecessary, only `peer` gets an echo.
    pub(crate) fn relay_batch(
        &mut self,
        environment: &mut Environment,
        pool: &mut BatchPool,
        peer: NetworkKey,
        batch: &Arc<Batch>,
    ) {
        let now_us = environment.time.monotonic_us;
        let is_new = pool.get_batch(&batch.get_digest()).is_none();
        let (mut is_broadcast_due, mut is_echo_due) = (false, false);
        pool.add_pending(environment, batch, peer, |pooled| {
            let may_relay = is_new || self.get_available_size(&peer, now_us) > 0;
            let is_proposable = pooled.is_proposable();
            match &mut pooled.pending {
                Some(pending) if pending.relay_status == RelayStatus::Requested => {}
                Some(pending)
                    if may_relay
                        && pending.relay_status == RelayStatus::NotRequested
                        && (!is_proposable || now_us < pending.arrival_us + MAX_RELAYED_AGE_US) =>
                {
                    // A new batch pays fees. Another peer's batch would let `peer` multiply the traffic for nothing.
                    let size = if is_new { 0 } else { batch.as_bytes().len() * environment.peers.len() };
                    self.charge_size(peer, size, now_us);
                    pending.relay_status = if is_proposable { RelayStatus::Relayed } else { RelayStatus::Requested };
                    is_broadcast_due = is_proposable;
                }
                _ => is_echo_due = pooled.has_valid_signatures == Some(true),
            }
        });
        if is_broadcast_due {
            environment.relay_batch(batch, Vec::new(), false);
        } else if is_echo_due {
            environment.send_message(vec![peer], &Gossip::Batch(batch.clone()));
        }
    }
}
