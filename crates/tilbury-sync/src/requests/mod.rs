//! Assigns queries to peers, hedges them, and reassembles the responses.
//!
//! A *direct* query goes to one named peer. A *shared* query goes to the least busy of the first sources, and also to an
//! idle source once it is late. An attempt occupies its peer until it is answered, even if another attempt has won, and a
//! peer that a later attempt has overtaken is asked last. The only timeout is a peer's silence.
//!
//! A peer answers in order, so its answer to a later request shows that an earlier one was lost. While a query waits for
//! silent peers, each receives a small request as a *loss probe*. On a slow link its answer queues behind the data.

mod attempt;

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{NetworkKey, Outbound};

use self::attempt::Attempt;
use crate::protocol::{MAX_OPEN_REQUEST_COUNT, Request, SyncMessage};
use crate::query::Query;

/// Time without a fragment after which a peer with open requests has failed.
pub(crate) const SILENCE_TIMEOUT_US: u64 = 4_000_000;
/// Time without a response after which another source is asked too. It exceeds any round trip.
pub(crate) const HEDGE_DELAY_US: u64 = 500_000;
/// Time between two requests up to which a peer's concurrent jobs may answer them out of order.
const REORDERING_WINDOW_US: u64 = HEDGE_DELAY_US / 2;
/// Number of sources that share the queries. The others only hedge.
const MAX_ACTIVE_SOURCE_COUNT: usize = 4;
/// Number of bytes from one peer during an attempt, from which this node's own link may be what delays it.
const MIN_LINK_LOAD_SIZE: u64 = 16 << 10;

/// Who may answer a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    /// Any source. The query is lost when no source is left that may hold the data.
    AnySource,
    /// One peer. The query is lost if that peer lacks the data, sends invalid data or is silent.
    Peer(NetworkKey),
    /// The same, except that the peer has no timeout, because a repetition would load a slow link further.
    PeerWithRetries(NetworkKey),
}

impl Target {
    pub(crate) fn get_peer(self) -> Option<NetworkKey> {
        match self {
            Self::AnySource => None,
            Self::Peer(peer) | Self::PeerWithRetries(peer) => Some(peer),
        }
    }
}

#[derive(Debug)]
struct OpenQuery {
    query: Query,
    target: Target,
    /// Whether a response is being checked.
    is_answered: bool,
    /// Number of sources that lacked the data. As many are asked at once, so that a search of all takes few round trips.
    refusal_count: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct PeerRecord {
    /// Number of attempts that are not overdue.
    attempt_count: usize,
    /// When it last sent a fragment, or was last asked while idle.
    active_us: u64,
    /// Its silence before its attempts were found lost. It counts towards the timeout of the next ones.
    carried_silence_us: u64,
    /// The ID and the time of its latest loss probe.
    loss_probe: Option<(u64, u64)>,
    received_size: u64,
    /// The time that its latest response took.
    duration_us: u64,
    /// When it last lacked the data of a shared query. Until it has answered one again, it only hedges.
    lacked_us: Option<u64>,
    /// Whether it has failed only by not answering in time, which this node's own link may have caused.
    is_late: bool,
}

/// A complete response, which must be followed by [`Requests::accept_response`] or [`Requests::reject_response`].
#[derive(Debug)]
pub(crate) struct Answer {
    pub(crate) query_id: u64,
    pub(crate) query: Query,
    pub(crate) fragments: Vec<Vec<u8>>,
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    last_id: u64,
    /// In order of urgency.
    queries: BTreeMap<u64, OpenQuery>,
    attempts: BTreeMap<u64, Attempt>,
    /// The peers for shared queries, in order of preference.
    sources: Vec<NetworkKey>,
    peers: BTreeMap<NetworkKey, PeerRecord>,
    failed_peers: BTreeSet<NetworkKey>,
    /// The peers that were overtaken since they last answered first. They outlast a sync.
    slow_peers: BTreeSet<NetworkKey>,
    losses: Vec<Target>,
}

impl Requests {
    /// `first_id` must differ between processes, because a peer may still answer the requests of an earlier one.
    pub(crate) fn new(first_id: u64) -> Self {
        Self { last_id: first_id, ..Self::default() }
    }

