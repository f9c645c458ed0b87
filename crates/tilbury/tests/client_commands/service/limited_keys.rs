//! Limited keys in the service, the command and the npm package, and the service's read-only token.

use tilbury_payer::OrderId;

use super::*;
use crate::cluster::Cluster;

const READ_ONLY_TOKEN: &str = "fedcba9876543210";

fn generate_id() -> String {
    OrderId::generate(get_unix_time_ms(), &rand::random()).as_str().into()
}

/// A sender whose account has the limited key `limited.key`.
struct LimitedSender {
    sender: Sender,
    key: String,
    /// The options with which a program signs with that key.
    options: String,
}

impl LimitedSender {
    fn create(sender: Sender, limit: &str) -> Self {
        let path = sender.workspace.get_path("limited.key");
        tilbury_keys::SecretKey::generate(tilbury_keys::KeyKind::Account).write_file(&path).unwrap();
        let key = tilbury_keys::read_account_key(&path).unwrap().get_address().to_string();
        let options = format!("--key limited.key --account {}", sender.address);
        let limited = Self { sender, key, options };
        limited.set_limit(limit);
        limited
    }

    fn run_command(&self, arguments: &str) -> Value {
        self.sender.workspace.run_command(&self.sender.format_command(arguments)).remove(0)
    }

    fn set_limit(&self, limit: &str) {
        let (key, expiry) = (&self.key, format_deadline(3600));
        self.run_command(&format!(
            "account add-key {key} --limit {limit} --until {expiry} --fee-asset USD --key payer.key"
        ));
    }

    fn fetch_limited_keys(&self) -> Value {
        let command = format!("account show {} --gateway {}", self.sender.address, self.sender.get_gateway_url());
        self.sender.workspace.run_command(&command)[0]["limited_keys"].clone()
    }

    fn start_replica(&self) -> Replica {
        Replica::start(&self.sender, &self.sender.get_gateway_url(), &self.options)
    }

    /// Returns the status that the npm package proves for an order with `fields`.
    fn execute_npm_order(&self, fields: Value) -> String {
        let mut order = json!({
            "gatewayUrl": self.sender.get_gateway_url(), "keyFile": "limited.key", "account": self.sender.address,
            "timeoutMs": 60_000,
        });
        order.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packages/verifier/test/execute-order.js");
        let mut command = std::process::Command::new("node");
        let output = command
            .args([script, &order.to_string()])
            .current_dir(self.sender.workspace.get_path(""))
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }
}

#[test]
fn two_replicas_that_offer_2000_usd_with_a_key_limited_to_1000_pay_at_most_1000() {
    let limited = LimitedSender::create(Sender::create(), "USD:100:1000");
    let replicas = [limited.start_replica(), limited.start_replica()];
    let payout = json!({ "to": limited.sender.recipient, "amount": "10", "asset": "USD" });
    let paths = Vec::from_iter((0..200).map(|_| format!("/v1/payouts/{}", generate_id())));
    let put_payouts = |first_replica_index: usize| {
        let requests = Vec::from_iter(
            (first_replica_index..)
                .zip(&paths)
                .map(|(index, path)| replicas[index % 2].start_request(Method::PUT, path, TOKEN, payout.to_string())),
        );
        Vec::from_iter(requests.into_iter().map(|request| replicas[0].runtime.block_on(request).unwrap()))
    };
    let responses = put_payouts(0);
    let count_results = |result: &str| responses.iter().filter(|it| it.0 == 200 && it.1["result"] == result).count();
    // This chain's USD has no fee.
    assert_eq!([count_results("success"), count_results("daily_limit_exceeded")], [100, 100], "{responses:?}");
    assert_eq!(limited.sender.fetch_balance(), "1000.00");

    // A refused order stays unpaid at the other replica, although the limit would now let it pass.
    limited.set_limit("USD:100:5000");
    assert_eq!(put_payouts(1), responses);
    assert_eq!(limited.sender.fetch_balance(), "1000.00");
    let (_, receipt) = replicas[0].put_json(&format!("/v1/payouts/{}", generate_id()), &payout);
    assert_eq!(receipt["status"], "paid");
}

