//! One table of cases for every kind of order, in the commands, the service and the npm payer. No step has a journal.

use std::sync::Arc;

use super::*;
use crate::cluster::Cluster;

const KINDS: [Kind; 3] = [Kind::Transfer, Kind::Hold, Kind::Quote];
/// Time from the start of the case of an expiry to its deadline.
const SHORT_LIFETIME_S: i64 = 60;
/// An amount above the payer's balance.
const EXCESSIVE_AMOUNT: u32 = 20_000;
/// The outcomes after which a caller repeats its order.
const RETRYABLE_OUTCOMES: [&str; 3] = ["unknown", "chain_unavailable", "refused_by_ledger"];
/// The cases, each of which returns the amount that it has paid or held.
const CASES: [fn(&Fixture, Order) -> u32; 7] = [
    check_other_content,
    check_other_deadline,
    check_failure,
    check_cancellation,
    check_several_legs,
    check_lagging_gateway,
    check_expiry,
];

#[derive(Clone, Copy, Debug)]
enum Tool {
    Command,
    Service,
    Npm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Transfer,
    Hold,
    Quote,
}

#[derive(Clone, Debug)]
struct Order {
    kind: Kind,
    name: String,
    amount: u32,
    deadline: String,
    /// The time after which a tool reports the order as unknown.
    timeout_s: u32,
}

struct Fixture {
    tool: Tool,
    sender: Sender,
    dealer: Sender,
    hold_expiry: String,
}

fn parse_time_ms(time: &str) -> i64 {
    time.parse::<jiff::Timestamp>().unwrap().as_millisecond()
}

fn build_order(kind: Kind, case: impl std::fmt::Display) -> Order {
    Order { kind, name: format!("{kind:?}-{case}"), amount: 1, deadline: format_deadline(1800), timeout_s: 120 }
}

/// Calls `check_kind` for each kind of order concurrently.
fn check_kinds<T: Send>(check_kind: impl Fn(Kind) -> T + Sync) -> [T; 3] {
    let check_kind = &check_kind;
    std::thread::scope(|scope| KINDS.map(|kind| scope.spawn(move || check_kind(kind))).map(|it| it.join().unwrap()))
}

impl Fixture {
    fn new(tool: Tool, create_sender: impl Fn() -> Sender) -> Self {
        let (sender, dealer, hold_expiry) = (create_sender(), create_sender(), format_deadline(7200));
        Self { tool, sender, dealer, hold_expiry }
    }

    /// Checks the USD that the recipient has received, and that the sender holds.
    #[track_caller]
    fn assert_amounts(&self, paid_amount: u32, held_amount: u32) {
        assert_eq!(self.sender.fetch_balance(), format!("{paid_amount}.00"));
        let replica = Replica::start(&self.sender, &self.sender.get_gateway_url(), "");
        let account = replica.fetch_json(&format!("/v1/accounts/{}", self.sender.address)).1;
        assert_eq!(account["held"][0]["value"], format!("{held_amount}.00"));
    }

    /// Runs the command `arguments` for `order`, and returns its status or its error's code.
    fn run_command(&self, gateway_url: &str, arguments: &str, order: &Order) -> String {
        let Order { name, deadline, timeout_s, .. } = order;
        let options = format!("--batch {name} --deadline {deadline} --gateway {gateway_url}");
        let command =
            self.sender.format_command(&format!("{arguments} --key payer.key --timeout-s {timeout_s} {options}"));
        let output = self.sender.workspace.build_command(&command).output().unwrap();
        let (text, field) = if output.status.success() { (output.stdout, "status") } else { (output.stderr, "code") };
        let line: Value = serde_json::from_str(str::from_utf8(&text).unwrap().lines().last().unwrap()).unwrap();
        line[field].as_str().unwrap_or_default().into()
    }

    /// Returns the name of the file with the quote of `order`. Each attempt of an order has the same one.
    fn write_quote(&self, Order { name, amount, deadline, .. }: &Order) -> String {
        let (Sender { address, recipient, workspace, .. }, time_ms) = (&self.sender, parse_time_ms(deadline));
        let file_name = format!("{name}-{amount}-{time_ms}.json");
        if !workspace.get_path(&file_name).exists() {
            let lifetime_s = (time_ms - get_unix_time_ms() as i64) / 1000 - 15;
            let command = format!(
                "exchange sponsor --key payer.key --customer {address} --to {recipient} --amount {amount} --asset USD \
                 --batch {name} --deadline {deadline} --expires-in-s {lifetime_s} --output {file_name}"
            );
            self.dealer.workspace.run_command(&self.dealer.format_command(&command));
            workspace.write_file(&file_name, self.dealer.workspace.read_file(&file_name));
        }
        file_name
    }

