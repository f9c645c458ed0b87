//! The plan file, from which every part of a run derives the same genesis, keys, transfers and faults.

mod access;
mod cluster_plan;
mod edges;
mod fault;
mod open_files;
mod options;
mod process_name;
mod random_faults;
mod rate_schedule;
mod regions;
mod replay_file;
mod server_majority;
mod terminals;
mod traffic_mix;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tilbury_types::{Allocation, Hash};

pub(crate) use self::access::Customer;
pub(crate) use self::cluster_plan::{
    ClusterPlan, LOCAL_HOST, MAX_DEFAULT_SUPPLY, MULTI_ASSET_ACCOUNT_COUNT, NodePlan, Placement,
};
pub(crate) use self::edges::EdgePlan;
pub use self::fault::FaultAction;
use self::fault::read_fault_file;
pub(crate) use self::fault::{Fault, FaultTarget};
pub(crate) use self::open_files::raise_file_limit;
pub use self::options::{ClusterOptions, HostOptions, StakeDistribution, WorkloadOptions};
pub use self::process_name::{NameError, ProcessName};
use self::random_faults::generate_faults;
pub use self::rate_schedule::RateStep;
pub(crate) use self::rate_schedule::{BURST_FACTOR, BURST_LENGTH_US, BURST_PERIOD_US, MEAN_RATE_FACTOR};
pub(crate) use self::regions::Regions;
pub(crate) use self::replay_file::{ReplayRow, compute_replay_hash, read_replay_file};
pub(crate) use self::terminals::ZIPF_EXPONENT;
pub use self::traffic_mix::TrafficMix;
pub(crate) use self::traffic_mix::{SigningTime, TrafficShares};
use crate::files::{FORMAT_VERSION, read_versioned_json, write_json};

/// The account whose lane 0 the bridge consumes.
pub(crate) const BRIDGE_ACCOUNT: u32 = 0;
const DEFAULT_DURATION_S: u64 = 510;
const NATIONAL_ASSET_COUNT: u16 = 3;
/// The default rates of a load shard. Each leaves its pacing thread idle most of the time, even if the shard has the
/// largest payer.
const MAX_SHARD_RATE: u32 = 40_000;
const MAX_PRESIGNED_SHARD_RATE: u32 = 125_000;

/// The description of one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    format_version: u16,
    pub(crate) seed: u64,
    /// Unix time at which the measurement starts. The parts poll the plan file until it is set.
    pub(crate) start_time_ms: Option<u64>,
    /// Unix time at which the terminals and the bridge stop waiting for gateways that are not caught up. A run on one
    /// machine has none, because it starts the fleet after the nodes.
    pub(crate) connection_deadline_ms: Option<u64>,
    pub(crate) duration_ms: u64,
    /// Number of load processes.
    pub load_shard_count: u32,
    /// Number of fleet processes.
    pub fleet_shard_count: u32,
    #[serde(default)]
    pub(crate) client_hosts: Vec<String>,
    pub(crate) workload: WorkloadOptions,
    /// The account of each terminal when transfers are replayed. Otherwise terminal `i` has account `i + 1`.
    replay_recipients: Option<Vec<u32>>,
    /// The terminal's account with the most rows, when transfers are replayed.
    replay_largest_payee: Option<u32>,
    /// Lets each load shard check that its copy of the transfer file has the same rows.
    pub(crate) replay_hash: Option<Hash>,
    /// The highest rate that goes through the SDK. For a transfer file, it is the number of rows of its busiest second.
    pub(crate) peak_live_rate: u32,
    /// The exponents of `--terminals-per-block`, by the offered rate.
    terminal_exponents: BTreeMap<u32, f64>,
    /// The expected number of open files of the busiest gateway or edge.
    server_file_count: u64,
    pub(crate) faults: Vec<Fault>,
    pub(crate) cluster: ClusterPlan,
}

impl WorkloadOptions {
    /// Returns the number of terminals. By index, the paid ones come first, then the reconnecting and the idle ones.
    pub(crate) fn get_terminal_count(&self) -> u32 {
        self.terminals + self.reconnect_terminals + self.idle_terminals
    }

    fn get_file_limit(&self) -> Result<u64> {
        self.open_file_limit.map_or_else(raise_file_limit, Ok)
    }
}

