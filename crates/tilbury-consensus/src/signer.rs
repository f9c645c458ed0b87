//! The signer rule: the watermarks that keep one vote key from signing conflicting statements.
//!
//! Every method leaves the state unchanged when it refuses, and none lowers a watermark. The caller must have the new
//! state on disk before it releases a signature.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{CommitVote, Domain, Hash, Height, Slot, Statement, Term, Vote, hash_value};

/// The bound below which the signer casts no vote.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct VoteWatermark {
    /// The highest term in which the key signed.
    pub term: Term,
    /// The highest source height in `term`.
    pub source_height: Height,
    /// The highest target height in `term`.
    pub target_height: Height,
    /// Hash of the one vote that may be repeated. Zero if there is none.
    pub message_hash: Hash,
}

impl VoteWatermark {
    pub(crate) fn from_vote(vote: &Vote) -> Self {
        Self {
            term: vote.term,
            source_height: vote.source.height,
            target_height: vote.target.height,
            message_hash: hash_value(Domain::Statement, &Statement::Vote(*vote)),
        }
    }

    fn from_commit(commit: &CommitVote) -> Self {
        let height = commit.block.height;
        Self { term: commit.term, source_height: height, target_height: height, message_hash: Hash::ZERO }
    }

    /// Returns whether `vote` is in a higher term, or has at least this source height and a higher target height, or
    /// is the vote that set this watermark.
    pub fn allows(&self, vote: &Vote) -> bool {
        let next = Self::from_vote(vote);
        next == *self || (next.covers(self) && (next.term, next.target_height) > (self.term, self.target_height))
    }

    /// Returns whether `self` refuses every new vote that `other` refuses.
    fn covers(&self, other: &Self) -> bool {
        self.term > other.term
            || (self.term == other.term
                && self.source_height >= other.source_height
                && self.target_height >= other.target_height)
    }

    /// Returns the lowest watermark that covers both. Different statements with one target height leave no vote that
    /// may be repeated.
    fn merge(self, other: Self) -> Self {
        if self.term != other.term || self == other {
            return self.max(other);
        }
        let merged = Self {
            term: self.term,
            source_height: self.source_height.max(other.source_height),
            target_height: self.target_height.max(other.target_height),
            message_hash: Hash::ZERO,
        };
        let is_last = |last: &Self, earlier: &Self| last.covers(earlier) && last.target_height > earlier.target_height;
        [(self, other), (other, self)].iter().find(|(last, earlier)| is_last(last, earlier)).map_or(merged, |it| it.0)
    }
}

/// The signer's history is unknown, so it signs no vote and no proposal. A later variant is stricter.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Fence {
    /// The node's nonce is final. The fence ends when this term opens.
    UntilTerm(Term),
    /// The node has not yet seen its nonce in a final block.
    AwaitingNonce,
}

/// The content of the signer file. The default is the state of a key that has never signed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignerState {
    /// The watermark of votes and commit votes.
    pub vote_watermark: Option<VoteWatermark>,
    /// The highest slot that was reserved for a proposal. Slot 0 belongs to the genesis block.
    pub proposal_slot: Slot,
    /// The fence, if any.
    pub fence: Option<Fence>,
}

/// The signer refuses a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerError {
    /// The signer is fenced.
    #[error("the signer is fenced")]
    Fenced,
    /// The vote or commit vote could conflict with an earlier one.
    #[error(
        "statement is not above the watermark (term {}, source_height {}, target_height {})",
        .0.term, .0.source_height, .0.target_height
    )]
    BelowVoteWatermark(VoteWatermark),
    /// The slot, or a later one, is already used.
    #[error("slot is not above proposal_slot {0}")]
    BelowProposalSlot(Slot),
}

impl SignerState {
    /// Allows `vote` and raises the watermark to it.
    ///
    /// # Errors
    /// Returns [`SignerError`] unless [`VoteWatermark::allows`] holds.
    pub fn record_vote(&mut self, vote: &Vote) -> Result<(), SignerError> {
        self.check_fence()?;
        if let Some(current) = self.vote_watermark.filter(|current| !current.allows(vote)) {
            return Err(SignerError::BelowVoteWatermark(current));
        }
        self.vote_watermark = Some(VoteWatermark::from_vote(vote));
        Ok(())
    }

