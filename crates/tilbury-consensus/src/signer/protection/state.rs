//! The content of the signer file. No method lowers a watermark.

use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};
use tilbury_types::{Height, Statement, Term, Vote};

use super::watermark::{RoundWatermark, Version1Watermark, VoteWatermark};
use crate::signer::LeaseExtension;

/// The key's history is unknown. A later variant is stricter.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Fence {
    /// The root of this term descends from the node's nonce, so no earlier process signed in it. Every statement of
    /// a lower term is forbidden.
    UntilTerm(Term),
    /// The node has not yet seen its nonce in a final block. Every statement of a term is forbidden.
    AwaitingNonce,
    /// The watermarks have moved to another machine. Every statement of a term is forbidden, and no nonce is submitted.
    Exported,
}

impl Fence {
    /// Returns whether the fence forbids the statements of `term`.
    pub fn forbids(self, term: Term) -> bool {
        self > Self::UntilTerm(term)
    }
}

/// What a restart needs in order to sign no conflicting statement. The default is that of a key that has never signed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignerState {
    /// The watermark of proposals, acks and locks.
    pub round_watermark: Option<RoundWatermark>,
    /// The watermark of votes and commits.
    pub vote_watermark: Option<VoteWatermark>,
    /// The watermark from before the upgrade, if the key signed under protocol version 1.
    pub version_1_watermark: Option<Version1Watermark>,
    /// Votes from sources up to this height are refused in every term. Only [`SignerState::recover`] raises it.
    pub recovered_height: Height,
    /// The latest fence. It remains after its term has begun, and then has no effect.
    pub fence: Option<Fence>,
    /// The longest extension of an open lease that this node has granted. It is encoded only if there is one.
    #[borsh(serialize_with = "write_trailing_extension", deserialize_with = "read_trailing_extension")]
    #[serde(default, skip_serializing_if = "LeaseExtension::is_none")]
    pub lease_extension: LeaseExtension,
}

fn write_trailing_extension(extension: &LeaseExtension, writer: &mut impl io::Write) -> io::Result<()> {
    if extension.is_none() { Ok(()) } else { writer.write_all(&[extension.0]) }
}

/// Release 0.3.0 wrote a 1 here while it had open grants, which an extension of 1 outlasts.
fn read_trailing_extension(reader: &mut impl io::Read) -> io::Result<LeaseExtension> {
    let mut bytes = [0];
    match (reader.read(&mut bytes)?, LeaseExtension(bytes[0])) {
        (0, _) => Ok(LeaseExtension::NONE),
        (_, extension) if !extension.is_none() && extension <= LeaseExtension::MAX => Ok(extension),
        _ => {
            let message = format!("lease_extension must be absent or within 1..={}", LeaseExtension::MAX.0);
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
    }
}

/// The position of a node that has caught up, and whose watermarks cover every own statement that its peers show.
#[derive(Clone, Copy, Debug)]
pub struct Recovery<'a> {
    /// The node's round.
    pub round: RoundWatermark,
    /// The final height in the node's own log. A peer's height could halt the chain.
    pub finalized_height: Height,
    /// In a term whose root is a version 1 block, the votes of the node's highest attestations. Otherwise `None`.
    pub transition_votes: Option<&'a [Vote]>,
}

fn merge_options<T>(first: Option<T>, second: Option<T>, merge: impl FnMut(T, T) -> T) -> Option<T> {
    first.into_iter().chain(second).reduce(merge)
}

impl SignerState {
    /// Returns the state of a key whose signer file is missing or corrupt.
    pub fn new_fenced() -> Self {
        Self { fence: Some(Fence::AwaitingNonce), ..Self::default() }
    }

    /// Returns the lowest state of a key that has signed `statement`.
    fn from_statement(statement: &Statement) -> Self {
        let vote_watermark = VoteWatermark::from_statement(statement);
        Self {
            round_watermark: RoundWatermark::from_statement(statement),
            vote_watermark,
            version_1_watermark: Version1Watermark::from_statement(statement).filter(|_| vote_watermark.is_none()),
            ..Self::default()
        }
    }

    /// Returns the state that refuses whatever `self` or `other` refuses, with the stricter fence.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            round_watermark: self.round_watermark.max(other.round_watermark),
            vote_watermark: merge_options(self.vote_watermark, other.vote_watermark, VoteWatermark::merge),
            version_1_watermark: merge_options(
                self.version_1_watermark,
                other.version_1_watermark,
                Version1Watermark::merge,
            ),
            recovered_height: self.recovered_height.max(other.recovered_height),
            fence: self.fence.max(other.fence),
            lease_extension: self.lease_extension.max(other.lease_extension),
        }
    }

    /// Returns whether the watermarks are at or above `statement`. If the key signed a statement that is not covered,
    /// this state is old or another process uses the key.
    pub fn covers(&self, statement: &Statement) -> bool {
        let version_1_state =
            Self { version_1_watermark: Version1Watermark::from_statement(statement), ..Self::default() };
        self.merge(Self::from_statement(statement)) == *self
            || (version_1_state.version_1_watermark.is_some() && self.merge(version_1_state) == *self)
    }

    /// Returns the highest term that the watermarks show to have opened. A term's rounds start before it opens.
    pub(crate) fn find_open_term(&self) -> Option<Term> {
        let round_term = self.round_watermark.and_then(|watermark| watermark.term.previous());
        round_term.max(self.vote_watermark.map(|watermark| watermark.term))
    }

    /// Raises the watermarks until they cover `statement`.
    pub fn raise_to(&mut self, statement: &Statement) {
        *self = self.merge(Self::from_statement(statement));
    }

    /// Ends the fence on an operator's command.
    ///
    /// The round watermark rises to the node's own round, and no higher: rounds and sources
    /// cannot be skipped without a quorum. An early vote that no node shows has a source of at most the final height
    /// plus 1, so votes from those heights are refused.
    pub fn recover(&mut self, recovery: &Recovery<'_>) {
        if let Some(votes) = recovery.transition_votes {
            // A shown direct link or commit may be from before the upgrade.
            let own_watermark = self.vote_watermark.map(VoteWatermark::to_version_1);
            let attested = votes.iter().filter_map(|vote| Version1Watermark::from_statement(&Statement::Vote(*vote)));
            self.version_1_watermark =
                attested.chain(own_watermark).chain(self.version_1_watermark).reduce(Version1Watermark::merge);
        }
        self.round_watermark = self.round_watermark.max(Some(recovery.round));
        self.recovered_height = self.recovered_height.max(recovery.finalized_height.next());
        self.fence = None;
    }
}
