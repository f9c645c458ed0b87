//! Ordinary accidents of a payments operator, none of which may pay twice.

mod funds;
mod keys;
mod reruns;

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::json;
use tilbury_client::get_unix_time_ms;
use tilbury_consumer::rusqlite;
use tilbury_types::{Address, Genesis};

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::wait_until;

#[test]
fn journal_file_is_complete_by_itself_after_any_signal() {
    for signal in ["-INT", "-KILL"] {
        let sender = Sender::create();
        sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
        let (mut process, _proxy) = sender.start_blind_transfer("--file payroll.csv", "3.00");
        assert!(Command::new("kill").args([signal, &process.0.id().to_string()]).status().unwrap().success());
        wait_until("the payer has exited", || process.poll_success() == Some(false));
        sender.copy_file("payer.key", "copy.key");
        sender.copy_file("payer.key.journal", "copy.key.journal");
        assert_eq!(sender.run_transfer("--key copy.key --file payroll.csv")["paid_earlier_count"], 2);
        sender.copy_file("payer.key.journal", "copy.key.journal");
        // Without a gateway, only the journal can know of the rows.
        let dry_run =
            sender.format_transfer_through("http://127.0.0.1:0", "--key copy.key --file payroll.csv --dry-run");
        let expected = json!({ "row_count": 2, "paid_earlier_count": 0, "unknown_count": 2 });
        assert_eq!(sender.workspace.run_command(&dry_run), [expected]);
        assert_eq!(sender.fetch_balance(), "3.00");
    }
}

#[test]
fn reverting_the_edit_of_a_paid_row_is_refused() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("100", "salary")]);
    sender.lose_transfer("--file payroll.csv");
    sender.write_payroll("payroll.csv", &[("90", "salary")]);
    sender.run_transfer("--file payroll.csv");
    sender.write_payroll("payroll.csv", &[("100", "salary")]);
    sender.assert_refused("--file payroll.csv", "has already sent 90.00 USD");
    assert_eq!(sender.fetch_balance(), "90.00");
}

#[test]
fn rerun_of_a_pending_row_that_another_batch_has_paid_is_refused() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("100", "salary")]);
    sender.lose_transfer("--file payroll.csv");
    sender.run_transfer("--file payroll.csv --batch retry");
    sender.assert_refused("--file payroll.csv", "of the earlier batch \"retry\"");
    assert_eq!(sender.fetch_balance(), "100.00");
}

#[test]
fn retry_under_a_new_name_is_refused_if_the_first_run_has_paid() {
    let sender = Sender::create();
    drop(sender.start_blind_transfer("--to TO --amount 5 --batch first", "5.00"));
    sender.assert_refused("--to TO --amount 5 --batch retry", "of batch \"first\", which stopped without a result");
    sender.run_transfer("--to TO --amount 5 --batch retry --allow-repeat");
    assert_eq!(sender.fetch_balance(), "10.00");
}

#[test]
fn copy_of_the_key_finds_its_batch_on_the_chain_and_can_pay_the_next_one() {
    let sender = Sender::create();
    ["copy.key", "other.key"].iter().for_each(|name| sender.copy_file("payer.key", name));
    let first = sender.run_transfer("--to TO --amount 5 --batch order-1");
    let repeated = sender.run_transfer("--key copy.key --to TO --amount 5 --batch order-1");
    assert_eq!((&repeated["id"], &repeated["is_from_earlier_run"]), (&first["id"], &json!(true)));
    sender.assert_refused("--key other.key --to TO --amount 6 --batch order-1", "has already sent 5.00 USD");
    assert_eq!(sender.run_transfer("--key other.key --to TO --amount 5 --batch order-2")["is_from_earlier_run"], false);
    assert_eq!(sender.fetch_balance(), "10.00");
}

#[test]
fn file_that_a_spreadsheet_saved_under_a_new_name_is_refused_until_confirmed() {
    let sender = Sender::create();
    sender.copy_file("payer.key", "copy.key");
    sender.write_payroll("payroll.csv", &[("1.00", "000123"), ("2.00", "2027010000000001"), ("3.00", "2027-01")]);
    sender.run_transfer("--file payroll.csv");
    sender.write_payroll("saved.csv", &[("1", "123"), ("2", "2.02701E+15"), ("3", "Jan-27")]);
    sender.assert_refused("--file saved.csv", "payroll.csv\" has two of its recipient, amount and reference");
    sender.assert_refused("--key copy.key --file saved.csv", "may already be paid");
    assert_eq!(sender.fetch_balance(), "6.00");
    assert_eq!(sender.run_transfer("--file payroll.csv --batch 2027-02")["paid_earlier_count"], 0);
    assert_eq!(sender.fetch_balance(), "12.00");
}

