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
    pub(crate) fn add_holders(&mut self, holders: Vec<NetworkKey>) {
        for holder in holders {
            if !self.holders.contains(&holder) {
                self.holders.push(holder);
            }
        }
    }

    /// Forgets the peers that are not among `peers`.
    pub(crate) fn retain_peers(&mut self, peers: &[PeerInfo]) {
        let is_connected = |key: &NetworkKey| peers.iter().any(|peer| peer.key == *key);
        self.holders.retain(is_connected);
        self.request_counts.retain(|key, _| is_connected(key));
    }

    /// Returns up to `max_count` of the `candidates`: a holder and then another peer, or two of one kind if the other
    /// kind is absent. `tie_breaker` orders equally near peers.
    pub(crate) fn take_peers(&mut self, candidates: &[PeerInfo], max_count: usize, tie_breaker: u8) -> Vec<PeerInfo> {
        let get_rank = |peer: &PeerInfo| {
            let holder_index = self.holders.iter().position(|holder| *holder == peer.key);
            let distance = peer.round_trip_us.unwrap_or(u64::MAX) / ROUND_TRIP_RESOLUTION_US;
            let request_count = self.request_counts.get(&peer.key).copied().unwrap_or(0);
            (request_count, holder_index, !peer.is_seated(), distance, peer.key.0[0] ^ tie_breaker)
        };
        let mut ranked = candidates.to_vec();
        ranked.sort_by_cached_key(get_rank);
        let (holders, others): (Vec<_>, Vec<_>) = ranked.into_iter().partition(|peer| self.holders.contains(&peer.key));
        let mut chosen: Vec<_> =
            [holders.first(), others.first(), holders.get(1), others.get(1)].into_iter().flatten().copied().collect();
        chosen.truncate(2);
        // With room for one request only, the kind that has had fewer gets it.
        if max_count == 1 {
            chosen.sort_by_key(|peer| self.request_counts.get(&peer.key).copied());
        }
        chosen.truncate(max_count);
        chosen.iter().for_each(|peer| *self.request_counts.entry(peer.key).or_default() += 1);
        chosen
    }
}
