//! Signature checks, the types that prove them, and the bound on the pairings that a peer can cause.
//!
//! An honest peer never sends an invalid signature, so a seated peer is excluded at its first one, until the next term.
//! A stall of finality ends that earlier, because a quorum may need a seat that its operator has repaired. Peers without a seat share one budget of failures per status interval.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use tilbury_types::{
    BlsPublicKey, BlsSignature, ChainId, Height, NetworkKey, QuorumError, QuorumSignature, SeatIndex, SignerBitmap,
    Statement, ValidatorSet,
};

use crate::message::Proposal;
use crate::quorum::{Claim, Quorum};
use crate::signature_scheme::{SignatureScheme, VerificationKey};

/// Number of failed verifications per status interval after which peers without a seat cause no more.
const MAX_UNSEATED_FAILURE_COUNT: usize = 2;

/// The authenticated sender of a message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    pub(crate) peer: NetworkKey,
    pub(crate) vote_key: Option<BlsPublicKey>,
    pub(crate) is_seated: bool,
}

/// A signature was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SignatureError {
    #[error(transparent)]
    Signers(#[from] QuorumError),
    #[error("the signature does not match the statement and the signers")]
    Mismatch,
    #[error("peers without a seat have caused {MAX_UNSEATED_FAILURE_COUNT} failures in this status interval")]
    BudgetExhausted,
}

/// A value whose signatures are valid. Only this module constructs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Verified<T>(T);

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl Verified<Quorum> {
    /// Wraps a quorum from the node's own log. It was verified before it was written.
    pub(crate) fn from_log(quorum: Quorum) -> Self {
        Self(quorum)
    }
}

impl Verified<Proposal> {
    /// Wraps a proposal that this node has signed, with the certificate that opened its round.
    pub(crate) fn from_own_proposal(proposal: Proposal) -> Self {
        Self(proposal)
    }

    pub(crate) fn get_certificate(&self) -> Option<Verified<Quorum>> {
        self.certificate.clone().map(Verified)
    }
}

/// The signature of each of several distinct seats.
pub(crate) type SeatSignatures = [(SeatIndex, BlsSignature)];

pub(crate) struct Verifier {
    chain_id: ChainId,
    scheme: Arc<dyn SignatureScheme>,
    excluded_keys: BTreeSet<BlsPublicKey>,
    /// The finalized height at the last status interval, and since when it has had exclusions.
    excluded_since: Option<(Height, u64)>,
    unseated_failure_count: usize,
}

impl Verifier {
    pub(crate) fn new(chain_id: ChainId, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self { chain_id, scheme, excluded_keys: BTreeSet::new(), excluded_since: None, unseated_failure_count: 0 }
    }

    pub(crate) fn is_excluded(&self, vote_key: Option<BlsPublicKey>) -> bool {
        vote_key.is_some_and(|vote_key| self.excluded_keys.contains(&vote_key))
    }

    pub(crate) fn exclude_key(&mut self, vote_key: BlsPublicKey) {
        tracing::warn!(%vote_key, "ignoring a validator that sent an invalid signature, until the next term");
        self.excluded_keys.insert(vote_key);
    }

    pub(crate) fn clear_exclusions(&mut self) {
        self.excluded_keys.clear();
    }

    /// Starts a status interval. The exclusions end once they have lasted for `stall_us` at one `finalized_height`.
    pub(crate) fn start_interval(&mut self, now_us: u64, finalized_height: Height, stall_us: u64) {
        self.unseated_failure_count = 0;
        self.excluded_since.take_if(|(height, _)| *height != finalized_height || self.excluded_keys.is_empty());
        let (_, since_us) = *self.excluded_since.get_or_insert((finalized_height, now_us));
        if now_us >= since_us + stall_us {
            self.excluded_keys.clear();
            self.excluded_since = None;
        }
    }

    /// Runs `verify` on data from `sender` if its budget allows that, and penalizes a failure.
    pub(crate) fn verify_from<T>(
        &mut self,
        sender: Sender,
        verify: impl FnOnce(&Self) -> Result<T, SignatureError>,
    ) -> Result<T, SignatureError> {
        if !sender.is_seated && self.unseated_failure_count >= MAX_UNSEATED_FAILURE_COUNT {
            return Err(SignatureError::BudgetExhausted);
        }
        verify(self).inspect_err(|_| match sender.vote_key.filter(|_| sender.is_seated) {
            Some(vote_key) => self.exclude_key(vote_key),
            None => self.unseated_failure_count += 1,
        })
    }

