//! Asks every peer at once what it retains, until a good plan is known. A slow peer delays it by a bounded time, which
//! does not grow with the number of such peers.

use tilbury_types::NetworkKey;

use super::candidate::Candidate;
use super::plan::{Plan, Planner};
use super::session::{Event, Session};
use crate::protocol::Inventory;
use crate::query::{HandoffQuery, Query};
use crate::requests::{HEDGE_DELAY_US, SILENCE_TIMEOUT_US, Target};

/// Time for further peers to connect, before a node skips blocks that it wants to execute.
const PEER_CONNECTION_TIME_US: u64 = 2_000_000;
/// Time in which any peer can send its inventory and then its samples.
pub(super) const SAMPLING_TIME_US: u64 = 2 * HEDGE_DELAY_US;

#[derive(Debug)]
pub(super) struct Survey {
    pub(super) start_us: u64,
    /// The end of the wait for peers that have not connected. Those that have not answered get one more hedge delay.
    connection_deadline_us: u64,
    /// When a plan was first known.
    first_plan_us: Option<u64>,
    has_requested_handoffs: bool,
    /// In order of preference.
    pub(super) candidates: Vec<Candidate>,
}

impl Survey {
    /// The time for further peers to connect counts from `search_start_us`.
    pub(super) fn start(session: &mut Session, preferred_peers: &[NetworkKey], search_start_us: u64) -> Self {
        let peers = session.list_sources(preferred_peers);
        Self {
            start_us: session.time.monotonic_us,
            connection_deadline_us: (search_start_us + PEER_CONNECTION_TIME_US)
                .max(session.time.monotonic_us + HEDGE_DELAY_US),
            first_plan_us: None,
            has_requested_handoffs: false,
            candidates: peers.into_iter().map(|peer| Candidate::start(session, peer, true)).collect(),
        }
    }

    /// See [`Candidate::handle_event`].
    pub(super) fn handle_event(
        &mut self,
        session: &mut Session,
        planner: &Planner,
        samples_blocks: bool,
        event: Event,
    ) {
        let (Event::Response(_, peer, _) | Event::Loss(_, Target::Peer(peer))) = event else { return };
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.peer == peer) {
            candidate.handle_event(session, planner, samples_blocks, event);
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.candidates.iter().all(|candidate| !candidate.is_awaited)
    }

    fn iterate_inventories(&self) -> impl Iterator<Item = (NetworkKey, &Inventory)> {
        self.candidates.iter().filter_map(|candidate| Some((candidate.peer, candidate.inventory.as_ref()?)))
    }

    /// Returns whether most seated peers have pruned the next block, so that all its holders may be faulty. A node that
    /// knows no seated peer takes the word of any.
    pub(super) fn are_blocks_scarce(&self, session: &Session) -> bool {
        let seats = &session.requests.ranking.seat_round_trips_us;
        let has_pruned = |(peer, inventory): &(NetworkKey, &Inventory)| {
            (seats.is_empty() || seats.contains_key(peer)) && inventory.first_height > session.finalized.height.next()
        };
        2 * self.iterate_inventories().filter(has_pruned).count() > seats.len()
    }

    /// Returns whether the sample of `plan` is verified.
    fn is_verified(&self, plan: &Plan) -> bool {
        plan.snapshot_height.is_none() || self.candidates.iter().any(|it| it.is_offer_verified && it.peer == plan.peer)
    }

    /// Returns the best plan so far. If `are_blocks_stalled`, scarce blocks are the last resort.
    pub(super) fn find_best_plan(
        &self,
        session: &Session,
        planner: &Planner,
        are_blocks_stalled: bool,
    ) -> Option<Plan> {
        let limit = session.get_height_limit();
        let is_trusted = |it: &&Candidate| it.inventory.as_ref().is_some_and(|it| it.finalized_height <= limit);
        let mut plans: Vec<Plan> =
            self.candidates.iter().filter(is_trusted).filter_map(|it| it.find_plan(session, planner)).collect();
        let is_snapshot = |plan: &Plan| plan.snapshot_height.is_some();
        if are_blocks_stalled && plans.iter().any(is_snapshot) && self.are_blocks_scarce(session) {
            plans.retain(is_snapshot);
        }
        // Only its last chunk proves a snapshot. So peers without a seat have one attempt, and only to save receipts.
        let is_seated = |plan: &Plan| session.requests.ranking.is_seated(&plan.peer);
        if let Some(seated_count) = plans.iter().filter(|plan| is_seated(plan)).map(|plan| plan.skipped_count).min() {
            let is_worth_attempt =
                |plan: &Plan| !session.has_tried_unseated_snapshot && plan.skipped_count < seated_count;
            plans.retain(|it| !is_snapshot(it) || is_seated(it) || planner.is_resumed_by(it) || is_worth_attempt(it));
        }
        if plans.iter().any(|plan| is_snapshot(plan) && is_seated(plan) && self.is_verified(plan)) {
            plans.retain(|plan| self.is_verified(plan) || planner.is_resumed_by(plan));
        }
        plans.sort_by_key(|plan| !is_seated(plan));
        planner.select_best_plan(&plans)
    }