impl Plan {
    /// Plans a run without a start time, and returns the allocations of its genesis.
    pub(crate) fn create(
        mut options: ClusterOptions,
        mut workload: WorkloadOptions,
        placement: &Placement,
    ) -> Result<(Self, Vec<Allocation>)> {
        let mut duration_ms = workload.duration_s.unwrap_or(DEFAULT_DURATION_S) * 1000;
        let (mut replay_recipients, mut replay_largest_payee, mut replay_hash) = (None, None, None);
        let mut peak_live_rate = workload.select_rate(workload.get_peak_rate(), SigningTime::Live);
        if let Some(path) = &workload.transfers {
            let rows = read_replay_file(path)?;
            let last_row_s = rows.last().map_or(0, |row| row.at_ms / 1000);
            duration_ms = workload.duration_s.unwrap_or(0).max(last_row_s + 1) * 1000;
            let mut row_counts: BTreeMap<u32, u64> = BTreeMap::new();
            for row in rows.iter().filter(|row| row.to != BRIDGE_ACCOUNT) {
                *row_counts.entry(row.to).or_default() += 1;
            }
            options.accounts = rows.iter().map(|row| row.from.max(row.to) + 1).fold(options.accounts, u32::max);
            workload.terminals = row_counts.len() as u32;
            workload.rate = (rows.len() as u64 * 1000).div_ceil(duration_ms) as u32;
            let seconds = rows.chunk_by(|first, second| first.at_ms / 1000 == second.at_ms / 1000);
            peak_live_rate = seconds.map(|rows| rows.len() as u32).max().unwrap_or(0);
            replay_largest_payee = row_counts.iter().max_by_key(|(_, count)| **count).map(|(account, _)| *account);
            replay_recipients = Some(row_counts.into_keys().collect());
            replay_hash = Some(compute_replay_hash(&rows));
        }
        for (flag, count, at_ms) in [
            ("--burst-at-ms", workload.burst_transfers, workload.burst_at_ms),
            ("--reconnect-at-ms", workload.reconnect_terminals, workload.reconnect_at_ms),
        ] {
            ensure!(count == 0 || at_ms < duration_ms, "{flag} {at_ms} is not below the duration of {duration_ms} ms");
        }
        workload.check_rate_schedule(duration_ms / 1000)?;
        ensure!(
            workload.flood_accounts < options.accounts / 2,
            "--flood-accounts {} is not below half of --accounts {}",
            workload.flood_accounts,
            options.accounts
        );
        workload.terminal_processes = workload.terminal_processes.min(workload.terminals);
        options.assets = options.assets.or((workload.mix == TrafficMix::National).then_some(NATIONAL_ASSET_COUNT));
        let rate_shard_count = peak_live_rate.div_ceil(MAX_SHARD_RATE).max(1);
        let (cluster, allocations) = ClusterPlan::create(options, placement, workload.get_peak_rate())?;
        let connection_shard_count =
            workload.count_fleet_shards(cluster.get_server_count(), workload.get_file_limit()?);
        let presigned_rate = workload.select_rate(workload.get_peak_rate(), SigningTime::Presigned);
        let default_load_shard_count = rate_shard_count.max(presigned_rate.div_ceil(MAX_PRESIGNED_SHARD_RATE));
        let mut plan = Self {
            format_version: FORMAT_VERSION,
            seed: workload.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            start_time_ms: None,
            connection_deadline_ms: None,
            duration_ms,
            load_shard_count: workload.load_shards.unwrap_or(default_load_shard_count),
            fleet_shard_count: workload.fleet_shards.unwrap_or(connection_shard_count.max(rate_shard_count)),
            client_hosts: Vec::new(),
            workload,
            replay_recipients,
            replay_largest_payee,
            replay_hash,
            peak_live_rate,
            terminal_exponents: BTreeMap::new(),
            server_file_count: 0,
            faults: Vec::new(),
            cluster,
        };
        if let Some(path) = &plan.workload.faults {
            plan.faults = read_fault_file(path, &plan)?;
        }
        if let Some(gap_s) = plan.workload.random_faults {
            plan.faults.extend(generate_faults(&plan, gap_s * 1000));
        }
        plan.choose_terminal_exponents()?;
        plan.server_file_count = plan.estimate_server_files();
        Ok((plan, allocations))
    }

