//! What a node reports about its consensus state.

use serde::{Deserialize, Serialize};
use tilbury_types::{BlockId, BlsPublicKey, Height, NetworkKey, SeatIndex, Slot, Stake, Term};

use crate::quorum::RoundId;
use crate::signer::SigningStatus;

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Votes sent.
    pub vote_count: u64,
    /// Attestations in final blocks that lack the vote of this node's seat.
    pub missed_vote_count: u64,
    /// Proposals sent, repeats included.
    pub proposal_count: u64,
    /// Proposals sent at a rank other than the first.
    pub backup_proposal_count: u64,
    /// Rounds entered.
    pub round_count: u64,
    /// Fallback rounds entered.
    pub fallback_round_count: u64,
    /// Messages that no honest peer sends.
    pub invalid_message_count: u64,
    /// Evidence operations submitted.
    pub evidence_count: u64,
}

/// A snapshot of the state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The highest executed block that is certified or decided. The finality lag is its height minus the finalized
    /// height.
    pub head: BlockId,
    /// The slot of `head`.
    pub head_slot: Slot,
    /// The highest decided block.
    pub decided: BlockId,
    /// The source of votes, or the finalized block if there is none above it.
    pub justified: BlockId,
    /// The last block passed to [`crate::Effect::Finalize`] or received from sync.
    pub finalized: BlockId,
    /// Whether the lag rule bounds the lag of `head`. It is `false` only during an upgrade.
    pub is_lag_rule_active: bool,
    /// The open term, whose set votes.
    pub term: Term,
    /// The current round. Its term is above the open term while its root is decided but not final.
    pub round: RoundId,
    /// This node's seat in `term`.
    pub seat: Option<SeatIndex>,
    /// Whether the state is trusted, nothing shows a higher finalized block, and the wait at start has ended.
    pub is_caught_up: bool,
    /// Whether an [`crate::Effect::Sync`] is outstanding.
    pub is_syncing: bool,
    /// Whether this node leaves its turns to the next rank, because a quorum finds it late or its download is starved.
    pub is_yielding: bool,
    /// Whether the node signs.
    pub signing: SigningStatus,
    /// Whether an active signer has lost the leases of a quorum or its trusted state, and so signs nothing.
    pub is_suspended: bool,
    /// Whether the round watermark is above `round`, so that the node signs in no round until it has a later certificate.
    pub is_behind_watermark: bool,
    /// Whether only the age of the final block, or a copied signer directory, prolongs the wait at start. The node then
    /// needs every seat, or its operator's confirmation.
    pub needs_confirmation: bool,
    /// The first term in which a fenced node signs again. `None` until its nonce is final.
    pub fence_end_term: Option<Term>,
    /// Stake of the seats of `term` that are neither silent nor suspended and follow the rounds, this node included.
    pub reachable_stake: Stake,
    /// Stake of the set of `term`.
    pub total_stake: Stake,
    /// Whether `reachable_stake` is a quorum.
    pub is_quorum_reachable: bool,
    /// Whether any seat of `term` is not silent, this node included.
    pub is_seat_reachable: bool,
    /// Whether seats with a third of the stake report their heights, so that a later final block would become known.
    pub has_claims_of_third: bool,
    /// Totals since the process started.
    pub counters: Counters,
}

impl Status {
    /// Returns whether the node is caught up, and signs or has seen its fence nonce in a final block. Before that, a
    /// validator can be caught up only with the set of an old state.
    pub fn has_joined_chain(&self) -> bool {
        let is_blocked = matches!(self.signing, SigningStatus::Fenced | SigningStatus::DuplicateKey);
        self.is_caught_up && (!is_blocked || self.fence_end_term.is_some())
    }

    /// Returns the number of blocks from the finalized block to the head.
    pub fn get_lag(&self) -> u64 {
        self.head.height.0 - self.finalized.height.0
    }
}

/// What a node knows of one seat of the open term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatStatus {
    /// The seat.
    pub seat: SeatIndex,
    /// Its key.
    pub vote_key: BlsPublicKey,
    /// The connected peer with that key, once it has sent a status. `None` for this node's own seat.
    pub peer: Option<SeatPeer>,
    /// Whether the seat has not recently said that it signs and is caught up.
    pub is_silent: bool,
    /// Whether the seat leaves its turns to the next rank.
    pub is_yielding: bool,
    /// The target height of the latest vote of its key that a final block records. Blocks that this process has
    /// received by sync do not count.
    pub last_recorded_vote_height: Option<Height>,
}

/// The latest status of a seat's node. The node's claims are not verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatPeer {
    /// The peer.
    pub network_key: NetworkKey,
    /// Time from the arrival of the status to this node's last input.
    pub status_age_ms: u64,
    /// This node's clock at the arrival, minus the clock in the status: the one-way delay minus the peer's clock offset.
    pub status_delay_ms: i64,
    /// Its recent time to execute a block.
    pub execution_ms: u32,
    /// Its finalized height.
    pub finalized_height: Height,
    /// Whether this node finds it late. It yields once a quorum does.
    pub is_late: bool,
}