    /// Returns the best plan, if there is any, once the survey is over.
    pub(super) fn advance(&mut self, session: &mut Session, are_blocks_stalled: bool) -> Option<Option<Plan>> {
        let is_open = !session.wait_until(self.connection_deadline_us);
        for peer in session.list_sources(&[]) {
            if self.candidates.iter().all(|candidate| candidate.peer != peer) {
                self.candidates.push(Candidate::start(session, peer, is_open));
            }
        }
        self.candidates.iter_mut().for_each(|candidate| candidate.refresh_inventory(session));
        let planner = Planner::new(session);
        let is_decided = self.is_complete() || (!are_blocks_stalled && self.is_block_plan_optimal(session, &planner));
        if !is_decided && !session.wait_until(self.start_us + HEDGE_DELAY_US) {
            return None;
        }
        let Some(plan) = self.find_best_plan(session, &planner, are_blocks_stalled) else {
            // A peer has no plan while it sends the samples of a refreshed inventory.
            let is_sampling = self.candidates.iter().any(|it| it.inventory.is_some() && !it.has_answered())
                && !session.wait_until(self.connection_deadline_us + HEDGE_DELAY_US);
            if is_sampling || !self.is_complete() || self.request_handoffs(session) {
                return None;
            }
            self.report_missing_plan(session, &planner);
            return Some(None);
        };
        session.is_beyond_trust = false;
        self.is_settled(session, &planner, &plan).then_some(Some(plan))
    }

    /// Returns whether the best plan is a seated peer's blocks, and every outstanding sample is for a costlier snapshot.
    /// Such a sample cannot change the choice, and the peers may prune the blocks during a wait for it.
    fn is_block_plan_optimal(&self, session: &Session, planner: &Planner) -> bool {
        let claims_costlier_snapshot = |candidate: &Candidate| {
            let plan = candidate.inventory.as_ref().and_then(|it| planner.find_claimed_plan(candidate.peer, it));
            plan.is_some_and(|plan| plan.cost_us > 0 && !planner.is_resumed_by(&plan))
        };
        self.candidates.iter().filter(|candidate| candidate.is_awaited).all(claims_costlier_snapshot)
            && self
                .find_best_plan(session, planner, false)
                .is_some_and(|plan| plan.snapshot_height.is_none() && session.requests.ranking.is_seated(&plan.peer))
    }

    /// Returns whether the wait for a better plan than `plan` is over.
    fn is_settled(&mut self, session: &mut Session, planner: &Planner, plan: &Plan) -> bool {
        let first_plan_us = *self.first_plan_us.get_or_insert(session.time.monotonic_us);
        // After an outage the peers return one by one, and any other plan discards the partial snapshot.
        let has_answered = |peer| self.candidates.iter().any(|it| it.peer == peer && it.has_answered());
        if planner.partial_source.is_some_and(|(peer, _)| !has_answered(peer))
            && !session.wait_until(first_plan_us + SILENCE_TIMEOUT_US)
        {
            return false;
        }
        if plan.skipped_count == 0 {
            let mut awaited = self.candidates.iter().filter(|candidate| candidate.is_awaited);
            let ranking = &session.requests.ranking;
            let is_reliable = ranking.is_seated(&plan.peer) && self.is_verified(plan);
            return is_reliable
                || !awaited.any(|candidate| ranking.is_seated(&candidate.peer))
                || session.wait_until(self.start_us + SAMPLING_TIME_US);
        }
        let deadline_us = if self.is_complete() {
            self.connection_deadline_us.min(session.connected_since_us + PEER_CONNECTION_TIME_US)
        } else {
            self.connection_deadline_us + HEDGE_DELAY_US
        };
        session.wait_until(deadline_us)
    }

    fn report_missing_plan(&self, session: &mut Session, planner: &Planner) {
        let (limit, finalized_height) = (session.get_height_limit(), session.finalized.height);
        session.is_beyond_trust = self.iterate_inventories().any(|(_, inventory)| inventory.finalized_height > limit);
        let (first_height, last_height) = (planner.min_snapshot_height, planner.max_snapshot_height);
        let is_pruned = self.iterate_inventories().any(|(_, it)| it.first_height > finalized_height.next());
        if last_height < first_height && session.config.is_archive && is_pruned {
            tracing::warn!("the peers lack the next block, and a snapshot would delete this archive's blocks");
        }
        if planner.ledger_height.is_none() && last_height == finalized_height {
            tracing::warn!(
                "no peer has a snapshot at heights {first_height} to {last_height}, and a later one would delete this \
                 archive's blocks; restore snapshots/, or set allocations_file if the log starts at block 1"
            );
        }
    }

    /// Asks the peers that claim a later term to prove it, so that a node which cannot catch up still learns that it is
    /// behind. Consensus cannot verify the sets of those terms. Returns whether it has asked any.
    fn request_handoffs(&mut self, session: &mut Session) -> bool {
        let parameters = session.config.parameters;
        let first_term = parameters.get_open_term(session.finalized.height);
        // The first handoff can be within the finality lag.
        let max_term = first_term.next().next();
        if std::mem::replace(&mut self.has_requested_handoffs, true) || !session.assess_trust().allows_participation() {
            return false;
        }
        for candidate in &mut self.candidates {
            let Some(inventory) = &candidate.inventory else { continue };
            let last_term = parameters.get_term(inventory.finalized_height).min(max_term);
            let is_unproven = last_term > first_term && parameters.get_root_height(last_term) > session.proven_height;
            if is_unproven && !session.requests.has_failed(&candidate.peer) {
                let query = HandoffQuery { first_term, last_term, trusted: None, last_proof: None };
                candidate.add_query(session, Query::Handoffs(Box::new(query)));
                candidate.is_awaited = true;
            }
        }
        !self.is_complete()
    }
}
