//! The parts of a run, and what they have in common: the plan, the start time, progress files and the result file.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use tilbury_api::Status;
use tilbury_client::Gateway;
use tilbury_types::Height;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::clock::{get_time_us, sleep_until};
use crate::cluster::{CoreLayout, CoreSet, get_own_cpu_ms};
use crate::files::{create_directory, read_binary, write_binary};
use crate::histogram::DurationHistogram;
use crate::history::HistoryWriter;
use crate::plan::{Customer, Plan};
use crate::results::{RESULT_EXTENSION, SentWindow};

/// Time between two updates of a progress file.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// One process of a run.
#[derive(Clone, Debug)]
pub enum Part {
    /// The validators, gateways, edges, terminal processes and bridge of one host.
    Nodes {
        /// The host's name in the plan.
        host: String,
        /// Holds the keys and the data of the processes.
        directory: PathBuf,
        /// Holds their output and their traces.
        log_directory: PathBuf,
    },
    /// The load shard with this index.
    Load(u32),
    /// The fleet shard with this index.
    Fleet(u32),
}

/// The files of a part.
#[derive(Clone, Debug, clap::Args)]
pub struct PartOptions {
    /// The plan of the run.
    #[arg(long, value_name = "FILE.json")]
    pub plan: PathBuf,
    /// The directory of the result file.
    #[arg(long = "output", value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Keep this part's files of the history here.
    #[arg(long = "history", value_name = "DIR")]
    pub history_directory: Option<PathBuf>,
}

impl Part {
    /// Returns the name that the part's files start with.
    pub(crate) fn get_name(&self) -> String {
        match self {
            Self::Nodes { host, .. } => format!("nodes-{host}"),
            Self::Load(shard_index) => format!("load-{shard_index}"),
            Self::Fleet(shard_index) => format!("fleet-{shard_index}"),
        }
    }

    pub(crate) fn get_result_file(&self, output_directory: &Path) -> PathBuf {
        output_directory.join(format!("{}.{RESULT_EXTENSION}", self.get_name()))
    }

    /// Returns the command that runs this part.
    pub(crate) fn build_command(&self, executable: &Path, options: &PartOptions, core_layout: &CoreLayout) -> Command {
        let cores = match self {
            // This part divides the same cores again for its children.
            Self::Nodes { .. } => &CoreSet::default(),
            Self::Load(_) => &core_layout.shared,
            Self::Fleet(_) => &core_layout.fleet,
        };
        let mut command = cores.build_command(executable);
        command.arg("bench");
        match self {
            Self::Nodes { host, directory, log_directory } => {
                command.args(["nodes", "--host", host, "--dir"]).arg(directory).arg("--log-dir").arg(log_directory)
            }
            Self::Load(shard_index) => command.args(["load", "--shard", &shard_index.to_string()]),
            Self::Fleet(shard_index) => command.args(["fleet", "--shard", &shard_index.to_string()]),
        };
        command.arg("--plan").arg(&options.plan).arg("--output").arg(&options.output_directory);
        if let Some(history_directory) = &options.history_directory {
            command.arg("--history").arg(history_directory);
        }
        command
    }
}

/// The content of a progress file. Each kind of part fills in some of the fields.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartProgress {
    /// Whether the measurement can start.
    pub(crate) is_ready: bool,
    pub(crate) head_height: Height,
    pub(crate) finalized_height: Height,
    pub(crate) subscribed_count: u64,
    pub(crate) sent: SentWindow,
    pub(crate) verified_count: u64,
    pub(crate) latency: DurationHistogram,
}

fn get_progress_file(output_directory: &Path, part_name: &str) -> PathBuf {
    output_directory.join(format!("{part_name}.progress"))
}

impl PartProgress {
    /// Returns the latest progress of `part`, or the default if it has not written any.
    pub(crate) fn read_file(output_directory: &Path, part: &Part) -> Self {
        read_binary(&get_progress_file(output_directory, &part.get_name())).unwrap_or_default()
    }
}

pub(crate) struct PartContext {
    pub(crate) name: String,
    pub(crate) plan: Arc<Plan>,
    plan_file: PathBuf,
    pub(crate) executable: PathBuf,
    pub(crate) output_directory: PathBuf,
    pub(crate) history_directory: Option<PathBuf>,
    /// Cancelled by SIGTERM and SIGINT.
    pub(crate) stop: CancellationToken,
}

