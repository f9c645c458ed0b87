//! Reruns with another signer, and after a result was lost.

use std::fs::File;
use std::process::{Command, Stdio};

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::wait_until;

fn format_chain(sender: &Sender) -> String {
    format!("--genesis genesis.json --gateway {}", sender.get_gateway_url())
}

#[test]
fn batch_that_the_key_has_paid_needs_no_offline_signature() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("1.00", "a"), ("2.00", "b")]);
    sender.run_transfer("--to TO --amount 1");
    sender.run_transfer("--file payroll.csv --batch january");
    let build = format!(
        "transfer {} --account {} --asset USD --file payroll.csv --unsigned out.json --batch",
        format_chain(&sender),
        sender.address
    );
    let error = sender.workspace.run_failing_command(&format!("{build} january"));
    assert!(error.starts_with("nothing needs a signature"), "{error}");
    sender.workspace.run_command(&format!("{build} february"));
}

#[test]
fn payment_whose_result_was_not_printed_is_continued() {
    let sender = Sender::create();
    let command = sender.format_transfer_through(&sender.get_gateway_url(), "--to TO --amount 5 --batch order");
    let full_disk = File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(sender.workspace.build_command(&command).stdout(full_disk).output().unwrap().status.code(), Some(4));
    assert_eq!(sender.run_transfer("--to TO --amount 5 --batch order")["is_from_earlier_run"], true);
    assert_eq!(sender.fetch_balance(), "5.00");
}

#[test]
fn rerun_reports_an_action_that_has_removed_its_own_signer() {
    let sender = Sender::create();
    let set_signer = format!("account set-signers {} --fee-asset USD --threshold 1 --signer", format_chain(&sender));
    sender.workspace.run_command(&format!("{set_signer} {} --key payer.key", sender.recipient));
    let command = format!("{set_signer} {0} --account {0} --key recipient.key --batch restore", sender.address);
    let id = sender.workspace.run_command(&command)[0]["id"].clone();
    assert_eq!(sender.workspace.run_command(&command)[0]["id"], id);
    assert!(sender.workspace.run_failing_command(&format!("{command}-again")).contains("needs 1 of its signers"));
}

#[test]
fn key_file_does_not_repeat_a_pending_offline_row() {
    let (sender, payment) = (Sender::create(), "--to TO --amount 5 --batch");
    submit_lost_payment(&sender);
    // The key file's own transaction expires, but the signed one can still pay the row.
    let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
    let command =
        sender.format_transfer_through(&proxy.url, &format!("{payment} january --validity-s 1 --timeout-s 4"));
    assert_eq!(sender.workspace.run_until_error(&command).1["code"], "unknown");
    sender.run_transfer(&format!("{payment} january"));
    let result = sender.workspace.run_command(&format!("transaction submit out.json {}", format_chain(&sender)));
    assert_eq!((&result[0]["is_from_earlier_run"], sender.fetch_balance()), (&true.into(), "5.00".into()));
}

#[test]
fn eleventh_signer_leaves_the_file_readable() {
    let sender = Sender::create();
    let (workspace, payment) = (&sender.workspace, format!("--asset USD --to {} --amount 1", sender.recipient));
    workspace.run_command(&format!(
        "transfer {} --account {} {payment} --unsigned out.json",
        format_chain(&sender),
        sender.address
    ));
    sender.copy_file("out.json", "copy.json");
    let format_command = |arguments: &str| format!("transaction {arguments} --genesis genesis.json");
    for index in 0..10 {
        workspace.run_command(&format!("key generate --kind account --output {index}.key"));
        workspace.run_command(&format_command(&format!("sign out.json --key {index}.key")));
    }
    workspace.run_command(&format_command("sign copy.json --key payer.key"));
    for arguments in ["sign out.json --key payer.key", "combine out.json copy.json"] {
        workspace.run_failing_command(&format_command(arguments));
        workspace.run_command(&format_command("inspect out.json"));
    }
}

#[test]
fn two_kinds_of_signer_with_a_row_in_flight_pay_it_once() {
    let sender = Sender::create();
    submit_lost_payment(&sender);
    let submit = format!("transaction submit out.json {}", format_chain(&sender));
    std::thread::scope(|scope| {
        scope.spawn(|| sender.workspace.run_command(&submit));
        sender.run_transfer("--to TO --amount 5 --batch january");
    });
    assert_eq!(sender.fetch_balance(), "5.00");
}

/// Submits an offline payment of 5 USD as the batch `january` through a proxy that loses it.
fn submit_lost_payment(sender: &Sender) {
    let (workspace, proxy) = (&sender.workspace, sender.start_proxy(ProxyFault::LostSubmissions));
    let payment = format!("--account {} --asset USD --to {} --amount 5", sender.address, sender.recipient);
    workspace.run_command(&format!("transfer {} {payment} --batch january --unsigned out.json", format_chain(sender)));
    workspace.run_command("transaction sign out.json --genesis genesis.json --key payer.key");
    let submit = format!("transaction submit out.json --genesis genesis.json --gateway {} --timeout-s 1", proxy.url);
    assert!(workspace.run_failing_command(&submit).contains("no proven outcome"));
}

#[test]
fn interrupted_dry_run_fails_and_lists_no_row() {
    const SIGTERM_MASK: u64 = 1 << 14;
    let (sender, payment) = (Sender::create(), "--to TO --amount 5 --batch january");
    sender.run_transfer(payment);
    // The dry run handles signals before its first request, which this listener never answers.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let command = sender.format_transfer_through(&url, &format!("{payment} --dry-run"));
    let mut command = sender.workspace.build_command(&command);
    let process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the dry run handles SIGTERM", || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap() & SIGTERM_MASK != 0
    });
    assert!(Command::new("sh").args(["-c", &format!("kill -TERM {}", process.id())]).status().unwrap().success());
    let output = process.wait_with_output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && output.stdout.is_empty() && error.contains("interrupted"), "{output:?}");
}
