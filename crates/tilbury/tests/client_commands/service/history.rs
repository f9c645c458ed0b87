//! Sends each kind of order during faults, and compares the answers of the services, a terminal, its webhook and a
//! bridge with the ledger's proven receipts and balances. Each order has a unique amount. No check depends on timing.

use std::collections::BTreeMap;

use reqwest::Method;
use serde_json::{Value, json};
use tilbury_devnet::FaultAction::{Kill, Pause, Restart, Resume};
use tokio::runtime::Runtime;

use super::{Replica, TOKEN, format_deadline};
use crate::cluster::Cluster;
use crate::load_balancer::start_load_balancer;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::wait_until;

const CUSTOMER_INDEX: usize = 1;
const MERCHANT_INDEX: usize = 2;
const BRIDGE_INDEX: usize = 3;
const INITIAL_BALANCE: u64 = 1_000_000;
const ORDER_KIND_COUNT: u64 = 6;

/// The indices of the sender and the recipient, and the amount in USD.
type Payment = (usize, usize, u64);

/// Repeats a request after each response that docs/send/service.md calls retryable, and returns the body of status 200.
fn request_outcome(replica: &Replica, method: &Method, path: &str, body: &Value) -> Value {
    let mut response = (0, Value::Null);
    wait_until(&format!("{method} {path} has an outcome"), || {
        let request = replica.start_request(method.clone(), path, TOKEN, body.to_string());
        response = replica.runtime.block_on(request).unwrap();
        println!("{method} {path}: {} {}", response.0, response.1);
        !matches!(response.0, 503 | 504)
    });
    assert_eq!(response.0, 200, "{method} {path}: {}", response.1);
    response.1
}

#[track_caller]
fn assert_outcome(replica: &Replica, path: &str, body: &Value, expected_status: &str) -> Value {
    let outcome = request_outcome(replica, &Method::PUT, path, body);
    assert_eq!(outcome["status"], expected_status, "{path}: {outcome}");
    let retry = request_outcome(replica, &Method::PUT, path, body);
    assert_eq!([&retry["status"], &retry["id"]], [&outcome["status"], &outcome["id"]], "the retry of {path}");
    outcome
}

struct Workload<'a> {
    cluster: &'a Cluster,
    customers: [Replica; 2],
    merchant: Replica,
    deadline: String,
}

