//! Quorum signatures, and the summary of a node's state that tells which of them it lacks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{
    Attestation, BlockId, ChainParameters, CommitVote, FinalityProof, Height, QuorumSignature, Round, RoundBlock,
    Statement, Term, Vote,
};

/// Identifies a round. Rounds are ordered by term first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RoundId {
    /// The term whose set runs the round.
    pub term: Term,
    /// The round's number.
    pub round: Round,
}

impl RoundId {
    /// Returns the round of `statement`.
    pub fn from_statement(statement: &RoundBlock) -> Self {
        Self { term: statement.term, round: statement.round }
    }

    /// Returns the next round of the same term.
    #[must_use]
    pub fn next(self) -> Self {
        Self { round: self.round.next(), ..self }
    }

    /// Returns the content of a proposal, ack or lock of `block` in this round.
    pub fn with_block(self, block: BlockId) -> RoundBlock {
        RoundBlock { term: self.term, round: self.round, block }
    }
}

/// What a quorum proves. Variants are kind tags, and their order is the order in which quorums take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    /// A quorum of acks: the round has ended.
    Certificate(RoundBlock),
    /// A quorum of locks: the block and its ancestors are decided.
    Decision(RoundBlock),
    /// A quorum of votes for a direct child: the source is final.
    Attestation(Vote),
    /// A quorum of commit votes: the block is committed.
    Commit(CommitVote),
    /// A quorum of votes for a version 1 block: the target can be the base of an upgrade.
    Justification(Vote),
}

impl Claim {
    /// Returns what a quorum of `statement` proves, or `None` for a statement that forms no quorum.
    pub fn from_statement(statement: &Statement) -> Option<Self> {
        match *statement {
            Statement::RoundAck(ack) => Some(Self::Certificate(ack)),
            Statement::Lock(lock) => Some(Self::Decision(lock)),
            Statement::Vote(vote) => Some(Self::Attestation(vote)),
            Statement::Commit(commit) => Some(Self::Commit(commit)),
            _ => None,
        }
    }

    /// Returns the statement that the quorum signs.
    pub fn to_statement(&self) -> Statement {
        match *self {
            Self::Certificate(ack) => Statement::RoundAck(ack),
            Self::Decision(lock) => Statement::Lock(lock),
            Self::Attestation(vote) | Self::Justification(vote) => Statement::Vote(vote),
            Self::Commit(commit) => Statement::Commit(commit),
        }
    }

    /// Returns whether this is a decision or a commit certificate.
    pub fn is_deciding(&self) -> bool {
        matches!(self, Self::Decision(_) | Self::Commit(_))
    }

    /// Returns whether `other` is the same variant.
    pub fn has_same_kind(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    /// Returns the term whose set signs.
    pub fn get_term(&self) -> Term {
        match self {
            Self::Certificate(statement) | Self::Decision(statement) => statement.term,
            Self::Attestation(vote) | Self::Justification(vote) => vote.term,
            Self::Commit(commit) => commit.term,
        }
    }

    /// Returns the block that a node executes before the quorum takes effect.
    pub fn get_block(&self) -> BlockId {
        match self {
            Self::Certificate(statement) | Self::Decision(statement) => statement.block,
            Self::Attestation(vote) => vote.source,
            Self::Commit(commit) => commit.block,
            Self::Justification(vote) => vote.target,
        }
    }
}

/// A claim with an unverified quorum signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quorum {
    /// The claim.
    pub claim: Claim,
    /// The signature of [`Claim::to_statement`] by the set of [`Claim::get_term`].
    pub signature: QuorumSignature,
}

impl From<Attestation> for Quorum {
    fn from(Attestation { vote, signature }: Attestation) -> Self {
        Self { claim: Claim::Attestation(vote), signature }
    }
}

impl Quorum {
    /// Returns the quorum in `proof`.
    pub fn from_proof(parameters: &ChainParameters, proof: &FinalityProof) -> Option<Self> {
        let (_, statement, signature) = proof.certificate.to_statement(parameters, proof.header.compute_id());
        Some(Self { claim: Claim::from_statement(&statement)?, signature: signature.clone() })
    }

    /// Returns the attestation, if the signed statement is a vote.
    pub fn to_attestation(&self) -> Option<Attestation> {
        match self.claim {
            Claim::Attestation(vote) | Claim::Justification(vote) => {
                Some(Attestation { vote, signature: self.signature.clone() })
            }
            _ => None,
        }
    }
}

/// The positions of the quorums that have taken effect on a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The node's round.
    pub round: RoundId,
    /// The height of its highest decided block.
    pub decided_height: Height,
    /// The height of its highest committed block.
    pub committed_height: Height,
    /// The height of its highest final block.
    pub finalized_height: Height,
    /// Whether it lacks the attestation that finalizes the root of its open term, which a proposer may have to record.
    pub needs_root_attestation: bool,
    /// The height of its base, during the first round of a transition term.
    pub base_height: Option<Height>,
}

impl Progress {
    /// Returns whether a quorum for `claim` would advance the node.
    pub fn lacks(&self, parameters: &ChainParameters, claim: &Claim) -> bool {
        match claim {
            Claim::Certificate(ack) => {
                RoundId::from_statement(ack) >= self.round && ack.block.height >= self.finalized_height
            }
            Claim::Decision(lock) => lock.block.height > self.decided_height,
            Claim::Attestation(vote) => vote.get_finalized_height(parameters).is_some_and(|height| {
                let is_for_root = vote.term.next() == parameters.get_open_term(self.finalized_height)
                    && height == parameters.get_last_height(vote.term);
                height > self.finalized_height || (is_for_root && self.needs_root_attestation)
            }),
            Claim::Commit(commit) => {
                commit.block.height > self.committed_height && parameters.get_term(commit.block.height) == commit.term
            }
            Claim::Justification(vote) => {
                let raises_base = self.base_height.is_some_and(|height| vote.target.height > height);
                vote.term > self.round.term || (vote.term == self.round.term && raises_base)
            }
        }
    }

    /// Returns whether `claim` is a certificate that would end the round, but whose block is below the finalized one.
    /// Only a recovery needs it, because the watermarks can be in the next round.
    pub(crate) fn lacks_outdated_certificate(&self, claim: &Claim) -> bool {
        matches!(claim, Claim::Certificate(ack) if ack.term == self.round.term
            && ack.round >= self.round.round
            && ack.block.height < self.finalized_height)
    }
}
