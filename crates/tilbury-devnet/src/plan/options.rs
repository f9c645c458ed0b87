//! The options that define a cluster and a workload. The command line and the plan file share these types.

use std::path::PathBuf;

use clap::{Args, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};
use tilbury_api::FinalityMode;
use tilbury_types::{LATEST_PROTOCOL_VERSION, PROTOCOL_VERSION_5};

use super::rate_schedule::{MAX_RATE, RateStep};
use super::traffic_mix::TrafficMix;

/// The payment assets after the first.
pub(super) const FURTHER_ASSET_CODES: [&str; 7] = ["EUR", "INR", "BRL", "GBP", "SGD", "MXN", "KES"];
/// Maximum of `--vote-delay-ms`, and of the `delay_ms` of a fault.
pub(super) const MAX_VOTE_DELAY_MS: u64 = 60_000;

/// The distribution of stake over the seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StakeDistribution {
    /// Every seat has the same stake.
    Equal,
    /// Stake is inversely proportional to rank.
    Zipf,
}

/// The nodes and the chain.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Number of seats.
    #[arg(long, default_value_t = 45, value_parser = value_parser!(u16).range(1..=512))]
    pub validators: u16,
    /// Number of further validator processes that start without a seat.
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u16).range(0..=512))]
    pub standby: u16,
    /// Number of gateway processes.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..=256))]
    pub gateways: u16,
    /// Number of edge processes, each of which follows two gateways. If there are any, all clients use them.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(0..=1024))]
    #[serde(default)]
    pub edges: u16,
    /// Close every node's mesh, and let the gateways require TLS and tokens. Each terminal gets a token for its own account.
    #[arg(long, conflicts_with = "edges")]
    #[serde(default)]
    pub restricted: bool,
    /// Seats swapped per election by staking transactions [default: a third of the seats, at most --standby].
    #[arg(long)]
    pub swaps: Option<u16>,
    /// Distribution of stake over the seats.
    #[arg(long, value_enum, default_value_t = StakeDistribution::Equal)]
    pub stakes: StakeDistribution,
    /// The protocol version with which the chain starts. Nodes of release 0.5.0 need 5.
    #[arg(long, default_value_t = LATEST_PROTOCOL_VERSION)]
    #[arg(value_parser = value_parser!(u16).range(i64::from(PROTOCOL_VERSION_5)..=i64::from(LATEST_PROTOCOL_VERSION)))]
    #[serde(default = "get_unrecorded_protocol_version")]
    pub protocol_version: u16,
    /// Length of a slot.
    #[arg(long, default_value_t = 750)]
    pub slot_ms: u64,
    /// Number of blocks between elections.
    #[arg(long, default_value_t = 200)]
    pub epoch_length: u64,
    /// Number of blocks from an election to its handoff.
    #[arg(long, default_value_t = 22)]
    pub switch_delay: u64,
    /// Start from a generated chain with this many elections, each of which swapped a third of the seats. 1,728 are
    /// three days with the default epoch. It needs equal stakes, and a standby of a third of the seats.
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub past_epochs: u32,
    /// Maximum number of transactions in a block.
    #[arg(long, default_value_t = tilbury_types::DEFAULT_BLOCK_LIMIT)]
    pub max_block_transactions: u32,
    /// Number of funded accounts.
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(2..=100_000_000))]
    pub accounts: u32,
    /// Number of payment assets. All accounts hold the first, and 65,536 accounts the others [default: 1, or 3 with
    /// --mix national].
    #[arg(long, value_parser = value_parser!(u16).range(1..=FURTHER_ASSET_CODES.len() as i64 + 1))]
    pub assets: Option<u16>,
    /// Balance of each account, in base units. It also sets the fee to 0 [default: enough for any run, with a fee of 1].
    #[arg(long)]
    pub initial_balance: Option<u64>,
    /// Delays between regions: {"regions": [NAME, ...], "round_trip_ms": [[MS, ...], ...]}.
    #[arg(long, value_name = "FILE.json")]
    pub network: Option<PathBuf>,
    /// Extra delay of every ack and vote.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(0..=MAX_VOTE_DELAY_MS))]
    pub vote_delay_ms: u64,
    /// Maximum size of each node's block log, in MiB [default: 400 blocks of load, at most 2048].
    #[arg(long, value_parser = value_parser!(u64).range(8..=1 << 20))]
    pub retention_mib: Option<u64>,
    /// Each node's `prefault_bytes`, in MiB [default: 0].
    #[arg(long, value_parser = value_parser!(u64).range(0..=1 << 20))]
    pub prefault_mib: Option<u64>,
    /// Each node's `huge_page_bytes`, in MiB [default: 0].
    #[arg(long, value_parser = value_parser!(u64).range(0..=1 << 20))]
    pub huge_page_mib: Option<u64>,
    /// Number of blocks between each node's snapshots.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u64).range(1..))]
    pub snapshot_interval: u64,
    /// Run the validators, gateways and edges with this executable, such as an earlier release. Every host needs it at
    /// the same path [default: this one].
    #[arg(long, value_name = "FILE")]
    pub node_executable: Option<PathBuf>,
}

