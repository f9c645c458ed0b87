//! Promises and releases holds, which protect a fast decision that only one validator may know of.
//!
//! A hold on the block of slot `s` ends in three ways that depend on no timing: every seat that received the promise
//! reports a timeout without a decision, a conflicting certificate forms, or the block is justified or obsolete.
//! Until then proposers extend the held block, so a silent seat cannot stop the chain by withholding its report.
//!
//! A hold needs the previous slot's certificate, which releases the holds of earlier slots. So a hold conflicts only
//! with a second proposal of its slot, or with a lock whose certificate appeared late. The hold on the block with the later
//! slot or rank then ends after the delay bound, and both do if one seat signed both. Every hold ends after 24 s.

use std::collections::BTreeSet;

use tilbury_types::{Ack, BlockId, BlsPublicKey, SeatIndex, Slot, Statement, Term};

use super::Consensus;
use crate::block_tree::Entry;
use crate::timing::RetryTimer;
use crate::{AckPolicy, Message, SlotTimeout, rank_proposers};

/// This node's promise to ack only descendants of a block.
#[derive(Debug)]
pub(crate) struct Hold {
    pub(super) ack: Ack,
    /// The seats that may have taken a fast decision with this hold.
    possible_deciders: BTreeSet<SeatIndex>,
    relay_timer: RetryTimer,
}

impl Hold {
    /// Returns whether `timeout` is the first report that `seat` took no decision with this hold.
    pub(super) fn remove_decider(&mut self, seat: SeatIndex, timeout: &SlotTimeout) -> bool {
        self.ack.slot <= timeout.slot
            && timeout.decided_slot < Some(self.ack.slot)
            && self.possible_deciders.remove(&seat)
    }
}

impl Consensus {
    /// Returns whether `ack` may promise a hold: its block is the only known proposal of the slot, arrived early enough
    /// for the next proposer to extend it, and is the child of the block that the previous slot agreed on.
    pub(super) fn is_hold_allowed(&self, ack: &Ack) -> bool {
        let Some((entry, previous_slot)) = self.tree.get_entry(ack.block).zip(ack.slot.previous()) else {
            return false;
        };
        let parent = entry.get_parent();
        let is_parent_agreed = self.terms[&ack.term].ack_state.get_certified_block(previous_slot) == Some(parent)
            || (parent == self.get_justified()
                && self.tree.get_header(parent).is_some_and(|header| header.slot == previous_slot));
        self.config.ack_policy == AckPolicy::Adaptive
            && is_parent_agreed
            && entry.block.header.slot == ack.slot
            && self.clock.is_within(ack.slot, self.timeouts.hold_window_ms)
            && self.tree.iter().all(|other| other.id == ack.block || other.proposed_slot < Some(ack.slot))
    }

    /// Promises a hold on the block of `ack` to every connected seat.
    pub(super) fn start_hold(&mut self, ack: Ack) {
        let state = self.terms.get_mut(&ack.term).expect("the term of an own ack is tracked");
        let seats = self.peers.select_vote_keys(|_| true).filter_map(|vote_key| state.find_seat(&vote_key));
        state.hold = Some(Hold { ack, possible_deciders: seats.collect(), relay_timer: RetryTimer::default() });
    }

    /// Returns whether this node's hold in `term` allows an ack of `block`.
    pub(super) fn satisfies_hold(&self, term: Term, block: BlockId) -> bool {
        let hold = self.terms[&term].hold.as_ref();
        hold.and_then(|hold| self.tree.resolve_commitment(hold.ack.block, self.get_justified()))
            .is_none_or(|held_block| self.tree.extends(block, held_block))
    }

    /// Releases, reports and relays this node's holds.
    pub(super) fn update_holds(&mut self) {
        for term in self.list_seated_terms() {
            self.release_hold(term);
            self.send_slot_timeout(term);
            self.relay_held_block(term);
        }
    }

