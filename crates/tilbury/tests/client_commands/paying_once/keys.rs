//! Deadlines, final failures, cancellations and joined transactions, with their error and exit codes.

use serde_json::{Value, json};
use tilbury_client::get_unix_time_ms;
use tilbury_types::Genesis;

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;

fn format_deadline(lifetime_s: i64) -> String {
    format!("--deadline {}", jiff::Timestamp::from_second((get_unix_time_ms() / 1000) as i64 + lifetime_s).unwrap())
}

impl Sender {
    /// Returns the exit code and the error code of the transfer with `arguments`.
    fn run_failing_transfer(&self, arguments: &str) -> Value {
        let (exit_code, error) =
            self.workspace.run_until_error(&self.format_transfer_through(&self.get_gateway_url(), arguments));
        json!([exit_code, error["code"]])
    }
}

#[test]
fn replicas_with_two_amounts_for_one_key_pay_one() {
    for option in [String::new(), format_deadline(3600)] {
        let sender = &Sender::create();
        let exit_codes = std::thread::scope(|scope| {
            let threads = ["258.00", "258.10"].map(|amount| {
                let arguments = format!("--to TO --amount {amount} --batch order-7 {option}");
                let command = sender.format_transfer_through(&sender.get_gateway_url(), &arguments);
                scope.spawn(move || sender.workspace.build_command(&command).output().unwrap().status.code().unwrap())
            });
            threads.map(|thread| thread.join().unwrap())
        });
        let balance = sender.fetch_balance();
        assert!(matches!((exit_codes, &*balance), ([0, 1], "258.00") | ([1, 0], "258.10")), "{exit_codes:?} {balance}");
    }
}

#[test]
fn exit_codes_tell_refused_failed_and_unknown_apart() {
    let (sender, deadline) = (Sender::create(), format_deadline(3600));
    let payment = format!("--to TO --batch order-1 --no-retry {deadline} --amount");
    assert_eq!(sender.run_failing_transfer(&format!("{payment} 20000")), json!([1, "insufficient_funds"]));
    assert_eq!(sender.run_failing_transfer(&format!("{payment} 20000 --skip-balance-check")), json!([3, "failed"]));
    assert_eq!(sender.run_failing_transfer(&format!("{payment} 5")), json!([1, "conflict"]));
    // The failure is final under any deadline, and without one.
    for option in [deadline.clone(), format_deadline(7200), String::new()] {
        let retry = format!("--to TO --batch order-1 --amount 20000 {option}");
        assert_eq!(sender.run_failing_transfer(&retry), json!([3, "failed"]));
    }
    let late_payment = format!("--to TO --amount 5 --batch order-2 {}", format_deadline(-60));
    assert_eq!(sender.run_failing_transfer(&late_payment), json!([4, "unknown"]));
    let cancellation =
        sender.format_command(&format!("batch cancel --key payer.key --batch order-2 {}", format_deadline(-60)));
    assert_eq!(sender.workspace.run_command(&cancellation)[0]["status"], "cancelled");

    let (payment, proxy) =
        (format!("--to TO --amount 5 --batch order-3 {deadline}"), sender.start_proxy(ProxyFault::LostSubmissions));
    let command = sender.format_transfer_through(&proxy.url, &format!("{payment} --timeout-s 1"));
    let (exit_code, error) = sender.workspace.run_until_error(&command);
    assert_eq!(json!([exit_code, error["code"]]), json!([4, "unknown"]));
    assert_eq!(
        sender.run_transfer(&payment.replace(&deadline, &format_deadline(60)))["id"],
        sender.run_transfer(&payment)["id"]
    );
    assert_eq!(sender.fetch_balance(), "5.00");
}

#[test]
fn cancellation_revokes_a_signed_file_and_counts_the_paid_rows() {
    let (sender, file) = (Sender::create(), "--file payroll.csv --batch january");
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    sender.run_transfer(file);
    sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
    let build = format!("transfer --account {} --asset USD {file} --unsigned out.json", sender.address);
    sender.workspace.run_command(&sender.format_command(&build));
    sender.workspace.run_command("transaction sign out.json --genesis genesis.json --key payer.key");
    for _ in 0..2 {
        let command = sender.format_command("batch cancel --key payer.key --batch january");
        let report = &sender.workspace.run_command(&command)[0];
        // The `paid_count` of `transfer` includes refund rows, so this count must not have that name.
        assert_eq!((report.get("paid_non_refund_count"), report.get("paid_count")), (Some(&json!(1)), None));
    }
    assert_eq!(
        sender.workspace.run_until_error(&sender.format_command("transaction submit out.json")).1["code"],
        "cancelled"
    );
    std::fs::remove_file(sender.workspace.get_path("payroll.results.csv")).unwrap();
    assert_eq!(sender.run_failing_transfer(file), json!([1, "cancelled"]));
    assert!(String::from_utf8(sender.workspace.read_file("payroll.results.csv")).unwrap().contains(",a,paid,"));
    assert_eq!(sender.fetch_balance(), "1.00");
}

#[test]
fn timed_id_pays_once_within_its_ten_minutes_and_is_then_proven_to_have_expired() {
    let sender = Sender::create();
    let format_payment = |age_ms: i64| {
        let id = tilbury_payer::OrderId::generate(get_unix_time_ms().saturating_add_signed(-age_ms), &rand::random());
        format!("--to TO --amount 5 --batch {}", id.as_str())
    };
    let payment = format_payment(500_000);
    assert_eq!(sender.run_transfer(&payment)["id"], sender.run_transfer(&payment)["id"]);
    assert_eq!(sender.run_failing_transfer(&format_payment(601_000)), json!([3, "expired"]));
    assert_eq!(sender.run_failing_transfer(&format_payment(-3_600_000)), json!([1, "future_id"]));
    // This ID expires while its transaction is lost.
    let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
    let (exit_code, error) =
        sender.workspace.run_until_error(&sender.format_transfer_through(&proxy.url, &format_payment(595_000)));
    assert_eq!(json!([exit_code, error["code"]]), json!([3, "expired"]));
    assert_eq!(sender.fetch_balance(), "5.00");
}

