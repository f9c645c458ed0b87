//! The current binary continues from the client files that a released one has written, in their place.

use std::process::Command;

use serde_json::{Value, json};

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, Process, read_lines, wait_until};
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};

pub(crate) const UPGRADE_TILL: &str = "upgrade --genesis net/genesis.json --state till.db";

fn list_payouts(lines: impl IntoIterator<Item: AsRef<str>>) -> Vec<u64> {
    let events = lines.into_iter().map(|line| serde_json::from_str::<Value>(line.as_ref()).unwrap());
    events.filter(|event| event["event"] == "paid").map(|event| event["sequence"].as_u64().unwrap()).collect()
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_bridge_continues_and_its_backup_does_not() {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 1);
    let status = devnet.read_status();
    let (url, address) =
        (status["gateway_urls"][0].as_str().unwrap(), status["accounts"][1]["address"].as_str().unwrap());
    let chain = format!("--genesis net/genesis.json --gateway {url}");
    let bridge = format!("bridge {chain} --address {address} --state");
    let transfer = format!(
        "transfer {chain} --key net/keys/account-0.key --to {address} --asset USD --amount 1 --partner-address A"
    );
    tilbury_files::create_file(&devnet.get_path("webhook.secret"), WEBHOOK_SECRET.as_bytes(), 0o600).unwrap();
    let receivers = [(); 2].map(|()| WebhookReceiver::start());
    let [released_webhook, current_webhook] =
        receivers.each_ref().map(|it| format!("--webhook {} --webhook-secret webhook.secret", it.url));
    let help = devnet.build_command(Released, "bridge --help").output().unwrap().stdout;
    let has_webhook = String::from_utf8(help).unwrap().contains("--webhook");
    let copy_database = || {
        let script = "mkdir -p backup && cp partner.db* backup";
        assert!(Command::new("sh").args(["-c", script]).current_dir(devnet.get_path("")).status().unwrap().success());
    };

    devnet.run_command(Released, "light init --genesis net/genesis.json --state light.state");
    let sync = format!("light sync --state light.state --gateway {url}");
    let released_height = devnet.run_command(Released, &sync)["finalized_height"].as_u64().unwrap();
    devnet.run_command(Released, &format!("{bridge} partner.db --until-current"));
    copy_database();
    devnet.run_command(Current, &transfer);
    let options = if has_webhook { released_webhook.as_str() } else { "" };
    devnet.run_command(Released, &format!("{bridge} partner.db --until-sequence 1 {options}"));
    // This process is killed, and has no webhook.
    let process = Process::spawn(
        &mut devnet.build_command(Released, &format!("{bridge} partner.db")),
        &devnet.get_path("bridge"),
    );
    devnet.run_command(Current, &transfer);
    wait_until("the released bridge has paid", || list_payouts(read_lines(&devnet.get_path("bridge.out"))) == [2]);
    drop(process);
    copy_database();
    devnet.run_command(Current, &transfer);

    let command = format!("{bridge} partner.db --until-sequence 3 {current_webhook}");
    assert!(devnet.run_failing_command(&command).contains("tilbury upgrade"));
    let mut upgrade = String::from("upgrade --genesis net/genesis.json --state partner.db");
    // Version 0.1.0 has no marker, so its database equals a backup.
    if !devnet.get_path("partner.db.position").exists() {
        let error = devnet.run_failing_command(&upgrade);
        assert!(error.contains("--first-sequence"), "{error}");
        upgrade += " --first-sequence 3";
    }
    let store_id = devnet.run_command(Current, &upgrade)["store_id"].take();
    // The previous release refuses both the converted database and its backup.
    for path in ["partner.db", "backup/partner.db"] {
        let output = devnet.build_command(Released, &format!("{bridge} {path} --until-sequence 3")).output().unwrap();
        assert!(!output.status.success() && !String::from_utf8_lossy(&output.stdout).contains("paid"), "{output:?}");
    }
    assert!(devnet.run_failing_command(&command).contains("tilbury lane assign"));
    let assignment = format!("--key net/keys/account-1.key --asset USD --store {}", store_id.as_str().unwrap());
    devnet.run_command(Current, &format!("lane assign {chain} {assignment} --confirm-upgraded"));
    let output = devnet.build_command(Current, &command).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(list_payouts(String::from_utf8(output.stdout).unwrap().lines()), [3]);
    let deliveries: Value = receivers[1].read_state().1.iter().map(|payment| payment["sequence"].clone()).collect();
    assert_eq!(deliveries, if has_webhook { json!([2, 3]) } else { json!([1, 2, 3]) });
    let balance =
        devnet.run_command(Current, "payments --genesis net/genesis.json --state partner.db --partner-balances");
    assert_eq!(balance["amount"], "3.00");
    let error = devnet.run_failing_command("upgrade --genesis net/genesis.json --state backup/partner.db");
    assert!(error.contains("--first-sequence"), "{error}");
    assert!(devnet.run_command(Current, &sync)["finalized_height"].as_u64().unwrap() > released_height);
}

