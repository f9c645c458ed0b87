//! `tilbury serve`, as a back end uses it.

mod environment;
mod fees;
mod history;
mod known_issues;
mod limited_keys;
mod missing_receipts;
mod order_table;
mod outcomes;

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value, json};
use tilbury_client::get_unix_time_ms;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::{Process, Workspace, wait_until};

const TOKEN: &str = "0123456789abcdef";

struct Replica {
    process: Process,
    url: String,
    client: reqwest::Client,
    runtime: Runtime,
}

impl Replica {
    fn start(sender: &Sender, gateway_url: &str, options: &str) -> Self {
        Self::start_with_environment(sender, gateway_url, options, &[])
    }

    fn start_with_environment(sender: &Sender, gateway_url: &str, options: &str, variables: &[(&str, &str)]) -> Self {
        Self::start_in_workspace(&sender.workspace, gateway_url, options, variables)
    }

    fn start_in_workspace(workspace: &Workspace, gateway_url: &str, options: &str, variables: &[(&str, &str)]) -> Self {
        let name = format!("replica-{}", rand::random::<u32>());
        // Threads start replicas concurrently, and a write truncates the file that another replica can be reading.
        let token_file = format!("{name}.token");
        workspace.write_secret_file(&token_file, format!("{TOKEN}\n"));
        let key = if options.contains("--key") { "" } else { "--key payer.key" };
        let chain = format!("--genesis genesis.json --gateway {gateway_url}");
        let mut command = workspace.build_command(&format!(
            "serve {chain} {key} --token-file {token_file} --listen 127.0.0.1:0 --accept-key-price {options}"
        ));
        command.envs(variables.iter().copied());
        let mut process = workspace.spawn_built_command(command, &name);
        wait_until("the service listens", || {
            assert_eq!(process.poll_success(), None, "`serve {options}` has exited before it listened");
            !workspace.read_output(&name).is_empty()
        });
        let url = workspace.read_output(&name)[0]["url"].as_str().unwrap().to_owned();
        let client = tilbury_client::create_http_client_builder(&url.parse().unwrap()).build().unwrap();
        Self { process, url, client, runtime: Runtime::new().unwrap() }
    }

    /// Returns a task that yields the status and the JSON body, or status 0 if the connection fails.
    fn start_request(&self, method: Method, path: &str, token: &str, body: String) -> JoinHandle<(u16, Value)> {
        let request = self.client.request(method, format!("{}{path}", self.url)).bearer_auth(token).body(body);
        self.runtime.spawn(async move {
            let Ok(response) = request.send().await else { return (0, Value::Null) };
            (response.status().as_u16(), response.json().await.unwrap_or_default())
        })
    }

    fn put_json(&self, path: &str, body: &Value) -> (u16, Value) {
        self.runtime.block_on(self.start_request(Method::PUT, path, TOKEN, body.to_string())).unwrap()
    }

    fn fetch_json(&self, path: &str) -> (u16, Value) {
        self.runtime.block_on(self.start_request(Method::GET, path, TOKEN, String::new())).unwrap()
    }
}

/// Returns the HTTP status with the body's `status` or `code`.
fn summarize_response((status, body): (u16, Value)) -> String {
    format!("{status} {}", body["status"].as_str().or(body["code"].as_str()).unwrap_or_default())
}

fn format_deadline(offset_s: i64) -> String {
    jiff::Timestamp::from_second((get_unix_time_ms() / 1000) as i64 + offset_s).unwrap().to_string()
}

fn build_payout(sender: &Sender, amount: &str, deadline: &str) -> Value {
    json!({ "to": sender.recipient, "amount": amount, "asset": "USD", "deadline": deadline })
}