    /// Allows `commit`, whose block must be justified, and raises the watermark so that no later vote surrounds it.
    ///
    /// # Errors
    /// Returns [`SignerError`] if the key has voted above the block, other than for its direct child.
    pub fn record_commit(&mut self, commit: &CommitVote) -> Result<(), SignerError> {
        self.check_fence()?;
        if mutation::is_enabled(Mutation::CommitVoteWithoutWatermark) {
            return Ok(());
        }
        let height = commit.block.height;
        match self.vote_watermark {
            Some(current) if (current.term, current.target_height) > (commit.term, height) => {
                let position = (current.term, current.source_height, current.target_height);
                // Without a hash, a vote from a lower source may have that target too.
                if position != (commit.term, height, height.next()) || current.message_hash == Hash::ZERO {
                    return Err(SignerError::BelowVoteWatermark(current));
                }
            }
            _ => self.vote_watermark = Some(VoteWatermark::from_commit(commit)),
        }
        Ok(())
    }

    /// Reserves `slot` for one proposal. The reservation does not survive a restart, so it can be stored before the
    /// block exists.
    ///
    /// # Errors
    /// Returns [`SignerError`] unless `slot` is above every earlier reservation.
    pub fn reserve_proposal_slot(&mut self, slot: Slot) -> Result<(), SignerError> {
        self.check_fence()?;
        if slot <= self.proposal_slot {
            return Err(SignerError::BelowProposalSlot(self.proposal_slot));
        }
        self.proposal_slot = slot;
        Ok(())
    }

    /// Returns whether the watermarks are at or above `statement`. If the key signed a statement that is not covered,
    /// this state is old or another process uses the key.
    pub fn covers(&self, statement: &Statement) -> bool {
        let covers_watermark = |other| self.vote_watermark.is_some_and(|current| current.merge(other) == current);
        match statement {
            Statement::Vote(vote) => covers_watermark(VoteWatermark::from_vote(vote)),
            Statement::Commit(commit) => {
                mutation::is_enabled(Mutation::CommitVoteWithoutWatermark)
                    || covers_watermark(VoteWatermark::from_commit(commit))
            }
            Statement::Proposal { slot, .. } => *slot <= self.proposal_slot,
            _ => true,
        }
    }

    /// Raises the watermarks until they cover `statement`.
    pub fn raise_to(&mut self, statement: &Statement) {
        match statement {
            Statement::Vote(vote) => self.raise_vote_watermark(VoteWatermark::from_vote(vote)),
            Statement::Commit(commit) => self.raise_vote_watermark(VoteWatermark::from_commit(commit)),
            Statement::Proposal { slot, .. } => self.proposal_slot = self.proposal_slot.max(*slot),
            _ => {}
        }
    }

    /// Merges `exported` into this state. The result refuses whatever either refuses, and keeps the stricter fence.
    pub fn import(&mut self, exported: &Self) {
        if let Some(watermark) = exported.vote_watermark {
            self.raise_vote_watermark(watermark);
        }
        self.proposal_slot = self.proposal_slot.max(exported.proposal_slot);
        self.fence = self.fence.max(exported.fence);
    }

    /// Ends the fence on an operator's command, and raises the watermarks to `statements` and `current_slot`.
    ///
    /// `statements` are the highest attestation and the key's own latest statements from every reachable node. The
    /// caller has verified their signatures.
    pub fn recover<'a>(&mut self, statements: impl IntoIterator<Item = &'a Statement>, current_slot: Slot) {
        statements.into_iter().for_each(|statement| self.raise_to(statement));
        self.proposal_slot = self.proposal_slot.max(current_slot);
        self.fence = None;
    }

    fn raise_vote_watermark(&mut self, other: VoteWatermark) {
        self.vote_watermark = Some(self.vote_watermark.map_or(other, |current| current.merge(other)));
    }

    fn check_fence(&self) -> Result<(), SignerError> {
        if self.fence.is_some() { Err(SignerError::Fenced) } else { Ok(()) }
    }
}
