//! Downloads the chunks of one peer's snapshot into the store.
//!
//! Nodes take snapshots at different heights, so no other peer can supply a late chunk. A slow source and a slow link
//! look alike, and are told apart by a probe: one chunk of another peer's snapshot, which shares the link.

use std::collections::BTreeMap;

use siphasher::sip::SipHasher13;
use tilbury_storage::SNAPSHOT_CHUNK_SIZE;
use tilbury_types::{Height, NetworkKey};

use super::plan::{Plan, Planner};
use super::session::{Ending, Event, Session};
use crate::jobs::{Write, Written};
use crate::protocol::{FRAGMENT_SIZE, MAX_OPEN_REQUEST_COUNT};
use crate::query::{Query, Response};
use crate::requests::{HEDGE_DELAY_US, SILENCE_TIMEOUT_US, Target};

/// Maximum number of chunks that are requested and not yet written.
const WINDOW_LENGTH: u64 = 2 * MAX_OPEN_REQUEST_COUNT as u64;
/// Time without a byte from the source, during which the missing chunks are requested again, before it is given up.
const RESUMPTION_TIMEOUT_US: u64 = 30_000_000;
/// Factor by which a probe must be faster than the source's average for its peer to take over.
const TAKEOVER_FACTOR: u128 = 4;

/// One peer's snapshot.
pub(super) type Source = (NetworkKey, Height);

#[derive(Clone, Copy, Debug)]
enum Probe {
    Waiting {
        since_us: u64,
        start_us: u64,
    },
    /// The peer may have replaced its snapshots since the survey.
    Inventory,
    Offer(Plan),
    Chunk {
        plan: Plan,
        start_us: u64,
    },
}

#[derive(Debug)]
pub(super) struct Transfer {
    source: Source,
    size: u64,
    requested_count: u64,
    /// Chunks that have arrived ahead of their turn.
    early_chunks: BTreeMap<u64, Vec<u8>>,
    queued_count: u64,
    written_count: u64,
    start_us: u64,
    /// The bytes that the source had sent at `start_us`.
    initial_size: u64,
    /// When the source last sent a byte or owed none, and the number of bytes that it had sent.
    progress: (u64, u64),
    /// Number of probes of each peer.
    probe_counts: BTreeMap<NetworkKey, u32>,
    probe: Probe,
    /// The time for which probes have shared the link, in total and since `progress`. It does not count against the source.
    probing_us: u64,
    silent_probing_us: u64,
}

fn build_chunk_query(height: Height, snapshot_size: u64, index: u64) -> Query {
    let size = (snapshot_size - index * SNAPSHOT_CHUNK_SIZE as u64).min(SNAPSHOT_CHUNK_SIZE as u64) as usize;
    Query::Chunk { height, index, size }
}

impl Transfer {
    /// The store already holds `stored_count` chunks.
    pub(super) fn new(session: &Session, source: Source, size: u64, stored_count: u64) -> Self {
        let (start_us, initial_size) = (session.time.monotonic_us, session.requests.get_received_size(&source.0));
        Self {
            source,
            size,
            requested_count: stored_count,
            early_chunks: BTreeMap::new(),
            queued_count: stored_count,
            written_count: stored_count,
            start_us,
            initial_size,
            progress: (start_us, initial_size),
            probe_counts: BTreeMap::new(),
            probing_us: 0,
            silent_probing_us: 0,
            probe: Probe::Waiting { since_us: start_us, start_us: start_us + SILENCE_TIMEOUT_US },
        }
    }

    /// Returns the number of chunks in the store, unless it has none or a write is outstanding.
    pub(super) fn get_stored_count(&self) -> Option<u64> {
        Some(self.written_count).filter(|count| *count > 0 && *count == self.queued_count)
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) -> Option<Ending> {
        let (source_peer, now_us) = (self.source.0, session.time.monotonic_us);
        match (event, self.probe) {
            (Event::Response(Query::Chunk { index, .. }, peer, Response::Chunk(bytes)), _) if peer == source_peer => {
                self.early_chunks.insert(index, bytes);
                while let Some(bytes) = self.early_chunks.remove(&self.queued_count) {
                    session.queue_write(Write::AppendSnapshot(bytes));
                    self.queued_count += 1;
                }
            }
            (Event::Loss(_, Target::PeerWithRetries(_)), _) => return Some(Ending::Abandoned),
            // Any snapshot shows the speed of a peer whose plan consists of blocks.
            (Event::Response(_, peer, Response::Inventory(inventory)), _)
                if let Some(plan) = Planner::new(session).find_claimed_plan(peer, &inventory)
                    && let Some(height) = plan.snapshot_height.or(inventory.snapshot_heights.first().copied()) =>
            {
                session.requests.add_query(Query::Offer(height), Target::Peer(peer));
                self.probe = Probe::Offer(plan);
            }
            (Event::Response(Query::Offer(height), peer, Response::Offer(offer)), Probe::Offer(plan)) => {
                session.requests.add_query(build_chunk_query(height, offer.size, 0), Target::Peer(peer));
                self.probe = Probe::Chunk { plan, start_us: now_us };
            }
            (Event::Response(_, _, Response::Chunk(bytes)), Probe::Chunk { plan, start_us }) => {
                let duration_us = now_us - start_us;
                self.probing_us += duration_us;
                self.silent_probing_us += now_us - start_us.max(self.progress.0);
                if self.is_overtaken(now_us, bytes.len(), duration_us) {
                    return Some(Ending::Overtaken(plan));
                }
                // The source has the link for at least as long.
                self.schedule_probe(now_us + duration_us);
            }
            (Event::Response(..) | Event::Loss(..), _) => self.schedule_probe(now_us),
            (Event::Written(Written::Chunk), _) => self.written_count += 1,
            (Event::Written(_), _) => {}
        }
        None
    }