#[test]
fn keys_pay_once_across_replicas_kills_and_the_command() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let start_replica = || Replica::start(&sender, &sender.get_gateway_url(), "");
    let (mut replicas, payout) = ([start_replica(), start_replica()], build_payout(&sender, "1", &deadline));
    let start_payouts = |replica: &Replica| {
        let paths = (0..200).map(|index| format!("/v1/payouts/order-{index}"));
        Vec::from_iter(paths.map(|path| replica.start_request(Method::PUT, &path, TOKEN, payout.to_string())))
    };
    let (_, requests) = (start_payouts(&replicas[0]), start_payouts(&replicas[1]));
    std::thread::sleep(std::time::Duration::from_millis(200));
    replicas[0].process.0.kill().unwrap();
    let responses = Vec::from_iter(requests.into_iter().map(|request| replicas[1].runtime.block_on(request).unwrap()));
    assert_eq!(BTreeSet::from_iter(responses.iter().cloned().map(summarize_response)), ["200 paid".into()].into());

    let (replica, account_path) = (start_replica(), format!("/v1/accounts/{}", sender.address));
    let receipt_count = replica.fetch_json(&account_path).1["outgoing_sequence"].as_u64().unwrap();
    let retries = start_payouts(&replica).into_iter().map(|request| replica.runtime.block_on(request).unwrap());
    assert_eq!(Vec::from_iter(retries), responses);
    assert_eq!(replica.fetch_json("/v1/payouts/order-7"), responses[7]);
    let rerun = sender.run_transfer(&format!("--to TO --amount 1 --batch order-7 --deadline {deadline}"));
    assert_eq!(rerun["id"], responses[7].1["id"]);
    for (amount, expected) in [("2", "409 conflict"), ("1", "200 paid")] {
        let other_payout = build_payout(&sender, amount, &format_deadline(700));
        assert_eq!(summarize_response(start_replica().put_json("/v1/payouts/order-7", &other_payout)), expected);
    }
    assert_eq!(replica.fetch_json(&account_path).1["outgoing_sequence"], receipt_count, "a retry has cost a fee");
    assert_eq!(sender.fetch_balance(), "200.00");
}

#[test]
fn failure_cancellation_and_past_deadline_are_final() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let put_json =
        |path: &str, body: &Value| summarize_response(replica.put_json(&format!("/v1/payouts/{path}"), body));
    let (payout, cancellation) =
        (build_payout(&sender, "1", &deadline), json!({ "asset": "usd", "deadline": deadline }));
    let (_, failure) = replica.put_json("/v1/payouts/large", &build_payout(&sender, "10001", &deadline));
    assert_eq!(json!([failure["status"], failure["result"]]), json!(["failed", "insufficient_funds"]));
    assert_eq!(put_json("large", &payout), "409 conflict");
    assert_eq!(put_json("early/cancellation", &cancellation), "200 cancelled");
    assert_eq!(put_json("early", &payout), "200 cancelled");
    assert_eq!(put_json("early", &build_payout(&sender, "1", &format_deadline(700))), "200 cancelled");
    assert_eq!(put_json("late", &payout), "200 paid");
    assert_eq!(put_json("late/cancellation", &cancellation), "200 paid");
    assert_eq!(put_json("old", &build_payout(&sender, "1", &format_deadline(-2))), "503 unknown");
    assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/old")), "404 not_found");
    assert_eq!(sender.fetch_balance(), "1.00");
}

#[test]
fn payout_without_a_proof_is_unknown_until_its_retry_has_one() {
    let sender = Sender::create();
    let payout = build_payout(&sender, "1", &format_deadline(600));
    for (key, fault) in [("first", ProxyFault::LostSubmissions), ("second", ProxyFault::LostReceipts)] {
        let (proxy, path) = (sender.start_proxy(fault), format!("/v1/payouts/{key}"));
        let replica = Replica::start(&sender, &proxy.url, "--timeout-s 2");
        assert_eq!(summarize_response(replica.put_json(&path, &payout)), "504 unknown");
        proxy.end_fault();
        wait_until("the payout is proven", || summarize_response(replica.put_json(&path, &payout)) == "200 paid");
    }
    assert_eq!(sender.fetch_balance(), "2.00");
}

#[test]
fn refunds_are_numbered_and_do_not_exceed_their_payment() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let id = sender.run_transfer("--to TO --amount 10")["id"].as_str().unwrap().to_owned();
    sender.run_transfer("--to TO --amount 100");
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    for (number, amount, expected) in [
        (2, "1", "422 invalid_refund"),
        (1, "10.01", "422 invalid_refund"),
        (1, "4", "200 paid"),
        (1, "4", "200 paid"),
        (1, "3", "409 conflict"),
        (2, "6.01", "422 invalid_refund"),
        (2, "5", "200 paid"),
    ] {
        let (path, refund) =
            (format!("/v1/receipts/{id}/refunds/{number}"), json!({ "amount": amount, "deadline": deadline }));
        assert_eq!(summarize_response(replica.put_json(&path, &refund)), expected, "refund {number} of {amount}");
    }
    let refund = format!("--key recipient.key --to {} --refund {id} --refund-number 3 --amount 2", sender.address);
    sender.assert_refused(&refund, "leave only 1.00 USD");
    assert_eq!(sender.fetch_balance(), "101.00");
}