    /// Returns the status or the error's code with which `tool` answers `order`. Every kind of success is `paid`.
    fn execute_order(&self, tool: Tool, gateway_url: &str, order: &Order) -> String {
        let (Order { kind, name, amount, deadline, timeout_s }, sender) = (order, &self.sender);
        let quote_file = if *kind == Kind::Quote { self.write_quote(order) } else { String::new() };
        let outcome = match tool {
            Tool::Command => {
                let payment = format!("--to TO --amount {amount} --asset USD");
                let arguments = match kind {
                    Kind::Transfer => format!("transfer {payment}"),
                    Kind::Hold => format!("hold create {payment} --expires-in-s 7200"),
                    Kind::Quote => format!("exchange accept {quote_file} --yes"),
                };
                self.run_command(gateway_url, &arguments, order)
            }
            Tool::Service => {
                let mut body = build_payout(sender, &amount.to_string(), deadline);
                let collection = match kind {
                    Kind::Transfer => "payouts",
                    Kind::Hold => {
                        body["expires"] = self.hold_expiry.clone().into();
                        "authorizations"
                    }
                    Kind::Quote => {
                        let quote: Value = serde_json::from_slice(&sender.workspace.read_file(&quote_file)).unwrap();
                        body = json!({ "quote": quote, "deadline": deadline });
                        "exchanges"
                    }
                };
                let replica = Replica::start(sender, gateway_url, &format!("--timeout-s {timeout_s}"));
                summarize_response(replica.put_json(&format!("/v1/{collection}/{name}"), &body))[4..].into()
            }
            Tool::Npm => {
                let is_faulty = !gateway_url.contains(&sender.get_gateway_url());
                let options = json!({
                    "gatewayUrl": gateway_url, "kind": format!("{kind:?}"), "quoteFile": quote_file, "asset": "USD",
                    "holdUntilMs": parse_time_ms(&self.hold_expiry), "timeoutMs": if is_faulty { 10_000 } else { timeout_s * 1000 },
                    "recipient": sender.recipient, "amount": amount.to_string(), "idempotencyKey": name,
                    "deadlineMs": parse_time_ms(deadline),
                });
                let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packages/verifier/test/execute-order.js");
                let mut command = std::process::Command::new("node");
                let output = command
                    .args([script, &options.to_string()])
                    .current_dir(sender.workspace.get_path(""))
                    .output()
                    .unwrap();
                assert!(output.status.success(), "{order:?}: {}", String::from_utf8_lossy(&output.stderr));
                String::from_utf8(output.stdout).unwrap().trim().into()
            }
        };
        if ["open", "held"].contains(&&outcome[..]) { "paid".into() } else { outcome }
    }

    #[track_caller]
    fn assert_outcome(&self, order: &Order, expected: &str) {
        assert_eq!(self.execute_order(self.tool, &self.sender.get_gateway_url(), order), expected, "{order:?}");
    }
}

fn check_other_content(fixture: &Fixture, order: Order) -> u32 {
    fixture.assert_outcome(&order, "paid");
    fixture.assert_outcome(&Order { amount: 2, ..order.clone() }, "conflict");
    fixture.assert_outcome(&order, "paid");
    order.amount
}

fn check_other_deadline(fixture: &Fixture, order: Order) -> u32 {
    fixture.assert_outcome(&order, "paid");
    // Another deadline makes another quote, which the npm payer tells from the first although it has the same transfer.
    let expected = if matches!(fixture.tool, Tool::Npm) && order.kind == Kind::Quote { "conflict" } else { "paid" };
    fixture.assert_outcome(&Order { deadline: format_deadline(3600), ..order }, expected);
    order.amount
}

fn check_failure(fixture: &Fixture, order: Order) -> u32 {
    // The service checks the funds of a quote before it signs.
    let kind = if order.kind == Kind::Quote { Kind::Transfer } else { order.kind };
    let failed_order = Order { kind, amount: EXCESSIVE_AMOUNT, ..order.clone() };
    assert_eq!(fixture.execute_order(Tool::Service, &fixture.sender.get_gateway_url(), &failed_order), "failed");
    fixture.assert_outcome(&failed_order, "failed");
    fixture.assert_outcome(&order, "conflict");
    0
}

