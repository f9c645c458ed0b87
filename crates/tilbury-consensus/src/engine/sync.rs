//! The caught-up rule, and the decision to sync.
//!
//! A peer's claim can start a sync, which runs in the background. Only a verified attestation, or claims that include
//! an honest one, can stop this node from signing.

use tilbury_types::{Height, NetworkKey};

use super::Consensus;
use crate::block_tree::Entry;
use crate::peers::Peer;
use crate::timing::InstantMs;
use crate::{Effect, FinalizedTip};

/// A node that is more final blocks behind than this is not caught up, and syncs at once.
const MAX_CAUGHT_UP_DISTANCE: u64 = 3;
/// Number of peers in one [`Effect::Sync`].
const SYNC_PEER_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct SyncState {
    pub(super) is_caught_up: bool,
    pub(super) is_running: bool,
    /// Since when a peer has claimed a higher finalized block while this node's did not move.
    pub(super) behind_since: Option<InstantMs>,
    next_start: InstantMs,
    start_count: usize,
}

impl Consensus {
    /// Returns the highest finalized height of the chain at which this node still counts as caught up.
    pub(super) fn get_caught_up_limit(&self) -> Height {
        Height(self.tree.get_finalized().height.0 + MAX_CAUGHT_UP_DISTANCE)
    }

    pub(super) fn update_sync(&mut self) {
        let finalized_height = self.tree.get_finalized().height;
        let caught_up_limit = self.get_caught_up_limit();
        let direct_links =
            self.attestations.iter().map(|attestation| attestation.vote).filter(|vote| vote.is_direct_link());
        let proven_height =
            direct_links.filter(|vote| vote.term >= self.get_open_term()).map(|vote| vote.source.height).max();
        let state = self.get_open_term_state();
        let is_caught_up = if self.sync.is_caught_up {
            let keys_ahead = self.peers.select_vote_keys(|peer| peer.get_claimed_height() > Some(caught_up_limit));
            proven_height <= Some(caught_up_limit) && !state.is_blocking_stake(state.sum_stake(keys_ahead))
        } else {
            let is_matched = |peer: &Peer| {
                self.is_heard(peer) && peer.get_claimed_height().is_some_and(|height| height <= finalized_height)
            };
            let matched_stake = state.sum_stake(self.peers.select_vote_keys(is_matched).chain(self.own_key));
            proven_height <= Some(finalized_height) && state.set.is_quorum(matched_stake)
        };
        if is_caught_up != self.sync.is_caught_up {
            tracing::info!(is_caught_up, %finalized_height, "sync state changed");
            self.sync.is_caught_up = is_caught_up;
        }
        if !self.sync.is_running {
            self.start_sync(finalized_height, caught_up_limit);
        }
    }

    fn start_sync(&mut self, finalized_height: Height, caught_up_limit: Height) {
        let has_failed = |peer: &Peer| {
            peer.sync_failed_at
                .is_some_and(|failed_at| self.clock.get_elapsed_ms(failed_at) < self.timeouts.retention_ms)
        };
        let mut claims: Vec<(&Peer, NetworkKey, Height)> = (self.peers.iter())
            .filter_map(|(key, peer)| Some((peer, key, peer.get_claimed_height()?)))
            .filter(|(peer, _, height)| *height > finalized_height && self.is_heard(peer))
            .collect();
        // Fetching takes one round trip per block, so a sync is faster if final blocks are missing.
        let missing_block = self.tree.find_missing_block(self.get_justified());
        let is_far_behind = missing_block.is_some_and(|block| block.height > caught_up_limit)
            || (!self.sync.is_caught_up && claims.iter().any(|(_, _, height)| *height > caught_up_limit));
        let now = self.clock.get_now();
        self.sync.behind_since = (!claims.is_empty()).then(|| self.sync.behind_since.unwrap_or(now));
        let Some(behind_since) = self.sync.behind_since else { return };
        let start = if is_far_behind { now } else { behind_since + self.timeouts.stall_ms }.max(self.sync.next_start);
        if start > now {
            self.clock.poll_deadline(start);
            return;
        }
        let offset = (usize::from(self.config.random_seed[0]) + self.sync.start_count) % claims.len();
        claims.rotate_left(offset);
        claims.sort_by_cached_key(|(peer, _, height)| {
            (has_failed(peer), *height <= caught_up_limit, !self.is_seated(peer.vote_key))
        });
        let (target_height, is_retry) = (claims[0].2, has_failed(claims[0].0));
        let peers = claims.iter().take(SYNC_PEER_COUNT).map(|(_, key, _)| *key).collect();
        self.sync.is_running = true;
        self.sync.start_count += 1;
        self.sync.next_start = now + if is_retry { self.timeouts.stall_ms } else { self.timeouts.fetch_retry_ms };
        self.effects.push(Effect::Sync { peers, target_height });
    }

    pub(super) fn finish_sync(&mut self, failed_peers: &[NetworkKey]) {
        self.sync.is_running = false;
        for key in failed_peers {
            if let Some(peer) = self.peers.get_peer_mut(key) {
                peer.sync_failed_at = Some(self.clock.get_now());
            }
        }
    }

    pub(super) fn apply_synced_tip(&mut self, tip: FinalizedTip) {
        let finalized_height = self.tree.get_finalized().height;
        if tip.header.height <= finalized_height {
            return;
        }
        self.sync.is_caught_up &= tip.header.height <= self.get_caught_up_limit();
        for entry in self.tree.iter_mut() {
            let reset = Entry::new(entry.id, entry.block.clone(), entry.origin, entry.received_at);
            *entry = Entry { proposed_slot: entry.proposed_slot, has_own_vote: entry.has_own_vote, ..reset };
        }
        self.fencing.forget_nonce();
        self.adopt_tip(tip);
    }
}
