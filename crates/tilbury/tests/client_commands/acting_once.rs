//! Ordinary accidents with a terminal's or bridge's database, none of which may repeat or skip a payment.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tilbury_consumer::rusqlite::Connection;
use tilbury_types::Genesis;

use crate::assignments::{FUNDING_LANE, create_used_bridge};
use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

fn list_events<'a>(lines: &'a [Value], event: &str) -> Vec<&'a Value> {
    lines.iter().filter(|line| line["event"] == event).collect()
}

#[track_caller]
fn assert_bridge_is_refused(sender: &Sender, arguments: &str, expected_text: &str) {
    let command = sender.format_consumer(&format!("bridge {arguments} --until-current"));
    let output = sender.workspace.build_command(&command).output().unwrap();
    let [lines, error] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(!lines.contains("\"paid\"") && !lines.contains("\"current\""), "{lines}");
    assert!(error.contains(expected_text) && output.status.code() == Some(1), "{error}");
}

#[test]
fn first_sequence_beyond_the_lane_or_against_the_database_is_an_error() {
    let sender = create_used_bridge();
    assert_bridge_is_refused(&sender, "--state new.db --lane 1 --adopt --first-sequence 100", "is too high");
    assert_bridge_is_refused(&sender, "--state partner.db --adopt --first-sequence 100", "continues at payment #3");
}

#[test]
fn flipped_bit_in_the_stored_counter_is_an_error() {
    let sender = create_used_bridge();
    let database = Connection::open(sender.workspace.get_path("partner.db")).unwrap();
    database.execute("UPDATE consumer SET next_sequence = next_sequence | 64", []).unwrap();
    drop(database);
    assert_bridge_is_refused(&sender, "--state partner.db", "next_sequence disagrees with the stored payments");
}

#[test]
fn bridge_reports_a_payment_on_a_lane_that_it_does_not_watch() {
    let sender = Sender::create();
    sender.create_bridge("--state partner.db");
    sender.fetch_balance();
    let lines = sender.workspace.run_command(&sender.format_consumer("bridge --state partner.db --until-current"));
    let expected = json!({ "event": "unwatched_lane", "lane": FUNDING_LANE, "payment_count": 1 });
    assert_eq!(list_events(&lines, "unwatched_lane"), [&expected]);
}

/// A commit in a write-ahead log can be readable from the page cache after its fsync has failed.
#[test]
fn database_file_alone_holds_every_reported_payout_of_a_killed_bridge() {
    let sender = create_used_bridge();
    sender.copy_file("partner.db", "copy.db");
    let records = sender.workspace.run_command("payments --genesis genesis.json --state copy.db");
    assert_eq!(list_events(&records, "paid").len(), 1);
}

#[test]
fn genesis_document_of_another_chain_is_refused() {
    let sender = Sender::create();
    drop(sender.start_consumer("terminal --state till.db", "terminal.out"));
    sender.run_transfer("--to TO --amount 5 --proof payment.proof");
    sender.workspace.run_command("light init --state light.state --genesis genesis.json");
    let mut genesis: Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    genesis.assets.iter_mut().for_each(|asset| asset.decimals = 0);
    sender.workspace.write_file("test.json", serde_json::to_vec(&genesis).unwrap());
    let balance = format!("balance --state light.state --gateway {} {}", sender.get_gateway_url(), sender.recipient);
    for command in [
        "invoice --state till.db --reference A --amount 500 --asset USD",
        "payments --state till.db",
        "light verify --state light.state payment.proof",
        &balance,
    ] {
        let error = sender.workspace.run_failing_command(&format!("{command} --genesis test.json"));
        assert!(error.contains("but --genesis is that of chain"), "{command}: {error}");
    }
}

#[test]
fn valid_proof_of_a_failed_transfer_is_not_a_payment() {
    let sender = Sender::create();
    let overdraft = "--to TO --amount 20000 --reference A --lane 2 --skip-balance-check --proof failed.proof";
    sender.assert_refused(overdraft, "failed with insufficient_funds");
    let workspace = &sender.workspace;
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command(&format!("light sync --state light.state --gateway {}", sender.get_gateway_url()));
    let verify = "light verify --state light.state --genesis genesis.json failed.proof";
    assert!(workspace.run_failing_command(verify).contains("does not show a payment that was made"));
    assert_eq!(workspace.run_command(&format!("{verify} --any-proof"))[0]["is_paid"], false);
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tilbury"));
    let output = command.current_dir(workspace.get_path("")).args(verify.split(' ')).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.starts_with("no payment") && text.contains("lane 2, reference \"A\""), "{text}");
}