fn check_cancellation(fixture: &Fixture, order: Order) -> u32 {
    assert_eq!(fixture.run_command(&fixture.sender.get_gateway_url(), "batch cancel", &order), "cancelled");
    fixture.assert_outcome(&order, "cancelled");
    0
}

fn check_several_legs(fixture: &Fixture, order: Order) -> u32 {
    let file_name = format!("{}.csv", order.name);
    fixture.sender.write_payroll(&file_name, &[("2", ""), ("3", "")]);
    fixture.run_command(&fixture.sender.get_gateway_url(), &format!("transfer --asset USD --file {file_name}"), &order);
    fixture.assert_outcome(&order, "conflict");
    if order.kind == Kind::Hold { 0 } else { 5 }
}

fn check_lagging_gateway(fixture: &Fixture, order: Order) -> u32 {
    fixture.assert_outcome(&order, "paid");
    let proxy = fixture.sender.start_proxy(ProxyFault::LaggingKeys);
    let gateway_urls = format!("{},{}", proxy.url, fixture.sender.get_gateway_url());
    assert_eq!(fixture.execute_order(fixture.tool, &gateway_urls, &order), "paid", "{order:?}");
    order.amount
}

fn check_expiry(fixture: &Fixture, order: Order) -> u32 {
    let order = Order { deadline: format_deadline(SHORT_LIFETIME_S), ..order };
    fixture.assert_outcome(&order, "paid");
    let remaining_ms = parse_time_ms(&order.deadline) - get_unix_time_ms() as i64;
    std::thread::sleep(std::time::Duration::from_millis(remaining_ms.max(0) as u64));
    fixture.assert_outcome(&order, "paid");
    let proxy = fixture.sender.start_proxy(ProxyFault::PrunedKeys);
    let outcome = fixture.execute_order(fixture.tool, &proxy.url, &order);
    let open_outcomes = ["paid", "unknown", "missing_receipts"];
    assert!(open_outcomes.contains(&&outcome[..]), "{order:?} is {outcome} after pruning");
    order.amount
}

fn check_cases(tool: Tool) {
    let fixture = &Fixture::new(tool, Sender::create);
    let [transferred, held, exchanged] = check_kinds(|kind| {
        CASES.iter().enumerate().map(|(index, check_case)| check_case(fixture, build_order(kind, index))).sum::<u32>()
    });
    // The file of the hold's case has paid 5.
    fixture.assert_amounts(transferred + exchanged + 5, held);
}

/// A full quota of keys refuses each order, which is no final result.
fn check_refusal(fixture: &Fixture) {
    let (cluster, orders) = (&fixture.sender.cluster, KINDS.map(|kind| build_order(kind, "refusal")));
    let set_quota = |quota: u32| {
        let options = format!("{} --key devnet/keys/authority.key --asset USD", cluster.format_chain_arguments());
        cluster.workspace.run_command(&format!("authority set-key-quota {options} --quota {quota}"));
        cluster.wait_for_gateways();
    };
    set_quota(0);
    check_kinds(|kind| {
        let order = Order { timeout_s: 5, ..orders[kind as usize].clone() };
        let outcome = fixture.execute_order(fixture.tool, &fixture.sender.get_gateway_url(), &order);
        assert!(RETRYABLE_OUTCOMES.contains(&&outcome[..]), "{:?}: {order:?} is {outcome}", fixture.tool);
    });
    set_quota(1_000_000);
    check_kinds(|kind| fixture.assert_outcome(&orders[kind as usize], "paid"));
    fixture.assert_amounts(2, 1);
}

#[test]
fn every_tool_pays_each_kind_of_order_once_after_a_refusal() {
    // The quota applies to every account of a cluster.
    let cluster = Arc::new(Cluster::start(200));
    for tool in [Tool::Command, Tool::Service, Tool::Npm] {
        check_refusal(&Fixture::new(tool, || Sender::create_on_cluster(cluster.clone())));
    }
}

#[test]
fn commands_report_each_case_of_each_kind_of_order() {
    check_cases(Tool::Command);
}

#[test]
fn service_reports_each_case_of_each_kind_of_order() {
    check_cases(Tool::Service);
}

#[test]
fn npm_payer_reports_each_case_of_each_kind_of_order() {
    check_cases(Tool::Npm);
}
