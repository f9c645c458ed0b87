//! The part that runs the processes of one host, injects their faults, and summarizes their traces.

mod consumers;
mod delay_proxy;
mod kernel_counters;
mod observer;
mod trace_summary;
mod usage_sampler;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::watch;

use self::consumers::{ConsumerMonitor, build_consumer_arguments};
use self::observer::ChainObserver;
use self::trace_summary::summarize_trace;
use self::usage_sampler::UsageSampler;
use crate::clock::{get_time_us, sleep_until};
use crate::cluster::{
    ALLOCATIONS_FILE_NAME, AdminClient, ChainView, Cluster, CoreLayout, GENESIS_FILE_NAME, ProcessGroup, ProcessSample,
    drive_elections, watch_chain,
};
use crate::faults::{FAULT_LOG_SUFFIX, FaultInjector};
use crate::files::{FORMAT_VERSION, create_directory, read_json_lines, write_file, write_json};
use crate::part::{PROGRESS_INTERVAL, PartContext, PartProgress};
use crate::plan::ProcessName;
use crate::results::{HostResult, Promise};

/// It bounds the lateness of a fault, and of the time at which a consumer's payment is noted.
const POLL_INTERVAL: Duration = Duration::from_millis(4);
const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// Blocks by which a gateway can trail the most advanced node at the end of a run.
const MAX_UNRECORDED_BLOCK_COUNT: u64 = 10;

struct Host<'a> {
    context: &'a PartContext,
    name: &'a str,
    cluster: Cluster,
    chain: watch::Receiver<ChainView>,
    consumers: Mutex<Vec<ConsumerMonitor>>,
}

/// Runs the processes that the plan assigns to `host_name` until the run stops. It keeps the data in `directory`.
pub(crate) async fn run_host(
    context: &PartContext,
    host_name: &str,
    directory: &Path,
    log_directory: &Path,
) -> Result<HostResult> {
    let plan = &context.plan;
    ensure!(plan.has_host(host_name), "the plan has no process on the host {host_name:?}");
    plan.check_own_file_limit(host_name)?;
    let group = ProcessGroup::create()?;
    let cluster = build_cluster(context, host_name, directory, log_directory, &group)?;
    cluster.prepare_files()?;
    let log_file = get_fault_log_file(context, &context.output_directory);
    let mut injector = FaultInjector::new(cluster.clone(), &plan.faults, log_file)?;
    injector.execute_initial_faults().await?;
    let host = Host::start(context, host_name, cluster).await?;
    let (cluster_plan, is_lead) = (&host.cluster.plan, plan.cluster.get_lead_host() == host_name);
    let mut observer =
        is_lead.then(|| ChainObserver::new(cluster_plan.clone(), context.open_history()?)).transpose()?;
    let has_elections = is_lead && cluster_plan.options.get_swap_count() > 0;
    let mut result = HostResult::default();
    let outcome = tokio::select! {
        outcome = host.supervise_processes(injector, &mut result) => outcome,
        Err(error) = host.follow_consumers() => Err(error),
        Err(error) = host.report_progress() => Err(error),
        Err(error) = drive_elections(cluster_plan.clone(), host.chain.clone()), if has_elections => Err(error),
        Some(()) = OptionFuture::from(observer.as_mut().map(ChainObserver::follow_chain)) => {
            unreachable!("follow_chain never returns")
        }
    };
    if let (Some(observer), Ok(_)) = (observer, &outcome) {
        host.finish_observation(observer, &mut result).await?;
    }
    host.cluster.kill_processes(&host.cluster.list_processes()).await?;
    host.collect_results(outcome?, &mut result)?;
    Ok(result)
}

fn get_fault_log_file(context: &PartContext, directory: &Path) -> PathBuf {
    directory.join(format!("{}.{FAULT_LOG_SUFFIX}", context.name))
}

/// Returns the nodes, the edges and the consumers of `host_name`.
fn build_cluster(
    PartContext { plan, executable, .. }: &PartContext,
    host_name: &str,
    directory: &Path,
    log_directory: &Path,
    group: &ProcessGroup,
) -> Result<Cluster> {
    let mut cluster =
        Cluster::new(Arc::new(plan.cluster.clone()), host_name, executable, &std::path::absolute(directory)?);
    cluster.log_directory = std::path::absolute(log_directory)?;
    cluster.group_id = group.get_id();
    cluster.is_traced = true;
    cluster.core_layout = CoreLayout::create(plan, host_name)?;
    for name in plan.list_consumers().into_iter().filter(|name| plan.get_consumer_host(*name) == host_name) {
        let server_urls = delay_proxy::route_consumer(plan, name)?;
        cluster.add_process(name, build_consumer_arguments(plan, &cluster, name, server_urls));
    }
    Ok(cluster)
}