/// Returns a token that SIGTERM and SIGINT cancel.
pub(crate) fn listen_for_stop_signals() -> Result<CancellationToken> {
    let stop = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move { signals.recv().await.map(|()| stop.cancel()) });
    }
    Ok(stop)
}

impl PartContext {
    /// Reads the plan, creates the directories of `options`, and listens for the stop signals.
    pub(crate) fn create(executable: &Path, part: &Part, options: PartOptions) -> Result<Self> {
        let PartOptions { plan: plan_file, output_directory, history_directory } = options;
        let (name, stop, plan) = (part.get_name(), listen_for_stop_signals()?, Arc::new(Plan::read_file(&plan_file)?));
        [&output_directory].into_iter().chain(&history_directory).try_for_each(|it| create_directory(it))?;
        Ok(Self { name, plan, plan_file, executable: executable.into(), output_directory, history_directory, stop })
    }

    pub(crate) fn open_history(&self) -> Result<HistoryWriter> {
        HistoryWriter::open(self.history_directory.as_deref(), &self.name)
    }

    pub(crate) fn write_progress(&self, progress: &PartProgress) -> Result<()> {
        write_binary(&get_progress_file(&self.output_directory, &self.name), progress)
    }

    /// Returns the Unix time in microseconds at which the measurement starts, as soon as the plan file has it.
    pub(crate) async fn wait_for_start_time(&self) -> Result<u64> {
        loop {
            if let Some(start_time_ms) = Plan::read_file(&self.plan_file)?.start_time_ms {
                return Ok(start_time_ms * 1000);
            }
            let sleep = self.stop.run_until_cancelled(tokio::time::sleep(PROGRESS_INTERVAL));
            sleep.await.context("stopped before the measurement started")?;
        }
    }

    /// Waits until every server of the clients is caught up, until the plan's `connection_deadline_ms`, or until the stop.
    ///
    /// A terminal that starts before its gateway backs off, or fails over to another region, and can still be in that
    /// state when the measurement starts.
    pub(crate) async fn wait_for_servers(&self) -> Result<()> {
        let Some(deadline_ms) = self.plan.connection_deadline_ms else { return Ok(()) };
        let cluster = &self.plan.cluster;
        let servers = (0..cluster.get_server_count()).map(|index| (cluster.get_server_url(index), Duration::ZERO));
        let (pool, chain_id) = (cluster.build_pool(Customer::Peer, servers)?, cluster.genesis.compute_chain_id());
        let wait_for_server = async |server: &Arc<Gateway>| {
            // A gateway of the previous run can still have the address.
            let is_ready =
                |status: Status| status.chain_id == chain_id && status.is_caught_up && status.finalized_height.0 > 0;
            while !server.fetch_status().await.is_ok_and(is_ready) {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
            }
        };
        tokio::select! {
            _ = join_all(pool.get_gateways().iter().map(wait_for_server)) => {}
            () = sleep_until(deadline_ms * 1000) => {}
            () = self.stop.cancelled() => {}
        }
        Ok(())
    }

    /// Runs `task` until it or the run ends, and returns the cores that this process used during the measurement.
    pub(crate) async fn run_until_end(&self, start_us: u64, task: impl Future<Output = Result<()>>) -> Result<f64> {
        let sample_cpu = || (get_time_us(), get_own_cpu_ms());
        let (mut first_sample, mut last_sample) = (None, None);
        let wait_for_end = async {
            sleep_until(start_us).await;
            first_sample = Some(sample_cpu());
            sleep_until(start_us + self.plan.duration_ms * 1000).await;
            last_sample = Some(sample_cpu());
            sleep_until(start_us + self.plan.get_run_length_ms() * 1000).await;
        };
        tokio::select! {
            outcome = task => outcome?,
            _ = self.stop.run_until_cancelled(wait_for_end) => {}
        }
        let last_sample = last_sample.unwrap_or_else(sample_cpu);
        let first_sample = first_sample.unwrap_or(last_sample);
        Ok((last_sample.1 - first_sample.1) as f64 * 1000.0
            / last_sample.0.saturating_sub(first_sample.0).max(1) as f64)
    }
}
