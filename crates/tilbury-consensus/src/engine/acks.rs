//! Sends and counts acks, certificates and locks. [`crate::ack_state`] has the rules.

use tilbury_types::{Ack, BlockId, BlsPublicKey, BlsSignature, SeatIndex, Slot, Statement, Term};

use super::{Consensus, Sender};
use crate::ack_state::{AckContext, AckState};
use crate::{AckCertificate, AckPolicy, Message, StatementSignature};

/// Holds and locks are authenticated by their connection only.
fn to_unsigned(ack: Ack) -> StatementSignature {
    StatementSignature { statement: Statement::Ack(ack), signature: BlsSignature::ZERO }
}

impl Consensus {
    pub(super) fn get_ack_context(&self) -> AckContext<'_> {
        AckContext { tree: &self.tree, justified: self.get_justified(), clock: &self.clock, timeouts: &self.timeouts }
    }

    fn update_ack_state<T>(&mut self, term: Term, update: impl FnOnce(&mut AckState, AckContext<'_>) -> T) -> T {
        let mut ack_state = std::mem::take(&mut self.get_term_mut(term).ack_state);
        let result = update(&mut ack_state, self.get_ack_context());
        self.get_term_mut(term).ack_state = ack_state;
        result
    }

    /// Returns whether this node has a seat in a live term. Other nodes need votes only, and ignore acks.
    fn is_counting_acks(&self) -> bool {
        self.iterate_live_terms().any(|(_, state)| state.own_seat.is_some())
    }

    /// Returns whether a certificate of `ack` would be of use.
    fn is_certificate_needed(&self, ack: &Ack) -> bool {
        self.is_counting_acks()
            && !self.is_future_slot(ack.slot)
            && self.get_live_term(ack.term).is_some_and(|state| {
                let releases_hold = state
                    .hold
                    .as_ref()
                    .is_some_and(|hold| hold.ack.slot <= ack.slot && ack.block.height < hold.ack.block.height);
                releases_hold || state.ack_state.is_certificate_needed(self.get_ack_context(), ack)
            })
    }

    pub(super) fn receive_ack(
        &mut self,
        vote_key: Option<BlsPublicKey>,
        ack: Ack,
        signature: BlsSignature,
        is_held: bool,
    ) {
        let Some(seat) = self.find_live_seat(ack.term, vote_key) else { return };
        if self.is_certificate_needed(&ack) {
            self.pool_ack(seat, ack, signature);
        }
        if is_held && self.is_counting_acks() && !self.is_future_slot(ack.slot) {
            let state = self.get_term_mut(ack.term);
            if !state.ack_state.is_decided(ack.slot) {
                state.holds.insert(seat, state.get_stake(seat), &to_unsigned(ack));
                self.try_fast_decision(ack);
            }
        }
    }

    fn try_fast_decision(&mut self, ack: Ack) {
        let state = self.terms.get_mut(&ack.term).expect("the term of a counted ack is tracked");
        let is_allowed = match self.config.ack_policy {
            AckPolicy::Adaptive => {
                let holds = state.holds.get_tally(&Statement::Ack(ack));
                self.clock.get_slot() <= ack.slot && holds.is_some_and(|tally| state.set.is_quorum(tally.stake))
            }
            AckPolicy::OneRound => true,
            AckPolicy::NoRound | AckPolicy::TwoRounds => false,
        };
        if is_allowed && state.ack_state.decide_early(&self.tree, &ack) {
            state.hold_reports.decided_slot = state.hold_reports.decided_slot.max(Some(ack.slot));
            self.voter.fast_decision = Some(ack.block);
            self.is_dirty = true;
        }
    }

    fn pool_ack(&mut self, seat: SeatIndex, ack: Ack, signature: BlsSignature) {
        let (statement, acks) = (Statement::Ack(ack), &self.terms[&ack.term].acks);
        if acks
            .get_statements(seat)
            .iter()
            .any(|other| matches!(other, Statement::Ack(other) if other.slot == ack.slot))
        {
            return;
        }
        self.is_dirty |= acks.get_tally(&statement).is_none() && self.tree.get_entry(ack.block).is_none();
        if self.pool_signature(ack.term, seat, &StatementSignature { statement, signature })
            && let Some(signature) = self.aggregate_quorum(ack.term, &statement)
        {
            self.store_certificate(AckCertificate { ack, signature });
        }
    }

    pub(super) fn receive_certificate(&mut self, sender: Sender, certificate: AckCertificate) {
        let AckCertificate { ack, signature } = &certificate;
        if self.is_certificate_needed(ack)
            && self.verify_from(sender, |node| {
                node.verify_quorum(&node.terms[&ack.term].set, &Statement::Ack(*ack), signature)
            })
        {
            self.store_certificate(certificate);
        }
    }

    pub(super) fn store_certificate(&mut self, certificate: AckCertificate) {
        let ack = certificate.ack;
        if self.get_live_term(ack.term).is_some() {
            self.update_ack_state(ack.term, |state, context| state.record_certificate(context, certificate));
            self.try_fast_decision(ack);
            self.is_dirty = true;
        }
    }

    /// Adds the certificate that was stored with the last vote, which a fast decision may have caused.
    pub(super) fn restore_certificate(&mut self, certificate: AckCertificate) {
        if let Some(state) = self.terms.get_mut(&certificate.ack.term) {
            state.hold_reports.decided_slot = Some(certificate.ack.slot);
        }
        self.store_certificate(certificate);
    }

    pub(super) fn receive_lock(&mut self, sender: Sender, certificate: AckCertificate) {
        let ack = certificate.ack;
        self.receive_certificate(sender, certificate);
        self.count_lock(sender.vote_key, ack);
    }

    fn count_lock(&mut self, vote_key: Option<BlsPublicKey>, ack: Ack) {
        let is_needed = self.is_counting_acks() && !self.is_future_slot(ack.slot);
        let Some(seat) = self.find_live_seat(ack.term, vote_key).filter(|_| is_needed) else { return };
        let state = self.get_term_mut(ack.term);
        if state.ack_state.is_decided(ack.slot) {
            return;
        }
        if state
            .locks
            .insert(seat, state.get_stake(seat), &to_unsigned(ack))
            .is_some_and(|stake| state.set.is_quorum(stake))
        {
            state.ack_state.record_decision(&ack);
            self.is_dirty = true;
        }
    }

    /// Sends the ack and the lock that are due in each term in which this node has a seat.
    pub(super) fn send_acks(&mut self) {
        for term in self.list_seated_terms() {
            let ack_state = &mut self.terms.get_mut(&term).expect("a seated term is tracked").ack_state;
            ack_state.expire_exemptions(&mut self.clock, &self.timeouts);
            if !self.is_active() {
                continue;
            }
            if let Some(ack) = self.select_ack(term).map(|(slot, block)| Ack { term, slot, block })
                && self.poll_ack_time(&ack)
            {
                self.send_ack(ack);
            }
            if let Some(message) = self.update_ack_state(term, AckState::take_certificate_message) {
                if let Message::Lock(certificate) = &message {
                    self.count_lock(self.own_key, certificate.ack);
                }
                self.broadcast_message(message);
            }
        }
    }

    fn send_ack(&mut self, ack: Ack) {
        let (policy, is_held) = (self.config.ack_policy, self.is_hold_allowed(&ack));
        if is_held {
            self.start_hold(ack);
        }
        let ack_state = &mut self.get_term_mut(ack.term).ack_state;
        ack_state.record_own_ack(&ack);
        if policy == AckPolicy::NoRound {
            return ack_state.record_decision(&ack);
        }
        let signature = self.sign_statement(&Statement::Ack(ack));
        self.broadcast_message(Message::Ack { ack, signature, is_held });
        self.get_term_mut(ack.term).hold_reports.last_ack = Some(Message::Ack { ack, signature, is_held: false });
        self.receive_ack(self.own_key, ack, signature, is_held);
    }

    /// Returns whether `ack` is due. Once its slot has ended, or the delay bound if it changes the branch, the next slot's
    /// proposal gets the delay bound to arrive: a late certificate for a rival of that proposal would waste both slots.
    /// A block that arrived in time and is on the selected branch does not wait, because the next proposer extends it.
    fn poll_ack_time(&mut self, ack: &Ack) -> bool {
        let last_block = self.terms[&ack.term].ack_state.iterate_own_acks().last();
        let window_ms = match last_block.is_none_or(|last_block| self.tree.extends(ack.block, last_block)) {
            true => self.parameters.slot_duration_ms,
            false => self.timeouts.delay_bound_ms,
        };
        let arrival_deadline = self.clock.get_slot_start(ack.slot) + self.timeouts.delay_bound_ms;
        let is_timely = self.tree.get_entry(ack.block).is_some_and(|entry| entry.received_at < arrival_deadline);
        self.clock.is_within(ack.slot, window_ms)
            || (is_timely && self.tree.extends(self.select_branch(), ack.block))
            || self.clock.poll_deadline(self.clock.get_slot_start(ack.slot.next()) + self.timeouts.delay_bound_ms)
    }

    /// Returns the acceptable proposal of the latest slot that is open for acks in `term`.
    fn select_ack(&self, term: Term) -> Option<(Slot, BlockId)> {
        let (ack_state, context) = (&self.terms[&term].ack_state, self.get_ack_context());
        let last_ack_slot = ack_state.get_last_ack_slot(&self.clock);
        let proposals = self.tree.iter().filter_map(|entry| Some((entry.proposed_slot?, entry.id)));
        proposals
            .filter(|(slot, _)| Some(*slot) > last_ack_slot && self.clock.is_within(*slot, self.timeouts.ack_window_ms))
            .filter(|(slot, block)| {
                *block != context.justified
                    && self.is_admissible(*block)
                    && ack_state.allows_ack(context, *slot, *block)
                    && self.satisfies_hold(term, *block)
            })
            .filter(|(_, block)| term <= self.get_voting_term() || self.is_votable_after_handoff(term, *block))
            .max()
    }

    /// Returns whether the set of `term`, whose root is not final yet, can vote along the branch of `block`.
    fn is_votable_after_handoff(&self, term: Term, block: BlockId) -> bool {
        let root_height = self.parameters.get_root_height(term);
        let mut entries = self.tree.iterate_branch(block).take_while(|entry| entry.id.height > root_height);
        block.height > root_height && entries.all(|entry| !entry.is_recovery())
    }
}