/// Returns the `protocol_version` of a plan file of release 0.5.0, which has no such field.
fn get_unrecorded_protocol_version() -> u16 {
    PROTOCOL_VERSION_5
}

/// The transfers, their recipients and the faults.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Number of terminals, each with its own connection and verifier.
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub terminals: u32,
    /// Number of further terminals that stay connected and audit, and are never paid.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=10_000_000), conflicts_with = "transfers")]
    #[serde(default)]
    pub idle_terminals: u32,
    /// Number of the terminals that run as `tilbury terminal` processes, named terminal-0, terminal-1, ...
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(0..=256))]
    pub terminal_processes: u32,
    /// Make terminal-0, which is a process, the largest payee. Otherwise that is a terminal of the fleet.
    #[arg(long, conflicts_with = "transfers")]
    #[serde(default)]
    pub largest_payee_process: bool,
    /// Number of gateways or edges that each paid terminal lists, and compares before it releases a payment. They are
    /// its nearest ones, and span two regions.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub terminal_gateways: u16,
    /// Spread the payments so that each block pays about this many distinct terminals, by choosing the exponent of their
    /// Zipf distribution for each rate [default: the exponent 1].
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..), conflicts_with = "transfers")]
    pub terminals_per_block: Option<u32>,
    /// Mean number of transfers per second.
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(0..=i64::from(MAX_RATE)))]
    pub rate: u32,
    /// Change --rate to RATE at second AT_S. The report gives the figures of each phase, and its recovery time.
    #[arg(long, value_name = "AT_S:RATE,...", value_delimiter = ',', conflicts_with = "transfers")]
    #[serde(default)]
    pub rate_schedule: Vec<RateStep>,
    /// The p99 up to which a second counts as recovered after --rate-schedule has lowered the rate.
    #[arg(long, default_value_t = 2500)]
    #[serde(default)]
    pub recovered_p99_ms: u32,
    /// Length of the measurement [default: 510, or up to the last row of --transfers].
    #[arg(long, value_parser = value_parser!(u64).range(1..=7 * 86_400))]
    pub duration_s: Option<u64>,
    /// Time after the measurement within which every transfer must be resolved.
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=3600))]
    pub drain_timeout_s: u64,
    /// Seed of the transfers and of the random faults [default: random].
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replay the rows at_ms,from,to,amount,memo instead of generating transfers.
    #[arg(long, value_name = "FILE.csv")]
    pub transfers: Option<PathBuf>,
    /// The kinds of payment. Each leg of a transaction counts as one transfer.
    #[arg(long, value_enum, default_value_t, conflicts_with = "transfers")]
    #[serde(default)]
    pub mix: TrafficMix,
    /// Percentage of the transactions that have an idempotency key. Their retries are signed again [default: 0, or 90
    /// with --mix national].
    #[arg(long, value_parser = value_parser!(u8).range(0..=100), conflicts_with = "transfers")]
    pub keyed_percent: Option<u8>,
    /// Percentage of the transfers that are legs of custodians' transactions [default: 0, or 20 with --mix national].
    #[arg(long, value_parser = value_parser!(u8).range(0..=100), conflicts_with = "transfers")]
    pub custodial_percent: Option<u8>,
    /// Percentage of the transfers whose recipient has no terminal. They are reported separately [default: 0, or 30
    /// with --mix national].
    #[arg(long, value_parser = value_parser!(u8).range(0..=100), conflicts_with = "transfers")]
    pub no_terminal_percent: Option<u8>,
    /// Send only this many transfers per second through the SDK. The rest of the rate is signed before the measurement,
    /// takes about 270 bytes of memory per transfer, and pays recipients without a terminal.
    #[arg(long, value_name = "RATE", conflicts_with = "transfers")]
    pub presign_above: Option<u32>,
    /// Send the load above --presign-above evenly from this many accounts, which send nothing else. The report's
    /// latency is then that of the other payers.
    #[arg(long, default_value_t = 0, value_name = "COUNT", requires = "presign_above")]
    #[serde(default)]
    pub flood_accounts: u32,
    /// Let the SDK retry an `overloaded` refusal until the transfer expires, as it does for users. An overload then
    /// raises the offered rate. --mix national implies this.
    #[arg(long)]
    #[serde(default)]
    pub retry_overloaded: bool,
    /// The proofs of finality that terminals and the bridge accept.
    #[arg(long, value_name = "direct-child|commit", default_value_t)]
    pub finality: FinalityMode,
    /// Give each terminal of the fleet one connection that is always active, as a terminal of version 0.1.0 has. It
    /// halves the pushed bytes, and lets one slow gateway delay payments (journal/second-subscription.md).
    #[arg(long)]
    #[serde(default)]
    pub single_subscription: bool,
    /// Let the terminals of a fleet shard reuse each other's check of an identical certificate. It saves about 1 ms of CPU
    /// for each paid terminal, gateway and block, and is off because the latency then omits that time. Turn it on when
    /// the terminals would queue for the fleet's cores, as separate devices never do (journal/full-size-harness.md).
    #[arg(long)]
    #[serde(default)]
    pub shared_verification: bool,
    /// Follow all terminals' accounts with one multiplexed subscription per fleet shard, as an acquirer does.
    #[arg(long, conflicts_with_all = ["single_subscription", "reconnect_terminals", "idle_terminals"])]
    #[serde(default)]
    pub multiplexed: bool,
    /// Faults to inject: a list of {"at_ms" or "at_height", "action", "nodes", "duration_ms", the action's value}.
    #[arg(long, value_name = "FILE.json")]
    pub faults: Option<PathBuf>,
    /// Also inject faults drawn from --seed, with this mean gap between the end of one and the start of the next.
    #[arg(long, value_name = "GAP_S", value_parser = value_parser!(u64).range(1..=86_400))]
    pub random_faults: Option<u64>,
    /// Number of transfers that one further sender submits at once. They are reported separately.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=1_000_000))]
    pub burst_transfers: u32,
    /// When the sender of --burst-transfers submits them.
    #[arg(long, default_value_t = 10_000)]
    pub burst_at_ms: u64,
    /// Number of further terminals that hold the genesis state and connect within 2 s of --reconnect-at-ms.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=10_000_000))]
    pub reconnect_terminals: u32,
    /// When the terminals of --reconnect-terminals start to connect.
    #[arg(long, default_value_t = 10_000)]
    pub reconnect_at_ms: u64,
    /// Number of load generator processes [default: one per 40,000 transfers per second, or per 125,000 presigned ones].
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    pub load_shards: Option<u32>,
    /// Number of fleet processes [default: one per 18,000 connections, or per 40,000 transfers per second].
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    pub fleet_shards: Option<u32>,
    /// Number of files that a process can open. A plan that needs more is refused [default: this machine's hard limit].
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u64).range(1024..))]
    pub open_file_limit: Option<u64>,
    /// Pin each validator to this many cores of its own. The processes without such a flag share the remaining cores.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub validator_cores: Option<u16>,
    /// Pin each gateway to this many cores of its own.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub gateway_cores: Option<u16>,
    /// Reserve this many cores for the fleet processes together.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub fleet_cores: Option<u16>,
}

