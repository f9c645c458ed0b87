//! A terminal whose database another process keeps locked.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tilbury_consumer::rusqlite::Connection;

use crate::sender::Sender;
use crate::workspace::wait_until;

#[test]
fn terminal_names_a_suspended_reader_and_waits_until_it_resumes_or_a_signal_arrives() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    let mut command = workspace.build_command(&sender.format_consumer("terminal --state till.db --first-sequence 1"));
    command.stderr(std::fs::File::create(workspace.get_path("till.err")).unwrap());
    let mut terminal = workspace.spawn_built_command(command, "till.out");
    let has_printed = |event: &str| workspace.read_output("till.out").iter().any(|line| line["event"] == event);
    wait_until("the terminal is current", || has_printed("current"));

    let reader = Connection::open(workspace.get_path("till.db")).unwrap();
    let block_terminal = |warning_count| {
        reader.execute_batch("BEGIN").unwrap();
        assert!(reader.prepare("SELECT 1 FROM consumer").unwrap().exists([]).unwrap());
        sender.run_transfer(&format!("--to TO --amount {warning_count}"));
        // A wait with a timeout starts with "waiting up to".
        let is_warning =
            |line: &&str| line.contains("waiting for") && line.contains(&format!("process {}", std::process::id()));
        let count_warnings =
            || String::from_utf8_lossy(&workspace.read_file("till.err")).lines().filter(is_warning).count();
        wait_until("the terminal names the reader", || count_warnings() >= warning_count);
    };
    block_terminal(1);
    reader.execute_batch("COMMIT").unwrap();
    wait_until("the payment is processed", || has_printed("parked"));

    block_terminal(2);
    kill(Pid::from_raw(terminal.0.id().cast_signed()), Signal::SIGTERM).unwrap();
    wait_until("the terminal has exited", || terminal.poll_success().is_some());
}

#[test]
#[should_panic(expected = "known issue: a reader blocks the payment")]
fn known_issue_suspended_reader_delays_every_payment() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    let mut command = workspace.build_command(&sender.format_consumer("terminal --state till.db --first-sequence 1"));
    command.stderr(std::fs::File::create(workspace.get_path("till.err")).unwrap());
    let _terminal = workspace.spawn_built_command(command, "till.out");
    workspace.wait_for_event("till.out", "current");
    let reader = Connection::open(workspace.get_path("till.db")).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    assert!(reader.prepare("SELECT 1 FROM consumer").unwrap().exists([]).unwrap());
    sender.run_transfer("--to TO --amount 1");
    let is_processed = || workspace.read_output("till.out").iter().any(|line| line["event"] == "parked");
    let is_blocked = || String::from_utf8_lossy(&workspace.read_file("till.err")).contains("waiting for");
    wait_until("the terminal has processed the payment, or names the reader", || is_processed() || is_blocked());
    assert!(is_processed(), "known issue: a reader blocks the payment");
}
