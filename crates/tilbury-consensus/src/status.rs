//! What a node reports about its consensus state.

use serde::{Deserialize, Serialize};
use tilbury_types::{BlockId, SeatIndex, Slot, Stake, Term};

/// Whether a node signs votes and proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SigningStatus {
    /// The node has no vote key.
    NoVoteKey,
    /// The node is asking its peers for its own latest signatures.
    Starting,
    /// The node signs whenever it is caught up and seated.
    Active,
    /// The signer file was missing, corrupt or old. The node signs only checkpoints until the fence ends.
    Fenced,
    /// Another process signs with the same vote key. The node signs nothing until it restarts.
    DuplicateKey,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Votes sent.
    pub vote_count: u64,
    /// Votes that did not wait for the locking round.
    pub fast_vote_count: u64,
    /// Blocks that became final while the node was seated, and for which it sent no vote.
    pub missed_vote_count: u64,
    /// Blocks proposed.
    pub proposal_count: u64,
    /// Blocks proposed as a backup.
    pub backup_proposal_count: u64,
    /// Recovery blocks proposed.
    pub recovery_proposal_count: u64,
    /// Messages that no honest peer sends.
    pub invalid_message_count: u64,
    /// Evidence operations submitted.
    pub evidence_count: u64,
}

/// A snapshot of the state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The tip of the branch that fork choice selects. The finality lag is its height minus the finalized height.
    pub head: BlockId,
    /// The slot of `head`.
    pub head_slot: Slot,
    /// The highest justified block of `term`, or the term's root.
    pub justified: BlockId,
    /// The last block passed to [`crate::Effect::Finalize`] or received from sync.
    pub finalized: BlockId,
    /// The term whose set votes now.
    pub term: Term,
    /// This node's seat in `term`.
    pub seat: Option<SeatIndex>,
    /// Whether peers with a quorum of stake have shown no higher finalized block, and the start-up checks are done.
    pub is_caught_up: bool,
    /// Whether an [`crate::Effect::Sync`] is outstanding.
    pub is_syncing: bool,
    /// Whether the node signs.
    pub signing: SigningStatus,
    /// The first term in which a fenced node signs again. `None` until its nonce is final.
    pub fence_end_term: Option<Term>,
    /// Stake of the active seats that were heard recently, this node included.
    pub reachable_stake: Stake,
    /// Stake of the set of `term`.
    pub total_stake: Stake,
    /// Whether `reachable_stake` is a quorum.
    pub is_quorum_reachable: bool,
    /// Totals since the process started.
    pub counters: Counters,
}

impl Status {
    /// Returns the number of blocks from the finalized block to the head.
    pub fn get_lag(&self) -> u64 {
        self.head.height.0 - self.finalized.height.0
    }
}