    /// Forgets everything about the sync that has ended, and returns its failed peers.
    pub(crate) fn reset(&mut self) -> BTreeSet<NetworkKey> {
        let slow_peers = std::mem::take(&mut self.slow_peers);
        std::mem::replace(self, Self { slow_peers, ..Self::new(self.last_id) }).failed_peers
    }

    /// Cancels all queries, and names the sources of the next ones.
    pub(crate) fn replace_sources(&mut self, sources: Vec<NetworkKey>) {
        self.queries.clear();
        self.losses.clear();
        self.peers.values_mut().for_each(|record| record.lacked_us = None);
        self.sources = sources;
    }

    /// Lets a peer that has just connected take the shared queries that the other sources leave. Requests from before
    /// its connection are lost.
    pub(crate) fn add_source(&mut self, peer: NetworkKey) {
        self.mark_overdue(peer, |_| true);
        self.sources.extend((!self.sources.contains(&peer)).then_some(peer));
    }

    pub(crate) fn remove_peer(&mut self, peer: NetworkKey) {
        self.slow_peers.remove(&peer);
        self.sources.retain(|source| *source != peer);
        self.abandon_peer(peer, "the peer has disconnected");
    }

    /// Returns whether a source has lacked the data of a shared query.
    pub(crate) fn has_lacking_source(&self) -> bool {
        self.iterate_sources().any(|(_, record)| record.lacked_us.is_some())
    }

    /// Returns whether as many sources as share the queries have lacked the data of one query.
    pub(crate) fn has_widely_refused_query(&self) -> bool {
        self.queries.values().any(|open| open.refusal_count >= MAX_ACTIVE_SOURCE_COUNT)
    }

    /// Cancels the queries for [`Target::Peer`].
    pub(crate) fn cancel_direct_queries(&mut self) {
        self.queries.retain(|_, open| !matches!(open.target, Target::Peer(_)));
        self.losses.retain(|target| !matches!(target, Target::Peer(_)));
    }

    /// Returns whether `peer` has failed by anything but its silence.
    pub(crate) fn is_excluded(&self, peer: &NetworkKey) -> bool {
        self.has_failed(peer) && !self.get_record(peer).is_late
    }

    pub(crate) fn add_query(&mut self, query: Query, target: Target) {
        self.last_id += 1;
        self.queries.insert(self.last_id, OpenQuery { query, target, is_answered: false, refusal_count: 0 });
    }

    pub(crate) fn has_failed(&self, peer: &NetworkKey) -> bool {
        self.failed_peers.contains(peer)
    }

    /// Excludes `peer` from shared queries for the rest of this sync.
    pub(crate) fn fail_peer(&mut self, peer: NetworkKey, reason: &dyn std::fmt::Display) {
        self.peers.entry(peer).or_default().is_late = false;
        if self.failed_peers.insert(peer) {
            tracing::info!(%peer, %reason, "sync from a peer failed");
        }
    }

    /// Records that `peer` lacks the data that shared queries will ask for.
    pub(crate) fn demote_source(&mut self, peer: NetworkKey, now_us: u64) {
        self.peers.entry(peer).or_default().lacked_us = Some(now_us);
    }

    /// Returns the number of bytes that `peer` has sent in this sync.
    pub(crate) fn get_received_size(&self, peer: &NetworkKey) -> u64 {
        self.get_record(peer).received_size
    }

    fn get_record(&self, peer: &NetworkKey) -> PeerRecord {
        self.peers.get(peer).copied().unwrap_or_default()
    }

