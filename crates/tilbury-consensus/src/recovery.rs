//! The request and the outcome of `signer recover`.

use serde::Serialize;
use tilbury_types::{BlockId, Height, NetworkKey, SeatIndex, Term};

use crate::quorum::RoundId;

/// What ends each message whose cause the operator can override. It names no hash, which would be pasted back.
const OVERRIDE_ADVICE: &str = "Start every validator and gateway, and wait until each has loaded its ledger. If one is \
    lost or lies, pass --final-block with the last final block of the highest surviving node";

/// An operator's request to end the fence.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryRequest {
    /// Without a new final block, peers are asked for the key's statements no earlier than this long after the start.
    pub connection_time_us: u64,
    /// The last final block of the chain. The operator's word replaces that of silent peers, and refutes unproven claims.
    pub final_block: Option<BlockId>,
}

/// A recovery that has ended the fence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CompletedRecovery {
    /// The block from which the node continues.
    pub finalized: BlockId,
    /// Number of peers that have shown the key's statements.
    pub peer_count: usize,
    /// The seats that have not. If only they hold a statement of the key, it can sign a conflicting one.
    pub silent_seats: Vec<SeatIndex>,
}

/// Why the fence has not ended. Only [`RecoveryObstacle::NotFenced`] is permanent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryObstacle {
    /// There is no fence.
    #[error("the signer is not fenced, so there is nothing to recover")]
    NotFenced,
    /// The state has expired, or is below the trusted block.
    #[error("the node's state has expired, or the node has not reached its trusted block")]
    UntrustedState,
    /// A verified quorum names a block at this height, which the node lacks.
    #[error(
        "block {0} is proven final or decided, and no connected node has supplied it; start the nodes that hold it, \
         and wait until each has loaded its ledger"
    )]
    MissingBlock(Height),
    /// The node has no ledger. Only a driver reports this.
    #[error("no connected node has supplied a snapshot; start the nodes that have one, or set allocations_file")]
    MissingSnapshot,
    /// The wait at start has not ended.
    #[error(
        "no quorum of term {term} has answered, with {peer_count} nodes connected; start more nodes, and stop every \
         other process with this vote key"
    )]
    NoQuorum {
        /// The open term.
        term: Term,
        /// Number of connected peers.
        peer_count: usize,
    },
    /// The node's finalized block, at this height, is not [`RecoveryRequest::final_block`].
    #[error("--final-block differs from the node's last final block, which has height {0}")]
    OtherFinalBlock(Height),
    /// No peer has answered. The node's own seat is a quorum of a set that may be out of date.
    #[error("no other node has answered. {OVERRIDE_ADVICE}")]
    NoPeer,
    /// These may hold higher blocks.
    #[error(
        "the seats [{}] and the connected nodes [{}] have not answered. {OVERRIDE_ADVICE}",
        join_items(seats),
        join_items(peers)
    )]
    SilentNodes {
        /// Seats of the open term.
        seats: Vec<SeatIndex>,
        /// Connected peers.
        peers: Vec<NetworkKey>,
    },
    /// The node's round is below the finalized block or below the key's watermark, so the key could sign nothing.
    #[error(
        "no connected node holds a certificate that ends round {} of term {}, so the rounds cannot continue; start \
         every validator and gateway that has its data. If all of those run, pass --final-block with the last final \
         block of the highest one",
        .0.round, .0.term
    )]
    MissingCertificate(RoundId),
    /// This peer has claimed a later state than the node has.
    #[error("node {0} has claimed a later block or round, and has not proved it. {OVERRIDE_ADVICE}")]
    UnprovenClaim(NetworkKey),
}

fn join_items(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

/// The state of a recovery.
pub type RecoveryOutcome = Result<CompletedRecovery, RecoveryObstacle>;
