//! The wait before a process signs. It detects an old signer file, and a second process with the same vote key.
//!
//! The node first waits for a new final block or a timeout, so that its earlier signatures have arrived everywhere.
//! It then asks its peers for them, until a quorum has answered and sees no other process with its key. Two quorums
//! share an honest seat, so of two processes that stay connected, at most one ends its wait.
//!
//! A process that has lost its connections to a quorum repeats only the requests: another one may have signed meanwhile.

use tilbury_types::{BlsPublicKey, Hash, Height};

use super::interface::{ChainView, SignerEffect};
use super::processes::{Answer, Processes};

/// The durations of the wait. The comments give their values for 750 ms slots.
#[derive(Clone, Copy, Debug)]
pub(super) struct StartupTimeouts {
    /// 3 s from the start: the wait for a new final block ends.
    pub(super) final_block_us: u64,
    /// 750 ms from contact with a quorum: without a new final block, the other seats have this long to answer.
    response_us: u64,
    /// 200 ms between requests to a peer.
    retry_us: u64,
    /// 12 s: a signer without sessions to a quorum is suspended once its round has lasted this long.
    pub(super) relayed_round_us: u64,
}

impl StartupTimeouts {
    pub(super) fn new(slot_duration_ms: u64) -> Self {
        // The lower bound keeps short slots from turning scheduling jitter into a missed answer.
        let slot_us = slot_duration_ms.max(240) * 1000;
        Self {
            final_block_us: 4 * slot_us,
            response_us: slot_us,
            retry_us: slot_us * 4 / 15,
            relayed_round_us: 16 * slot_us,
        }
    }
}

#[derive(Debug)]
pub(super) struct StartupWait {
    timeouts: StartupTimeouts,
    pub(super) request_id: Hash,
    /// The time of the next requests. The first ones are sent earlier after a new final block.
    next_request_us: u64,
    pub(super) has_requested: bool,
    /// Whether the process has already ended a whole wait, and only repeats the requests.
    pub(super) is_resumption: bool,
    /// The time and the final height at which the node was first caught up.
    first_contact: Option<(u64, Height)>,
}

impl StartupWait {
    pub(super) fn new(timeouts: StartupTimeouts, request_id: Hash, now_us: u64) -> Self {
        let next_request_us = now_us + timeouts.final_block_us;
        Self { timeouts, request_id, next_request_us, has_requested: false, is_resumption: false, first_contact: None }
    }

    pub(super) fn new_resumption(timeouts: StartupTimeouts, request_id: Hash, now_us: u64) -> Self {
        Self { next_request_us: now_us, is_resumption: true, ..Self::new(timeouts, request_id, now_us) }
    }

    pub(super) fn get_next_deadline_us(&self) -> u64 {
        self.next_request_us
    }

    pub(super) fn postpone_requests(&mut self, earliest_us: u64) {
        self.next_request_us = self.next_request_us.max(earliest_us);
    }

    fn has_new_final_block(&self, view: &ChainView<'_>) -> bool {
        self.first_contact.is_some_and(|(_, height)| view.finalized_height > height)
    }

    /// Adds the requests that are due to `effects`.
    pub(super) fn send_requests(
        &mut self,
        now_us: u64,
        view: &ChainView<'_>,
        processes: &mut Processes,
        effects: &mut Vec<SignerEffect>,
    ) {
        self.first_contact = self.first_contact.or(view.is_caught_up.then_some((now_us, view.finalized_height)));
        if now_us < self.next_request_us && (self.has_requested || !self.has_new_final_block(view)) {
            return;
        }
        (self.next_request_us, self.has_requested) = (now_us + self.timeouts.retry_us, true);
        for (peer, process) in &mut processes.0 {
            if process.answer != Some(Answer::Confirmed) {
                effects.push(process.request_signatures(*peer, self.request_id));
            }
        }
    }

    pub(super) fn is_complete(
        &self,
        now_us: u64,
        view: &ChainView<'_>,
        processes: &Processes,
        own_key: &BlsPublicKey,
    ) -> bool {
        let set = view.validator_set;
        let stake = processes.sum_stake(set, Some(Answer::Confirmed), Some(own_key));
        if self.is_resumption {
            return view.is_trusted && set.is_quorum(stake);
        }
        let Some((contact_us, _)) = self.first_contact.filter(|_| self.has_requested && view.is_caught_up) else {
            return false;
        };
        let has_waited = self.has_new_final_block(view) || now_us >= contact_us + self.timeouts.response_us;
        // The set can be out of date, so the peers without a seat in it count too.
        let has_all_answers = stake == set.get_total_stake()
            && !processes.0.is_empty()
            && processes.0.values().all(|process| process.answer.is_some());
        set.is_quorum(stake) && (has_waited || has_all_answers)
    }
}
