//! The wait before a process signs. It detects an old signer file, and a second process with the same vote key.
//!
//! The node first waits for a new final block or a timeout, so that its earlier signatures have arrived everywhere.
//! It then asks its peers for them, until a quorum has answered and sees no preceding process with its key. Two quorums
//! share an honest seat, so of two processes that stay connected, at most one ends its wait.
//!
//! A process that has lost the leases of a quorum repeats only the requests: another one may have signed meanwhile.

use tilbury_types::{Hash, Height, Stake};

use super::interface::ChainView;
use super::processes::Processes;
use super::timeouts::SignerTimeouts;

#[derive(Debug)]
pub(super) struct StartupWait {
    timeouts: SignerTimeouts,
    pub(super) request_id: Hash,
    /// The time of the next requests. The first ones are sent earlier after a new final block.
    next_request_us: u64,
    pub(super) has_requested: bool,
    /// The highest sum of the seats with a session and the seats that have confirmed, and the time of its last rise.
    max_session_count: Option<usize>,
    progress_us: Option<u64>,
    /// Whether the process has already ended a whole wait, and only repeats the requests.
    pub(super) is_resumption: bool,
    /// The time and the final height at which the node was first caught up.
    first_contact: Option<(u64, Height)>,
}

impl StartupWait {
    pub(super) fn new(timeouts: SignerTimeouts, request_id: Hash, now_us: u64) -> Self {
        let next_request_us = now_us + timeouts.final_block_us;
        Self {
            timeouts,
            request_id,
            next_request_us,
            has_requested: false,
            max_session_count: None,
            progress_us: None,
            is_resumption: false,
            first_contact: None,
        }
    }

    pub(super) fn new_resumption(timeouts: SignerTimeouts, request_id: Hash, now_us: u64) -> Self {
        Self { next_request_us: now_us, is_resumption: true, ..Self::new(timeouts, request_id, now_us) }
    }

    pub(super) fn get_next_deadline_us(&self) -> u64 {
        self.next_request_us
    }

    pub(super) fn postpone_requests(&mut self, earliest_us: u64) {
        self.next_request_us = self.next_request_us.max(earliest_us);
    }

    /// Records `session_count`, as in `max_session_count`. Returns whether it has stopped rising, which takes longer if
    /// the connected seats are a quorum. The loss of that quorum counts at once, and reconnections raise it no further.
    pub(super) fn has_stalled(&mut self, now_us: u64, session_count: usize, is_quorum: bool) -> bool {
        let duration_us = if is_quorum { self.timeouts.final_block_us } else { self.timeouts.response_us };
        if self.max_session_count.map_or(is_quorum || !self.is_resumption, |max_count| session_count > max_count) {
            self.progress_us = Some(now_us);
        }
        self.max_session_count = self.max_session_count.max(Some(session_count));
        self.progress_us.is_none_or(|progress_us| now_us >= progress_us + duration_us)
    }

    fn has_new_final_block(&self, view: &ChainView<'_>) -> bool {
        self.first_contact.is_some_and(|(_, height)| view.finalized_height > height)
    }

    /// Returns whether requests are due, and schedules the next ones if so.
    pub(super) fn start_requests(&mut self, now_us: u64, view: &ChainView<'_>) -> bool {
        self.first_contact = self.first_contact.or(view.is_caught_up.then_some((now_us, view.finalized_height)));
        if now_us < self.next_request_us && (self.has_requested || !self.has_new_final_block(view)) {
            return false;
        }
        (self.next_request_us, self.has_requested) = (now_us + self.timeouts.retry_us, true);
        true
    }

    /// `stake` is that of this node and of the seats whose leases confirm `request_id`.
    pub(super) fn is_complete(&self, now_us: u64, view: &ChainView<'_>, processes: &Processes, stake: Stake) -> bool {
        let set = view.validator_set;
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
