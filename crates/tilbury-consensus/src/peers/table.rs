//! The connected peers: which seats are silent, late or yielding.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BlsPublicKey, Height, NetworkKey, SeatIndex, SignerBitmap, Stake, Term, Time};

use crate::message::PeerStatus;
use crate::quorum::RoundId;
use crate::status::SeatPeer;
use crate::terms::{TermSet, Terms};
use crate::timing::Timeouts;

/// Maximum number of responses to one peer per status interval.
const MAX_RESPONSE_COUNT: usize = 32;

/// The values of this node with which it compares those in a status.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnPace {
    /// The last round that a certificate has ended.
    pub(crate) finished_round: Option<RoundId>,
    pub(crate) execution_ms: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub(crate) vote_key: Option<BlsPublicKey>,
    /// The latest status, with the time of its arrival.
    status: Option<(u64, PeerStatus)>,
    /// This node's slot clock at that arrival, minus the clock in the status.
    status_delay_ms: i64,
    /// The arrival of the latest status that said that it signs, and of the latest one that was late.
    signing_at_us: Option<u64>,
    late_at_us: Option<u64>,
    /// The arrival of the first status that had the current `stored_round` although a later round had ended.
    behind_since_us: Option<u64>,
    /// Whether it is behind, and its previous `stored_round` had become stale.
    has_slow_writes: bool,
    /// Whether it has sent the signature request of a wait, and nothing has shown the end of that wait.
    is_waiting: bool,
    response_count: usize,
}

#[derive(Debug)]
pub(crate) struct Peers {
    timeouts: Timeouts,
    /// No seat is silent before it has had the time to connect.
    started_at_us: u64,
    peers: BTreeMap<NetworkKey, Peer>,
    peers_by_vote_key: BTreeSet<(BlsPublicKey, NetworkKey)>,
}

impl Peers {
    pub(crate) fn new(timeouts: Timeouts, now_us: u64) -> Self {
        Self { timeouts, started_at_us: now_us, peers: BTreeMap::new(), peers_by_vote_key: BTreeSet::new() }
    }

    pub(crate) fn connect_peer(&mut self, key: NetworkKey, vote_key: Option<BlsPublicKey>) {
        self.disconnect_peer(key);
        self.peers_by_vote_key.extend(vote_key.map(|vote_key| (vote_key, key)));
        self.peers.insert(key, Peer { vote_key, ..Peer::default() });
    }

    pub(crate) fn disconnect_peer(&mut self, key: NetworkKey) {
        if let Some(vote_key) = self.peers.remove(&key).and_then(|peer| peer.vote_key) {
            self.peers_by_vote_key.remove(&(vote_key, key));
        }
    }

