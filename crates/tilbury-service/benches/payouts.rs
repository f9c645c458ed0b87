//! Offers keyed payouts, exchanges or payments between banks open-loop to replicas of `tilbury serve`, or to the SDK, and prints their latency as JSON.
//!
//! Latency counts from each payout's intended send time, and is infinite for one that is not proven as paid.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use reqwest::Method;
use serde_json::{Value, json};
use tilbury_client::{GatewayPool, create_http_client_builder, find_asset, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_payer::{OrderId, OrderOptions, Payer, PayerConfig, PayerSetup};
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
    /// The service of --to. Each order is then an exchange: it gets a quote there, and accepts it at --service.
    #[arg(long, requires_all = ["service", "customer"])]
    dealer: Option<reqwest::Url>,
    /// The account of --service, which pays 0.01 USD per exchange and gets as much back.
    #[arg(long, requires = "dealer")]
    customer: Option<Address>,
    /// The JSON of a payment between banks, which each order then is, instead of a payout to --to.
    #[arg(long, requires = "service", conflicts_with = "dealer", value_parser = |text: &str| text.parse::<Value>())]
    bank_payment: Option<Value>,
    #[arg(long)]
    count: u32,
    /// Payouts per second.
    #[arg(long, default_value_t = u32::MAX)]
    rate: u32,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The replicas of one account's service.
struct Service {
    connections: Vec<(reqwest::Url, reqwest::Client)>,
    token: String,
}

impl Service {
    fn connect(urls: &[reqwest::Url], token: &str) -> reqwest::Result<Self> {
        let connections = (urls.iter().cycle().take(urls.len() * CONNECTION_COUNT))
            .map(|url| create_http_client_builder(url).http2_prior_knowledge().build().map(|it| (url.clone(), it)));
        Ok(Self { connections: connections.collect::<Result<_, _>>()?, token: token.into() })
    }

    async fn send_request(&self, index: usize, method: Method, path: &str, body: &Value) -> Option<Value> {
        let (url, client) = &self.connections[index % self.connections.len()];
        let request = client.request(method, format!("{url}v1/{path}")).bearer_auth(&self.token).json(body);
        request.send().await.ok()?.json().await.ok()
    }

    /// Returns `Some` if the order at `path` is proven as paid.
    async fn put_order(&self, index: usize, path: &str, body: &Value) -> Option<()> {
        (self.send_request(index, Method::PUT, path, body).await?["status"] == "paid").then_some(())
    }
}

fn build_transfer(recipient: Address) -> Value {
    json!({ "to": recipient, "amount": "0.01", "asset": "USD" })
}

enum Interface {
    Service(Service),
    Exchange { service: Service, dealer: Service, customer: Address },
    Bank { service: Service, payment: Value },
    Sdk(Payer),
}

impl Interface {
    async fn connect(arguments: &Arguments) -> Result<Self, Box<dyn std::error::Error>> {
        let Some((key, genesis)) = arguments.key.as_ref().zip(arguments.genesis.as_ref()) else {
            let token =
                tilbury_keys::read_secret_file(arguments.token_file.as_ref().ok_or("--token-file is required")?)?;
            let service = Service::connect(&arguments.service, &token)?;
            if let Some(payment) = arguments.bank_payment.clone() {
                return Ok(Self::Bank { service, payment });
            }
            return Ok(match arguments.customer {
                Some(customer) => {
                    Self::Exchange { service, dealer: Service::connect(arguments.dealer.as_slice(), &token)?, customer }
                }
                None => Self::Service(service),
            });
        };
        let genesis = serde_json::from_slice(&std::fs::read(genesis)?)?;
        let setup =
            PayerSetup::new(&genesis, tilbury_keys::read_account_key(key)?.into(), None, PayerConfig::default());
        let (client, driver) =
            Payer::connect(GatewayPool::new(&arguments.gateway)?, LightClient::from_genesis(&genesis)?, setup).await?;
        tokio::spawn(driver);
        Ok(Self::Sdk(client))
    }

    /// Returns `Some` if the order `key` is proven as paid.
    async fn send_order(&self, index: usize, key: &str, recipient: Address) -> Option<()> {
        match self {
            Self::Service(service) => {
                service.put_order(index, &format!("payouts/{key}"), &build_transfer(recipient)).await
            }
            Self::Exchange { service, dealer, customer } => {
                let [payment, payout] = [recipient, *customer].map(build_transfer);
                let offer = json!({ "customer": customer, "order": key, "payment": payment, "payout": payout });
                let quote = dealer.send_request(index, Method::POST, "quotes", &offer).await?["quote"].take();
                service.put_order(index, &format!("exchanges/{key}"), &json!({ "quote": quote })).await
            }
            Self::Bank { service, payment } => service.put_order(index, &format!("bank/payments/{key}"), payment).await,
            Self::Sdk(client) => {
                let asset = find_asset(&client.get_governance().assets, "USD")?;
                let transfer =
                    Transfer { recipient, lane: Lane(0), asset, amount: Amount(1), reference: Reference::None };
                let receipt = client.execute_order(key, Leg::Transfer(transfer), OrderOptions::default()).await.ok()?;
                (receipt.receipt.code == ResultCode::SUCCESS).then_some(())
            }
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let interface = Arc::new(Interface::connect(&arguments).await?);
    let mut tasks = JoinSet::new();
    let start_time = Instant::now();
    for index in 0..arguments.count {
        let (send_time, interface) =
            (start_time + Duration::from_secs(index.into()) / arguments.rate, interface.clone());
        if send_time > Instant::now() {
            sleep_until(send_time).await;
        }
        tasks.spawn(async move {
            let id = OrderId::generate(get_unix_time_ms(), &rand::random());
            let result = Box::pin(interface.send_order(index as usize, id.as_str(), arguments.to)).await;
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
