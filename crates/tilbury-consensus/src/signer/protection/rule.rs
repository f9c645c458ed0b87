//! The signer rule: which statements a vote key may sign, given its watermarks.
//!
//! A refusal changes nothing. After an approval, [`SignerRule::get_state`] must be on disk before the signature leaves.

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{BlockId, Height, RoundBlock, Statement, Term};

use super::state::{Fence, SignerState};
use super::watermark::{RoundWatermark, Version1Watermark, VoteWatermark};
use crate::signer::LeaseExtension;

/// The signer refuses a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerError {
    /// The node has no vote key, or its wait at start has not ended.
    #[error("the node has no vote key, or its wait at start has not ended")]
    Inactive,
    /// The fence forbids the statement's term.
    #[error("the signer is fenced: {0:?}")]
    Fenced(Fence),
    /// This process has already authorized the statement.
    #[error("the statement is already authorized")]
    Repeated,
    /// The statement is not a direct link, a commit, or a statement of a round.
    #[error("protocol version 2 has no watermark for this kind of statement")]
    UnsupportedStatement,
    /// The vote or commit could conflict with an earlier one.
    #[error("the statement is not allowed by {0:?}")]
    BelowVoteWatermark(VoteWatermark),
    /// The statement could conflict with one from before the upgrade.
    #[error("the statement is not above {0:?}")]
    BelowVersion1Watermark(Version1Watermark),
    /// The vote could conflict with an early vote that `signer recover` did not find.
    #[error("the vote's source is not above recovered_height {0}")]
    BelowRecoveredHeight(Height),
    /// The statement's round is closed, or has not been entered.
    #[error("the statement's round is not allowed by round_watermark {0:?}")]
    OutsideRound(Option<RoundWatermark>),
    /// An earlier process may have signed in the round, and proposals and acks are not stored.
    #[error("this process did not raise the round watermark")]
    RestoredRound,
    /// The key has proposed in the round, or, for a lock, has acked another block.
    #[error("the key has signed for another block in the round")]
    OtherBlockSigned,
}

/// The blocks that the key has acked in one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum AckedBlocks {
    #[default]
    None,
    One(BlockId),
    Several,
}

impl AckedBlocks {
    fn has_other_than(self, block: BlockId) -> bool {
        self != Self::None && self != Self::One(block)
    }
}

/// Everything that the key has signed in the watermark's round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct RoundHistory {
    has_proposed: bool,
    acked_blocks: AckedBlocks,
}

/// The signer state of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignerRule {
    state: SignerState,
    /// Known only if this process raised the round watermark.
    round_history: Option<RoundHistory>,
}

/// Returns the term of a statement that a watermark protects.
pub(crate) fn get_statement_term(statement: &Statement) -> Option<Term> {
    match statement {
        Statement::Vote(vote) => Some(vote.term),
        Statement::Commit(commit) => Some(commit.term),
        _ => RoundWatermark::from_statement(statement).map(|watermark| watermark.term),
    }
}

impl SignerRule {
    /// Returns the rule of a process that has loaded `state`.
    pub fn new(state: SignerState) -> Self {
        Self { state, round_history: None }
    }

    /// Returns the content of the signer file.
    pub fn get_state(&self) -> &SignerState {
        &self.state
    }

    pub(crate) fn set_fence(&mut self, fence: Fence) {
        self.state.fence = Some(fence);
    }

    pub(crate) fn set_lease_extension(&mut self, lease_extension: LeaseExtension) {
        self.state.lease_extension = lease_extension;
    }

    /// Raises the watermarks to a `statement` that another process has signed.
    pub(crate) fn raise_to(&mut self, statement: &Statement) {
        self.state.raise_to(statement);
        self.round_history = None;
    }

    /// Raises the round watermark to `round`, unless it is that high. A fence does not prevent this.
    pub fn enter_round(&mut self, round: RoundWatermark) {
        if Some(round) > self.state.round_watermark {
            self.state.round_watermark = Some(round);
            self.round_history = Some(RoundHistory::default());
        }
    }

    /// Approves `statement`, and raises its watermark.
    ///
    /// # Errors
    /// Returns the [`SignerError`] that forbids the statement.
    pub fn authorize(&mut self, statement: &Statement) -> Result<(), SignerError> {
        self.check_term(get_statement_term(statement).ok_or(SignerError::UnsupportedStatement)?)?;
        match statement {
            Statement::RoundProposal(subject) => self.authorize_proposal(subject),
            Statement::RoundAck(subject) => self.authorize_ack(subject),
            Statement::Lock(subject) => self.authorize_lock(subject),
            _ => self.authorize_source(statement),
        }
    }

