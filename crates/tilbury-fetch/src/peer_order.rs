//! The order in which one fetch asks peers.

use std::collections::BTreeMap;

use tilbury_types::NetworkKey;

use crate::PeerInfo;

/// Difference in round trip below which peers count as equally near, so that nodes do not all ask the same one.
const ROUND_TRIP_RESOLUTION_US: u64 = 10_000;
/// Difference in round trip below which two peers are taken to be in one region.
const REGION_WIDTH_US: u64 = 25_000;

fn get_round_trip_us(peer: &PeerInfo) -> u64 {
    peer.round_trip_us.unwrap_or(u64::MAX)
}

/// Returns whether `first` and `second` seem to be in one region, which is not this node's.
fn share_remote_region(first: &PeerInfo, second: &PeerInfo) -> bool {
    let [first_us, second_us] = [first, second].map(get_round_trip_us);
    first_us.min(second_us) >= REGION_WIDTH_US && first_us.abs_diff(second_us) < REGION_WIDTH_US
}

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

    /// Returns up to `max_count` of the `candidates`: the preferred holder and the next other peer, which may be a holder
    /// too. Without a holder they are the next two. `tie_breaker` orders equally near peers.
    ///
    /// This node's region comes first, and then the other regions of `peers` in turn, from the nearest. The peers of a region
    /// tend to lack the same batches and to lose their links together, and could then occupy all open requests.
    pub(crate) fn take_peers(
        &mut self,
        peers: &[PeerInfo],
        candidates: &[PeerInfo],
        max_count: usize,
        tie_breaker: u8,
    ) -> Vec<PeerInfo> {
        let mut chosen: Vec<PeerInfo> = Vec::new();
        let get_request_count = |peer: &PeerInfo| self.request_counts.get(&peer.key).copied().unwrap_or(0);
        let asked_peers = Vec::from_iter(peers.iter().filter(|peer| get_request_count(peer) > 0));
        let get_rank = |peer: &PeerInfo, chosen: &[PeerInfo]| {
            let region_count =
                asked_peers.iter().copied().chain(chosen).filter(|it| share_remote_region(it, peer)).count();
            let distance = get_round_trip_us(peer) / ROUND_TRIP_RESOLUTION_US;
            (get_request_count(peer), !peer.is_seated(), region_count, distance, peer.key.0[0] ^ tie_breaker)
        };
        let holders = self.holders.iter().filter_map(|holder| candidates.iter().find(|peer| peer.key == *holder));
        chosen.extend(holders.min_by_key(|peer| get_request_count(peer)));
        while chosen.len() < 2
            && let Some(peer) =
                candidates.iter().filter(|peer| !chosen.contains(peer)).min_by_key(|peer| get_rank(peer, &chosen))
        {
            chosen.push(*peer);
        }
        // With room for one request only, the peer that has had fewer gets it, or else the nearer.
        if max_count == 1 {
            chosen.sort_by_key(|peer| get_rank(peer, &[]));
        }
        chosen.truncate(max_count);
        chosen.iter().for_each(|peer| *self.request_counts.entry(peer.key).or_default() += 1);
        chosen
    }
}
