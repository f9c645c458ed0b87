//! Restores and rollbacks of a terminal, and a second terminal on its lane.

use std::process::Command;

use serde_json::{Value, json};

use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

const DELIVERY: &str = "sale deliver --genesis genesis.json --state till.db 1";
const INVOICE: &str = "invoice --genesis genesis.json --state till.db --reference A";

fn run_script(sender: &Sender, script: &str) {
    assert!(
        Command::new("sh").args(["-ec", script]).current_dir(sender.workspace.get_path("")).status().unwrap().success()
    );
}

/// Runs `invoice` for the sale A, and returns its exit code.
fn run_invoice(sender: &Sender, arguments: &str) -> Option<i32> {
    sender.workspace.build_command(&format!("{INVOICE} {arguments}")).output().unwrap().status.code()
}

fn pay_sale(sender: &Sender, amount: u64) -> Value {
    let reference = sender.workspace.run_command(&format!("{INVOICE} --status")).remove(0)["payment_reference"].take();
    sender.run_transfer(&format!("--to TO --amount {amount} --reference {}", reference.as_str().unwrap()))
}

fn list_outcomes(lines: &[Value]) -> Value {
    let records = lines.iter().filter(|line| line["sequence"].is_u64());
    records
        .map(|line| line.get("reason").filter(|reason| !reason.is_null()).unwrap_or(&line["event"]).clone())
        .collect()
}

/// Runs the terminal until it has processed `last_sequence`, and returns the outcomes that it prints.
fn run_terminal(sender: &Sender, last_sequence: u64) -> Value {
    list_outcomes(&sender.workspace.run_command(&format_terminal(sender, &format!("--until-sequence {last_sequence}"))))
}

fn format_terminal(sender: &Sender, arguments: &str) -> String {
    sender.format_consumer(&format!("terminal --state till.db {arguments}"))
}

/// Returns an account whose recipient has a running terminal with the open sale A of 100 USD.
fn start_till() -> (Sender, Process) {
    let sender = Sender::create();
    let terminal = sender.start_consumer("terminal --state till.db", "till.out");
    assert_eq!(run_invoice(&sender, "--amount 100 --asset USD"), Some(0));
    (sender, terminal)
}

/// Copies the terminal's files and the state directory to `snapshot`, between two commits.
fn take_snapshot(sender: &Sender) {
    let reader = tilbury_consumer::rusqlite::Connection::open(sender.workspace.get_path("till.db")).unwrap();
    reader.execute_batch("BEGIN IMMEDIATE").unwrap();
    run_script(sender, "mkdir -p snapshot state; cp -r till.db* state snapshot");
}

#[test]
fn rollback_of_the_whole_disk_releases_nothing_again_and_the_sale_is_settled_once() {
    let (sender, terminal) = start_till();
    take_snapshot(&sender);
    pay_sale(&sender, 100);
    sender.workspace.wait_for_event("till.out", "released");
    drop(terminal);
    run_script(&sender, "cp -r snapshot/. .");
    assert_eq!(run_terminal(&sender, 1), json!(["recorded"]));
    assert_eq!(run_invoice(&sender, "--wait"), Some(6));
    let run_sale = |arguments: &str| {
        sender.workspace.run_command(&format!("sale {arguments} --genesis genesis.json --state till.db"))
    };
    assert_eq!(run_sale("list")[0]["reference"], "A");
    run_sale("deliver 1");
    assert_eq!(run_sale("list"), [] as [Value; 0]);
    assert_eq!(run_invoice(&sender, "--wait"), Some(6));
}

#[test]
fn second_terminal_of_a_lane_releases_no_sale_of_the_first() {
    let (sender, _terminal) = start_till();
    let _second_terminal = sender.start_consumer("terminal --state second.db", "second.out");
    sender.workspace.run_command(&format!("{} --amount 100 --asset USD", INVOICE.replace("till.db", "second.db")));
    pay_sale(&sender, 100);
    sender.workspace.wait_for_event("till.out", "released");
    sender.workspace.wait_for_event("second.out", "parked");
    assert_eq!(list_outcomes(&sender.workspace.read_output("second.out")), json!(["unknown_sale"]));
}

#[test]
fn restored_terminal_does_not_release_a_sale_that_partial_payments_have_settled() {
    let (sender, terminal) = start_till();
    take_snapshot(&sender);
    pay_sale(&sender, 60);
    pay_sale(&sender, 40);
    wait_until("the payments are accepted", || run_invoice(&sender, "--accept") == Some(0));
    drop(terminal);
    run_script(&sender, "cp -r snapshot/. .");
    pay_sale(&sender, 100);
    assert_eq!(run_terminal(&sender, 3), json!(["wrong_amount", "wrong_amount", "recorded"]));
}

#[test]
fn terminal_lists_the_refund_of_an_accepted_overpayment() {
    let (sender, _terminal) = start_till();
    let payment = pay_sale(&sender, 125);
    sender.workspace.wait_for_event("till.out", "parked");
    assert_eq!(run_invoice(&sender, "--accept"), Some(0));
    sender.run_transfer(&format!(
        "--key recipient.key --to {} --amount 25 --refund {}",
        sender.address,
        payment["id"].as_str().unwrap()
    ));
    let list_payments = || sender.workspace.run_command("payments --genesis genesis.json --state till.db");
    wait_until("the refund is listed", || list_payments()[0]["refund_amount"] == "25.00");
}