#[test]
fn command_does_not_repeat_a_refund_whose_number_counts_a_failure() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let id = sender.run_transfer("--to TO --amount 50")["id"].as_str().unwrap().to_owned();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    let payout = json!({ "to": sender.address, "amount": "45", "asset": "USD", "deadline": deadline });
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/drain", &payout)), "200 paid");
    let put_refund = |number: u32| {
        let refund = json!({ "amount": "10", "deadline": deadline });
        summarize_response(replica.put_json(&format!("/v1/receipts/{id}/refunds/{number}"), &refund))
    };
    assert_eq!([put_refund(1), put_refund(2)], ["200 failed"; 2]);
    sender.run_transfer("--to TO --amount 100");
    let refund = format!("--key recipient.key --to {} --refund {id} --amount 10", sender.address);
    sender.assert_refused(&format!("{refund} --refund-number 1"), "failed with insufficient_funds");
    assert_eq!(put_refund(3), "200 paid");
    let balance = sender.fetch_balance();
    assert_eq!(sender.run_transfer(&format!("{refund} --refund-number 3"))["is_from_earlier_run"], true);
    sender.assert_refused(&format!("{refund} --refund-number 2"), "failed with insufficient_funds");
    sender.assert_refused(&format!("{refund} --refund-number 2 --lane 1"), "has used this refund number");
    sender.assert_refused(&format!("{refund} --refund-number 2 --allow-repeat"), "failed with insufficient_funds");
    assert_eq!(sender.fetch_balance(), balance);
    sender.run_transfer(&format!("{refund} --refund-number 4"));
    assert_ne!(sender.fetch_balance(), balance);
}

#[test]
fn every_route_needs_the_token_and_invalid_input_pays_nothing() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let (payout, (_, document)) = (build_payout(&sender, "1", &deadline), replica.fetch_json("/v1/openapi.json"));
    for path in
        document["paths"].as_object().unwrap().keys().map(String::as_str).chain(["/metrics", "/v1/openapi.json", "/"])
    {
        for method in [Method::GET, Method::PUT, Method::POST] {
            let request = replica.start_request(method, path, &TOKEN[1..], payout.to_string());
            assert_eq!(summarize_response(replica.runtime.block_on(request).unwrap()), "401 unauthorized", "{path}");
        }
    }
    for (field, value, expected) in [
        ("amount", json!(1.5), "400 invalid_request"),
        ("amount", json!("1,000"), "400 invalid_request"),
        ("amount", json!("0.001"), "400 invalid_request"),
        ("amount", json!("0"), "422 refused"),
        ("asset", json!("XYZ"), "400 invalid_request"),
        ("deadline", json!("2027-02-01T12:00"), "400 invalid_request"),
        ("to", json!(tilbury_types::Address([0; 32])), "422 small_order_key"),
        ("memo", json!("A"), "400 invalid_request"),
        ("reference", json!("A".repeat(70_000)), "413 too_large"),
    ] {
        let mut payout = payout.clone();
        payout[field] = value;
        assert_eq!(summarize_response(replica.put_json("/v1/payouts/order", &payout)), expected, "{field}");
    }
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/tilbury:upgrade", &payout)), "400 invalid_request");
    assert_eq!(replica.fetch_json(&format!("/v1/accounts/{}", sender.address)).1["outgoing_sequence"], 0);

    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--max-rate 1");
    wait_until("the rate is limited", || summarize_response(replica.fetch_json("/v1/status")) == "429 rate_limited");
}

