//! Tells the other seats how a slot ended for this node, and records which blocks they hold.

use std::collections::BTreeMap;

use tilbury_types::{Ack, BlockId, NetworkKey, SeatIndex, Slot, Term};

use super::{Consensus, Sender};
use crate::timing::RetryTimer;
use crate::{Message, SlotTimeout};

/// What a seat held in `slot`, according to its ack or its timeout. Nothing proves it.
#[derive(Debug)]
struct HoldReport {
    slot: Slot,
    block: Option<BlockId>,
    peer: NetworkKey,
}

#[derive(Debug, Default)]
pub(crate) struct HoldReports {
    /// The latest report of each seat.
    received: BTreeMap<SeatIndex, HoldReport>,
    /// The last slot in which this node, or its previous run, may have taken a fast decision.
    pub(super) decided_slot: Option<Slot>,
    /// This node's last ack, for repetition.
    pub(super) last_ack: Option<Message>,
    /// The slot of the last timeout that this node sent.
    reported_slot: Option<Slot>,
    report_timer: RetryTimer,
}

impl HoldReports {
    /// Stores `report` unless `seat` has reported a later slot. Returns whether the seat's held block changed.
    fn record_report(&mut self, seat: SeatIndex, report: HoldReport) -> bool {
        let block = report.block;
        self.received.get(&seat).is_none_or(|previous| previous.slot <= report.slot)
            && self.received.insert(seat, report).and_then(|previous| previous.block) != block
    }
}

impl Consensus {
    /// Records an `ack` that promises a hold. It reaches the next proposer in time, which its slot's timeout does not.
    pub(super) fn record_held_ack(&mut self, sender: Sender, Ack { term, slot, block }: Ack) {
        if let Some(seat) = self.find_live_seat(term, sender.vote_key).filter(|_| !self.is_future_slot(slot)) {
            let report = HoldReport { slot, block: Some(block), peer: sender.peer };
            self.get_term_mut(term).hold_reports.record_report(seat, report);
        }
    }

    pub(super) fn receive_slot_timeout(&mut self, sender: Sender, timeout: SlotTimeout) {
        let Some(seat) = self.find_live_seat(timeout.term, sender.vote_key) else { return };
        if self.is_future_slot(timeout.slot) {
            return;
        }
        let state = self.get_term_mut(timeout.term);
        let is_released = state.hold.as_mut().is_some_and(|hold| hold.remove_decider(seat, &timeout));
        let report = HoldReport { slot: timeout.slot, block: timeout.held_block, peer: sender.peer };
        self.is_dirty |= state.hold_reports.record_report(seat, report) || is_released;
        let ack_state = &self.terms[&timeout.term].ack_state;
        let releasing_certificate =
            timeout.held_block.and_then(|block| ack_state.find_conflicting_certificate(&self.tree, block));
        if let Some(certificate) = releasing_certificate {
            self.send_response(sender, Message::Certificate(certificate.clone()));
        }
    }

    /// Iterates over the blocks that seats recently reported as held and no certificate releases, with the reporting peers.
    pub(super) fn iterate_reported_holds(&self) -> impl Iterator<Item = (BlockId, NetworkKey)> {
        self.iterate_live_terms().flat_map(|(_, state)| {
            (state.hold_reports.received.values())
                .filter(|report| report.slot.next().next() >= self.clock.get_slot())
                .filter_map(|report| Some((report.block?, report.peer)))
                .filter(|(block, _)| state.ack_state.find_conflicting_certificate(&self.tree, *block).is_none())
        })
    }

    /// Reports a slot of `term` that ended without a fast decision. While no certificate forms, the report is repeated
    /// with this node's last ack, which tells returning validators what to fetch.
    pub(super) fn send_slot_timeout(&mut self, term: Term) {
        let Some(slot) = self.clock.get_slot().previous() else { return };
        let is_started = term <= self.get_voting_term();
        let state = self.terms.get_mut(&term).expect("a seated term is tracked");
        let (ack_state, reports) = (&state.ack_state, &mut state.hold_reports);
        if reports.decided_slot >= Some(slot) || !(is_started || reports.last_ack.is_some()) {
            return;
        }
        let is_repetition = reports.reported_slot.replace(slot) == Some(slot);
        if !is_repetition {
            reports.report_timer = RetryTimer::default();
        }
        let is_certified = ack_state.is_certified_since(slot);
        if (is_repetition && is_certified)
            || !reports.report_timer.poll_attempt(&mut self.clock, self.timeouts.status_interval_ms)
        {
            return;
        }
        let held_block = state.hold.as_ref().map(|hold| hold.ack.block);
        let timeout = SlotTimeout { term, slot, decided_slot: reports.decided_slot, held_block };
        let last_ack = reports.last_ack.clone().filter(|_| is_repetition);
        [Message::SlotTimeout(timeout)].into_iter().chain(last_ack).for_each(|message| self.broadcast_message(message));
    }
}
