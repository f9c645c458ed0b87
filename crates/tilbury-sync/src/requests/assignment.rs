//! Assigns the open queries to peers, and applies the timeouts.
//!
//! A shared query goes to the least busy of the nearest sources, and also to an idle source once it is late. An attempt
//! occupies its peer until it is answered, even if another attempt has won. The only timeout is a peer's silence.
//!
//! A peer answers in order, so its answer to a later request shows that an earlier one was lost. While a query waits for
//! silent peers, each receives a small request as a *loss probe*. On a slow link its answer queues behind the data.

use tilbury_types::{NetworkKey, Outbound};

use super::attempt::Attempt;
use super::{HEDGE_DELAY_US, PeerRecord, Requests, SILENCE_TIMEOUT_US, Target, compute_hedge_delay_us};
use crate::protocol::{MAX_OPEN_REQUEST_COUNT, Request, SyncMessage};

/// Number of sources that share the queries. The others only hedge.
pub(super) const MAX_ACTIVE_SOURCE_COUNT: usize = 4;
/// Number of holders that may be asked at a time, so that hedges cannot flood a slow link. The next source replaces one
/// that fails or lacks the data.
const MAX_HOLDER_COUNT: usize = 12;

/// The sources that may be asked now, in order of preference.
struct SourceSelection {
    /// The sources that may hold the data. The first `active_count` share the queries.
    holders: Vec<NetworkKey>,
    active_count: usize,
    /// The sources that have lacked the data, as far as `holders` leaves room for them.
    lacking_peers: Vec<NetworkKey>,
}

impl Requests {
    /// Applies the timeouts and appends the requests that are due to `messages`. Returns the next deadline.
    pub(crate) fn send_requests(&mut self, now_us: u64, messages: &mut Vec<Outbound>) -> Option<u64> {
        let silent_peers: Vec<_> = self.iterate_timeouts().filter(|(_, time_us)| *time_us <= now_us).collect();
        silent_peers.into_iter().for_each(|(peer, _)| self.abandon_peer(peer, "the peer is silent"));
        let (sources, (mut hedge_deadline_us, mut is_blocked)) =
            (self.select_sources(), self.send_chunk_requests(now_us, messages));
        let query_ids: Vec<u64> = self
            .queries
            .iter()
            .filter(|(_, open)| !open.is_answered && open.target != Target::ChunkHolders)
            .map(|(id, _)| *id)
            .collect();
        let mut are_holders_occupied = false;
        for query_id in query_ids {
            let open = &self.queries[&query_id];
            let (is_shared, is_refused) = (open.target == Target::AnySource, !open.refusers.is_empty());
            if are_holders_occupied && is_shared && !is_refused && self.iterate_attempts(query_id).next().is_none() {
                continue;
            }
            let mut choice = self.choose_peer(query_id, &sources);
            while let Some((peer, _)) = choice.filter(|(_, time_us)| *time_us <= now_us) {
                messages.push(self.start_attempt(query_id, peer, now_us));
                choice = self.choose_peer(query_id, &sources);
            }
            hedge_deadline_us = hedge_deadline_us.into_iter().chain(choice.map(|(_, time_us)| time_us)).min();
            let is_unassigned = is_shared && self.iterate_attempts(query_id).next().is_none();
            if is_unassigned && self.iterate_candidates(query_id, &sources.holders).next().is_none() {
                self.lose_query(query_id);
            } else {
                is_blocked |= choice.is_none();
                are_holders_occupied |= is_unassigned && !is_refused;
            }
        }
        let probe_deadline_us = is_blocked.then(|| self.send_loss_probes(now_us, messages)).flatten();
        self.iterate_timeouts().map(|(_, time_us)| time_us).chain(hedge_deadline_us).chain(probe_deadline_us).min()
    }