#[test]
fn feed_resumes_each_stream_after_its_position() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let read_feed = |positions: &[Value]| {
        let body =
            json!({ "accounts": [sender.address, sender.recipient], "positions": positions, "until_current": true });
        let request = replica.client.post(format!("{}/v1/feed", replica.url)).bearer_auth(TOKEN).json(&body);
        let text = replica.runtime.block_on(async { request.send().await?.text().await }).unwrap();
        let events = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Vec::from_iter(events.filter(|event| event["event"] == "receipt" || event["event"] == "error"))
    };
    let summarize_events = |events: &[Value]| {
        let summarize_event = |it: &Value| {
            let amount = it["transfer"]["amount"]["value"].as_str().unwrap();
            format!("{} {} {amount}", it["position"]["lane"], it["position"]["sequence"])
        };
        let mut summaries = Vec::from_iter(events.iter().map(summarize_event));
        summaries.sort();
        summaries
    };
    sender.run_transfer("--to TO --amount 1");
    let events = read_feed(&[]);
    assert_eq!(summarize_events(&events), ["0 1 1.00", "0 1 10000.00", "null 1 1.00"]);
    ["--amount 2", "--amount 3 --lane 7"].iter().for_each(|it| _ = sender.run_transfer(&format!("--to TO {it}")));
    let later_events = read_feed(&Vec::from_iter(events.iter().map(|event| event["position"].clone())));
    assert_eq!(summarize_events(&later_events), ["0 2 2.00", "7 1 3.00", "null 2 2.00", "null 3 3.00"]);
    let position = json!({ "account": sender.recipient, "lane": 7, "sequence": 2 });
    assert_eq!(read_feed(&[position]).last().unwrap()["code"], "position_ahead");
}

#[test]
fn used_keys_among_new_ones_are_not_sent_again() {
    let sender = Sender::create();
    let payout = build_payout(&sender, "1", &format_deadline(600)).to_string();
    for (step, expected_receipt_count) in [(2, 50), (1, 100)] {
        let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
        let paths = (0..100).step_by(step).map(|index| format!("/v1/payouts/{index}"));
        for request in
            Vec::from_iter(paths.map(|path| replica.start_request(Method::PUT, &path, TOKEN, payout.clone())))
        {
            assert_eq!(summarize_response(replica.runtime.block_on(request).unwrap()), "200 paid");
        }
        let (_, account) = replica.fetch_json(&format!("/v1/accounts/{}", sender.address));
        assert_eq!(account["outgoing_sequence"], expected_receipt_count);
    }
}

#[test]
fn hold_is_placed_once_and_ends_once() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let [holder, recipient] =
        ["", "--key recipient.key"].map(|key| Replica::start(&sender, &sender.get_gateway_url(), key));
    let mut authorization = build_payout(&sender, "90", &deadline);
    authorization["expires"] = format_deadline(3600).into();
    authorization["hash_lock"] = json!(tilbury_types::compute_hash_lock(b"code"));
    let (_, mut outcome) = holder.put_json("/v1/authorizations/pump", &authorization);
    assert_eq!(holder.put_json("/v1/authorizations/pump", &authorization), (200, outcome.clone()));
    authorization["expires"] = format_deadline(7200).into();
    assert_eq!(summarize_response(holder.put_json("/v1/authorizations/pump", &authorization)), "409 conflict");
    assert_eq!(holder.fetch_json(&format!("/v1/accounts/{}", sender.address)).1["held"][0]["value"], "90.00");
    for (action, body, expected) in [
        ("capture", json!({ "amount": "61.20" }), "422 wrong_preimage"),
        ("capture", json!({ "amount": "61.20", "secret": "code" }), "200 captured"),
        ("capture", json!({ "amount": "61.20", "secret": "code" }), "200 captured"),
        ("capture", json!({ "amount": "1", "secret": "code" }), "409 hold_ended"),
        ("release", json!({}), "409 hold_ended"),
    ] {
        let path = format!("/v1/holds/{}/{action}", outcome["hold_id"].as_str().unwrap());
        assert_eq!(summarize_response(recipient.put_json(&path, &body)), expected, "{action} with {body}");
    }
    outcome["status"] = "captured".into();
    assert_eq!(holder.fetch_json("/v1/authorizations/pump").1, outcome);
    holder.put_json("/v1/authorizations/other/cancellation", &json!({ "asset": "USD", "deadline": deadline }));
    assert_eq!(summarize_response(holder.put_json("/v1/authorizations/other", &authorization)), "200 cancelled");
    authorization["expires"] = format_deadline(93 * 86_400).into();
    assert_eq!(summarize_response(holder.put_json("/v1/authorizations/long", &authorization)), "422 invalid_expiry");
    assert_eq!(sender.fetch_balance(), "61.20");
}

