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
fn copy_of_the_key_continues_a_file_after_any_signal() {
    for signal in ["-INT", "-KILL"] {
        let sender = Sender::create();
        sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
        let (mut process, _proxy) = sender.start_blind_transfer("--file payroll.csv --batch january", "3.00");
        assert!(Command::new("kill").args([signal, &process.0.id().to_string()]).status().unwrap().success());
        wait_until("the payer has exited", || process.poll_success() == Some(false));
        sender.copy_file("payer.key", "copy.key");
        sender.copy_file("payroll.csv", "renamed.csv");
        assert_eq!(sender.run_transfer("--key copy.key --file renamed.csv --batch january")["paid_earlier_count"], 2);
        assert_eq!(sender.fetch_balance(), "3.00");
    }
}

#[test]
fn reverting_the_edit_of_a_paid_row_is_refused() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("100", "salary")]);
    sender.lose_transfer("--file payroll.csv --batch january");
    sender.write_payroll("payroll.csv", &[("90", "salary")]);
    sender.run_transfer("--file payroll.csv --batch january");
    sender.write_payroll("payroll.csv", &[("100", "salary")]);
    sender.assert_refused("--file payroll.csv --batch january", "can be its edit");
    assert_eq!(sender.fetch_balance(), "90.00");
}

#[test]
fn failed_row_that_was_paid_by_hand_is_retried_only_with_a_confirmation() {
    let sender = Sender::create();
    let payment = "--to TO --amount 6000 --batch january --skip-balance-check";
    let format_return = |amount| format!("--key recipient.key --to {} --amount {amount}", sender.address);
    sender.run_transfer("--to TO --amount 5000");
    sender.assert_refused(payment, "failed with insufficient_funds; a retry sends it again");
    sender.run_transfer(&format_return(5000));
    sender.run_transfer("--to TO --amount 6000");
    sender.run_transfer(&format_return(6000));
    sender.assert_refused(payment, "line 1 may already be paid");
    assert_eq!(sender.run_transfer(&format!("{payment} --allow-repeat"))["status"], "paid");
    assert_eq!(sender.fetch_balance(), "6000.00");
}

#[test]
#[should_panic(expected = "known issue: the second ID has paid too")]
fn known_issue_other_name_is_invisible() {
    let sender = Sender::create();
    drop(sender.start_blind_transfer("--to TO --amount 5 --batch first", "5.00"));
    sender.run_transfer("--to TO --amount 5 --batch retry");
    assert!(sender.fetch_balance() == "5.00", "known issue: the second ID has paid too");
}

#[test]
fn copy_of_the_key_finds_its_batch_on_the_chain_and_can_pay_the_next_one() {
    let sender = Sender::create();
    ["copy.key", "other.key"].iter().for_each(|name| sender.copy_file("payer.key", name));
    let first = sender.run_transfer("--to TO --amount 5 --batch order-1");
    let repeated = sender.run_transfer("--key copy.key --to TO --amount 5 --batch order-1");
    assert_eq!((&repeated["id"], &repeated["is_from_earlier_run"]), (&first["id"], &json!(true)));
    sender.assert_refused("--key other.key --to TO --amount 6 --batch order-1", "can be its edit");
    assert_eq!(sender.run_transfer("--key other.key --to TO --amount 5 --batch order-2")["is_from_earlier_run"], false);
    assert_eq!(sender.fetch_balance(), "10.00");
}

