//! One client's catch-up on one thread, and many clients' at once.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use serde::Serialize;
use tilbury_api::paths;
use tilbury_client::{GatewayPool, QueryClient, QueryConfig};
use tilbury_light::LightClient;
use tilbury_types::Height;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::clock::get_time_ms;
use crate::histogram::{DurationHistogram, Quantiles};

/// The time over which the terminals' reconnections are spread evenly.
const RECONNECT_WINDOW: Duration = Duration::from_secs(2);
/// Long enough that a saturated benchmark process reports high latencies instead of failing.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// The terminals went offline during the first part in this many of the history: three hours of three days.
const OFFLINE_SPREAD_DIVISOR: u64 = 24;

/// Runs a closure, and returns by how many bytes the current thread's heap allocations peaked above their start.
pub type HeapMeter = fn(&mut dyn FnMut()) -> usize;

/// What one client spends from loading its stored state to holding the finalized head.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CatchUpCost {
    /// Size of the response bodies.
    pub downloaded_bytes: usize,
    /// Number of verified quorum signatures.
    pub signature_check_count: usize,
    /// Number of HTTP requests.
    pub round_trip_count: usize,
    /// The client's user and system time, including HTTP.
    pub cpu_ms: f64,
    /// Elapsed time, including the gateway's work.
    pub elapsed_ms: f64,
    /// The client's peak heap use, including its state, its runtime and its HTTP buffers.
    pub peak_heap_bytes: usize,
    /// Number of elections crossed.
    pub set_change_count: u64,
    /// Size of the stored state afterwards.
    pub state_bytes: usize,
}

/// The outcome of many terminals reconnecting at once.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReconnectReport {
    /// Number of terminals. All of them caught up.
    pub terminal_count: u32,
    /// Time from the first reconnection until the last terminal was current.
    pub all_current_ms: f64,
    /// Time from a terminal's intended reconnection until it was current.
    pub latency_ms: Quantiles,
}

/// The measured gateway.
pub(super) struct Target<'a> {
    pub(super) url: &'a str,
    /// A client at the genesis block.
    pub(super) client: LightClient,
    /// The height at which a generated chain stops. `None` for a running chain, whose head must be current.
    pub(super) final_height: Option<Height>,
}

/// Catches up from `client` over a new connection.
async fn catch_up(url: String, client: LightClient, final_height: Option<Height>) -> Result<QueryClient> {
    let mut config = QueryConfig { response_timeout: RESPONSE_TIMEOUT, ..QueryConfig::default() };
    if final_height.is_some() {
        config.max_staleness = Duration::from_millis(client.get_parameters().trusting_period_ms);
    }
    let mut query_client = QueryClient::new(GatewayPool::without_proxy([url])?, client, config);
    query_client.catch_up().await?;
    let (height, expected_height) = (query_client.get_light_client().get_finalized_height(), final_height);
    ensure!(expected_height.is_none_or(|expected| expected == height), "client stopped at height {height}");
    Ok(query_client)
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

pub(super) fn measure_catch_up(target: &Target, allocator: HeapMeter) -> Result<CatchUpCost> {
    let stored_state = target.client.to_bytes();
    let run_client = || {
        let (start_cpu_time, start_time) = (ThreadTime::now(), Instant::now());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = LightClient::from_bytes(&stored_state)?;
        let query_client = runtime.block_on(catch_up(target.url.into(), client, target.final_height))?;
        let (client, statistics) = (query_client.get_light_client(), query_client.get_statistics());
        Ok(CatchUpCost {
            state_bytes: client.to_bytes().len(),
            downloaded_bytes: statistics.downloaded_bytes,
            signature_check_count: statistics.signature_check_count,
            round_trip_count: statistics.round_trip_count,
            cpu_ms: to_milliseconds(start_cpu_time.elapsed()),
            elapsed_ms: to_milliseconds(start_time.elapsed()),
            peak_heap_bytes: 0,
            set_change_count: client.get_known_term().0,
        })
    };
    let mut result: Option<Result<CatchUpCost>> = None;
    let peak_heap_bytes = allocator(&mut || result = Some(run_client()));
    Ok(CatchUpCost { peak_heap_bytes, ..result.context("allocator did not run the client")?? })
}

/// Returns one client per term from 0 to `last_term`.
async fn build_offline_clients(target: &Target<'_>, last_term: u64) -> Result<Vec<LightClient>> {
    let (pool, mut client) = (GatewayPool::without_proxy([target.url])?, target.client.clone());
    let mut clients = vec![client.clone()];
    for term in 1..=last_term {
        let proof = pool.get_gateway(0).fetch_binary(&paths::fill_path(paths::HANDOFF_PROOF, term)).await?;
        client.verify_proof(&proof, get_time_ms())?;
        clients.push(client.clone());
    }
    Ok(clients)
}

pub(super) fn measure_reconnects(target: &Target, terminal_count: u32, epoch_count: u64) -> Result<ReconnectReport> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let clients = build_offline_clients(target, epoch_count / OFFLINE_SPREAD_DIVISOR).await?;
        let (mut terminals, start_time) = (JoinSet::new(), Instant::now());
        for (index, client) in (0..terminal_count).zip(clients.into_iter().cycle()) {
            let reconnect_delay = RECONNECT_WINDOW * index / terminal_count;
            let terminal = catch_up(target.url.into(), client, target.final_height);
            terminals.spawn(async move {
                tokio::time::sleep_until(start_time + reconnect_delay).await;
                terminal.await.map(|_| (reconnect_delay, start_time.elapsed()))
            });
        }
        let (mut latencies, mut all_current_time) = (DurationHistogram::default(), Duration::ZERO);
        while let Some(result) = terminals.join_next().await {
            let (reconnect_delay, current_time) = result??;
            latencies.record_interval(reconnect_delay.as_micros() as u64, current_time.as_micros() as u64);
            all_current_time = all_current_time.max(current_time);
        }
        let (all_current_ms, latency_ms) = (to_milliseconds(all_current_time), latencies.compute_quantiles(0));
        Ok(ReconnectReport { terminal_count, all_current_ms, latency_ms })
    })
}
