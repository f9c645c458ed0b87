//! What happens to a process, and what the rest of the simulation sees of it.

use std::sync::Arc;

use bytes::Bytes;
use tilbury_consensus::Status;
use tilbury_ledger::ExecutedBlock;
use tilbury_mempool::{Gossip, SubmissionId, SubmitResult};
use tilbury_replica::{ChainUpdate, ReplicaInput, Warning};
use tilbury_types::{Batch, Block, Outbound, Priority};

/// Identifies one start of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub(crate) node: usize,
    pub(super) start_count: u32,
}

/// A message on its way to one process.
#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub(super) sender: ProcessId,
    pub(super) priority: Priority,
    pub(super) payload: Bytes,
    /// The decoded payload, if it is a well-formed message of the mempool.
    pub(super) gossip: Option<Gossip>,
    /// The time after which its sender drops it, if the link has not taken it.
    pub(super) expiry_us: u64,
}

/// An event of one process. It is dropped if the process has ended, and deferred while it is paused.
#[derive(Debug)]
pub(super) enum ProcessEvent {
    /// The timer that was set for this time has expired.
    Timer(u64),
    Connected(ProcessId),
    Disconnected(ProcessId),
    /// The packet has reached the download link.
    Arrived(Packet),
    /// The packet has passed the download link.
    Downloaded(Packet),
    /// A client's request, or the result of a job.
    Input(Box<ReplicaInput>),
    /// A job of the ledger or of a verifier may have ended.
    CpuJobEnd,
    /// The storage thread takes the queued jobs.
    StorageStart,
    /// Their writes are on disk.
    StorageEnd,
}

/// Something that a node did.
pub(crate) enum Observation {
    /// It queued the message at this time. Nobody receives it until [`super::Cluster::transmit_message`].
    Sent(Outbound, u64),
    /// Its ledger has built or executed a block.
    Executed {
        block: Arc<Block>,
        batches: Vec<Arc<Batch>>,
        executed: Arc<ExecutedBlock>,
        is_built: bool,
    },
    /// It published the update at this time.
    Published(ChainUpdate, u64),
    /// Its ledger was replaced by a downloaded snapshot.
    SnapshotImported,
    Replied(SubmissionId, Vec<SubmitResult>),
    /// Its status differs from this previous one.
    StatusChanged(Box<Status>),
    Warned(Warning),
    /// It met an error that stops a real node.
    Failed(String),
    /// It handled the input that this text describes. Only the traced node reports that.
    Traced(String),
}