impl<'a> Host<'a> {
    async fn start(context: &'a PartContext, name: &'a str, cluster: Cluster) -> Result<Self> {
        let (consumer_names, server_names): (Vec<_>, Vec<_>) =
            cluster.list_processes().into_iter().partition(|name| name.is_consumer());
        let consumers =
            consumer_names.iter().map(|name| ConsumerMonitor::open(&cluster, *name)).collect::<Result<_>>()?;
        cluster.restart_processes(&server_names).await?;
        if !consumer_names.is_empty() {
            context.wait_for_servers().await?;
            cluster.restart_processes(&consumer_names).await?;
        }
        // Each client host polls another node, so that none serves them all.
        let own_node_index = cluster.plan.nodes.iter().rposition(|node| node.host == name);
        let first_node_index = own_node_index.or(context.plan.client_hosts.iter().position(|host| host == name));
        let chain = watch_chain(cluster.plan.clone(), first_node_index.unwrap_or(0));
        Ok(Self { context, name, cluster, chain, consumers: Mutex::new(consumers) })
    }

    /// Stops the consumers, and then records the chain up to a block that is at least as high as any they verified.
    async fn finish_observation(&self, mut observer: ChainObserver, result: &mut HostResult) -> Result<()> {
        let consumer_names = Vec::from_iter(self.consumers.lock().iter().map(|consumer| consumer.name));
        self.cluster.kill_processes(&consumer_names).await?;
        let finalized_height = self.chain.borrow().finalized_height;
        observer.finish_observation().await?;
        let recorded_height = observer.recorded_height;
        if self.context.history_directory.is_some()
            && recorded_height.0 + MAX_UNRECORDED_BLOCK_COUNT < finalized_height.0
        {
            result.warnings.push(format!("no gateway served the history's blocks above height {recorded_height}"));
        }
        result.validator_sets = observer.validator_sets;
        Ok(())
    }

