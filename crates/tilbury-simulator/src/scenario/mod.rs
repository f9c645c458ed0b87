//! The description of a run: the chain, the network, the faults and the Byzantine validators.

mod generator;
mod named;

use std::ops::RangeInclusive;

pub use named::{NAMED_SCENARIOS, NamedScenario};
use tilbury_consensus::AckPolicy;
use tilbury_types::{ChainParameters, Height, Stake, Term};

/// Unix time of slot 0 in every scenario.
pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
/// The stake of a seat in a set with equal stakes, and the lowest stake of a seat in any other.
pub const BASE_STAKE: Stake = Stake(1000);

/// Round trips between London, Virginia, Singapore, Sao Paulo and Mumbai.
const REFERENCE_ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [2, 76, 165, 185, 115],
    [76, 2, 215, 115, 190],
    [165, 215, 2, 325, 55],
    [185, 115, 325, 2, 300],
    [115, 190, 55, 300, 2],
];

/// Everything that determines a run.
///
/// Nodes are numbered: first the validators, then the gateways, then the second process of each twin.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every random choice during the run.
    pub seed: u64,
    /// The genesis parameters.
    pub parameters: ChainParameters,
    /// The stake that each validator bonds to win a seat. The first `parameters.seat_count` start seated.
    pub stakes: Vec<Stake>,
    /// Number of seats that staking transactions swap at each election.
    pub swap_count: usize,
    /// The validators that never give up their seats by unbonding.
    pub permanent_validators: Vec<usize>,
    /// The Byzantine validators.
    pub byzantine_validators: Vec<(usize, Strategy)>,
    /// Number of nodes without a vote key. They accept the transfers and measure their latency.
    pub gateway_count: usize,
    /// The ack rounds of all nodes.
    pub ack_policy: AckPolicy,
    /// Delays in the absence of faults.
    pub timing: Timing,
    /// The faults. They may overlap.
    pub faults: Vec<Fault>,
    /// Mean time between two batches of transfers.
    pub batch_interval_ms: u64,
    /// Light clients receive one in this many ordinary certificates, and all others.
    pub certificate_sample_interval: u32,
    /// The run lasts until at least this many handoffs are final.
    pub handoff_count: u64,
    /// Whether the bounds of P4 apply. If not, the run requires only safety and that finality resumes.
    pub checks_liveness_bounds: bool,
}

/// Delays in the absence of faults.
#[derive(Clone, Debug)]
pub struct Timing {
    /// Round trips between regions. Node `i` is in region `i % round_trips_ms.len()`.
    pub round_trips_ms: Vec<Vec<u64>>,
    /// Maximum random extra delay of a message, which reorders messages.
    pub jitter_ms: u64,
    /// Extra delay of acks, locks, votes and commit votes.
    pub vote_delay_ms: u64,
    /// Time to execute a block.
    pub execution_ms: RangeInclusive<u64>,
    /// Time to sync the log and the signer file.
    pub sync_ms: RangeInclusive<u64>,
    /// Maximum offset of a clock from the true time, in either direction.
    pub clock_skew_ms: i64,
}

impl Timing {
    /// Returns the timing of the reference wide-area network.
    pub fn build_reference() -> Self {
        Self {
            round_trips_ms: REFERENCE_ROUND_TRIPS_MS.map(Vec::from).into(),
            jitter_ms: 2,
            vote_delay_ms: 0,
            execution_ms: 30..=60,
            sync_ms: 2..=8,
            clock_skew_ms: 25,
        }
    }
}

/// What a Byzantine validator does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// Runs the protocol, and sends each message to a random subset of its recipients.
    Withhold,
    /// Runs the protocol, and delays messages by up to three slots.
    ReleaseLate,
    /// Runs the protocol in two processes with one key. Each talks to a changing part of the network.
    Twins,
    /// Proposes two blocks per slot to two halves of the network, and acks and votes for every block.
    Equivocate,
    /// Together with all other colluders, shows blocks, acks, locks and votes to chosen subsets in order to split the
    /// honest votes. It signs nothing slashable, and so keeps its seat.
    Collude,
    /// Colludes, and also signs slashable statements, sends invalid blocks and signatures, and lies in its status.
    ColludeAndForge,
}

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
    /// Drops this percentage of the combinations of slot, recipient and message kind, on the links from and to the
    /// nodes. Statuses pass, so all peers seem reachable.
    SelectiveLoss(u64),
    /// Delays each message from and to the nodes by up to this many milliseconds, and duplicates some.
    Delay(u64),
    /// Suspends the processes.
    Pause,
    /// Offsets the clocks by this many milliseconds. The clocks jump at the start and at the end.
    ClockOffset(i64),
    /// Delays each disk sync by up to this many milliseconds.
    SlowDisk(u64),
    /// Cuts the power, which loses a random suffix of the unsynced writes. The nodes restart at the end.
    Crash(DiskDamage),
}

/// The messages that a partition drops.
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
    /// The files return to an earlier state. Skipped if faulty stake would reach a third.
    Rollback(DamagedFiles),
}

/// The files that a [`DiskDamage`] affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamagedFiles {
    /// The block log and the signer file.
    All,
    /// The block log.
    Log,
    /// The signer file.
    Signer,
}

impl Scenario {
    /// Returns a run without faults on the reference network, with equal stakes, short epochs and the most swaps.
    pub fn new(seed: u64, seat_count: usize) -> Self {
        let parameters = ChainParameters::new(GENESIS_TIME_MS, seat_count as u16);
        Self {
            seed,
            parameters: ChainParameters { epoch_length: 12, switch_delay: 3, ..parameters },
            stakes: vec![BASE_STAKE; seat_count + seat_count / 3],
            swap_count: seat_count / 3,
            permanent_validators: Vec::new(),
            byzantine_validators: Vec::new(),
            gateway_count: 1,
            ack_policy: AckPolicy::default(),
            timing: Timing::build_reference(),
            faults: Vec::new(),
            batch_interval_ms: 750,
            certificate_sample_interval: 1,
            handoff_count: 2,
            checks_liveness_bounds: true,
        }
    }

    /// Returns the indices of all validators and gateways.
    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.stakes.len() + self.gateway_count).collect()
    }
}