    /// Checks that the key may ack a base in the first round of `term`, whose root is a version 1 block.
    ///
    /// `base_height` is the height of the justified block, before it is replaced by the term's last block.
    ///
    /// # Errors
    /// Returns [`SignerError::BelowVersion1Watermark`] if the key has voted from a higher source, which may be final.
    pub fn check_base(&self, term: Term, base_height: Height) -> Result<(), SignerError> {
        match self.state.version_1_watermark {
            _ if mutation::is_enabled(Mutation::BaseBelowVersion1Source) => Ok(()),
            Some(watermark) if (term, base_height) < (watermark.term, watermark.source_height) => {
                Err(SignerError::BelowVersion1Watermark(watermark))
            }
            _ => Ok(()),
        }
    }

    /// Checks that neither the fence nor the version 1 watermark forbids all statements of `term`.
    pub(crate) fn check_term(&self, term: Term) -> Result<(), SignerError> {
        match (self.state.fence, self.state.version_1_watermark) {
            (Some(fence), _) if fence.forbids(term) && !mutation::is_enabled(Mutation::SignWhileFenced) => {
                Err(SignerError::Fenced(fence))
            }
            (_, Some(watermark)) if term < watermark.term => Err(SignerError::BelowVersion1Watermark(watermark)),
            _ => Ok(()),
        }
    }

    fn authorize_source(&mut self, statement: &Statement) -> Result<(), SignerError> {
        let next = VoteWatermark::from_statement(statement).ok_or(SignerError::UnsupportedStatement)?;
        let SignerState { vote_watermark, version_1_watermark, recovered_height, .. } = self.state;
        if let Some(watermark) = version_1_watermark
            && next.get_position() <= (watermark.term, watermark.target_height)
            && !mutation::is_enabled(Mutation::VoteBelowVersion1Target)
        {
            return Err(SignerError::BelowVersion1Watermark(watermark));
        }
        if next.target_hash.is_some()
            && next.source_height <= recovered_height
            && !mutation::is_enabled(Mutation::VoteBelowRecoveredHeight)
        {
            return Err(SignerError::BelowRecoveredHeight(recovered_height));
        }
        if let Some(watermark) = vote_watermark
            && !watermark.allows(&next)
            && !(watermark.get_position() == next.get_position()
                && mutation::is_enabled(Mutation::AnySourceAtWatermark))
        {
            return Err(SignerError::BelowVoteWatermark(watermark));
        }
        self.state.raise_to(statement);
        Ok(())
    }

    fn check_round(&self, subject: &RoundBlock) -> Result<(), SignerError> {
        let watermark = self.state.round_watermark;
        let is_current = watermark == Some(RoundWatermark::from_round_block(subject));
        is_current.then_some(()).ok_or(SignerError::OutsideRound(watermark))
    }

    fn get_round_history(&mut self, subject: &RoundBlock) -> Result<&mut RoundHistory, SignerError> {
        self.check_round(subject)?;
        if mutation::is_enabled(Mutation::SignInRestoredRound) {
            self.round_history.get_or_insert_default();
        }
        self.round_history.as_mut().ok_or(SignerError::RestoredRound)
    }

    fn authorize_proposal(&mut self, subject: &RoundBlock) -> Result<(), SignerError> {
        let has_proposed = std::mem::replace(&mut self.get_round_history(subject)?.has_proposed, true);
        if has_proposed { Err(SignerError::OtherBlockSigned) } else { Ok(()) }
    }

    fn authorize_ack(&mut self, subject: &RoundBlock) -> Result<(), SignerError> {
        if !mutation::is_enabled(Mutation::AckOutsideRound) {
            self.check_round(subject)?;
        }
        if let Some(RoundHistory { acked_blocks, .. }) = &mut self.round_history {
            let has_other_ack = acked_blocks.has_other_than(subject.block);
            *acked_blocks = if has_other_ack { AckedBlocks::Several } else { AckedBlocks::One(subject.block) };
        }
        Ok(())
    }

    fn authorize_lock(&mut self, subject: &RoundBlock) -> Result<(), SignerError> {
        let round = RoundWatermark::from_round_block(subject);
        if Some(round) <= self.state.round_watermark
            && self.get_round_history(subject)?.acked_blocks.has_other_than(subject.block)
            && !mutation::is_enabled(Mutation::LockAfterOtherAck)
        {
            return Err(SignerError::OtherBlockSigned);
        }
        self.enter_round(RoundWatermark { round: round.round.next(), ..round });
        Ok(())
    }
}
