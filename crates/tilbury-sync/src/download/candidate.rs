//! One peer's part of a survey: its inventory, and the samples that support it.
//!
//! A claim of blocks counts once the peer has sent their first range. A claim of a snapshot counts once the peer has sent
//! its offer, whose proof is verified here if few handoffs lead to it. The download starts from these samples, so they
//! cost no round trip.

use std::sync::Arc;

use tilbury_types::{Height, NetworkKey, Term};

use super::blocks::{MIN_BLOCK_COUNT, build_range_query};
use super::plan::{Plan, Planner};
use super::session::{Event, Session};
use crate::protocol::{Inventory, Request, SnapshotOffer};
use crate::query::{HandoffQuery, Query, Response};
use crate::requests::{HEDGE_DELAY_US, Target};

/// Maximum number of handoffs that a survey verifies for each peer. A later offer is verified only if it is chosen.
const MAX_SAMPLED_HANDOFF_COUNT: u64 = 8;

#[derive(Debug)]
pub(super) struct Candidate {
    pub(super) peer: NetworkKey,
    /// Whether the survey is incomplete without the responses that are outstanding.
    pub(super) is_awaited: bool,
    pub(super) inventory: Option<Inventory>,
    /// The verified response for the first range of blocks.
    pub(super) first_range: Option<Event>,
    pub(super) offer: Option<SnapshotOffer>,
    pub(super) is_offer_verified: bool,
    /// Whether samples for `inventory` are outstanding.
    is_sampling: bool,
    open_query_count: usize,
    last_event_us: u64,
}

impl Candidate {
    pub(super) fn start(session: &mut Session, peer: NetworkKey, is_awaited: bool) -> Self {
        let mut candidate = Self {
            peer,
            is_awaited,
            inventory: None,
            first_range: None,
            offer: None,
            is_offer_verified: false,
            is_sampling: false,
            open_query_count: 0,
            last_event_us: session.time.monotonic_us,
        };
        candidate.add_query(session, Query::Inventory);
        candidate
    }

    pub(super) fn add_query(&mut self, session: &mut Session, query: Query) {
        self.open_query_count += 1;
        session.requests.add_query(query, Target::Peer(self.peer));
    }

    /// Asks for the inventory again once it is old. Peers finalize and prune blocks while a survey waits.
    pub(super) fn refresh_inventory(&mut self, session: &mut Session) {
        let is_idle = self.open_query_count == 0 && !session.requests.is_excluded(&self.peer);
        if is_idle
            && session.connected_peers.contains(&self.peer)
            && session.wait_until(self.last_event_us + HEDGE_DELAY_US)
        {
            self.add_query(session, Query::Inventory);
        }
    }

    /// Handles the end of a query to this peer. A claim of blocks is sampled only if `samples_blocks` is set.
    pub(super) fn handle_event(
        &mut self,
        session: &mut Session,
        planner: &Planner,
        samples_blocks: bool,
        event: Event,
    ) {
        (self.open_query_count, self.last_event_us) = (self.open_query_count - 1, session.time.monotonic_us);
        match event {
            Event::Response(_, _, Response::Inventory(inventory)) => {
                if !samples_blocks || !planner.claims_next_block(&inventory) {
                    self.first_range = None;
                } else if self.first_range.is_none() {
                    self.add_query(session, build_range_query(session, &session.finalized, MIN_BLOCK_COUNT, None));
                }
                let plan = planner.find_claimed_plan(self.peer, &inventory);
                self.request_offer(session, plan.and_then(|plan| plan.snapshot_height));
                (self.inventory, self.is_sampling) = (Some(inventory), true);
            }
            Event::Response(_, _, Response::Range { .. }) => self.first_range = Some(event),
            Event::Response(Query::Offer(height), _, Response::Offer(offer)) => {
                if let Some((first_term, last_term)) = find_sampled_terms(session, height) {
                    let last_proof = Some(Arc::new(offer.proof.clone()));
                    let query = HandoffQuery { first_term, last_term, trusted: None, last_proof };
                    self.add_query(session, Query::Handoffs(Box::new(query)));
                }
                self.offer = Some(*offer);
            }
            Event::Response(_, _, Response::OfferVerdict { is_valid: true }) => self.is_offer_verified = true,
            Event::Response(_, _, Response::OfferVerdict { is_valid: false }) => {
                session.requests.fail_peer(self.peer, &"the proof of its snapshot is invalid");
            }
            _ => {}
        }
        if self.open_query_count == 0 {
            (self.is_awaited, self.is_sampling) = (false, false);
        }
    }

    fn request_offer(&mut self, session: &mut Session, height: Option<Height>) {
        if self.offer.as_ref().map(|offer| offer.proof.get_proven_header().height) == height {
            return;
        }
        (self.offer, self.is_offer_verified) = (None, false);
        let Some(height) = height else { return };
        self.add_query(session, Query::Offer(height));
        if let Some((first_term, last_term)) = find_sampled_terms(session, height) {
            session.requests.prefetch_response(Request::Handoffs { first_term, last_term }, Target::Peer(self.peer));
        }
    }

    /// Returns whether the peer has sent an inventory, and every query for a sample has ended.
    pub(super) fn has_answered(&self) -> bool {
        self.inventory.is_some() && !self.is_sampling
    }

    /// Returns the best plan that the samples support.
    pub(super) fn find_plan(&self, session: &Session, planner: &Planner) -> Option<Plan> {
        let is_usable = !self.is_sampling && !session.requests.has_failed(&self.peer);
        let claimed_height = self.inventory.as_ref().filter(|_| is_usable)?.finalized_height;
        planner.find_offered_plan(self.peer, claimed_height, self.first_range.is_some(), self.offer.as_ref())
    }

    /// Returns whether the peer has said that it lacks the next block, or has refused its range.
    pub(super) fn lacks_blocks(&self, planner: &Planner) -> bool {
        let has_refused = !self.is_sampling && self.first_range.is_none();
        self.inventory.as_ref().is_some_and(|inventory| has_refused || !planner.claims_next_block(inventory))
    }

    /// Returns whether a response is outstanding for longer than any round trip.
    pub(super) fn is_late(&self, now_us: u64) -> bool {
        self.open_query_count > 0 && now_us >= self.last_event_us + HEDGE_DELAY_US
    }
}

/// Returns the node's open term and the term of `height`, if a survey verifies the handoffs between them.
fn find_sampled_terms(session: &Session, height: Height) -> Option<(Term, Term)> {
    let parameters = &session.config.parameters;
    let (first_term, last_term) = (parameters.get_open_term(session.finalized.height), parameters.get_term(height));
    let has_set = session.min_snapshot_height.is_none() && session.assess_trust().allows_participation();
    (has_set && last_term.0.checked_sub(first_term.0)? <= MAX_SAMPLED_HANDOFF_COUNT).then_some((first_term, last_term))
}