    /// A silent source is overtaken once the probed peer could have replaced the stored chunks during the silence. A
    /// source that waits for this node's disk is not slow, and is not overtaken.
    fn is_overtaken(&self, now_us: u64, probe_size: usize, probe_duration_us: u64) -> bool {
        let estimate_size_since =
            |time_us: u64| probe_size as u128 * u128::from(now_us - time_us) / u128::from(probe_duration_us.max(1));
        let received_size = u128::from(self.progress.1 - self.initial_size);
        let stored_size = u128::from(self.written_count) * SNAPSHOT_CHUNK_SIZE as u128;
        let is_slow = estimate_size_since(self.start_us + self.probing_us) > TAKEOVER_FACTOR * received_size;
        let is_silent = now_us >= self.get_silence_start_us()
            && estimate_size_since(self.progress.0 + self.silent_probing_us) > stored_size.max(received_size);
        self.queued_count == self.written_count && (is_slow || is_silent)
    }

    /// Returns when the wait for the source's next fragment is too long to be explained by its speed so far.
    fn get_silence_start_us(&self) -> u64 {
        let fragment_count = (self.progress.1 - self.initial_size) / FRAGMENT_SIZE as u64;
        let wait_us = (TAKEOVER_FACTOR as u64 * (self.progress.0 - self.start_us)).checked_div(fragment_count);
        self.progress.0 + wait_us.map_or(SILENCE_TIMEOUT_US, |wait_us| wait_us.max(HEDGE_DELAY_US))
    }

    /// The probes of a long transfer become rarer, so that they take a vanishing part of the link.
    fn schedule_probe(&mut self, now_us: u64) {
        let interval_us = ((now_us - self.start_us) / 2).max(HEDGE_DELAY_US);
        self.probe = Probe::Waiting { since_us: now_us, start_us: now_us + interval_us };
    }

    fn start_due_probe(&mut self, session: &mut Session) {
        let Probe::Waiting { since_us, start_us } = self.probe else { return };
        let is_candidate = |peer: &&NetworkKey| {
            session.requests.ranking.may_replace_source(peer, &self.source.0) && !session.requests.is_excluded(peer)
        };
        // Each probe of a withholding peer costs a timeout, so the peers must not determine the order.
        let hasher = SipHasher13::new_with_keys(self.start_us, 0);
        let get_rank = |peer: &NetworkKey| {
            (
                self.probe_counts.get(peer),
                !session.requests.ranking.is_seated(peer),
                session.requests.has_failed(peer),
                hasher.hash(&peer.0),
            )
        };
        let Some(peer) = session.connected_peers.iter().filter(is_candidate).copied().min_by_key(get_rank) else {
            return self.schedule_probe(session.time.monotonic_us);
        };
        if session.wait_until(start_us.min(self.get_silence_start_us().max(since_us + HEDGE_DELAY_US))) {
            session.requests.add_query(Query::Inventory, Target::Peer(peer));
            *self.probe_counts.entry(peer).or_default() += 1;
            self.probe = Probe::Inventory;
        }
    }

    /// The transfer is complete once every chunk is written.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Ending> {
        let ((peer, height), chunk_count) = (self.source, self.size.div_ceil(SNAPSHOT_CHUNK_SIZE as u64));
        let received_size = session.requests.get_received_size(&peer);
        if received_size != self.progress.1 || self.queued_count == self.requested_count {
            (self.progress, self.silent_probing_us) = ((session.time.monotonic_us, received_size), 0);
        }
        while self.requested_count < chunk_count.min(self.written_count + WINDOW_LENGTH) {
            session
                .requests
                .add_query(build_chunk_query(height, self.size, self.requested_count), Target::PeerWithRetries(peer));
            self.requested_count += 1;
        }
        self.start_due_probe(session);
        if self.written_count == chunk_count {
            session.record_download(received_size - self.initial_size, self.start_us);
            return Some(Ending::Complete);
        }
        session.wait_until(self.progress.0 + RESUMPTION_TIMEOUT_US).then_some(Ending::Interrupted)
    }
}
