//! Offers keyed payouts open-loop to replicas of `tilbury serve`, or to the SDK, and prints their latency as JSON.
//!
//! Latency counts from each payout's intended send time, and is infinite for one that is not proven as paid.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use serde_json::{Value, json};
use tilbury_client::{GatewayPool, create_http_client_builder, find_asset, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_payer::{OrderClient, PayerConfig};
use tilbury_types::{Address, Amount, Lane, Leg, Reference, ResultCode, Transfer};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// Number of HTTP/2 connections to each replica. Each carries 200 requests at a time.
const CONNECTION_COUNT: usize = 128;

#[derive(Parser)]
struct Arguments {
    /// The replicas, which get the payouts in turn. Without them, the SDK pays from --key.
    #[arg(long, value_delimiter = ',', requires = "token_file")]
    service: Vec<reqwest::Url>,
    #[arg(long)]
    token_file: Option<PathBuf>,
    #[arg(long, required_unless_present = "service", requires_all = ["genesis", "gateway"])]
    key: Option<PathBuf>,
    #[arg(long)]
    genesis: Option<PathBuf>,
    #[arg(long, value_delimiter = ',')]
    gateway: Vec<String>,
    /// The account that receives 0.01 USD per payout.
    #[arg(long)]
    to: Address,
    #[arg(long)]
    count: u32,
    /// Payouts per second.
    #[arg(long, default_value_t = u32::MAX)]
    rate: u32,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

enum Interface {
    Service { connections: Vec<(reqwest::Url, reqwest::Client)>, token: String },
    Sdk(OrderClient),
}

impl Interface {
    async fn connect(arguments: &Arguments) -> Result<Self, Box<dyn std::error::Error>> {
        let Some((key, genesis)) = arguments.key.as_ref().zip(arguments.genesis.as_ref()) else {
            let urls = arguments.service.iter().cycle().take(arguments.service.len() * CONNECTION_COUNT);
            let connections = urls
                .map(|url| create_http_client_builder(url).http2_prior_knowledge().build().map(|it| (url.clone(), it)));
            let token =
                tilbury_keys::read_secret_file(arguments.token_file.as_ref().ok_or("--token-file is required")?)?;
            return Ok(Self::Service { connections: connections.collect::<Result<_, _>>()?, token });
        };
        let light_client = LightClient::from_genesis(&serde_json::from_slice(&std::fs::read(genesis)?)?)?;
        let (pool, signer) = (GatewayPool::new(&arguments.gateway)?, tilbury_keys::read_account_key(key)?.into());
        let (client, driver) = OrderClient::connect(pool, light_client, signer, PayerConfig::default()).await?;
        tokio::spawn(driver);
        Ok(Self::Sdk(client))
    }

    /// Returns `Some` if the payout `key` is proven as paid.
    async fn send_payout(&self, index: usize, key: &str, recipient: Address, deadline_s: u32) -> Option<()> {
        match self {
            Self::Service { connections, token } => {
                let (url, client) = &connections[index % connections.len()];
                let deadline = jiff::Timestamp::from_second(deadline_s.into()).ok()?.to_string();
                let body = json!({ "to": recipient, "amount": "0.01", "asset": "USD", "deadline": deadline });
                let response = client.put(format!("{url}v1/payouts/{key}")).bearer_auth(token).json(&body).send().await;
                (response.ok()?.json::<Value>().await.ok()?["status"] == "paid").then_some(())
            }
            Self::Sdk(client) => {
                let asset = find_asset(&client.get_governance().assets, "USD")?;
                let transfer =
                    Transfer { recipient, lane: Lane(0), asset, amount: Amount(1), reference: Reference::None };
                let receipt = client.execute_named_order(key, deadline_s, Leg::Transfer(transfer)).await.ok()?;
                (receipt.receipt.code == ResultCode::SUCCESS).then_some(())
            }
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let (interface, start_ms, mut tasks) =
        (Arc::new(Interface::connect(&arguments).await?), get_unix_time_ms(), JoinSet::new());
    let (start_time, deadline_s) = (Instant::now(), u32::try_from(start_ms / 1000 + 15 * 60 - 10)?);
    for index in 0..arguments.count {
        let (send_time, interface) =
            (start_time + Duration::from_secs(index.into()) / arguments.rate, interface.clone());
        if send_time > Instant::now() {
            sleep_until(send_time).await;
        }
        tasks.spawn(async move {
            let key = format!("{start_ms}-{index}");
            let result = Box::pin(interface.send_payout(index as usize, &key, arguments.to, deadline_s)).await;
            result.map_or(Duration::MAX, |()| send_time.elapsed())
        });
    }
    let mut latencies = tasks.join_all().await;
    latencies.sort_unstable();
    let paid_count = latencies.partition_point(|latency| *latency < Duration::MAX);
    let get_percentile_ms = |percent: usize| {
        let index = (latencies.len() * percent).div_ceil(100).saturating_sub(1);
        latencies[..paid_count].get(index).map(Duration::as_millis)
    };
    let rate = (paid_count as f64 / start_time.elapsed().as_secs_f64()).round();
    let [p50_ms, p99_ms] = [50, 99].map(get_percentile_ms);
    println!(
        "{}",
        json!({ "count": arguments.count, "paid_count": paid_count, "rate": rate, "p50_ms": p50_ms, "p99_ms": p99_ms })
    );
    Ok(())
}
