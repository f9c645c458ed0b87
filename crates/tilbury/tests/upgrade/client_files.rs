//! The current binary reads every kind of record that the previous release stores in a till and in a payer's journal.

use serde_json::{Value, json};

use crate::cluster::Devnet;
use crate::cluster::Version::{self, Current, Released};
use crate::consumers::{UPGRADE_TILL, start_chain};

const TILL: &str = "--genesis net/genesis.json --state till.db";
const REFERENCES: [&str; 4] = ["paid", "accepted", "cancelled", "open"];

/// Returns the till's payments, and the status of each of [`REFERENCES`].
fn read_till(devnet: &Devnet, version: Version) -> (Vec<Value>, [Value; 4]) {
    let output = devnet.build_command(version, &format!("payments {TILL}")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let payments = serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect();
    let read_status = |reference| {
        devnet.run_command(version, &format!("invoice {TILL} --reference {reference} --status"))["status"].take()
    };
    (payments, REFERENCES.map(read_status))
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn till_and_journal_keep_their_invoices_holds_refunds_and_batches() {
    let (devnet, chain, [customer, merchant]) = start_chain();
    let terminal = format!("terminal {chain} --address {merchant} --state till.db");
    devnet.run_command(Released, &format!("{terminal} --first-sequence 1 --until-current"));
    for reference in REFERENCES {
        devnet.run_command(Released, &format!("invoice {TILL} --reference {reference} --asset USD --amount 5"));
    }
    devnet.run_command(Released, &format!("invoice {TILL} --reference cancelled --cancel"));
    let payer = format!("{chain} --key net/keys/account-0.key --to {merchant} --asset USD");
    let deadline = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 3600).unwrap();
    let orders = [
        format!("transfer {payer} --amount 5 --reference paid --batch first"),
        format!("transfer {payer} --amount 6 --reference accepted --batch second --deadline {deadline}"),
        format!("transfer {payer} --amount 4 --reference cancelled --batch parked"),
        format!("hold create {payer} --amount 7 --reference open-hold --expires-in-s 3600 --batch third"),
    ];
    let results = orders.each_ref().map(|order| devnet.run_command(Released, order));
    let captured = format!("hold create {payer} --amount 8 --reference captured --expires-in-s 3600 --batch fourth");
    let hold_id = devnet.run_command(Released, &captured)["hold_id"].as_str().unwrap().to_owned();
    let merchant_options = format!("{chain} --key net/keys/account-1.key");
    devnet.run_command(Released, &format!("hold capture {merchant_options} --hold {hold_id} --amount 3"));
    let payment_id = results[2]["id"].as_str().unwrap();
    let refund = format!("transfer {merchant_options} --to {customer} --asset USD --amount 2 --refund {payment_id}");
    let refund_id = devnet.run_command(Released, &refund)["id"].take();
    // A statement waits until a proven state counts the refund.
    devnet.run_command(Released, &format!("statement {chain} {merchant} --output statement.json"));
    devnet.run_command(Released, &format!("{terminal} --until-current"));
    devnet.run_command(Released, &format!("invoice {TILL} --reference accepted --accept"));
    let (released_payments, statuses) = read_till(&devnet, Released);
    assert_eq!((released_payments.len(), &released_payments[2]["refund_amount"]), (4, &json!("2.00")));
    assert_eq!(statuses[..3], ["paid", "paid", "cancelled"]);

    devnet.run_command(Current, UPGRADE_TILL);
    devnet.run_command(Current, &format!("{terminal} --until-current"));
    let (payments, current_statuses) = read_till(&devnet, Current);
    assert_eq!((payments.len(), &current_statuses[..3]), (4, &statuses[..3]));
    for (payment, released_payment) in payments.iter().zip(&released_payments) {
        released_payment.as_object().unwrap().iter().for_each(|(key, value)| assert_eq!(payment[key], *value, "{key}"));
    }
    for (order, result) in orders.iter().zip(&results) {
        let key = if order.starts_with("hold") { "hold_id" } else { "id" };
        assert_eq!(devnet.run_command(Current, order)[key], result[key].as_str().unwrap(), "{order}");
    }
    assert_eq!(devnet.run_command(Current, &refund)["id"], refund_id);
    devnet.run_command(Current, &format!("transfer {payer} --amount 5 --reference open --new-order"));
    devnet.run_command(Current, &format!("{terminal} --until-sequence 5"));
    let (payments, statuses) = read_till(&devnet, Current);
    // The previous release has opened that invoice, so it has no nonce.
    assert_eq!((payments.len(), &payments[4]["event"], &statuses[3]), (5, &json!("recorded"), &json!("recorded")));
}
