//! The caught-up rule, and the decision to sync.
//!
//! Any peer's claim can start a sync, which runs in the background and verifies what it downloads. Only a verified
//! proof, or claims that include an honest one, show that this node is behind. A quorum of the node's own set may have
//! lost its disks too, so any claim delays a node that is catching up, for as long as the sync proves more of it.

use std::collections::VecDeque;

use tilbury_types::{BlsPublicKey, Height, MAX_FINALITY_LAG, NetworkKey, SeatIndex};

use super::table::{Peer, Peers};
use crate::blocks::BlockTree;
use crate::interface::{Effect, SyncEvidence};
use crate::quorum::Claim;
use crate::quorums::PendingQuorums;
use crate::terms::{TermSet, Terms};
use crate::timing::Timeouts;

/// Number of peers in one [`Effect::Sync`].
const SYNC_PEER_COUNT: usize = 8;
/// Age of the finalized block, in slots, up to which no claim delays a node. A running chain stays within it.
const MAX_CURRENT_AGE_SLOT_COUNT: u64 = 8;
/// Number of failed peers that are remembered.
const MAX_FAILED_PEER_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SyncView<'a> {
    now_us: u64,
    peers: &'a Peers,
    /// The set of the open term.
    pub(crate) set: &'a TermSet,
    finalized_height: Height,
    /// The highest height that a verified attestation finalizes.
    proven_height: Height,
    tree: &'a BlockTree,
}

impl<'a> SyncView<'a> {
    pub(crate) fn new(
        now_us: u64,
        peers: &'a Peers,
        terms: &'a Terms,
        tree: &'a BlockTree,
        pending: &PendingQuorums,
    ) -> Self {
        let proven_heights = pending.iterate_claims().filter_map(|claim| match claim {
            Claim::Attestation(vote) => vote.get_finalized_height(&tree.parameters),
            _ => None,
        });
        let (set, finalized_height) = (terms.get_set(tree.get_open_term()), tree.get_finalized().height);
        Self {
            now_us,
            peers,
            set,
            finalized_height,
            proven_height: proven_heights.fold(finalized_height, Height::max),
            tree,
        }
    }

    /// Returns whether a node is not caught up with a chain that has finalized `height`.
    fn is_far_ahead(&self, height: Height) -> bool {
        height.0 > self.finalized_height.0 + MAX_FINALITY_LAG
    }

    /// The same, for a proof from the sync. During an upgrade, a Byzantine seat alone can hold a proof that is far ahead
    /// within the open term, and withhold its blocks.
    fn is_proof_far_ahead(&self, height: Height) -> bool {
        self.is_far_ahead(height)
            && (self.tree.get_finalized_lag_state().is_lag_rule_active
                || self.tree.parameters.get_term(height) > self.tree.get_open_term())
    }

    fn is_finalized_block_current(&self, slot_clock_ms: u64) -> bool {
        let header = self.tree.find_header(self.tree.get_finalized()).expect("the finalized header is held");
        self.tree.parameters.get_slot(slot_clock_ms).0.abs_diff(header.slot.0) <= MAX_CURRENT_AGE_SLOT_COUNT
    }

    fn find_claim(&self, peer: &Peer) -> Option<Height> {
        self.peers.find_claimed_height(self.now_us, peer)
    }

    fn select_seats(&self, predicate: impl Fn(Height) -> bool) -> impl Iterator<Item = SeatIndex> {
        let peers = self.peers.iter().filter(move |(_, peer)| self.find_claim(peer).is_some_and(&predicate));
        peers.filter_map(|(_, peer)| self.set.find_seat(peer.vote_key))
    }
}

