//! Whole sales at a till.

use std::net::TcpListener;

use serde_json::{Value, json};
use tilbury_client::get_unix_time_ms;

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

const INVOICE: &str = "invoice --genesis genesis.json --state till.db";
const PAYMENTS: &str = "payments --genesis genesis.json --state till.db";

fn start_till() -> (Sender, Process) {
    let sender = Sender::create();
    let terminal = sender.start_consumer("terminal --state till.db", "terminal.out");
    (sender, terminal)
}

fn run_invoice(sender: &Sender, arguments: &str) -> Value {
    sender.workspace.run_command(&format!("{INVOICE} {arguments}")).pop().unwrap()
}

/// Opens the invoice `name`, and returns the arguments of a transfer with its reference.
fn open_sale(sender: &Sender, name: &str, amount: u64) -> String {
    let invoice = run_invoice(sender, &format!("--reference {name} --amount {amount} --asset USD"));
    format!("--to TO --reference {}", invoice["payment_reference"].as_str().unwrap())
}

fn wait_for_exit_code(sender: &Sender, arguments: &str) -> Option<i32> {
    sender.workspace.build_command(&format!("{INVOICE} {arguments} --wait")).output().unwrap().status.code()
}

/// Waits until the terminal has `count` payments, and returns the fields `names` of each.
fn list_payments(sender: &Sender, count: usize, names: &[&str]) -> Value {
    wait_until("the terminal has every payment", || sender.workspace.run_command(PAYMENTS).len() == count);
    let records = sender.workspace.run_command(PAYMENTS).into_iter();
    records.map(|record| names.iter().map(|name| record[name].clone()).collect::<Value>()).collect()
}

/// Decodes a QR code whose characters are light modules, two above each other.
fn decode_qr_code(text: &str) -> String {
    const SCALE: usize = 4;
    let lines: Vec<Vec<char>> = text.lines().map(|line| line.chars().collect()).collect();
    let is_dark = |x: usize, y: usize| !["█▀", "█▄"][y / SCALE % 2].contains(lines[y / SCALE / 2][x / SCALE]);
    let size = lines[0].len() * SCALE;
    rqrr::PreparedImage::prepare_from_bitmap(size, size, is_dark).detect_grids()[0].decode().unwrap().1
}

#[test]
fn scanned_code_pays_the_invoice_for_which_the_till_waits() {
    let (sender, _terminal) = start_till();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tilbury"));
    let arguments = format!("{INVOICE} --amount 12.50 --asset USD --expires-in-s 150");
    let output = command.current_dir(sender.workspace.get_path("")).args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let [title, uri, image] = text.splitn(3, '\n').collect::<Vec<_>>()[..] else { panic!("{text}") };
    assert_eq!(decode_qr_code(image), uri);
    let reference = format!("--reference {}", title.split('"').nth(1).unwrap());
    assert_ne!(run_invoice(&sender, "--amount 1 --asset USD")["reference"], title.split('"').nth(1).unwrap());
    wait_until("the invoice is open", || run_invoice(&sender, &format!("{reference} --status"))["status"] == "open");

    let mut till = sender.workspace.spawn_command(&format!("{INVOICE} {reference} --wait"), "till.out");
    let start_ms = get_unix_time_ms();
    sender.run_transfer(&format!("--request {}", decode_qr_code(image)));
    wait_until("the till has its outcome", || till.poll_success() == Some(true));
    assert_eq!(sender.workspace.read_output("till.out").pop().unwrap()["status"], "paid");
    let time_ms = list_payments(&sender, 1, &["timestamp_ms"])[0][0].as_u64().unwrap();
    assert!((start_ms - 1000..get_unix_time_ms()).contains(&time_ms));
    assert!(sender.workspace.run_failing_command(&format!("{INVOICE} {reference} --cancel")).contains("already paid"));
}