#[test]
fn refund_goes_to_the_sender_of_a_proven_payment_once_and_at_most_its_amount() {
    let (sender, third_party) = (Sender::create(), tilbury_types::fixtures::derive_account_key(9).get_address());
    sender.copy_file("recipient.key", "copy.key");
    let [id, _] = ["5", "20"].map(|amount| sender.run_transfer(&format!("--to TO --amount {amount}"))["id"].clone());
    let (id, customer) = (id.as_str().unwrap(), &sender.address);
    let refund = format!("--to {customer} --refund {id} --amount");
    sender.assert_refused(&format!("--key recipient.key {refund} 5.01"), "it paid 5.00 USD");
    sender.assert_refused(&format!("--key recipient.key --to {third_party} --refund {id} --amount 5"), "its sender is");
    sender.assert_refused(&format!("--key recipient.key {refund} 5").replace(id, &"0".repeat(64)), "is not proven");
    sender.assert_refused(&format!("{refund} 5"), "is not a successful payment to this account");
    sender.run_transfer(&format!("--key recipient.key {refund} 4"));
    for key in ["recipient.key", "copy.key"] {
        sender.assert_refused(&format!("--key {key} {refund} 1"), "already refunds it");
    }
    sender.assert_refused(&format!("--key copy.key {refund} 1.01 --refund-number 2"), "leave only 1.00 USD");
    for (key, is_from_earlier_run) in [("copy.key", false), ("recipient.key", true)] {
        let result = sender.run_transfer(&format!("--key {key} {refund} 0.50 --refund-number 2"));
        assert_eq!(result["is_from_earlier_run"], is_from_earlier_run);
    }
    assert_eq!(sender.fetch_balance(), "20.50");
}

#[test]
fn small_order_recipient_and_ambiguous_amount_are_refused() {
    let sender = Sender::create();
    sender.assert_refused(&format!("--to {} --amount 5", Address([0; 32])), "is a small-order key");
    sender.assert_refused("--to TO --amount 5 --batch=", "--batch is empty");
    sender.assert_refused("--to TO --amount 1.000", "--amount \"1.000\" is ambiguous");
}

#[test]
fn output_options_replace_no_key_or_journal() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    sender.assert_refused("--file payroll.csv --results payer.key.journal", "must not be the same file as --journal");
    sender.assert_refused("--file payroll.csv --results recipient.key", "holds a key");
    sender.workspace.write_file("admin.key", format!("0x{}\n", "ab".repeat(32)));
    sender.assert_refused("--to TO --amount 1 --proof admin.key", "holds a key");
    sender.assert_refused("--to TO --amount 1 --proof genesis.json", "holds a genesis document");
    sender.run_transfer("--file payroll.csv");
    sender.copy_file("payer.key.journal", "backup");
    sender.assert_refused("--to TO --amount 1 --proof backup", "holds a journal or a database");
    for extension in ["position", "webhook"] {
        sender.assert_refused(&format!("--to TO --amount 1 --proof backup.{extension}"), "belongs to");
    }
    let balance = format!("balance --genesis genesis.json --gateway {} {}", sender.get_gateway_url(), sender.address);
    assert!(sender.workspace.run_failing_command(&format!("{balance} --proof payer.key")).contains("holds a key"));
    assert_eq!(sender.fetch_balance(), "1.00");
}