    /// Handles a message that is not a request.
    pub(crate) fn receive_message(&mut self, now_us: u64, peer: NetworkKey, message: SyncMessage) -> Option<Answer> {
        let (SyncMessage::Fragment { id, .. } | SyncMessage::Unavailable { id }) = message else { return None };
        let probe = self.get_record(&peer).loss_probe.filter(|(probe_id, _)| *probe_id == id);
        let attempt = self.attempts.get(&id).filter(|attempt| attempt.peer == peer);
        let sent_us = attempt.map(|attempt| attempt.sent_us).or(probe.map(|(_, sent_us)| sent_us))?;
        self.release_lost_attempts(peer, sent_us, now_us);
        let attempt = self.attempts.get_mut(&id)?;
        let record = self.peers.entry(peer).or_default();
        if let SyncMessage::Fragment { index, count, bytes, .. } = message {
            let size = bytes.len() as u64;
            attempt.add_fragment(index, count, bytes).then_some(())?;
            (record.active_us, record.carried_silence_us) = (now_us, 0);
            record.received_size += size;
            attempt.is_complete().then_some(())?;
            if std::mem::take(&mut record.is_late) {
                self.failed_peers.remove(&peer);
            }
            record.duration_us = now_us - attempt.sent_us;
        }
        let attempt = self.attempts.remove(&id)?;
        record.attempt_count -= usize::from(!attempt.is_overdue);
        let query_id = attempt.query_id;
        let open = self.queries.get_mut(&query_id).filter(|open| !open.is_answered)?;
        if attempt.is_complete() {
            (open.is_answered, record.lacked_us) = (true, None);
            let is_overtaken = |other: &&Attempt| other.query_id == query_id && other.sent_us < attempt.sent_us;
            self.slow_peers.extend(self.attempts.values().filter(is_overtaken).map(|other| other.peer));
            self.slow_peers.remove(&peer);
            return Some(Answer { query_id, query: open.query.clone(), fragments: attempt.into_fragments() });
        }
        open.refusal_count += 1;
        match open.target.get_peer() {
            Some(_) => self.lose_query(query_id),
            None => self.demote_source(peer, now_us),
        }
        None
    }

    /// Stops waiting for the attempts that `peer` would have answered before a request of `answered_us`.
    fn release_lost_attempts(&mut self, peer: NetworkKey, answered_us: u64, now_us: u64) {
        if self.mark_overdue(peer, |attempt| attempt.sent_us + REORDERING_WINDOW_US <= answered_us) > 0 {
            let record = self.peers.entry(peer).or_default();
            record.carried_silence_us = now_us - record.active_us;
            self.slow_peers.insert(peer);
        }
    }

    /// Marks the selected attempts of `peer` as overdue, and drops those that were. Returns the number of marked ones.
    fn mark_overdue(&mut self, peer: NetworkKey, is_selected: impl Fn(&Attempt) -> bool) -> usize {
        let is_selected = |attempt: &Attempt| attempt.peer == peer && is_selected(attempt);
        let count = self.attempts.values().filter(|attempt| is_selected(attempt) && !attempt.is_overdue).count();
        if count > 0 {
            self.attempts
                .retain(|_, attempt| !is_selected(attempt) || !std::mem::replace(&mut attempt.is_overdue, true));
            self.peers.entry(peer).or_default().attempt_count -= count;
        }
        count
    }

    /// Ends the query and returns it, unless it was cancelled.
    pub(crate) fn accept_response(&mut self, query_id: u64) -> Option<Query> {
        self.queries.remove(&query_id).map(|open| open.query)
    }

    pub(crate) fn reject_response(&mut self, query_id: u64, peer: NetworkKey, reason: &dyn std::fmt::Display) {
        self.fail_peer(peer, reason);
        match self.queries.get_mut(&query_id) {
            Some(open) if open.target == Target::AnySource => open.is_answered = false,
            _ => self.lose_query(query_id),
        }
    }

    fn lose_query(&mut self, query_id: u64) {
        self.losses.extend(self.queries.remove(&query_id).map(|open| open.target));
    }

    /// Returns the target of the oldest query that has ended without a response.
    pub(crate) fn take_loss(&mut self) -> Option<Target> {
        (!self.losses.is_empty()).then(|| self.losses.remove(0))
    }

