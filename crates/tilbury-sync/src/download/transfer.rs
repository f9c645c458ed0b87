//! Downloads the chunks of one peer's snapshot into the store.
//!
//! Nodes take snapshots at different heights, so no other peer can supply a late chunk. A slow source and a slow link
//! look alike, and are told apart by a probe: one chunk of another peer's snapshot, which shares the link.

use std::collections::{BTreeMap, VecDeque};

use tilbury_storage::SNAPSHOT_CHUNK_SIZE;
use tilbury_types::{Height, NetworkKey};

use super::session::{Ending, Event, Session};
use crate::jobs::{Write, Written};
use crate::protocol::MAX_OPEN_REQUEST_COUNT;
use crate::query::{Query, Response};
use crate::requests::{SILENCE_TIMEOUT_US, Target};

/// Maximum number of chunks that are requested and not yet written.
const WINDOW_LENGTH: u64 = 2 * MAX_OPEN_REQUEST_COUNT as u64;
/// Time without a byte from the source, during which the missing chunks are requested again, before it is given up.
const RESUMPTION_TIMEOUT_US: u64 = 30_000_000;
/// Factor by which a probe must be faster than the source's average for its peer to take over.
const TAKEOVER_FACTOR: u128 = 4;

/// One peer's snapshot.
pub(super) type Source = (NetworkKey, Height);

#[derive(Debug)]
enum Probe {
    Waiting { start_us: u64 },
    Offer,
    Chunk { start_us: u64 },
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
    /// Other snapshots, in the order of their probes.
    alternatives: VecDeque<Source>,
    probe: Probe,
}

fn build_chunk_query(height: Height, snapshot_size: u64, index: u64) -> Query {
    let size = (snapshot_size - index * SNAPSHOT_CHUNK_SIZE as u64).min(SNAPSHOT_CHUNK_SIZE as u64) as usize;
    Query::Chunk { height, index, size }
}

impl Transfer {
    pub(super) fn new(session: &Session, source: Source, size: u64, alternatives: VecDeque<Source>) -> Self {
        let (start_us, initial_size) = (session.time.monotonic_us, session.requests.get_received_size(&source.0));
        Self {
            source,
            size,
            requested_count: 0,
            early_chunks: BTreeMap::new(),
            queued_count: 0,
            written_count: 0,
            start_us,
            initial_size,
            progress: (start_us, initial_size),
            alternatives,
            probe: Probe::Waiting { start_us: start_us + SILENCE_TIMEOUT_US },
        }
    }

    pub(super) fn handle_event(&mut self, session: &mut Session, event: Event) -> Option<Ending> {
        let (source_peer, now_us) = (self.source.0, session.time.monotonic_us);
        match event {
            Event::Response(Query::Chunk { index, .. }, peer, Response::Chunk(bytes)) if peer == source_peer => {
                self.early_chunks.insert(index, bytes);
                while let Some(bytes) = self.early_chunks.remove(&self.queued_count) {
                    session.queue_write(Write::AppendSnapshot(bytes));
                    self.queued_count += 1;
                }
            }
            Event::Loss(Target::PeerWithRetries(_)) => return Some(Ending::Abandoned),
            Event::Response(Query::Offer(height), peer, Response::Offer(offer)) => {
                session.requests.add_query(build_chunk_query(height, offer.size, 0), Target::Peer(peer));
                self.probe = Probe::Chunk { start_us: now_us };
            }
            Event::Response(_, peer, Response::Chunk(bytes)) if self.is_overtaken(now_us, bytes.len()) => {
                return Some(Ending::Overtaken(peer));
            }
            Event::Response(..) | Event::Loss(..) => {
                // The probes of a long transfer become rarer, so that they take a vanishing part of the link.
                self.probe = Probe::Waiting { start_us: now_us + (now_us - self.start_us) / 2 };
            }
            Event::Written(Written::Chunk) => self.written_count += 1,
            Event::Written(_) => {}
        }
        None
    }

    /// A source that waits for this node's disk is not slow, and is not overtaken.
    fn is_overtaken(&self, now_us: u64, probe_size: usize) -> bool {
        let Probe::Chunk { start_us } = self.probe else { return false };
        let source_size = u128::from(self.progress.1 - self.initial_size);
        let (source_duration_us, probe_duration_us) =
            (u128::from(now_us - self.start_us), u128::from(now_us - start_us));
        self.queued_count == self.written_count
            && probe_size as u128 * source_duration_us > TAKEOVER_FACTOR * source_size * probe_duration_us
    }

    /// The transfer is complete once every chunk is written.
    pub(super) fn advance(&mut self, session: &mut Session) -> Option<Ending> {
        let ((peer, height), chunk_count) = (self.source, self.size.div_ceil(SNAPSHOT_CHUNK_SIZE as u64));
        let received_size = session.requests.get_received_size(&peer);
        if received_size != self.progress.1 || self.queued_count == self.requested_count {
            self.progress = (session.time.monotonic_us, received_size);
        }
        while self.requested_count < chunk_count.min(self.written_count + WINDOW_LENGTH) {
            session
                .requests
                .add_query(build_chunk_query(height, self.size, self.requested_count), Target::PeerWithRetries(peer));
            self.requested_count += 1;
        }
        if let (Probe::Waiting { start_us }, Some(&(peer, height))) = (&self.probe, self.alternatives.front())
            && session.wait_until(*start_us)
        {
            self.alternatives.rotate_left(1);
            session.requests.add_query(Query::Offer(height), Target::Peer(peer));
            self.probe = Probe::Offer;
        }
        if self.written_count == chunk_count {
            return Some(Ending::Complete);
        }
        session.wait_until(self.progress.0 + RESUMPTION_TIMEOUT_US).then_some(Ending::Abandoned)
    }
}
