//! The description of a run: the chain, the machines, the network, the faults and the Byzantine validators.

mod clients;
mod conditions;
mod fault;
mod generator;
mod named;
mod national;
mod timing;
mod versions;

use std::ops::Range;

pub use clients::*;
pub use fault::*;
pub use named::NamedScenario;
use tilbury_types::{
    ChainParameters, LATEST_PROTOCOL_VERSION, PROTOCOL_VERSION_2, ProtocolRules, ScheduledLimits, Slot, Stake,
    VersionSchedule,
};
pub use timing::Timing;

/// Unix time of slot 0 in every scenario.
pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
/// Time from the start of the nodes to their first slot. It covers the wait of a starting validator.
pub(crate) const STARTUP_MS: u64 = 4500;
/// The stake of a seat in a set with equal stakes, and the lowest stake of a seat in any other.
pub const BASE_STAKE: Stake = Stake(1000);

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
    /// The limits that the authority schedules, each as soon as the election before its term is final.
    pub limit_schedules: Vec<ScheduledLimits>,
    /// The validators that never give up their seats by unbonding.
    pub permanent_validators: Vec<usize>,
    /// The Byzantine validators.
    pub byzantine_validators: Vec<(usize, Strategy)>,
    /// The nodes that make a false claim to a syncing peer, and refuse its other requests after 3.5 s.
    pub false_sources: Vec<(usize, FalseClaim)>,
    /// Number of nodes without a vote key. They accept the transfers and measure their latency.
    pub gateway_count: usize,
    /// Delays and capacities in the absence of faults.
    pub timing: Timing,
    /// The faults. They may overlap.
    pub faults: Vec<Fault>,
    /// Mean time between two submissions, whose times are a Poisson process.
    pub submission_interval_us: u64,
    /// Number of transfers in each submission.
    pub submission_size: usize,
    /// The behavior of the payers and terminals.
    pub clients: Clients,
    /// Number of blocks between two snapshots of a node. Nodes prune the blocks below their older snapshot.
    pub snapshot_interval_blocks: u64,
    /// Light clients receive one in this many ordinary certificates, and all others.
    pub certificate_sample_interval: u32,
    /// The protocol version with which a new chain starts. It is at least 2.
    pub protocol_version: u16,
    /// Number of slots of protocol version 1, after which all nodes are upgraded to version 2. `None` for a new chain.
    pub version_1_slot_count: Option<u64>,
    /// The version that the authority schedules. A node supports it from its first restart.
    pub version_schedule: Option<VersionSchedule>,
    /// The nodes that support the scheduled version from their first start.
    pub upgraded_nodes: Vec<usize>,
    /// The run lasts until at least this many handoffs are final.
    pub handoff_count: u64,
    /// Whether the time limits of P4 apply. If not, the run requires safety, the lag bound and that finality resumes.
    pub checks_liveness_bounds: bool,
    /// Whether each node also writes the real block log to temporary files. It is off by default, because its fsyncs slow a run.
    pub writes_block_log_files: bool,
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
    /// Proposes batches that it sends only to a minimal quorum, twice. It serves none, and acks only those blocks.
    WithholdBatches,
    /// Sends two blocks to halves of the network at its turn, and signs whatever any honest validator signs.
    Equivocate,
    /// Sends any proposals, signatures and hidden quorums to random nodes at random times, and lies in its statuses.
    Forge,
    /// Prevents the decision of every round in which it is first, as late as it can.
    Prolong,
    /// Wastes one honest early vote, and then prolongs rounds with repeats, so that finality needs more decisions.
    SplitVotes,
    /// Has eight invalid blocks certified in one round, whose IDs surround those of the valid ones.
    CertifyInvalid,
    /// Runs the protocol, and announces other content than it proposes. It withholds half of its proposals. The
    /// strategies `Withhold` and `ReleaseLate` falsify half of their announcements too.
    AnnounceFalsely,
}

impl Strategy {
    /// Returns whether the adversary forges the validator's messages. All such validators of a run collude.
    pub(crate) fn is_forging(self) -> bool {
        matches!(self, Self::Equivocate | Self::Forge | Self::Prolong | Self::SplitVotes | Self::CertifyInvalid)
    }
}

/// What a node tells a syncing peer that it retains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FalseClaim {
    /// Every block.
    AllBlocks,
    /// Its true snapshots, of which it serves nothing.
    WithheldChunks,
    /// Its true snapshots, of whose chunks it changes one byte.
    ForgedChunks,
    /// A snapshot just above the peer's finalized block, whose offer has an invalid proof.
    OldSnapshot,
    /// A snapshot far above the chain's tip, whose offer has an invalid proof.
    FutureSnapshot,
}

