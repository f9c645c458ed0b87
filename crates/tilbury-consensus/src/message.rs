//! The messages that nodes exchange.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Ack, Attestation, Block, BlockId, BlsSignature, CommitVote, Hash, Height, QuorumSignature, Slot, Statement, Term,
    Vote,
};

use crate::VoteWatermark;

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

/// A quorum of signatures on one [`Ack`]. A term has at most one per slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AckCertificate {
    /// The signed message.
    pub ack: Ack,
    /// Signers from the set of `ack.term`.
    pub signature: QuorumSignature,
}

/// A seat's report that a slot has ended on its clock. It releases the holds that no fast decision used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotTimeout {
    /// The term of the sender's seat.
    pub term: Term,
    /// The last slot that has ended.
    pub slot: Slot,
    /// The last slot in which the sender may have taken a fast decision.
    pub decided_slot: Option<Slot>,
    /// The block on which the sender's own hold continues.
    pub held_block: Option<BlockId>,
}

/// A node's periodic summary. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// Whether the sender is caught up and acks if it is seated. It also votes, at the latest after its last query at start.
    pub is_active: bool,
    /// The current slot on the sender's clock.
    pub slot: Slot,
    /// The sender's finalized height.
    pub finalized_height: Height,
    /// The height of the sender's highest justified block in its open term.
    pub justified_height: Height,
    /// The watermark of the sender's signer, which shows the blocks that it can still vote for.
    pub vote_watermark: Option<VoteWatermark>,
}

/// A consensus message. Variants are kind tags: append new ones and never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own new block.
    Proposal(Arc<Block>),
    /// The slot's proposer asks for new acks on an existing block.
    Announcement {
        /// The proposer's slot.
        slot: Slot,
        /// The block.
        block: BlockId,
    },
    /// The first round: the sender accepts the slot's proposal.
    Ack {
        /// The ack.
        ack: Ack,
        /// The signature of [`Statement::Ack`] by the sender's vote key.
        signature: BlsSignature,
        /// Whether the sender promises to ack only descendants of the block until the hold is released.
        is_held: bool,
    },
    /// The second round: the sender acks no block that conflicts with this certificate, until it holds a later one.
    Lock(AckCertificate),
    /// Relays a certificate on which the sender cannot lock.
    Certificate(AckCertificate),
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
    /// Answers [`Message::BlockRequest`], or relays a block to the next proposer or to a seat that has become reachable.
    Block(Arc<Block>),
    /// An attestation that the recipient's status shows to be missing.
    Attestation(Attestation),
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
        /// Whether another of the sender's peers has the requester's vote key.
        has_duplicate: bool,
    },
    /// The previous slot ended without a fast decision of the sender.
    SlotTimeout(SlotTimeout),
}

impl Message {
    /// Returns whether this is an ack, an ack certificate, a slot timeout, a vote or a commit vote. A test that delays votes delays
    /// these messages.
    pub fn is_vote_traffic(&self) -> bool {
        matches!(
            self,
            Self::Ack { .. }
                | Self::Lock(_)
                | Self::Certificate(_)
                | Self::SlotTimeout(_)
                | Self::Vote(_)
                | Self::Commit { .. }
        )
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