    /// Injects the faults and samples the processes. It returns the start of the measurement when the run stops.
    async fn supervise_processes(&self, mut injector: FaultInjector, result: &mut HostResult) -> Result<u64> {
        let context = self.context;
        let start_us = tokio::select! {
            start_us = context.wait_for_start_time() => start_us?,
            Err(error) = self.watch_for_exit() => return Err(error),
        };
        let log_file = get_fault_log_file(context, &context.output_directory);
        let mut sampler = Sampler::default();
        let usage_sampler = UsageSampler::start(self.cluster.clone(), self.name, start_us);
        let end_us = start_us + context.plan.get_run_length_ms() * 1000;
        context.stop.run_until_cancelled(sleep_until(start_us)).await;
        while !context.stop.is_cancelled() && get_time_us() < end_us {
            let (elapsed_ms, chain) = (get_time_us().saturating_sub(start_us) / 1000, self.chain.borrow().clone());
            injector.execute_due_faults(elapsed_ms, &chain).await?;
            if get_time_us() >= sampler.time_us + SAMPLE_INTERVAL_US {
                let is_measured = elapsed_ms <= context.plan.duration_ms + SAMPLE_INTERVAL_US / 2000;
                sampler.sample_processes(&self.cluster, &injector, is_measured, result);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        sampler.sample_processes(&self.cluster, &injector, false, result);
        result.samples = usage_sampler.finish_sampling();
        if injector.get_pending_count() > 0 {
            result.warnings.push(format!("the run ended before {} faults were due", injector.get_pending_count()));
        }
        if let (Some(directory), true) = (&context.history_directory, log_file.exists()) {
            std::fs::copy(&log_file, get_fault_log_file(context, directory))?;
        }
        Ok(start_us)
    }

    /// Fails when a process exits.
    async fn watch_for_exit(&self) -> Result<()> {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            self.cluster.check_processes_running()?;
        }
    }

    async fn follow_consumers(&self) -> Result<()> {
        while !self.consumers.lock().is_empty() {
            self.consumers.lock().iter_mut().try_for_each(ConsumerMonitor::read_new_lines)?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn report_progress(&self) -> Result<()> {
        let (admin, mut are_nodes_ready) = (AdminClient::default(), false);
        loop {
            are_nodes_ready = are_nodes_ready || self.cluster.are_nodes_ready(&admin).await;
            let mut progress = PartProgress { is_ready: are_nodes_ready, ..PartProgress::default() };
            for consumer in self.consumers.lock().iter() {
                progress.is_ready &= consumer.is_subscribed;
                progress.subscribed_count += u64::from(consumer.is_subscribed);
                progress.verified_count += consumer.highest_sequence;
            }
            let ChainView { head_height, finalized_height, .. } = *self.chain.borrow();
            self.context.write_progress(&PartProgress { head_height, finalized_height, ..progress })?;
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    /// Reads the traces and the databases of the stopped processes.
    fn collect_results(&self, start_us: u64, result: &mut HostResult) -> Result<()> {
        let history_directory = self.context.history_directory.as_deref();
        for consumer in self.consumers.lock().iter_mut() {
            consumer.read_new_lines()?;
            consumer.collect_payments(&self.context.plan, start_us, &mut result.deliveries, history_directory)?;
        }
        let cluster = &self.cluster;
        let summarize_node = |name| Ok((name, summarize_trace(name, read_json_lines(&cluster.get_trace_file(name))?)));
        result.nodes = cluster.list_nodes().par_iter().map(|node| summarize_node(node.name)).collect::<Result<_>>()?;
        history_directory.map_or(Ok(()), |directory| self.write_history_files(directory, start_us))
    }

    fn write_history_files(&self, directory: &Path, start_us: u64) -> Result<()> {
        let plan = &self.context.plan;
        create_directory(&directory.join("traces"))?;
        for node in self.cluster.list_nodes() {
            std::fs::copy(
                self.cluster.get_trace_file(node.name),
                directory.join(format!("traces/{}.jsonl", node.name)),
            )?;
        }
        if !self.cluster.has_process(ProcessName::Bridge) {
            return Ok(());
        }
        for file_name in [GENESIS_FILE_NAME, ALLOCATIONS_FILE_NAME] {
            std::fs::copy(self.cluster.directory.join(file_name), directory.join(file_name))?;
        }
        write_file(&directory.join("genesis.bin"), &tilbury_types::encode(&plan.cluster.genesis))?;
        let terminal_addresses = crate::fleet::derive_addresses(plan, &Vec::from_iter(0..plan.workload.terminals));
        let manifest = serde_json::json!({
            "format_version": FORMAT_VERSION,
            "chain_id": plan.cluster.genesis.compute_chain_id(),
            "seed": plan.seed,
            "start_time_us": start_us,
            "duration_ms": plan.duration_ms,
            "finality": plan.workload.finality,
            "vote_delay_ms": plan.cluster.options.vote_delay_ms,
            "nodes": plan.cluster.nodes.iter().map(|node| node.name).collect::<Vec<_>>(),
            "consumers": plan.list_consumers(),
            "terminal_addresses": Vec::from_iter(terminal_addresses.iter().map(|address| tilbury_types::Hash(address.0))),
            "load_shard_count": plan.load_shard_count,
            "fleet_shard_count": plan.fleet_shard_count,
        });
        write_json(&directory.join("manifest.json"), &manifest)
    }
}

/// Accumulates the resource usage of the processes, and notices those that exit by themselves.
#[derive(Default)]
struct Sampler {
    time_us: u64,
    samples: BTreeMap<ProcessName, ProcessSample>,
    exited: BTreeSet<ProcessName>,
}

impl Sampler {
    fn sample_processes(
        &mut self,
        cluster: &Cluster,
        injector: &FaultInjector,
        is_measured: bool,
        result: &mut HostResult,
    ) {
        let previous_time_us = std::mem::replace(&mut self.time_us, get_time_us());
        for name in cluster.list_processes() {
            let handle = cluster.get_handle(name);
            let Some(sample) = handle.sample_process() else {
                if !injector.is_killed(name) && self.exited.insert(name) {
                    let message = format!("{name} exited: {}", handle.read_log_tail());
                    result.violations.add_violation(Promise::UnexpectedExit, message);
                }
                continue;
            };
            let previous_sample = self.samples.insert(name, sample).filter(|previous| previous.pid == sample.pid);
            if let Some(previous_sample) = previous_sample.filter(|_| is_measured && !sample.is_paused) {
                let usage = result.usage.entry(name).or_default();
                usage.cpu_ms += sample.cpu_ms.saturating_sub(previous_sample.cpu_ms);
                usage.running_ms += (self.time_us - previous_time_us) / 1000;
                usage.peak_rss_bytes = usage.peak_rss_bytes.max(sample.rss_bytes);
            }
        }
    }
}
