//! Paths and JSON types of the node's admin HTTP API.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tilbury_types::{BlockId, BlsPublicKey, ChainId, NetworkKey, SeatIndex, Slot, Term};

/// `GET` returns the [`NodeStatus`].
pub const STATUS_PATH: &str = "/status";
/// `GET` returns the ledger's staking view.
pub const STAKING_PATH: &str = "/staking";
/// `GET` returns 200 while the node is caught up and blocks become final, and 503 with the cause otherwise.
pub const HEALTH_PATH: &str = "/health";
/// `GET` returns 200 while the node is caught up, hears a seat and is neither fenced nor suspended, and 503 with the cause otherwise.
pub const READINESS_PATH: &str = "/ready";
/// `GET` returns the JSON list of a gateway's or an edge's terminals.
pub const TERMINALS_PATH: &str = "/v1/terminals";
/// `GET` returns Prometheus metrics.
pub const METRICS_PATH: &str = "/metrics";
/// `PUT` replaces the [`TestConditions`]. The path exists only with a `[testing]` section.
pub const TEST_CONDITIONS_PATH: &str = "/testing/conditions";

/// A node's view of the chain and of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The chain.
    pub chain_id: ChainId,
    /// The node's network key.
    pub network_key: NetworkKey,
    /// The node's vote key, if it is a validator.
    pub vote_key: Option<BlsPublicKey>,
    /// The tip of the preferred branch.
    pub head: BlockId,
    /// The highest justified block.
    pub justified: BlockId,
    /// The highest final block whose proof is on disk.
    pub finalized: BlockId,
    /// The slot of `finalized`.
    pub finalized_slot: Slot,
    /// The term that votes on new blocks.
    pub term: Term,
    /// The node's seat in `term`.
    pub seat: Option<SeatIndex>,
    /// Whether the node holds the highest finality proof that its peers could show. The admin API also reports `false`
    /// while [`crate::NodeHandle::is_isolated`].
    pub is_caught_up: bool,
    /// Whether the validator refuses to vote because its signer file was lost or old.
    pub is_fenced: bool,
    /// Whether validators that hold a quorum were heard from recently.
    pub is_quorum_reachable: bool,
    /// Whether any seated validator, which may be this node, was heard from recently.
    pub is_seat_reachable: bool,
    /// Whether its state has expired, so that it cannot catch up until its operator names a recent final block.
    pub needs_trusted_block: bool,
    /// Time in which a gateway's batches reach a third of the stake. A validator has none.
    pub delivery_delay_ms: Option<u32>,
    /// Number of connected peers.
    pub peer_count: usize,
}

/// Faults that a node of a test network injects into its own traffic, disk and clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TestConditions {
    /// Extra delay of every ack and vote that the node sends.
    pub vote_delay_ms: u64,
    /// Extra delay of every proposal that the node sends.
    pub proposal_delay_ms: u64,
    /// Whether the node sends no proposal.
    pub withholds_proposals: bool,
    /// Extra duration of every fsync of the block log and of the signer file.
    pub fsync_delay_ms: u64,
    /// An error of the wall clock. At run time, the slot clock follows it as it follows any step of that clock.
    pub clock_offset_ms: i64,
    /// One-way delay of everything that the node sends to each peer.
    pub link_delays_ms: BTreeMap<NetworkKey, f64>,
    /// Peers with which the node exchanges nothing.
    pub blocked_peers: BTreeSet<NetworkKey>,
    /// The limit of what the node sends to all peers together.
    pub upload_mbit_per_second: Option<f64>,
    /// The limit of what the node receives from all peers together.
    pub download_mbit_per_second: Option<f64>,
    /// The share of the node's outbound datagrams that is lost.
    pub datagram_loss_percent: u32,
}