    /// Stops waiting for `peer`. A late response makes it a source again.
    fn abandon_peer(&mut self, peer: NetworkKey, reason: &str) {
        if self.get_record(&peer).attempt_count == 0 {
            return;
        }
        let is_late = !self.has_failed(&peer);
        self.fail_peer(peer, &reason);
        let record = self.peers.entry(peer).or_default();
        (record.carried_silence_us, record.is_late) = (0, is_late);
        self.mark_overdue(peer, |_| true);
        let is_lost = |open: &OpenQuery| open.target == Target::Peer(peer) && !open.is_answered;
        let lost_ids: Vec<u64> = self.queries.iter().filter(|(_, open)| is_lost(open)).map(|(id, _)| *id).collect();
        lost_ids.into_iter().for_each(|query_id| self.lose_query(query_id));
    }

    /// Applies the timeouts and appends the requests that are due to `messages`. Returns the next deadline.
    pub(crate) fn send_requests(&mut self, now_us: u64, messages: &mut Vec<Outbound>) -> Option<u64> {
        let silent_peers: Vec<_> = self.iterate_timeouts().filter(|(_, time_us)| *time_us <= now_us).collect();
        silent_peers.into_iter().for_each(|(peer, _)| self.abandon_peer(peer, "the peer is silent"));
        let mut hedge_deadline_us = None;
        let query_ids: Vec<u64> =
            self.queries.iter().filter(|(_, open)| !open.is_answered).map(|(id, _)| *id).collect();
        for query_id in query_ids {
            while let Some((peer, time_us)) = self.choose_peer(query_id) {
                if time_us > now_us {
                    hedge_deadline_us = Some(hedge_deadline_us.map_or(time_us, |other: u64| other.min(time_us)));
                    break;
                }
                messages.push(self.start_attempt(query_id, peer, now_us));
            }
            let is_shared = self.queries[&query_id].target == Target::AnySource;
            if is_shared && self.iterate_attempts(query_id).next().is_none() && self.iterate_holders().next().is_none()
            {
                self.lose_query(query_id);
            }
        }
        let is_blocked = self.queries.iter().any(|(id, open)| !open.is_answered && self.choose_peer(*id).is_none());
        let probe_deadline_us = is_blocked.then(|| self.send_loss_probes(now_us, messages)).flatten();
        self.iterate_timeouts().map(|(_, time_us)| time_us).chain(hedge_deadline_us).chain(probe_deadline_us).min()
    }

