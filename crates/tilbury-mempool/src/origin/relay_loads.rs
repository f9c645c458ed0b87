//! How much each validator has relayed lately.
//!
//! A relay sends each batch to every node, so a gateway sees the work that all gateways give it without any report. The
//! nearest relay is the fastest one until its upload fills. `journal/relay-spread.md` has the figures.

use std::collections::BTreeMap;

use tilbury_fetch::PeerInfo;
use tilbury_types::NetworkKey;

use crate::environment::Environment;

/// Time in which a load decays to 1/e. A load is therefore the weight per this time.
const DECAY_DURATION_US: f64 = 1_000_000.0;
/// Transfers per second, summed over all recipients, that any relay may send. They are about 400 Mbit/s, and 510 with
/// the parity for 1% loss. Above that, the queue of a link of 1 Gbit/s costs more time than a detour through another region.
const MIN_UPLOAD_LIMIT: f64 = 400_000.0;
/// Multiple of the mean load that a relay may have above that.
const MAX_LOAD_FACTOR: f64 = 1.15;

#[derive(Debug, Default)]
pub(super) struct RelayLoads {
    /// The load of each peer at `time_us`.
    loads: BTreeMap<NetworkKey, f64>,
    time_us: u64,
}

impl RelayLoads {
    fn decay_loads(&mut self, now_us: u64) {
        // Unlike an exponential function, a division has the same result on every platform.
        let divisor = 1.0 + now_us.saturating_sub(self.time_us) as f64 / DECAY_DURATION_US;
        self.time_us = now_us;
        self.loads.retain(|_, load| {
            *load /= divisor;
            *load >= 1.0
        });
    }

    /// Records that `peer` has sent a batch of `weight`.
    pub(super) fn record_batch(&mut self, environment: &Environment, peer: &NetworkKey, weight: usize) {
        if environment.find_peer(peer).is_some_and(|peer| environment.is_active_validator(peer)) {
            self.decay_loads(environment.time.monotonic_us);
            *self.loads.entry(*peer).or_default() += weight as f64;
        }
    }

    /// Removes those of `relays` that have more than their share, which are never all. `count_awaited` returns the weight
    /// that this gateway has asked one to relay, and has not received from it.
    pub(super) fn remove_overloaded(
        &mut self,
        environment: &Environment,
        relays: &mut Vec<&PeerInfo>,
        count_awaited: impl Fn(&NetworkKey) -> usize,
    ) {
        self.decay_loads(environment.time.monotonic_us);
        let get_load = |peer: &PeerInfo| self.loads.get(&peer.key).unwrap_or(&0.0) + count_awaited(&peer.key) as f64;
        let mean_load = relays.iter().map(|peer| get_load(peer)).sum::<f64>() / relays.len() as f64;
        let max_load = (MIN_UPLOAD_LIMIT / environment.peers.len() as f64).max(MAX_LOAD_FACTOR * mean_load);
        relays.retain(|peer| get_load(peer) <= max_load);
    }
}
