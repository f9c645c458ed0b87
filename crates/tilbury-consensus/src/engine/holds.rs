//! Promises and releases holds, which protect a fast decision that only one validator may know of.
//!
//! A hold on the block of slot `s` ends in three ways that depend on no timing: every seat that received the promise
//! reports a [`SlotTimeout`] without a decision, a conflicting certificate forms, or the block is justified or obsolete.
//! Until then proposers extend the held block, so a silent seat cannot stop the chain by withholding its report.
//!
//! Holds conflict with each other only if a slot had two proposals. The hold on the block with the later slot or rank
//! then ends after the delay bound, and both do if one seat signed both.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{Ack, BlockId, BlsPublicKey, NetworkKey, SeatIndex, Slot, Statement, Term};

use super::{Consensus, Sender};
use crate::block_tree::Entry;
use crate::timing::RetryTimer;
use crate::{AckPolicy, Message, SlotTimeout, rank_proposers};

#[derive(Debug, Default)]
pub(crate) struct HoldState {
    /// The seats that may have decided with this node's current hold.
    possible_deciders: BTreeSet<SeatIndex>,
    /// The latest timeout of each seat, and the peer that sent it.
    timeouts: BTreeMap<SeatIndex, (SlotTimeout, NetworkKey)>,
    /// The last slot in which this node, or its previous run, may have taken a fast decision.
    pub(super) decided_slot: Option<Slot>,
    /// This node's last ack, for repetition.
    pub(super) last_ack: Option<Message>,
    /// The slot of the last timeout that this node sent.
    reported_slot: Option<Slot>,
    report_timer: RetryTimer,
    relay_timer: RetryTimer,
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
        state.hold_state.possible_deciders = seats.collect();
        state.ack_state.hold = Some(ack);
    }

    pub(super) fn receive_slot_timeout(&mut self, sender: Sender, timeout: SlotTimeout) {
        let Some(seat) = self.find_live_seat(timeout.term, sender.vote_key) else { return };
        if self.is_future_slot(timeout.slot) {
            return;
        }
        let state = self.get_term_mut(timeout.term);
        let is_undecided = |hold: Ack| hold.slot <= timeout.slot && timeout.decided_slot < Some(hold.slot);
        let deciders = &mut state.hold_state.possible_deciders;
        let is_released = state.ack_state.hold.is_some_and(is_undecided) && deciders.remove(&seat);
        let previous = state.hold_state.timeouts.insert(seat, (timeout, sender.peer));
        self.is_dirty |= is_released || previous.and_then(|(previous, _)| previous.held_block) != timeout.held_block;
    }

    /// Ends this node's hold in `term` if no fast decision depends on it any longer.
    pub(super) fn release_hold(&mut self, term: Term) {
        let state = &self.terms[&term];
        let Some(hold) = state.ack_state.hold else { return };
        let is_faulty = |seat: &SeatIndex| {
            let vote_key = state.get_vote_key(*seat);
            self.equivocating_keys.contains(&vote_key) || self.excluded_keys.contains(&vote_key)
        };
        let is_unused = state.hold_state.possible_deciders.iter().all(is_faulty);
        let timeout_ms = match self.has_preferred_sibling(hold.block) {
            _ if is_unused => 0,
            true => self.timeouts.delay_bound_ms,
            false => self.timeouts.max_hold_ms,
        };
        if state.ack_state.is_hold_obsolete(self.get_ack_context())
            || self.clock.poll_deadline(self.clock.get_slot_start(hold.slot.next()) + timeout_ms)
        {
            self.get_term_mut(term).ack_state.hold = None;
        }
    }

    /// Returns the slot of `entry` and its proposer's rank in it. Among held blocks, the lowest value wins.
    fn get_hold_order(&self, entry: &Entry) -> (Slot, usize) {
        let header = &entry.block.header;
        let seat_count = self.find_set(&header.validator_set_hash).map_or(0, |set| set.get_seats().len());
        (header.slot, rank_proposers(header.slot, seat_count).take_while(|seat| *seat != header.proposer).count())
    }

    fn has_preferred_sibling(&self, block: BlockId) -> bool {
        self.tree.get_entry(block).is_some_and(|held| {
            let mut siblings =
                self.tree.iter().filter(|entry| entry.id != block && entry.get_parent() == held.get_parent());
            siblings.any(|sibling| self.get_hold_order(sibling) <= self.get_hold_order(held))
        })
    }

    /// Iterates over the blocks that seats recently reported as held, with the reporting peers. Nothing proves a report.
    pub(super) fn iterate_reported_holds(&self) -> impl Iterator<Item = (BlockId, NetworkKey)> {
        let timeouts = self.iterate_live_terms().flat_map(|(_, state)| state.hold_state.timeouts.values());
        timeouts
            .filter(|(timeout, _)| timeout.slot.next().next() >= self.clock.get_slot())
            .filter_map(|(timeout, peer)| Some((timeout.held_block?, *peer)))
    }

    /// Returns the held block above `base` that a proposal must extend to get the ack of every honest seat.
    pub(super) fn select_held_block(&self, base: BlockId) -> Option<BlockId> {
        let own_holds = self.iterate_live_terms().filter_map(|(_, state)| Some(state.ack_state.hold?.block));
        let blocks: BTreeSet<BlockId> =
            self.iterate_reported_holds().map(|(block, _)| block).chain(own_holds).collect();
        (blocks.into_iter().filter_map(|block| self.tree.get_entry(block)))
            .filter(|entry| entry.id != base && entry.block.header.slot < self.clock.get_slot())
            .filter(|entry| self.tree.extends(entry.id, base) && self.is_admissible(entry.id))
            .min_by_key(|entry| self.get_hold_order(entry))
            .map(|entry| entry.id)
    }

    /// Sends the held block to the next proposer while that has not acked it, because its own block would be a rival.
    pub(super) fn relay_held_block(&mut self, term: Term) {
        let state = self.terms.get_mut(&term).expect("a seated term is tracked");
        let Some(hold) = state.ack_state.hold.filter(|hold| !state.ack_state.is_certified_since(hold.slot)) else {
            return;
        };
        if !self.clock.poll_deadline(self.clock.get_slot_start(hold.slot) + self.timeouts.delay_bound_ms)
            || !state.hold_state.relay_timer.poll_attempt(&mut self.clock, self.timeouts.fetch_retry_ms)
        {
            return;
        }
        let state = &self.terms[&term];
        let has_acked = |vote_key: &BlsPublicKey| {
            state
                .find_seat(vote_key)
                .is_some_and(|seat| state.acks.get_statements(seat).contains(&Statement::Ack(hold)))
        };
        let slot = self.clock.get_slot_after(self.timeouts.hold_window_ms);
        let proposer = (self.iterate_proposer_keys(hold.block, slot))
            .find(|vote_key| !self.is_silent(vote_key, self.timeouts.reachability_ms))
            .filter(|vote_key| !has_acked(vote_key));
        let peer = proposer.and_then(|vote_key| self.peers.iter().find(|(_, peer)| peer.vote_key == Some(vote_key)));
        if let Some(((peer, _), entry)) = peer.zip(self.tree.get_entry(hold.block)) {
            self.send_message(peer, Message::Block(entry.block.clone()));
        }
    }

    /// Reports a slot of `term` that ended without a fast decision. While no certificate forms, the report is repeated
    /// with this node's last ack, which tells returning validators what to fetch.
    pub(super) fn send_slot_timeout(&mut self, term: Term) {
        let Some(slot) = self.clock.get_slot().previous() else { return };
        let is_started = term <= self.get_voting_term();
        let state = self.terms.get_mut(&term).expect("a seated term is tracked");
        let (ack_state, hold_state) = (&state.ack_state, &mut state.hold_state);
        if hold_state.decided_slot >= Some(slot) || !(is_started || hold_state.last_ack.is_some()) {
            return;
        }
        let is_repetition = hold_state.reported_slot.replace(slot) == Some(slot);
        if !is_repetition {
            hold_state.report_timer = RetryTimer::default();
        }
        let is_certified = ack_state.is_certified_since(slot);
        if (is_repetition && is_certified)
            || !hold_state.report_timer.poll_attempt(&mut self.clock, self.timeouts.status_interval_ms)
        {
            return;
        }
        let held_block = ack_state.hold.map(|hold| hold.block);
        let timeout = SlotTimeout { term, slot, decided_slot: hold_state.decided_slot, held_block };
        let last_ack = hold_state.last_ack.clone().filter(|_| is_repetition);
        [Message::SlotTimeout(timeout)].into_iter().chain(last_ack).for_each(|message| self.broadcast_message(message));
    }
}