    /// Fails if a fleet shard or a server needs more open files than `--open-file-limit`.
    pub(crate) fn check_open_files(&self) -> Result<()> {
        let file_limit = self.workload.get_file_limit()?;
        self.check_shard_files(file_limit)?;
        self.check_server_files(file_limit)
    }

    /// Plans a run on the machines of `hosts`.
    ///
    /// # Errors
    /// Fails if an option or an input file is invalid.
    pub fn create_for_hosts(options: ClusterOptions, workload: WorkloadOptions, hosts: HostOptions) -> Result<Self> {
        let HostOptions {
            validator_hosts, gateway_hosts, client_hosts, base_port, genesis_delay_s, start_delay_s, ..
        } = hosts;
        let edge_hosts = if hosts.edge_hosts.is_empty() { gateway_hosts.clone() } else { hosts.edge_hosts };
        let host_counts = [
            ("--validator-hosts", validator_hosts.len(), options.get_validator_count()),
            ("--gateway-hosts", gateway_hosts.len(), options.gateways.into()),
            ("--edge-hosts", edge_hosts.len(), options.edges.into()),
            ("--client-hosts", client_hosts.len(), usize::MAX),
        ];
        let port_count = options.get_port_count();
        let ports: Vec<u16> = (base_port..=u16::MAX).take(port_count).collect();
        ensure!(ports.len() == port_count, "--base-port {base_port} leaves fewer than {port_count} ports");
        let (mut plan, _) =
            Self::create(options, workload, &Placement { validator_hosts, gateway_hosts, edge_hosts, ports })?;
        plan.cluster.regions.is_external = hosts.external_delays;
        let region_count = plan.cluster.regions.get_external_count();
        for (flag, host_count, process_count) in host_counts {
            ensure!(
                host_count.is_multiple_of(region_count) || host_count >= process_count,
                "{flag} has {host_count} hosts, which is not a multiple of the {region_count} regions"
            );
        }
        for shard_count in [&mut plan.load_shard_count, &mut plan.fleet_shard_count] {
            *shard_count = shard_count.next_multiple_of(client_hosts.len().max(1) as u32);
        }
        plan.client_hosts = client_hosts;
        plan.check_open_files()?;
        plan.cluster.genesis.parameters.genesis_time_ms += genesis_delay_s * 1000;
        let parameters = &plan.cluster.genesis.parameters;
        let resume_time_ms = parameters.genesis_time_ms + plan.cluster.options.get_past_duration_ms(parameters);
        plan.start_time_ms = Some(resume_time_ms + start_delay_s * 1000);
        plan.connection_deadline_ms = Some(resume_time_ms + start_delay_s * 1000 / 2);
        Ok(plan)
    }

    /// Reads the plan in `path`.
    ///
    /// # Errors
    /// Fails if the file is unreadable, malformed or of another format version.
    pub fn read_file(path: &Path) -> Result<Self> {
        read_versioned_json(path)
    }

    /// Replaces `path` with this plan.
    ///
    /// # Errors
    /// Fails if the file cannot be written.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_json(path, self)
    }

    /// Returns the Unix time at which the measurement starts.
    ///
    /// # Errors
    /// Fails if the run ended before it had a start time.
    pub fn get_start_time_ms(&self) -> Result<u64> {
        self.start_time_ms.context("the plan has no start_time_ms")
    }

    /// Returns the time from the start of the measurement until the parts stop.
    pub fn get_run_length_ms(&self) -> u64 {
        self.duration_ms + self.workload.drain_timeout_s * 1000
    }

    /// Returns the host of the load shard and of the fleet shard with `shard_index`, if the plan names one.
    pub(crate) fn get_client_host(&self, shard_index: u32) -> Option<&String> {
        self.client_hosts.get((shard_index as usize).checked_rem(self.client_hosts.len())?)
    }

    /// Returns whether `host` runs nodes, edges or clients.
    pub(crate) fn has_host(&self, host: &str) -> bool {
        self.cluster.has_host(host) || self.client_hosts.iter().any(|client_host| client_host == host)
    }

    pub(crate) fn get_terminal_account(&self, terminal_index: u32) -> u32 {
        let replay_account = self.replay_recipients.as_ref().and_then(|accounts| accounts.get(terminal_index as usize));
        replay_account.copied().unwrap_or(terminal_index + 1)
    }

    /// Returns the accounts of the genesis that no generated terminal has.
    pub(crate) fn list_accounts_without_terminal(&self) -> Range<u32> {
        self.get_terminal_account(self.workload.get_terminal_count())..self.cluster.options.accounts
    }

    /// Returns the senders of `--flood-accounts`. They precede the last account, which sends `--burst-transfers`.
    pub(crate) fn list_flood_accounts(&self) -> Range<u32> {
        let burst_account = self.cluster.options.accounts - 1;
        burst_account - self.workload.flood_accounts..burst_account
    }

    /// Returns the bridge and the terminals that run as processes.
    pub(crate) fn list_consumers(&self) -> Vec<ProcessName> {
        (0..self.workload.terminal_processes).map(ProcessName::Terminal).chain([ProcessName::Bridge]).collect()
    }

    pub(crate) fn list_processes(&self) -> Vec<ProcessName> {
        self.cluster
            .nodes
            .iter()
            .map(|node| node.name)
            .chain(self.cluster.edges.iter().map(|edge| edge.name))
            .chain(self.list_consumers())
            .collect()
    }
}

