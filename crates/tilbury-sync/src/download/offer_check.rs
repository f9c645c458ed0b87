//! Verifies the block of an offered snapshot, and stores its term. The work does not depend on the chain's age.
//!
//! The node starts at its trusted block or else at its own finalized one. If the snapshot is above that block, handoffs
//! lead to its set, and are not stored. Otherwise an ancestry proof leads from its header to that block.

use std::sync::Arc;

use tilbury_types::{FinalityProof, Term};

use super::history::HistoryDownload;
use super::session::{Ending, Event, Session};
use crate::protocol::MAX_HANDOFF_COUNT;
use crate::query::{HandoffQuery, Query, Response};
use crate::requests::Target;
use crate::verifier::TrustedTerm;

#[derive(Debug)]
enum Step {
    /// Stores the term whose set signs the first proof.
    FirstTerm(HistoryDownload, Term),
    Handoffs,
    /// Stores the term of the snapshot.
    LastTerm(HistoryDownload),
}

#[derive(Debug)]
pub(super) struct OfferCheck {
    proof: Arc<FinalityProof>,
    step: Step,
}

impl OfferCheck {
    pub(super) fn start(session: &mut Session, proof: Arc<FinalityProof>) -> Self {
        let anchor = session.assess_trust().get_anchor().unwrap_or(session.finalized.compute_id());
        let height = anchor.height.min(proof.get_proven_header().height);
        let download = HistoryDownload::start_at_block(session, height, anchor);
        Self { proof, step: Step::FirstTerm(download, session.config.parameters.get_term(height)) }
    }

    /// Returns how the check has ended, if it has.
    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) -> Option<Ending> {
        match (&mut self.step, event) {
            (Step::FirstTerm(download, term), event) => {
                download.handle_event(session, event);
                match (download.get_ending()?, *term) {
                    (Ending::Complete, term) => self.request_handoffs(session, term, None),
                    (ending, _) => return Some(ending),
                }
            }
            (Step::LastTerm(download), event) => {
                download.handle_event(session, event);
                return download.get_ending();
            }
            (Step::Handoffs, Event::Response(_, _, Response::TrustedTerm(trusted))) => {
                let term = session.config.parameters.get_open_term(trusted.header.height);
                self.request_handoffs(session, term, Some(*trusted));
            }
            (Step::Handoffs, Event::Response(_, _, Response::OfferVerdict { is_valid: true })) => {
                let block = self.proof.get_proven_header().compute_id();
                self.step = Step::LastTerm(HistoryDownload::start_at_block(session, block.height, block));
            }
            (_, Event::Response(..) | Event::Loss(_)) => return Some(Ending::Abandoned),
            _ => {}
        }
        None
    }

    fn request_handoffs(&mut self, session: &mut Session, first_term: Term, trusted: Option<TrustedTerm>) {
        let snapshot_term = session.config.parameters.get_term(self.proof.get_proven_header().height);
        let last_term = Term(first_term.0 + MAX_HANDOFF_COUNT).min(snapshot_term);
        let last_proof = (last_term == snapshot_term).then(|| self.proof.clone());
        let query = HandoffQuery { first_term, last_term, trusted, last_proof };
        session.requests.add_query(Query::Handoffs(Box::new(query)), Target::AnySource);
        self.step = Step::Handoffs;
    }
}
