//! A gateway process without peers that serves generated history.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tilbury_client::GatewayPool;
use tilbury_history::{HistoryOptions, write_history};
use tilbury_keys::{KeyKind, SecretKey};
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_types::{ChainParameters, Genesis, Height, Slot};

use super::CatchUpOptions;
use crate::clock::get_time_ms;
use crate::cluster::{GENESIS_FILE_NAME, PortLease, ProcessGroup, ProcessHandle, TemporaryDirectory, write_key_file};
use crate::files::FORMAT_VERSION;
use crate::files::{create_empty_directory, read_json, read_versioned_json, write_file, write_json};

const SEAT_COUNT: u16 = 45;
const STANDBY_COUNT: usize = 45;
const SHORT_SLOT_MS: u64 = 250;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const HISTORY_FILE_NAME: &str = "history.json";

/// The description of a complete history. It is written last.
#[derive(Serialize, Deserialize)]
struct HistoryFile {
    format_version: u16,
    options: HistoryOptions,
    /// Each term's members, numbered in order of first appearance. Comparisons with other verifiers read them.
    sets: Vec<Vec<usize>>,
}

pub(super) struct GeneratedGateway {
    pub(super) url: String,
    pub(super) genesis: Genesis,
    pub(super) final_height: Height,
    // Fields drop in order: the process ends before its ports and its directory are released.
    _group: ProcessGroup,
    _ports: PortLease,
    _temporary_directory: TemporaryDirectory,
}

impl GeneratedGateway {
    pub(super) fn start(options: &CatchUpOptions, executable: &Path, report_progress: impl Fn(&str)) -> Result<Self> {
        let temporary_directory = TemporaryDirectory::create()?;
        let directory = options.dir.as_deref().unwrap_or(temporary_directory.get_path());
        let history_options = HistoryOptions {
            epoch_count: options.epochs,
            churn: options.churn,
            seed: options.seed,
            ends_at_root: false,
        };
        let parameters = choose_parameters(options, history_options)?;
        if !directory.join(HISTORY_FILE_NAME).exists() {
            report_progress(&format!("generating {} epochs in {}", options.epochs, directory.display()));
            generate_history(directory, parameters, history_options)?;
        }
        let genesis: Genesis = read_json(&directory.join(GENESIS_FILE_NAME))?;
        ensure!(
            read_versioned_json::<HistoryFile>(&directory.join(HISTORY_FILE_NAME))?.options == history_options
                && ChainParameters { genesis_time_ms: parameters.genesis_time_ms, ..genesis.parameters } == parameters,
            "{} holds a history with other options",
            directory.display()
        );

        report_progress("starting a gateway");
        let (group, ports) = (ProcessGroup::create()?, PortLease::acquire(3)?);
        let addresses = std::array::from_fn(|index| SocketAddr::from((Ipv4Addr::LOCALHOST, ports.get_ports()[index])));
        let process = spawn_gateway(executable, directory, addresses, &group)?;
        let (url, final_height) = (format!("http://{}", addresses[0]), history_options.get_final_height(&parameters));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(wait_for_height(&url, final_height, &process))?;
        Ok(Self { url, genesis, final_height, _group: group, _ports: ports, _temporary_directory: temporary_directory })
    }
}

/// Returns the parameters of a chain whose last final block is in the current slot.
fn choose_parameters(options: &CatchUpOptions, history_options: HistoryOptions) -> Result<ChainParameters> {
    let mut parameters = ChainParameters::new(0, SEAT_COUNT);
    parameters.epoch_length = options.epoch_length.into();
    parameters.switch_delay = parameters.switch_delay.min(parameters.epoch_length - 4);
    let final_slot = Slot(history_options.get_final_height(&parameters).0);
    let fits_with_default_slots = parameters.get_slot_start_ms(final_slot) < parameters.trusting_period_ms;
    let default_slot_ms = if fits_with_default_slots { parameters.slot_duration_ms } else { SHORT_SLOT_MS };
    parameters.slot_duration_ms = options.slot_ms.unwrap_or(default_slot_ms);
    parameters.validate()?;
    let (duration_ms, trusting_period_ms) = (parameters.get_slot_start_ms(final_slot), parameters.trusting_period_ms);
    ensure!(
        duration_ms < trusting_period_ms,
        "--epochs {} lasts {duration_ms} ms, beyond the trusting period of {trusting_period_ms} ms; lower --slot-ms",
        options.epochs
    );
    Ok(ChainParameters { genesis_time_ms: get_time_ms() - duration_ms, ..parameters })
}

fn generate_history(directory: &Path, parameters: ChainParameters, options: HistoryOptions) -> Result<()> {
    create_empty_directory(directory)?;
    let (genesis, allocations) =
        GenesisBuilder { parameters, ..GenesisBuilder::new(SEAT_COUNT, STANDBY_COUNT, 0) }.build();
    write_json(&directory.join(GENESIS_FILE_NAME), &genesis)?;
    let (mut validator_numbers, mut sets) = (BTreeMap::new(), Vec::new());
    write_history(&genesis, &allocations, options, &directory.join("data"), |set| {
        let members = set.get_seats().iter().map(|seat| {
            let next_number = validator_numbers.len();
            *validator_numbers.entry(seat.vote_key).or_insert(next_number)
        });
        sets.push(members.collect());
    })?;
    let history_file = HistoryFile { format_version: FORMAT_VERSION, options, sets };
    write_file(&directory.join(HISTORY_FILE_NAME), &serde_json::to_vec(&history_file)?)
}

fn spawn_gateway(
    executable: &Path,
    directory: &Path,
    addresses: [SocketAddr; 3],
    group: &ProcessGroup,
) -> Result<ProcessHandle> {
    write_key_file(&SecretKey::generate(KeyKind::Network), &directory.join("network.key"))?;
    let [api_address, peer_address, admin_address] = addresses.map(|address| address.to_string());
    let config = toml::toml! {
        genesis_file = GENESIS_FILE_NAME
        data_directory = "data"
        network_key_file = "network.key"
        network = { listen_address = peer_address }
        admin = { listen_address = admin_address }
        // All terminals of the benchmark share one IP address.
        gateway = { listen_address = api_address, max_requests_per_second = 1_000_000 }
    };
    let config_file = directory.join("config.toml");
    write_file(&config_file, config.to_string().as_bytes())?;
    let (process, mut command) = (ProcessHandle::in_directory(directory), Command::new(executable));
    command.arg("node").arg("--config").arg(config_file);
    process.spawn_process(command, group.get_id())?;
    Ok(process)
}

async fn wait_for_height(url: &str, height: Height, process: &ProcessHandle) -> Result<()> {
    let (pool, deadline) = (GatewayPool::without_proxy([url])?, Instant::now() + START_TIMEOUT);
    let fetch_status = || tokio::time::timeout_at(deadline.into(), pool.get_gateway(0).fetch_status());
    while !matches!(fetch_status().await, Ok(Ok(status)) if status.finalized_height == height) {
        ensure!(
            process.is_running() && Instant::now() < deadline,
            "the gateway did not reach height {height}:\n{}",
            process.read_log_tail()
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
