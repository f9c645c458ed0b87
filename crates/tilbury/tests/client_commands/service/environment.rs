//! Faults of the service's own machine.

use super::*;
use crate::workspace::TOKEN_KEY;

#[test]
#[ignore = "needs faketime"]
fn faketime_feed_with_a_slow_clock_accepts_a_new_position_and_ends_after_it() {
    let sender = Sender::create();
    let output = std::process::Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output().unwrap();
    let library_path = String::from_utf8(output.stdout).unwrap();
    let variables = [("LD_PRELOAD", library_path.trim()), ("FAKETIME", "-5s"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    let [payer, reader] =
        [&[][..], &variables].map(|it| Replica::start_with_environment(&sender, &sender.get_gateway_url(), "", it));
    for sequence in 1..=10 {
        payer.put_json(&format!("/v1/payouts/{sequence}"), &build_payout(&sender, "1", &format_deadline(600)));
        let position = json!({ "account": sender.recipient, "lane": 0, "sequence": sequence - sequence % 2 });
        let body = json!({ "accounts": [sender.recipient], "positions": [position], "until_current": true });
        let request = reader.client.post(format!("{}/v1/feed", reader.url)).bearer_auth(TOKEN).json(&body);
        let text = reader.runtime.block_on(async { request.send().await?.text().await }).unwrap();
        let events = Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        assert_eq!(events.iter().filter(|it| it["event"] == "receipt").count(), sequence % 2, "{text}");
        assert_eq!(events.last().unwrap()["event"], "current", "{text}");
    }
}

#[test]
#[ignore = "needs SoftHSM"]
fn service_signs_again_after_a_token_outage() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    workspace.create_token();
    let key = workspace.run_command(&format!("key generate --kind account --output {TOKEN_KEY}")).remove(0);
    sender.run_transfer(&format!("--to {} --amount 100", key["public_key"].as_str().unwrap()));
    let replica = Replica::start(&sender, &sender.get_gateway_url(), &format!("--key {TOKEN_KEY}"));
    let payout = build_payout(&sender, "1", &format_deadline(600));
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/1", &payout)), "200 paid");
    std::fs::rename(workspace.get_path("tokens"), workspace.get_path("detached")).unwrap();
    assert_eq!(replica.put_json("/v1/payouts/2", &payout).0, 503);
    std::fs::rename(workspace.get_path("detached"), workspace.get_path("tokens")).unwrap();
    wait_until("the token signs", || summarize_response(replica.put_json("/v1/payouts/2", &payout)) == "200 paid");
}
