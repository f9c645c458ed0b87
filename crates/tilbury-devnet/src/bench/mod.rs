//! A whole run on this machine. Each part is a child process, as it would be on separate machines.

mod machine;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use sysinfo::Signal;
use tilbury_types::{Height, Term};
use tokio_util::sync::CancellationToken;

pub use self::machine::{run_machine, run_part};
use crate::clock::get_time_ms;
use crate::cluster::{CoreLayout, PortLease, ProcessGroup, ProcessHandle, TemporaryDirectory, write_genesis_files};
use crate::files::{create_directory, create_empty_directory};
use crate::histogram::Quantiles;
use crate::part::{PROGRESS_INTERVAL, Part, PartOptions, PartProgress, listen_for_stop_signals};
use crate::plan::{ClusterOptions, LOCAL_HOST, Placement, Plan, WorkloadOptions};
use crate::report::{MissingShards, Report, build_report};

/// Time for the nodes to finalize a block, and again for the terminals to subscribe.
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// Further time per terminal, each of which verifies a certificate when it connects.
const TERMINAL_START_TIMEOUT: Duration = Duration::from_millis(2);
/// Time for the parts to read the start time, and for the load shards to sign their first transfers.
const START_DELAY_MS: u64 = 1500;
/// The number of connections from one machine to one port, with Linux's default `ip_local_port_range`.
const EPHEMERAL_PORT_COUNT: u64 = 28_000;

/// The description of a run on this machine.
#[derive(Clone, Debug)]
pub struct BenchConfig {
    /// The `tilbury` executable.
    pub executable: PathBuf,
    /// The nodes and the chain.
    pub cluster: ClusterOptions,
    /// The transfers, their recipients and the faults.
    pub workload: WorkloadOptions,
    /// The finalized height that the chain must reach before the measurement starts.
    pub start_height: Height,
    /// An empty directory in which the run's files stay. By default they are temporary.
    pub directory: Option<PathBuf>,
    /// An empty directory for the history.
    pub history_directory: Option<PathBuf>,
}

/// What a run is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BenchPhase {
    /// The nodes load genesis and finalize their first block.
    StartingNodes,
    /// The terminals subscribe.
    ConnectingTerminals,
    /// The load runs.
    Measuring,
    /// The last transfers become final.
    Draining,
}

/// The live figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct BenchProgress {
    /// What the run is doing.
    pub phase: BenchPhase,
    /// Time since the start of the measurement.
    pub elapsed_ms: u64,
    /// Height of the head.
    pub head_height: Height,
    /// The finalized height.
    pub finalized_height: Height,
    /// The term of the head.
    pub term: Term,
    /// Number of terminals that have subscribed, including the bridge.
    pub subscribed_count: u64,
    /// Number of transfers so far.
    pub submitted_count: u64,
    /// Number of payments that their recipients have verified.
    pub verified_count: u64,
    /// The latency of the fleet's payments so far.
    pub latency_ms: Quantiles,
}

struct Run<'a> {
    config: &'a BenchConfig,
    directory: &'a Path,
    plan: Plan,
    group: ProcessGroup,
    stop: CancellationToken,
    /// In the order of their start.
    parts: Vec<Part>,
    report_progress: &'a mut dyn FnMut(&BenchProgress),
}

/// Runs the benchmark, and calls `report_progress` several times a second. No process outlives this call or its process.
///
/// # Errors
/// Fails if an option or an input file is invalid, if the cluster does not start, or on SIGINT or SIGTERM. A violated
/// promise is not an error: the report lists it.
pub async fn run_bench(config: &BenchConfig, mut report_progress: impl FnMut(&BenchProgress)) -> Result<Report> {
    let port_lease = PortLease::acquire(config.cluster.get_port_count())?;
    let placement = Placement::on_local_host(port_lease.get_ports());
    let (plan, allocations) = Plan::create(config.cluster.clone(), config.workload.clone(), &placement)?;
    plan.check_open_files()?;
    plan.check_server_files(EPHEMERAL_PORT_COUNT)?;
    config
        .directory
        .iter()
        .chain(&config.history_directory)
        .try_for_each(|directory| create_empty_directory(directory))?;
    let temporary_directory = TemporaryDirectory::create()?;
    let directory = config.directory.as_deref().unwrap_or(temporary_directory.get_path());
    write_genesis_files(&plan.cluster, directory, Some(allocations))?;
    let (group, stop) = (ProcessGroup::create()?, listen_for_stop_signals()?);
    let mut run =
        Run { config, directory, plan, group, stop, parts: Vec::new(), report_progress: &mut report_progress };
    let outcome = run.measure_workload().await;
    let stop_outcome = run.stop_parts(outcome.is_ok()).await;
    outcome.and(stop_outcome)?;
    build_report(&run.plan, &[run.get_output_directory()], MissingShards::Refuse)
}

