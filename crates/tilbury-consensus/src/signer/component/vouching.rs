//! A process signs only while a quorum vouches for it, in sessions or by grants. A copy with the same network key is
//! invisible to it, but needs such a quorum too.

use std::collections::BTreeSet;

use tilbury_types::{BlsPublicKey, Hash, Height, SeatIndex, SignerBitmap, Stake, Time, ValidatorSet};

use super::Signer;
use crate::signer::ChainView;
use crate::signer::processes::{Answer, Process, find_seats};
use crate::signer::startup::StartupWait;

impl Signer {
    /// Iterates over the seats that have recently given a grant, each with the final height that it claims.
    pub(crate) fn iterate_relayed_claims(&self, now_us: u64) -> impl Iterator<Item = (BlsPublicKey, Height)> {
        self.requester.iterate_claims(now_us)
    }

    /// Returns the ID for a request. That of the wait is used only once the wait's own requests have begun.
    pub(super) fn get_request_id(&self) -> Hash {
        let wait = self.wait.as_ref().filter(|wait| wait.has_requested);
        wait.map_or(self.process_id.to_request_id(Hash::ZERO), |wait| wait.request_id)
    }

    /// Returns this node's seat, and those of the peers that satisfy `predicate`.
    fn find_peer_seats(&self, set: &ValidatorSet, predicate: impl Fn(&Process) -> bool) -> BTreeSet<SeatIndex> {
        find_seats(set, self.processes.select_keys(predicate).chain(&self.own_key))
    }

    /// Returns the seats that need no grant. During a wait, they must have confirmed its request.
    fn find_session_seats(&self, set: &ValidatorSet) -> BTreeSet<SeatIndex> {
        self.find_peer_seats(set, |process| match self.wait {
            Some(_) => process.answer == Some(Answer::Confirmed),
            None => process.is_vouching,
        })
    }

    /// Returns the stake that vouches for this process. During a wait, only the answers to its request count.
    pub(super) fn sum_vouching_stake(&self, set: &ValidatorSet) -> Stake {
        let mut seats = self.find_session_seats(set);
        seats.extend(find_seats(set, self.requester.iterate_grantors(self.wait.as_ref().map(|wait| wait.request_id))));
        set.sum_stake(seats)
    }

    /// Suspends an active process that has lost its quorum or its trusted state. After a pause that outlasts a session,
    /// which `was_paused` tells, the ends of its sessions can still be queued.
    pub(super) fn check_quorum(&mut self, view: &ChainView<'_>, was_paused: bool) {
        let set = view.validator_set;
        let is_connected = self.connected_term == Some(self.open_term)
            || set.is_quorum(set.sum_stake(self.find_peer_seats(set, |process| process.is_vouching)));
        self.connected_term = is_connected.then_some(self.open_term);
        let has_quorum = || !was_paused && (is_connected || set.is_quorum(self.sum_vouching_stake(set)));
        if self.is_active() && !(view.is_trusted && has_quorum()) {
            tracing::warn!(
                view.is_trusted,
                "signing is suspended until a quorum is reachable and the state is trusted"
            );
            self.wait = Some(StartupWait::new_resumption(self.timeouts, self.generate_request_id(), self.now_us));
            self.processes.forget_answers(Answer::Confirmed);
        }
    }

    /// Repeats the request of a new session. A peer that loads its ledger drops it, and one with a grant declines it.
    pub(super) fn retry_requests(&mut self) {
        if self.wait.is_some() || self.now_us < self.next_retry_us {
            return;
        }
        self.next_retry_us = self.now_us + self.timeouts.retry_us;
        let request_id = self.get_request_id();
        for (peer, process) in &mut self.processes.0 {
            if process.vote_key.is_some() && !process.is_vouching {
                self.effects.push(process.request_signatures(*peer, request_id));
            }
        }
    }

    /// Returns whether the sessions will not become a quorum by themselves. Grants cost three pairings per pair of seats,
    /// which would delay the sessions' answers after a restart of all nodes.
    fn needs_grants(&mut self, set: &ValidatorSet) -> bool {
        if self.wait.as_ref().is_none_or(|wait| !wait.has_requested) {
            return self.wait.is_none() && self.connected_term.is_none();
        }
        let connected_seats = self.find_peer_seats(set, |_| true);
        let session_count = connected_seats.len() + self.find_session_seats(set).len();
        let is_connected = set.is_quorum(set.sum_stake(connected_seats));
        self.wait.as_mut().is_some_and(|wait| wait.has_stalled(self.now_us, session_count, is_connected))
    }

    pub(super) fn request_grants(&mut self, time: Time, view: &ChainView<'_>) {
        let set = view.validator_set;
        let may_request = view.is_seated && view.is_trusted && !self.has_duplicate;
        if !(may_request && self.needs_grants(set) && self.requester.is_request_due(self.now_us)) {
            return;
        }
        let (mut seats, seat_count) = (self.find_session_seats(set), set.get_seats().len());
        if !set.is_quorum(set.sum_stake(seats.iter().copied())) {
            let vouching_seats = self.find_peer_seats(set, |process| process.is_vouching);
            let other_seats = (0..).map(SeatIndex).take(seat_count).filter(|seat| !vouching_seats.contains(seat));
            let grantors = (self.open_term, SignerBitmap::from_signers(seat_count, other_seats));
            let recent_seats = self.requester.iterate_claims(self.now_us).filter_map(|(key, _)| set.find_seat(&key));
            let recent_seats: BTreeSet<_> = recent_seats.chain(seats.iter().copied()).collect();
            seats.extend(find_seats(set, self.requester.iterate_latest_grantors()));
            // Rounds end only if a seat hears a quorum, so no other relay would help.
            let is_seat = |process: &Process| process.vote_key.is_some_and(|key| set.find_seat(&key).is_some());
            let peers: Vec<_> =
                self.processes.0.iter().filter(|(_, process)| is_seat(process)).map(|(peer, _)| *peer).collect();
            // While sessions or their answers arrive, every relay would forward the request to most seats.
            let is_new = |process: &Process| self.now_us < process.connection_us + self.timeouts.response_us;
            let is_connecting = self.processes.0.values().any(|process| is_new(process) && is_seat(process))
                || set.is_quorum(set.sum_stake(self.find_peer_seats(set, |_| true)));
            let candidates = if is_connecting { &[] } else { &peers[..] };
            let unasked_relays =
                self.requester.select_unasked_relays(candidates, set.is_quorum(set.sum_stake(recent_seats)));
            let mut relays = self.requester.select_relays(peers, self.process_id, !set.is_quorum(set.sum_stake(seats)));
            relays.extend(unasked_relays);
            let request_id = self.get_request_id();
            self.effects.extend(self.requester.send_request(time, request_id, grantors, &self.config, relays));
        }
    }

    /// Write before send: the next process must know that it may vouch for nobody until these grants have expired.
    pub(super) fn send_grants(&mut self, view: &ChainView<'_>) {
        self.grantor.prune_grants(self.now_us);
        let has_open_grants = self.grantor.has_open_grants(self.now_us, self.get_state().has_open_grants);
        self.rule.set_open_grants(has_open_grants);
        if has_open_grants && view.are_open_grants_stored {
            self.grantor.send_grants(&mut self.effects);
        }
    }
}