/// Returns the plan of 4 seats, 1 standby validator and 2 gateways with the further command-line `arguments`.
#[cfg(test)]
pub(crate) fn build_test_plan(arguments: &[&str]) -> Plan {
    #[derive(clap::Parser)]
    #[command(args_override_self = true)]
    struct Arguments {
        #[command(flatten)]
        cluster: ClusterOptions,
        #[command(flatten)]
        workload: WorkloadOptions,
    }
    let defaults = "test --validators 4 --standby 1 --gateways 2 --accounts 100 --terminals 50 --seed 1".split(' ');
    let Arguments { cluster, workload } = clap::Parser::parse_from(defaults.chain(arguments.iter().copied()));
    let ports: Vec<u16> = (7000..).take(cluster.get_port_count()).collect();
    Plan::create(cluster, workload, &Placement::on_local_host(&ports)).unwrap().0
}

#[cfg(test)]
mod tests {
    use tilbury_types::{SeatIndex, Stake};

    use super::*;

    #[test]
    fn equal_stakes_need_31_of_45_seats() {
        let plan = build_test_plan(&["--validators", "45", "--standby", "15"]);
        let set = plan.cluster.genesis.build_validator_set().unwrap();
        let is_quorum = |seat_count| set.is_quorum(set.sum_stake((0..seat_count).map(SeatIndex)));
        assert_eq!((is_quorum(30), is_quorum(31)), (false, true));
        assert_eq!(plan.cluster.options.get_swap_count(), 15);
    }

    #[test]
    fn standby_stake_is_below_every_zipf_stake() {
        let plan = build_test_plan(&["--stakes", "zipf"]);
        let stakes: Vec<_> = plan.cluster.genesis.validators.iter().map(|validator| validator.stake).collect();
        assert_eq!(stakes, [1_000_000, 500_000, 333_333, 250_000, 249_999].map(Stake));
    }

    #[test]
    fn shard_counts_follow_terminals_and_rate() {
        let get_shard_counts = |arguments| {
            let plan = build_test_plan(arguments);
            (plan.load_shard_count, plan.fleet_shard_count)
        };
        assert_eq!(get_shard_counts(&["--terminals", "600000", "--open-file-limit", "20000"]), (1, 134));
        assert_eq!(get_shard_counts(&["--rate", "280000"]), (7, 7));
        assert_eq!(get_shard_counts(&["--rate", "1250000", "--presign-above", "20000"]), (10, 1));
    }

    #[test]
    fn busiest_second_of_a_transfer_file_sets_the_shard_count() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let rows = "500,1,2,5,\n".repeat(MAX_SHARD_RATE as usize + 1);
        std::fs::write(&file, format!("at_ms,from,to,amount,memo\n{rows}60000,1,2,5,")).unwrap();
        assert_eq!(build_test_plan(&["--transfers", file.path().to_str().unwrap()]).load_shard_count, 2);
    }

    #[test]
    fn another_machine_derives_the_same_allocations() {
        let file = tempfile::NamedTempFile::new().unwrap();
        build_test_plan(&[]).write_file(file.path()).unwrap();
        assert_eq!(Plan::read_file(file.path()).unwrap().cluster.derive_allocations().unwrap().len(), 100 + 5 + 1);
    }
}