/// Returns a chain, its arguments, and the addresses of its accounts 0 and 1.
pub(crate) fn start_chain() -> (Devnet, String, [String; 2]) {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 0);
    let status = devnet.read_status();
    let chain = format!("--genesis net/genesis.json --gateway {}", status["gateway_urls"][0].as_str().unwrap());
    (devnet, chain, [0, 1].map(|index| status["accounts"][index]["address"].as_str().unwrap().into()))
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn till_of_one_short_run_is_converted_without_a_flag() {
    let (devnet, chain, [_, merchant]) = start_chain();
    let terminal = format!("terminal {chain} --address {merchant} --state till.db");
    devnet.run_command(Released, &format!("{terminal} --until-current"));
    devnet.run_command(
        Current,
        &format!("transfer {chain} --key net/keys/account-0.key --to {merchant} --asset USD --amount 1"),
    );
    devnet.run_command(Current, UPGRADE_TILL);
    devnet.run_command(Current, &format!("{terminal} --until-sequence 1"));
    assert_eq!(devnet.run_command(Current, "payments --genesis net/genesis.json --state till.db")["sequence"], 1);
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn upgraded_till_finds_the_refunds_that_its_release_passed_over() {
    let (devnet, chain, [customer, merchant]) = start_chain();
    let transfer = format!("transfer {chain} --asset USD --key net/keys/account");
    let payment = devnet.run_command(Current, &format!("{transfer}-0.key --to {merchant} --amount 9"));
    for number in [1, 2] {
        let refund = format!("--refund {} --refund-number {number}", payment["id"].as_str().unwrap());
        devnet.run_command(Current, &format!("{transfer}-1.key --to {customer} --amount {number} {refund}"));
    }
    let terminal = format!("terminal {chain} --address {merchant} --state till.db --first-sequence 1 --until-current");
    // A statement waits until a proven state counts both refunds.
    devnet.run_command(Current, &format!("statement {chain} {merchant} --output statement.json"));
    devnet.run_command(Released, &terminal);
    devnet.run_command(Current, UPGRADE_TILL);
    devnet.run_command(Current, &terminal);
    assert_eq!(
        devnet.run_command(Current, "payments --genesis net/genesis.json --state till.db")["refund_amount"],
        "3.00"
    );
}

/// Starts a released bridge and a new store on the lane of `address`. Returns the command that assigns the lane to the latter.
fn create_both_bridges(devnet: &Devnet, chain: &str, address: &str) -> String {
    let bridge = format!("bridge {chain} --address {address} --state");
    devnet.run_command(Released, &format!("{bridge} old.db --until-current"));
    let output = devnet.build_command(Current, &format!("{bridge} new.db --until-current")).output().unwrap();
    let mut lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
    let store_id = lines.find_map(|line| line["store_id"].as_str().map(str::to_owned)).unwrap();
    format!("lane assign {chain} --asset USD --key net/keys/account-1.key --store {store_id}")
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn lane_of_a_released_bridge_is_assigned_only_with_a_confirmation_and_that_bridge_reads_the_claim() {
    const WARNING: &str = "has taken over this lane";
    let (devnet, chain, [_, address]) = start_chain();
    let assignment = create_both_bridges(&devnet, &chain, &address);
    let restart_released_bridge = || {
        let arguments = format!("bridge {chain} --address {address} --state old.db --until-current");
        String::from_utf8(devnet.build_command(Released, &arguments).output().unwrap().stderr).unwrap()
    };
    let error = devnet.run_failing_command(&assignment);
    assert!(error.contains("pass --confirm-upgraded"), "{error}");
    assert!(!restart_released_bridge().contains(WARNING));
    devnet.run_command(Current, &format!("{assignment} --confirm-upgraded"));
    let log = restart_released_bridge();
    assert!(log.contains(WARNING), "{log}");
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
#[should_panic(expected = "known issue: both bridges have the payout")]
fn known_issue_released_bridge_ignores_an_assignment() {
    let (devnet, chain, [_, address]) = start_chain();
    let bridge = format!("bridge {chain} --address {address} --state");
    devnet.run_command(Current, &format!("{} --confirm-upgraded", create_both_bridges(&devnet, &chain, &address)));
    let payer = format!("{chain} --asset USD --key net/keys/account");
    devnet.run_command(
        Current,
        &format!("transfer {payer}-0.key --to {address} --amount 1 --partner-address A --new-order"),
    );
    let payouts = [(Released, "old.db"), (Current, "new.db")].map(|(version, path)| {
        let output = devnet.build_command(version, &format!("{bridge} {path} --until-sequence 2")).output().unwrap();
        list_payouts(String::from_utf8(output.stdout).unwrap().lines())
    });
    assert_ne!(payouts, [[2], [2]], "known issue: both bridges have the payout");
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_invoice_command_fails_after_the_upgrade() {
    let (devnet, chain, [_, merchant]) = start_chain();
    let terminal = format!("terminal {chain} --address {merchant} --state till.db");
    devnet.run_command(Released, &format!("{terminal} --until-current"));
    let invoice = "invoice --genesis net/genesis.json --state till.db --reference A --amount 5 --asset USD --wait";
    let mut waiter = Process::spawn(&mut devnet.build_command(Released, invoice), &devnet.get_path("invoice"));
    wait_until("the invoice is open", || !read_lines(&devnet.get_path("invoice.out")).is_empty());
    devnet.run_command(Current, UPGRADE_TILL);
    let payment =
        format!("--key net/keys/account-0.key --to {merchant} --asset USD --amount 5 --reference A --new-order");
    devnet.run_command(Current, &format!("transfer {chain} {payment}"));
    devnet.run_command(Current, &format!("{terminal} --until-sequence 1"));
    wait_until("the command has exited", || !waiter.is_running());
    let is_paid = |line: &String| serde_json::from_str::<Value>(line).unwrap()["status"] == "paid";
    assert!(!read_lines(&devnet.get_path("invoice.out")).iter().any(is_paid), "the recorded sale is released");
    assert!(read_lines(&devnet.get_path("invoice.err")).concat().contains("no such column"));
}
