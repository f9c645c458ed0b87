//! The bounds below which a vote key signs nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{Hash, Height, Round, RoundBlock, Statement, Term};

/// The only round in which the key may propose and ack. It locks in no lower round.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RoundWatermark {
    /// The round's term.
    pub term: Term,
    /// The round.
    pub round: Round,
}

impl RoundWatermark {
    /// Returns the round of `round_block`.
    pub fn from_round_block(round_block: &RoundBlock) -> Self {
        Self { term: round_block.term, round: round_block.round }
    }

    /// Returns the lowest watermark of a key that has signed `statement`, if that is a statement of a round.
    pub fn from_statement(statement: &Statement) -> Option<Self> {
        match statement {
            Statement::RoundProposal(subject) | Statement::RoundAck(subject) => Some(Self::from_round_block(subject)),
            Statement::Lock(subject) => Some(Self { term: subject.term, round: subject.round.next() }),
            _ => None,
        }
    }
}

/// The highest source from which the key has voted, or for which it has signed a commit.
///
/// A zero hash matches no block. It results from merging two watermarks that name different blocks at one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoteWatermark {
    /// The highest term in which the key signed.
    pub term: Term,
    /// The highest source height in `term`.
    pub source_height: Height,
    /// The one source that is allowed at `source_height`.
    pub source_hash: Hash,
    /// The one target that is allowed from that source. `None` if the key has signed only a commit.
    pub target_hash: Option<Hash>,
}

impl VoteWatermark {
    /// Returns the lowest watermark of a key that has signed `statement`, if that is a commit or a direct link.
    pub fn from_statement(statement: &Statement) -> Option<Self> {
        let (term, source, target_hash) = match statement {
            Statement::Vote(vote) if vote.is_direct_link() => (vote.term, vote.source, Some(vote.target.hash)),
            Statement::Commit(commit) => (commit.term, commit.block, None),
            _ => return None,
        };
        Some(Self { term, source_height: source.height, source_hash: source.hash, target_hash })
    }

    /// Returns the values by which watermarks are ordered.
    pub fn get_position(&self) -> (Term, Height) {
        (self.term, self.source_height)
    }

    pub(super) fn to_version_1(self) -> Version1Watermark {
        let target_height = if self.target_hash.is_some() { self.source_height.next() } else { self.source_height };
        Version1Watermark { term: self.term, source_height: self.source_height, target_height }
    }

    /// Returns whether the statement whose watermark is `next` may be signed.
    pub(super) fn allows(&self, next: &Self) -> bool {
        let has_other_target = self.target_hash.zip(next.target_hash).is_some_and(|(first, second)| first != second);
        let is_same_source = next.get_position() == self.get_position() && next.source_hash == self.source_hash;
        next.get_position() > self.get_position() || (is_same_source && !has_other_target)
    }

    /// Returns the lowest watermark that refuses whatever `self` or `other` refuses.
    pub(super) fn merge(self, other: Self) -> Self {
        if self.get_position() != other.get_position() {
            return std::cmp::max_by_key(self, other, Self::get_position);
        }
        let merge_hashes = |first: Hash, second: Hash| if first == second { first } else { Hash::ZERO };
        Self {
            source_hash: merge_hashes(self.source_hash, other.source_hash),
            target_hash: self.target_hash.into_iter().chain(other.target_hash).reduce(merge_hashes),
            ..self
        }
    }
}

/// The bound of the votes and commits that the key signed under protocol version 1, whose links could skip heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Version1Watermark {
    /// The highest term in which the key signed.
    pub term: Term,
    /// The highest source height in `term`.
    pub source_height: Height,
    /// The highest target height in `term`.
    pub target_height: Height,
}

impl Version1Watermark {
    /// Returns the lowest watermark of a key that has signed `statement`, if that is a vote or a commit.
    pub fn from_statement(statement: &Statement) -> Option<Self> {
        let (term, source, target) = match statement {
            Statement::Vote(vote) => (vote.term, vote.source, vote.target),
            Statement::Commit(commit) => (commit.term, commit.block, commit.block),
            _ => return None,
        };
        Some(Self { term, source_height: source.height, target_height: target.height })
    }

    /// Returns the lowest watermark that refuses whatever `self` or `other` refuses.
    pub(super) fn merge(self, other: Self) -> Self {
        if self.term != other.term {
            return std::cmp::max_by_key(self, other, |watermark| watermark.term);
        }
        Self {
            term: self.term,
            source_height: self.source_height.max(other.source_height),
            target_height: self.target_height.max(other.target_height),
        }
    }
}