    fn check_signature(
        &self,
        set: &ValidatorSet,
        signers: impl IntoIterator<Item = SeatIndex>,
        statement: &Statement,
        signature: &BlsSignature,
    ) -> Result<(), SignatureError> {
        let to_key =
            |seat| Some(VerificationKey { vote_key: &set.get_seat(seat)?.vote_key, point: set.get_point(seat)? });
        let keys: Option<Vec<_>> = signers.into_iter().map(to_key).collect();
        let message = statement.to_message(&self.chain_id);
        let is_valid = keys.is_some_and(|keys| self.scheme.verify(&message, signature, &keys));
        is_valid.then_some(()).ok_or(SignatureError::Mismatch)
    }

    /// Verifies `quorum` against `set`, which must be the set of its term.
    pub(crate) fn verify_quorum(&self, set: &ValidatorSet, quorum: Quorum) -> Result<Verified<Quorum>, SignatureError> {
        let QuorumSignature { signers, aggregate } = &quorum.signature;
        set.check_quorum(signers).map(drop)?;
        self.check_signature(set, signers.iter(), &quorum.claim.to_statement(), aggregate)?;
        Ok(Verified(quorum))
    }

    /// Verifies the proposer's signature, and replaces the attached certificate by `certificate`.
    pub(crate) fn verify_proposal(
        &self,
        set: &ValidatorSet,
        proposal: Proposal,
        certificate: Option<Verified<Quorum>>,
    ) -> Result<Verified<Proposal>, SignatureError> {
        let statement = Statement::RoundProposal(proposal.content);
        self.check_signature(set, [proposal.proposer], &statement, &proposal.signature)?;
        Ok(Verified(Proposal { certificate: certificate.map(|certificate| certificate.0), ..proposal }))
    }

    /// Aggregates `signatures` of `claim`, which must be a quorum of `set`. Fails with seats whose signatures are invalid.
    pub(crate) fn aggregate_quorum(
        &self,
        set: &ValidatorSet,
        claim: Claim,
        signatures: &SeatSignatures,
    ) -> Result<Verified<Quorum>, Vec<SeatIndex>> {
        let signers = SignerBitmap::from_signers(set.get_seats().len(), signatures.iter().map(|(seat, _)| *seat));
        assert!(set.check_quorum(&signers).is_ok(), "the signers of {claim:?} are no quorum");
        let aggregate = self.aggregate_signatures(set, &claim.to_statement(), signatures)?;
        Ok(Verified(Quorum { claim, signature: QuorumSignature { signers, aggregate } }))
    }

    /// Adds `signatures`, whose seats have not signed `quorum`. Fails with seats whose signatures are invalid.
    pub(crate) fn extend_quorum(
        &self,
        set: &ValidatorSet,
        quorum: &Verified<Quorum>,
        signatures: &SeatSignatures,
    ) -> Result<Verified<Quorum>, Vec<SeatIndex>> {
        if signatures.is_empty() {
            return Ok(quorum.clone());
        }
        let addend = self.aggregate_signatures(set, &quorum.claim.to_statement(), signatures)?;
        let aggregate = self.scheme.aggregate(&[quorum.signature.aggregate, addend]);
        let aggregate = aggregate.expect("verified signatures are well formed");
        let seats = quorum.signature.signers.iter().chain(signatures.iter().map(|(seat, _)| *seat));
        let signers = SignerBitmap::from_signers(set.get_seats().len(), seats);
        Ok(Verified(Quorum { claim: quorum.claim, signature: QuorumSignature { signers, aggregate } }))
    }

    /// Returns the verified aggregate, or at least one seat with an invalid signature, found by bisection.
    fn aggregate_signatures(
        &self,
        set: &ValidatorSet,
        statement: &Statement,
        signatures: &SeatSignatures,
    ) -> Result<BlsSignature, Vec<SeatIndex>> {
        let (seats, addends): (Vec<SeatIndex>, Vec<BlsSignature>) = signatures.iter().copied().unzip();
        let is_valid = |sum: &BlsSignature| self.check_signature(set, seats.iter().copied(), statement, sum).is_ok();
        if let Some(aggregate) = self.scheme.aggregate(&addends).filter(is_valid) {
            return Ok(aggregate);
        }
        if seats.len() <= 1 {
            return Err(seats);
        }
        let halves = <[_; 2]>::from(signatures.split_at(seats.len() / 2));
        let failures = halves.into_iter().filter_map(|half| self.aggregate_signatures(set, statement, half).err());
        let invalid_seats: Vec<SeatIndex> = failures.flatten().collect();
        // Two valid halves fail together only if their keys cancel, which takes the secret keys of all of them.
        Err(if invalid_seats.is_empty() { seats } else { invalid_seats })
    }
}
