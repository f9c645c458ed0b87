//! The peers of a closed mesh.

use std::collections::HashSet;

use tilbury_types::NetworkKey;

/// Decides on a peer by its network key, its process key and its hello.
pub type HelloCheck = Box<dyn FnMut(NetworkKey, NetworkKey, &[u8]) -> bool + Send + Sync>;

/// The only peers with which a node has sessions. Seeds and known peers are no exception.
pub struct PeerFilter {
    /// The peers that the node admits and dials.
    pub network_keys: HashSet<NetworkKey>,
    /// Admits further peers, which the node does not dial. It runs on the network's runtime.
    pub accepts_hello: HelloCheck,
}

impl PeerFilter {
    pub(crate) fn admits_peer(&mut self, peer: NetworkKey, process_key: NetworkKey, hello: &[u8]) -> bool {
        self.network_keys.contains(&peer) || (self.accepts_hello)(peer, process_key, hello)
    }
}
