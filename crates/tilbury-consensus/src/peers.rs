//! The connected peers and what they last reported.

use std::collections::BTreeMap;

use tilbury_types::{BlsPublicKey, Height, NetworkKey};

use crate::PeerStatus;
use crate::timing::InstantMs;

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) vote_key: Option<BlsPublicKey>,
    pub(crate) heard_at: InstantMs,
    /// The latest status. `is_active` is cleared if the peer's clock differs too much from this node's.
    pub(crate) status: Option<PeerStatus>,
    /// Number of requests answered in the current status interval.
    pub(crate) response_count: usize,
    pub(crate) sync_failed_at: Option<InstantMs>,
    /// Whether the peer has answered the current signature request, and sees no other process with this node's key.
    pub(crate) has_sent_signatures: bool,
    /// Whether its latest answer named such a process.
    pub(crate) has_reported_duplicate: bool,
}

impl Peer {
    pub(crate) fn is_active(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_active)
    }

    pub(crate) fn get_claimed_height(&self) -> Option<Height> {
        self.status.as_ref().map(|status| status.finalized_height)
    }
}

/// The network layer bounds the number of connections.
#[derive(Debug, Default)]
pub(crate) struct Peers(BTreeMap<NetworkKey, Peer>);

impl Peers {
    pub(crate) fn insert(&mut self, key: NetworkKey, vote_key: Option<BlsPublicKey>, now: InstantMs) {
        let peer = Peer {
            vote_key,
            heard_at: now,
            status: None,
            response_count: 0,
            sync_failed_at: None,
            has_sent_signatures: false,
            has_reported_duplicate: false,
        };
        self.0.insert(key, peer);
    }

    pub(crate) fn remove(&mut self, key: &NetworkKey) {
        self.0.remove(key);
    }

    pub(crate) fn get_peer_mut(&mut self, key: &NetworkKey) -> Option<&mut Peer> {
        self.0.get_mut(key)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (NetworkKey, &Peer)> {
        self.0.iter().map(|(key, peer)| (*key, peer))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.0.values_mut()
    }

    /// Iterates over the vote keys of the peers that satisfy `predicate`.
    pub(crate) fn select_vote_keys(&self, predicate: impl Fn(&Peer) -> bool) -> impl Iterator<Item = BlsPublicKey> {
        self.0.values().filter(move |peer| predicate(peer)).filter_map(|peer| peer.vote_key)
    }
}
