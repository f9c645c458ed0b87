//! Sends statuses, retransmissions and the forecast of proposers.

use tilbury_types::{NetworkKey, SignerBitmap};

use super::Consensus;
use crate::interface::Effect;
use crate::message::{Message, PeerStatus, Proposal, Retransmission};
use crate::quorum::{Claim, Quorum, RoundId};
use crate::rounds::predict_proposers;
use crate::signer::Fence;

impl Consensus {
    pub(super) fn greet_peer(&mut self, to: NetworkKey) {
        let messages = [Some(self.build_status()), self.build_retransmission()];
        self.effects.extend(messages.into_iter().flatten().map(|message| Effect::Send { to, message }));
    }

    /// Lets the round know whether the other seats skip this one. A third of the stake includes an honest backup.
    pub(super) fn record_own_silence(&mut self) {
        if !self.statuses.has_announced_signing() {
            let (now_us, set) = (self.time.monotonic_us, self.terms.get_set(self.rounds.get_id().term));
            let has_backup = set.is_third(self.peers.sum_following_stake(now_us, set));
            self.statuses.record_silence(now_us, has_backup);
        }
    }

    pub(super) fn send_periodic_messages(&mut self) {
        let is_ranked = self.signer.is_signing(self.rounds.get_id().term) && self.sync.is_caught_up;
        let is_interval_over = self.statuses.start_interval(self.time.monotonic_us);
        let has_new_late_seat = self.statuses.record_late_seat_count(self.build_late_list().iter().count());
        if self.statuses.record_flags(is_ranked, self.is_yielding()) || has_new_late_seat || is_interval_over {
            self.effects.push(Effect::Broadcast(self.build_status()));
        }
        if is_interval_over {
            self.effects.extend(self.build_retransmission().map(Effect::Broadcast));
            self.resend_repeat();
            self.prepare_attestations();
            let finalized_height = self.tree.get_finalized().height;
            self.verifier.start_interval(self.time.monotonic_us, finalized_height, self.timeouts.get_stall_us());
            self.peers.reset_response_counts();
        }
        if is_interval_over || self.status.is_none_or(|status| status.round != self.rounds.get_id()) {
            self.send_next_proposers();
        }
    }

    /// An ack makes peers fetch a proposal that they have lost, unless it is a repeat: a timeout has the same ack.
    fn resend_repeat(&mut self) {
        let is_due = self.terms.get_set(self.rounds.get_id().term).own_seat.is_some()
            && self.rounds.is_overdue(self.time.monotonic_us, &self.timeouts);
        if let Some(proposal) = self.rounds.find_acked_repeat().filter(|_| is_due) {
            let message = Message::Proposal(Box::new(Proposal::clone(proposal)));
            // A broadcast proposal counts as this node's own.
            self.effects.extend(self.peers.iter().map(|(to, _)| Effect::Send { to, message: message.clone() }));
        }
    }

    fn send_next_proposers(&mut self) {
        let next_proposers = predict_proposers(&self.rounds, self.time, &self.tree, &self.terms, &self.peers);
        if next_proposers != self.next_proposers {
            self.effects.push(Effect::NextProposers(next_proposers.clone()));
            self.next_proposers = next_proposers;
        }
    }

    fn build_late_list(&self) -> SignerBitmap {
        self.peers.build_late_list(self.time.monotonic_us, self.terms.get_set(self.rounds.get_id().term))
    }

    /// Returns [`PeerStatus::stored_round`].
    fn find_reported_round(&self) -> Option<RoundId> {
        let (stored_round, round) = (self.writer.get_stored_round(), self.rounds.get_id());
        if self.signer.get_state().fence >= Some(Fence::AwaitingNonce) {
            stored_round.filter(|stored_round| *stored_round > round)
        } else {
            stored_round.or(self.signer.get_vote_key().map(|_| round))
        }
    }

    fn build_status(&self) -> Message {
        let term = self.rounds.get_id().term;
        Message::Status(Box::new(PeerStatus {
            is_signing: self.signer.is_signing(term),
            is_caught_up: self.sync.is_caught_up,
            is_yielding: self.is_yielding(),
            clock_ms: self.time.slot_clock_ms,
            execution_ms: self.execution_timer.get_average_ms(),
            stored_round: self.find_reported_round(),
            late_seats: self.build_late_list(),
            progress: self.get_progress(),
        }))
    }

    fn build_retransmission(&self) -> Option<Message> {
        let (now_us, progress) = (self.time.monotonic_us, self.get_progress());
        let is_needed =
            |claim: &Claim| progress.lacks(&self.tree.parameters, claim) && self.is_worth_aggregating(claim);
        let signatures = self.retransmitter.list_signatures(now_us, is_needed);
        let is_seated = self.terms.get_set(progress.round.term).own_seat.is_some();
        let certificate =
            self.rounds.get_certificate().filter(|_| is_seated && self.rounds.is_overdue(now_us, &self.timeouts));
        let certificate = certificate.map(|certificate| Quorum::clone(certificate));
        (certificate.is_some() || !signatures.is_empty())
            .then(|| Message::Retransmission(Box::new(Retransmission { certificate, signatures })))
    }
}
