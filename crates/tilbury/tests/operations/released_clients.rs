//! The current binary continues from the files of each release's clients. `tests/fixtures/README.md` describes them.

use serde_json::{Value, json};
use tilbury_devnet::PortLease;
use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::network::select_ports;
use crate::node::{GATEWAY_CONFIG, Node, PORTS_PER_NODE, RUNTIME, VALIDATOR_CONFIG};
use crate::stored_formats::{copy_files, get_fixture_directory, read_whole_chain, start_nodes};
use crate::webhook_receiver::WebhookReceiver;
use crate::workspace::{Workspace, wait_until};

const TILL_OPTIONS: &str = "--genesis genesis.json --state till.db";

/// A copy of the fixture of one release, whose chain runs on the current binary.
struct Fixture<'a> {
    workspace: &'a Workspace,
    /// The release is 0.`minor_version`.0.
    minor_version: u32,
    /// What the release has printed.
    expected: Value,
    gateway: Node<'a>,
    _validator: Node<'a>,
    _port_lease: PortLease,
}

impl<'a> Fixture<'a> {
    fn start(workspace: &'a Workspace, minor_version: u32) -> Self {
        copy_files(&get_fixture_directory(&format!("clients-0.{minor_version}.0")), &workspace.get_path(""), |_| true);
        let port_lease = PortLease::acquire(2 * PORTS_PER_NODE).unwrap();
        let mut validator = Node::create(workspace, "validator-0", VALIDATOR_CONFIG, select_ports(&port_lease, 0));
        let mut gateway = Node::create(workspace, "gateway", GATEWAY_CONFIG, select_ports(&port_lease, 1));
        validator.set_config(&format!("network.listed_peers = ['{}']", gateway.show_key("network.key")));
        // The signer directory is a copy, and no other seat exists.
        let block = read_whole_chain(workspace, &validator)["finalized"].take();
        validator.run_command(&format!("node --trust-block {}:{}", block["height"], block["hash"].as_str().unwrap()));
        start_nodes(&mut validator, &mut gateway);
        let expected = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
        Self { workspace, minor_version, expected, gateway, _validator: validator, _port_lease: port_lease }
    }

    fn get_address(&self, account_name: &str) -> &str {
        self.expected["addresses"][account_name].as_str().unwrap()
    }

    fn add_chain_options(&self, command: &str) -> String {
        format!("{command} --genesis genesis.json --gateway {}", self.gateway.get_gateway_url())
    }

    /// Runs `command` on the chain, and returns its last JSON line.
    fn run_command(&self, command: &str) -> Value {
        self.workspace.run_command(&self.add_chain_options(command)).pop().unwrap()
    }

    #[track_caller]
    fn assert_needs_upgrade(&self, command: &str) {
        let error = self.workspace.run_failing_command(&self.add_chain_options(command));
        assert!(error.contains("tilbury upgrade"), "{error}");
    }

    /// Takes the chain from the release's protocol version to the latest.
    fn switch_to_latest_version(&self) {
        let status = format!("staking status --gateway {}", self.gateway.get_gateway_url());
        let term = self.workspace.run_command(&status)[0]["term"].as_u64().unwrap() + 2;
        let schedule = format!("--protocol-version {LATEST_PROTOCOL_VERSION} --term {term}");
        self.run_command(&format!("authority schedule-version --key authority.key {schedule}"));
        wait_until("the latest version is in effect", || {
            self.run_command("governance")["protocol_version"] == LATEST_PROTOCOL_VERSION
        });
    }

    fn fetch_balance(&self, account_name: &str) -> Value {
        self.run_command(&format!("balance {}", self.get_address(account_name)))["balances"][0]["value"].take()
    }
}

fn check_light_client(fixture: &Fixture) {
    let sync = format!("light sync --state light.state --gateway {}", fixture.gateway.get_gateway_url());
    let state = fixture.workspace.run_command(&sync).remove(0);
    assert_eq!(state["chain_id"], fixture.expected["light"]["chain_id"]);
    assert!(state["term"].as_u64() > fixture.expected["light"]["term"].as_u64(), "{state}");
}

