//! The terminal fleet. Each terminal is the subscription that the `terminal` command runs, with its own connections,
//! verifier, audits, comparison of gateways and failover, and without a database. It has an open invoice for each of its planned payments.

mod acquirer;
mod connections;
mod payments;
mod result_cache;
mod sales;
mod terminal;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tilbury_api::ReceiptStream;
use tilbury_client::{Subscription, SubscriptionConfig};
use tilbury_light::LightClient;
use tilbury_types::{Address, Lane};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::acquirer::Acquirer;
use self::payments::PaymentCounter;
use self::result_cache::ResultCache;
use self::sales::Sales;
use self::terminal::{FirstConnection, FleetTerminal};
use crate::accounts::AccountKey;
use crate::clock::sleep_until;
use crate::histogram::DurationHistogram;
use crate::history::HistoryWriter;
use crate::load::build_gateway_pool;
use crate::part::{PROGRESS_INTERVAL, PartContext, PartProgress};
use crate::plan::{Customer, Plan, ProcessName, raise_file_limit};
use crate::results::FleetResult;

/// Number of terminals of a shard whose first connection is in progress. More would time out on a busy machine.
const MAX_CONNECTING_TERMINAL_COUNT: usize = 64;
/// The terminals of `--reconnect-terminals` start to connect within this time.
const RECONNECTION_PERIOD_US: u64 = 2_000_000;
const QUEUEING_PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// What the terminals of a shard share. It holds no verification result.
#[derive(Default)]
struct Recorder {
    result: Mutex<FleetResult>,
    /// The latency of all payments so far, for the progress display.
    latency: Mutex<DurationHistogram>,
    /// The start of the measurement, or zero until it is known.
    start_us: AtomicU64,
    /// Is cancelled once `start_us` is known.
    start_signal: CancellationToken,
    subscribed_count: AtomicU64,
    history: HistoryWriter,
}

/// Runs the terminals of shard `shard_index` until the run stops.
pub(crate) async fn run_fleet(context: &PartContext, shard_index: u32) -> Result<FleetResult> {
    let (plan, workload) = (&context.plan, &context.plan.workload);
    let all_indices = workload.terminal_processes..workload.get_terminal_count();
    let indices: Vec<u32> = all_indices.filter(|index| index % plan.fleet_shard_count == shard_index).collect();
    plan.check_shard_files(raise_file_limit()?)?;

    let recorder = Arc::new(Recorder { history: context.open_history()?, ..Recorder::default() });
    let mut tasks = JoinSet::new();
    let mut terminals = if workload.multiplexed { Vec::new() } else { create_terminals(plan, &indices, &recorder)? };
    context.wait_for_servers().await?;
    if workload.multiplexed && !indices.is_empty() {
        ensure!(!recorder.history.is_enabled(), "--multiplexed cannot record a --history");
        tasks.spawn(Acquirer::new(plan, &indices, recorder.clone())?.run_subscription());
    }
    let reconnecting_indices = workload.terminals..workload.terminals + workload.reconnect_terminals;
    let reconnecting_terminals =
        Vec::from_iter(terminals.extract_if(.., |it| reconnecting_indices.contains(&it.index)));
    let regular_count = (indices.len() - reconnecting_terminals.len()) as u64;
    // Unpaid terminals are devices of their own, so their catch-up must not delay the others' verifications.
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let unpaid_runtime = builder.on_thread_start(tilbury_node::lower_thread_priority).enable_all().build()?;
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTING_TERMINAL_COUNT));
    for terminal in terminals {
        let is_paid = terminal.index < workload.terminals;
        let runtime = if is_paid { &tokio::runtime::Handle::current() } else { unpaid_runtime.handle() };
        tasks.spawn_on(terminal.run_subscription(FirstConnection::Initial(connection_permits.clone())), runtime);
    }
    let measure = async {
        let start_us = context.wait_for_start_time().await?;
        recorder.start_us.store(start_us, Ordering::Relaxed);
        recorder.start_signal.cancel();
        let reconnect_us = start_us + workload.reconnect_at_ms * 1000;
        for terminal in reconnecting_terminals {
            let rank = u64::from(terminal.index - workload.terminals);
            let connect_us = reconnect_us + RECONNECTION_PERIOD_US * rank / u64::from(workload.reconnect_terminals);
            tasks.spawn_on(
                terminal.run_subscription(FirstConnection::Returning { connect_us, reconnect_us }),
                unpaid_runtime.handle(),
            );
        }
        tasks.spawn(recorder.clone().probe_queueing_delay(start_us, regular_count));
        context.run_until_end(start_us, std::future::pending()).await
    };
    let cpu_cores = tokio::select! {
        cpu_cores = measure => cpu_cores,
        Err(error) = recorder.report_progress(context, regular_count) => Err(error),
    };
    tasks.shutdown().await;
    unpaid_runtime.shutdown_background();
    let cpu_cores = cpu_cores?;
    recorder.history.flush_records()?;
    Ok(FleetResult { cpu_cores, ..std::mem::take(&mut recorder.result.lock()) })
}