    /// Probes each busy peer once per hedge delay of silence. Returns the time of the next probe.
    fn send_loss_probes(&mut self, now_us: u64, messages: &mut Vec<Outbound>) -> Option<u64> {
        let get_due_us = |record: &PeerRecord| {
            record.active_us.max(record.loss_probe.map_or(0, |(_, sent_us)| sent_us)) + HEDGE_DELAY_US
        };
        let send_probe = |(peer, record): (&NetworkKey, &mut PeerRecord)| {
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

    fn iterate_timeouts(&self) -> impl Iterator<Item = (NetworkKey, u64)> {
        let has_timeout = |peer| self.queries.values().all(|open| open.target != Target::PeerWithRetries(peer));
        let busy_peers =
            self.peers.iter().filter(move |(peer, record)| record.attempt_count > 0 && has_timeout(**peer));
        busy_peers.map(|(peer, record)| (*peer, record.active_us + SILENCE_TIMEOUT_US))
    }

    fn iterate_attempts(&self, query_id: u64) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(move |attempt| attempt.query_id == query_id && !attempt.is_overdue)
    }

    fn iterate_sources(&self) -> impl Iterator<Item = (NetworkKey, PeerRecord)> {
        let select_peers = |is_slow| self.sources.iter().filter(move |peer| self.slow_peers.contains(peer) == is_slow);
        let peers = select_peers(false).chain(select_peers(true));
        peers.filter(|peer| !self.has_failed(peer)).map(|peer| (*peer, self.get_record(peer)))
    }

    /// Iterates over the sources that may hold the data.
    fn iterate_holders(&self) -> impl Iterator<Item = (NetworkKey, PeerRecord)> {
        self.iterate_sources().filter(|(_, record)| record.lacked_us.is_none())
    }

    /// Returns the peer for the next attempt at a query, and the time for that attempt.
    fn choose_peer(&self, query_id: u64) -> Option<(NetworkKey, u64)> {
        let has_room = |record: &PeerRecord| record.attempt_count < MAX_OPEN_REQUEST_COUNT;
        let last_sent_us = self.iterate_attempts(query_id).map(|attempt| attempt.sent_us).max();
        if let Some(peer) = self.queries[&query_id].target.get_peer() {
            return (last_sent_us.is_none() && has_room(&self.get_record(&peer))).then_some((peer, 0));
        }
        let Some(last_sent_us) = last_sent_us else {
            let is_slow = |peer: &NetworkKey| self.slow_peers.contains(peer);
            let are_all_slow = self.iterate_holders().all(|(peer, _)| is_slow(&peer));
            let active_sources =
                self.iterate_holders().filter(|(peer, _)| is_slow(peer) == are_all_slow).take(MAX_ACTIVE_SOURCE_COUNT);
            let choice = (active_sources.filter(|(_, record)| has_room(record)))
                .min_by_key(|(_, record)| (record.attempt_count, record.duration_us / HEDGE_DELAY_US));
            // If the first sources are all occupied, an idle one takes the query: they may be occupied for long.
            let choice = choice.or_else(|| self.find_substitute());
            return choice.map(|(peer, _)| (peer, 0));
        };
        if self.iterate_attempts(query_id).count() < self.queries[&query_id].refusal_count
            && let Some((peer, _)) = self.iterate_holders().find(|(_, record)| record.attempt_count == 0)
        {
            return Some((peer, 0));
        }
        // Peers that are sending may be limited by this node's own link, which further attempts would only load.
        let is_sending =
            |attempt: &&Attempt| self.get_received_size(&attempt.peer) >= attempt.initial_size + MIN_LINK_LOAD_SIZE;
        let sending_count = self.iterate_attempts(query_id).filter(is_sending).count().min(8);
        let late_us = last_sent_us + (HEDGE_DELAY_US << (2 * sending_count));
        let get_time_us = |record: PeerRecord| {
            let readmission_us = record.lacked_us.map_or(0, |lacked_us| lacked_us + SILENCE_TIMEOUT_US);
            readmission_us.max(late_us + 2 * record.duration_us)
        };
        let idle_sources = self.iterate_sources().filter(|(_, record)| record.attempt_count == 0);
        idle_sources.map(|(peer, record)| (peer, get_time_us(record))).min_by_key(|(_, time_us)| *time_us)
    }

    /// Returns an idle holder, if every attempt of the busy ones is at a query that has ended.
    fn find_substitute(&self) -> Option<(NetworkKey, PeerRecord)> {
        let is_useful = |attempt: &Attempt| !attempt.is_overdue && self.queries.contains_key(&attempt.query_id);
        let idle_holder = self.iterate_holders().find(|(_, record)| record.attempt_count == 0);
        idle_holder.filter(|_| !self.attempts.values().any(is_useful))
    }

    fn start_attempt(&mut self, query_id: u64, peer: NetworkKey, now_us: u64) -> Outbound {
        let request = self.queries[&query_id].query.to_request();
        let record = self.peers.entry(peer).or_default();
        if record.attempt_count == 0 {
            record.active_us = now_us - record.carried_silence_us;
        }
        record.attempt_count += 1;
        self.last_id += 1;
        self.attempts.insert(
            self.last_id,
            Attempt::new(query_id, peer, now_us, record.received_size, request.get_max_fragment_count()),
        );
        SyncMessage::Request { id: self.last_id, request }.to_outbound(peer)
    }
}
