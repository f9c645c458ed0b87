//! The application's rules for sessions: the peers of a closed mesh, and the check for forks.

use std::collections::HashSet;

use tilbury_types::{NetworkKey, Priority};

/// Decides on a peer by its network key, its process key and its hello.
pub type HelloCheck = Box<dyn FnMut(NetworkKey, NetworkKey, &[u8]) -> bool + Send + Sync>;

/// Decides on an outbound message by its priority and its payload.
pub type MessageCheck = fn(Priority, &[u8]) -> bool;

/// The only peers with which a node has unrestricted sessions. Seeds and known peers are no exception.
pub struct PeerFilter {
    /// The peers that the node admits and dials.
    pub network_keys: HashSet<NetworkKey>,
    /// Admits further peers. It runs on the network's runtime.
    pub accepts_hello: HelloCheck,
    /// Whether the node dials the other endpoints too, in order to find the peers that `accepts_hello` admits.
    pub dials_unlisted_keys: bool,
    /// If it is set, every other peer gets a *restricted* session: the node sends it only the messages that pass this
    /// check, exchanges no endpoints with it, and drops its bulk messages.
    pub restriction: Option<MessageCheck>,
}

impl PeerFilter {
    pub(crate) fn admits_peer(&mut self, peer: NetworkKey, process_key: NetworkKey, hello: &[u8]) -> bool {
        self.network_keys.contains(&peer) || (self.accepts_hello)(peer, process_key, hello)
    }
}

/// Compares the *attributes* of two nodes in each handshake. Unlike a hello, they can change while a process runs.
pub trait AttributeCheck: Send + Sync {
    /// Returns this node's attributes, as at most [`crate::limits::MAX_ATTRIBUTES_LENGTH`] ASCII characters.
    fn encode_attributes(&self) -> String;

    /// Returns whether a peer with `attributes` is on another fork. It may block.
    fn is_other_fork(&self, attributes: &str) -> bool;
}