/// The machines and the times of a run whose parts are started one by one.
#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Machines")]
pub struct HostOptions {
    /// Host names, to which validators are assigned round-robin.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    pub validator_hosts: Vec<String>,
    /// Host names, to which gateways are assigned round-robin. The first also runs the bridge, and sends the staking
    /// transactions. Without --client-hosts, it runs the terminal processes too.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    pub gateway_hosts: Vec<String>,
    /// Host names, to which edges are assigned round-robin [default: --gateway-hosts].
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    pub edge_hosts: Vec<String>,
    /// Host names, to which load shards, fleet shards and terminal processes are assigned round-robin for `bench host`.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    pub client_hosts: Vec<String>,
    /// Inject no delays, because the machines' network has those of --network. In each list of hosts, the one at
    /// index I must be in region I modulo the number of regions.
    #[arg(long, requires_all = ["network", "client_hosts"], conflicts_with = "transfers")]
    pub external_delays: bool,
    /// The first port. Each node takes three, and each edge two.
    #[arg(long, default_value_t = 7000, value_parser = value_parser!(u16).range(1024..))]
    pub base_port: u16,
    /// Time from the writing of the plan to the genesis time. The nodes should be running by then.
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(0..=86_400))]
    pub genesis_delay_s: u64,
    /// Time from the genesis time to the start of the measurement. The fleet should be connected by then.
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(0..=86_400))]
    pub start_delay_s: u64,
}