#[test]
fn command_pays_with_a_limited_key_and_names_each_limit() {
    let limited = LimitedSender::create(Sender::create_on_cluster(Cluster::start(200).into()), "USD:60:100");
    let (sender, options) = (&limited.sender, &limited.options);
    sender.run_transfer(&format!("{options} --to TO --amount 50"));
    sender.assert_refused(&format!("{options} --to TO --amount 60.01"), "failed with payment_limit_exceeded");
    let named_order = format!("{options} --to TO --amount 55 --batch rent");
    sender.assert_refused(&named_order, "failed with daily_limit_exceeded; a retry sends it again");
    sender.assert_refused(&format!("{options} --to {} --amount 1", sender.address), "failed with not_permitted");
    let limits = json!([{ "asset": "USD", "max_payment": "60.00", "daily_limit": "100.00", "remaining": "50.00" }]);
    wait_until("the gateway shows the costs", || limited.fetch_limited_keys()[0]["limits"] == limits);
    let raise = format!(
        "account add-key {} --limit USD:999:999 --until {} --fee-asset USD {options}",
        limited.key,
        format_deadline(60)
    );
    for command in [raise, format!("account set-signers --threshold 1 --signer {} {options}", limited.key)] {
        let (exit_code, error) = sender.workspace.run_until_error(&sender.format_command(&command));
        assert!(exit_code == 1 && error.to_string().contains("is a limited key"), "{error}");
    }

    // The command sends nothing that the ledger would skip.
    let asset = format!("--code EUR --decimals 2 --fee 0.01 --account-price 0 --issuer {}", sender.address);
    let chain = sender.cluster.format_chain_arguments();
    sender
        .cluster
        .workspace
        .run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    limited.run_command("issuer mint --key payer.key --asset EUR --amount 5");
    limited.set_limit("EUR:0.01:0.01");
    wait_until("the gateway shows the new limit", || limited.fetch_limited_keys()[0]["limits"][0]["asset"] == "EUR");
    sender.assert_refused(&format!("{options} --to TO --amount 1"), "has no limit for USD");
    let transfer = sender.format_command(&format!("transfer {options} --to TO --asset EUR --amount 1"));
    assert!(sender.workspace.run_failing_command(&transfer).contains("failed with payment_limit_exceeded"));
    wait_until("the gateway shows that fee", || limited.fetch_limited_keys()[0]["limits"][0]["remaining"] == "0.00");
    let (exit_code, error) = sender.workspace.run_until_error(&transfer);
    assert_eq!((exit_code, &error["code"]), (1, &json!("daily_limit_exceeded")), "{error}");

    // The order's ID belongs to the account, so its own key completes it, and the limited key does not repeat it.
    sender.run_transfer("--to TO --amount 55 --batch rent");
    assert_eq!(sender.run_transfer(&named_order)["is_from_earlier_run"], true);

    limited.run_command(&format!("account remove-key {} --fee-asset USD --key payer.key", limited.key));
    wait_until("the gateway shows no limited key", || limited.fetch_limited_keys().is_null());
    sender.assert_refused(&format!("{options} --to TO --amount 1"), "needs 1 of its signers");
    assert_eq!(sender.fetch_balance(), "105.00");

    limited.set_limit("USD:1:1");
    wait_until("the gateway shows the key", || !limited.fetch_limited_keys().is_null());
    let set_signers =
        format!("account set-signers --threshold 1 --signer {} --fee-asset USD --key payer.key", sender.address);
    let output = sender.workspace.build_command(&sender.format_command(&set_signers)).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && text.contains("this removes the limited key"), "{text}");
}

