//! A terminal that releases goods exactly once for the invoice `INV-1` of 12.50 USD on lane 0 of an account.
//!
//! `cargo run -p tilbury-client --example terminal -- GENESIS_FILE DATABASE_FILE ADDRESS GATEWAY_URL...`

use std::path::Path;

use tilbury_client::{
    Consumer, ConsumerDatabase, ConsumerSetup, GatewayPool, Invoice, Outcome, SubscriptionConfig, Terminal, find_asset,
};
use tilbury_light::{LightClient, Settings};
use tilbury_types::{Amount, Genesis, Lane, ShortBytes};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [genesis_path, database_path, address, gateway_urls @ ..] = arguments.as_slice() else {
        return Err("usage: terminal GENESIS_FILE DATABASE_FILE ADDRESS GATEWAY_URL...".into());
    };
    // The genesis document is the only trusted input, and only the first run uses its validator set. On a chain
    // that is older than the trusting period, that run starts from the authority's checkpoint file instead.
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(genesis_path)?)?;
    let settings = Settings { operator_key: Some(genesis.authority), ..Settings::default() };
    let light_client = LightClient::from_genesis(&genesis)?.with_settings(settings);
    // Without `first_sequence`, a new database refuses payments that are older than itself.
    let setup = ConsumerSetup { light_client, address: address.parse()?, lane: Lane(0), first_sequence: None };
    let database = ConsumerDatabase::open_or_create::<Terminal>(Path::new(database_path), &setup)?;

    let asset = find_asset(&genesis.assets, "USD").ok_or("the chain has no asset USD")?;
    let invoice = Invoice { reference: ShortBytes::new(b"INV-1")?, asset, amount: Amount(1250) };
    Terminal::add_invoices(Path::new(database_path), &[invoice])?;

    let config = SubscriptionConfig::for_consumer(Default::default());
    let mut consumer = Consumer::new(database, Terminal::default(), GatewayPool::new(gateway_urls)?, config)?;
    loop {
        // Each record is verified and durable. A failed or lying gateway is replaced by the next one.
        let (_event, records) = consumer.process_event().await?;
        for record in records {
            match record.outcome {
                Outcome::Fulfilled => println!("released the goods for payment {}", record.payment.sequence),
                Outcome::Parked(reason) => println!("parked payment {}: {reason}", record.payment.sequence),
            }
        }
    }
}