#[test]
fn acceptance_releases_nothing_again_after_a_rollback() {
    let (sender, terminal) = start_till();
    pay_sale(&sender, 125);
    sender.workspace.wait_for_event("till.out", "parked");
    take_snapshot(&sender);
    assert_eq!(run_invoice(&sender, "--accept"), Some(0));
    drop(terminal);
    run_script(&sender, "cp -r snapshot/. .");
    assert_eq!(run_invoice(&sender, "--accept"), Some(6));
    run_script(&sender, "cp -r snapshot/. .");
    let _terminal = sender.start_consumer("terminal --state till.db", "restored.out");
    assert_eq!(run_invoice(&sender, "--accept"), Some(6));
}

#[test]
fn sale_that_was_paid_during_a_restart_is_refunded_once_and_not_delivered() {
    let (sender, terminal) = start_till();
    drop(terminal);
    pay_sale(&sender, 100);
    sender.run_transfer("--to TO --amount 500 --lane 1");
    assert_eq!(run_terminal(&sender, 1), json!(["recorded"]));
    let format_refund = |key| sender.format_command(&format!("sale refund --key {key} --terminal till.db 1"));
    assert!(sender.workspace.run_failing_command(&format_refund("payer.key")).contains("the terminal's account is"));
    sender.copy_file("till.db", "backup.db");
    for _ in 0..2 {
        sender.copy_file("backup.db", "till.db");
        sender.workspace.run_command(&format_refund("recipient.key"));
        assert_eq!(sender.fetch_balance(), "500.00");
    }
    assert_eq!(sender.workspace.run_command(&format!("{INVOICE} --status"))[0]["status"], "refunded");
    let error = sender.workspace.run_failing_command(DELIVERY);
    assert!(error.contains("refunded"), "{error}");
}

#[test]
fn sale_is_refunded_once_after_its_first_refund_has_failed() {
    let (sender, terminal) = start_till();
    drop(terminal);
    pay_sale(&sender, 100);
    assert_eq!(run_terminal(&sender, 1), json!(["recorded"]));
    let id = sender.workspace.run_command("payments --genesis genesis.json --state till.db").remove(0)["id"].take();
    let to_customer = format!("--key recipient.key --to {}", sender.address);
    sender.run_transfer(&format!("{to_customer} --amount 1"));
    let refund = format!("{to_customer} --amount 100 --refund {} --skip-balance-check", id.as_str().unwrap());
    sender.assert_refused(&refund, "failed with insufficient_funds");
    sender.run_transfer("--to TO --amount 501 --lane 1");
    sender.copy_file("till.db", "backup.db");
    for _ in 0..2 {
        sender.copy_file("backup.db", "till.db");
        sender.workspace.run_command(&sender.format_command("sale refund --key recipient.key --terminal till.db 1"));
        assert_eq!(sender.fetch_balance(), "500.00");
    }
}

/// Returns an account whose stopped terminal has recorded the sale A, of which `transfer --refund` has then returned `amount`.
fn refund_recorded_sale(amount: u64) -> Sender {
    let (sender, terminal) = start_till();
    drop(terminal);
    let id = pay_sale(&sender, 100)["id"].take();
    sender.run_transfer("--to TO --amount 500 --lane 1");
    let refund = format!("--to {} --amount {amount} --refund {}", sender.address, id.as_str().unwrap());
    sender.run_transfer(&format!("--key recipient.key {refund}"));
    sender.workspace.run_command(&format_terminal(&sender, "--until-sequence 1"));
    sender.workspace.run_command(&format_terminal(&sender, "--until-current"));
    sender
}

/// Refunds the sale A twice, and checks that the customer has got exactly its price.
fn check_sale_refund(sender: &Sender) {
    for _ in 0..2 {
        sender.workspace.run_command(&sender.format_command("sale refund --key recipient.key --terminal till.db 1"));
        assert_eq!(sender.fetch_balance(), "500.00");
    }
    assert_eq!(sender.workspace.run_command(&format!("{INVOICE} --status"))[0]["status"], "refunded");
}

#[test]
fn sale_that_another_command_has_refunded_is_not_delivered() {
    let sender = refund_recorded_sale(100);
    assert!(sender.workspace.run_failing_command(DELIVERY).contains("refunded in full"));
    check_sale_refund(&sender);
}

#[test]
fn refund_of_a_partly_refunded_sale_returns_the_remainder() {
    check_sale_refund(&refund_recorded_sale(30));
}

#[test]
fn refund_of_a_sale_returns_the_remainder_after_a_failed_refund_in_either_position() {
    for failed_number in [1, 2] {
        let (sender, terminal) = start_till();
        drop(terminal);
        let id = pay_sale(&sender, 100)["id"].take();
        let to_customer = format!("--key recipient.key --to {}", sender.address);
        // The merchant has 10 at the failure.
        let send_failing_refund = |refund: &str, swept_amount: u32| {
            sender.run_transfer(&format!("{to_customer} --amount {swept_amount}"));
            sender.assert_refused(&format!("{refund} --skip-balance-check"), "failed with insufficient_funds");
            sender.run_transfer(&format!("--to TO --amount {} --lane 1", 500 + swept_amount));
        };
        for number in [1, 2] {
            let refund =
                format!("{to_customer} --amount 50 --refund {} --refund-number {number}", id.as_str().unwrap());
            match number == failed_number {
                true => send_failing_refund(&refund, 140 - 50 * number),
                false => drop(sender.run_transfer(&refund)),
            }
        }
        sender.workspace.run_command(&format_terminal(&sender, "--until-sequence 1"));
        sender.workspace.run_command(&format_terminal(&sender, "--until-current"));
        check_sale_refund(&sender);
    }
}