/// The till keeps its payments and invoices, and records the unread payment once.
fn check_till(fixture: &Fixture) {
    let expected = &fixture.expected["till"];
    let released_payments = expected["payments"].as_array().unwrap();
    let late_sequence = released_payments.len() + 1;
    let terminal = format!("terminal --state till.db --address {}", fixture.get_address("merchant"));
    let terminal = format!("{terminal} --until-current");
    fixture.assert_needs_upgrade(&terminal);
    assert_eq!(fixture.workspace.run_command(&format!("upgrade {TILL_OPTIONS}"))[0]["next_sequence"], late_sequence);
    fixture.run_command(&terminal);

    let payments = fixture.workspace.run_command(&format!("payments {TILL_OPTIONS}"));
    assert_eq!(payments.len(), late_sequence);
    for (payment, released_payment) in payments.iter().zip(released_payments) {
        for (key, value) in released_payment.as_object().unwrap() {
            assert_eq!(payment[key], *value, "{key} of {payment}");
        }
    }
    assert_eq!(payments[late_sequence - 1]["id"], expected["orders"]["late"]["id"]);
    // Release 0.1.0 has passed over this refund.
    assert_eq!(payments[2]["refund_amount"], "2.00");
    for (reference, invoice) in expected["invoices"].as_object().unwrap() {
        if invoice["status"] != "open" {
            let command = format!("invoice {TILL_OPTIONS} --reference {reference} --status");
            assert_eq!(fixture.workspace.run_command(&command)[0]["status"], invoice["status"], "{reference}");
        }
    }
}

/// The bridge pays out only its unread payment, and delivers only what no webhook has received.
fn check_bridge(fixture: &Fixture) {
    let bridge = format!("bridge --address {} --until-sequence 3", fixture.get_address("partner"));
    let receiver = WebhookReceiver::start();
    let webhook = format!("--webhook {} --webhook-secret webhook.secret", receiver.url);
    let command = fixture.add_chain_options(&format!("{bridge} --state partner.db {webhook}"));
    fixture.assert_needs_upgrade(&format!("{bridge} --state partner.db"));
    // A checkout of the fixture is a copy, as a restored backup is.
    let upgrade = "upgrade --genesis genesis.json --state partner.db";
    let error = fixture.workspace.run_failing_command(upgrade);
    assert!(error.contains("--first-sequence"), "{error}");
    let store_id = fixture.workspace.run_command(&format!("{upgrade} --first-sequence 3"))[0]["store_id"].take();
    assert!(
        fixture
            .workspace
            .run_failing_command(&format!("{upgrade} --first-sequence 2"))
            .contains("continues at payment #3")
    );
    let error =
        fixture.workspace.run_failing_command(&fixture.add_chain_options(&format!("{bridge} --state partner.db")));
    assert!(error.contains("tilbury lane assign"), "{error}");
    let assignment = format!("lane assign --key partner.key --asset USD --store {}", store_id.as_str().unwrap());
    let error = fixture.workspace.run_failing_command(&fixture.add_chain_options(&assignment));
    assert!(error.contains("pass --confirm-upgraded"), "{error}");
    fixture.run_command(&format!("{assignment} --confirm-upgraded"));
    let delivered_count = fixture.expected["bridge"]["delivered_count"].as_u64().unwrap();
    // These releases have sent numeric webhook IDs, and their databases do not show how many.
    let numeric_option = match fixture.minor_version {
        2 | 3 => format!("--webhook-numeric-until {delivered_count}"),
        _ => String::new(),
    };
    let events = fixture.workspace.run_command(&format!("{command} {numeric_option}"));
    let payouts = events.iter().filter(|event| event["event"] == "paid");
    assert_eq!(Value::from_iter(payouts.map(|event| event["sequence"].clone())), json!([3]));

    let deliveries = Value::from_iter(receiver.read_state().1.iter().map(|payment| payment["sequence"].clone()));
    assert_eq!(deliveries, Value::from_iter(delivered_count + 1..=3));
    let balances = "payments --genesis genesis.json --state partner.db --partner-balances";
    assert_eq!(fixture.workspace.run_command(balances)[0]["amount"], "6.00");
}