#[test]
fn cancelled_and_expired_invoices_release_nothing_and_their_refunds_are_shown() {
    let (sender, _terminal) = start_till();
    open_sale(&sender, "A", 5);
    assert_eq!(run_invoice(&sender, "--reference A --cancel")["status"], "cancelled");
    assert_eq!(wait_for_exit_code(&sender, "--reference A"), Some(3));
    assert_eq!(wait_for_exit_code(&sender, "--reference B --amount 5 --asset USD --expires-in-s 1"), Some(4));
    assert_eq!(wait_for_exit_code(&sender, "--reference C --amount 5 --asset USD --timeout-s 1"), Some(5));
    let error = sender.workspace.run_failing_command(&format!("{INVOICE} --reference B --amount 5 --asset USD"));
    assert!(error.contains("is expired; a new sale needs a new reference"), "{error}");
    let ids = ["A", "B"].map(|name| {
        let reference = run_invoice(&sender, &format!("--reference {name} --status"))["payment_reference"].take();
        sender.run_transfer(&format!("--to TO --amount 5 --reference {}", reference.as_str().unwrap()))["id"].take()
    });
    let expected = json!([["parked", "invoice_cancelled"], ["parked", "invoice_expired"]]);
    assert_eq!(list_payments(&sender, 2, &["event", "reason"]), expected);

    let (payer, id) = (&sender.address, ids[1].as_str().unwrap());
    let refund_id = &sender.run_transfer(&format!("--key recipient.key --to {payer} --amount 4 --refund {id}"))["id"];
    let expected = json!([[null, null], [refund_id, "4.00"]]);
    wait_until("the refund is shown", || list_payments(&sender, 2, &["refund_id", "refund_amount"]) == expected);
    let error = sender.workspace.run_failing_command(&format!("{INVOICE} --reference C --accept 2"));
    assert!(error.contains("already accepted or refunded"), "{error}");
    assert_eq!(run_invoice(&sender, "--reference C --accept 1")["status"], "paid");
}

#[test]
fn parts_are_accepted_totalled_and_pruned_without_a_second_release() {
    let (sender, terminal) = start_till();
    let sale = open_sale(&sender, "A", 10);
    sender.run_transfer(&format!("{sale} --amount 4"));
    list_payments(&sender, 1, &[]);
    assert_eq!(run_invoice(&sender, "--reference A --status")["parked_payments"][0]["amount"], "4.00");
    assert!(
        sender.workspace.run_failing_command(&format!("{INVOICE} --reference A --accept")).contains("below the price")
    );
    sender.run_transfer(&format!("{sale} --amount 7"));
    sender.run_transfer("--to TO --amount 1 --reference other");
    let last_time = list_payments(&sender, 3, &["time"])[2][0].as_str().unwrap().to_owned();
    assert_eq!(run_invoice(&sender, "--reference A --accept")["status"], "paid");
    let list_totals = |arguments: &str| {
        let totals = sender.workspace.run_command(&format!("{PAYMENTS} --totals {arguments}")).pop().unwrap();
        assert_eq!(totals["refunded_amount"], "0.00");
        json!([totals["asset"], totals["released_amount"], totals["parked_amount"]])
    };
    assert_eq!(list_totals("--since 2020-01-01"), json!(["USD", "11.00", "1.00"]));
    assert_eq!(list_totals(&format!("--until {last_time}")), json!(["USD", "11.00", "0.00"]));

    assert_eq!(sender.workspace.run_command(&format!("{PAYMENTS} --prune-before 9000-01-01"))[0]["pruned_count"], 2);
    assert!(sender.workspace.run_failing_command(&format!("{PAYMENTS} --since 2020-01-01")).contains("are pruned"));
    assert_eq!(list_totals(&format!("--since {last_time}")), json!(["USD", "0.00", "1.00"]));
    drop(terminal);
    sender.run_transfer(&format!("{sale} --amount 10"));
    sender.workspace.run_command(&sender.format_consumer("terminal --state till.db --until-sequence 4"));
    let expected = json!([["pruned", null], ["parked", "unknown_invoice"], ["parked", "invoice_already_paid"]]);
    assert_eq!(list_payments(&sender, 3, &["event", "reason"]), expected);
}

#[test]
fn invoice_of_a_terminal_without_gateways_is_unknown_and_expires_only_by_a_proof() {
    let (sender, terminal) = start_till();
    let expiry_ms =
        run_invoice(&sender, "--reference A --amount 5 --asset USD --expires-in-s 5")["expires_ms"].as_u64();
    drop(terminal);
    let (listener, gateway_url) = (TcpListener::bind("127.0.0.1:0").unwrap(), sender.get_gateway_url());
    let command = sender.format_consumer("terminal --state till.db");
    let hanging_url = format!("http://{}", listener.local_addr().unwrap());
    let terminal = sender.workspace.spawn_command(&command.replace(&gateway_url, &hanging_url), "terminal.out");
    wait_until("the invoice is unknown after its expiry", || {
        let status = run_invoice(&sender, "--reference A --status")["status"].take();
        assert_ne!(status, "expired");
        status == "unknown" && Some(get_unix_time_ms()) > expiry_ms
    });
    drop(terminal);
    let proxy = sender.start_proxy(ProxyFault::DroppedUpgrade);
    let _terminal = sender.workspace.spawn_command(&command.replace(&gateway_url, &proxy.url), "terminal.out");
    assert_eq!(wait_for_exit_code(&sender, "--reference A"), Some(4));
}