impl Workload<'_> {
    /// Runs the order with `amount`, and returns the payments that its answers report.
    fn run_order(&self, amount: u64) -> Vec<Payment> {
        let Self { cluster, customers, merchant, deadline } = self;
        let customer = &customers[(amount / ORDER_KIND_COUNT % 2) as usize];
        let build_transfer =
            |index| json!({ "to": cluster.get_address(index), "amount": amount.to_string(), "asset": "USD" });
        let (mut payout, payout_path) = (build_transfer(MERCHANT_INDEX), format!("/v1/payouts/order-{amount}"));
        payout["deadline"] = json!(deadline);
        let payment = (CUSTOMER_INDEX, MERCHANT_INDEX, amount);
        match amount % ORDER_KIND_COUNT {
            0 => {
                let receipt = assert_outcome(customer, &payout_path, &payout, "paid");
                let path = format!("/v1/receipts/{}/refunds/1", receipt["id"].as_str().unwrap());
                assert_outcome(
                    merchant,
                    &path,
                    &json!({ "amount": (amount - 1).to_string(), "deadline": deadline }),
                    "paid",
                );
                vec![payment, (MERCHANT_INDEX, CUSTOMER_INDEX, amount - 1)]
            }
            1 => std::thread::scope(|scope| {
                let request = scope.spawn(|| request_outcome(&customers[0], &Method::PUT, &payout_path, &payout));
                let (path, body) =
                    (format!("{payout_path}/cancellation"), json!({ "asset": "USD", "deadline": deadline }));
                let status = request_outcome(&customers[1], &Method::PUT, &path, &body)["status"].take();
                assert_eq!(request.join().unwrap()["status"], status, "{path}");
                assert!(status == "paid" || status == "cancelled", "{path}: {status}");
                Vec::from_iter((status == "paid").then_some(payment))
            }),
            2 => {
                payout["amount"] = json!((2 * INITIAL_BALANCE).to_string());
                assert_outcome(customer, &payout_path, &payout, "failed");
                vec![]
            }
            3 => {
                let mut offer = json!({
                    "customer": cluster.get_address(CUSTOMER_INDEX), "order": format!("order-{amount}"), "deadline": deadline,
                    "payment": build_transfer(MERCHANT_INDEX), "payout": build_transfer(BRIDGE_INDEX), "expires_in_s": 600,
                });
                offer["payout"]["partner_address"] = json!("partner");
                let quote = request_outcome(merchant, &Method::POST, "/v1/quotes", &offer);
                let acceptance = json!({ "quote": quote["quote"], "deadline": deadline });
                assert_outcome(customer, &format!("/v1/exchanges/order-{amount}"), &acceptance, "paid");
                vec![payment, (MERCHANT_INDEX, BRIDGE_INDEX, amount)]
            }
            kind => {
                (payout["amount"], payout["expires"]) = (json!("500"), json!(format_deadline(7200)));
                let hold = assert_outcome(customer, &format!("/v1/authorizations/order-{amount}"), &payout, "held");
                let path = format!("/v1/holds/{}", hold["hold_id"].as_str().unwrap());
                let (action, body, status, payments) = match kind {
                    4 => ("capture", json!({ "amount": amount.to_string() }), "captured", vec![payment]),
                    _ => ("release", json!({}), "released", vec![]),
                };
                assert_outcome(merchant, &format!("{path}/{action}"), &body, status);
                assert_eq!(request_outcome(customer, &Method::GET, &path, &json!({}))["status"], status, "{path}");
                payments
            }
        }
    }

    /// Compares `reported_payments` with the ledger, and returns the IDs of the account's incoming receipts, in order.
    fn check_account(&self, index: usize, reported_payments: &[Payment]) -> Vec<Value> {
        let Replica { client, url, runtime, .. } = &self.merchant;
        let body = json!({ "accounts": [self.cluster.get_address(index)], "until_current": true });
        let request = client.post(format!("{url}/v1/feed")).bearer_auth(TOKEN).json(&body);
        let text = runtime.block_on(async { request.send().await?.text().await }).unwrap();
        let events = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let receipts = Vec::from_iter(events.filter(|it| it["status"] == "paid" && it["position"]["lane"] == 0));
        let mut count_differences = BTreeMap::<String, i32>::new();
        for receipt in &receipts {
            *count_differences.entry(receipt["transfer"]["amount"]["value"].as_str().unwrap().into()).or_default() += 1;
        }
        if index == BRIDGE_INDEX {
            // The assignment of the lane.
            *count_differences.entry("0.01".into()).or_default() -= 1;
        }
        let mut expected_balance = INITIAL_BALANCE;
        for (sender_index, recipient_index, amount) in reported_payments {
            if *recipient_index == index {
                *count_differences.entry(format!("{amount}.00")).or_default() -= 1;
                expected_balance += amount;
            } else if *sender_index == index {
                expected_balance -= amount;
            }
        }
        assert!(count_differences.values().all(|it| *it == 0), "account {index}: {count_differences:?}\n{text}");
        assert_eq!(self.cluster.fetch_balance(index), format!("{expected_balance}.00"), "account {index}");
        list_payment_ids(&receipts)
    }
}

fn list_payment_ids(records: &[Value]) -> Vec<Value> {
    let payments = records.iter().filter(|it| !it["event"].as_str().is_some_and(|event| event.starts_with("hold_")));
    payments.filter_map(|payment| payment.get("id").cloned()).collect()
}