#[test]
fn rerun_keeps_the_mode_of_the_results_file() {
    let sender = Sender::create();
    let results_path = sender.workspace.get_path("payroll.results.csv");
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    sender.run_transfer("--file payroll.csv");
    std::fs::set_permissions(&results_path, PermissionsExt::from_mode(0o600)).unwrap();
    sender.run_transfer("--file payroll.csv");
    assert_eq!(results_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn dry_run_lists_only_the_rows_that_a_run_would_pay() {
    let sender = Sender::create();
    sender.copy_file("payer.key", "copy.key");
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    sender.run_transfer("--file payroll.csv");
    sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
    let dry_run =
        sender.format_transfer_through(&sender.get_gateway_url(), "--key copy.key --file payroll.csv --dry-run");
    let lines = sender.workspace.run_command(&dry_run);
    assert_eq!((lines.len(), &lines[0]["amount"], &lines[1]["paid_earlier_count"]), (2, &json!("2.00"), &json!(1)));
    assert!(!sender.workspace.get_path("copy.key.journal").exists());
    assert_eq!(sender.fetch_balance(), "1.00");
}

#[test]
fn payment_without_a_name_is_continued_after_a_kill_and_repeated_otherwise() {
    let sender = Sender::create();
    drop(sender.start_blind_transfer("--to TO --amount 5", "5.00"));
    assert_eq!(sender.run_transfer("--to TO --amount 5")["is_from_earlier_run"], true);
    assert_eq!(sender.fetch_balance(), "5.00");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert_eq!(sender.run_transfer("--to TO --amount 5")["is_from_earlier_run"], false));
        }
    });
    assert_eq!(sender.fetch_balance(), "25.00");
}

#[test]
fn interrupted_bond_is_not_repeated() {
    let sender = Sender::create();
    let (workspace, url, proxy) =
        (&sender.workspace, sender.get_gateway_url(), sender.start_proxy(ProxyFault::LostReceipts));
    sender.copy_owner_key();
    let owner = tilbury_keys::read_account_key(&workspace.get_path("owner.key")).unwrap().get_address().to_string();
    let list_signed_ids = || {
        let journal = rusqlite::Connection::open(workspace.get_path("owner.key.journal"))?;
        let mut statement = journal.prepare(
            "SELECT lower(hex(id)) FROM pending_parts UNION SELECT lower(hex(id)) FROM history WHERE run_id",
        )?;
        statement.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<Vec<String>>>()
    };
    // The cluster changes this owner's stake too, to rotate the validators, so only the ID identifies the bond.
    let has_executed = |id: &String| {
        workspace.run_command(&format!("statement --genesis genesis.json --gateway {url} {owner} --output owner.csv"));
        let text = String::from_utf8(workspace.read_file("owner.csv")).unwrap();
        text.lines().any(|row| row.contains(id) && row.contains(",success,"))
    };
    let bond = "staking bond --amount 1 --genesis genesis.json --key owner.key --gateway";
    let process = workspace.spawn_command(&format!("{bond} {}", proxy.url), "bond.out");
    wait_until("the bond has executed", || list_signed_ids().is_ok_and(|ids| ids.iter().any(has_executed)));
    drop(process);
    let result = workspace.run_command(&format!("{bond} {url}")).remove(0);
    assert_eq!(
        (json!(list_signed_ids().unwrap()), &result["is_from_earlier_run"]),
        (json!([result["id"]]), &json!(true))
    );
}

#[test]
fn request_is_paid_once_and_only_on_its_chain_before_its_expiry() {
    let sender = Sender::create();
    sender.copy_file("payer.key", "copy.key");
    let genesis: Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let chain_id = genesis.compute_chain_id().to_string();
    let format_request = |reference: &str, expiry_ms: u64| {
        format!(
            "--request tilbury:TO?chain={chain_id}&asset=USD&amount=12.50&reference={reference}&expires_ms={expiry_ms}"
        )
    };
    let request = format_request("a", get_unix_time_ms() + 600_000);
    sender.assert_refused(&request.replace(&chain_id, &"0".repeat(64)), "field chain is 0000");
    for option in ["", " --dry-run"] {
        sender.assert_refused(&(format_request("a", get_unix_time_ms()) + option), "the payment request expired");
    }
    let id = sender.run_transfer(&request)["id"].clone();
    for arguments in [request.clone(), format!("--key copy.key {request}"), format_request("a", 1)] {
        assert_eq!(sender.run_transfer(&arguments)["id"], id);
    }
    assert_eq!(sender.fetch_balance(), "12.50");

    // The transfer ends with the request, long before --validity-s and --timeout-s.
    let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
    let arguments = format!("{} --validity-s 240 --timeout-s 60", format_request("b", get_unix_time_ms() + 6000));
    let error = sender.workspace.run_failing_command(&sender.format_transfer_through(&proxy.url, &arguments));
    assert!(error.contains("expired without executing"), "{error}");
}
