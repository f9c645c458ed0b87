//! Obtains every chunk of one snapshot: from the store if an earlier download left it there, and otherwise from its holders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tilbury_ledger::ChunkSpec;
use tilbury_types::{Hash, Header, Height};

use super::session::{MAX_CHUNK_CHECK_COUNT, Session};
use crate::jobs::{SyncJob, Task};
use crate::protocol::Request;
use crate::query::{Query, VerifiedChunk};
use crate::requests::{MIN_MEASURED_CHUNK_SIZE, Target};

/// The window is the number of chunks that have arrived in this time, so the open requests take about as long on any link. It
/// exceeds any round trip, so the window grows until the link is full.
const WINDOW_DURATION_US: u64 = 1_000_000;
/// Number of open requests in addition to those chunks.
const MIN_WINDOW_LENGTH: usize = 2;
/// Maximum number of open requests: about 70 MB.
const MAX_WINDOW_LENGTH: usize = 96;

#[derive(Debug)]
enum ChunkState {
    /// It is in `queue`. Its spec is unknown if its parent is not verified.
    Queued { spec: Option<ChunkSpec>, max_size: usize },
    /// It is requested, and its response waits for its spec.
    Prefetched,
    /// A query or a job is verifying it, or has done so.
    Started,
}

#[derive(Debug)]
pub(super) struct Transfer {
    height: Height,
    /// The chunks that the store held at the start.
    stored_ids: BTreeSet<Hash>,
    states: BTreeMap<Hash, ChunkState>,
    /// The chunks to request. A chunk follows its parent.
    queue: VecDeque<Hash>,
    stored_queue: VecDeque<ChunkSpec>,
    query_count: usize,
    prefetch_count: usize,
    stored_check_count: usize,
    arrival_times_us: VecDeque<u64>,
    pub(super) start_us: u64,
    /// The verified bytes that came from peers, and from the store.
    pub(super) downloaded_size: u64,
    pub(super) reused_size: u64,
}

impl Transfer {
    pub(super) fn new(session: &Session, trusted: &Header, stored_ids: Vec<Hash>) -> Self {
        let mut transfer = Self {
            height: trusted.height,
            stored_ids: stored_ids.into_iter().collect(),
            states: BTreeMap::new(),
            queue: VecDeque::new(),
            stored_queue: VecDeque::new(),
            query_count: 0,
            prefetch_count: 0,
            stored_check_count: 0,
            arrival_times_us: VecDeque::new(),
            start_us: session.time.monotonic_us,
            downloaded_size: 0,
            reused_size: 0,
        };
        transfer.enqueue_spec(ChunkSpec::for_head(trusted));
        transfer
    }

    /// Queues a chunk that is new to this transfer.
    fn enqueue_spec(&mut self, spec: ChunkSpec) {
        let (id, descendants) = (spec.get_id(), spec.list_known_descendants());
        if self.stored_ids.contains(&id) {
            self.states.insert(id, ChunkState::Started);
            self.stored_queue.push_back(spec);
        } else {
            self.states.insert(id, ChunkState::Queued { max_size: spec.get_max_size(), spec: Some(spec) });
            self.queue.push_back(id);
        }
        for (id, max_size) in descendants {
            if !self.stored_ids.contains(&id) && !self.states.contains_key(&id) {
                self.states.insert(id, ChunkState::Queued { spec: None, max_size });
                self.queue.push_back(id);
            }
        }
    }

    fn add_children(&mut self, session: &mut Session, children: Vec<ChunkSpec>) {
        for child in children {
            match self.states.get_mut(&child.get_id()) {
                None => self.enqueue_spec(child),
                Some(ChunkState::Queued { spec, .. }) => *spec = Some(child),
                Some(ChunkState::Prefetched) => {
                    self.prefetch_count -= 1;
                    self.request_chunk(session, child);
                }
                Some(ChunkState::Started) => {}
            }
        }
    }

    fn request_chunk(&mut self, session: &mut Session, spec: ChunkSpec) {
        self.states.insert(spec.get_id(), ChunkState::Started);
        self.query_count += 1;
        session.requests.add_query(Query::Chunk { height: self.height, spec }, Target::ChunkHolders);
    }

    /// Records a chunk that a peer has sent, and that the store now holds.
    pub(super) fn record_download(&mut self, session: &mut Session, chunk: VerifiedChunk) {
        self.query_count -= 1;
        self.downloaded_size += chunk.size;
        self.arrival_times_us.extend((chunk.size >= MIN_MEASURED_CHUNK_SIZE).then_some(session.time.monotonic_us));
        self.add_children(session, chunk.children);
    }

    /// Records the verification of the stored chunk of `spec`, which has no `result` if that chunk is damaged.
    pub(super) fn record_stored_chunk(
        &mut self,
        session: &mut Session,
        spec: ChunkSpec,
        result: Option<VerifiedChunk>,
    ) {
        self.stored_check_count -= 1;
        let Some(chunk) = result else {
            self.queue.push_front(spec.get_id());
            self.states.insert(spec.get_id(), ChunkState::Queued { max_size: spec.get_max_size(), spec: Some(spec) });
            return;
        };
        self.reused_size += chunk.size;
        self.add_children(session, chunk.children);
    }

    pub(super) fn is_waiting_for_peers(&self) -> bool {
        self.query_count > 0
    }

    /// Starts the requests and jobs for which there is room. Returns whether the store holds every chunk.
    pub(super) fn advance(&mut self, session: &mut Session) -> bool {
        while let Some(spec) = self.stored_queue.pop_front_if(|_| self.stored_check_count < MAX_CHUNK_CHECK_COUNT) {
            self.stored_check_count += 1;
            session.start_job(SyncJob(Task::CheckStoredChunk(spec)));
        }
        let is_old = |time_us: &mut u64| *time_us + WINDOW_DURATION_US <= session.time.monotonic_us;
        while self.arrival_times_us.pop_front_if(is_old).is_some() {}
        let window_length = (MIN_WINDOW_LENGTH + self.arrival_times_us.len()).min(MAX_WINDOW_LENGTH);
        while let Some(id) = self.queue.front().copied() {
            let Some(ChunkState::Queued { spec, max_size }) = self.states.get_mut(&id) else {
                unreachable!("the chunk is queued")
            };
            // The prefetches may all descend from a damaged chunk.
            if self.query_count + self.prefetch_count >= window_length && (self.query_count > 0 || spec.is_none()) {
                break;
            }
            self.queue.pop_front();
            if let Some(spec) = spec.take() {
                self.request_chunk(session, spec);
            } else {
                session
                    .requests
                    .prefetch_response(Request::for_chunk(self.height, id, *max_size), Target::ChunkHolders);
                self.states.insert(id, ChunkState::Prefetched);
                self.prefetch_count += 1;
            }
        }
        self.query_count + self.stored_check_count == 0
    }
}
