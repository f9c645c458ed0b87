//! An operator's work on a chain that the released binary has created, with the commands of `docs/operate/administration.md`.

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::Value;
use sysinfo::Signal;
use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, Process, read_lines, wait_until};
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::{Case, DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, upgrade_nodes, wait_for_height};

struct Operator {
    devnet: Devnet,
    gateway: String,
    chain: String,
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

fn parse_cents(value: &Value) -> u64 {
    get_text(value).replace('.', "").parse().unwrap()
}

impl Operator {
    fn run_command(&self, arguments: &str) -> Value {
        self.devnet.run_command(Current, &format!("{arguments} {}", self.chain))
    }

    fn generate_key(&self, name: &str) -> String {
        let command = format!("key generate --unencrypted --kind account --output {name}.key");
        get_text(&self.devnet.run_command(Current, &command)["public_key"])
    }

    /// Builds the transactions of `arguments` for `account`, and has each of `signers` sign them offline.
    fn sign_offline(&self, arguments: &str, account: &str, signers: [&str; 2]) {
        self.run_command(&format!("{arguments} --account {account} --unsigned file.json"));
        for name in signers {
            self.devnet.run_command(
                Current,
                &format!("transaction sign file.json --genesis net/genesis.json --key {name}.key"),
            );
        }
    }

    fn run_offline(&self, arguments: &str, account: &str, signers: [&str; 2]) -> Value {
        self.sign_offline(arguments, account, signers);
        self.run_command("transaction submit file.json")
    }

    /// Returns the closing balance and the fees, in euro cents, of the reconciled statement of `account`.
    fn fetch_statement(&self, account: &str) -> (u64, u64) {
        let view = self.run_command(&format!("statement {account} --output statement.csv"));
        let euro = view["assets"].as_array().unwrap().iter().find(|summary| summary["asset"] == "EUR").unwrap();
        assert_eq!((&euro["status"], parse_cents(&euro["opening_balance"])), (&"reconciled".into(), 0), "{euro}");
        (parse_cents(&euro["closing_balance"]), parse_cents(&euro["fees"]))
    }

