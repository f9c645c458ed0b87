//! Adds one kind of open-loop traffic that `tilbury bench` does not send, to a `tilbury bench --dir DIRECTORY` on this
//! machine. It prints the answers per second and the response times. `docs/contributing/benchmarking.md` has examples.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rayon::prelude::*;
use tilbury_api::{BINARY_MEDIA_TYPE, LookupRequest, Refusal, paths};
use tilbury_client::get_unix_time_ms;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{
    Action, Amount, ChainId, Ed25519SecretKey, Genesis, Height, Lane, Reference, Transaction, TransactionId, Transfer,
    decode, encode,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, interval, sleep};

/// The accounts below this index are left to the terminals and the frequent payers of `bench`.
const FIRST_SENDER_INDEX: usize = 100_000;
const VALIDITY_MS: u64 = 120_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const PLAN_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Kind {
    /// Valid transfers.
    Transfers,
    /// Transfers above their senders' balances, which pay only the fee.
    Overdrafts,
    /// Transfers with invalid signatures.
    Forgeries,
    /// Look-ups of unknown transaction IDs.
    Lookups,
}

#[derive(Parser)]
struct Arguments {
    /// The `--dir` of `tilbury bench`, which needs at least 100,000 accounts more than `--senders`.
    directory: PathBuf,
    kind: Kind,
    /// Number of transfers or IDs per second, over all gateways.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Number of transfers or IDs per request.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    size: u32,
    /// Number of accounts that the transfers name as their senders.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    senders: u32,
    /// Maximum number of requests in flight. Further ones count as `unsent`.
    #[arg(long, default_value_t = 256)]
    connections: usize,
    /// The second of the measurement at which the traffic starts.
    #[arg(long, default_value_t = 3)]
    from_s: u64,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

#[derive(Default)]
struct Statistics {
    /// Number of transfers or IDs with each outcome.
    counts: BTreeMap<String, u64>,
    response_times: Vec<Duration>,
}

struct Flood {
    arguments: Arguments,
    chain_id: ChainId,
    keys: Vec<Ed25519SecretKey>,
    client: reqwest::Client,
    statistics: Mutex<Statistics>,
}

impl Flood {
    fn draw_key(&self) -> &Ed25519SecretKey {
        &self.keys[rand::random_range(0..self.keys.len())]
    }

    fn sign_transfer(&self) -> Transaction {
        let amount = Amount(if self.arguments.kind == Kind::Overdrafts { 1 << 60 } else { 1 });
        let recipient = self.draw_key().get_address();
        let transfer = Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount, reference: Reference::None };
        let salt = rand::random::<u32>().into();
        let valid_until_ms = get_unix_time_ms() + VALIDITY_MS;
        Transaction::sign(&self.chain_id, self.draw_key(), salt, valid_until_ms, Action::Transfer(transfer))
    }

    /// Returns the path and the body of a request.
    fn build_request(&self) -> (&'static str, Vec<u8>) {
        let indices = 0..self.arguments.size;
        match self.arguments.kind {
            Kind::Transfers | Kind::Overdrafts => {
                (paths::TRANSACTIONS, encode(&Vec::from_iter(indices.map(|_| self.sign_transfer()))))
            }
            Kind::Forgeries => {
                // A copied signature is well formed, so only its verification shows that it is invalid.
                let template = self.sign_transfer();
                let forge_transfer = |index: u32| {
                    let mut transaction = template.clone();
                    transaction.body.sender = self.draw_key().get_address();
                    transaction.body.salt += 1 + u64::from(index);
                    transaction
                };
                (paths::TRANSACTIONS, encode(&Vec::from_iter(indices.map(forge_transfer))))
            }
            Kind::Lookups => {
                let ids = indices.map(|_| TransactionId(rand::random())).collect();
                (paths::TRANSACTION_LOOKUP, encode(&LookupRequest { from_height: Height(0), ids }))
            }
        }
    }

