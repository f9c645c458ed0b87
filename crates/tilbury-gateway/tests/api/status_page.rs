use std::process::Stdio;

use futures_util::future::join_all;
use serde_json::{Value, json};
use tilbury_gateway::GatewayConfig;
use tilbury_ledger::fixture::{derive_authority_key, derive_owner_key};
use tilbury_light::{CatchUpPage, LightClient};
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{
    Action, Amount, AssetFees, AssetId, Capture, Compound, Genesis, GovernanceAction, Hold, Lane, Leg,
    PROTOCOL_VERSION_2, Reference, ResultCode, Stake, StakingAction, Transaction, Transfer,
};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::scripted_chain::{ScriptedChain, get_address};

/// A desktop, and the narrowest phone.
const WIDTHS: [u32; 2] = [1240, 320];

#[tokio::test]
async fn page_allows_only_its_own_scripts() {
    let chain = ScriptedChain::start();
    let response = chain.build_get("/").send().await.unwrap();
    assert_eq!(response.headers()["content-type"], "text/html; charset=utf-8");
    let policy = response.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'; script-src 'self' 'wasm-unsafe-eval';"), "{policy}");
}

#[tokio::test]
async fn verifier_is_compressed_for_a_client_that_accepts_gzip() {
    let chain = ScriptedChain::start();
    let fetch_verifier = async |encodings| {
        let request = chain.build_get("/verifier/verifier.wasm").header("accept-encoding", encodings);
        request.send().await.unwrap().bytes().await.unwrap()
    };
    let (plain, compressed) = (fetch_verifier("gzip;q=0").await, fetch_verifier("deflate, gzip").await);
    let mut decompressed = Vec::new();
    std::io::copy(&mut flate2::read::GzDecoder::new(&compressed[..]), &mut decompressed).unwrap();
    assert!(decompressed == plain && compressed.len() < plain.len() / 2, "{} bytes", compressed.len());
}

/// Runs `script_name` of `tests/browser` in a window of `width` pixels, on a chain with each kind of transaction.
async fn run_browser_script(script_name: &str, width: u32) {
    let config = GatewayConfig { checkpoint_operators: vec![get_address(3)], ..GatewayConfig::default() };
    let (mut chain, invoice, now_ms) = (ScriptedChain::start_with(config), "<img src=x onerror=alert(1)>", 100_000);
    let pruned = chain.sign_payments(1);
    chain.sends_events = false;
    chain.execute_block(&pruned).await;
    chain.finalize_blocks(1).await;
    chain.sends_events = true;
    let transactions = [
        chain.sign_transfer(0, 1, 125_075, invoice),
        chain.sign_transfer(0, 1, u64::MAX / 2, ""),
        chain.sign_action(derive_owner_key(0), Action::Staking(StakingAction::Unbond(Stake(1)))),
    ];
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    chain.produce_blocks(10, 0).await;
    let mut light_client = chain.create_light_client();
    light_client.verify_page(&chain.get_binary::<CatchUpPage>("/v1/proofs/catch-up?term=0").await, now_ms).unwrap();
    chain.produce_blocks(3, 0).await;
    let pending = chain.sign_payments(1);

    let directory = tempfile::TempDir::new().unwrap();
    let write_file = |name: &str, bytes: Vec<u8>| {
        std::fs::write(directory.path().join(name), bytes).unwrap();
        directory.path().join(name)
    };
    let other_genesis = Genesis { network_name: "Rehearsal".into(), ..Genesis::clone(&chain.genesis) };
    let sign_checkpoint =
        |client: &LightClient| client.export_checkpoint(&derive_account_key(3), now_ms).unwrap().to_bytes();
    let scenario = json!({
        "url": format!("http://{}/", chain.address),
        "width": width,
        "now_ms": now_ms,
        "invoice": invoice,
        "paid_id": chain.get_id(&transactions[0]),
        "failed_id": chain.get_id(&transactions[1]),
        "staking_id": chain.get_id(&transactions[2]),
        "pruned_id": chain.get_id(&pruned[0]),
        "pending_id": chain.get_id(&pending[0]),
        "genesis_file": write_file("genesis.json", serde_json::to_vec(&*chain.genesis).unwrap()),
        "other_genesis_file": write_file("other.json", serde_json::to_vec(&other_genesis).unwrap()),
        "checkpoint_file": write_file("checkpoint", sign_checkpoint(&light_client)),
        "other_checkpoint_file": write_file("other", sign_checkpoint(&LightClient::from_genesis(&other_genesis).unwrap())),
        "operator_address": get_address(3),
        "other_address": get_address(2),
    });
    follow_script(&mut chain, script_name, &scenario, &pending).await;
}