#[test]
fn invoice_with_a_paid_reference_is_refused() {
    let sender = Sender::create();
    let _terminal = sender.start_consumer("terminal --state till.db", "terminal.out");
    let invoice = "invoice --genesis genesis.json --state till.db --reference A --amount 5 --asset USD";
    let request = sender.workspace.run_command(invoice).remove(0)["request"].take();
    sender.run_transfer(&format!("--request {}", request.as_str().unwrap()));
    let is_released = || !list_events(&sender.workspace.read_output("terminal.out"), "released").is_empty();
    wait_until("the goods are released", is_released);
    assert!(sender.workspace.run_failing_command(invoice).contains("already paid"));
}

#[test]
fn invoice_file_without_a_row_for_the_terminal_is_refused() {
    let sender = Sender::create();
    let row = format!("{},5,USD,A", sender.recipient);
    sender.workspace.write_file("invoices.csv", format!("recipient,amount,asset,reference\n{row}\n"));
    let terminal = sender.format_consumer("terminal --state till.db --lane 1 --invoices invoices.csv --until-current");
    assert!(sender.workspace.run_failing_command(&terminal).contains("no row is for --address"));
}

/// Starts the command `arguments`, whose standard error goes to `command.err`.
fn spawn_suspendable_command(sender: &Sender, arguments: &str) -> (Process, Pid) {
    let (workspace, mut command) = (&sender.workspace, Command::new("env"));
    let inner_command = workspace.build_command(arguments);
    // The test's parent can ignore SIGTSTP, and so does an orphaned process group.
    command.arg("--default-signal=TSTP").arg(inner_command.get_program()).args(inner_command.get_args());
    command.current_dir(workspace.get_path("")).env("XDG_STATE_HOME", workspace.get_path("state"));
    command.stderr(std::fs::File::create(workspace.get_path("command.err")).unwrap());
    let process = Process(command.process_group(0).stdout(Stdio::null()).spawn().unwrap());
    let pid = Pid::from_raw(process.0.id().cast_signed());
    (process, pid)
}

fn wait_for_suspension(pid: Pid) {
    let flags = WaitPidFlag::WUNTRACED | WaitPidFlag::WNOHANG;
    wait_until("the command is suspended", || {
        waitpid(pid, Some(flags)) == Ok(WaitStatus::Stopped(pid, Signal::SIGTSTP))
    });
}

#[test]
fn ctrl_z_suspends_payments_only_outside_a_transaction() {
    let sender = Sender::create();
    sender.run_transfer("--to TO --amount 1");
    let workspace = &sender.workspace;
    workspace.run_command(&sender.format_consumer("terminal --state till.db --first-sequence 1 --until-sequence 1"));
    // A writer keeps the command within its first read.
    let writer = Connection::open(workspace.get_path("till.db")).unwrap();
    writer.execute_batch("BEGIN EXCLUSIVE").unwrap();
    let (_payments, pid) = spawn_suspendable_command(&sender, "payments --genesis genesis.json --state till.db");
    wait_until("the command waits", || {
        String::from_utf8_lossy(&workspace.read_file("command.err")).contains("waiting")
    });
    kill(pid, Signal::SIGTSTP).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigBlk:")?.trim(), 16).ok());
    assert_ne!(mask.unwrap() & (1 << (Signal::SIGTSTP as u32 - 1)), 0, "SIGTSTP is not blocked");
    writer.execute_batch("COMMIT").unwrap();
    wait_for_suspension(pid);
    writer.busy_timeout(Duration::ZERO).unwrap();
    writer.execute_batch("BEGIN EXCLUSIVE").unwrap();
}

#[test]
fn ctrl_z_suspends_invoice_only_outside_a_transaction() {
    let sender = Sender::create();
    drop(sender.start_consumer("terminal --state till.db", "terminal.out"));
    let (workspace, command) =
        (&sender.workspace, "invoice --genesis genesis.json --state till.db --amount 1 --asset USD");
    // This removes any journal of the killed terminal.
    workspace.run_command(command);
    // A reader keeps the next command within its transaction.
    let reader = Connection::open(workspace.get_path("till.db")).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    assert!(reader.prepare("SELECT 1 FROM consumer").unwrap().exists([]).unwrap());
    let (_invoice, pid) = spawn_suspendable_command(&sender, &format!("{command} --wait --timeout-s 600"));
    wait_until("the command writes", || workspace.get_path("till.db-journal").exists());
    kill(pid, Signal::SIGTSTP).unwrap();
    reader.execute_batch("COMMIT").unwrap();
    wait_for_suspension(pid);
    reader.busy_timeout(Duration::ZERO).unwrap();
    reader.execute_batch("BEGIN EXCLUSIVE").unwrap();
}
