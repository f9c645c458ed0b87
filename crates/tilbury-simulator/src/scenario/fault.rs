//! The faults that a scenario can contain.

use tilbury_types::{Height, Term};

/// A fault that affects `nodes` for a period.
#[derive(Clone, Debug)]
pub struct Fault {
    /// The event from which `delay_ms` counts.
    pub trigger: Trigger,
    /// Time from the trigger to the start.
    pub delay_ms: u64,
    /// Time from the start to the end, or `None` if the fault is permanent.
    pub duration_ms: Option<u64>,
    /// The affected nodes.
    pub nodes: Vec<usize>,
    /// The effect.
    pub kind: FaultKind,
}

/// An event that starts a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// The first block at this height is built.
    Proposal(Height),
    /// Honest validators have sent `count` votes in `term`.
    Votes {
        /// The term of the votes.
        term: Term,
        /// Their number.
        count: usize,
    },
}

/// The effect of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// Drops the messages between the nodes and all others.
    Partition(Direction),
    /// Holds the messages between the nodes and all others until the end, as a stalled connection does.
    BufferedPartition,
    /// A partition that is in effect during every second period of this many milliseconds.
    FlappingPartition(u64),
    /// Drops this percentage of the messages from and to the nodes.
    Loss(u32),
    /// Drops this percentage of the packets from and to the nodes. Only TCP retransmits them.
    PacketLoss(u32),
    /// Makes the links from and to the nodes use only TCP.
    BlockUdp,
    /// Drops the nodes' batches except those for the next proposer, and their responses to requests for batches.
    SendBatchesToProposerOnly,
    /// Drops this percentage of the combinations of slot, recipient and [`MessageKind`], on the links from and to the
    /// nodes. Statuses pass, so all peers seem reachable.
    SelectiveLoss(u64),
    /// Drops the messages of one kind between the nodes and all others.
    DropMessages(MessageKind, Direction),
    /// Delays each message from and to the nodes by up to this many milliseconds, reorders them and duplicates some.
    Delay(u64),
    /// Delays every message that the nodes send by this many milliseconds.
    DelayMessages(u64),
    /// Drops the proposals that the nodes send.
    WithholdProposals,
    /// Delays the proposals that the nodes send by this many milliseconds.
    DelayProposals(u64),
    /// Limits the upload of each node to this many Mbit/s.
    LimitUpload(u64),
    /// Limits the download of each node to this many Mbit/s.
    LimitDownload(u64),
    /// Makes all computation take this many times as long.
    SlowCpu(u64),
    /// Limits the ledger and the verifiers together to this percentage of one core, as a host with other tenants does.
    LimitCpu(u64),
    /// Takes this percentage of the time of every core, so that a single thread is slower too. The highest one applies.
    WithholdCores(u64),
    /// Adds this many milliseconds to the execution of each block.
    DelayExecution(u64),
    /// Suspends the processes.
    Pause,
    /// Offsets the slot clocks by this many milliseconds. The clocks step at the start and at the end.
    ClockOffset(i64),
    /// Delays each fsync by up to this many milliseconds.
    SlowDisk(u64),
    /// Delays each fsync by exactly this many milliseconds.
    DelayFsync(u64),
    /// Cuts the power, which loses a random suffix of the unsynced writes. The nodes restart at the end.
    Crash(DiskDamage),
}

/// The classes of messages that faults distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// A proposal, or a block that a peer requested.
    Proposal,
    /// An ack.
    Ack,
    /// A lock, a certificate or a decision.
    Lock,
    /// A vote, a commit, or a quorum of either.
    Vote,
    /// A status, a probe, or any other small message.
    Status,
    /// A new batch or operation.
    Gossip,
    /// A request for blocks or batches, or a response.
    Fetch,
    /// A request of sync, or a response.
    Sync,
}

/// The messages that a fault drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Those to the affected nodes.
    Inbound,
    /// Those from the affected nodes.
    Outbound,
    /// Both.
    Both,
}

/// What a crash does to the synced content of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    /// Nothing.
    None,
    /// The files are lost. Skipped if faulty stake would exceed a third.
    Wipe(DamagedFiles),
    /// The files are lost, whatever the stake. The scenario must leave every final block on some other disk.
    UnboundedWipe(DamagedFiles),
    /// The files return to an earlier state. Skipped if faulty stake would reach a third.
    Rollback(DamagedFiles),
    /// The files return to an earlier state, whatever the stake. The condition of [`Self::UnboundedWipe`] applies.
    UnboundedRollback(DamagedFiles),
}

/// The files that a [`DiskDamage`] affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamagedFiles {
    /// The data directory and the signer file.
    All,
    /// The data directory.
    Log,
    /// The signer file.
    Signer,
}
