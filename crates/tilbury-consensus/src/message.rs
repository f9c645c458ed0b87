//! The messages that nodes exchange. The connection authenticates the sender's vote key.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Attestation, Batch, Block, BlockId, BlockTemplate, BlsSignature, Hash, Operation, PROTOCOL_VERSION_2, RoundBlock,
    SeatIndex, SignerBitmap, Slot, Statement,
};

use crate::quorum::{Progress, Quorum, RoundId};
use crate::signature_scheme::StatementSignature;
use crate::signer::SignerMessage;

/// A seat's proposal for one round. Any node may relay it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The round and the proposed block.
    pub content: RoundBlock,
    /// The proposer's seat in `content.term`.
    pub proposer: SeatIndex,
    /// The proposer's signature of [`Statement::RoundProposal`].
    pub signature: BlsSignature,
    /// The proposed block. `None` for a repeat, which proposes the block of `certificate` again.
    pub block: Option<Arc<Block>>,
    /// A certificate of the previous round. `None` in a term's first round.
    pub certificate: Option<Quorum>,
}

/// Identifies a batch in an [`Announcement`]. A collision only wastes one execution.
pub type DigestPrefix = [u8; 8];

/// The content of the block that the sender will propose. Its recipients execute it meanwhile.
///
/// It is unsigned and commits the sender to nothing. The work counts only for a proposal that has this content.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The block to extend.
    pub parent: BlockId,
    /// The header's `slot`.
    pub slot: Slot,
    /// The header's `proposer`.
    pub proposer: SeatIndex,
    /// Always true. Release 0.5.0 expects no signal of a scheduled protocol version in the header otherwise.
    pub may_signal: bool,
    /// The block's attestations.
    pub attestations: Vec<Attestation>,
    /// The start of the digest of each batch, in execution order. On a narrow link, whole digests would delay the proposal.
    pub batch_prefixes: Vec<DigestPrefix>,
    /// The body's operations.
    pub operations: Vec<Operation>,
}

impl Announcement {
    /// Returns the announcement of `batches` and `operations` in the block of `template`.
    pub fn new(template: &BlockTemplate, batches: &[Arc<Batch>], operations: &[Operation]) -> Self {
        Self {
            parent: template.parent,
            slot: template.slot,
            proposer: template.proposer,
            may_signal: true,
            attestations: template.attestations.clone(),
            batch_prefixes: batches.iter().map(|batch| batch.get_digest().to_prefix()).collect(),
            operations: operations.to_vec(),
        }
    }

    /// Returns the template of the announced block.
    pub fn to_template(&self) -> BlockTemplate {
        let (Self { parent, slot, proposer, .. }, attestations) = (self, self.attestations.clone());
        let (protocol_version, parent) = (PROTOCOL_VERSION_2, *parent);
        BlockTemplate { protocol_version, parent, slot: *slot, source: parent, proposer: *proposer, attestations }
    }
}

/// A part of an announcement. Each part appends batches to those of the earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnnouncementPart {
    /// The round in which the sender will propose the block.
    pub round: RoundId,
    /// Number of batches in the earlier parts.
    pub first_index: u16,
    /// Whether the round has started and the sender builds the block now. Only this part may name no batch.
    pub is_last: bool,
    /// The part's batches. The attestations count only in the last part, and the operations only in the first.
    pub content: Announcement,
}

/// A node's periodic summary. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    /// Whether the sender signs wherever it has a seat.
    pub is_signing: bool,
    /// Whether the sender is caught up. Otherwise it counts as silent.
    pub is_caught_up: bool,
    /// Whether the sender leaves its turns in regular rounds to the next rank.
    pub is_yielding: bool,
    /// The sender's slot clock.
    pub clock_ms: u64,
    /// The sender's recent time to execute a block.
    pub execution_ms: u32,
    /// The round watermark on the sender's disk, or its round if its vote key has never signed. A signer whose fence has no
    /// end yet can have lost its watermark, and reports one only if it is above its round.
    pub stored_round: Option<RoundId>,
    /// The seats of `progress.round.term` that are late for the sender.
    pub late_seats: SignerBitmap,
    /// Shows which quorums the sender lacks.
    pub progress: Progress,
}

/// The sender's earlier signatures that have not led to a quorum.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retransmission {
    /// The certificate that opened the sender's round, if that round is overdue.
    pub certificate: Option<Quorum>,
    /// All its acks of an overdue round, and its latest votes and commit votes.
    pub signatures: Vec<StatementSignature>,
}

/// A consensus message. Variants are kind tags: append new ones and never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A proposal: from its proposer, or as the answer to [`Message::BlockRequest`].
    Proposal(Box<Proposal>),
    /// The sender's ack, lock, vote or commit vote.
    Signature(StatementSignature),
    /// A certificate on which the sender left its round, or a quorum that the recipient's status lacks.
    Quorum(Quorum),
    /// The sender's periodic summary.
    Status(Box<PeerStatus>),
    /// Follows a status while the sender waits for a quorum.
    Retransmission(Box<Retransmission>),
    /// Asks for the block with this hash, with its proposal and its unfinalized ancestors.
    BlockRequest(Hash),
    /// Answers [`Message::BlockRequest`].
    Block(Arc<Block>),
    /// A message about a lease, or about a second process with one vote key.
    Signer(SignerMessage),
    /// A whole announcement, from or for a node of release 0.5.0.
    Announcement(Box<Announcement>),
    /// Precedes the proposal of a block that takes long to execute. Release 0.5.0 cannot decode it.
    AnnouncementPart(Box<AnnouncementPart>),
}

impl Message {
    /// Returns whether this message carries acks, locks, votes or commit votes. A test that delays votes delays these.
    pub fn is_vote_traffic(&self) -> bool {
        matches!(self, Self::Signature(_) | Self::Quorum(_) | Self::Retransmission(_))
    }

    /// Returns whether the sender soon sends a newer message of this kind, whether or not this one arrives.
    pub fn is_periodic(&self) -> bool {
        matches!(self, Self::Status(_) | Self::Signer(SignerMessage::LeaseRequest(_) | SignerMessage::LeaseResponse(_)))
    }

    /// Returns the statement that the sender signed, if this message is in an [`crate::Effect::Broadcast`]. Every
    /// proposal, ack, lock, vote and commit vote first leaves a node in such a message.
    pub fn get_own_signature(&self) -> Option<StatementSignature> {
        match self {
            Self::Proposal(proposal) => Some(StatementSignature {
                statement: Statement::RoundProposal(proposal.content),
                signature: proposal.signature,
            }),
            Self::Signature(signed) => Some(*signed),
            _ => None,
        }
    }
}
