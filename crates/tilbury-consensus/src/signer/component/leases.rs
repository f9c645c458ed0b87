//! A process signs only while it holds the leases of a quorum, directly or as relayed grants. A copy with the same network
//! key is invisible to it, but needs such a quorum too.

use std::collections::BTreeSet;

use tilbury_types::{BlsPublicKey, Hash, Height, SeatIndex, SignerBitmap, Stake, Time, ValidatorSet};

use super::Signer;
use crate::signer::lease::RoundTrips;
use crate::signer::processes::{Answer, Process, find_seats};
use crate::signer::startup::StartupWait;
use crate::signer::{ChainView, LeaseRequest};

/// Number of lease durations after which leases are extended although each seat is sometimes timely, but no quorum at once.
const MAX_JITTER_LEASE_COUNT: u64 = 5;
/// Factor by which the requests for grants are rarer during an overload.
const OVERLOAD_INTERVAL_FACTOR: u64 = 16;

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

    /// Returns the connected seats whose leases are held. During a wait, they must have confirmed its request.
    fn find_direct_seats(&self, set: &ValidatorSet) -> BTreeSet<SeatIndex> {
        self.find_peer_seats(set, |process| {
            process.is_lease_held(self.now_us) && (self.wait.is_none() || process.answer == Some(Answer::Confirmed))
        })
    }

    /// Returns the stake whose leases this process holds. During a wait, only the answers to its request count.
    pub(super) fn sum_leased_stake(&self, set: &ValidatorSet) -> Stake {
        let mut seats = self.find_direct_seats(set);
        seats.extend(find_seats(set, self.requester.iterate_grantors(self.wait.as_ref().map(|wait| wait.request_id))));
        set.sum_stake(seats)
    }

    /// Suspends an active process that has lost its quorum or its trusted state.
    pub(super) fn check_quorum(&mut self, view: &ChainView<'_>) {
        let (set, now_us) = (view.validator_set, self.now_us);
        if self.direct_quorum.is_none_or(|(term, end_us)| term != self.open_term || now_us >= end_us) {
            let seats = self.find_peer_seats(set, |process| process.is_lease_held(now_us));
            let ends_us = self.processes.0.values().filter_map(|process| process.lease.find_end_us(now_us));
            self.direct_quorum =
                set.is_quorum(set.sum_stake(seats)).then(|| (self.open_term, ends_us.fold(u64::MAX, u64::min)));
        }
        let has_quorum = || self.direct_quorum.is_some() || set.is_quorum(self.sum_leased_stake(set));
        if self.is_active() && !(view.is_trusted && has_quorum()) {
            tracing::warn!(
                view.is_trusted,
                "signing is suspended until a quorum is reachable and the state is trusted"
            );
            self.wait = Some(StartupWait::new_resumption(self.timeouts, self.generate_request_id(), self.now_us));
            self.processes.forget_answers(Answer::Confirmed);
        }
    }

    /// Renews the leases of all validators, so that a handoff finds those of the new seats held. During a wait, it also
    /// asks every peer that has not confirmed it.
    pub(super) fn request_leases(&mut self, view: &ChainView<'_>) {
        let (set, now_us, is_waiting) = (view.validator_set, self.now_us, self.wait.is_some());
        let is_due = match &mut self.wait {
            Some(wait) => wait.start_requests(now_us, view),
            None => now_us >= self.request_check_us + self.timeouts.retry_us,
        };
        if !is_due {
            return;
        }
        self.request_check_us = now_us;
        self.detect_slow_quorum(set);
        let request_id = self.get_request_id();
        for (peer, process) in &mut self.processes.0 {
            let lacks_answer = is_waiting && process.answer != Some(Answer::Confirmed);
            if lacks_answer || (process.vote_key.is_some() && process.lease.is_renewal_due(now_us)) {
                // Otherwise no other process can have held the lease since the last statements.
                let needs_statements = is_waiting || !process.is_lease_held(now_us);
                let request = LeaseRequest { request_id, send_us: now_us, needs_statements };
                process.request_lease(*peer, request, &mut self.effects);
            }
        }
    }

    fn is_peer_quorum(&self, set: &ValidatorSet, predicate: impl Fn(&Process) -> bool) -> bool {
        set.is_quorum(set.sum_stake(self.find_peer_seats(set, predicate)))
    }

    /// An extended lease delays the next restart of both nodes, so slow seats get one only if the quorum needs them.
    /// A seat that signs nothing, as in a fence, cannot replace one.
    fn detect_slow_quorum(&mut self, set: &ValidatorSet) {
        let now_us = self.now_us;
        self.needs_slow_seats = false;
        if self.is_peer_quorum(set, |peer| peer.is_signing && peer.round_trips.is_current(now_us)) {
            self.timely_quorum_us = now_us;
            return;
        }
        let is_needed = !self
            .is_peer_quorum(set, |peer| peer.is_signing && peer.round_trips.was_recently_timely(now_us))
            || now_us >= self.timely_quorum_us + MAX_JITTER_LEASE_COUNT * self.timeouts.lease_us;
        let is_answering =
            |peer: &RoundTrips| peer.was_recently_timely(now_us) || peer.find_needed_extension(now_us).is_some();
        self.needs_slow_seats = is_needed && self.is_peer_quorum(set, |peer| is_answering(&peer.round_trips));
    }

    /// Returns whether the sessions will not become a quorum by themselves. Grants cost three pairings per pair of seats,
    /// which would delay the sessions' answers after a restart of all nodes.
    fn needs_grants(&mut self, set: &ValidatorSet) -> bool {
        if self.wait.as_ref().is_none_or(|wait| !wait.has_requested) {
            return self.wait.is_none() && self.direct_quorum.is_none();
        }
        let connected_seats = self.find_peer_seats(set, |_| true);
        let session_count = connected_seats.len() + self.find_direct_seats(set).len();
        let is_connected = set.is_quorum(set.sum_stake(connected_seats));
        self.wait.as_mut().is_some_and(|wait| wait.has_stalled(self.now_us, session_count, is_connected))
    }

    /// Returns whether a third of the stake keeps answering after the leases have expired, and grants do not replace them.
    /// The cause is then probably full queues, to which each request would add three pairings per seat.
    fn is_overloaded(&self, set: &ValidatorSet) -> bool {
        let is_late =
            |peer: &RoundTrips| !peer.is_current(self.now_us) && peer.find_needed_extension(self.now_us).is_some();
        let late_seats = find_seats(set, self.processes.select_keys(|process| is_late(&process.round_trips)));
        !set.is_quorum(Stake(set.get_total_stake().0 - set.sum_stake(late_seats).0))
            && !set.is_quorum(self.sum_leased_stake(set))
    }

    pub(super) fn request_grants(&mut self, time: Time, view: &ChainView<'_>) {
        let set = view.validator_set;
        let may_request = view.is_seated && view.is_trusted && !self.has_duplicate;
        if !(may_request && self.needs_grants(set) && self.requester.is_request_due(self.now_us, 1)) {
            return;
        }
        if !self.requester.is_request_due(self.now_us, OVERLOAD_INTERVAL_FACTOR) && self.is_overloaded(set) {
            return;
        }
        let (mut seats, seat_count) = (self.find_direct_seats(set), set.get_seats().len());
        if !set.is_quorum(set.sum_stake(seats.iter().copied())) {
            let leased_seats = self.find_peer_seats(set, |process| process.is_lease_held(self.now_us));
            let other_seats = (0..).map(SeatIndex).take(seat_count).filter(|seat| !leased_seats.contains(seat));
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

    /// Write before send: the next process must know that it may grant nothing until the extended leases have expired.
    pub(super) fn store_extension(&mut self, view: &ChainView<'_>) {
        let max_extension = self.leases.get_max_extension(self.now_us);
        self.rule.set_lease_extension(max_extension);
        self.stored_extension = max_extension.min(view.stored_extension);
    }
}