    fn add_count(&self, outcome: &str, count: usize) {
        *self.statistics.lock().counts.entry(outcome.into()).or_default() += count as u64;
    }

    async fn send_request(&self, url: &str) -> Result<()> {
        let (path, body) = self.build_request();
        let start_time = Instant::now();
        let request = self.client.post(format!("{url}{path}")).header("content-type", BINARY_MEDIA_TYPE).body(body);
        let answer = request.send().await?.error_for_status()?.bytes().await?;
        self.statistics.lock().response_times.push(start_time.elapsed());
        let refusals: Vec<Refusal> = if self.arguments.kind == Kind::Lookups { Vec::new() } else { decode(&answer)? };
        self.add_count("served", self.arguments.size as usize - refusals.len());
        for group in refusals.chunk_by(|left, right| left.error.code == right.error.code) {
            self.add_count(&group[0].error.code.to_string(), group.len());
        }
        Ok(())
    }

    async fn send_traffic(self: &Arc<Self>, urls: &[String]) -> Result<()> {
        let Arguments { rate, size, connections, duration_s, .. } = self.arguments;
        let permits = Arc::new(Semaphore::new(connections));
        let mut ticks = interval(Duration::from_secs(size.into()) / rate);
        for url in urls.iter().cycle().take((duration_s * u64::from(rate) / u64::from(size)) as usize) {
            ticks.tick().await;
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                self.add_count("unsent", size as usize);
                continue;
            };
            let (flood, url) = (self.clone(), url.clone());
            tokio::spawn(async move {
                if flood.send_request(&url).await.is_err() {
                    flood.add_count("failed", size as usize);
                }
                drop(permit);
            });
        }
        drop(permits.acquire_many(connections.try_into()?).await?);
        Ok(())
    }

    fn print_statistics(&self) {
        let mut statistics = self.statistics.lock();
        for (outcome, count) in &statistics.counts {
            println!("{outcome}: {}/s", count / self.arguments.duration_s.max(1));
        }
        let times = &mut statistics.response_times;
        times.sort_unstable();
        for percent in [50, 99] {
            times.get(times.len() * percent / 100).inspect(|time| println!("p{percent}: {time:.1?}"));
        }
    }
}

/// Waits until the plan in `directory` has a start time, and returns both.
async fn wait_for_plan(directory: &Path) -> (serde_json::Value, u64) {
    loop {
        let text = std::fs::read_to_string(directory.join("plan.json")).unwrap_or_default();
        let plan: serde_json::Value = serde_json::from_str(&text).unwrap_or_default();
        if let Some(start_time_ms) = plan["start_time_ms"].as_u64() {
            return (plan, start_time_ms);
        }
        sleep(PLAN_POLL_INTERVAL).await;
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let sender_indices = FIRST_SENDER_INDEX..FIRST_SENDER_INDEX + arguments.senders as usize;
    let keys = sender_indices.into_par_iter().map(derive_account_key).collect();
    let (plan, start_time_ms) = wait_for_plan(&arguments.directory).await;
    let genesis: Genesis = serde_json::from_value(plan["cluster"]["genesis"].clone())?;
    let nodes = plan["cluster"]["nodes"].as_array().context("plan.json has no list of nodes")?;
    let gateways = nodes.iter().filter(|node| node["name"].as_str().is_some_and(|name| name.starts_with("gateway")));
    let urls = Vec::from_iter(gateways.map(|node| format!("http://127.0.0.1:{}", node["api_port"])));
    ensure!(!urls.is_empty(), "plan.json has no gateway");
    let delay_ms = (start_time_ms + 1000 * arguments.from_s).saturating_sub(get_unix_time_ms());
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(Vec::new()).timeout(REQUEST_TIMEOUT).build()?;
    let chain_id = genesis.compute_chain_id();
    let flood = Arc::new(Flood { arguments, chain_id, keys, client, statistics: Mutex::default() });
    sleep(Duration::from_millis(delay_ms)).await;
    flood.send_traffic(&urls).await?;
    flood.print_statistics();
    Ok(())
}
