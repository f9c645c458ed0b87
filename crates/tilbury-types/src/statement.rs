//! Messages that validators sign with their vote keys, and the conflicts between them.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::Hash;
use crate::{BlockId, ChainId, Domain, Header, NetworkKey, QuorumSignature, Round, Slot, Term, encode_into};

/// A link from a justified `source` to a descendant `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The term whose set casts the vote.
    pub term: Term,
    /// The source that the target's header declares.
    pub source: BlockId,
    /// The block that a quorum of these votes justifies.
    pub target: BlockId,
}

impl Vote {
    /// Returns whether the target is the source's direct child, so that a quorum finalizes the source.
    pub fn is_direct_link(&self) -> bool {
        self.target.height.previous() == Some(self.source.height)
    }

    fn surrounds(&self, other: &Self) -> bool {
        self.source.height < other.source.height && other.target.height < self.target.height
    }
}

/// A quorum of signatures on one [`Vote`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The signed message.
    pub vote: Vote,
    /// Signers from the set of `vote.term`.
    pub signature: QuorumSignature,
}

/// A promise never to vote around the justified `block` in `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CommitVote {
    /// The term that contains `block`.
    pub term: Term,
    /// The justified block.
    pub block: BlockId,
}

/// A validator's support for a block and its ancestors in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// The term whose set counts the ack.
    pub term: Term,
    /// The slot in which the block was proposed or announced again.
    pub slot: Slot,
    /// The block.
    pub block: BlockId,
}

/// The block that a proposal, an ack or a lock of one round names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RoundBlock {
    /// The term whose set runs the round.
    pub term: Term,
    /// The round.
    pub round: Round,
    /// The block.
    pub block: BlockId,
}

/// The claim that `root` is final and opens `term` with the named set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The opened term.
    pub term: Term,
    /// The term's root.
    pub root: BlockId,
    /// The root's slot.
    pub root_slot: Slot,
    /// Hash of the term's validator set.
    pub validator_set_hash: Hash,
}

impl Checkpoint {
    /// Returns the checkpoint of `term`, whose root has the header `root`.
    pub fn from_root(term: Term, root: &Header) -> Self {
        Self { term, root: root.compute_id(), root_slot: root.slot, validator_set_hash: root.elected_set_hash }
    }
}

/// Every message that a vote key signs, except its proof of possession.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// A vote for a block.
    Vote(Vote),
    /// A commit vote.
    Commit(CommitVote),
    /// Protocol version 1: the signer proposes a block.
    Proposal {
        /// The block's slot.
        slot: Slot,
        /// The block's hash.
        block_hash: Hash,
    },
    /// A checkpoint signature.
    Checkpoint(Checkpoint),
    /// The random nonce of a fenced validator.
    FenceNonce(Hash),
    /// Protocol version 1: the signer acknowledges a block. It affects liveness only.
    Ack(Ack),
    /// The signer's node uses this network key.
    NetworkKey(NetworkKey),
    /// The signer proposes the block in the round.
    RoundProposal(RoundBlock),
    /// The signer acknowledges the block. A quorum is a certificate, which ends the round.
    RoundAck(RoundBlock),
    /// The signer acknowledges no other block in the round. A quorum is a decision.
    Lock(RoundBlock),
}

impl Statement {
    /// Returns the bytes that a vote key signs on the chain `chain_id`.
    pub fn to_message(&self, chain_id: &ChainId) -> Vec<u8> {
        let mut message = Vec::with_capacity(128);
        encode_into(&(Domain::Statement as u8, chain_id, self), &mut message);
        message
    }

    /// Returns whether signing both `self` and `other` is slashable in a block of protocol version 2. The relation is
    /// symmetric, and includes [`Self::conflicts_with`].
    pub fn conflicts_in_version_2(&self, other: &Self) -> bool {
        let is_added_conflict = match (self, other) {
            (Self::Commit(commit), Self::Vote(vote)) | (Self::Vote(vote), Self::Commit(commit)) => {
                commit.term == vote.term && commit.block.height == vote.source.height && commit.block != vote.source
            }
            (Self::RoundProposal(first), Self::RoundProposal(second)) => {
                (first.term, first.round) == (second.term, second.round) && first.block != second.block
            }
            _ => false,
        };
        is_added_conflict || self.conflicts_with(other)
    }

    /// Returns whether signing both `self` and `other` is slashable in every protocol version. The relation is
    /// symmetric.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Vote(first), Self::Vote(second)) => {
                let is_double_vote = first.target.height == second.target.height && first != second;
                first.term == second.term && (is_double_vote || first.surrounds(second) || second.surrounds(first))
            }
            (Self::Commit(commit), Self::Vote(vote)) | (Self::Vote(vote), Self::Commit(commit)) => {
                let height = commit.block.height;
                commit.term == vote.term && vote.source.height < height && height < vote.target.height
            }
            (Self::Commit(first), Self::Commit(second)) => {
                first.term == second.term && first.block.height == second.block.height && first != second
            }
            (Self::Proposal { slot: first, .. }, Self::Proposal { slot: second, .. }) => {
                first == second && self != other
            }
            (Self::Checkpoint(first), Self::Checkpoint(second)) => first.term == second.term && first != second,
            _ => false,
        }
    }
}