#[test]
fn limited_keys_exchange_hold_and_refund_in_the_service_and_the_npm_package() {
    let [customer, dealer] = [(); 2].map(|()| LimitedSender::create(Sender::create(), "USD:50:1000"));
    let (customer_service, dealer_service) = (customer.start_replica(), dealer.start_replica());
    let build_transfer = |to: &str, amount: &str| json!({ "to": to, "amount": amount, "asset": "USD" });
    let create_quote = |order: &str, amount: &str| {
        let terms = json!({
            "customer": customer.sender.address, "order": order,
            "payment": build_transfer(&dealer.sender.address, amount),
            "payout": build_transfer(&customer.sender.recipient, "9"),
        });
        let request = dealer_service.start_request(Method::POST, "/v1/quotes", TOKEN, terms.to_string());
        let (status, body) = dealer_service.runtime.block_on(request).unwrap();
        assert_eq!(status, 200, "{body}");
        body["quote"].clone()
    };
    for (amount, expected) in [("10", "success"), ("51", "payment_limit_exceeded")] {
        let order = generate_id();
        let body = json!({ "quote": create_quote(&order, amount) });
        let (_, receipt) = customer_service.put_json(&format!("/v1/exchanges/{order}"), &body);
        assert_eq!(receipt["result"], expected, "{receipt}");
    }
    let order = generate_id();
    let quote = create_quote(&order, "10");
    customer.sender.workspace.write_file("quote.json", quote.as_str().map_or_else(|| quote.to_string(), String::from));
    assert_eq!(
        customer.execute_npm_order(json!({ "kind": "Quote", "quoteFile": "quote.json", "idempotencyKey": order })),
        "paid"
    );
    assert_eq!(customer.sender.fetch_balance(), "18.00");
    for (amount, expected) in [("2", "paid"), ("51", "failed")] {
        let order =
            json!({ "kind": "Transfer", "recipient": customer.sender.recipient, "asset": "USD", "amount": amount });
        assert_eq!(customer.execute_npm_order(order), expected);
    }

    let mut hold = build_transfer(&dealer.sender.address, "40");
    hold["expires"] = format_deadline(600).into();
    let (_, authorization) = customer_service.put_json(&format!("/v1/authorizations/{}", generate_id()), &hold);
    let capture_path = format!("/v1/holds/{}/capture", authorization["hold_id"].as_str().unwrap());
    assert_eq!(dealer_service.put_json(&capture_path, &json!({ "amount": "30" })).0, 200);
    let payout = build_transfer(&dealer.sender.address, "5");
    let (_, payment) = customer_service.put_json(&format!("/v1/payouts/{}", generate_id()), &payout);
    let refund_path = format!("/v1/receipts/{}/refunds/1", payment["id"].as_str().unwrap());
    assert_eq!(summarize_response(dealer_service.put_json(&refund_path, &json!({ "amount": "5" }))), "200 paid");
}

#[test]
fn read_only_token_reads_and_can_use_no_other_route() {
    let sender = Sender::create();
    sender.workspace.write_secret_file("read.token", READ_ONLY_TOKEN);
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--read-token-file read.token");
    let send_request = |method: Method, path: &str, body: Value| {
        replica.runtime.block_on(replica.start_request(method, path, READ_ONLY_TOKEN, body.to_string())).unwrap()
    };
    let (_, document) = send_request(Method::GET, "/v1/openapi.json", Value::Null);
    let payout = build_payout(&sender, "1", &format_deadline(600));
    let mut permitted_paths = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().filter(|method| *method != "get") {
            let response = send_request(method.to_uppercase().parse().unwrap(), path, payout.clone());
            permitted_paths.extend((summarize_response(response) != "403 read_only").then_some(path));
        }
    }
    assert_eq!(permitted_paths, ["/v1/feed", "/v1/quote-reviews"]);
    let (status, account) = send_request(Method::GET, &format!("/v1/accounts/{}", sender.address), Value::Null);
    assert_eq!((status, &account["outgoing_sequence"]), (200, &json!(0)));
}
