//! Every later version opens `tests/fixtures/journal-v1`, which version 904d789 wrote.
//!
//! Its batch `payroll` paid 1.00 USD twice and failed to pay a third row. A second run replaced that row with 4.00 USD,
//! and was killed after it had signed. That commit is only in the write-ahead log.

use std::path::Path;

use tilbury_client::{GatewayPool, find_asset};
use tilbury_light::LightClient;
use tilbury_payer::{BatchName, Journal, PayError, Payer, PayerConfig, RowResult};
use tilbury_payment_file::{ReadOptions, read_payment_file};
use tilbury_types::{Ed25519SecretKey, Genesis};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/journal-v1");
const SENDER: &str = "til17x8zyjdxacgqshufpnwashypscw5u82wl4huyrkj2r9ren4p4u4qax00z6";
const RECIPIENT: &str = "til19ddtsjz9vf5msm2glnekwq7udu3wmedlxdugya383dwc8mwc3fmsa2ce4x";

/// Returns the status of each row according to the journal at `path` alone.
async fn list_statuses(path: &Path, amounts: &[&str]) -> Result<Vec<&'static str>, PayError> {
    let genesis: Genesis =
        serde_json::from_slice(&std::fs::read(format!("{FIXTURE_DIRECTORY}/genesis.json")).unwrap()).unwrap();
    let text = amounts.iter().fold("to,amount\n".to_owned(), |text, amount| format!("{text}{RECIPIENT},{amount}\n"));
    let options = ReadOptions { default_asset: find_asset(&genesis.assets, "USD"), decimal_separator: None };
    let rows = read_payment_file(text.as_bytes(), &genesis.assets, options).unwrap().rows;
    let journal = Journal::open(path, &genesis.compute_chain_id(), &SENDER.parse().unwrap())?;
    let (pool, light_client) =
        (GatewayPool::new(["http://127.0.0.1:0"]).unwrap(), LightClient::from_genesis(&genesis).unwrap());
    let mut config = PayerConfig::default();
    config.query.retry_timeout = std::time::Duration::ZERO;
    // Nothing is signed, so any key will do.
    let mut payer =
        Payer::new(pool, light_client, genesis.assets, Ed25519SecretKey::from_seed([1; 32]), journal, config);
    let results = payer.check_rows(&BatchName::Explicit("payroll".into()), &rows, drop).await?;
    Ok(results.iter().map(RowResult::get_status).collect())
}

#[tokio::test]
async fn released_journal_opens_with_every_attempt_and_becomes_one_file() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["payer.key.journal", "payer.key.journal-wal"] {
        std::fs::copy(Path::new(FIXTURE_DIRECTORY).join(name), directory.path().join(name)).unwrap();
    }
    let [path, copy_path] = ["payer.key.journal", "copy"].map(|name| directory.path().join(name));
    let (amounts, expected) =
        (["1", "1", "1", "900000000000000", "4"], ["paid", "paid", "not_sent", "failed", "unknown"]);
    assert_eq!(list_statuses(&path, &amounts).await.unwrap(), expected);
    std::fs::copy(&path, &copy_path).unwrap();
    assert_eq!(list_statuses(&copy_path, &amounts).await.unwrap(), expected);
}
