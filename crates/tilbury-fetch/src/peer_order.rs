//! The order in which one fetch asks peers.

use std::collections::BTreeMap;

use tilbury_types::NetworkKey;

use crate::PeerInfo;

/// Difference in round trip below which peers count as equally near, so that nodes do not all ask the same one.
const ROUND_TRIP_RESOLUTION_US: u64 = 10_000;

/// Chooses the peer that has been asked least often, which no change of the peer list can make skip a peer.
#[derive(Debug, Default)]
pub(crate) struct PeerOrder {
    holders: Vec<NetworkKey>,
    request_counts: BTreeMap<NetworkKey, u32>,
}

impl PeerOrder {
    /// Puts `holders` before the known ones.
    pub(crate) fn add_holders(&mut self, holders: Vec<NetworkKey>) {
        self.holders.retain(|holder| !holders.contains(holder));
        self.holders.splice(..0, holders);
    }

    /// Forgets the peers that are not among `peers`.
    pub(crate) fn retain_peers(&mut self, peers: &[PeerInfo]) {
        let is_connected = |key: &NetworkKey| peers.iter().any(|peer| peer.key == *key);
        self.holders.retain(is_connected);
        self.request_counts.retain(|key, _| is_connected(key));
    }

    /// Returns up to `max_count` of the `candidates`: the preferred holder and the nearest other peer, which may be a
    /// holder too. Without a holder they are the two nearest. `tie_breaker` orders equally near peers.
    pub(crate) fn take_peers(&mut self, candidates: &[PeerInfo], max_count: usize, tie_breaker: u8) -> Vec<PeerInfo> {
        let get_request_count = |peer: &PeerInfo| self.request_counts.get(&peer.key).copied().unwrap_or(0);
        let get_rank = |peer: &PeerInfo| {
            let distance = peer.round_trip_us.unwrap_or(u64::MAX) / ROUND_TRIP_RESOLUTION_US;
            (get_request_count(peer), !peer.is_seated(), distance, peer.key.0[0] ^ tie_breaker)
        };
        let holders = self.holders.iter().filter_map(|holder| candidates.iter().find(|peer| peer.key == *holder));
        let holder = holders.min_by_key(|peer| get_request_count(peer)).copied();
        let mut others: Vec<_> = candidates.iter().copied().filter(|peer| Some(*peer) != holder).collect();
        others.sort_by_cached_key(get_rank);
        let mut chosen: Vec<_> = holder.into_iter().chain(others).take(2).collect();
        // With room for one request only, the peer that has had fewer gets it, or else the nearer.
        if max_count == 1 {
            chosen.sort_by_key(get_rank);
        }
        chosen.truncate(max_count);
        chosen.iter().for_each(|peer| *self.request_counts.entry(peer.key).or_default() += 1);
        chosen
    }
}
