//! The parts of a run, and what they have in common: the plan, the start time, progress files and the result file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Height;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::clock::{get_time_us, sleep_until};
use crate::cluster::get_own_cpu_ms;
use crate::files::{create_directory, read_binary, write_binary};
use crate::histogram::DurationHistogram;
use crate::history::HistoryWriter;
use crate::plan::Plan;
use crate::results::{PartResult, RESULT_EXTENSION, SentWindow};
use crate::{fleet, host, load};

/// Time between two updates of a progress file.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// One process of a run.
#[derive(Clone, Debug)]
pub enum Part {
    /// The validators and gateways of one host. The first gateway's host also runs the bridge and the terminal processes.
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

/// Runs `part` until the end of the run or SIGTERM, and returns the path of its result file.
///
/// Nodes, the bridge and terminal processes are processes of `executable`.
///
/// # Errors
/// Fails if the plan has no such part, if a file cannot be written, or if the run stops before its start time.
pub async fn run_part(executable: &Path, part: &Part, options: PartOptions) -> Result<PathBuf> {
    let PartOptions { plan: plan_file, output_directory, history_directory } = options;
    let (name, stop, plan) = (part.get_name(), listen_for_stop_signals()?, Arc::new(Plan::read_file(&plan_file)?));
    [&output_directory].into_iter().chain(&history_directory).try_for_each(|directory| create_directory(directory))?;
    let result_file = output_directory.join(format!("{name}.{RESULT_EXTENSION}"));
    let executable = executable.into();
    let context = PartContext { name, plan, plan_file, executable, output_directory, history_directory, stop };
    let check_shard = |shard_index: u32, shard_count: u32| {
        ensure!(
            shard_index < shard_count,
            "--shard {shard_index} is not below the plan's shard count of {shard_count}"
        );
        Ok(shard_index)
    };
    let result = match part {
        Part::Nodes { host, directory, log_directory } => {
            PartResult::Host(host::run_host(&context, host, directory, log_directory).await?.into())
        }
        Part::Load(index) => PartResult::Load(
            load::run_load(&context, check_shard(*index, context.plan.load_shard_count)?).await?.into(),
        ),
        Part::Fleet(index) => PartResult::Fleet(
            fleet::run_fleet(&context, check_shard(*index, context.plan.fleet_shard_count)?).await?.into(),
        ),
    };
    write_binary(&result_file, &(context.plan.cluster.genesis.compute_chain_id(), &context.name, result))?;
    Ok(result_file)
}

impl PartContext {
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
