//! Spreads the queries for a snapshot's chunks over all of its holders.
//!
//! A peer answers in order, so its queue takes its length times its *service time*, the time that it needs for one chunk. A query
//! goes to the holder whose queue ends first. Each holder first gets one chunk, which measures it, so a
//! faulty one delays only that chunk.
//!
//! A late query also goes to a holder that should answer in half the time. The node's own link slows all holders alike, so it causes
//! no hedge. The number of attempts at a query at most doubles per hedge delay.

use std::collections::{BTreeMap, BTreeSet};

use siphasher::sip::SipHasher13;
use tilbury_types::{NetworkKey, Outbound};

use super::attempt::Attempt;
use super::{HEDGE_DELAY_US, MIN_MEASURED_CHUNK_SIZE, Requests, Target, compute_hedge_delay_us};
use crate::protocol::MAX_OPEN_CHUNK_COUNT;

/// Time between two comparisons of a late query's holders with the others.
const COMPARISON_INTERVAL_US: u64 = HEDGE_DELAY_US / 4;
/// Number of chunks that wait for their verification from which no further one is requested.
const MAX_UNVERIFIED_COUNT: usize = 4;

struct Holder {
    peer: NetworkKey,
    is_seated: bool,
    is_slow: bool,
    is_measured: bool,
    queue_length: usize,
    /// Its latest service time, or the time since it last answered if that is longer.
    service_us: u64,
    distance_us: u64,
}

impl Holder {
    /// Returns the time that it would take to answer one more request.
    fn estimate_next_us(&self) -> u64 {
        (self.queue_length as u64 + 1) * self.service_us
    }
}

/// The attempts at one query.
#[derive(Default)]
struct QueryAttempts {
    /// The peer and the start time of each, in ascending order of time.
    requests: Vec<(NetworkKey, u64)>,
    /// The least time that one of them is expected to take from now on.
    remaining_us: Option<u64>,
    sending_count: usize,
    is_half_received: bool,
}

impl QueryAttempts {
    /// Records an attempt at the end of the queue of `holder`.
    fn push_attempt(&mut self, holder: &mut Holder, sent_us: u64) {
        let remaining_us = holder.estimate_next_us();
        holder.queue_length += 1;
        self.requests.push((holder.peer, sent_us));
        self.remaining_us = Some(self.remaining_us.map_or(remaining_us, |other_us| other_us.min(remaining_us)));
    }
}

impl Requests {
    /// Returns the holders that have refused a chunk that is still missing.
    pub(crate) fn list_chunk_refusers(&self) -> BTreeSet<NetworkKey> {
        let queries = self.queries.values().filter(|open| open.target == Target::ChunkHolders);
        queries.flat_map(|open| open.refusers.iter().copied()).collect()
    }

    /// Ends the download of chunks. A holder with an outstanding response is reported only if it has been overtaken.
    pub(crate) fn release_chunk_holders(&mut self) {
        // On a slow link, one holder's responses can starve those of another.
        let is_link_fast = self.chunk_service_us.take().is_some_and(|service_us| service_us < HEDGE_DELAY_US);
        for peer in std::mem::take(&mut self.chunk_holders) {
            if self.mark_overdue(peer, |_| true) > 0 && is_link_fast && self.ranking.slow_peers.contains(&peer) {
                self.replaced_holders.insert(peer);
            }
        }
    }

    fn describe_holder(&self, peer: NetworkKey, now_us: u64) -> Holder {
        let (record, is_slow) = (self.get_record(&peer), self.ranking.slow_peers.contains(&peer));
        let waiting_us = if record.attempt_count > 0 { now_us - record.service_start_us } else { 0 };
        let measured_us = Some(record.chunk_service_us).filter(|service_us| *service_us > 0);
        let service_us = measured_us.or(self.chunk_service_us).unwrap_or(1).max(waiting_us);
        Holder {
            peer,
            is_seated: self.ranking.is_seated(&peer),
            is_slow,
            is_measured: measured_us.is_some(),
            queue_length: 0,
            service_us: service_us + if is_slow { HEDGE_DELAY_US } else { 0 },
            distance_us: self.ranking.get_distance_us(&peer),
        }
    }

