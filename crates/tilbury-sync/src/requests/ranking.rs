//! Which peers are asked first. Network keys are free, so the order rests on seats and on verified responses, never on claims.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::NetworkKey;

/// Peers of a lower class are asked first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PeerClass {
    is_unproven: bool,
    is_unseated: bool,
    is_slow: bool,
}

/// What the node knows about its peers. It outlasts a sync.
#[derive(Debug, Default)]
pub(crate) struct PeerRanking {
    /// The peers with a seat in the node's latest validator set, each with its measured round trip.
    pub(crate) seat_round_trips_us: BTreeMap<NetworkKey, Option<u64>>,
    /// The peers that were overtaken since they last answered first.
    pub(crate) slow_peers: BTreeSet<NetworkKey>,
    /// The peers that have sent a verified sample of the current stage's data, or are among most seats in claiming it.
    pub(crate) proven_peers: BTreeSet<NetworkKey>,
}

impl PeerRanking {
    pub(crate) fn is_seated(&self, peer: &NetworkKey) -> bool {
        self.seat_round_trips_us.contains_key(peer)
    }

    pub(super) fn get_class(&self, peer: &NetworkKey) -> PeerClass {
        let is_slow = self.slow_peers.contains(peer);
        let is_unproven = is_slow || !self.proven_peers.contains(peer);
        PeerClass { is_unproven, is_unseated: !self.is_seated(peer), is_slow }
    }

    /// Returns the round trip to a seated `peer`, and otherwise `u64::MAX`: anybody can run peers next to the node.
    pub(super) fn get_distance_us(&self, peer: &NetworkKey) -> u64 {
        self.seat_round_trips_us.get(peer).copied().flatten().unwrap_or(u64::MAX)
    }
}