/// No order and no row of the release is paid again.
fn check_batches(fixture: &Fixture) {
    let transfer = "transfer --key payer.key --asset USD";
    let supplier = fixture.get_address("supplier");
    let order = format!("{transfer} --to {supplier} --amount 12.50 --reference INV-1 --batch order-1");
    let payroll = format!("{transfer} --file payroll.csv --batch january");
    let new_order = order.replace("order-1", "order-2");
    let get_error_code =
        |command: &str| fixture.workspace.run_until_error(&fixture.add_chain_options(command)).1["code"].take();
    let balances = ["supplier", "employee"].map(|name| fixture.fetch_balance(name));
    assert_eq!(get_error_code(&new_order), "changeover_required");

    // Receipts without keys name no batch, so other journals could have further ones.
    let has_keys = fixture.minor_version >= 4;
    let change_over = "account change-over --key payer.key --confirm-stopped --accept-key-price";
    if !has_keys {
        assert_eq!(get_error_code(change_over), "history_gap");
    }
    let statement = if has_keys { "" } else { "--accept-history-gap" };
    assert_eq!(fixture.run_command(&format!("{change_over} {statement}"))["journal_count"], 1);
    match has_keys {
        true => assert_eq!(fixture.run_command(&order)["id"], fixture.expected["batches"]["order-1"]["id"]),
        false => assert_eq!(get_error_code(&order), "earlier_order"),
    }
    assert_eq!(get_error_code(&payroll), "earlier_order");
    assert_eq!(["supplier", "employee"].map(|name| fixture.fetch_balance(name)), balances);
    assert_eq!(fixture.run_command(&new_order)["id"], fixture.run_command(&new_order)["id"]);
}

/// Each file has the rows and the signature that the release has written.
fn check_signed_files(fixture: &Fixture) {
    for name in ["submitted", "unsubmitted"] {
        let command = format!("transaction inspect {name}.json --genesis genesis.json");
        let text = Value::from(fixture.workspace.run_command(&command)).to_string();
        let amounts = if name == "submitted" { ["30.00", "40.00"] } else { ["50.00", "60.00"] };
        for expected_text in amounts.into_iter().chain(["treasury", "supplier"].map(|it| fixture.get_address(it))) {
            assert!(text.contains(expected_text), "{text} lacks {expected_text}");
        }
    }
    let balance = fixture.fetch_balance("supplier");
    let report = fixture.run_command("transaction submit submitted.json");
    assert_eq!(report["paid_earlier_count"], 2, "{report}");
    assert_eq!(fixture.fetch_balance("supplier"), balance);
}

fn check_release(minor_version: u32) {
    let workspace = Workspace::create();
    let fixture = Fixture::start(&workspace, minor_version);
    fixture.switch_to_latest_version();
    check_light_client(&fixture);
    check_till(&fixture);
    check_bridge(&fixture);
    check_batches(&fixture);
    if fixture.minor_version >= 2 {
        check_signed_files(&fixture);
    }
}

#[test]
fn clients_continue_from_the_files_of_release_0_1() {
    check_release(1);
}

#[test]
fn clients_continue_from_the_files_of_release_0_2() {
    check_release(2);
}

#[test]
fn clients_continue_from_the_files_of_release_0_3() {
    check_release(3);
}

#[test]
fn clients_continue_from_the_files_of_release_0_4() {
    check_release(4);
}

#[test]
fn clients_continue_from_the_files_of_release_0_5() {
    check_release(5);
}

/// Releases before 0.4.0 have no idempotency keys, so only their journals name a batch.
#[test]
fn service_refuses_a_batch_of_a_release_without_keys() {
    const TOKEN: &str = "0123456789abcdef";
    let workspace = Workspace::create();
    let fixture = Fixture::start(&workspace, 3);
    fixture.switch_to_latest_version();
    workspace.write_secret_file("token", TOKEN);
    let serve = fixture.add_chain_options("serve --key payer.key --token-file token --listen 127.0.0.1:0");
    let recipient = fixture.get_address("supplier");
    let payout = json!({ "to": recipient, "amount": "12.50", "asset": "USD", "reference": "INV-1" });
    let request_payout = |output_name: &str| {
        let _service = workspace.spawn_command(&serve, output_name);
        wait_until("the service listens", || !workspace.read_output(output_name).is_empty());
        let url = format!("{}/v1/payouts/order-1", workspace.read_output(output_name)[0]["url"].as_str().unwrap());
        let request = reqwest::Client::builder().no_proxy().build().unwrap().put(url).bearer_auth(TOKEN).json(&payout);
        RUNTIME.block_on(async { request.send().await?.json::<Value>().await }).unwrap()
    };
    let balance = fixture.fetch_balance("supplier");
    assert_eq!(request_payout("before.out")["code"], "changeover_required");
    let change_over = "account change-over --key payer.key --confirm-stopped --accept-key-price --accept-history-gap";
    fixture.run_command(change_over);
    assert_eq!(request_payout("after.out")["code"], "earlier_order");
    assert_eq!(fixture.fetch_balance("supplier"), balance);
}
