//! A terminal on lane 0 of an account, which runs one sale of 12.50 USD.
//!
//! `cargo run -p tilbury-consumer --example terminal -- GENESIS_FILE DATABASE_FILE ADDRESS GATEWAY_URL...`

use std::path::Path;
use std::time::Duration;

use tilbury_client::{GatewayPool, SubscriptionConfig, find_asset};
use tilbury_consumer::{Checkout, Consumer, ConsumerDatabase, ConsumerSetup, Invoice, Terminal, generate_reference};
use tilbury_light::{LightClient, Settings};
use tilbury_types::{Amount, Genesis, Lane};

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
    let setup = ConsumerSetup { light_client, address: address.parse()?, lane: Lane(0), first_sequence: None };
    let database = ConsumerDatabase::open_or_create::<Terminal>(Path::new(database_path), &setup)?;

    // Only a sale that is opened while `database` is open can be released. Any other is `recorded`.
    let asset = find_asset(&genesis.assets, "USD").ok_or("the chain has no asset USD")?;
    let invoice = Invoice { reference: generate_reference(), asset, amount: Amount(1250) };
    let mut checkout = Checkout::open(Path::new(database_path))?;
    let request = checkout.open_invoice(&invoice, Some(Duration::from_secs(120)))?;
    println!("{}", request.format_uri(genesis.compute_chain_id(), &genesis.assets));

    let config = SubscriptionConfig::for_consumer(Default::default());
    let mut consumer = Consumer::new(database, Terminal::default(), GatewayPool::new(gateway_urls)?, config)?;
    loop {
        tokio::select! {
            // Each payment is verified and durable. A failed or lying gateway is replaced by the next one.
            result = consumer.process_event() => drop(result?),
            state = checkout.wait_until(&invoice.reference, |state| state.status.is_outcome()) => {
                println!("{}", state?.status.get_name());
                break;
            }
        }
    }
    if checkout.confirm_release(&invoice.reference)? {
        println!("hand over the goods");
    }
    Ok(())
}
