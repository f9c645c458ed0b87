//! Tells the driver which block to execute before its proposal: its own, or the one that the seat whose turn it is announces.

use tilbury_types::{Attestation, BlockTemplate, MAX_BLOCK_ATTESTATION_COUNT, MAX_FINALITY_LAG, PROTOCOL_VERSION_2};

use super::Consensus;
use crate::interface::Effect;
use crate::message::{Announcement, AnnouncementPart};
use crate::quorum::RoundId;
use crate::rounds::{OwnProposal, Rounds, find_announcing_seat, find_first_seat};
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

    /// Predicts the next round once this node has executed the only block that it has acked.
    ///
    /// The certificate follows one message delay later, and the next announcement would need another. The ledger would be
    /// idle for that time, which is a third of what it has for the next block.
    pub(super) fn update_expected_round(&mut self) {
        let Some(block) = self.rounds.find_only_acked_proposal().filter(|block| self.tree.is_executed(*block)) else {
            self.expected_round = None;
            return;
        };
        let is_current = |expected: &Rounds| expected.get_parent() == block && expected.get_id() > self.rounds.get_id();
        if self.expected_round.as_ref().is_some_and(is_current) {
            return;
        }
        let term = self.tree.parameters.get_term(block.height.next());
        self.expected_round = if term == self.rounds.get_id().term {
            Some(self.rounds.predict_next_round(block))
        } else {
            let set_and_root = self.terms.find_set(term).zip(self.tree.find_header(block));
            set_and_root.map(|(set, root)| Rounds::new(&self.chain_id, term, root, set.get_seat_count()))
        };
    }

    /// Returns the round whose block is announced next.
    pub(super) fn get_announced_round(&self) -> &Rounds {
        self.expected_round.as_ref().filter(|expected| expected.get_id() > self.rounds.get_id()).unwrap_or(&self.rounds)
    }

    /// Passes on the parts that continue the followed announcement.
    pub(super) fn follow_announcement(&mut self) {
        let round = self.get_announced_round().get_id();
        self.announcements.drop_earlier_rounds(self.rounds.get_id());
        if self.announcements.has_candidate(round) {
            self.choose_announcement();
        }
        while let Some(part) = self.announcements.take_next_part(round) {
            if part.is_last {
                self.verify_announced_attestations(&part.content.attestations);
            }
            self.effects.push(Effect::ExecuteAhead(part));
        }
    }

    /// Only a seat whose proposal would be executed at once can cause an execution. This node's own block comes first.
    fn choose_announcement(&mut self) {
        let rounds = self.get_announced_round();
        let (round, parent) = (rounds.get_id(), rounds.get_parent());
        let is_proposing = rounds.get_own_proposal() != OwnProposal::None || self.is_first_seat(rounds);
        if is_proposing || !rounds.get_acks().is_empty() || !self.tree.is_executed(parent) {
            return;
        }
        let set = self.terms.get_set(round.term);
        // A later slot would expire the holds and keys of all the time up to it.
        let max_slot = self.tree.parameters.get_slot(self.time.slot_clock_ms).next();
        let has_announced = |seat| self.announcements.find_round(&set.get_vote_key(seat)) == Some(round);
        let Some(seat) = find_announcing_seat(rounds, &self.build_view_for(round), has_announced) else { return };
        let vote_key = set.get_vote_key(seat);
        let content = self.announcements.find_first_part(round, &vote_key);
        if content.is_some_and(|it| it.proposer == seat && it.parent == parent && it.slot <= max_slot) {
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

    /// Returns whether this node will propose as soon as the round of `rounds` starts.
    pub(super) fn is_first_seat(&self, rounds: &Rounds) -> bool {
        let term = rounds.get_id().term;
        let Some(own_seat) = self.terms.get_set(term).own_seat.filter(|_| self.signer.can_sign(term)) else {
            return false;
        };
        let view = self.build_view_for(rounds.get_id());
        // A node receives no status of its own, so this is the first of the other seats.
        let other_seat = find_first_seat(rounds, &view);
        let mut earlier_seats = rounds.get_order().iter().take_while(|seat| Some(**seat) != other_seat);
        earlier_seats.any(|seat| *seat == own_seat) && (rounds.is_fallback() || !view.is_yielding)
    }

    /// Lets the driver announce a block for as long as this node is the first seat of a round that has not started.
    pub(super) fn prepare_block(&mut self) {
        let draft = self.find_draft();
        let preparation = draft.as_ref().map(|(round, template, _)| (*round, template.parent));
        if std::mem::replace(&mut self.preparation, preparation) != preparation {
            self.effects.push(match draft {
                Some((round, template, start_us)) => Effect::PrepareBlock { round, template, start_us },
                None => Effect::StopPreparation,
            });
        }
    }

    /// Returns the fields of [`Effect::PrepareBlock`], if this node should be announcing a block.
    fn find_draft(&self) -> Option<(RoundId, BlockTemplate, u64)> {
        let rounds = self.get_announced_round();
        let (round, parent) = (rounds.get_id(), rounds.get_parent());
        let slot = self.tree.find_header(parent)?.slot.next();
        let start_us = get_slot_start_us(&self.tree.parameters, self.time, slot);
        // Otherwise the proposal is a repeat, or names no batch.
        let may_extend = self.tree.parameters.get_term(parent.height.next()) == round.term
            && parent.height.0 < self.tree.get_finalized().height.0 + MAX_FINALITY_LAG;
        let is_due = start_us > self.time.monotonic_us
            && may_extend
            && self.base_round.is_none()
            && self.is_first_seat(rounds)
            && select_attestations(&self.votes, &self.tree, parent).is_some();
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_2,
            parent,
            slot,
            source: parent,
            proposer: self.terms.get_set(round.term).own_seat.filter(|_| is_due)?,
            attestations: Vec::new(),
        };
        Some((round, template, start_us))
    }
}