#[test]
fn payment_is_not_accepted_right_after_its_refund() {
    let (sender, terminal) = start_till();
    run_invoice(&sender, "--reference A --amount 5 --asset USD");
    let ids = [5, 6, 7].map(|amount| sender.run_transfer(&format!("--to TO --amount {amount}"))["id"].take());
    list_payments(&sender, 3, &[]);
    let refund_payment = |index: usize| {
        let (payer, id) = (&sender.address, ids[index].as_str().unwrap());
        sender.run_transfer(&format!("--key recipient.key --to {payer} --amount 5 --refund {id}"))
    };
    let assert_refused = |sequence: u64, expected_text: &str| {
        let error = sender.workspace.run_failing_command(&format!("{INVOICE} --reference A --accept {sequence}"));
        assert!(error.contains(expected_text), "{error}");
    };
    refund_payment(0);
    assert_refused(1, "already accepted or refunded");
    drop(terminal);
    refund_payment(1);
    assert_refused(2, "already accepted or refunded");
    // With its lock held, the terminal counts as running, and answers no request for an audit.
    let lock = tilbury_files::FileLock::acquire(&sender.workspace.get_path("till.db.run")).unwrap();
    assert_refused(3, "no current proof");
    drop(lock);
    // The terminal has stopped, and the payment has no nonce, so the acceptance is no order to release goods.
    let output = sender.workspace.build_command(&format!("{INVOICE} --reference A --accept 3")).output().unwrap();
    assert_eq!(output.status.code(), Some(6), "{output:?}");
    assert_eq!(run_invoice(&sender, "--reference A --status")["status"], "recorded");
}

#[test]
fn invoice_in_a_locked_database_is_unknown_and_times_out() {
    let (sender, terminal) = start_till();
    run_invoice(&sender, "--reference A --amount 5 --asset USD");
    drop(terminal);
    let database = tilbury_consumer::rusqlite::Connection::open(sender.workspace.get_path("till.db")).unwrap();
    database.execute_batch("BEGIN EXCLUSIVE").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(wait_for_exit_code(&sender, "--reference A --timeout-s 1"), Some(5)));
        assert_eq!(run_invoice(&sender, "--reference A --status")["status"], "unknown");
    });
}

#[test]
fn local_time_needs_a_time_zone_that_can_be_loaded() {
    let workspace = crate::workspace::Workspace::create();
    for (time, is_refused) in [("2027-01-31", true), ("2027-01-31T00:00Z", false), ("2027-01-31T00:00[+09:00]", false)]
    {
        let output =
            workspace.build_command(&format!("{PAYMENTS} --prune-before {time}")).env("TZ", "Asia/Tokio").output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        assert_eq!(error.contains("cannot load the time zone of TZ=Asia/Tokio"), is_refused, "{time}: {error}");
    }
}

#[test]
fn totals_count_the_refund_of_a_sale() {
    let (sender, terminal) = start_till();
    let payments = [format!("{} --amount 5", open_sale(&sender, "A", 5)), "--to TO --amount 2".into()];
    let ids = payments.map(|arguments| sender.run_transfer(&arguments)["id"].take());
    for (id, amount) in ids.iter().zip([4, 1]) {
        let (payer, id) = (&sender.address, id.as_str().unwrap());
        sender.run_transfer(&format!("--key recipient.key --to {payer} --amount {amount} --refund {id}"));
    }
    let read_totals = || sender.workspace.run_command(&format!("{PAYMENTS} --totals")).pop().unwrap();
    wait_until("the later refund is found", || !list_payments(&sender, 2, &["refund_id"])[1][0].is_null());
    drop(terminal);
    let totals = read_totals();
    assert_eq!([&totals["released_amount"], &totals["refunded_amount"]], ["5.00", "5.00"], "{totals}");
    assert_eq!(totals.get("refund_error"), Some(&json!(null)));
}

#[test]
fn second_customer_cannot_pay_an_invoice_without_an_expiry() {
    let [first, second] = [(); 2].map(|()| crate::sender::Sender::create());
    first.workspace.run_command(&first.format_consumer("terminal --state till.db --until-current"));
    let invoice = first.workspace.run_command("invoice --genesis genesis.json --state till.db --amount 5 --asset USD");
    let command = first.format_transfer_through(&first.get_gateway_url(), "--request");
    let command = format!("{command} {}", invoice[0]["request"].as_str().unwrap());
    first.workspace.run_command(&command);
    let output = second.workspace.build_command(&command).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("invoice_paid"), "{output:?}");
}