#[test]
fn capture_succeeds_after_the_terms_receipt_is_pruned() {
    let sender = Sender::create();
    let mut authorization = build_payout(&sender, "90", &format_deadline(600));
    authorization["expires"] = format_deadline(3600).into();
    let holder = Replica::start(&sender, &sender.get_gateway_url(), "");
    let (_, outcome) = holder.put_json("/v1/authorizations/pump", &authorization);
    wait_until("the state has the hold", || {
        holder.fetch_json(&format!("/v1/accounts/{}", sender.address)).1["held"][0]["value"] == "90.00"
    });
    let proxy = sender.start_proxy(ProxyFault::PrunedTerms);
    let recipient = Replica::start(&sender, &proxy.url, "--key recipient.key");
    let path = format!("/v1/holds/{}/capture", outcome["hold_id"].as_str().unwrap());
    assert_eq!(summarize_response(recipient.put_json(&path, &json!({ "amount": "61.20" }))), "200 captured");
    assert_eq!(sender.fetch_balance(), "61.20");
}

#[test]
fn one_quote_per_order_executes() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    sender.run_transfer("--to TO --amount 100");
    let [customer, dealer] =
        ["", "--key recipient.key"].map(|key| Replica::start(&sender, &sender.get_gateway_url(), key));
    let cancellation = json!({ "asset": "USD", "deadline": deadline });
    customer.put_json("/v1/exchanges/school/cancellation", &cancellation);
    for (order, amount, expected) in
        [("rent", "30", "200 paid"), ("rent", "31", "409 conflict"), ("school", "30", "200 cancelled")]
    {
        let offer = json!({
            "customer": sender.address, "order": order, "deadline": deadline,
            "payment": { "to": sender.recipient, "amount": amount, "asset": "USD" },
            "payout": { "to": sender.address, "amount": "20", "asset": "USD" },
        });
        let (_, quote) = dealer
            .runtime
            .block_on(dealer.start_request(Method::POST, "/v1/quotes", TOKEN, offer.to_string()))
            .unwrap();
        let review = customer.start_request(Method::POST, "/v1/quote-reviews", TOKEN, quote.to_string());
        assert_eq!(customer.runtime.block_on(review).unwrap().1["customer_pays"][0]["value"], format!("{amount}.00"));
        let acceptance = json!({ "quote": quote["quote"], "deadline": deadline });
        for (key, expected) in [("food", "400 invalid_request"), (order, expected), (order, expected)] {
            assert_eq!(summarize_response(customer.put_json(&format!("/v1/exchanges/{key}"), &acceptance)), expected);
        }
    }
    assert_eq!(summarize_response(customer.put_json("/v1/exchanges/rent/cancellation", &cancellation)), "200 paid");
    assert_eq!(sender.fetch_balance(), "110.00");
}

#[test]
fn failure_is_final_for_the_command_too() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let (replica, payout) =
        (Replica::start(&sender, &sender.get_gateway_url(), ""), build_payout(&sender, "2000", &deadline));
    sender.run_transfer("--to TO --amount 9000");
    for key in ["retried", "cancelled"] {
        assert_eq!(summarize_response(replica.put_json(&format!("/v1/payouts/{key}"), &payout)), "200 failed");
    }
    replica.put_json("/v1/payouts/cancelled/cancellation", &json!({ "asset": "USD", "deadline": deadline }));
    sender.run_transfer(&format!("--key recipient.key --to {} --amount 9000", sender.address));
    for (key, expected) in [("retried", "200 failed"), ("cancelled", "200 failed")] {
        for options in [format!("--deadline {deadline}"), String::new()] {
            sender.assert_refused(&format!("--to TO --amount 2000 --batch {key} {options}"), "insufficient_funds");
        }
        assert_eq!(summarize_response(replica.put_json(&format!("/v1/payouts/{key}"), &payout)), expected);
        assert_eq!(summarize_response(replica.fetch_json(&format!("/v1/payouts/{key}"))), expected);
    }
    assert_eq!(sender.fetch_balance(), "0");
}
