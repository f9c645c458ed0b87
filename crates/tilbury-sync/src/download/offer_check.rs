//! Verifies the block of an offered snapshot, and stores its term. The work does not depend on the chain's age.
//!
//! The node starts at its trusted block or else at its own finalized one. If the snapshot is above that block, handoffs
//! lead to its set, and are not stored. Otherwise an ancestry proof leads from its header to that block.
//!
//! A set can sign two forks, so its signature does not show that the snapshot continues this node's chain. Ancestry
//! proofs show that, before anything of the snapshot's chain is stored.
//!
//! The offer determines the requests, so they are prefetched together, and their responses are verified in order.

use std::sync::Arc;

use tilbury_types::{BlockId, FinalityProof, Height, Term};

use super::ancestry::{Ancestry, AncestryCheck, build_ancestry_query};
use super::catalogs::Offer;
use super::history::{HistoryDownload, get_min_signed_slot};
use super::session::{Ending, Event, Session};
use crate::protocol::{MAX_HANDOFF_COUNT, MAX_HEADER_COUNT, Request};
use crate::query::{HandoffQuery, Query, Response};
use crate::requests::Target;
use crate::retention::HistoryRetention;
use crate::verifier::TrustedTerm;

#[derive(Debug)]
enum Step {
    /// Links the finalized block to the trusted block.
    AnchorAncestry(AncestryCheck),
    /// Stores the term whose set signs the first proof.
    FirstTerm(HistoryDownload, Term),
    Handoffs,
    /// Links the anchor to the snapshot's block.
    SnapshotAncestry(AncestryCheck),
    /// Stores the term of the snapshot.
    LastTerm(HistoryDownload),
}

#[derive(Debug)]
pub(super) struct OfferCheck {
    /// The offers of one block. The first has a valid proof once the handoffs are verified.
    offers: Vec<Offer>,
    /// The trusted block, or the finalized block if that is higher.
    anchor: BlockId,
    step: Step,
}

impl OfferCheck {
    pub(super) fn start(session: &mut Session, offers: Vec<Offer>) -> Self {
        let anchor = session.assess_trust().get_anchor().unwrap_or(session.finalized.compute_id());
        let finalized = session.finalized.compute_id();
        let step = match needs_ancestry_proof(finalized, anchor) {
            true => Step::AnchorAncestry(AncestryCheck::start(session, finalized, anchor)),
            false => start_first_term(session, anchor, offers[0].block.height),
        };
        for request in predict_requests(session, anchor, offers[0].block) {
            session.requests.prefetch_response(request, Target::AnySource);
        }
        Self { offers, anchor, step }
    }

    /// Returns the proof that a complete check has verified.
    pub(super) fn get_proof(&self) -> &Arc<FinalityProof> {
        &self.offers[0].proof
    }

    /// Returns whether validators have pruned the header of the finalized block, so that only the operator's trusted
    /// block can name the chain.
    fn is_finalized_header_pruned(&self, session: &Session) -> bool {
        let chain_height = self.anchor.height.max(self.offers[0].block.height);
        session.finalized.height < HistoryRetention::Recent.get_first_height(&session.config.parameters, chain_height)
    }

    /// Returns how the check has ended, if it has.
    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) -> Option<Ending> {
        let block = self.offers[0].block;
        match (&mut self.step, event) {
            (Step::AnchorAncestry(check), event) => match check.handle_event(&event)? {
                Ancestry::Refuted => return Some(Ending::Abandoned),
                Ancestry::Unavailable if !self.is_finalized_header_pruned(session) => return Some(Ending::Abandoned),
                _ => self.step = start_first_term(session, self.anchor, block.height),
            },
            (Step::SnapshotAncestry(check), event) => match check.handle_event(&event)? {
                Ancestry::Proven => self.step = start_last_term(session, block),
                Ancestry::Refuted | Ancestry::Unavailable => return Some(Ending::Abandoned),
            },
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
            (Step::Handoffs, Event::Response(_, _, Response::OfferVerdict { valid_index: Some(valid_index) })) => {
                for offer in self.offers.drain(..valid_index) {
                    session.requests.fail_peer(offer.peer, &"the proof of its snapshot is invalid");
                }
                self.step = match needs_ancestry_proof(self.anchor, block) {
                    true => Step::SnapshotAncestry(AncestryCheck::start(session, self.anchor, block)),
                    false => start_last_term(session, block),
                };
            }
            (_, Event::Response(..) | Event::Loss(..)) => return Some(Ending::Abandoned),
            _ => {}
        }
        None
    }

    fn request_handoffs(&mut self, session: &mut Session, first_term: Term, trusted: Option<TrustedTerm>) {
        let snapshot_term = session.config.parameters.get_term(self.offers[0].block.height);
        let last_term = Term(first_term.0 + MAX_HANDOFF_COUNT).min(snapshot_term);
        let last_proofs =
            self.offers.iter().filter(|_| last_term == snapshot_term).map(|offer| offer.proof.clone()).collect();
        let query = HandoffQuery { first_term, last_term, trusted, last_proofs };
        session.requests.add_query(Query::Handoffs(Box::new(query)), Target::AnySource);
        self.step = Step::Handoffs;
    }
}

/// Returns the requests that lead from `anchor` to a higher `block`, if the store holds nothing above `anchor`.
fn predict_requests(session: &Session, anchor: BlockId, block: BlockId) -> Vec<Request> {
    if block.height <= anchor.height {
        return Vec::new();
    }
    let parameters = &session.config.parameters;
    let (first_term, term) = (parameters.get_term(anchor.height), parameters.get_term(block.height));
    let last_term = term.min(Term(first_term.0 + MAX_HANDOFF_COUNT));
    let page_start_height = Height(block.height.0.saturating_sub(MAX_HEADER_COUNT - 1));
    let first_height = parameters.get_root_height(term).max(anchor.height.next()).max(page_start_height);
    let min_signed_slot = get_min_signed_slot(session);
    let requests = [
        Some(Request::Handoffs { first_term, last_term }),
        needs_ancestry_proof(anchor, block).then(|| build_ancestry_query(anchor, block).to_request()),
        Some(Request::Headers { first_height, last_height: block.height, anchor_height: block.height }),
        (term > first_term).then_some(Request::Terms { first_term: term, last_term: term, min_signed_slot }),
    ];
    requests.into_iter().flatten().collect()
}

/// Every block descends from the genesis block.
fn needs_ancestry_proof(ancestor: BlockId, descendant: BlockId) -> bool {
    (Height(1)..descendant.height).contains(&ancestor.height)
}

fn start_first_term(session: &mut Session, anchor: BlockId, snapshot_height: Height) -> Step {
    let height = anchor.height.min(snapshot_height);
    Step::FirstTerm(
        HistoryDownload::start_at_block(session, height, anchor),
        session.config.parameters.get_term(height),
    )
}

fn start_last_term(session: &mut Session, block: BlockId) -> Step {
    Step::LastTerm(HistoryDownload::start_at_block(session, block.height, block))
}
