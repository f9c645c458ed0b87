//! The gateway's model of a subscriber's light client.

use tilbury_light::{CatchUpPage, CatchUpStep};
use tilbury_types::{ChainParameters, FinalityProof, HandoffProof, Height, Term};

/// The trusted state of a client that has verified every message so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClientState {
    /// The highest term whose set it holds.
    pub(crate) known_term: Term,
    /// The height of its finalized header, to which ancestry proofs refer.
    pub(crate) height: Height,
}

impl ClientState {
    pub(super) fn apply_finality(&mut self, parameters: &ChainParameters, proof: &FinalityProof) {
        // A certified header above the signing term's last height is not final.
        let is_within_term = proof.header.height <= parameters.get_last_height(proof.get_signer_term(parameters));
        let header = if is_within_term { &proof.header } else { proof.get_proven_header() };
        self.height = self.height.max(header.height);
    }

    pub(super) fn apply_handoff(&mut self, parameters: &ChainParameters, proof: &HandoffProof) {
        self.apply_finality(parameters, &proof.finality);
        self.known_term = self.known_term.next();
    }

    pub(super) fn apply_page(&mut self, parameters: &ChainParameters, page: &CatchUpPage) {
        for step in &page.steps {
            match step {
                CatchUpStep::Handoff(proof) => self.apply_handoff(parameters, proof),
                CatchUpStep::Checkpoint(certificate) => {
                    self.known_term = parameters.get_elected_term(certificate.root.height);
                    self.height = self.height.max(certificate.root.height);
                }
            }
        }
        page.head.iter().for_each(|head| self.apply_finality(parameters, head));
    }
}