#[test]
fn cancellation_revokes_the_refund_rows_of_a_file_that_it_is_hidden_from() {
    let sender = Sender::create();
    let ids = ["5", "7"].map(|amount| sender.run_transfer(&format!("--to TO --amount {amount}"))["id"].clone());
    let write_refunds = |count: usize| {
        let rows = ids[..count].iter().map(|id| format!("{},2,{}\n", sender.address, id.as_str().unwrap()));
        sender.workspace.write_file("refunds.csv", format!("recipient,amount,refund\n{}", rows.collect::<String>()));
    };
    let file = "--key recipient.key --file refunds.csv --batch returns";
    write_refunds(1);
    assert_eq!(sender.run_transfer(file)["paid_count"], 1);
    sender.workspace.run_command(&sender.format_command("batch cancel --key recipient.key --batch returns"));
    write_refunds(2);
    assert_eq!(sender.run_failing_transfer(file), json!([1, "cancelled"]));
    let proxy = sender.start_proxy(ProxyFault::DeniedKeys);
    sender.workspace.run_until_error(&sender.format_transfer_through(&proxy.url, &format!("{file} --timeout-s 8")));
    assert_eq!(sender.fetch_balance(), "10.00");
}

#[test]
fn paid_refund_row_conflicts_with_each_edit_of_its_refund_cell() {
    let sender = Sender::create();
    let ids = ["5", "7", "9"].map(|amount| sender.run_transfer(&format!("--to TO --amount {amount}"))["id"].clone());
    let write_refund = |id: &str| {
        sender.workspace.write_file("refunds.csv", format!("recipient,amount,refund\n{},2,{id}\n", sender.address));
    };
    for (index, name) in ["online", "signed"].into_iter().enumerate() {
        let file = format!("--file refunds.csv --batch {name}");
        write_refund(ids[index].as_str().unwrap());
        if name == "signed" {
            let build = format!("transfer --account {} --asset USD {file} --unsigned refunds.json", sender.recipient);
            sender.workspace.run_command(&sender.format_command(&build));
            sender.workspace.run_command("transaction sign refunds.json --genesis genesis.json --key recipient.key");
            sender.workspace.run_command(&sender.format_command("transaction submit refunds.json"));
        }
        let report = sender.run_transfer(&format!("--key recipient.key {file}"));
        assert_eq!((&report["paid_count"], &report["paid_earlier_count"]), (&json!(1), &json!(index)));
        for cell in ["", ids[2].as_str().unwrap()] {
            write_refund(cell);
            assert_eq!(sender.run_failing_transfer(&format!("--key recipient.key {file}")), json!([1, "conflict"]));
        }
    }
}

#[test]
fn joined_files_execute_together_or_not_at_all() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    let sign_exchange = |name: &str, return_amount: u64, keys: &[&str]| {
        let parties = [
            ("first", &sender.address, &sender.recipient, 90),
            ("second", &sender.recipient, &sender.address, return_amount),
        ];
        for (file_name, account, recipient, amount) in parties {
            let payment = format!("--account {account} --to {recipient} --amount {amount} --asset USD --batch {name}");
            workspace.run_command(&sender.format_command(&format!("transfer {payment} --unsigned {file_name}.json")));
        }
        workspace.run_command("transaction join first.json second.json --output joined.json --genesis genesis.json");
        for key in keys {
            workspace.run_command(&format!("transaction sign joined.json --genesis genesis.json --key {key}.key"));
        }
    };
    let submit = sender.format_command("transaction submit joined.json");
    sign_exchange("quote-1", 91, &["payer"]);
    assert!(workspace.run_failing_command(&submit).contains(&format!("account {} needs 1", sender.recipient)));
    sign_exchange("quote-1", 91, &["payer", "recipient"]);
    assert!(workspace.run_failing_command(&submit).ends_with("aborted"));
    sign_exchange("quote-2", 30, &["payer", "recipient"]);
    for _ in 0..2 {
        workspace.run_command(&submit);
    }
    // A party that pays its order without the others makes the exchange impossible.
    for (name, arguments) in [
        ("quote-3", "--to TO --amount 90".into()),
        ("quote-4", format!("--key recipient.key --to {} --amount 30", sender.address)),
    ] {
        sign_exchange(name, 30, &["payer", "recipient"]);
        sender.run_transfer(&format!("{arguments} --batch {name}"));
        assert!(workspace.run_failing_command(&submit).starts_with("the joined transaction has not executed"));
    }
    assert_eq!(sender.fetch_balance(), "120.00");
}

#[test]
fn request_with_an_expiry_debits_one_customer() {
    let [first, second] = [(); 2].map(|()| Sender::create());
    let genesis: Genesis = serde_json::from_slice(&first.workspace.read_file("genesis.json")).unwrap();
    let (chain_id, expiry_ms) = (genesis.compute_chain_id(), get_unix_time_ms() + 600_000);
    let request = format!(
        "--request tilbury:{}?chain={chain_id}&asset=USD&amount=12&reference=a&expires_ms={expiry_ms}",
        first.recipient
    );
    first.run_transfer(&request);
    assert_eq!(second.run_failing_transfer(&request), json!([3, "failed"]));
    assert_eq!(first.fetch_balance(), "12.00");
}
