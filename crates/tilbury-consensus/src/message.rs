//! The messages that nodes exchange.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Attestation, Block, BlockId, BlsSignature, CommitVote, FinalityProof, Hash, Height, Slot, Statement, Vote,
};

/// Maximum size of an encoded [`Message`]. The driver drops larger ones.
pub const MAX_MESSAGE_SIZE: usize = 1 << 20;

/// A vote with its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedVote {
    /// The vote.
    pub vote: Vote,
    /// The signature of [`Statement::Vote`] by the sender's vote key.
    pub signature: BlsSignature,
}

/// A statement with the signature of one vote key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementSignature {
    /// The statement.
    pub statement: Statement,
    /// Its signature.
    pub signature: BlsSignature,
}

/// A validator's support for a block and its ancestors in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// The slot in which the block was proposed or announced again.
    pub slot: Slot,
    /// The block.
    pub block: BlockId,
}

/// A node's periodic summary. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// Whether the sender is caught up and allowed to sign, so that it acks and votes if it is seated.
    pub is_active: bool,
    /// The sender's finalized height.
    pub finalized_height: Height,
    /// The sender's highest justified block in its open term.
    pub justified: BlockId,
    /// The sender's latest vote.
    pub latest_vote: Option<SignedVote>,
}

/// A consensus message. Variants are kind tags: append new ones and never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own new block.
    Proposal(Arc<Block>),
    /// The slot's proposer asks for new acks on an existing block.
    Announcement(Ack),
    /// The first round: the sender accepts the slot's proposal.
    Ack(Ack),
    /// The second round: the sender has seen a quorum of acks.
    Lock(Ack),
    /// The sender's vote.
    Vote(SignedVote),
    /// The sender's commit vote.
    Commit {
        /// The commit vote.
        commit: CommitVote,
        /// The signature of [`Statement::Commit`] by the sender's vote key.
        signature: BlsSignature,
    },
    /// The sender's periodic summary.
    Status(Box<PeerStatus>),
    /// Asks for the block with this hash.
    BlockRequest(Hash),
    /// Answers [`Message::BlockRequest`].
    Block(Arc<Block>),
    /// An attestation that the recipient's status shows to be missing.
    Attestation(Attestation),
    /// A finality proof that the recipient's status shows to be missing.
    Finality(Box<FinalityProof>),
    /// Asks for the latest statements that the sender's own vote key signed.
    SignatureRequest {
        /// A random value that the response repeats.
        request_id: Hash,
    },
    /// Answers [`Message::SignatureRequest`].
    SignatureResponse {
        /// The request's ID.
        request_id: Hash,
        /// The latest vote, commit vote and proposal of the requester's vote key that the sender holds.
        statements: Vec<StatementSignature>,
    },
}

impl Message {
    /// Returns whether this is an ack, a lock, a vote or a commit vote, or repeats one. A test that delays votes
    /// delays these messages. Statuses repeat a vote only while nothing is being justified, and are not included.
    pub fn is_vote_traffic(&self) -> bool {
        matches!(self, Self::Ack(_) | Self::Lock(_) | Self::Vote(_) | Self::Commit { .. })
    }

    /// Returns the slashable statement that the sender signed for this message. Every such statement first leaves a
    /// node in an [`crate::Effect::Broadcast`] of one of these messages. It may be repeated.
    pub fn get_own_signature(&self) -> Option<StatementSignature> {
        let (statement, signature) = match self {
            Self::Proposal(block) => (block.to_proposal(), block.proposer_signature),
            Self::Vote(SignedVote { vote, signature }) => (Statement::Vote(*vote), *signature),
            Self::Commit { commit, signature } => (Statement::Commit(*commit), *signature),
            _ => return None,
        };
        Some(StatementSignature { statement, signature })
    }
}