    /// Ends this node's hold in `term` if no fast decision depends on it any longer.
    fn release_hold(&mut self, term: Term) {
        let state = &self.terms[&term];
        let Some(&Hold { ack, ref possible_deciders, .. }) = state.hold.as_ref() else { return };
        let is_faulty = |seat: &SeatIndex| {
            let vote_key = state.get_vote_key(*seat);
            self.equivocating_keys.contains(&vote_key) || self.excluded_keys.contains(&vote_key)
        };
        let timeout_ms = match self.has_preferred_sibling(ack) {
            _ if possible_deciders.iter().all(is_faulty) => 0,
            true => self.timeouts.delay_bound_ms,
            false => self.timeouts.max_hold_ms,
        };
        if self.tree.resolve_commitment(ack.block, self.get_justified()).is_none()
            || state.ack_state.find_conflicting_certificate(&self.tree, ack.block).is_some()
            || self.clock.poll_deadline(self.clock.get_slot_start(ack.slot.next()) + timeout_ms)
        {
            self.get_term_mut(term).hold = None;
        }
    }

    /// Returns the slot of `entry` and its proposer's rank in it. Among held blocks, the lowest value wins.
    fn get_hold_order(&self, entry: &Entry) -> (Slot, usize) {
        let header = &entry.block.header;
        let seat_count = self.find_set(&header.validator_set_hash).map_or(0, |set| set.get_seats().len());
        (header.slot, rank_proposers(header.slot, seat_count).take_while(|seat| *seat != header.proposer).count())
    }

    /// Returns whether proposers prefer a sibling of the block of `ack`, which honest seats may hold or have locked.
    fn has_preferred_sibling(&self, Ack { term, block, .. }: Ack) -> bool {
        let Some(held) = self.tree.get_entry(block) else { return false };
        let ack_state = &self.terms[&term].ack_state;
        let locked_block = ack_state.find_latest_certificate(self.get_ack_context()).map(|(_, block)| block);
        (self.tree.iter().filter(|entry| entry.id != block && entry.get_parent() == held.get_parent()))
            .filter(|sibling| {
                ack_state.find_conflicting_certificate(&self.tree, sibling.id).is_none()
                    || locked_block.is_some_and(|locked_block| self.tree.extends(locked_block, sibling.id))
            })
            .any(|sibling| self.get_hold_order(sibling) <= self.get_hold_order(held))
    }

    /// Returns the held block above `base` that a proposal must extend to get the ack of every honest seat.
    pub(super) fn select_held_block(&self, base: BlockId) -> Option<BlockId> {
        let own_holds = self.iterate_live_terms().filter_map(|(_, state)| Some(state.hold.as_ref()?.ack.block));
        let blocks: BTreeSet<BlockId> =
            self.iterate_reported_holds().map(|(block, _)| block).chain(own_holds).collect();
        (blocks.into_iter().filter_map(|block| self.tree.get_entry(block)))
            .filter(|entry| entry.id != base && entry.block.header.slot < self.clock.get_slot())
            .filter(|entry| self.tree.extends(entry.id, base) && self.is_admissible(entry.id))
            .min_by_key(|entry| self.get_hold_order(entry))
            .map(|entry| entry.id)
    }

    /// Sends the held block to the next proposer while that has not acked it, because its own block would be a rival.
    fn relay_held_block(&mut self, term: Term) {
        let state = self.terms.get_mut(&term).expect("a seated term is tracked");
        let Some(&mut Hold { ack, ref mut relay_timer, .. }) = state.hold.as_mut() else { return };
        if state.ack_state.is_certified_since(ack.slot)
            || !self.clock.poll_deadline(self.clock.get_slot_start(ack.slot) + self.timeouts.delay_bound_ms)
            || !relay_timer.poll_attempt(&mut self.clock, self.timeouts.fetch_retry_ms)
        {
            return;
        }
        let state = &self.terms[&term];
        let has_acked = |vote_key: &BlsPublicKey| {
            state.find_seat(vote_key).is_some_and(|seat| state.acks.get_statements(seat).contains(&Statement::Ack(ack)))
        };
        let slot = self.clock.get_slot_after(self.timeouts.hold_window_ms);
        let proposer = (self.iterate_proposer_keys(ack.block, slot))
            .find(|vote_key| !self.is_silent(vote_key, self.timeouts.reachability_ms))
            .filter(|vote_key| !has_acked(vote_key));
        let peer = proposer.and_then(|vote_key| self.peers.iter().find(|(_, peer)| peer.vote_key == Some(vote_key)));
        if let Some(((peer, _), entry)) = peer.zip(self.tree.get_entry(ack.block)) {
            self.send_message(peer, Message::Block(entry.block.clone()));
        }
    }
}
