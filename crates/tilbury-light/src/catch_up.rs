//! Catch-up pages: bounded chains of set changes, each signed by a quorum of the set before it.
//!
//! A client requests a page for its [`LightClient::get_known_term`], applies it, persists its state, and repeats until
//! a page has a head. The request is the only cursor, so it can resume at any gateway. Every accepted page without a
//! head raises the known term, and the local clock bounds the term, so the loop ends.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::bls::SignatureBatch;
use tilbury_types::{ChainParameters, CheckpointCertificate, FinalityProof, HandoffProof, Proof, Term, decode};

use crate::{LightClient, VerifyError};

/// Maximum encoded size of a page. It bounds a client's memory, and holds a step for the largest validator set.
pub const MAX_PAGE_SIZE: usize = 48 * 1024;

/// One change of the client's newest set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CatchUpStep {
    /// Moves to the set of the next term.
    Handoff(HandoffProof),
    /// Moves to the set of any later term.
    Checkpoint(CheckpointCertificate),
}

impl CatchUpStep {
    fn get_signer_term(&self, parameters: &ChainParameters) -> Term {
        match self {
            Self::Handoff(proof) => proof.finality.get_signer_term(parameters),
            Self::Checkpoint(certificate) => certificate.signer_term,
        }
    }

    fn to_proof(&self) -> Proof {
        match self {
            Self::Handoff(proof) => Proof::Handoff(proof.clone()),
            Self::Checkpoint(certificate) => Proof::Checkpoint(certificate.clone()),
        }
    }
}

/// A gateway's answer to a catch-up request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatchUpPage {
    /// The first step is signed by the set of the requested term, and each other by the set that precedes it.
    pub steps: Vec<CatchUpStep>,
    /// The proof of the gateway's highest final block. `None` if more pages follow.
    pub head: Option<FinalityProof>,
}

impl CatchUpPage {
    /// Decodes a page.
    ///
    /// # Errors
    /// Returns [`VerifyError::PageTooLarge`] or [`VerifyError::Decode`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VerifyError> {
        if bytes.len() > MAX_PAGE_SIZE {
            return Err(VerifyError::PageTooLarge(bytes.len()));
        }
        Ok(decode(bytes)?)
    }
}

/// The effect of an accepted page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUpProgress {
    /// Whether the page had a head. A stale gateway's head is valid too: check the finalized header's timestamp.
    pub is_complete: bool,
    /// Number of quorum signatures in the page.
    pub signature_count: usize,
}

impl LightClient {
    /// Verifies `page` and applies all of it, or none of it.
    ///
    /// # Errors
    /// Returns [`VerifyError`] if the page is empty, does not start from [`Self::get_known_term`], or has an invalid
    /// or conflicting part.
    pub fn verify_page(&mut self, page: &CatchUpPage, now_ms: u64) -> Result<CatchUpProgress, VerifyError> {
        self.check_usable(now_ms)?;
        let signature_count = page.steps.len() + usize::from(page.head.is_some());
        if signature_count == 0 {
            return Err(VerifyError::EmptyPage);
        }
        let mut candidate = self.clone();
        let mut result = candidate.apply_page(page, now_ms, Some(SignatureBatch::default()));
        if candidate.conflict.is_some() {
            // A conflict counts only if each signature before it is valid by itself.
            candidate = self.clone();
            result = candidate.apply_page(page, now_ms, None);
            self.conflict.clone_from(&candidate.conflict);
        }
        result?;
        *self = candidate;
        Ok(CatchUpProgress { is_complete: page.head.is_some(), signature_count })
    }

    /// Applies the parts of `page` in order. After an error the client holds unverified data and must be discarded.
    fn apply_page(
        &mut self,
        page: &CatchUpPage,
        now_ms: u64,
        mut batch: Option<SignatureBatch>,
    ) -> Result<(), VerifyError> {
        for step in &page.steps {
            let (signer_term, known_term) = (step.get_signer_term(&self.parameters), self.get_known_term());
            if signer_term != known_term {
                return Err(VerifyError::StepOutOfOrder { signer_term, known_term });
            }
            let rules = self.get_rules(now_ms, batch.as_mut())?;
            let update = match step {
                CatchUpStep::Handoff(proof) => rules.check_handoff(proof)?,
                CatchUpStep::Checkpoint(certificate) => {
                    rules.check_checkpoint(certificate, self.trusted.get_set(signer_term)?)?
                }
            };
            self.commit_update(update, || step.to_proof())?;
        }
        batch.map_or(Ok(()), SignatureBatch::verify).map_err(VerifyError::StepSignatures)?;
        page.head.as_ref().map_or(Ok(()), |head| self.verify_finality(head, now_ms).map(drop))
    }
}
