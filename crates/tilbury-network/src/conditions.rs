//! Injected delays and partitions for test networks.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tilbury_types::NetworkKey;

/// Conditions that this node applies to its links, on all channels and to requests.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkConditions {
    /// The one-way delay of everything that this node sends to each peer after the handshake. Order is preserved.
    pub delays: HashMap<NetworkKey, Duration>,
    /// Peers to and from which nothing passes. As in a real partition, a session stalls and then times out.
    pub blocked_peers: HashSet<NetworkKey>,
}