    pub(crate) fn find_peer(&self, key: NetworkKey) -> Option<&Peer> {
        self.peers.get(&key)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (NetworkKey, &Peer)> {
        self.peers.iter().map(|(key, peer)| (*key, peer))
    }

    fn iterate_with_key(&self, vote_key: BlsPublicKey) -> impl Iterator<Item = (NetworkKey, &Peer)> {
        let range = (vote_key, NetworkKey::ZERO)..=(vote_key, NetworkKey([u8::MAX; 32]));
        self.peers_by_vote_key.range(range).map(|(_, key)| (*key, &self.peers[key]))
    }

    /// Records `status`. Returns whether it changes a rank or a late list.
    ///
    /// Slow executions do not make a peer late that `has_announced` its next block. All nodes have executed much of that,
    /// and a backup's block would take longer than the slow peer's remainder.
    pub(crate) fn record_status(
        &mut self,
        time: Time,
        own: OwnPace,
        key: NetworkKey,
        status: PeerStatus,
        has_announced: bool,
    ) -> bool {
        let (now_us, silence_us) = (time.monotonic_us, self.timeouts.get_silence_us());
        let Some(peer) = self.peers.get_mut(&key) else { return false };
        peer.status_delay_ms = time.slot_clock_ms.wrapping_sub(status.clock_ms).cast_signed();
        // A proposer executes two blocks: the parent and its own.
        let execution_delay_ms =
            if has_announced { 0 } else { 2 * u64::from(status.execution_ms.saturating_sub(own.execution_ms)) };
        let is_delayed = peer.status_delay_ms.unsigned_abs() + execution_delay_ms > self.timeouts.rank_us / 1000;
        let is_behind = status.stored_round.is_some() && status.stored_round < own.finished_round;
        let has_advanced =
            peer.status.as_ref().is_none_or(|(_, previous)| previous.stored_round != status.stored_round);
        let was_stale =
            peer.behind_since_us.is_some_and(|since_us| now_us >= since_us + self.timeouts.get_staleness_us());
        peer.has_slow_writes = is_behind && if has_advanced { was_stale } else { peer.has_slow_writes };
        peer.behind_since_us = is_behind.then(|| peer.behind_since_us.filter(|_| !has_advanced).unwrap_or(now_us));
        // The statuses show the end of a wait at start, but not that of a suspension.
        peer.is_waiting &= peer.status.as_ref().is_none_or(|(_, previous)| previous.is_signing);
        let was_timely = peer.late_at_us.is_none_or(|late_at_us| late_at_us + silence_us <= now_us);
        if is_delayed || is_behind {
            peer.late_at_us = Some(now_us);
        }
        let was_silent = peer.signing_at_us.is_none_or(|signing_at_us| signing_at_us + silence_us <= now_us);
        let is_signing = status.is_signing && status.is_caught_up;
        if is_signing {
            peer.signing_at_us = Some(now_us);
        }
        let has_changed = peer.status.as_ref().is_none_or(|(_, previous)| {
            (previous.is_yielding, &previous.late_seats) != (status.is_yielding, &status.late_seats)
        });
        peer.status = Some((now_us, status));
        has_changed || (was_silent && is_signing) || (was_timely && (is_delayed || is_behind))
    }

    pub(crate) fn set_waiting(&mut self, key: NetworkKey, is_waiting: bool) {
        self.peers.entry(key).and_modify(|peer| peer.is_waiting = is_waiting);
    }

    fn is_recent(&self, now_us: u64, time_us: Option<u64>) -> bool {
        time_us.is_some_and(|time_us| now_us < time_us + self.timeouts.get_silence_us())
    }

    /// Returns the finalized height in the status of `peer`, if that is recent.
    pub(crate) fn find_claimed_height(&self, now_us: u64, peer: &Peer) -> Option<Height> {
        let (received_at_us, status) = peer.status.as_ref()?;
        self.is_recent(now_us, Some(*received_at_us)).then_some(status.progress.finalized_height)
    }

    /// Iterates over the latest status of each peer.
    pub(crate) fn iterate_statuses(&self) -> impl Iterator<Item = (NetworkKey, &PeerStatus)> {
        self.iter().filter_map(|(key, peer)| Some((key, &peer.status.as_ref()?.1)))
    }

    /// Iterates over the recent statuses of the peers that have a seat in `set`.
    pub(super) fn iterate_recent_statuses(
        &self,
        now_us: u64,
        set: &TermSet,
    ) -> impl Iterator<Item = (SeatIndex, &PeerStatus)> {
        self.peers.values().filter_map(move |peer| {
            let (received_at_us, status) = peer.status.as_ref()?;
            set.find_seat(peer.vote_key).filter(|_| self.is_recent(now_us, Some(*received_at_us))).zip(Some(status))
        })
    }

    /// Returns the time from which the silence of `vote_key` is measured.
    pub(crate) fn get_signing_time_us(&self, vote_key: BlsPublicKey) -> u64 {
        self.iterate_with_key(vote_key).filter_map(|(_, peer)| peer.signing_at_us).fold(self.started_at_us, u64::max)
    }

    /// Returns whether another seat says that it yields, or will once it has the lists that this node has. Its own
    /// status can be late.
    pub(crate) fn is_yielding(&self, now_us: u64, terms: &Terms, term: Term, vote_key: BlsPublicKey) -> bool {
        let mut statuses = self.iterate_with_key(vote_key).filter_map(|(_, peer)| peer.status.as_ref());
        statuses.any(|(_, status)| status.is_yielding) || self.is_listed_by_quorum(now_us, terms, term, vote_key)
    }

    /// Returns the peer with `vote_key` whose status is the latest.
    pub(crate) fn find_seat_peer(&self, now_us: u64, vote_key: BlsPublicKey) -> Option<SeatPeer> {
        let statuses =
            self.iterate_with_key(vote_key).filter_map(|(key, peer)| Some((key, peer, peer.status.as_ref()?)));
        let (network_key, peer, (received_at_us, status)) = statuses.max_by_key(|(_, _, (time_us, _))| *time_us)?;
        Some(SeatPeer {
            network_key,
            status_age_ms: (now_us - received_at_us) / 1000,
            status_delay_ms: peer.status_delay_ms,
            execution_ms: status.execution_ms,
            finalized_height: status.progress.finalized_height,
            is_late: self.is_late(now_us, peer),
        })
    }

    /// Returns the peer with `vote_key`, unless it is silent.
    pub(crate) fn find_signing_peer(&self, now_us: u64, vote_key: BlsPublicKey) -> Option<NetworkKey> {
        self.iterate_with_key(vote_key).find(|(_, peer)| self.is_recent(now_us, peer.signing_at_us)).map(|(key, _)| key)
    }

    /// Iterates over the seats of `set` whose peers are not silent and satisfy `predicate`.
    fn select_seats(
        &self,
        now_us: u64,
        set: &TermSet,
        predicate: impl Fn(&Peer) -> bool,
    ) -> impl Iterator<Item = SeatIndex> {
        let peers =
            self.peers.values().filter(move |peer| predicate(peer) && self.is_recent(now_us, peer.signing_at_us));
        peers.filter_map(|peer| set.find_seat(peer.vote_key))
    }

    /// Returns whether any peer with a seat in `set` is not silent.
    pub(crate) fn has_reachable_seat(&self, now_us: u64, set: &TermSet) -> bool {
        self.select_seats(now_us, set, |_| true).next().is_some()
    }

    /// Returns whether seats with a third of the stake of `set` have recently reported their finalized heights. Every quorum
    /// includes one of them. A seat that does not sign counts too, and so does this node's own.
    pub(crate) fn has_claims_of_third(&self, now_us: u64, set: &TermSet) -> bool {
        let peers = self.peers.values().filter(|peer| self.find_claimed_height(now_us, peer).is_some());
        let seats = peers.filter_map(|peer| set.find_seat(peer.vote_key)).chain(set.own_seat);
        set.is_third(set.sum_stake(seats))
    }

    /// Returns whether the round watermark of `peer` follows the rounds. It does not in a suspension, or if a disk hangs.
    fn is_following(&self, now_us: u64, peer: &Peer) -> bool {
        peer.behind_since_us.is_none_or(|since_us| now_us < since_us + self.timeouts.get_staleness_us())
    }

    /// Returns the stake in `set` of the peers that are not silent and follow the rounds. While no round ends, it
    /// includes suspended seats, which resume as soon as a quorum answers them.
    pub(crate) fn sum_following_stake(&self, now_us: u64, set: &TermSet) -> Stake {
        set.sum_stake(self.select_seats(now_us, set, |peer| self.is_following(now_us, peer)))
    }

    /// The same with `own_seat`, and without the seats that have slow writes, no signature since a suspension, or no
    /// certificate for the round of their watermark.
    pub(crate) fn sum_reachable_stake(&self, now_us: u64, set: &TermSet, own_seat: Option<SeatIndex>) -> Stake {
        let has_certificate = |(_, status): &(u64, PeerStatus)| status.stored_round <= Some(status.progress.round);
        let is_active = |peer: &Peer| {
            peer.status.as_ref().is_some_and(has_certificate)
                && !peer.is_waiting
                && !peer.has_slow_writes
                && self.is_following(now_us, peer)
        };
        set.sum_stake(self.select_seats(now_us, set, is_active).chain(own_seat))
    }

    /// Returns whether `peer` said last that it signs, and a recent status was late or the next one is overdue.
    ///
    /// A seat whose link is congested is late for some nodes and silent for others, and only together are they a quorum.
    fn is_late(&self, now_us: u64, peer: &Peer) -> bool {
        let Timeouts { status_interval_us, rank_us } = self.timeouts;
        peer.status.as_ref().is_some_and(|(received_at_us, status)| {
            let is_overdue = now_us > received_at_us + status_interval_us + rank_us;
            status.is_signing && status.is_caught_up && (is_overdue || self.is_recent(now_us, peer.late_at_us))
        })
    }

    /// Returns the late seats. If they hold a third of the stake, the fault is this node's or the
    /// network's, and the list is empty. So the honest seats never all yield.
    pub(crate) fn build_late_list(&self, now_us: u64, set: &TermSet) -> SignerBitmap {
        let late_peers = self.peers.values().filter(|peer| self.is_late(now_us, peer));
        let seats: Vec<_> = late_peers.filter_map(|peer| set.find_seat(peer.vote_key)).collect();
        let is_plausible = !set.is_third(set.sum_stake(seats.iter().copied()));
        SignerBitmap::from_signers(set.get_seat_count(), seats.into_iter().filter(|_| is_plausible))
    }

    /// Returns whether a quorum of the set of `term` lists `vote_key` as late. Each list refers to the set of its
    /// sender's round, so a slow node keeps yielding during a handoff.
    pub(crate) fn is_listed_by_quorum(&self, now_us: u64, terms: &Terms, term: Term, vote_key: BlsPublicKey) -> bool {
        let find_seat = |term| terms.find_set(term)?.find_seat(Some(vote_key));
        let seat = find_seat(term);
        let is_listing = |(_, status): &(u64, PeerStatus)| {
            let status_term = status.progress.round.term;
            let seat = if status_term == term { seat } else { find_seat(status_term) };
            seat.is_some_and(|seat| status.late_seats.contains(seat))
        };
        let set = terms.get_set(term);
        let seats = self.select_seats(now_us, set, |peer| peer.status.as_ref().is_some_and(is_listing));
        set.set.is_quorum(set.sum_stake(seats))
    }

    /// Counts one response to `key`. Returns whether it is within the limit.
    pub(crate) fn count_response(&mut self, key: NetworkKey) -> bool {
        self.peers.get_mut(&key).is_some_and(|peer| {
            peer.response_count += 1;
            peer.response_count <= MAX_RESPONSE_COUNT
        })
    }

    pub(crate) fn reset_response_counts(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.response_count = 0);
    }

    /// Returns all peers, ordered by `get_priority`. Equal ones are in an order that `seed` selects, to spread the load.
    pub(crate) fn sort_peers<P: Ord>(
        &self,
        seed: u8,
        get_priority: impl Fn(NetworkKey, &Peer) -> P,
    ) -> Vec<NetworkKey> {
        let mut peers: Vec<_> = self.iter().collect();
        peers.rotate_left(usize::from(seed) % self.peers.len().max(1));
        peers.sort_by_cached_key(|(key, peer)| get_priority(*key, peer));
        peers.into_iter().map(|(key, _)| key).collect()
    }
}