    /// The nearest peers of the best class are active. The others keep their order, so that faulty peers near the node
    /// cannot take all hedges too.
    fn select_sources(&self) -> SourceSelection {
        let mut peers: Vec<_> = self.sources.iter().copied().filter(|peer| !self.has_failed(peer)).collect();
        peers.sort_by_cached_key(|peer| self.ranking.get_class(peer));
        let (others, mut lacking_peers): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|peer| self.get_record(peer).lacked_us.is_none());
        let is_best = |peer: &NetworkKey| self.ranking.get_class(peer) == self.ranking.get_class(&others[0]);
        let mut active_peers: Vec<_> = others.iter().copied().take_while(is_best).collect();
        active_peers.sort_by_cached_key(|peer| self.ranking.get_distance_us(peer));
        active_peers.truncate(MAX_ACTIVE_SOURCE_COUNT);
        let hedging_peers = others.iter().filter(|peer| !active_peers.contains(peer));
        let holders: Vec<_> = active_peers.iter().chain(hedging_peers).copied().take(MAX_HOLDER_COUNT).collect();
        // Without a holder the queries must end. Overlapping slow refusals would keep them open for ever.
        lacking_peers.truncate(if holders.is_empty() { 0 } else { MAX_HOLDER_COUNT - holders.len() });
        SourceSelection { holders, active_count: active_peers.len(), lacking_peers }
    }

    /// Iterates over those of `peers` that have not refused the query.
    fn iterate_candidates(
        &self,
        query_id: u64,
        peers: &[NetworkKey],
    ) -> impl Iterator<Item = (NetworkKey, PeerRecord)> {
        let refusers = &self.queries[&query_id].refusers;
        peers.iter().filter(|peer| !refusers.contains(peer)).map(|peer| (*peer, self.get_record(peer)))
    }

    /// Returns the peer for the next attempt at a query, and the time for that attempt.
    fn choose_peer(&self, query_id: u64, sources: &SourceSelection) -> Option<(NetworkKey, u64)> {
        let open = &self.queries[&query_id];
        let has_room = |record: &PeerRecord| record.attempt_count < MAX_OPEN_REQUEST_COUNT;
        let is_idle = |(_, record): &(NetworkKey, PeerRecord)| record.attempt_count == 0;
        let last_sent_us = self.iterate_attempts(query_id).map(|attempt| attempt.sent_us).max();
        if let Target::Peer(peer) = open.target {
            return (last_sent_us.is_none() && has_room(&self.get_record(&peer))).then_some((peer, 0));
        }
        let mut idle_holders = self.iterate_candidates(query_id, &sources.holders).filter(is_idle);
        let Some(last_sent_us) = last_sent_us else {
            let active_sources = self.iterate_candidates(query_id, &sources.holders).take(sources.active_count);
            let choice = (active_sources.filter(|(_, record)| has_room(record)))
                .min_by_key(|(_, record)| (record.attempt_count, record.duration_us / HEDGE_DELAY_US));
            // Attempts at queries that have ended can occupy the active sources for long.
            let is_useful = |attempt: &Attempt| !attempt.is_overdue && self.queries.contains_key(&attempt.query_id);
            let choice = choice.or_else(|| idle_holders.next().filter(|_| !self.attempts.values().any(is_useful)));
            return choice.map(|(peer, _)| (peer, 0));
        };
        if self.iterate_attempts(query_id).count() < open.refusers.len()
            && let Some((peer, _)) = idle_holders.next()
        {
            return Some((peer, 0));
        }
        let sending_count = self.iterate_attempts(query_id).filter(|attempt| self.is_sending(attempt)).count();
        let late_us = last_sent_us + compute_hedge_delay_us(sending_count);
        let get_time_us = |record: PeerRecord| {
            let readmission_us = record.lacked_us.map_or(0, |lacked_us| lacked_us + SILENCE_TIMEOUT_US);
            // A duration within a round trip says nothing about bandwidth, and must not favour peers that never answer.
            let duration_us = if record.duration_us > HEDGE_DELAY_US { record.duration_us } else { 0 };
            readmission_us.max(late_us + 2 * duration_us)
        };
        let lacking_peers = sources.lacking_peers.iter().map(|peer| (*peer, self.get_record(peer)));
        // The other queries of an overtaken peer need not wait for an idle source one by one.
        let is_slow = |peer: &NetworkKey| self.ranking.slow_peers.contains(peer);
        let is_overtaken = sending_count == 0 && self.iterate_attempts(query_id).all(|attempt| is_slow(&attempt.peer));
        let is_free =
            |it: &(NetworkKey, PeerRecord)| is_idle(it) || (is_overtaken && !is_slow(&it.0) && has_room(&it.1));
        let free_holders = self.iterate_candidates(query_id, &sources.holders).filter(is_free);
        let free_sources = free_holders.chain(lacking_peers.filter(is_idle));
        free_sources.map(|(peer, record)| (peer, get_time_us(record))).min_by_key(|(_, time_us)| *time_us)
    }

    /// Probes each busy peer once per hedge delay of silence, or of waiting for a request that it has passed over.
    /// Returns the time of the next probe.
    fn send_loss_probes(&mut self, now_us: u64, messages: &mut Vec<Outbound>) -> Option<u64> {
        let send_probe = |(peer, record): (&NetworkKey, &mut PeerRecord)| {
            let mut earlier_attempts = self.attempts.range(..record.answered_id).map(|(_, attempt)| attempt);
            let passed_attempt = earlier_attempts.find(|attempt| attempt.peer == *peer && !attempt.is_overdue);
            let start_us = passed_attempt.map_or(record.active_us, |attempt| attempt.sent_us.min(record.active_us));
            let get_due_us = |record: &PeerRecord| {
                start_us.max(record.loss_probe.map_or(0, |(_, sent_us)| sent_us)) + HEDGE_DELAY_US
            };
            if get_due_us(record) <= now_us {
                self.last_id += 1;
                record.loss_probe = Some((self.last_id, now_us));
                messages
                    .push(SyncMessage::Request { id: self.last_id, request: Request::Inventory }.to_outbound(*peer));
            }
            get_due_us(record)
        };
        self.peers.iter_mut().filter(|(_, record)| record.attempt_count > 0).map(send_probe).min()
    }

    /// The holders of a snapshot have no timeout. Hedges replace a silent one, and many of them can share a slow link.
    fn iterate_timeouts(&self) -> impl Iterator<Item = (NetworkKey, u64)> {
        let busy_peers =
            self.peers.iter().filter(|(peer, record)| record.attempt_count > 0 && !self.chunk_holders.contains(peer));
        busy_peers.map(|(peer, record)| (*peer, record.active_us + SILENCE_TIMEOUT_US))
    }

    fn iterate_attempts(&self, query_id: u64) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(move |attempt| attempt.query_id == query_id && !attempt.is_overdue)
    }

    pub(super) fn start_attempt(&mut self, query_id: u64, peer: NetworkKey, now_us: u64) -> Outbound {
        let request = self.queries[&query_id].request;
        let record = self.peers.entry(peer).or_default();
        if record.attempt_count == 0 {
            record.active_us = now_us - record.carried_silence_us;
            record.service_start_us = now_us;
        }
        record.attempt_count += 1;
        self.last_id += 1;
        self.attempts.insert(self.last_id, Attempt::new(query_id, peer, now_us, record.received_size, &request));
        tracing::debug!(id = self.last_id, query_id, %peer, ?request, "sending a sync request");
        SyncMessage::Request { id: self.last_id, request }.to_outbound(peer)
    }
}
