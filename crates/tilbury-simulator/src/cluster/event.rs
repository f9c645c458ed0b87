//! Events, and the queue that orders them in virtual time.

use std::collections::VecDeque;
use std::rc::Rc;

use tilbury_consensus::{Input, Message};
use tilbury_types::{FinalityProof, Hash, Height, Operation};

/// Identifies one start of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub(crate) node: usize,
    pub(crate) start_count: u32,
}

/// What nodes send to each other.
#[derive(Debug)]
pub(crate) enum Packet {
    Consensus(Message),
    Operation(Operation),
    /// The batches with these digests.
    Batches(Vec<Hash>),
    BatchRequest(Vec<Hash>),
    /// Asks for the final blocks above this height.
    SyncRequest(Height),
    /// Final blocks up to the proven one, and whether the sender has more.
    SyncResponse {
        proof: Box<FinalityProof>,
        has_more: bool,
    },
}

/// An event of one process. It is dropped if the process has ended, and deferred while it is paused.
#[derive(Debug)]
pub(crate) enum ProcessEvent {
    Timer,
    Connected(ProcessId),
    Disconnected(ProcessId),
    Packet(ProcessId, Rc<Packet>),
    /// The answer of the ledger that the process had after this many sync steps.
    LedgerAnswer(u32, Box<Input>),
    /// This many pending writes have reached the disk.
    DiskSynced(usize),
    /// The sync request with this number is unanswered.
    SyncTimeout(u32),
}

#[derive(Debug)]
pub(crate) enum Event {
    Process(ProcessId, ProcessEvent),
    /// The scenario's fault with this index starts.
    FaultStart(usize),
    FaultEnd(usize),
    /// A payer submits transfers.
    Submission,
    SlotStart,
    /// The periodic checks are due.
    Tick,
}

/// Events in order of time, and then of insertion.
pub(crate) struct EventQueue {
    now_ms: u64,
    /// The events of each millisecond from `now_ms`.
    buckets: VecDeque<VecDeque<Event>>,
}

impl EventQueue {
    pub(crate) fn new(now_ms: u64) -> Self {
        Self { now_ms, buckets: VecDeque::new() }
    }

    pub(crate) fn get_now_ms(&self) -> u64 {
        self.now_ms
    }

    pub(crate) fn schedule_event(&mut self, delay_ms: u64, event: Event) {
        let index = delay_ms as usize;
        if index >= self.buckets.len() {
            self.buckets.resize_with(index + 1, VecDeque::new);
        }
        self.buckets[index].push_back(event);
    }

    /// Removes the earliest event and advances the time to it.
    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.buckets.front_mut()?.pop_front() {
                return Some(event);
            }
            self.buckets.pop_front();
            self.now_ms += 1;
        }
    }
}