impl Run<'_> {
    fn get_plan_file(&self) -> PathBuf {
        self.directory.join("plan.json")
    }

    fn get_output_directory(&self) -> PathBuf {
        self.directory.join("results")
    }

    fn get_handle(&self, part: &Part) -> ProcessHandle {
        ProcessHandle::in_directory(&self.directory.join(part.get_name()))
    }

    fn has_result(&self, part: &Part) -> bool {
        part.get_result_file(&self.get_output_directory()).exists()
    }

    fn start_part(&mut self, part: Part) -> Result<()> {
        let (plan, output_directory) = (self.get_plan_file(), self.get_output_directory());
        let options = PartOptions { plan, output_directory, history_directory: self.config.history_directory.clone() };
        let command =
            part.build_command(&self.config.executable, &options, &CoreLayout::create(&self.plan, LOCAL_HOST)?);
        create_directory(&self.directory.join(part.get_name()))?;
        self.get_handle(&part).spawn_process(command, self.group.get_id())?;
        self.parts.push(part);
        Ok(())
    }

    async fn measure_workload(&mut self) -> Result<()> {
        self.plan.write_file(&self.get_plan_file())?;
        let directory = self.directory.to_owned();
        self.start_part(Part::Nodes { host: LOCAL_HOST.into(), log_directory: directory.clone(), directory })?;
        self.wait_until_ready(BenchPhase::StartingNodes, Height(0)).await?;
        let shards =
            (0..self.plan.fleet_shard_count).map(Part::Fleet).chain((0..self.plan.load_shard_count).map(Part::Load));
        shards.into_iter().try_for_each(|part| self.start_part(part))?;
        self.wait_until_ready(BenchPhase::ConnectingTerminals, self.config.start_height).await?;

        let start_time_ms = get_time_ms() + START_DELAY_MS;
        self.plan.start_time_ms = Some(start_time_ms);
        self.plan.write_file(&self.get_plan_file())?;
        while get_time_ms() < start_time_ms + self.plan.duration_ms {
            self.poll_parts(BenchPhase::Measuring).await?;
        }
        while get_time_ms() < start_time_ms + self.plan.get_run_length_ms() {
            let is_load_finished =
                self.parts.iter().all(|part| !matches!(part, Part::Load(_)) || self.has_result(part));
            let total = self.poll_parts(BenchPhase::Draining).await?;
            if is_load_finished && total.verified_count >= total.sent.succeeded_count {
                break;
            }
        }
        Ok(())
    }

    async fn wait_until_ready(&mut self, phase: BenchPhase, minimum_height: Height) -> Result<()> {
        let deadline = Instant::now()
            + START_TIMEOUT
            + TERMINAL_START_TIMEOUT * self.plan.workload.get_terminal_count()
            + Duration::from_millis(2 * minimum_height.0 * self.plan.cluster.options.slot_ms);
        loop {
            let total = self.poll_parts(phase).await?;
            if total.is_ready && total.finalized_height >= minimum_height {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the start timed out at finalized height {} with {} subscribed terminals; use --dir to keep the logs",
                total.finalized_height,
                total.subscribed_count
            );
        }
    }

    /// Waits for the next progress of the parts, reports it, and returns its sum.
    async fn poll_parts(&mut self, phase: BenchPhase) -> Result<PartProgress> {
        self.stop
            .run_until_cancelled(tokio::time::sleep(PROGRESS_INTERVAL))
            .await
            .context("interrupted by a signal")?;
        let mut total = PartProgress { is_ready: true, ..PartProgress::default() };
        for part in &self.parts {
            if !self.get_handle(part).is_running() {
                self.check_result(part)?;
            }
            let progress = PartProgress::read_file(&self.get_output_directory(), part);
            total.is_ready &= progress.is_ready;
            total.head_height = total.head_height.max(progress.head_height);
            total.finalized_height = total.finalized_height.max(progress.finalized_height);
            total.subscribed_count += progress.subscribed_count;
            total.verified_count += progress.verified_count;
            total.sent.merge_from(&progress.sent);
            total.latency.merge_from(&progress.latency);
        }
        (self.report_progress)(&BenchProgress {
            phase,
            elapsed_ms: self.plan.start_time_ms.map_or(0, |start_time_ms| get_time_ms().saturating_sub(start_time_ms)),
            head_height: total.head_height,
            finalized_height: total.finalized_height,
            term: self.plan.cluster.genesis.parameters.get_term(total.head_height),
            subscribed_count: total.subscribed_count,
            submitted_count: total.sent.submitted_count,
            verified_count: total.verified_count,
            latency_ms: total.latency.compute_quantiles(0),
        });
        Ok(total)
    }

    fn check_result(&self, part: &Part) -> Result<()> {
        if !self.has_result(part) {
            bail!("the process {} ended without a result:\n{}", part.get_name(), self.get_handle(part).read_log_tail());
        }
        Ok(())
    }

    /// Stops the clients and then the nodes. Without `needs_results`, it kills them all at once.
    async fn stop_parts(&self, needs_results: bool) -> Result<()> {
        let (node_parts, client_parts) = self.parts.split_at(self.parts.len().min(1));
        for parts in [client_parts, node_parts] {
            let signal = if needs_results { Signal::Term } else { Signal::Kill };
            for part in parts {
                self.get_handle(part).send_signal(signal);
            }
            for part in parts {
                self.get_handle(part).wait_for_exit().await?;
            }
        }
        // The watchdog of a killed part ends the nodes asynchronously.
        for name in self.plan.list_processes() {
            ProcessHandle::in_directory(&self.directory.join(name.to_string())).wait_for_exit().await?;
        }
        self.parts.iter().filter(|_| needs_results).try_for_each(|part| self.check_result(part))
    }
}
