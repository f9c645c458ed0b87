//! The part of a client that proofs change.
//!
//! Invariants:
//! - The finalized height is from the root of `term` to the last height of `term`, and never decreases.
//! - The finalized header names `set` and, if present, `next_set`.
//! - At most two distinct sets are held, the witness's included.

use alloc::sync::Arc;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{ChainParameters, Hash, Header, QuorumSignature, SignedStatement, Statement, Term, ValidatorSet};

use crate::{VerifiedHeader, VerifyError};

/// A header that was shown to be final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityClaim {
    /// The header.
    pub header: Header,
    /// The quorum signature for it or for a descendant. `None` if it came from genesis or from a checkpoint file.
    pub signed_statement: Option<SignedStatement>,
}

/// A statement and the quorum that signed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct QuorumStatement {
    pub(crate) signer_term: Term,
    pub(crate) statement: Statement,
    pub(crate) signature: QuorumSignature,
}

/// The quorum signature that made a header final. It is kept as evidence for a later conflict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Witness {
    pub(crate) signed: QuorumStatement,
    pub(crate) signer_set: Arc<ValidatorSet>,
    /// The end of the trusting period of `signer_set` when the signature was accepted.
    pub(crate) signer_expiry_ms: u64,
}

impl Witness {
    pub(crate) fn to_signed_statement(&self) -> SignedStatement {
        let QuorumStatement { statement, signature, .. } = &self.signed;
        let seats = signature.signers.iter().filter_map(|index| self.signer_set.get_seat(index));
        let mut signers: Vec<_> = seats.map(|seat| seat.vote_key).collect();
        signers.sort_unstable();
        SignedStatement { statement: *statement, signers, signature: signature.aggregate }
    }
}

/// What a valid proof establishes.
pub(crate) struct Update {
    /// The block that the proof is about.
    pub(crate) proven: VerifiedHeader,
    /// A descendant of `proven` that the proof also shows to be final.
    pub(crate) descendant: Option<VerifiedHeader>,
    pub(crate) witness: Witness,
    pub(crate) set_change: Option<SetChange>,
}

/// A validator set that a proof introduces.
pub(crate) enum SetChange {
    /// The set of the term after the signing term.
    Elected(Arc<ValidatorSet>),
    /// The set of the term whose root is the proven block.
    Opened(Term, Arc<ValidatorSet>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TrustedState {
    pub(crate) finalized: VerifiedHeader,
    /// `None` for the genesis block and for the header of a checkpoint file.
    pub(crate) witness: Option<Witness>,
    pub(crate) term: Term,
    pub(crate) set: Arc<ValidatorSet>,
    pub(crate) next_set: Option<Arc<ValidatorSet>>,
}

/// Returns the terms and hashes of the two sets that `header` names.
pub(crate) fn get_named_sets(parameters: &ChainParameters, header: &Header) -> [(Term, Hash); 2] {
    [
        (parameters.get_term(header.height), header.validator_set_hash),
        (parameters.get_elected_term(header.height), header.elected_set_hash),
    ]
}

impl TrustedState {
    pub(crate) fn get_known_term(&self) -> Term {
        if self.next_set.is_some() { self.term.next() } else { self.term }
    }

    pub(crate) fn get_expiry_ms(&self, parameters: &ChainParameters) -> u64 {
        self.finalized.get_timestamp_ms().saturating_add(parameters.trusting_period_ms)
    }

    pub(crate) fn get_set(&self, signer_term: Term) -> Result<&Arc<ValidatorSet>, VerifyError> {
        match (signer_term.0.checked_sub(self.term.0), &self.next_set) {
            (None, _) => Err(VerifyError::SetDropped { signer_term, finalized_height: self.finalized.get_height() }),
            (Some(0), _) => Ok(&self.set),
            (Some(1), Some(next_set)) => Ok(next_set),
            _ => Err(VerifyError::HandoffRequired { signer_term, known_term: self.get_known_term() }),
        }
    }

    /// Returns whether the finalized header is in range and names the held sets.
    pub(crate) fn is_consistent(&self, parameters: &ChainParameters) -> bool {
        let named_sets = get_named_sets(parameters, self.finalized.get_header());
        (parameters.get_root_height(self.term)..=parameters.get_last_height(self.term))
            .contains(&self.finalized.get_height())
            && named_sets.contains(&(self.term, self.set.get_hash()))
            && self.next_set.as_ref().is_none_or(|set| named_sets.contains(&(self.term.next(), set.get_hash())))
    }

    pub(crate) fn to_claim(&self) -> FinalityClaim {
        FinalityClaim {
            header: self.finalized.get_header().clone(),
            signed_statement: self.witness.as_ref().map(Witness::to_signed_statement),
        }
    }

    /// Applies `update`, which was verified against this state and does not conflict with it.
    pub(crate) fn apply_update(&mut self, parameters: &ChainParameters, update: Update) -> VerifiedHeader {
        let Update { proven, descendant, witness, set_change } = update;
        let highest = descendant.as_ref().unwrap_or(&proven);
        if highest.get_height() > parameters.get_last_height(self.term) {
            // The signing set is `next_set`, or the update is a checkpoint, which replaces both sets below.
            (self.term, self.set, self.next_set) = (witness.signed.signer_term, witness.signer_set.clone(), None);
        }
        if highest.get_height() > self.finalized.get_height() {
            (self.finalized, self.witness) = (highest.clone(), Some(witness));
        } else if highest.get_height() == self.finalized.get_height() {
            // The latest certificate is the one that the gateway repeats in its next proofs for this block.
            self.witness = Some(witness);
        }
        match set_change {
            Some(SetChange::Elected(set)) => self.next_set = Some(set),
            Some(SetChange::Opened(term, set)) => (self.term, self.set, self.next_set) = (term, set, None),
            None => {}
        }
        proven
    }
}