pub(crate) fn derive_addresses(plan: &Plan, terminal_indices: &[u32]) -> Vec<Address> {
    terminal_indices.par_iter().map(|index| AccountKey::derive(plan.get_terminal_account(*index)).address).collect()
}

fn create_terminals(plan: &Plan, indices: &[u32], recorder: &Arc<Recorder>) -> Result<Vec<FleetTerminal>> {
    let regions = &plan.cluster.regions;
    let mut light_client = LightClient::from_genesis(&plan.cluster.genesis)?;
    if plan.workload.shared_verification {
        light_client = light_client.with_result_store(Arc::new(ResultCache::default()));
    }
    let has_standing_connection = !plan.workload.single_subscription;
    let config =
        SubscriptionConfig { has_standing_connection, ..SubscriptionConfig::for_consumer(plan.workload.finality) };
    let accounts = indices.iter().map(|index| plan.get_terminal_account(*index));
    let mut sales = if has_standing_connection { Sales::plan_sales(plan, accounts)? } else { HashMap::new() };
    let mut pools = HashMap::new();
    let mut terminals = Vec::new();
    for (&index, address) in indices.iter().zip(derive_addresses(plan, indices)) {
        let gateway_indices = plan.list_consumer_servers(ProcessName::Terminal(index));
        let token_account = plan.cluster.options.restricted.then_some(address);
        let pool = match pools.entry((index as usize % regions.get_count(), gateway_indices.clone(), token_account)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(build_gateway_pool(
                &plan.cluster,
                Customer::Merchant(address),
                index as usize,
                &gateway_indices,
            )?),
        };
        let stream = ReceiptStream::Incoming { address, lane: Lane(0) };
        let subscription = Subscription::new(pool.create_independent_copy(), light_client.clone(), stream, 1, config);
        let sales = sales.remove(&plan.get_terminal_account(index)).unwrap_or_default();
        terminals.push(FleetTerminal {
            index,
            counter: PaymentCounter::new(plan, index, address),
            paid_height: None,
            is_failing_over: false,
            connections: Default::default(),
            gateway_indices,
            subscription,
            sales,
            recorder: recorder.clone(),
        });
    }
    Ok(terminals)
}

impl Recorder {
    /// Writes the progress file periodically. It returns only on failure.
    async fn report_progress(&self, context: &PartContext, terminal_count: u64) -> Result<()> {
        loop {
            let (subscribed_count, latency) =
                (self.subscribed_count.load(Ordering::Relaxed), self.latency.lock().clone());
            let (is_ready, verified_count) = (subscribed_count >= terminal_count, latency.get_count());
            let progress = PartProgress { is_ready, subscribed_count, verified_count, latency, ..Default::default() };
            context.write_progress(&progress)?;
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    /// From `start_us` on, measures how long a task whose timer has expired waits behind the verifications of the terminals.
    async fn probe_queueing_delay(self: Arc<Self>, start_us: u64, terminal_count: u64) {
        sleep_until(start_us).await;
        self.result.lock().late_terminal_count =
            terminal_count.saturating_sub(self.subscribed_count.load(Ordering::Relaxed));
        let mut interval = tokio::time::interval(QUEUEING_PROBE_INTERVAL);
        loop {
            let delay = interval.tick().await.elapsed();
            self.result.lock().queueing_delay.record_interval(0, delay.as_micros() as u64);
        }
    }
}