/// Runs `script_name` with `scenario`. Each line that it prints advances `chain`.
async fn follow_script(chain: &mut ScriptedChain, script_name: &str, scenario: &Value, pending: &[Transaction]) {
    let mut command = tokio::process::Command::new("node");
    command.arg(format!("{}/tests/browser/{script_name}", env!("CARGO_MANIFEST_DIR"))).arg(scenario.to_string());
    let mut script = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(script.stdout.take().unwrap()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        match line.as_str() {
            "produce" => chain.produce_blocks(1, 0).await,
            "execute" => chain.execute_block(pending).await,
            "finalize" => chain.finalize_blocks(1).await,
            _ => panic!("unknown command {line}"),
        }
    }
    assert!(script.wait().await.unwrap().success());
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_verifies_a_payment_on_a_slow_link() {
    run_browser_script("slow_link.js", WIDTHS[1]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_shows_only_true_verdicts() {
    join_all(WIDTHS.map(|width| run_browser_script("lookup.js", width))).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_shows_only_true_health() {
    join_all(WIDTHS.map(|width| run_browser_script("health.js", width))).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_shows_the_verified_amount_of_a_new_asset() {
    let mut chain = ScriptedChain::start();
    chain.protocol_version = PROTOCOL_VERSION_2;
    let (asset, issuer) = (AssetId(2), derive_authority_key().get_address());
    let fees = AssetFees { fee: Amount(1), account_price: Amount(0) };
    let transfer =
        Transfer { recipient: get_address(1), lane: Lane(0), asset, amount: Amount(1999), reference: Reference::None };
    let transactions = [
        chain.sign_as_authority(GovernanceAction::AddAsset { code: "EUR".into(), decimals: 2, fees, issuer }),
        chain.sign_as_authority(GovernanceAction::Mint(asset, Amount(2000))),
        chain.sign_action(derive_authority_key(), Action::Transfer(transfer)),
    ];
    chain.produce_blocks(1, 0).await;
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    let genesis_file = chain.directory.path().join("genesis.json");
    std::fs::write(&genesis_file, serde_json::to_vec(&*chain.genesis).unwrap()).unwrap();
    let scenario = json!({
        "url": format!("http://{}/", chain.address),
        "width": WIDTHS[0],
        "now_ms": 100_000,
        "paid_id": chain.get_id(&transactions[2]),
        "genesis_file": genesis_file,
    });
    follow_script(&mut chain, "new_asset.js", &scenario, &[]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_shows_only_the_capture_of_a_hold_as_paid() {
    let ((mut chain, start_s), asset) = (crate::keys::start_chain(), AssetId(1));
    let holds = [0, 1, 2].map(|lane| {
        let transfer = Transfer {
            recipient: get_address(1),
            lane: Lane(lane),
            asset,
            amount: Amount(9000),
            reference: Reference::None,
        };
        Hold { transfer, expiry_s: start_s + 7200, hash_lock: None, request_expiry_s: Some(start_s + 600) }
    });
    let hold_ids = holds.each_ref().map(|hold| hold.compute_requested_id().unwrap());
    let capture = Capture { hold_id: hold_ids[1], asset, amount: Amount(6120), preimage: Default::default() };
    let ends = vec![Leg::Capture(capture), Leg::Release { hold_id: hold_ids[2], asset }];
    let transactions = [(0, holds.map(Leg::from).to_vec()), (1, ends)]
        .map(|(index, legs)| chain.sign_action(derive_account_key(index), Compound::new(None, legs).into()));
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    let url = format!("http://{}/", chain.address);
    let scenario =
        json!({ "url": url, "width": WIDTHS[1], "now_ms": 1000 * u64::from(start_s + 60), "hold_ids": hold_ids });
    follow_script(&mut chain, "holds.js", &scenario, &[]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Chromium and `npm ci`"]
async fn browser_shows_a_stored_setting_as_no_failure() {
    let ((mut chain, start_s), asset) = (crate::keys::start_chain(), AssetId(0));
    let leg = Leg::SetKeyQuota { fee_asset: asset, asset, quota: Some(1000) };
    let transaction = chain.sign_action(derive_authority_key(), Compound::new(None, vec![leg]).into());
    let (url, setting_id) = (format!("http://{}/", chain.address), chain.get_id(&transaction));
    chain.execute_block(&[transaction]).await;
    chain.finalize_blocks(1).await;
    let scenario =
        json!({ "url": url, "width": WIDTHS[1], "now_ms": 1000 * u64::from(start_s + 60), "setting_id": setting_id });
    follow_script(&mut chain, "settings.js", &scenario, &[]).await;
}

/// The page reports a result that it does not list as a failure.
#[test]
fn page_lists_every_result_that_is_no_failure() {
    let script = include_str!("../../status_page/lookup.js");
    let effective_codes = (1..=u16::MAX).map(ResultCode).filter(|code| code.is_effective());
    for code in effective_codes.chain([ResultCode::SPONSORED, ResultCode::CANCELLED]) {
        assert!(script.contains(&format!("\n  {code}: ")), "lookup.js lacks the result {code}");
    }
}
