//! Restores and rollbacks of a terminal, and a second terminal on its lane.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

fn run_script(sender: &Sender, script: &str) {
    assert!(
        Command::new("sh").args(["-ec", script]).current_dir(sender.workspace.get_path("")).status().unwrap().success()
    );
}

fn run_invoice(sender: &Sender, arguments: &str) {
    sender.workspace.run_command(&format!("invoice --genesis genesis.json --state till.db --reference A {arguments}"));
}

fn format_terminal(sender: &Sender, arguments: &str) -> String {
    sender.format_consumer(&format!("terminal --state till.db {arguments}"))
}

/// Returns an account whose recipient has a stopped terminal with the open invoice A of 100 USD.
fn create_till() -> Sender {
    let sender = Sender::create();
    sender.workspace.run_command(&format_terminal(&sender, "--until-current"));
    run_invoice(&sender, "--amount 100 --asset USD");
    sender
}

#[test]
fn gateway_reveals_a_rollback_of_the_database_and_both_markers() {
    let sender = create_till();
    run_script(&sender, "mkdir snapshot; cp -r till.db* state snapshot");
    sender.run_transfer("--to TO --amount 100 --reference A");
    sender.workspace.run_command(&format_terminal(&sender, "--until-sequence 1"));
    run_script(&sender, "cp -r snapshot/. .");
    let error = sender.workspace.run_failing_command(&format_terminal(&sender, "--until-sequence 1"));
    assert!(error.contains("rolled back") && error.contains("--first-sequence 2"), "{error}");
}

#[test]
fn second_terminal_of_a_lane_is_refused_on_another_machine() {
    let sender = create_till();
    run_script(&sender, "rm -r till.db* state");
    let error = sender.workspace.run_failing_command(&format_terminal(&sender, "--until-current"));
    assert!(error.contains("another consumer of lane 0"), "{error}");
}

#[test]
fn restored_terminal_parks_the_payment_of_an_invoice_that_partial_payments_have_settled() {
    let sender = create_till();
    for (sequence, amount) in [(1, 60), (2, 40)] {
        sender.copy_file("till.db", "backup.db");
        sender.run_transfer(&format!("--to TO --amount {amount} --reference A"));
        sender.workspace.run_command(&format_terminal(&sender, &format!("--until-sequence {sequence}")));
    }
    run_invoice(&sender, "--accept");
    sender.copy_file("backup.db", "till.db");
    sender.run_transfer("--to TO --amount 100 --reference A");
    let events = sender.workspace.run_command(&format_terminal(&sender, "--first-sequence 3 --until-sequence 3"));
    assert!(events.iter().any(|event| event["reason"] == "invoice_possibly_paid"), "{events:?}");
}

#[test]
fn terminal_lists_the_refund_of_an_accepted_overpayment() {
    let sender = create_till();
    let _terminal = sender.start_consumer("terminal --state till.db", "till.out");
    let payment = sender.run_transfer("--to TO --amount 125 --reference A");
    wait_until("the payment is parked", || {
        sender.workspace.read_output("till.out").iter().any(|it| it["event"] == "parked")
    });
    run_invoice(&sender, "--accept");
    sender.run_transfer(&format!(
        "--key recipient.key --to {} --amount 25 --refund {}",
        sender.address,
        payment["id"].as_str().unwrap()
    ));
    let list_payments = || sender.workspace.run_command("payments --genesis genesis.json --state till.db");
    wait_until("the refund is listed", || list_payments()[0]["refund_amount"] == "25.00");
}

#[test]
fn new_terminal_reports_subscribed_only_with_its_proven_position() {
    let sender = Sender::create();
    let mut command = sender.workspace.build_command(&format_terminal(&sender, ""));
    let mut terminal = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(terminal.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("subscribed")));
    let database = tilbury_consumer::rusqlite::Connection::open(sender.workspace.get_path("till.db")).unwrap();
    assert_eq!(database.query_row("SELECT is_confirmed FROM consumer", [], |row| row.get(0)), Ok(true));
}

#[test]
fn stopped_terminal_accepts_no_payment_again_after_a_rollback() {
    let sender = create_till();
    sender.run_transfer("--to TO --amount 125 --reference A");
    sender.workspace.run_command(&format_terminal(&sender, "--until-sequence 1"));
    run_script(&sender, "mkdir snapshot; cp -r till.db* state snapshot");
    run_invoice(&sender, "--accept");
    run_script(&sender, "cp -r snapshot/. .");
    let error =
        sender.workspace.run_failing_command("invoice --genesis genesis.json --state till.db --reference A --accept");
    assert!(error.contains("may have been accepted"), "{error}");
}