#[derive(Debug)]
pub(crate) struct SyncTracker {
    timeouts: Timeouts,
    pub(crate) is_caught_up: bool,
    pub(crate) is_running: bool,
    /// The finalized height at the start of the latest sync.
    start_height: Option<Height>,
    /// Whether the sync before it had started at that height too, and so has failed.
    is_repeated: bool,
    pub(crate) evidence: SyncEvidence,
    /// The time until which an unverified claim delays this start or catch-up. Only verified progress extends it.
    claim_deadline_us: Option<u64>,
    last_update_us: Option<u64>,
    /// The finalized height at the previous update.
    previous_height: Option<Height>,
    /// Until this time, the peers' latest statuses can be those that were queued during a pause of the process.
    stale_claims_end_us: u64,
    /// The finalized height above which peers have claims, and since when.
    behind_since: Option<(Height, u64)>,
    earliest_start_us: u64,
    /// Selects the first peer among equals. It changes with every sync.
    seed: u8,
    /// The peers that did not serve what they claimed, the latest last.
    failed_peers: VecDeque<NetworkKey>,
}

impl SyncTracker {
    pub(crate) fn new(timeouts: Timeouts, seed: u8) -> Self {
        let (behind_since, earliest_start_us, failed_peers) = Default::default();
        Self {
            timeouts,
            is_caught_up: false,
            is_running: false,
            start_height: None,
            is_repeated: false,
            evidence: SyncEvidence::default(),
            claim_deadline_us: None,
            last_update_us: None,
            previous_height: None,
            stale_claims_end_us: 0,
            behind_since,
            earliest_start_us,
            seed,
            failed_peers,
        }
    }

    /// Returns whether a sync is downloading blocks that are known to be final, so that fetching them is wasteful.
    /// After a failed sync, the next one replaces the fetches only once the finalized height has risen.
    pub(crate) fn is_replacing_fetches(&self, view: &SyncView<'_>) -> bool {
        let is_failing = self.is_repeated && self.start_height == Some(view.finalized_height);
        self.is_running && !is_failing && view.is_far_ahead(view.proven_height)
    }

    pub(crate) fn record_evidence(&mut self, now_us: u64, evidence: SyncEvidence) {
        if std::mem::replace(&mut self.evidence, evidence).proven_height < evidence.proven_height {
            self.record_progress(now_us);
        }
    }

    /// Records that the sync has verified or imported a higher block.
    pub(crate) fn record_progress(&mut self, now_us: u64) {
        self.claim_deadline_us = Some(now_us + self.timeouts.get_staleness_us());
    }

    /// Returns whether the sync still has time to prove a claim. The first call starts that time.
    fn wait_for_proof(&mut self, now_us: u64) -> bool {
        now_us < *self.claim_deadline_us.get_or_insert(now_us + self.timeouts.get_staleness_us())
    }

    /// Returns the highest height that the node has verified as final.
    pub(crate) fn get_proven_height(&self, view: &SyncView<'_>) -> Height {
        view.proven_height.max(self.evidence.proven_height)
    }