    fn list_seated_owners(&self) -> Vec<String> {
        let view = self.devnet.run_command(Current, &format!("staking status {}", self.gateway));
        let seated = view["candidates"].as_array().unwrap().iter().filter(|candidate| !candidate["seat"].is_null());
        seated.map(|candidate| get_text(&candidate["owner"])).collect()
    }
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn operator_issues_a_currency_on_an_upgraded_chain() {
    let devnet = Devnet::start(Released, DEFAULT_SLOT_DURATION_MS, 0);
    let (status, mut nodes) = (devnet.read_status(), devnet.take_nodes());
    nodes.iter_mut().for_each(|node| node.start_process(Released));
    let case = Case { signal: Signal::Term, stop_height: 8, has_absent_seat: false };
    let height = upgrade_nodes(&mut nodes, &case, DEFAULT_SLOT_DURATION_MS, &mut StdRng::seed_from_u64(0));
    wait_for_height(&mut nodes, [GATEWAY_INDEX], height + 8);
    let gateway = format!("--gateway {}", get_text(&status["gateway_urls"][0]));
    let operator = Operator { chain: format!("--genesis net/genesis.json {gateway}"), gateway, devnet };
    let [alice, bob, carol, dave, issuer, first_employee, second_employee] =
        ["alice", "bob", "carol", "dave", "issuer", "first", "second"].map(|name| operator.generate_key(name));

    // The account has only dollars.
    let arguments = format!("account set-signers --key net/keys/account-0.key --threshold 1 --signer {alice}");
    let error = operator.devnet.run_failing_command(&format!("{arguments} {}", operator.chain));
    assert!(error.contains("exceed the balance of 0 TIL"), "{error}");
    let [board, treasury] = [0, 1].map(|index| {
        let signers = format!("--threshold 2 --signer {alice},{bob},{carol}");
        operator
            .run_command(&format!("account set-signers --key net/keys/account-{index}.key {signers} --fee-asset USD"));
        get_text(&status["accounts"][index]["address"])
    });
    operator.run_command(&format!("authority hand-over --key net/keys/authority.key --to {board}"));
    let term =
        operator.devnet.run_command(Current, &format!("staking status {}", operator.gateway))["term"].as_u64().unwrap();
    let version = LATEST_PROTOCOL_VERSION;
    let schedule =
        format!("authority schedule-version --protocol-version {version} --term {} --fee-asset USD", term + 4);
    operator.run_offline(&schedule, &board, ["alice", "bob"]);
    wait_until("the latest version is in effect", || operator.run_command("governance")["protocol_version"] == version);
    let asset = format!("--code EUR --decimals 2 --fee 0.01 --account-price 0.10 --issuer {issuer}");
    operator.run_offline(&format!("authority add-asset {asset} --fee-asset USD"), &board, ["alice", "bob"]);
    let changeover = "account change-over --confirm-stopped --accept-key-price --accept-history-gap";
    operator.run_command(&format!("{changeover} --key issuer.key --fee-asset EUR"));
    operator.run_offline(changeover, &board, ["alice", "bob"]);
    operator.run_command(&format!("{changeover} --account {board}"));
    let issuer_options = "--key issuer.key --asset EUR";
    operator.run_command(&format!("issuer mint {issuer_options} --amount 1 --batch fees"));
    operator.run_command(&format!("issuer deposit {issuer_options} --amount 5000 --to {treasury} --reference WIRE-17"));

    let terminal =
        format!("terminal {} --state till.db --address {first_employee} --accept-any-invoice", operator.chain);
    let _terminal =
        Process::spawn(&mut operator.devnet.build_command(Released, &terminal), &operator.devnet.get_path("till"));
    let receiver = WebhookReceiver::start();
    tilbury_files::create_file(&operator.devnet.get_path("secret"), WEBHOOK_SECRET.as_bytes(), 0o600).unwrap();
    let webhook = format!("--webhook {} --webhook-secret secret {}", receiver.url, operator.chain);
    let terminal = format!("terminal --state second.db --address {second_employee} --accept-any-invoice {webhook}");
    let _second_terminal =
        Process::spawn(&mut operator.devnet.build_command(Current, &terminal), &operator.devnet.get_path("second"));
    let is_subscribed = |line: &String| serde_json::from_str::<Value>(line).unwrap()["event"] == "subscribed";
    wait_until("the terminal has subscribed", || {
        read_lines(&operator.devnet.get_path("second.out")).iter().any(is_subscribed)
    });
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["Recipient", "Amount"]).unwrap();
    sheet.write_column(1, 0, [&first_employee, &second_employee, &second_employee]).unwrap();
    sheet.write_column(1, 1, [2150.0, 1800.0, 0.5]).unwrap();
    workbook.save(operator.devnet.get_path("payroll.xlsx")).unwrap();
    let report = operator.run_offline(
        "transfer --asset EUR --file payroll.xlsx --total 3950.50 EUR",
        &treasury,
        ["bob", "carol"],
    );
    assert_eq!(report["paid_count"], 3);
    wait_until("the webhook has accepted both payments", || receiver.read_state().0 >= 4);
    let payments = receiver.read_state().1;
    assert!(payments.iter().all(|payment| payment["asset"] == "EUR"), "{payments:?}");
    assert_eq!((payments.len(), payments.iter().map(|it| parse_cents(&it["amount"])).sum()), (2, 180_050));
    let read_payment =
        || read_lines(&operator.devnet.get_path("till.out")).into_iter().find(|line| line.contains("amount"));
    wait_until("the released terminal has the payment", || read_payment().is_some());
    assert!(read_payment().unwrap().contains(r#""asset":"EUR","amount":"2150.00""#), "{:?}", read_payment());

    operator.run_command(&format!("issuer freeze {issuer_options} --holder {second_employee}"));
    let redemption = format!("transfer --asset EUR --to {issuer} --amount 1000");
    let error = operator
        .devnet
        .run_failing_command(&format!("{redemption} --key second.key --validity-s 2 {}", operator.chain));
    assert!(error.contains("frozen"), "{error}");
    let payment = operator.run_command(&format!("{redemption} --key first.key"));
    operator.run_command(&format!("issuer redeem --key issuer.key --payment {}", get_text(&payment["id"])));

    operator.run_offline(
        &format!("account set-signers --threshold 2 --signer {alice},{carol},{dave} --fee-asset USD"),
        &board,
        ["alice", "carol"],
    );
    let owner = operator.list_seated_owners().remove(0);
    let removal = format!("authority remove-candidate --owner {owner} --batch removal --fee-asset USD");
    operator.sign_offline(&removal, &board, ["alice", "bob"]);
    let error = operator.devnet.run_failing_command(&format!("transaction submit file.json {}", operator.chain));
    assert!(error.contains("needs 2 of its signers"), "{error}");
    operator.run_offline(&removal, &board, ["alice", "dave"]);
    wait_until("the removed validator has no seat", || !operator.list_seated_owners().contains(&owner));

    // Five transfers paid the fee. One offline transaction and two new accounts paid the account price.
    let statements = [&issuer, &treasury, &first_employee, &second_employee].map(|it| operator.fetch_statement(it));
    assert_eq!(statements, [(99, 1), (104_917, 3 + 3 * 10), (114_999, 1), (180_050, 0)]);
    let supply = parse_cents(&operator.run_command("governance")["assets"][2]["supply"]);
    assert_eq!((supply, statements.iter().map(|(balance, fees)| balance + fees).sum()), (400_100, supply));
}