#[test]
fn file_that_a_spreadsheet_has_changed_is_refused_under_its_name() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("1.00", "000123"), ("2.00", "2027010000000001"), ("3.00", "2027-01")]);
    sender.run_transfer("--file payroll.csv --batch 2027-01");
    sender.write_payroll("saved.csv", &[("1", "123"), ("2", "2.02701E+15"), ("3", "Jan-27")]);
    sender.assert_refused("--file saved.csv --batch 2027-01", "can be its edit");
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
        sender.assert_refused(&format!("--key {key} {refund} 1"), "has used this refund number");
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
    sender.workspace.write_file("payer.key.changeover", "{\"format_version\": 1, \"earlier_keys\": \"\"}");
    sender.assert_refused("--file payroll.csv --results payer.key.changeover", "holds a changeover");
    sender.assert_refused("--file payroll.csv --results recipient.key", "holds a key");
    sender.workspace.write_file("admin.key", format!("0x{}\n", "ab".repeat(32)));
    sender.assert_refused("--to TO --amount 1 --proof admin.key", "holds a key");
    sender.assert_refused("--to TO --amount 1 --proof genesis.json", "holds a genesis document");
    sender.run_transfer("--file payroll.csv");
    rusqlite::Connection::open(sender.workspace.get_path("backup"))
        .unwrap()
        .execute_batch("CREATE TABLE runs (name)")
        .unwrap();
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
    sender.run_transfer("--file payroll.csv --batch january");
    std::fs::set_permissions(&results_path, PermissionsExt::from_mode(0o600)).unwrap();
    sender.run_transfer("--file payroll.csv --batch january");
    assert_eq!(results_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn dry_run_lists_only_the_rows_that_a_run_would_pay() {
    let sender = Sender::create();
    sender.copy_file("payer.key", "copy.key");
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    sender.run_transfer("--file payroll.csv --batch january");
    sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
    let dry_run = sender.format_transfer_through(
        &sender.get_gateway_url(),
        "--key copy.key --file payroll.csv --batch january --dry-run",
    );
    let lines = sender.workspace.run_command(&dry_run);
    assert_eq!((lines.len(), &lines[0]["amount"], &lines[1]["paid_earlier_count"]), (2, &json!("2.00"), &json!(1)));
    assert_eq!(sender.fetch_balance(), "1.00");
}

#[test]
fn file_with_several_parts_is_paid_once_from_commit_certificates() {
    let sender = Sender::create();
    let row_count = tilbury_types::MAX_LEG_COUNT + 16;
    sender.write_payroll("payroll.csv", &vec![("0.01", ""); row_count]);
    for paid_earlier_count in [0, row_count] {
        let report = sender.run_transfer("--file payroll.csv --batch january");
        assert_eq!([&report["paid_count"], &report["paid_earlier_count"]], [row_count, paid_earlier_count]);
    }
    assert_eq!(sender.fetch_balance(), "164.00");
}

#[test]
fn script_without_an_id_is_refused_and_a_new_order_prints_one_for_its_retry() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("1.00", "a")]);
    let run_script = |arguments: &str| {
        let command = sender.format_transfer_through(&sender.get_gateway_url(), arguments);
        sender.workspace.build_command(&command).env_remove("TILBURY_NEW_ORDER").output().unwrap()
    };
    for arguments in ["--to TO --amount 5", "--file payroll.csv"] {
        let output = run_script(arguments);
        let error: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
        assert_eq!((output.status.code(), &error["code"]), (Some(1), &json!("missing_id")));
    }
    let output = run_script("--to TO --amount 5 --batch rent --journal payer.journal");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("account change-over"));
    let proxy = sender.start_proxy(ProxyFault::LostReceipts);
    let mut command =
        sender.workspace.build_command(&sender.format_transfer_through(&proxy.url, "--to TO --amount 5 --new-order"));
    command.stderr(std::fs::File::create(sender.workspace.get_path("blind.err")).unwrap());
    let process = sender.workspace.spawn_built_command(command, "blind.out");
    wait_until("the transfer has executed", || sender.fetch_balance() == "5.00");
    drop(process);
    let id =
        sender.workspace.read_output("blind.err").iter().find_map(|line| line["order_id"].as_str().map(String::from));
    assert_eq!(
        sender.run_transfer(&format!("--to TO --amount 5 --batch {}", id.unwrap()))["is_from_earlier_run"],
        true
    );
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert!(run_script("--to TO --amount 5 --new-order").status.success()));
        }
    });
    assert_eq!(sender.fetch_balance(), "25.00");
}

#[test]
fn interrupted_bond_is_not_repeated_and_another_amount_is_a_conflict() {
    let sender = Sender::create();
    let proxy = sender.start_proxy(ProxyFault::LostReceipts);
    sender.copy_owner_key();
    let bond = "staking bond --key owner.key --batch top-up --amount";
    let process = sender
        .workspace
        .spawn_command(&sender.format_command(&format!("{bond} 1 --gateway {}", proxy.url)), "bond.out");
    // A file is built only while the bond is due, so this sends nothing.
    let owner = tilbury_keys::read_account_key(&sender.workspace.get_path("owner.key")).unwrap().get_address();
    let build =
        sender.format_command(&format!("staking bond --account {owner} --batch top-up --amount 1 --unsigned out.json"));
    wait_until("the bond has executed", || !sender.workspace.build_command(&build).output().unwrap().status.success());
    drop(process);
    assert_eq!(
        sender.workspace.run_command(&sender.format_command(&format!("{bond} 1")))[0]["is_from_earlier_run"],
        true
    );
    assert_eq!(sender.workspace.run_until_error(&sender.format_command(&format!("{bond} 2"))).1["code"], "conflict");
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
    let expired_request = format_request("a", get_unix_time_ms() - 1000);
    sender.assert_refused(&expired_request, "has expired without executing");
    let dry_run = sender.format_transfer_through(&sender.get_gateway_url(), &format!("{expired_request} --dry-run"));
    assert_eq!(sender.workspace.run_command(&dry_run), [] as [serde_json::Value; 0]);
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
