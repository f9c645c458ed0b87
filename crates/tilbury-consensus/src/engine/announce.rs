//! Tells the driver which block to execute before its proposal: its own, or the one that the round's first seat announces.

use tilbury_types::{Attestation, BlockTemplate, MAX_BLOCK_ATTESTATION_COUNT, MAX_FINALITY_LAG, PROTOCOL_VERSION_2};

use super::Consensus;
use crate::interface::Effect;
use crate::message::{Announcement, AnnouncementPart};
use crate::rounds::find_first_seat;
use crate::timing::get_slot_start_us;
use crate::verification::Sender;
use crate::votes::select_attestations;

impl Consensus {
    /// Handles the announcement of release 0.5.0, which has one part and names no round.
    pub(super) fn receive_announcement(&mut self, sender: Sender, content: Announcement) {
        let part = AnnouncementPart { round: self.rounds.get_id(), first_index: 0, is_last: true, content };
        self.receive_announcement_part(sender, Box::new(part));
    }

    pub(super) fn receive_announcement_part(&mut self, sender: Sender, part: Box<AnnouncementPart>) {
        // The limit on the term lets the parts of a former seat expire.
        if let Some(vote_key) = sender.vote_key.filter(|_| sender.is_seated)
            && part.round >= self.rounds.get_id()
            && part.round.term <= self.rounds.get_id().term.next()
        {
            self.announcements.insert_part(vote_key, part);
            self.follow_announcement();
        }
    }

    /// Passes on the parts that continue the round's announcement.
    pub(super) fn follow_announcement(&mut self) {
        if self.announcements.enter_round(self.rounds.get_id()) {
            self.choose_announcement();
        }
        while let Some(part) = self.announcements.take_next_part() {
            if part.is_last {
                self.verify_announced_attestations(&part.content.attestations);
            }
            self.effects.push(Effect::ExecuteAhead(part));
        }
    }

    /// Only the seat whose proposal would be executed at once can cause an execution.
    fn choose_announcement(&mut self) {
        let round = self.rounds.get_id();
        let Some(seat) = find_first_seat(&self.rounds, &self.build_round_view()) else { return };
        let vote_key = self.terms.get_set(round.term).get_vote_key(seat);
        let Some(content) = self.announcements.find_first_part(round, &vote_key) else { return };
        // A later slot would expire the holds and keys of all the time up to it.
        let max_slot = self.tree.parameters.get_slot(self.time.slot_clock_ms).next();
        if content.proposer == seat
            && content.parent == self.rounds.get_parent()
            && content.slot <= max_slot
            && self.tree.is_executed(content.parent)
            && !self.is_first_seat()
        {
            self.announcements.follow_seat(round, vote_key);
        }
    }

    fn verify_announced_attestations(&mut self, attestations: &[Attestation]) {
        // The set of a later term depends on the branch.
        let attestations = attestations.iter().filter(|it| it.vote.term <= self.tree.get_open_term());
        let verified = attestations.take(MAX_BLOCK_ATTESTATION_COUNT).map_while(|attestation| {
            let set = &self.terms.find_set(attestation.vote.term)?.set;
            self.verifier.verify_quorum(set, attestation.clone().into()).ok()
        });
        self.announced_attestations = verified.collect();
    }

    /// Returns whether this node will propose as soon as its round starts.
    fn is_first_seat(&self) -> bool {
        let term = self.rounds.get_id().term;
        let Some(own_seat) = self.terms.get_set(term).own_seat.filter(|_| self.signer.can_sign(term)) else {
            return false;
        };
        let view = self.build_round_view();
        // A node receives no status of its own, so this is the first of the other seats.
        let other_seat = find_first_seat(&self.rounds, &view);
        let mut earlier_seats = self.rounds.get_order().iter().take_while(|seat| Some(**seat) != other_seat);
        earlier_seats.any(|seat| *seat == own_seat) && (self.rounds.is_fallback() || !view.is_yielding)
    }

    /// On the first seat of a round that has not started, lets the driver begin the block that it will propose.
    pub(super) fn prepare_block(&mut self) {
        let round = self.rounds.get_id();
        let parent = self.rounds.get_parent();
        let Some(parent_header) = self.tree.find_header(parent).filter(|_| self.prepared_round != Some(round)) else {
            return;
        };
        let slot = parent_header.slot.next();
        let start_us = get_slot_start_us(&self.tree.parameters, self.time, slot);
        // Otherwise the proposal is a repeat, or names no batch.
        let may_extend = self.tree.parameters.get_term(parent.height.next()) == round.term
            && parent.height.0 < self.tree.get_finalized().height.0 + MAX_FINALITY_LAG;
        if start_us > self.time.monotonic_us
            && may_extend
            && self.base_round.is_none()
            && self.is_first_seat()
            && select_attestations(&self.votes, &self.tree, parent).is_some()
        {
            let template = BlockTemplate {
                protocol_version: PROTOCOL_VERSION_2,
                parent,
                slot,
                source: parent,
                proposer: self.terms.get_set(round.term).own_seat.expect("the first seat is a seat"),
                attestations: Vec::new(),
            };
            self.prepared_round = Some(round);
            self.effects.push(Effect::PrepareBlock { round, template, start_us });
        }
    }
}