    /// Appends the requests for chunks that are due to `messages`. Returns the next deadline, and whether a due query waits.
    pub(super) fn send_chunk_requests(&mut self, now_us: u64, messages: &mut Vec<Outbound>) -> (Option<u64>, bool) {
        let usable_peers = self.chunk_holders.iter().filter(|peer| self.is_usable(peer));
        let mut holders = Vec::from_iter(usable_peers.map(|peer| self.describe_holder(*peer, now_us)));
        let open_queries =
            self.queries.iter().filter(|(_, open)| open.target == Target::ChunkHolders && !open.is_answered);
        let mut queries = BTreeMap::from_iter(open_queries.map(|(id, _)| (*id, QueryAttempts::default())));
        for attempt in self.attempts.values().filter(|attempt| attempt.is_chunk && !attempt.is_overdue) {
            let Some(holder) = holders.iter_mut().find(|holder| holder.peer == attempt.peer) else { continue };
            let Some(attempts) = queries.get_mut(&attempt.query_id) else {
                holder.queue_length += 1;
                continue;
            };
            attempts.push_attempt(holder, attempt.sent_us);
            attempts.sending_count += usize::from(self.is_sending(attempt));
            attempts.is_half_received |= attempt.is_half_received();
        }

        let unverified_count =
            self.queries.values().filter(|open| open.query.is_some() && open.response.is_some()).count();
        let (mut deadlines_us, mut is_blocked) = (Vec::new(), false);
        for (query_id, mut attempts) in queries {
            let refusers = &self.queries[&query_id].refusers;
            if self.chunk_holders.iter().all(|peer| refusers.contains(peer) || self.is_excluded(peer)) {
                self.lose_query(query_id);
                continue;
            }
            if unverified_count >= MAX_UNVERIFIED_COUNT && attempts.requests.is_empty() {
                continue;
            }
            while self.get_due_time_us(&attempts) <= now_us
                && let Some(holder) = self.choose_holder(query_id, &attempts, &mut holders)
            {
                attempts.push_attempt(holder, now_us);
                messages.push(self.start_attempt(query_id, holder.peer, now_us));
            }
            let due_us = self.get_due_time_us(&attempts);
            is_blocked |= due_us <= now_us;
            deadlines_us.push(if due_us <= now_us { now_us + COMPARISON_INTERVAL_US } else { due_us });
        }
        (deadlines_us.into_iter().min(), is_blocked)
    }

    /// Returns the time from which a query may have a further attempt.
    fn get_due_time_us(&self, attempts: &QueryAttempts) -> u64 {
        let Some((_, median_sent_us)) = attempts.requests.get(attempts.requests.len() / 2) else { return 0 };
        median_sent_us
            + match self.chunk_service_us {
                Some(_) => compute_hedge_delay_us(attempts.sending_count.min(1)),
                // Until a chunk has arrived, a slow link looks like slow peers.
                None => compute_hedge_delay_us(attempts.sending_count) << u8::from(attempts.is_half_received),
            }
    }

    fn choose_holder<'a>(
        &self,
        query_id: u64,
        attempts: &QueryAttempts,
        holders: &'a mut [Holder],
    ) -> Option<&'a mut Holder> {
        let is_quicker = |holder: &Holder| match (attempts.remaining_us, self.chunk_service_us) {
            (None, _) => true,
            (Some(_), None) => holder.queue_length == 0,
            (Some(remaining_us), Some(_)) => 2 * holder.estimate_next_us() < remaining_us,
        };
        let refusers = &self.queries[&query_id].refusers;
        let is_candidate = |holder: &Holder| {
            holder.queue_length < MAX_OPEN_CHUNK_COUNT
                && is_quicker(holder)
                && !refusers.contains(&holder.peer)
                && attempts.requests.iter().all(|(peer, _)| *peer != holder.peer)
        };
        // Network keys are free, so peers without a seat are tried one at a time while a seat can serve.
        let is_unknown = |holder: &Holder| !holder.is_seated && !holder.is_measured;
        let has_seat = holders.iter().any(|holder| holder.is_seated && !holder.is_slow && is_candidate(holder));
        let has_trial = holders.iter().any(|holder| is_unknown(holder) && !holder.is_slow && holder.queue_length > 0);
        let allows_unknown =
            !has_seat || (!has_trial && attempts.requests.is_empty() && self.chunk_service_us.is_some());
        let candidates =
            holders.iter_mut().filter(|holder| (allows_unknown || !is_unknown(holder)) && is_candidate(holder));
        let is_untried = |holder: &Holder| !holder.is_measured && !holder.is_slow && holder.queue_length == 0;
        // The nearest holder gets the head. Later ties are pseudorandom, so that near faulty ones cannot fill the first window.
        let hasher = SipHasher13::new_with_keys(query_id, self.last_chunk_fragment_us);
        let break_tie = |holder: &Holder| {
            if self.last_chunk_fragment_us == 0 { holder.distance_us } else { hasher.hash(&holder.peer.0) }
        };
        candidates.min_by_key(|holder| (!is_untried(holder), holder.estimate_next_us(), break_tie(holder)))
    }

    /// Records the service time of `attempt`, which has ended, if it carries a large chunk.
    pub(super) fn measure_chunk(&mut self, attempt: &Attempt, now_us: u64) {
        if attempt.is_chunk && attempt.get_size() >= MIN_MEASURED_CHUNK_SIZE {
            let record = self.peers.entry(attempt.peer).or_default();
            let service_us = (now_us - std::mem::replace(&mut record.service_start_us, now_us)).max(1);
            // Responses can arrive in bursts, so one short interval only halves the estimate.
            record.chunk_service_us = service_us.max(record.chunk_service_us / 2);
            if self.queries.get(&attempt.query_id).is_some_and(|open| !open.is_answered) {
                self.chunk_service_us = Some(record.chunk_service_us);
            }
        }
    }
}