#[test]
fn answers_of_services_and_consumers_match_the_ledger_during_faults() {
    let cluster = Cluster::start_with_arguments("--gateways 3 --edges 1 --epoch-length 24");
    let (workspace, runtime, receiver) = (&cluster.workspace, Runtime::new().unwrap(), WebhookReceiver::start());
    let gateway_urls = cluster.devnet.list_gateway_urls();
    let balancer_url = start_load_balancer(&runtime, gateway_urls.clone());
    let edge_url = cluster.devnet.list_edge_urls().remove(0);
    let start_service = |index: usize, url: &str| {
        let options = format!("--key {}", cluster.devnet.list_accounts()[index].key_file.display());
        Replica::start_in_workspace(workspace, url, &options, &[])
    };
    let workload = Workload {
        cluster: &cluster,
        customers: [&balancer_url, &edge_url].map(|url| start_service(CUSTOMER_INDEX, url)),
        merchant: start_service(MERCHANT_INDEX, &gateway_urls.join(",")),
        deadline: format_deadline(3600),
    };
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let terminal = format!(
        "terminal --gateway {edge_url} --accept-any-invoice --webhook-secret secret --webhook {}",
        receiver.url
    );
    let consumers =
        [(MERCHANT_INDEX, terminal), (BRIDGE_INDEX, format!("bridge {}", cluster.format_gateway_arguments()))].map(
            |(index, command)| {
                (
                    index,
                    format!(
                        "{command} --genesis genesis.json --address {} --state {index}.db",
                        cluster.get_address(index)
                    ),
                )
            },
        );
    cluster.create_bridge(BRIDGE_INDEX, &consumers[1].1);
    let start_consumers =
        || consumers.each_ref().map(|(index, command)| workspace.spawn_command(command, &format!("{index}.out")));
    let mut processes = start_consumers();
    consumers.iter().for_each(|(index, _)| workspace.wait_for_consumer(&format!("{index}.out")));

    // A gateway that has just resumed or restarted lags at the start of the next round.
    let faults = [
        (Kill, Restart, "gateway-0"),
        (Kill, Restart, "validator-1"),
        (Pause, Resume, "gateway-1"),
        (Restart, Restart, "edge-0"),
    ];
    let (mut amounts, mut reported_payments) = (10.., Vec::new());
    for (fault, repair, node_name) in faults {
        std::thread::scope(|scope| {
            let (workload, amounts) = (&workload, amounts.by_ref().take(2 * ORDER_KIND_COUNT as usize));
            let orders = Vec::from_iter(amounts.map(|amount| scope.spawn(move || workload.run_order(amount))));
            wait_until("an order has ended", || orders.iter().any(|order| order.is_finished()));
            println!("{fault:?} {node_name}");
            cluster.inject_fault(fault, node_name);
            reported_payments.extend(orders.into_iter().flat_map(|order| order.join().unwrap()));
        });
        cluster.inject_fault(repair, node_name);
        assert!(processes.iter_mut().all(|process| process.poll_success().is_none()), "a consumer has exited");
        drop(processes);
        processes = start_consumers();
    }

    workload.check_account(CUSTOMER_INDEX, &reported_payments);
    let [merchant_ids, _] = [MERCHANT_INDEX, BRIDGE_INDEX].map(|index| {
        let expected_ids = workload.check_account(index, &reported_payments);
        let listing = format!("payments --genesis genesis.json --state {index}.db");
        let list_stored_ids = || list_payment_ids(&workspace.run_command(&listing));
        wait_until(&format!("{index}.db has every payment"), || list_stored_ids().len() >= expected_ids.len());
        assert_eq!(list_stored_ids(), expected_ids, "{index}.db");
        expected_ids
    });
    let list_delivered_ids = || list_payment_ids(&receiver.read_state().1);
    wait_until("the webhook has every payment", || list_delivered_ids().len() >= merchant_ids.len());
    assert_eq!(list_delivered_ids(), merchant_ids);
}