    /// Updates [`Self::is_caught_up`], at least once per status interval. `is_starting` tells whether the signer waits.
    /// `relayed_claims` are the final heights in recent grants.
    pub(crate) fn update_caught_up(
        &mut self,
        view: &SyncView<'_>,
        relayed_claims: impl Iterator<Item = (BlsPublicKey, Height)>,
        slot_clock_ms: u64,
        is_starting: bool,
        has_vote_key: bool,
    ) {
        let has_advanced =
            self.previous_height.replace(view.finalized_height).is_some_and(|it| it < view.finalized_height);
        let pause_us = view.now_us - self.last_update_us.replace(view.now_us).unwrap_or(view.now_us);
        if pause_us > self.timeouts.get_staleness_us() {
            self.stale_claims_end_us = view.now_us + self.timeouts.get_silence_us();
        }
        let is_far_claim = |(_, peer)| view.find_claim(peer).is_some_and(|height| view.is_far_ahead(height));
        // The time for a proof runs from the first claim, also while the finalized block is current.
        let has_open_claim = (is_starting || !self.is_caught_up)
            && view.peers.iter().any(is_far_claim)
            && self.wait_for_proof(view.now_us)
            && !view.is_finalized_block_current(slot_clock_ms);
        let is_confirmed_by_set = if self.is_caught_up {
            let stake_ahead = view.set.sum_stake(view.select_seats(|height| view.is_far_ahead(height)));
            !view.is_far_ahead(view.proven_height) && !view.set.is_third(stake_ahead)
        } else {
            let is_reached = |height| height <= view.finalized_height;
            let relayed_claims = relayed_claims.filter(|(_, height)| is_reached(*height));
            let relayed_seats = relayed_claims.filter_map(|(vote_key, _)| view.set.find_seat(Some(vote_key)));
            let seats = view.select_seats(is_reached).chain(relayed_seats).chain(view.set.own_seat);
            // Few closed meshes may list a gateway. It signs nothing, so a quorum's recent attestation replaces its claims.
            let is_following = !has_vote_key
                && has_advanced
                && view.is_finalized_block_current(slot_clock_ms)
                && view.select_seats(is_reached).next().is_some()
                && view.select_seats(|height| !is_reached(height)).next().is_none();
            view.proven_height <= view.finalized_height
                && (is_following || view.set.set.is_quorum(view.set.sum_stake(seats)))
        };
        let is_caught_up = is_confirmed_by_set
            && !has_open_claim
            && !self.evidence.is_untrusted
            && !view.is_proof_far_ahead(self.evidence.proven_height)
            && view.now_us >= self.stale_claims_end_us;
        if is_caught_up && !is_starting {
            self.claim_deadline_us = None;
        }
        if is_caught_up != std::mem::replace(&mut self.is_caught_up, is_caught_up) {
            tracing::info!(is_caught_up, finalized_height = %view.finalized_height, "sync state changed");
        }
    }

    /// Returns the sync to start. It is polled at least once per status interval.
    pub(crate) fn poll(&mut self, view: &SyncView<'_>) -> Option<Effect> {
        let highest_claim = view.peers.iter().filter_map(|(_, peer)| view.find_claim(peer)).max();
        let Some(highest_claim) = highest_claim.filter(|height| *height > view.finalized_height) else {
            self.behind_since = None;
            return None;
        };
        self.behind_since.take_if(|(height, _)| *height != view.finalized_height);
        let (_, behind_since_us) = *self.behind_since.get_or_insert((view.finalized_height, view.now_us));
        let is_far_behind = view.is_far_ahead(if self.is_caught_up { view.proven_height } else { highest_claim });
        let is_due = is_far_behind || view.now_us >= behind_since_us + self.timeouts.get_stall_us();
        (is_due && !self.is_running && view.now_us >= self.earliest_start_us).then(|| self.start_sync(view))
    }

    /// At least one peer must claim a higher block.
    fn start_sync(&mut self, view: &SyncView<'_>) -> Effect {
        let find_claim =
            |key| view.find_claim(view.peers.find_peer(key)?).filter(|height| *height > view.finalized_height);
        let find_failure_index = |key| self.failed_peers.iter().position(|failed_key| *failed_key == key);
        let mut peers = view.peers.sort_peers(self.seed, |key, peer| {
            let is_near = find_claim(key).is_none_or(|height| !view.is_far_ahead(height));
            (find_failure_index(key), is_near, view.set.find_seat(peer.vote_key).is_none())
        });
        peers.retain(|key| find_claim(*key).is_some());
        peers.truncate(SYNC_PEER_COUNT);
        let target_height = find_claim(peers[0]).expect("the peers are those with a higher claim");
        let is_retry = find_failure_index(peers[0]).is_some();
        let interval_us = if is_retry { self.timeouts.get_stall_us() } else { self.timeouts.status_interval_us };
        (self.is_running, self.earliest_start_us) = (true, view.now_us + interval_us);
        self.is_repeated = self.start_height.replace(view.finalized_height) == Some(view.finalized_height);
        self.seed = self.seed.wrapping_add(1);
        Effect::Sync { peers, target_height }
    }

    pub(crate) fn finish_sync(&mut self, failed_peers: &[NetworkKey]) {
        self.is_running = false;
        self.failed_peers.retain(|key| !failed_peers.contains(key));
        self.failed_peers.extend(failed_peers);
        self.failed_peers.drain(..self.failed_peers.len().saturating_sub(MAX_FAILED_PEER_COUNT));
    }
}
