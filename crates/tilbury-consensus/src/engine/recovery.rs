//! Decides whether the votes at the next height have split, so that only a recovery block can be justified.
//!
//! A recovery raises the lag above 3, so seats with less than a third of the stake must not be able to cause one. The
//! timeout therefore starts at this node's own decision: if enough honest validators for a certificate have decided a
//! block, their votes make every other honest validator vote for it too.

use tilbury_types::{BlockId, Vote};

use super::Consensus;
use crate::{AckPolicy, VoteWatermark};

/// The timeout doubles with every recovery block that is not justified, at most this many times.
const MAX_BACKOFF_EXPONENT: usize = 4;
/// It doubles at least this many times, to 6 s, while a seat has become unreachable within the last 6 s.
const CUT_BACKOFF_EXPONENT: usize = 2;

impl Consensus {
    /// Returns the vote for the highest block on the branch of `tip` whose source is justified. The target is the
    /// justified block or above it.
    pub(super) fn find_next_vote(&self, tip: BlockId) -> Option<Vote> {
        let justified = self.get_justified();
        let entries = self.tree.iterate_branch(tip).take_while(|entry| entry.id.height >= justified.height);
        entries
            .filter_map(|entry| self.build_vote(entry.id))
            .next()
            .filter(|vote| self.tree.extends(vote.target, justified))
    }

    /// Returns whether a child of `parent` must be a recovery block.
    pub(super) fn is_recovery_needed(&self, parent: BlockId) -> bool {
        let justified = self.get_justified();
        if parent == justified {
            return false;
        }
        let Some(vote) = self.find_next_vote(parent).filter(|vote| vote.target != justified) else { return true };
        let state = &self.terms[&vote.term];
        let sum_stake = |predicate: &dyn Fn(VoteWatermark) -> bool| {
            let peer_keys = self.peers.select_vote_keys(|peer| {
                let watermark = peer.status.as_ref().and_then(|status| status.vote_watermark);
                self.is_heard(peer) && peer.is_active() && watermark.is_some_and(predicate)
            });
            state.sum_stake(peer_keys.chain(self.own_key.filter(|_| self.signer.vote_watermark.is_some_and(predicate))))
        };
        let voted_watermark = VoteWatermark::from_vote(&vote);
        // A seat that has seen the target justified is ahead of this node, and is not part of a split.
        let is_blocked = |watermark: VoteWatermark| {
            watermark.term == vote.term && watermark.source_height < vote.target.height && !watermark.allows(&vote)
        };
        let blocked_stake = sum_stake(&is_blocked);
        if blocked_stake.0 == 0 || state.is_blocking_stake(blocked_stake) {
            return blocked_stake.0 > 0;
        }
        let unjustified_entries = self.tree.iterate_branch(parent).take_while(|entry| entry.id != justified);
        let attempt_count = unjustified_entries.filter(|entry| entry.is_recovery()).count();
        // The blocked seats may be Byzantine, and a recovery would then split the votes of a seat that is only cut off.
        let is_return_possible = self.clock.get_elapsed_ms(self.gossip.stake_lost_at) < self.timeouts.retention_ms;
        let min_exponent = if is_return_possible { CUT_BACKOFF_EXPONENT } else { 0 };
        let timeout_ms = self.timeouts.stall_ms << attempt_count.clamp(min_exponent, MAX_BACKOFF_EXPONENT);
        let has_timed_out = (self.voter.decided_vote).is_some_and(|(decided, decided_at)| {
            decided == vote && self.clock.get_elapsed_ms(decided_at) >= timeout_ms
        });
        // A node that is blocked itself needs no timeout to know that the split is real. Without acks it would vote for
        // its own recovery block alone, and be blocked again.
        let is_self_blocked =
            self.config.ack_policy != AckPolicy::NoRound && self.signer.vote_watermark.is_some_and(is_blocked);
        (has_timed_out || is_self_blocked)
            && state.set.is_quorum(sum_stake(&|watermark| watermark == voted_watermark || is_blocked(watermark)))
    }
}
