//! `tilbury bench`: the main job, measured and checked.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tilbury_devnet::{
    BenchConfig, BenchPhase, BenchProgress, ClusterOptions, HostOptions, MissingShards, Part, PartOptions, Plan,
    Report, WorkloadOptions, build_report, run_bench, run_machine, run_part,
};
use tilbury_types::Height;

use crate::output::Output;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "Example:\n  tilbury bench --validators 7 --standby 2 --terminals 500 --duration-s 30 --report report.json"
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    part: Option<PartCommand>,
    #[command(flatten)]
    run: RunArguments,
}

/// The options of a run on this machine.
#[derive(clap::Args)]
pub(super) struct RunArguments {
    #[command(flatten)]
    report: ReportArguments,
    /// Keep the record of what each client sent and got, and of every vote, in this empty directory.
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Keep the data and the logs of all processes in this empty directory [default: a temporary one].
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Start the measurement no earlier than this finalized height, for example shortly before a handoff.
    #[arg(long, default_value_t = 0)]
    start_height: u64,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

/// How much of a report is printed for people.
#[derive(Clone, Copy)]
pub(super) enum Detail {
    Summary,
    /// The table of where the time went, and then the summary.
    TimeTable,
}

#[derive(clap::Args)]
struct ReportArguments {
    /// Write the figures to this file.
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Write a plot of the latency over time to this file.
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum PartCommand {
    /// Write the plan of a run on separate machines.
    #[command(after_help = "Example:\n  tilbury bench plan --plan plan.json --validator-hosts a,b,c --gateway-hosts d")]
    Plan(Box<PlanArguments>),
    /// Run the nodes of one host of a plan. Rerun it after a power loss.
    #[command(after_help = "Example:\n  tilbury bench nodes --plan plan.json --host a --dir data --output results")]
    Nodes(HostArguments),
    /// Run every part that a plan assigns to one host: its nodes, terminal processes, load shards and fleet shards.
    #[command(after_help = "Example:\n  tilbury bench host --plan plan.json --host a --dir data --output results")]
    Host(HostArguments),
    /// Run one load shard of a plan.
    #[command(after_help = "Example:\n  tilbury bench load --plan plan.json --shard 0 --output results")]
    Load(ShardArguments),
    /// Run one fleet shard of a plan.
    #[command(after_help = "Example:\n  tilbury bench fleet --plan plan.json --shard 0 --output results")]
    Fleet(ShardArguments),
    /// Merge the results of all parts, and check the promises.
    #[command(after_help = "Example:\n  tilbury bench report --plan plan.json --report report.json results")]
    Report {
        /// The plan of the run.
        #[arg(long, value_name = "FILE.json")]
        plan: PathBuf,
        #[command(flatten)]
        report: ReportArguments,
        /// Give the figures even if load shards or fleet shards have no result. The run is then inconclusive.
        #[arg(long)]
        allow_missing_shards: bool,
        /// The directories in or below which the output directories of the parts are.
        #[arg(value_name = "DIR", required = true)]
        directories: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct PlanArguments {
    /// The file to write.
    #[arg(long, value_name = "FILE.json")]
    plan: PathBuf,
    #[command(flatten)]
    hosts: HostOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[derive(clap::Args)]
struct HostArguments {
    #[command(flatten)]
    options: PartOptions,
    /// This machine's name in the plan.
    #[arg(long)]
    host: String,
    /// The directory of the nodes' keys and data.
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The directory of the nodes' logs and traces, which are never synced to disk [default: --dir].
    #[arg(long = "log-dir", value_name = "DIR")]
    log_directory: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ShardArguments {
    #[command(flatten)]
    options: PartOptions,
    /// The shard's index, from 0.
    #[arg(long, default_value_t = 0)]
    shard: u32,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    let (part, options) = match arguments.part {
        None => return arguments.run.run_bench(PROGRESS_INTERVAL, Detail::TimeTable, output),
        Some(PartCommand::Plan(arguments)) => return write_plan(*arguments, output),
        Some(PartCommand::Report { plan, report: files, allow_missing_shards, directories }) => {
            let missing_shards = if allow_missing_shards { MissingShards::Allow } else { MissingShards::Refuse };
            let report = build_report(&Plan::read_file(&plan)?, &directories, missing_shards)?;
            return files.publish_report(&report, Detail::TimeTable, output);
        }
        Some(PartCommand::Host(HostArguments { options, host, directory, log_directory })) => {
            let directories = [directory.clone(), log_directory.unwrap_or(directory)];
            let files = run_machine(&std::env::current_exe()?, host, directories, &options)?;
            let text = format_args!("Wrote {} results to {}", files.len(), options.output_directory.display());
            return output.print_result(&serde_json::json!({ "result_files": files }), text);
        }
        Some(PartCommand::Nodes(HostArguments { options, host, directory, log_directory })) => {
            let log_directory = log_directory.unwrap_or_else(|| directory.clone());
            (Part::Nodes { host, directory, log_directory }, options)
        }
        Some(PartCommand::Load(ShardArguments { options, shard })) => (Part::Load(shard), options),
        Some(PartCommand::Fleet(ShardArguments { options, shard })) => (Part::Fleet(shard), options),
    };
    let result_file = tokio::runtime::Runtime::new()?.block_on(run_part(&std::env::current_exe()?, &part, options))?;
    output.print_result(
        &serde_json::json!({ "result_file": result_file }),
        format_args!("Wrote {}", result_file.display()),
    )
}

fn write_plan(PlanArguments { plan: path, hosts, cluster, workload }: PlanArguments, output: Output) -> Result<()> {
    let plan = Plan::create_for_hosts(cluster, workload, hosts)?;
    plan.write_file(&path)?;
    let (start_time_ms, load_shard_count, fleet_shard_count) =
        (plan.get_start_time_ms()?, plan.load_shard_count, plan.fleet_shard_count);
    let end_time_ms = start_time_ms + plan.get_run_length_ms();
    output.print_result(
        &serde_json::json!({
            "start_time_ms": start_time_ms,
            "end_time_ms": end_time_ms,
            "load_shard_count": load_shard_count,
            "fleet_shard_count": fleet_shard_count,
        }),
        format_args!(
            "Wrote {}. Start every host, {load_shard_count} load shards and {fleet_shard_count} fleet shards before \
             Unix time {}. They end at {}.",
            path.display(),
            start_time_ms / 1000,
            end_time_ms / 1000
        ),
    )
}

impl RunArguments {
    /// Runs the benchmark, and prints its progress to standard error every `progress_interval`.
    pub(super) fn run_bench(self, progress_interval: Duration, detail: Detail, output: Output) -> Result<()> {
        let Self { report, history: history_directory, directory, start_height, cluster, workload } = self;
        for path in report.report.iter().chain(&report.plot) {
            let parent_directory = std::path::absolute(path)?.with_file_name("");
            ensure!(parent_directory.is_dir(), "the directory of {} does not exist", path.display());
        }
        let (executable, start_height) = (std::env::current_exe()?, Height(start_height));
        let config = BenchConfig { executable, cluster, workload, start_height, directory, history_directory };
        let mut printer = ProgressPrinter { interval: progress_interval, output, previous: None };
        let run = run_bench(&config, |progress| printer.print_progress(progress));
        report.publish_report(&tokio::runtime::Runtime::new()?.block_on(run)?, detail, output)
    }
}

impl ReportArguments {
    /// Prints `report` and writes its files. It fails if a promise was violated or not judged.
    fn publish_report(&self, report: &Report, detail: Detail, output: Output) -> Result<()> {
        self.report.iter().try_for_each(|path| report.write_file(path))?;
        self.plot.iter().try_for_each(|path| report.write_plot(path))?;
        match detail {
            Detail::Summary => output.print_result(report, report)?,
            Detail::TimeTable => output.print_result(report, format_args!("{}\n{report}", report.time_table))?,
        }
        ensure!(report.violations.is_empty(), "the run violated a promise: {}", report.violations[0].message);
        ensure!(report.unjudged.is_empty(), "the run is inconclusive: {}", report.unjudged[0].message);
        Ok(())
    }
}

struct ProgressPrinter {
    interval: Duration,
    output: Output,
    previous: Option<(Instant, BenchProgress)>,
}

impl ProgressPrinter {
    fn print_progress(&mut self, progress: &BenchProgress) {
        let previous = self.previous.as_ref();
        let is_due = |time: &Instant| time.elapsed() >= self.interval && progress.phase != BenchPhase::StartingNodes;
        if previous.is_some_and(|(time, previous)| previous.phase == progress.phase && !is_due(time)) {
            return;
        }
        let rate = previous.map_or(0.0, |(time, previous)| {
            progress.verified_count.saturating_sub(previous.verified_count) as f64 / time.elapsed().as_secs_f64()
        });
        self.previous = Some((Instant::now(), progress.clone()));
        let BenchProgress { head_height, finalized_height, term, subscribed_count, verified_count, .. } = progress;
        let chain =
            format!("height {head_height:<5} lag {}  term {term}", head_height.0.saturating_sub(finalized_height.0));
        let line = match progress.phase {
            _ if self.output.is_json => serde_json::json!(progress).to_string(),
            BenchPhase::StartingNodes => "starting the nodes".into(),
            BenchPhase::ConnectingTerminals => format!("       {chain}  {subscribed_count} terminals subscribed"),
            BenchPhase::Measuring | BenchPhase::Draining => format!(
                "{:>4} s {chain}  verified {verified_count:<8} {rate:>6.0}/s  p50 {:.0} ms  p99 {:.0} ms",
                progress.elapsed_ms / 1000,
                progress.latency_ms.p50,
                progress.latency_ms.p99
            ),
        };
        eprintln!("{line}");
    }
}
