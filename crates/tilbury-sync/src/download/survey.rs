//! Asks every peer what it retains, until a good plan is known.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{Height, NetworkKey};

use super::plan::{Needs, Plan, rank_plans};
use super::session::{Event, Session};
use crate::protocol::Inventory;
use crate::query::{HandoffQuery, Query, Response};
use crate::requests::{HEDGE_DELAY_US, SILENCE_TIMEOUT_US, Target};

/// Time for further peers to connect and answer, before a node skips blocks that it wants to execute.
const PEER_CONNECTION_TIME_US: u64 = 2_000_000;
/// Number of blocks by which a snapshot must lead. Consensus obtains nearer blocks itself, and loses no receipt.
const MIN_SNAPSHOT_LEAD: u64 = 4;

#[derive(Debug)]
pub(super) struct Survey {
    start_us: u64,
    /// Whether this survey repeats one that has waited for further peers.
    is_repeated: bool,
    /// When a plan was first known.
    first_plan_us: Option<u64>,
    has_requested_handoffs: bool,
    /// The peers that were asked, in order of preference.
    peers: Vec<NetworkKey>,
    awaited_peers: BTreeSet<NetworkKey>,
    inventories: BTreeMap<NetworkKey, Inventory>,
}

/// Returns the lowest height of a snapshot that would help the node.
pub(super) fn get_min_snapshot_height(session: &Session) -> Height {
    session.min_snapshot_height.unwrap_or(Height(session.finalized.height.0 + MIN_SNAPSHOT_LEAD))
}

impl Survey {
    pub(super) fn start(session: &mut Session, preferred_peers: &[NetworkKey]) -> Self {
        session.change_stage(Vec::new());
        let mut survey = Self {
            start_us: session.time.monotonic_us,
            is_repeated: false,
            first_plan_us: None,
            has_requested_handoffs: false,
            peers: Vec::new(),
            awaited_peers: BTreeSet::new(),
            inventories: BTreeMap::new(),
        };
        survey.ask_peers(session, preferred_peers);
        survey
    }

    fn ask_peers(&mut self, session: &mut Session, peers: &[NetworkKey]) {
        for peer in peers {
            if !self.peers.contains(peer) && !session.requests.has_failed(peer) {
                self.peers.push(*peer);
                self.awaited_peers.insert(*peer);
                session.requests.add_query(Query::Inventory, Target::Peer(*peer));
            }
        }
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        if let Event::Response(_, peer, _) | Event::Loss(Target::Peer(peer)) = &event {
            self.awaited_peers.remove(peer);
        }
        if let Event::Response(_, peer, Response::Inventory(inventory)) = event {
            self.inventories.insert(peer, inventory);
        }
    }

    /// Returns the peers that have said that they do not hold the block at `height`.
    pub(super) fn list_lacking_peers(&self, height: Height) -> Vec<NetworkKey> {
        let lacks_block =
            |inventory: &Inventory| !(inventory.first_height..=inventory.finalized_height).contains(&height);
        self.inventories.iter().filter(|(_, inventory)| lacks_block(inventory)).map(|(peer, _)| *peer).collect()
    }

    /// Returns the plans, the best first, once the survey is over.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Vec<Plan>> {
        let is_open = !session.wait_until(self.start_us + PEER_CONNECTION_TIME_US);
        if is_open {
            self.ask_peers(session, &session.connected_peers.clone());
        }
        let is_complete = self.awaited_peers.is_empty();
        if !is_complete && !session.wait_until(self.start_us + HEDGE_DELAY_US) {
            return None;
        }
        let (needs, limit) = (describe_needs(session), session.get_height_limit());
        let answers = self.peers.iter().filter_map(|peer| Some((*peer, self.inventories.get(peer)?.clone())));
        let (trusted, untrusted): (Vec<_>, Vec<_>) = answers.partition(|(_, it)| it.finalized_height <= limit);
        let plans = rank_plans(&needs, &trusted);
        // After an outage the peers return one by one, and any other plan discards the partial snapshot.
        if let Some((peer, _)) = needs.partial_source.filter(|(peer, _)| !self.inventories.contains_key(peer))
            && !plans.is_empty()
            && !session.wait_until(*self.first_plan_us.get_or_insert(session.time.monotonic_us) + SILENCE_TIMEOUT_US)
        {
            self.ask_peers(session, session.connected_peers.contains(&peer).then_some(peer).as_slice());
            return None;
        }
        let is_settled = !is_open
            || self.is_repeated
            || (is_complete && session.wait_until(session.connected_since_us + PEER_CONNECTION_TIME_US));
        if !plans.first().map_or(is_complete, |plan| plan.skipped_count == 0 || is_settled) {
            return None;
        }
        // The plan that skips the fewest blocks has the oldest snapshot, which its peer may have pruned during the wait.
        let has_waited = session.time.monotonic_us >= self.start_us + HEDGE_DELAY_US;
        if has_waited && !self.is_repeated && plans.first().is_some_and(|plan| plan.skipped_count > 0) {
            *self = Self { is_repeated: true, ..Self::start(session, &self.peers) };
            return self.advance(session);
        }
        if plans.is_empty() && self.request_handoffs(session) {
            return None;
        }
        session.is_beyond_trust = plans.is_empty() && !untrusted.is_empty();
        if plans.is_empty() && needs.max_snapshot_height < needs.min_snapshot_height && session.config.is_archive {
            let lacks_block = |inventory: &Inventory| inventory.first_height > session.finalized.height.next();
            if self.inventories.values().any(lacks_block) {
                tracing::warn!("the peers lack the next block, and a snapshot would delete this archive's blocks");
            }
        }
        if plans.is_empty() && needs.ledger_height.is_none() && needs.max_snapshot_height == session.finalized.height {
            let (first_height, last_height) = (needs.min_snapshot_height, needs.max_snapshot_height);
            tracing::warn!(
                "no peer has a snapshot at heights {first_height} to {last_height}, and a later one would delete this \
                 archive's blocks; restore snapshots/, or set allocations_file if the log starts at block 1"
            );
        }
        Some(plans)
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
        for (peer, inventory) in &self.inventories {
            let last_term = parameters.get_term(inventory.finalized_height).min(max_term);
            if last_term > first_term && parameters.get_root_height(last_term) > session.proven_height {
                let query = HandoffQuery { first_term, last_term, trusted: None, last_proof: None };
                session.requests.add_query(Query::Handoffs(Box::new(query)), Target::Peer(*peer));
                self.awaited_peers.insert(*peer);
            }
        }
        !self.awaited_peers.is_empty()
    }
}

/// Returns the best way to catch up with `peer`.
pub(super) fn find_plan(session: &Session, peer: NetworkKey, inventory: &Inventory) -> Option<Plan> {
    rank_plans(&describe_needs(session), &[(peer, inventory.clone())]).pop()
}

fn describe_needs(session: &Session) -> Needs {
    let config = &session.config;
    let ledger_height = session.min_snapshot_height.is_none().then_some(session.finalized.height);
    let keeps_blocks = config.is_archive && session.finalized.height > Height(0);
    let replay_window_ms = if config.is_archive { u64::MAX } else { config.replay_window_ms };
    Needs {
        ledger_height,
        min_snapshot_height: get_min_snapshot_height(session),
        max_snapshot_height: if keeps_blocks { session.finalized.height } else { session.get_height_limit() },
        max_chain_height: Height(session.finalized.height.0 + session.count_elapsed_slots().max(1)),
        replay_block_count: replay_window_ms / config.parameters.slot_duration_ms,
        partial_source: session.partial_snapshot.map(|partial| (partial.peer, partial.block.height)),
    }
}