impl FalseClaim {
    /// Every variant.
    pub const ALL: [Self; 5] =
        [Self::AllBlocks, Self::WithheldChunks, Self::ForgedChunks, Self::OldSnapshot, Self::FutureSnapshot];
}

impl Scenario {
    /// Returns a run of the latest protocol version without faults on the reference network, with equal stakes, short epochs and the most swaps.
    pub fn new(seed: u64, seat_count: usize) -> Self {
        let parameters = ChainParameters::new(GENESIS_TIME_MS, seat_count as u16);
        Self {
            seed,
            parameters: ChainParameters { epoch_length: 12, switch_delay: 3, ..parameters },
            stakes: vec![BASE_STAKE; seat_count + seat_count / 3],
            swap_count: seat_count / 3,
            limit_schedules: Vec::new(),
            permanent_validators: Vec::new(),
            byzantine_validators: Vec::new(),
            false_sources: Vec::new(),
            gateway_count: 1,
            timing: Timing::build_reference(),
            faults: Vec::new(),
            submission_interval_us: 750_000,
            submission_size: 1,
            clients: Clients::default(),
            snapshot_interval_blocks: 1000,
            certificate_sample_interval: 1,
            protocol_version: LATEST_PROTOCOL_VERSION,
            version_1_slot_count: None,
            version_schedule: None,
            upgraded_nodes: Vec::new(),
            handoff_count: 2,
            checks_liveness_bounds: true,
            writes_block_log_files: false,
        }
    }

    /// Returns the start of the first slot in which the nodes have had the time to end their wait at start.
    pub(crate) fn get_first_slot_ms(&self) -> u64 {
        let startup_slot_count = STARTUP_MS.div_ceil(self.parameters.slot_duration_ms);
        self.parameters
            .get_slot_start_ms(Slot(self.version_1_slot_count.map_or(0, |count| count + 1 + startup_slot_count)))
    }

    /// Sets the load to `transfers_per_second`. Above 1,000 per second, submissions grow instead of their number.
    pub fn set_rate(&mut self, transfers_per_second: u64) {
        let submission_size = transfers_per_second.div_ceil(1000);
        self.submission_size = submission_size as usize;
        self.submission_interval_us = 1_000_000 * submission_size / transfers_per_second;
    }

    /// Adds payers of compound transactions, and removes any upgrade. A chain whose version lacks those transactions
    /// gets the latest version.
    pub fn enable_compound_transactions(&mut self) {
        self.clients.has_compound_transactions = true;
        if !ProtocolRules::for_version(self.get_first_round_version()).has_compound_transactions {
            self.protocol_version = LATEST_PROTOCOL_VERSION;
        }
        self.version_1_slot_count = None;
        self.version_schedule = None;
    }

    /// Returns the protocol version of the first block that a round decides.
    pub(crate) fn get_first_round_version(&self) -> u16 {
        if self.version_1_slot_count.is_some() { PROTOCOL_VERSION_2 } else { self.protocol_version }
    }

    /// Returns the highest protocol version that the chain can reach.
    pub fn get_last_protocol_version(&self) -> u16 {
        self.version_schedule.map_or(self.get_first_round_version(), |schedule| schedule.version)
    }

    /// Returns the indices of all validators and gateways.
    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.stakes.len() + self.gateway_count).collect()
    }

    /// Returns the indices of the gateways whose regions have clients.
    pub(crate) fn list_client_gateways(&self) -> Range<usize> {
        self.stakes.len()..self.stakes.len() + self.gateway_count - self.clients.empty_region_count
    }

    /// Returns the indices of the gateways other than `gateway`, the nearest to it first.
    pub(crate) fn list_other_gateways(&self, gateway: usize) -> Vec<usize> {
        let mut others: Vec<_> = (self.stakes.len()..).take(self.gateway_count).filter(|it| *it != gateway).collect();
        others.sort_by_key(|other| self.get_detour_us(gateway, *other));
        others
    }

    /// Returns the delay that a client of the gateway `home` adds by using `gateway`.
    pub(crate) fn get_detour_us(&self, home: usize, gateway: usize) -> u64 {
        if home == gateway { 0 } else { self.timing.get_link_delay_us(home, gateway) }
    }

    /// Returns the validator whose vote key each node holds, or `None` for a gateway.
    pub(crate) fn list_node_validators(&self) -> Vec<Option<usize>> {
        let twins = self.byzantine_validators.iter().filter(|(_, strategy)| *strategy == Strategy::Twins);
        ((0..self.stakes.len()).map(Some))
            .chain(vec![None; self.gateway_count])
            .chain(twins.map(|(validator, _)| Some(*validator)))
            .collect()
    }
}
