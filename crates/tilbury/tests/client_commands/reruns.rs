//! Reruns of commands whose first run has left a transaction in flight.

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::wait_until;

#[test]
fn rerun_without_a_gateway_exits_with_4_while_a_transaction_is_in_flight() {
    let sender = Sender::create();
    let run_command = |arguments: &str| sender.workspace.run_command(&sender.format_command(arguments)).remove(0);
    let hold =
        run_command("hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pump");
    let payment = sender.run_transfer("--to TO --amount 5");
    run_command(&format!(
        "transfer --account {} --to TO --amount 1 --asset USD --batch order --unsigned a.json",
        sender.address
    ));
    sender.workspace.run_command("transaction sign a.json --genesis genesis.json --key payer.key");
    for command in [
        "transaction submit a.json".into(),
        format!("hold capture --key recipient.key --hold {}", hold["hold_id"].as_str().unwrap()),
        format!("issuer redeem --key recipient.key --payment {}", payment["id"].as_str().unwrap()),
    ] {
        let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
        let process = sender
            .workspace
            .spawn_command(&sender.format_command(&format!("{command} --gateway {}", proxy.url)), "first.out");
        wait_until("the transaction is submitted", || proxy.get_submitting_connection_count() > 0);
        drop(process);
        let rerun = sender.format_command(&format!("{command} --gateway http://127.0.0.1:0"));
        assert_eq!(sender.workspace.run_until_error(&rerun).0, 4, "{command}");
    }
}

#[test]
fn cancellation_whose_deadline_passes_during_its_run_still_cancels() {
    let sender = Sender::create();
    let (proxy, deadline) =
        (sender.start_proxy(ProxyFault::LostSubmissions), jiff::Timestamp::now() + std::time::Duration::from_secs(5));
    let command = format!("batch cancel --key payer.key --batch order --deadline {deadline} --gateway {}", proxy.url);
    let mut process = sender.workspace.spawn_command(&sender.format_command(&command), "cancel.out");
    wait_until("the deadline has passed", || jiff::Timestamp::now() > deadline + std::time::Duration::from_secs(1));
    proxy.end_fault();
    assert!(process.0.wait().unwrap().success());
    assert_eq!(sender.workspace.read_output("cancel.out")[0]["paid_non_refund_count"], 0);
}

#[test]
fn expired_cancellation_does_not_report_a_paid_batch_as_unpaid() {
    let sender = Sender::create();
    sender.run_transfer("--to TO --amount 5 --batch order");
    let (command, proxy) =
        ("batch cancel --key payer.key --batch order", sender.start_proxy(ProxyFault::LostSubmissions));
    let lost_command =
        sender.format_command(&format!("{command} --validity-s 2 --timeout-s 6 --gateway {}", proxy.url));
    let (exit_code, error) = sender.workspace.run_until_error(&lost_command);
    assert_eq!((exit_code, error["code"].as_str()), (4, Some("unknown")), "{error}");
    assert_eq!(sender.workspace.run_command(&sender.format_command(command))[0]["paid_non_refund_count"], 1);
}
