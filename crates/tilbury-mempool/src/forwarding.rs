//! The defence against an origin whose batches reach the proposer but not the voters, who then lose a round trip.
//!
//! A proposer whom a third of the stake asks for one origin's batches reports that origin to all. Proposers then send
//! its batches to the seats ahead of their proposals. A false report therefore costs bounded bandwidth, and delays no
//! transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{Batch, Hash, NetworkKey};

use crate::environment::Environment;
use crate::gossip::Gossip;
use crate::pool::BatchPool;

/// Time for which a report counts. The first block after it is late again, so it is far above 100 slots.
const REPORT_LIFETIME_US: u64 = 600_000_000;
/// Maximum number of bytes that a proposer forwards to each seat. More would take longer than the round trip.
const MAX_FORWARDED_SIZE: usize = 256 << 10;

#[derive(Debug, Default)]
pub(crate) struct Forwarder {
    /// The reported origins, each with the end of its report.
    reported: BTreeMap<NetworkKey, u64>,
    /// The origin of each batch of this node's last proposal.
    origins: BTreeMap<Hash, NetworkKey>,
    /// By origin: the seats that have requested one of these batches.
    requesters: BTreeMap<NetworkKey, Vec<NetworkKey>>,
}

impl Forwarder {
    /// Forwards those of the proposed `batches` whose origins are reported: all or none, because one missing batch
    /// delays a vote as much as many.
    pub(crate) fn forward_batches(&mut self, environment: &mut Environment, pool: &BatchPool, batches: &[Arc<Batch>]) {
        self.reported.retain(|_, end_us| *end_us > environment.time.monotonic_us);
        let find_origin = |digest: Hash| Some((digest, pool.get_batch(&digest)?.pending?.origin));
        self.origins = batches.iter().filter_map(|batch| find_origin(batch.get_digest())).collect();
        self.requesters.clear();
        let is_reported = |batch: &&Arc<Batch>| {
            self.origins.get(&batch.get_digest()).is_some_and(|it| self.reported.contains_key(it))
        };
        let forwarded = batches.iter().filter(is_reported);
        if forwarded.clone().map(|batch| batch.as_bytes().len()).sum::<usize>() <= MAX_FORWARDED_SIZE {
            let seats = environment.list_seated_peers();
            forwarded.for_each(|batch| environment.send_message(seats.clone(), &Gossip::Batch(batch.clone())));
        }
    }

    /// Records that `peer` lacks the batches `digests`.
    pub(crate) fn record_request(&mut self, environment: &mut Environment, peer: NetworkKey, digests: &[Hash]) {
        for origin in digests.iter().filter_map(|digest| self.origins.get(digest)) {
            let requesters = self.requesters.entry(*origin).or_default();
            if self.reported.contains_key(origin) || requesters.contains(&peer) {
                continue;
            }
            requesters.push(peer);
            if environment.exceeds_third(requesters) {
                self.reported.insert(*origin, environment.time.monotonic_us + REPORT_LIFETIME_US);
                environment.broadcast_message(&Gossip::OriginReport(*origin));
            }
        }
    }

    pub(crate) fn record_report(&mut self, environment: &Environment, reporter: &NetworkKey, origin: NetworkKey) {
        let now_us = environment.time.monotonic_us;
        if environment.find_peer(reporter).is_some_and(|it| it.is_seated()) && environment.find_peer(&origin).is_some()
        {
            self.reported.retain(|_, end_us| *end_us > now_us);
            self.reported.insert(origin, now_us + REPORT_LIFETIME_US);
        }
    }
}
