use std::process::Stdio;

use serde_json::json;
use tilbury_light::CatchUpPage;
use tilbury_types::fixtures::derive_account_key;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::scripted_chain::{ScriptedChain, get_address};

#[tokio::test]
async fn page_allows_only_its_own_scripts() {
    let chain = ScriptedChain::start();
    let response = chain.build_get("/").send().await.unwrap();
    assert_eq!(response.headers()["content-type"], "text/html; charset=utf-8");
    let policy = response.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'; script-src 'self' 'wasm-unsafe-eval';"), "{policy}");
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium, and `npm ci` in tests/browser"]
async fn browser_follows_the_chain_and_verifies_a_payment() {
    let (mut chain, invoice, now_ms) = (ScriptedChain::start(), "<img src=x onerror=alert(1)>", 13_000);
    let transactions = [chain.sign_transfer(0, 1, 125_075, invoice), chain.sign_transfer(0, 1, u64::MAX / 2, "")];
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    chain.produce_blocks(11, 0).await;
    let mut light_client = chain.create_light_client();
    light_client.verify_page(&chain.get_binary::<CatchUpPage>("/v1/proofs/catch-up?term=0").await, now_ms).unwrap();
    chain.produce_blocks(3, 0).await;

    let directory = tempfile::TempDir::new().unwrap();
    let (genesis_file, checkpoint_file) = (directory.path().join("genesis.json"), directory.path().join("checkpoint"));
    std::fs::write(&genesis_file, serde_json::to_vec(&*chain.genesis).unwrap()).unwrap();
    let checkpoint = light_client.export_checkpoint(&derive_account_key(3), now_ms).unwrap();
    std::fs::write(&checkpoint_file, checkpoint.to_bytes()).unwrap();
    let scenario = json!({
        "url": format!("http://{}/", chain.address),
        "now_ms": now_ms,
        "invoice": invoice,
        "paid_id": chain.get_id(&transactions[0]),
        "failed_id": chain.get_id(&transactions[1]),
        "genesis_file": genesis_file,
        "checkpoint_file": checkpoint_file,
        "operator_address": get_address(3),
        "other_address": get_address(2),
    });
    let mut command = tokio::process::Command::new("node");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser/status_page.js")).arg(scenario.to_string());
    let mut script = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let first_line = BufReader::new(script.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert_eq!(first_line.as_deref(), Some("loaded"));
    chain.produce_blocks(1, 0).await;
    assert!(script.wait().await.unwrap().success());
}
